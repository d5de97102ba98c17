"""All that goes into a kernel's machine code, as text: its own code, every function and constant
that it can reach, and the types of its arguments.

Names are taken from the bytecode, so an attribute that is named like a global counts too. An object
of an unknown class stands for itself by its `repr`. Both can only cause needless compiling.
"""

import sys
from collections.abc import Callable, Iterable
from enum import Enum
from functools import cache
from types import CodeType, FunctionType, ModuleType
from typing import Any

import numpy as np
import xxhash
from numba import types

_LIBRARIES = {"numba", "llvmlite", "numpy", *sys.stdlib_module_names}  # known by their versions


def of_function(function: Callable[..., Any]) -> str:
    reached = reached_from(function)
    parts = map(_own_part, reached)
    return repr([(digest, list(map(reached.index, called))) for digest, called in parts])


def reached_from(function: Callable[..., Any]) -> list[Callable[..., Any]]:
    """The function, and all of ours that it names, directly or not."""
    reached = [function]
    for each in reached:
        reached += [other for other in dict.fromkeys(_own_part(each)[1]) if other not in reached]
    return reached


def of_type(kind: Any) -> str:
    """Numba's own name for a named tuple leaves out its fields."""
    if isinstance(kind, types.CPointer):
        return f"{of_type(kind.dtype)}*"
    if isinstance(kind, types.Dispatcher):
        return of_function(kind.dispatcher.py_func)
    if isinstance(kind, types.BaseTuple):
        return repr((_describe(getattr(kind, "instance_class", tuple), []), *map(of_type, kind)))
    return str(kind)


def names_in(code: CodeType) -> set[str]:
    inner = (names_in(each) for each in code.co_consts if isinstance(each, CodeType))
    return set(code.co_names).union(*inner)


@cache
def _own_part(function: FunctionType) -> tuple[str, list[FunctionType]]:
    """A digest of all but the functions that it names, and those."""
    names, called = sorted(names_in(function.__code__)), list[FunctionType]()
    modules = (function.__globals__.get(name) for name in names)
    spaces = [vars(each) for each in modules if isinstance(each, ModuleType) and _is_ours(each)]
    named = [
        {name: each[name] for name in names if name in each}
        for each in (function.__globals__, *spaces)
    ]
    cells = [cell.cell_contents for cell in function.__closure__ or ()]
    text = _describe(
        (_name_of(function), function.__code__, function.__defaults__, cells, named), called
    )
    return xxhash.xxh3_128_hexdigest(text.encode()), called


def _describe(value: Any, called: list[FunctionType]) -> str:
    """Functions are only named, and added to `called`."""
    if (parts := _parts_of(value)) is not None:
        return f"({','.join(_describe(each, called) for each in parts)})"
    if isinstance(value, FunctionType) and _is_ours(value):
        called.append(value)
    return _name_of(value) if isinstance(value, FunctionType | ModuleType | type) else repr(value)


def _parts_of(value: Any) -> Iterable[Any] | None:
    parts: Iterable[Any] | None = None
    match value:
        case CodeType():
            parts = value.co_code, value.co_consts, value.co_names, value.co_varnames
        case np.ndarray():
            parts = value.dtype, value.shape, xxhash.xxh3_128_hexdigest(value.tobytes())
        case tuple() | list():
            parts = type(value), *value
        case dict():
            parts = value.items()
        case set() | frozenset():
            parts = sorted(value, key=repr)
        case Enum():
            parts = _name_of(type(value)), value.name, value.value
        case type() if issubclass(value, Enum):
            parts = value.__members__.items()
        case type() if hasattr(value, "_fields"):
            parts = _name_of(value), value._fields, getattr(value, "_field_defaults", None)
        case _ if not isinstance(value, ModuleType) and hasattr(value, "__wrapped__"):
            parts = type(value), value.__wrapped__
    return parts


def _name_of(value: Any) -> str:
    is_module = isinstance(value, ModuleType)
    return str(value.__name__) if is_module else f"{value.__module__}.{value.__qualname__}"


def _is_ours(value: Any) -> bool:
    return _name_of(value).partition(".")[0] not in _LIBRARIES
