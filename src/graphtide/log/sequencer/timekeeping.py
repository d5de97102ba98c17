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

With no other machine, a jump may be the error or its correction, so the earlier time holds. If the
later one is far ahead, writes wait: were it right, their edges would be dated too early.
"""

import math
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from graphtide.protocol.schema import MAX_TIME, NO_TIME, ClockMode
from graphtide.protocol.times import MOST_AHEAD_MS

WRONG_BY_MS = 1000  # a node's wall clock is reported from this error on
NO_AGREEMENT = (
    "the sequencer cannot hear the clocks of two log nodes, or their machine's clock has jumped "
    "ahead: set that back, or restart them all if it is right"
)

_AGREEMENT_LIFE_S = 1.25  # then writes wait, since edges would be given a time that is too old
_MOST_COUNTED_S = 0.5  # since an agreement, by the sequencer's own monotonic clock
_MOST_DOUBTED_MS = 60_000  # by which all wall clocks may be ahead, before writes wait
_MOST_CORRECTED_MS = 1  # of a count, in one agreement, so that small jumps cannot add up quickly


class Reading(msgspec.Struct, frozen=True):
    """One log node's clocks."""

    node: str
    incarnation: str  # of its sequencer. A monotonic clock begins again when its machine does
    wall_ms: int
    monotonic_ms: int
    machine: str = ""  # its boot id. Those that hide theirs are taken for one
    counted_ms: int | None = None  # see `Timekeeper.with_count`


class Timekeeper:
    """Each sequencer keeps one up to date, so one that takes over can go on at once."""

    def __init__(self) -> None:
        self.mode: ClockMode | None = None  # None until it is known that edges have times
        self.errors_ms: dict[str, int] = {}  # by how much each wrong node is ahead
        self._start_ms = self._agreed_ms = NO_TIME
        self._is_doubted = False
        self._asked_s = self._answered_s = -math.inf  # that time was reached between these
        self._origins: dict[str, tuple[str, int]] = {}  # when each monotonic clock showed 0
        self._counts: dict[str, tuple[str, int]] = {}  # likewise, but by each node's own count
        self._machines: dict[str, str] = {}  # of each node that has ever answered

    def start(self, mode: ClockMode, start_ms: int) -> None:
        """The graph has been loaded, with the clock at this time."""
        self.mode, self._start_ms = mode, start_ms

    def note(self, readings: Sequence[Reading], asked_s: float, took_s: float = 0.0) -> None:
        """The answers to one question, each from another node."""
        if len(readings) < 2:
            return
        self._machines |= {each.node: each.machine for each in readings}
        steady = [self._without_jump(each, readings) for each in readings]
        walls_ms = sorted(each.wall_ms for each in steady)
        agreed_ms = walls_ms[-2]
        if len(readings) == 2:
            agreed_ms = min(walls_ms[-1], *map(self._vote_ms, steady))
        self._agreed_ms, self._asked_s, self._answered_s = agreed_ms, asked_s, asked_s + took_s
        for each in readings:
            self._origins[each.node] = each.incarnation, agreed_ms - each.monotonic_ms
        errors_ms = {each.node: each.wall_ms - agreed_ms for each in readings}
        self._is_doubted = min(errors_ms.values()) > _MOST_DOUBTED_MS
        self.errors_ms = {node: by for node, by in errors_ms.items() if abs(by) >= WRONG_BY_MS}

    def with_count(self, own: Reading) -> Reading:
        """Add what this node's wall clock would show if it had not jumped, once that is known."""
        incarnation, origin_ms = self._counts.get(own.node, ("", 0))
        is_known = incarnation == own.incarnation
        return replace(own, counted_ms=origin_ms + own.monotonic_ms if is_known else None)

    def is_lost(self, now_s: float) -> bool:
        """Whether the clock is real, and may be too slow to date an edge by."""
        is_old = now_s - self._asked_s > _AGREEMENT_LIFE_S
        return self.mode == "real" and (is_old or self._is_doubted)

    def least_ms(self, now_s: float) -> int:
        """What the clock should show by now, unless it is already later."""
        if self._agreed_ms == NO_TIME:
            return self._start_ms
        counted_s = min(now_s - self._answered_s, _MOST_COUNTED_S)
        return max(self._start_ms, self._agreed_ms + int(1000 * counted_s))

    def latest_allowed_ms(self, time_ms: int, now_s: float) -> int:
        """For a new edge, when the clock shows `time_ms`. `NO_TIME` if that cannot be told yet."""
        if self.mode is None or self.is_lost(now_s):
            return NO_TIME
        return MAX_TIME if self.mode == "manual" else time_ms + MOST_AHEAD_MS

    def _without_jump(self, reading: Reading, readings: Sequence[Reading]) -> Reading:
        """With the time that its node is believed to have reached, from which it counts on."""
        wall_ms, counted_ms = reading.wall_ms, _counted_ms(reading, readings)
        if abs(wall_ms - counted_ms) < WRONG_BY_MS:
            counted_ms += _within(wall_ms - counted_ms, [-_MOST_CORRECTED_MS, _MOST_CORRECTED_MS])
        else:
            elsewhere_ms = [each.wall_ms for each in readings if each.machine != reading.machine]
            counted_ms = _within(wall_ms, [counted_ms, *elsewhere_ms])
            is_alone = set(self._machines.values()) == {reading.machine}
            wall_ms = min(wall_ms, counted_ms) if is_alone else counted_ms
        self._counts[reading.node] = reading.incarnation, counted_ms - reading.monotonic_ms
        return replace(reading, wall_ms=wall_ms)

    def _vote_ms(self, reading: Reading) -> int:
        incarnation, origin_ms = self._origins.get(reading.node, ("", 0))
        if incarnation != reading.incarnation:
            return reading.wall_ms
        return max(reading.wall_ms, origin_ms + reading.monotonic_ms)


def _counted_ms(reading: Reading, readings: Sequence[Reading]) -> int:
    """Its node's own count, or else one from its machine, or else its wall clock."""
    beside = (each.counted_ms for each in (reading, *readings) if each.machine == reading.machine)
    return next((each for each in beside if each is not None), reading.wall_ms)


def _within(value: int, bounds: Sequence[int]) -> int:
    return min(max(value, min(bounds)), max(bounds))
