"""A family of multisets, one for each number, sharing one pool of memory.

This is the only container that the graph is made of; `graphtide.graph.blocks` has its layout.
Freed blocks are reused, so the pool follows the graph's size and not its history.
"""

import numpy as np

from graphtide.graph import blocks as layout
from graphtide.graph.blocks import MAX_LENGTH, START_SHIFT, TOP, Blocks, order_of
from graphtide.graph.columns import Column
from graphtide.model.compiling import uncompiled
from graphtide.protocol.arrays import Bools, Int64s

_SPARE_CELLS = 1 << 12


class Lists:
    """Multisets of keys. Those of up to 2^`short_order` entries are short, the others hashed."""

    def __init__(self, short_order: int) -> None:
        self.copies = 0  # of all keys, in all lists
        self._short_order = short_order
        self._heads = Column(np.int64)
        self._moved = Column(np.bool_)
        self._pool = Column(np.int64)
        self._free = np.zeros(TOP + 1, np.int64)
        self._free[TOP] = 8  # no block starts at 0, which means "none"
        self._published: Int64s = np.zeros(0, np.int64)

    @property
    def heads(self) -> Int64s:
        """The head of each list: zero if it is empty."""
        return self._heads.array

    @property
    def moved(self) -> Bools:
        """Set for a list when it gets, changes or loses a hashed block. Its user clears it."""
        return self._moved.array

    @property
    def blocks(self) -> Blocks:
        """The lists as kernels see them, until the next change."""
        return Blocks(self.heads, self._pool.array, self._free, self._short_order)

    @property
    def fullness(self) -> float:
        """How much has been handed out of the largest pool that heads can address."""
        return int(self._free[TOP]) / (1 << (63 - START_SHIFT))

    def extend_to(self, count: int) -> None:
        """Make sure that there are `count` lists."""
        self._heads.extend_to(count)
        self._moved.extend_to(count)

    def reserve(self, lengths: Int64s) -> None:
        """Size the lists, empty where `lengths` is not 0, for entries about to be added."""
        self._make_room(3 * int(lengths.sum()))
        layout.reserve(self.blocks, lengths)

    def fill(self, lists: Int64s, keys: Int64s, copies: Int64s) -> None:
        """Add `copies[i]` of `keys[i]` to `lists[i]`, for which room has been reserved."""
        layout.fill(self.blocks, lists, keys, copies)
        self.copies += int(copies.sum())

    def make_hashed(self, lists: Int64s) -> None:
        """Give these lists, which are empty and are to stay so, the smallest hashed block."""
        lengths = np.zeros(len(self.heads), np.int64)
        lengths[lists] = (1 << self._short_order) + 1
        self.reserve(lengths)
        self.moved[lists] = True

    def change(self, lists: Int64s, keys: Int64s, copies: Int64s) -> None:
        """In order, add `copies[i]` of `keys[i]` to `lists[i]`, or remove them if negative.

        Leaves in `copies` what really changed.
        """
        self._require_countable(lists, copies)
        done = 0
        while done < len(lists):
            self._make_room(2 << uncompiled(order_of)(int(self.heads[lists[done]])))
            done = layout.change(
                self.blocks, self._published, lists, keys, copies, self.moved, done
            )
        self.copies += int(copies.sum())

    def lengths(self, lists: Int64s) -> Int64s:
        """How many entries each of these lists has."""
        return self.heads.take(lists) & MAX_LENGTH

    def are_hashed(self, lists: Int64s) -> Bools:
        """Which of these lists are hash tables."""
        hashed: Bools = uncompiled(order_of)(self.heads[lists]) > self._short_order
        return hashed

    def gather(self, lists: Int64s) -> tuple[Int64s, Int64s]:
        """The lengths of these lists, and all their entries, one list after another."""
        heads = self.heads[lists]
        lengths = heads & MAX_LENGTH
        entries = np.empty(lengths.sum() + 1, np.int64)
        layout.gather(self.blocks, heads, entries)
        return lengths, entries[:-1]

    def freeze(self) -> Blocks:
        """The lists as they are now. The short ones stay readable there once `settle` is called."""
        return self.blocks._replace(heads=self.heads.copy())

    def settle(self, frozen: Blocks) -> None:
        """Readers have moved on to `frozen`: protect its blocks, and free those that they left."""
        old, self._published = self._published, frozen.heads
        layout.release_short(self.blocks, old[(old ^ frozen.heads[: len(old)]) > MAX_LENGTH])

    def _require_countable(self, lists: Int64s, copies: Int64s) -> None:
        """A length that overflowed would spill into the head's order, and corrupt the pool."""
        if self.copies + len(lists) > MAX_LENGTH:
            longest = int(self.lengths(lists).max(initial=0))
            if longest + np.count_nonzero(copies > 0) > MAX_LENGTH:
                raise MemoryError(f"a vertex has too many distinct edges: about {longest:,}")

    def _make_room(self, cells: int) -> None:
        needed = int(self._free[TOP]) + cells
        if needed >> (63 - START_SHIFT):
            raise MemoryError("a partition's lists have outgrown their pool; use more workers")
        if needed > len(self._pool.array):
            self._pool.extend_to(needed + needed // 16 + _SPARE_CELLS)
