"""Computing a plan's rows, one level after another."""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.operators import aggregators, scan
from graphtide.dataflow.operators.aggregators import relation_of, runners_up
from graphtide.dataflow.operators.aggregators.messages import ArcMessage, absent, tag_of
from graphtide.dataflow.operators.aggregators.runners_up import PLACES, Rankings, ranking_at
from graphtide.dataflow.operators.scan import Scratch
from graphtide.dataflow.overlays.overlay import Overlay
from graphtide.dataflow.overlays.planning import (
    NEEDS_ROOM,
    PUBLISHED,
    OverlayPlan,
    Reads,
    empty_plan,
    plan_reads,
)
from graphtide.dataflow.overlays.publication import Base, BaseGraph, BaseLayer
from graphtide.dataflow.overlays.space import sparse_zeros
from graphtide.graph.adjacency.entries import MAX_COPIES, NUMBER_SHIFT
from graphtide.graph.rows import Versions, has_undo, published_address
from graphtide.kernels.atomics import fence
from graphtide.kernels.compiling import brief_kernel, inline, kernel, unchecked
from graphtide.kernels.lanes import LANES, address_of, aligned_zeros, any_lane
from graphtide.model.aggregation import Aggregation
from graphtide.model.latest import LatestLimits, limits_of
from graphtide.model.update import GROUP, run_update
from graphtide.model.weights import Model, Weights
from graphtide.protocol.arrays import Float32s, Floats

_ORDER = 3  # of a scratch, whose inbox then takes `_TERMS_AT_ONCE`
_TERMS_AT_ONCE = GROUP << _ORDER
_TERMS_FOR_A_NODE = 8


class FixedTypes:
    """Calls a kernel whose arguments always have the types that they had the first time."""

    def __init__(self, compiled: Callable[..., Any]) -> None:
        self._compiled, self._is_fixed = compiled, False

    def __call__(self, *arguments: Any) -> Any:
        if not self._is_fixed:
            self._compiled, self._is_fixed = unchecked(self._compiled, *arguments), True
        return self._compiled(*arguments)


class _Space(NamedTuple):
    """One layer's."""

    scratch: Scratch
    rankings: Rankings  # of the scratch's totals
    outputs: Floats


class _Sources(NamedTuple):
    """The rows of the level below."""

    published: Versions
    computed: Floats


class Evaluator:
    """One thread's room for plans of up to so many terms."""

    def __init__(
        self, model: Model, terms: int, nodes: int | None = None, *, keeps_gil: bool = False
    ) -> None:
        nodes, self.limits = nodes or terms // _TERMS_FOR_A_NODE, limits_of(model)
        attends = np.array([each.aggregation.attends for each in model.layers], np.bool_)
        groups = len(self.limits.most) if self.limits else 0
        self._plan = empty_plan(attends, len(model.output_widths), groups, nodes, terms)
        self._plan_reads = FixedTypes(_plan_briefly if keeps_gil else plan_reads)
        types = [*(each.aggregation.row_type for each in model.layers[1:]), np.dtype(np.float32)]
        compute = _compute_briefly if keeps_gil else _compute_level
        self._layers = [
            (FixedTypes(compute), weights, _empty_space(weights, nodes, output_type))
            for weights, output_type in zip(model.layers, types, strict=True)
        ]

    def evaluate(
        self, base: Base, overlay: Overlay, features: Floats, reads: Reads, embeddings: Float32s
    ) -> int:
        """For as many of the reads as fit in one plan. Returns how many: at least one.

        Each then has its embedding, or a reason in `reads.rows`. `features` are level 0's rows.
        """
        count, lost = self._attempt(base, overlay, features, reads, embeddings)
        places, scanned = np.arange(count), reads.scanned
        while lost is not None:
            places = places[np.isin(reads.moments[places], lost["moment"])]
            scanned, rows = np.union1d(scanned, lost["vertex"]), np.full(len(places), NEEDS_ROOM)
            again, found = (
                Reads(reads.vertices[places], reads.moments[places], rows, scanned),
                embeddings[places],
            )
            _, lost = self._attempt(base, overlay, features, again, found)
            reads.rows[places], embeddings[places] = rows, found
        return count

    def _attempt(
        self, base: Base, overlay: Overlay, rows: Floats, reads: Reads, embeddings: Float32s
    ) -> tuple[int, NDArray[Any] | None]:
        """It also returns the nodes that must be scanned after all, if there are any."""
        plan, is_lost = self._plan, False
        count = self._plan_reads(base.graph, self.limits, overlay, plan, reads)
        nodes = plan.nodes[: plan.tally["nodes"][0]]
        for level, (compute, weights, space) in enumerate(self._layers):
            is_lost |= compute(weights, base.layers[level], nodes, plan.terms, level, rows, space)
            rows = space.outputs
        embeddings[:count] = rows.take(reads.rows[:count], 0)[:, : embeddings.shape[1]]
        return count, nodes[nodes["is_lost"]] if is_lost else None


def _empty_space(weights: Weights, nodes: int, output_type: np.dtype[np.floating]) -> _Space:
    scratch = scan.empty_scratch(weights, _ORDER, output_type)
    maxima = scratch.totals.maxima
    shape = 1, PLACES * maxima.shape[1]
    others = Rankings(maxima, *(aligned_zeros(shape, maxima.dtype) for _ in Rankings._fields[1:]))
    # Attention loads lanes beyond a row's end.
    return _Space(scratch, others, sparse_zeros((nodes + 1, weights.output_width), output_type))


@brief_kernel
def _plan_briefly(
    base: BaseGraph, limits: LatestLimits | None, overlay: Overlay, plan: OverlayPlan, reads: Reads
) -> int:
    return plan_reads(base, limits, overlay, plan, reads)


@brief_kernel
def _compute_briefly(
    weights: Weights,
    base: BaseLayer,
    nodes: NDArray[Any],
    terms: NDArray[Any],
    below: int,
    computed: Floats,
    space: _Space,
) -> bool:
    return _compute_level(weights, base, nodes, terms, below, computed, space)


@kernel
def _compute_level(
    weights: Weights,
    base: BaseLayer,
    nodes: NDArray[Any],
    terms: NDArray[Any],
    below: int,
    computed: Floats,
    space: _Space,
) -> bool:
    """Says whether any node is lost."""
    aggregation, update, scratch = weights.aggregation, weights.update, space.scratch
    sources, done, count, is_any_lost = _Sources(base.versions, computed), 0, 0, False
    for node in nodes:
        if node.level != below + 1:
            continue
        own_terms, moved = terms[node.first : node.stop], -1
        scratch.group.types[count] = node.type
        while True:
            now = _count_moved(base.versions, node, own_terms)
            if now == moved:
                break
            moved, own = now, _address(sources, node.vertex, node.own)
            node.is_lost = _aggregate(
                aggregation, base, sources, node.slot + 0, own, own_terms, space
            )
            scan.stage(aggregation, update, scratch.totals, 0, own, scratch.group, count)
        count, is_any_lost = count + 1, is_any_lost | node.is_lost
        if count == GROUP:
            run_update(update, scratch.group, count, space.outputs[done:])
            done, count = done + count, 0
    run_update(update, scratch.group, count, space.outputs[done:])
    return is_any_lost


@inline
def _count_moved(versions: Versions, node: Any, terms: NDArray[Any]) -> int:
    """The inputs that are in the undo log. If that rises while they are read, one may be torn."""
    fence()
    moved = 0
    if has_undo(versions):
        moved += node.own == PUBLISHED and versions.slots[node.vertex] != 0
        for term in terms:
            moved += term.row == PUBLISHED and _is_in_undo(versions, term.entry >> NUMBER_SHIFT)
    fence()
    return moved


@inline
def _is_in_undo(versions: Versions, vertex: int) -> bool:
    return vertex < len(versions.slots) and versions.slots[vertex] != 0


@inline
def _address(sources: _Sources, vertex: int, row: int) -> int:
    if row != PUBLISHED:
        return address_of(sources.computed, row)
    if has_undo(sources.published):
        return published_address(sources.published, vertex)
    return address_of(sources.published.rows, vertex)


@inline
def _message(aggregation: Aggregation, sources: _Sources, term: Any) -> ArcMessage:
    tag = tag_of(term.entry)
    row = _address(sources, term.entry >> NUMBER_SHIFT, term.row) + aggregation.offset_of[tag]
    return ArcMessage(row, term.attributes, np.int64(tag))  # type: ignore[arg-type]


@inline
def _aggregate(
    aggregation: Aggregation,
    base: BaseLayer,
    sources: _Sources,
    slot: int,
    own: int,
    terms: NDArray[Any],
    space: _Space,
) -> bool:
    """Into the scratch's totals. Says whether they are incomplete."""
    totals, rankings, is_lost = space.scratch.totals, space.rankings, False
    strips = range(0, totals.maxima.shape[1] * (slot != 0), LANES)
    aggregators.clear(aggregation, totals, 0)
    if slot:
        aggregators.merge(aggregation, totals, 0, base.totals, slot)
    for cell in strips:
        runners_up.set_ranking(rankings, 0, cell, ranking_at(base.rankings, slot, cell))
    for term in terms[: len(terms) * (slot != 0)]:
        relation, copies = relation_of(aggregation, term.entry) + 0, term.entry & MAX_COPIES
        if term.retracts and relation >= 0:
            old = _message(aggregation, sources, term)
            new = absent(old)
            is_lost |= aggregators.change(aggregation, totals, 0, relation, own, old, new, copies)
            runners_up.change(aggregation, rankings, 0, relation, old, new, copies)
    for first in range(0, len(terms), _TERMS_AT_ONCE):
        _collect(aggregation, sources, terms[first : first + _TERMS_AT_ONCE], space.scratch)
        scan.reduce(aggregation, space.scratch, 0, own, totals, 0)
    for cell in strips:
        is_lost |= any_lane(runners_up.lost_lanes(ranking_at(rankings, 0, cell)))
    return is_lost


@inline
def _collect(
    aggregation: Aggregation, sources: _Sources, terms: NDArray[Any], scratch: Scratch
) -> None:
    """As `scan.collect` and `scan.locate` do for a list."""
    inbox, filled = scratch.inbox, 0
    for relation in range(aggregation.relations):
        copies = 0
        for term in terms:
            is_due = term.entry & MAX_COPIES != 0 and not term.retracts
            if is_due and relation_of(aggregation, term.entry) == relation:
                at = np.uint64(filled)
                inbox.rows[at], inbox.attributes[at], _ = _message(aggregation, sources, term)
                inbox.entries[at] = term.entry
                filled, copies = filled + 1, copies + (term.entry & MAX_COPIES)
        scratch.ends[relation + 1], scratch.copies[relation] = filled, copies
    scan.prefetch_first(aggregation, scratch, range(filled))
