"""A Parquet or text file as tables with our names for its columns.

Only the columns that are used are read. The caller refuses those that are `unused`.
"""

from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Iterator, Sequence
from functools import partial, reduce
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphtide.protocol.errors import InvalidInput, InvalidRow
from graphtide.tables import text_tables
from graphtide.tables.casts import as_numbers, plain
from graphtide.tables.column_choices import (
    ROW_NUMBER,
    UNNAMED,
    ColumnChoices,
    ColumnUse,
    our_names,
)
from graphtide.tables.frames import (
    hidden_indexes,
    index_ranges,
    refuse_index_of_times,
    refuse_ranges,
    require_same_as_indexes,
)
from graphtide.tables.parquet import open_parquet, read_rows

_TEXT_ROW_BYTES = 16  # a guess, for sharing out files whose rows have not been counted
_DECIMAL_COMMAS = r"^\s*([-+]?\d+\s+)*[-+]?\d+,\d+(\s+[-+]?\d+(,\d+)?)*\s*$"


class TableFile(ABC):
    """Its methods raise `InvalidInput`, and PyArrow's own errors."""

    group_rows: list[int]  # of each part that can be read by itself; for text, only a guess

    def __init__(self, found: pa.Schema, choices: ColumnChoices, rows: int | None) -> None:
        self.rows = rows
        self._ranges = index_ranges(found, rows) if rows is not None else {}
        self.their_names = names = [*found.names, *self._ranges]
        self._sources = choices.chosen(names)
        self.choices = choices.settled_by(self._sources)  # for the data set's other files
        self._own, unused = choices.divide(names, self._sources)
        self.unused = [name for name in unused if name in found.names]  # nor ignored
        used = dict.fromkeys([*self._own, *(x for each in self._sources.values() for x in each)])
        if twice := [name for name, count in Counter(names).items() if count > 1 and name in used]:
            raise InvalidInput(f"it has two columns of one name: {twice[0]}")
        stored = set(found.names)
        self._used = dict.fromkeys(name for name in used if name in stored)
        empty = pa.Table.from_batches([], pa.schema(map(found.field, self._used)))
        table = self._named(empty, 0)
        self.columns = pa.schema(
            zip(our_names(table.column_names), table.schema.types, strict=True), found.metadata
        )
        self._hidden = hidden_indexes(found, rows or 0, used)
        indexes = (each for each in self._hidden.values() if isinstance(each, str))
        self._needed = list(dict.fromkeys([*self._used, *indexes]))
        if not choices.is_begun:
            refuse_ranges([name for name in used if name in self._ranges])
            others = pa.schema(each for each in found if each.name not in used)
            refuse_index_of_times(others, [*self.columns.names, *choices.given_elsewhere], choices)

    @property
    def use(self) -> ColumnUse:
        own = zip(our_names(self._own), self._own, strict=True)
        sources = {ours.strip().lower(): [theirs] for ours, theirs in own} | self._sources
        sources = {field: sources[field] for field in self.choices.fields if field in sources}
        used = set[str]().union(*sources.values())
        return ColumnUse(sources, [name for name in self.their_names if name not in used])

    def read(
        self, groups: Sequence[int], first_row: int = 0, beside: Sequence[str] = ()
    ) -> Iterator[pa.Table]:
        """Each table has the `columns`, and after them the unused ones that are wanted `beside`."""
        for table in self._read(groups, list(dict.fromkeys([*self._needed, *beside]))):
            require_same_as_indexes(table, self._hidden, first_row)
            try:
                named = self._named(table, first_row)
            except InvalidRow as bad:
                raise InvalidRow(first_row + bad.row, bad.reason) from None
            for name, cells in zip(table.column_names, table.columns, strict=True):
                named = named.append_column(name, cells) if name in beside else named
            yield named
            first_row += len(table)

    @abstractmethod
    def _read(self, groups: Sequence[int], columns: list[str]) -> Iterator[pa.Table]:
        """Under the file's names."""

    def _stored(self, *fields: str) -> list[str]:
        sources = self.use.sources
        return [x for field in fields for x in sources.get(field, ()) if x in self._used]

    def _named(self, table: pa.Table, first_row: int) -> pa.Table:
        numbers = np.arange(first_row, first_row + len(table))

        def column(name: str) -> pa.ChunkedArray:
            if name in self._used:
                return table[name]
            each = range(0) if name == ROW_NUMBER else self._ranges[name]
            return pa.chunked_array([each.start + each.step * numbers])

        columns = [(name, column(name)) for name in self._own]
        for field, names in self._sources.items():
            if len(names) == 1:
                columns.append((field, column(names[0])))
            else:
                columns.append((field, _side_by_side(names, list(map(column, names)))))
        return pa.Table.from_arrays([cells for _, cells in columns], [name for name, _ in columns])


class ParquetTable(TableFile):
    def __init__(self, file: pa.NativeFile, choices: ColumnChoices) -> None:
        self._parquet = parquet = open_parquet(file)
        groups = map(parquet.metadata.row_group, range(parquet.num_row_groups))
        self.group_rows = [each.num_rows for each in groups]
        super().__init__(parquet.schema_arrow, choices, parquet.metadata.num_rows)

    def _read(self, groups: Sequence[int], columns: list[str]) -> Iterator[pa.Table]:
        return map(pa.table, read_rows(self._parquet, columns, groups))


class TextTable(TableFile):
    """It reads only what the file had when it was opened, or its first `size_bytes`."""

    def __init__(self, path: Path, choices: ColumnChoices, size_bytes: int | None = None) -> None:
        self.path = path
        self.size_bytes = path.stat().st_size if size_bytes is None else size_bytes
        self.ended_bytes = text_tables.ended_bytes(path, self.size_bytes)
        self.unended_bytes = 0 if self.ended_bytes == self.size_bytes else self.size_bytes
        self._open = partial(text_tables.open_bytes, path, self.size_bytes)
        self._layout = layout = text_tables.read_layout(self._open, choices)
        self.group_rows = [layout.has_rows * (1 + self.size_bytes // _TEXT_ROW_BYTES)]
        index_type = (
            pa.date32()
            if layout.has_dated_index and [""] not in choices.sources.values()
            else pa.string()
        )
        found = pa.schema((name, pa.string() if name else index_type) for name in layout.names)
        has_choice = choices.sources.keys() - set(choices.given_elsewhere)
        super().__init__(found, choices if has_choice else self._by_place(choices), None)
        has_dst_first = choices.has_dst_first or our_names(layout.names) == ["dst", "src"]
        self.choices = choices.settled_by(self._sources)._replace(has_dst_first=has_dst_first)
        # A separator that ends each line makes a column with neither a name nor cells.
        self._blank = [name for name in self.unused if name.startswith(UNNAMED)]
        self.unused = [name for name in self.unused if name not in self._blank]

    def _by_place(self, choices: ColumnChoices) -> ColumnChoices:
        """Two columns that have only numbers are src and dst."""
        names = self._layout.names
        if self._layout.has_header and names != ["0", "1"]:
            return choices
        if len(names) != 2:
            raise InvalidInput(
                f"it has {len(names)} columns and no header: say which mean what, by number"
            )
        if choices.has_dst_first:
            raise InvalidInput("it has no header, and another file has dst first: give it one")
        return choices._replace(sources={**choices.sources, "src": names[:1], "dst": names[1:]})

    def _read(self, groups: Sequence[int], columns: list[str]) -> Iterator[pa.Table]:
        ids = self._stored("src", "dst") or self._stored("id")
        text_tables.refuse_stray_quotes(self._open, self._layout, ids or self._used)
        if self.choices.counts_rows:
            text_tables.refuse_gaps(self._open, self._layout)
        for table in self._tables(columns + self._blank):
            others = table.column_names[len(columns) :]
            self.choices.refuse([x for x in others if _has_text(table[x])])
            yield table.select(columns)

    def _tables(self, columns: list[str]) -> Iterator[pa.Table]:
        numbers = self._stored("features", "attributes") if self._layout.separator == ";" else []
        ids, first_row = self._stored("src", "dst", "id"), 0
        for table in text_tables.read_text(self._open, self._layout, columns, ids):
            try:
                used = [table[name].cast(pa.string()) for name in self._used]
            except pa.ArrowInvalid as error:
                raise InvalidInput("it is not in UTF-8: save it so") from error
            rows = pa.Table.from_arrays(used + table.columns[len(used) :], columns)
            for name in numbers:
                _refuse_decimal_commas(name, rows[name])
            # Spreadsheets write an empty row as ,,,
            needed = rows.select(self._needed).columns
            if not self.choices.counts_rows and all(each.null_count for each in needed):
                rows = rows.filter(reduce(pc.or_, map(pc.is_valid, needed)))
            if self._layout.has_text_ids and self._layout.has_header:
                _refuse_repeated_header(rows.select(self._used), self._layout.names, first_row)
            yield rows
            first_row += len(rows)


def _refuse_repeated_header(rows: pa.Table, names: list[str], first_row: int) -> None:
    """As in files that were joined. Where ids are integers, such a row is invalid anyway."""
    folded, places = pa.array([x.lower() for x in names if x]), pa.array(np.arange(len(rows)))
    for cells in rows.columns:
        bare = pc.utf8_trim(cells.take(places), '\ufeff" ')
        places = pc.filter(places, pc.is_in(pc.utf8_lower(bare), folded))
    if len(places) and rows.columns:
        raise InvalidRow(
            first_row + places[0].as_py(),
            "it repeats the header, or has ids like its names. Remove it, or else rename a column",
        )


def _has_text(cells: pa.ChunkedArray) -> bool:
    return bool(pc.any(pc.match_substring_regex(cells, r"\S")).as_py())


def _refuse_decimal_commas(name: str, cells: pa.ChunkedArray) -> None:
    for cell in cells.filter(pc.match_substring_regex(cells, _DECIMAL_COMMAS))[:1].to_pylist():
        raise InvalidInput(
            f"{name} is {cell[:40]!r}, which may have a decimal comma: write a decimal point, or "
            "put a list in brackets"
        )


def _side_by_side(names: list[str], columns: list[pa.ChunkedArray]) -> pa.Array:
    rows = np.empty((len(columns[0]), len(columns)))
    for at, (name, cells) in enumerate(zip(names, columns, strict=True)):
        if len(cells):
            numbers = as_numbers(name, plain(cells.combine_chunks()))
            rows[:, at] = numbers.to_numpy(zero_copy_only=False)
    return pa.FixedSizeListArray.from_arrays(rows.ravel(), len(columns))
