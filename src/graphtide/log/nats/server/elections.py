"""Acting on what `quorum`, `leadership` and `inspection` decide about who leads."""

import asyncio
import contextlib
import logging
import math
import signal
from collections.abc import Iterator, Sequence

from graphtide.log.connection import ADVICE_LIFE_S, ADVICE_SUBJECT, Log
from graphtide.log.health import LogFault
from graphtide.log.nats.server.inspection import heirs_of
from graphtide.log.nats.server.leadership import (
    Abdication,
    FaultDetector,
    distant_node,
    fit_nodes,
    set_aside,
)
from graphtide.log.nats.server.quorum import (
    META_GROUP,
    Elections,
    Presence,
    calls_for,
)
from graphtide.log.nats.server.raft import (
    call_election,
    end_term,
    hand_over_metadata,
    hand_over_streams,
    put_off_standing,
)
from graphtide.log.nats.server.votes import to_node

_HANDOVER_INTERVAL_S = 0.5
_HANDOVER_S = 0.15  # for a server to send its handovers, before it is paused
_CUT_OFF_HEARTBEATS = 6  # of its own, so that a node which was only starved does not count them
_ADVICE_INTERVAL_S = ADVICE_LIFE_S / 3

logger = logging.getLogger(__name__)


class Steering:
    """One node's part in keeping every group led by a node that is up, and fit to lead."""

    def __init__(self) -> None:
        self.is_paused = False  # its server, which the other nodes must then be told is silent
        self.round_trip_s = 0.0  # the longest to any peer, which the caller keeps up to date
        self.is_stalled = False  # whether a route to its server is; likewise
        self._running: tuple[asyncio.subprocess.Process, Log] | None = None
        self._detector = FaultDetector()
        self._abdication = Abdication()
        self._elections = Elections()
        self._asked_s = self._advised_s = -math.inf
        self._lonely = -math.inf  # heartbeats without a sign of a peer, once its server has had one

    @property
    def fault(self) -> LogFault | None:
        return self._detector.fault

    @contextlib.contextmanager
    def running(self, server: asyncio.subprocess.Process, system: Log) -> Iterator[None]:
        """The node has this server, and a connection to its system account, for the block."""
        self._running = server, system
        try:
            yield
        finally:
            self._running, self.is_paused, self._lonely = None, False, -math.inf

    def note_beacon(self) -> None:
        """One of a peer's has come through the servers' route."""
        self._lonely = 0

    def steer(self, log: Log, own: Presence, peers: Sequence[Presence], now_s: float) -> None:
        """Call it with each heartbeat. `log` is a connection to the node's own server."""
        before = self.fault
        self._detector.look(own, peers, now_s)
        if (fault := self.fault) and fault != before:
            logger.warning("unfit to lead, for a %s: %s", fault.kind, " and ".join(fault.nodes))
        if self._running is None:
            return
        server, system = self._running
        self._lonely = self._lonely + 1 if own.hears == {own.node} else min(self._lonely, 0)
        if self._lonely >= _CUT_OFF_HEARTBEATS:
            self._keep_still(system, own, now_s)
        fit = fit_nodes(fault, own, peers)
        if fit and own.node == fit[0]:
            self._advise([system, log], fit, now_s)
        distant = distant_node(fault, self.round_trip_s)
        if distant == own.node:
            self._step_down(system, own, now_s)
        elif fit and fault and not distant and self._may_hand_over(fault, own.node):
            self._hand_over(system, log, fit, [own, *peers], now_s)
        elif not fault and (heirs := heirs_of(own, peers)):
            self._hand_over(system, log, heirs, [own], now_s)
        if self.is_paused or now_s - self._asked_s >= _HANDOVER_S:
            self._pause(server, self._abdication.is_due(fault, own.node, peers, now_s))
        self._call_elections(system, own, peers, now_s, is_hub=fit == [own.node])

    def _keep_still(self, system: Log, own: Presence, now_s: float) -> None:
        """A server that is cut off neither leads nor stands.

        As a leader it would pile up entries that it must undo, or be refilled for. As a candidate
        it would pile up terms, with which it deposes every leader on its return.
        """
        if now_s - self._asked_s >= _HANDOVER_INTERVAL_S:
            self._asked_s = now_s
            for name, group in own.groups.items():
                if group.state == "LEADER":
                    end_term(system, name, group.term, to_node(own.node))
                elif group.pindex:  # nobody calls the first election of a new group
                    put_off_standing(system, name, group, to_node(own.node))

    def _may_hand_over(self, fault: LogFault, node: str) -> bool:
        """If not, the unfit node pauses its server instead.

        A stalled route may be closed. The server would then step down unheard, and stand again.
        """
        is_unheard = self.is_stalled and fault == LogFault("lossy network", (node,))
        return fault.kind != "slow disk" and not is_unheard

    def _call_elections(
        self, system: Log, own: Presence, peers: Sequence[Presence], now_s: float, is_hub: bool
    ) -> None:
        if distant := distant_node(self.fault, self.round_trip_s):
            own, *peers = [set_aside(distant, each) for each in [own, *peers]]
        for group, next_term in self._elections.due(own, peers, now_s, is_hub).items():
            term = next_term + bool(distant)  # stepping down took one, which may not show yet
            logger.info("calling an election in %s, for term %d", group, term)
            for node, call in calls_for(group, term, own, peers).items():
                call_election(system, group, call, to_node(node))

    def _pause(self, server: asyncio.subprocess.Process, is_due: bool) -> None:
        if is_due != self.is_paused:
            self.is_paused = is_due
            with contextlib.suppress(ProcessLookupError):  # it has just ended
                server.send_signal(signal.SIGSTOP if is_due else signal.SIGCONT)
            logger.info("paused the server, for an election" if is_due else "resumed the server")

    def _advise(self, connections: list[Log], fit: list[str], now_s: float) -> None:
        if now_s - self._advised_s >= _ADVICE_INTERVAL_S:
            self._advised_s = now_s
            for connection in connections:  # one for each account
                connection.publish(ADVICE_SUBJECT, " ".join(fit).encode())

    def _step_down(self, system: Log, own: Presence, now_s: float) -> None:
        led = {name: group for name, group in own.groups.items() if group.state == "LEADER"}
        if led and now_s - self._asked_s >= _HANDOVER_INTERVAL_S:
            self._asked_s = now_s
            for name, group in led.items():
                end_term(system, name, group.term)

    def _hand_over(
        self, system: Log, log: Log, fit: list[str], nodes: list[Presence], now_s: float
    ) -> None:
        """Every node that knows of the fault asks, since the requests of some may not arrive."""
        unfit = [each for each in nodes if each.node not in fit]
        led = {name for each in unfit for name, own in each.groups.items() if own.state == "LEADER"}
        if not led or now_s - self._asked_s < _HANDOVER_INTERVAL_S:
            return
        self._asked_s = now_s
        if led == {META_GROUP}:
            hand_over_metadata(system, fit[0])
        else:
            hand_over_streams(log, fit)
