"""How far each followed source may be ahead of the log. No I/O.

A connector is given a *stamp*, then asks its source where that ends, and hands the stamp back once
it has applied that much. So the log lacks nothing that is older than the stamp, whose age is the
source's lag. Whatever goes wrong with a connector, it hands back no later one.

The log's own clock stands still during an outage, so a stamp is the time of each log node. Whoever
leads compares its own with its own, and no two machines' clocks ever meet.
"""

from collections.abc import Callable, Iterable, Mapping

import msgspec

from graphtide.log.messages import MAX_STAMPED_NODES, NodeTime, SourceLag, SourceReport, Stamp
from graphtide.log.sequencer.timekeeping import Reading
from graphtide.protocol.reads import CLOCK_RATE_SLACK

STOPPED_AFTER_MS = 5000  # without a report, by the log's clock
MOST_LISTED = 50


class FollowedSource(msgspec.Struct, array_like=True):
    """It has no stamps until a connector has caught up, unless it was new."""

    heard_ms: int = 0
    partitions: list[Stamp] = []
    others: Stamp = {}  # when it had no more partitions than those

    def note(self, report: SourceReport, clock_ms: int) -> None:
        self.heard_ms = clock_ms
        if report.partitions >= max(1, len(self.partitions)):
            self.partitions += [self.others] * (report.partitions - len(self.partitions))
            self.others = _renewed(self.others, report.stamp)
            for number in (each for each in report.reached if each < report.partitions):
                self.partitions[number] = _renewed(self.partitions[number], report.stamp)


class SourceClock:
    """One sequencer's. It judges the lags, and makes the stamps."""

    def __init__(self, read_own: Callable[[], Reading] = lambda: Reading("", "", 0, 0)) -> None:
        self._read_own = read_own
        self._heard: Stamp = {}

    def note(self, readings: Iterable[Reading]) -> None:
        """An old one does no harm, since it only makes a stamp seem older."""
        self._heard = _renewed(self._heard, {each.node: _time_of(each) for each in readings})

    def stamp(self) -> Stamp:
        self.note([self._read_own()])
        return self._heard

    def lags(self, followed: Mapping[str, FollowedSource], clock_ms: int) -> dict[str, SourceLag]:
        if not followed:
            return {}
        own = self._read_own()
        now = _time_of(own)
        return {
            name: SourceLag(
                max(_age_s(x.get(own.node), now) for x in (source.others, *source.partitions)),
                clock_ms - source.heard_ms > STOPPED_AFTER_MS,
            )
            for name, source in followed.items()
        }


def worst_of(lags: dict[str, SourceLag]) -> dict[str, SourceLag]:
    """So many that every writer's enquiry can be answered with them."""
    ranked = sorted(lags.items(), key=lambda item: (not item[1].is_stopped, -item[1].lag_s))
    return dict(ranked[:MOST_LISTED])


def _time_of(reading: Reading) -> NodeTime:
    return NodeTime(reading.machine or reading.incarnation, reading.monotonic_ms, reading.wall_ms)


def _renewed(old: Stamp, new: Stamp) -> Stamp:
    both = old | new
    return both if len(both) <= MAX_STAMPED_NODES else new


def _age_s(then: NodeTime | None, now: NodeTime) -> float:
    """Only the wall clock counts across a reboot. What is not known dates from 1970."""
    if then and then.boot == now.boot:
        return max(0, now.monotonic_ms + 1 - then.monotonic_ms) / 1000 * (1 + CLOCK_RATE_SLACK)
    return abs(now.wall_ms - (then.wall_ms if then else 0)) / 1000
