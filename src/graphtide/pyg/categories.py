"""The categories that choose rows of a model's tables: see `graphtide.model.categories`."""

from collections.abc import Iterator, Mapping

import numpy as np

from graphtide.model.categories import pair_digests
from graphtide.model.program import Categories
from graphtide.protocol.arrays import Float64s, Int64s
from graphtide.pyg.example import Owner
from graphtide.pyg.layout import Layout
from graphtide.pyg.tracing.integers import Choice

_MOST_UNUSED_ROWS = 1 << 16  # in a larger table, only the example's categories are listed
_NO_CATEGORY = np.empty((0, 2))


def of_model(
    layout: Layout, choices: Mapping[tuple[int, str], Choice | None]
) -> Iterator[Categories]:
    """But for those in a stored x. The list is empty where each vertex has a row of its own."""
    for number, type in enumerate(layout.example.counts):
        first = 0
        for name, width in layout.widths(type).items():
            lookups = layout.choices.lookups.get((type, name))
            is_stored = lookups and type in layout.choices.with_x
            if (choice := choices.get((number, name))) and not is_stored:
                for start, stop, digests in _fields(choice, layout.choices.tables[type][name]):
                    yield Categories(number, first + start, first + stop, digests)
            elif not lookups and _is_a_table(layout, type, name):
                yield Categories(number, first, first + width, _NO_CATEGORY)
            first += width


def _is_a_table(layout: Layout, type: Owner, name: str) -> bool:
    is_made_of_x = (type, name) in layout.choices.made_of_x
    return name in layout.choices.tables.get(type, {}) and not is_made_of_x


def _fields(choice: Choice, rows: Float64s) -> Iterator[tuple[int, int, Float64s]]:
    """Each integer chooses columns of its own, or else all choose the row together, as a bag."""
    ids, table = choice.ids, _indexed_table(choice, rows)
    if table is None:
        if _are_ids(ids):
            yield 0, rows.shape[1], _NO_CATEGORY
        else:
            _, some = np.unique(np.hstack([ids, rows]), axis=0, return_index=True)
            yield 0, rows.shape[1], pair_digests(ids[some], rows[some])
        return
    for field, column in enumerate(ids.T):
        start, stop = field * table.shape[1], (field + 1) * table.shape[1]
        if _are_ids(column[:, np.newaxis]):
            yield start, stop, _NO_CATEGORY
        else:
            listed = np.unique(column) if len(table) > _MOST_UNUSED_ROWS else np.arange(len(table))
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
