"""Which arcs into split vertices count under `Keep(latest=k)`, though no worker has them all.

It takes two rounds, before the layers. A worker whose part has changed *offers* the owner that
part's latest k. The owner keeps each worker's last offer, finds the latest k of them all, and tells
every worker how many of those are its own. So no arc moves, and partials work as ever.

An offer replaces the one before it, and after an interruption every part is offered again.
"""

from collections.abc import Iterator

import numpy as np

from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.exchange.rounds import Round
from graphtide.dataflow.exchange.tables import Table, scatter
from graphtide.dataflow.ports import Garbled
from graphtide.graph.columns import distinct, places_in
from graphtide.graph.partition import Partition
from graphtide.graph.records import TAG_MASK, attributes_of, with_attributes
from graphtide.graph.retention.latest import Latest
from graphtide.graph.retention.recency import count_latest
from graphtide.graph.vertex_cut import are_among
from graphtide.graph.views import OWNED, SPLIT
from graphtide.protocol.arrays import Int64s

# The columns of an offered arc, which its payload follows. Each offer also has one row with no
# sender, whose copies are the length of the whole part.
_VERTEX, _WORKER, _SENDER, _TAG, _COPIES = range(5)
_NO_SENDER = -1


class SplitLatest:
    """One worker's side of it."""

    def __init__(self, grid: Grid, graph: Partition, latest: Latest) -> None:
        self._grid, self._graph, self._latest = grid, graph, latest
        self._offers = with_attributes(np.zeros((0, _COPIES + 1), np.int64), graph.widths.payload)

    def agree(self, *, from_scratch: bool) -> Iterator[Round]:
        """Before the graph is classified."""
        graph, latest = self._graph, self._latest
        split = graph.numbers_of(graph.split_ranks.ids)
        changed = split if from_scratch else latest.changed_among(split)
        (offers,) = yield from scatter(self._grid, self._offer(changed))
        (shares,) = yield from scatter(self._grid, self._allot(self._keep(offers)))
        vertices, most = graph.numbers_of(shares[:, 0].copy()), shares[:, 1:].copy()
        are_split = (graph.flags[vertices] & SPLIT).all() and len(distinct(vertices)) == len(most)
        if not are_split or ((most < 0) | (most > latest.limits.most)).any():
            raise Garbled("a share of the latest arcs is not that of any part")
        latest.allot(vertices, most)

    def _offer(self, split: Int64s) -> Table:
        graph, worker, payload = self._graph, self._grid.index, self._graph.widths.payload
        arcs, ids = self._latest.offers(split), graph.ids
        of_parts = _rows(ids[split], worker, _NO_SENDER, 0, graph.lengths(split))
        ends = ids[arcs.vertices], worker, ids[arcs.neighbours]
        of_arcs = _rows(*ends, arcs.keys & TAG_MASK, arcs.copies)
        rows = np.vstack(
            [with_attributes(of_parts, payload), with_attributes(of_arcs, payload, arcs.attributes)]
        )
        owners = graph.partitioner.owners(rows[:, _VERTEX].copy(), graph.workers)
        return Table.sort(rows, owners, graph.workers)

    def _keep(self, arrived: Int64s) -> Int64s:
        """By their vertices' numbers. Returns those that have a new offer, in order."""
        graph, old, new = self._graph, self._offers, arrived.copy()
        new[:, _VERTEX] = graph.numbers_of(arrived[:, _VERTEX].copy())
        if not self._are_offers(new):
            raise Garbled("a peer's latest arcs are not those of a vertex that is split from here")
        before, now = (each[:, _VERTEX] * graph.workers + each[:, _WORKER] for each in (old, new))
        stays = (graph.flags[old[:, _VERTEX]] & SPLIT != 0) & ~are_among(before, now)
        self._offers = np.vstack([old[stays], new])
        parts = self._offers[self._offers[:, _SENDER] == _NO_SENDER]
        split, places = np.unique(parts[:, _VERTEX], return_inverse=True)
        self._latest.split_lengths = split, np.bincount(places, parts[:, _COPIES]).astype(np.int64)
        return distinct(new[:, _VERTEX])

    def _are_offers(self, rows: Int64s) -> bool:
        graph, arcs = self._graph, rows[rows[:, _SENDER] != _NO_SENDER]
        return bool(
            (graph.flags[rows[:, _VERTEX]] & (OWNED | SPLIT) == OWNED | SPLIT).all()
            and (rows[:, [_WORKER, _TAG, _COPIES]] >= 0).all()
            and (rows[:, [_WORKER, _TAG]] <= [graph.workers - 1, TAG_MASK]).all()
            and (self._latest.limits.group_of[arcs[:, _TAG]] >= 0).all()
        )

    def _allot(self, split: Int64s) -> Table:
        """For every worker and each of these: its id, and how many arcs count in each group."""
        graph, (group_of, most) = self._graph, self._latest.limits
        places, is_due = places_in(split, self._offers[:, _VERTEX])
        is_due &= self._offers[:, _SENDER] != _NO_SENDER
        arcs, places = self._offers[is_due], places[is_due]
        groups, payloads = group_of[arcs[:, _TAG]], attributes_of(arcs, graph.widths.payload)
        ranked = (places * len(most) + groups, arcs[:, _SENDER], arcs[:, _TAG], payloads)
        counted = count_latest(*ranked, arcs[:, _COPIES], np.tile(most, len(split)))
        shares = np.zeros((graph.workers, len(split), 1 + len(most)), np.int64)
        shares[:, :, 0] = graph.ids[split]
        np.add.at(shares, (arcs[:, _WORKER], places, 1 + groups), counted)
        return Table(shares.reshape(-1, 1 + len(most)), np.full(graph.workers, len(split)))


def _rows(*columns: Int64s | int) -> Int64s:
    return np.column_stack(np.broadcast_arrays(*columns))
