"""The log's streams and their three copies: making them, and asking how they are doing."""

import asyncio
import logging
from collections.abc import Sequence

from graphtide.log.connection import SYSTEM_USER, Log, NoAnswer
from graphtide.log.nats.client.streams import COPIES, REGISTRY, SHARDS, STREAMS, NatsStream
from graphtide.log.nats.client.streams import StreamHealth as StreamHealth
from graphtide.log.nats.server.presence import inquire
from graphtide.log.nats.server.raft import caught_up_nodes
from graphtide.log.nats.server.verification import verified_nodes
from graphtide.log.rpc import if_answered
from graphtide.protocol.access import Access, Address

# The streams, by the names that `stream_health` gives them.
STREAM_NAMES = tuple(stream.name for stream in STREAMS)
SHARD_NAMES = tuple(shard.name for shard in SHARDS)
REGISTRY_NAME = REGISTRY.name

_CATCH_UP_S = 0.2

logger = logging.getLogger(__name__)


class LogNodes:
    """What the log nodes say of their own copies. It needs the admin token, and must be closed."""

    def __init__(self, access: Access, names: Sequence[str]) -> None:
        self._system = Log(access.urls, access.token, SYSTEM_USER)
        self._names = list(names)

    async def opened(self) -> None:
        """Wait until a server has accepted us."""
        await self._system.opened()

    async def close(self) -> None:
        await self._system.close()

    async def caught_up(self) -> set[str]:
        """Those that hold all that any had applied when this was called."""
        return await caught_up_nodes(self._system, self._names)

    async def verified(self) -> set[str]:
        """Those that have found their copy whole since their server started."""
        return await verified_nodes(self._system, self._names)


async def awaited_without_server(address: Address, token: str) -> dict[str, str]:
    """What the log node with this route port waits for, by its name. It need run no server."""
    node = await inquire(address, token)
    return {node.node: node.awaited} if node and node.awaited else {}


async def create_streams(log: Log) -> None:
    """Create whichever streams are missing. Waits, for ever if need be, for the servers."""
    await asyncio.gather(*(_create(log, stream) for stream in STREAMS))


async def stream_health(log: Log) -> dict[str, StreamHealth | None]:
    """Each stream by name, with None for those whose leader does not answer."""
    answers = await asyncio.gather(*(_health(log, stream) for stream in STREAMS))
    return {stream.name: answer for stream, answer in zip(STREAMS, answers, strict=True)}


async def _health(log: Log, stream: NatsStream) -> StreamHealth | None:
    """A follower that is only just storing the newest record is not current, so look again."""
    now = asyncio.get_running_loop().time
    deadline_s = now() + _CATCH_UP_S
    while True:
        health = await if_answered(stream.health(log))
        if health is None or health.current_copies >= COPIES or now() > deadline_s:
            return health
        await asyncio.sleep(_CATCH_UP_S / 10)


async def _create(log: Log, stream: NatsStream) -> None:
    while True:
        try:
            await stream.create(log)
        except NoAnswer as error:
            logger.debug("cannot create a stream yet: %s", error)
        else:
            return
