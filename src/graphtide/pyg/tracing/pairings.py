"""The tensors whose rows a model may score in pairs, wherever those tensors come from.

A decoder's picks are followed only from rows that the tracer knows. This goes by shapes instead, so
it also sees zeros, noise, and what has been through NumPy. Any call counts unless it is known to
work on each row by itself, gives a single number, or works on rows that have been picked already.
"""

import math
from collections.abc import Callable, Collection
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.utils.weak import WeakIdKeyDictionary

from graphtide.pyg.tracing.counts import Site, asking_site, own_sites
from graphtide.pyg.tracing.sizes import ON_EACH_ROW, SHAPE_ONLY, Step, is_pointwise, takes_every_row
from graphtide.pyg.tracing.symbols import leaves

PICKING = {"getitem", "index_select", "narrow", "split", "chunk", "tensor_split"}
_LEAVING = {"numpy", "array", "tolist", "dlpack"}


class Pairing(NamedTuple):
    sites: tuple[Site, ...]  # the model's own calls that are under way
    tensor: (
        Tensor | None
    )  # with its vertices first, or None if it is no embeddings, or leaves torch


class Pairings:
    """Those of one call, on a graph with these `counts` of vertices and `shapes` of embeddings."""

    def __init__(self, counts: Collection[int], shapes: Collection[tuple[int, int]]) -> None:
        self.found, self._counts, self._shapes = list[Pairing](), counts, shapes
        # What comes from a mask that has kept every row, which the tracer does not take for a pick.
        self._kept: Any = WeakIdKeyDictionary()

    def note(self, step: Step, result: object, is_picked: Callable[[Tensor], bool]) -> None:
        """A call that the model has made."""
        tensors, results = _tensors_in([step.args, step.kwargs]), _tensors_in(result)
        given = [each for each in tensors if each.is_floating_point()]
        is_new = step.name in SHAPE_ONLY and any(each.shape in self._shapes for each in results)
        if step.name in _LEAVING and tensors[0].numel() > 1 and asking_site():
            self.found.append(Pairing(own_sites(), None))
        elif any(each in self._kept for each in given) and not is_new:
            self._kept.update(dict.fromkeys(results))
        elif step.name not in SHAPE_ONLY and not any(map(is_picked, given)):
            for each in given:
                if (axes := self._axes_of(each)) and self._may_pair(step, len(axes), results):
                    self._add(own_sites(), each, axes[0])
            if _picks(step) and given and len(tensors) > 1:
                self._kept.update({x: None for x in results if x.shape == given[0].shape})

    def note_a_result(self, tensor: Tensor, is_of_rows: bool) -> None:
        """One that is not picked may be embeddings itself."""
        is_like_them = tensor.is_floating_point() and tensor.shape in self._shapes
        if tensor not in self._kept and (is_like_them or (is_of_rows and self._axes_of(tensor))):
            self._add((), tensor, 0)

    def _add(self, sites: tuple[Site, ...], tensor: Tensor, axis: int) -> None:
        fits = tensor.layout == torch.strided and tensor.numel() in map(math.prod, self._shapes)
        self.found.append(Pairing(sites, tensor.movedim(axis, 0).clone() if fits else None))

    def _axes_of(self, tensor: Tensor) -> list[int]:
        """Those along which vertices may lie."""
        return [axis for axis, length in enumerate(tensor.shape) if length in self._counts]

    def _may_pair(self, step: Step, axes: int, results: list[Tensor]) -> bool:
        if _picks(step) or step.name == "embedding":
            return True
        is_by_row = step.name in ON_EACH_ROW or is_pointwise(step.name)
        keeps_rows = is_by_row and all(len(self._axes_of(each)) == axes for each in results)
        return not (keeps_rows or all(each.numel() == 1 for each in results))


def _picks(step: Step) -> bool:
    return step.name in PICKING and not (step.name == "getitem" and takes_every_row(step.args[1]))


def _tensors_in(nested: object) -> list[Tensor]:
    return [each for each in leaves(nested) if isinstance(each, Tensor)]
