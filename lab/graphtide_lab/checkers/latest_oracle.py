"""The large oracle for the stand-in with `Keep(latest=k)`. It computes only the rows asked for.

Each time, it finds every vertex's latest arcs from scratch, by one pass over all the edges.
"""

from collections.abc import Collection

import numpy as np

from graphtide.protocol.arrays import Bools, Bytes, Float64s, Int32s, Int64s
from graphtide_lab.checkers.edge_table import KIND_COUNT, EdgeTable, Outgoing
from graphtide_lab.checkers.large_oracle import Incoming, LargeOracle
from graphtide_lab.compiled import Threads, compiled, is_turn

_TIME_SHIFT = 32
_NO_ARC = -(2**63)


class LatestArcs:
    """Each vertex's `latest` arcs among those of some kinds. `by_id` has the numbers, by id."""

    def __init__(
        self, edges: EdgeTable, threads: Threads, by_id: Int64s, kinds: Collection[int], latest: int
    ) -> None:
        self._by_id, self._arcs = by_id, np.full((len(by_id), latest), _NO_ARC)
        chosen = np.isin(np.arange(KIND_COUNT), list(kinds))
        ranks = np.argsort(by_id)
        threads.run(_find_latest, edges.outgoing, edges.times, ranks, chosen, self._arcs)

    def into(self, vertices: Int32s | Int64s) -> tuple[Int64s, Bytes, Bools]:
        """Senders and kinds, [n, latest], and which places have an arc. Those come first."""
        arcs = self._arcs[vertices]
        ranks, kinds = np.divmod(arcs & 2**_TIME_SHIFT - 1, KIND_COUNT)
        return self._by_id[ranks], kinds.astype(np.uint8), arcs != _NO_ARC


class LatestOracle(LargeOracle):
    """`ids` has the id of each number, by which ties are broken."""

    def __init__(self, model_bytes: bytes, ids: Int64s, latest: int) -> None:
        super().__init__(model_bytes, len(ids), has_times=True)
        self._by_id, self._latest = np.argsort(ids), latest

    def embeddings(self, numbers: Int32s) -> Float64s:
        """The embeddings, [n, output width], of these vertices."""
        count, (first, second) = len(self._by_id), self._model.layers
        arcs = LatestArcs(self._edges, self._threads, self._by_id, range(KIND_COUNT), self._latest)
        none = Incoming(np.zeros(count + 1, np.int64), np.zeros(0, np.int32))
        senders = Outgoing(np.zeros((count, self._latest), np.int32), np.zeros(count, np.int32))

        def list_senders(vertices: Int32s) -> Int32s:
            found, _, is_arc = arcs.into(vertices)
            senders.table[vertices] = found * KIND_COUNT
            senders.counts[vertices] = is_arc.sum(axis=1)
            return np.union1d(vertices, found).astype(np.int32)

        list_senders(near := list_senders(numbers))
        hidden = self._layer(first, (senders, none), self._features, near, floor=0.0)
        places = near.searchsorted(senders.table[near] // KIND_COUNT).astype(np.int32)
        among_near = Outgoing(places * KIND_COUNT, senders.counts[near]), none
        asked = near.searchsorted(numbers).astype(np.int32)
        return self._layer(second, among_near, hidden, asked, floor=-np.inf)


@compiled
def _find_latest(
    thread: int,
    threads: int,
    outgoing: Outgoing,
    times: Int32s,
    ranks: Int64s,
    is_chosen: Bools,
    arcs: Int64s,
) -> None:
    """An arc is one number: its time, its sender's rank by id, and its kind. Rows fall."""
    table, counts = outgoing
    for src in range(len(counts)):
        for place in range(counts[src]):
            dst, kind = divmod(np.int64(table[src, place]), KIND_COUNT)
            time = np.int64(times[src, place]) << _TIME_SHIFT
            for sender, receiver in ((src, dst), (dst, src)):
                if is_chosen[kind] and is_turn(receiver, thread, threads):  # type: ignore[arg-type]
                    _insert(arcs[receiver], time | ranks[sender] * KIND_COUNT + kind)


@compiled
def _insert(row: Int64s, arc: int) -> None:
    if arc > row[-1]:
        place = len(row) - 1
        while place and arc > row[place - 1]:
            row[place] = row[place - 1]
            place -= 1
        row[place] = arc
