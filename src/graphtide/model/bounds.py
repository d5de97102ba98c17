"""The worst case of each value of a model: how large it can be, and how far an error can spread.

The worst case has every feature and attribute at the limit, every sign unlucky, and `MOST_ARCS`
arcs at every vertex. GCN divides by the root of a degree, which with weights may be 1e-45 or 1e13,
and then multiplies by weights that are as small. Intervals alone would take the worst of both. So a
`Bound` may be a multiple of a power of the vertex's own degree, and such powers cancel.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from graphtide.model.program import (
    Aggregate,
    Apply,
    Attend,
    Combine,
    InputFeatures,
    Normalize,
    Value,
)
from graphtide.model.simplifying import Affine, Node, ShapedProgram, inputs_of
from graphtide.protocol.arrays import Float64s
from graphtide.protocol.errors import InvalidInput

MOST_ARCS = 2.0**32
PLAIN_SIZE = 8.0  # the tolerance is in proportion to magnitudes beyond it
LARGEST = 2.0**480  # of any value, so that a row's squares add up within a float64

_LEAST_FLOAT32 = 2.0**-149
_SLOPES = {"gelu": 1.13, "gelu_tanh": 1.13, "silu": 1.1, "sigmoid": 0.25}  # if not 1
_LOWEST = {"gelu": -0.171, "gelu_tanh": -0.171, "silu": -0.279}


class Bound(NamedTuple):
    """`size * degree ** exponent`, where `degree` is a value. If that is 0, so is what is bound."""

    size: float
    exponent: float = 0.0
    degree: Value | None = None


class Span(NamedTuple):
    """All numbers of a value lie in it. They are multiples of `grain`, unless that is 0."""

    low: float
    high: float
    grain: float = 0.0

    @property
    def size(self) -> float:
        return max(-self.low, self.high, 0.0)

    @property
    def least(self) -> float:
        """No positive number of the value is smaller."""
        return max(self.low, self.grain)


class Bounds:
    """Of a graph whose features and attributes are within `limit`. It may raise `InvalidInput`."""

    def __init__(self, graph: ShapedProgram, limit: float) -> None:
        self._graph, self._limit = graph, limit
        self.spans: list[Span] = []
        self._sizes: list[Bound] = []
        self._parts: dict[Value, list[Value]] = {}  # of each degree: values that never exceed it
        for value, node in enumerate(graph.nodes):
            self.spans.append(span := self._span(node, value))
            self._sizes.append(size := self._size(node) or Bound(span.size))
            if size.size != span.size and (largest := self._flat(size)) < span.size:
                self.spans[value] = Span(max(span.low, -largest), min(span.high, largest))
            logits = self._largest_logit(node) if isinstance(node, Attend) else 0.0
            if not (self.spans[value].size <= LARGEST and logits <= LARGEST):
                raise InvalidInput(
                    f"the model's values may be too large to keep exact, with features of up to "
                    f"{limit:g}"
                )

    def largest_message(self, gather: Aggregate | Attend) -> float:
        """No number in a message, or in attention's values, is larger."""
        if isinstance(gather, Attend):
            offers = ((each.value, each.edge_value) for each in gather.sources)
            return max(self._with_edges(*offer, gather.loop_attributes) for offer in offers)
        weight = self._limit if gather.message in ("weighted", "weight") else 1.0
        if gather.input is None:
            return weight
        if self._is_damped(gather, sent := self._sizes[gather.input]):
            return sent.size * math.sqrt(weight)
        return weight * self._with_edges(gather.input, gather.edge_weight)

    def spread(self, of_values: Mapping[Value, float], of_terms: Sequence[Value] = ()) -> float:
        """The largest error of an embedding, if these values have these errors, or if each term of
        these gathers is off by 1. It is infinite where a value is at a jump or a pole."""
        errors = self._errors(of_values, of_terms, None)
        if not of_values:  # they may be in proportion to the tolerance already
            errors = self._errors(of_values, of_terms, errors)
        return max(self._flat(errors[each]) for each in self._graph.outputs if each is not None)

    def _errors(
        self, of_values: Mapping[Value, float], of_terms: Sequence[Value], whole: list[Bound] | None
    ) -> list[Bound]:
        """By value. Given the `whole` ones, these are divided by the growth of the tolerance."""
        errors: list[Bound] = []
        for value, node in enumerate(self._graph.nodes):
            error = Bound(0.0)
            if is_reached := any(errors[each].size for each in inputs_of(node)):
                error = self._error(node, value, errors, whole)
            if value in of_values:
                error = self._total([error, Bound(of_values[value])])
            elif value in of_terms and not is_reached:  # which covers an error in each sent row
                error = self._rounding(node)
            errors.append(error)
        return errors

    def _flat(self, bound: Bound) -> float:
        if bound.degree is None or not bound.size:
            return bound.size
        degree = self.spans[bound.degree]
        return bound.size * _power(degree.high if bound.exponent > 0 else degree.least, bound)

    def _alike(self, bounds: Sequence[Bound]) -> tuple[list[float], Bound]:
        """Their sizes as multiples of one bound."""
        present = [bound for bound in bounds if bound.size]
        degrees = {bound.degree for bound in present}
        degree = next((each for each in degrees if each is not None), None)
        may_be_zero = degree is None or self.spans[degree].low == 0
        if degree is None or degrees - ({degree} if may_be_zero else {degree, None}):
            return list(map(self._flat, bounds)), Bound(1.0)
        highest = max(bound.exponent for bound in present)
        lowered = [Bound(each.size, each.exponent - highest, degree) for each in bounds]
        return list(map(self._flat, lowered)), Bound(1.0, highest, degree)

    def _total(self, bounds: Sequence[Bound]) -> Bound:
        sizes, unit = self._alike(bounds)
        return unit._replace(size=sum(sizes))

    def _through_affine(self, affine: Affine, bounds: Sequence[Bound], bias: Float64s) -> Bound:
        (of_bias, *sizes), unit = self._alike(
            [Bound(float(bias.any())), *(bounds[block.input] for block in affine.blocks)]
        )
        if math.inf in sizes:
            return Bound(math.inf)
        totals = np.abs(bias) * of_bias
        for block, size in zip(affine.blocks, sizes, strict=True):
            totals[block.writes] += size * row_sums(np.abs(block.weight))
        return unit._replace(size=float(totals.max()))

    def _times(self, bound: Bound, factor: Value) -> Bound:
        other = self._sizes[factor]
        if not bound.size or not other.size:
            return Bound(0.0)
        if bound.degree is not None and bound.exponent < 0 and factor in self._parts[bound.degree]:
            other = Bound(1.0, 1.0, bound.degree)
        if len(degrees := {bound.degree, other.degree} - {None}) != 1:
            return Bound(self._flat(bound) * self._flat(other))
        exponent = bound.exponent + other.exponent
        return Bound(bound.size * other.size, exponent, degrees.pop() if exponent else None)

    def _size(self, node: Node) -> Bound | None:
        """Where it can say more than a span."""
        match node:
            case Affine():
                return self._through_affine(node, self._sizes, node.bias)
            case Combine(left, right, "multiply"):
                pairs = (self._sizes[left], right), (self._sizes[right], left)
                return min((self._times(*pair) for pair in pairs), key=self._flat)
            case Apply(degree, "power", -0.5) if self.spans[degree].low >= 0:
                if self._width(degree) > 1:
                    return None
                self._parts[degree] = self._parts_of(degree)
                return Bound(1.0, -0.5, degree)
            case Aggregate(_, int(sent), "sum", "row" | "weighted"):
                return self._summed(node, self._sizes[sent])
        return None

    def _parts_of(self, degree: Value) -> list[Value]:
        node = self._graph.nodes[degree]
        is_a_sum = isinstance(node, Affine) and node.bias.shape == (1,) and node.bias[0] >= 0
        blocks = node.blocks if isinstance(node, Affine) and is_a_sum else ()
        if any(self.spans[each.input].low < 0 or (each.weight < 1).any() for each in blocks):
            return [degree]
        return [degree, *(each.input for each in blocks if self._width(each.input) == 1)]

    def _degrees_over(self, gather: Aggregate) -> list[Value]:
        """Those that are at least the sum of the weights of its arcs."""
        message = "weight" if gather.message == "weighted" else "one"
        count = Aggregate(gather.relation, None, "sum", message)  # type: ignore[arg-type]
        return [
            degree
            for degree, parts in self._parts.items()
            for part in parts
            if isinstance(node := self._graph.nodes[part], Aggregate) and node.input is None
            if node == count and gather.message != "gine"
        ]

    def _is_damped(self, gather: Aggregate, sent: Bound) -> bool:
        """Whether each row was divided by the root of a degree that includes its arc's weight."""
        is_symmetric = gather.relation.direction == "both"
        return is_symmetric and sent.exponent == -0.5 and sent.degree in self._degrees_over(gather)

    def _summed(self, gather: Aggregate, sent: Bound) -> Bound:
        if self._is_damped(gather, sent):  # the roots of n weights add up to sqrt(n * degree)
            return Bound(sent.size * math.sqrt(MOST_ARCS), 0.5, sent.degree)
        if degrees := self._degrees_over(gather):
            return Bound(self._flat(sent), 1.0, degrees[0])
        weight = self._limit if gather.message == "weighted" else 1.0
        return Bound(self._flat(sent) * weight * MOST_ARCS)

    def _rounding(self, gather: Node) -> Bound:
        if not isinstance(gather, Aggregate):
            return Bound(1.0)
        if gather.input is None and gather.aggregator in ("sum", "max"):
            return Bound(0.0)
        if gather.aggregator != "sum":
            return Bound(1.0)
        if degrees := self._degrees_over(gather):  # a term of weight 0 is exact
            least = _LEAST_FLOAT32 if gather.message == "weighted" else 1.0
            return Bound(math.sqrt(MOST_ARCS / least), 0.5, degrees[0])
        return Bound(MOST_ARCS)

    def _error(
        self, node: Node, value: Value, errors: list[Bound], whole: list[Bound] | None
    ) -> Bound:
        match node:
            case Affine():
                return self._through_affine(node, errors, 0 * node.bias)
            case Combine(left, right, "multiply"):
                parts = self._times(errors[left], right), self._times(errors[right], left)
                return self._total(parts)
            case Aggregate(_, int(sent), "sum"):
                return self._summed(node, errors[sent])
            case Apply(given):
                slope = max(self._slope(node, value), _LEAST_FLOAT32)
                return errors[given]._replace(size=errors[given].size * slope)
            case Attend():
                return Bound(self._attention_error(node, errors, whole))
        largest = max(self._flat(errors[each]) for each in inputs_of(node))
        return Bound(largest * max(self._slope(node, value), _LEAST_FLOAT32))

    def _slope(self, node: Node, value: Value) -> float:
        match node:
            case Apply(_, "leaky_relu" | "elu", parameter):
                return max(1.0, abs(parameter))
            case Apply(given, "log1p"):
                return 1 / (1 + self.spans[given].low)
            case Apply(given, "power", exponent):
                low = self.spans[given].low
                return _power(low, Bound(1.0, exponent - 1)) if low > 0 else math.inf
            case Apply():
                return _SLOPES.get(node.function, 1.0)
            case Normalize(_, "softmax" | "log_softmax"):
                return 2.0
            case Normalize(_, function, epsilon):
                shortest = epsilon if function == "l2" else math.sqrt(epsilon)
                return math.sqrt(self._width(value)) / shortest
            case Aggregate(_, _, aggregator, message):
                weight = self._limit if message == "weighted" else 1.0
                return weight * (4 * self.largest_message(node) if aggregator == "var" else 1.0)
        return 1.0

    def _attention_error(
        self, attend: Attend, errors: list[Bound], whole: list[Bound] | None
    ) -> float:
        """If logits change by up to e either way, a weighted mean moves by at most e times its
        terms' size. The tolerance grows with that size, beyond `PLAIN_SIZE`."""
        of_values = max(self._flat(errors[each.value]) for each in attend.sources)
        given, size = whole or errors, self.largest_message(attend)
        of_keys = max(self._flat(given[each.key]) for each in attend.sources)
        of_query = self._flat(given[attend.query])
        if attend.logit == "gat" and 0 <= attend.slope <= 1:  # what moves all logits alike cancels
            of_query *= (1 - attend.slope) / 2
        of_logits = self._logit_change(attend, of_query, of_keys)
        return of_values + of_logits * (min(size, PLAIN_SIZE) if whole else size)

    def _largest_logit(self, attend: Attend) -> float:
        return self._logit_change(attend, self.spans[attend.query].size, self._largest_key(attend))

    def _largest_key(self, attend: Attend) -> float:
        offers = ((each.key, each.edge_key) for each in attend.sources)
        return max(self._with_edges(*offer, attend.loop_attributes) for offer in offers)

    def _logit_change(self, attend: Attend, of_query: float, of_key: float) -> float:
        if attend.logit == "dot":
            change = of_query * self._largest_key(attend) + of_key * self.spans[attend.query].size
            return change * self._width(attend.query) / attend.heads
        gain = 1.0 if attend.vector is None else float(row_sums(np.abs(attend.vector)).max())
        return (of_query + of_key) * max(1.0, abs(attend.slope)) * gain

    def _with_edges(
        self, value: Value, of_attributes: Float64s | None, of_loops: Float64s | None = None
    ) -> float:
        gain = 0.0 if of_attributes is None else float(row_sums(np.abs(of_attributes)).max())
        largest = self._limit if of_loops is None else np.abs(of_loops).max(initial=self._limit)
        return self.spans[value].size + gain * float(largest)

    def _width(self, value: Value) -> int:
        return self._graph.shapes[value].width

    def _span(self, node: Node, value: Value) -> Span:
        match node:
            case InputFeatures():
                return Span(-self._limit, self._limit, _LEAST_FLOAT32)
            case Affine():
                return _affine_span(node, self.spans)
            case Apply():
                return _applied_span(node, self.spans[node.input])
            case Combine():
                return _combined_span(node, self.spans[node.left], self.spans[node.right])
            case Normalize():
                return _normalized_span(node, self.spans[node.input], self._width(value))
            case Aggregate(_, None, "sum", message):
                grain = 1.0 if message == "one" else _LEAST_FLOAT32
                return Span(0.0, MOST_ARCS * self.largest_message(node), grain)
            case Aggregate(_, None, "max", "weight"):
                return Span(0.0, self._limit, _LEAST_FLOAT32)
        size = self.largest_message(node)
        if isinstance(node, Attend):
            return Span(-size, size)
        size *= {"sum": MOST_ARCS, "var": size}.get(node.aggregator, 1.0)
        keeps_sign = node.input is None or (
            node.message == "row" and self.spans[node.input].low >= 0
        )
        is_positive = keeps_sign or node.message == "gine" or node.aggregator == "std"
        return Span(0.0 if is_positive else -size, size)


def row_sums(weight: Float64s) -> Float64s:
    """Of a matrix or a diagonal."""
    sums: Float64s = weight.reshape(len(weight), -1).sum(axis=1)
    return sums


def _power(base: float, bound: Bound) -> float:
    """To a multiple of a half, which roots and products give alike on every machine."""
    root = math.sqrt(base)
    if bound.exponent < 0:
        root = 1 / root if root else math.inf
    return math.prod([root] * round(2 * abs(bound.exponent)), start=1.0)


def _affine_span(affine: Affine, spans: list[Span]) -> Span:
    low, high = affine.bias.copy(), affine.bias.copy()
    for block in affine.blocks:
        span = spans[block.input]
        plus, minus = row_sums(block.weight.clip(0)), row_sums(block.weight.clip(None, 0))
        low[block.writes] += plus * span.low + minus * span.high
        high[block.writes] += plus * span.high + minus * span.low
    numbers = [affine.bias, *(block.weight for block in affine.blocks)]
    are_whole = all((each == each.round()).all() for each in numbers)
    grain = min([1.0, *(spans[block.input].grain for block in affine.blocks)])
    return Span(float(low.min()), float(high.max()), grain * are_whole)


def _applied_span(apply: Apply, span: Span) -> Span:
    low, high = min(span.low, 0.0), max(span.high, 0.0)
    match apply.function:
        case "relu":
            return Span(max(span.low, 0.0), high, span.grain)
        case "leaky_relu" | "elu":
            below = apply.parameter * (low if apply.function == "leaky_relu" else max(low, -1.0))
            return Span(min(below, 0.0), max(below, high))
        case "tanh" | "sigmoid":
            return Span(-1.0 if apply.function == "tanh" else 0.0, 1.0)
        case "softplus":
            return Span(0.0, high + 1)
        case "log1p":
            if span.low <= -1:
                raise InvalidInput(
                    "the model takes log1p of a value that may be -1 or less: put a relu before it"
                )
            return Span(span.low / (1 + span.low), min(high, float(math.frexp(1 + high)[1])))
        case "power":
            return _power_span(span, Bound(1.0, apply.parameter))
    return Span(_LOWEST[apply.function], high)


def _power_span(span: Span, power: Bound) -> Span:
    if power.exponent < 0 and not span.least:
        raise InvalidInput(
            "the model divides by a value that may be arbitrarily near 0: add a constant to it"
        )
    ends = sorted(_power(end, power) for end in (span.least, max(span.least, span.high)))
    return Span(ends[0] if span.low > 0 else 0.0, ends[1], _grain_above(ends[0]))


def _grain_above(least: float) -> float:
    """Every float64 that is at least this large is a multiple of it."""
    return math.ldexp(1.0, math.frexp(least)[1] - 54) if least else 0.0


def _combined_span(combine: Combine, a: Span, b: Span) -> Span:
    if combine.function == "multiply":
        corners = [x * y for x in a[:2] for y in b[:2]]
        return Span(min(corners), max(corners), a.grain * b.grain)
    choose = max if combine.function == "max" else min
    return Span(choose(a.low, b.low), choose(a.high, b.high), min(a.grain, b.grain))


def _normalized_span(normalize: Normalize, span: Span, width: int) -> Span:
    if normalize.function == "log_softmax":
        return Span(span.low - span.high - width.bit_length(), 0.0)
    size = 1.0 if normalize.function in ("l2", "softmax") else math.sqrt(width)
    keeps_sign = normalize.function in ("l2", "rms_norm") and span.low >= 0
    return Span(0.0 if keeps_sign or normalize.function == "softmax" else -size, size)
