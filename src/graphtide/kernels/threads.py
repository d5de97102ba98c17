"""Running kernels on several threads. They release the interpreter lock, so threads use real cores.

There are three ways to divide work, and in none does the result depend on the division:

- `share`: threads claim ranges of independent items from an atomic counter, until none is left.
- `shard`: each thread takes the items of its own vertices, in order, so it needs no lock for them.
- `submit`: a task runs beside the caller, as when rows are unpacked while others are being sent.

A thread calls its kernel once, however much it claims, because each call needs the interpreter
lock, and would have to wait for the thread that serves reads.
"""

import threading
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial
from queue import SimpleQueue
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numba import types
from numba.core.imputils import RefType, iternext_impl
from numba.extending import intrinsic, lower_builtin, models, register_model

from graphtide.kernels.compiling import inline
from graphtide.protocol.arrays import Int64s

T = TypeVar("T")
Task = Callable[[int], T]  # is given a number below `Pool.cores` that no other running task has

PICKED_AT_ONCE = 1 << 14

_intrinsic: Callable[[Callable[..., Any]], Callable[..., Any]] = intrinsic


class Work(NamedTuple):
    """`count` items, which a kernel takes `grain` at a time with `claims`."""

    cursor: Int64s  # [1], shared by all threads
    count: int  # type: ignore[assignment]
    grain: int
    thread: int


class Shard(NamedTuple):
    """One of `shards` disjoint sets of vertices, whose items a kernel finds with `pick`."""

    number: int
    shards: int
    thread: int
    picked: Int64s


class PerThread(list[Any]):
    """An argument of `Pool.share`, such as working space, of which each thread has its own."""


class Pool:
    """The calling thread, which is thread 0, and `cores` - 1 helpers. One caller at a time.

    A task may divide its own work too. While it waits for that, its thread runs other tasks.

    `start` has a helper run a function, and is for callers that have threads of their own.
    Tests set `largest_grain`, so that even a small graph is divided among the threads.
    """

    def __init__(
        self,
        cores: int = 1,
        start: Callable[[Callable[[], None]], object] | None = None,
        largest_grain: int = 1 << 62,
    ) -> None:
        self.cores = cores
        self._start = start or ThreadPoolExecutor(max(1, cores - 1), "pool").submit
        self._largest_grain = largest_grain
        self._queue: deque[tuple[Task[Any], Future[Any]]] = deque()
        self._idle: SimpleQueue[int] = SimpleQueue()
        for thread in range(1, cores):
            self._idle.put(thread)
        self._helper = threading.local()  # has a `number` on a thread that is helping
        self._picked = np.empty((cores, PICKED_AT_ONCE + 1), np.int64)

    def grain(self, wanted: int) -> int:
        """How many items a thread claims at once, if `share` is asked for so many."""
        return min(wanted, self._largest_grain)

    def share(
        self, count: int, grain: int, kernel: Callable[..., T], *arguments: Any, per_thread: int = 0
    ) -> list[T]:
        """Call `kernel(work, *arguments)` on a thread for each `per_thread` or `grain` items."""
        cursor, grain = np.zeros(1, np.int64), min(grain, self._largest_grain)
        threads = -(-count // min(per_thread or grain, self._largest_grain))

        def task(thread: int) -> list[T]:
            if cursor[0] >= count:  # it comes too late, and a call would only hand the GIL around
                return []
            own = (each[thread] if isinstance(each, PerThread) else each for each in arguments)
            return [kernel(Work(cursor, count, grain, thread), *own)]

        return [result for some in self.run([task] * min(self.cores, threads)) for result in some]

    def shard(
        self, count: int, grain: int, kernel: Callable[..., T], *arguments: Any, per_core: int = 1
    ) -> list[T]:
        """Call `kernel(shard, *arguments)` for each shard. Up to `grain` items are one shard.

        More shards than cores even out skewed items, but each shard looks at every item.
        """
        is_divided = self.cores > 1 and count > min(grain, self._largest_grain)
        shards = self.cores * per_core if is_divided else 1

        def task(number: int, thread: int) -> T:
            return kernel(Shard(number, shards, thread, self._picked[thread]), *arguments)

        return self.run(partial(task, number) for number in range(shards))

    def map(self, count: int, grain: int, function: Callable[[slice], T]) -> list[T]:
        """Call a function on each slice of `grain` items. It is for NumPy, on large arrays."""
        grain = min(grain, self._largest_grain)
        slices = (slice(first, min(first + grain, count)) for first in range(0, count, grain))
        return self.run(partial(lambda some, _: function(some), some) for some in slices)

    def run(self, tasks: Iterable[Task[T]]) -> list[T]:
        """The results of the tasks, in order."""
        tasks = list(tasks)
        if self.cores == 1 or len(tasks) <= 1:
            return [task(self._thread) for task in tasks]
        others = [self.submit(task) for task in tasks[1:]]
        first = tasks[0](self._thread)
        for other in others:
            while not other.done() and self.run_next():
                pass
        wait(others)  # one sleep, and not one for each
        return [first, *(other.result() for other in others)]

    def submit(self, task: Task[T]) -> Future[T]:
        """Queue a task. With one core it runs only in `result` or `run_next`."""
        future: Future[T] = Future()
        self._queue.append((task, future))
        if self.cores > 1:
            self._start(self._help)
        return future

    def result(self, future: Future[T]) -> T:
        """Wait for a submitted task, and meanwhile run any that no helper has begun."""
        while not future.done() and self.run_next():
            pass
        return future.result()

    def abandon(self) -> None:
        """Cancel the tasks that have not begun, and wait for those that have."""
        self._cancel_queued()
        idle = [self._idle.get() for _ in range(1, self.cores)]
        self._cancel_queued()  # which those have submitted meanwhile
        for thread in idle:
            self._idle.put(thread)

    def run_next(self) -> bool:
        """Run a task that no helper has begun, and say whether there was one."""
        if not (self._queue and (queued := self._take_next())):
            return False
        task, future = queued
        try:
            future.set_result(task(self._thread))
        except Exception as error:  # noqa: BLE001 - `result` raises it
            future.set_exception(error)
        return True

    @property
    def _thread(self) -> int:
        return getattr(self._helper, "number", 0)

    def _help(self) -> None:
        self._helper.number = self._idle.get()
        self.run_next()
        self._idle.put(self._helper.number)
        del self._helper.number

    def _take_next(self) -> tuple[Task[Any], Future[Any]] | None:
        with suppress(IndexError):  # another thread took the last one
            return self._queue.popleft()
        return None

    def _cancel_queued(self) -> None:
        while queued := self._take_next():
            queued[1].cancel()
            queued[1].set_running_or_notify_cancel()  # or `wait` would not see it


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
def fence(_: Any) -> Any:
    """Keep earlier writes before later writes, and earlier reads before anything later.

    On x86 it costs nothing, and only holds back the compiler.
    """

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        builder.fence("acq_rel")

    return types.void(), emit


class _ClaimsType(types.SimpleIteratorType):  # type: ignore[misc]
    """Numba's own generators would need to allocate."""

    def __init__(self, work: Any) -> None:
        self.work = work
        super().__init__("claims", types.range_state64_type)


@register_model(_ClaimsType)
class _ClaimsModel(models.StructModel):  # type: ignore[misc]
    def __init__(self, manager: Any, claims: _ClaimsType) -> None:
        super().__init__(manager, claims, [("work", claims.work)])


@_intrinsic
def claims(_: Any, work: Any) -> Any:
    """For a `for` loop: the ranges of items that this thread claims, until all are taken."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        iterator = context.make_helper(builder, signature.return_type)
        iterator.work = args[0]
        return iterator._getvalue()

    return _ClaimsType(work)(work), emit


@lower_builtin("iternext", _ClaimsType)  # type: ignore[untyped-decorator]
@iternext_impl(RefType.UNTRACKED)  # type: ignore[untyped-decorator]
def _claim(context: Any, builder: Any, signature: Any, args: Any, result: Any) -> None:
    work = context.make_helper(builder, signature.args[0], args[0]).work
    cursor, count, grain = (builder.extract_value(work, field) for field in range(3))
    counter = context.make_array(signature.args[0].work[0])(context, builder, cursor).data
    some = context.make_helper(builder, types.range_state64_type)
    some.start, some.step = builder.atomic_rmw("add", counter, grain, "seq_cst"), count.type(1)
    stop = builder.add(some.start, grain)
    some.stop = builder.select(builder.icmp_signed("<", stop, count), stop, count)
    result.set_valid(builder.icmp_signed("<", some.start, count))
    result.yield_(some._getvalue())


@inline
def shard_of(vertex: int, shards: int) -> int:
    """Runs of 64 vertices stay together, so that no two threads write to one cache line."""
    return ((vertex >> 6) * 40503 & 0xFFFF) * shards >> 16


@inline
def pick(shard: Shard, vertices: Int64s, first: int) -> int:
    """Put in `picked` the indexes of the shard's own, among `PICKED_AT_ONCE` vertices from `first`
    on. Returns how many they are. Number 0 is in no shard."""
    count = 0
    for i in range(first, min(first + PICKED_AT_ONCE, len(vertices))):
        shard.picked[np.uint64(count)] = i
        vertex = vertices[np.uint64(i)]
        count += (shard_of(vertex, shard.shards) == shard.number) & (vertex != 0)
    return count
