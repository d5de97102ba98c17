"""Bounding the backlog in seconds of the workers' time. No I/O, and time is an argument.

There is one rule, and it always holds: a record batch is accepted when the work ahead of it is
less than a window's. That work is the backlog at its measured cost, less what the workers should
have done since they last reported. So an overload is accepted evenly, at the rate at which it is
applied, and workers that are stuck get two windows' work at most.

A load that the workers keep up with has its long windows too, and must not wait for those. So the
rule has slack, until the load has made rows stale, or writes queue up behind a long window. The
time that a giant batch takes adds to that slack, and is then slowly taken away again.

What has to wait does so in order, and keeps its place for as long as its writer keeps asking.
Small record batches pass that queue, as long as little of the backlog has come that way.
`journal/pacing-writes.md` has the reasons.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

from graphtide.log.messages import ANY_ROOM, Claim, Identity, Location
from graphtide.log.sequencer.window_cost import Window, WindowCost
from graphtide.protocol.reads import PROMISE_S

FIRST_BYTES_PER_S = 500_000  # for each core, until windows have been timed
QUEUE_S = 0.5  # of the workers' time, that all writers together should have stored and waiting
FULL_QUEUE_S = 1.5  # writers are then told to store no more
LONGEST_QUEUE_S = 2.5  # and now even what they have stored gets no place
SLACK_S = 0.5  # more work that may be ahead of a batch, unless the workers are overloaded
GIANT_S = 5.0  # the most that giant batches add to that
CATCHING_UP_SHARE = 0.15  # of the workers' time, that then goes to working it off
PASSING_SHARE = 0.1  # of a window, that may pass the queue. For stuck workers, of their backlog
OUTAGE_S = 10.0  # for which an overload's pace is kept while no replica is whole: a restart's time

_CALM_S = 2.0  # without a wait, after which an overload is over
_REPORTS_APART_S = 0.1  # so no shorter window can be timed
_PLACE_LIFE_S = 1.0  # of silence from its writer
_CUTS_FOR_A_WRITE = 3  # about so many pass while a write is stored and committed
_PAUSES_S = 0.02, 0.25  # the least and the most, before a writer asks again


class Applied(NamedTuple):
    """How far a replica is. Bytes count from the log's first that this sequencer knows of."""

    size_bytes: int
    next_accepted_s: float = math.inf  # when the first batch that it lacks was, if there is one


class _Replica:
    def __init__(self, cost: WindowCost) -> None:
        self.cost = cost
        self.applied: Applied | None = None  # None if it has not been reporting
        self.excused_s = 0.0  # of the work ahead of it, that is due to giant batches
        self._began_s = 0.0  # when it last moved on, or had nothing to do
        self._is_timed = False  # whether its present window began then
        self._began_bytes = 0  # the log's size then, beyond which that window does not go

    def note(self, applied: Applied, size_bytes: int, now_s: float) -> Window | None:
        """The window that it has just ended, if that was timed."""
        before, self.applied, window = self.applied, applied, None
        if before is None:
            self._began_s, self._is_timed = now_s, False
        elif more_bytes := max(0, applied.size_bytes - before.size_bytes):
            if self._is_timed:
                took_s = max(now_s - self._began_s, _REPORTS_APART_S)
                window = Window(more_bytes, took_s, max(took_s, now_s - before.next_accepted_s))
            self._began_s, self._is_timed = now_s, True
        if applied.size_bytes == size_bytes:
            self._began_s, self._is_timed = now_s, True
        if self._began_s == now_s:
            self._began_bytes = size_bytes
        return window

    def excuse(self, window: Window, had_giant: bool) -> None:
        """A giant batch's cost is not in its bytes. What has been worked off needs no excuse."""
        assert self.applied is not None
        rate = self.cost.bytes_per_s(SLACK_S)
        giant_s = had_giant * max(0.0, window.took_s - window.size_bytes / rate)
        backlog_s = (self._began_bytes - self.applied.size_bytes) / rate
        self.excused_s = min(self.excused_s + giant_s, backlog_s, GIANT_S)

    def most_bytes(self, now_s: float, has_giant: bool, has_slack: bool) -> float:
        """That the log may have now. If a window is far overdue, no work can be priced."""
        assert self.applied is not None
        window_s, running_s = self.cost.window_s, now_s - self._began_s
        if running_s > 2 * (window_s + SLACK_S) + GIANT_S * has_giant:
            return -math.inf
        if has_slack:
            done_s = min(running_s, window_s + SLACK_S + GIANT_S * has_giant)
            work_s = done_s + window_s + SLACK_S + self.excused_s
            return self.applied.size_bytes + self.cost.bytes_per_s(SLACK_S) * work_s
        rate = self.cost.bytes_per_s()
        done_bytes = self.applied.size_bytes + rate * min(running_s, window_s)
        # No more than it holds, or a window that is slow would be followed by one that is large.
        return min(done_bytes, self._began_bytes) + rate * window_s


@dataclass(slots=True)
class _Place:
    came_s: float
    asked_s: float
    ahead_bytes: float
    claim: Claim  # the first


class WritePacer:
    """Call `note_workers` before each cut, and then `pause_s` for its record batches."""

    def __init__(self) -> None:
        self.cores = 1  # of a replica
        self._cost: WindowCost | None = None  # of the replica that has most room for work
        self._applied_bytes = 0  # by the furthest
        self._replicas: dict[int, _Replica] = {}
        self._size_bytes = 0  # of the log, before this cut
        self._free_bytes = self._free_slack_bytes = math.inf  # for this cut, without and with slack
        self._had_queue = False  # when the last window ended
        self._cut_s = 0.0  # from the one before to this
        self._had_giant = False  # before the last cut
        self._places: dict[Location, _Place] = {}  # in order of arrival
        self._withdrawn: set[Identity] = set()  # since the last cut
        self._taken: set[Location] = set()  # by this cut
        self._taken_bytes = 0  # likewise
        self._ahead_bytes = 0.0  # of a newcomer
        self._passed_bytes = 0.0  # of those that passed the queue, and should not be applied yet
        self._overloaded_until_s = self._reported_s = self._noted_s = -math.inf

    @property
    def bytes_per_s(self) -> float:
        """That the workers can apply while their rows stay fresh."""
        return self._cost.bytes_per_s() if self._cost else FIRST_BYTES_PER_S * self.cores

    @property
    def measured_bytes_per_s(self) -> int:
        """The same, or 0 while that is a guess."""
        return int(self.bytes_per_s) if self._cost and not self._cost.is_guess else 0

    @property
    def is_overloaded(self) -> bool:
        return self._noted_s < self._overloaded_until_s

    @property
    def outlasts_faults(self) -> bool:
        """Whether the workers were flooded when they were last heard. A fault does not end that."""
        return self.is_overloaded and self._had_queue

    @property
    def queue_s(self) -> float:
        """How long a newcomer would wait."""
        return max(0.0, self._ahead_bytes - self._free_slack_bytes) / self.bytes_per_s

    def inherit(self, bytes_per_s: int, outlasts_faults: bool, now_s: float) -> None:
        """Go on from the last sequencer's `measured_bytes_per_s`."""
        self._cost = WindowCost(bytes_per_s, is_guess=False) if bytes_per_s else None
        if outlasts_faults:
            self._free_bytes, self._overloaded_until_s, self._had_queue = 0, now_s + _CALM_S, True
            self._reported_s = self._noted_s = now_s

    def note_workers(
        self, applied: Mapping[int, Applied], size_bytes: int, now_s: float, has_giant: bool
    ) -> None:
        """Each whole replica has applied so much of the log's `size_bytes`."""
        elapsed_s, self._noted_s, self._size_bytes = now_s - self._noted_s, now_s, size_bytes
        life_s = max(_PLACE_LIFE_S, _CUTS_FOR_A_WRITE * elapsed_s)
        self._places = {
            key: each
            for key, each in self._places.items()
            if now_s - each.asked_s < life_s and each.claim.identity not in self._withdrawn
        }
        self._withdrawn.clear()
        self._cut_s = min(elapsed_s, QUEUE_S)
        for number, replica in self._replicas.items():
            replica.applied = replica.applied if number in applied else None
            replica.excused_s = max(0.0, replica.excused_s - CATCHING_UP_SHARE * elapsed_s)
        if applied:
            self._follow(applied, now_s, has_giant)
        elif self.outlasts_faults and now_s - self._reported_s < OUTAGE_S:
            left_bytes = max(self._free_bytes - self._taken_bytes, -self._window_bytes)
            self._free_bytes = min(left_bytes + self.bytes_per_s * elapsed_s, self._window_bytes)
            self._free_slack_bytes = self._free_bytes
        else:
            self._free_bytes = self._free_slack_bytes = math.inf
            self._overloaded_until_s = -math.inf
        if self._free_slack_bytes > -math.inf:
            done_bytes = PASSING_SHARE * self.bytes_per_s * elapsed_s
            self._passed_bytes = max(0.0, self._passed_bytes - done_bytes)
        if self.is_overloaded and self._has_queue:
            self._overloaded_until_s = now_s + _CALM_S
        self._ahead_bytes, self._taken, self._taken_bytes = 0.0, set(), 0
        for location, place in self._places.items():
            place.ahead_bytes = self._ahead_bytes
            self._ahead_bytes += self._turn_bytes(location)

    def leave(self, identity: Identity) -> None:
        """The batch needs no place any more."""
        self._withdrawn.add(identity)

    def keep_only(self, replicas: Mapping[int, object]) -> None:
        self._replicas = {key: each for key, each in self._replicas.items() if key in replicas}

    @property
    def batch_bytes(self) -> int:
        """That a source should put in one batch: two fit in a window."""
        return ANY_ROOM if self._free_bytes == math.inf else int(self._window_bytes / 2)

    @property
    def stored_bytes(self) -> float:
        """That all writers together should have on their way or waiting. A slow log takes more."""
        return self.bytes_per_s * max(QUEUE_S, _CUTS_FOR_A_WRITE * self._cut_s)

    def spare_bytes(self, writers: int) -> int:
        """What each of so many writers may send past the queue. Some is left for one more."""
        is_stuck = self._free_slack_bytes == -math.inf
        backlog_bytes = self._size_bytes - self._applied_bytes if is_stuck else math.inf
        most_bytes = PASSING_SHARE * min(self._window_bytes, backlog_bytes)
        return int(max(0, most_bytes - self._passed_bytes) / (writers + 1))

    def pause_s(self, claim: Claim, location: Location, writers: int) -> float:
        """How soon to ask again: 0 if it is accepted, and never if the queue is too long for it.

        A bookmarked one comes from a source that can wait, and gets no slack.
        """
        if location in self._taken:
            return 0.0
        now_s, size_bytes, place = self._noted_s, location.size_bytes, self._places.get(location)
        ahead_bytes = max(place.ahead_bytes if place else self._ahead_bytes, self._taken_bytes)
        free_bytes = self._free_bytes if claim.is_bookmarked else self._free_slack_bytes
        lacking_bytes = ahead_bytes + self._turn_bytes(location) - free_bytes
        if lacking_bytes > 0 and size_bytes <= self.spare_bytes(writers):
            self._passed_bytes, lacking_bytes = self._passed_bytes + size_bytes, 0
        if place is None:
            # Large batches that follow each other must not be refused for the one before.
            is_lone = not self._places and size_bytes > self._window_bytes
            if lacking_bytes > 0 and self.queue_s > LONGEST_QUEUE_S and not is_lone:
                return math.inf
            self._ahead_bytes += self._turn_bytes(location)
        if lacking_bytes <= 0:
            self._places.pop(location, None)
            self._taken.add(location)
            self._taken_bytes += size_bytes
            return 0.0
        place = self._places.setdefault(location, _Place(now_s, now_s, ahead_bytes, claim))
        place.asked_s = now_s
        # The next report may bring its turn far forward, so it does not sleep for long at first.
        least_s, most_s = _PAUSES_S
        return max(least_s, min(lacking_bytes / self.bytes_per_s, now_s - place.came_s, most_s))

    def _turn_bytes(self, location: Location) -> float:
        """That must be free for it. One that is larger than any window must get a turn too."""
        return min(location.size_bytes, self._window_bytes / 2)

    @property
    def _has_queue(self) -> bool:
        return not all(each.claim.is_bookmarked for each in self._places.values())

    @property
    def _window_bytes(self) -> float:
        return self.bytes_per_s * (self._cost.window_s if self._cost else PROMISE_S / 2)

    def _follow(self, applied: Mapping[int, Applied], now_s: float, has_giant: bool) -> None:
        """The replica with most room for work decides, so one that lags holds nobody up."""
        is_full = bool(self._places) and (self.is_overloaded or not self._has_queue)  # no slack
        ended: dict[int, Window] = {}  # by replica
        for number, so_far in applied.items():
            if number not in self._replicas:
                cost = WindowCost(self.bytes_per_s, is_guess=not self.measured_bytes_per_s)
                self._replicas[number] = _Replica(cost)
            replica = self._replicas[number]
            if window := replica.note(so_far, self._size_bytes, now_s):
                ended[number] = window
                had_giant = self._had_giant and window.took_s > replica.cost.window_s
                replica.excuse(window, had_giant)
                if not had_giant:
                    replica.cost.note_window(window, is_full, self._has_queue)
        number = max(applied, key=lambda at: self._replicas[at].most_bytes(now_s, has_giant, True))
        best, self._had_giant, self._reported_s = self._replicas[number], has_giant, now_s
        self._cost, self._applied_bytes = best.cost, max(applied.values()).size_bytes
        if window := ended.get(number):
            long_s = best.cost.window_s / (2 if self._had_queue else 1)  # if the queue has lasted
            self._had_queue = self._has_queue
            is_flooded = self._had_queue and window.took_s > long_s
            if is_flooded or (window.lag_s > PROMISE_S and not best.excused_s):
                self._overloaded_until_s = now_s + _CALM_S
        self._free_bytes, self._free_slack_bytes = (
            best.most_bytes(now_s, has_giant, has_slack) - self._size_bytes
            for has_slack in (False, not self.is_overloaded)
        )
