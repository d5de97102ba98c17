"""The relay process: `python -m graphtide.node.relay CONFIG.json`.

It lists itself in the registry, where clients find it, and withdraws when it is asked to stop. It
has no state worth keeping, and goes on relaying to the workers last heard of if the log is down.
"""

import asyncio
import logging
import signal

import msgspec
import uvloop

from graphtide.client.read.directory import ReadDirectory
from graphtide.client.read.lookup import ReplicaSet
from graphtide.client.read.teams import home_replica
from graphtide.log.connection import connect
from graphtide.log.registry import Registry
from graphtide.log.rpc import answering
from graphtide.metadata.description import wait_for_description
from graphtide.metadata.relays import keep_listed, set_relay, status_subject
from graphtide.node import tuning
from graphtide.node.listener import CONNECTIONS
from graphtide.node.logs import log_as_json
from graphtide.node.relay.config import RelayConfig
from graphtide.node.relay.server import RelayServer
from graphtide.node.relay.status import RelayStatus, relay_name
from graphtide.node.startup import crash_on_failed_callbacks, read_config
from graphtide.protocol.access import Address, host_and_port

WITHDRAWAL_TIMEOUT_S = 0.5

logger = logging.getLogger(__name__)


async def _run(config: RelayConfig) -> None:
    crash_on_failed_callbacks()
    log = await connect(config.log_urls, config.token)
    registry, name = Registry(log), relay_name(config.node, config.number)
    description = await wait_for_description(registry)
    directory = ReadDirectory(registry, description.partitioner)
    server = RelayServer(config.token)
    await _follow_once(directory, server, (config.host, config.port))
    port = await server.start(config.host, config.port)
    await set_relay(registry, name, (config.host, port))
    logger.info("relaying on %s", host_and_port(config.host, port))
    tuning.exempt_from_collection()

    def encoded_status() -> bytes:
        status = RelayStatus(
            name=name,
            host=config.host,
            pause_ms=server.pause_ms,
            counters=server.counters,
            connections=CONNECTIONS["relay"],
            open_ids=server.open_ids,
            is_busy=server.is_busy,
            unreached=server.count_unreached(),
        )
        return msgspec.msgpack.encode(status)

    stopping = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stopping.set)
    with answering(log, status_subject(name), encoded_status):
        async with asyncio.TaskGroup() as tasks:
            following = tasks.create_task(_follow(directory, server, (config.host, port)))
            listing = tasks.create_task(keep_listed(registry, name, (config.host, port)))
            await stopping.wait()
            listing.cancel()
            following.cancel()
    await _withdraw(registry, name)
    server.close()


async def _follow(directory: ReadDirectory, server: RelayServer, own: Address) -> None:
    while True:
        await _follow_once(directory, server, own)


async def _follow_once(directory: ReadDirectory, server: RelayServer, own: Address) -> None:
    def home_of(each: ReplicaSet) -> int | None:
        cores = directory.placement.worker_cores
        return home_replica(own, directory.relays, each.workers, len(each.replicas), cores)

    await directory.changed()
    server.set_workers(directory.replica_sets, directory.workers, home_of)


async def _withdraw(registry: Registry, name: str) -> None:
    try:
        async with asyncio.timeout(WITHDRAWAL_TIMEOUT_S):
            await set_relay(registry, name, None)
    except TimeoutError:
        logger.info("the log does not answer, so this relay stays listed")


def main() -> None:
    config = read_config(RelayConfig)
    tuning.keep_freed_memory()
    log_as_json(config.node, f"relay-{config.number}")
    uvloop.run(_run(config))
