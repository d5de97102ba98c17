"""What some names mean in the model's own modules while it is traced, to keep counts as such."""

import math
from types import ModuleType
from typing import Any

import torch

from graphtide.pyg.tracing.counts import Count, LookAlike, Shape, counts_in


class _Int(int, metaclass=LookAlike):
    original = int
    __torch_function__ = Count.__torch_function__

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


class _Type(type, metaclass=LookAlike):
    """Or `type(2) is int` would be false."""

    original = type

    @staticmethod
    def make(*args: Any, **kwargs: Any) -> Any:
        found = type(*args, **kwargs)
        found = type(args[0].value) if found is Count else found
        return {int: _Int, type: _Type, torch.Size: _Size, Shape: _Size}.get(found, found)


class _Torch(ModuleType):
    original, Size = torch, _Size

    def __getattr__(self, name: str) -> Any:
        return getattr(torch, name)


SHADOWS: dict[str, Any] = {"int": _Int, "type": _Type, "Size": _Size, "torch": _Torch("torch")}
