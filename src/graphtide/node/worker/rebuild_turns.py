"""Whole copies take turns at giving up their readers' view, so that one of them always answers.

Copies of one size run out of memory for old rows in the same window (`graphtide.dataflow.reserve`).
Each then first *claims* the turn, asks the others, and goes on only if no other claims it. A claim
is made before asking, so of two that ask at once, at least one sees the other. The rest keep their
last view meanwhile, whose rows are marked once they are stale.

The copy with the oldest view goes first, since a client that has read a newer one cannot use that.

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

_SUBJECT = "holds.rebuilds"
_POLL_S = 0.05
_ANSWER = struct.Struct("<qqB")


class _Stage(IntEnum):
    SERVING = 0
    WAITING = 1
    CLAIMING = 2  # until it has published again


class _Standing(NamedTuple):
    """The lowest goes first."""

    published: int  # or -1
    replica: int
    stage: int


class RebuildTurns:
    """For a whole copy. Its waiting counts in `traffic`, or it would seem to have hung."""

    def __init__(self, log: Log, replica: int, worker: Worker, traffic: Traffic) -> None:
        self._log, self._replica, self._worker, self._traffic = log, replica, worker, traffic
        self._loop, self._requests = asyncio.get_running_loop(), asyncio.Queue[threading.Event]()
        self._stage = _Stage.SERVING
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
        published = self._worker.published
        return _Standing(-1 if published is None else published, self._replica, self._stage)

    def _wait_for_turn(self) -> None:
        """On the dataflow's thread."""
        if self._worker.is_compared:
            self._loop.call_soon_threadsafe(self._requests.put_nowait, granted := threading.Event())
            while not granted.wait(_POLL_S):
                self._traffic.waited_s += _POLL_S

    async def _claim(self) -> None:
        self._stage, patient_until_s = _Stage.CLAIMING, time.monotonic() + CATCHING_UP_S
        while True:
            others, is_patient = await self._ask_others(), time.monotonic() < patient_until_s
            is_next = not any(
                each < self._standing
                for each in others
                if each.stage != _Stage.SERVING or (is_patient and each.published >= 0)
            )
            is_contested = any(each.stage == _Stage.CLAIMING for each in others)
            if self._stage is _Stage.CLAIMING and is_next and not is_contested:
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
