"""Values in plain memory, which a thread can take into a kernel without the interpreter."""

import functools
from collections.abc import Callable
from typing import Any

import numba
import numpy as np
from numba import types
from numba.extending import intrinsic

from graphtide.kernels.compiling import typed_kernel

_PARCEL_BYTES = 1 << 14


class Parcel:
    """Holds values of one type as a kernel lays them out, and keeps their arrays alive."""

    def __init__(self, first: Any, like: "Parcel | None" = None) -> None:
        self.pointer_type: Any = like.pointer_type if like else types.CPointer(numba.typeof(first))
        self._memory = np.zeros(_PARCEL_BYTES, np.uint8)
        self.address = self._memory.ctypes.data
        self._store = _storer(self.pointer_type.dtype)
        self.set(first)

    def set(self, value: Any) -> None:
        self.value = value
        self._store(self.address, value)


@functools.cache
def _storer(kind: Any) -> Callable[[int, Any], None]:
    """It refuses a value of any other type, which `unwrap` would misread."""
    return typed_kernel(_store, types.void(types.int64, kind))


def _store(address: int, value: Any) -> None:
    _store_at(address, value)


def _declare_store(_: Any, address: Any, value: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        layout = context.get_value_type(value)
        if context.get_abi_sizeof(layout) > _PARCEL_BYTES:
            raise AssertionError(f"a parcel is too small for {value}")
        builder.store(args[1], builder.inttoptr(args[0], layout.as_pointer()))

    return types.void(types.int64, value), emit


def _declare_load(_: Any, pointer: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        layout = context.get_value_type(pointer.dtype)
        return builder.load(builder.bitcast(args[0], layout.as_pointer()))

    return pointer.dtype(pointer), emit


_store_at: Callable[[int, Any], None] = intrinsic(_declare_store)
unwrap: Callable[[Any], Any] = intrinsic(_declare_load)
