"""The categories that choose rows of a model's tables: see `graphtide.model.categories`."""

from collections.abc import Iterator, Mapping

import numpy as np

from graphtide.model.categories import pair_digests
from graphtide.model.program import Categories
from graphtide.protocol.arrays import Float64s, Int64s
from graphtide.pyg.layout import Layout
from graphtide.pyg.tracing.integers import Choice

_MOST_UNUSED_ROWS = 1 << 16  # in a larger table, only the example's categories are listed


def of_model(
    layout: Layout, choices: Mapping[tuple[int, str], Choice | None]
) -> Iterator[Categories]:
    """But for those in a stored x, and for ids, which give each vertex a row of its own."""
    for number, type in enumerate(layout.example.counts):
        first = 0
        for name, width in layout.widths(type).items():
            lookups = layout.choices.lookups.get((type, name))
            is_stored = lookups and type in layout.choices.with_x
            if (choice := choices.get((number, name))) and not is_stored:
                for start, stop, digests in _fields(choice, layout.choices.tables[type][name]):
                    yield Categories(number, first + start, first + stop, digests)
            first += width


def _fields(choice: Choice, rows: Float64s) -> Iterator[tuple[int, int, Float64s]]:
    """Each integer chooses columns of its own, or else all choose the row together, as a bag."""
    ids, table = choice.ids, _indexed_table(choice, rows)
    if table is None:
        if not _are_ids(ids):
            _, some = np.unique(np.hstack([ids, rows]), axis=0, return_index=True)
            yield 0, rows.shape[1], pair_digests(ids[some], rows[some])
        return
    for field, column in enumerate(ids.T):
        if not _are_ids(column[:, np.newaxis]):
            listed = np.unique(column) if len(table) > _MOST_UNUSED_ROWS else np.arange(len(table))
            start, stop = field * table.shape[1], (field + 1) * table.shape[1]
            yield start, stop, pair_digests(listed[:, np.newaxis], table[listed])


def _indexed_table(choice: Choice, rows: Float64s) -> Float64s | None:
    """The one in which the integers are the numbers of those rows, if any."""
    ids = choice.ids
    for table in choice.tables:
        fits = ((ids >= 0) & (ids < len(table))).all()
        if fits and np.array_equal(table[ids].reshape(len(ids), -1), rows):
            return table
    return None


def _are_ids(ids: Int64s) -> bool:
    return bool((ids == ids[:, :1]).all()) and len(np.unique(ids[:, 0])) == len(ids)
