"""Finding the vertices to split or to split no longer, and keeping a replica on one split list.

The list itself is kept by whoever runs the workers. It is enough to tell one of them that the list
has changed: all follow the newest that any knows, before they apply the same window.

An owner sees when its vertex is too large or too busy. Once that is split, each worker has a
random sample of its edges, so worker 0 alone judges when it may leave. It must be well below the
one limit, and have stayed well below the other for long, so as not to come and go.
A vertex that was removed does not wait, since the list would keep its id.
"""

from collections.abc import Iterator, Sequence

import numpy as np

from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.exchange.rounds import Round
from graphtide.dataflow.exchange.tables import Broadcast, Table, scatter
from graphtide.dataflow.ports import Garbled
from graphtide.graph.adjacency.entries import MAX_COPIES
from graphtide.graph.changes import Changes
from graphtide.graph.columns import distinct
from graphtide.graph.partition import Partition
from graphtide.graph.records import TAG_MASK, VERTEX, attributes_of, ops_of
from graphtide.graph.unsplit import edges_of, follow_list, keep_gathered
from graphtide.graph.vertex_cut import LONGEST_LIST, UNLISTED, SplitList, are_among
from graphtide.graph.views import HUB, OWNED, SPLIT
from graphtide.graph.widths import Widths
from graphtide.protocol.arrays import Int32s, Int64s
from graphtide.protocol.updates import Op

QUIET_WINDOWS = 1024  # several minutes, on a replica that is large enough to split anything

_BUSY_DIVISOR = 16  # a vertex is too busy if a window changes a giant's edges divided by this
_ROOM_FOR_BUSY = LONGEST_LIST // 2  # the rest is for giants, which no worker could hold alone
_QUIET_DIVISOR = 8  # of what is too busy
_SMALL_DIVISOR = 4  # of a giant's edges
_MOST_EDGES_GATHERED = 1 << 15  # of one vertex, and for each worker on average at one time
_MOST_LEAVING = 1024


class VertexCuts:
    """`learn`, `known` and the public arrays are for any thread; the rest is the dataflow's."""

    def __init__(self, grid: Grid, graph: Partition, giant_length: int, quiet_windows: int) -> None:
        self.wanted: Int64s = np.zeros(0, np.int64)  # the ids that ought to be listed, and to stay
        self.unwanted: Int64s = self.wanted  # some of those that ought to leave
        self._grid, self._graph = grid, graph
        self._giant_length, self._quiet_windows = giant_length, quiet_windows
        self._heard = self._applied = self._announced = SplitList()
        self._judged, self._quiet_for = graph.split_ranks, self.wanted  # windows, by rank there
        self.removed: Int64s = self.wanted  # listed ids that were, and have no edges again

    def learn(self, packed: Int64s) -> None:
        """The whole list is now this, or was once."""
        self._heard = max(self._heard, SplitList.unpack(packed), key=lambda it: it.version)

    @property
    def known(self) -> SplitList:
        """The newest list that this worker knows."""
        return max(self._heard, self._applied, key=lambda it: it.version)

    def announce(self) -> tuple[int, int, bool]:
        """Its fields of a `Standing`."""
        graph = self._graph
        self._applied = graph.split_list._replace(is_gathered=False)
        self._announced = self.known
        return self._announced.version, graph.edits, len(graph.leaving) > 0 and not graph.gathered

    def adopt(
        self, versions: Sequence[int], changes: Changes, *, is_symmetric: bool
    ) -> Iterator[Round]:
        """Follow the newest list, given the version that each worker announced."""
        graph, newest = self._graph, self._announced
        if min(versions) < max(versions):
            tells = self._grid.index == versions.index(max(versions))
            packed = newest.pack()[: None if tells else 0, np.newaxis]
            (told,) = yield from scatter(self._grid, Broadcast(packed))
            newest = SplitList.unpack(told[:, 0])
        if newest.version > self._applied.version:
            follow_list(graph, newest, changes, is_symmetric=is_symmetric)

    def gather(self) -> Iterator[Round]:
        """Send the owners of the leaving vertices all their edges, from graphs at one position."""
        graph, workers = self._graph, self._grid.workers
        edges = edges_of(graph, graph.leaving)
        owners = graph.partitioner.owners(edges[:, 0].copy(), workers)
        (arrived,) = yield from scatter(self._grid, Table.sort(edges, owners, workers))
        if not _are_edges(arrived, graph.widths):
            raise Garbled("a peer's edges are not those of any list")
        keep_gathered(graph, arrived)

    def note_removals(self, records: Int64s) -> None:
        """Of the records that are being applied. Every worker gets each removal of a vertex."""
        if self._is_judge:
            ids = records[ops_of(records) == Op.REMOVE_VERTEX, VERTEX]
            listed = ids[self._graph.split_ranks.ranks(ids) != UNLISTED]
            self.removed = distinct(np.append(self.removed, listed))

    @property
    def _is_judge(self) -> bool:
        return self._grid.index == 0 and len(self._graph.split_ranks) > 0

    def survey(self, changes: Changes) -> None:
        """After a window: look at the hubs that it changed, at how much, and at their sizes."""
        graph, arcs, busy = self._graph, changes.into_hubs, self._giant_length // _BUSY_DIVISOR
        if not self._is_judge:
            self.removed = self.removed[:0].copy()
        judges = self._is_judge and (arcs is not None or len(self.removed) > 0)
        if graph.workers == 1 and not judges:
            return
        changed = np.sort(arcs.vertices) if arcs else graph.leaving[:0]  # a slot for each arc
        hubs = graph.hub_slots.vertices[distinct(changed) if arcs else graph.slots_of_hubs()]
        hubs = distinct(np.concatenate([hubs, changes.rehashed, graph.numbers_of(self.wanted)]))
        hubs = hubs[graph.flags[hubs] & (OWNED | HUB) == OWNED | HUB]
        is_wanted = graph.lengths(hubs) > self._giant_length
        if len(graph.split_ranks) < _ROOM_FOR_BUSY:
            is_wanted |= _count_in(changed, graph.hub_slots.slots[hubs]) > busy
        ids = graph.ids[hubs[is_wanted & (graph.flags[hubs] & SPLIT == 0) & (graph.workers > 1)]]
        ids = ids[: LONGEST_LIST - len(graph.split_ranks)]
        self.wanted = np.append(ids, self._judge_listed(changed, busy)) if judges else ids

    def _judge_listed(self, slots: Int64s, busy: int) -> Int64s:
        """Set `unwanted`, given the changed arcs' slots. Returns the leaving that are busy."""
        graph, ids = self._graph, self._graph.split_ranks.ids
        numbers = graph.numbers_of(ids)
        changed, lengths = _count_in(slots, graph.hub_slots.slots[numbers]), graph.lengths(numbers)
        quiet_for = np.append(self._quiet_for, 0).take(self._judged.ranks(ids), mode="clip")
        self._judged = graph.split_ranks
        self._quiet_for = (quiet_for + 1) * (changed * graph.workers <= busy // _QUIET_DIVISOR)
        is_gone = are_among(ids, self.removed) & (lengths == 0)
        self._quiet_for[is_gone], changed[is_gone] = self._quiet_windows, 0
        self.removed = ids[is_gone]
        small = min(self._giant_length // _SMALL_DIVISOR, _MOST_EDGES_GATHERED)
        may_leave = (self._quiet_for >= self._quiet_windows) & (lengths * graph.workers <= small)
        fits = lengths[may_leave].cumsum() <= _MOST_EDGES_GATHERED
        self.unwanted = ids[may_leave][fits][:_MOST_LEAVING]
        busy_ids: Int64s = ids[changed * graph.workers > busy]
        return busy_ids[are_among(busy_ids, graph.leaving)]


def _count_in(ordered: Int64s, values: Int32s) -> Int64s:
    return ordered.searchsorted(values, "right") - ordered.searchsorted(values)


def _are_edges(edges: Int64s, widths: Widths) -> bool:
    return bool(
        (edges[:, :4] >= [0, 0, 0, 1]).all()
        and (edges[:, 2:4] <= [TAG_MASK, MAX_COPIES]).all()
        and widths.are_known(edges[:, :2])
        and np.isfinite(attributes_of(edges, widths.payload)).all()
    )
