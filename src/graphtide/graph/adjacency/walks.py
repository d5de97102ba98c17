"""Dividing some lists among threads, so that none has to read a giant's alone.

A walk takes two passes. The first has one *step* for each list. It reads the short ones, and skips
those that are hashed. The second has one step for each block of those.
"""

from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.cells import (
    MOST_CELLS_IN_A_BLOCK,
    Adjacency,
    count_blocks,
    directory_of,
    is_hashed,
    prefetch_block,
)
from graphtide.graph.number_sets import Members, is_member
from graphtide.kernels.atomics import fetch_add
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import Pool
from graphtide.protocol.arrays import Int64s

EVERY_LIST = Members(np.zeros(0, np.int64), np.zeros(0, np.bool_))

LISTS_AT_ONCE = 128
_BLOCKS_AT_ONCE = 32
_CELLS_PREFETCHED = 96


class Walk(NamedTuple):
    """One pass. Kernels claim up to `grain` of its `steps` at a time, and `find_blocks`."""

    lists: Adjacency
    numbers: Int64s  # of the lists
    starts: Int64s  # in the second pass, each list's first step, and the end
    skipped: Int64s  # in the first, how many lists were hashed, and then their numbers
    found: Int64s  # [threads, 3, grain]: working space
    steps: int
    grain: int
    also: Members = EVERY_LIST  # lists that the first pass looks at besides `only`, if any

    @property
    def hashed(self) -> Int64s:
        """After the first pass: the numbers that it has skipped, in no order."""
        return self.skipped[1 : 1 + self.skipped[0]]


def most_cells_at_once(lists: Adjacency) -> int:
    """In the blocks of one claim."""
    return max(LISTS_AT_ONCE << lists.short_order, _BLOCKS_AT_ONCE * MOST_CELLS_IN_A_BLOCK)


def walk_short_lists(pool: Pool, lists: Adjacency, numbers: Int64s, most_hashed: int) -> Walk:
    """The first pass."""
    skipped = np.empty(1 + min(len(numbers), most_hashed), np.int64)
    skipped[0], found = 0, np.empty((pool.cores, 3, LISTS_AT_ONCE), np.int64)
    return Walk(lists, numbers, skipped[:0], skipped, found, len(numbers), LISTS_AT_ONCE)


def walk_blocks(pool: Pool, lists: Adjacency, numbers: Int64s) -> Walk:
    """The second pass. The lists may be of either kind."""
    starts = np.zeros(1 + len(numbers), np.int64)
    _add_up_blocks(lists, numbers, starts)
    found = np.empty((pool.cores, 3, _BLOCKS_AT_ONCE), np.int64)
    return Walk(lists, numbers, starts, starts[:0], found, int(starts[-1]), _BLOCKS_AT_ONCE)


@kernel
def _add_up_blocks(lists: Adjacency, numbers: Int64s, starts: Int64s) -> None:
    for i in range(len(numbers)):
        starts[i + 1] = starts[i] + count_blocks(lists, lists.heads[numbers[i]])


@inline
def find_blocks(walk: Walk, thread: int, steps: range, only: Members) -> tuple[Int64s, Int64s]:
    """Some steps' blocks, which it begins to fetch, and the places of their lists in `numbers`.

    The first pass looks `only` at the lists in that set, or at `EVERY_LIST`.
    """
    blocks, places = walk.found[thread, 0], walk.found[thread, 1]
    if len(walk.starts):
        count = _find_any(walk, steps, blocks, places)
    else:
        count = _find_short(walk, steps, only, blocks, places, walk.found[thread, 2])
    for i in range(count):
        prefetch_block(walk.lists, blocks[i], _CELLS_PREFETCHED)
    return blocks[:count], places[:count]


@inline
def _find_short(
    walk: Walk, steps: range, only: Members, blocks: Int64s, places: Int64s, hashed: Int64s
) -> int:
    heads, numbers = walk.lists.heads, walk.numbers
    wanted = count = skipped = 0
    for place in steps:
        places[np.uint64(wanted)] = place
        number = numbers[np.uint64(place)]
        is_other = len(walk.also.bits) > 0 and is_member(walk.also, number)
        wanted += (len(only.bits) == 0 or is_member(only, number)) | is_other
    for i in range(wanted):
        prefetch(heads, numbers[places[i]])
    for i in range(wanted):
        number = hashed[np.uint64(skipped)] = numbers[places[i]]
        blocks[np.uint64(count)], places[np.uint64(count)] = heads[number], places[i]
        count += heads[number] > 0
        skipped += is_hashed(heads[number])
    if skipped:
        first = 1 + fetch_add(walk.skipped, 0, skipped)
        for i in range(min(skipped, len(walk.skipped) - first)):
            walk.skipped[first + i] = hashed[i]
    return count


@inline
def _find_any(walk: Walk, steps: range, blocks: Int64s, places: Int64s) -> int:
    lists, starts, place, beyond = walk.lists, walk.starts, 0, len(walk.numbers)
    while beyond - place > 1:
        middle = (place + beyond) // 2
        place, beyond = (middle, beyond) if starts[middle] <= steps.start else (place, middle)
    for i, step in enumerate(steps):
        place += step == starts[place + 1]
        head = lists.heads[walk.numbers[place]]
        leaf = directory_of(head) + 1 + step - starts[place]
        blocks[i], places[i] = lists.directories[leaf] if is_hashed(head) else head, place
    return len(steps)
