"""Hearing of calls that torch does not report, such as those of PyG's own functions.

For as long as a model is traced, each is replaced by a wrapper wherever it has been imported, as
`torch.fx` does. In any other thread, and afterwards, a wrapper only calls its function.
"""

import builtins
import sys
import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from functools import wraps
from types import FunctionType, ModuleType
from typing import Any

import torch

from graphtide.pyg.tracing.callees import CalledName
from graphtide.pyg.tracing.symbols import is_library

Function = Callable[..., Any]

_one_at_a_time = threading.Lock()
_heard: set[int] = set()  # the thread that holds that lock


def is_heard() -> bool:
    """Whether this thread is tracing a model."""
    return threading.get_ident() in _heard


@contextmanager
def intercepted(
    model: torch.nn.Module,
    functions: Mapping[Function, Function],
    methods: Mapping[tuple[type, str], Function],
    shadows: Mapping[str, Any],
) -> Iterator[None]:
    """Have their listeners make this thread's calls. A listener is given the function first.

    Each of the `shadows` hides its `original` under that name, in the author's modules. It hides a
    builtin only where this thread calls that.
    """
    threads = {threading.get_ident()}

    def wrapped(function: Function, listener: Function) -> Function:
        @wraps(function, updated=())
        def wrapper(*args: Any, **kwargs: Any) -> Any:
            if threading.get_ident() in threads:
                return listener(function, *args, **kwargs)
            return function(*args, **kwargs)

        return wrapper

    wrappers = {id(each): wrapped(each, listener) for each, listener in functions.items()}
    with _one_at_a_time, ExitStack() as undo:
        undo.callback(threads.clear)
        undo.callback(_heard.clear)
        _heard.update(threads)
        _introduce_to_torch(wrappers, undo)
        for (owner, name), listener in methods.items():
            original = getattr(owner, name)
            if name in vars(owner):
                undo.callback(setattr, owner, name, vars(owner)[name])
            else:
                undo.callback(delattr, owner, name)
            setattr(owner, name, wrapped(original, listener))
        for namespace in _namespaces(model):
            if not wrappers.keys().isdisjoint(map(id, list(namespace.values()))):
                originals = {name: each for name, each in namespace.items() if id(each) in wrappers}
                undo.callback(namespace.update, originals)
                namespace.update({name: wrappers[id(each)] for name, each in originals.items()})
        for namespace in {id(each): each for each in _namespaces_of_classes(model)}.values():
            if not is_library(namespace.get("__name__", "")):
                _hide(namespace, shadows, undo)
        yield


def _introduce_to_torch(wrappers: Mapping[int, Function], undo: ExitStack) -> None:
    """It knows its own functions by their ids, in tables that it fills once, on first use."""
    with torch.device("cpu"):
        torch.empty(0)
    operators = torch.jit._builtins._get_builtin_table()  # type: ignore[no-untyped-call]
    for original in wrappers.keys() & operators.keys():
        undo.callback(operators.pop, id(wrappers[original]))
        operators[id(wrappers[original])] = operators[original]


def _hide(namespace: dict[str, Any], shadows: Mapping[str, Any], undo: ExitStack) -> None:
    for name, shadow in shadows.items():
        if namespace.get(name) is shadow.original:
            undo.callback(namespace.update, {name: shadow.original})
            namespace[name] = shadow
        elif name not in namespace and vars(builtins).get(name) is shadow.original:
            undo.callback(namespace.pop, key := CalledName(name), None)
            namespace[key] = shadow


def _namespaces(model: torch.nn.Module) -> Iterator[dict[str, Any]]:
    """Those of all modules, and of the model's classes, which may come from `exec`."""
    yield from (vars(each) for each in list(sys.modules.values()) if type(each) is ModuleType)
    yield from _namespaces_of_classes(model)


def _namespaces_of_classes(model: torch.nn.Module) -> Iterator[dict[str, Any]]:
    for owner in {base for module in model.modules() for base in type(module).__mro__}:
        methods = (each for each in vars(owner).values() if isinstance(each, FunctionType))
        yield from {id(each.__globals__): each.__globals__ for each in methods}.values()
