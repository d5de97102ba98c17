"""The clock by which edges expire, as sequencers keep it. No I/O, and time is an argument.

Cuts carry it, so it is a function of the position, and the same for all who read the log. A manual
clock moves when it is told to. A real one moves to a time once two log nodes have reached it, so
one wrong clock can neither push it on nor, while the other two run, hold it back.

If only two nodes answer and they differ, their wall clocks do not say which is right. So each also
votes for the last agreed time plus what its monotonic clock has counted since. The node that is
behind can then agree with the other. The one that is ahead still finds no second vote.

Nodes on one machine have one clock, so they cannot vouch for each other. If it leaps ahead, they go
on from the last agreed time by the monotonic clock, for as long as any of them remembers that time.
"""

import math
from collections.abc import Sequence

import msgspec

from graphtide.protocol.schema import MAX_TIME, NO_TIME, ClockMode
from graphtide.protocol.times import MOST_AHEAD_MS

WRONG_BY_MS = 1000  # a node's wall clock is reported from this error on
NO_AGREEMENT = "the sequencer cannot hear the clocks of two log nodes"

_AGREEMENT_LIFE_S = 1.25  # then writes wait, since edges would be given a time that is too old
_MOST_COUNTED_S = 0.5  # since an agreement, by the sequencer's own monotonic clock
_MOST_CORRECTED_MS = 10_000  # a longer step ahead is a leap, and not a time server's correction


class Reading(msgspec.Struct, frozen=True):
    """One log node's clocks."""

    node: str
    incarnation: str  # of its sequencer. A monotonic clock begins again when its machine does
    wall_ms: int
    monotonic_ms: int
    machine: str = ""  # its boot id, if that is known
    booted_ms: int | None = None  # the node's `Timekeeper.booted_ms` for it


class Timekeeper:
    """Each sequencer keeps one up to date, so one that takes over can go on at once."""

    def __init__(self) -> None:
        self.mode: ClockMode | None = None  # None until it is known that edges have times
        self.errors_ms: dict[str, int] = {}  # by how much each wrong node is ahead
        self._start_ms = self._agreed_ms = NO_TIME
        self._asked_s = self._answered_s = -math.inf  # that time was reached between these
        self._origins: dict[str, tuple[str, int]] = {}  # when each monotonic clock showed 0
        self._booted_ms: dict[str, int] = {}

    def start(self, mode: ClockMode, start_ms: int) -> None:
        """The graph has been loaded, with the clock at this time."""
        self.mode, self._start_ms = mode, start_ms

    def note(self, readings: Sequence[Reading], asked_s: float, took_s: float = 0.0) -> None:
        """The answers to one question, each from another node."""
        if len(readings) < 2:
            return
        votes = [_without_leap(each, readings) for each in readings]
        walls_ms = sorted(each.wall_ms for each in votes)
        agreed_ms = walls_ms[-2]
        if len(readings) == 2:
            agreed_ms = min(walls_ms[-1], *map(self._vote_ms, votes))
        self._agreed_ms, self._asked_s, self._answered_s = agreed_ms, asked_s, asked_s + took_s
        for each in readings:
            self._origins[each.node] = each.incarnation, agreed_ms - each.monotonic_ms
        for machine in {each.machine for each in readings}:
            # By any earlier reading, each agreement after a leap would add the gap between them.
            last_ms = max(each.monotonic_ms for each in readings if each.machine == machine)
            self._booted_ms[machine] = max(agreed_ms - last_ms, self._booted_ms.get(machine, 0))
        errors_ms = {each.node: each.wall_ms - agreed_ms for each in readings}
        self.errors_ms = {node: by for node, by in errors_ms.items() if abs(by) >= WRONG_BY_MS}

    def booted_ms(self, machine: str) -> int | None:
        """When its monotonic clock showed 0, by the agreement that put this latest."""
        return self._booted_ms.get(machine)

    def is_lost(self, now_s: float) -> bool:
        """Whether the clock is real, and may be more than a second slow."""
        return self.mode == "real" and now_s - self._asked_s > _AGREEMENT_LIFE_S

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

    def _vote_ms(self, reading: Reading) -> int:
        incarnation, origin_ms = self._origins.get(reading.node, ("", 0))
        if incarnation != reading.incarnation:
            return reading.wall_ms
        return max(reading.wall_ms, origin_ms + reading.monotonic_ms)


def _without_leap(reading: Reading, readings: Sequence[Reading]) -> Reading:
    sharing = [each for each in readings if each.machine == reading.machine != ""]
    known_ms = [each.booted_ms + each.monotonic_ms for each in sharing if each.booted_ms]
    if len(sharing) > 1 and known_ms and reading.wall_ms > max(known_ms) + _MOST_CORRECTED_MS:
        return msgspec.structs.replace(reading, wall_ms=max(known_ms))
    return reading
