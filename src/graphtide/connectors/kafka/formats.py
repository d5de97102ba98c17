"""What a record's value may be: a JSON object, an Arrow stream, or Debezium's envelope."""

from collections.abc import Callable
from functools import partial
from typing import TypeVar

import msgspec
import pyarrow as pa

from graphtide.connectors.mapping import Entry, Vertices
from graphtide.connectors.rows import BatchBuilder, Row, RowMapper
from graphtide.protocol.arrow import NOTICED_COLUMNS, updates_from_table
from graphtide.protocol.arrow_ipc import read_stream
from graphtide.protocol.errors import InvalidInput, InvalidRow
from graphtide.protocol.json_updates import FEATURES_OF_AN_EDGE, OPS, Update, as_list
from graphtide.protocol.updates import (
    MAX_UPDATES,
    Op,
    check,
    decode,
    encode,
    most_padded_updates,
    most_updates,
)

T = TypeVar("T")

MAX_JSON_BYTES = 32_000_000  # parsed, it can take 25 times as much

# Adds the updates of one value, or raises `InvalidInput`.
Decoder = Callable[[bytes | None, BatchBuilder], None]


class DebeziumEnvelope(msgspec.Struct, gc=False):
    """With `schemas.enable`, which is Kafka Connect's default, it is wrapped in a `payload`."""

    op: str | None = None
    before: Row | None = None
    after: Row | None = None
    payload: "DebeziumEnvelope | None" = None
    new_key: Row | None = msgspec.field(default=None, name="graphtide.new_key")  # from a header


_UPDATE = msgspec.json.Decoder(Update)
_ROW = msgspec.json.Decoder(Row)
_ENVELOPE = msgspec.json.Decoder(DebeziumEnvelope)
_NOT_JSON = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)


def decoder_for(entries: list[Entry]) -> Decoder:
    """For a topic, given its entries in the mapping."""
    mapper, form = RowMapper(entries), entries[0].format or "json"
    if not mapper.columns:
        return _arrow_updates if form == "arrow" else _json_update
    return partial({"json": _json_row, "arrow": _arrow_rows, "debezium": _debezium}[form], mapper)


def read_envelope(value: bytes | None) -> DebeziumEnvelope:
    """Raises `InvalidInput`."""
    envelope = _parsed(_ENVELOPE, value)
    return envelope.payload or envelope


def read_key(key: bytes | str) -> Row:
    """It is empty unless it is a JSON object, with or without its schema."""
    try:
        row = _ROW.decode(key)
    except _NOT_JSON:
        return {}
    payload = row.get("payload")
    return payload if isinstance(payload, dict) else row


def _json_update(value: bytes | None, out: BatchBuilder) -> None:
    update = _parsed(_UPDATE, value)
    if update.features and update.op is msgspec.UNSET:
        raise InvalidInput(FEATURES_OF_AN_EDGE)
    op = OPS[update.op]
    if op <= Op.REMOVE_EDGE:
        attributes = as_list(update.attributes) or ()
        kind = update.kind if out.schema.is_typed or out.schema.needs_kinds else update.kind or 0
        out.add_edge_update(op, update.src, update.dst, kind, attributes)
    elif op == Op.SET_FEATURES:
        out.set_features(update.src, update.features or (), update.type)
    else:
        out.remove_vertex(update.src, update.type)


def _json_row(mapper: RowMapper, value: bytes | None, out: BatchBuilder) -> None:
    mapper.change(None, _parsed(_ROW, value), out)


def _debezium(mapper: RowMapper, value: bytes | None, out: BatchBuilder) -> None:
    if value is None:  # the tombstone that follows a delete, for compaction's sake
        return
    envelope = read_envelope(value)
    op, old, new = envelope.op, envelope.before, envelope.after
    if op not in ("r", "c", "u", "d"):
        raise InvalidInput("a truncation names no rows" if op == "t" else f"its op is {op!r}")
    if old is None and (op == "d" or (op == "u" and mapper.has_edges)):
        raise InvalidInput("it has no `before`: give the table REPLICA IDENTITY FULL")
    if new is None and op != "d":
        raise InvalidInput("it has no `after`")
    if op == "d" and old and envelope.new_key:
        mapper = RowMapper([x for x in mapper.entries if not _keeps_id(x, old, envelope.new_key)])
    mapper.change(old, new, out)


def _keeps_id(entry: Entry, old: Row, key: Row) -> bool:
    return isinstance(entry, Vertices) and entry.id in key and key[entry.id] == old.get(entry.id)


def _arrow_updates(value: bytes | None, out: BatchBuilder) -> None:
    most_rows = min(MAX_UPDATES, most_padded_updates(out.schema))
    table = read_stream(value or b"", NOTICED_COLUMNS, most_rows)
    batch = check(updates_from_table(table, out.schema), out.schema)
    encode(batch)  # which refuses a record that no batch could hold
    out.extend(batch)


def _arrow_rows(mapper: RowMapper, value: bytes | None, out: BatchBuilder) -> None:
    most_rows = most_updates(out.schema) // len(mapper.entries)
    table = read_stream(value or b"", mapper.columns, most_rows)
    own = BatchBuilder(out.schema)  # so that it is added whole or not at all
    if unclear := [name for name in mapper.columns if table.column_names.count(name) != 1]:
        raise InvalidInput(f"there must be one column named {unclear[0]}")
    for number, row in enumerate(_as_rows(table)):
        try:
            mapper.change(None, row, own)
        except InvalidInput as error:
            raise InvalidRow(number, str(error)) from error
    out.extend(decode(own.take(own.length()), out.schema))


def _parsed(decoder: "msgspec.json.Decoder[T]", value: bytes | None) -> T:
    if value and len(value) > MAX_JSON_BYTES:
        raise InvalidInput(f"it has {len(value):,} bytes, and the limit is {MAX_JSON_BYTES:,}")
    try:
        return decoder.decode(value or b"null")
    except _NOT_JSON as error:
        raise InvalidInput(str(error)) from error


def _as_rows(table: pa.Table) -> list[Row]:
    try:
        return list(table.to_pylist())
    except (pa.ArrowException, ArithmeticError, ValueError, KeyError) as error:  # as a far date
        raise InvalidInput(f"a value cannot be read: {error}") from error
