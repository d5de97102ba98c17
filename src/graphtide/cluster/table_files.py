"""Whether a graph's files hold the rows of a model's embedding tables.

A table is trained with the weights, but its rows are the last columns of its vertices' features.
The model's file has only their digest.
"""

from collections.abc import Iterator, Sequence
from itertools import accumulate, pairwise

import numpy as np

from graphtide.model.program import CategoryTable
from graphtide.protocol.arrays import Bools, Float32s
from graphtide.protocol.compatibility import require_same_tables
from graphtide.protocol.conventions import (
    TABLES,
    Conventions,
    merged,
    name_rows,
    of_tables,
    table_widths,
    topic,
)
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.tables.graph_files import FilePiece, conventions_of, read_piece

_REMEDY = (
    "Give the folder that save_graph wrote for this very model, or a backup with its own model. "
    "Files that another tool has rewritten must keep their metadata, or the order of their rows"
)


def tables_by_type(schema: Schema) -> dict[int, list[int]]:
    """The widths of the trained tables of each type of vertex that has any."""
    found = enumerate(table_widths(schema.conventions, name) for name in schema.type_names)
    return {number: widths for number, widths in found if widths}


def trained_columns(model: Schema, type: int) -> Bools:
    """Which of a type's columns are of trained tables."""
    width = model.feature_widths[type]
    return np.arange(width) >= width - sum(tables_by_type(model).get(type, []))


def require_own_rows(model: Schema, pieces: list[FilePiece], of_backup: Conventions) -> None:
    """Raises `InvalidInput` unless all rows of tables in the pieces are known to be the model's.

    Their files say so, or the model of their backup does, or else they have the model's digest.
    """
    for number, name in enumerate(model.type_names):
        own = [each for each in pieces if each.table == "vertices" and each.type == number]
        about, content = topic(TABLES, name), None
        needed = _only(about, model.conventions)
        for piece in {each.path: each for each in own}.values():
            found = _only(about, merged(of_backup, conventions_of([piece])))
            if needed and not found:
                found = content = content or ((about, name_rows(_tables(model, own))),)
            require_same_tables(needed, found, _REMEDY)


def require_same_lookups(new: Sequence[CategoryTable], old: Sequence[CategoryTable]) -> None:
    """For replicas that share snapshots. The tables' digest has only the rows that were in use."""

    def listed(tables: Sequence[CategoryTable]) -> list[tuple[object, ...]]:
        return [(x.type, x.start, x.by, x.first, x.rows.tobytes()) for x in tables]

    if old and listed(new) != listed(old):
        raise InvalidInput(
            "the model gives some categories other rows than the one that serves. "
            "Give --graph, with the folder that save_graph wrote for it"
        )


def _only(about: str, record: Conventions) -> Conventions:
    return tuple(each for each in of_tables(record) if each[0] == about)


def _tables(model: Schema, pieces: list[FilePiece]) -> Iterator[Float32s]:
    """All the rows of each table of one type, in turn."""
    widths = tables_by_type(model).get(pieces[0].type, [])
    width = model.feature_widths[pieces[0].type]
    for first, stop in pairwise(accumulate(widths, initial=width - sum(widths))):
        for piece in pieces:
            for batch in read_piece(piece, model):
                yield batch.features.reshape(-1, width)[:, first:stop]
