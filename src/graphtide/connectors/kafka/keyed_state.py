"""The edges that each key of a partition last had, in an SQLite file on the connector's disk.

The file is trusted only if its sum, of a hash of each key with its edges, is the bookmark's. So a
lost, old, foreign or damaged file can cost time or stop the connector, but gives no wrong edge.
A key that has no edges, or none any more, is kept too, and adds nothing to the sum, unless its
row has a vertex. Of the keys whose rows were deleted, only the latest are kept.

A batch's changes are saved before it is sent, with what undoes them. So whether or not the cluster
applied that batch, the file is at most one step from the bookmark, and needs no record read again.

Processes may share the file. The last to open it owns it, and it opens the file before it reads
the bookmark. Any other fails at its next save, and so never sends a batch made from mixed rows.
"""

import secrets
import sqlite3
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple, TypeGuard

import msgspec
import xxhash

from graphtide.connectors.exactly_once import Overtaken
from graphtide.connectors.kafka.earlier_records import KeepAlive
from graphtide.connectors.streams import SourceError

Keyed = tuple[bytes, bytes | None]  # a key and its edges. None if it has never had a record.

NO_EDGES = b""
ONLY_VERTICES = b"[]"  # a row that has no edges, but whose delete still matters
MOST_DELETED = 1_000_000  # keys that a partition keeps, to recognise their repeats
SUM_BYTES = 16
LOCK_WAIT_S = 5.0
SYNCHRONOUS = "FULL"

_SUMS = 2 ** (8 * SUM_BYTES)
_ROWS_AT_ONCE = 10_000
_LATEST_S = 2**32 - 2  # that a bookmark has room for
_IS_DELETED = "edges >= x'30' AND edges < x'3a'"  # as `is_deleted`
_TABLES = f"""
    CREATE TABLE IF NOT EXISTS edges (key BLOB PRIMARY KEY, edges BLOB NOT NULL) WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS deleted ON edges (edges) WHERE {_IS_DELETED};
    CREATE TABLE IF NOT EXISTS head (
        one INTEGER PRIMARY KEY, owner BLOB, first INTEGER, end INTEGER, undo BLOB
    );
    INSERT OR IGNORE INTO head VALUES (1, NULL, 0, 0, x'90');
"""


def deleted_at(time_ms: int) -> bytes:
    """In place of the edges of a row that is gone: the time in seconds, as digits that sort."""
    return b"%010d" % min(max(0, time_ms // 1000), _LATEST_S)


def is_deleted(edges: bytes | None) -> bool:
    return edges is not None and edges.isdigit()


def has_row(edges: bytes | None) -> TypeGuard[bytes]:
    """Whether the graph has anything of the key."""
    return bool(edges) and not is_deleted(edges)


class KeyChange(NamedTuple):
    """What one batch did to a key."""

    key: bytes
    offset: int  # of the key's last record
    old: bytes | None
    new: bytes | None

    def before(self, end: int) -> Keyed:
        """The key as of a bookmark, which is at that batch's start or else beyond it."""
        return self.key, self.new if self.offset < end else self.old


class Rebuild(NamedTuple):
    """A way to bring the file to a bookmark."""

    changes_from: Callable[[int], Iterable[Keyed]]  # an offset
    is_whole: bool = False  # whether it can only begin with nothing


class KeyedState:
    """Only `unlearn` may precede `restore`. Any call may raise `SourceError`, or `Overtaken`."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._owner = secrets.token_bytes(16)
        self._total = 0  # of the file's rows
        self._deleted = 0  # among those
        self.forgotten_s: int | None = None  # the time of the last deleted key that it has dropped
        self._saved_until = 0
        self._unsaved = deque[KeyChange]()
        self._latest: dict[bytes, tuple[int, bytes | None]] = {}  # of each key among those
        try:
            path.parent.mkdir(0o700, parents=True, exist_ok=True)
            self._file = sqlite3.connect(path, LOCK_WAIT_S, isolation_level=None)
            self._file.execute("PRAGMA journal_mode = WAL")
            self._file.executescript(f"PRAGMA synchronous = {SYNCHRONOUS}; {_TABLES}")
            self._file.execute("UPDATE head SET owner = ?", [self._owner])
        except (OSError, sqlite3.Error) as error:
            raise self._explained(error) from error

    def restore(
        self, offset: int, total: bytes, ways: list[Rebuild], keep_alive: KeepAlive
    ) -> bool:
        """Bring the file to a bookmark's offset and sum. If nothing does, it is left as it was."""
        wanted = int.from_bytes(total)
        with self._transaction():
            first, end, undo = self._file.execute("SELECT first, end, undo FROM head").fetchone()
            found, rows = 0, self._file.execute("SELECT key, edges FROM edges")
            while some := rows.fetchmany(_ROWS_AT_ONCE):
                found += sum(_term(*row) for row in some)
                keep_alive()
            self._file.execute("SAVEPOINT found")
            # As it is, without its last batch, and from nothing.
            starts = [*filter(None, dict.fromkeys([end, first]))]
            tries: list[tuple[int | None, Rebuild]] = [
                (start, way) for way in ways for start in starts if not way.is_whole
            ]
            tries.sort(key=lambda each: each[0] != offset)  # which needs nothing read
            for start, way in [*tries, *((None, way) for way in ways)]:
                self._file.execute("ROLLBACK TO found")
                self._total = found % _SUMS
                if start is None:
                    self._file.execute("DELETE FROM edges")
                    self._total = 0
                elif start < end:
                    self._overwrite(_undoing(undo))
                if (start or 0) < offset:
                    self._overwrite(way.changes_from(start or 0))
                if self._total == wanted:
                    self._saved_until = offset
                    self._set_head(offset, [])
                    query = f"SELECT count(*) FROM edges WHERE {_IS_DELETED}"
                    [(self._deleted,)] = self._file.execute(query)
                    return True
            self._file.execute("ROLLBACK TO found")
            return False

    def learn(self, changes: Iterable[Keyed]) -> bytes:
        """Take these for the keys that it has no edges for. Returns the new sum."""
        with self._transaction():
            self._overwrite(
                (key, new if new == ONLY_VERTICES else NO_EDGES)
                for key, new in changes
                if self.get(key) in (None, NO_EDGES, ONLY_VERTICES)
            )
        return self._total.to_bytes(SUM_BYTES)

    def unlearn(self) -> None:
        """Undo what `learn` has added to the sum, since no bookmark has that."""
        with self._transaction():
            self._file.execute("DELETE FROM edges WHERE edges = ?", [ONLY_VERTICES])

    def rows(self) -> Iterator[Keyed]:
        """All that are saved."""
        query, last = "SELECT key, edges FROM edges WHERE key > ? ORDER BY key LIMIT ?", b""
        while True:
            with self._transaction():
                some = self._file.execute(query, [last, _ROWS_AT_ONCE]).fetchall()
            if not some:
                return
            yield from some
            last = some[-1][0]

    def get(self, key: bytes) -> bytes | None:
        if latest := self._latest.get(key):
            return latest[1]
        try:
            found = self._file.execute("SELECT edges FROM edges WHERE key = ?", [key]).fetchone()
        except sqlite3.Error as error:
            raise self._explained(error) from error
        return found[0] if found else None

    def put(self, offset: int, key: bytes, old: bytes | None, new: bytes | None) -> None:
        """`old` is what `get` has just given."""
        self._unsaved.append(KeyChange(key, offset, old, new))
        self._latest[key] = offset, new

    def save(self, end: int) -> tuple[bytes, list[KeyChange]]:
        """The changes before an offset, once all earlier batches are applied. And the sum."""
        changes: dict[bytes, KeyChange] = {}
        while self._unsaved and self._unsaved[0].offset < end:
            last = self._unsaved.popleft()
            changes[last.key] = last._replace(old=changes.get(last.key, last).old)
            if self._latest[last.key][0] == last.offset:
                del self._latest[last.key]
        with self._transaction():
            query = f"SELECT key, edges FROM edges WHERE {_IS_DELETED} ORDER BY edges LIMIT ?"
            for key, old in self._file.execute(query, [max(0, self._deleted - MOST_DELETED)]):
                if key not in changes and key not in self._latest:
                    changes[key] = KeyChange(key, end - 1, old, None)
                    self.forgotten_s = max(int(old), self.forgotten_s or 0)
            olds = {key: each.old for key, each in changes.items() if each.old != each.new}
            self._write(olds, {key: changes[key].new for key in olds})
            self._set_head(end, list(olds.items()))
        return self._total.to_bytes(SUM_BYTES), list(changes.values())

    def close(self) -> None:
        with suppress(sqlite3.Error):
            self._file.rollback()  # or a cursor that is still open would keep the lock
        self._file.close()

    def _overwrite(self, changes: Iterable[Keyed]) -> None:
        for key, new in changes:
            self._write({key: self.get(key)}, {key: new})

    def _write(self, olds: dict[bytes, bytes | None], news: dict[bytes, bytes | None]) -> None:
        rows = sorted(news.items())  # so that each page of the file is visited once
        gone = [(key,) for key, new in rows if new is None]
        self._file.executemany("DELETE FROM edges WHERE key = ?", gone)
        kept = [(key, new) for key, new in rows if new is not None]
        self._file.executemany("REPLACE INTO edges VALUES (?, ?)", kept)
        self._deleted += sum(map(is_deleted, news.values())) - sum(map(is_deleted, olds.values()))
        gain = sum(_term(key, new) - _term(key, olds[key]) for key, new in rows)
        self._total = (self._total + gain) % _SUMS

    def _set_head(self, end: int, undo: list[Keyed]) -> None:
        head = self._saved_until, end, msgspec.msgpack.encode(undo)
        self._file.execute("UPDATE head SET first = ?, end = ?, undo = ?", head)
        self._saved_until = end

    @contextmanager
    def _transaction(self) -> Iterator[None]:
        """After any failure, only `close` may be called, which rolls it back."""
        try:
            self._file.execute("BEGIN IMMEDIATE")
            if self._file.execute("SELECT owner FROM head").fetchone()[0] != self._owner:
                raise Overtaken(f"another process has opened {self.path}")
            yield
            self._file.execute("COMMIT")
        except (sqlite3.Error, msgspec.DecodeError) as error:
            raise self._explained(error) from error

    def _explained(self, error: Exception) -> Exception:
        if getattr(error, "sqlite_errorname", "").startswith("SQLITE_BUSY"):
            return Overtaken(f"another process is writing to {self.path}")
        return SourceError(
            f"cannot keep the state of Debezium's edges in {self.path}: {error}. Give --state a "
            "folder that can be written. If the file is damaged, put a copy back, or delete it"
        )


def _undoing(undo: bytes) -> list[Keyed]:
    return msgspec.msgpack.decode(undo, type=list[Keyed])


def _term(key: bytes, edges: bytes | None) -> int:
    """Neither holds a zero byte, since both are JSON."""
    return xxhash.xxh3_128_intdigest(b"%b\0%b" % (key, edges)) if has_row(edges) else 0
