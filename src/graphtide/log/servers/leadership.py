"""Which log nodes are unfit to lead, though they are up. No I/O, and time is an argument.

A leader syncs each entry before its followers see it, so its slow disk slows every write. A server
forwards nothing between two others, so when the link between two is cut, only the third can lead.
Followers with either fault do no harm.

A disk is slow only in comparison with both others, so load that they all share moves nothing. And
leadership is never moved back, so it moves only as often as the fault does.
"""

import math
import statistics
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from itertools import cycle
from typing import NamedTuple

from graphtide.log.health import Fault
from graphtide.log.servers.quorum import Elections, Presence, SyncTimes
from graphtide.log.streams import COPIES

SLOW_SYNC_S = 0.03
SLOW_RATIO = 4
CONFIRMATIONS = 3  # new heartbeats from every node: one that is starved sends none
FAULT_MEMORY_S = 5.0
HANDOVER_SYNC_S = 0.25  # a leader with a slower disk is not asked to hand over
HANDOVER_S = 1.0  # nor one that has not done so by then

_HANDOVER_INTERVAL_S = 0.5
_RECENT_S = 0.3
_TYPICAL_S = 2.0


class SyncTimer:
    """Sums up the times that a probe's syncs take, including one that has not returned."""

    def __init__(self) -> None:
        self._done: deque[tuple[float, float]] = deque(maxlen=64)  # when it ended, how long it took
        self._begun_s: float | None = None

    @contextmanager
    def timing(self, clock: Callable[[], float]) -> Iterator[None]:
        """The block is one sync."""
        self._begun_s = begun_s = clock()
        try:
            yield
            self._done.append((clock(), clock() - begun_s))
        finally:
            self._begun_s = None

    def times(self, now_s: float) -> SyncTimes:
        done, begun_s = list(self._done), self._begun_s  # the probe has a thread of its own
        waiting_s = 0.0 if begun_s is None else now_s - begun_s
        recent = [took_s for at_s, took_s in done if now_s - at_s < _RECENT_S]
        earlier = [took_s for at_s, took_s in done if now_s - at_s < _TYPICAL_S]
        best_s = min(recent, default=waiting_s)
        return SyncTimes(best_s, max(best_s, statistics.median(earlier or [0.0])))


class FaultDetector:
    """One node's view. Call `look` with each heartbeat."""

    def __init__(self) -> None:
        self.fault: Fault | None = None
        self._seen_s = 0.0
        self._suspected: Fault | None = None
        self._suspected_at: dict[str, int] = {}  # each node's heartbeat

    def look(self, own: Presence, peers: Sequence[Presence], now_s: float) -> None:
        """Bring `fault` up to date. There is none while a node is down: the rest must do."""
        nodes = [own, *peers]
        if len(own.hears) < COPIES or len(nodes) < COPIES:
            self.fault = self._suspected = None
            return
        seen = _cut_link(peers) or _slow_disk(nodes)
        if seen != self._suspected:
            self._suspected = seen
            self._suspected_at = {each.node: each.heartbeat for each in nodes}
        if seen and all(
            each.heartbeat - self._suspected_at[each.node] >= CONFIRMATIONS for each in nodes
        ):
            self.fault, self._seen_s = seen, now_s
        elif now_s - self._seen_s > FAULT_MEMORY_S:
            self.fault = None


def _cut_link(peers: Sequence[Presence]) -> Fault | None:
    """Only the third node can tell this from a node that is down."""
    one, other = sorted(peers, key=lambda peer: peer.node)
    is_cut = one.node not in other.hears or other.node not in one.hears
    if is_cut and all(len(peer.hears) >= COPIES - 1 for peer in peers):
        return Fault("cut link", (one.node, other.node))
    return None


def _slow_disk(nodes: Sequence[Presence]) -> Fault | None:
    *others, slowest = sorted(nodes, key=lambda each: each.syncs.best_s)
    limit_s = max(SLOW_SYNC_S, *(SLOW_RATIO * each.syncs.typical_s for each in others))
    if slowest.syncs.best_s > limit_s and all(each.is_whole for each in others):
        return Fault("slow disk", (slowest.node,))
    return None


class Moves(NamedTuple):
    """What one node should ask for now."""

    handovers: dict[str, str]  # the node that should lead, by group
    elections: dict[str, int]  # as `Elections.due`


class Planner:
    """Keeps every group led by a node that is up and fit. The first fit node does the asking.

    A handover is better than an election, which the old leader is well placed to win. But it takes
    that leader several syncs, so a very slow one is voted out as if it were down.
    """

    def __init__(self) -> None:
        self._elections = Elections()
        self._misled_s: dict[str, float] = {}  # since when each group has had an unfit leader
        self._asked_s = -math.inf

    def moves(
        self, fault: Fault | None, own: Presence, peers: Sequence[Presence], now_s: float
    ) -> Moves:
        """Call it with each heartbeat."""
        fit = [each for each in [own, *peers] if not (fault and each.node in fault.nodes)]
        caller = min(each.node for each in fit) if fault else None
        if fault is None or own.node != caller:
            self._misled_s.clear()
            return Moves({}, self._elections.due(own, peers, now_s, caller))
        fit_ids = {group.id for each in fit for group in each.groups.values()}
        self._misled_s = {
            name: self._misled_s.get(name, now_s)
            for name, group in sorted(own.groups.items())
            if group.leader and group.leader not in fit_ids
        }
        if fault.kind == "slow disk" and not self._may_hand_over(peers, now_s):
            return Moves({}, self._elections.due(own, fit[1:], now_s, caller))
        handovers = {}
        if self._misled_s and now_s - self._asked_s >= _HANDOVER_INTERVAL_S:
            self._asked_s = now_s
            handovers = dict(zip(self._misled_s, cycle(each.node for each in fit)))
        return Moves(handovers, self._elections.due(own, peers, now_s, caller))

    def _may_hand_over(self, peers: Sequence[Presence], now_s: float) -> bool:
        if not self._misled_s or now_s - min(self._misled_s.values()) >= HANDOVER_S:
            return False
        return all(peer.syncs.best_s <= HANDOVER_SYNC_S for peer in peers)
