"""Copying bytes both ways between pairs of connections, on a thread that runs no Python.

All that workers and other log nodes exchange with a server passes through here, so it must never
wait for the interpreter lock. Each end has one buffer, and is not read while that is unsent.

The event loop sets up a pair, and adds its first end to the thread's epoll. From then on the pair
is the thread's alone, until that writes the end's descriptor to a pipe.
"""

import asyncio
import errno
import os
import select
import socket
import threading
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from graphtide.kernels.compiling import inline, kernel, unchecked
from graphtide.kernels.lanes import load_word
from graphtide.node.exchange.secure_socket import Connection, session_of
from graphtide.node.reads import openssl
from graphtide.node.reads import system_calls as libc
from graphtide.node.reads.openssl import OpenSslFunctions, move_record
from graphtide.node.reads.system_calls import EPOLL_CTL_MOD, EVENT_DESCRIPTOR
from graphtide.protocol.arrays import Int32s, Int64s

BUFFER_BYTES = 64 << 10
MOST_DESCRIPTORS = 1 << 20

# The columns of `_Splices.ends`. What has been read from an end is in its buffer, up to `_FILLED`.
_STATE, _SESSION, _PEER, _BUFFER, _SENT, _FILLED, _COLUMNS = range(7)
_UNPOLLED, _POLLED, _ENDED = range(3)
_BUFFERS_IN_A_TURN = 4  # so that the refill of a whole stream holds up no heartbeat
_EVENTS_AT_ONCE = 256
_HUNG_UP = select.EPOLLRDHUP | select.EPOLLHUP | select.EPOLLERR
_WANTED = select.EPOLLIN | select.EPOLLOUT | select.EPOLLRDHUP | select.EPOLLET
_EPOLL_CTL_ADD, _EPOLL_CTL_DEL = 1, 2
_EAGAIN, _NO_SIGNAL = errno.EAGAIN, int(socket.MSG_NOSIGNAL)


class _Splices(NamedTuple):
    ends: Int64s  # by descriptor
    events: Int32s  # `struct epoll_event`s. The last is for `epoll_ctl`
    ended: Int32s  # descriptors
    poll: int
    pipe: int
    openssl: OpenSslFunctions


def _new_splices(descriptors: int, poll: int, pipe: int, functions: OpenSslFunctions) -> _Splices:
    ends, ended = np.zeros((descriptors, _COLUMNS), np.int64), np.zeros(_EVENTS_AT_ONCE, np.int32)
    events = np.zeros((_EVENTS_AT_ONCE + 1, 2 + EVENT_DESCRIPTOR), np.int32)
    return _Splices(ends, events, ended, poll, pipe, functions)


def compile_splicing() -> Callable[[_Splices], None]:
    """Compile its kernel, or load it from the cache."""
    return unchecked(_keep_splicing, _new_splices(2, 0, 0, OpenSslFunctions()))


class Splicer:
    """To be made and used on one event loop. Its thread lives as long as the process."""

    def __init__(self, *, has_tls: bool) -> None:
        self._poll, (self._pipe, pipe) = select.epoll(), os.pipe()
        self._endings: dict[int, asyncio.Event] = {}  # by both descriptors
        functions = openssl.functions() if has_tls else OpenSslFunctions()
        splices = _new_splices(MOST_DESCRIPTORS, self._poll.fileno(), pipe, functions)
        self._ends, run = splices.ends, compile_splicing()
        threading.Thread(target=run, args=[splices], name="splicing", daemon=True).start()
        asyncio.get_running_loop().add_reader(self._pipe, self._note_endings)

    async def splice(self, caller: Connection, server: Connection, received: bytes) -> None:
        """Until either hangs up. The server is first sent `received`. Never cancel this."""
        first, second = caller.fileno(), server.fileno()
        if max(first, second) >= MOST_DESCRIPTORS:
            return
        buffers = np.empty((2, BUFFER_BYTES), np.uint8)
        buffers[0, : len(received)] = np.frombuffer(received, np.uint8)
        up, down = (each.ctypes.data for each in buffers)
        self._ends[first] = _POLLED, session_of(caller), second, up, 0, len(received)
        self._ends[second] = _UNPOLLED, session_of(server), first, down, 0, 0
        self._poll.register(first, _WANTED)
        self._endings[first] = self._endings[second] = ending = asyncio.Event()
        await ending.wait()
        del self._endings[first], self._endings[second]

    def _note_endings(self) -> None:
        for descriptor in memoryview(os.read(self._pipe, select.PIPE_BUF)).cast("i"):
            self._endings[descriptor].set()


@kernel
def _keep_splicing(splices: _Splices) -> None:
    ends, events = splices.ends, splices.events
    while True:
        ended = 0
        for event in range(libc.epoll_wait(splices.poll, events.ctypes.data, _EVENTS_AT_ONCE, -1)):
            end: int = np.int64(events[event, EVENT_DESCRIPTOR])  # type: ignore[assignment]
            if ends[end, _STATE] == _ENDED:  # by an earlier one of these events
                continue
            peer = ends[end, _PEER]
            if ends[peer, _STATE] == _UNPOLLED:
                ends[peer, _STATE] = _POLLED
                is_open = _control(splices, _EPOLL_CTL_ADD, peer)
            else:
                is_open = True
            has_hung_up = events[event, 0] & _HUNG_UP != 0
            for source in end, peer:
                if is_open and (source == end or ends[peer, _SENT] < ends[peer, _FILLED]):
                    is_open = _carry(splices, source, has_hung_up and source == end)
            if not is_open:
                for each in end, peer:
                    ends[each, _STATE] = _ENDED
                    _control(splices, _EPOLL_CTL_DEL, each)
                splices.ended[ended] = end
                ended += 1
        if ended:  # only now, or a descriptor could be used again while an event still names it
            libc.write(splices.pipe, splices.ended.ctypes.data, 4 * ended)


@inline
def _control(splices: _Splices, operation: int, end: int) -> bool:
    event = splices.events[_EVENTS_AT_ONCE]
    event[0], event[EVENT_DESCRIPTOR] = _WANTED, end
    return libc.epoll_ctl(splices.poll, operation, end, event.ctypes.data) == 0


@inline
def _carry(splices: _Splices, source: int, has_hung_up: bool) -> bool:
    """Until either end would block, or the turn is over. Returns whether the pair stays open.

    The last words of one that has hung up are passed on only as far as its peer takes them now.
    """
    own = splices.ends[source]
    for _ in range(_BUFFERS_IN_A_TURN):
        got = put = 1
        if own[_SENT] == own[_FILLED]:
            own[_SENT] = own[_FILLED] = 0
            while got > 0 and own[_FILLED] < BUFFER_BYTES:
                room = BUFFER_BYTES - own[_FILLED]
                got = _move(splices, source, False, own[_BUFFER] + own[_FILLED], room)
                own[_FILLED] += max(got, 0)
        while put > 0 and own[_SENT] < own[_FILLED]:
            left = own[_FILLED] - own[_SENT]
            put = _move(splices, own[_PEER], True, own[_BUFFER] + own[_SENT], left)
            own[_SENT] += max(put, 0)
        if min(got, put) <= 0:
            return min(got, put) == 0 and not has_hung_up
    return _control(splices, EPOLL_CTL_MOD, source)  # which gives it another event


@inline
def _move(splices: _Splices, end: int, is_write: bool, address: int, size: int) -> int:
    """One call. Returns how many bytes, which is 0 if it would block, or -1 if the end is over."""
    session = splices.ends[end, _SESSION]
    if session:
        function = splices.openssl.write if is_write else splices.openssl.read
        return move_record(splices.openssl, function, session, address, size)
    if is_write:
        count = libc.send(end, address, size, _NO_SIGNAL)
    else:
        count = libc.recv(end, address, size, 0)
    if count >= 0:
        return count or -1
    cells = (libc.errno_location() - np.int64(splices.ended.ctypes.data)) >> 2
    return 0 if load_word(splices.ended, cells) & 0xFFFFFFFF == _EAGAIN else -1
