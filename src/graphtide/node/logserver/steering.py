"""Acting on what `leadership` decides about who leads. None of it bears on safety."""

import logging
from collections.abc import Sequence

from graphtide.log.connection import HUB_SUBJECT, Log
from graphtide.log.health import Fault
from graphtide.log.servers import raft
from graphtide.log.servers.leadership import FaultDetector, Planner
from graphtide.log.servers.quorum import META_GROUP, Presence
from graphtide.log.streams import STREAMS

logger = logging.getLogger(__name__)


class Steering:
    """One node's part in it. Its connections are to its own server."""

    def __init__(self) -> None:
        self._detector = FaultDetector()
        self._planner = Planner()
        self._streams: dict[str, str] = {}  # by group

    @property
    def fault(self) -> Fault | None:
        return self._detector.fault

    async def learn_groups(self, system: Log, node: str) -> None:
        """Call it now and then. Raises `NoAnswer`."""
        if len(self._streams) < len(STREAMS):
            self._streams = await raft.streams_by_group(system, node)

    def steer(
        self, system: Log | None, log: Log, own: Presence, peers: Sequence[Presence], now_s: float
    ) -> None:
        """Call it with each heartbeat. There is no `system` while the server is stopped."""
        before = self.fault
        self._detector.look(own, peers, now_s)
        if system is None:
            return
        if (fault := self.fault) and fault != before:
            logger.warning("unfit to lead, for a %s: %s", fault.kind, " and ".join(fault.nodes))
        if fault and fault.kind == "cut link":
            for connection in (system, log):
                connection.publish(HUB_SUBJECT, own.node.encode())
        moves = self._planner.moves(fault, own, peers, now_s)
        for group, node in moves.handovers.items():
            logger.info("asking for %s to be handed over to %s", group, node)
            if group == META_GROUP:
                raft.hand_over_meta_group(system, node)
            elif group in self._streams:
                raft.hand_over_stream(log, self._streams[group], node)
        for group, term in moves.elections.items():
            logger.info("calling an election in %s, for term %d", group, term)
            raft.call_election(system, group, term)
