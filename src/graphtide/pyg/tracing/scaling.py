"""Which lengths of a function's result would be others on a far larger graph.

A trial cannot show that where a length is still 1 there, or equals a width by chance. So the
function is called again on tensors that have only shapes, and take no memory.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any

import torch
from torch import Tensor

from graphtide.pyg.tracing.counts import Count, Shape
from graphtide.pyg.tracing.symbols import mapped

_TIMES = 2**26  # as large, so that a trial stands for billions of vertices
_SHAPES_ONLY, _DEVICES = torch.device("meta"), ("cpu", "cuda")


def lengths_that_grow(
    function: Callable[..., Any], given: Any, shapes: Sequence[Shape], result: Tensor
) -> set[int] | None:
    """Or None, if shapes alone do not say. The `shapes` are those of the tensors that are given."""
    remaining = iter(shapes)

    def larger(argument: Any) -> Any:
        if type(argument) is Count:
            return (argument.value or 1) * _TIMES
        if type(argument) is Shape:
            return tuple(map(larger, argument))
        if type(argument) is slice:
            return slice(*map(larger, (argument.start, argument.stop, argument.step)))
        if isinstance(argument, Tensor):
            return torch.empty(larger(next(remaining)), dtype=argument.dtype, device=_SHAPES_ONLY)
        is_device = isinstance(argument, str | torch.device) and str(argument).startswith(_DEVICES)
        return _SHAPES_ONLY if is_device else argument

    with suppress(RuntimeError):  # they may be too large even so
        args, kwargs = mapped(given, larger)
        return _lengths_that_differ(result, function, args, kwargs, bool(shapes))
    return None


def _lengths_that_differ(
    result: Tensor, function: Callable[..., Any], args: Any, kwargs: Any, has_tensors: bool
) -> set[int] | None:
    # A function that takes a device must be told, or it might really make something so large.
    for keywords in [kwargs | {"device": _SHAPES_ONLY}, kwargs][: 1 + has_tensors]:
        with suppress(Exception):  # whichever it raises when it takes no device, or needs numbers
            lengths = zip(result.shape, function(*args, **keywords).shape, strict=True)
            return {length for length, other in lengths if length != other}
    return None
