"""Finding a kernel's code for some arguments, sooner than Numba does.

At each call Numba spells out the name of every field of every named tuple, which for large views
takes over 10 microseconds. Here a kernel walks the arguments' objects instead, and makes a *digest*
of all that decides their types. Numba is asked only once for each digest.

That relies on how CPython lays out a tuple, and NumPy an array. Their binary interfaces fix both.
"""

import functools
from collections.abc import Callable
from typing import Any, TypeVar

import numba
import numpy as np
from numba import types

from graphtide.kernels.compiling import brief_kernel, inline, unchecked
from graphtide.kernels.lanes import number_at
from graphtide.protocol.arrays import Int64s

T = TypeVar("T")

# Places in an object, in words of 8 bytes.
_BODY = object.__basicsize__ // 8
_CLASS, _LENGTH, _ITEMS = _BODY - 1, _BODY, tuple.__basicsize__ // 8
_DIMENSIONS, _DTYPE, _FLAGS = _BODY + 1, _BODY + 5, _BODY + 6  # of an array
_KIND = _BODY + 1  # of a dtype: its letters, byte order and number
_INSTANCE_BYTES, _CLASS_FLAGS = _BODY + 2, _BODY + 19  # of a class

_IS_TUPLE = 1 << 26
_LAYOUT_FLAGS = 0x503  # contiguous in either order, aligned, and writable
_PLAIN = (types.Number, types.Boolean, types.NoneType)
_UNKNOWN = 0

_objects = np.zeros(1 << 10, np.int64)  # working space, which the interpreter lock guards
_known: dict[tuple[Callable[..., Any], int], tuple[Callable[..., Any], Any]] = {}


def call(kernel: Callable[..., T], *arguments: Any) -> T:
    """The same as `kernel(*arguments)`."""
    key = kernel, _digester()(id(arguments), id(np.ndarray), _objects)
    if known := _known.get(key):
        return known[0](*arguments)  # type: ignore[no-any-return]
    result = kernel(*arguments)
    if key[1] != _UNKNOWN and hasattr(kernel, "overloads"):
        kinds = tuple(map(numba.typeof, arguments))  # kept, so no class's address is used again
        code = kernel.overloads.get(kinds) if all(map(_is_plain, kinds)) else None
        _known[key] = code.entry_point if code else kernel, kinds
    return result


def _is_plain(kind: Any) -> bool:
    """Whether the digest has all that decides the type. It does not for a list, or for records."""
    if isinstance(kind, types.BaseTuple):
        return all(map(_is_plain, kind))
    return isinstance(kind.dtype if isinstance(kind, types.Array) else kind, _PLAIN)


@functools.cache
def _digester() -> Callable[[int, int, Int64s], int]:
    return unchecked(_digest, 0, 0, _objects)


@inline
def _word(address: int, place: int) -> int:
    return number_at(address, place, np.int64(0))  # type: ignore[no-any-return]


@inline
def _mixed(digest: int, word: int) -> int:
    digest = (digest + word) * 0x5851F42D4C957F2D
    return digest ^ (digest >> 32 & 0xFFFFFFFF)


@brief_kernel
def _digest(arguments: int, array_class: int, objects: Int64s) -> int:
    objects[0], count, digest = arguments, 1, 0
    while count:
        count -= 1
        each = objects[count]
        kind = _word(each, _CLASS)
        digest = _mixed(digest, kind)
        if kind == array_class:
            layout = _word(each, _DIMENSIONS) << 32 | _word(each, _FLAGS) & _LAYOUT_FLAGS
            digest = _mixed(_mixed(digest, layout), _word(_word(each, _DTYPE), _KIND))
        elif _word(kind, _CLASS_FLAGS) & _IS_TUPLE:
            length = _word(each, _LENGTH)
            if count + length > len(objects):
                return _UNKNOWN
            for i in range(length):
                objects[count + i] = _word(each, _ITEMS + i)
            digest, count = _mixed(digest, length), count + length
        elif _word(kind, _INSTANCE_BYTES) >= _word(array_class, _INSTANCE_BYTES):
            return _UNKNOWN  # it may be an array of a subclass
    return digest
