"""Running one of the log's three servers."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

from graphtide.log.config import ServerConfig
from graphtide.log.nats.server.forwarder import ForwardedPort as ForwardedPort
from graphtide.log.nats.server.forwarder import forwarded_ports as forwarded_ports
from graphtide.log.nats.server.presence import OtherLogNodes
from graphtide.log.nats.server.supervision import LogServer


@contextlib.asynccontextmanager
async def serving(
    config: ServerConfig, place: str, in_child: Callable[[], None]
) -> AsyncIterator[None]:
    """Keep the server running whenever that is safe, for as long as the block runs.

    A node that leaves the block in order can start again while another is away.
    `place` is as in `graphtide.log.places`. `in_child` is called in each process that is started,
    and must see that it dies with this one.
    """
    server = LogServer(config, await OtherLogNodes.listen(config), place, in_child)
    async with asyncio.TaskGroup() as tasks:
        running = tasks.create_task(server.run())
        yield
        await server.stop()
        running.cancel()
