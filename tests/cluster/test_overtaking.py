"""A resize that is slow or paused, while another command changes the replicas."""

import asyncio
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from graphtide.cluster import replacement
from graphtide.cluster.config import Node, Placement, load_config, save_config
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local import commands as local
from graphtide.cluster.local import ports, processes
from graphtide.cluster.local.nodes import LocalNodes
from graphtide.cluster.local.options import ClusterOptions
from graphtide.cluster.replacement import Spares, Wish, replace_replicas
from graphtide.cluster.waiting import StepWaiter
from graphtide.log.registry import Registry
from graphtide.metadata.topology import (
    Design,
    Topology,
    change_topology,
    current_topology,
    model_name,
)
from graphtide.protocol.access import Access
from graphtide.protocol.errors import ClusterError
from graphtide.protocol.schema import Schema
from graphtide.system.locks import exclusive
from graphtide.system.progress import report_nothing
from tests.log.helpers import found_cluster
from tests.log.rig import TOKEN, LogCluster

FIRST, ROLLED_OUT = Design(1, 1, "no-model", 4), Design(1, 1, "a better model", 4)


def rolled_out(topology: Topology) -> Topology:
    joining = topology.with_successors(ROLLED_OUT)
    return joining.handed_over(joining.in_state("joining")).without("retiring")


@pytest.fixture
def log(tmp_path):
    with LogCluster(tmp_path, sequencers=False) as cluster:
        run(cluster, lambda registry: found_cluster(registry.log, Schema(3)))
        yield cluster


def run(cluster: LogCluster, scenario):
    async def main():
        async with asyncio.timeout(60), cluster.connected() as connection:
            return await scenario(Registry(connection))

    return asyncio.run(main())


def test_a_resize_keeps_the_model_of_a_rollout_that_has_overtaken_it(log, monkeypatch):
    interlopers, fitted = [rolled_out], []

    async def change_after_a_pause(registry, change):
        while interlopers:
            await change_topology(registry, interlopers.pop())
        return await change_topology(registry, change)

    class Watched(Spares):
        def fit(self, topology):
            fitted.extend(topology.in_state("joining"))
            raise ClusterError("seen enough")

    monkeypatch.setattr(replacement, "change_topology", change_after_a_pause)
    with pytest.raises(ClusterError, match="seen enough"):
        replace_replicas(
            Access(list(log.urls), TOKEN),
            Wish(workers=2),
            Watched(),
            StepWaiter(60, report_nothing),
        )
    assert Design.of(fitted) == ROLLED_OUT._replace(workers=2)


@pytest.mark.parametrize("wish", [Wish(workers=2), Wish(cores=2)], ids=["new size", "same size"])
def test_a_resize_that_is_withdrawn_stops_waiting_for_copies(log, monkeypatch, wish):
    def withdraw_when_it_waits(activity: str, _: float | None) -> None:
        if "copies" in activity:
            with ThreadPoolExecutor() as thread:
                thread.submit(run, log, withdraw).result()

    def withdraw(registry: Registry):
        return change_topology(registry, lambda old: old.without("joining"))

    monkeypatch.setattr(replacement._Replacement, "_await_fresh", AsyncMock(return_value=([], [])))
    with pytest.raises(ClusterError, match="has withdrawn"):
        replace_replicas(
            Access(list(log.urls), TOKEN), wish, Spares(), StepWaiter(30, withdraw_when_it_waits)
        )


@pytest.mark.parametrize("is_interrupted", [True, False])
def test_replicas_that_a_later_command_has_adopted_are_left_to_it(log, is_interrupted):
    adopted = []

    def adopt(registry: Registry):
        later = replacement._Replacement(registry.log, TOKEN, Spares(), replacement._Progress("2"))
        return later._head_for(Wish(workers=2))

    class Overtaken(Spares):
        def fit(self, topology):
            if not adopted:
                adopted.append(run(log, adopt))
                if is_interrupted:
                    raise ClusterError("interrupted")

    with pytest.raises(ClusterError, match="interrupted" if is_interrupted else "has taken over"):
        replace_replicas(
            Access(list(log.urls), TOKEN),
            Wish(workers=2),
            Overtaken(),
            StepWaiter(30, report_nothing),
        )
    assert adopted[0].in_state("joining")
    assert [run(log, current_topology)] == adopted


@pytest.mark.parametrize("later", [rolled_out, lambda old: old.with_successors(ROLLED_OUT)])
def test_a_rollout_that_has_resized_first_gives_way_to_a_later_command(log, monkeypatch, later):
    left = []

    async def resize_first(command, *_):
        assert not left, "it has gone on"
        command._resizes_first = True
        return FIRST

    async def be_overtaken(command):
        own = await current_topology(command._registry)
        left.append(await change_topology(command._registry, later))
        return own

    monkeypatch.setattr(replacement._Replacement, "_design", resize_first)
    monkeypatch.setattr(replacement._Replacement, "_retire", be_overtaken)
    access, patience = Access(list(log.urls), TOKEN), StepWaiter(60, report_nothing)
    with pytest.raises(ClusterError, match="a later command"):
        replace_replicas(access, Wish(model=b"undirected"), Spares(), patience)
    assert [run(log, current_topology)] == left


def test_a_rollout_goes_on_if_an_earlier_one_hands_over_while_it_prepares():
    command, wish = replacement._Replacement(Mock(), TOKEN, Spares(), Mock()), Wish(model=b"later")
    first = Topology().with_load_begun().with_first_replicas(FIRST, 0)
    for topology in first.with_successors(ROLLED_OUT), rolled_out(first):
        command._require_first(wish, topology)


def test_a_rollout_gives_way_if_a_later_one_goes_back_to_the_model_that_was_retiring():
    command, wish = replacement._Replacement(Mock(), TOKEN, Spares(), Mock()), Wish(model=b"third")
    joined = Topology().with_load_begun().with_first_replicas(FIRST, 0).with_successors(ROLLED_OUT)
    command._require_first(wish, interrupted := joined.handed_over(joined.newest))
    joined = interrupted.without("retiring").with_successors(FIRST)
    with pytest.raises(ClusterError, match="a later command"):
        command._require_first(wish, joined.handed_over(joined.newest))


@pytest.mark.parametrize("source", ["these rows", "other rows"])
def test_a_rollout_repeats_only_one_with_its_rows_even_after_a_resize(source):
    command = replacement._Replacement(Mock(), TOKEN, Spares(), Mock())
    topology = Topology().with_load_begun().with_first_replicas(FIRST, 0)
    retrained = FIRST._replace(model=model_name(b"retrained"), tables=1)
    for design, rows in (retrained, source), (retrained._replace(workers=3), ""):
        joined = topology.with_successors(design)
        topology = joined.handed_over(joined.newest, rows).without("retiring")
    command._source = "these rows"
    assert command._is_repeat(b"retrained", topology) == (source == "these rows")


@pytest.fixture
def folder(tmp_path, monkeypatch):
    """As during a rollout: it has the nodes of replicas 0 and 1, which do not run."""
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    monkeypatch.setattr(processes, "launch", lambda *_: None)
    folder = ClusterFolder.at(tmp_path)
    with ports.reserve_ports(folder.config_file, 6) as (port, *others):
        config = ClusterOptions().lay_out(others)
        nodes = [*config.worker_nodes, Node("worker-1-0", Placement(), port, (1, 0))]
        save_config(replace(config, worker_nodes=nodes), folder.config_file)
    for node in nodes:
        folder.run(node.name).create()
        folder.data(node.name).mkdir(parents=True)
    return folder


def test_nodes_are_never_fitted_to_an_older_topology(folder):
    old = Topology().with_load_begun().with_first_replicas(FIRST, 0)
    for topology in (rolled_out(old), old, old.with_successors(ROLLED_OUT)):
        LocalNodes(folder).fit(topology)
        assert [node.name for node in load_config(folder.config_file).worker_nodes] == [
            "worker-1-0"
        ]
        assert folder.data("worker-1-0").exists()


def test_a_folder_is_not_marked_as_stopped_while_its_nodes_may_run(folder, monkeypatch):
    """A command may be killed at any of these steps."""
    marks = {}

    def note(step, *_):
        marks[step] = folder.start_mark.exists(), folder.stop_mark.exists()
        return load_config(folder.config_file)

    for step in "_withdraw_joining", "_start", "_stop_all":
        monkeypatch.setattr(local, step, partial(note, step))
    monkeypatch.setattr(local, "_create", lambda *_: Mock(loaded=False))
    monkeypatch.setattr(local, "_read_origin", lambda _: None)
    monkeypatch.setattr(processes, "is_running", lambda _: True)
    folder.stop_mark.touch()
    local._up(folder, ClusterOptions(), report_nothing, 60)
    local._shut_down(folder)
    both = True, True
    assert marks == {"_withdraw_joining": both, "_start": (True, False), "_stop_all": both}
    assert (folder.start_mark.exists(), folder.stop_mark.exists()) == (False, True)


def test_the_ports_of_a_retired_replica_are_released(folder):
    LocalNodes(folder).fit(rolled_out(Topology().with_load_begun().with_first_replicas(FIRST, 0)))
    reserved = {int(link.name) for link in ports.reservations_folder().glob("[0-9]*")}
    assert reserved == {node.port for node in load_config(folder.config_file).nodes}


@pytest.mark.parametrize("command", [local.rotate_tokens, local.up])
def test_a_command_gives_up_on_a_paused_one_that_holds_the_folder(folder, command):
    before = folder.config_file.read_bytes()
    with ThreadPoolExecutor() as pool, exclusive(folder.lock):
        waiting = pool.submit(command, folder.path, timeout_s=0.1)
        with pytest.raises(ClusterError, match="another command"):
            waiting.result(60)
    assert folder.config_file.read_bytes() == before
    assert not folder.stop_mark.exists()


def test_so_does_a_resize_that_has_nodes_to_start_or_stop(folder):
    topology = rolled_out(Topology().with_load_begun().with_first_replicas(FIRST, 0))
    with ThreadPoolExecutor() as pool, exclusive(folder.lock):
        waiting = pool.submit(LocalNodes(folder, timeout_s=0.1).fit, topology)
        with pytest.raises(ClusterError, match="another command"):
            waiting.result(60)
    assert folder.data("worker-0").exists()
