"""Keeping each vertex's pre-activation (`graphtide.model.splitting`). Patches spare products too.

An image is a row's change times the weights. Changed arcs and a changed own row take one product.
With each vertex goes a bound on how far float64's rounding has taken it from the exact numbers.

A fold computes the same numbers but for its own rounding, and then rounds them to a step. So if
none of a patched row is nearer to the middle of a step than both errors together, the patch has
the fold's very bits. Otherwise the vertex is folded, which also resets its error.
"""

import numpy as np

from graphtide.dataflow.operators.aggregators.messages import prefetch_wide, touch_row
from graphtide.dataflow.operators.patches.changes import (
    ERROR,
    SIZE,
    Kept,
    Space,
    WindowDiff,
    changed_arc,
    has_own_changes,
    image_at,
    lanes_at,
    units_at,
)
from graphtide.dataflow.operators.scan import LayerInputs, Scratch
from graphtide.graph.adjacency.entries import MAX_COPIES
from graphtide.graph.number_sets import is_member
from graphtide.graph.rows import published_address
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    LANES,
    Lanes,
    absolute,
    address_of,
    largest_lane,
    load,
    maximum,
    multiply_add,
    rounded,
    splat,
    store,
    store_at,
)
from graphtide.model.aggregation import Aggregation
from graphtide.model.splitting import SplitUpdate
from graphtide.model.update import UpdateProgram, run_update

_UPWARDS = 1 + 2.0**-20  # so that a bound is still one as a float32
_OWN_ROWS_AHEAD = 6
_RATIO, _ARCS_CHANGE, _OWN_CHANGE, _OWN_SIZE = range(4)  # columns of `Space.figures`


@inline
def _least_size(aggregation: Aggregation) -> float:
    """A sum's lower limbs may be rounded as numbers of this size are."""
    return max(1.0, 1 / aggregation.top_scale)


@inline
def write_change(aggregation: Aggregation, old: int, new: int, staged: int, width: int) -> float:
    """For `SplitUpdate.images`, given the addresses. Returns its size."""
    largest, unit = splat(0.0), splat(1 / aggregation.scales[0])
    for column in range(0, width, LANES):
        change = (units_at(aggregation, new, column) - units_at(aggregation, old, column)) * unit
        store_at(staged, column, change)
        largest = maximum(absolute(change), largest)
    return largest_lane(largest)  # type: ignore[no-any-return]


@inline
def _stage(split: SplitUpdate, space: Space, into: int, column: int, value: Lanes) -> Lanes:
    """Rounded as the whole update rounds it. Returns by how many steps."""
    steps = value * splat(1 / split.step)
    bias = load(split.biases, space.rest.types[into], column)
    store(space.rest.staged, into, column, multiply_add(rounded(steps), splat(split.step), bias))
    return absolute(steps - rounded(steps))


@inline
def keep_one(
    split: SplitUpdate,
    aggregation: Aggregation,
    kept: Kept,
    space: Space,
    scratch: Scratch,
    member: int,
    into: int,
) -> None:
    """What a fold has left in the scratch, unless most patches would be in doubt. And stage it."""
    vertex, largest = scratch.vertices[member], splat(_least_size(aggregation))
    for column in range(0, split.linear.own_column + split.linear.input_width, LANES):
        largest = maximum(absolute(load(scratch.group.staged, member, column)), largest)
    for column in range(0, split.linear.output_width, LANES):
        value = load(scratch.outputs, member, column)
        store(kept.values, vertex, column, value)
        _stage(split, space, into, column, value)
    size = largest_lane(largest) * _UPWARDS
    is_of_use = 8 * split.linear.output_width * split.map_error * size < split.step
    kept.bounds[vertex, SIZE] = size if is_of_use else 0
    kept.bounds[vertex, ERROR] = split.map_error * size


@inline
def _stage_change(
    inputs: LayerInputs, window: WindowDiff, space: Space, scratch: Scratch, member: int, into: int
) -> None:
    """What the member's arcs and own row add to the inputs of the linear map.

    Where n messages have become n', the old mean counts n / n' times. So does the old own row in
    the old pre-activation, which the new own row must make up for.
    """
    ((aggregation, linear, _), _, versions), staged = inputs, scratch.group.staged
    count, figures = scratch.copies[member], space.figures[member]
    before, share = count, 1 / (max(1, count) * aggregation.scales[0])
    for column in range(0, aggregation.width, LANES):
        store(staged, into, column, splat(0.0))
    for at in range(space.arcs[member, 0], space.arcs[member, 1]):
        relation, copies, row = changed_arc(inputs, window, at)
        if relation >= 0:
            before, factor, largest = before - copies, splat(copies * share), splat(0.0)
            for column in range(0, aggregation.width, LANES):
                term = units_at(aggregation, row, column) * factor
                store(staged, into, column, load(staged, into, column) + term)
                largest = maximum(absolute(term), largest)
            figures[_ARCS_CHANGE] += largest_lane(largest)
    ratio, vertex = max(1, before) / max(1, count), scratch.vertices[member]
    figures[_RATIO] = ratio
    if ratio == 1 and not is_member(window.senders, vertex):
        scratch.group.types[into] += len(linear.routines)
        return
    old, new = published_address(versions, vertex), address_of(versions.rows, vertex)
    largest = of_change = splat(0.0)
    for column in range(0, linear.input_width, LANES):
        own = lanes_at(aggregation, new, column)
        change = multiply_add(lanes_at(aggregation, old, column), splat(-ratio), own)
        store(staged, into, linear.own_column + column, change)
        largest, of_change = maximum(absolute(own), largest), maximum(absolute(change), of_change)
    figures[_OWN_CHANGE], figures[_OWN_SIZE] = largest_lane(of_change), largest_lane(largest)


@kernel
def multiply_changes(
    changes: UpdateProgram,
    inputs: LayerInputs,
    kept: Kept,
    window: WindowDiff,
    space: Space,
    scratch: Scratch,
    count: int,
) -> None:
    """For the members whose arcs or own rows have changed, into the scratch's outputs."""
    products = 0
    for member, vertex in enumerate(scratch.vertices[:count]):
        space.figures[member], space.products[member] = 0.0, -1
        if has_own_changes(window, space, member, vertex):
            space.products[member] = added = 0
            for at in range(space.arcs[member, 0], space.arcs[member, 1]):
                added += changed_arc(inputs, window, at)[1]
            if added or is_member(window.senders, vertex):
                prefetch_wide(inputs.versions.slots, vertex)
                touch_row(inputs.versions.rows, vertex)
                space.products[member] = 1
    for member, vertex in enumerate(scratch.vertices[:count]):
        later = min(member + _OWN_ROWS_AHEAD, count - 1)
        if space.products[later] > 0:
            prefetch_wide(inputs.versions.rows, scratch.vertices[later])
        if space.products[member] >= 0 and kept.bounds[vertex, SIZE]:
            space.products[member] = products
            scratch.group.types[products] = scratch.group.types[member]
            _stage_change(inputs, window, space, scratch, member, products)
            products += 1
    run_update(changes, scratch.group, products, scratch.outputs)


@inline
def patch_one(
    split: SplitUpdate,
    aggregation: Aggregation,
    kept: Kept,
    space: Space,
    scratch: Scratch,
    member: int,
    into: int,
) -> bool:
    """And stage it. Says whether it is sure to have been rounded as a fold would round it."""
    vertex, product, inbox = scratch.vertices[member], space.products[member], scratch.inbox
    terms, figures = range(scratch.ends[member], scratch.ends[member + 1]), space.figures[member]
    ratio, share = figures[_RATIO] if product >= 0 else 1.0, 1 / max(1, scratch.copies[member])
    change, farthest = figures[_ARCS_CHANGE] + share * space.sizes[member], splat(0.0)
    for column in range(0, split.linear.output_width, LANES):
        value = load(kept.values, vertex, column)
        if product >= 0:
            value = multiply_add(value, splat(ratio), load(scratch.outputs, product, column))
        for i in terms:
            image = image_at(inbox, i, column, 0.0)
            copies = inbox.entries[np.uint64(i)] & MAX_COPIES
            value = multiply_add(image, splat(share * copies), value)
        store(kept.values, vertex, column, value)
        farthest = maximum(_stage(split, space, into, column, value), farthest)
    # Whatever was added went through the map once. And each term rounds sums of all that went in.
    size, added = ratio * kept.bounds[vertex, SIZE], change + figures[_OWN_CHANGE]
    count = len(terms) + space.arcs[member, 1] - space.arcs[member, 0]
    error = ratio * kept.bounds[vertex, ERROR] + split.map_error * added
    error = (error + split.sum_error * (2 * count + 4) * (size + added)) * _UPWARDS
    size = max(size + change, figures[_OWN_SIZE], _least_size(aggregation)) * _UPWARDS
    kept.bounds[vertex, SIZE], kept.bounds[vertex, ERROR] = size, error
    return largest_lane(farthest) + (error + split.map_error * size) / split.step < 0.5  # type: ignore[no-any-return]
