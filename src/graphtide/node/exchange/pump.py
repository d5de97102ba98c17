"""Moving a round's bytes on all links, in *passes*. Between two, the mesh advances the round.

A thread that gives up the interpreter lock sleeps until it has it back, and on a crowded virtual
machine that takes a millisecond. So a pump gives it up once for a whole pass.
"""

import ctypes
import os
import select
import time
import weakref
from collections.abc import Container, Sequence

import numpy as np

from graphtide.dataflow.exchange.rounds import END, WORTH_TAKING_BYTES, Chunk, Round
from graphtide.dataflow.ports import MAX_CHUNK_BYTES
from graphtide.node.exchange import transfer as columns
from graphtide.node.exchange.link import HEADER, ROUND_NUMBERS, LinkBroken, PeerLink
from graphtide.node.exchange.secure_socket import session_of
from graphtide.node.exchange.transfer import Transfer, move
from graphtide.node.reads import openssl

ARENA_BYTES = 2 * MAX_CHUNK_BYTES  # the most that a pass reads, beyond the frames that it had begun
QUEUED_BYTES = 1 << 20  # a link that has so much to send is given no further chunk

_MOST_BUFFERS = 32  # in one write
_FRAMES_AT_ONCE = 256

# Unlike `os.eventfd_write`, this keeps the interpreter lock.
_eventfd_write = ctypes.PyDLL(None, use_errno=True).eventfd_write
_eventfd_write.argtypes = ctypes.c_int, ctypes.c_uint64


class Alarm:
    """A descriptor that any thread can make readable. A task may outlive its mesh, and hold it."""

    def __init__(self) -> None:
        self.descriptor = os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK)
        self.has_rung = False  # clear it before looking at what it rings for
        weakref.finalize(self, os.close, self.descriptor)

    def ring(self) -> None:
        if not self.has_rung:
            self.has_rung = True
            if _eventfd_write(self.descriptor, 1):
                raise OSError(ctypes.get_errno(), "the mesh could not be woken")


class Pump:
    """One thread calls every method. Chunks that it receives are parts of larger arrays."""

    def __init__(self, links: Sequence[PeerLink], alarm: Alarm) -> None:
        self.sent_bytes = self.received_bytes = 0  # since it was made, as are the next
        self.slept_s = self.moving_s = 0.0
        self._links, count = links, len(links)
        self._number = 0
        sessions = [session_of(link.connection) for link in links]
        self._places = {link.peer: place for place, link in enumerate(links)}
        self._transfer = Transfer(
            np.zeros((count, columns.LINK_COLUMNS), np.int64),
            np.zeros((count, _MOST_BUFFERS, 2), np.int64),
            np.zeros((count + 1, 2), np.int32),
            np.zeros((2 * count + _FRAMES_AT_ONCE, 5), np.int64),
            np.zeros(columns.STATUS_CELLS, np.int64),
            np.zeros(2, np.int64),
            np.empty(ARENA_BYTES, np.uint8),
            openssl.functions() if any(sessions) else openssl.OpenSslFunctions(),
        )
        self._transfer.links[:, columns.DESCRIPTOR] = [link.connection.fileno() for link in links]
        self._transfer.links[:, columns.SESSION] = sessions
        self._transfer.links[:, columns.MAY_BE_BUFFERED] = list(map(bool, sessions))
        self._transfer.polled[-1] = alarm.descriptor, select.POLLIN
        # The kernel has only the addresses of these.
        self._arenas = {0: self._transfer.arena}
        self._unsent: dict[int, list[memoryview]] = {}  # by place, as the next two
        self._due: set[int] = set()
        self._receiving: set[int] = set()

    @property
    def is_busy(self) -> bool:
        """Whether any link has something left to send or receive in this round."""
        return bool(self._receiving or self._unsent or self._due)

    def begin(self, number: int, last_hop: Container[int] = ()) -> None:
        """Start the round `number`, given the peers of one of its two hops."""
        self._transfer.links[:, columns.HOP] = [1 + (each.peer in last_hop) for each in self._links]
        self._transfer.links[:, columns.HAS_BEGUN] = False
        self._transfer.status[columns.ROUND] = self._number = number % ROUND_NUMBERS
        self._transfer.links[:, columns.STATE] = columns.UNPLACED
        self._receiving = set(range(len(self._links)))

    def offer(self, exchange: Round, peers: Sequence[int]) -> None:
        """The round has new chunks for these peers."""
        for place in map(self._places.__getitem__, peers):
            self._due.add(place)
            self._links[place].is_due = True
            self._transfer.links[place, columns.HAS_MORE] = True
            if place not in self._unsent:
                self._queue(exchange, place)

    def run_pass(self, exchange: Round, least_s: float, most_s: float) -> bool:
        """Move what can be moved, and say whether it ended because no link could go on.

        It may wait for `least_s`, to gather more. With little to report it waits for `most_s`.
        It raises `LinkBroken`.
        """
        transfer, links = self._transfer, self._transfer.links
        links[:, columns.MAY_READ] = [
            place in self._receiving and exchange.has_room(link.peer)
            for place, link in enumerate(self._links)
        ]
        ran_s = time.thread_time()
        outcome = move(transfer, int(least_s * 1e9), int(most_s * 1e9), WORTH_TAKING_BYTES)
        self.moving_s += time.thread_time() - ran_s
        frames, sent, received, slept_ns, place, detail = transfer.status[columns.FRAMES :].tolist()
        self.sent_bytes += sent
        self.received_bytes += received
        self.slept_s += slept_ns / 1e9
        if outcome > columns.ARENA_FULL:
            raise LinkBroken(self._describe(outcome, self._links[place].peer, detail))
        self._deliver(exchange, frames)
        if outcome == columns.ARENA_FULL:
            self._replace_arena()
        has_sent_all = (links[:, columns.FIRST_UNSENT] == links[:, columns.QUEUED]).tolist()
        for place in [place for place in self._unsent if has_sent_all[place]]:
            del self._unsent[place]
            if place in self._due:
                self._queue(exchange, place)
        return outcome == columns.QUIET

    def _queue(self, exchange: Round, place: int) -> None:
        link, size_bytes = self._links[place], 0
        buffers: list[memoryview] = []
        while link.is_due and size_bytes < QUEUED_BYTES and len(buffers) + 2 <= _MOST_BUFFERS:
            frames = link.next_frames(exchange, self._number)
            buffers += frames
            size_bytes += sum(map(len, frames))
        if not link.is_due:
            self._due.remove(place)
        if buffers:
            self._unsent[place] = buffers
            vectors = [(np.frombuffer(each, np.uint8).ctypes.data, len(each)) for each in buffers]
            self._transfer.unsent[place, : len(buffers)] = vectors
        self._transfer.links[place, columns.FIRST_UNSENT :] = 0, len(buffers), link.is_due

    def _deliver(self, exchange: Round, count: int) -> None:
        for place, arena, offset, length, channel in self._transfer.frames[:count].tolist():
            if length:
                chunk = Chunk(channel, self._arenas[arena][offset : offset + length])
            else:
                chunk = END
                self._receiving.remove(place)
            exchange.receive(self._links[place].peer, chunk)

    def _replace_arena(self) -> None:
        """An old one lives on while a frame is being read into it, or a chunk of it is in use."""
        links, status = self._transfer.links, self._transfer.status
        in_use = links[links[:, columns.STATE] == columns.PLACED, columns.ARENA].tolist()
        self._arenas = {number: self._arenas[number] for number in in_use}
        self._transfer = self._transfer._replace(arena=np.empty(ARENA_BYTES, np.uint8))
        status[columns.ARENA_NUMBER] += 1
        status[columns.ARENA_USED] = 0
        self._arenas[int(status[columns.ARENA_NUMBER])] = self._transfer.arena

    def _describe(self, outcome: int, peer: int, detail: int) -> str:
        if outcome == columns.CLOSED:
            return f"the connection to worker {peer} was closed"
        if outcome == columns.BAD_HEADER:
            length, number, _ = HEADER.unpack(detail.to_bytes(8, "little", signed=True))
            return f"worker {peer} sent {length} bytes for round {number} in round {self._number}"
        if outcome == columns.TLS_ENDED:
            return f"the connection to worker {peer} was closed, or its TLS failed"
        doing = "sending to" if outcome == columns.SEND_FAILED else "receiving from"
        return f"{doing} worker {peer}: {os.strerror(detail)}"


def compile_pump() -> None:
    """Compile its kernel, or load it from the cache."""
    alarm = Alarm()
    move(Pump([], alarm)._transfer, 0, 0, 0)
