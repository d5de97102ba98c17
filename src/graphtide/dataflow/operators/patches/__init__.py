"""Patching what a whole copy keeps for each vertex of a hidden layer, in place of folding its list.

That is the `preactivations` if the layer's update can be split at those, and else the exact `sums`.
A patch has the bits of a fold, or else it is given up and the vertex is folded. So no output
depends on whether, or how often, a vertex was patched. See journal/patching-hidden-layers.md.

A vertex's state is that of its published list and rows, or is marked as not kept. So whatever
computes its output in another way must `forget` it. Hubs and cached vertices keep none.
When memory is short, nor do those with the highest numbers.
"""

import numpy as np

from graphtide.dataflow.operators import scan
from graphtide.dataflow.operators.aggregators import TotalsTable
from graphtide.dataflow.operators.aggregators.messages import (
    prefetch_rows,
    prefetch_wide,
    touch_row,
)
from graphtide.dataflow.operators.cache_candidates import nominate
from graphtide.dataflow.operators.patches import preactivations, sums
from graphtide.dataflow.operators.patches.changes import (
    IMAGES_AHEAD,
    SIZE,
    Kept,
    Space,
    WindowDiff,
    list_changes,
)
from graphtide.dataflow.operators.scan import Folding, LayerInputs, Scratch
from graphtide.graph.adjacency.arcs import NO_ARCS, Arcs
from graphtide.graph.adjacency.entries import NUMBER_SHIFT
from graphtide.graph.columns import Column
from graphtide.graph.number_sets import NumberSet, include
from graphtide.graph.partition import Partition
from graphtide.graph.rows import Versions, published_address, write_wide_rows
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import address_of, aligned_zeros
from graphtide.kernels.threads import PerThread, Work, claims
from graphtide.model.splitting import Patching, SplitUpdate
from graphtide.model.update import GROUP, empty_group, run_update
from graphtide.model.weights import Weights
from graphtide.protocol.arrays import Bools, Int64s

IMAGES_SHARE = 1 / 16  # of the state's memory. With more, nearly every vertex is reached
_LEAST_IMAGES = 1 << 10
_VERTICES_AT_ONCE = 256
_FINISHED_AT_ONCE = 12  # whose rows stay in the first cache
_AHEAD = 2
_GROWTH_BYTES = 16 << 20  # for each core, in one window


class Patches:
    """One layer's."""

    def __init__(
        self, patching: Patching, weights: Weights, graph: Partition, outputs: np.dtype[np.floating]
    ) -> None:
        self._split = split = patching.split
        self._graph, self._rest = graph, split.rest if split else weights.update
        self._weights = weights._replace(update=split.linear) if split else weights
        self._values, self._bounds = Column(float, patching.width), Column(np.float32, 2, blank=0)
        self._images = Column(float, split.images.output_width if split else weights.sent_width)
        self._sizes, self._senders, aggregation = Column(float), NumberSet(), weights.aggregation
        self._image_of = split.image_of if split else aggregation.offset_of
        if not split:
            self._image_of = self._image_of // np.int32(aggregation.row_type.itemsize)
        order, cores = graph.adjacency.short_order, range(graph.pool.cores)
        self._scratch = PerThread(
            scan.empty_scratch(self._weights, order, np.dtype(np.float64)) for _ in cores
        )
        self._spaces = PerThread(self._empty_space(outputs) for _ in cores)
        self.fraction, self.vertex_bytes, graph.keeps_arcs = 1.0, 8 * patching.width, True

    @property
    def image_bytes(self) -> int:
        """The most that a window's images may take, beyond what they have taken."""
        count, width = self._images.array.shape
        return int(max(0, self._most_images - count) * 8 * width)

    @property
    def kept_count(self) -> int:
        """Only vertices with lower numbers have room for a state. Any thread may ask."""
        return len(self._values.array)

    @property
    def full_bytes(self) -> int:
        """Of the state, if every vertex had room. Likewise."""
        return len(self._graph.ids) * self.vertex_bytes

    def allow(self, fraction: float) -> None:
        """Between windows: room for so many of the vertices, from now on."""
        self.fraction, count = fraction, int(fraction * len(self._graph.ids))
        if count < self.kept_count:
            self.forget(slice(count, self.kept_count))
            self._values.shorten_to(count)

    def extend(self, *, is_gradual: bool) -> None:
        """New room is written, so that it takes its memory now."""
        count, used = len(self._graph.ids), self.kept_count
        self._bounds.extend_to(count)
        self._senders.extend_to(count)
        most = used + _GROWTH_BYTES * self._graph.pool.cores // self.vertex_bytes
        self._values.extend_to(min(int(self.fraction * count), most if is_gradual else count))
        new = self._values.array[used:]
        self._graph.pool.map(len(new), 1 << 13, lambda some: new[some].fill(0))

    def forget(self, vertices: Int64s | slice) -> None:
        """Their rows are computed in another way, or their numbers are free."""
        self._bounds.array[vertices, SIZE] = 0

    def can_follow(self, inputs: LayerInputs) -> bool:
        """Whether few enough rows have changed."""
        return bool(inputs.versions.cursors[0, 0] <= self._most_images)

    def patch(
        self,
        inputs: LayerInputs,
        folding: Folding,
        arcs: list[Arcs],
        vertices: Int64s,
        outputs: Versions,
    ) -> tuple[int, Int64s]:
        """Once in a window, given all its arcs, and in order at least all vertices that it reaches.

        Returns how many it has patched, and those that must be folded.
        """
        pool, count = self._graph.pool, int(inputs.versions.cursors[0, 0])
        self._images.extend_to(count)
        self._sizes.extend_to(count)
        every = Arcs.join(NO_ARCS, *(each._replace(attributes=NO_ARCS.attributes) for each in arcs))
        order = np.sort(every.vertices << NUMBER_SHIFT | np.arange(len(every.vertices)))
        images = self._images.array, self._image_of, self._sizes.array
        window = WindowDiff(self._senders.members, *images, np.inf, every, order)
        given, are_left = self._given(inputs, folding), np.zeros(len(vertices), np.bool_)
        pool.share(count, GROUP, _find_images, *given, window)
        if not self._split:
            window = window._replace(largest_size=float(window.sizes[:count].max(initial=0)))
        arguments = (*given, self._scratch, vertices, outputs, window, are_left)
        patched = sum(pool.share(len(vertices), _VERTICES_AT_ONCE, _patch, *arguments))
        self._senders.numbers(pool, clear=True)
        return patched, vertices.compress(are_left)

    def fold(
        self, inputs: LayerInputs, folding: Folding, vertices: Int64s, outputs: Versions
    ) -> list[tuple[int, int]]:
        """As `scan.recompute`, and keep their state. All must have room."""
        arguments = (*self._given(inputs, folding), self._scratch, vertices, outputs)
        return self._graph.pool.share(len(vertices), GROUP, _fold, *arguments)

    @property
    def _most_images(self) -> int:
        room = IMAGES_SHARE * self._values.array.size / self._images.array.shape[1]
        return max(_LEAST_IMAGES, int(room))

    def _given(self, inputs: LayerInputs, folding: Folding) -> tuple[object, ...]:
        kept = Kept(self._values.array, self._bounds.array, self._rest)
        return self._split, inputs._replace(weights=self._weights), folding, kept, self._spaces

    def _empty_space(self, outputs: np.dtype[np.floating]) -> Space:
        aggregation = self._weights.aggregation
        one_limb = aggregation._replace(limbs=1, scales=aggregation.scales[:1])
        return Space(
            empty_group(self._split.images if self._split else self._rest),
            empty_group(self._rest),
            np.zeros(_FINISHED_AT_ONCE, np.int64),
            aligned_zeros((_FINISHED_AT_ONCE, self._rest.output_width), outputs),
            np.zeros((GROUP, 2), np.int64),
            np.zeros(GROUP * aggregation.relations),
            np.zeros(GROUP, np.int64),
            np.zeros(GROUP, np.int64),
            np.zeros((GROUP, 4)),
            TotalsTable(one_limb, 1).totals,
            one_limb,
        )


@kernel
def _find_images(
    work: Work,
    split: SplitUpdate | None,
    inputs: LayerInputs,
    folding: Folding,
    kept: Kept,
    space: Space,
    window: WindowDiff,
) -> None:
    (aggregation, _, width), _, versions = inputs
    for slots in claims(work):
        for slot in slots:
            prefetch_wide(versions.rows, versions.changed[slot])
        for i, slot in enumerate(slots):
            sender = versions.changed[slot]
            rows = (
                aggregation,
                published_address(versions, sender),
                address_of(versions.rows, sender),
            )
            if split is None:
                size = sums.write_image(*rows, address_of(window.images, slot), width)
            else:
                staged = address_of(space.images.staged, i)
                size = preactivations.write_change(*rows, staged, split.images.input_width)
            window.sizes[slot] = size
            space.images.types[i] = scan.type_at(inputs.weights, folding.ids, sender)
            include(window.senders, sender)
        if split is not None:
            run_update(split.images, space.images, len(slots), window.images[slots.start :])


@kernel
def _finish(
    inputs: LayerInputs, kept: Kept, space: Space, count: int, thread: int, outputs: Versions
) -> None:
    """The rest of the update, for the first so many that have been staged."""
    for i in range(count):
        own = address_of(inputs.versions.rows, space.finished[i])
        scan.stage_own(inputs.weights.aggregation, kept.rest, own, space.rest.staged, i)
    run_update(kept.rest, space.rest, count, space.outputs)
    write_wide_rows(outputs, thread, space.finished[:count], space.outputs)


@inline
def _touch_vertex(inputs: LayerInputs, kept: Kept, outputs: Versions, vertex: int) -> None:
    prefetch_wide(kept.bounds, vertex)
    prefetch_wide(outputs.slots, vertex)
    touch_row(kept.values, vertex)
    touch_row(outputs.rows, vertex)
    if kept.rest.read_width:
        touch_row(inputs.versions.rows, vertex)


@inline
def _prefetch_rest(inputs: LayerInputs, kept: Kept, outputs: Versions, vertex: int) -> None:
    """What `_finish` needs."""
    prefetch_wide(outputs.rows, vertex)
    if kept.rest.read_width:
        prefetch_wide(inputs.versions.rows, vertex)


@kernel
def _fold(
    work: Work,
    split: SplitUpdate | None,
    inputs: LayerInputs,
    folding: Folding,
    kept: Kept,
    space: Space,
    scratch: Scratch,
    vertices: Int64s,
    outputs: Versions,
) -> tuple[int, int]:
    """It nominates only those that patches will not serve."""
    aggregation, computed, scanned = inputs.weights.aggregation, 0, 0
    for some in claims(work):
        count = scan.choose_group(inputs.weights, folding, vertices, some, scratch)[0]
        if split is None:
            scan.collect_lists(aggregation, inputs.lists, count, scratch)
            span = scan.entries_of(aggregation, scratch, range(count))
            scan.locate(aggregation, inputs.versions.rows, scratch, span)
            scan.prefetch_first(aggregation, scratch, span)
        else:
            scan.compute_group(inputs, count, scratch, False)
        for vertex in scratch.vertices[:count]:
            _touch_vertex(inputs, kept, outputs, vertex)
        filled = nominated = 0
        for member in range(count):
            later = scratch.vertices[min(member + 1, count - 1)]
            prefetch_wide(kept.values, later)
            _prefetch_rest(inputs, kept, outputs, later)
            vertex = space.finished[filled] = scratch.vertices[member]
            space.rest.types[filled] = scratch.group.types[member]
            if split is None:
                sums.fold_one(aggregation, kept, space, scratch, member, filled)
            else:
                preactivations.keep_one(split, aggregation, kept, space, scratch, member, filled)
            scratch.vertices[nominated], filled = vertex, filled + 1
            nominated += kept.bounds[vertex, SIZE] == 0
            if filled == _FINISHED_AT_ONCE or member == count - 1:
                _finish(inputs, kept, space, filled, work.thread, outputs)
                filled = 0
        nominate(folding.nominees, inputs.lists, scratch.vertices[:nominated], folding.edition)
        computed += count
        scanned += scratch.ends[count * aggregation.relations]
    return computed, scanned


@kernel
def _patch(
    work: Work,
    split: SplitUpdate | None,
    inputs: LayerInputs,
    folding: Folding,
    kept: Kept,
    space: Space,
    scratch: Scratch,
    vertices: Int64s,
    outputs: Versions,
    window: WindowDiff,
    are_left: Bools,
) -> int:
    """Returns how many it has patched. It flags those that must be folded."""
    weights, aggregation, patched, filled = inputs.weights, inputs.weights.aggregation, 0, 0
    image_bytes = 8 * kept.values.shape[1] // aggregation.relations
    for some in claims(work):
        stop = some.start
        while stop < some.stop:
            place, places = stop, range(stop, some.stop)
            count, stop = scan.choose_group(weights, folding, vertices, places, scratch)
            reached = list_changes(inputs, window, space, scratch, count)
            for member in space.reached[:reached]:
                _touch_vertex(inputs, kept, outputs, scratch.vertices[member])
            prefetch_rows(scratch.inbox, range(IMAGES_AHEAD), image_bytes)
            if split is not None:
                given = inputs, kept, window, space, scratch
                preactivations.multiply_changes(split.changes, *given, count)
            for i in range(-_AHEAD, reached):
                if i + _AHEAD < reached:
                    prefetch_wide(kept.values, scratch.vertices[space.reached[i + _AHEAD]])
                if i < 0:
                    continue
                member = space.reached[i]
                vertex = space.finished[filled] = scratch.vertices[member]
                space.rest.types[filled] = scan.type_at(weights, folding.ids, vertex)
                while vertices[place] != vertex:
                    place += 1
                which = space, scratch, member, filled
                if kept.bounds[vertex, SIZE] == 0:
                    is_patched = False
                elif split is None:
                    is_patched = sums.patch_one(inputs, kept, window, *which)
                else:
                    is_patched = preactivations.patch_one(split, aggregation, kept, *which)
                _prefetch_rest(inputs, kept, outputs, vertex)
                are_left[place], filled = not is_patched, filled + is_patched
                if filled == _FINISHED_AT_ONCE:
                    _finish(inputs, kept, space, filled, work.thread, outputs)
                    patched, filled = patched + filled, 0
    _finish(inputs, kept, space, filled, work.thread, outputs)
    return patched + filled
