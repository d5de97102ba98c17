"""Running one of the log's three servers."""

from collections.abc import Callable

from graphtide.log.config import ServerConfig
from graphtide.log.nats.server.presence import OtherLogNodes
from graphtide.log.nats.server.supervision import LogServer


async def serve(config: ServerConfig, place: str, in_child: Callable[[], None]) -> None:
    """Keep the server running whenever that is safe. Never returns.

    `place` is as in `graphtide.log.places`. `in_child` is called in each process that is started,
    and must see that it dies with this one.
    """
    await LogServer(config, await OtherLogNodes.listen(config), place, in_child).run()
