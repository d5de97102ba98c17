"""What some names mean in the model's own modules while it is traced, to keep counts as such."""

import json
import math
import random
import sys
from collections.abc import Mapping
from functools import partial, partialmethod
from types import ModuleType
from typing import Any

import numpy as np
import torch

from graphtide.pyg.tracing import chance
from graphtide.pyg.tracing.callees import is_calling
from graphtide.pyg.tracing.counts import (
    Count,
    Drawn,
    Listing,
    LookAlike,
    Shape,
    asking_site,
    counts_in,
    failure_as_a_read,
    plain,
)
from graphtide.pyg.tracing.interception import Function, is_heard
from graphtide.pyg.tracing.slices import Starts, are_starts, is_a_range, least
from graphtide.pyg.tracing.symbols import leaves, mapped


class _Int(int, metaclass=LookAlike):
    original = int

    @staticmethod
    def make(*args: Any, **kwargs: Any) -> Any:
        given = args[0] if args else None
        if isinstance(given, torch.Tensor) and given.dtype == torch.int64:
            return given.item()
        if type(given) is Count:
            return given if type(given.value) is int else math.trunc(given)  # type: ignore[arg-type]
        return int(*args, **kwargs)


class _Size(metaclass=LookAlike):
    original = torch.Size

    @staticmethod
    def make(lengths: Any = ()) -> Any:
        lengths = tuple(lengths)
        return Shape(lengths) if counts_in(lengths) else torch.Size(lengths)


class _Float(float, metaclass=LookAlike):
    original = float

    @staticmethod
    def make(given: Any = 0.0) -> Any:
        return _computed(float, given)


class _Range(metaclass=LookAlike):
    original = range

    @staticmethod
    def make(*bounds: Any) -> Any:
        if are_starts(bounds) and (site := asking_site()):
            return Starts(range(*plain(bounds)), range(1), bounds, site, True)
        return _numbered(range, *bounds)


class _Min:
    original = min
    __call__ = staticmethod(least)


class _List(list[Any], metaclass=LookAlike):
    original = list

    @staticmethod
    def make(items: Any = ()) -> Any:
        return items.converted(list) if is_a_range(items) else list(items)


class _Type(type, metaclass=LookAlike):
    """Or `type(len(x)) is int` would be false."""

    original = type

    @staticmethod
    def make(*args: Any, **kwargs: Any) -> Any:
        found = type(*args, **kwargs)
        found = type(args[0].value) if issubclass(found, Count | Listing) else found
        return _Size if found in (Shape, torch.Size) else found


class _Map(metaclass=LookAlike):
    original = map

    @staticmethod
    def make(function: Any, *iterables: Any, **kwargs: Any) -> Any:
        """As in `map(int, x.shape)`, which calls that for the model."""
        found = (each for each in _BUILTINS if each.original is function)
        return map(next(found, function), *iterables, **kwargs)


class _Module(ModuleType):
    """In which each of some functions has a listener, which is given the function first.

    What it has `more` stands for a class or a module. What is `called` does so only in a call.
    """

    def __init__(
        self,
        original: ModuleType,
        listeners: dict[str, Function],
        called: Mapping[str, LookAlike] = {},
        **more: Any,
    ) -> None:
        heard = {name: partial(each, getattr(original, name)) for name, each in listeners.items()}
        vars(self).update(stand_ins=heard | more, called=called, original=original)
        LISTENERS.update({getattr(original, name): each for name, each in listeners.items()})

    def __getattr__(self, name: str) -> Any:
        if name in self.called and is_heard() and is_calling(sys._getframe(1)):
            return self.called[name]
        is_replaced = name in self.stand_ins and is_heard()  # other threads see this module too
        return self.stand_ins[name] if is_replaced else getattr(self.original, name)

    def __setattr__(self, name: str, value: Any) -> None:
        setattr(self.original, name, value)


class _Generator(np.random.Generator):
    """Since NumPy's own can be given no listeners."""

    def draw(self, name: str, *args: Any, **kwargs: Any) -> Any:
        return _drawn(getattr(super(), name), *args, **kwargs)


def _generator(function: Function, *args: Any, **kwargs: Any) -> Any:
    return with_listeners(function(*args, **kwargs))


def with_listeners(generator: np.random.Generator) -> np.random.Generator:
    """It draws from the same state."""
    return _Generator(generator.bit_generator)


def _drawn(function: Function, *args: Any, **kwargs: Any) -> Any:
    ranges = [each for each in args if is_a_range(each)]
    counts = counts_in([args, kwargs, [each.lengths for each in ranges]])
    if not (counts and (site := asking_site())) or "out" in kwargs:
        is_pythons = isinstance(getattr(function, "__self__", None), random.Random)
        return (
            function(*args, **kwargs) if is_pythons else chance.by_numpy(function, *args, **kwargs)
        )
    given = (each.value if is_a_range(each) else plain(each) for each in args)
    with failure_as_a_read(counts):
        result = function(*given, **plain(kwargs))
    is_number = isinstance(result, int | float | np.number)
    return Count(result, counts[0].uses) if is_number else Drawn(result, result, (*counts,), site)


def _numbered(function: Function, *bounds: Any, **kwargs: Any) -> Any:
    if counts_in(bounds) and all(type(x) is int for x in plain(bounds)) and (site := asking_site()):
        return Listing(
            function(*plain(bounds), **kwargs), function(1, **kwargs), bounds, site, True
        )
    return function(*bounds, **kwargs)


def _filled(function: Function, shape: Any, *args: Any, **kwargs: Any) -> Any:
    lengths, site = tuple(leaves(shape)), asking_site()
    if not (site and counts_in(lengths)) or counts_in([args, kwargs]):
        return function(shape, *args, **kwargs)
    unit = function([1 if type(each) is Count else each for each in lengths], *args, **kwargs)
    times = tuple(each if type(each) is Count else 1 for each in lengths)
    with failure_as_a_read(lengths, all(each.is_whole for each in counts_in(lengths))):
        return Listing(function(plain(lengths), *args, **kwargs), unit, times, site)


def _converted(function: Function, *args: Any, **kwargs: Any) -> Any:
    if not args or not isinstance(args[0], Listing):
        return function(*args, **kwargs)
    return args[0].as_tensor(function(args[0].unit, *args[1:], **kwargs))


def _joined(function: Function, tensors: Any, *args: Any, **kwargs: Any) -> Any:
    if type(tensors) is not Listing or kwargs.keys() - {"dim"}:
        return function(tensors, *args, **kwargs)
    axis = (*args, *kwargs.values(), 0)[0]
    return tensors.as_tensor(function(tensors.unit, axis), axis)


def _computed(function: Function, *numbers: Any) -> Any:
    counts = counts_in(numbers)
    is_safe = function is not math.exp and all(each.is_whole for each in counts)
    with failure_as_a_read(counts, is_safe):
        result = function(*plain(numbers))
    if counts and not isinstance(result, int | float | np.number):
        counts[0].uses.note_a_read()
        return result
    is_cut = any(each.is_cut for each in counts)
    return Count(result, counts[0].uses, is_cut=is_cut) if counts else result


def _printed(function: Function, obj: Any, *args: Any, **kwargs: Any) -> Any:
    def number(leaf: Any) -> Any:
        if type(leaf) is Shape:
            return [*map(number, leaf)]
        return leaf.uses.text(leaf.value) if type(leaf) is Count else leaf

    return function(mapped(obj, number), *args, **kwargs)


def _tensor_class(name: str) -> LookAlike:
    """Such as `torch.FloatTensor`, which takes either lengths or numbers."""
    original = getattr(torch, name)
    dtype = None if original is torch.Tensor else original.dtype

    def make(*args: Any, **kwargs: Any) -> Any:
        are_lengths = all(isinstance(each, int | torch.Size) for each in args)
        if are_lengths and counts_in(args):
            return torch.empty(*args, dtype=dtype, **kwargs)
        return _converted(original, *args, **kwargs)

    return LookAlike(name, (), {"original": original, "make": make})


def _number_class(original: type) -> LookAlike:
    """Such as `np.float32`."""

    def make(*args: Any) -> Any:
        is_same = original is np.int64 and counts_in(args) and type(plain(args[0])) is int
        return args[0] if is_same else _computed(original, *args)

    return LookAlike(original.__name__, (), {"original": original, "make": make})


LISTENERS: dict[Function, Function] = {}  # of those modules' functions, under any other name
_BUILTINS: tuple[Any, ...] = (_Int, _Float, _Range, _List, _Type, _Map, _Min())
_DRAWS = ("permutation", "choice", "random", "uniform", "normal", "standard_normal", "binomial")
for _name in (*_DRAWS, "integers"):
    setattr(_Generator, _name, partialmethod(_Generator.draw, _name))
_NUMPY = _Module(
    np,
    dict.fromkeys(("zeros", "ones", "full"), _filled) | {"arange": _numbered},
    {each.__name__: _number_class(each) for each in (np.int64, np.float32, np.float64)},
    random=_Module(
        np.random,
        dict.fromkeys((*_DRAWS, "rand", "randn", "randint"), _drawn) | {"default_rng": _generator},
    ),
)
_TORCH = _Module(
    torch,
    dict.fromkeys(("tensor", "as_tensor", "from_numpy"), _converted)
    | dict.fromkeys(("stack", "cat"), _joined),
    {"Tensor": _tensor_class("Tensor")},
    Size=_Size,
    **{name: _tensor_class(name) for name in ("FloatTensor", "DoubleTensor", "LongTensor")},
)
_MATH = _Module(
    math, dict.fromkeys(("sqrt", "exp", "pow", "log", "log1p", "log2", "log10"), _computed)
)
_RANDOM = _Module(
    random, dict.fromkeys(("randint", "randrange", "sample"), _drawn) | {"random": chance.fraction}
)
_JSON = _Module(json, dict.fromkeys(("dump", "dumps"), _printed))
SHADOWS: tuple[Any, ...] = (
    *_BUILTINS,
    _TORCH,
    _NUMPY,
    _NUMPY.stand_ins["random"],
    _MATH,
    _RANDOM,
    _JSON,
)
