"""Keeping a copy of a cluster's folder from answering for the original.

A copy has the original's ports and token, and so would acknowledge the writes of its clients. A
folder that was moved must keep both, for its own clients. What tells the two apart is whether the
original is still there. Inodes cannot: a move to another disk changes them, as some mounts do.
"""

from pathlib import Path

import msgspec
from msgspec.structs import replace

from graphtide.cluster.config import ClusterConfig, Node, load_config, save_config
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local.ports import PORTS, check_free, owners_of, reserve_ports
from graphtide.cluster.supervisor import Plan
from graphtide.protocol.access import ACCESS_FILE
from graphtide.protocol.errors import ClusterError


def leave_original_its_address(folder: ClusterFolder) -> None:
    """If the folder is a copy that has not run yet, give it ports and a token of its own.

    New ports are not enough: the copy's log lists the original's nodes until its own have started.
    """
    config = load_config(folder.config_file)
    if config.ray or (original := _find_original(folder, config)) is None:
        return
    check_free(config.ports)  # a copy that was made of running nodes may be torn
    (folder.path / ACCESS_FILE).unlink(missing_ok=True)
    taken = config.ports | original.ports
    among = [port for port in PORTS if port not in taken]
    with reserve_ports(folder.config_file, len(config.nodes), among) as ports:

        def moved(node: Node) -> Node:
            return replace(node, port=ports.pop())

        own = replace(
            config.with_new_token(),
            log_nodes=list(map(moved, config.log_nodes)),
            worker_nodes=list(map(moved, config.worker_nodes)),
            relay_nodes=list(map(moved, config.relay_nodes)),
            gateway=moved(config.gateway),
        )
        save_config(own, folder.config_file)


def _find_original(folder: ClusterFolder, config: ClusterConfig) -> ClusterConfig | None:
    """The same cluster in another folder: where these nodes last ran, or which has their ports.

    One that only has their ports, and another token, may be a copy of this folder, rotated since.
    """
    last = _last_paths(folder, config)
    if folder.path in last:
        return None
    for path in last | {owner.parent for owner in owners_of(config.ports)}:
        try:
            other = load_config(ClusterFolder(path).config_file)
        except ClusterError:  # nothing that can be started is left there
            continue
        is_twin = other.name == config.name and other.ports & config.ports
        may_be_original = path in last or other.token == config.token
        if is_twin and may_be_original and not path.samefile(folder.path):
            return other
    return None


def _last_paths(folder: ClusterFolder, config: ClusterConfig) -> set[Path]:
    """Where the folder was when each log node was last launched, by this release or an earlier."""
    paths = set()
    for node in config.log_nodes:
        try:
            plan = msgspec.json.decode(folder.run(node.name).plan.read_bytes(), type=Plan)
        except (FileNotFoundError, msgspec.DecodeError):  # the next launch writes it again
            continue
        paths.add(Path(plan.data).parent.parent)
    return paths
