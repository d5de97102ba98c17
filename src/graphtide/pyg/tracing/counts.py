"""A number of vertices or edges, as a traced model is given it. No embedding may depend on one.

A `Count` may shape tensors, and torch and PyG may read it. Where the model's own code compares one,
that is a `Branch`, whose other side is traced too. Any other use there would be frozen at a trial's
size, and so is noted, to be refused.
"""

import dis
import math
import operator
import sys
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from functools import partialmethod
from types import CodeType
from typing import Any, NamedTuple

import numpy as np
import torch

from graphtide.pyg.tracing.symbols import is_library, leaves

_FEWEST_VERTICES = 2  # that a graph has, since every id that is read is one
_MOST_FLIPS = 1000
_PASSED_THROUGH: tuple[str, ...] = (
    "graphtide.pyg.tracing",
    "torch.overrides",
    "torch._tensor",
    "functools",
)
_PASSED_THROUGH += ("torch_geometric.utils", "torch_geometric.data")  # which answer their caller


class Site(NamedTuple):
    """An instruction of the model's own code."""

    code: CodeType
    offset: int


class Branch(NamedTuple):
    site: Site
    comparison: Callable[..., Any]  # one site may make several, as it does of tuples
    is_for_no_edges: bool  # it asks only whether there are any


@dataclass
class Uses:
    """What the model's own code has done with counts, in one call."""

    vertices: Collection[int]  # of each type
    flipped: Collection[Branch]  # which are made to take the side that they otherwise do not
    branches: set[Branch] = field(default_factory=set)
    reads: set[Site] = field(default_factory=set)
    flips: int = 0

    def decide(self, branch: Branch, outcome: bool) -> bool:
        """The side that the model is to take."""
        self.branches.add(branch)
        self.flips += branch in self.flipped
        if self.flips > _MOST_FLIPS:
            raise RuntimeError("a loop whose condition is flipped does not end")
        return outcome != (branch in self.flipped)

    def note_a_read(self) -> None:
        if site := asking_site():
            self.reads.add(site)


def asking_site() -> Site | None:
    """Where the current call was made, unless torch, PyG's modules or logging made it."""
    frame: Any = sys._getframe(1)
    while (module := frame.f_globals.get("__name__", "")).startswith(_PASSED_THROUGH):
        frame = frame.f_back
    return None if is_library(module) or module == "logging" else Site(frame.f_code, frame.f_lasti)


def is_guard(error: BaseException | None, flipped: Iterable[Branch]) -> bool:
    """Whether the other side of a branch raised this on purpose, as an assert does."""
    trace = error.__traceback__ if error else None
    while trace and trace.tb_next:
        trace = trace.tb_next
    if not trace or (code := trace.tb_frame.f_code) not in {each.site.code for each in flipped}:
        return False
    return dis.opname[code.co_code[trace.tb_lasti]] == "RAISE_VARARGS"


@dataclass(frozen=True, eq=False, repr=False)
class Count:
    """It is not an int, or `range` and `math.log` would read it unseen."""

    value: Any
    uses: Uses
    is_whole: bool = False  # it is the number of vertices or of arcs, and not computed from that

    __class__ = int  # type: ignore[assignment]  # for PyG's checks

    @classmethod
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        """With this, torch's parser takes it wherever it would take a number."""
        return func(*plain(args), **plain(kwargs or {}))

    def __repr__(self) -> str:
        return repr(self.value)

    def __format__(self, specification: str) -> str:
        return format(self.value, specification)

    def __deepcopy__(self, _: object) -> "Count":
        return self

    def __bool__(self) -> bool:
        return bool(self._compare(operator.ne, 0))

    def _read(self, function: Callable[..., Any]) -> Any:
        self.uses.note_a_read()
        return function(self.value)

    def _compute(self, function: Callable[..., Any], is_swapped: bool, *others: Any) -> Any:
        if not all(isinstance(each, int | float | np.number) for each in others):
            return NotImplemented
        operands = (self.value, *plain(others))
        return Count(function(*operands[:: -1 if is_swapped else 1]), self.uses)

    def _compare(self, function: Callable[..., Any], other: Any) -> Any:
        if not isinstance(other, int | float | np.number):
            return NotImplemented
        outcome, is_for_none = function(self.value, plain(other)), False
        if others := counts_in(other):
            is_settled = self.is_whole and others[0].is_whole and self.value == others[0].value
        else:
            is_of_vertices = self.value in self.uses.vertices
            fewest = _FEWEST_VERTICES if is_of_vertices else 1
            is_for_none = self.is_whole and _is_alike_from(fewest, function, other)
            is_settled = is_for_none and is_of_vertices
        if is_settled or not (site := asking_site()):
            return outcome
        return self.uses.decide(Branch(site, function, is_for_none), outcome)


for _name in ("eq", "ne", "lt", "le", "gt", "ge"):
    setattr(Count, f"__{_name}__", partialmethod(Count._compare, getattr(operator, _name)))
for _name in ("add", "sub", "mul", "truediv", "floordiv", "mod", "pow"):
    setattr(Count, f"__{_name}__", partialmethod(Count._compute, getattr(operator, _name), False))
    setattr(Count, f"__r{_name}__", partialmethod(Count._compute, getattr(operator, _name), True))
for _name, _function in {"neg": operator.neg, "abs": abs, "ceil": math.ceil}.items():
    setattr(Count, f"__{_name}__", partialmethod(Count._compute, _function, False))
for _name, _function in {"index": operator.index, "int": int, "float": float, "hash": hash}.items():
    setattr(Count, f"__{_name}__", partialmethod(Count._read, _function))


def _is_alike_from(fewest: int, comparison: Callable[..., Any], bound: Any) -> bool:
    """Whether it has one outcome for every count that is at least `fewest`."""
    return bool(bound < fewest or (bound == fewest and comparison in (operator.lt, operator.ge)))


class _LikeInt(type):
    dtype = np.dtype(int)  # for NumPy

    def __call__(cls, *args: Any, **kwargs: Any) -> Any:
        given = args[0] if args else None
        if isinstance(given, torch.Tensor) and given.dtype == torch.int64:
            return given.item()
        is_count = type(given) is Count and type(given.value) is int
        return given if is_count else int(*args, **kwargs)

    def __instancecheck__(cls, instance: object) -> bool:
        return isinstance(instance, int)


class Int(int, metaclass=_LikeInt):
    """What the name `int` means in the model's own modules, so that `int(count)` is one still."""

    __torch_function__ = Count.__torch_function__


class Shape(tuple[Any, ...]):
    """In place of a `torch.Size`, which holds only ints."""

    def numel(self) -> Any:
        """It counts as whole if its lengths do, since it is 0 just when one of them is."""
        counts, product = counts_in(self), math.prod(plain(self))
        if not counts:
            return product
        return Count(product, counts[0].uses, all(each.is_whole for each in counts))

    def __getitem__(self, key: Any) -> Any:
        part = super().__getitem__(key)
        return Shape(part) if isinstance(key, slice) else part


def plain(nested: Any) -> Any:
    """With numbers in place of counts."""
    if type(nested) is Count:
        return nested.value
    if type(nested) is slice:
        return slice(*plain((nested.start, nested.stop, nested.step)))
    if type(nested) is dict:
        return {key: plain(each) for key, each in nested.items()}
    if type(nested) in (list, tuple, Shape):
        return (list if type(nested) is list else tuple)(map(plain, nested))
    return int if nested is Int else nested


def counts_in(nested: object) -> list[Count]:
    parts = [[x.start, x.stop, x.step] if type(x) is slice else x for x in leaves(nested)]
    return [each for each in leaves(parts) if type(each) is Count]
