"""Debezium's records, read so that the graph equals the last record of each key. No I/O.

No update is made from a record's `before`. A vertex is named by the key, so setting it again
changes nothing. A row's edges are compared with those its key last had, which the caller keeps.
"""

from collections import defaultdict
from typing import Any, NamedTuple

import msgspec
import xxhash

from graphtide.connectors.change_markers import refuse_marked
from graphtide.connectors.kafka.formats import parsed, unjudged_columns
from graphtide.connectors.kafka.keyed_state import ONLY_VERTICES, has_row
from graphtide.connectors.kafka.keys import may_be_made_up, units_of
from graphtide.connectors.kafka.time_units import in_units
from graphtide.connectors.mapping import EdgeMapping, MappingEntry, VertexMapping, key_of
from graphtide.connectors.rows import BatchBuilder, Row, RowMapper
from graphtide.protocol.errors import InvalidInput

POSTGRESQL = "postgresql"
KEY_CHANGE_HEADERS = ("__debezium.newkey", "__debezium.oldkey")

# The fields of `source` that differ among the rows of one snapshot. Any other tells two apart.
_OF_ONE_ROW = {"ts_ms", "ts_us", "ts_ns", "snapshot", "db", "schema", "table", "row_id"}
# In place of a large value that an update left alone: as text, in an array, and as integers.
_UNAVAILABLE = "__debezium_unavailable_value"
_PLACEHOLDERS = (_UNAVAILABLE, [_UNAVAILABLE], list(_UNAVAILABLE.encode()))


class Truncation(InvalidInput):
    """All the table's rows were deleted, and no record names them."""


class OtherKey(InvalidInput):
    """The table's key is not, or is no longer, the one that the mapping names."""


class DebeziumChange(NamedTuple):
    op: str  # "d" for a tombstone too
    key: bytes  # the values of its columns, as JSON with commas between
    key_form: int  # a hash of all else in the key's bytes that decides its partition
    key_units: int | None  # `units_of` its schema, if it has one
    row: Row | None  # None for a delete or a tombstone
    snapshot: int | None  # a hash of an ordinary snapshot's place in the database's log
    database: str | None  # such as "mysql". None for a tombstone, which does not say.
    committed_ms: int  # by the database's clock, or 0 if it does not say
    key_may_be_made_up: bool
    lacks_units: bool  # its key or its time may have a unit, and has no schema to give that
    problem: InvalidInput | None  # for which the row was taken as deleted, or lost a column


class _Envelope(msgspec.Struct, gc=False):
    """With `schemas.enable`, which is Kafka Connect's default, it is wrapped in a `payload`."""

    op: str | None = None
    before: msgspec.Raw = msgspec.Raw(b"null")
    after: Row | None = None
    source: msgspec.Raw = msgspec.Raw(b"null")
    schema: msgspec.Raw = msgspec.Raw(b"null")
    payload: "_Envelope | None" = None


class _Source(msgspec.Struct, gc=False):
    connector: str = ""
    ts_ms: Any = None


_SOURCE = msgspec.json.Decoder(_Source | None)
_BEFORE = msgspec.json.Decoder(Row | None)
_ENVELOPE = msgspec.json.Decoder(_Envelope)
_FIELDS = msgspec.json.Decoder(dict[str, msgspec.Raw])
_ANY = msgspec.json.Decoder[Any]()
_TOMBSTONE = _Envelope("d")


class DebeziumDecoder:
    """For one topic, given its entries in the mapping and its number of partitions."""

    def __init__(self, entries: list[MappingEntry], partitions: int) -> None:
        self._key_columns = sorted(key_of(entries))
        self._unjudged = unjudged_columns(entries)
        self._mapper = RowMapper(entries)
        self._columns = self._mapper.columns
        timed = (each for each in entries if isinstance(each, EdgeMapping))
        self._time_units = {x.time: x.time_unit for x in timed if x.time and x.time_unit}
        ids = {x.id for x in entries if isinstance(x, VertexMapping)}
        ids.update(end for x in entries if isinstance(x, EdgeMapping) for end in (x.src, x.dst))
        self._key_may_have_units = not ids.issuperset(self._key_columns)
        self._is_partitioned = partitions > 1
        self._edges = [RowMapper([each]) for each in entries if isinstance(each, EdgeMapping)]
        by_type = defaultdict[str | None, list[MappingEntry]](list)
        for each in entries:
            if isinstance(each, VertexMapping):
                by_type[each.type].append(each)
        self._vertices = list(map(RowMapper, by_type.values()))

    def read(self, key: bytes | None, value: bytes | None) -> DebeziumChange:
        """Raises `InvalidInput`."""
        envelope = _TOMBSTONE if value is None else parsed(_ENVELOPE, value)
        schema, envelope = envelope.schema, envelope.payload or envelope
        if (op := envelope.op) == "t":
            raise Truncation("its table was truncated, and Debezium does not say which rows went")
        if op not in ("r", "c", "u", "d"):
            raise InvalidInput(f"its op is {op!r}, so it is not in Debezium's envelope")
        if envelope.after is None and op != "d":
            raise InvalidInput("it has no `after`")
        values, form, units = self._read_key(key)
        source = parsed(_SOURCE, bytes(envelope.source)) or _Source()
        database = None if value is None else source.connector
        is_doubtful = False
        if (op, database) == ("d", POSTGRESQL):
            before = parsed(_BEFORE, bytes(envelope.before))
            is_doubtful = may_be_made_up(before or {}, self._key_columns)
        snapshot = _snapshot_of(envelope) if op == "r" else None
        row, problem = None if op == "d" else envelope.after, None
        lacks_units = units is None and self._key_may_have_units
        if row and self._time_units:
            lacks_units |= bytes(schema) == b"null"
            row = in_units(row, bytes(schema), self._time_units)
        try:
            refuse_marked(row if row and self._mapper.admits(row) else {}, False, self._unjudged)
        except InvalidInput as error:
            row, problem = None, InvalidInput(f"{error}, or list it in the entry's `ignore`")
        if row and (unsent := [name for name in self._columns if row.get(name) in _PLACEHOLDERS]):
            row = {name: cell for name, cell in row.items() if name not in unsent}
            problem = InvalidInput(
                f"{unsent[0]} holds Debezium's placeholder for a value that the database did not "
                "log. In PostgreSQL, give the table REPLICA IDENTITY FULL"
            )
        committed_ms = source.ts_ms if isinstance(source.ts_ms, int) else 0
        doubts = is_doubtful, lacks_units, problem
        return DebeziumChange(
            op, values, form, units, row, snapshot, database, committed_ms, *doubts
        )

    def set_vertices(self, change: DebeziumChange, out: BatchBuilder) -> list[InvalidInput]:
        """Add all that is valid. Returns what is wrong with the rest."""
        problems = []
        for mapper in self._vertices:
            [column], row = self._key_columns, change.row
            try:
                named = {column: parsed(_ANY, change.key)}
                if row is None:
                    mapper.change(named, None, out)
                elif row.get(column, named[column]) != named[column]:
                    raise InvalidInput(f"its key and its row differ in {column}")
                else:
                    mapper.put(row | named, out)
            except InvalidInput as error:
                problems.append(error)
        return problems

    def replace_edges(
        self, old: bytes | None, row: Row | None, out: BatchBuilder
    ) -> tuple[bytes | None, list[InvalidInput]]:
        """Take a key from its old edges to a row's valid ones. Returns those, and what is wrong.

        A key's edges are a JSON list, with each entry's values or null. Without edges it is
        `ONLY_VERTICES` if the row has a vertex, and otherwise None.
        """
        olds = (has_row(old) and msgspec.json.decode(old)) or [None] * len(self._edges)
        news, problems = [], []
        for mapper, before in zip(self._edges, olds, strict=True):
            columns = mapper.columns
            values = None if row is None else [row.get(name) for name in columns]
            if before is not None:
                if repr(values) == repr(before):  # since 1 == True, and only one of them is an id
                    news.append(before)
                    continue
                mapper.change(dict(zip(columns, before, strict=True)), None, out)
            try:
                mapper.change(None, row, out)
            except InvalidInput as error:
                problems.append(error)
                values = None
            news.append(values if values and _has_edge(mapper, row) else None)
        if any(news):
            return msgspec.json.encode(news), problems
        has_vertex = row is not None and any(each.admits(row) for each in self._vertices)
        return ONLY_VERTICES if has_vertex else None, problems

    def _read_key(self, key: bytes | None) -> tuple[bytes, int, int | None]:
        schema = b""
        try:
            fields = parsed(_FIELDS, key)
            if len(fields) == 2 and "schema" in fields and "payload" in fields:
                schema, fields = bytes(fields["schema"]), parsed(_FIELDS, bytes(fields["payload"]))
        except InvalidInput:
            fields = {}
        values = [bytes(fields.get(name, b"null")) for name in self._key_columns]
        if len(fields) != len(values) or b"null" in values:
            is_other = key is None or (fields and sorted(fields) != self._key_columns)
            raise (OtherKey if is_other else InvalidInput)(
                f"Debezium's key must be a JSON object of just {', '.join(self._key_columns)}, "
                f"and is {(key or b'missing')[-200:].decode(errors='replace')}"
            )
        form = bytes([each[:1] == b'"' for each in values])
        if self._is_partitioned:
            form += schema + ",".join(fields).encode()
        return b",".join(values), xxhash.xxh32_intdigest(form), units_of(schema)


def _has_edge(mapper: RowMapper, row: Row | None) -> bool:
    [entry] = mapper.entries
    assert row and isinstance(entry, EdgeMapping)
    return bool(entry.admitted(row)) and None not in (row[entry.src], row[entry.dst])


def _snapshot_of(envelope: _Envelope) -> int | None:
    """None for an incremental one, whose rows come in order with the changes, and count as such."""
    source = parsed(_ANY, bytes(envelope.source))
    if not isinstance(source, dict):
        raise InvalidInput("it has no `source`, which tells Debezium's snapshots apart")
    if str(source.get("snapshot")).lower() == "incremental":
        return None
    place = sorted(each for each in source.items() if each[0] not in _OF_ONE_ROW)
    return xxhash.xxh3_64_intdigest(msgspec.json.encode(place))
