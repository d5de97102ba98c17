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

_SPAN_S = 4.0  # over which their rate is averaged
_LEAST_GAIN, _MOST_GAIN = 0.5, 2.0  # the pace, over their rate
_CREDIT_S = 0.1  # that builds up while nobody waits
_CALM_S = 8.0  # without a wait, after which pacing ends
_LONG_WINDOW_S = 1.0
_RETRY_S = 30.0  # after pacing has been given up, since it did not shorten the windows


class Pacer:
    """Call `note_workers` and `flow` before each cut."""

    def __init__(self) -> None:
        self.bytes_per_s = 0.0  # 0 while writes are not paced
        self._steps: deque[tuple[float, int]] = deque()  # when workers reached so many bytes
        self._long_windows: deque[tuple[float, int]] = deque(maxlen=16)  # in a row: time and bytes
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
        steps = self._steps
        if not steps or applied_bytes < steps[-1][1]:  # the best replica has fallen silent
            self._steps = deque([(now_s, applied_bytes)])
        elif applied_bytes > steps[-1][1] and now_s > steps[-1][0]:
            self._note_window(now_s - steps[-1][0], applied_bytes - steps[-1][1], now_s)
            steps.append((now_s, applied_bytes))
            while steps[1][0] <= now_s - _SPAN_S:
                steps.popleft()
            if now_s - self._waited_s < _CALM_S and now_s - self._given_up_s > _RETRY_S:
                self._follow((applied_bytes - steps[0][1]) / (now_s - steps[0][0]), backlog_bytes)
        elif not backlog_bytes:  # an idle time says nothing of their rate
            steps.clear()
        if not backlog_bytes:  # nobody waits for workers that have nothing to do
            self._served_bytes = max(self._served_bytes, self._issued_bytes)

    def flow(self, is_stopped: bool, now_s: float) -> None:
        """`is_stopped` if the workers are so far behind that nothing is accepted."""
        if is_stopped or self.queue_s:
            self._waited_s = now_s
        elif now_s - self._waited_s >= _CALM_S:
            self._end()
        if not is_stopped:
            served_bytes = self._served_bytes + self.bytes_per_s * (now_s - self._flowed_s)
            self._served_bytes = min(
                served_bytes, self._issued_bytes + self.bytes_per_s * _CREDIT_S
            )
        self._flowed_s = now_s

    def note_outage(self) -> None:
        """No replica is whole."""
        self._steps.clear()
        self._end()

    def _end(self) -> None:
        """Pace no more, until writes have been stopped again."""
        self.bytes_per_s, self._waited_s = 0.0, -math.inf

    def _note_window(self, window_s: float, size_bytes: int, now_s: float) -> None:
        """Some windows are long however little they hold, and the rate would fall without end."""
        if window_s < _LONG_WINDOW_S or not self.bytes_per_s:
            self._long_windows.clear()
            return
        earlier = list(self._long_windows)[:-1]
        self._long_windows.append((window_s, size_bytes))
        last_two = list(self._long_windows)[-2:]
        for then_s, then_bytes in earlier:
            if all(2 * size < then_bytes and took_s > 0.8 * then_s for took_s, size in last_two):
                self._given_up_s = now_s
                self._end()

    def _follow(self, rate: float, backlog_bytes: int) -> None:
        if not self.bytes_per_s:
            self._served_bytes = self._issued_bytes
        gain = min(max(_LEAST_GAIN, rate * WINDOW_S / max(1, backlog_bytes)), _MOST_GAIN)
        kept = self.bytes_per_s if gain == _MOST_GAIN else 0.0  # they had too little to do
        self.bytes_per_s = max(rate * gain, kept, LEAST_BYTES_PER_S)
