"""Patching a hidden layer's pre-activations, in place of folding a list and applying a matrix.

A whole copy keeps each vertex's pre-activation (`graphtide.model.splitting`), and a bound on how
far float64's rounding has taken it from the exact one. A changed row is multiplied by the weights
once, and each neighbour adds that *image*. Changed arcs and a changed own row take one product.

A fold computes the same number but for its own rounding, and then rounds it to a step. So if no
number of a patched row is nearer to the middle of a step than both errors together, the patch has
the fold's very bits. Otherwise the vertex is folded, which also resets its error. So no output
depends on whether, or how often, a vertex was patched. See journal/patched-preactivations.md.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators import scan
from graphtide.dataflow.operators.aggregators.messages import tag_of
from graphtide.dataflow.operators.cache_candidates import nominate
from graphtide.dataflow.operators.scan import Folding, LayerInputs, Scratch
from graphtide.graph.adjacency.arcs import NO_ARCS, Arcs
from graphtide.graph.adjacency.entries import MAX_COPIES, NUMBER_SHIFT, TAG_BITS
from graphtide.graph.columns import Column
from graphtide.graph.number_sets import Members, NumberSet, include, is_member
from graphtide.graph.partition import Partition
from graphtide.graph.records import TAG_MASK
from graphtide.graph.rows import Versions, published_address, write_row
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    LANES,
    Lanes,
    absolute,
    address_of,
    aligned_zeros,
    convert,
    largest_lane,
    load,
    load_at,
    maximum,
    multiply_add,
    prefetch,
    prefetch_row,
    rounded,
    splat,
    store,
)
from graphtide.kernels.threads import PerThread, Work, claims
from graphtide.model.aggregation import Aggregation
from graphtide.model.splitting import SplitUpdate
from graphtide.model.update import GROUP, Group, empty_group, run_update
from graphtide.model.weights import Weights
from graphtide.protocol.arrays import Bools, Float32s, Float64s, Floats, Int64s

IMAGES_SHARE = 1 / 16  # of the pre-activations' memory. With more, nearly every vertex is reached
_LEAST_IMAGES = 1 << 10
_VERTICES_AT_ONCE = 256
_FINISHED_AT_ONCE = 8  # whose rows stay in the first cache
_AHEAD = 3
_UPWARDS = 1 + 2.0**-20  # so that a bound is still one as a float32
_SIZE, _ERROR = 0, 1
_RATIO, _CHANGE, _OWN_CHANGE, _OWN_SIZE = range(4)
_PLACE_MASK = (1 << NUMBER_SHIFT) - 1


class _Kept(NamedTuple):
    split: SplitUpdate
    values: Float64s  # [vertices, width]
    bounds: Float32s  # [vertices, 2]: no input's size is larger, or 0 if none is kept; the error


class _Window(NamedTuple):
    senders: Members  # whose rows have changed
    images: Float64s  # of their differences, by slot of the undo log
    sizes: Float64s  # of those differences
    arcs: Arcs
    order: Int64s  # of the arcs: a vertex, and below it a place


class _Space(NamedTuple):
    """One thread's, besides a `Scratch` for `SplitUpdate.linear`."""

    images: Group
    rest: Group
    finished: Int64s  # the vertices in `rest`
    outputs: Floats
    products: Int64s  # [GROUP]: each member's row of the scratch's outputs, or -1
    arcs: Int64s  # [GROUP, 2]: where its own begin and end in the window's order
    terms: Int64s  # [GROUP + 1]: where its images end among the inbox's rows
    factors: Float64s  # of those
    figures: Float64s  # [GROUP, 4]
    added: Int64s  # [relations]


class Preactivations:
    """Those of one layer. Only a vertex that is folded or patched has one, and no hub."""

    def __init__(
        self, split: SplitUpdate, weights: Weights, graph: Partition, outputs: np.dtype[np.floating]
    ) -> None:
        self._split, self._graph, cores = split, graph, range(graph.pool.cores)
        self._weights, width = weights._replace(update=split.linear), split.linear.output_width
        self._values, self._bounds = Column(np.float64, width), Column(np.float32, 2, blank=0)
        self._images, self._sizes = Column(np.float64, split.images.output_width), Column(float)
        self._senders, order = NumberSet(), graph.adjacency.short_order
        self._scratch = PerThread(
            scan.empty_scratch(self._weights, order, np.dtype(np.float64)) for _ in cores
        )
        self._spaces = PerThread(self._empty_space(outputs) for _ in cores)
        graph.keeps_arcs = True

    @property
    def image_bytes(self) -> int:
        """The most that a window's images may take, beyond what they have taken."""
        return max(0, self._most_images - len(self._images.array)) * self._images.array.strides[0]

    def extend_to(self, count: int) -> None:
        """New ones are written, so that they take their memory now."""
        used, values = len(self._values.array), self._values
        for by_vertex in (values, self._bounds, self._senders):
            by_vertex.extend_to(count)
        new = values.array[used:]
        self._graph.pool.map(len(new), 1 << 13, lambda some: new[some].fill(0))

    def forget(self, vertices: Int64s | slice) -> None:
        """Their rows are computed in another way, or their numbers are free."""
        self._bounds.array[vertices, _SIZE] = 0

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
        """Once in a window, given all its arcs, and in order all vertices that it reaches.

        Returns how many it has patched, and those that must be folded.
        """
        pool, count = self._graph.pool, int(inputs.versions.cursors[0, 0])
        self._images.extend_to(count)
        self._sizes.extend_to(count)
        joined = Arcs.join(
            NO_ARCS, *(each._replace(attributes=NO_ARCS.attributes) for each in arcs)
        )
        order = np.sort(joined.vertices << NUMBER_SHIFT | np.arange(len(joined.vertices)))
        window = _Window(
            self._senders.members, self._images.array, self._sizes.array, joined, order
        )
        given, are_left = self._given(inputs, folding), np.zeros(len(vertices), np.bool_)
        pool.share(count, GROUP, _find_images, *given, window)
        arguments = (*given, self._scratch, vertices, outputs, window, are_left)
        patched = sum(pool.share(len(vertices), _VERTICES_AT_ONCE, _patch, *arguments))
        self._senders.numbers(pool, clear=True)
        return patched, vertices.compress(are_left)

    def fold(
        self, inputs: LayerInputs, folding: Folding, vertices: Int64s, outputs: Versions
    ) -> list[tuple[int, int]]:
        """As `scan.recompute`, and keep their pre-activations."""
        arguments = (*self._given(inputs, folding), self._scratch, vertices, outputs)
        return self._graph.pool.share(len(vertices), GROUP, _fold, *arguments)

    @property
    def _most_images(self) -> int:
        room = IMAGES_SHARE * self._values.array.size / self._split.images.output_width
        return max(_LEAST_IMAGES, int(room))

    def _given(
        self, inputs: LayerInputs, folding: Folding
    ) -> tuple[LayerInputs, Folding, _Kept, PerThread]:
        kept = _Kept(self._split, self._values.array, self._bounds.array)
        return inputs._replace(weights=self._weights), folding, kept, self._spaces

    def _empty_space(self, outputs: np.dtype[np.floating]) -> _Space:
        split = self._split
        return _Space(
            empty_group(split.images),
            empty_group(split.rest),
            np.zeros(_FINISHED_AT_ONCE, np.int64),
            aligned_zeros((_FINISHED_AT_ONCE, split.rest.output_width), outputs),
            np.zeros(GROUP, np.int64),
            np.zeros((GROUP, 2), np.int64),
            np.zeros(GROUP + 1, np.int64),
            np.zeros(len(self._scratch[0].inbox.rows)),
            np.zeros((GROUP, 4)),
            np.zeros(self._weights.aggregation.relations, np.int64),
        )


@inline
def _own(aggregation: Aggregation, row: int, column: int) -> Lanes:
    return convert(load_at(row, column, aggregation.identity), np.float64)


@inline
def _summand(aggregation: Aggregation, row: int, column: int) -> Lanes:
    """Exactly what a sum takes of some columns of the row at an address."""
    scale = aggregation.scales[0]
    return rounded(_own(aggregation, row, column) * splat(scale)) * splat(1 / scale)


@inline
def _least_size(aggregation: Aggregation) -> float:
    """A sum's lower limbs may be rounded as numbers of this size are."""
    return max(1.0, 1 / aggregation.top_scale)


@kernel
def _find_images(
    work: Work, inputs: LayerInputs, folding: Folding, kept: _Kept, space: _Space, window: _Window
) -> None:
    (weights, _, versions), group = inputs, space.images
    for slots in claims(work):
        for slot in slots:
            prefetch_row(versions.rows, versions.changed[slot])
        for i, slot in enumerate(slots):
            sender, largest = versions.changed[slot], splat(0.0)
            old, new = published_address(versions, sender), address_of(versions.rows, sender)
            for column in range(0, kept.split.images.input_width, LANES):
                after = _summand(weights.aggregation, new, column)
                change = after - _summand(weights.aggregation, old, column)
                store(group.staged, i, column, change)
                largest = maximum(absolute(change), largest)
            window.sizes[slot] = largest_lane(largest)
            group.types[i] = scan.type_at(weights, folding.ids, sender)
            include(window.senders, sender)
        run_update(kept.split.images, group, len(slots), window.images[slots.start :])


@inline
def _stage_rounded(
    split: SplitUpdate, space: _Space, into: int, column: int, value: Lanes
) -> Lanes:
    """As the whole update does it. Returns by how many steps it was rounded."""
    steps = value * splat(1 / split.step)
    bias = load(split.biases, space.rest.types[into], column)
    store(space.rest.staged, into, column, multiply_add(rounded(steps), splat(split.step), bias))
    return absolute(steps - rounded(steps))


@kernel
def _finish(
    inputs: LayerInputs, kept: _Kept, space: _Space, count: int, thread: int, outputs: Versions
) -> None:
    """The rest of the update, for the first so many that have been staged."""
    rest = kept.split.rest
    for i in range(count):
        own = address_of(inputs.versions.rows, space.finished[i])
        for column in range(0, rest.input_width, LANES):
            lanes = _own(inputs.weights.aggregation, own, column)
            store(space.rest.staged, i, rest.own_column + column, lanes)
    run_update(rest, space.rest, count, space.outputs)
    for i in range(count):
        write_row(outputs, thread, space.finished[i], space.outputs, i)


@inline
def _prefetch_vertex(inputs: LayerInputs, kept: _Kept, outputs: Versions, vertex: int) -> None:
    prefetch_row(kept.values, vertex)
    prefetch_row(outputs.rows, vertex)
    prefetch(outputs.slots, vertex)
    if kept.split.rest.input_width:
        prefetch_row(inputs.versions.rows, vertex)


@kernel
def _fold(
    work: Work,
    inputs: LayerInputs,
    folding: Folding,
    kept: _Kept,
    space: _Space,
    scratch: Scratch,
    vertices: Int64s,
    outputs: Versions,
) -> tuple[int, int]:
    """It nominates only those that patches will not serve."""
    split, aggregation, computed, scanned = kept.split, inputs.weights.aggregation, 0, 0
    width, staged = split.linear.output_width, scratch.group.staged
    for some in claims(work):
        count = scan.choose_group(inputs.weights, folding, vertices, some, scratch)[0]
        scan.compute_group(inputs, count, scratch, False)
        filled = nominated = 0
        for member in range(count):
            _prefetch_vertex(inputs, kept, outputs, scratch.vertices[min(member + 1, count - 1)])
            vertex, largest = scratch.vertices[member], splat(_least_size(aggregation))
            space.finished[filled], space.rest.types[filled] = vertex, scratch.group.types[member]
            for column in range(0, split.linear.own_column + split.linear.input_width, LANES):
                largest = maximum(absolute(load(staged, member, column)), largest)
            for column in range(0, width, LANES):
                value = load(scratch.outputs, member, column)
                store(kept.values, vertex, column, value)
                _stage_rounded(split, space, filled, column, value)
            size = largest_lane(largest) * _UPWARDS
            is_of_use = 8 * width * split.map_error * size < split.step
            kept.bounds[vertex, _SIZE] = size if is_of_use else 0
            kept.bounds[vertex, _ERROR] = split.map_error * size
            scratch.vertices[nominated] = vertex
            nominated += aggregation.relations > 1 or not is_of_use
            filled += 1
            if filled == _FINISHED_AT_ONCE or member == count - 1:
                _finish(inputs, kept, space, filled, work.thread, outputs)
                filled = 0
        nominate(folding.nominees, inputs.lists, scratch.vertices[:nominated], folding.edition)
        computed += count
        scanned += scratch.ends[count * aggregation.relations]
    return computed, scanned


@inline
def _find_arcs(window: _Window, first: int, vertex: int) -> int:
    """The first of the vertex's, or of a later one's, from the `first` on."""
    order, key, step = window.order, vertex << NUMBER_SHIFT, 1
    while first + step <= len(order) and order[np.uint64(first + step - 1)] < key:
        first, step = first + step, 2 * step
    while step > 1:
        step >>= 1
        first += step * (first + step <= len(order) and order[np.uint64(first + step - 1)] < key)
    return first


@inline
def _list_images(
    inputs: LayerInputs, kept: _Kept, space: _Space, scratch: Scratch, window: _Window, count: int
) -> None:
    """Of the members' changed neighbours, as addresses in the inbox. Adds up their sizes."""
    entries, relations, found = scratch.inbox.entries, inputs.weights.aggregation.relations, 0
    for member in range(count):
        for span in range(member * relations, (member + 1) * relations):
            first = found
            for i in range(scratch.ends[span], scratch.ends[span + 1]):
                entry = entries[np.uint64(found)] = entries[np.uint64(i)]
                found += is_member(window.senders, entry >> NUMBER_SHIFT)
            for i in range(first, found):
                prefetch(inputs.versions.slots, entries[i] >> NUMBER_SHIFT)
                space.factors[i] = (entries[i] & MAX_COPIES) / scratch.copies[span]
        space.terms[member + 1] = found
    for member in range(count):
        change = 0.0
        for i in range(space.terms[member], space.terms[member + 1]):
            slot = inputs.versions.slots[np.uint64(entries[i] >> NUMBER_SHIFT)] - 1
            column = kept.split.image_of[tag_of(entries[i])]
            scratch.inbox.rows[i] = address_of(window.images, slot) + 8 * column
            change += space.factors[i] * window.sizes[slot]
        space.figures[member, _CHANGE] = change


@inline
def _stage_change(
    inputs: LayerInputs, space: _Space, scratch: Scratch, window: _Window, member: int, into: int
) -> bool:
    """What the member's arcs and own row add to the inputs of the linear map, if that is linear.

    Where n messages have become n', the old mean counts n / n' times. So does the old own row in
    the old pre-activation, which the new own row must make up for.
    """
    ((aggregation, linear, _), _, versions), staged = inputs, scratch.group.staged
    counts, figures = scratch.copies[member * aggregation.relations :], space.figures[member]
    space.added[:] = 0
    for column in range(0, linear.own_column, LANES):
        store(staged, into, column, splat(0.0))
    for at in range(space.arcs[member, 0], space.arcs[member, 1]):
        place = window.order[at] & _PLACE_MASK
        key, copies = window.arcs.keys[place], window.arcs.copies[place]
        relation = aggregation.relation_of[key & TAG_MASK] if copies else -1
        if relation >= 0:
            space.added[relation] += copies
            row = published_address(versions, key >> TAG_BITS)
            row += aggregation.offset_of[key & TAG_MASK]
            factor, largest = copies / max(1, counts[relation]), splat(0.0)
            for column in range(0, aggregation.width, LANES):
                term, cell = (
                    _summand(aggregation, row, column),
                    relation * aggregation.width + column,
                )
                store(
                    staged, into, cell, multiply_add(term, splat(factor), load(staged, into, cell))
                )
                largest = maximum(absolute(term), largest)
            figures[_CHANGE] += abs(factor) * largest_lane(largest)
    for relation in range(aggregation.relations if aggregation.relations > 1 else 0):
        if space.added[relation]:
            return False
    ratio, vertex = max(1, counts[0] - space.added[0]) / max(1, counts[0]), scratch.vertices[member]
    old, new = published_address(versions, vertex), address_of(versions.rows, vertex)
    largest = of_change = splat(0.0)
    for column in range(0, linear.input_width, LANES):
        own = _own(aggregation, new, column)
        change = multiply_add(_own(aggregation, old, column), splat(-ratio), own)
        store(staged, into, linear.own_column + column, change)
        largest, of_change = maximum(absolute(own), largest), maximum(absolute(change), of_change)
    figures[_RATIO], figures[_OWN_CHANGE] = ratio, largest_lane(of_change)
    figures[_OWN_SIZE] = largest_lane(largest)
    return True


@inline
def _prefetch_change(
    versions: Versions, space: _Space, scratch: Scratch, window: _Window, member: int
) -> None:
    if space.products[member] >= 0:
        prefetch_row(versions.rows, scratch.vertices[member])
    for at in range(space.arcs[member, 0], space.arcs[member, 1]):
        sender = window.arcs.keys[window.order[at] & _PLACE_MASK] >> TAG_BITS
        prefetch(versions.slots, sender)
        prefetch_row(versions.rows, sender)


@kernel
def _multiply_changes(
    inputs: LayerInputs, kept: _Kept, space: _Space, scratch: Scratch, window: _Window, count: int
) -> None:
    """For the members whose arcs or own rows have changed, into the scratch's outputs."""
    at = products = 0
    for member in range(count):
        vertex = scratch.vertices[member]
        space.arcs[member, 0] = first = _find_arcs(window, at, vertex)
        space.arcs[member, 1] = at = _find_arcs(window, first, vertex + 1)
        space.products[member] = 0 if at > first or is_member(window.senders, vertex) else -1
        space.figures[member, _RATIO], space.figures[member, _OWN_CHANGE] = 1.0, 0.0
        space.figures[member, _OWN_SIZE] = 0.0
        _prefetch_change(inputs.versions, space, scratch, window, member)
    for member in range(count):
        if space.products[member] >= 0 and kept.bounds[scratch.vertices[member], _SIZE]:
            space.products[member] = products
            scratch.group.types[products] = scratch.group.types[member]
            if _stage_change(inputs, space, scratch, window, member, products):
                products += 1
            else:
                kept.bounds[scratch.vertices[member], _SIZE] = 0
    run_update(kept.split.linear, scratch.group, products, scratch.outputs)


@inline
def _patch_one(
    aggregation: Aggregation, kept: _Kept, space: _Space, scratch: Scratch, member: int, into: int
) -> bool:
    """And stage it. Says whether it is sure to have been rounded as a fold would round it."""
    split, vertex, product = kept.split, scratch.vertices[member], space.products[member]
    terms, figures = range(space.terms[member], space.terms[member + 1]), space.figures[member]
    ratio, farthest = figures[_RATIO], splat(0.0)
    for column in range(0, split.linear.output_width, LANES):
        value = load(kept.values, vertex, column)
        if product >= 0:
            value = multiply_add(value, splat(ratio), load(scratch.outputs, product, column))
        for i in terms:
            image = load_at(scratch.inbox.rows[np.uint64(i)], column, 0.0)
            value = multiply_add(image, splat(space.factors[np.uint64(i)]), value)
        store(kept.values, vertex, column, value)
        farthest = maximum(_stage_rounded(split, space, into, column, value), farthest)
    # Whatever was added went through the map once. Each term rounds sums of at most `extent`.
    size, added = 1.0 * kept.bounds[vertex, _SIZE], figures[_CHANGE] + figures[_OWN_CHANGE]
    extent, count = ratio * size + added, len(terms) + space.arcs[member, 1] - space.arcs[member, 0]
    error = ratio * kept.bounds[vertex, _ERROR] + split.map_error * added
    error = (error + split.sum_error * (2 * count + 4) * extent) * _UPWARDS
    size = max(ratio * size + figures[_CHANGE], figures[_OWN_SIZE], _least_size(aggregation))
    kept.bounds[vertex, _SIZE], kept.bounds[vertex, _ERROR] = size * _UPWARDS, error
    return largest_lane(farthest) + (error + split.map_error * size) / split.step < 0.5  # type: ignore[no-any-return]


@kernel
def _patch(
    work: Work,
    inputs: LayerInputs,
    folding: Folding,
    kept: _Kept,
    space: _Space,
    scratch: Scratch,
    vertices: Int64s,
    outputs: Versions,
    window: _Window,
    are_left: Bools,
) -> int:
    """Returns how many it has patched. It flags those that must be folded."""
    weights, patched = inputs.weights, 0
    for some in claims(work):
        stop = some.start
        while stop < some.stop:
            place = stop
            count, stop = scan.choose_group(
                weights, folding, vertices, range(stop, some.stop), scratch
            )
            for vertex in scratch.vertices[:count]:
                prefetch(kept.bounds, 2 * vertex)
            scan.collect_lists(weights.aggregation, inputs.lists, count, scratch)
            _list_images(inputs, kept, space, scratch, window, count)
            _multiply_changes(inputs, kept, space, scratch, window, count)
            filled = 0
            for member in range(-_AHEAD, count):
                if member + _AHEAD < count:
                    _prefetch_vertex(inputs, kept, outputs, scratch.vertices[member + _AHEAD])
                if member < 0:
                    continue
                vertex = space.finished[filled] = scratch.vertices[member]
                space.rest.types[filled] = scan.type_at(weights, folding.ids, vertex)
                while vertices[place] != vertex:
                    place += 1
                is_patched = kept.bounds[vertex, _SIZE] > 0 and _patch_one(
                    weights.aggregation, kept, space, scratch, member, filled
                )
                are_left[place], filled = not is_patched, filled + is_patched
                if filled == _FINISHED_AT_ONCE or member == count - 1:
                    _finish(inputs, kept, space, filled, work.thread, outputs)
                    patched, filled = patched + filled, 0
    return patched
