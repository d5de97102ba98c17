"""One worker's part of the graph: its vertices, their features and every edge that reaches them.

A vertex that the worker owns has a *home* number. A vertex whose messages arrive here, whoever
owns it, has a *mirror* number. An *arc* is one direction of an edge, from a mirror to a home.

- `sources[home]` holds the arcs into a vertex. If that list is hashed, the vertex is a *hub*.
- Every arc is also in `hub_targets[mirror]` or `plain_targets[mirror]`, by what its home is.
- `subscribers` knows which workers mirror each home.
- A vertex on the spread list has a mirror and a part everywhere, and no arcs into its own home.
  Both of its homes count as hubs.

Features and arcs are a pure function of the records applied, however those were grouped.
"""

import numpy as np

from graphtide.graph.blocks import COPY_BITS, MAX_COPIES, NUMBER_SHIFT, TAG_BITS
from graphtide.graph.changes import Arcs, Changes
from graphtide.graph.columns import Column
from graphtide.graph.image import Image
from graphtide.graph.index import FREE, Index
from graphtide.graph.lists import Lists
from graphtide.graph.records import TAG_MASK, VERTEX, Edges, edges_of, ops_of, outlast_removals
from graphtide.graph.restoring import fill_sources, fill_targets, require_sound
from graphtide.graph.spread import UNLISTED, Seniority, are_parts, part_ids
from graphtide.graph.subscribers import Subscribers
from graphtide.model.compiling import kernel
from graphtide.protocol.arrays import Bools, Float32s, Int64s
from graphtide.protocol.partition import UNKEYED, Partitioner
from graphtide.protocol.updates import Op

HUB_ORDER = 8  # a vertex becomes a hub beyond 2^8 entries, and stops being one below 96
MAX_VERTICES = 1 << (63 - NUMBER_SHIFT)  # homes, and mirrors
MAX_NEIGHBOURS = 100_000_000  # entries of one list
MAX_DEGREE = 1 << 32  # beyond which sums may not be exact

_ARCS_AT_ONCE = 1 << 16  # bounds temporary arrays, and keeps them in the cache
_TARGETS_ORDER = 5
_SWEEP_SLACK = 64
_MIRRORS_SWEPT = 1 << 15  # at least, after each window


class Partition:
    """The part of the graph that worker `index` of `workers` owns."""

    def __init__(
        self,
        width: int,
        workers: int = 1,
        hub_order: int = HUB_ORDER,
        index: int = 0,
        partitioner: Partitioner = UNKEYED,
    ) -> None:
        self.workers, self._index, self.partitioner = workers, index, partitioner
        self.homes, self.mirrors = Index(partitioner), Index(partitioner)
        self.sources = Lists(hub_order)
        self.subscribers = Subscribers(workers)
        self.plain_targets, self.hub_targets = Lists(_TARGETS_ORDER), Lists(_TARGETS_ORDER)
        self.features = Column(np.float32, width)
        self.degrees = Column(np.int64)  # a listed vertex's is set by whoever adds up its parts
        self.is_hub = Column(np.bool_)
        self.seniority = Seniority(np.zeros(0, np.int64))
        self.is_spread = Column(np.bool_)  # the homes of listed vertices, and their parts
        self.spread_homes: Int64s = np.zeros(0, np.int64)  # those homes, in the order of the list
        self._keepers = Column(np.uint16)  # by mirror: who has its edges' arcs the other way
        self._homes_after_sweep = self._swept_to = 0
        self._extend()

    def apply(self, records: Int64s, features: Float32s, changes: Changes | None = None) -> None:
        """Apply records, [n, 3], in order, and add to `changes` what that did.

        `features` has a row for each record that sets them.
        """
        changes = changes or Changes()
        ops = ops_of(records)
        is_edge, sets_features = ops <= Op.REMOVE_EDGE, ops == Op.SET_FEATURES
        ids, rows = records[sets_features, VERTEX], features
        if (removals := np.flatnonzero(ops == Op.REMOVE_VERTEX)).size:
            # Removing vertices first comes to the same, if what they would have undone is skipped.
            removed = self._remove_vertices(records[removals, VERTEX], changes)
            lasting = outlast_removals(records, is_edge, removals)
            is_edge &= lasting
            ids = np.concatenate([removed, ids[lasting[sets_features]]])
            zeros = np.zeros((len(removed), features.shape[1]), np.float32)
            rows = np.concatenate([zeros, features[lasting[sets_features]]])
        self._set_features(ids, rows, changes)
        edges = np.flatnonzero(is_edge)
        for first in range(0, len(edges), _ARCS_AT_ONCE):
            some = records.take(edges[first : first + _ARCS_AT_ONCE], axis=0)
            self._change_edges(edges_of(some), changes)
        changes.reshaped = np.union1d(changes.reshaped, self._reclassify())

    def spread(self, ids: Int64s, changes: Changes) -> None:
        """Append these vertices to the spread list: take out their edges, and place them anew."""
        edges = self._take_out(ids, changes)
        ranks = len(self.seniority) + np.arange(len(ids))
        self.seniority = Seniority(np.concatenate([self.seniority.ids, ids]))
        homes = self.homes.add(ids[self.partitioner.owners(ids, self.workers) == self._index])
        self.spread_homes = np.append(self.spread_homes, homes)
        parts = self.homes.add(part_ids(ranks))
        self._add_mirrors(ids)
        self.is_spread.array[homes] = self.is_spread.array[parts] = self.is_hub.array[parts] = True
        self.sources.make_hashed(homes)  # which is how a read knows that the output is ready
        self.subscribers.add_all(homes)
        changes.introduce(homes, np.arange(self.workers)[:, np.newaxis])
        self._change_edges(edges, changes)
        changes.reshaped = np.union1d(changes.reshaped, np.append(parts, self._reclassify()))

    def parts(self, ids: Int64s) -> Int64s:
        """The homes of the parts of those of the ids that are listed."""
        ranks = self.seniority.ranks(ids)
        return self.homes.find(part_ids(ranks[ranks != UNLISTED]))

    def sweep(self) -> None:
        """After a window: free some numbers of vertices that have nothing left here."""
        self._sweep_mirrors()
        if len(self.homes) >= 1.25 * self._homes_after_sweep + _SWEEP_SLACK:
            self._sweep_homes()

    def is_mirrored(self, mirrors: Int64s | slice) -> Bools:
        """Which of these mirrors have an arc. The rows of the others mean nothing."""
        return (self.plain_targets.heads[mirrors] | self.hub_targets.heads[mirrors]).astype(bool)

    def live_homes(self) -> Int64s:
        """The homes of the vertices that have an edge, or features other than zeros."""
        return np.flatnonzero(self._is_live() & ~are_parts(self.homes.ids))

    def largest_hubs(self, count: int) -> dict[int, int]:
        """Their degrees, by id."""
        hubs = np.flatnonzero(self.is_hub.array & ~are_parts(self.homes.ids))
        hubs = hubs[np.argsort(-self.degrees.array[hubs])[:count]]
        return {int(self.homes.ids[home]): int(self.degrees.array[home]) for home in hubs}

    def fullness(self) -> dict[str, float]:
        """The fraction that is used of each limit that no amount of memory would lift."""
        hubs = np.flatnonzero(self.is_hub.array)
        pools = (self.sources, self.plain_targets, self.hub_targets)
        return {
            "vertices": max(len(self.homes), len(self.mirrors)) / MAX_VERTICES,
            "arcs": max(lists.fullness for lists in pools),
            "neighbours": int(self.sources.lengths(hubs).max(initial=0)) / MAX_NEIGHBOURS,
            "degree": int(self.degrees.array[hubs].max(initial=0)) / MAX_DEGREE,
        }

    def image(self, position: int) -> Image:
        """A copy of all that cannot be derived."""
        plain, spread = np.flatnonzero(self._is_live() & ~self.is_spread.array), self.spread_homes
        homes = np.concatenate([plain, spread])
        ids, features = self.homes.ids[homes], self.features.array.take(homes, axis=0)
        lengths, entries = self.sources.gather(np.append(plain, self.parts(ids[len(plain) :])))
        # Of the parts' arcs, which come last, those from outranked vertices can be derived.
        part_of = np.arange(len(spread)).repeat(lengths[len(plain) :])
        first = len(entries) - len(part_of)
        neighbours = self.mirrors.ids[entries[first:] >> NUMBER_SHIFT]
        kept = np.flatnonzero(~self.seniority.outranks(ids[len(plain) + part_of], neighbours))
        lengths[len(plain) :] = np.bincount(part_of[kept], minlength=len(spread))
        entries[first : first + len(kept)] = entries[first + kept]
        arcs = (lengths, self.mirrors.ids.copy(), entries[: first + len(kept)])
        return Image(position, ids, features, *arcs, self.seniority.ids)

    def restore(self, image: Image) -> None:
        """Fill an empty partition from an image. Its `spread_ids` are yet to be `spread`."""
        require_sound(image)
        homes = self.homes.add(image.vertex_ids)
        in_use = image.neighbour_ids != FREE
        mirror_of = np.zeros(len(in_use), np.int64)
        mirror_of[in_use] = self._add_mirrors(image.neighbour_ids[in_use])
        self.features.array[homes] = image.features
        for arc_homes, mirrors, copies in fill_sources(self.sources, image, homes, mirror_of):
            _add_at(self.degrees.array, arc_homes, copies)
            workers = self._keepers.array.take(mirrors).astype(np.int64)
            self.subscribers.change(arc_homes, workers, copies)
        self.is_hub.array[homes] = is_hub = self.sources.are_hashed(homes)
        fill_targets(self.hub_targets, self.sources, homes[is_hub])
        fill_targets(self.plain_targets, self.sources, homes[~is_hub])
        self._homes_after_sweep = len(self.homes)

    def _sweep_homes(self) -> None:
        in_use = self._is_live() | self.is_spread.array
        if (idle := np.flatnonzero(~in_use & (self.homes.ids != FREE))).size:
            self.homes.release(idle)
            self.subscribers.forget(idle)
        self._homes_after_sweep = len(self.homes)

    def _sweep_mirrors(self) -> None:
        """Mirrors are too many to sweep at once. A few idle ones stay, since they may come back."""
        first, count = self._swept_to, len(self.mirrors.ids)
        some = slice(first, min(count, first + max(_MIRRORS_SWEPT, count // 64)))
        ids, self._swept_to = self.mirrors.ids[some], some.stop % count
        idle = np.flatnonzero(~self.is_mirrored(some) & (ids != FREE))
        if len(idle) > len(ids) // 16 + _SWEEP_SLACK:
            self.mirrors.release_in_place(first + idle[self.seniority.ranks(ids[idle]) == UNLISTED])

    def _is_live(self) -> Bools:
        live: Bools = self.degrees.array > 0
        isolated = np.flatnonzero(~live)
        live[isolated] = self.features.array[isolated].any(axis=1)
        return live

    def _extend(self) -> None:
        columns = (self.features, self.degrees, self.is_hub, self.is_spread)
        for by_home in (self.sources, self.subscribers, *columns):
            by_home.extend_to(len(self.homes.ids))
        for by_mirror in (self.plain_targets, self.hub_targets, self._keepers):
            by_mirror.extend_to(len(self.mirrors.ids))

    def _add_mirrors(self, ids: Int64s) -> Int64s:
        """Their numbers. Also makes room for all the homes that there are."""
        mirrors = self.mirrors.add(ids)
        self._extend()
        self._keepers.array[mirrors] = self.partitioner.owners(ids, self.workers)
        if self.seniority:
            self._keepers.array[mirrors[self.seniority.ranks(ids) != UNLISTED]] = self._index
        return mirrors

    def _change_edges(self, edges: Edges, changes: Changes) -> None:
        """Only an addition gives out numbers. A removal with number 0 finds nothing to remove."""
        vertices, neighbours, tags, copies = self.seniority.place(edges)
        homes, mirrors = self.homes.find(vertices), self.mirrors.find(neighbours)
        unknown = np.flatnonzero((homes == 0) | (mirrors == 0))
        if (added := unknown[copies[unknown] > 0]).size:
            self.homes.add(vertices[added])
            self._add_mirrors(neighbours[added])
            homes[unknown] = self.homes.find(vertices[unknown])
            mirrors[unknown] = self.mirrors.find(neighbours[unknown])
        self._change_arcs(Arcs(homes, mirrors << TAG_BITS | tags, copies), changes)

    def _set_features(self, ids: Int64s, rows: Float32s, changes: Changes) -> None:
        numbered = self.homes.add(ids)
        self._extend()
        homes, from_end = np.unique(numbered[::-1], return_index=True)
        latest = rows.take(len(ids) - 1 - from_end, axis=0) + np.float32(0)  # no negative zeros
        differ = (self.features.array.take(homes, axis=0) != latest).any(axis=1)
        changes.featured = np.concatenate([changes.featured, homes[differ]])
        self.features.array[homes] = latest

    def _remove_vertices(self, ids: Int64s, changes: Changes) -> Int64s:
        """Drop every arc into or out of these vertices. Returns those that are owned here."""
        ids, _ = np.unique(ids, return_counts=True)  # which sorts. NumPy's hash has no key
        arcs_before = np.cumsum(self.degrees.array[self.homes.find(ids)]) // _ARCS_AT_ONCE
        for some in np.split(ids, np.flatnonzero(np.diff(arcs_before)) + 1):
            self._take_out(some, changes)
        return ids[np.flatnonzero(self.homes.find(ids))]

    def _take_out(self, ids: Int64s, changes: Changes) -> Edges:
        """Drop every arc into or out of these distinct vertices, and return them all."""
        homes, mirrors = np.append(self.homes.find(ids), self.parts(ids)), self.mirrors.find(ids)
        return Edges.join(
            self._drop(self._arcs_into(homes), changes),
            self._drop(_arcs_from(self.plain_targets, mirrors), changes),
            self._drop(_arcs_from(self.hub_targets, mirrors), changes),
        )

    def _drop(self, arcs: Arcs, changes: Changes) -> Edges:
        homes, keys, copies = arcs
        self._change_arcs(Arcs(homes, keys, -copies), changes)
        vertices = self.seniority.real_ids(self.homes.ids[homes])
        return Edges(vertices, self.mirrors.ids[keys >> TAG_BITS], keys & TAG_MASK, copies)

    def _arcs_into(self, homes: Int64s) -> Arcs:
        lengths, entries = self.sources.gather(homes)
        return Arcs(np.repeat(homes, lengths), entries >> COPY_BITS, entries & MAX_COPIES)

    def _change_arcs(self, arcs: Arcs, changes: Changes) -> None:
        """Change `sources`, which finds what there is to remove, and then all that follows it."""
        self.sources.change(*arcs)
        arcs = arcs.select(arcs.copies != 0)
        changes.arcs.append(arcs)
        _add_at(self.degrees.array, arcs.homes, arcs.copies)
        self._subscribe(arcs.select(~self.is_spread.array[arcs.homes]), changes)
        to_hub = self.is_hub.array[arcs.homes]
        _change_targets(self.hub_targets, arcs.select(to_hub))
        _change_targets(self.plain_targets, arcs.select(~to_hub))

    def _subscribe(self, arcs: Arcs, changes: Changes) -> None:
        workers = self._keepers.array[arcs.keys >> TAG_BITS].astype(np.int64)
        new = np.flatnonzero(self.subscribers.change(arcs.homes, workers, arcs.copies))
        changes.introduce(arcs.homes[new], workers[new])

    def _reclassify(self) -> Int64s:
        """Promote and demote hubs to match their lists. Returns the homes whose lists moved."""
        reshaped = np.flatnonzero(self.sources.moved)
        self.sources.moved[reshaped] = False
        are_hubs = self.sources.are_hashed(reshaped) | self.is_spread.array[reshaped]
        switched = reshaped[are_hubs != self.is_hub.array[reshaped]]
        if len(switched):
            self.is_hub.array[switched] ^= True
            arcs = self._arcs_into(switched)
            towards_hubs = np.where(self.is_hub.array[arcs.homes], arcs.copies, -arcs.copies)
            _change_targets(self.plain_targets, arcs._replace(copies=-towards_hubs))
            _change_targets(self.hub_targets, arcs._replace(copies=towards_hubs))
        return reshaped


@kernel
def _add_at(totals: Int64s, numbers: Int64s, amounts: Int64s) -> None:
    for i in range(len(numbers)):
        totals[numbers[i]] += amounts[i]


def _arcs_from(targets: Lists, mirrors: Int64s) -> Arcs:
    lengths, entries = targets.gather(mirrors)
    keys = np.repeat(mirrors, lengths) << TAG_BITS | entries >> COPY_BITS & TAG_MASK
    return Arcs(entries >> NUMBER_SHIFT, keys, entries & MAX_COPIES)


def _change_targets(targets: Lists, arcs: Arcs) -> None:
    keys = arcs.homes << TAG_BITS | arcs.keys & TAG_MASK
    targets.change(arcs.keys >> TAG_BITS, keys, arcs.copies)
