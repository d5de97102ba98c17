"""Records when each thread of a worker's dataflow works, in which phase and on which kernel.

The large rig's worker does so if `GRAPHTIDE_LAB_TIMELINE` names a file. `graphtide-lab timeline`
makes a table of that.
"""

import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, BinaryIO
from unittest.mock import patch

import msgspec

from graphtide.kernels.threads import Pool
from graphtide.node.worker.phases import PhaseTimer

VARIABLE = "GRAPHTIDE_LAB_TIMELINE"


class Call(msgspec.Struct, array_like=True):
    """One piece of work that the pool was given. Times are those of `time.monotonic`."""

    name: str
    began_s: float
    ended_s: float
    turns_s: list[tuple[float, float]]  # of the threads that took part


class Phase(msgspec.Struct, array_like=True):
    name: str
    began_s: float
    ended_s: float
    core_wait_s: float  # of all threads together
    calls: list[Call]


class Window(msgspec.Struct, array_like=True):
    cores: int
    position: int
    stolen_s: float
    phases: list[Phase]


def read_timeline(path: Path) -> list[Window]:
    decode = msgspec.json.Decoder(Window).decode
    return [decode(line) for line in path.read_bytes().split(b"\n")[:-1]]


class _Recorder:
    """Calls that are made within another call are part of that one's turns."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self._calls: list[Call] = []
        self._phases: list[Phase] = []
        self._cores, self._stolen_s = 1, 0.0
        self._is_in_a_call = threading.Lock()

    def share(self, share: Callable[..., Any], pool: Pool, *arguments: Any, **more: Any) -> Any:
        with self._recording(pool, arguments[2].__name__) as call:
            results = share(pool, *arguments, **more)
            turns = pool.last_turns_s()
            call.turns_s = list(map(tuple, turns[turns[:, 0] >= call.began_s].tolist()))
        return results

    def run(self, run: Callable[..., Any], pool: Pool, tasks: Any) -> Any:
        turns: dict[int, tuple[float, float]] = {}

        def timed(task: Callable[[int], Any], thread: int) -> Any:
            began_s = turns.get(thread, (time.monotonic(),))[0]
            result = task(thread)
            turns[thread] = began_s, time.monotonic()
            return result

        with self._recording(pool, "tasks in Python") as call:
            results = run(pool, [lambda thread, each=each: timed(each, thread) for each in tasks])
            call.turns_s = list(turns.values())
        return results

    def begin(self, begin: Callable[..., None], timer: PhaseTimer, phase: str) -> None:
        ended, before = timer.phase, timer.began
        begin(timer, phase)
        now = timer.began
        calls, self._calls = self._calls, []
        waited_s = now.core_wait_s - before.core_wait_s
        self._phases.append(Phase(ended, before.wall_s, now.wall_s, waited_s, calls))

    def end_window(
        self, end: Callable[..., None], timer: PhaseTimer, *rest: Any, **more: Any
    ) -> None:
        end(timer, *rest, **more)
        phases, self._phases = self._phases, []
        before_s, self._stolen_s = self._stolen_s, timer.record().stolen_s
        window = Window(self._cores, rest[0], self._stolen_s - before_s, phases)
        self._file.write(msgspec.json.encode(window) + b"\n")

    @contextmanager
    def _recording(self, pool: Pool, name: str) -> Iterator[Call]:
        call = Call(name, time.monotonic(), 0.0, [])
        if not self._is_in_a_call.acquire(blocking=False):
            yield call
            return
        try:
            yield call
        finally:
            self._is_in_a_call.release()
        call.ended_s = time.monotonic()
        call.turns_s = call.turns_s or [(call.began_s, call.ended_s)]
        self._cores = max(self._cores, pool.cores)
        self._calls.append(call)


@contextmanager
def recording_if_asked() -> Iterator[None]:
    with ExitStack() as stack:
        if path := os.environ.get(VARIABLE):
            recorder = _Recorder(stack.enter_context(Path(path).open("ab", buffering=0)))
            for owner, name in (
                (Pool, "share"),
                (Pool, "run"),
                (PhaseTimer, "begin"),
                (PhaseTimer, "end_window"),
            ):
                wrapper = _around(getattr(recorder, name), getattr(owner, name))
                stack.enter_context(patch.object(owner, name, wrapper))
        yield


def _around(outer: Callable[..., Any], inner: Callable[..., Any]) -> Callable[..., Any]:
    return lambda *arguments, **more: outer(inner, *arguments, **more)
