"""Starting, adopting and stopping nodes on one of Ray's machines. It does not use Ray.

A node is no child of its actor, and ends only when it is stopped. So it outlives a Ray that has
lost its head. A file in its run folder says what it runs as, by which the next actor knows it.
"""

from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import replace

import msgspec

from graphtide.cluster import programs
from graphtide.cluster.layout import ClusterFolder, RunFolder
from graphtide.cluster.local import processes
from graphtide.cluster.settings import NodeSettings
from graphtide.system.files import write_private
from graphtide.system.locks import exclusive

_DETACHED = "sh", "-c", '"$@" &', "sh"  # Ray kills the children of an actor that ends


class _Hosted(msgspec.Struct, frozen=True):
    """What runs in a run folder."""

    cluster: str
    host: str  # machines may share the folder
    actor: str
    settings: bytes


class HostedNode:
    """With its files where `up` would keep them on its own machine."""

    def __init__(self, node: NodeSettings, folder: ClusterFolder, cluster: str) -> None:
        folder.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._node, self._run = node, folder.run(node.name)
        self._run.create()
        # An earlier cluster in the same folder may have left its data on this machine.
        self._data = folder.data(node.name) / cluster
        settings = msgspec.json.encode(replace(node, lost_nodes=()))  # which only hasten its start
        self._own = _Hosted(cluster, node.host, actor_name(node), settings)
        self._command: list[str] = []  # once it has taken the run folder over

    def tend(self) -> None:
        """Start the node if it is down, unless it has been stopped or has given way to another."""
        run = self._run
        with exclusive(run.hosting_lock):
            if not self._command:
                self._take_over()
            if _hosted(run) == self._own and not processes.has_processes(run):
                run.limit_output()  # of a supervisor that keeps failing before it can do that
                processes.spawn(run, [*_DETACHED, *self._command])

    def stop(self) -> None:
        with exclusive(self._run.hosting_lock):
            if _hosted(self._run) == self._own:
                _stop(self._run)

    def _take_over(self) -> None:
        """A node that runs with the same settings goes on. Another cluster's is waited for."""
        run, found = self._run, _hosted(self._run)
        if found and found.cluster != self._own.cluster and processes.has_processes(run):
            return
        if found != self._own:
            _stop(run)
        self._command = programs.prepare(self._node, run, self._data)
        with suppress(FileNotFoundError):  # so that it can start again on a full disk
            run.last_hosted.rename(run.hosted)
        write_private(run.hosted, msgspec.json.encode(self._own))


def actor_name(node: NodeSettings) -> str:
    """A worker's actor gives way to another when only its store is to run."""
    return f"{node.name}-store" if node.is_store_only else node.name


def stop_unwanted(
    folder: ClusterFolder, cluster: str, host: str, actors: Callable[[], Collection[str]]
) -> None:
    """Stop the cluster's nodes on this host whose `actor_name` is not among `actors`."""
    for run in map(RunFolder, folder.run_root.glob("*")):
        if run.hosted.exists():
            with exclusive(run.hosting_lock):
                found = _hosted(run)
                is_own = found and (found.cluster, found.host) == (cluster, host)
                if found and is_own and found.actor not in actors():
                    _stop(run)


def _hosted(run: RunFolder) -> _Hosted | None:
    try:
        return msgspec.json.decode(run.hosted.read_bytes(), type=_Hosted)
    except FileNotFoundError:
        return None


def _stop(run: RunFolder) -> None:
    processes.stop([run])
    with suppress(FileNotFoundError):
        run.hosted.rename(run.last_hosted)
