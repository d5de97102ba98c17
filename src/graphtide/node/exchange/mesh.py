"""Runs the dataflow's rounds over one epoch's connections.

Nothing is retransmitted and no connection is replaced: after any `LinkBroken` the mesh is
useless, and the workers meet again in a new epoch. One thread calls `run`; any may `abort`.

That thread moves bytes and does little else. The pool computes, and wakes it when a job has ended.
"""

import contextlib
import socket
import time
from collections.abc import Mapping

from graphtide.dataflow.exchange.rounds import Round
from graphtide.metadata.worker_totals import Traffic
from graphtide.node.exchange.link import LinkBroken, PeerLink
from graphtide.node.exchange.pump import Alarm, Pump
from graphtide.node.exchange.secure_socket import Connection

REACH_CHECK_S = 0.5
# While helpers compute in a round of so many bytes, a pass gathers news for so long.
LARGE_ROUND_BYTES, GATHERING_S = 1 << 20, 0.002


class Mesh:
    """The worker `index`, connected to its peers in the grid."""

    def __init__(self, index: int, connections: Mapping[int, Connection], traffic: Traffic) -> None:
        self._traffic = traffic
        # Each worker starts with the peer after it, so that they do not all start with one.
        self._turn = lambda peer: (peer < index, peer)
        self._links = [
            PeerLink(peer, connections[peer]) for peer in sorted(connections, key=self._turn)
        ]
        self._alarm = Alarm()
        self._pump = Pump(self._links, self._alarm)
        self._number = 0
        self._checked_s = 0.0
        self._aborted = False

    def run(self, exchange: Round) -> None:
        """Carry out one round, or raise `LinkBroken`."""
        if self._aborted:
            raise LinkBroken("the epoch is over")
        pump, self._checked_s = self._pump, time.monotonic()
        sent_bytes, received_bytes, moving_s = pump.sent_bytes, pump.received_bytes, pump.moving_s
        self._number += 1
        exchange.wake = self._alarm.ring
        pump.begin(self._number, exchange.grid.members)
        self._advance(exchange)
        is_quiet, is_free = False, False  # whether this thread has no task to run
        while pump.is_busy or not exchange.is_over:
            moved_bytes = pump.sent_bytes - sent_bytes + pump.received_bytes - received_bytes
            gathers = is_free and moved_bytes > LARGE_ROUND_BYTES and exchange.is_computing
            is_quiet = self._run_pass(exchange, gathers=gathers, waits=is_quiet and is_free)
            self._advance(exchange)
            if is_quiet:
                exchange.begin_spare_work()
            if not (is_free := not exchange.work()):
                self._advance(exchange)
        self._traffic.rounds += 1
        self._traffic.moving_s += pump.moving_s - moving_s
        self._traffic.sent_bytes += pump.sent_bytes - sent_bytes
        self._traffic.received_bytes += pump.received_bytes - received_bytes

    def abort(self) -> None:
        """Make the current or next `run` raise at once, here and on every peer in reach."""
        self._aborted = True
        for link in self._links:
            with contextlib.suppress(OSError):  # already reset by the peer, which is as good
                link.connection.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        """Release the connections. No `run` may be under way."""
        for link in self._links:
            link.connection.close()

    def _advance(self, exchange: Round) -> None:
        """Sending makes room, with which the round may get further."""
        self._alarm.has_rung = False
        while due := exchange.advance():
            self._pump.offer(exchange, sorted(due, key=self._turn))

    def _run_pass(self, exchange: Round, *, gathers: bool, waits: bool) -> bool:
        slept_s, is_waiting = self._pump.slept_s, waits and not exchange.is_computing
        try:
            is_quiet = self._pump.run_pass(exchange, GATHERING_S * gathers, REACH_CHECK_S * waits)
        finally:
            # A longer sleep than it asked for is this machine's pause, and no peer's doing.
            slept_s = min(self._pump.slept_s - slept_s, REACH_CHECK_S)
            self._traffic.waited_s += slept_s * is_waiting
        if is_quiet and time.monotonic() - self._checked_s >= REACH_CHECK_S:
            self._checked_s = time.monotonic()
            for link in self._links:
                link.check_reachable()
        return is_quiet
