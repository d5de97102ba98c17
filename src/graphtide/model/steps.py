"""A model as older files describe it: a chain of steps, each from a vertex's row to its next row.

Only `AggregateStep` and `Smooth` look at other vertices. A weight is [outputs, inputs], and a bias
is [outputs]. A chain is served as the `Program` that `program_of` makes of it.
"""

from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, Struct

from graphtide.model import program
from graphtide.model.program import Operation, Program, Relation, Value
from graphtide.protocol.arrays import Float64s
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import KINDS

Aggregator = Literal["sum", "mean", "max", "min"]
# An edge carries a message "forward" from src to dst, or "both" ways, or both ways with the
# "inverse" of kind k as a relation of its own, k + relations / 2.
Direction = Literal["both", "forward", "inverse"]


class _Step(Struct, tag_field="op", tag=str.lower, forbid_unknown_fields=True, frozen=True):
    pass


class AggregateStep(_Step, tag="aggregate", frozen=True):
    """`weight @ concat(each aggregate of each relation's messages, own row) + bias`.

    With `relations`, an edge's kind is its relation, and higher kinds carry no message. Without,
    all kinds are one relation. Any aggregate of no messages is zero.
    """

    weight: Float64s
    bias: Float64s
    aggr: Annotated[tuple[Aggregator, ...], Meta(min_length=1)]
    relations: Annotated[int, Meta(ge=1, le=2 * KINDS)] | None = None


class Smooth(_Step, frozen=True):
    """GCN's `weight @ sum(message / sqrt(sender's degree * own degree)) + bias`.

    A degree counts the messages that arrive. With `self_loops`, every vertex has exactly one loop,
    however many the graph gives it.
    """

    weight: Float64s
    bias: Float64s
    self_loops: bool


class LinearStep(_Step, tag="linear", frozen=True):
    """`weight @ row + bias`. Batch norm in eval mode is one too."""

    weight: Float64s
    bias: Float64s


class Relu(_Step, frozen=True):
    """`max(row, 0)`."""


class NormalizeStep(_Step, tag="normalize", frozen=True):
    """`row / max(length of row, 1e-12)`."""


Step = AggregateStep | Smooth | LinearStep | Relu | NormalizeStep


class Chain(Struct, forbid_unknown_fields=True, frozen=True):
    """A whole model, which takes `width` features."""

    width: Annotated[int, Meta(ge=1)]
    direction: Direction
    steps: list[Step]
    architecture: Literal["chain"] = "chain"
    version: Literal[1] = 1

    def __post_init__(self) -> None:
        if not any(isinstance(step, AggregateStep | Smooth) for step in self.steps):
            raise InvalidInput("the model has no graph convolution")
        width = self.width
        for number, step in enumerate(self.steps):
            if isinstance(step, AggregateStep):
                width *= (step.relations or 1) * len(step.aggr) + 1
                if self.direction == "inverse" and (step.relations or 0) % 2:
                    raise InvalidInput("inverse relations need an even number of relations")
            if not isinstance(step, Relu | NormalizeStep):
                outputs = step.bias.size
                if step.weight.shape != (outputs, width) or step.bias.ndim != 1 or not outputs:
                    raise InvalidInput(f"the shapes of the model's step {number} do not fit")
                width = outputs


def program_of(chain: Chain) -> Program:
    """The same model as a graph of operations."""
    operations: list[Operation] = [program.InputFeatures(0)]
    for step in chain.steps:
        row = len(operations) - 1
        if isinstance(step, AggregateStep):
            parts = [
                _add(operations, program.Aggregate(relation, row, aggregator))
                for relation in _relations(chain.direction, step.relations)
                for aggregator in step.aggr
            ]
            row = _add(operations, program.Concatenate((*parts, row)))
        elif isinstance(step, Smooth):
            row = _smooth(operations, row, chain.direction, step.self_loops)
        if isinstance(step, Relu):
            _add(operations, program.Apply(row, "relu"))
        elif isinstance(step, NormalizeStep):
            _add(operations, program.Normalize(row, "l2", 1e-12))
        else:
            _add(operations, program.Linear(row, step.weight, step.bias))
    return Program(tuple(operations), (len(operations) - 1,), chain.width)


def _add(operations: list[Operation], operation: Operation) -> Value:
    operations.append(operation)
    return len(operations) - 1


def _relations(direction: Direction, count: int | None) -> list[Relation]:
    way: Literal["forward", "both"] = "forward" if direction == "forward" else "both"
    if count is None:
        return [Relation(None, way)]
    if direction != "inverse":
        return [Relation((kind,) if kind < KINDS else (), way) for kind in range(count)]
    kinds = [(kind,) for kind in range(count // 2)]
    return [Relation(each, "forward") for each in kinds] + [
        Relation(each, "reverse") for each in kinds
    ]


def _smooth(operations: list[Operation], row: Value, direction: Direction, loops: bool) -> Value:
    arcs = Relation(None, _relations(direction, None)[0].direction, "never" if loops else "too")
    degree = _add(operations, program.Aggregate(arcs, None, "sum", "one"))
    degree = _add(operations, program.Linear(degree, np.ones((1, 1)), np.full(1, float(loops))))
    factor = _add(operations, program.Apply(degree, "power", -0.5))
    sent = _add(operations, program.Combine(row, factor, "multiply"))
    total = _add(operations, program.Aggregate(arcs, sent, "sum"))
    if loops:
        total = _add(operations, program.Combine(total, sent, "add"))
    return _add(operations, program.Combine(total, factor, "multiply"))
