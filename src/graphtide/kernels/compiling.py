"""How kernels are compiled. Every kernel of the engine goes through here.

Kernels allocate nothing, so they are compiled without reference counting, which would otherwise
cost two atomic operations for each array at each call between kernels. They release the GIL.

Numba compiles each global that a kernel reads into its code, and so into the cache, where every
later process finds it. So such a global can never be assigned again: that raises.
"""

import itertools
import os
import secrets
import sys
from collections import defaultdict
from collections.abc import Callable
from types import FunctionType, ModuleType
from typing import Any, TypeVar, cast

import numba
import numpy.ma  # noqa: F401 - or a kernel's first call would, and two threads may race for it
from numba.core import codegen, compiler
from numba.core.bytecode import FunctionIdentity
from numba.core.ccallback import CFunc
from numba.core.sigutils import normalize_signature

from graphtide.kernels.caching import KernelCache
from graphtide.kernels.entrance import WithEntrance
from graphtide.kernels.fingerprints import names_in

_Function = TypeVar("_Function", bound=Callable[..., Any])
_OPTIONS = {"nogil": True, "error_model": "numpy", "_nrt": False, "no_cfunc_wrapper": True}
_frozen_names: defaultdict[ModuleType, set[str]] = defaultdict(set)
_frozen_functions: set[Callable[..., Any]] = set()


def kernel(function: _Function) -> _Function:
    """Compile a function that Python calls, and keep the result on disk."""
    dispatcher = numba.njit(pipeline_class=WithEntrance, **_OPTIONS)(function)
    return cast(_Function, _without_literals(_cached(dispatcher, function)))


def brief_kernel(function: _Function) -> _Function:
    """A `kernel` that keeps the GIL. On a crowded host, getting it back takes longer than this."""
    dispatcher = numba.njit(**_OPTIONS | {"nogil": False})(function)
    return cast(_Function, _without_literals(_cached(dispatcher, function)))


def typed_kernel(function: _Function, signature: Any) -> _Function:
    """A `kernel` that is compiled now, and raises `TypeError` for arguments of any other type."""
    dispatcher = _cached(numba.njit(**_OPTIONS)(function), function)
    dispatcher.compile(signature)
    dispatcher.disable_compile()
    return cast(_Function, dispatcher)


def unchecked(compiled: _Function, *arguments: Any) -> _Function:
    """A kernel's code for arguments of the types of these. It must never be given any others.

    Numba works out the types anew at each call, which for a large view takes over 10 microseconds.
    """
    dispatcher, kinds = cast(Any, compiled), tuple(map(numba.typeof, arguments))
    if kinds not in dispatcher.overloads:
        dispatcher.compile(kinds)
    return cast(_Function, dispatcher.get_overload(kinds))


def c_function(function: Callable[..., Any], signature: Any) -> Any:
    """Compile a function that is called by its `address`, and keep the result on disk."""
    options = {"error_model": "numpy", "_nrt": False}
    compiled = _cached(CFunc(function, normalize_signature(signature), {}, options), function)
    compiled.compile()
    return compiled


def inline(function: _Function) -> _Function:
    """Compile a function that only kernels call, and keep its IR on disk for all that do."""
    options = {"forceinline": True, "no_cpython_wrapper": True, "pipeline_class": _ForInlining}
    dispatcher = numba.njit(**options, **_OPTIONS)(function)
    return cast(_Function, _without_literals(_cached(dispatcher, function)))


def uncompiled(function: Callable[..., Any]) -> Callable[..., Any]:
    """An `inline` function as it was written, for Python to call. Arithmetic works on arrays."""
    return cast(Callable[..., Any], cast(Any, function).py_func)


class _LibraryForInlining(codegen.JITCodeLibrary):  # type: ignore[misc]
    """Callers take only its IR. Numba would make machine code of it too, which nothing runs."""

    def _optimize_final_module(self) -> None:
        """That is done once for the whole kernel, and not again at each level of inlining."""

    def _finalize_final_module(self) -> None:
        self._finalized = True
        self._get_module_for_linking()  # which keeps a copy
        for function in self._final_module.functions:
            if not function.is_declaration:
                function.linkage = "available_externally"
        super()._finalize_final_module()


class _ForInlining(compiler.Compiler):  # type: ignore[misc]
    def compile_extra(self, function: Callable[..., Any]) -> Any:
        target = self.state.targetctx.codegen()
        self.state.library = _LibraryForInlining(target, function.__qualname__)
        self.state.library.enable_object_caching()
        return super().compile_extra(function)


class _ModuleWithKernels(ModuleType):
    """Every way of patching a module from outside goes through here."""

    def __setattr__(self, name: str, value: object) -> None:
        if name in _frozen_names[self] and vars(self).get(name, value) is not value:
            raise AttributeError(
                f"{self.__name__}.{name} is compiled into a kernel: pass it as an argument instead"
            )
        super().__setattr__(name, value)


def _freeze_globals(function: Callable[..., Any]) -> None:
    """Those that it names, in its own module or in another, and those of its intrinsics."""
    if function in _frozen_functions:
        return
    _frozen_functions.add(function)
    names, own = names_in(function.__code__), sys.modules[function.__module__]
    for module in (own, *(vars(own).get(name) for name in names)):
        if isinstance(module, ModuleType) and module.__name__.startswith("graphtide."):
            module.__class__ = _ModuleWithKernels
            _frozen_names[module] |= names
            for name in names & vars(module).keys():
                called = getattr(vars(module)[name], "__wrapped__", vars(module)[name])
                if isinstance(called, FunctionType):
                    _freeze_globals(called)


def _cached(compiled: Any, function: Callable[..., Any]) -> Any:
    _freeze_globals(function)
    compiled._cache = KernelCache(function, repr(getattr(compiled, "targetoptions", None)))
    return compiled


def _without_literals(dispatcher: Any) -> Any:
    """Numba would compile a function again for each constant that a kernel passes to it."""
    resolve = dispatcher.get_call_template
    dispatcher.get_call_template = lambda args, keywords: resolve(
        tuple(map(numba.types.unliteral, args)), keywords
    )
    return dispatcher


def _number_symbols_apart() -> None:
    """Only a counter tells apart the symbols of two closures. A kernel links functions that other
    processes compiled, so no two may count alike."""
    FunctionIdentity._unique_ids = itertools.count(secrets.randbits(62))


_number_symbols_apart()
os.register_at_fork(after_in_child=_number_symbols_apart)
