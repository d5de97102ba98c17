"""Refusing the reads that an overloaded server could not answer promptly.

A server only says that it is *busy*: reads queue for it. It is the client that refuses, and it
refuses whole reads. Workers that each dropped their own parts would leave few reads complete.
While a server is busy, a client keeps about `MAX_WAIT_S` of work in flight there, which leaves the
server no idle moment. A server that is paused, or far away, is not busy, so reads wait for it.
"""

import math
import time
from collections.abc import Callable

import numpy as np

from graphtide.client.read.lookup import LookupCounters, ReplicaSet
from graphtide.client.read.pacing import ReadPacer
from graphtide.protocol.arrays import Float64s, Int64s
from graphtide.protocol.errors import Unavailable

MAX_WAIT_S = 0.25  # or half of the read's timeout
BUSY_FOR_S = 0.5  # after which a busy server that has fallen silent has some other trouble
FEW_IDS = 1024  # a client with no more in flight is not the cause, and is not refused
RATE_MEMORY_S = 0.25
ESTIMATE_LASTS_S = 0.002


class ConnectionBacklog:
    """The ids in flight on one connection, and how fast they are being answered.

    Only time with ids in flight counts, so a client that is new, or was idle, is not taken to have
    a slow server.
    """

    def __init__(self) -> None:
        self.ids = 0
        self.busy_until_s = 0.0
        self._answered = self._took_s = 0.0  # ids and time, both fading
        self._counted_s = 0.0  # up to when

    def note_read(self, ids: int, now_s: float) -> None:
        if not self.ids:
            self._counted_s = now_s
        self.ids += ids

    def note_answer(self, ids: int, now_s: float) -> None:
        self._count_until(now_s)
        self.ids -= ids
        self._answered += ids

    def wait_s(self, now_s: float) -> float:
        """How long a new read would queue, if the server is busy. Otherwise 0."""
        if now_s > self.busy_until_s or self.ids <= FEW_IDS:
            return 0.0
        self._count_until(now_s)
        return self.ids * self._took_s / max(self._answered, FEW_IDS * RATE_MEMORY_S)

    def _count_until(self, now_s: float) -> None:
        kept = math.exp(min(0.0, self._counted_s - now_s) / RATE_MEMORY_S)
        self._answered *= kept
        self._took_s = kept * self._took_s + (1 - kept) * RATE_MEMORY_S
        self._counted_s = now_s


class ReadAdmission:
    """`waits_s` gives `ConnectionBacklog.wait_s` of the server that has each partition.

    A backlog includes reads that were given up, so `awaits_few` says whether, with so many
    more ids, callers would wait for at most `FEW_IDS` in all.
    """

    def __init__(
        self,
        replica_set: ReplicaSet,
        pacer: ReadPacer,
        counters: LookupCounters,
        waits_s: Callable[[float], Float64s],
        awaits_few: Callable[[int], bool] = lambda more: False,
    ) -> None:
        self._replica_set = replica_set
        self._pacer = pacer
        self._counters = counters
        self._estimate = waits_s
        self._awaits_few = awaits_few
        self._waits_s = np.zeros(replica_set.workers)
        self._least_s = self._most_s = self._estimated_s = 0.0

    def check(self, ids: Int64s, deadline: float) -> None:
        """Raises `Unavailable`. Refusing must cost far less than reading would."""
        now_s = time.monotonic()
        if now_s - self._pacer.busy_s > BUSY_FOR_S or not len(ids):
            return
        if now_s - self._estimated_s > ESTIMATE_LASTS_S:
            self._waits_s, self._estimated_s = self._estimate(now_s), now_s
            self._least_s, self._most_s = float(self._waits_s.min()), float(self._waits_s.max())
        limit_s = min(MAX_WAIT_S, max(0.0, deadline - now_s) / 2)
        if self._most_s <= limit_s or self._awaits_few(len(ids)):
            return
        deciding = ids[:1] if self._least_s > limit_s else ids
        owners = self._replica_set.partitioner.owners(deciding, self._replica_set.workers)
        partition = owners[self._waits_s[owners].argmax()]
        if (wait_s := self._waits_s[partition]) > limit_s:
            self._counters.refused_reads += 1
            raise Unavailable(
                f"partition {partition} is overloaded with reads: this one was refused, since it "
                f"would have queued for {wait_s:.2f} s"
            )
