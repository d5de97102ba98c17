"""A listening port that strangers cannot use up. Every TCP port of a node is one of these.

A caller is a *stranger* from when it is accepted, through any TLS handshake, until its server has
seen a token and admits it as a *client*. The two are bounded apart, so strangers never take a
client's place. A stranger is dropped after `AUTHENTICATE_WITHIN_S`, or sooner to make room: then it
is the oldest of the host that has the most, so a flood from one host drops only its own.
Accepting never waits for a stranger, or the kernel's queue would fill in front of the clients.
"""

import asyncio
import contextlib
import logging
import resource
import select
import socket
import ssl
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Coroutine, Iterator
from typing import Self

from graphtide.metadata.worker_totals import Connections, Port
from graphtide.node.stalled_clients import StalledClients
from graphtide.system.connecting import family_of
from graphtide.system.tls import as_server

MAX_CLIENTS = 4096  # or half of the descriptors that the process may have
MAX_STRANGERS = 1024  # or a sixteenth of them, since each may take two and a worker has three ports
AUTHENTICATE_WITHIN_S = 5.0
BACKLOG = 4096
# Clients that have stopped reading, at the ports whose answers are far larger than their requests.
MAX_STALLED = {"http": 32, "relay": 8}

_WANTED_DESCRIPTORS = 1 << 16
_SWEEP_S = 0.5
_TURN = 64, 64  # the most callers that are attended to, and that are accepted
_TURN_IN_A_FLOOD = 4, 256
_TURN_WITH_THREADS = 1, 256  # starting a thread waits for the scheduler


logger = logging.getLogger(__name__)


CONNECTIONS: defaultdict[Port, Connections] = defaultdict(Connections)  # of this process
_lock = threading.Lock()


class Caller:
    """An accepted connection. Whoever is given it closes `socket`, and calls `release`."""

    def __init__(self, listener: "Listener", connection: socket.socket, host: str) -> None:
        self.socket = connection
        self.host = host
        self.deadline_s = time.monotonic() + AUTHENTICATE_WITHIN_S
        self._listener = listener

    @property
    def log_level(self) -> int:
        """For its failures. A stranger must not be able to flood the log."""
        return logging.WARNING if self in self._listener._clients else logging.DEBUG

    def admit(self) -> bool:
        """It has shown a token. False if there are too many clients, or it was dropped already."""
        return self._listener._admit(self)

    def release(self) -> None:
        """Stop counting it."""
        self._listener._release(self)

    async def attach(self, protocol: asyncio.Protocol, tls: ssl.SSLContext | None) -> None:
        """Give the socket to a protocol, which releases the caller when the connection is lost."""
        loop = asyncio.get_running_loop()
        try:
            await loop.connect_accepted_socket(lambda: protocol, self.socket, ssl=tls)
        except OSError as error:
            logger.debug("no handshake with %s: %r", self.host, error)
            self.socket.close()
            self.release()


class Listener:
    """Use either `start`, on an event loop, or `serve_in_threads`."""

    def __init__(self, port: Port, listening: socket.socket) -> None:
        self.greeting = b""  # sent to each caller at once, for a protocol whose callers may wait
        raise_descriptor_limit()
        self.address = listening.getsockname()
        listening.setblocking(False)
        if listening.family != socket.AF_UNIX:  # accepted sockets inherit these
            listening.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            # Or a client whose machine vanished would keep its place for ever.
            listening.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        self._socket = listening
        self._is_closed = False
        self._flooded_until_s = 0.0
        self._events = select.epoll()  # of the listening socket, and of the silent strangers
        self._events.register(listening, select.EPOLLIN)
        self._silent: dict[int, Caller] = {}  # by descriptor
        self._counts = CONNECTIONS[port]
        self._stalls = StalledClients(MAX_STALLED[port]) if port in MAX_STALLED else None
        self._clients: set[Caller] = set()
        # Oldest first, each with its socket, or once it has spoken a duplicate. Shutting that down
        # ends the connection, whether a thread, a TLS handshake or a transport has the original.
        self._strangers: dict[Caller, socket.socket] = {}
        self._strangers_by_host: Counter[str] = Counter()
        self._tasks: set[asyncio.Task[None]] = set()
        self._sweep: asyncio.TimerHandle | None = None

    @classmethod
    def at(cls, port: Port, host: str, number: int) -> Self:
        """Listen for TCP. Raises `OSError`."""
        family = family_of(host)
        return cls(port, socket.create_server((host, number), family=family, backlog=BACKLOG))

    def start(self, attend: Callable[[Caller], Coroutine[None, None, None]]) -> None:
        """Run `attend` in a task for each caller, until `close`."""
        loop = asyncio.get_running_loop()

        def take_turn() -> None:
            turn = _TURN_IN_A_FLOOD if time.monotonic() < self._flooded_until_s else _TURN
            try:
                for caller in self._poll(0, *turn):
                    self._tasks.add(task := loop.create_task(attend(caller)))
                    task.add_done_callback(self._end_task)
            except OSError as error:
                logger.warning("cannot accept at %s for now: %s", self.address, error)
                loop.remove_reader(self._events.fileno())

        def sweep() -> None:
            self._sweep = loop.call_later(_SWEEP_S, sweep)
            self._drop_overdue()
            self._drop_stalled()
            loop.add_reader(self._events.fileno(), take_turn)

        sweep()

    def serve_in_threads(self, token: str, attend: Callable[[socket.socket, Caller], None]) -> None:
        """Run `attend` in a thread for each caller, after any TLS handshake, until `close`.

        Returns once those threads have ended.
        """
        threads: set[threading.Thread] = set()

        def run(caller: Caller) -> None:
            try:
                with caller.socket, as_server(caller.socket, token) as secured:
                    attend(secured, caller)
            except OSError as error:
                logger.log(caller.log_level, "dropped a connection: %s", error)
            finally:
                caller.release()
                threads.remove(threading.current_thread())

        def start_thread(caller: Caller) -> None:
            threads.add(thread := threading.Thread(target=run, args=(caller,), daemon=True))
            try:
                thread.start()
            except RuntimeError as error:  # the process may have no more threads
                threads.remove(thread)
                caller.socket.close()
                caller.release()
                raise OSError(str(error)) from error

        while not self._is_closed:
            self._drop_overdue()
            try:
                for caller in self._poll(_SWEEP_S, *_TURN_WITH_THREADS):
                    start_thread(caller)
            except OSError as error:
                if not self._is_closed:
                    logger.warning("cannot accept at %s for now: %s", self.address, error)
                    time.sleep(_SWEEP_S)
        self._clean_up()
        for thread in threads.copy():
            thread.join()

    def close(self) -> None:
        """Stop listening, and drop the strangers. The clients are their server's to hang up on."""
        self._is_closed = True
        with contextlib.suppress(OSError):  # it may be closed already
            self._socket.shutdown(socket.SHUT_RDWR)  # which wakes `serve_in_threads`
        if self._sweep is not None:
            self._sweep.cancel()
            self._sweep = None
            asyncio.get_running_loop().remove_reader(self._events.fileno())
            self._clean_up()

    def _clean_up(self) -> None:
        with _lock:
            for caller in list(self._strangers):
                self._drop(caller)
        self._events.close()
        self._socket.close()

    def _poll(self, timeout_s: float, attended: int, accepted: int) -> Iterator[Caller]:
        """The callers that have just sent their first bytes. Raises `OSError` if it cannot accept.

        Until a caller speaks it costs only a descriptor.
        Attending to one costs far more than accepting one. So in a flood few are attended to in a
        turn, those of quiet hosts first, and accepting keeps up.
        """
        ready = [descriptor for descriptor, _ in self._events.poll(timeout_s, MAX_STRANGERS + 1)]
        callers = [self._silent[each] for each in ready if each in self._silent]
        callers.sort(key=lambda each: (self._strangers_by_host[each.host], each.deadline_s))
        yield from filter(self._has_spoken, callers[:attended])
        if self._socket.fileno() in ready:
            with contextlib.suppress(BlockingIOError):
                for _ in range(accepted):
                    self._accept()

    def _accept(self) -> None:
        connection, peer = self._socket.accept()
        caller = Caller(self, connection, peer[0] if isinstance(peer, tuple) else "")
        if self.greeting:
            with contextlib.suppress(OSError):  # it has hung up, which the next poll finds
                connection.send(self.greeting, socket.MSG_DONTWAIT)
        self._events.register(connection, select.EPOLLIN)
        self._silent[connection.fileno()] = caller
        with _lock:
            self._strangers[caller] = connection
            self._strangers_by_host[caller.host] += 1
            self._counts.strangers += 1
            while len(self._strangers) > min(MAX_STRANGERS, descriptor_limit() // 16):
                self._flooded_until_s = time.monotonic() + _SWEEP_S
                hosts = self._strangers_by_host
                most = max(hosts.values())
                self._drop(next(each for each in self._strangers if hosts[each.host] == most))

    def _has_spoken(self, caller: Caller) -> bool:
        """Get a readable connection ready to be handed over, or close it if it has only hung up."""
        try:
            has_spoken = bool(caller.socket.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT))
        except OSError:
            has_spoken = False
        with _lock:
            if has_spoken:
                self._strangers[caller] = caller.socket.dup()
                self._end_silence(caller)
            else:
                self._end_silence(caller)
                self._forget_stranger(caller).close()
        return has_spoken

    def _end_silence(self, caller: Caller) -> None:
        if self._silent.get(descriptor := caller.socket.fileno()) is caller:
            del self._silent[descriptor]
            self._events.unregister(descriptor)

    def _admit(self, caller: Caller) -> bool:
        with _lock:
            if caller in self._strangers:
                if len(self._clients) >= min(MAX_CLIENTS, descriptor_limit() // 2):
                    self._counts.refused_clients += 1
                    return False
                self._forget_stranger(caller).close()
                self._clients.add(caller)
                self._counts.clients += 1
            return caller in self._clients

    def _release(self, caller: Caller) -> None:
        with _lock:
            if caller in self._strangers:
                self._forget_stranger(caller).close()
            elif caller in self._clients:
                self._clients.remove(caller)
                self._counts.clients -= 1

    def _drop_overdue(self) -> None:
        now_s = time.monotonic()
        with _lock:
            while (oldest := next(iter(self._strangers), None)) and oldest.deadline_s <= now_s:
                self._drop(oldest)

    def _drop_stalled(self) -> None:
        """Their transports then fail, let go of what is unsent, and release them."""
        if self._stalls:
            for connection in self._stalls.surplus(each.socket for each in self._clients):
                with contextlib.suppress(OSError):  # its peer has reset it
                    connection.shutdown(socket.SHUT_RDWR)

    def _drop(self, caller: Caller) -> None:
        self._counts.dropped_strangers += 1
        self._end_silence(caller)
        with self._forget_stranger(caller) as connection, contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)  # which fails if its peer has reset it

    def _forget_stranger(self, caller: Caller) -> socket.socket:
        self._counts.strangers -= 1
        self._strangers_by_host[caller.host] -= 1
        if not self._strangers_by_host[caller.host]:
            del self._strangers_by_host[caller.host]
        return self._strangers.pop(caller)

    def _end_task(self, task: asyncio.Task[None]) -> None:
        """A failure goes to the loop's exception handler, as a callback's would."""
        self._tasks.remove(task)
        if not task.cancelled():
            task.result()


def descriptor_limit() -> int:
    """How many this process may have. Making a listener raises it."""
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def raise_descriptor_limit() -> None:
    """The usual soft limit of 1,024 is for programs that use `select`, which none of ours does."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, min(hard, _WANTED_DESCRIPTORS)), hard))
