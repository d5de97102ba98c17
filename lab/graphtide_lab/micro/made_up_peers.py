"""All of worker 0's peers, played by one process over TCP, behind one capped link.

A peer sends its part of a round at a random time after the worker has begun that round: members
later than carriers, as they would. The worker is given its own last rows to carry, since any other
worker's would be much the same.
"""

import asyncio
import socket
import time
from collections.abc import Mapping, Sequence

import numpy as np

from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.exchange.rounds import END, Chunk
from graphtide.dataflow.exchange.tables import Broadcast, Table, scatter
from graphtide.node.exchange.link import HEADER
from graphtide_lab.micro.made_up_partition import RANDOM

Script = dict[int, list[Chunk]]  # by peer, what it sends in one round

_PACKET_BYTES = 60_000
_SHORTEST_SLEEP_S = 0.002


def connected_pair() -> tuple[socket.socket, socket.socket]:
    """Both ends of a TCP connection."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return socket.create_connection(listener.getsockname()), listener.accept()[0]


def script_of_tables(grid: Grid, tables: Sequence[Table | Broadcast], channel: int) -> Script:
    """What the worker hears if every peer sends these tables."""

    def sent_by(peer: int, carried: list[Chunk]) -> list[Chunk]:
        theirs = Grid(peer, grid.workers)
        exchange = next(scatter(theirs, *tables))
        exchange.advance()
        for sender in set(theirs.carrier_peers) - {peer} if theirs.has_carriers else ():
            for chunk in (*carried, END):
                exchange.receive(sender, chunk)
        exchange.advance()
        return list(iter(lambda: exchange.next_chunk(grid.index), None))[:-1]

    far = [peer for peer in grid.peers if peer not in grid.members]
    first = sent_by(far[0], []) if far else []
    second = sent_by(grid.members[1], first)
    return {
        peer: [Chunk(channel, each.data) for each in (first if peer in far else second)]
        for peer in grid.peers
    }


class Peers:
    """The far ends of the worker's connections."""

    def __init__(
        self, connections: Mapping[int, socket.socket], bytes_per_s: float, jitter_s: float
    ) -> None:
        self._connections, self._bytes_per_s, self._jitter_s = connections, bytes_per_s, jitter_s
        self._number, self._link_free_s = 0, 0.0
        for connection in connections.values():
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    async def play(self, grid: Grid, scripts: Sequence[Script]) -> list[Script]:
        """A round for each script. Returns what the worker sent in each."""
        heard = []
        for script in scripts:
            self._number += 1
            begun = asyncio.Event()
            async with asyncio.TaskGroup() as tasks:
                hearing = {peer: tasks.create_task(self._hear(peer, begun)) for peer in script}
                for peer, chunks in script.items():
                    hops_before = grid.has_carriers and peer in grid.members
                    delay_s = self._jitter_s * (hops_before + RANDOM.random())
                    tasks.create_task(self._tell(peer, [*chunks, END], begun, delay_s))
            heard.append({peer: task.result() for peer, task in hearing.items()})
        return heard

    async def _hear(self, peer: int, begun: asyncio.Event) -> list[Chunk]:
        chunks: list[Chunk] = []
        while True:
            length, _, channel = HEADER.unpack(await self._read(peer, HEADER.size))
            begun.set()
            if not length:
                return chunks
            chunks.append(Chunk(channel, np.frombuffer(await self._read(peer, length), np.uint8)))

    async def _read(self, peer: int, size_bytes: int) -> bytearray:
        data, loop = bytearray(size_bytes), asyncio.get_running_loop()
        missing = memoryview(data)
        while missing:
            if not (count := await loop.sock_recv_into(self._connections[peer], missing)):
                raise ConnectionError("the worker has gone")
            missing = missing[count:]
        return data

    async def _tell(
        self, peer: int, chunks: list[Chunk], begun: asyncio.Event, delay_s: float
    ) -> None:
        await begun.wait()
        await asyncio.sleep(delay_s)
        unsent = bytearray()
        for chunk in chunks:
            unsent += HEADER.pack(len(chunk.data), self._number, chunk.channel)
            unsent += chunk.data.data
            while len(unsent) >= (1 if chunk is END else _PACKET_BYTES):
                await self._send(peer, unsent[:_PACKET_BYTES])
                del unsent[:_PACKET_BYTES]

    async def _send(self, peer: int, packet: bytearray) -> None:
        now_s = time.monotonic()
        self._link_free_s = max(self._link_free_s, now_s) + len(packet) / self._bytes_per_s
        if self._link_free_s - now_s > _SHORTEST_SLEEP_S:
            await asyncio.sleep(self._link_free_s - now_s)
        await asyncio.get_running_loop().sock_sendall(self._connections[peer], packet)
