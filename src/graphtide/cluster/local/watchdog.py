"""The watchdog, which restarts the dead nodes of a cluster that runs on one machine.

It does what an init system would do on separate machines, and the cluster serves without it.
It leaves paused nodes alone, and waits for whoever is replacing a dead node's data to finish.
"""

import logging
import os
import time
from contextlib import suppress

from graphtide.cluster.config import load_config
from graphtide.cluster.layout import WATCHDOG, ClusterFolder
from graphtide.cluster.local.processes import is_running, launch
from graphtide.cluster.supervisor import StopRequest
from graphtide.protocol.errors import ClusterError
from graphtide.system.files import fingerprint
from graphtide.system.locks import claim

logger = logging.getLogger(__name__)

TICK_S = 0.1
RESTART_AFTER_S = 1.0


def keep(folder: ClusterFolder) -> None:
    """Restart dead nodes until told to stop, or until the cluster's folder is deleted."""
    config = load_config(folder.config_file)
    if config.cpus:
        os.sched_setaffinity(0, config.cpus)
    run = folder.run(WATCHDOG)
    run.create()
    folder.data(WATCHDOG).mkdir(parents=True, exist_ok=True)
    stop = StopRequest(run)
    dead: dict[str, tuple[object, float]] = {}
    with claim(run.claim):
        while not stop:
            now = time.monotonic()
            with suppress(ClusterError):  # the folder is being deleted, which will stop this too
                config = load_config(folder.config_file)
            down = [name for name in config.names if not is_running(folder.run(name))]
            dead = {name: _still_since(folder, name, dead.get(name), now) for name in down}
            if due := [name for name in down if now - dead[name][1] >= RESTART_AFTER_S]:
                logger.warning("restarting %s", ", ".join(due))
                dead = {name: seen for name, seen in dead.items() if name not in due}
                try:
                    launch(folder, config, due)
                except (ClusterError, OSError) as error:
                    logger.error("%s", error)
            for name in [WATCHDOG, *down]:  # each supervisor sees to its own
                folder.run(name).limit_output()
            time.sleep(TICK_S)


def _still_since(
    folder: ClusterFolder, name: str, before: tuple[object, float] | None, now: float
) -> tuple[object, float]:
    """What a dead node's data looks like, and since when it has."""
    look = fingerprint(folder.data(name))
    return before if before is not None and before[0] == look else (look, now)
