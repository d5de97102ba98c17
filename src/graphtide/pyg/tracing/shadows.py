"""What some names mean in the model's own modules while it is traced, to keep counts as such."""

import json
import math
from functools import partial
from types import ModuleType
from typing import Any

import numpy as np
import torch

from graphtide.pyg.tracing.counts import (
    Count,
    Listing,
    LookAlike,
    Shape,
    asking_site,
    counts_in,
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
        found = type(args[0].value) if found in (Count, Listing, Starts) else found
        return _Size if found in (Shape, torch.Size) else found


class _Map(metaclass=LookAlike):
    original = map

    @staticmethod
    def make(function: Any, *iterables: Any, **kwargs: Any) -> Any:
        """As in `map(int, x.shape)`, which calls that for the model."""
        found = (each for each in _BUILTINS if each.original is function)
        return map(next(found, function), *iterables, **kwargs)


class _Module(ModuleType):
    """In which each of some functions has a listener, which is given the function first."""

    def __init__(self, original: ModuleType, listeners: dict[str, Function], **more: Any) -> None:
        heard = {name: partial(each, getattr(original, name)) for name, each in listeners.items()}
        vars(self).update(stand_ins=heard | more, original=original)

    def __getattr__(self, name: str) -> Any:
        is_replaced = name in self.stand_ins and is_heard()  # other threads see this module too
        return self.stand_ins[name] if is_replaced else getattr(self.original, name)

    def __setattr__(self, name: str, value: Any) -> None:
        setattr(self.original, name, value)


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
    result = function(*plain(numbers))
    return next((Count(result, each.uses) for each in numbers if type(each) is Count), result)


def _printed(function: Function, obj: Any, *args: Any, **kwargs: Any) -> Any:
    def number(leaf: Any) -> Any:
        if type(leaf) is Shape:
            return [*map(number, leaf)]
        return leaf.uses.text(leaf.value) if type(leaf) is Count else leaf

    return function(mapped(obj, number), *args, **kwargs)


def _tensor_class(name: str) -> LookAlike:
    """Such as `torch.FloatTensor`, which takes either lengths or numbers."""
    original = getattr(torch, name)

    def make(*args: Any, **kwargs: Any) -> Any:
        are_lengths = all(isinstance(each, int | torch.Size) for each in args)
        if are_lengths and counts_in(args):
            return torch.empty(*args, dtype=original.dtype, **kwargs)
        return _converted(original, *args, **kwargs)

    return LookAlike(name, (), {"original": original, "make": make, "dtype": original.dtype})


_BUILTINS: tuple[Any, ...] = (_Int, _Float, _Range, _List, _Type, _Map, _Min())
_NUMPY = _Module(np, dict.fromkeys(("zeros", "ones", "full"), _filled) | {"arange": _numbered})
_TORCH = _Module(
    torch,
    dict.fromkeys(("tensor", "as_tensor", "from_numpy"), _converted)
    | dict.fromkeys(("stack", "cat"), _joined),
    Size=_Size,
    **{name: _tensor_class(name) for name in ("FloatTensor", "DoubleTensor", "LongTensor")},
)
SHADOWS: dict[str, Any] = {each.original.__name__: each for each in _BUILTINS}
SHADOWS |= {"torch": _TORCH, "np": _NUMPY, "numpy": _NUMPY}
SHADOWS["math"] = _Module(math, dict.fromkeys(("sqrt", "log", "log2", "log10"), _computed))
SHADOWS["json"] = _Module(json, dict.fromkeys(("dump", "dumps"), _printed))
