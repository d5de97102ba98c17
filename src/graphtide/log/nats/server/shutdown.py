"""What lets a node that was asked to stop start again while another is away. No I/O.

Once its server has ended, the node leaves a record of each Raft group's term and last entry with a
peer, its *keeper*. That covers all that the node has confirmed or voted for, so it can stand in for
an absent peer's answer in `rejoin`, but only until the node's server next runs. Therefore

- a record has one keeper, without whose knowledge the next server cannot start;
- the keeper holds it in memory only, where it cannot be put back;
- it takes it only from a run that is later than every other which it has heard of that node; and
- it returns it for the next question that it hears from that node, and for no other.

Only an operator's word starts a server without the keeper's knowledge. So a record is a lease, and
such a start outwaits it. Time is an argument.
"""

import math
from collections.abc import Iterable

from msgspec.structs import replace

from graphtide.log.nats.server.quorum import HeartbeatMark, Presence, ShutdownRecord


def addressed(record: ShutdownRecord, own: Presence, peers: Iterable[Presence]) -> ShutdownRecord:
    """To the first peer that shows that it has heard of the stop, and then never to another."""
    for peer in peers:
        has_heard = record.question.is_answered(peer.stored_after, own)
        if has_heard and not (record.keeper or peer.shutdown):
            return replace(record, keeper=peer.heartbeat)
    return record


class ShutdownRecords:
    """Those that one node keeps for its peers."""

    def __init__(self, life_s: float = math.inf) -> None:
        self._life_s = life_s
        self._asked_s: dict[str, float] = {}  # by peer, when its last question was first heard
        self._ends_s: dict[str, float] = {}  # counted from then, when its node surely still ran
        self.kept: dict[str, ShutdownRecord] = {}  # by the node that has stopped
        self._returned: set[str] = set()
        # By peer: its last question, and the moment here at which that was first heard.
        self._questions: dict[str, tuple[HeartbeatMark | None, HeartbeatMark]] = {}

    def hear(self, own: Presence, peers: Iterable[Presence], now_s: float = 0.0) -> None:
        """No peer's question may be answered before it has passed through here."""
        for peer in peers:
            node, record = peer.node, peer.shutdown
            if node not in self._questions or self._questions[node][0] != peer.question:
                self._questions[node] = peer.question, HeartbeatMark(own.heartbeat + 1)
                self._asked_s[node] = now_s
                self._return_once(node, peer.question)
            if record and self._questions[node][1].is_answered(frozenset([record.keeper]), own):
                self.kept[node] = record
                self._ends_s[node] = self._asked_s[node] + self._life_s
                self._returned.discard(node)
        self.kept = {node: each for node, each in self.kept.items() if now_s < self._ends_s[node]}

    def _return_once(self, node: str, question: HeartbeatMark | None) -> None:
        record = self.kept.pop(node, None)
        if record and question and node not in self._returned:
            self.kept[node] = replace(record, question=question)
            self._returned.add(node)
