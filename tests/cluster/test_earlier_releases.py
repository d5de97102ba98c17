"""Clusters that a real earlier release left on disk and in S3 still open, and lose nothing."""

import json
import tarfile
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import graphtide
from graphtide.cluster.bootstrap import _require_agreement
from graphtide.cluster.config import load_config, save_config
from graphtide.cluster.local import commands as local
from graphtide.cluster.local.options import ClusterOptions
from graphtide.metadata.description import Description
from graphtide.metadata.storage import Bucket, Stores
from graphtide.metadata.topology import Design, Topology
from graphtide.protocol.errors import ClusterError
from graphtide.protocol.schema import Schema
from tests.cluster.recording import (
    EDGES,
    READ_TYPES,
    RECORDED,
    TYPED_IDS,
    WRITER,
    bucket_in_environment,
)
from tests.cluster.test_commands import Expected
from tests.cluster.test_replacing import trimmed_position
from tests.cluster.waiting import eventually
from tests.log.rig import free_ports
from tests.snapshots.stores.servers import objects_of


def move_to_free_ports(config_file: Path) -> None:
    config = load_config(config_file)
    ports = iter(free_ports(len(config.nodes)))
    log_nodes, worker_nodes, [gateway] = (
        [replace(node, port=next(ports)) for node in nodes]
        for nodes in (config.log_nodes, config.worker_nodes, [config.gateway])
    )
    moved = replace(config, log_nodes=log_nodes, worker_nodes=worker_nodes, gateway=gateway)
    save_config(moved, config_file)


def unpack(name: str, root: Path) -> list[dict]:
    """Returns what its release wrote, and got back."""
    with tarfile.open(RECORDED / f"{name}.tar.xz") as archive:
        archive.extractall(root, filter="data")
    move_to_free_ports(root / "cluster" / "cluster.json")
    return json.loads((root / "writes.json").read_text())


@pytest.mark.parametrize("name", ["4293658-stores", "4293658-s3"])
def test_a_recorded_cluster_serves_on_from_where_it_stopped(tmp_path: Path, name: str) -> None:
    def snapshots() -> set[str]:
        if bucket:
            return {each["path"] for each in objects_of(bucket).list("0").collect()}
        return {str(path) for path in folder.glob("nodes/*/snapshots/p*")}

    def blobs(paths: set[str]) -> set[Path]:
        return {Path(path).parent for path in paths}

    folder, objects, bucket = tmp_path / "cluster", tmp_path / "objects", None
    writes, expected = unpack(name, tmp_path), Expected()
    with ExitStack() as stack:
        if objects.exists():
            bucket = stack.enter_context(bucket_in_environment(tmp_path))
            for path in filter(Path.is_file, objects.rglob("*")):
                objects_of(bucket).put(str(path.relative_to(objects)), path.read_bytes())
        recorded = snapshots()
        assert recorded
        stack.enter_context(local.running(folder, arrival=local.Arrival.MOVED))
        with graphtide.connect(folder, seen=writes[-1]["seen"]) as client:
            for sequence, (src, dst) in enumerate(EDGES):
                expected.oracle.apply(graphtide.Updates([0] * len(src), src, dst, [0] * len(src)))
                repeated = client.add_edges(src, dst, writer=WRITER, sequence=sequence)
                assert repeated == writes[sequence]["position"]
            expected.check(client)
            expected.write(client)
            expected.check(client)
        eventually(lambda: trimmed_position(folder) >= expected.position)
        if bucket:  # the log has moved, and so may be an image whose original needs those
            eventually(lambda: len(blobs(snapshots() - recorded)) == len(blobs(recorded)))
            replaced = snapshots() - recorded
            with graphtide.connect(folder) as client:
                expected.write(client)
            eventually(lambda: not replaced & snapshots())
            assert recorded < snapshots()
        else:
            eventually(lambda: not recorded & snapshots())


def check_rows(client: graphtide.Client, last: dict) -> None:
    for type, recorded in zip(READ_TYPES, last["embeddings"], strict=True):
        rows = client.read(TYPED_IDS, type=type, timeout=60).embeddings
        np.testing.assert_allclose(rows, recorded, rtol=0, atol=1e-5)


def test_a_recorded_cluster_with_types_has_its_rows_and_its_writers(tmp_path: Path) -> None:
    writes, folder = unpack("7adf3aaf-typed", tmp_path), tmp_path / "cluster"
    with (
        local.running(folder, arrival=local.Arrival.MOVED),
        graphtide.connect(folder, seen=writes[-1]["seen"]) as client,
    ):
        for write in writes:
            named = {"writer": write["writer"], "sequence": write["sequence"]}
            assert client.write(graphtide.Updates(**write["updates"]), **named) == write["position"]
        position = client.remove_vertices([99], type="buyer")  # after any second application
        client.read(TYPED_IDS, type="buyer", at_least=position, timeout=60)
        check_rows(client, writes[-1])


def test_a_recorded_backup_is_restored(tmp_path: Path) -> None:
    writes, backup = unpack("7adf3aaf-typed", tmp_path), tmp_path / "backup"
    options = ClusterOptions(
        graph=backup, model=backup / "model.safetensors", cores=1, compact=True
    )
    with local.running(tmp_path / "new", options), graphtide.connect(tmp_path / "new") as client:
        check_rows(client, writes[-1])


def test_init_may_be_repeated_after_a_resize_though_the_first_size_was_not_recorded() -> None:
    description = Description(schema=Schema(3), storage=Stores())
    first = Topology().with_load_begun().with_first_replicas(Design(1, 2, "model", 4), 0)
    with pytest.raises(ClusterError, match="a different --workers"):
        _require_agreement(ClusterOptions(workers=3), description, first)
    joined = first.with_successors(Design(2, 3, "model", 4))
    resized = joined.handed_over(joined.in_state("joining"))
    _require_agreement(ClusterOptions(workers=2, replicas=1), description, resized)


@pytest.mark.parametrize(
    "options", [ClusterOptions(graph=Path("backup")), ClusterOptions(loaders=2)]
)
def test_init_refuses_a_graph_that_it_can_neither_load_nor_compare(options: ClusterOptions) -> None:
    description = Description(schema=Schema(3), storage=Stores())
    topology = Topology().with_load_begun().with_first_replicas(Design(1, 2, "model", 4), 0)
    with pytest.raises(ClusterError, match="has its graph already"):
        _require_agreement(options, description, topology)


def test_init_may_be_repeated_without_its_s3_options_as_it_could_before() -> None:
    description = Description(schema=Schema(3), storage=Bucket("s3://a/b", {"region": "here"}))
    topology = Topology().with_load_begun().with_first_replicas(Design(1, 2, "model", 4), 0)
    _require_agreement(ClusterOptions(bucket=Bucket("s3://a/b")), description, topology)
    for other in Bucket("s3://a/c"), Bucket("s3://a/b", {"region": "there"}):
        with pytest.raises(ClusterError, match="a different --s3"):
            _require_agreement(ClusterOptions(bucket=other), description, topology)


def test_up_may_be_repeated_without_its_s3_options() -> None:
    existing = ClusterOptions(bucket=Bucket("s3://a/b", {"region": "here"}))
    ClusterOptions(bucket=Bucket("s3://a/b")).check_agrees_with(existing)
    for other in Bucket("s3://a/c"), Bucket("s3://a/b", {"region": "there"}):
        with pytest.raises(ClusterError, match="a different 'bucket'"):
            ClusterOptions(bucket=other).check_agrees_with(existing)


def test_an_unfinished_up_keeps_its_s3_options_until_it_is_given_others() -> None:
    unfinished = ClusterOptions(bucket=Bucket("s3://a/b", {"region": "here"}))
    assert ClusterOptions(bucket=Bucket("s3://a/b")).over(unfinished) == unfinished
    moved = ClusterOptions(bucket=Bucket("s3://a/c")).over(unfinished)
    assert moved.bucket == Bucket("s3://a/c", {"region": "here"})
    other = ClusterOptions(bucket=Bucket("s3://a/b", {"endpoint": "there"}))
    assert other.over(unfinished) == other
