"""Hearing of calls that torch does not report, such as those of PyG's own functions.

For as long as a model is traced, each is replaced by a wrapper wherever it has been imported, as
`torch.fx` does. In any other thread, and afterwards, a wrapper only calls its function.
"""

import builtins
import sys
import sysconfig
import threading
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from functools import wraps
from itertools import chain
from types import CodeType, FunctionType, ModuleType
from typing import Any

import torch

from graphtide.pyg.tracing.callees import CalledName
from graphtide.pyg.tracing.symbols import is_library

Function = Callable[..., Any]

_STANDARD = ("<frozen", sysconfig.get_path("stdlib"))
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
    shadows: Collection[Any],
    imported: Mapping[Function, Function],
) -> Iterator[None]:
    """Have their listeners make this thread's calls. A listener is given the function first.

    Each of the `shadows` hides its `original` in the author's modules, but a builtin only where
    this thread calls it. The `imported` functions too have listeners only in those modules.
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
    stand_ins = {id(each): wrapped(each, listener) for each, listener in imported.items()}
    modules = {id(each.original): each for each in shadows if isinstance(each, ModuleType)}
    with _one_at_a_time, ExitStack() as undo:
        undo.callback(threads.clear)
        undo.callback(_heard.clear)
        _heard.update(threads)
        _introduce_to_torch(wrappers | stand_ins, undo)
        for (owner, name), listener in methods.items():
            original = getattr(owner, name)
            if name in vars(owner):
                undo.callback(setattr, owner, name, vars(owner)[name])
            else:
                undo.callback(delattr, owner, name)
            setattr(owner, name, wrapped(original, listener))
        own = _namespaces_of_code(model)
        for namespace in (*_namespaces_of_modules(), *own):
            _replace(namespace, wrappers, undo)
        for namespace in (each for each in own if not is_library(each.get("__name__", ""))):
            _replace(namespace, stand_ins | modules, undo)
            _hide_builtins(namespace, shadows, undo)
        yield


@contextmanager
def converted(model: torch.nn.Module, kind: type, convert: Function) -> Iterator[None]:
    """Meanwhile, so is each object of this kind that the model keeps, or its code's modules do."""
    with ExitStack() as undo:
        for namespace in (*map(vars, model.modules()), *_namespaces_of_code(model)):
            found = [each for each in list(namespace.values()) if type(each) is kind]
            _replace(namespace, {id(each): convert(each) for each in found}, undo)
        yield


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


def _hide_builtins(namespace: dict[str, Any], shadows: Collection[Any], undo: ExitStack) -> None:
    for shadow in shadows:
        name = shadow.original.__name__
        if name not in namespace and vars(builtins).get(name) is shadow.original:
            undo.callback(namespace.pop, key := CalledName(name), None)
            namespace[key] = shadow


def _namespaces_of_modules() -> Iterator[dict[str, Any]]:
    return (vars(each) for each in list(sys.modules.values()) if type(each) is ModuleType)


def _namespaces_of_code(model: torch.nn.Module) -> list[dict[str, Any]]:
    """Those of the model's methods, which may come from `exec`, and of their helpers."""
    owners = {base for module in model.modules() for base in type(module).__mro__}
    functions = [x for owner in owners for x in vars(owner).values() if type(x) is FunctionType]
    for function in functions:  # which grows
        if not is_library(function.__globals__.get("__name__", "")):
            functions += {*_helpers_of(function)} - {*functions}
    return [*{id(each.__globals__): each.__globals__ for each in functions}.values()]


def _helpers_of(function: FunctionType) -> Iterator[FunctionType]:
    """The functions that it names, itself or in a module, unless they came with Python or pip."""
    names = _names_in(function.__code__)
    named = [function.__globals__.get(name) for name in names]
    for cell in function.__closure__ or ():
        with suppress(ValueError):  # it is empty
            named.append(cell.cell_contents)
    named += [vars(x).get(name) for x in named if type(x) is ModuleType for name in names]
    for each in (each for each in named if type(each) is FunctionType):
        source = each.__code__.co_filename
        if not source.startswith(_STANDARD) and "-packages/" not in source:
            yield each


def _names_in(code: CodeType) -> list[str]:
    inner = (each for each in code.co_consts if isinstance(each, CodeType))
    return [*code.co_names, *chain.from_iterable(map(_names_in, inner))]
