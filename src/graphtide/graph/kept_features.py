"""Fills in the columns that a write of `x` alone left out: see `graphtide.protocol.x_alone`.

They stay as the vertex had them just before. But a row that a category in `x` chooses is looked up
in the model's table, if the category has changed or the vertex has no row yet.
"""

from collections.abc import Callable, Iterable, Sequence

import numpy as np

from graphtide.graph.widths import Widths
from graphtide.kernels.compiling import inline, kernel
from graphtide.model.program import CategoryTable
from graphtide.protocol.arrays import Bools, Float32s, Int64s
from graphtide.protocol.x_alone import are_kept


def with_category_rows(tables: Iterable[CategoryTable], type: int, rows: Float32s) -> Float32s:
    """One type's features with their categories' rows, which are zeros if a table lacks them."""
    rows = rows.copy()
    for table in (each for each in tables if each.type == type):
        places = rows[:, table.by].astype(np.float64) - table.first
        are_known = (places >= 0) & (places < len(table.rows)) & (places % 1 == 0)
        rows[:, table.start : table.stop] = 0
        rows[are_known, table.start : table.stop] = table.rows[places[are_known].astype(int)] + 0.0
    return rows


def whole_features(
    ids: Int64s,
    features: Float32s,
    widths: Widths,
    tables: Sequence[CategoryTable],
    stored: Callable[[int, Int64s], Float32s],
) -> Float32s:
    """What these writes, in this order, make their vertices' features.

    `stored` gives a copy of those before the first, for a type and some places among the `ids`.
    """
    whole, starts = features.copy(), widths.starts(ids)
    for type, places in widths.group(ids):
        by_start = widths.by_start(whole, type)
        rows = by_start[starts[places]]
        _, firsts, vertices = np.unique(ids[places], return_index=True, return_inverse=True)
        latest = np.ascontiguousarray(stored(type, places[firsts]))
        own = np.array([(x.by, x.start, x.stop) for x in tables if x.type == type], np.int64)
        looked_up = with_category_rows(tables, type, rows) if len(own) else rows
        _fill(rows, are_kept(rows), looked_up, own.reshape(-1, 3), vertices, latest)
        by_start[starts[places]] = rows
    return whole


@kernel
def _fill(
    rows: Float32s,
    kept: Bools,
    looked_up: Float32s,
    tables: Int64s,
    vertices: Int64s,
    latest: Float32s,
) -> None:
    for i, vertex in enumerate(vertices):
        for table in range(len(tables)):
            by, start, stop = tables[table, 0], tables[table, 1], tables[table, 2]
            if rows[i, by] != latest[vertex, by] or _are_zeros(latest, vertex, start, stop):
                for column in range(start, stop):
                    latest[vertex, column] = looked_up[i, column]
        for column in range(rows.shape[1]):
            value = latest[vertex, column] if kept[i, column] else rows[i, column]
            rows[i, column] = latest[vertex, column] = value


@inline
def _are_zeros(rows: Float32s, row: int, start: int, stop: int) -> bool:
    has_any = False
    for column in range(start, stop):
        has_any |= rows[row, column] != 0
    return not has_any
