"""The rows that a model looks up by ids where the tracer sees no pick, and what it makes of them.

Such are those of a table with rows to spare, of integers, and of noise. Unlike a pairing, a lookup
is followed to the model's result, so that work on the side does not count.
"""

from collections.abc import Callable, Collection
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.utils.weak import WeakIdKeyDictionary

from graphtide.pyg.tracing.counts import Count, Shape, Site, counts_in, own_sites
from graphtide.pyg.tracing.sizes import SHAPE_ONLY, Step
from graphtide.pyg.tracing.symbols import leaves

_PLACE_OF_TABLE = {"getitem": 0, "index_select": 0, "embedding": 1}  # among the two tensors


class Lookup(NamedTuple):
    sites: tuple[Site, ...]  # the model's own calls that are under way
    table: Tensor

    def is_like(self, other: "Lookup") -> bool:
        return self.sites == other.sites or torch.equal(self.table, other.table)


class Lookups:
    """Those of one call, on a graph with these `counts` of vertices."""

    def __init__(self, counts: Collection[int]) -> None:
        self.found, self._counts = list[Lookup](), counts
        self._made_from: Any = WeakIdKeyDictionary()  # the places in `found`, by tensor

    def note(self, step: Step, result: object, note_of: Callable[[Tensor], Any]) -> None:
        """A call that the model has made."""
        given = [x for x in leaves([step.args, step.kwargs]) if isinstance(x, Tensor)]
        place = _PLACE_OF_TABLE.get(step.name, 0) if len(given) > 1 else 0
        sources = given[place : place + 1] if step.name in _PLACE_OF_TABLE else given
        places = set().union(*(self._made_from.get(each, ()) for each in sources))
        if step.name in _PLACE_OF_TABLE and len(given) == 2 and isinstance(result, Tensor):
            table, ids, note = given[place], given[1 - place], note_of(result)
            is_by_ids = note_of(ids) and ids.dtype in (torch.int32, torch.int64)
            takes_rows = result.shape == ids.shape + table.shape[1:]
            is_unseen = table.layout == torch.strided and not (note and note.picks)
            if is_by_ids and takes_rows and is_unseen and self._fits(step.shapes[place]):
                places.add(len(self.found))
                self.found.append(Lookup(own_sites(), table))
        if places and step.name not in SHAPE_ONLY:
            changed = leaves(step.args[0] if step.name == "setitem" else result)
            self._made_from.update({x: places for x in changed if isinstance(x, Tensor)})

    def scored_in(self, result: object) -> list[Lookup]:
        """Those from which it has computed floats."""
        floats = (x for x in leaves(result) if isinstance(x, Tensor) and x.is_floating_point())
        return [self.found[place] for each in floats for place in self._made_from.get(each, ())]

    def _fits(self, shape: Shape) -> bool:
        """Whether it has several numbers for each vertex, unlike a bias or what the edges have."""
        if counts_in(shape[1:]) or shape[1:].numel() < 2:
            return False
        if type(rows := shape[0]) is Count:
            return rows.value in self._counts or rows.value - 1 in self._counts  # one may pad
        return bool(rows >= min(self._counts))
