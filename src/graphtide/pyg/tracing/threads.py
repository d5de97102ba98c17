"""Noticing work that a traced model hands to another thread, where the tracer does not see it.

Torch tells a mode only of its own thread's calls. It tells a tensor's class of any thread's.
"""

import threading
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor


def watched_class(on_use: Callable[[], None]) -> type[Tensor]:
    """Its tensors report any use of them by a thread other than this one."""
    owner = threading.get_ident()

    class Watched(Tensor):
        @classmethod
        def __torch_function__(cls, func: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
            if threading.get_ident() != owner:
                on_use()
            with torch._C.DisableTorchFunctionSubclass():
                return func(*args, **(kwargs or {}))

    return Watched
