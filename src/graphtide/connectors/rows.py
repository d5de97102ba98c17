"""Turning the changes of a table's rows into updates, as the mapping says.

The graph stays a function of the valid rows that exist. So the old and the new row of a change are
judged apart, and a vertex's row takes only its features with it, unless the mapping says otherwise.
A row that an entry's filter leaves out does not exist for that entry.
A value is what JSON or Arrow gives, or PostgreSQL's text for it.
"""

import reprlib
from array import array
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from typing import Any

import numpy as np

from graphtide.connectors.mapping import EdgeMapping, MappingEntry, VertexMapping
from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.errors import InvalidInput, InvalidRow
from graphtide.protocol.id_columns import text_in
from graphtide.protocol.schema import KINDS, MAX_TYPED_ID, TYPE_SHIFT, Schema
from graphtide.protocol.text_ids import MAX_TEXT_BYTES, NamedIds, keys_with_types, word_counts
from graphtide.protocol.times import NO_TIME, NO_TIMES, NoUnit, time_in, time_text
from graphtide.protocol.type_names import edge_type_number, vertex_type_number
from graphtide.protocol.updates import (
    MAX_ID,
    NO_ATTRIBUTES,
    Batch,
    Op,
    are_additions,
    attribute_widths,
    decode,
    encode,
    ends_of,
    feature_widths,
    require_little_padding,
    type_tables,
    with_ends,
)
from graphtide.protocol.x_alone import KEPT, width_advice

Row = dict[str, Any]
Length = tuple[int, int]  # updates, and the float32 that their features, attributes and text take

LATEST_TIME = 7_258_118_400_000 - 1  # before the year 2200. A later one has the wrong unit.

# As plain integers, which NumPy converts several times faster.
_ADD_EDGE, _REMOVE_EDGE, _SET_FEATURES, _REMOVE_VERTEX, _CLEAR_EDGES = map(int, Op)
_CELLS = 4  # of an update: op, src, dst and kind
_BRIEFLY = reprlib.Repr()  # `repr` fails on a value that is nested too deeply
_BRIEFLY.maxstring = _BRIEFLY.maxother = 80
_BOOLEANS = {b"t": 1.0, b"f": 0.0}
_NAMES = (str, tuple, bytes, int, type(None))  # of a type. Others may equal an int, or not hash.


class TooFarAhead(InvalidInput):
    """A release up to 0.9.0 has set the record aside for its time, and the bookmark says so."""


def reason_for(problems: list[InvalidInput]) -> str | None:
    """What a record's dead letter says, if it needs one."""
    return str(problems[0]) if problems else None


class BatchBuilder:
    """Updates that wait for a batch. What raises `InvalidInput` has added nothing.

    `accepts_time` gives the verdicts that a bookmark holds, for the record that is being added.
    """

    def __init__(
        self, schema: Schema, accepts_time: Callable[[int], bool] = lambda _: True
    ) -> None:
        self.schema = schema
        self.accepts_time = accepts_time
        self.latest_time = LATEST_TIME
        self._times = array("q")  # of the updates up to the last that has one
        self._cells = array("q")
        self._numbers = array("f")  # features and attributes, in the order of their updates
        self._text = bytearray()  # the words of ids. Their cells have only types and lengths
        self._text_bits = {each << TYPE_SHIFT for each in schema.text_types}
        self._is_within_limit = float(schema.feature_limit).__ge__
        self._is_bare = not (schema.is_typed or schema.attribute_width or schema.text_types)
        self._max_id = MAX_TYPED_ID if schema.is_typed else MAX_ID
        tables = type_tables(schema)
        self._feature_widths, self._x_widths = schema.feature_widths, tables.x_widths.tolist()
        ends = (tables.src_types << TYPE_SHIFT, tables.dst_types << TYPE_SHIFT)
        self._by_kind = np.column_stack(
            [*ends, tables.attribute_widths, tables.is_weighted]
        ).tolist()
        self._kinds: dict[Any, int] = {}  # by each name that has been right, as are the types
        self._types: dict[str | None, int] = {}

    def length(self) -> Length:
        return len(self._cells) // _CELLS, len(self._numbers) + len(self._text) // 4

    def clear(self) -> None:
        del self._cells[:], self._numbers[:], self._times[:], self._text[:]

    def additions(self, first: int = 0) -> int:
        """How many of the updates, from that one on, may grow the graph."""
        return int(np.count_nonzero(are_additions(np.array(self._cells[first * _CELLS :: _CELLS]))))

    def add_edge_update(
        self,
        op: int,
        src: Any,
        dst: Any,
        kind: Any,
        attributes: Sequence[float] = (),
        time: int = NO_TIME,
        is_old_row: bool = False,
    ) -> None:
        if self._is_bare and not attributes and time == NO_TIME:
            src, dst = _integer("src", src, MAX_ID), _integer("dst", dst, MAX_ID)
            self._cells.fromlist([op, src, dst, _integer("kind", kind, KINDS - 1)])
            return
        kind = self._kind(kind) if self.schema.is_typed else _integer("kind", kind, KINDS - 1)
        src_bits, dst_bits, width, is_weighted = self._by_kind[kind]
        src, of_src = self._id("src", src, src_bits)
        dst, of_dst = self._id("dst", dst, dst_bits)
        if op == _CLEAR_EDGES:
            self._cells.fromlist([op, src, dst, kind])
            self._text += of_src + of_dst
            return
        rounded = self._rounded("attribute", attributes, width)
        if is_weighted and rounded[0] < 0:
            raise InvalidInput(f"the model takes no edge weight below 0, such as {attributes[0]}")
        if time != NO_TIME:
            if not is_old_row:  # earlier releases added any time under a manual clock
                self.require_time(time)
            self._pad_times().append(time)
        self._cells.fromlist([op, src, dst, kind])
        self._text += of_src + of_dst
        self._numbers += rounded

    def set_features(
        self, vertex: Any, values: Sequence[float] | None, type_name: str | None = None
    ) -> None:
        """None stands for zeros."""
        number = self._type(type_name)
        width = self._feature_widths[number]
        values = [0.0] * width if values is None else values
        if len(values) not in (width, self._x_widths[number]):
            advice = width_advice(self.schema, number)
            raise InvalidInput(
                f"there are {len(values)} features, not {width} as the model takes{advice}"
            )
        rounded = self._rounded("feature", values, len(values))
        rounded.frombytes(KEPT.tobytes() * (width - len(values)))
        vertex, text = self._id("id", vertex, number << TYPE_SHIFT)
        self._text += text
        self._cells.fromlist([_SET_FEATURES, vertex, 0, 0])
        self._numbers += rounded

    def remove_vertex(self, vertex: Any, type_name: str | None = None) -> None:
        vertex, text = self._id("id", vertex, self._type(type_name) << TYPE_SHIFT)
        self._text += text
        self._cells.fromlist([_REMOVE_VERTEX, vertex, 0, 0])

    def extend(self, batch: Batch) -> None:
        if len(batch.time):
            self.require_time(int(batch.time.max()))
            self._pad_times().frombytes(batch.time.tobytes())
        numbers = batch.features.reshape(-1)
        if len(batch.attributes):
            is_attribute = self._are_attributes(batch)
            numbers = np.empty(len(is_attribute), np.float32)
            numbers[is_attribute], numbers[~is_attribute] = batch.attributes, batch.features.ravel()
        self._cells.frombytes(np.column_stack(batch[:_CELLS]).tobytes())
        self._numbers.frombytes(numbers.tobytes())
        self._text += batch.names.tobytes()

    def take(self, length: Length) -> bytes:
        """Remove the updates that were there at `length`, and return them as an encoded batch."""
        cells, numbers = _CELLS * length[0], length[1]
        op, src, dst, kind = np.array(self._cells[:cells], np.int64).reshape(-1, _CELLS).T
        batch = self._take_text(
            Batch(op.astype(np.uint8), src, dst, kind.astype(np.uint8), NO_ATTRIBUTES)
        )
        numbers -= 2 * len(batch.names)
        features, attributes = np.array(self._numbers[:numbers]), NO_ATTRIBUTES
        del self._cells[:cells], self._numbers[:numbers]
        if self.schema.attribute_width:
            is_attribute = self._are_attributes(batch)
            features, attributes = features[~is_attribute], features[is_attribute] + np.float32(0)
        if not self.schema.is_typed:
            features = features.reshape(np.count_nonzero(op == _SET_FEATURES), self.schema.width)
        batch = batch._replace(
            features=features, attributes=attributes, time=self._take_times(length[0])
        )
        require_little_padding(batch, self.schema)
        record = encode(batch)
        decode(record, self.schema)  # the log's readers would pass over a batch that they refuse
        return record

    def require_time(self, time: int) -> None:
        """Raises `InvalidInput`. It asks no clock, so every reading of a record has one verdict."""
        if time > self.latest_time:
            raise InvalidInput(
                f"the time {time_text(time)} is not before the year 2200: check its unit"
            )
        if not self.accepts_time(time):
            raise TooFarAhead(
                f"the time {time_text(time)} was over a day ahead when an earlier release read it"
            )

    def _id(self, name: str, value: Any, type_bits: int) -> tuple[int, bytes]:
        """Its cell, and any words."""
        if type_bits not in self._text_bits:
            return _integer(name, value, self._max_id) | type_bits, b""
        try:
            text = text_in(name, value)
        except InvalidRow as bad:
            raise InvalidInput(bad.reason) from None
        if not 0 < len(text) <= MAX_TEXT_BYTES:
            raise InvalidInput(f"{name} has {len(text)} bytes, not 1 to {MAX_TEXT_BYTES}")
        return type_bits | len(text), text + bytes(-len(text) & 7)

    def _take_text(self, batch: Batch) -> Batch:
        if not self._text_bits:
            return batch
        ids = ends_of(batch).ids
        size_bytes = 8 * int(word_counts(ids, self.schema).sum())
        named = NamedIds(ids, np.frombuffer(self._text[:size_bytes], np.int64))
        del self._text[:size_bytes]
        return with_ends(batch, named._replace(ids=keys_with_types(named, self.schema)))

    def _pad_times(self) -> "array[int]":
        """For those of the updates that are about to be added."""
        self._times.fromlist([NO_TIME] * (len(self._cells) // _CELLS - len(self._times)))
        return self._times

    def _take_times(self, updates: int) -> Int64s:
        if not self.schema.has_times:
            return NO_TIMES
        times, given = np.full(updates, NO_TIME), self._times[:updates]
        times[: len(given)] = given
        del self._times[:updates]
        return times

    def _are_attributes(self, batch: Batch) -> Bools:
        widths = feature_widths(batch, self.schema) + attribute_widths(batch, self.schema)
        return (batch.op <= _REMOVE_EDGE).repeat(widths)

    def _kind(self, name: Any) -> int:
        if type(name) not in _NAMES:
            if not isinstance(name, list) or not all(isinstance(part, str) for part in name):
                raise InvalidInput(f"kind is {_shown(name)}, which is no name of an edge type")
            name = tuple(name)
        if name not in self._kinds:
            text = name.decode(errors="replace") if isinstance(name, bytes) else name
            self._kinds[name] = edge_type_number(text, self.schema)
        return self._kinds[name]

    def _type(self, name: str | None) -> int:
        if name not in self._types:
            self._types[name] = vertex_type_number(name, self.schema)
        return self._types[name]

    def _rounded(self, noun: str, values: Sequence[float], width: int) -> "array[float]":
        if len(values) != width:
            raise InvalidInput(f"there are {len(values)} {noun}s, not {width} as the model takes")
        rounded = array("f", values)
        if not all(map(self._is_within_limit, map(abs, rounded))):
            column = [self._is_within_limit(abs(each)) for each in rounded].index(False)
            raise InvalidInput(
                f"{noun} {column} is {values[column]}, but must be finite, and at most "
                f"{self.schema.feature_limit:g} in magnitude"
            )
        return rounded


class RowMapper:
    """All the entries of one topic or table."""

    def __init__(self, entries: list[MappingEntry]) -> None:
        self.columns = list(dict.fromkeys(name for entry in entries for name in entry.columns))
        self.entries = entries
        self.has_edges = any(isinstance(entry, EdgeMapping) for entry in entries)
        vertices = [entry for entry in entries if isinstance(entry, VertexMapping)]
        self._filtered_vertices = [  # each with all the entries that could give it features
            (entry, [each for each in vertices if (each.type, each.id) == (entry.type, entry.id)])
            for entry in vertices
            if entry.where
        ]

    def change(self, old: Row | None, new: Row | None, out: BatchBuilder) -> None:
        """Add all that is valid in an insert, update or delete. Then raise for what is not."""
        problem = None
        for entry in self.entries:
            rows = (entry.admitted(old), entry.admitted(new)) if entry.where else (old, new)
            for row, is_new in _steps(entry, *rows):
                try:
                    if is_new and entry.where:
                        entry.row_filter.passes(row)  # which raises if that cannot be told
                    if isinstance(entry, EdgeMapping):
                        _map_edge(entry, row, is_new, out)
                    elif isinstance(entry, VertexMapping):
                        _map_vertex(entry, row, is_new, out)
                except KeyError as error:
                    problem = InvalidInput(f"there is no column {error}")
                except InvalidInput as error:
                    problem = error
        if problem:
            raise problem

    def put(self, row: Row, out: BatchBuilder) -> None:
        """As `change`, where a vertex's old row is not known, and may have passed its filter."""
        for entry, rivals in self._filtered_vertices:
            if entry.id in row and not any(each.admitted(row) for each in rivals):
                _map_vertex(entry, row, False, out)
        self.change(None, row, out)

    def admits(self, row: Row) -> bool:
        """Whether any entry may."""
        return any(each.admitted(row) is not None for each in self.entries)

    def times_in(self, row: Row) -> Iterator[int]:
        """Those of its edges, as far as they are valid."""
        for entry in self.entries:
            if isinstance(entry, EdgeMapping) and entry.time and entry.admitted(row):
                with suppress(KeyError, InvalidInput):
                    if None not in (row[entry.src], row[entry.dst]):
                        yield _time_of(entry, entry.time, row[entry.time])


def is_unchanged(entry: MappingEntry, old: Row, new: Row) -> bool:
    names = (*entry.key_columns, *entry.number_columns)
    return all(name in old and name in new and old[name] == new[name] for name in names)


def _steps(entry: MappingEntry, old: Row | None, new: Row | None) -> Sequence[tuple[Row, bool]]:
    """The rows to take out of the graph, and those to put in, which are marked true."""
    if old is None:
        return () if new is None else ((new, True),)
    if new is None:
        return ((old, False),)
    if is_unchanged(entry, old, new):
        return ()
    if isinstance(entry, VertexMapping) and old.get(entry.id) == new.get(entry.id):
        return ((new, True),)
    return (old, False), (new, True)


def _map_edge(entry: EdgeMapping, row: Row, is_new: bool, out: BatchBuilder) -> None:
    src, dst = row[entry.src], row[entry.dst]
    if src is not None and dst is not None:
        kind = row[entry.kind_column] if entry.kind_column else entry.kind or 0
        attributes = numbers_in(row, entry.attributes) if entry.attributes else ()
        time = _time_of(entry, entry.time, row[entry.time]) if entry.time else NO_TIME
        if is_new:
            out.add_edge_update(_ADD_EDGE, src, dst, kind, attributes, time)
        elif time == NO_TIME or out.accepts_time(time):  # or else it was never added
            out.add_edge_update(_REMOVE_EDGE, src, dst, kind, attributes, time, is_old_row=True)


def _time_of(entry: EdgeMapping, column: str, cell: Any) -> int:
    cell = cell.decode(errors="replace") if isinstance(cell, bytes) else cell
    try:
        time = time_in(column, cell, entry.time_unit)
    except NoUnit as error:
        raise InvalidInput(f'{column} is a number: give its time_unit, such as "ms"') from error
    if time == NO_TIME and entry.has_deletes:
        raise InvalidInput(f"{column} is null, so the row's deletion could not find its edge")
    return time


def _map_vertex(entry: VertexMapping, row: Row, is_new: bool, out: BatchBuilder) -> None:
    if is_new:
        out.set_features(row[entry.id], numbers_in(row, entry.features), entry.type)
    elif entry.on_delete == "remove_vertex":
        out.remove_vertex(row[entry.id], entry.type)
    else:
        out.set_features(row[entry.id], None, entry.type)


def numbers_in(row: Row, columns: list[str]) -> list[float]:
    """Raises `InvalidInput`, or `KeyError` for a column that the row lacks."""
    numbers: list[float] = []
    for name in columns:
        value = row[name]
        try:
            if isinstance(value, bytes) and value[:1] in (b"{", b"["):  # an array, or a pgvector
                value = value[1:-1].split(b",")
            if isinstance(value, list):
                numbers += map(float, value)
            else:
                numbers.append(_BOOLEANS[value] if value in _BOOLEANS else float(value))
        except (TypeError, ValueError, OverflowError) as error:
            raise InvalidInput(f"{name} must hold numbers, not {_shown(row[name])}") from error
    return numbers


def _integer(name: str, value: Any, highest: int) -> int:
    if type(value) is int:
        number = value
    elif type(value) in (bytes, str) and value.isdigit() and value.isascii() and len(value) < 20:
        number = int(value)
    else:
        number = -1
    if not 0 <= number <= highest:
        raise InvalidInput(f"{name} is {_shown(value)}, not an integer from 0 to {highest}")
    return number


def _shown(value: Any) -> str:
    text = value.decode(errors="replace") if isinstance(value, bytes) else value
    return "null" if value is None else f"{_BRIEFLY.repr(text):.80}"
