"""A cluster on separate machines, which share only the log's address and the token.

Each machine runs one node under its own init system. Nothing here starts a process elsewhere.
"""

import os
from pathlib import Path
from typing import NoReturn

from graphtide.cluster import bootstrap, programs, waiting
from graphtide.cluster.cores import affordable_cores, divide_cores
from graphtide.cluster.encryption import require_encryption
from graphtide.cluster.layout import NodeFolder
from graphtide.cluster.local.options import ClusterOptions
from graphtide.cluster.local.processes import server_environment
from graphtide.cluster.settings import NodeSettings, log_addresses
from graphtide.metadata.description import Loaded
from graphtide.protocol.access import Access
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.tokens import belongs_to_folder, require_strong
from graphtide.system.cores import allowed_cores
from graphtide.system.locks import claim
from graphtide.system.memory import MemoryGauge
from graphtide.system.progress import Report, report_nothing


def default_cores(access: Access, host: str, memory_limit_bytes: int | None) -> int:
    """For the only worker of a machine."""
    has_log = any(each == host for each, _ in log_addresses(access))
    return affordable_cores(divide_cores(allowed_cores(), 1, has_log), memory_limit_bytes)


def default_gateway_cores() -> int:
    """A container may be limited in memory alone, and still see all the cores of a large host."""
    return affordable_cores(allowed_cores(), MemoryGauge().read().limit_bytes)


def require_tls(access: Access, *own_hosts: str) -> None:
    """Raise unless the cluster encrypts, or the log and these hosts are all on loopback."""
    require_encryption(
        access.token,
        [*own_hosts, *(host for host, _ in log_addresses(access))],
        "Stop every node, and give them all a token from `graphtide token --tls`; no data is lost.",
    )


def become_node(node: NodeSettings, path: Path) -> NoReturn:
    """Turn this process into the node's supervisor, which sheds all that it has imported."""
    require_strong(node.access.token)
    folder = NodeFolder(path.resolve())
    # A NATS server that has its machine to itself may use every core.
    environment = {"GOMAXPROCS": str(len(os.sched_getaffinity(0)))} | server_environment()
    folder.run.create()
    with claim(folder.run.claim) as descriptor:  # before the settings of a running node are lost
        os.set_inheritable(descriptor, True)  # so the supervisor has it without a gap
        command = programs.prepare(node, folder.run, folder.data)
        os.execve(command[0], command, environment)


def initialise(
    access: Access, options: ClusterOptions, report: Report = report_nothing, timeout_s: float = 300
) -> Loaded | None:
    """Give the nodes their model and graph, unless they have them, and wait until they serve."""
    from graphtide.cluster.loading.report import ask_loaded

    if belongs_to_folder(access.token):
        raise InvalidInput(
            "a new or restored cluster needs new tokens, and this one has those of a cluster that "
            "`graphtide up` made. Restart every node with one that `graphtide token` has printed"
        )
    model = bootstrap.checked_model(
        options.model,
        options.graph,
        options.feature_limit,
        options.clock,
        options.removals,
        options.text_ids,
        may_be_loaded=True,
        workers=options.shape.workers,
    )
    patience = waiting.StepWaiter(timeout_s, report)
    bootstrap.initialise(access, options, model, None, patience)
    bootstrap.await_healthy(access, patience)
    bootstrap.require_room(access, patience, None, is_new=False)
    return ask_loaded(access, timeout_s)
