"""A forwarder in this process, in front of a server that echoes."""

import asyncio
import contextlib
import math
import os

import psutil
import pytest

from graphtide.log.server import ForwardedPort
from graphtide.node.listener import Listener
from graphtide.node.logserver.forwarder import Forwarder
from graphtide.system import tls
from graphtide.system.certificates import host_identity, new_admin_token

HOST = "127.0.0.1"
LOGIN = b'CONNECT {"pass":"secret"}\r\n'

with_and_without_tls = pytest.mark.parametrize("has_tls", [False, True], ids=["plain", "TLS"])


@contextlib.asynccontextmanager
async def forwarded(has_tls, serve, max_joined=math.inf):
    """Yields a way to call, and afterwards waits until every connection has been closed."""
    token = new_admin_token(is_encrypted=True)
    accepting, dialling = (tls.server_context(token), tls.client_context(token))
    identity = host_identity(token, HOST) * has_tls
    server = await asyncio.start_server(serve, HOST, 0, ssl=accepting if has_tls else None)
    port = ForwardedPort(server.sockets[0].getsockname(), "secret", max_joined, token, identity)
    listener, callers = Listener.at("log", HOST, 0), []
    listener.start(Forwarder(port).attend)
    descriptors = psutil.Process().num_fds()

    async def call(words=LOGIN):
        opened = await asyncio.open_connection(*listener.address, ssl=dialling if has_tls else None)
        callers.append(opened[1])
        opened[1].write(words)
        return opened

    async with asyncio.timeout(60):
        yield call
        for each in callers:
            each.transport.abort()
        while psutil.Process().num_fds() > descriptors:  # noqa: ASYNC110
            await asyncio.sleep(0.01)
    listener.close()
    server.close()


async def echo(reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while piece := await reader.read(1 << 16):
            writer.write(piece)
            await writer.drain()


@with_and_without_tls
def test_every_byte_arrives_in_order_and_a_caller_that_does_not_read_holds_up_no_other(has_tls):
    async def run():
        async with forwarded(has_tls, echo) as call:
            bulk = LOGIN + os.urandom(48 << 20)  # more than all the buffers on its way hold
            late, late_writer = await call(bulk)
            others = [await call() for _ in range(20)]
            for size in 1, 16384, 16385, 65536, 1_000_000:
                for reader, writer in others:
                    writer.write(sent := os.urandom(size))
                    wanted = LOGIN * (size == 1) + sent
                    assert await reader.readexactly(len(wanted)) == wanted
            assert late_writer.transport.get_write_buffer_size() or has_tls
            assert await late.readexactly(len(bulk)) == bulk

    asyncio.run(run())


@with_and_without_tls
def test_a_servers_last_words_arrive_and_its_callers_place_is_free_again(has_tls):
    async def dismiss(reader, writer):
        await reader.readline()
        writer.write(b"-ERR 'go away'\r\n")
        writer.close()

    async def run():
        async with forwarded(has_tls, dismiss, max_joined=1) as call:
            for _ in range(30):
                reader, _ = await call()
                assert await reader.read() == b"-ERR 'go away'\r\n"

    asyncio.run(run())


@with_and_without_tls
@pytest.mark.parametrize(
    ("words", "reason"),
    [
        (b'CONNECT {"pass":"wrong"}\r\n' + LOGIN, b"Authorization Violation"),
        (b"PING\r\n", b"Authorization Violation"),
        (LOGIN[:-2] + b" " * 4080 + b"\r\n", b"Maximum Control Line Exceeded"),
    ],
    ids=["wrong", "none", "long"],
)
def test_a_caller_without_the_secret_never_reaches_the_server(has_tls, words, reason):
    reached = []

    async def run():
        async with forwarded(has_tls, lambda *_: reached.append(True)) as call:
            reader, _ = await call(words)
            assert await reader.readline() == b"-ERR '%s'\r\n" % reason

    asyncio.run(run())
    assert not reached
