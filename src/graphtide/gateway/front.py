"""What a gateway has only one of, however many processes serve its requests.

The *front* is in the first process. It listens, and gives each connection to the process that has
the fewest. It keeps the bounds on connections and on memory, and it alone asks how the cluster is.
A small request on a connection that has shown its token needs nothing of it.
"""

import asyncio
import itertools
import socket
import time
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, field

from graphtide.gateway.channel import Hold, Offers, answering, ask
from graphtide.gateway.monitor import Monitor
from graphtide.gateway.read_room import Budgets
from graphtide.gateway.watching import Watching
from graphtide.node.listener import Caller

LATE_S = 0.1  # a process that has not taken a connection by then is given no more until it has

Serve = Callable[[int, socket.socket], Awaitable[None]]  # a connection, until it is lost


@dataclass
class Fork:
    """One of the other processes."""

    hold: Hold
    handover: socket.socket  # for the descriptors of connections
    connections: int = 0
    untaken_s: dict[int, float] = field(default_factory=dict)  # when each was sent, oldest first

    @property
    def is_late(self) -> bool:
        now_s = time.monotonic()
        return now_s - next(iter(self.untaken_s.values()), now_s) > LATE_S

    def send(self, connection: socket.socket) -> bool:
        """False if the kernel takes no more descriptors for now. Otherwise `attend` must follow."""
        try:
            socket.send_fds(self.handover, [b"."], [connection.fileno()])
        except OSError:
            return False
        return True

    async def attend(self, number: int) -> None:
        """Have it serve the connection that was just sent, until that is lost."""
        self.connections += 1
        self.untaken_s[number] = time.monotonic()
        async with self.hold("connection", number):
            del self.untaken_s[number]
            await ask(self.hold, "loss", number)
        self.connections -= 1


class Front:
    def __init__(self, monitor: Monitor, forks: Iterable[Fork], own: Hold) -> None:
        """`own` reaches what the first process offers as a server, as each fork does."""
        self._forks = list(forks)
        self._own_connections = 0
        self._callers: dict[int, Caller] = {}
        self._numbers = itertools.count()
        self.offers: Offers = {
            "admit": answering(self._admit),
            **Budgets().offers,
            **Watching(monitor, [own, *(each.hold for each in self._forks)]).offers,
        }

    async def attend(self, serve_here: Serve, caller: Caller) -> None:
        """The front keeps a descriptor too, by which its listener can drop the connection."""
        self._callers[number := next(self._numbers)] = caller
        fewer = [each for each in self._forks if each.connections < self._own_connections]
        prompt = (each for each in fewer if not each.is_late)
        fork = min(prompt, key=lambda each: each.connections, default=None)
        if fork and fork.send(caller.socket):
            with caller.socket:
                await fork.attend(number)
        else:
            self._own_connections += 1
            await serve_here(number, caller.socket)
            self._own_connections -= 1
        self._callers.pop(number).release()

    async def stop_forks(self) -> None:
        """Return once they have ended their requests."""
        await asyncio.gather(*(ask(each.hold, "stop") for each in self._forks))

    async def _admit(self, number: int) -> bool:
        return number in self._callers and self._callers[number].admit()
