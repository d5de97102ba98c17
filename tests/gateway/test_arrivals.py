"""A request is never dated later than it reached the machine, however long it lay unread."""

import asyncio
import socket
import ssl
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext
from tempfile import NamedTemporaryFile

import pytest
import uvloop

from graphtide.gateway.arrivals import DOUBT_S
from graphtide.gateway.channel import nearby
from graphtide.gateway.config import Certificate, GatewayConfig
from graphtide.gateway.positions import SharedPositions
from graphtide.gateway.process import Process
from graphtide.gateway.read_room import Budgets
from graphtide.gateway.requests import Deadline
from graphtide.system.certificates import host_identity, new_admin_token
from tests.client.fakes import until
from tests.gateway.test_connection import TOKEN, request

LATE_S = 3 * DOUBT_S
WRITE = request("POST /v1/write?timeout=0.001", body=b"{}")
SLOW_READ = request(f"GET /v1/vertices/1?timeout={4 * LATE_S}")
LARGE_READ = request("POST /v1/read?timeout=0.001", body=b'{"ids": [1]}'.ljust(300_000))
TLS = pytest.mark.parametrize("has_tls", [False, True], ids=["plain", "TLS"])


def now_s() -> float:
    return asyncio.get_running_loop().time()


@pytest.fixture
def dates_s(monkeypatch: pytest.MonkeyPatch) -> list[float]:
    """Those that the gateway has given to writes."""
    found, make = [], Deadline.of

    def note(asked, timeout_s):
        deadline = make(asked, timeout_s)
        found.extend([deadline.arrived_s] * (asked.url.path == "/v1/write"))
        return deadline

    monkeypatch.setattr(Deadline, "of", note)
    return found


@asynccontextmanager
async def gateway(has_tls: bool = False) -> AsyncIterator[tuple[Process, socket.socket]]:
    """One that has no cluster, and a listener for it."""
    with NamedTemporaryFile(buffering=0) as identity:
        identity.write(host_identity(new_admin_token(True), "127.0.0.1"))
        files = Certificate(identity.name, identity.name) if has_tls else None
        config = GatewayConfig(
            node="a", log_urls=[], token=TOKEN, host="", port=0, certificate=files
        )
        front = nearby(Budgets().offers | {"admit": lambda _: nullcontext(True)})
        process = Process(config, front, SharedPositions(1))
    ticking = asyncio.create_task(process._arrivals.run())
    with socket.create_server(("127.0.0.1", 0)) as listener:
        async with asyncio.timeout(60):
            yield process, listener
    ticking.cancel()


@asynccontextmanager
async def caller(has_tls: bool) -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    secured = {"ssl": context, "server_hostname": ""} if has_tls else {}
    async with gateway(has_tls) as (process, listener):
        near = socket.create_connection(listener.getsockname())
        serving = asyncio.create_task(process.serve(0, listener.accept()[0]))
        reader, writer = await asyncio.open_connection(sock=near, **secured)
        yield reader, writer
        writer.transport.abort()
        await serving


@pytest.mark.slow
@TLS
def test_a_write_behind_waiting_reads_is_dated_by_its_arrival(has_tls, dates_s) -> None:
    async def main() -> None:
        async with caller(has_tls) as (_, writer):
            for _ in range(2):
                writer.write(SLOW_READ)
                await asyncio.sleep(LATE_S)
            writer.write(WRITE)
            await asyncio.sleep(0.01)
            arrived_s = now_s()
            await until(lambda: dates_s)
        assert dates_s[0] <= arrived_s

    uvloop.run(main())


def test_a_write_on_an_unaccepted_connection_is_not_dated_by_what_followed_it(dates_s) -> None:
    async def main() -> None:
        async with gateway() as (process, listener):
            with socket.create_connection(listener.getsockname()) as near:
                near.sendall(WRITE)
                arrived_s = now_s()
                await asyncio.sleep(LATE_S)
                near.sendall(WRITE)
                serving = asyncio.create_task(process.serve(0, listener.accept()[0]))
                await until(lambda: len(dates_s) == 2)
            await serving
        assert dates_s[0] <= arrived_s

    uvloop.run(main())


@pytest.mark.slow
@TLS
def test_a_write_after_an_answer_is_not_dated_by_the_wait_before_that(has_tls, dates_s) -> None:
    async def main() -> None:
        async with caller(has_tls) as (reader, writer):
            began_s = now_s()
            writer.write(SLOW_READ + LARGE_READ)
            for _ in range(2):
                await reader.readuntil(b'"Unavailable"')
            writer.write(WRITE)
            await until(lambda: dates_s)
        assert dates_s[0] > began_s + DOUBT_S

    uvloop.run(main())
