"""`resize`, `rollout` and `backup`, as an operator runs them on one machine."""

import asyncio
import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from threading import Event

import numpy as np
import pytest
from msgspec.structs import replace

import graphtide
from graphtide.client.target import resolve
from graphtide.cluster.config import Placement, load_config, save_config
from graphtide.cluster.local import commands as local
from graphtide.cluster.replacement import Wish
from graphtide.log.connection import connected
from graphtide.log.registry import Registry
from graphtide.metadata.membership import read_membership
from graphtide.metadata.topology import model_name
from graphtide.model.files import save_program, stand_in
from graphtide.protocol.errors import ClusterError
from tests.cluster.test_commands import (
    IDS,
    Expected,
    load_beside,
    nodes,
    refusal,
    start,
    succeed,
    write_graph,
)
from tests.cluster.waiting import eventually, processes_naming
from tests.programs import sage
from tests.snapshots.stores.servers import export_keys, objects_of, s3_server

NOWHERE = Placement(prefix=("sh", "-c", "echo no room; exit 1"))


@pytest.fixture
def folder(tmp_path: Path) -> Iterator[Path]:
    yield tmp_path / "cluster"
    for cluster in tmp_path.glob("*/operator.lock"):
        local.down(cluster.parent)
    assert not processes_naming(tmp_path / "cluster")


def workers(folder: Path) -> set[str]:
    return {name for name, node in nodes(folder).items() if "worker" in node["roles"]}


async def registered_assignments(folder: Path) -> set[tuple[int, int]]:
    async with connected(resolve(folder, None)) as log:
        return set((await read_membership(Registry(log))).members)


def trimmed_position(folder: Path) -> int:
    sequencer = local.status(folder).sequencer
    return sequencer.trimmed_position if sequencer else 0


def test_a_cluster_on_s3_through_restarts_a_resize_and_a_backup(
    folder: Path, tmp_path: Path, monkeypatch
):
    expected, graph = Expected(), write_graph(tmp_path / "graph")
    with s3_server(tmp_path) as bucket:
        small = "--workers=2", "--snapshot-interval=1"
        s3 = ["--s3", bucket.url, export_keys(bucket, monkeypatch)]
        succeed(start("up", "--dir", folder, "--graph", graph, *small, *s3))
        expected.check_and_write(folder)
        eventually(lambda: trimmed_position(folder) >= expected.position, timeout_s=300)
        local.down(folder)
        succeed(start("up", "--dir", folder))
        expected.check_and_write(folder)
        assert not list(folder.glob("nodes/*/snapshots"))

        succeed(start("resize", "--dir", folder, "--workers=3", "--cores=1"))
        assert [node.worker.cores for node in local.status(folder).nodes if node.worker] == [1] * 3
        assert workers(folder) == {f"worker-1-{partition}" for partition in range(3)}
        paths = [found["path"] for found in objects_of(bucket).list("1").collect()]
        assert {path.split("/")[1] for path in paths} == {"0", "1", "2"}
        expected.check_and_write(folder)
        succeed(start("backup", "--dir", folder, tmp_path / "backup"))
        local.down(folder)

    manifest = json.loads((tmp_path / "backup" / "backup.json").read_text())
    assert manifest["position"] >= expected.position
    restoring = "--graph", tmp_path / "backup", "--model", tmp_path / "backup/model.safetensors"
    succeed(start("up", "--dir", tmp_path / "restored", "--workers=1", *restoring))
    expected.position = 0
    expected.check_and_write(tmp_path / "restored")


def test_a_rollout_that_is_refused_or_killed_harms_nothing(folder: Path, tmp_path: Path):
    succeed(start("up", "--dir", folder, "--graph", write_graph(tmp_path / "graph"), "--workers=2"))
    expected, model = Expected(), tmp_path / "model"
    model.write_bytes(stand_in(width=8))
    assert "takes 8 features, but the graph has 16" in refusal(
        "rollout", "--dir", folder, "--model", model
    )

    model.write_bytes(stand_in(seed=1))
    with graphtide.connect(folder) as client:
        expected.write(client)
        with start("rollout", "--dir", folder, "--model", model, "--replicas=2") as killed:
            eventually(lambda: (folder / "cluster.run" / "worker-2-1").exists() or killed.poll())
            killed.kill()
        assert "replica 1 is joining" in succeed(start("status", "--dir", folder))
        succeed(start("rollout", "--dir", folder, "--model", model, "--replicas=1"))
        assert len(workers(folder)) == 2
        expected.change_model(model.read_bytes())
        eventually(lambda: client.read(IDS, timeout=60).model == model_name(stand_in(seed=1)))
        expected.check(client)
    eventually(lambda: len(asyncio.run(registered_assignments(folder))) == 2)
    local.down(folder)
    succeed(start("up", "--dir", folder, "--model", model, "--replicas=1"))
    expected.check_and_write(folder)


def test_a_rollout_to_workers_that_are_too_small_is_withdrawn(folder: Path):
    local.up(folder, local.ClusterOptions(workers=1, cores=1, memory_limit_bytes=700 << 20))
    ids = np.arange(100_000)
    with graphtide.connect(folder) as client:
        client.add_edges(ids[::2], ids[1::2], timeout=60)
        with pytest.raises(ClusterError, match=r"too small.* worker-1-0 is at .* memory"):
            local.replace(folder, Wish(model=save_program(sage(width=16, hidden=768))))
        assert workers(folder) == {"worker-0"}
        assert client.add_edges([1], [2], timeout=60)


def test_down_ends_a_rollout_and_the_next_up_withdraws_its_replica(folder: Path):
    def stop_once_joining(activity: str, _: float | None) -> None:
        if (folder / "cluster.run" / "worker-1-0").exists():
            local.down(folder)

    def about_replicas() -> list[str]:
        return [warning for warning in local.status(folder).warnings if "replica" in warning]

    local.up(folder, local.ClusterOptions(workers=1))
    with pytest.raises(ClusterError, match="has been stopped"):
        local.replace(folder, Wish(model=stand_in(seed=1)), stop_once_joining, timeout_s=60)
    assert not processes_naming(folder)
    local.up(folder)
    assert workers(folder) == {"worker-0"}
    assert set(about_replicas()) <= {"replica 0 is held up by worker-0, which is starved of CPU"}
    eventually(lambda: not about_replicas())  # on busy cores that is true of one that just started
    with graphtide.connect(folder) as client:
        assert client.read(IDS, timeout=60).model == model_name(stand_in())


@pytest.mark.parametrize("has_crashed", [False, True])
def test_up_withdraws_new_workers_that_cannot_run(folder: Path, has_crashed: bool):
    def stop_once_joining(*_: object) -> None:
        if (folder / "cluster.run" / "worker-1-1").exists():
            local.down(folder)

    expected, graph = Expected(), write_graph(folder.with_name("graph"))
    local.up(folder, local.ClusterOptions(workers=1, graph=graph))
    expected.check_and_write(folder)
    with pytest.raises(ClusterError, match="has been stopped"):
        local.replace(folder, Wish(workers=2), stop_once_joining, timeout_s=60)
    config = load_config(folder / "cluster.json")
    config.worker_nodes.append(replace(config.worker_nodes.pop(), placement=NOWHERE))
    save_config(config, folder / "cluster.json")
    if has_crashed:  # then the first `up` tries to carry on
        (folder / "stopped").unlink()
        with pytest.raises(ClusterError, match="worker-1-1 did not start"):
            local.up(folder)
    local.up(folder)
    assert workers(folder) == {"worker-0"}
    expected.check_and_write(folder)


def test_rotating_the_tokens_ends_a_resize_as_down_and_up_do(folder: Path):
    def hold_the_resize(*_: object) -> None:
        if (folder / "cluster.run" / "worker-1-0").exists():
            is_joining.set()
            has_stopped.wait()

    def hold_the_rotation(activity: str, _: float | None) -> None:
        if activity != "stopping the nodes":
            has_stopped.set()
            wait([resize])

    is_joining, has_stopped = Event(), Event()
    local.up(folder, local.ClusterOptions(workers=1))
    with ThreadPoolExecutor(1) as thread:
        resize = thread.submit(local.replace, folder, Wish(workers=2), hold_the_resize, 120)
        try:
            assert is_joining.wait(120)
            local.rotate_tokens(folder, hold_the_rotation)
        finally:
            has_stopped.set()
    assert "has been stopped" in str(resize.exception())
    assert workers(folder) == {"worker-0"}


@pytest.mark.parametrize("has_crashed", [False, True])
def test_after_a_rollout_is_killed_at_the_handover_every_command_knows_the_new_model(
    folder: Path, tmp_path: Path, has_crashed: bool
):
    (old := tmp_path / "old").write_bytes(stand_in())
    (new := tmp_path / "new").write_bytes(stand_in(seed=1))
    expected, graph = Expected(), write_graph(tmp_path / "graph")
    succeed(start("up", "--dir", folder, "--graph", graph, "--model", old, "--workers=1"))
    with (
        graphtide.connect(folder) as client,
        start("rollout", "--dir", folder, "--model", new) as killed,
    ):
        eventually(lambda: client.read(IDS, timeout=60).model == model_name(new.read_bytes()), 300)
        killed.kill()
    local.down(folder)
    if has_crashed:  # then `up` leaves the old replica retiring
        (folder / "stopped").unlink()

    expected.change_model(new.read_bytes())
    succeed(start("up", "--dir", folder, "--model", new))
    assert "another model" in refusal("up", "--dir", folder, "--model", old)
    expected.check_and_write(folder)
    succeed(start("verify", "--dir", folder))
    succeed(start("backup", "--dir", folder, tmp_path / "backup"))
    assert (tmp_path / "backup" / "model.safetensors").read_bytes() == new.read_bytes()
    assert model_name(new.read_bytes()) in succeed(start("resize", "--dir", folder))
    assert len(workers(folder)) == 1
    expected.check_and_write(folder)


def test_up_starts_no_cluster_that_would_refuse_its_first_edge(folder: Path):
    small = "--workers=2", "--cores=15", "--memory-limit=800MiB"
    assert "would refuse its first edge" in refusal("up", "--dir", folder, *small)
    assert not processes_naming(folder)
    succeed(start("up", "--dir", folder, "--cores=15", "--memory-limit=2GiB"))
    with graphtide.connect(folder) as client:
        assert client.add_edges([1], [2], timeout=60)


@pytest.mark.parametrize("by_loaders", [False, True])
def test_a_backup_is_restored_even_if_it_fills_its_workers(
    folder: Path, tmp_path: Path, by_loaders: bool
):
    with local.running(tmp_path / "old", local.ClusterOptions(workers=1, cores=1)):
        with graphtide.connect(tmp_path / "old") as client:
            position = client.add_edges([1], [2], timeout=60)
            rows = client.read([1, 2], at_least=position, timeout=60).embeddings
        succeed(start("backup", "--dir", tmp_path / "old", backup := tmp_path / "backup"))
    saved = "--graph", backup, "--model", backup / "model.safetensors"
    small = "--workers=2", "--cores=15", "--memory-limit=800MiB"
    up = start("up", "--dir", folder, *saved, *small, *["--loaders=1"] * by_loaders)
    if by_loaders:
        load_beside(up, folder, backup)
    succeed(up)
    with graphtide.connect(folder) as client:
        assert np.array_equal(client.read([1, 2], timeout=60).embeddings, rows)
