"""A connection to one worker, and what has been learned about that worker.

Each read sent on a link is reported to its listener exactly once, as answered, expired or lost.
Its position is `UNPUBLISHED` whenever it cannot be read from.
"""

import time
from collections import deque
from typing import Generic, Protocol, TypeVar

import numpy as np

from graphtide.client.read.channel import GIBBERISH, Greeting, ServerChannel
from graphtide.client.read.pacing import Pacer
from graphtide.protocol import reads
from graphtide.protocol.access import Address
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.reads import MAX_SILENCE_S, STALE, UNPUBLISHED, Answer

LATE_AFTER_S = 0.025
MAX_UNANSWERED = 256  # reads, so 8 MiB at most
RECONNECT_DELAY_S = 0.1

Tag = TypeVar("Tag")


class LinkListener(Protocol[Tag]):
    """Whoever sends reads on a link, each with a tag of its choosing."""

    def answered(self, link: "WorkerLink[Tag]", tag: Tag, rows: Float32s) -> None:
        """The rows came, flattened. They are at the link's position, and have its mark."""

    def expired(self, link: "WorkerLink[Tag]", tag: Tag) -> None:
        """The worker came to the read after its deadline, as far as it can tell."""

    def lost(self, link: "WorkerLink[Tag]", tags: list[Tag]) -> None:
        """The connection ended, and these reads will never be answered."""

    def changed(self, link: "WorkerLink[Tag]") -> None:
        """One of the link's public attributes is new, or its watch has ended."""


class WorkerLink(ServerChannel, Generic[Tag]):
    """Reads are answered in the order in which they were sent."""

    def __init__(
        self, address: Address, greeting: Greeting, pacer: Pacer, listener: LinkListener[Tag]
    ) -> None:
        super().__init__(address, greeting, pacer, RECONNECT_DELAY_S)
        self.position = UNPUBLISHED
        self.mark = STALE  # or `UNPROVEN`, or 0
        self.late = False  # its oldest unanswered read is overdue
        self.full = False  # it must be sent no reads, until half of those in flight are answered
        self._listener = listener
        self._unanswered: deque[tuple[float, int, Tag]] = deque()  # when sent, and how many ids
        self._watching = False

    @property
    def stale(self) -> bool:
        return self.mark == STALE

    def read(self, ids: Int64s, deadline: float, tag: Tag) -> None:
        """Ask for the rows of `ids`, int64 [1 to MAX_IDS]."""
        self._unanswered.append((time.monotonic(), len(ids), tag))
        self.backlog.note_read(len(ids), time.monotonic())
        self.full = len(self._unanswered) == MAX_UNANSWERED
        self._send(reads.encode_read(ids, deadline_s=deadline + self._clock_offset_s))

    def watch(self) -> None:
        """Ask to hear when the worker next publishes, unless that is asked already."""
        if self.trouble is None and not self._watching:
            self._watching = True
            self._send(reads.encode_watch(self.position + 1))

    def is_surely_stale(self, now_s: float) -> bool:
        """A link that is cut may seem to be up for long, since silence is counted during reads."""
        return self.trouble is None and self.stale and now_s - self.heard_s < 2 * MAX_SILENCE_S

    def unanswered(self) -> list[Tag]:
        """The tags of the reads in flight."""
        return [tag for _, _, tag in self._unanswered]

    def check(self) -> None:
        """Notice lateness and silence. To be called every `CHECK_INTERVAL_S` while it matters."""
        if not self.late and self._is_overdue():
            self.late = True
            self._listener.changed(self)
        if self._unanswered or self._watching:
            self._count_silence()

    def _take_rows(self, kind: int, number: int, stale: bool, body: bytearray) -> None:
        if kind not in (Answer.ROWS, Answer.EXPIRED) or not self._unanswered:
            self._hang_up(GIBBERISH)
            return
        sent_s, count, tag = self._unanswered.popleft()
        before = (self.position, self.stale, self.late, self.full)
        self._note(number, stale, sent_s)
        self.late = self.late and self._is_overdue()
        self.full = self.full and len(self._unanswered) > MAX_UNANSWERED // 2
        if kind == Answer.ROWS:
            self.backlog.note_answer(count, time.monotonic())
            self._listener.answered(self, tag, np.frombuffer(body, np.float32))
        else:
            self.backlog.ids -= count
            self._listener.expired(self, tag)
        if before != (self.position, self.stale, self.late, self.full):
            self._listener.changed(self)

    def _take_status(self, position: int, stale: bool) -> None:
        self._note(position, stale, self._connected_s)
        self._watching = False
        self._listener.changed(self)

    def _note(self, position: int, stale: bool, asked_s: float) -> None:
        mark = self._judge_clock(asked_s)
        self.position, self.mark = position, STALE if stale else mark

    def _is_overdue(self) -> bool:
        limit_s = LATE_AFTER_S + self._pacer.pause_ms / 1000 / 2  # a pause spaces its turns too
        return bool(self._unanswered) and time.monotonic() - self._unanswered[0][0] > limit_s

    def _forget_connection(self) -> None:
        self.position, self.mark = UNPUBLISHED, STALE
        self.late = self.full = self._watching = False
        tags = self.unanswered()
        self._unanswered.clear()
        self._listener.lost(self, tags)
