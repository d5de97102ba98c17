"""One connection between two workers, carrying the chunks of one round after another.

A frame is an 8-byte header (payload length, round number, channel) and its payload. A frame without
payload ends the sender's part of the round. Since a header therefore follows every payload, the
two are read with one call, and yet nothing of the next round is ever read: a link that is not read
holds its sender back, and that is all the flow control there is.
"""

import socket
import struct

from graphtide.dataflow.exchange.rounds import Round
from graphtide.dataflow.ports import MAX_CHUNK_BYTES
from graphtide.node.exchange.secure_socket import Connection

HEADER = struct.Struct("<IHH")
ROUND_NUMBERS = 1 << 16
# Chunks are copied together up to this size, so that most rounds are one send to each peer.
GATHER_BYTES = 128 << 10
# The kernel doubles its wait from 0.2 s, so this many unanswered attempts take 3 s or more.
MAX_RETRANSMITS = 4
KEEPALIVE_S = 1
KEEPALIVE_PROBES = 3
LOCAL_BUFFER_BYTES = 512 << 10  # a Unix socket's does not grow by itself, as TCP's does


class LinkBroken(Exception):
    """The round cannot be finished, and the epoch is over."""


class PeerLink:
    """The connection to `peer`, and the frames for it, which a `Pump` moves."""

    def __init__(self, peer: int, connection: Connection) -> None:
        self.peer = peer
        self.connection = connection
        self.is_due = False  # whether the round may have chunks for the peer
        _configure(connection)

    def check_reachable(self) -> None:
        """Raise if the peer's kernel has stopped answering. A slow or paused peer is no fault."""
        if self.connection.family == socket.AF_UNIX:
            return
        info = self.connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 4)
        _state, _congestion, retransmits, unanswered_probes = info
        if max(retransmits, unanswered_probes) >= MAX_RETRANSMITS:
            raise LinkBroken(f"worker {self.peer} is out of reach")

    def next_frames(self, exchange: Round, number: int) -> list[memoryview]:
        """Frames up to the first large chunk, which is not copied, or as many as there are."""
        gathered = bytearray()
        while chunk := exchange.next_chunk(self.peer):
            if len(chunk.data) > MAX_CHUNK_BYTES:
                raise ValueError(f"the dataflow made a chunk of {len(chunk.data)} bytes")
            gathered += HEADER.pack(len(chunk.data), number, chunk.channel)
            if len(gathered) + len(chunk.data) > GATHER_BYTES:
                return [memoryview(gathered), chunk.data.data]
            gathered += chunk.data.data
        self.is_due = False
        return [memoryview(gathered)] if gathered else []


def _configure(connection: Connection) -> None:
    connection.setblocking(False)
    if connection.family == socket.AF_UNIX:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, LOCAL_BUFFER_BYTES)
        return
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # Retransmissions reveal a cut to a worker that is sending; these, to one that only waits.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_S)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_S)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, KEEPALIVE_PROBES)
