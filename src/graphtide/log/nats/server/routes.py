"""Whether data gets through the route from another server. No I/O, and no clock.

Small datagrams may arrive though TCP is blocked, or large packets are lost. So each node also sends
large *beacons* through its server. A peer none of whose beacons arrive counts as cut off.

Only time in which both nodes and both servers are seen to run is counted, so a crowded machine
blames no route. Nor is a busy link cut, over which a leader's entries still arrive.

But on a narrow link all that follows a large batch waits for it, cuts included. Such a route is
*stalled*, which makes a node unfit to lead. Each account has its own route: beacons take that of
the system, and the nodes' reports that of the streams.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from graphtide.log.nats.server.pings import LinkTrouble
from graphtide.log.nats.server.quorum import Presence, RaftGroup

BEACON_BYTES = 9216  # more than a jumbo frame holds
HEARTBEATS_PER_BEACON = 2
STUCK_HEARTBEATS = 12  # a server makes a lost route again after a second
STALLED_HEARTBEATS = 7
CONNECTING_HEARTBEATS = 30  # in which no route of a server that has come back is called stalled


@dataclass
class _Route:
    heartbeat: int = 0  # the peer's last
    entries: int = 0  # that this server has of the groups which the peer leads
    missed: int = 0  # heartbeats since anything came through
    age: int = 0  # heartbeats since both servers began to answer
    beacon_age: int = 0  # what that was when the last beacon came
    report_age: int = 0  # likewise

    def restart_age(self) -> None:
        self.age = self.beacon_age = self.report_age = 0

    @property
    def is_stalled(self) -> bool:
        """One that is stuck counts as cut instead."""
        waited = self.age - min(self.beacon_age, self.report_age)
        is_judged = self.age > CONNECTING_HEARTBEATS and self.missed < STUCK_HEARTBEATS
        return is_judged and waited >= STALLED_HEARTBEATS


class RouteWatch:
    """One node's view of the routes to it."""

    def __init__(self) -> None:
        self._routes = defaultdict[str, _Route](_Route)  # by the node at the other end

    def note_beacon(self, node: str) -> None:
        route = self._routes[node]
        route.missed, route.beacon_age = 0, route.age

    def note_report(self, node: str) -> None:
        self._routes[node].report_age = self._routes[node].age

    def look(self, own: Presence, peers: Sequence[Presence]) -> None:
        """Call it with each heartbeat."""
        for peer in peers:
            route = self._routes[peer.node]
            if not (own.groups and peer.groups):  # a server that comes back needs time to connect
                route.missed = 0
                route.restart_age()
                continue
            entries = _entries_from(peer, own.groups)
            is_missed = peer.heartbeat != route.heartbeat
            route.missed = 0 if entries > route.entries else route.missed + is_missed
            route.heartbeat, route.entries = peer.heartbeat, entries
            route.age += is_missed
        for node in self._routes.keys() - {peer.node for peer in peers}:
            self._routes[node].restart_age()

    def bad_links(self) -> dict[str, LinkTrouble]:
        """By peer. As over a lossy link, a handover may not get through a stalled route."""
        return {node: "lossy" for node, route in self._routes.items() if route.is_stalled}

    def reachable(self, peers: Sequence[Presence]) -> list[Presence]:
        """All but those whose route is stuck."""
        return [peer for peer in peers if self._routes[peer.node].missed < STUCK_HEARTBEATS]


def _entries_from(peer: Presence, groups: Mapping[str, RaftGroup]) -> int:
    servers = {group.id for group in peer.groups.values()}
    return sum(group.pindex for group in groups.values() if group.leader in servers)
