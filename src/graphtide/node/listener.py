"""A listening port that strangers cannot use up. Every TCP port of a node is one of these.

A caller is a *stranger* from when it is accepted, through any TLS handshake, until its server has
seen a token and admits it as a *client*. The two are bounded apart, so strangers never take a
client's place. A stranger is dropped after `AUTHENTICATE_WITHIN_S`, or sooner to make room: then it
is the oldest of the host that has the most, so a flood from one host drops only its own.
Accepting never waits for a stranger, or the kernel's queue would fill in front of the clients.
"""

import asyncio
import contextlib
import errno
import logging
import resource
import socket
import ssl
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Literal, Self

from graphtide.protocol.tls import as_server

MAX_CLIENTS = 4096  # or half of the descriptors that the process may have
MAX_STRANGERS = 1024  # or a sixteenth of them, since each takes two and a worker has three ports
AUTHENTICATE_WITHIN_S = 5.0
BACKLOG = 4096

_WANTED_DESCRIPTORS = 1 << 16
_SWEEP_S = 0.5
_ACCEPTS_IN_A_TURN = 16

Port = Literal["http", "reads", "relay", "exchange", "store", "loader"]

logger = logging.getLogger(__name__)


@dataclass
class Connections:
    """Those of one port of one process."""

    clients: int = 0
    strangers: int = 0
    dropped_strangers: int = 0  # since the process started
    refused_clients: int = 0  # likewise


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
        _raise_descriptor_limit()
        self.address = listening.getsockname()
        self._socket = listening
        self._counts = CONNECTIONS[port]
        self._clients: set[Caller] = set()
        # Oldest first, each with a duplicate of its socket. Shutting that down ends the connection,
        # whether a thread, a TLS handshake or a transport has the original by then.
        self._strangers: dict[Caller, socket.socket] = {}
        self._strangers_by_host: Counter[str] = Counter()
        self._tasks: set[asyncio.Task[None]] = set()
        self._sweep: asyncio.TimerHandle | None = None

    @classmethod
    def at(cls, port: Port, host: str, number: int) -> Self:
        """Listen for TCP. Raises `OSError`."""
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        return cls(port, socket.create_server((host, number), family=family, backlog=BACKLOG))

    def start(self, attend: Callable[[Caller], Coroutine[None, None, None]]) -> None:
        """Run `attend` in a task for each caller, until `close`."""
        loop = asyncio.get_running_loop()
        self._socket.setblocking(False)

        def accept_some() -> None:
            try:
                for _ in range(_ACCEPTS_IN_A_TURN):
                    self._tasks.add(task := loop.create_task(attend(self._accept())))
                    task.add_done_callback(self._end_task)
            except BlockingIOError:
                return
            except OSError as error:
                logger.warning("cannot accept at %s for now: %s", self.address, error)
                loop.remove_reader(self._socket.fileno())

        def sweep() -> None:
            self._sweep = loop.call_later(_SWEEP_S, sweep)
            self._drop_overdue()
            loop.add_reader(self._socket.fileno(), accept_some)

        sweep()

    def serve_in_threads(self, token: str, attend: Callable[[socket.socket, Caller], None]) -> None:
        """Run `attend` in a thread for each caller, after any TLS handshake, until `close`.

        Returns once those threads have ended.
        """
        self._socket.settimeout(_SWEEP_S)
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

        while True:
            self._drop_overdue()
            try:
                start_thread(self._accept())
            except TimeoutError:
                continue
            except OSError as error:
                if error.errno in (errno.EINVAL, errno.EBADF):  # closed
                    self._drop_strangers()
                    break
                logger.warning("cannot accept at %s for now: %s", self.address, error)
                time.sleep(_SWEEP_S)
        for thread in threads.copy():
            thread.join()

    def close(self) -> None:
        """Stop listening, and drop the strangers. The clients are their server's to hang up on."""
        if self._socket.fileno() < 0:
            return
        if self._sweep is not None:
            self._sweep.cancel()
            asyncio.get_running_loop().remove_reader(self._socket.fileno())
        _shut_down(self._socket)  # which wakes a thread that is accepting
        self._drop_strangers()

    def _accept(self) -> Caller:
        connection, peer = self._socket.accept()
        try:
            if connection.family != socket.AF_UNIX:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                # Or a client whose machine vanished would keep its place for ever.
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            duplicate = connection.dup()
        except OSError:
            connection.close()
            raise
        caller = Caller(self, connection, peer[0] if isinstance(peer, tuple) else "")
        with _lock:
            self._strangers[caller] = duplicate
            self._strangers_by_host[caller.host] += 1
            self._counts.strangers += 1
            while len(self._strangers) > min(MAX_STRANGERS, _descriptor_limit() // 16):
                hosts = self._strangers_by_host
                most = max(hosts.values())
                self._drop(next(each for each in self._strangers if hosts[each.host] == most))
        return caller

    def _admit(self, caller: Caller) -> bool:
        with _lock:
            if caller in self._strangers:
                if len(self._clients) >= min(MAX_CLIENTS, _descriptor_limit() // 2):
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

    def _drop_strangers(self) -> None:
        with _lock:
            for caller in list(self._strangers):
                self._drop(caller)

    def _drop(self, caller: Caller) -> None:
        self._counts.dropped_strangers += 1
        _shut_down(self._forget_stranger(caller))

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


def _shut_down(connection: socket.socket) -> None:
    with connection, contextlib.suppress(OSError):  # its peer may have reset it
        connection.shutdown(socket.SHUT_RDWR)


def _descriptor_limit() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def _raise_descriptor_limit() -> None:
    """The usual soft limit of 1,024 is for programs that use `select`, which none of ours does."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, min(hard, _WANTED_DESCRIPTORS)), hard))
