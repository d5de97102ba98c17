"""Keeping a copy of a cluster's folder from answering for the original.

A copy has the original's ports and token, and so would acknowledge the writes of its clients. A
folder that was moved must keep both, for its own clients. Its owner says which of the two it is.
"""

from enum import StrEnum

from msgspec.structs import replace

from graphtide.cluster.config import Node, load_config, save_config
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local.ports import PORTS, check_free, reserve_ports
from graphtide.protocol.access import ACCESS_FILE
from graphtide.protocol.errors import ClusterError
from graphtide.system.folder_identity import is_copy


class Arrival(StrEnum):
    """How a cluster's folder came to be where it is."""

    COPY = "copy"
    MOVED = "moved"


def require_separable(folder: ClusterFolder) -> None:
    """Raise unless the folder holds a whole cluster, which it shares with no other."""
    config = load_config(folder.config_file)
    if config.ray:
        raise ClusterError(
            "the data of a cluster on Ray is on Ray's machines, so a copy of its folder is no "
            "copy of the cluster: restore a `graphtide backup` instead"
        )
    if folder.lock.stat().st_nlink > 1:
        raise ClusterError(f"the files in {folder.path} are hard links: copy their contents")
    for path in folder.path.rglob("*"):
        if path.is_symlink() and not path.resolve().is_relative_to(folder.path):
            raise ClusterError(
                f"{path} is a link out of the folder, so the original may use the same data: "
                "copy what it leads to, as `cp -aL` does"
            )
    if _was_running(folder):  # it had crashed, or else its files may be torn
        try:
            check_free(config.ports)
        except ClusterError as error:
            raise ClusterError(f"--copy needs a cluster that `down` has stopped: {error}") from None


def require_stopped_first(folder: ClusterFolder) -> None:
    """A cluster acknowledges writes while its files are copied. A moved disk has them all."""
    if is_copy(folder.path, or_image=False) and _was_running(folder):
        raise ClusterError(
            f"the files in {folder.path} were copied from a cluster that `down` had not stopped, "
            "so they lack any writes that it acknowledged meanwhile. If you have the original, "
            "stop it and copy it to a new folder. If it had crashed before, or you will send "
            "those writes again, add --unchecked"
        )


def leave_original_its_address(folder: ClusterFolder) -> None:
    """Give a copy ports and a token of its own.

    New ports are not enough: the copy's log lists the original's nodes until its own have started.
    """
    config = load_config(folder.config_file)
    (folder.path / ACCESS_FILE).unlink(missing_ok=True)
    among = [port for port in PORTS if port not in config.ports]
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


def _was_running(folder: ClusterFolder) -> bool:
    """It has both marks if a command was killed, or one copy was made over another."""
    return folder.start_mark.exists() or not folder.stop_mark.exists()
