"""A client's connection to one relay, and whether that relay is worth asking.

Each read sent on it stays open until the relay's last answer, or until the connection is lost.
Reads may be sent while the first connection is being made, so links need not be made in advance.
"""

import itertools
import math
import time
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from graphtide.client.read.channel import Greeting, ServerChannel
from graphtide.client.read.overload import BUSY_FOR_S
from graphtide.client.read.pacing import ReadPacer
from graphtide.protocol.access import Address
from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.reads import Answer, encode_read

CHECKS_AT_ONCE = 3  # nothing here is as urgent as a hedge, and each wakes the client
MAX_OPEN = 4096  # reads, so 128 MiB at most
RECONNECT_DELAY_S = 0.5
SHUN_S = 3.0  # longer than it takes to hang up on a silent one


class Receiver(NamedTuple):
    """What to call about one read."""

    rows: Callable[[bytearray, bool], None]  # with some `relayed_row`s, and if they are unproven
    ended: Callable[[bool], None]  # with whether that is because the connection was lost


class RelayLink(ServerChannel):
    """A relay that is asked, and then brings no row of any read for too long, is shunned.

    That covers one that is paused, or cut off from the workers, and not one that has a slow worker.
    """

    def __init__(self, address: Address, greeting: Greeting, pacer: ReadPacer) -> None:
        super().__init__(address, greeting, pacer, RECONNECT_DELAY_S)
        self._tickets = itertools.count()
        # By ticket: how many ids each has, when it was sent, and its checksum.
        self._open: dict[int, tuple[Receiver, int, float, int]] = {}
        self._asked_s = math.inf  # when the first read since the last rows was sent
        self._early: list[bytes] = []  # frames that wait for the first connection
        self._shunned_until_s = 0.0
        self._unreached = np.zeros(0, np.uint32)  # partitions, by the relay's last status

    @property
    def is_full(self) -> bool:
        return len(self._open) >= MAX_OPEN

    @property
    def is_shunned(self) -> bool:
        return time.monotonic() < self._shunned_until_s

    def is_cut_off_from(self, partitions: Int64s) -> Bools:
        """For each, whether the relay is silent, or says that it cannot reach some worker of it."""
        return np.isin(partitions, self._unreached) | (not self.is_reached)

    def read(self, ids: Int64s, receiver: Receiver, eager: bool, deadline: float) -> None:
        """Ask for `ids`, int64 [1 to MAX_IDS]."""
        ticket = next(self._tickets)
        deadline_s = deadline + self._clock_offset_s if self.trouble is None else math.inf
        request = encode_read(ids, ticket, eager, deadline_s)
        self._open[ticket] = receiver, len(ids), time.monotonic(), self._checksum(request)
        self.backlog.note_read(len(ids), time.monotonic())
        self._asked_s = min(self._asked_s, time.monotonic())
        if self.trouble is None:
            self._send(request)
        else:
            self._early.append(request)

    def check(self, patience_s: float) -> None:
        """Notice lateness and silence. To be called every `CHECKS_AT_ONCE` check intervals."""
        now_s = time.monotonic()
        if now_s - self._asked_s > patience_s + BUSY_FOR_S * (now_s < self.backlog.busy_until_s):
            self._asked_s, self._shunned_until_s = math.inf, now_s + SHUN_S
        if self._open:
            self._count_silence(CHECKS_AT_ONCE)

    def _take_status(self, position: int, stale: bool, body: memoryview) -> None:
        self._unreached = np.frombuffer(bytes(body), np.uint32)
        self._judge_clock(self._connected_s)
        for frame in self._early:
            self._send(frame)
        self._early.clear()

    def _seed(self, kind: int, number: int) -> int | None:
        is_due = kind in (Answer.SOME_ROWS, Answer.LAST_ROWS) and number in self._open
        return self._open[number][3] if is_due else None

    def _take_rows(self, kind: int, number: int, stale: bool, body: memoryview) -> None:
        receiver, count, sent_s, _ = self._open[number]
        # It may have been frozen together with the workers whose clocks it watches.
        is_unproven = bool(self._judge_clock(sent_s))
        if kind == Answer.LAST_ROWS:
            del self._open[number]
            self.backlog.note_answer(count, time.monotonic())
        if body:
            self._asked_s, self._shunned_until_s = math.inf, 0.0
            receiver.rows(bytearray(body), is_unproven)
        if kind == Answer.LAST_ROWS:
            receiver.ended(False)

    def _forget_connection(self) -> None:
        receivers = [receiver for receiver, *_ in self._open.values()]
        self._open.clear()
        self._asked_s = math.inf
        self._early.clear()
        for receiver in receivers:
            receiver.ended(True)
