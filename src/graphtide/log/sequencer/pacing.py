"""Accepting writes at the rate at which the workers apply them. No I/O, and time is an argument.

Workers report progress a window at a time. If writes were only stopped at a limit of lag, they
would get in as bursts, seconds apart. So once that limit has been met, they go through a leaky
bucket. Its rate is the workers' own, raised or lowered so that a window holds `WINDOW_S` of work.

Each record batch draws a *ticket*, which is a count of the bytes before it. So it keeps its place
while its writer waits, and what has been stored is seldom refused.
`journal/pacing-writes.md` has the reasons.
"""

import math
from collections import deque

WINDOW_S = 1.2  # shorter ones would spend more of their time on what every window costs
QUEUE_S = 0.5  # of the workers' time, that all writers together may have stored and waiting
LEAST_BYTES_PER_S = 1e6  # with less than this, it is not the bytes that the workers are slow for

_SAMPLE_S = 0.5  # at least
_SAMPLES = 3  # of which the best counts, since workers may have had little to do, or a giant
_CREDIT_S = 0.1  # that builds up while nobody waits
_CALM_S = 3.0  # without a wait, after which pacing ends
_LEAST_YIELD = 0.6  # of the best rate since pacing began
_RETRY_S = 60.0  # after pacing has been given up for yielding less


class Pacer:
    """Call `note_workers` and `flow` before each cut."""

    def __init__(self) -> None:
        self.bytes_per_s = 0.0  # 0 while writes are not paced
        self._rates: deque[float] = deque(maxlen=_SAMPLES)
        self._best_rate = 0.0
        self._sample: tuple[float, int] | None = None  # when it began, and the bytes applied then
        self._issued_bytes = 0
        self._served_bytes = 0.0
        self._flowed_s = 0.0
        self._waited_s = self._given_up_s = -math.inf  # when that last happened

    @property
    def queue_s(self) -> float:
        """How long a new ticket would wait."""
        return self.pause_s(self._issued_bytes)

    def draw_ticket(self, size_bytes: int) -> int:
        self._issued_bytes += size_bytes
        return self._issued_bytes - size_bytes

    def pause_s(self, ticket: int) -> float:
        """Until the ticket's turn, at the present rate."""
        return max(0.0, ticket - self._served_bytes) / self.bytes_per_s if self.bytes_per_s else 0.0

    def note_workers(self, applied_bytes: int, backlog_bytes: int, now_s: float) -> None:
        began_s, began_bytes = self._sample = self._sample or (now_s, applied_bytes)
        span_s = now_s - began_s
        if applied_bytes > began_bytes and span_s >= _SAMPLE_S:
            self._rates.append((applied_bytes - began_bytes) / span_s)
            self._sample = now_s, applied_bytes
            if now_s - self._waited_s < _CALM_S and now_s - self._given_up_s > _RETRY_S:
                self._set_rate(backlog_bytes, span_s, now_s)
        if not backlog_bytes:  # nobody waits for workers that are idle
            self._sample, self._served_bytes = None, max(self._served_bytes, self._issued_bytes)

    def flow(self, is_stopped: bool, now_s: float) -> None:
        """`is_stopped` if the workers are so far behind that nothing is accepted."""
        if is_stopped or self.queue_s:
            self._waited_s = now_s
        elif now_s - self._waited_s >= _CALM_S:
            self.end()
        if not is_stopped:
            served_bytes = self._served_bytes + self.bytes_per_s * (now_s - self._flowed_s)
            self._served_bytes = min(
                served_bytes, self._issued_bytes + self.bytes_per_s * _CREDIT_S
            )
        self._flowed_s = now_s

    def end(self) -> None:
        """Pace no more, until writes have been stopped again."""
        self.bytes_per_s, self._best_rate, self._waited_s = 0.0, 0.0, -math.inf

    def _set_rate(self, backlog_bytes: int, window_s: float, now_s: float) -> None:
        """Some windows are long however little they hold, and the rate would fall without end."""
        rate = max(self._rates)
        self._best_rate = max(self._best_rate, rate)
        if window_s > WINDOW_S and rate < _LEAST_YIELD * self._best_rate:
            self._given_up_s = now_s
            self.end()
            return
        if not self.bytes_per_s:
            self._served_bytes = self._issued_bytes
        gain = min(max(0.5, rate * WINDOW_S / max(1, backlog_bytes)), 2)
        self.bytes_per_s = max(rate * gain, LEAST_BYTES_PER_S)
