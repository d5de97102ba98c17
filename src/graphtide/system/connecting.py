"""Connecting without the event loop's pool of threads.

Python closes all such pools when the main thread returns, and other threads may still have clients.
"""

import asyncio
import ipaddress
import socket
import ssl
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from functools import partial
from typing import TypeVar

from graphtide.protocol.access import Address

T = TypeVar("T")


def on_a_thread(call: Callable[[], T]) -> asyncio.Future[T]:
    """Nor does the loop wait for this one as it closes."""
    answer: Future[T] = Future()

    def run() -> None:
        try:
            answer.set_result(call())
        except Exception as error:  # noqa: BLE001 - whoever still waits raises it
            answer.set_exception(error)

    answer.set_running_or_notify_cancel()
    try:
        threading.Thread(target=run, name="graphtide-connecting", daemon=True).start()
    except RuntimeError:  # the first releases of Python 3.12 start no thread then either
        run()
    return asyncio.wrap_future(answer)


def family_of(host: str) -> socket.AddressFamily:
    """IPv6 only for a host that has no IPv4 address. It looks a name up. Raises `OSError`."""
    families = {each[0] for each in socket.getaddrinfo(host or None, 0, type=socket.SOCK_STREAM)}
    return socket.AF_INET if socket.AF_INET in families else socket.AF_INET6


async def open_socket(address: Address) -> socket.socket:
    """A TCP connection that does not block. Raises `OSError`."""
    host, _ = address
    try:
        family = socket.AF_INET if ipaddress.ip_address(host).version == 4 else socket.AF_INET6
    except ValueError:  # a name
        family = await on_a_thread(partial(family_of, host))
    with ExitStack() as on_failure:
        connection = on_failure.enter_context(socket.socket(family))
        connection.setblocking(False)
        await asyncio.get_running_loop().sock_connect(connection, address)
        on_failure.pop_all()
    return connection


async def open_tcp(
    protocol: Callable[[], asyncio.BaseProtocol], address: Address, context: ssl.SSLContext | None
) -> asyncio.Transport:
    """Raises `OSError`."""
    loop, (host, port) = asyncio.get_running_loop(), address
    try:
        return (await loop.create_connection(protocol, host, port, ssl=context))[0]
    except RuntimeError:  # it wanted its pool, to look the name up
        found = await on_a_thread(partial(socket.getaddrinfo, host, port, type=socket.SOCK_STREAM))
        *others, last = (str(each[4][0]) for each in found)
        name = host if context else None
        connect = partial(loop.create_connection, protocol, ssl=context, server_hostname=name)
        for other in others:
            with suppress(OSError):
                return (await connect(other, port))[0]
        return (await connect(last, port))[0]
