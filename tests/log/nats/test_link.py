"""A link to something that only pretends to be a NATS server."""

import asyncio
import socket

import pytest

from graphtide.log import connection
from graphtide.log.nats.client.link import HANDSHAKE_S, MAX_UNSENT_BYTES, Link
from graphtide.system.certificates import new_admin_token
from tests.client.fakes import on_loop


@on_loop
async def test_a_link_ends_before_it_holds_too_much_for_a_server_that_does_not_read():
    with socket.create_server(("127.0.0.1", 0)) as paused:
        loop = asyncio.get_running_loop()
        _, link = await loop.create_connection(lambda: Link("a", "b"), *paused.getsockname())
        for expected in (False, True):
            link.publish("subject", bytes(MAX_UNSENT_BYTES * 3 // 4))
            await asyncio.sleep(0.05)
            assert link.closed.is_set() == expected


@pytest.mark.slow
@on_loop
async def test_a_caller_comes_to_outwait_a_server_that_is_always_late():
    async def answer_late(reader, writer):
        await asyncio.sleep(HANDSHAKE_S + 0.5)
        writer.write(b"PONG\r\n")
        await reader.read()
        writer.close()

    server = await asyncio.start_server(answer_late, "127.0.0.1", 0)
    url = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
    log = connection.Log([url], new_admin_token(is_encrypted=False))
    await asyncio.wait_for(log.opened(), 45)
    assert await log._first_contact is None
    await log.close()
    server.close()
