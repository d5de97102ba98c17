"""A connection to one worker, and what has been learned about that worker.

Each read sent on a link is reported to its listener exactly once, as answered, expired or lost.
Its position is `UNPUBLISHED` whenever it cannot be read from.
"""

import math
import time
from collections import deque
from typing import Generic, Protocol, TypeVar

import numpy as np

from graphtide.client.read.channel import Greeting, ServerChannel
from graphtide.client.read.pacing import ReadPacer
from graphtide.protocol import reads
from graphtide.protocol.access import Address
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.reads import MAX_SILENCE_S, STALE, UNPUBLISHED, Answer

LATE_AFTER_S = 0.025
MAX_UNANSWERED = 256  # reads, so 8 MiB at most
RECONNECT_DELAY_S = 0.1
ROUND_TRIP_SMOOTHING = 0.2

Tag = TypeVar("Tag")


class LinkListener(Protocol[Tag]):
    """Whoever sends reads on a link, each with a tag of its choosing."""

    def answered(self, link: "WorkerLink[Tag]", tag: Tag, rows: Float32s) -> None:
        """The rows came, flattened. They are at the link's position, and have its mark."""

    def expired(self, link: "WorkerLink[Tag]", tag: Tag) -> None:
        """The worker came to the read after its deadline, as far as it can tell."""

    def lost(self, link: "WorkerLink[Tag]", tags: list[Tag]) -> None:
        """The connection ended, and these reads will never be answered."""

    def advanced(self, link: "WorkerLink[Tag]") -> None:
        """Its position is new, and nothing else."""

    def changed(self, link: "WorkerLink[Tag]") -> None:
        """It has begun or ceased to be stale, late, slow or full, or its watch has ended."""


class WorkerLink(ServerChannel, Generic[Tag]):
    """Reads are answered in the order in which they were sent."""

    def __init__(
        self, address: Address, greeting: Greeting, pacer: ReadPacer, listener: LinkListener[Tag]
    ) -> None:
        super().__init__(address, greeting, pacer, RECONNECT_DELAY_S)
        self.position = UNPUBLISHED
        self.mark = STALE  # or `UNPROVEN`, or 0
        self.stale = True  # that is its mark
        self.late = False  # its oldest unanswered read is overdue
        self.slow = False  # and by more than the allowance for what all replicas take
        self.round_trip_s = 0.0  # of late
        self.asked_s = -math.inf  # when the last read was sent
        self.strained_s = -math.inf  # when it last said that it was stale or busy
        self.full = False  # it must be sent no reads, until half of those in flight are answered
        self._listener = listener
        # When each was sent, how many ids it has, and its checksum.
        self._unanswered: deque[tuple[float, int, int, Tag]] = deque()
        self._watching = False
        self._hurried_at = UNPUBLISHED  # a position
        self._allowance_s = 0.0
        self._checked_s = -math.inf

    def read(self, ids: Int64s, deadline: float, tag: Tag) -> None:
        """Ask for the rows of `ids`, int64 [1 to MAX_IDS]."""
        self.asked_s = now_s = time.monotonic()
        request = reads.encode_read(ids, deadline_s=deadline + self._clock_offset_s)
        self._unanswered.append((now_s, len(ids), self._checksum(request), tag))
        self.backlog.note_read(len(ids), now_s)
        self.full = len(self._unanswered) == MAX_UNANSWERED
        self._send(request)

    def watch(self) -> None:
        """Ask to hear when the worker next publishes, unless that is asked already."""
        if self.trouble is None and not self._watching:
            self._watching = True
            self._send(reads.encode_watch(self.position + 1))

    def hurry(self) -> None:
        """As `watch`, and ask the worker to publish as soon as it can."""
        if self.position not in (UNPUBLISHED, self._hurried_at):
            self._watching, self._hurried_at = True, self.position
            self._send(reads.encode_watch(self.position + 1, eager=True))

    def is_surely_stale(self, now_s: float) -> bool:
        """A link that is cut may seem to be up for long, since silence is counted during reads."""
        return self.trouble is None and self.stale and now_s - self.heard_s < 2 * MAX_SILENCE_S

    @property
    def is_idle(self) -> bool:
        return not self._unanswered

    def unanswered(self) -> list[Tag]:
        """The tags of the reads in flight."""
        return [tag for *_, tag in self._unanswered]

    def delay_s(self, now_s: float) -> float:
        """The age of its oldest unanswered read."""
        return now_s - self._unanswered[0][0] if self._unanswered else 0.0

    def check(self, allowance_s: float) -> bool:
        """Notice lateness and silence. To be called every `CHECK_INTERVAL_S` while it matters.

        Returns whether it has become late or slow. A read must outlast two checks, since after a
        pause of the client its answer may be waiting in the socket.
        """
        if self._unanswered or self._watching:
            self._count_silence()
        before, now_s = (self.late, self.slow), time.monotonic()
        if self.delay_s(self._checked_s) > 0:
            overdue_s = self.delay_s(now_s) - self.late_after_s()
            self.late, self.slow = self.late or overdue_s > 0, self.slow or overdue_s > allowance_s
        self._allowance_s, self._checked_s = allowance_s, now_s
        return before != (self.late, self.slow)

    def _seed(self, kind: int, number: int) -> int | None:
        is_due = kind in (Answer.ROWS, Answer.EXPIRED) and self._unanswered
        return self._unanswered[0][2] if is_due else None

    def _take_rows(self, kind: int, number: int, stale: bool, body: memoryview) -> None:
        sent_s, count, _, tag = self._unanswered.popleft()
        position, before = self.position, (self.stale, self.late, self.slow, self.full)
        self._note(number, stale, sent_s)
        now_s, late_after_s = self.heard_s, self.late_after_s()
        trip_s = min(now_s - sent_s, late_after_s + self._allowance_s)  # a stall counts for little
        self.round_trip_s += ROUND_TRIP_SMOOTHING * (trip_s - self.round_trip_s)
        if self.late:
            overdue_s = self.delay_s(now_s) - late_after_s
            self.late, self.slow = overdue_s > 0, self.slow and overdue_s > self._allowance_s
        self.full = self.full and len(self._unanswered) > MAX_UNANSWERED // 2
        has_changed = before != (self.stale, self.late, self.slow, self.full)
        if kind == Answer.ROWS:
            self.backlog.note_answer(count, now_s)
            self._listener.answered(self, tag, np.frombuffer(body, np.float32))
        else:
            self.backlog.ids -= count
            self._listener.expired(self, tag)
        if has_changed:
            self._listener.changed(self)
        elif position != number:
            self._listener.advanced(self)

    def _take_status(self, position: int, stale: bool, body: memoryview) -> None:
        self._note(position, stale, self._connected_s)
        self._watching = False
        self._listener.changed(self)

    def _note(self, position: int, stale: bool, asked_s: float) -> None:
        mark = self._judge_clock(asked_s)
        self.position, self.mark = position, STALE if stale else mark
        self.stale = self.mark == STALE
        if stale or self.backlog.busy_until_s:
            self.strained_s = self.heard_s

    def late_after_s(self) -> float:
        return LATE_AFTER_S + self._pacer.pause_ms / 1000 / 2  # a pause spaces its turns too

    def _forget_connection(self) -> None:
        self.position, self.mark, self.stale = UNPUBLISHED, STALE, True
        self.late = self.slow = self.full = self._watching = False
        tags = self.unanswered()
        self._unanswered.clear()
        self._listener.lost(self, tags)
