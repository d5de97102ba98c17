"""What a record's value may be: a JSON object, or an Arrow stream. Debezium has its own module."""

from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from graphtide.connectors.change_markers import marker_columns, refuse_marked
from graphtide.connectors.mapping import EdgeMapping, MappingEntry
from graphtide.connectors.rows import BatchBuilder, Row, RowMapper
from graphtide.protocol.errors import InvalidInput, InvalidRow
from graphtide.protocol.times import NO_TIME, time_in
from graphtide.protocol.updates import (
    MAX_UPDATES,
    Op,
    check,
    decode,
    encode,
    most_padded_updates,
    most_updates,
)
from graphtide.tables.arrow import updates_from_table
from graphtide.tables.arrow_ipc import read_stream
from graphtide.tables.column_choices import ColumnChoices
from graphtide.tables.json_updates import EDGE_OPS, FEATURES_OF_AN_EDGE, OPS, Update, as_list

T = TypeVar("T")

MAX_JSON_BYTES = 32_000_000  # parsed, it can take 25 times as much

# Adds the updates of one value, or raises `InvalidInput`.
Decoder = Callable[[bytes | None, BatchBuilder], None]


_FLATTENED = "__deleted"  # it is there, and false, in an update too
_DEBEZIUMS_HEADERS = "__debezium."
_UPDATE = msgspec.json.Decoder(Update)
_ROW = msgspec.json.Decoder(Row)
_NOT_JSON = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)


def decoder_for(entries: list[MappingEntry]) -> Decoder:
    """For a topic, given its entries in the mapping."""
    form = entries[0].format
    if not entries[0].columns:
        choices = ColumnChoices(ignored=entries[0].ignore or (), syntax="mapping")
        return partial(_arrow_updates, choices) if form == "arrow" else _json_update
    return partial(_arrow_rows if form == "arrow" else _json_row, _Inserts(entries))


def needs_inserts(entries: list[MappingEntry]) -> bool:
    """Whether each record adds edges, and the mapping has not said that none replaces another."""
    edges = [
        each for each in entries if isinstance(each, EdgeMapping) and each.format != "debezium"
    ]
    return not all(each.inserts_only for each in edges)


def may_be_from_a_table(key: bytes | None, headers: Any) -> bool:
    """Whether a record may be a table's change, where a row's new state has no mark."""
    return bool(key) or any(name.startswith(_DEBEZIUMS_HEADERS) for name, _ in headers or ())


def unjudged_columns(entries: list[MappingEntry]) -> set[str]:
    """Those that are known not to mark a row as deleted."""
    return {name for x in entries for name in (*x.columns, *(x.key or ()), *(x.ignore or ()))}


class _Inserts(RowMapper):
    """Each row of a plain topic is added, so one that says otherwise is bad."""

    def __init__(self, entries: list[MappingEntry]) -> None:
        super().__init__(entries)
        self._unjudged = unjudged_columns(entries)

    def add(self, row: Row, out: BatchBuilder) -> None:
        if self.has_edges and _FLATTENED in row and _FLATTENED not in self._unjudged:
            raise InvalidInput(
                f"it has the field {_FLATTENED}, as Debezium's flattened changes do, and an update "
                'or a delete would add an edge. Keep the envelope, and give format = "debezium"'
            )
        try:
            refuse_marked(row if self.admits(row) else {}, self.has_edges, self._unjudged)
        except InvalidInput as error:
            raise InvalidInput(f"{error}, or list it in the entry's `ignore`") from error
        # A record that is too far ahead may be sent again, so no entry of it may be applied.
        if len(self.entries) > 1 and (time := max(self.times_in(row), default=NO_TIME)) != NO_TIME:
            out.require_time(time)
        self.put(row, out)


def _json_update(value: bytes | None, out: BatchBuilder) -> None:
    update = parsed(_UPDATE, value)
    if update.features and update.op is msgspec.UNSET:
        raise InvalidInput(FEATURES_OF_AN_EDGE)
    op = OPS[update.op]
    if op == Op.ADD_EDGE and update.type is not None:
        refuse_marked({"type": update.type}, is_edge=True)
    if op in EDGE_OPS:
        attributes = as_list(update.attributes) or ()
        kind = update.kind if out.schema.is_typed or out.schema.needs_kinds else update.kind or 0
        has_time = update.time is not None and out.schema.has_times and op != Op.CLEAR_EDGES
        time = time_in("time", update.time) if has_time else NO_TIME
        out.add_edge_update(op, update.src, update.dst, kind, attributes, time)
    elif op == Op.SET_FEATURES:
        out.set_features(update.src, update.features or (), update.type)
    else:
        out.remove_vertex(update.src, update.type)


def _json_row(mapper: _Inserts, value: bytes | None, out: BatchBuilder) -> None:
    mapper.add(parsed(_ROW, value), out)


def _arrow_updates(choices: ColumnChoices, value: bytes | None, out: BatchBuilder) -> None:
    most_rows = min(MAX_UPDATES, most_padded_updates(out.schema))
    table = read_stream(value or b"", choices.for_schema(out.schema).fields, most_rows)
    batch = check(updates_from_table(table, out.schema, choices), out.schema)
    encode(batch)  # which refuses a record that no batch could hold
    out.extend(batch)


def _arrow_rows(mapper: _Inserts, value: bytes | None, out: BatchBuilder) -> None:
    most_rows = most_updates(out.schema) // len(mapper.entries)
    table = read_stream(value or b"", mapper.columns, most_rows, of_others=marker_columns)
    own = BatchBuilder(out.schema)  # so that it is added whole or not at all
    if unclear := [name for name in mapper.columns if table.column_names.count(name) != 1]:
        raise InvalidInput(f"there must be one column named {unclear[0]}")
    for number, row in enumerate(_as_rows(table)):
        try:
            mapper.add(row, own)
        except InvalidInput as error:
            raise InvalidRow(number, str(error)) from error
    out.extend(decode(own.take(own.length()), out.schema))


def parsed(decoder: "msgspec.json.Decoder[T]", value: bytes | None) -> T:
    """Raises `InvalidInput`."""
    if value and len(value) > MAX_JSON_BYTES:
        raise InvalidInput(f"it has {len(value):,} bytes, and the limit is {MAX_JSON_BYTES:,}")
    try:
        return decoder.decode(value or b"null")
    except _NOT_JSON as error:
        raise InvalidInput(str(error)) from error


def _without_nanoseconds(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Rounded down. Python's own times have none, so Arrow would need pandas for them."""
    if pa.types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    if pa.types.is_timestamp(column.type) and column.type.unit == "ns":
        in_utc = column.cast(pa.timestamp("ns"))
        return pc.floor_temporal(in_utc, unit="microsecond").cast(pa.timestamp("us"))
    return column


def _as_rows(table: pa.Table) -> list[Row]:
    try:
        columns = [_without_nanoseconds(each) for each in table.columns]
        return list(pa.table(columns, table.column_names).to_pylist())
    except (pa.ArrowException, ArithmeticError, ValueError, KeyError) as error:  # as a far date
        raise InvalidInput(f"a value cannot be read: {error}") from error
