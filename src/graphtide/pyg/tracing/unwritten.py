"""Keeping a model from reading what `torch.empty` has left in memory.

Such a tensor is filled with a number that stands for "unwritten". The model may view it, copy it
and write to it. It may compute with it only once none of those numbers is left.
"""

import math
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils.weak import WeakIdKeyDictionary

from graphtide.pyg.tracing.gate import called_by_the_model
from graphtide.pyg.tracing.symbols import leaves

_READS = "it reads what torch.empty has left in memory, where torch.zeros would give zeros"
_EMPTY = ("empty", "empty_like", "empty_strided", "new_empty", "new_empty_strided")
_COPYING = ("clone", "_to_copy")
_ODD_INTEGER = 0x5B


class Unwritten(TorchDispatchMode):
    """Watches one call."""

    def __init__(self, refuse: Callable[[str], BaseException]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._refuse = refuse
        self._storages: Any = WeakIdKeyDictionary()  # that began unwritten

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name, kwargs = func.overloadpacket.__name__, kwargs or {}
        with torch._C.DisableTorchFunction():
            takes_numbers = not (func.is_view or name.endswith("_like") or name.startswith("new_"))
            read = _read_by(func, args, kwargs) if self._storages and takes_numbers else []
            gaps = [found for each in read if (found := self._gaps_in(each)) is not None]
            if gaps and name not in _COPYING:
                raise self._refuse(_READS)
            result = func(*args, **kwargs)
            is_new = name in _EMPTY and _has_memory(result) and called_by_the_model() == ""
            if gaps or is_new:
                self._storages[result.untyped_storage()] = True
                numbers, mark = _marked(result)
                numbers.masked_fill_(gaps[0] if gaps else torch.tensor(True), mark)
            return result

    def _gaps_in(self, tensor: object) -> Tensor | None:
        """Which of its numbers are unwritten, if any is."""
        if not (isinstance(tensor, Tensor) and _has_memory(tensor)):
            return None
        if tensor.untyped_storage() not in self._storages:
            return None
        numbers, mark = _marked(tensor)
        gaps = numbers.isnan() if math.isnan(mark) else numbers == mark
        return gaps if gaps.any() else None


def _read_by(func: Any, args: Any, kwargs: dict[str, Any]) -> list[object]:
    parameters = func._schema.arguments
    given = dict(zip((each.name for each in parameters), args, strict=False)) | kwargs
    written = {each.name for each in parameters if each.alias_info and each.alias_info.is_write}
    return leaves([each for name, each in given.items() if name not in written])


def _has_memory(tensor: Tensor) -> bool:
    return tensor.layout == torch.strided and tensor.is_cpu and tensor.numel() > 0


def _marked(tensor: Tensor) -> tuple[Tensor, float]:
    """Its numbers, and the one that stands for "unwritten"."""
    if tensor.is_floating_point() or tensor.is_complex():
        return tensor, math.nan
    numbers = tensor.view(torch.uint8) if tensor.dtype == torch.bool else tensor
    return numbers, torch.iinfo(numbers.dtype).max - _ODD_INTEGER
