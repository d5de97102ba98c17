"""The clock by which edges expire, as sequencers keep it. No I/O, and time is an argument.

Cuts carry it, so it is a function of the position, and the same for all who read the log. A manual
clock moves when it is told to. A real one moves to a time once two log nodes have reached it, so
one wrong clock can neither push it on nor, while the other two run, hold it back.

If only two nodes answer and they differ, their wall clocks do not say which is right. So each also
votes for the last agreed time plus what its monotonic clock has counted since. The node that is
behind can then agree with the other. The one that is ahead still finds no second vote.

Nodes on one machine have one wall clock, and cannot vouch for each other. So each node counts the
time by its monotonic clock, and follows a jump of its wall clock only as far as another machine's
has gone. A sequencer that restarts takes up the count of the others on its machine.

With no other machine, only the operator knows whether a jump is the error or its correction. A
small one is followed. A *leap* holds the clock, and writes wait, until the operator accepts it or
it is undone. A leap is measured from the log's own clock, so no restart forgets one. Time that a
running sequencer has counted is no part of it, or a short `within` would make one of a failover.
Small jumps ahead that add up to a leap hold the clock too, for as long as a sequencer runs.
"""

import math
from collections.abc import Sequence
from datetime import timedelta

import msgspec
from msgspec.structs import replace

from graphtide.protocol.schema import MAX_TIME, NO_TIME, ClockMode, Schema
from graphtide.protocol.times import MOST_AHEAD_MS

WRONG_BY_MS = 1000  # a node's wall clock is reported from this error on
NO_AGREEMENT = "the sequencer cannot hear the clocks of two log nodes"

_AGREEMENT_LIFE_S = 1.25  # then writes wait, since edges would be given a time that is too old
_MOST_COUNTED_S = 0.5  # since an agreement, by the sequencer's own monotonic clock
_MOST_CORRECTED_MS = 1  # of a count, in one agreement, so that small jumps cannot add up quickly
_MOST_APART_MS = 500  # the answers to one question, and so the error of a leap's measure
_MOST_DRIFT = 0.01  # of the time that passes, by which small jumps are forgiven
_LONGEST_STEP_MS = 86_400_000 + _MOST_APART_MS


class Reading(msgspec.Struct, frozen=True):
    """One log node's clocks."""

    node: str
    incarnation: str  # of its sequencer. A monotonic clock begins again when its machine does
    wall_ms: int
    monotonic_ms: int
    machine: str = ""  # its boot id. Those that hide theirs are taken for one
    counted_ms: int | None = None  # see `Timekeeper.with_count`


def least_leap_ms(schema: Schema) -> int:
    """A jump of over a day is a leap, and so is one of the shortest `within`."""
    spans_ms = [rule.within_ms - _MOST_APART_MS for rule in schema.keep if rule.within_ms]
    return max(WRONG_BY_MS, min([_LONGEST_STEP_MS, *spans_ms]))


def describe_leap(leap_ms: int) -> str:
    """By how much the machine's clock differs from the cluster's."""
    span = timedelta(seconds=round(abs(leap_ms) / 1000))
    return f"{span} {'ahead of' if leap_ms > 0 else 'behind'} the cluster's"


def why_held(leap_ms: int) -> str:
    harm = "lets edges expire for good" if leap_ms > 0 else "lets new edges be dropped as too old"
    return (
        f"the clock is held, since that of the log nodes' machine is {describe_leap(leap_ms)}. "
        "If the machine's is wrong, set it right. If it is right, run `graphtide accept-clock`, "
        f"which {harm}"
    )


class _JumpSum:
    """How far the only machine's wall clock has jumped ahead in all, less what drift explains."""

    def __init__(self) -> None:
        self.total_ms = 0.0
        self._unjumped: dict[str, tuple[Reading, float]] = {}  # and the time then, without jumps

    def note(self, readings: Sequence[Reading], drift: float) -> None:
        totals_ms = []
        for each in readings:
            last, time_ms = self._unjumped.get(each.node, (None, 0.0))
            if last and last.incarnation == each.incarnation:
                passed_ms = each.monotonic_ms - last.monotonic_ms
                time_ms += passed_ms
                time_ms += min(drift * passed_ms, max(0.0, each.wall_ms - time_ms))
            else:
                time_ms = max(other.wall_ms for other in readings) - self.total_ms
            self._unjumped[each.node] = each, time_ms
            totals_ms.append(each.wall_ms - time_ms)
        self.total_ms = sorted(totals_ms)[-2]


class Timekeeper:
    """Each sequencer keeps one up to date, so one that takes over can go on at once."""

    def __init__(self) -> None:
        self.mode: ClockMode | None = None  # None until it is known that edges have times
        self.errors_ms: dict[str, int] = {}  # by how much each wrong node is ahead
        self._start_ms = self._agreed_ms = NO_TIME
        self._latest_wall_ms = self._latest_count_ms = NO_TIME  # of those who agreed
        self._logged_ms, self._accepted_ms = NO_TIME, 0  # see `note_log`
        self._acceptances, self._jumps = 0, _JumpSum()  # since the last of those
        self._least_leap_ms = _LONGEST_STEP_MS
        self._asked_s = self._answered_s = -math.inf  # that time was reached between these
        self._first: Reading | None = None  # of this node's own
        self._origins: dict[str, tuple[str, int]] = {}  # when each monotonic clock showed 0
        self._counts: dict[str, tuple[str, int]] = {}  # likewise, but by each node's own count
        self._machines: dict[str, str] = {}  # of each node that has ever answered

    @property
    def is_on_one_machine(self) -> bool:
        """As far as the log nodes have been heard."""
        return len(set(self._machines.values())) == 1

    def start(self, mode: ClockMode, start_ms: int, least_leap_ms: int = _LONGEST_STEP_MS) -> None:
        """The graph has been loaded, with the clock at this time."""
        self.mode, self._start_ms, self._least_leap_ms = mode, start_ms, least_leap_ms
        self._logged_ms = max(self._logged_ms, start_ms)

    def note_log(self, time_ms: int, accepted_lead_ms: int, acceptances: int) -> None:
        """What the last cut says."""
        self._logged_ms, self._accepted_ms = max(self._start_ms, time_ms), accepted_lead_ms
        if acceptances != self._acceptances:
            self._acceptances, self._jumps = acceptances, _JumpSum()

    def note(self, readings: Sequence[Reading], asked_s: float, took_s: float = 0.0) -> None:
        """The answers to one question, each from another node."""
        if len(readings) < 2:
            return
        self._machines |= {each.node: each.machine for each in readings}
        steady = readings
        if not self.is_on_one_machine:
            steady = [self._without_jump(each, readings) for each in readings]
        walls_ms = sorted(each.wall_ms for each in steady)
        agreed_ms = walls_ms[-2]
        if len(readings) == 2:
            agreed_ms = min(walls_ms[-1], *map(self._vote_ms, steady))
        self._agreed_ms, self._asked_s, self._answered_s = agreed_ms, asked_s, asked_s + took_s
        self._latest_wall_ms = walls_ms[-1]
        self._latest_count_ms = max(map(self._counted_alone_ms, readings))
        if self.is_on_one_machine and not self._one_leap_ms(asked_s):
            self._jumps.note(readings, 0 if self.leap_ms(asked_s) else _MOST_DRIFT)
        is_held = bool(self.leap_ms(asked_s))
        for each in readings:
            self._origins[each.node] = each.incarnation, agreed_ms - each.monotonic_ms
            if self.is_on_one_machine:
                self._count_from(each, self._counted_alone_ms(each) if is_held else agreed_ms)
        right_ms = self._latest_count_ms if is_held else agreed_ms
        errors_ms = {each.node: each.wall_ms - right_ms for each in readings}
        self.errors_ms = {node: by for node, by in errors_ms.items() if abs(by) >= WRONG_BY_MS}

    def with_count(self, own: Reading) -> Reading:
        """Add what this node's wall clock would show if it had not jumped, once that is known."""
        self._first = self._first or own
        incarnation, origin_ms = self._counts.get(own.node, ("", 0))
        is_known = incarnation == own.incarnation
        return replace(own, counted_ms=origin_ms + own.monotonic_ms if is_known else None)

    def leap_ms(self, now_s: float) -> int:
        """How far the only machine's clock is ahead of the log's, if that holds it. Otherwise 0."""
        if self.mode != "real" or not self.is_on_one_machine:
            return 0
        if (leap_ms := self._one_leap_ms(now_s)) or self._jumps.total_ms < self._least_leap_ms:
            return leap_ms
        return max(1, self._agreed_ms - self._logged_ms)

    def _one_leap_ms(self, now_s: float) -> int:
        ahead_ms = self._agreed_ms - self._logged_ms
        uncounted_ms = min(ahead_ms, self._agreed_ms - self._latest_count_ms)
        # A monotonic clock learns how long its machine slept from a wall clock, so it has a limit.
        if uncounted_ms >= self._least_leap_ms or ahead_ms >= _LONGEST_STEP_MS:
            return ahead_ms
        lead_ms = self._lead_ms(now_s)
        return -lead_ms if lead_ms - self._accepted_ms >= self._least_leap_ms else 0

    def accepted_lead_ms(self, now_s: float, *, is_accepted: bool = False) -> int:
        """For the next cut. It shrinks as the machine's clock catches up."""
        if not self.is_on_one_machine:
            return self._accepted_ms
        return self._lead_ms(now_s) if is_accepted else min(self._accepted_ms, self._lead_ms(now_s))

    def objection(self, now_s: float) -> str:
        """Why no edge can be dated now, if the clock is real and none can."""
        if self.mode == "real" and now_s - self._asked_s > _AGREEMENT_LIFE_S:
            return NO_AGREEMENT
        return why_held(leap_ms) if (leap_ms := self.leap_ms(now_s)) else ""

    def least_ms(self, now_s: float, *, is_accepted: bool = False) -> int:
        """What the clock should show by now, unless it is already later."""
        if self._agreed_ms == NO_TIME or (self.leap_ms(now_s) and not is_accepted):
            return self._start_ms
        counted_s = min(now_s - self._answered_s, _MOST_COUNTED_S)
        return max(self._start_ms, self._agreed_ms + int(1000 * counted_s))

    def latest_allowed_ms(self, time_ms: int, now_s: float) -> int:
        """For a new edge, when the clock shows `time_ms`. `NO_TIME` if that cannot be told yet."""
        if self.mode is None or self.objection(now_s):
            return NO_TIME
        return MAX_TIME if self.mode == "manual" else time_ms + MOST_AHEAD_MS

    def _counted_alone_ms(self, reading: Reading) -> int:
        """The time that has surely come. A node that saw the load begin has counted since."""
        counted_ms, first = reading.counted_ms or NO_TIME, self._first
        is_new = reading.counted_ms is None
        if is_new and first and first.node == reading.node and first.wall_ms <= self._start_ms:
            counted_ms = first.wall_ms + reading.monotonic_ms - first.monotonic_ms
        return max(self._logged_ms, counted_ms)

    def _lead_ms(self, now_s: float) -> int:
        """By at least how much the log's clock is ahead of those of all its nodes."""
        return max(0, self._logged_ms - self._latest_wall_ms - int(1000 * (now_s - self._asked_s)))

    def _without_jump(self, reading: Reading, readings: Sequence[Reading]) -> Reading:
        """With the time that its node is believed to have reached, from which it counts on."""
        wall_ms, counted_ms = reading.wall_ms, _counted_ms(reading, readings)
        if abs(wall_ms - counted_ms) < WRONG_BY_MS:
            counted_ms += _within(wall_ms - counted_ms, [-_MOST_CORRECTED_MS, _MOST_CORRECTED_MS])
        else:
            elsewhere_ms = [each.wall_ms for each in readings if each.machine != reading.machine]
            wall_ms = counted_ms = _within(wall_ms, [counted_ms, *elsewhere_ms])
        self._count_from(reading, counted_ms)
        return replace(reading, wall_ms=wall_ms)

    def _count_from(self, reading: Reading, time_ms: int) -> None:
        self._counts[reading.node] = reading.incarnation, time_ms - reading.monotonic_ms

    def _vote_ms(self, reading: Reading) -> int:
        incarnation, origin_ms = self._origins.get(reading.node, ("", 0))
        if incarnation != reading.incarnation:
            return reading.wall_ms
        return max(reading.wall_ms, origin_ms + reading.monotonic_ms)


def _counted_ms(reading: Reading, readings: Sequence[Reading]) -> int:
    """Its node's own count, or else one from its machine, or else the earliest time of any node."""
    beside = (each.counted_ms for each in (reading, *readings) if each.machine == reading.machine)
    earliest_ms = min(each.counted_ms or each.wall_ms for each in readings)
    return next((each for each in beside if each is not None), earliest_ms)


def _within(value: int, bounds: Sequence[int]) -> int:
    return min(max(value, min(bounds)), max(bounds))
