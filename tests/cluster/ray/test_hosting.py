"""Which node runs in a run folder as actors come and go. The supervisors are real, and idle."""

from dataclasses import replace

import pytest

from graphtide.cluster import programs
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local import processes
from graphtide.cluster.ray.hosting import HostedNode, stop_unwanted
from graphtide.cluster.settings import NodeRole, NodeSettings
from graphtide.protocol.access import Access
from graphtide.system.locks import claimant
from tests.cluster.waiting import eventually

WORKER = NodeSettings(role=NodeRole.WORKER, name="w", access=Access([], "token"))


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setattr(programs, "_programs", lambda *_: {})
    yield (folder := ClusterFolder(tmp_path))
    processes.stop([folder.run("w")])


def supervisor_after(node, folder):
    node.tend()
    return eventually(lambda: claimant(folder.run("w").claim))


def test_a_node_restarts_only_for_other_settings_of_its_own_cluster(folder):
    first = supervisor_after(HostedNode(WORKER, folder, "ours"), folder)
    for node, cluster in (replace(WORKER, lost_nodes=("x",)), "ours"), (WORKER, "theirs"):
        assert supervisor_after(HostedNode(node, folder, cluster), folder) == first
    store = HostedNode(replace(WORKER, is_store_only=True), folder, "ours")
    assert supervisor_after(store, folder) != first


def test_a_sweep_stops_only_its_own_nodes_that_have_no_actor_and_for_good(folder):
    first = supervisor_after(node := HostedNode(WORKER, folder, "ours"), folder)
    stop_unwanted(folder, "theirs", WORKER.host, set)
    stop_unwanted(folder, "ours", "another host", set)
    stop_unwanted(folder, "ours", WORKER.host, lambda: {"w"})
    assert claimant(folder.run("w").claim) == first
    stop_unwanted(folder, "ours", WORKER.host, set)
    node.tend()  # Ray has yet to kill its actor
    assert not processes.has_processes(folder.run("w"))
