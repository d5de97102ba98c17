"""How the benchmark compiles its few loops. The engine has its own way, and none is shared."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, ParamSpec, TypeVar, cast

import numba
from llvmlite import ir
from numba.core import cgutils

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

BLOCK = 64  # threads take turns at runs of so many vertices, so as not to share cache lines
AHEAD = 16  # how many steps before it is needed a row is fetched

_CACHE_LINE = 64
_MOST_THREADS = 16


def compiled(function: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    """Compile with Numba, cached on disk, to run without the GIL.

    The function may not make arrays. In return, threads do not contend for reference counts.
    """
    options = {"cache": True, "nogil": True, "_nrt": False}
    return cast(Callable[Parameters, Result], numba.njit(**options)(function))


class Threads:
    """Runs a kernel on a power of two of this process's cores."""

    def __init__(self, most: int = _MOST_THREADS) -> None:
        cores = min(most, len(os.sched_getaffinity(0)))
        self.count = 1 << (cores.bit_length() - 1)

    def run(self, kernel: Callable[..., None], *arguments: object) -> None:
        """Call `kernel(thread, threads, *arguments)` in each thread."""
        if self.count == 1:
            kernel(0, 1, *arguments)
            return
        with ThreadPoolExecutor(self.count) as pool:
            list(pool.map(lambda thread: kernel(thread, self.count, *arguments), range(self.count)))


@compiled
def is_turn(index: int, thread: int, threads: int) -> bool:
    return (index // BLOCK) & (threads - 1) == thread


def _emit_prefetch(_context: Any, builder: Any, _signature: Any, arguments: Any) -> None:
    pointer, word = cgutils.voidptr_t, cgutils.int32_t
    shape = ir.FunctionType(ir.VoidType(), [pointer, word, word, word])
    hint = cgutils.get_or_insert_function(builder.module, shape, "llvm.prefetch.p0")
    to_read, keep_close, is_data = word(0), word(3), word(1)
    builder.call(hint, [builder.inttoptr(arguments[0], pointer), to_read, keep_close, is_data])


_prefetch = numba.extending.intrinsic(lambda _, address: (numba.void(address), _emit_prefetch))


@compiled
def will_need(array: Any, row: int) -> None:
    """Start fetching the first two cache lines of a row. A hint, which changes no result."""
    address = numba.int64(array.ctypes.data) + row * array.strides[0]
    _prefetch(address)
    _prefetch(address + min(_CACHE_LINE, array.strides[0] - 1))
