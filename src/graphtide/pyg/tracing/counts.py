"""A number of vertices or edges, as a traced model is given it. No embedding may depend on one.

A `Count` may shape tensors, and torch and PyG may read it. The model's own code may compute with
one, which gives another. If it compares, prints or reads one, it is refused: its path would be
frozen at a trial's size. A comparison that has one answer for every graph is free.
"""

import math
import operator
from collections.abc import Callable, Collection
from dataclasses import dataclass
from functools import partialmethod
from typing import Any

import numpy as np
import torch
from torch import Tensor

from graphtide.pyg.tracing.gate import Gate, is_asked_by_the_model, is_computing_for_edges
from graphtide.pyg.tracing.symbols import leaves

_FEWEST_VERTICES = 2  # that a graph has, since every id that is read is one
_COMPARES = "it compares a size of the graph, so a graph of another size may take another path"
_PRINTS = "it prints a size of the graph, or puts it in text that it could read back"
READS = (
    "it takes a size of the graph as a Python number, as range, math and NumPy do, where a size "
    "may only shape tensors"
)


@dataclass
class TracedCounts:
    """What all those of one call share."""

    vertices: Collection[int]  # of each type
    gate: Gate
    has_cut_rows: bool = False  # as x[:1000] does, though in a trial it keeps them all

    def forbid(self, cause: str) -> None:
        """To the model's own code."""
        if is_asked_by_the_model():
            raise self.gate.refuse(cause)


@dataclass(frozen=True, eq=False, repr=False)
class Count:
    """It is not an int, or `range` and `math.log` would read it unseen."""

    value: Any
    counts: TracedCounts
    is_whole: bool = False  # it is the number of vertices or of arcs, and not computed from that
    row_numbers: int = 1  # if it is a whole count times the numbers in each row, as `numel` is
    owner: object = None  # the type of vertex that a whole count is of, since two may be as large
    is_cut: bool = False  # by a slice or a division, which may first show on a larger graph

    __class__ = int  # type: ignore[assignment]  # for PyG's checks

    @classmethod
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        """With this, torch's parser takes it wherever it would take a number."""
        return func(*plain(args), **plain(kwargs or {}))

    def __array__(self, *args: Any, **kwargs: Any) -> Any:
        self.counts.forbid(READS)
        return np.array(self.value)

    def __repr__(self) -> str:
        return format(self)

    def __format__(self, specification: str) -> str:
        self.counts.forbid(_PRINTS)
        return format(self.value, specification)

    def __deepcopy__(self, _: object) -> "Count":
        return self

    def __bool__(self) -> bool:
        return bool(self._compare(operator.ne, 0))

    def _read(self, function: Callable[..., Any]) -> Any:
        """Torch's parser does so too, and then tells the tracer, which lifts the suspicion."""
        if is_asked_by_the_model():
            self.counts.gate.suspicion = READS
        return function(self.value)

    def _compute(self, function: Callable[..., Any], is_swapped: bool, *others: Any) -> Any:
        if not all(isinstance(each, int | float | np.number) for each in others):
            return NotImplemented
        self.counts.gate.require_uncaught()  # since another size may divide by 0
        operands = (self.value, *plain(others))
        result = function(*operands[:: -1 if is_swapped else 1])
        is_divided = function in (operator.floordiv, operator.truediv) and not is_swapped
        if is_divided and self._has_rows(*others):
            return result
        is_cut = any(each.is_cut for each in counts_in([self, others])) or function is operator.mod
        is_cut |= function is operator.floordiv and result * operands[1] != self.value
        is_cut |= isinstance(result, float | np.floating) and not result.is_integer()  # for int()
        return Count(result, self.counts, is_cut=bool(is_cut))

    def _has_rows(self, rows: Any) -> bool:
        """Whether it is the `numel` of so many rows at any size, and not just equal to them."""
        is_alike = self._grows_with(rows) and self.value == rows.value * self.row_numbers
        return is_alike and rows.row_numbers == 1 < self.row_numbers

    def _grows_with(self, other: Any) -> bool:
        """Whether what a trial shows of the two holds for every graph."""
        are_whole = type(other) is Count and self.is_whole and other.is_whole
        return are_whole and self.owner == other.owner and not self.counts.has_cut_rows

    def _compare(self, function: Callable[..., Any], other: Any) -> Any:
        if not isinstance(other, int | float | np.number):
            return NotImplemented
        if counts_in(other):
            is_settled = self._grows_with(other) and self.value == plain(other)
        else:
            is_of_vertices = self.owner is not None and self.value in self.counts.vertices
            # Without edges such a step has no rows to get wrong. Copies of GATConv ask that.
            fewest = _FEWEST_VERTICES if is_of_vertices else int(is_computing_for_edges(self.value))
            is_settled = self.is_whole and _is_alike_from(fewest, function, other)
        if not is_settled:
            self.counts.forbid(_COMPARES)
        return function(self.value, plain(other))


for _name in ("eq", "ne", "lt", "le", "gt", "ge"):
    setattr(Count, f"__{_name}__", partialmethod(Count._compare, getattr(operator, _name)))
for _name in ("add", "sub", "mul", "truediv", "floordiv", "mod", "pow"):
    setattr(Count, f"__{_name}__", partialmethod(Count._compute, getattr(operator, _name), False))
    setattr(Count, f"__r{_name}__", partialmethod(Count._compute, getattr(operator, _name), True))
for _unary in (operator.neg, operator.pos, abs, round, math.ceil, math.floor, math.trunc):
    setattr(Count, f"__{_unary.__name__}__", partialmethod(Count._compute, _unary, False))
for _name, _function in {"index": operator.index, "int": int, "float": float, "hash": hash}.items():
    setattr(Count, f"__{_name}__", partialmethod(Count._read, _function))


def _is_alike_from(fewest: int, comparison: Callable[..., Any], bound: Any) -> bool:
    """Whether it has one outcome for every count that is at least `fewest`."""
    return bool(bound < fewest or (bound == fewest and comparison in (operator.lt, operator.ge)))


class TracedShape(tuple[Any, ...]):
    """In place of a `torch.Size`, which holds only ints."""

    __class__ = torch.Size  # type: ignore[assignment]  # for isinstance

    def numel(self) -> Any:
        """It counts as whole if its lengths do, since it is 0 just when one of them is."""
        counts, product = counts_in(self), math.prod(plain(self))
        if not counts:
            return product
        others = math.prod(each for each in self if type(each) is int) if len(counts) == 1 else 1
        is_whole = all(each.is_whole for each in counts)
        is_cut = any(each.is_cut for each in counts)
        return Count(product, counts[0].counts, is_whole, others, counts[0].owner, is_cut=is_cut)

    def __getitem__(self, key: Any) -> Any:
        part = super().__getitem__(key)
        return TracedShape(part) if isinstance(key, slice) else part


def as_int(*args: Any, **kwargs: Any) -> Any:
    """What the model calls in place of `int`, so that `int(x.size(0))` is still a count."""
    given: Any = args[0] if args else None
    if isinstance(given, Tensor) and given.dtype == torch.int64:
        return given.item()
    if type(given) is Count:
        return given if type(given.value) is int else math.trunc(given)  # type: ignore[arg-type]
    return int(*args, **kwargs)


def as_type(*args: Any, **kwargs: Any) -> Any:
    """What the model calls in place of `type`, so that a count does not give itself away."""
    found = type(*args, **kwargs)
    return args[0].__class__ if found in (Count, TracedShape) else found


def plain(nested: Any) -> Any:
    """With numbers in place of counts, and with lists and tuples of no other class."""
    if type(nested) is Count:
        return nested.value
    if type(nested) is slice:
        return slice(*plain((nested.start, nested.stop, nested.step)))
    if type(nested) is dict:
        return {key: plain(each) for key, each in nested.items()}
    if issubclass(type(nested), list | tuple) and type(nested) is not torch.Size:
        return (list if isinstance(nested, list) else tuple)(map(plain, nested))
    return nested


def counts_in(nested: object) -> list[Count]:
    parts = [[x.start, x.stop, x.step] if type(x) is slice else x for x in leaves(nested)]
    return [each for each in leaves(parts) if type(each) is Count]
