"""Keeping each vertex's exact sums, in one word each. A patch spares the fold, but no product.

A sum that outgrows its word is not kept, so its vertex is folded or cached as in any other layer.
`aggregators.sums.finish` rounds a total correctly from one limb or from two, if no limb has more
than 53 bits. So the bits are those of a fold.
"""

import numpy as np

from graphtide.dataflow.operators import aggregators, scan
from graphtide.dataflow.operators.patches.changes import (
    LARGEST_SUM,
    SIZE,
    Kept,
    Space,
    WindowDiff,
    changed_arc,
    image_at,
    units_at,
)
from graphtide.dataflow.operators.scan import LayerInputs, Scratch
from graphtide.graph.adjacency.entries import MAX_COPIES
from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import (
    LANES,
    Lanes,
    absolute,
    address_of,
    any_lane,
    fixed_point,
    largest_lane,
    load,
    load_at,
    maximum,
    rounded,
    splat,
    store,
    store_at,
)
from graphtide.model.aggregation import LIMB, Aggregation

_LIMB_BITS = 32
_MOST_TERMS = 1 << 21  # so that a lower limb has under 53 bits
_WORD = np.int64(0)  # as an example of the type


@inline
def _as_words(units: Lanes) -> Lanes:
    upper = rounded(units * splat(1 / LIMB))
    lower = fixed_point(units - upper * splat(LIMB), 1.0)
    return (fixed_point(upper, 1.0) << splat(_LIMB_BITS)) + lower


@inline
def _excess(words: Lanes, limit: int) -> Lanes:
    """It is 0 in the lanes that are within a power of two."""
    return (words + splat(limit)) & splat(-2 * limit)


@inline
def write_image(aggregation: Aggregation, old: int, new: int, image: int, width: int) -> float:
    """Given the addresses. Returns its size, which is too large if the image is nonsense."""
    largest = splat(0.0)
    for column in range(0, width, LANES):
        before, after = units_at(aggregation, old, column), units_at(aggregation, new, column)
        store_at(image, column, _as_words(after) - _as_words(before))
        largest = maximum(absolute(before) + absolute(after), largest)
    return largest_lane(largest)  # type: ignore[no-any-return]


@inline
def fold_one(
    aggregation: Aggregation, kept: Kept, space: Space, scratch: Scratch, member: int, into: int
) -> None:
    """From the rows in the inbox. It stages the aggregates too."""
    totals, vertex, width = scratch.totals, scratch.vertices[member], aggregation.width
    aggregators.clear(aggregation, totals, 0)
    scan.reduce(aggregation, scratch, member, 0, totals, 0)
    aggregators.finish(aggregation, totals, 0, 0, 0, space.rest.staged, into)
    excess, is_short, below = splat(0), True, aggregation.limbs - 1
    for relation in range(aggregation.relations):
        is_short &= totals.counts[0, relation] < _MOST_TERMS
        for column in range(0, width, LANES):
            cell = relation * aggregation.limbs * width + column
            total = load(totals.sums, 0, cell + below * width)
            excess = excess | _excess(total, LARGEST_SUM >> (_LIMB_BITS + 1) * below)
            excess = excess | load(totals.carries, 0, cell + below * width)
            if below:
                total = (total << splat(_LIMB_BITS)) + load(totals.sums, 0, cell)
            store_at(address_of(kept.values, vertex), relation * width + column, total)
    kept.bounds[vertex, SIZE] = is_short and not any_lane(excess != splat(0))


@inline
def patch_one(
    inputs: LayerInputs,
    kept: Kept,
    window: WindowDiff,
    space: Space,
    scratch: Scratch,
    member: int,
    into: int,
) -> bool:
    """And stage the aggregates. Says whether all sums are sure to have stayed in their words."""
    aggregation, inbox, added = inputs.weights.aggregation, scratch.inbox, 0.0
    state, width = address_of(kept.values, scratch.vertices[member]), aggregation.width
    for at in range(space.arcs[member, 0], space.arcs[member, 1]):
        relation, copies, row = changed_arc(inputs, window, at)
        largest = splat(0.0)
        for column in range(0, width if relation >= 0 else 0, LANES):
            units, cell = units_at(aggregation, row, column), relation * width + column
            store_at(state, cell, load_at(state, cell, _WORD) + _as_words(units) * splat(copies))
            largest = maximum(absolute(units), largest)
        added += abs(copies) * largest_lane(largest)
    excess, is_short = splat(0), True
    for relation in range(aggregation.relations):
        span = member * aggregation.relations + relation
        terms, merged = range(scratch.ends[span], scratch.ends[span + 1]), 0
        for i in terms:
            merged |= inbox.entries[np.uint64(i)] & MAX_COPIES - 1
        for column in range(0, width, LANES):
            total = load_at(state, relation * width + column, _WORD)
            for i in terms:
                total = total + image_at(inbox, i, column, _WORD)
            for i in range(terms.start, terms.stop if merged else 0):
                more = splat((inbox.entries[i] & MAX_COPIES) - 1)
                total = total + load_at(inbox.rows[i], column, _WORD) * more
            store_at(state, relation * width + column, total)
            store(space.totals.sums, 0, relation * width + column, total)
            excess = excess | _excess(total, LARGEST_SUM)
        space.totals.counts[0, relation], added = scratch.copies[span], added + space.sizes[span]
        is_short &= scratch.copies[span] < _MOST_TERMS
    aggregators.finish(space.one_limb, space.totals, 0, 0, 0, space.rest.staged, into)
    return is_short and added < LARGEST_SUM and not any_lane(excess != splat(0))
