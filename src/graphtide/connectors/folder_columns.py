"""What the folders above a file say of its rows.

A partitioned data set keeps some columns in its folders' names, such as `kind=3/`, and a graph has
a folder for each type. Either gives the rows what they lack, and must agree with what they have.
Each such column is used or ignored by name. One beyond a plain folder may be outside the data set,
so it gives no value, and can only be ignored.
"""

import re
from collections.abc import Collection
from itertools import takewhile
from pathlib import Path
from typing import Any, NamedTuple, cast
from urllib.parse import unquote

import msgspec
import numpy as np
import pyarrow as pa

from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.columns import refuse_rows
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import NO_TIME, TYPE_SHIFT, Schema
from graphtide.protocol.text_ids import own_ids
from graphtide.protocol.times import time_in
from graphtide.protocol.type_names import (
    SEPARATOR,
    edge_type_number,
    no_such_folder,
    type_folders,
    vertex_type_number,
)
from graphtide.protocol.updates import Batch, Op, are_edges, ends_of
from graphtide.tables.column_choices import FIELDS, ColumnChoices, ColumnUse, our_names
from graphtide.tables.json_updates import EDGE_OPS, OPS, Update

Cell = int | str | None

_NULL = "__HIVE_DEFAULT_PARTITION__"
_DAY_MS = 86_400_000
_FURTHEST_EAST_MS, _FURTHEST_WEST_MS = 14 * 3_600_000, 12 * 3_600_000  # of time zones, from UTC
_YEAR_OR_MONTH = re.compile(r"[0-9]{4}(-(0[1-9]|1[012]))?")
_ONLY_IF_CHOSEN = ("id", "features", "attributes")  # a folder so named is likelier an experiment's


class TypeFolder(NamedTuple):
    """A folder of a graph's."""

    name: str
    column: str  # that it stands for
    number: int | None  # None if the model has no such type
    complaint: str

    def type_number(self) -> int:
        if self.number is None:
            raise InvalidInput(f"{self.name}: {self.complaint}")
        return self.number


class FolderColumns:
    """Those of one file, or with None those of a pipe. Its methods raise `InvalidInput`."""

    def __init__(self, path: Path | None, choices: ColumnChoices) -> None:
        self._folders = _folders(path) if path else []
        every = [folder.name for folder in self._folders]
        names = list(takewhile(lambda each: "=" in each, every))
        texts: dict[str, str] = {}
        for column, text in reversed([map(unquote, each.split("=", 1)) for each in names]):
            if texts.setdefault(column, text) != text:
                raise InvalidInput(f"its folders give {column} as both {texts[column]} and {text}")
        far = [list(map(unquote, x.split("=", 1))) for x in every[len(names) :] if "=" in x]
        self._texts = [*texts.items(), *((column, text) for column, text in far)]
        self._sources = choices.chosen_among(list(texts))
        spoken_for = {*self._sources.values(), *(x for x in texts if _is_ignored(x, choices))}
        others = [name for name in texts if name not in spoken_for]
        for theirs, ours in zip(others, our_names(others), strict=True):
            is_free = ours in choices.fields and ours not in choices.sources
            if is_free and _is_a_field(ours, texts[theirs]):
                self._sources[ours] = theirs
        self.cells = {ours: _cell(ours, texts[theirs]) for ours, theirs in self._sources.items()}
        self.choices = choices._replace(given_elsewhere=tuple(self.cells))  # for the file itself
        self._near = len(texts)

    def narrow_to(self, columns: Collection[str]) -> None:
        """Leave out the fields that a table with these columns has no use for."""
        usable = self.choices.usable({*columns, *self.cells})
        self._sources = {x: name for x, name in self._sources.items() if x in usable}
        self.cells = {x: cell for x, cell in self.cells.items() if x in usable}

    def unused(self) -> dict[str, str]:
        """Those that are not ignored either, by the words that would ignore only them."""
        found = {}
        for at, (name, text) in enumerate(self._texts):
            is_used = at < self._near and name in self._sources.values()
            if not (is_used or _is_ignored(name, self.choices)) and self.choices.to_refuse([name]):
                found[f"{name}=/" if our_names([name])[0] in FIELDS else name] = text
        return found

    def beside(self, own: ColumnUse) -> ColumnUse:
        """The use of the file's own columns, and of these."""
        used = {x: name for x, name in self._sources.items() if x in self.choices.fields}
        ignored = [f"{name}=/" for name, _ in self._texts if name not in used.values()]
        sources = {field: [f"{name}=/"] for field, name in used.items()}
        return ColumnUse(sources | own.sources, own.ignored + ignored)

    def added_to(self, table: pa.Table) -> pa.Table:
        own = {"src", *(each.strip().lower() for each in table.column_names)}
        for column, cell in self.cells.items():
            if column not in own:
                table = table.append_column(column, pa.repeat(pa.scalar(cell), len(table)))
        return table

    def fill_in(self, objects: list[Update], schema: Schema) -> None:
        """As in a table, a column is used only for the rows that it is about."""
        if self.cells:
            self._fill_in_cells(objects, schema)
        if folder := self.type_folder(schema):
            for each in objects:
                if getattr(each, folder.column) is None:
                    setattr(each, folder.column, folder.type_number())

    def type_folder(self, schema: Schema) -> TypeFolder | None:
        """Further up than the file's own folder, a name must look like a type's to count."""
        for depth, folder in enumerate(self._folders):
            if (table := folder.parent.name) not in ("vertices", "edges"):
                continue
            known = type_folders(table, schema) if schema.is_typed else []
            number = known.index(folder.name) if folder.name in known else None
            is_triple = table == "edges" and folder.name.count(SEPARATOR) == 2
            if number is not None or is_triple or (schema.is_typed and not depth):
                column = "type" if table == "vertices" else "kind"
                complaint = no_such_folder(table, folder.name, schema)
                return TypeFolder(f"{table}/{folder.name}", column, number, complaint)
        return None

    def require_agreement(self, batch: Batch, schema: Schema) -> None:
        """Raise `InvalidRow` for a row of the file that says otherwise."""
        claims = [(f"{self._sources[x]}={cell}", x, cell) for x, cell in self.cells.items()]
        if folder := self.type_folder(schema):
            claims.append((folder.name, folder.column, folder.number))
        for name, field, cell in claims:
            if cell is not None:
                refuse_rows(_differ(batch, field, cell, schema), _disagreement(field, name))

    def require_same_times(self, field: str, times: Int64s, needed: Bools) -> None:
        """Likewise for the column `at` or `time` of events."""
        if (cell := self.cells.get(field)) is not None and needed.any():
            reason = _disagreement(field, f"{self._sources[field]}={cell}")
            refuse_rows(needed & _are_outside(times, field, cell), reason)

    def _fill_in_cells(self, objects: list[Update], schema: Schema) -> None:
        cells, fields = self.cells, self.choices.fields
        for each in objects:
            if each.op is msgspec.UNSET and "op" in cells:
                if cells["op"] not in OPS:
                    raise InvalidInput(f"its folder gives the op {cells['op']}, which is unknown")
                each.op = cast(Any, cells["op"])
            column = "kind" if OPS[each.op] in EDGE_OPS else "type"
            for field in column, "type", "time", "at":
                if field in fields and getattr(each, field) is None:
                    setattr(each, field, cells.get(field))


def _folders(path: Path) -> list[Path]:
    """From the file's own upwards. Links are followed only to undo a `..`."""
    path = path.absolute()
    if last_up := next((each for each in path.parents if each.name == ".."), None):
        path = last_up.resolve() / path.relative_to(last_up)
    return list(path.parents)


def _is_ignored(name: str, choices: ColumnChoices) -> bool:
    """`kind=/` is the folder alone, and `kind` is a file's own column too."""
    return bool(choices.ignored_among([name, f"{name}=/"]))


def _is_a_field(ours: str, text: str) -> bool:
    if ours == "op":
        return _cell(ours, text) in (*OPS, None)
    return text.isdecimal() if ours in ("src", "dst") else ours not in _ONLY_IF_CHOSEN


def _cell(column: str, text: str) -> Cell:
    if (
        column not in ("type", "id", "src", "dst")
        and text.isdecimal()
        and int(text) <= np.iinfo(np.uint8).max
    ):
        return int(text)
    return None if text == _NULL else text.lower() if column == "op" else text


def _differ(batch: Batch, field: str, cell: int | str, schema: Schema) -> Bools:
    """Which of the rows that have a use for that field have another value in it."""
    is_edge, is_copy = are_edges(batch.op), batch.op <= Op.REMOVE_EDGE
    differ: Bools = np.zeros_like(is_edge)
    if field == "op":
        differ = batch.op != OPS.get(cell, len(Op))
    elif field == "kind" and is_edge.any():
        kind = edge_type_number(cell, schema) if schema.is_typed else cell
        differ = is_edge & (isinstance(kind, str) or batch.kind != kind)
    elif field == "type" and schema.is_typed and not is_edge.all():
        differ = ~is_edge & (batch.src >> TYPE_SHIFT != vertex_type_number(cell, schema))
    elif field == "time" and schema.has_times and is_copy.any():
        differ = is_copy & _are_outside(batch.time, field, cell)
    elif field in ("src", "dst") and str(cell).isdecimal():  # and not a system, as in src=web/
        ids = own_ids(ends_of(batch), schema)[int(field == "dst") :: 2]
        differ = is_edge & (ids != int(cell)) & (ids != str(cell) if schema.text_types else True)
    return differ


def _are_outside(times: Int64s, field: str, cell: int | str) -> Bools:
    """A folder has a year, a month or a day. That may be local, unless the rows are dates too."""
    if _YEAR_OR_MONTH.fullmatch(str(cell)):
        start, end = (np.datetime64(str(cell)) + np.arange(2)).astype("M8[ms]").view(np.int64)
    else:
        end = (start := time_in(f"its folder's {field}", cell)) + _DAY_MS
    if (times[times != NO_TIME] % _DAY_MS).any():
        start, end = start - _FURTHEST_EAST_MS, end + _FURTHEST_WEST_MS
    return np.asarray((times < start) | (times >= end))


def _disagreement(field: str, folder: str) -> str:
    return (
        f"its {field} is not that of its folder {folder}/. Move the file, or if its own column "
        "means something else, leave that out"
    )
