"""Which lengths of a function's result would be others on a far larger graph.

A trial cannot show that where a length is still 1 there, or equals a width by chance. So the
function is called again on tensors that have only shapes, and take no memory.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any

import torch
from torch import Tensor

from graphtide.pyg.tracing.counts import Count, TracedShape
from graphtide.pyg.tracing.symbols import mapped

_FAR_LARGER = 2**26  # times, so that a trial stands for billions of vertices
_SHAPES_ONLY, _DEVICES = torch.device("meta"), ("cpu", "cuda")


def scaled(function: Callable[..., Any], given: Any, shapes: Sequence[TracedShape]) -> Any:
    """Its result, or None if it fails. The `shapes` are those of the tensors that are given."""
    with suppress(Exception):  # whichever it raises when it needs the numbers
        return _call(function, given, shapes)
    return None


def _call(function: Callable[..., Any], given: Any, shapes: Sequence[TracedShape]) -> Any:
    remaining = iter(shapes)

    def larger(argument: Any) -> Any:
        if type(argument) is Count:
            return argument.value * _FAR_LARGER or _FAR_LARGER - 1
        if type(argument) is TracedShape:
            return tuple(map(larger, argument))
        if type(argument) is slice:
            return slice(*map(larger, (argument.start, argument.stop, argument.step)))
        if isinstance(argument, Tensor):
            return torch.empty(larger(next(remaining)), dtype=argument.dtype, device=_SHAPES_ONLY)
        is_device = isinstance(argument, str | torch.device) and str(argument).startswith(_DEVICES)
        return _SHAPES_ONLY if is_device else argument

    args, kwargs = mapped(given, larger)
    try:  # or it might really make something so large
        return function(*args, **kwargs | {"device": _SHAPES_ONLY})
    except TypeError:
        return function(*args, **kwargs) if shapes else None
