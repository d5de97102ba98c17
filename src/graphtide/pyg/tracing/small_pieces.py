"""Giving a model thousands of pieces, as a very large graph would, however it counts them.

Following them all would take too long. So only the last piece of each split is followed, and the
others, and what is computed from them, are just computed until they are joined to that one.
"""

from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor

from graphtide.pyg.tracing.symbols import leaves

_MARK = "_graphtide_unfollowed"
_FEWEST = 4  # pieces, for the last to be the smaller part
_MOST_TENSORS = 2**18  # since a loop that splits anew for each piece would make millions


@dataclass
class SmallPieces:
    """Each split makes about this `number`, or fewer, so that each has at least two rows."""

    number: int
    _tensors: int = 0

    def starts(self, count: int) -> range:
        """Of each piece of so many rows. The last takes what is left over."""
        rows = max(2, count // self.number)
        return range(0, count - rows + 1, rows) if count >= _FEWEST * rows else range(1)

    def before_the_last(self, tensor: Tensor, axis: int, place: int | None = None) -> Any:
        """Those pieces of the whole tensor, or the one at this place."""
        with torch._C.DisableTorchFunction():
            starts = self.starts(tensor.size(axis))[:-1]
            chosen = starts if place is None else [starts[place]]
            return self.unfollowed([tensor.narrow(axis, each, starts.step) for each in chosen])

    def unfollowed(self, results: Any) -> Any:
        for tensor in (each for each in leaves(results) if isinstance(each, Tensor)):
            setattr(tensor, _MARK, True)
            self._tensors += 1
        if self._tensors > _MOST_TENSORS:
            raise MemoryError("the model does too much with its pieces to be given so many")
        return results


def is_unfollowed(tensor: object) -> bool:
    return isinstance(tensor, Tensor) and _MARK in vars(tensor)
