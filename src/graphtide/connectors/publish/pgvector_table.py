"""A sink in PostgreSQL: a table with a column of pgvector's.

The marker is a row of `graphtide_feeds`, in the same schema. A table that has no such row is taken
only if it is empty. Each write is one transaction: a binary COPY to a temporary table, and a merge
from there.
"""

import logging
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import numpy as np
import psycopg
from psycopg import sql

from graphtide.client.feed.sent_rows import FeedChange
from graphtide.connectors.postgres.connection import Database, connect, is_passing, read_url
from graphtide.connectors.publish.sinks import (
    UNREADABLE,
    SinkDown,
    SinkError,
    SinkMarker,
    SinkRows,
    take_option,
)
from graphtide.protocol.errors import InvalidInput

MARKERS = "graphtide_feeds"

_COPY_HEADER, _COPY_END = b"PGCOPY\n\xff\r\n\0" + bytes(8), b"\xff\xff"
_LONGEST_NAME = 63
_PASSING = ("53", "25006")  # no room, and a primary that has become a standby
_REFUSED_LOGIN = ("authentication failed", "no password supplied", "does not exist", "pg_hba.conf")
_MAKING_LOCK = 0x6772617068666564  # for `pg_advisory_xact_lock`

# With pgvector's schema last, for its type and operators. A paused publisher must lose its locks.
_SETTINGS = """
    SELECT set_config('search_path', concat_ws(', ',
            nullif(current_setting('search_path'), ''), extnamespace::regnamespace), false),
        set_config('idle_in_transaction_session_timeout', '30s', false)
    FROM pg_extension WHERE extname = 'vector'
"""
_SCHEMA = """
    SELECT coalesce((SELECT nspname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
        WHERE pg_class.oid = to_regclass(quote_ident(%s))), current_schema(), 'public')
"""
_COLUMNS = """
    SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute
    WHERE attrelid = {own} AND attnum > 0 AND NOT attisdropped
"""
_OTHER_COLUMNS = {"position": "bigint", "model": "text"}
# Such an id could share a row with another, and would not be found again after a restart.
_ALTERED_ID = "SELECT id FROM pg_temp.graphtide_incoming WHERE id::{key}::{id} <> id LIMIT 1"
_MERGE = """
    INSERT INTO {table} AS held (id, embedding, position, model) OVERRIDING SYSTEM VALUE
    SELECT id::{key}, embedding, position, {model} FROM pg_temp.graphtide_incoming
    ON CONFLICT (id) DO UPDATE
    SET embedding = excluded.embedding, position = excluded.position, model = excluded.model
    WHERE (held.embedding, held.model) IS DISTINCT FROM (excluded.embedding, excluded.model)
        OR held.position > excluded.position
"""

logger = logging.getLogger(__name__)


class PgvectorSink:
    most_bytes = 4 << 20
    _database: Database

    def __init__(self, url: str, rows: SinkRows) -> None:
        url, table = take_option(url, "table")
        try:
            self._settings = read_url(url)
        except InvalidInput:
            raise InvalidInput(UNREADABLE) from None
        self._rows, self._width = rows, 0
        self._schema, _, self._table = (table or rows.default_name).rpartition(".")
        if not 0 < len(self._table.encode()) <= _LONGEST_NAME or self._table == MARKERS:
            raise InvalidInput(f"a table of embeddings cannot be called {self._table!r}")
        self.name = f"the table {table or self._table}"
        self._id_type = self._key_type = "text" if rows.has_text_ids else "bigint"

    @contextmanager
    def connected(self) -> Iterator[None]:
        try:
            with connect(self._settings) as self._database:
                self._prepare()
                yield
        except psycopg.Error as error:
            is_refused = not error.sqlstate and any(each in str(error) for each in _REFUSED_LOGIN)
            may_pass = is_passing(error) or (error.sqlstate or "").startswith(_PASSING)
            kind = SinkDown if may_pass and not is_refused else SinkError
            raise kind(f"PostgreSQL: {' '.join(str(error).split())}") from None

    def marker(self) -> SinkMarker | None:
        [[has_table, has_markers]] = self._run("SELECT {own} IS NOT NULL, {found} IS NOT NULL")
        query = "SELECT marker::text FROM {markers} WHERE embeddings = {own}"
        if found := self._run(query) if has_table and has_markers else []:
            return SinkMarker.decode(found[0][0], MARKERS)
        if has_table and self._run("SELECT 1 FROM {table} LIMIT 1"):
            raise SinkError(
                f"{self.name} has rows that `publish` did not write, so it is left alone: empty "
                "it, or name another by ending the URL with ?table=NAME"
            )
        return None

    def claim(self, old: SinkMarker | None, new: SinkMarker) -> Sequence[int | str] | None:
        if not (self._swap(old, new) if old else self._create(new)):
            return None
        self._width = 0
        try:
            return [each for (each,) in self._run("SELECT id::{id} FROM {table}")]
        except (psycopg.DataError, psycopg.errors.CannotCoerce):
            raise SinkError(f"{self.name} has ids that are text: choose another") from None

    def write(self, old: SinkMarker, new: SinkMarker, change: FeedChange) -> bool:
        if old == new:
            return self.marker() == old
        with self._database.transaction():
            if not self._swap(old, new):
                return False
            self._fit_columns(change.embeddings.shape[1])
            if len(change.ids):
                copying = "COPY pg_temp.graphtide_incoming FROM STDIN (FORMAT binary)"
                with self._database.cursor().copy(copying) as copy:
                    copy.write(copied_rows(change))
                if altered := self._key_type != self._id_type and self._run(_ALTERED_ID):
                    raise SinkError(
                        f"the ids of {self.name} are of the type {self._key_type}, which would "
                        f"alter {altered[0][0]!r}: make them {self._id_type}"
                    )
                self._run(_MERGE, model=change.model)
            if removed := [each for each in change.removed.tolist() if _is_storable(each)]:
                self._run("DELETE FROM {table} WHERE id = ANY({ids}::{id}[]::{key}[])", ids=removed)
        return True

    def _prepare(self) -> None:
        if not self._database.execute(_SETTINGS).fetchall():
            with self._making():
                self._database.execute("CREATE EXTENSION IF NOT EXISTS vector")
            self._database.execute(_SETTINGS)
        if not self._schema:
            [[self._schema]] = self._database.execute(_SCHEMA, [self._table]).fetchall()
        self._width = 0
        self._database.execute("SET temp_buffers = '32MB'")
        self._run(
            "CREATE TEMPORARY TABLE graphtide_incoming (id {id}, position bigint, embedding vector)"
            " ON COMMIT DELETE ROWS;"
            "ALTER TABLE pg_temp.graphtide_incoming ALTER embedding SET STORAGE MAIN"
        )

    @contextmanager
    def _making(self) -> Iterator[None]:
        """Two sessions that both make something "if it does not exist" may both try."""
        with self._database.transaction():
            self._database.execute("SELECT pg_advisory_xact_lock(%s)", [_MAKING_LOCK])
            yield

    def _create(self, marker: SinkMarker) -> bool:
        with self._making():
            if self.marker():
                return False
            self._run(
                "CREATE TABLE IF NOT EXISTS {markers} "
                "(embeddings regclass PRIMARY KEY, marker jsonb NOT NULL);"
                "DELETE FROM {markers} WHERE embeddings::oid NOT IN (SELECT oid FROM pg_class);"
                "CREATE TABLE IF NOT EXISTS {table} (id {id} PRIMARY KEY, "
                "embedding vector({width}), position bigint NOT NULL, model text NOT NULL);"
                "INSERT INTO {markers} VALUES ({own}, {marker})",
                width=self._rows.width,
                marker=marker.encode(),
            )
            self._complete_table()
        return True

    def _complete_table(self) -> None:
        """The user may have made it."""
        columns, vector = dict(self._run(_COLUMNS)), f"vector({self._rows.width})"
        if "id" not in columns or columns.get("embedding") not in (vector, "vector"):
            found = ", ".join(map(" ".join, columns.items()))
            raise SinkError(
                f"{self.name} needs the columns id {self._id_type} PRIMARY KEY and "
                f"embedding {vector}, but has {found}"
            )
        for name, kind in _OTHER_COLUMNS.items():
            if name not in columns:
                self._run(f"ALTER TABLE {{table}} ADD {name} {kind}")
        self._key_type = columns["id"]
        try:
            self._run(_MERGE, model="")  # of no rows
        except psycopg.errors.InvalidColumnReference:
            raise SinkError(f"the column id of {self.name} must be its primary key") from None

    def _swap(self, old: SinkMarker, new: SinkMarker) -> bool:
        query = "UPDATE {markers} SET marker = {new} WHERE embeddings = {own} AND marker = {old}"
        return bool(self._run(query + " RETURNING 1", old=old.encode(), new=new.encode()))

    def _fit_columns(self, width: int) -> None:
        """The old model's rows keep their other columns, and the table its indexes."""
        if width == self._width:
            return
        columns = dict(self._run(_COLUMNS))
        if columns.get("embedding") not in (f"vector({width})", "vector"):
            logger.warning("the embeddings of %s are null until they are %d wide", self.name, width)
            self._run(
                "ALTER TABLE {table} ALTER embedding DROP NOT NULL, "
                "ALTER embedding TYPE vector({width}) USING NULL",
                width=width,
            )
        self._width, self._key_type = width, columns.get("id", self._id_type)

    def _run(self, template: str, **values: object) -> list[tuple[Any, ...]]:
        table, markers = (sql.Identifier(self._schema, each) for each in (self._table, MARKERS))
        own, found = (sql.SQL("to_regclass({})").format(x.as_string()) for x in (table, markers))
        names = {"table": table, "markers": markers, "own": own, "found": found}
        types = {"id": sql.SQL(self._id_type), "key": sql.SQL(self._key_type)}
        query = sql.SQL(template).format(**types, **names, **values)
        cursor = self._database.execute(query)
        return cursor.fetchall() if cursor.description else []


def copied_rows(change: FeedChange) -> bytes:
    """In COPY's binary format. Each field follows its size, and a vector its width and a zero."""
    count, width = change.embeddings.shape
    rest = [("a", ">i4"), ("position", ">i8"), ("b", ">i4"), ("c", ">i4"), ("row", ">f4", width)]
    is_text = change.ids.dtype == object
    rows = np.empty(count, rest if is_text else [("start", "S6"), ("id", ">i8"), *rest])
    rows["a"], rows["b"], rows["c"] = 8, 4 + 4 * width, width << 16
    rows["position"], rows["row"] = change.positions, change.embeddings
    if not is_text:
        rows["start"], rows["id"] = b"\0\3\0\0\0\x08", change.ids
        return b"".join([_COPY_HEADER, rows.tobytes(), _COPY_END])
    parts = [_COPY_HEADER]
    for id, row in zip(change.ids.tolist(), rows.view(f"V{rows.itemsize}").tolist(), strict=True):
        if _is_storable(id):
            parts += b"\0\3\0\0\0%c" % len(text := id.encode()), text, row
        else:
            logger.warning("leaving out %r, since PostgreSQL's text cannot hold a zero byte", id)
    return b"".join([*parts, _COPY_END])


def _is_storable(id: int | str) -> bool:
    return isinstance(id, int) or "\0" not in id


open_sink = PgvectorSink
