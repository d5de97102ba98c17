"""Replicas take turns at giving up their readers' view, so that one of them always answers.

Copies of one size run out of memory for old rows in the same window (`graphtide.dataflow.reserve`).
Each then first *claims* the turn, asks the others, and goes on only if no other claims it. A claim
is made before asking, so of two that ask at once, at least one sees the other. The rest keep their
last view meanwhile, whose rows are marked once they are stale.

The copy with the oldest view goes first, since a client that has read a newer one cannot use that.
One that hardly runs during its turn is passed over, as a lost one is, or it would keep all stale.

A turn belongs to a whole replica, since its workers wait for each other. Its worker 0 claims it,
and holds it for as long as any of them keeps saying that it wants it.

A claim is only an answer over the log's connection, so it ends with its process. Answers that are
lost let two copies rebuild at once, which costs reads and never a right answer.
"""

import asyncio
import math
import struct
import threading
import time
from collections.abc import Callable
from enum import IntEnum
from typing import NamedTuple, NoReturn

from graphtide.dataflow.worker import Worker
from graphtide.log.connection import Log, Message
from graphtide.log.rpc import answering, if_answered, scatter_gather
from graphtide.metadata.worker_totals import Traffic

ASKING_S = 0.5
CATCHING_UP_S = 2.5  # for which a copy with an older view, that wants no turn yet, is waited for
WATCHING_S = 1.5  # over which a rebuilding copy must get `_LEAST_CORES`
SILENCE_S = 2.0  # after which worker 0 and a peer each take the other for lost

_LEAST_CORES = 0.2
_SUBJECT = "holds.rebuilds"
_POLL_S = 0.05
_REPEAT_S = 0.4  # between a peer's requests
_REQUEST = struct.Struct("<q?d")  # a partition, whether it wants the turn, and its new CPU time
_GRANTED = b"yes"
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
    worked_s: float  # the CPU time of its workers' dataflow threads, in their turns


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
    """For one worker. Its waiting counts in `traffic`, or it would seem to have hung."""

    def __init__(self, log: Log, replica: int, worker: Worker, traffic: Traffic) -> None:
        self._log, self._replica, self._worker, self._traffic = log, replica, worker, traffic
        self._loop, self._requests = asyncio.get_running_loop(), asyncio.Queue[threading.Event]()
        self.is_peer: Callable[[int], bool] = lambda _: True  # another model's replica is not
        self._stage = _Stage.SERVING
        self._subject = f"{_SUBJECT}.{replica}"
        self._dataflow_clock = time.CLOCK_THREAD_CPUTIME_ID
        # On worker 0:
        self._wanting: dict[int, float] = {}  # partitions, and when each will count as lost
        self._is_wanted = asyncio.Event()
        self._worked_s = 0.0
        worker.memory.before_withdrawing = self._wait_for_turn

    async def run(self) -> NoReturn:
        """Go on until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            if self._worker.index == 0:
                tasks.create_task(self._keep_claiming())
            while True:
                await self._take_turn(await self._requests.get())

    @property
    def _standing(self) -> _Standing:
        published = self._worker.published
        return _Standing(
            -1 if published is None else published, self._replica, self._stage, self._worked_s
        )

    def _wait_for_turn(self) -> None:
        """On one of the dataflow's threads."""
        if self._worker.is_compared:
            self._dataflow_clock = time.pthread_getcpuclockid(threading.get_ident())
            self._loop.call_soon_threadsafe(self._requests.put_nowait, granted := threading.Event())
            while not granted.wait(_POLL_S):
                self._traffic.waited_s += _POLL_S

    async def _take_turn(self, granted: threading.Event) -> None:
        """Want it until this worker has published again."""
        counters, clock = self._worker.counters, self._dataflow_clock
        windows, told_s, heard_s = counters.windows, time.clock_gettime(clock), time.monotonic()
        while counters.windows == windows:
            worked_s = time.clock_gettime(clock)
            has_turn, told_s = await self._tell(True, worked_s - told_s), worked_s
            heard_s = heard_s if has_turn is None else time.monotonic()
            if has_turn or time.monotonic() - heard_s > SILENCE_S:
                granted.set()
            due_s = time.monotonic() + (_REPEAT_S if self._worker.index else _POLL_S)
            while counters.windows == windows and time.monotonic() < due_s:  # noqa: ASYNC110 - a thread's
                await asyncio.sleep(_POLL_S)
        await self._tell(False, 0.0)

    async def _tell(self, wants_turn: bool, worked_s: float) -> bool | None:
        """Whether worker 0 has the turn, if it answers."""
        if (partition := self._worker.index) == 0:
            return self._note(partition, wants_turn, worked_s)
        request = _REQUEST.pack(partition, wants_turn, worked_s)
        answer = await if_answered(self._log.request(self._subject, request, ASKING_S))
        return None if answer is None else answer.body == _GRANTED

    def _on_request(self, request: Message) -> None:
        has_turn = self._note(*_REQUEST.unpack(request.body))
        self._log.publish(request.reply, _GRANTED if has_turn else b"no")

    def _note(self, partition: int, wants_turn: bool, worked_s: float) -> bool:
        self._worked_s += worked_s
        if wants_turn:
            self._wanting[partition] = time.monotonic() + SILENCE_S if partition else math.inf
            self._is_wanted.set()
        else:
            self._wanting.pop(partition, None)
            self._release_if_unwanted()
        return self._stage is _Stage.REBUILDING

    def _release_if_unwanted(self) -> None:
        is_wanted = any(until_s > time.monotonic() for until_s in self._wanting.values())
        if self._stage is _Stage.REBUILDING and not is_wanted:
            self._stage = _Stage.SERVING
            self._is_wanted.clear()

    async def _keep_claiming(self) -> NoReturn:
        with (
            answering(self._log, _SUBJECT, lambda: _ANSWER.pack(*self._standing)),
            self._log.subscription(self._subject, self._on_request),
        ):
            while True:
                await self._is_wanted.wait()
                await self._claim()
                while self._stage is _Stage.REBUILDING:
                    await asyncio.sleep(_POLL_S)
                    self._release_if_unwanted()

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

        await scatter_gather(self._log, [_SUBJECT], take, ASKING_S, ASKING_S / 2)
        return [
            x for x in latest.values() if x.replica != self._replica and self.is_peer(x.replica)
        ]
