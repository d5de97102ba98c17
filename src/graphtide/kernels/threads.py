"""Running kernels on several threads. They release the interpreter lock, so threads use real cores.

There are three ways to divide work, and in none does the result depend on the division:

- `share`: threads claim ranges of independent items from an atomic counter, until none is left.
- `queues`: items go to their owners, in order, and threads then `share` the owners, without locks.
- `submit`: a task runs beside the caller, as when rows are unpacked while others are being sent.

`share` is one call from Python, and its helpers never take the interpreter lock (`crew`).
"""

import threading
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial
from operator import is_not
from queue import SimpleQueue
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numba import types
from numba.core.imputils import RefType, iternext_impl
from numba.extending import intrinsic, lower_builtin, models, register_model

from graphtide.kernels.compiling import inline
from graphtide.kernels.crew import Crew
from graphtide.kernels.parcels import Parcel
from graphtide.protocol.arrays import Float64s, Int64s

T = TypeVar("T")
Task = Callable[[int], T]  # is given a number below `Pool.cores` that no other running task has

_CORES_FOR_A_SHARD_EACH, _MOST_SHARDS_EACH = 5, 4

_intrinsic: Callable[[Callable[..., Any]], Callable[..., Any]] = intrinsic


class Work(NamedTuple):
    """`count` items, which a kernel takes `grain` at a time with `claims`."""

    cursor: Int64s  # [1], shared by all threads
    count: int  # type: ignore[assignment]
    grain: int
    thread: int
    job: int = 0  # by which other threads join the call: see `graphtide.kernels.entrance`


class PerThread(list[Any]):
    """An argument of `Pool.share`, such as working space, of which each thread has its own.

    Keep it, since it lays each item out for the helpers only once. All have the same type.
    """

    def __init__(self, items: Iterable[Any] = ()) -> None:
        super().__init__(items)
        self._parcels: list[Parcel] = []
        self._laid_out: list[Any] = []

    def table(self) -> int:
        """The address of an array with that of each item."""
        if len(self) != len(self._laid_out) or any(map(is_not, self, self._laid_out)):
            first = Parcel(self[0])
            self._parcels = [first, *(Parcel(each, first) for each in self[1:])]
            self._addresses = np.array([each.address for each in self._parcels])
            self._table, self._laid_out = int(self._addresses.ctypes.data), list(self)
        return self._table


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
        # Of work that cannot be divided further. Among many threads some always lack a core, and
        # with one shard each, all would wait for those.
        self.shards = cores * min(max(1, cores // _CORES_FOR_A_SHARD_EACH), _MOST_SHARDS_EACH)
        self._start = start or ThreadPoolExecutor(max(1, cores - 1), "pool").submit
        self._largest_grain = largest_grain
        self._queue: deque[tuple[Task[Any], Future[Any]]] = deque()
        self._crew = Crew(cores) if cores > 1 else None
        self._sharing = threading.Lock()
        self._is_dismissing = False
        self._starting: deque[None] = deque()  # one for each helper that has yet to take a number
        self._absent: SimpleQueue[int] = SimpleQueue()  # the numbers that no helper has
        for thread in range(1, cores):
            self._absent.put(thread)
        self._helper = threading.local()  # has a `number` on a thread that is helping

    def grain(self, wanted: int) -> int:
        """How many items a thread claims at once, if `share` is asked for so many."""
        return min(wanted, self._largest_grain)

    def share(
        self, count: int, grain: int, kernel: Callable[..., T], *arguments: Any, per_thread: int = 0
    ) -> list[T]:
        """Call `kernel(work, *arguments)` on a thread for each `per_thread` or `grain` items.

        Threads that are busy take no part, and while one call is shared, others run alone.
        """
        if count <= 0:
            return []
        threads = min(self.cores, -(-count // min(per_thread or grain, self._largest_grain)))
        thread, crew = self._thread, self._crew
        work = (np.zeros(1, np.int64), count, min(grain, self._largest_grain), thread)
        own = [each[thread] if isinstance(each, PerThread) else each for each in arguments]
        if not (crew and threads > 1 and self._sharing.acquire(blocking=False)):
            return [kernel(Work(*work), *own)]
        try:
            assert hasattr(kernel, "py_func"), "only a kernel has an entrance"
            self._muster(threads - 1)
            tables = [each.table() if isinstance(each, PerThread) else 0 for each in arguments]
            crew.prepare(thread, threads - 1, tables)
            first = kernel(Work(*work, crew.job), *own)
            return [first, *crew.results(first)]
        finally:
            self._sharing.release()

    def last_turns_s(self) -> Float64s:
        """For each thread, when it last began and ended its part of a call that was shared."""
        return self._crew.last_turns_s() if self._crew else np.zeros((1, 2))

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
        """Queue a task. With one core it runs only in `run_next`."""
        future: Future[T] = Future()
        self._queue.append((task, future))
        if self._crew:
            self._crew.give_a_ticket()
            self._muster(1)
        return future

    def abandon(self) -> None:
        """Cancel the tasks that have not begun, and wait for those that have."""
        self._cancel_queued()
        self.replace_helpers(self._cancel_queued)  # which those have submitted meanwhile

    def replace_helpers(self, meanwhile: Callable[[], None] = lambda: None) -> None:
        """Wait for the helpers to leave, so that `start` is asked for new ones."""
        if not self._crew:
            return
        self._is_dismissing = True
        self._crew.dismiss()
        numbers = [self._absent.get() for _ in range(1, self.cores)]
        meanwhile()
        self._crew.admit()
        for number in numbers:
            self._absent.put(number)
        self._is_dismissing = False
        self._muster(len(self._queue))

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

    def _muster(self, helpers: int) -> None:
        """Start so many more, as far as any are absent."""
        absent = 0 if self._is_dismissing else self._absent.qsize() - len(self._starting)
        for _ in range(min(helpers, absent)):
            self._starting.append(None)
            self._start(self._help)

    def _help(self) -> None:
        assert self._crew is not None
        number = self._helper.number = self._absent.get()
        self._starting.pop()
        while self._crew.wait_for_a_ticket(number):
            self.run_next()
        del self._helper.number
        self._absent.put(number)
        self._muster(len(self._queue))  # for a task that came while this one was leaving

    def _take_next(self) -> tuple[Task[Any], Future[Any]] | None:
        with suppress(IndexError):  # another thread took the last one
            return self._queue.popleft()
        return None

    def _cancel_queued(self) -> None:
        while queued := self._take_next():
            queued[1].cancel()
            queued[1].set_running_or_notify_cancel()  # or `wait` would not see it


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
