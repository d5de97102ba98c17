"""Values in the making: a row for each vertex of a type or, until it is aggregated, for each arc.

Equal operations give one value, and a few simplifications keep the patterns of `messages` few.
"""

import math
from collections.abc import Mapping, Sequence
from functools import reduce
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct, structs
from numpy.typing import ArrayLike

from graphtide.model.checking import inputs_of
from graphtide.model.program import (
    Aggregate,
    Apply,
    Attend,
    Combine,
    Concatenate,
    Constant,
    InputFeatures,
    Linear,
    Normalize,
    Operation,
    Relation,
    Select,
    Value,
)
from graphtide.protocol.arrays import Float64s

SRC, DST = 0, 1  # the ends of an arc, as the rows of an edge_index


class Unsupported(Exception):
    """The reason why something cannot be exported, and what to do. The tracer adds where it is."""


class TracedArcs(NamedTuple):
    """The columns of an edge_index."""

    relation: Relation
    types: tuple[int, int]  # at each end
    has_loops: bool = False  # the model has added an arc from each vertex to itself
    is_matrix: bool = False  # the model takes an adj_t, whose self loops GCN treats differently


Domain = int | TracedArcs  # what a value has rows for: a type's vertices, or arcs


class Input(Struct, frozen=True):
    """Some of a type's features: x, or a table. They get their columns when all are known."""

    name: str


class Attributes(Struct, frozen=True):
    """`matrix @` the attributes of each arc's edge, which the example has under `name`."""

    matrix: Float64s
    name: str


class Gather(Struct, frozen=True):
    """The row of the vertex at one end of each arc."""

    input: Value
    end: int


class Carry(Struct, frozen=True):
    """A value of other arcs, on fewer of them or with loops added.

    The loops get the vertices' value `fill`, or without one the mean of the arcs that reach them.
    """

    input: Value
    fill: Value | None = None


class Softmax(Struct, frozen=True):
    """Of each column, over the arcs that have one vertex at this end."""

    input: Value
    end: int


class Pole(Apply, frozen=True):
    """A negative power of what may be 0. Torch has infinity there, unless the model replaces it."""


class ProgramBuilder:
    """Each method returns the value that it computes."""

    def __init__(self) -> None:
        self.operations: list[Any] = []
        self.widths: list[int] = []
        self.domains: list[Domain] = []
        self.used_attributes: set[Value] = set()  # by any message, even one that leads nowhere
        self.expansions: dict[object, Any] = {}  # what `messages` has multiplied out
        self.signed: set[object] = set()  # the kinds of relations whose weights may be negative
        self.cancelling: set[Value] = set()  # products of differences that were multiplied out
        self.sums_what_cancels = False  # so that the rounding of its terms grows with the degree
        self._known: dict[object, Value] = {}

    def add(self, operation: Struct, domain: Domain, width: int) -> Value:
        fields = (
            (field.shape, field.tobytes()) if isinstance(field, np.ndarray) else field
            for field in structs.astuple(operation)
        )
        is_hashable = not isinstance(operation, Attend)
        key = (type(operation), domain, *fields) if is_hashable else object()
        if key not in self._known:
            self._known[key] = len(self.operations)
            self.operations.append(operation)
            self.domains.append(domain)
            self.widths.append(width)
        return self._known[key]

    def constant(self, domain: Domain, row: ArrayLike) -> Value:
        row = np.array(row, np.float64).ravel()
        if not np.isfinite(row).all():
            raise Unsupported("it computes with a number that is not finite; check its weights")
        return self.add(Constant(domain if isinstance(domain, int) else -1, row), domain, len(row))

    def row_of(self, value: Value) -> Float64s | None:
        """The row of a value that is constant."""
        operation = self.operations[value]
        return operation.row if isinstance(operation, Constant) else None

    def linear(self, value: Value, weight: Float64s, bias: ArrayLike = 0.0) -> Value:
        bias, inner = np.full(len(weight), bias, np.float64), self.operations[value]
        if not (np.isfinite(weight).all() and np.isfinite(bias).all()):
            raise Unsupported("it has weights that are not finite; training has diverged")
        if isinstance(inner, Constant):
            return self.constant(self.domains[value], weight @ inner.row + bias)
        if isinstance(inner, Linear) and _is_cheaper_fused(weight, inner.weight):
            return self.linear(inner.input, weight @ inner.weight, weight @ inner.bias + bias)
        if isinstance(inner, Combine) and self.widths[inner.left] == self.widths[value]:
            row = self.row_of(inner.right)
            if row is not None and inner.function == "multiply":
                return self.linear(inner.left, weight * row, bias)
        return self.add(Linear(value, weight, bias), self.domains[value], len(weight))

    def select(self, value: Value, columns: ArrayLike) -> Value:
        columns, inner = np.ravel(columns), self.operations[value]
        if np.array_equal(columns, np.arange(self.widths[value])):
            return value
        if isinstance(inner, Constant):
            return self.constant(self.domains[value], inner.row[columns])
        if isinstance(inner, Select):
            return self.select(inner.input, np.array(inner.columns)[columns])
        if isinstance(inner, Linear) and len(set(columns)) == len(columns):
            return self.linear(inner.input, inner.weight[columns], inner.bias[columns])
        if isinstance(inner, Concatenate):
            start = 0
            for part in inner.inputs:
                if start <= columns.min() and columns.max() < start + self.widths[part]:
                    return self.select(part, columns - start)
                start += self.widths[part]
        return self.add(Select(value, tuple(columns.tolist())), self.domains[value], len(columns))

    def widen(self, value: Value, width: int) -> Value:
        """Broadcast a value of width 1."""
        return value if self.widths[value] == width else self.select(value, [0] * width)

    def narrow(self, value: Value) -> Value:
        """Undo a broadcast, if the value is one."""
        inner, row = self.operations[value], self.row_of(value)
        if isinstance(inner, Select) and len(set(inner.columns)) == 1:
            return self.select(inner.input, inner.columns[:1])
        return value if row is None or np.ptp(row) else self.select(value, [0])

    def concatenate(self, values: Sequence[Value]) -> Value:
        if len(values) == 1:
            return values[0]
        width = sum(self.widths[value] for value in values)
        return self.add(Concatenate(tuple(values)), self.domain_of(*values), width)

    def apply(self, value: Value, function: Any, parameter: float = 0.0) -> Value:
        operation = Apply(value, function, float(parameter))
        return self.add(operation, self.domains[value], self.widths[value])

    def normalize(self, value: Value, function: Any, epsilon: float = 0.0) -> Value:
        operation = Normalize(value, function, float(epsilon))
        return self.add(operation, self.domains[value], self.widths[value])

    def combine(self, left: Value, function: Any, right: Value) -> Value:
        domain, width = self.domain_of(left, right), max(self.widths[left], self.widths[right])
        left, right = self.narrow(left), self.narrow(right)
        if self.row_of(left) is not None and function != "subtract":
            left, right = right, left
        row, inner = self.row_of(right), self.operations[left]
        if row is not None and function in ("add", "multiply"):
            if (row == (function == "multiply")).all():
                return self.widen(left, width)
            if isinstance(inner, Constant):
                return self.widen(
                    self.constant(domain, getattr(np, function)(inner.row, row)), width
                )
            if isinstance(inner, Linear) and len(row) <= len(inner.bias):
                weight = inner.weight * row[:, None] if function == "multiply" else inner.weight
                bias = getattr(np, function)(inner.bias, row)
                return self.widen(self.linear(inner.input, weight, bias), width)
        narrow_width = max(self.widths[left], self.widths[right])
        return self.widen(self.add(Combine(left, right, function), domain, narrow_width), width)

    def with_constant(self, value: Value, function: str, row: ArrayLike) -> Value:
        return self.combine(value, function, self.constant(self.domains[value], row))

    def fold(self, function: str, values: Sequence[Value]) -> Value:
        return reduce(lambda left, right: self.combine(left, function, right), values)

    def aggregate(
        self,
        arcs: TracedArcs,
        value: Value | None,
        aggregator: Any = "sum",
        message: Any = "row",
        edge_weight: Float64s | None = None,
    ) -> Value:
        """At the arcs' dst, leaving out the loops that the model has added."""
        operation = Aggregate(arcs.relation, value, aggregator, message, edge_weight)
        return self.add(operation, arcs.types[DST], 1 if value is None else self.widths[value])

    def domain_of(self, *values: Value) -> Domain:
        if len({self.domains[value] for value in values}) > 1:
            raise Unsupported(
                "it combines rows of different types of vertex, or of different edges, position "
                "by position; pass messages between them along edges instead"
            )
        return self.domains[values[0]]

    def lower_bound(self, value: Value) -> float:
        """No number in the value is below this, on any graph whose weights are not negative."""
        match self.operations[value]:
            case Constant(_, row):
                return float(row.min())
            case Aggregate(message="one" | "weight") | Aggregate(aggregator="var" | "std"):
                return 0.0
            case Apply(_, "relu" | "sigmoid" | "softplus" | "power"):
                return 0.0
            case Apply(inner, "log1p") if self.lower_bound(inner) > -1:
                return math.log1p(self.lower_bound(inner))
            case Select(inner) | Gather(inner):
                return self.lower_bound(inner)
            case Linear(inner, weight, bias) if (weight >= 0).all() and self.lower_bound(
                inner
            ) >= 0:
                return float(bias.min())
            case Combine(left, right, "multiply") if left == right:
                return 0.0
            case Combine(left, right, function) if function != "subtract":
                bounds = self.lower_bound(left), self.lower_bound(right)
                if function == "multiply":
                    return math.prod(bounds) if min(bounds) >= 0 else -math.inf
                return {"add": sum(bounds), "max": max(bounds), "min": min(bounds)}[function]
        return -math.inf

    def is_positive(self, value: Value) -> bool:
        """Whether every number in it is above 0, though it may come as near as it likes."""
        match self.operations[value]:
            case Apply(inner, "power") | Select(inner) | Gather(inner):
                return self.is_positive(inner)
            case Combine(left, right, "multiply" | "min"):
                return self.is_positive(left) and self.is_positive(right)
            case Combine(left, right, "add" | "max") if self.lower_bound(value) == 0:
                pairs = (left, right), (right, left)
                return any(self.is_positive(x) and self.lower_bound(y) >= 0 for x, y in pairs)
            case Linear(inner, weight) if self.lower_bound(value) == 0:
                return self.is_positive(inner) and bool(weight.any(axis=1).all())
        return self.lower_bound(value) > 0

    def needed_by(self, *values: Value) -> list[Value]:
        """These values and all that they are computed from, in order."""
        needed = set(values)
        for value in range(max(values), -1, -1):
            if value in needed and not isinstance(self.operations[value], Input | Attributes):
                needed.update(inputs_of(self.operations[value]))
        return sorted(needed)

    def emit(
        self, outputs: Sequence[Value], features: Sequence[Mapping[str, int]]
    ) -> tuple[list[Operation], dict[Value, Value]]:
        """The operations that the outputs need, and each value's number among them.

        `features` has, for each type, the width of each of its inputs, in the order of its columns.
        """
        operations: list[Operation] = [
            InputFeatures(type) for type, some in enumerate(features) if some
        ]
        starts = {
            each.type: n for n, each in enumerate(operations) if isinstance(each, InputFeatures)
        }
        numbers: dict[Value, Value] = {}
        for value in self.needed_by(*outputs):
            operation, type = self.operations[value], self.domains[value]
            assert isinstance(type, int), "no vertex's value is computed from an arc's directly"
            if isinstance(operation, Input) and len(features[type]) == 1:
                numbers[value] = starts[type]
                continue
            if isinstance(operation, Input):
                names = np.repeat(list(features[type]), list(features[type].values()))
                columns = np.flatnonzero(names == operation.name)
                operations.append(Select(starts[type], tuple(columns.tolist())))
            elif isinstance(operation, Pole):
                operations.append(Apply(numbers[operation.input], "power", operation.parameter))
            else:
                operations.append(with_inputs(operation, numbers))
            numbers[value] = len(operations) - 1
        return operations, numbers


def with_inputs(operation: Any, new: Mapping[Value, Value]) -> Any:
    """The same operation on other values."""
    changes: dict[str, object] = {
        name: new[value]
        for name in ("input", "left", "right", "query", "key", "value")
        if (value := getattr(operation, name, None)) is not None
    }
    if isinstance(operation, Concatenate):
        changes["inputs"] = tuple(new[value] for value in operation.inputs)
    if isinstance(operation, Attend):
        changes["sources"] = tuple(with_inputs(source, new) for source in operation.sources)
    return structs.replace(operation, **changes)


def _is_cheaper_fused(outer: Float64s, inner: Float64s) -> bool:
    return bool(len(outer) * inner.shape[1] <= outer.size + inner.size)
