"""What callers may do with HTTP/1.1, against a gateway in this process that has no cluster."""

import asyncio
import re
import socket
import time
import tracemalloc
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext, suppress

import pytest
import uvicorn
import uvloop

from graphtide.gateway.channel import nearby
from graphtide.gateway.config import GatewayConfig
from graphtide.gateway.connection import MAX_HEAD_BYTES, MAX_HEADERS
from graphtide.gateway.positions import SharedPositions
from graphtide.gateway.process import Process
from graphtide.gateway.read_room import Budgets
from graphtide.protocol.tokens import Role, narrow
from graphtide.system.certificates import new_admin_token
from tests.client.fakes import until

TOKEN = new_admin_token(False)
BAD_BODY = b'{"named": 1}'  # whose refusal shows that it was read
CHUNKED = "Transfer-Encoding: chunked"


def request(line: str, *headers: str, body: bytes = b"", token: str = TOKEN) -> bytes:
    headers += ("Host: a", f"Authorization: Bearer {token}", "Content-Type: application/json")
    headers += () if CHUNKED in headers else (f"Content-Length: {len(body)}",)
    return "\r\n".join([f"{line} HTTP/1.1", *headers, "", ""]).encode() + body


@asynccontextmanager
async def connected() -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
    config = GatewayConfig(node="a", log_urls=[], token=TOKEN, host="", port=0)
    front = nearby(Budgets().offers | {"admit": lambda _: nullcontext(True)})
    with socket.create_server(("127.0.0.1", 0)) as listener:
        reader, writer = await asyncio.open_connection(*listener.getsockname())
        process = Process(config, front, SharedPositions(1))
        serving = asyncio.create_task(process.serve(0, listener.accept()[0]))
    async with asyncio.timeout(60):
        yield reader, writer
        writer.transport.abort()
        await serving


def answers(sent: bytes) -> bytes:
    async def main() -> bytes:
        received = b""
        async with connected() as (reader, writer):
            writer.write(sent + request("GET /last", "Connection: close"))
            with suppress(ConnectionError):
                while more := await reader.read(1 << 20):
                    received += more
        return received

    return uvloop.run(main())


def statuses(sent: bytes) -> list[int]:
    """The last is 404, if the connection was still in use after all that was sent."""
    return list(map(int, re.findall(rb"HTTP/1.1 (\d+)", answers(sent))))


def test_pipelined_requests_are_answered_in_order_each_by_its_own_token() -> None:
    tokens = TOKEN, "admin-0", narrow(TOKEN, Role.READ), ""
    body = BAD_BODY.ljust(3000)
    sent = b"".join(request("POST /v1/features", body=body, token=each) for each in tokens)
    assert statuses(100 * sent) == 100 * [400, 401, 403, 401] + [404]


@pytest.mark.parametrize("is_chunked", [False, True])
def test_an_offer_of_http_2_is_ignored_and_its_body_is_not(is_chunked: bool) -> None:
    offer = ["Connection: Upgrade, HTTP2-Settings", "Upgrade: h2c", *[CHUNKED] * is_chunked]
    body = b"%x\r\n%b\r\n0\r\n\r\n" % (len(BAD_BODY), BAD_BODY) if is_chunked else BAD_BODY
    assert answers(2 * request("POST /v1/read", *offer, body=body)).count(b"`named`") == 2


def test_garbage_is_not_answered_in_place_of_the_request_before_it() -> None:
    assert statuses(request("GET /v1/log") + b"\0garbage\r\n") == [200]
    assert statuses(b"\0garbage\r\n") == statuses(request("CONNECT a:1")) == [400]


def test_heads_and_trailers_are_bounded() -> None:
    def with_trailer(size_bytes: int) -> list[int]:
        body = b"1\r\n{\r\n0\r\nA: %b\r\n\r\n" % (b"a" * size_bytes)
        return statuses(request("POST /v1/read", CHUNKED, body=body))

    assert statuses(request("HEAD /v1/log", "Cookie: " + "a" * 60_000)) == [200, 404]
    assert statuses(request("GET /v1/log", "A: " + "a" * (MAX_HEAD_BYTES + 5000))) == [400]
    assert statuses(request("GET /v1/log", *["A:"] * 2 * MAX_HEADERS)) == [400]
    assert with_trailer(10) == [400, 404] and with_trailer(MAX_HEAD_BYTES + 5000) == [400]


def test_requests_behind_one_that_waits_take_little_memory() -> None:
    async def main() -> int:
        flood = request("GET /v1/vertices/1?timeout=0.3")
        flood += b"GET / HTTP/1.1\r\nHost: a\r\n\r\n" * 5000
        async with connected() as (reader, writer):
            tracemalloc.start()
            try:
                writer.write(flood)
                await reader.readuntil(b"Unavailable")
                return tracemalloc.get_traced_memory()[1]
            finally:
                tracemalloc.stop()

    assert uvloop.run(main()) < 2 << 20


def test_a_request_with_another_behind_it_ends_when_the_caller_hangs_up() -> None:
    async def main() -> None:
        async with connected() as (_, writer):
            writer.write(2 * request("GET /v1/vertices/1?timeout=300"))
            await until(lambda: len(asyncio.all_tasks()) > 2)
        await until(lambda: len(asyncio.all_tasks()) == 1)

    uvloop.run(main())


def test_garbage_is_refused_in_json_like_any_other_failure() -> None:
    head, body = answers(b"\0garbage\r\n").split(b"\r\n\r\n")
    assert b"content-type: application/json" in head
    assert body == b'{"error":"InvalidInput","message":"Invalid HTTP request received."}'


@pytest.mark.slow
def test_a_request_that_came_during_a_pause_is_answered_and_an_idle_connection_ends() -> None:
    async def main() -> bytes:
        async with connected() as (reader, writer):

            def pause() -> None:
                with socket.socket(fileno=socket.dup(own_end.fileno())) as caller:
                    caller.sendall(request("HEAD /v1/log"))
                time.sleep(uvicorn.Config("").timeout_keep_alive + 0.1)

            own_end = writer.get_extra_info("socket")
            writer.write(request("HEAD /v1/log"))
            await reader.readuntil(b"\r\n\r\n")
            # As after a signal, the loop wakes from its poll, and turns to its timers next.
            loop, (ready, other) = asyncio.get_running_loop(), socket.socketpair()
            with ready, other:
                loop.add_writer(ready, lambda: (loop.remove_writer(ready), pause()))
                return await reader.read()

    assert uvloop.run(main()).startswith(b"HTTP/1.1 200")
