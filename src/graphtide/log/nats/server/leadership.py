"""Which log nodes are unfit to lead, though they are up. No I/O, and time is an argument.

A leader syncs each entry before its followers see it, so its slow disk slows every write. So does
its network, if that is slow or loses packets. A server forwards nothing between two others, so when
the link between two is bad, only the third can lead. Followers with any of these faults do no harm.

A disk or a network is bad only in comparison with the others, so load that they all share moves
nothing. And leadership is never moved back, so it moves only as often as the fault does.
"""

import statistics
from collections import deque
from collections.abc import Callable, Iterator, Sequence, Set
from contextlib import contextmanager

from msgspec.structs import replace

from graphtide.log.health import FaultKind, LogFault
from graphtide.log.nats.client.streams import COPIES
from graphtide.log.nats.server.quorum import META_GROUP, Presence, SyncTimes, agreed_present

SLOW_SYNC_S = 0.03
SLOW_RATIO = 4
CONFIRMATIONS = 3  # new heartbeats from every node: one that is starved sends none
FAULT_MEMORY_S = 5.0
LONGEST_PAUSE_S = 3.0
RETRY_AFTER_S = 30.0
DISTANT_S = 0.45  # a round trip; with shorter ones a handover was the quicker way

_STALE_VIEW_S = 1.0  # for so long a follower may be said to follow the old leader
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
        self.fault: LogFault | None = None
        self._seen_s = 0.0
        self._suspected: LogFault | None = None
        self._suspected_at: dict[str, int] = {}  # each node's heartbeat

    def look(self, own: Presence, peers: Sequence[Presence], now_s: float) -> None:
        """Bring `fault` up to date. There is none without the nodes that would lead instead."""
        nodes = [own, *peers]
        seen = None
        if len(nodes) == COPIES:
            seen = _bad_network(nodes, self.fault) or _cut_link(own, peers) or _slow_disk(nodes)
        if not (seen and self._suspected and _is_same_fault(self._suspected, seen)):
            self._suspected_at = {each.node: each.heartbeat for each in nodes}
        self._suspected = seen
        if seen and all(
            each.heartbeat - self._suspected_at[each.node] >= CONFIRMATIONS for each in nodes
        ):
            self.fault, self._seen_s = seen, now_s
        elif self.fault:
            has_lost_fit_node = len(own.hears.union(self.fault.nodes)) < COPIES
            if has_lost_fit_node or now_s - self._seen_s > FAULT_MEMORY_S:
                self.fault = None


def _is_same_fault(earlier: LogFault, later: LogFault) -> bool:
    """A node's bad network shows on one of its links a moment before it does on the other."""
    return earlier.kind == later.kind and set(later.nodes) <= set(earlier.nodes)


def fit_nodes(fault: LogFault | None, own: Presence, peers: Sequence[Presence]) -> list[str]:
    """Those that should lead and serve clients. Empty if that is all of them, or is in dispute."""
    fit = own.hears.difference(fault.nodes) if fault else agreed_present(own, peers)
    return sorted(fit) if len(fit) < COPIES else []


def distant_node(fault: LogFault | None, round_trip_s: float) -> str | None:
    """The node whose network is too slow for a handover, if any. It steps down without an heir.

    A handover would often reach only one follower before the vote, and the other must then catch
    up. Nor can the others vote it out: each of its entries that is on its way puts their vote off.
    """
    if fault is None or fault.kind != "slow network" or len(fault.nodes) > 1:
        return None
    return fault.nodes[0] if round_trip_s > DISTANT_S else None


def set_aside(node: str, presence: Presence) -> Presence:
    """For elections, `node` is gone from every group that it does not claim to lead."""
    led = {name: group for name, group in presence.groups.items() if group.state == "LEADER"}
    groups = led if presence.node == node else presence.groups
    return replace(presence, groups=groups, hears=presence.hears - {node})


def _bad_network(nodes: Sequence[Presence], known: LogFault | None) -> LogFault | None:
    """What all bad links have in common: both ends of one, or the node that has two."""
    links = {
        frozenset({each.node, peer}): trouble
        for each in nodes
        for peer, trouble in each.bad_links.items()
    }
    if not links:
        return None
    suspects = frozenset.intersection(*links)
    # A slight loss shows now on one of a node's links and now on the other. Were each blamed in
    # turn, leadership would go back and forth between the two sound nodes.
    if known and known.kind.endswith("network"):
        suspects = suspects.intersection(known.nodes) or suspects
    if not suspects or not _can_do_without(suspects, nodes):
        return None
    kind: FaultKind = "slow network" if "slow" in links.values() else "lossy network"
    return LogFault(kind, tuple(sorted(suspects)))


def _can_do_without(unfit: Set[str], nodes: Sequence[Presence]) -> bool:
    fit = [each for each in nodes if each.node not in unfit]
    return all(each.is_whole and each.hears >= {other.node for other in fit} for each in fit)


def _cut_link(own: Presence, peers: Sequence[Presence]) -> LogFault | None:
    """Only the third node can tell this from a node that is down."""
    one, other = sorted(peers, key=lambda peer: peer.node)
    is_hub = len(own.hears) == COPIES and all(own.node in peer.hears for peer in peers)
    if is_hub and (one.node not in other.hears or other.node not in one.hears):
        return LogFault("cut link", (one.node, other.node))
    return None


def _slow_disk(nodes: Sequence[Presence]) -> LogFault | None:
    one, other, slowest = sorted(nodes, key=lambda each: each.syncs.best_s)
    limit_s = max(SLOW_SYNC_S, SLOW_RATIO * max(one.syncs.typical_s, other.syncs.typical_s))
    if slowest.syncs.best_s > limit_s and _can_do_without({slowest.node}, nodes):
        return LogFault("slow disk", (slowest.node,))
    return None


class Abdication:
    """Decides when an unfit node pauses its server, so that others are elected.

    A slow disk is too slow to hand over, and a lossy network may lose the handover. And while the
    server runs, its entries put off the others' elections, and its longer log wins those held.

    Behind a slow network a pause would do harm: the servers drop their connections, and take so
    long to make new ones that this node stands for election.
    """

    def __init__(self) -> None:
        self._paused_s: float | None = None
        self._not_before_s = 0.0

    def is_due(
        self, fault: LogFault | None, node: str, peers: Sequence[Presence], now_s: float
    ) -> bool:
        """Whether the server of `node` should be paused now. Call it with each heartbeat."""
        views = [view for peer in peers for view in peer.groups.items() if view[0] != META_GROUP]
        if fault is None or fault.nodes != (node,) or fault.kind == "slow network":
            self._paused_s = None
        elif self._paused_s is None:
            peer_ids = {"", *(group.id for _, group in views)}
            if now_s >= self._not_before_s and any(g.leader not in peer_ids for _, g in views):
                self._paused_s = now_s
        elif {name for name, group in views if group.state == "LEADER"} == dict(views).keys():
            self._paused_s, self._not_before_s = None, now_s + _STALE_VIEW_S
        elif now_s - self._paused_s >= LONGEST_PAUSE_S:  # a slow leader is better than none
            self._paused_s, self._not_before_s = None, now_s + RETRY_AFTER_S
        return self._paused_s is not None
