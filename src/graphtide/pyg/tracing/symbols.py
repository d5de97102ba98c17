"""What a tensor stands for while a model is traced. One that stands for nothing is a constant."""

import inspect
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np
from torch import Tensor

from graphtide.model.program import Value
from graphtide.protocol.arrays import Float64s, Int64s
from graphtide.pyg.tracing.builder import Domain, ProgramBuilder, TracedArcs, Unsupported

WHOLE_GRAPH = (
    "it combines the rows of many vertices other than along edges, as pooling or a norm over the "
    "whole graph does, so every update would change every embedding. Use BatchNorm or "
    'LayerNorm(mode="node"), or export the part before it with method='
)
KEPT_INSIDE = (
    "it uses numbers for each vertex or edge that are not among its arguments. Pass them in the "
    "example, as x, edge_weight or edge_attr, or learn them in an Embedding"
)


class Symbol:
    """Not a tuple, so that it can be told from a function's tuple of results."""


@dataclass(frozen=True)
class TracedRows(Symbol):
    """A value. Its vertices or arcs lie along `axis`, and the other axes are its columns."""

    value: Value
    shape: tuple[int, ...]
    axis: int = 0

    @property
    def columns(self) -> Int64s:
        """Which column each number of one row is, in the tensor's shape."""
        shape = one_row(self.shape, self.axis)
        return np.arange(np.prod(shape)).reshape(shape)

    def with_value(self, value: Value) -> "TracedRows":
        return TracedRows(value, self.shape, self.axis)


@dataclass(frozen=True)
class TracedIndex(Symbol):
    """The vertices at one end of each arc or, as an edge_index, at two."""

    arcs: TracedArcs
    ends: tuple[int, ...]


@dataclass(frozen=True)
class Kinds(Symbol):
    """An edge_type: arcs of number n are those of the relation `numbered[n]`."""

    arcs: TracedArcs
    numbered: Callable[[int], TracedArcs]


@dataclass(frozen=True)
class Mask(Symbol):
    """Is true for those arcs of `whole` that are in `part`."""

    whole: TracedArcs
    part: TracedArcs


OfArcs = TracedIndex | Kinds | Mask  # which have a number for each arc, and none for a vertex


@dataclass(frozen=True)
class Infinite(Symbol):
    """Is true where `value`, a negative power, is of 0. Torch has infinity there, and we have 0."""

    value: Value


@dataclass(frozen=True)
class Ids(Symbol):
    """Integers that the example has for each vertex of a type, or that are computed from those."""

    type: int
    name: str
    rows: TracedRows | None = None  # the same numbers, if a program can compute them from x
    columns: tuple[int, ...] = ()  # of x, if they depend on nothing else
    steps: str = ""  # a digest of the functions that led to them
    is_changed: bool = False  # one of those has done more than move numbers about
    is_widened: bool = False  # one has made more numbers than it was given
    mixed_with: frozenset[str] = frozenset()  # the names of the other integers that went into them


@dataclass(frozen=True)
class TracedTable(Symbol):
    """Learned rows, which may prove to be one for each vertex of a type."""

    name: str


@dataclass(frozen=True)
class Refused(Symbol):
    """Cannot be served. That matters only if the model's result is computed from it."""

    reason: str
    place: str = ""  # where it was computed; an argument gets the place where it is first used
    is_of_rows: bool = False  # it is computed from rows, and not only from ids and edges
    is_of_graph: bool = False  # it is computed from anything that a write can change
    line: object = None  # of the model's own code, where it was computed


@dataclass(frozen=True)
class TracedCall:
    """A call of a function, some of whose arguments stand for something."""

    builder: ProgramBuilder
    function: Callable[..., Any]
    result: Any

    def lift(self, argument: object, like: TracedRows) -> Value:
        """The value of an argument that is broadcast to the shape and the axis of `like`."""
        shape = one_row(like.shape, like.axis)
        if isinstance(argument, TracedRows):
            if len(argument.shape) - argument.axis != len(like.shape) - like.axis:
                raise Unsupported(WHOLE_GRAPH)
            return self.builder.select(argument.value, np.broadcast_to(argument.columns, shape))
        return self.uniform(argument, like.shape, like.axis, self.builder.domains[like.value])

    def uniform(self, argument: object, shape: tuple[int, ...], axis: int, domain: Domain) -> Value:
        """The value of a constant, which must be the same all along the axis."""
        rows = np.broadcast_to(array(argument), shape)
        first = rows.take([0], axis) if shape[axis] else np.ones(one_row(shape, axis))
        if rows.strides[axis] and not np.array_equal(rows, np.broadcast_to(first, shape), True):
            raise Unsupported(KEPT_INSIDE)
        return self.builder.constant(domain, first)


def one_row(shape: tuple[int, ...], axis: int) -> tuple[int, ...]:
    return (*shape[:axis], 1, *shape[axis + 1 :])


def array(constant: object) -> Float64s:
    """The numbers of a constant."""
    if isinstance(constant, Symbol):
        raise Unsupported(
            "it uses rows or edges where only its own weights can be served; compute that part "
            "outside the model, and pass it as features or attributes"
        )
    numbers = constant.detach().double() if isinstance(constant, Tensor) else constant
    return np.asarray(numbers, np.float64)


def takes(handler: Callable[..., Any], *args: Any, **kwargs: Any) -> bool:
    try:
        inspect.signature(handler).bind(*args, **kwargs)
    except TypeError:
        return False
    return True


def leaves(nested: object) -> list[Any]:
    """What is inside lists, tuples and dicts."""
    if isinstance(nested, dict):
        nested = list(nested.values())
    if isinstance(nested, list | tuple):
        return [leaf for each in nested for leaf in leaves(each)]
    return [nested]


def mapped(nested: Any, function: Callable[[Any], Any]) -> Any:
    """The same lists, tuples and dicts, with the function's results for their leaves."""
    if type(nested) is dict:
        return {key: mapped(each, function) for key, each in nested.items()}
    if type(nested) in (list, tuple):
        return type(nested)(mapped(each, function) for each in nested)
    return function(nested)
