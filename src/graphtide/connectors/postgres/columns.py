"""Whole tables, read by COPY into columns of the same text that the replication stream has.

A column is converted at once if all its cells have a usual form. That gives what the stream's code
for single rows would. Anything else raises `InvalidInput`, and `divided` then narrows it down to a
few rows for that code to judge. So a row has one verdict, one checksum, and one dead letter.
"""

from collections import deque
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import repeat
from typing import Any, TypeVar

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash
from numpy.typing import NDArray
from psycopg import pq, sql
from psycopg.errors import error_from_result
from pyarrow import csv

from graphtide.connectors.mapping import EdgeMapping, MappingEntry, VertexMapping
from graphtide.connectors.postgres.connection import Database
from graphtide.connectors.postgres.soft_deletes import refuse_soft_delete
from graphtide.connectors.postgres.tables import MappedTable, select
from graphtide.connectors.row_filter import ColumnTest
from graphtide.connectors.rows import Row
from graphtide.protocol.arrays import Bools, Float32s, Int64s
from graphtide.protocol.columns import Coded
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.id_columns import Ids, UntypedIds
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Batch, Op, Updates, check
from graphtide.system.polling import readable

T = TypeVar("T")

FEW_ROWS = 64  # are judged one by one sooner than divided again
_PARTS = 16
_BLOCK_BYTES = 32_000_000  # a filter may test large values, and Arrow parses at most 2 GB at once
_UNUSUAL = "a cell has an unusual form"
_TIME_ZONES = {"timestamptz_out": "UTC", "timestamp_out": None, "date_out": None}


class TextColumns:
    """Some rows of one table."""

    def __init__(self, table: MappedTable, cells: pa.RecordBatch) -> None:
        self.table, self.cells = table, cells
        self._numbers: dict[str, Float32s] = {}

    def __len__(self) -> int:
        return len(self.cells)

    def divided(self, convert: Callable[["TextColumns"], T]) -> Iterator[T | Row]:
        """In order, what `convert` makes of parts of it, and the rows that it cannot take.

        Raises `BadRecord` for a row that is marked as deleted, and passes a filter.
        """
        try:
            converted = convert(self)
        except (InvalidInput, pa.ArrowInvalid):
            if len(self) <= FEW_ROWS:
                columns = zip(*map(self._bytes, names := self.cells.column_names), strict=True)
                for row in (dict(zip(names, cells, strict=True)) for cells in columns):
                    if self.table.mapper.admits(row):
                        refuse_soft_delete(row, self.table)
                        yield row
                return
            for first in range(0, len(self), step := max(FEW_ROWS, len(self) // _PARTS)):
                yield from TextColumns(self.table, self.cells.slice(first, step)).divided(convert)
        else:
            yield converted

    def by_entries(self) -> list[tuple[list[MappingEntry], "TextColumns"]]:
        """Its rows, grouped by the entries that admit them, if any does."""
        groups = [(self.table.mapper.entries, self)]
        for each in self.table.filters:
            before, groups = groups, []
            for entries, rows in before:
                passes = np.logical_and.reduce([rows._passes(test) for test in each.tests])
                groups.append((entries, rows._only(passes)))
                if others := [entry for entry in entries if entry.row_filter != each]:
                    groups.append((others, rows._only(~passes)))
            groups = [(entries, rows) for entries, rows in groups if len(rows)]
        for name in self.cells.column_names[len(self.table.mapper.columns) :]:
            for cell in {cell for _, rows in groups for cell in rows.cells[name].unique().tolist()}:
                refuse_soft_delete({name: cell}, self.table)
        return groups

    def checksums(self, entries: list[MappingEntry]) -> list[int]:
        """As `MappedTable.checksum`, for rows that just these entries admit."""
        keys, names = self.table.sorted_columns
        numbers = self._floats(names)
        packed = numbers.view(f"V{4 * numbers.shape[1]}").ravel().tolist() if names else repeat(b"")
        columns = *map(self._bytes, keys), packed, *map(repeat, self.table.left_out(entries))
        encoded = map(msgspec.msgpack.Encoder().encode, zip(*columns, strict=False))
        return list(map(xxhash.xxh3_64_intdigest, encoded, repeat(self.table.oid)))

    def batch(self, entry: MappingEntry, schema: Schema) -> Batch:
        """As `RowMapper.change`, for new rows that it admits."""
        if isinstance(entry, VertexMapping):
            ids, features = self._ids(entry.id, schema), self._floats(entry.features)
            return check(Updates(Op.SET_FEATURES, ids, features=features, type=entry.type), schema)
        assert isinstance(entry, EdgeMapping)
        has_ends = pc.and_(self.cells[entry.src].is_valid(), self.cells[entry.dst].is_valid())
        rows = self._only(np.asarray(has_ends))
        kind: Any = entry.kind or 0
        if entry.kind_column:
            kind = (rows._names if schema.is_typed else rows._integers)(entry.kind_column)
        ends = rows._ids(entry.src, schema), rows._ids(entry.dst, schema)
        attributes = rows._floats(entry.attributes) if entry.attributes else None
        time = rows._times(entry.time, entry.time_unit) if entry.time else None
        return check(Updates(Op.ADD_EDGE, *ends, kind, attributes=attributes, time=time), schema)

    def _only(self, is_kept: Bools) -> "TextColumns":
        return self if is_kept.all() else TextColumns(self.table, self.cells.filter(is_kept))

    def _passes(self, test: ColumnTest) -> Bools:
        column = self.cells[test.column]
        if test.kind == "anything":
            return np.asarray(column.is_null() if test.passes_null else column.is_valid())
        coded = column.dictionary_encode(null_encoding="encode")
        verdicts = map(test.passes, coded.dictionary.to_pylist())
        return np.asarray(np.fromiter(verdicts, np.bool_).take(coded.indices))

    def _bytes(self, name: str) -> list[bytes | None]:
        cells: list[bytes | None] = np.asarray(self.cells[name].view(pa.binary())).tolist()
        return cells

    def _filled(self, name: str) -> pa.Array:
        if (column := self.cells[name]).null_count:
            raise InvalidInput(_UNUSUAL)
        return column

    def _ids(self, name: str, schema: Schema) -> Ids:
        if not schema.text_types:
            return self._integers(name)
        return UntypedIds(self._filled(name), lambda _: self._integers(name))

    def _integers(self, name: str) -> Int64s:
        column = self._filled(name)
        is_plain = pc.and_(pc.ascii_is_decimal(column), pc.less(pc.binary_length(column), 20))
        if is_plain.false_count:
            raise InvalidInput(_UNUSUAL)
        return np.asarray(column.cast(pa.int64()))

    def _names(self, name: str) -> Coded:
        coded = self._filled(name).dictionary_encode()
        return Coded(coded.dictionary.to_pylist(), np.asarray(coded.indices))

    def _times(self, name: str, unit: str | None) -> NDArray[np.datetime64]:
        if unit:
            return self._integers(name).view(f"datetime64[{unit}]")
        if (output := self.table.outputs[name]) not in _TIME_ZONES:
            raise InvalidInput(_UNUSUAL)
        return np.asarray(self._filled(name).cast(pa.timestamp("us", _TIME_ZONES[output])))

    def _floats(self, names: list[str]) -> Float32s:
        """[rows, the columns' widths in all]."""
        for name in set(names) - self._numbers.keys():
            self._numbers[name] = self._parsed(name)
        return np.hstack([np.zeros((len(self), 0), np.float32), *(self._numbers[x] for x in names)])

    def _parsed(self, name: str) -> Float32s:
        column = self._filled(name)
        if self.table.outputs[name] == "boolout" and {*column.unique().tolist()} <= {"t", "f"}:
            return np.asarray(pc.equal(column, "t")).astype(np.float32)[:, np.newaxis]
        if any(not pc.starts_with(column, each).false_count for each in "{["):  # or a pgvector
            lists = pc.split_pattern(pc.binary_slice(column.view(pa.binary()), 1, -1), ",")
            if len(pc.list_value_length(lists).unique()) != 1:
                raise InvalidInput(_UNUSUAL)
            column = lists.flatten()
        with np.errstate(over="ignore"):
            numbers = np.asarray(column.cast(pa.float64())).astype(np.float32)
        if not (len(self) and np.isfinite(numbers).all()):
            raise InvalidInput(_UNUSUAL)
        return numbers.reshape(len(self), -1)


def read_columns(
    database: Database,
    table: MappedTable,
    count: int,
    markers: list[str],
    convert: Callable[[TextColumns], T],
) -> Generator[T, None, None]:
    """What `convert` makes of so many rows at a time, in a thread, while the next arrive.

    Use it within `reading`, and close it before the connection is used again.
    """
    names, converting = [*table.mapper.columns, *markers], deque[Future[T]]()
    statement = sql.SQL("COPY ({}) TO STDOUT CSV").format(select(table, names))
    with database.cursor().copy(statement), ThreadPoolExecutor(1) as pool:
        for text in _receive(database.pgconn, count):
            converting.append(
                pool.submit(lambda text: convert(TextColumns(table, _parse(names, text))), text)
            )
            if len(converting) > 1:
                yield converting.popleft().result()
    yield from (each.result() for each in converting)


def _receive(connection: pq.abc.PGconn, count: int) -> Iterator[bytearray]:
    """So many lines at a time, after an empty one, or a first cell could lose a byte order mark.

    libpq gives them singly, and psycopg's own loop would cost more than all the rest.
    """
    text, lines = bytearray(b"\n"), 0
    for size, line in map(connection.get_copy_data, repeat(1)):
        if size > 0:
            text += line
            if (lines := lines + 1) == count or len(text) > _BLOCK_BYTES:
                yield text
                text, lines = bytearray(b"\n"), 0
        elif size == 0:
            readable([connection.socket], 1.0)
            connection.consume_input()
        else:
            break
    for result in list(iter(connection.get_result, None)):
        if result.status != pq.ExecStatus.COMMAND_OK:
            raise error_from_result(result)
    if lines:
        yield text


def _parse(names: list[str], text: bytearray) -> pa.RecordBatch:
    reading = csv.ReadOptions(
        use_threads=False, block_size=len(text) + 1, skip_rows=1, column_names=names
    )
    parsing = csv.ParseOptions(newlines_in_values=True, ignore_empty_lines=False)
    converting = csv.ConvertOptions(
        check_utf8=False,  # which the server has done
        column_types=dict.fromkeys(names, pa.string()),
        null_values=[""],
        strings_can_be_null=True,
        quoted_strings_can_be_null=False,
    )
    [cells] = csv.read_csv(pa.BufferReader(text), reading, parsing, converting).to_batches()
    return cells
