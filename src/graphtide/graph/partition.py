"""One worker's part of the graph: its vertices, their features, and every edge that it keeps.

Every vertex that the worker knows has one *number*, whether it is *owned* here or is a *mirror* of
one that is owned elsewhere. Each has one row in each layer, and one list.

An edge is in the lists of both its ends, as an *arc* into each. So an owned vertex lists all of its
neighbours, a mirror lists its neighbours that are owned here, and the same list serves to gather
messages and to push changes. `graphtide.graph.vertex_cut` has the exception, for very large
vertices.

Features and arcs are a pure function of the clock and of the records, however those were grouped.

With `latest`, only some of a list's arcs count: see `graphtide.graph.retention.latest`.

`lists`, `hubs`, `index` and `raw_features` are for this package. Others use the `views`.
"""

import secrets
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from itertools import pairwise
from typing import Protocol

import numpy as np

from graphtide.graph.adjacency.arcs import NO_ARCS, Arcs, Filter, removals_of
from graphtide.graph.adjacency.cells import Adjacency
from graphtide.graph.adjacency.lists import ARCS_IN_A_SLICE, Lists
from graphtide.graph.changes import Changes
from graphtide.graph.columns import Column, distinct, gather
from graphtide.graph.features import EncodedFeatures, FeatureEncoder, features_for
from graphtide.graph.hubs import Hubs
from graphtide.graph.index import Index
from graphtide.graph.kept_features import whole_features
from graphtide.graph.names import NameTable
from graphtide.graph.number_sets import Members, NewNumbers, NumberSet
from graphtide.graph.placing import (
    RECORDS_AT_ONCE,
    ArcPlacer,
    count_edges,
    count_missed,
    find_ends,
    remove_any_vertex,
)
from graphtide.graph.records import (
    VERTEX,
    LastRemovals,
    featured_ids,
    ops_of,
    slice_bounds,
)
from graphtide.graph.resolve_removals import resolve
from graphtide.graph.retention.counted_hubs import CountedHubs
from graphtide.graph.retention.expiry import Expiry
from graphtide.graph.retention.latest import Latest
from graphtide.graph.retention.times import FOR_EVER, lifetimes_of
from graphtide.graph.rows import VertexRows
from graphtide.graph.sweep import SweepCursor
from graphtide.graph.vertex_cut import LONGEST_LIST, Ranks, SplitList, are_among
from graphtide.graph.views import (
    OWNED,
    SPLIT,
    HubSet,
    HubSlots,
    Lookup,
    Neighbours,
    PublishedGraph,
    Vertices,
)
from graphtide.graph.widths import Widths
from graphtide.kernels.threads import Pool
from graphtide.model.latest import LatestLimits
from graphtide.model.program import CategoryTable
from graphtide.protocol.arrays import Bools, Bytes, Float32s, Floats, Int64s
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.partition import UNKEYED, Partitioner
from graphtide.protocol.schema import Schema
from graphtide.protocol.text_ids import ONE_WORKER, NamedIds
from graphtide.protocol.updates import Batch, Op, are_additions, are_edges
from graphtide.protocol.x_alone import has_kept

HUB_ORDER = 8  # a vertex becomes a hub beyond 2^8 entries, and stops being one below 96
RECORDS_IN_A_SLICE = 1 << 17  # for each core, without attributes

_RECORDS_SCANNED = 1 << 13  # at once, where each takes only a nanosecond
_FLAGS_AT_ONCE = 1 << 20
_LEAST_ARCS_KEPT = 1 << 20  # for deltas, in one window


class Recorder(Protocol):
    """Is told of each change once it has been made. See `graphtide.graph.snapshot.writing`."""

    def arcs_changed(self, arcs: Arcs) -> None: ...

    def features_will_change(self, numbers: Int64s) -> None: ...

    def features_changed(self, numbers: Int64s) -> None: ...

    def releasable(self, idle: Int64s) -> Int64s: ...


class Partition:
    """The part of the graph that worker `index` of `workers` owns.

    `schema` may be just the width of a plain graph's features. `features` are the first layer's
    input rows: what the `encoder` makes of `raw_features`, or without one the very same.
    """

    def __init__(
        self,
        schema: Schema | int,
        workers: int = 1,
        index: int = 0,
        partitioner: Partitioner = UNKEYED,
        *,
        pool: Pool | None = None,
        hub_order: int = HUB_ORDER,
        hash_key: int | None = None,
        encoder: FeatureEncoder | None = None,
        limits: LatestLimits | None = None,
        category_tables: Sequence[CategoryTable] = (),
    ) -> None:
        self.category_tables = category_tables
        self.workers, self.worker, self.partitioner = workers, index, partitioner
        self.schema = schema if isinstance(schema, Schema) else Schema(schema)
        self.widths = widths = Widths.of(schema)
        self.width = widths.widest
        self.pool = pool or Pool()
        hash_key = secrets.randbits(63) if hash_key is None else hash_key
        self.index = Index(self.pool, has_hashes=workers > 1)
        if workers > 1 and self.schema.text_types:
            raise InvalidInput(ONE_WORKER)
        self.names = NameTable(self.schema, self.index)
        self.lists = Lists(hub_order, self.pool, hash_key, widths.payload)
        self.raw_features = features_for(widths, encoder, self.index, self.pool)
        self.features = self.raw_features.rows
        self.all_rows = [self.features]
        self._columns = (Column(np.uint8), Column(np.uint16), Column(np.uint16))
        self.latest: Latest | None = None
        self.hubs = Hubs(self.lists, flags := self._columns[0], self.pool, hash_key)
        if limits:
            self.latest = Latest(limits, self.lists, self.index, flags, self.pool)
            self.hubs = CountedHubs(self.latest.counted, self.lists, flags, self.pool)
        self.split_ranks = Ranks(np.zeros(0, np.int64))
        self.split_owned: Int64s = np.zeros(0, np.int64)  # numbers, in the order of the list
        self.leaving = self.serials = self.split_owned  # of the split list
        self.edits = 0  # likewise
        self.gathered: Partition | None = None  # with all edges of the owned vertices in `leaving`
        self.owned_count, self.sweep = 0, SweepCursor(self.index)
        self.clock = 0  # the log's, at the graph's position, in Unix milliseconds
        self.missed_removals = 0  # of edges that were not there. Each counts at one worker
        self.expired_edges = 0  # likewise
        self.lifetimes = lifetimes_of(self.schema)
        expires = self.lifetimes.min() < FOR_EVER
        self.expiry = Expiry(self.lists, self.lifetimes, self.pool) if expires else None
        self._placer = ArcPlacer(self.schema, widths, index, self.pool)
        self.feature_rows = 0  # that the owned vertices' features take in an image
        # Each is told of vertices before their lists or features change. While there is any, no
        # number is released.
        self.watchers: list[Callable[[Int64s], None]] = []
        self.recorders: list[Recorder] = []
        self.cached: set[NumberSet] = set()  # of each layer that has cached any vertex
        self.keeps_arcs = False  # whether some layer wants `Changes.arcs` of every vertex
        self.new_owned = NewNumbers(0)  # whoever wants to know puts one with room here
        self._sought = np.empty((self.pool.cores, 2 * RECORDS_AT_ONCE), np.int64)
        self.add_vertices(np.zeros(0, np.int64), are_distinct=True)

    @property
    def ids(self) -> Int64s:
        """The id that has each number, or `FREE`."""
        return self.index.ids

    @property
    def flags(self) -> Bytes:
        """`OWNED`, `HUB` and `SPLIT`, for each number."""
        return self._columns[0].array

    @property
    def vertices(self) -> Vertices:
        """The vertices as kernels see them, until one is added."""
        return Vertices._make(column.array for column in self._columns)

    @property
    def adjacency(self) -> Adjacency:
        """All the arcs that are stored."""
        return self.lists.adjacency

    @property
    def inbound(self) -> Adjacency:
        """Those of them that count. Right from `classify` until the next change."""
        return (self.latest.counted if self.latest else self.lists).adjacency

    @property
    def families(self) -> list[Lists]:
        """The stored lists, and any others that readers have. It is for this package."""
        return [self.lists, *(self.latest.published if self.latest else ())]

    @property
    def lookup(self) -> Lookup:
        return Lookup(self.index.table, self.index.hashes)

    @property
    def hub_slots(self) -> HubSlots:
        """Right from `classify` until the next change."""
        hubs = self.hubs
        return HubSlots(hubs.vertices.array, hubs.slots.array, hubs.degrees.array)

    @property
    def neighbours(self) -> Neighbours:
        """Likewise."""
        hubs, touched = self.hubs, self.lists.touched.members
        by_vertex = (self.flags, hubs.slots.array, hubs.sources.members, touched)
        counted = self.inbound if self.latest else None
        return Neighbours(self.adjacency, hubs.links.adjacency, *by_vertex, counted)

    @property
    def looped(self) -> Members:
        """Some vertices, among which is every hub with a self loop. None ever leaves it."""
        return self.hubs.looped.members

    @property
    def vertex_count(self) -> int:
        """Mirrors included."""
        return len(self.index)

    @property
    def hub_count(self) -> int:
        """Of those that are owned."""
        return self.hubs.owned_count

    @property
    def has_links(self) -> bool:
        """Whether any hub has another for a neighbour."""
        return self.hubs.links.copies > 0

    @property
    def reassigned_slots(self) -> tuple[Int64s, Int64s]:
        """Those that have gained or lost a hub since `settle`, and the hub that each has, or 0."""
        slots = self.hubs.reassigned
        return slots, self.hubs.vertices.array[slots]

    @property
    def arc_count(self) -> int:
        """With every copy, in all lists."""
        return self.lists.copies

    @property
    def cell_count(self) -> int:
        """At most, in all lists. One may count many copies. Any thread may ask."""
        return min(self.arc_count, self.lists.size_bytes // self.lists.cell_bytes)

    @property
    def too_old_edges(self) -> int:
        """The additions that were dropped. Each counts at one worker."""
        return self._placer.too_old

    @property
    def list_bytes(self) -> int:
        """The most memory that the lists have had, with the old ones of readers."""
        return sum(lists.size_bytes for lists in self.families)

    @property
    def owned_bytes(self) -> int:
        """About what its arcs and the rows of all layers take, less the mirrors' share."""
        row_bytes = sum(rows.array.shape[1] * rows.array.itemsize for rows in self.all_rows)
        arc_bytes = self.cell_count * self.lists.cell_bytes / max(1, self.vertex_count)
        return int(self.owned_count * (arc_bytes + row_bytes))

    @property
    def hash_key(self) -> list[int]:
        """Of the ids. A replica's workers `rekey` to have the same."""
        return self.index.multipliers

    @property
    def split_list(self) -> SplitList:
        """The one that the partition goes by."""
        is_gathered = self.gathered is not None
        return SplitList(self.split_ranks.ids, self.leaving, self.edits, is_gathered, self.serials)

    @property
    def has_encoder(self) -> bool:
        """Whether features are stored apart from the first layer's rows."""
        return isinstance(self.raw_features, EncodedFeatures)

    @property
    def most_arcs_kept(self) -> int:
        """Of those that come to hubs or go in one window. Beyond that, every hub is scanned."""
        return _LEAST_ARCS_KEPT // self.lists.arc_size + self.cell_count // 32

    def new_rows(self, blanks: Floats) -> VertexRows:
        """For a later layer, while the graph is empty. Each vertex starts as its type's blank."""
        assert len(self.index) == 0
        self.all_rows.append(VertexRows(blanks, self.pool))
        return self.all_rows[-1]

    def owned(self, wanted: Callable[[Int64s], Bools] | None = None) -> Int64s:
        """The numbers of the vertices that are owned here, in order: all, or those `wanted`."""

        def among(some: slice) -> Int64s:
            owned: Int64s = some.start + np.flatnonzero((self.flags[some] & OWNED).view(np.bool_))
            return owned.compress(wanted(owned)) if wanted else owned

        return np.concatenate(self.pool.map(len(self.flags), _FLAGS_AT_ONCE, among))

    def hub_set(self, *, are_parts: bool) -> HubSet:
        """Right from `classify` until the next change."""
        hubs = self.hubs
        members = (hubs.part_set if are_parts else hubs.owned_set).members
        return HubSet(members, hubs.vertices.array, hubs.slots.array)

    def slots_of_hubs(self, *, are_parts: bool = False) -> Int64s:
        """Those of a `hub_set`. It looks at every slot."""
        return self.hubs.parts if are_parts else self.hubs.owned

    def list_sources(self) -> Int64s:
        """`Neighbours.sources`, in order. It uses the pool."""
        return self.hubs.sources.numbers(self.pool)

    def numbers_of(self, ids: Int64s) -> Int64s:
        """0 for an id that is not known here. It uses the pool."""
        return self.index.find(ids, self.pool)

    def features_of(self, vertex_type: int, numbers: Int64s) -> Float32s:
        """As they were set, for owned vertices of one type. It does not use the pool."""
        return self.raw_features.stored(vertex_type, numbers)

    def lengths(self, numbers: Int64s) -> Int64s:
        """How many cells their lists have, which is what a scan reads."""
        return self.lists.lengths(numbers)

    def are_live(self, numbers: Int64s) -> Bools:
        """Which of these owned vertices have an edge, or features other than zeros."""
        live: Bools = gather(self.pool, self.lists.heads, numbers) != 0
        split = np.flatnonzero(gather(self.pool, self.flags, numbers) & SPLIT)
        live[split] = self.stored_degrees(self.hubs.slots.array[numbers[split]]) > 0
        live[~live] = self.raw_features.are_set(numbers[~live])
        return live

    def reserve(self, vertices: int) -> None:
        """Before adding very many: make room in the index for so many in all."""
        self.index.reserve(vertices)

    def add_vertices(self, ids: Int64s, *, are_distinct: bool = False) -> Int64s:
        """Number these ids, which have no number yet. Distinct ones are added on all threads."""
        given = len(self.index)
        if len(self.widths.of_types) > 1 and len(ids):
            self._prepare_rows(ids, are_distinct)
        numbers = owned = self.index.add_missing(ids, are_distinct=are_distinct)
        for cached in self.cached:
            cached.extend_to(len(self.ids))
        of_hubs = self.hubs.by_vertex
        for by_number in (*self._columns, self.lists, self.raw_features, *of_hubs):
            by_number.extend_to(len(self.ids))
        if self.latest:
            self.latest.extend_to(len(self.ids))
        if self.workers > 1:  # or else the masters are never written, and take no memory
            self.vertices.masters[numbers] = owners = self.partitioner.owners(ids, self.workers)
            owned = numbers[owners == self.worker]
        self.flags[owned] = OWNED
        self.new_owned.note(owned)
        self._count_owned(owned if len(self.index) - given == len(ids) else distinct(owned), 1)
        return numbers

    def resolved(self, batch: Batch) -> Batch:
        """With the engine's ids in place of text. They hold until the next `release`."""
        with self._following_ties():
            return self.names.resolved(batch, self._add_named, self.pool)

    def restore_names(self, named: NamedIds) -> None:
        """As `NameTable.restore`."""
        with self._following_ties():
            self.names.restore(named)

    def follow_ties(self, ties: Int64s) -> None:
        """Order ids as these say. It is for a graph whose ids another `NameTable` gives."""
        if self.latest:
            self.latest.follow_ties(ties)

    def apply(
        self,
        records: Int64s,
        features: Float32s,
        changes: Changes | None = None,
        *,
        is_symmetric: bool = True,
    ) -> None:
        """As `apply_in_slices`, without a pause."""
        for _ in self.apply_in_slices(records, features, changes or Changes(), is_symmetric):
            pass

    def apply_in_slices(
        self, records: Int64s, features: Float32s, changes: Changes, is_symmetric: bool = True
    ) -> Iterator[None]:
        """Apply records in order, and add to `changes` what that did.

        `features` are those of each record that sets them. Lists are not symmetric while they come
        from snapshots at different positions. One record may remove any number of arcs. After each
        slice of those it yields, so that the caller may `withdraw`.
        """
        if self.gathered:
            ops, is_leaving = ops_of(records), are_among(records[:, VERTEX], self.leaving)
            is_due = (ops == Op.REMOVE_VERTEX) | (is_leaving & are_edges(ops))
            self.gathered.apply(records[is_due], self.gathered.widths.zeros(), is_symmetric=False)
        for removals in self._apply(records, features, changes, is_symmetric):
            self.change_arcs(removals, changes)
            yield

    def advance_clock(self, clock: int, changes: Changes) -> None:
        """As `expire_in_slices`, without a pause."""
        for _ in self.expire_in_slices(clock, changes):
            pass

    def expire_in_slices(self, clock: int, changes: Changes) -> Iterator[None]:
        """After the records up to a position: remove the arcs that have expired by its clock."""
        self.clock = max(self.clock, clock)
        if self.gathered:
            self.gathered.advance_clock(self.clock, Changes())
        for arcs in self.expiry.due(self.clock) if self.expiry else ():
            counting = count_edges, self.vertices, self.workers > 1, arcs
            self.expired_edges += sum(self.pool.share(len(arcs.keys), _RECORDS_SCANNED, *counting))
            self.change_arcs(arcs.negated(), changes)
            yield

    def split(self, ids: Int64s, changes: Changes, *, is_symmetric: bool = True) -> None:
        """Append these vertices to the split list, and keep only what it assigns here."""
        self.add_vertices(ids[self.index.find(ids) == 0])
        numbers, (flags, masters, priorities) = self.index.find(ids), self.vertices
        priorities[numbers] = LONGEST_LIST - len(self.split_ranks) - np.arange(len(ids))
        masters[numbers] = self.worker
        self.lists.rehashed.add(numbers)
        flags[numbers] |= SPLIT
        self.split_ranks = Ranks(np.concatenate([self.split_ranks.ids, ids]))
        if (owned := numbers[flags[numbers] & OWNED != 0]).size:
            self.split_owned = np.append(self.split_owned, owned)
            changes.introduce(owned, np.arange(self.workers)[:, np.newaxis])
            self._cut(owned, changes, is_symmetric)

    def change_arcs(self, arcs: Arcs, changes: Changes) -> None:
        """Change lists, and note it. The caller keeps them symmetric."""
        self._tell_watchers(arcs.vertices)
        emptied = self.lists.emptied
        self.lists.change(arcs)
        if self.expiry:
            self.expiry.arcs_changed(arcs)
        for recorder in self.recorders:
            recorder.arcs_changed(arcs)
        self.sweep.note(self.lists.emptied - emptied)
        self._note_counted(self.latest.follow(arcs) if self.latest else arcs, changes)

    def set_features(self, numbers: Int64s, features: Float32s | None) -> None:
        """Of owned vertices. None stands for zeros."""
        self._tell_watchers(numbers)
        recorders = self.recorders if len(numbers) else ()
        for recorder in recorders:
            recorder.features_will_change(numbers)
        if features is None:
            self.raw_features.clear(numbers)
        else:
            self.raw_features.write(numbers, self._whole(numbers, features))
        for recorder in recorders:
            recorder.features_changed(numbers)

    def _whole(self, numbers: Int64s, features: Float32s) -> Float32s:
        if not has_kept(features):
            return features
        given = self.ids.take(numbers), features, self.widths, self.category_tables
        return whole_features(*given, lambda type, some: self.features_of(type, numbers[some]))

    def classify(self, changes: Changes, *, from_scratch: bool) -> None:
        """Before the layers run: bring `hubs` up to date, and complete `changes`."""
        for arcs in self.latest.choose(from_scratch=from_scratch) if self.latest else ():
            if not from_scratch:
                self._note_counted(arcs, changes)
        if from_scratch or (into_hubs := changes.into_hubs) is None:
            changes.forget_arcs()
            self.hubs.rebuild()
        else:
            changes.rehashed = self.hubs.update(into_hubs)
        # Among peers, even an arc that does not count may introduce its vertex.
        touched = self.latest.changed if self.latest and self.workers == 1 else self.lists.touched
        changes.touched = touched.numbers(self.pool)

    def encode_again(self, numbers: Int64s) -> None:
        """Compute these owned vertices' first rows from their features."""
        self.raw_features.encode_again(numbers)

    def rekey(self, hash_key: Sequence[int]) -> None:
        self.index.rekey(hash_key)

    def publish(self) -> PublishedGraph:
        """For readers. No read may be running. `settle` must follow."""
        stored, *derived = (lists.publish() for lists in self.families)
        counted, chosen = (derived[0], derived[-1]) if derived else (stored, stored)
        return PublishedGraph(self.index.table, counted, self.hubs.slots.array, stored, chosen)

    def settle(self, changes: Changes) -> None:
        """Readers have moved on, so reuse what only their last view was made of."""
        for lists in self.families:
            lists.settle(lists.touched.numbers(self.pool) if self.latest else changes.touched)
        if self.latest:
            self.latest.settle()
        changes.forget_arcs()
        self.hubs.settle()

    def withdraw(self, changes: Changes) -> None:
        """There are no readers any more. Keep nothing for them until the next `publish`."""
        changes.forget_arcs()
        for lists in self.families:
            lists.withdraw()
        for rows in self.all_rows:
            rows.withdraw()

    def release(self, numbers: Int64s) -> None:
        """Forget these idle vertices. No read may be running."""
        self._count_owned(numbers[self.flags[numbers] != 0], -1)
        self.flags[numbers] = 0
        self.hubs.sources.remove(numbers)
        if self.schema.text_types:
            with self._following_ties():
                self.names.release(numbers)
        self.index.release(numbers)

    def _add_named(self, ids: Int64s) -> Int64s:
        numbers = self.add_vertices(ids, are_distinct=True)
        self.sweep.note(len(ids))
        return numbers

    @contextmanager
    def _following_ties(self) -> Iterator[None]:
        before = self.names.collisions
        yield
        if self.names.collisions is not before:
            self.follow_ties(self.names.collisions.ties)

    def _note_counted(self, arcs: Arcs, changes: Changes) -> None:
        if self.cached or self.keeps_arcs:
            self._keep_arcs(arcs, changes)
        changes.note_arcs(self.hubs.arcs_into(arcs), self.most_arcs_kept)

    def stored_degrees(self, slots: Int64s | slice) -> Int64s:
        """Operators count only the arcs that count. With `latest`, merged copies count as one."""
        if self.latest:
            return self.latest.whole_lengths(self.hubs.vertices.array[slots])
        degrees: Int64s = self.hubs.degrees.array[slots]
        return degrees

    def _count_owned(self, numbers: Int64s, sign: int) -> None:
        self.owned_count += sign * len(numbers)
        self.feature_rows += sign * self.widths.rows_for(self.ids.take(numbers))

    def _prepare_rows(self, ids: Int64s, are_distinct: bool) -> None:
        """A reader may find a new id at once, under a number that another type had before."""
        ids = ids if are_distinct else ids[np.sort(np.unique(ids, return_index=True)[1])]
        numbers = self.index.next_numbers(len(ids))
        for rows in self.all_rows:
            rows.extend_to(max(len(self.ids), int(numbers[-1]) + 1))
            rows.reset(numbers, self.widths.types_of(ids))

    def _apply(
        self, records: Int64s, features: Float32s, changes: Changes, is_symmetric: bool
    ) -> Iterator[Arcs]:
        """Work on a record takes many times its memory, so it is done a slice at a time.

        It yields slices of removals, each of which must be made before it goes on.
        """
        size = max(1, RECORDS_IN_A_SLICE * self.pool.cores // self.lists.arc_size)
        removals = None
        if any(self.pool.share(len(records), _RECORDS_SCANNED, remove_any_vertex, records)):
            # Removing vertices first comes to the same, if what they would have undone is skipped.
            places = np.flatnonzero(ops_of(records) == Op.REMOVE_VERTEX)
            yield from self._remove_vertices(records[places, VERTEX], is_symmetric)
            removals = LastRemovals(records, places)
        for first, stop in pairwise(slice_bounds(records, size)):
            some, rows = records[first:stop], features
            if len(features) and stop < len(records):
                rows, features = np.split(features, [self.widths.rows_for(featured_ids(some))])
            if removals:
                lasting = removals.are_outlasted_by(some, first)
                are_set = lasting[ops_of(some) == Op.SET_FEATURES]
                some, rows = some[lasting], self.widths.select(featured_ids(some), rows, are_set)
            yield from self._apply_slice(some, rows, changes, is_symmetric)

    def _apply_slice(
        self, records: Int64s, features: Float32s, changes: Changes, is_symmetric: bool
    ) -> Iterator[Arcs]:
        """None of the records removes a vertex."""
        count = len(records)
        ends, sought = np.empty(2 * count, np.int64), self._sought
        unknown, sets_features = np.empty(2 * count, np.bool_), np.empty(count, np.bool_)
        found = (self.index.table, records, sought, ends, unknown, sets_features)
        self.pool.share(count, RECORDS_AT_ONCE, find_ends, *found)
        if (missing := np.flatnonzero(unknown)).size:
            # A removal gives out no number. With number 0 it finds nothing to remove.
            ids = records[missing >> 1, missing & 1]
            new_ids = ids[are_additions(ops_of(records.take(missing >> 1, axis=0)))]
            known = len(self.index)
            self.add_vertices(new_ids)
            self.sweep.note(len(self.index) - known)
            ends[missing] = self.numbers_of(ids)
        featured = gather(self.pool, ends, 2 * np.flatnonzero(sets_features))
        self.set_features(featured, features)
        yield from self._change_edges(records, ends, changes, is_symmetric)

    def _keep_arcs(self, arcs: Arcs, changes: Changes) -> None:
        """An ordinary window's arcs are few enough to keep without sifting them."""
        unsifted = 2 * ARCS_IN_A_SLICE * self.pool.cores // self.lists.arc_size
        are_many = changes.arc_count + len(arcs.copies) > unsifted
        if changes.arcs is not None and are_many and not self.keeps_arcs:
            sets = (self.hubs.owned_set, *self.cached)
            found = [each.has_many(self.pool, arcs.vertices) for each in sets]
            arcs = arcs.select(np.any(found, axis=0))
        changes.keep_arcs(arcs, unsifted + self.most_arcs_kept)

    def _tell_watchers(self, numbers: Int64s) -> None:
        for watcher in self.watchers:
            watcher(numbers)

    def _change_edges(
        self, records: Int64s, ends: Int64s, changes: Changes, is_symmetric: bool
    ) -> Iterator[Arcs]:
        has_mirrors = self.workers > 1 or len(self.split_ranks) > 0
        placed, introductions = self._placer.place(records, ends, self.vertices, has_mirrors)
        if has_mirrors:
            changes.introduced.append(introductions)
        removals, missed = NO_ARCS, 0
        if placed.matches.any():
            stored = self.lists, self.widths, self.pool
            removals, missed = yield from resolve(placed, *stored, is_symmetric=is_symmetric)
        self.change_arcs(placed.arcs, changes)
        if len(removals.copies):
            self.change_arcs(removals, changes)
        counting = count_missed, placed.are_counted, placed.arcs.copies.reshape(-1, placed.step)
        missed += sum(self.pool.share(len(records), _RECORDS_SCANNED, *counting))
        self.missed_removals += missed

    def _remove_vertices(self, ids: Int64s, is_symmetric: bool) -> Iterator[Arcs]:
        numbers = distinct(self.index.find(ids))
        if not is_symmetric:
            every = np.flatnonzero(self.lists.heads)
            for outbound in self.lists.arcs_in_slices(every, self._only_from(numbers)):
                yield outbound.negated()
        for inbound in self.lists.arcs_in_slices(numbers):
            yield removals_of(inbound, self.pool)
        owned = numbers[self.flags[numbers] & OWNED != 0]
        self.set_features(owned, None)
        self.sweep.note(len(owned))

    def _cut(self, split: Int64s, changes: Changes, is_symmetric: bool) -> None:
        """Leave these owned vertices' edges to the owners of the ends that they now outrank."""
        flags, _, priorities = self.vertices
        for listed in self.lists.arcs_in_slices(split):
            outranked = listed.select(priorities[listed.vertices] > priorities[listed.neighbours])
            is_here = flags[outranked.neighbours] & OWNED != 0
            self.change_arcs(removals_of(outranked.select(~is_here), self.pool), changes)
            if not is_symmetric:
                self.change_arcs(outranked.select(is_here).negated(), changes)
        if not is_symmetric:
            # Edges between two owned vertices stay, as the outranked end lists them. A snapshot has
            # them only there.
            found = self.search_for_arcs_from(split, self.owned())
            staying = found.select(priorities[found.vertices] < priorities[found.neighbours])
            self.change_arcs(staying.reversed(), changes)

    def search_for_arcs_from(self, numbers: Int64s, lists: Int64s) -> Arcs:
        """It reads all these lists, and so does not rely on their being symmetric."""
        return self.lists.arcs(lists, self._only_from(numbers))

    def _only_from(self, numbers: Int64s) -> Filter:
        is_sought = np.zeros(len(self.ids), np.uint8)
        is_sought[numbers] = 1
        return Filter(is_sought, 1, 1)
