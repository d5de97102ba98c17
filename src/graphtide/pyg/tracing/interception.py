"""Hearing of calls that torch does not report, such as those of PyG's own functions.

For as long as a model is traced, each is replaced by a wrapper wherever it has been imported, as
`torch.fx` does. In any other thread, and afterwards, a wrapper only calls its function.
"""

import sys
import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from functools import wraps
from types import ModuleType
from typing import Any

import torch

from graphtide.pyg.tracing.bytecode import bytecode_of

Function = Callable[..., Any]


class _CalledName(str):
    """A key that is found only by a call of this name, in the thread that has made the key.

    A module's names are the same for every thread, and for every use. But Python asks each key of
    its dictionary that has the name's hash whether it is that name, before it tries the builtins.
    """

    __hash__ = str.__hash__

    def __init__(self, name: str) -> None:
        self._name, self._thread = name, threading.get_ident()

    def __eq__(self, other: object) -> bool:
        frame = sys._getframe(1)
        is_asked = self._thread == threading.get_ident() and self._name == other
        return is_asked and bytecode_of(frame.f_code).is_callee(frame.f_lasti)


@contextmanager
def intercepted(
    functions: Mapping[Function, Function],
    methods: Mapping[tuple[type, str], Function],
    builtins: Mapping[str, Function],
) -> Iterator[Callable[[dict[str, Any]], None]]:
    """Have their listeners make this thread's calls. A listener is given the function first.

    It gives a function that adopts a namespace of the model's own code, which need be no module's.
    There, calls of the `builtins` go to their stand-ins. One thread at a time may use this.
    """
    threads, adopted = {threading.get_ident()}, dict[int, object]()

    def wrapped(function: Function, listener: Function) -> Function:
        @wraps(function, updated=())
        def wrapper(*args: Any, **kwargs: Any) -> Any:
            if threading.get_ident() in threads:
                return listener(function, *args, **kwargs)
            return function(*args, **kwargs)

        return wrapper

    def adopt(namespace: dict[str, Any]) -> None:
        if id(namespace) not in adopted:
            adopted[id(namespace)] = namespace
            _replace(namespace, wrappers, undo)
            for name in builtins.keys() - namespace.keys():
                undo.callback(namespace.pop, key := _CalledName(name), None)
                namespace[key] = builtins[name]

    wrappers = {id(each): wrapped(each, listener) for each, listener in functions.items()}
    with ExitStack() as undo:
        undo.callback(threads.clear)
        _introduce_to_torch(wrappers, undo)
        for (owner, name), listener in methods.items():
            original = getattr(owner, name)
            if name in vars(owner):
                undo.callback(setattr, owner, name, vars(owner)[name])
            else:
                undo.callback(delattr, owner, name)
            setattr(owner, name, wrapped(original, listener))
        for module in list(sys.modules.values()):
            if type(module) is ModuleType:
                _replace(vars(module), wrappers, undo)
        yield adopt


def _replace(namespace: dict[str, Any], by_id: Mapping[int, object], undo: ExitStack) -> None:
    if not by_id.keys().isdisjoint(map(id, list(namespace.values()))):
        originals = {name: each for name, each in list(namespace.items()) if id(each) in by_id}
        undo.callback(namespace.update, originals)
        namespace.update({name: by_id[id(each)] for name, each in originals.items()})


def _introduce_to_torch(wrappers: Mapping[int, Function], undo: ExitStack) -> None:
    """It knows its own functions by their ids, in tables that it fills once, on first use."""
    with torch.device("cpu"):
        torch.empty(0)
    operators = torch.jit._builtins._get_builtin_table()  # type: ignore[no-untyped-call]
    for original in wrappers.keys() & operators.keys():
        undo.callback(operators.pop, id(wrappers[original]))
        operators[id(wrappers[original])] = operators[original]
