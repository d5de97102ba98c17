"""Atomic operations for kernels."""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

_intrinsic: Callable[[Callable[..., Any]], Callable[..., Any]] = intrinsic


def _cell(context: Any, builder: Any, signature: Any, args: Any) -> Any:
    array = context.make_array(signature.args[0])(context, builder, args[0])
    return builder.gep(array.data, [args[1]])


@_intrinsic
def fetch_add(_: Any, counters: Any, offset: Any, amount: Any) -> Any:
    """Atomically add to element `offset` of a flattened int64 array. Returns what it was."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        cell = _cell(context, builder, signature, args)
        return builder.atomic_rmw("add", cell, args[2], "seq_cst")

    return types.int64(counters, types.int64, types.int64), emit


@_intrinsic
def compare_and_swap(_: Any, cells: Any, offset: Any, expected: Any, new: Any) -> Any:
    """Atomically set an int64 element to `new` if it is `expected`, and say whether it was."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        cell = _cell(context, builder, signature, args)
        return builder.extract_value(builder.cmpxchg(cell, args[2], args[3], "seq_cst"), 1)

    return types.boolean(cells, types.int64, types.int64, types.int64), emit


@_intrinsic
def swap(_: Any, cells: Any, offset: Any, new: Any) -> Any:
    """Atomically set an int64 element. Returns what it was."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        cell = _cell(context, builder, signature, args)
        return builder.atomic_rmw("xchg", cell, args[2], "seq_cst")

    return types.int64(cells, types.int64, types.int64), emit


@_intrinsic
def peek(_: Any, cells: Any, offset: Any) -> Any:
    """Atomically read an int64 element. Unlike adding 0, it leaves the cache line shared."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        return builder.load_atomic(_cell(context, builder, signature, args), "seq_cst", 8)

    return types.int64(cells, types.int64), emit


@_intrinsic
def prefetch_to_write(_: Any, cells: Any, offset: Any) -> Any:
    """Start taking an element's cache line from other cores. An atomic write would wait."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        byte = builder.bitcast(_cell(context, builder, signature, args), cgutils.voidptr_t)
        given = [byte, *map(cgutils.int32_t, (1, 3, 1))]
        kind = ir.FunctionType(ir.VoidType(), [each.type for each in given])
        builder.call(
            cgutils.get_or_insert_function(builder.module, kind, "llvm.prefetch.p0"), given
        )

    return types.void(cells, types.int64), emit


@_intrinsic
def fence(_: Any) -> Any:
    """Keep earlier writes before later writes, and earlier reads before anything later.

    On x86 it costs nothing, and only holds back the compiler.
    """

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        builder.fence("acq_rel")

    return types.void(), emit
