"""Many arcs at once, as arrays: those that lists are changed by, and those read out of lists."""

from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.entries import NUMBER_SHIFT, TAG_BITS, Arc, copy_attributes
from graphtide.graph.records import TAG_MASK
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import address_of
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Bools, Bytes, Float32s, Int64s

# A flag in the key of a removal: if there is no such arc, take one with the other side in its tag.
EITHER_SIDE = 1 << TAG_BITS + 31

NO_ATTRIBUTES = np.zeros((0, 0), np.float32)  # for any number of arcs, where edges have none

_ARCS_AT_ONCE = 1 << 13


def empty_attributes(count: int, width: int) -> Float32s:
    """Room for those of so many arcs."""
    return np.empty((count, width), np.float32) if width else NO_ATTRIBUTES


class Arcs(NamedTuple):
    """Copies of arcs into vertices, negative where they are removed.

    A key packs the number of the vertex that the arc comes from, and a tag.
    """

    vertices: Int64s
    keys: Int64s
    copies: Int64s
    attributes: Float32s = NO_ATTRIBUTES  # [arcs, width]

    @staticmethod
    def empty(count: int, attribute_width: int) -> "Arcs":
        """Room for so many."""
        vertices, keys, copies = np.empty((3, count), np.int64)
        return Arcs(vertices, keys, copies, empty_attributes(count, attribute_width))

    @property
    def neighbours(self) -> Int64s:
        """Where each arc comes from."""
        return self.keys >> TAG_BITS

    def select(self, which: Bools) -> "Arcs":
        """Only the arcs flagged in `which`."""
        chosen = np.flatnonzero(which)
        return Arcs._make(each.take(chosen, axis=0) if len(each) else each for each in self)

    def first(self, count: int) -> "Arcs":
        """A view of so many."""
        return Arcs._make(column[:count] for column in self)

    def reversed(self) -> "Arcs":
        """The same edges, as their other ends list them. The lowest bit of a tag is the side."""
        keys = self.vertices << TAG_BITS | (self.keys & TAG_MASK ^ 1)
        return Arcs(self.neighbours, keys, self.copies.copy(), self.attributes)

    def negated(self) -> "Arcs":
        """The removal of these arcs."""
        return self._replace(copies=-self.copies)

    @staticmethod
    def join(*some: "Arcs") -> "Arcs":
        """One after another. The result may be one of them."""
        full = [arcs for arcs in some if len(arcs.copies)] or some[:1]
        return Arcs._make(map(np.concatenate, zip(*full, strict=True))) if full[1:] else full[0]


def removals_of(arcs: Arcs, pool: Pool) -> Arcs:
    """Those that take these arcs' edges out of the lists of both their ends."""
    both = Arcs.empty(2 * len(arcs.copies), arcs.attributes.shape[1])
    pool.share(len(arcs.copies), _ARCS_AT_ONCE, _remove_both_ways, arcs, both)
    return both


@kernel
def _remove_both_ways(work: Work, arcs: Arcs, both: Arcs) -> None:
    for some in claims(work):
        for i in some:
            vertex, key = arcs.vertices[i], arcs.keys[i]
            both.vertices[2 * i], both.vertices[2 * i + 1] = vertex, key >> TAG_BITS
            both.keys[2 * i], both.keys[2 * i + 1] = key, vertex << TAG_BITS | key & TAG_MASK ^ 1
            for at in range(2 * i, 2 * i + 2):
                both.copies[at] = -arcs.copies[i]
                copy_attributes(address_of(arcs.attributes, i), both.attributes, at)


NO_ARCS = Arcs.empty(0, 0)


@inline
def arc_of(arcs: Arcs, i: int) -> Arc:
    """One of them, as lists know it."""
    return Arc(arcs.keys[i], address_of(arcs.attributes, i))


class Entries(NamedTuple):
    """Copies of the cells of some lists, list after list."""

    lengths: Int64s  # by list
    entries: Int64s
    attributes: Float32s  # [entries, width]


class Filter(NamedTuple):
    """Passes the entries for which `flags[number] & mask == value`, and all if `mask` is 0."""

    flags: Bytes
    mask: int
    value: int


EVERY_ENTRY = Filter(np.zeros(0, np.uint8), 0, 0)


@inline
def is_wanted(wanted: Filter, entry: int) -> bool:
    """Whether an entry passes the filter."""
    if wanted.mask == 0:
        return True
    return wanted.flags[np.uint64(entry >> NUMBER_SHIFT)] & wanted.mask == wanted.value  # type: ignore[no-any-return]
