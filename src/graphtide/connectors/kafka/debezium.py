"""Debezium's records, read so that the graph equals the last record of each key. No I/O.

A record's `before` is never read. A vertex is named by the key, so setting it again changes
nothing. A row's edges are compared with those that its key last had, which the caller keeps.
"""

from typing import Any, NamedTuple

import msgspec
import xxhash

from graphtide.connectors.kafka.formats import parsed, unjudged_columns
from graphtide.connectors.mapping import EdgeMapping, MappingEntry, VertexMapping, key_of
from graphtide.connectors.rows import BatchBuilder, Row, RowMapper, TooFarAhead
from graphtide.protocol.change_markers import refuse_marked
from graphtide.protocol.errors import InvalidInput

KEY_CHANGE_HEADERS = ("__debezium.newkey", "__debezium.oldkey")

# The fields of `source` that differ among the rows of one snapshot. Any other tells two apart.
_OF_ONE_ROW = {"ts_ms", "ts_us", "ts_ns", "snapshot", "db", "schema", "table", "row_id"}


class Truncation(InvalidInput):
    """All the table's rows were deleted, and no record names them."""


class DebeziumChange(NamedTuple):
    key: bytes  # the values of its columns, as JSON with commas between
    key_form: int  # a hash of all else in the key's bytes that decides its partition
    row: Row | None  # None for a delete or a tombstone
    snapshot: int | None  # a hash of an ordinary snapshot's place in the database's log
    problem: InvalidInput | None = None  # the row marks itself as deleted, and is taken as that


class _Envelope(msgspec.Struct, gc=False):
    """With `schemas.enable`, which is Kafka Connect's default, it is wrapped in a `payload`."""

    op: str | None = None
    after: Row | None = None
    source: msgspec.Raw = msgspec.Raw(b"null")
    payload: "_Envelope | None" = None


_ENVELOPE = msgspec.json.Decoder(_Envelope)
_FIELDS = msgspec.json.Decoder(dict[str, msgspec.Raw])
_ANY = msgspec.json.Decoder[Any]()
_TOMBSTONE = _Envelope("d")


class DebeziumDecoder:
    """For one topic, given its entries in the mapping and its number of partitions."""

    def __init__(self, entries: list[MappingEntry], partitions: int) -> None:
        self._key_columns = sorted(key_of(entries))
        self._unjudged = unjudged_columns(entries)
        self._is_partitioned = partitions > 1
        self._edges = [RowMapper([each]) for each in entries if isinstance(each, EdgeMapping)]
        self._vertices = [RowMapper([each]) for each in entries if isinstance(each, VertexMapping)]

    def read(self, key: bytes | None, value: bytes | None) -> DebeziumChange:
        """Raises `InvalidInput`."""
        envelope = _TOMBSTONE if value is None else parsed(_ENVELOPE, value)
        envelope = envelope.payload or envelope
        if (op := envelope.op) == "t":
            raise Truncation("its table was truncated, and Debezium does not say which rows went")
        if op not in ("r", "c", "u", "d"):
            raise InvalidInput(f"its op is {op!r}, so it is not in Debezium's envelope")
        if envelope.after is None and op != "d":
            raise InvalidInput("it has no `after`")
        values, form = self._read_key(key)
        snapshot = _snapshot_of(envelope) if op == "r" else None
        row, problem = None if op == "d" else envelope.after, None
        try:
            refuse_marked(row or {}, False, self._unjudged)
        except InvalidInput as error:
            row, problem = None, InvalidInput(f"{error}, or list it in the entry's `ignore`")
        return DebeziumChange(values, form, row, snapshot, problem)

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
                    mapper.change(None, row | named, out)
            except InvalidInput as error:
                problems.append(error)
        return problems

    def replace_edges(
        self, old: bytes | None, row: Row | None, out: BatchBuilder
    ) -> tuple[bytes | None, list[InvalidInput]]:
        """Take a key from its old edges to a row's valid ones. Returns those, and what is wrong.

        A key's edges are a JSON list, with each entry's values or null. None stands for no edges.
        """
        olds = msgspec.json.decode(old) if old else [None] * len(self._edges)
        news, problems = [], []
        for mapper, before in zip(self._edges, olds, strict=True):
            columns = mapper.columns
            values = None if row is None else [row.get(name) for name in columns]
            if before is not None:
                if repr(values) == repr(before):  # since 1 == True, and only one of them is an id
                    news.append(before)
                    continue
                mapper.change(dict(zip(columns, before, strict=True)), None, out)
            length, is_early = out.length(), False
            try:
                mapper.change(None, row, out)
            except InvalidInput as error:
                problems.append(error)
                # The state must be the same whenever it is rebuilt. Its removal will find nothing.
                is_early = isinstance(error, TooFarAhead)
            news.append(values if is_early or out.length() > length else None)
        return msgspec.json.encode(news) if any(news) else None, problems

    def _read_key(self, key: bytes | None) -> tuple[bytes, int]:
        schema = b""
        try:
            fields = parsed(_FIELDS, key)
            if len(fields) == 2 and "schema" in fields and "payload" in fields:
                schema, fields = bytes(fields["schema"]), parsed(_FIELDS, bytes(fields["payload"]))
        except InvalidInput:
            fields = {}
        values = [bytes(fields.get(name, b"null")) for name in self._key_columns]
        if len(fields) != len(values) or b"null" in values:
            raise InvalidInput(
                f"Debezium's key must be a JSON object of just {', '.join(self._key_columns)}, "
                f"and is {(key or b'missing')[-200:].decode(errors='replace')}"
            )
        form = bytes([each[:1] == b'"' for each in values])
        if self._is_partitioned:
            form += schema + ",".join(fields).encode()
        return b",".join(values), xxhash.xxh32_intdigest(form)


def _snapshot_of(envelope: _Envelope) -> int | None:
    """None for an incremental one, whose rows come in order with the changes, and count as such."""
    source = parsed(_ANY, bytes(envelope.source))
    if not isinstance(source, dict):
        raise InvalidInput("it has no `source`, which tells Debezium's snapshots apart")
    if str(source.get("snapshot")).lower() == "incremental":
        return None
    place = sorted(each for each in source.items() if each[0] not in _OF_ONE_ROW)
    return xxhash.xxh3_64_intdigest(msgspec.json.encode(place))
