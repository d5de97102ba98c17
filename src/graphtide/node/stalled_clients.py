"""Finding the clients that ask and do not read, whose answers would otherwise pile up for ever.

It asks the kernel, since with TLS a transport does not tell all that it holds.
"""

import select
import socket
import struct
from collections.abc import Iterable

LEAST_TAKEN_BYTES = 64 << 10  # between two looks

_BYTES_ACKED = struct.Struct("120xQ")  # in Linux's `tcp_info`


class StalledClients:
    """A connection is *stalled* if its socket was full at two looks, and next to nothing left."""

    def __init__(self, most: int) -> None:
        self._most = most
        self._full: dict[socket.socket, int] = {}  # with what each had taken; the longest first

    def surplus(self, connections: Iterable[socket.socket]) -> list[socket.socket]:
        """Look again, and return all of the stalled ones but the newest few."""
        taken = {each: _taken_bytes(each) for each in _not_writable(connections)}
        before = {each: self._full[each] for each in self._full if each in taken}
        self._full = before | taken
        stalled = [each for each in before if taken[each] - before[each] < LEAST_TAKEN_BYTES]
        return stalled[: -self._most]


def _not_writable(connections: Iterable[socket.socket]) -> Iterable[socket.socket]:
    by_descriptor = {each.fileno(): each for each in connections if each.fileno() >= 0}
    poll = select.poll()
    for descriptor in by_descriptor:
        poll.register(descriptor, select.POLLOUT)
    for descriptor, _ in poll.poll(0):
        del by_descriptor[descriptor]
    return by_descriptor.values()


def _taken_bytes(connection: socket.socket) -> int:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BYTES_ACKED.size)
    return int(_BYTES_ACKED.unpack(info)[0])
