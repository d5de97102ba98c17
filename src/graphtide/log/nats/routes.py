"""Whether data gets through the route from another server. No I/O, and no clock.

Small datagrams may arrive though TCP is blocked, or large packets are lost. So each node also sends
large *beacons* through its server. A peer none of whose beacons arrive counts as cut off.

Only time in which both nodes and both servers are seen to run is counted, so a crowded machine
blames no route. Nor does a busy link, over which a leader's entries still arrive.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from graphtide.log.nats.quorum import Presence, RaftGroup

BEACON_BYTES = 9216  # more than a jumbo frame holds
HEARTBEATS_PER_BEACON = 2
STUCK_HEARTBEATS = 12  # a server makes a lost route again after a second


@dataclass
class _Route:
    heartbeat: int = 0  # the peer's last
    entries: int = 0  # that this server has of the groups which the peer leads
    missed: int = 0  # heartbeats since anything came through


class RouteWatch:
    """One node's view of the routes to it."""

    def __init__(self) -> None:
        self._routes = defaultdict[str, _Route](_Route)  # by the node at the other end

    def note_beacon(self, node: str) -> None:
        self._routes[node].missed = 0

    def look(self, own: Presence, peers: Sequence[Presence]) -> None:
        """Call it with each heartbeat."""
        for peer in peers:
            route = self._routes[peer.node]
            if not (own.groups and peer.groups):  # a server that comes back needs time to connect
                route.missed = 0
                continue
            entries = _entries_from(peer, own.groups)
            is_missed = peer.heartbeat != route.heartbeat
            route.missed = 0 if entries > route.entries else route.missed + is_missed
            route.heartbeat, route.entries = peer.heartbeat, entries

    def reachable(self, peers: Sequence[Presence]) -> list[Presence]:
        """All but those whose route is stuck."""
        return [peer for peer in peers if self._routes[peer.node].missed < STUCK_HEARTBEATS]


def _entries_from(peer: Presence, groups: Mapping[str, RaftGroup]) -> int:
    servers = {group.id for group in peer.groups.values()}
    return sum(group.pindex for group in groups.values() if group.leader in servers)
