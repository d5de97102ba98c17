"""The large oracle for the stand-in with `Keep(latest=k)`. It computes only the rows asked for.

Each time, it finds every vertex's latest arcs from scratch, by one pass over all the edges.
"""

import numpy as np

from graphtide.protocol.arrays import Float64s, Int32s, Int64s
from graphtide_lab.checkers.edge_table import KIND_COUNT, Outgoing
from graphtide_lab.checkers.large_oracle import Incoming, LargeOracle
from graphtide_lab.compiled import compiled, is_turn

_TIME_SHIFT = 32
_NO_ARC = -(2**63)


class LatestOracle(LargeOracle):
    """`ids` has the id of each number, by which ties are broken."""

    def __init__(self, model_bytes: bytes, ids: Int64s, latest: int) -> None:
        super().__init__(model_bytes, len(ids), has_times=True)
        self._by_id, self._latest = np.argsort(ids), latest

    def embeddings(self, numbers: Int32s) -> Float64s:
        """The embeddings, [n, output width], of these vertices."""
        count, (first, second) = len(self._by_id), self._model.layers
        arcs, edges = np.full((count, self._latest), _NO_ARC), self._edges
        self._threads.run(_find_latest, edges.outgoing, edges.times, np.argsort(self._by_id), arcs)
        none = Incoming(np.zeros(count + 1, np.int64), np.zeros(0, np.int32))
        senders = Outgoing(np.zeros(arcs.shape, np.int32), np.zeros(count, np.int32))

        def list_senders(vertices: Int32s) -> Int32s:
            found = self._by_id[(arcs[vertices] & 2**_TIME_SHIFT - 1) // KIND_COUNT]
            senders.table[vertices] = found * KIND_COUNT
            senders.counts[vertices] = (arcs[vertices] != _NO_ARC).sum(axis=1)
            return np.union1d(vertices, found).astype(np.int32)

        list_senders(near := list_senders(numbers))
        hidden = self._layer(first, (senders, none), self._features, near, floor=0.0)
        places = near.searchsorted(senders.table[near] // KIND_COUNT).astype(np.int32)
        among_near = Outgoing(places * KIND_COUNT, senders.counts[near]), none
        asked = near.searchsorted(numbers).astype(np.int32)
        return self._layer(second, among_near, hidden, asked, floor=-np.inf)


@compiled
def _find_latest(
    thread: int, threads: int, outgoing: Outgoing, times: Int32s, ranks: Int64s, arcs: Int64s
) -> None:
    """An arc is one number: its time, its sender's rank by id, and its kind. Rows fall."""
    table, counts = outgoing
    for src in range(len(counts)):
        for place in range(counts[src]):
            dst, kind = divmod(np.int64(table[src, place]), KIND_COUNT)
            time = np.int64(times[src, place]) << _TIME_SHIFT
            for sender, receiver in ((src, dst), (dst, src)):
                if is_turn(receiver, thread, threads):  # type: ignore[arg-type]
                    _insert(arcs[receiver], time | ranks[sender] * KIND_COUNT + kind)


@compiled
def _insert(row: Int64s, arc: int) -> None:
    if arc > row[-1]:
        place = len(row) - 1
        while place and arc > row[place - 1]:
            row[place] = row[place - 1]
            place -= 1
        row[place] = arc
