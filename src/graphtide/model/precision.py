"""How fine each layer's rows and fixed-point sums must be, and which models are refused.

A batch is acknowledged before it is applied, so nothing may depend on which values turn up. The
widths follow from the worst case (`graphtide.model.bounds`).
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from graphtide.kernels.lanes import LANES
from graphtide.model.aggregation import LIMB
from graphtide.model.bounds import PLAIN_SIZE, Bounds, row_sums
from graphtide.model.packing import FULL
from graphtide.model.program import Aggregate, Attend, Combine, InputFeatures, Value
from graphtide.model.scheduling import Stage, needed_for
from graphtide.model.simplifying import Affine, Gather, Node, ShapedProgram, inputs_of
from graphtide.protocol.arrays import Float64s
from graphtide.protocol.errors import InvalidInput

# A float32 is off by up to 2^-24 of its size, and the tolerance is 1e-5 / 8 of it: 21 times that.
_FLOAT32_GAIN = 19.0
# The tolerance is never less than at 8. So a smaller number may be off by as much as 8 may: by half
# of the first step. With the second it may be off by twice that, so the gain must be half.
_FINE_STEP, _COARSE_STEP = 2.0**-20, 2.0**-19
_FLOAT64_GAIN = 2.0**29  # which leaves as much again for the reference's own rounding
_LARGEST_FLOAT32, _FINEST_FLOAT32 = float(np.finfo(np.float32).max), 2.0**149  # as a scale
_FINEST_SCALE = 2.0**480
# All layers' sums may add so much to an embedding's error, and also what float32 rows do not. Each
# adds less than the second, unless that would take another limb.
_FIXED_POINT_ERROR, _PREFERRED_ERROR = 4e-7, 1e-7
_ERROR_BEFORE_A_CUTOFF = 1e-13
_INNER_SHARE = 7 / 8  # of a layer's part of that, for rounding pre-activations or values
_LARGEST_TOP_LIMB = 2.0**50
_MOST_LIMBS = 24
_USUAL_VALUE = 4.0  # if rows with smaller numbers were wide, packing would only cost time


class Precision(NamedTuple):
    """The type of the rows that a layer is given, and the scales of the limbs of their sums.

    Hidden rows of float32 are rounded to multiples of `step`, so that they are shorter to send.
    It is 0 for all others. No message is larger than `largest`, and no number that is read is below
    `floor`. The layer's pre-activations are rounded to multiples of `inner_step`, unless it is 0.
    """

    row_type: type[np.float32] | type[np.float64]
    scales: Float64s
    step: float
    largest: float
    floor: float
    inner_step: float = 0.0
    value_step: float = 0.0  # as in `Packing`


def choose_precision(
    graph: ShapedProgram,
    stages: Sequence[Stage],
    limit: float,
    preactivations: Sequence[Mapping[Value, float]],
) -> list[Precision]:
    """For each layer, the cheapest precision that is exact enough and holds any input.

    Each has some `preactivations` to round, with the finest steps that would be worth it.
    """
    with np.errstate(over="ignore", invalid="ignore"):  # what overflows is refused
        if not (_gain_of_weights(graph) <= _FLOAT64_GAIN and limit <= _LARGEST_FLOAT32):
            raise InvalidInput("the model's weights or features are too large to keep it exact")
        bounds = Bounds(graph, limit)
        are_float32, gain = _choose_float32(graph, bounds, stages)
        step = _COARSE_STEP if 2 * gain <= _FLOAT32_GAIN else _FINE_STEP
        allowed = (_FIXED_POINT_ERROR + (_FLOAT32_GAIN * _FINE_STEP - gain * step) / 2) / len(
            stages
        )
        chosen: list[Precision] = []
        value_steps = _choose_packing(graph, bounds, stages, _INNER_SHARE * allowed)
        by_stage = zip(stages, are_float32, preactivations, value_steps, strict=True)
        for stage, is_float32, finest, value_step in by_stage:
            inner_step, error = _inner_step(graph, bounds, finest, _INNER_SHARE * allowed)
            error += _INNER_SHARE * allowed * (value_step > 0)
            precision = _precision(graph, bounds, stage, allowed - error, is_float32)
            its_step = step if chosen and is_float32 else 0.0
            precision = precision._replace(step=its_step, inner_step=inner_step)
            chosen.append(precision._replace(value_step=value_step))
        return chosen


def _inner_step(
    graph: ShapedProgram, bounds: Bounds, finest: Mapping[Value, float], allowed: float
) -> tuple[float, float]:
    """And what it adds to an embedding's error. No value may rely on their having one sign."""
    has_both_signs = all(min(-bounds.spans[v].low, bounds.spans[v].high) >= 1 for v in finest)
    if not finest or not has_both_signs or _reaches_a_cutoff(graph, [*finest]):
        return 0.0, 0.0
    gain = max(1.0, bounds.spread(dict.fromkeys(finest, 1.0)))
    step = 2.0 ** -_bits(gain / (2 * allowed)) if gain < _FLOAT64_GAIN else 0.0
    return (step, gain * step / 2) if step >= max(finest.values()) else (0.0, 0.0)


def _gain_of_weights(graph: ShapedProgram) -> float:
    """How much they magnify float64's own rounding. Its errors are many, and add up as squares."""
    gains: list[float] = []
    for node in graph.nodes:
        squares = max((gains[each] for each in inputs_of(node)), default=1.0)
        if isinstance(node, Affine):
            totals = np.zeros_like(node.bias)
            for block in node.blocks:
                totals[block.writes] += gains[block.input] * row_sums(block.weight * block.weight)
            squares = float(totals.max())
        gains.append(max(squares, 1.0))
    return math.sqrt(max(gains))


def _choose_float32(
    graph: ShapedProgram, bounds: Bounds, stages: Sequence[Stage]
) -> tuple[list[bool], float]:
    """Which layers' rows can be float32, and what all their rounding is then multiplied by."""
    chosen, total, sizes = [], 0.0, _relative_sizes(graph, bounds)
    for stage in reversed(stages):
        # Features are float32 to begin with. Only a later layer's are rounded to its step.
        is_first = stage is stages[0]
        rounded = [
            v for v in stage.row if not (is_first and isinstance(graph.nodes[v], InputFeatures))
        ]
        gain = bounds.spread({value: max(1.0, sizes[value]) for value in rounded})
        fits = all(bounds.spans[value].size <= _LARGEST_FLOAT32 for value in rounded)
        has_jump = bool(rounded) and _reaches_a_cutoff(graph, rounded)
        is_enough = fits and total + gain <= _FLOAT32_GAIN and not has_jump
        chosen.append(is_enough and not stage.plan.needs_float64)
        total += gain if chosen[-1] else 0.0
    return chosen[::-1], total


def _choose_packing(
    graph: ShapedProgram, bounds: Bounds, stages: Sequence[Stage], allowed: float
) -> list[float]:
    """Each layer's `Packing.step`. What one does not spend of its allowance goes to earlier ones.

    A weighted mean is off by no more than its values are. Without a tail that is half a scale, so
    in proportion to a number that the tolerance covers. With one it is half a step.
    """
    steps, spare = [], 0.0
    targets = [output for output in graph.outputs if output is not None]
    for stage in reversed(stages):
        step = 0.0
        if _may_pack(graph, stage, targets):
            spare += allowed
            spent = bounds.spread(dict.fromkeys(stage.gathers, PLAIN_SIZE / 2 / FULL))
            if spent <= spare:
                step, spare = math.inf, spare - spent
            else:
                step = 2 * spare / bounds.spread({}, stage.gathers)
                largest = max(bounds.spans[each].size for each in stage.gathers)
                is_worth_it = step * FULL >= max(_USUAL_VALUE, largest / FULL)
                step, spare = (step, 0.0) if is_worth_it else (0.0, spare - allowed)
        steps.append(step)
        targets = stage.row
    return steps[::-1]


def _may_pack(graph: ShapedProgram, stage: Stage, targets: list[Value]) -> bool:
    """Whether the layer attends to values that are wide, and are of no other use to it."""
    attends = [node for each in stage.gathers if isinstance(node := graph.nodes[each], Attend)]
    used = set(needed_for(graph, targets, {*stage.gathers, *stage.row}))
    used.update(each for it in attends for each in (it.query, *(s.key for s in it.sources)))
    values = stage.plan.values
    are_wide = all(graph.shapes[each].width >= LANES for each in values)
    is_apart = used.isdisjoint(values) and not _reaches_a_cutoff(graph, stage.gathers)
    return bool(values) and are_wide and is_apart


def _reaches_a_cutoff(graph: ShapedProgram, values: list[Value]) -> bool:
    """Std jumps to 0 at a small variance, and only float64's rounding may decide the side."""
    reached = set(values)
    for value, node in enumerate(graph.nodes):
        if reached.intersection(inputs_of(node)):
            if isinstance(node, Aggregate) and node.aggregator == "std":
                return True
            reached.add(value)
    return False


def _relative_sizes(graph: ShapedProgram, bounds: Bounds) -> list[float]:
    """Each value's largest size, over the magnitude that the tolerance is in proportion to.

    That covers features, messages and their aggregates. But a message that is a linear map may have
    been moved before its aggregate, and a product may be one term of a message that was multiplied
    out. The model as it was trained may never compute those.
    """
    sizes: list[float] = []
    messages = {
        node.input
        for node in graph.nodes
        if isinstance(node, Aggregate) and node.input is not None and node.message == "row"
        if not _may_be_a_term(graph.nodes[node.input])
    }
    for value, node in enumerate(graph.nodes):
        size = bounds.spans[value].size / PLAIN_SIZE
        if isinstance(node, InputFeatures) or value in messages:
            size = min(size, 1.0)
        elif isinstance(node, Aggregate) and node.message == "row" and node.input in messages:
            size = size if node.aggregator in ("sum", "var") else min(size, 1.0)
        elif isinstance(node, Affine):
            totals = np.abs(node.bias) / PLAIN_SIZE
            for block in node.blocks:
                totals[block.writes] += sizes[block.input] * row_sums(np.abs(block.weight))
            size = min(size, float(totals.max()))
        sizes.append(size)
    return sizes


def _may_be_a_term(node: Node) -> bool:
    return isinstance(node, Affine) or (isinstance(node, Combine) and node.function == "multiply")


def _precision(
    graph: ShapedProgram, bounds: Bounds, stage: Stage, allowed: float, is_float32: bool
) -> Precision:
    gathers = [node for value in stage.gathers if isinstance(node := graph.nodes[value], Gather)]
    largest = max(map(bounds.largest_message, gathers))
    # Taking each sent row to be rounded overstates a plain sum's error a little. It gives
    # GraphSAGE the scales that it has always had, so its embeddings keep their bits.
    sent = () if stage.plan.needs_float64 else stage.plan.sent
    gain = bounds.spread(dict.fromkeys(sent, 1.0), stage.gathers)
    gain = gain if gain < math.inf else bounds.spread({}, stage.gathers)
    has_std = any(getattr(each, "aggregator", None) == "std" for each in gathers)
    if _reaches_a_cutoff(graph, stage.gathers):
        allowed = _ERROR_BEFORE_A_CUTOFF
    preferred = max(gain / min(allowed, _PREFERRED_ERROR), 1.0)
    needed = preferred if has_std else max(gain / allowed, 1.0)
    if is_float32 and gain < math.inf:
        needed, preferred = min(needed, _FINEST_FLOAT32), min(preferred, _FINEST_FLOAT32)
    excess = max(1.0, 2 * needed * max(1.0, largest) / _LARGEST_TOP_LIMB)
    if not (preferred <= _FINEST_SCALE and excess < LIMB ** (_MOST_LIMBS - 1)):
        raise InvalidInput(
            "the model can magnify an aggregate's rounding too much to keep it exact: "
            "its weights are too large, or it takes a root or a reciprocal near 0"
        )
    shifts = range(0, _bits(excess) + _bits(LIMB), _bits(LIMB))
    room = _bits(_LARGEST_TOP_LIMB) + shifts[-1] - _bits(max(1.0, largest))
    spare = min(_bits(preferred), room) * (not isinstance(gathers[0], Attend))
    scales = np.ldexp(1.0, max(_bits(needed), spare) - np.array(shifts))
    # Beyond a narrow value an aggregator reads others, and those too must be above its identity.
    is_narrow = any(graph.shapes[each].width < stage.plan.width for each in stage.plan.sent)
    read = stage.row if is_narrow else stage.plan.sent
    floor = 0.0 if all(bounds.spans[each].low >= 0 for each in read) else -math.inf
    return Precision(np.float32 if is_float32 else np.float64, scales, 0.0, largest, floor)


def _bits(number: float) -> int:
    """The logarithm to base 2, rounded up."""
    fraction, exponent = math.frexp(number)
    return exponent - (fraction == 0.5)
