"""Whole copies take turns at giving up their readers' view, so that one of them always answers.

Copies of one size run out of memory for old rows in the same window (`graphtide.dataflow.reserve`).
Each then first *claims* the turn, asks the others, and goes on only if no other claims it. A claim
is made before asking, so of two that ask at once, at least one sees the other. The rest keep their
last view meanwhile, whose rows are marked once they are stale.

The copy with the oldest view goes first, since a client that has read a newer one cannot use that.
One that hardly runs during its turn is passed over, as a lost one is, or it would keep all stale.

A claim is only an answer over the log's connection, so it ends with its process. Answers that are
lost let two copies rebuild at once, which costs reads and never a right answer.
"""

import asyncio
import struct
import threading
import time
from enum import IntEnum
from typing import NamedTuple, NoReturn

from graphtide.dataflow.worker import Worker
from graphtide.log.connection import Log
from graphtide.log.rpc import answering, canvass
from graphtide.node.exchange.mesh import Traffic

ASKING_S = 0.5
CATCHING_UP_S = 2.5  # for which a copy with an older view, that wants no turn yet, is waited for
WATCHING_S = 1.5  # over which a rebuilding copy must get `_LEAST_CORES`

_LEAST_CORES = 0.2
_SUBJECT = "holds.rebuilds"
_POLL_S = 0.05
_ANSWER = struct.Struct("<qqBd")


class _Stage(IntEnum):
    SERVING = 0
    WAITING = 1
    CLAIMING = 2
    REBUILDING = 3  # until it has published again


class _Standing(NamedTuple):
    """The lowest goes first."""

    published: int  # or -1
    replica: int
    stage: int
    worked_s: float  # the CPU time of its dataflow's thread


class _Stalls:
    """Which copies have the turn, and hardly run. No I/O, and time is an argument."""

    def __init__(self) -> None:
        self._samples: dict[int, tuple[float, float, bool]] = {}  # when, CPU time, and the verdict

    def has_stalled(self, copy: _Standing, now_s: float) -> bool:
        first = now_s, copy.worked_s, False
        then_s, worked_s, has_stalled = self._samples.pop(copy.replica, first)
        if copy.stage != _Stage.REBUILDING:
            return False
        if now_s - then_s >= WATCHING_S:
            has_stalled = copy.worked_s - worked_s < _LEAST_CORES * (now_s - then_s)
            then_s, worked_s = now_s, copy.worked_s
        self._samples[copy.replica] = then_s, worked_s, has_stalled
        return has_stalled


class RebuildTurns:
    """For a whole copy. Its waiting counts in `traffic`, or it would seem to have hung."""

    def __init__(self, log: Log, replica: int, worker: Worker, traffic: Traffic) -> None:
        self._log, self._replica, self._worker, self._traffic = log, replica, worker, traffic
        self._loop, self._requests = asyncio.get_running_loop(), asyncio.Queue[threading.Event]()
        self._stage = _Stage.SERVING
        self._dataflow_clock: int | None = None
        worker.before_withdrawing = self._wait_for_turn

    async def run(self) -> NoReturn:
        """Go on until cancelled."""
        with answering(self._log, _SUBJECT, lambda: _ANSWER.pack(*self._standing)):
            while True:
                granted = await self._requests.get()
                await self._claim()
                windows = self._worker.counters.windows
                granted.set()
                while self._worker.counters.windows == windows:  # noqa: ASYNC110 - a thread's
                    await asyncio.sleep(_POLL_S)
                self._stage = _Stage.SERVING

    @property
    def _standing(self) -> _Standing:
        published, clock = self._worker.published, self._dataflow_clock
        worked_s = 0.0 if clock is None else time.clock_gettime(clock)
        return _Standing(
            -1 if published is None else published, self._replica, self._stage, worked_s
        )

    def _wait_for_turn(self) -> None:
        """On the dataflow's thread."""
        if self._worker.is_compared:
            self._dataflow_clock = time.pthread_getcpuclockid(threading.get_ident())
            self._loop.call_soon_threadsafe(self._requests.put_nowait, granted := threading.Event())
            while not granted.wait(_POLL_S):
                self._traffic.waited_s += _POLL_S

    async def _claim(self) -> None:
        self._stage, patient_until_s = _Stage.CLAIMING, time.monotonic() + CATCHING_UP_S
        stalls = _Stalls()
        while True:
            answers, now_s = await self._ask_others(), time.monotonic()
            others = [each for each in answers if not stalls.has_stalled(each, now_s)]
            is_patient = now_s < patient_until_s
            is_next = not any(
                each < self._standing
                for each in others
                if each.stage != _Stage.SERVING or (is_patient and each.published >= 0)
            )
            is_contested = any(each.stage >= _Stage.CLAIMING for each in others)
            if self._stage is _Stage.CLAIMING and is_next and not is_contested:
                self._stage = _Stage.REBUILDING
                return
            self._stage = _Stage.CLAIMING if is_next else _Stage.WAITING

    async def _ask_others(self) -> list[_Standing]:
        latest: dict[int, _Standing] = {}

        def take(answer: bytes) -> bool:
            standing = _Standing._make(_ANSWER.unpack(answer))
            latest[standing.replica] = standing
            return False

        await canvass(self._log, [_SUBJECT], take, ASKING_S, ASKING_S / 2)
        return [each for each in latest.values() if each.replica != self._replica]
