"""The allow-list: what a model's own code may use, since it gives the same answer at every call.

The model's own functions and classes need no entry, because the gate watches them as they run.
Everything else is judged by the module that defines it, under whatever name the model has it.
"""

import builtins
from collections.abc import Iterator
from functools import lru_cache, partial
from types import (
    BuiltinFunctionType,
    CodeType,
    FunctionType,
    MethodDescriptorType,
    MethodType,
    MethodWrapperType,
    ModuleType,
    WrapperDescriptorType,
)
from typing import Any

import numpy as np

from graphtide.pyg.tracing.authors import Author, author_of, is_generated, module_of

# Each stands for all that is inside it. Logging and warnings tell the model nothing.
_MODULES = """
    torch torch_geometric torch_scatter torch_sparse pyg_lib graphtide.pyg.tracing
    abc argparse.Namespace argparse._AttributeHolder bisect builtins codecs collections contextlib
    copy dataclasses encodings enum functools heapq importlib._bootstrap inspect itertools logging
    math numbers operator re string types typing typing_extensions warnings weakref weakrefset
    numpy._core._methods numpy.core._methods numpy.dtype numpy.dtypes numpy.ndarray numpy.ufunc
"""
# These draw, count, read files or the machine, use threads, catch errors, or hide what they do.
_EXCEPT = """
    torch.random torch.cuda.random torch.Generator torch._C.Generator torch.serialization torch.hub
    torch.distributed torch.multiprocessing torch.futures torch.jit._async torch.utils.data
    torch.optim
    torch.cuda.memory torch.cuda.streams torch.jit.ScriptFunction torch._C.ScriptMethod
    torch.ScriptMethod torch.get_num_threads torch.get_num_interop_threads
    torch_geometric.datasets torch_geometric.io torch_geometric.loader
    torch_geometric.edge_index.EdgeIndex torch_geometric.index.Index
    torch_geometric.profile torch_geometric.sampler torch_geometric.seed
    contextlib.suppress contextlib.ExitStack contextlib._BaseExitStack
    operator.attrgetter operator.methodcaller
"""
_BUT = """
    torch.cuda.memory.empty_cache torch.optim.swa_utils torch.distributed.is_available
    torch.distributed.distributed_c10d.is_initialized
"""
_BUILTINS = """
    abs all any bin callable chr divmod format hex isinstance issubclass iter len max min next ord
    pow print repr round setattr delattr sorted sum
"""
_READING_SETTINGS = """
    __getattr__ __getitem__ __contains__ __iter__ __len__ __eq__ get keys items ListIterator
"""
_ALLOWED = dict.fromkeys(_MODULES.split(), True) | dict.fromkeys(_EXCEPT.split(), False)
_ALLOWED |= {
    f"omegaconf.{kind}.{method}": True
    for kind in ("dictconfig.DictConfig", "listconfig.ListConfig", "basecontainer.BaseContainer")
    for method in _READING_SETTINGS.split()
}
_ALLOWED |= dict.fromkeys(_BUT.split(), True)
_PURE_BUILTINS = frozenset(_BUILTINS.split())


def forbidden_call(namespace: dict[str, Any], code: CodeType) -> str | None:
    """The name of this Python function, unless the model may call it."""
    author, module = author_of(namespace, code), module_of(namespace)
    name = f"{module}.{code.co_qualname}"
    is_free = author is Author.MODEL or is_generated(module, code.co_filename)
    return None if is_free or _is_listed(name) else name


def forbidden(value: Any) -> str | None:
    """The name of this value, or of its class, unless the model may use it."""
    kind: Any = type(value)
    if kind is FunctionType:
        return forbidden_call(value.__globals__, value.__code__)
    if kind in (MethodType, staticmethod, classmethod):
        return forbidden(value.__func__)
    if issubclass(kind, partial):
        return forbidden(value.func)
    if kind in (MethodDescriptorType, WrapperDescriptorType, MethodWrapperType):
        return _forbidden_class(value.__objclass__)
    if issubclass(kind, BuiltinFunctionType):
        return _forbidden_builtin(value)
    if kind.__name__ in ("cython_function_or_method", "_ArrayFunctionDispatcher"):
        return f"{value.__module__}.{value.__name__}"
    return _forbidden_class(value if issubclass(kind, type) else kind)


def _forbidden_builtin(function: BuiltinFunctionType) -> str | None:
    owner = function.__self__
    if owner is builtins:
        return None if function.__name__ in _PURE_BUILTINS else function.__name__
    if function.__module__ or owner is None or type(owner) is ModuleType:
        name = f"{function.__module__ or 'builtins'}.{function.__name__}"
        return None if _is_listed(name) else name
    return (kind := forbidden(owner)) and f"{kind}.{function.__name__}"


@lru_cache(maxsize=1024)
def _forbidden_class(kind: type) -> str | None:
    """Its Python methods are judged when they are called. That leaves those that are compiled."""
    if issubclass(kind, np.generic) and not issubclass(kind, np.datetime64):
        return None
    names = (f"{each.__module__}.{each.__qualname__}" for each in _compiled_bases(kind))
    return next((name for name in names if not _is_listed(name)), None)


def _compiled_bases(kind: type) -> Iterator[type]:
    for base in kind.__mro__:
        if base.__name__ == "pybind11_object":  # whose subclasses are judged in its place
            continue
        owners = (
            getattr(each, "__objclass__", None) or getattr(each, "__self__", None)
            for each in vars(base).values()
            if type(each) in (WrapperDescriptorType, MethodDescriptorType, BuiltinFunctionType)
        )
        if any(each is base for each in owners):
            yield base


@lru_cache(maxsize=4096)
def _is_listed(name: str) -> bool:
    """By the longest entry that it begins with. A compiled half, such as `_operator`, counts."""
    name = name.lstrip("_")
    while name and name not in _ALLOWED:
        name = name.rpartition(".")[0]
    return _ALLOWED.get(name, False)
