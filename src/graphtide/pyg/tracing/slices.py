"""A loop that works on a tensor's rows in slices, as `h[start : start + 4096]` does.

That is a `split` in other words, and is traced as one. So the bounds may do nothing but slice.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import partialmethod
from typing import Any

import torch
from torch import Tensor

from graphtide.pyg.tracing.counts import MANY_PIECES, Count, Drawn, Listing, Site, Uses
from graphtide.pyg.tracing.sizes import SPLITTING, empty_pieces, rows_of_a_piece


@dataclass(frozen=True, eq=False, repr=False)
class Bound:
    """Where a piece starts or ends. Any other use of it is a read of the count, at `site`."""

    count: Count
    step: int
    place: int  # among the pieces
    site: Site
    taken: set[int]  # the places of the pieces that the loop has taken
    is_end: bool = False

    __class__ = int  # type: ignore[assignment]  # for isinstance

    def __add__(self, other: Any) -> Any:
        if type(other) is not int or other != self.step or self.is_end:
            return self._use("__add__", other)
        return Bound(self.count, self.step, self.place, self.site, self.taken, is_end=True)

    __radd__ = __add__

    def __getattr__(self, name: str) -> Any:
        self.count.uses.reads.add(self.site)
        return getattr((self.place + self.is_end) * self.step, name)

    def _use(self, name: str, *args: Any) -> Any:
        return self.__getattr__(name)(*args)


for _name in ("eq", "ne", "lt", "le", "gt", "ge", "bool", "hash", "index", "int", "float", "repr"):
    setattr(Bound, f"__{_name}__", partialmethod(Bound._use, f"__{_name}__"))
for _name in ("format", "sub", "rsub", "mul", "rmul", "truediv", "floordiv", "mod"):
    setattr(Bound, f"__{_name}__", partialmethod(Bound._use, f"__{_name}__"))


class Starts(Listing):
    """`range(0, count, step)`."""

    def __iter__(self) -> Iterator[Bound]:
        (_, count, step), taken = self.lengths, set[int]()
        starts = range(0, count.value, rows_of_a_piece(count, step))
        starts = small.starts(count.value) if (small := count.uses.small_pieces) else starts
        for place in range(len(starts) + empty_pieces(count.uses)):
            yield Bound(count, step, place, self.site, taken)
            if place not in taken:  # so the loop only counts
                self.note_a_read()


@dataclass(frozen=True)
class Enumerate:
    """As `enumerate`. Where a split has many pieces, the place of its full one is a count."""

    uses: Uses
    original = enumerate

    def __call__(self, iterable: Any, start: int = 0) -> Iterator[tuple[Any, Any]]:
        numbered = enumerate(iterable, start)
        if SPLITTING not in self.uses.flipped:
            return numbered
        full = Count(start + MANY_PIECES - 1, self.uses, is_of_pieces=True)
        return ((full if place == full.value else place, each) for place, each in numbered)


def is_a_range(value: object) -> bool:
    return isinstance(value, Listing) and value.is_range


def are_starts(bounds: tuple[Any, ...]) -> bool:
    """Whether a range with these bounds steps through all vertices or arcs."""
    if [*map(type, bounds)] != [int, Count, int]:
        return False
    return bool(bounds[0] == 0 and bounds[1].is_whole and bounds[2] > 0)


def least(*args: Any, **kwargs: Any) -> Any:
    """As `min`. A slice stops at the last row anyway."""
    for end, count in (args, args[::-1]) if len(args) == 2 and not kwargs else ():
        if type(end) is Bound and end.is_end and end.count.equals_at_any_size(count):
            return end
    return min(*args, **kwargs)


def in_torch(tensor: Tensor, key: Any) -> tuple[Tensor, Any]:
    """The same lookup, with a tensor for a range of rows, and a piece for its bounds."""
    first, *rest = key if type(key) is tuple and key else (key,)
    if isinstance(first, Listing) and first.is_numbering:
        return tensor, (torch.arange(*first.lengths), *rest)
    if any(isinstance(each, Drawn) for each in (first, *rest)):
        return tensor, tuple(
            each.as_tensor(torch.as_tensor(each.unit)) if isinstance(each, Drawn) else each
            for each in (first, *rest)
        )
    for axis, part in enumerate(parts := [first, *rest]):  # edges lie along the second
        if _is_a_piece(part) and part.start.count.equals_at_any_size(tensor.size(axis)):
            part.start.taken.add(part.start.place)
            parts[axis] = slice(None)
            return _piece(tensor, axis, part.start), (*parts,)
        if type(part) is not slice:  # so it may take more axes than one, or none
            break
    return tensor, key


def _piece(tensor: Tensor, axis: int, start: Bound) -> Any:
    small = start.count.uses.small_pieces
    if small and start.place < len(small.starts(start.count.value)) - 1:
        return small.before_the_last(tensor, axis, start.place)[0]
    return torch.split(tensor, start.step, axis)[start.place]


def with_numbers_for_bounds(key: Any) -> Any:
    """Torch would read a tensor that bounds a slice unseen."""
    if type(key) is tuple:
        return tuple(map(with_numbers_for_bounds, key))
    if type(key) is not slice:
        return key
    bounds = key.start, key.stop, key.step
    return slice(*(each.item() if isinstance(each, Tensor) else each for each in bounds))


def _is_a_piece(part: Any) -> bool:
    if type(part) is not slice or [*map(type, (part.start, part.stop))] != [Bound, Bound]:
        return False
    start, end = part.start, part.stop
    is_same = start.taken is end.taken and start.place == end.place
    return is_same and end.is_end and not start.is_end and part.step is None
