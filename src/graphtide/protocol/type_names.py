"""From the names of types, as people write them, to their numbers.

A vertex type is named by a string. An edge type is named by PyG's triple (src, name, dst), by the
three joined with "__", or by its name alone if no other has it. Either may be given by its number,
and may be left out if the graph has only one. Letter case and spaces around a name count only where
they tell two types apart.
"""

import numbers
import re
from collections.abc import Callable
from typing import Any

import numpy as np

from graphtide.protocol.arrays import Bools, Bytes
from graphtide.protocol.columns import Coded, Name
from graphtide.protocol.errors import InvalidInput, InvalidRow
from graphtide.protocol.schema import EdgeType, Schema

NO_EDGE_TYPES = "this graph has no types of edge: `kind` is a number from 0 to 255"
NO_TYPES = "this graph has no types of vertex: leave out `type`"
NEEDS_KIND = "the model tells kinds of edge apart, so an edge needs a kind"
SEPARATOR = "__"

# What would hide a folder, lead out of it, or give two types the same one.
_UNSAFE = re.compile(r"^[._]|_$|(?<=_)_|[/%\0]")


def triple(edge_type: EdgeType) -> tuple[str, str, str]:
    """PyG's name for it."""
    return edge_type.src, edge_type.name, edge_type.dst


def joined_name(edge_type: EdgeType) -> str:
    """Its name as one string."""
    return SEPARATOR.join(triple(edge_type))


def folder_name(name: str | tuple[str, str, str]) -> str:
    """The folder, within vertices/ or edges/, of a type's files."""
    parts = [name] if isinstance(name, str) else name
    return SEPARATOR.join(_UNSAFE.sub(lambda found: f"%{ord(found[0]):02X}", p) for p in parts)


def type_folders(table: str, schema: Schema) -> list[str]:
    """Those within a graph's "vertices" or "edges", in the order of the types' numbers."""
    if table == "vertices":
        return [folder_name(each.name) for each in schema.vertex_types]
    return [folder_name(triple(each)) for each in schema.edge_types]


def vertex_type_number(name: Any, schema: Schema) -> int:
    """Raises `InvalidInput`. A plain graph has the one type 0, whose name is None."""
    if name is None and len(schema.vertex_types) <= 1:
        return 0
    names = [each.name for each in schema.vertex_types]
    if not names:
        raise InvalidInput(NO_TYPES)
    if isinstance(name, str) and name in names:
        return names.index(name)
    if len(alike := [at for at, each in enumerate(names) if _folded(each) == _folded(name)]) == 1:
        return alike[0]
    if _is_number_below(name, len(names)):
        return int(name)
    problem = "a vertex needs a type" if name is None else f"there is no vertex type {name!r}"
    raise InvalidInput(f"{problem}: give `type` as one of {', '.join(map(repr, names))}")


def edge_type_number(name: Any, schema: Schema) -> int:
    """The kind of a typed graph's edges of this name. Raises `InvalidInput`."""
    types = schema.edge_types
    if name is None and len(types) == 1:
        return 0
    if _is_number_below(name, len(types)):
        return int(name)
    found = [kind for kind, each in enumerate(types) if _is_called(each, name)]
    found = found or [
        kind for kind, each in enumerate(types) if _folded(name) in map(_folded, _names_of(each))
    ]
    if len(found) == 1:
        return found[0]
    for each in types:
        reverse = EdgeType(each.dst, each.reverse, each.src)
        if not found and each.reverse and _is_called(reverse, name):
            raise InvalidInput(
                f"{name!r} is {triple(each)!r} reversed, which Graphtide keeps by itself: "
                f"write each edge only once, as {triple(each)!r}"
            )
    problem = "an edge needs a type" if name is None else f"there is no edge type {name!r}"
    if found:
        problem, types = f"several edge types are called {name!r}", tuple(types[k] for k in found)
    choices = ", ".join(repr(triple(each)) for each in types)
    raise InvalidInput(f"{problem}: give `kind` as one of {choices}")


def no_such_folder(table: str, name: str, schema: Schema) -> str:
    """Why a folder within vertices/ or edges/, which is of none of the types, is refused."""
    if name in {folder_name((e.dst, e.reverse, e.src)) for e in schema.edge_types if e.reverse}:
        return "these are other edges reversed, which Graphtide keeps by itself: leave them out"
    if not schema.is_typed:
        return "this is the folder of a type, and the model's graph has none"
    folders = ", ".join(type_folders(table, schema))
    return f"the model's graph has types, whose folders in {table}/ are {folders}"


def embedding_width(number: int, widths: tuple[int, ...], schema: Schema) -> int:
    """That of one vertex type, given each type's. Raises `InvalidInput` if it has none."""
    if not widths[number]:
        types = schema.vertex_types
        names = [repr(each.name) for each, width in zip(types, widths, strict=True) if width]
        raise InvalidInput(
            f"the model gives no embedding to type {types[number].name!r}: "
            f"ask for {' or '.join(names)}"
        )
    return widths[number]


def type_numbers(
    column: Coded, needed: Bools, number_of: Callable[[Any, Schema], int], schema: Schema
) -> Bytes:
    """The number that each of the `needed` rows names, and 0 in the others."""
    known, problems = np.zeros(len(column.names), np.uint8), {}
    for place in np.flatnonzero(np.bincount(column.places[needed])).tolist():
        try:
            known[place] = number_of(column.names[place], schema)
        except InvalidInput as error:
            problems[place] = str(error)
    if problems:
        row = int(np.argmax(np.isin(column.places, list(problems)) & needed))
        raise InvalidRow(row, problems[column.places[row]])
    return known.take(column.places) * needed


def _is_number_below(name: Any, end: int) -> bool:
    return (
        isinstance(name, numbers.Integral) and not isinstance(name, bool) and 0 <= int(name) < end
    )


def _is_called(edge_type: EdgeType, name: Any) -> bool:
    return isinstance(name, str | tuple) and name in _names_of(edge_type)


def _names_of(edge_type: EdgeType) -> tuple[Name, ...]:
    return triple(edge_type), joined_name(edge_type), edge_type.name


def _folded(name: Any) -> object:
    if isinstance(name, tuple):
        return tuple(map(_folded, name))
    parts = name.split(SEPARATOR) if isinstance(name, str) else []
    return [each.strip().casefold() for each in parts]
