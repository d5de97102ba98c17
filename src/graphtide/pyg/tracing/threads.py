"""Noticing work that a traced model hands to another thread, where the tracer does not see it."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from threading import Thread
from typing import Any

from torch import Tensor
from torch.overrides import TorchFunctionMode

from graphtide.pyg.tracing.symbols import leaves


class _Watcher(TorchFunctionMode):
    def __init__(self, on_use: Callable[[Tensor], None]) -> None:
        super().__init__()
        self._on_use = on_use

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        for tensor in (each for each in leaves([args, kwargs]) if isinstance(each, Tensor)):
            self._on_use(tensor)
        return func(*args, **(kwargs or {}))


def watched(on_use: Callable[[Tensor], None]) -> dict[tuple[type, str], Callable[..., Any]]:
    """Listeners to intercept with. They report each tensor that such work gives to torch."""

    def run(work: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        with _Watcher(on_use):
            return work(*args, **kwargs)

    def start(original: Callable[..., None], thread: Any) -> None:
        thread.run = partial(run, thread.run)
        original(thread)

    def submit(original: Callable[..., Any], pool: object, /, *args: Any, **kwargs: Any) -> Any:
        return original(pool, run, *args, **kwargs)

    return {(Thread, "start"): start, (ThreadPoolExecutor, "submit"): submit}
