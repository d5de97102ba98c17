"""Using the caller's own model for a while, and giving it back as it was.

A copy is not enough: its lambdas and hooks still refer to the original, and the last check runs it.
"""

import copy
import os
import threading
from collections import OrderedDict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import torch
from torch import Tensor
from torch.nn.parameter import is_lazy
from torch_geometric import nn

from graphtide.protocol.errors import InvalidInput
from graphtide.pyg.tracing.symbols import leaves

# Tracing replaces functions for the whole process, and so does turning torch.compile off.
one_at_a_time = threading.RLock()
_exporting: list[int] = []  # the id of the process that began each export that is under way


@contextmanager
def exporting() -> Iterator[None]:
    """Raises `InvalidInput` where an export would wait for ever for its turn.

    A fork copies the locks that another thread holds, Numba's too, and the functions that it has
    replaced, but not the thread that would put them back.
    """
    if {*_exporting} - {os.getpid()}:
        raise InvalidInput(
            "cannot export in a process that was forked during another export. Fork it between "
            'exports, or start it with multiprocessing.get_context("spawn")'
        )
    _exporting.append(pid := os.getpid())
    try:
        yield
    finally:
        _exporting.remove(pid)


@contextmanager
def borrowed(model: torch.nn.Module) -> Iterator[None]:
    """Meanwhile it is in eval mode, and has forgotten the graph that it was trained on."""
    with one_at_a_time, ExitStack() as undo:
        for module in model.modules():
            for holder in (vars(module), *vars(module).values()):
                if type(holder) in (dict, OrderedDict, list, set):
                    undo.callback(_refill, holder, copy.copy(holder))
            forget_graph(module)
            if isinstance(module, nn.MessagePassing) and hasattr(module, "cached"):
                module.cached = False
        for tensor in {id(each): each for each in tensors_of(model)}.values():
            if tensor.layout == torch.strided and not is_lazy(tensor):
                undo.callback(_put_back, tensor, tensor.detach().clone())
        model.eval()
        yield


def tensors_of(model: torch.nn.Module) -> Iterator[Tensor]:
    """Its parameters and buffers, and whatever others it keeps."""
    kept = (each for module in model.modules() for each in leaves(vars(module)))
    return (each for each in kept if isinstance(each, Tensor))


def forget_graph(module: torch.nn.Module) -> None:
    """Empty a convolution's caches. A flag that is named like one stays."""
    for name, each in vars(module).items() if isinstance(module, nn.MessagePassing) else ():
        if name.startswith("_cached") and not isinstance(each, int | float | str):
            vars(module)[name] = None


def _refill(holder: Any, contents: Any) -> None:
    holder.clear()
    (holder.extend if isinstance(holder, list) else holder.update)(contents)


def _put_back(tensor: Tensor, numbers: Tensor) -> None:
    """Even in eval mode some change, such as the rows of an Embedding with a max_norm."""
    if not torch.equal(tensor, numbers):
        tensor.data.copy_(numbers)
