"""A connection to the log may be closed at any moment."""

import asyncio
import socket

from graphtide.log.connection import Log
from tests.client.fakes import on_loop


@on_loop
async def test_closing_at_every_step_of_connecting_raises_nothing_on_the_loop():
    with socket.create_server(("127.0.0.1", 0)) as server:
        for steps in range(20):
            log = Log([f"nats://127.0.0.1:{server.getsockname()[1]}"], "a token")
            for _ in range(steps):
                await asyncio.sleep(0)
            await log.close()
