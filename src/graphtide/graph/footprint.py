"""The memory that a partition's lists and index may come to need. Any thread may ask."""

from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.pages import MOST_DENSE_PAGE_BYTES
from graphtide.graph.hubs import LINKS_ORDER
from graphtide.graph.partition import Partition
from graphtide.protocol.arrays import Float64s, Int64s

_SEGMENTS_FOR_A_SHORT_LIST = 16  # in a new hub's directory, and in those that it has outgrown
_DIRECTORY_BYTES = 16  # for a segment
_LONG = 7 / 8  # of a short list's limit
_FEW_LINKS = 1 / 256  # of the memory of the lists
_BEGUN_PAGES = 32  # for each shard: about one of each usual size class


class Doublings(NamedTuple):
    """Tables that will double: after how many more ends of edges each does, and what that takes."""

    ends: Float64s
    size_bytes: Float64s


class HubPrices(NamedTuple):
    """The bytes that operators keep."""

    of_hub: float
    of_segment: float


class Footprint:
    """As of one moment. Figures that are read during a window may be off by its changes."""

    def __init__(self, graph: Partition, prices: HubPrices) -> None:
        hubs = graph.hubs.vertices.array.copy()
        self._graph, self._usage, self._hubs = graph, graph.lists.usage(), hubs[hubs != 0]
        self._segment_bytes = prices.of_segment + _DIRECTORY_BYTES
        self._new_hub_bytes = prices.of_hub + _SEGMENTS_FOR_A_SHORT_LIST * self._segment_bytes
        self.hub_lengths: Int64s = graph.lists.lengths(self._hubs)

    @property
    def used_bytes(self) -> int:
        """Of the lists' blocks."""
        blocks, block_bytes, _ = self._usage
        return int(blocks @ block_bytes)

    def copy_on_write_bytes(self) -> int:
        """A new block for every short list. Hubs' leaves count too, since removals merge them."""
        usages = [self._usage, *(lists.usage() for lists in self._graph.families[1:])]
        lacking_bytes = sum(max(0, int(blocks @ size) - spare) for blocks, size, spare in usages)
        if (latest := self._graph.latest) and latest.chosen.lender:  # any list may cease to borrow
            of_all = self._graph.owned_count * int(latest.limits.most.sum())
            lacking_bytes += min(of_all, self._graph.cell_count) * self._graph.lists.cell_bytes
        begun_bytes = min(self._graph.lists.page_bytes, MOST_DENSE_PAGE_BYTES)
        return lacking_bytes + len(usages) * _BEGUN_PAGES * begun_bytes * self._graph.pool.shards

    def longest_list_bytes(self) -> int:
        """It is read whole, to be removed."""
        return self._graph.lists.entry_bytes * int(self.hub_lengths.max(initial=0))

    def doublings(self, cached_links_bytes: int, *, keeps_old: bool) -> Doublings:
        """Each block may widen with its next arc, or if it is long become a hub. After the blocks
        come each hub's segments, and the index. Old blocks count if it always `keeps_old` ones."""
        lists, (blocks, block_bytes, _) = self._graph.lists, self._usage
        is_long = block_bytes > _LONG * (lists.cell_bytes << lists.short_order)
        # The arc may widen a leaf of some hub's links too. If those are few, all count at once.
        links_bytes = cached_links_bytes + self._graph.hubs.links.size_bytes
        are_few = not keeps_old and links_bytes < _FEW_LINKS * lists.size_bytes
        leaf_bytes = 0 if are_few else 2 * lists.cell_bytes << LINKS_ORDER
        widened_bytes = block_bytes + np.minimum(block_bytes, leaf_bytes)
        of_blocks = blocks * ((1 + keeps_old) * widened_bytes + is_long * self._new_hub_bytes)
        of_hubs = 2 * lists.count_segments(self._hubs) * self._segment_bytes
        free_in_index, of_index = self._graph.index.next_growth()
        ends = np.concatenate([blocks, lists.room_in_segments(self._hubs) + 1, [free_in_index + 1]])
        sizes = np.concatenate([of_blocks, of_hubs, [of_index]])
        if are_few:
            ends, sizes = np.append(1, ends), np.append(links_bytes, sizes)
        return Doublings(ends / self._arcs_per_end, sizes)

    def hub_bytes_per_end(self) -> float:
        """Any list may become a hub's. Unless it is among `doublings`, it is not yet long."""
        to_go = (1 - _LONG) * (1 << self._graph.lists.short_order)
        return self._new_hub_bytes / to_go * self._arcs_per_end

    @property
    def _arcs_per_end(self) -> int:
        """With mirrors, an end adds an entry to two lists and may bring two vertices."""
        return min(2, self._graph.workers)
