"""What the names of a file's folders say of its rows: partitions' columns, and their type."""

from itertools import takewhile
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote

import numpy as np

from graphtide.protocol.arrow import (
    COLUMNS,
    OPTIONAL_COLUMNS,
    our_names,
)
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.type_names import SEPARATOR, no_such_folder, type_folders

PIPE_NAME = "standard input"
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


def _folders(name: str) -> list[Path]:
    """Those that an input is in, from its own upwards. Links are followed only to undo a `..`."""
    if name == PIPE_NAME:
        return []
    path = Path(name).absolute()
    if last_up := next((each for each in path.parents if each.name == ".."), None):
        path = last_up.resolve() / path.relative_to(last_up)
    return list(path.parents)


def partition_columns(name: str) -> dict[str, int | str | None]:
    """The columns that a partitioned dataset keeps in its folders' names, such as `kind=3`."""
    names = takewhile(lambda each: "=" in each, (folder.name for folder in _folders(name)))
    pairs = [each.split("=", 1) for each in names][::-1]
    cells = {unquote(column): text for column, text in pairs}
    named = zip(cells, our_names(list(cells)), cells.values(), strict=True)
    return {
        theirs if ours == "op" else ours: _cell(ours, text)
        for theirs, ours, text in named
        if ours in (*OPTIONAL_COLUMNS, "src") or ours not in COLUMNS
    }


def _cell(column: str, text: str) -> int | str | None:
    if column != "type" and text.isdecimal() and int(text) <= np.iinfo(np.uint8).max:
        return int(text)
    return None if text == _NULL_PARTITION else unquote(text)


class TypeFolder(NamedTuple):
    """A folder of a graph's, which names the type of those rows that name none themselves."""

    column: str  # that it stands for
    number: int | None  # None if the model has no such type
    complaint: str

    def type_number(self) -> int:
        if self.number is None:
            raise InvalidInput(self.complaint)
        return self.number


def type_folder(name: str, schema: Schema) -> TypeFolder | None:
    """Further up than the file's own folder, a name must look like a type's to be taken for one."""
    for depth, folder in enumerate(_folders(name)):
        if (table := folder.parent.name) not in ("vertices", "edges"):
            continue
        known = type_folders(table, schema) if schema.is_typed else []
        number = known.index(folder.name) if folder.name in known else None
        is_triple = table == "edges" and folder.name.count(SEPARATOR) == 2
        if number is not None or is_triple or (schema.is_typed and not depth):
            complaint = f"{table}/{folder.name}: {no_such_folder(table, folder.name, schema)}"
            return TypeFolder("type" if table == "vertices" else "kind", number, complaint)
    return None
