"""The store process: `python -m graphtide.node.store CONFIG.json`.

It keeps copies of some partitions' snapshots in a folder. It serves from the moment it starts,
even with an old or empty disk and no log, because readers check what they get: it can lack a
blob, but cannot pass off a wrong one. It has nothing to flush, so any signal may simply end it.
"""

import asyncio
import logging
import os
import sys
import threading
import time
from pathlib import Path

import msgspec

from graphtide.log.connection import connect
from graphtide.log.registry import Registry
from graphtide.log.rpc import answering
from graphtide.metadata.description import check_format, end_with_cluster
from graphtide.metadata.stores import Store
from graphtide.node.listener import CONNECTIONS, Listener
from graphtide.node.logs import log_as_json
from graphtide.node.startup import crash, read_config
from graphtide.node.store.config import StoreConfig
from graphtide.node.store.server import StoreServer
from graphtide.node.store.status import STATUS_SUBJECT, StoreStatus
from graphtide.node.store.upkeep import Superseded, Upkeep, scrub
from graphtide.node.tuning import keep_freed_memory
from graphtide.protocol.access import host_and_port
from graphtide.snapshots.copies import reporting_holdings
from graphtide.snapshots.stores.folder import Folder
from graphtide.system.linux import boot_id

_HOLD_INTERVAL_S = 0.5

logger = logging.getLogger(__name__)


def main() -> None:
    config = read_config(StoreConfig)
    keep_freed_memory()  # or each thread's arena would keep parts of its own
    log_as_json(config.node, "store")
    run(config)


def run(config: StoreConfig) -> None:
    """Never returns."""
    # A store that had silently lost a thread would look healthy, and stop repairing itself.
    threading.excepthook = lambda failure: crash("a thread failed", failure.exc_value)
    folder = Folder(Path(config.folder), config.reserve_bytes)
    listener = Listener.at("store", config.host, config.port)
    address, kernel = (config.host, listener.address[1]), boot_id()
    store = Store(config.node, address, config.is_beside_log, machine=config.machine, kernel=kernel)
    server = StoreServer(folder, config.token)
    threading.Thread(target=server.serve, args=(listener,), daemon=True).start()
    threading.Thread(target=scrub, args=(folder, config.scrub_bytes_per_s), daemon=True).start()
    threading.Thread(target=_keep_holding_room, args=(folder,), daemon=True).start()
    logger.info("serving %s on %s", config.folder, host_and_port(*store.address))
    asyncio.run(_take_part(config, store, folder))


def _keep_holding_room(folder: Folder) -> None:
    while True:
        try:
            folder.hold_room()
        except OSError as error:  # a disk that cannot be written may still give its copies
            logger.debug("cannot hold the next snapshot's room: %s", error)
        time.sleep(_HOLD_INTERVAL_S)


async def _take_part(config: StoreConfig, store: Store, folder: Folder) -> None:
    log = await connect(config.log_urls, config.token)

    def encoded_status() -> bytes:
        output_bytes = os.fstat(sys.stderr.fileno()).st_size
        return msgspec.msgpack.encode(
            StoreStatus(CONNECTIONS["store"], folder.free_bytes, folder.upload_bytes, output_bytes)
        )

    with answering(log, STATUS_SUBJECT, encoded_status):
        await check_format(Registry(log))  # before anything is taken for garbage
        upkeep = Upkeep(store, folder, config, Registry(log))
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(end_with_cluster(log))
            while True:
                try:
                    with reporting_holdings(log, store.name, folder.verified):
                        await upkeep.run()
                except* Superseded:
                    logger.warning("leaving the name %s to another store", store.name)
                await upkeep.wait_for_name()
