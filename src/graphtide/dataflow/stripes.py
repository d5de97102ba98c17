"""Finding the vertices of an audit's stripe, at a cost in proportion to the stripe.

A vertex's *key* is 16 bits of its scrambled id, and a stripe is a range of keys. Nothing is stored
in that order, so finding any range takes a pass over all ids. But routine audits go through the
keys in order. So one pass lists a whole *band* of keys, and is spread over the audits of the band
before it.
"""

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.exchange.routing import owner_of
from graphtide.dataflow.ports import Audit
from graphtide.graph.columns import distinct, gather
from graphtide.graph.number_sets import Members, NewNumbers, NumberSet, include_word
from graphtide.graph.partition import Partition
from graphtide.graph.views import OWNED
from graphtide.kernels.compiling import kernel
from graphtide.kernels.threads import Work, claims
from graphtide.protocol.arrays import Bools, Bytes, Int32s, Int64s
from graphtide.protocol.partition import HALF

Keys = NDArray[np.uint16]

_KEYS, _KEYS_IN_A_BAND = 1 << 16, 1 << 10
_MOST_NEW = 1 / 16  # of the numbers, between two audits. Beyond that the bands are listed afresh
_FLAGS_SKIPPED = 512  # at once, as one run
_RUNS_AT_ONCE = 128


class _Band:
    """It lists every owned vertex with its keys below number `reached`, and some that have gone."""

    def __init__(self, first: int) -> None:
        self.keys, self.reached = range(first, first + _KEYS_IN_A_BAND), 0
        self.parts: list[tuple[Int32s, Keys]] = []  # by key, counted from the band's first


class Stripes:
    """For one graph."""

    def __init__(self) -> None:
        self._bands: list[_Band] = []  # none, or the present one and the next
        self._new = NewNumbers(0)  # that the graph has begun to own since the bands were listed

    def find(self, graph: Partition, mark: Audit) -> Int64s:
        """The vertices of the mark's stripe that are owned here, or split, in order."""
        keys = range(*(-(-each * _KEYS // mark.stripes) for each in (mark.stripe, mark.stripe + 1)))
        first = keys.start - keys.start % _KEYS_IN_A_BAND
        if keys.stop <= first + _KEYS_IN_A_BAND:
            owned = self._from_band(graph, first, keys)
        else:
            owned = _search(graph, keys, range(len(graph.ids)))
        if len(colliding := graph.names.collisions.ids):  # which go by their keys, on every replica
            are_due = _are_within(_keys_of(graph, graph.names.keys_of(colliding)), keys)
            owned = owned.compress(~np.isin(graph.ids.take(owned), colliding))
            owned = np.append(owned, graph.numbers_of(colliding[are_due]))
        split = graph.split_ranks.ids
        split = graph.numbers_of(split[_are_within(_keys_of(graph, split), keys)])
        return distinct(np.append(owned, split))

    def _from_band(self, graph: Partition, first: int, keys: range) -> Int64s:
        is_current = graph.new_owned is self._new and self._new.is_complete
        known = {band.keys.start: band for band in self._bands if is_current}
        firsts = first, (first + _KEYS_IN_A_BAND) % _KEYS
        self._bands = [known.get(each) or _Band(each) for each in firsts]
        count = len(graph.ids)
        goals = count, count * (keys.stop - first) // _KEYS_IN_A_BAND
        for band, goal in zip(self._bands, goals, strict=True):
            found = _search(graph, band.keys, range(band.reached, goal))
            found, band.reached = np.concatenate([found, *self._new.parts]), max(band.reached, goal)
            theirs = _keys_of(graph, gather(graph.pool, graph.ids, found))
            if len(places := np.flatnonzero(_are_within(theirs, band.keys))):
                places = places[theirs[places].argsort(kind="stable")]
                band.parts.append(
                    (found[places].astype(np.int32), theirs[places] - band.keys.start)
                )
        self._new = graph.new_owned = NewNumbers(int(_MOST_NEW * count))
        bounds = np.array([keys.start - first, keys.stop - first], np.uint16)
        listed = [some[slice(*at.searchsorted(bounds))] for some, at in self._bands[0].parts]
        numbers: Int64s = np.concatenate([np.zeros(0, np.int64), *listed])
        ids, flags = (gather(graph.pool, each, numbers) for each in (graph.ids, graph.flags))
        return numbers.compress(_are_within(_keys_of(graph, ids), keys) & (flags & OWNED != 0))


def _keys_of(graph: Partition, ids: Int64s) -> Keys:
    """Not the highest bits, since those choose the owner."""
    return (graph.partitioner.scramble(ids) >> HALF).astype(np.uint16)


def _are_within(keys: Keys, wanted: range) -> Bools:
    return keys - np.uint16(wanted.start % _KEYS) < len(wanted)  # which wraps around


def _search(graph: Partition, keys: range, numbers: range) -> Int64s:
    """Those of these numbers that are owned and have these keys."""
    some, found = slice(numbers.start, numbers.stop), NumberSet()
    found.extend_to(len(numbers))
    wanted = graph.partitioner.multipliers, (keys.start, keys.stop)
    arguments = graph.ids[some], graph.flags[some], *wanted, found.members
    graph.pool.share(-(-len(numbers) // _FLAGS_SKIPPED), _RUNS_AT_ONCE, _find_owned, *arguments)
    return found.numbers(graph.pool) + numbers.start


@kernel
def _find_owned(
    work: Work,
    ids: Int64s,
    flags: Bytes,
    multipliers: tuple[np.uint64, ...],
    keys: tuple[int, int],
    found: Members,
) -> None:
    """Among many workers nearly all numbers are mirrors', which come in long runs."""
    for some in claims(work):
        for first in range(some.start * _FLAGS_SKIPPED, some.stop * _FLAGS_SKIPPED, _FLAGS_SKIPPED):
            stop, kinds = min(first + _FLAGS_SKIPPED, len(ids)), np.uint8(0)
            for i in range(first, stop):
                kinds = np.uint8(kinds | flags[np.uint64(i)])
            for run in range(first, stop if kinds & OWNED else first, 64):
                members = np.uint64(0)  # found without a branch, in vectors
                for i in range(run, min(run + 64, stop)):
                    key = owner_of(ids[np.uint64(i)], multipliers, 1 << 32) & _KEYS - 1
                    is_in = (keys[0] <= key) & (key < keys[1]) & (flags[np.uint64(i)] & OWNED != 0)
                    members |= np.uint64(is_in) << np.uint64(i - run)
                include_word(found, run, np.int64(members))  # type: ignore[arg-type]
