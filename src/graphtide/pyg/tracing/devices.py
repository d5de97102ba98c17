"""What a model would do on a GPU, traced on a machine that may have none.

Torch switches autocast off for a device that it lacks. Here it stays as the model asks for it.
"""

import inspect
import sys
from collections.abc import Callable
from typing import Any

import torch

ON_A_GPU = {"is_cuda": True, "is_cpu": False, "is_available": True, "device": torch.device("cuda")}
ON_A_GPU |= {"device_count": 1, "get_device": 0}
GPU_TYPES = "torch.cuda."  # as a tensor's `type()` begins there
_ASKED = "_graphtide_asked"  # on each that is made while a model is traced


def on_the_cpu(argument: Any) -> Any:
    """The same argument, unless it names a GPU."""
    if isinstance(argument, str) and argument.startswith(GPU_TYPES):
        return argument.replace(GPU_TYPES, "torch.")
    is_gpu = isinstance(argument, str | torch.device) and str(argument).startswith("cuda")
    return "cpu" if is_gpu else argument


def _initialise(original: Callable[..., None], autocast: Any, *args: Any, **kwargs: Any) -> None:
    original(autocast, *args, **kwargs)
    given = inspect.signature(original).bind(autocast, *args, **kwargs).arguments
    setattr(autocast, _ASKED, bool(given.get("enabled", True)))


def _enter(original: Callable[..., Any], autocast: Any) -> Any:
    entered = original(autocast)
    gpus = inspect.unwrap(torch.cuda.device_count)()  # and not what the model is told
    if autocast.device == "cuda" and not gpus:  # leaving it undoes this
        is_asked = getattr(autocast, _ASKED, None)
        is_asked = not _is_disabled() if is_asked is None else is_asked
        torch.set_autocast_enabled("cuda", is_asked and autocast.fast_dtype != torch.float32)
    return entered


def _is_disabled() -> bool:
    """A decorator was made long before, and has forgotten. Only the source still says."""
    frame: Any = sys._getframe()
    while frame and frame.f_code.co_name != "decorate_autocast":
        frame = frame.f_back
    try:
        source = inspect.getsource(frame.f_locals["func"]) if frame else ""
    except (OSError, TypeError):
        return False
    return "False" in source.partition("def ")[0]


AUTOCAST = {(torch.autocast, "__init__"): _initialise, (torch.autocast, "__enter__"): _enter}
