"""The proxy process: it listens at a log node's URL, for `graphtide.log.proxy`."""

import logging

import uvloop

from graphtide.log.proxy import Proxy
from graphtide.log.registry import Registry
from graphtide.metadata.description import wait_for_description
from graphtide.node.listener import Listener, descriptor_limit
from graphtide.node.logs import log_as_json
from graphtide.node.proxy.config import ProxyConfig
from graphtide.node.startup import crash_on_failed_callbacks, read_config
from graphtide.node.tuning import keep_freed_memory
from graphtide.protocol.formats import UnknownFormat
from graphtide.protocol.schema import Schema

MAX_CLIENTS = 16_384  # or two fifths of the process's descriptors, since each takes two

logger = logging.getLogger(__name__)


async def _read_schema(registry: Registry) -> Schema | None:
    try:
        return (await wait_for_description(registry)).schema
    except UnknownFormat as error:  # callers must still get through, to be told the same
        logger.warning("taking no batches: %s", error)
        return None


async def _run(config: ProxyConfig) -> None:
    crash_on_failed_callbacks()
    address = config.host, config.port
    listener = Listener.at("log", *address)
    max_clients = min(MAX_CLIENTS, descriptor_limit() * 2 // 5)
    proxy = Proxy(config.node, config.token, address, config.server_port, max_clients)
    listener.greeting = proxy.greeting
    listener.start(proxy.attend)
    await proxy.run(_read_schema(Registry(proxy.log)))


def main() -> None:
    """Run the proxy that the file named on the command line describes."""
    config = read_config(ProxyConfig)
    keep_freed_memory()  # every record batch passes through, and would be given new pages each time
    log_as_json(config.node, "proxy")
    uvloop.run(_run(config))
