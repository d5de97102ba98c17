"""Learning from answers that came after their request had timed out. No I/O, and no clock.

Timeouts are short, so that a dead server is left quickly. But if every answer takes longer than
the timeout, each is thrown away and asked for again, and a log that is only slow does no work at
all. A late answer tells the two cases apart, since a dead server sends none.
"""

from itertools import takewhile
from typing import NamedTuple

LONGEST_S = 3.0  # a later answer is from a server that was paused
MEMORY_S = 5.0

_MARGIN = 2
_DECAY = 0.7


class _Overdue(NamedTuple):
    subject: str
    sent_s: float


class _Late(NamedTuple):
    latency_s: float
    answered_s: float


class Lateness:
    """By subject, since one stream may be slow while the others are not."""

    def __init__(self) -> None:
        self._overdue: dict[str, _Overdue] = {}  # by reply address, oldest first
        self._late: dict[str, _Late] = {}  # subjects whose recent answers were late

    def timeout_s(self, subject: str, now_s: float) -> float:
        """The least that is worth waiting for an answer on `subject`. As a rule that is 0."""
        late = self._late.get(subject)
        if late is None or now_s - late.answered_s > MEMORY_S:
            return 0.0
        return min(_MARGIN * late.latency_s, LONGEST_S)

    def longest_timeout_s(self, now_s: float) -> float:
        return max((self.timeout_s(subject, now_s) for subject in self._late), default=0.0)

    def note_timeout(self, inbox: str, subject: str, sent_s: float, now_s: float) -> None:
        """A request has been given up on. Its answer may still come to `inbox`."""
        self._overdue[inbox] = _Overdue(subject, sent_s)
        for oldest in list(takewhile(lambda each: self._is_lost(each, now_s), self._overdue)):
            del self._overdue[oldest]

    def note_stray(self, inbox: str, now_s: float) -> None:
        """An answer has come that nobody waits for."""
        if inbox in self._overdue and not self._is_lost(inbox, now_s):
            subject, sent_s = self._overdue.pop(inbox)
            self.note_answer(subject, now_s - sent_s, 0.0, now_s)

    def note_answer(self, subject: str, latency_s: float, usual_s: float, now_s: float) -> None:
        """`usual_s` is the timeout that its caller asked for.

        One quick answer may be a refusal, so a late one is forgotten over the next few.
        """
        before = self._late.pop(subject, None)
        if before and now_s - before.answered_s <= MEMORY_S:
            latency_s = max(latency_s, _DECAY * before.latency_s)
        if _MARGIN * latency_s > usual_s and (before or latency_s > usual_s):
            self._late = {s: e for s, e in self._late.items() if now_s - e.answered_s <= MEMORY_S}
            self._late[subject] = _Late(latency_s, now_s)

    def _is_lost(self, inbox: str, now_s: float) -> bool:
        return now_s - self._overdue[inbox].sent_s > LONGEST_S
