"""When a writer sends, and how much it has in flight. No I/O, and no clock.

The log's CPU goes on messages, not on bytes: a record batch of five small batches costs little more
than one. So a stream of writes to a busy log is held for a moment, and the longer the more writers
there are. Callers who wait for one write before making the next would only be slowed by that, and
are not held unless one client has many of them.

Held writes overlap and share cuts, which are the very signs of a busy log. So a hold also needs a
reason that it does not bring about itself: many batches a second, or a log that is slow to append.

A log that is sent more than it can store queues the rest. Once that queue outlasts the writers'
timeouts they send the same record batches again, and the log spends its time on copies that are
never committed. So each writer keeps only as much in flight as gets through with little queueing,
as delay-based congestion control does in TCP. The rest waits in the writer, where it costs nothing.

An answer can also be slow for reasons that sending less does not cure, so that window has a floor.
All writers share one floor. Among a thousand, a writer's part is less than a record batch, and it
then rests between one and the next. A small window puts up with more queueing than a large one, as
in Google's Swift. Otherwise nothing would even them out, and an unlucky writer would starve.
"""

import math
from collections import deque

LEAST_HOLD_S = 0.05
MOST_HOLD_S = 0.11  # which leaves more than half of the 250 ms allowed for an acknowledgement

# The log should get no more: each costs it a millisecond of CPU, and a sync. It gets twice as many
# before writers are held for over `_USUAL_HOLD_S`.
_RECORD_BATCHES_PER_S = 1_000
_USUAL_HOLD_S = 0.09
_BUSY_WRITERS = 3  # in one cut
_BUSY_S = 0.5
_MANY_BATCHES_PER_S = 250
_SLOW_APPEND_S = 0.01

_STRETCHED_HOLD_S = 0.5
_SLOW_ANSWER_S = 0.125  # with a hold and an append, an acknowledgement then takes over 250 ms

CENSUS_S = 5.0  # longer than a writer rests
_MOST_COUNTED = 10_000

_PROMPT_S = 0.004  # a write this soon after another began or ended was prompted by it
_MANY_IN_FLIGHT = 8
_EVIDENCE = 4
_EVIDENCE_LIFE_S = 0.5

CROWD = 32  # writers. Fewer can each have records of their own
_INLINE_BATCHES_PER_S = 10_000  # of all writers. Each takes the sequencer about 50 us
_RATE_SAMPLES = 32  # so that a writer which catches up after a stall is no stream


class LingerPolicy:
    """The sequencer's side: how long to ask streams to hold their batches."""

    def __init__(self) -> None:
        self._busy_until_s = 0.0
        self._slow_until_s = 0.0
        self._writers: set[str] = set()  # seen since the last count
        self._batches = 0  # likewise
        self._count = 0
        self._batches_per_s = 0.0
        self._counted_s = 0.0

    def note_append(self, duration_s: float, now_s: float) -> None:
        """A cut took so long to append."""
        if duration_s >= _SLOW_APPEND_S:
            self._slow_until_s = now_s + _BUSY_S

    def hold_s(self, writers: set[str], batches: int, now_s: float) -> float:
        """Note what one cut holds, and return the hold. It is 0 unless the log is busy."""
        if len(writers) >= _BUSY_WRITERS:
            self._busy_until_s = now_s + _BUSY_S
        self._writers |= writers
        self._batches += batches
        if (elapsed_s := now_s - self._counted_s) >= _BUSY_S:
            self._count, self._batches_per_s = len(self._writers), self._batches / elapsed_s
            self._writers, self._batches, self._counted_s = set(), 0, now_s
        is_strained = self._batches_per_s >= _MANY_BATCHES_PER_S or now_s < self._slow_until_s
        if now_s >= self._busy_until_s or not is_strained:
            return 0.0
        wanted_s = self._count / _RECORD_BATCHES_PER_S
        return min(max(LEAST_HOLD_S, min(wanted_s, _USUAL_HOLD_S), wanted_s / 2), MOST_HOLD_S)


class WriterCount:
    """The sequencer's side: how many writers share the log, those who get nothing through too."""

    def __init__(self) -> None:
        self._writers: set[str] = set()  # seen in this period
        self._count = 0  # of the period before
        self._began_s = -math.inf

    def assume(self, count: int, now_s: float) -> None:
        """There are so many for one period, until they have been counted."""
        self._count, self._began_s = count, now_s

    def note(self, writer: str, now_s: float) -> None:
        """It has tried to commit."""
        self._begin_period(now_s)
        if len(self._writers) < _MOST_COUNTED:
            self._writers.add(writer)

    def count(self, now_s: float) -> int:
        """It rises at once, and falls after a period or two."""
        self._begin_period(now_s)
        return max(self._count, len(self._writers))

    def _begin_period(self, now_s: float) -> None:
        if now_s - self._began_s >= CENSUS_S:
            self._count, self._writers, self._began_s = len(self._writers), set(), now_s


def stretched_hold_s(hold_s: float, answered_in_s: float) -> float:
    """In a large crowd, every writer sends fewer and fuller records while the log is slow.

    Otherwise those that get through would use up its time with small ones, while the others rest.
    """
    is_crowded = hold_s >= MOST_HOLD_S and answered_in_s > _SLOW_ANSWER_S
    return _STRETCHED_HOLD_S if is_crowded else hold_s


class Cadence:
    """The writer's side: takes writes that overlap, and come by their own clock, for a stream."""

    def __init__(self) -> None:
        self._in_flight = 0
        self._last_event_s = 0.0
        self._evidence_s: deque[float] = deque(maxlen=_EVIDENCE)
        self._began_s: deque[float] = deque(maxlen=_RATE_SAMPLES)

    def begin(self, now_s: float, log_is_busy: bool) -> bool:
        """Note a new write, and say whether it is part of a stream."""
        is_unprompted = self._in_flight and now_s - self._last_event_s >= _PROMPT_S
        if log_is_busy and (is_unprompted or self._in_flight >= _MANY_IN_FLIGHT):
            self._evidence_s.append(now_s)
        self._in_flight += 1
        self._began_s.append(now_s)
        self._last_event_s = now_s
        return len(self._evidence_s) == _EVIDENCE and now_s - self._evidence_s[0] < _EVIDENCE_LIFE_S

    def is_sparse(self, writers: int) -> bool:
        """Whether it is one of a crowd, and writes too seldom to fill record batches of its own."""
        interval_s = (self._began_s[-1] - self._began_s[0]) / max(1, len(self._began_s) - 1)
        return writers > CROWD and interval_s >= max(LEAST_HOLD_S, writers / _INLINE_BATCHES_PER_S)

    def end(self, now_s: float) -> None:
        """Note that a write has returned, or raised."""
        self._in_flight -= 1
        self._last_event_s = now_s


FIRST_BYTES = 64 << 10  # a thousand writers may begin at the same moment
LEAST_BYTES = 512 << 10  # for each of a few writers
MOST_BYTES = 8 << 20
QUEUEING_S = 0.1  # well under the least timeout
MOST_QUEUEING_S = 0.3  # for the smallest windows; much more, and a standby would take over
LONGEST_REST_S = 3.0
FEW_WRITERS = 8  # more than so many share their floors

_USUAL_COMMIT_S = 0.08  # the wait for a cut, and its append
_QUEUEING_STEP_S = 0.015
_BRISK_BYTES = 48 << 10  # after appends of this size, rests may grow as fast as time passes


class CongestionWindow:
    """`limit_bytes` follows each append's latency, from half to twice what was in flight.

    Every stored byte goes on to the sequencer, so a queue there counts instead if it is longer. To
    add them would count one queue twice, since cuts wait in the servers too.
    """

    def __init__(self) -> None:
        self.limit_bytes = FIRST_BYTES
        self._least_latency_s = math.inf  # what distance and an idle disk cost
        self._writers = 1
        self._append_s = self._sequencer_s = 0.0  # the last latency of each
        self._rest_s = self._rest_began_s = 0.0

    def note_sequencer(self, latency_s: float, writers: int | None = None) -> None:
        """It has taken so long to answer, or to be given up on, and has counted so many writers."""
        # It waits out the cut that is on its way, and then its own: the servers' queue, twice.
        self._sequencer_s = latency_s - min(self._append_s, latency_s / 2)
        self._writers = self._writers if writers is None else writers

    def note_silence(self, in_flight_bytes: int) -> None:
        """An append was given up on, which was sent with so much in flight."""
        self._aim_at(min(self.limit_bytes, in_flight_bytes) / 2)

    def note_answer(self, latency_s: float, in_flight_bytes: int) -> None:
        """An append was confirmed, which was sent with so much in flight."""
        self._append_s = latency_s
        self._least_latency_s = min(self._least_latency_s, latency_s)
        room = self._target_s() / max(self._with_sequencer(latency_s), 1e-3)
        fitting_bytes = min(self.limit_bytes, in_flight_bytes) * min(max(0.5, room), 2)
        self._aim_at(max(fitting_bytes, self.limit_bytes) if room > 1 else fitting_bytes)

    def rest_s(self, latency_s: float, size_bytes: int, now_s: float) -> float:
        """After an append that was larger than the window, so that on average it fitted.

        A few appends are always in flight, among all writers, however large they are. Rests grow
        only for as long as the log stays slow, or a short stall would be followed by a long one.
        """
        turns = min(size_bytes / self.limit_bytes, self._writers / FEW_WRITERS)
        due_s = turns * self._with_sequencer(latency_s) - latency_s if turns > 1 else 0.0
        slow_s = min(now_s - self._rest_began_s, self._rest_s + self._with_sequencer(latency_s))
        most_s = min(self._rest_s + slow_s * size_bytes / _BRISK_BYTES, LONGEST_REST_S)
        self._rest_s, self._rest_began_s = min(due_s, most_s), now_s
        return self._rest_s

    def _target_s(self) -> float:
        smallness = max(0.0, math.sqrt(LEAST_BYTES / self.limit_bytes) - 1)
        queueing_s = min(QUEUEING_S + _QUEUEING_STEP_S * smallness, MOST_QUEUEING_S)
        return self._least_latency_s + queueing_s

    def _with_sequencer(self, latency_s: float) -> float:
        return max(latency_s, self._sequencer_s - _USUAL_COMMIT_S)

    def _aim_at(self, size_bytes: float) -> None:
        floor_bytes = LEAST_BYTES * FEW_WRITERS / max(self._writers, FEW_WRITERS)
        self.limit_bytes = int(min(max(size_bytes, floor_bytes), 2 * self.limit_bytes, MOST_BYTES))
