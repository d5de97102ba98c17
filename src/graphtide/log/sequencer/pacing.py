"""Accepting writes at the rate at which the workers apply them. No I/O, and time is an argument.

Workers report progress a window at a time. If writes were only stopped at a limit of lag, they
would get in as bursts, seconds apart. So once that limit has been met, they go through a leaky
bucket. Its rate is the workers' own, raised or lowered so that a window holds `WINDOW_S` of work.

Each record batch draws a *ticket*, which is a count of the bytes before it. So it keeps its place
while its writer waits, and what has been stored is seldom refused.
An overload does not end with a fault, so the pace outlives a sequencer, and a short outage.
`journal/pacing-writes.md` has the reasons.
"""

import math
from collections import deque
from typing import NamedTuple

WINDOW_S = 1.2  # shorter ones would spend more of their time on what every window costs
QUEUE_S = 0.5  # of the workers' time, that all writers together may have stored and waiting
LEAST_BYTES_PER_S = 1e6  # with less than this, it is not the bytes that the workers are slow for

_SPAN_S = 4.0  # over which their rate is averaged
_LEAST_GAIN, _MOST_GAIN = 0.5, 2.0  # the pace, over their rate
_CREDIT_S = 0.1  # that builds up while nobody waits
_CALM_S = 8.0  # without a wait, after which pacing ends
_EASY_CALM_S = 1.0  # instead, if the workers have had little to do for `_EASY_S`
_EASY_S = 2.0
_EASY_WINDOW_S = WINDOW_S / 2
_OUTAGE_S = 10.0  # for which the pace is kept while no replica is whole: the time of a restart
_LONG_WINDOW_S = 1.0
_RETRY_S = 30.0  # after pacing has been given up, since it did not shorten the windows
_MOST_WINDOWS = 40


class _Window(NamedTuple):
    """As the sequencer sees it: from one report of progress to the next."""

    took_s: float
    size_bytes: int


class WritePacer:
    """Call `note_workers` and `flow` before each cut."""

    def __init__(self) -> None:
        self.bytes_per_s = 0.0  # 0 while writes are not paced
        self._applied_bytes: int | None = None
        self._busy_since_s = 0.0  # when the workers last moved on, or had nothing to do
        self._windows: deque[_Window] = deque(maxlen=_MOST_WINDOWS)  # of the last `_SPAN_S` of work
        self._long_windows: deque[_Window] = deque(maxlen=_MOST_WINDOWS)  # in a row
        self._issued_bytes = 0
        self._served_bytes = 0.0
        self._flowed_s = 0.0
        self._is_stopped = False
        self._was_easy = False  # the last window: for the pace, it held little and left little
        self._rate = 0.0  # the workers' own, over those windows
        self._waited_s = self._given_up_s = -math.inf  # when that last happened
        self._strained_s = self._reported_s = -math.inf  # likewise

    @property
    def lasting_bytes_per_s(self) -> int:
        """The pace to go on with when the workers' reports end, or 0 for none."""
        if self._is_stopped and not self.bytes_per_s and self._rate:
            return int(max(self._rate * _MOST_GAIN, LEAST_BYTES_PER_S))
        return int(self.bytes_per_s)

    def inherit(self, bytes_per_s: int, now_s: float) -> None:
        """Go on with the last sequencer's `lasting_bytes_per_s`."""
        if bytes_per_s:
            self.bytes_per_s = bytes_per_s
            self._flowed_s = self._waited_s = self._strained_s = self._reported_s = now_s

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
        before, self._applied_bytes = self._applied_bytes, applied_bytes
        self._reported_s = now_s
        if before is not None and applied_bytes > before and now_s > self._busy_since_s:
            window = _Window(now_s - self._busy_since_s, applied_bytes - before)
            self._rate = self._mean_rate_with(window)
            if self._is_in_vain_after(window):
                self._given_up_s = now_s
                self._end()
            if now_s - self._waited_s < _CALM_S and now_s - self._given_up_s > _RETRY_S:
                self._follow(self._rate, backlog_bytes)
            self._was_easy = window.size_bytes + backlog_bytes < self.bytes_per_s * _EASY_WINDOW_S
        if now_s - self._busy_since_s > _EASY_WINDOW_S or backlog_bytes > self._rate * WINDOW_S:
            self._strained_s = now_s
        if applied_bytes != before or not backlog_bytes:
            self._busy_since_s = now_s
        if not backlog_bytes:  # nobody waits for workers that have nothing to do
            self._served_bytes = max(self._served_bytes, self._issued_bytes)

    def flow(self, is_stopped: bool, now_s: float) -> None:
        """`is_stopped` if the workers are so far behind that no ticket is served."""
        self._is_stopped = is_stopped
        self._was_easy &= not is_stopped
        calm_s = _EASY_CALM_S if now_s - self._strained_s >= _EASY_S else _CALM_S
        if is_stopped or self.queue_s:
            self._waited_s = now_s
        elif now_s - self._waited_s >= calm_s:
            self._end()
        if not is_stopped:
            served_bytes = self._served_bytes + self.bytes_per_s * (now_s - self._flowed_s)
            self._served_bytes = min(
                served_bytes, self._issued_bytes + self.bytes_per_s * _CREDIT_S
            )
        self._flowed_s = now_s

    def note_outage(self, now_s: float) -> None:
        """No replica is whole. This takes the place of `note_workers` and `flow`."""
        self._applied_bytes, self._strained_s = None, now_s
        self._set_pace(self.lasting_bytes_per_s)
        # A pace that was easily kept is not the workers' limit, and no window will now raise it.
        if self._was_easy or now_s - self._reported_s >= _OUTAGE_S:
            self._end()
        self.flow(False, now_s)

    def _set_pace(self, bytes_per_s: float) -> None:
        if not self.bytes_per_s:
            self._served_bytes = self._issued_bytes
        self.bytes_per_s = bytes_per_s

    def _end(self) -> None:
        """Pace no more, until writes have been stopped again."""
        self.bytes_per_s, self._waited_s = 0.0, -math.inf

    def _mean_rate_with(self, window: _Window) -> float:
        windows = self._windows
        windows.append(window)
        span_s = sum(each.took_s for each in windows)
        while span_s - windows[0].took_s >= _SPAN_S:
            span_s -= windows.popleft().took_s
        return sum(each.size_bytes for each in windows) / span_s

    def _is_in_vain_after(self, window: _Window) -> bool:
        """Some windows are long however little they hold, and the pace would fall without end.

        That shows when two in a row take about as long as an earlier one of twice their size.
        """
        if window.took_s < _LONG_WINDOW_S or not self.bytes_per_s:
            self._long_windows.clear()
            return False
        self._long_windows.append(window)
        windows = list(self._long_windows)
        most_bytes = max(each.size_bytes for each in windows[-2:])
        least_s = min(each.took_s for each in windows[-2:])
        return any(
            each.size_bytes > 2 * most_bytes and 0.8 * each.took_s < least_s
            for each in windows[:-2]
        )

    def _follow(self, rate: float, backlog_bytes: int) -> None:
        gain = math.sqrt(rate * WINDOW_S / max(1, backlog_bytes))  # half way, since rates are noisy
        gain = min(max(_LEAST_GAIN, gain), _MOST_GAIN)
        kept = self.bytes_per_s if gain == _MOST_GAIN else 0.0  # they had too little to do
        self._set_pace(max(rate * gain, kept, LEAST_BYTES_PER_S))
