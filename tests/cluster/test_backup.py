"""Backups of a graph with split vertices, from snapshots that lag the log by different amounts."""

import asyncio
from functools import partial

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest

from graphtide.cluster import backup, capture
from graphtide.cluster.backup import back_up
from graphtide.dataflow.exchange.routing import route
from graphtide.graph.changes import Changes
from graphtide.graph.partition import Partition
from graphtide.graph.snapshot.writing import Streamed
from graphtide.graph.vertex_cut import Outdated
from graphtide.log.named_writers import current_state
from graphtide.log.registry import Registry
from graphtide.log.writer import LogWriter
from graphtide.metadata.split_list import extend_split_list
from graphtide.metadata.topology import Design, Layout, Topology, change_topology
from graphtide.model.files import stand_in
from graphtide.protocol.batches import Batches
from graphtide.protocol.errors import ClusterError
from graphtide.protocol.schema import Schema
from graphtide.protocol.tokens import token_fingerprint
from graphtide.protocol.updates import Updates, check, encode
from graphtide.snapshots.holds import gather_holds
from graphtide.snapshots.saving import Snapshots, open_storage
from graphtide.tables import backups
from graphtide.tables.graph_files import find_pieces, read_piece
from graphtide.tables.inventory import discrepancy, read_list, take_inventory
from graphtide_lab.runners.simulator.schemas import fit_to_schema, typed_ids
from graphtide_lab.runners.simulator.trial import churn
from tests.graph.test_attributes import TYPED, expected, multigraph
from tests.keys import PARTITIONER
from tests.log.helpers import found_cluster
from tests.log.rig import NODES, LogCluster
from tests.snapshots.stores.servers import StoreCluster, eventually

SAVED_AFTER = (5, 30, 17)  # batches, by partition


@pytest.fixture
def many_files(monkeypatch):
    """On several threads, as for a large graph."""
    monkeypatch.setattr(backup, "_BYTES_IN_A_FILE", 1)
    monkeypatch.setattr(backup, "_SNAPSHOT_BYTES_FOR_A_WRITER", 1)


@pytest.fixture(params=["at once", "a batch at a time"])
def rounds(request, monkeypatch):
    def write_each(spill, runs):
        for batch in (each for run in runs for each in run):
            write(spill, [Batches.of([batch])])

    write = capture.Spill.write_from_log
    if request.param != "at once":
        monkeypatch.setattr(capture.Spill, "write_from_log", write_each)
        monkeypatch.setattr(capture, "_LEAST_ROUND_BYTES", 0)
        monkeypatch.setattr(capture, "_ROUND_SHARE", 0)


@pytest.mark.parametrize("schema", [Schema(3), TYPED], ids=["plain", "typed"])
def test_a_backup_holds_each_edge_once_as_of_the_end_of_the_log(
    tmp_path, schema, many_files, rounds
):
    random = np.random.default_rng(5)
    ids = random.integers(2**63, size=100)
    drawn = [updates for updates in churn(random, ids, schema.width, 60) if len(updates.op)]
    stream = [check(updates, schema) for updates in fit_to_schema(random, drawn, schema)]
    ids = typed_ids(ids, schema)
    layout = Layout(0, len(SAVED_AFTER))

    async def scenario(log, storage):
        registry, writer = Registry(log), LogWriter(log)
        await found_cluster(log, schema, layout.workers)
        await registry.put("models.no-model", stand_in())
        split_ids = await extend_split_list(registry, ids[:4])
        snapshots = Snapshots(
            registry, layout, open_storage(registry, storage, cluster.token), PARTITIONER
        )
        graphs = [
            Partition(schema, layout.workers, index=index, partitioner=PARTITIONER)
            for index in range(layout.workers)
        ]
        graphs[1].split(split_ids, Changes())  # the others have yet to hear of the list
        for count, batch in enumerate(stream, 1):
            position = await writer.write(encode(batch), None, None, 60)
            parts = route(batch, layout.workers, position, PARTITIONER, graphs[0].widths)
            for index, routed in enumerate(parts):
                graphs[index].apply(*routed)
                if count == SAVED_AFTER[index]:
                    await snapshots.save_first(index, partial(Streamed, graphs[index], position))
        manifest = await back_up(log, cluster.token, tmp_path / "backup", 60, lambda _: None)
        assert manifest.position >= position
        assert manifest.tokens == (token_fingerprint(cluster.token),)
        assert manifest.log_urls == cluster.urls

    async def main(storage):
        async with cluster.connected() as log:
            await scenario(log, storage)

    with LogCluster(tmp_path) as cluster, StoreCluster(tmp_path, cluster) as stores:
        asyncio.run(main(stores.storage))
    written, backed_up = multigraph(schema), multigraph(schema)
    for batch in stream:
        written.apply(batch)
    for piece in (pieces := find_pieces(tmp_path / "backup", schema)):
        for batch in read_piece(piece, schema):
            backed_up.apply(batch)
    found = take_inventory(tmp_path / "backup", (each.path for each in pieces), with_digests=True)
    assert discrepancy([read_list(tmp_path / "backup")], found) is None
    assert all(file.mark for file in found)
    assert (backed_up.features, backed_up.edges) == expected(written)[:2]
    assert {ids[0], ids[1]} <= {end for edge in written.edges for end in edge[:2]}


@pytest.mark.parametrize(
    "step", ["_new_copy", "_convert"], ids=["while copying", "while converting"]
)
def test_a_backup_begins_afresh_when_the_cluster_has_shrunk(tmp_path, monkeypatch, step):
    schema, ids = Schema(3), np.arange(50)
    batch = check(Updates(0, ids, ids + 100), schema)

    async def save(registry, layout):
        storage = open_storage(registry, stores.storage, cluster.token)
        graphs = [Partition(schema, layout.workers, n, PARTITIONER) for n in range(layout.workers)]
        parts = route(batch, layout.workers, 0, PARTITIONER, graphs[0].widths)
        for index, (graph, routed) in enumerate(zip(graphs, parts, strict=True)):
            graph.apply(*routed)
            snapshots = Snapshots(registry, layout, storage, PARTITIONER)
            await snapshots.save_first(index, partial(Streamed, graph, 0))

    async def shrink():
        async with cluster.connected() as log:
            registry, design = Registry(log), Design(1, 1, "no-model", 4)
            joining = await change_topology(registry, lambda old: old.with_successors(design))
            await save(registry, Layout(1, 1))
            shrunk = joining.handed_over(joining.in_state("joining")).without("retiring")
            await change_topology(registry, lambda _: shrunk)

    def pause_after_partition_1(attempt, partition, *others):
        result = original(attempt, partition, *others)
        if partition == 1:
            asyncio.run(shrink())
            eventually(lambda: not any(stores.files(store, 2) for store in range(3)))
            if step == "_convert":
                raise Outdated("a vertex is no longer split")
        return result

    async def main():
        async with cluster.connected() as log:
            await save(Registry(log), Layout(0, 3))
            await found_cluster(log, schema, 3)
            await Registry(log).put("models.no-model", stand_in())
            await back_up(log, cluster.token, tmp_path / "backup", 20, lambda _: None)

    owner = capture.Capture if step == "_new_copy" else backup
    original = getattr(owner, step)
    monkeypatch.setattr(owner, step, pause_after_partition_1)
    with LogCluster(tmp_path) as cluster, StoreCluster(tmp_path, cluster) as stores:
        asyncio.run(main())
    assert sorted(pq.read_table(tmp_path / "backup/edges")["src"].to_pylist()) == ids.tolist()
    assert not list((tmp_path / "backup").rglob("*.snapshot"))


async def found_with_an_empty_snapshot(log, stores, token):
    registry, schema = Registry(log), Schema(3)
    await found_cluster(log, schema)
    await registry.put("models.no-model", stand_in())
    storage = open_storage(registry, stores.storage, token)
    snapshots = Snapshots(registry, Layout(0, 1), storage, PARTITIONER)
    await snapshots.save_first(0, partial(Streamed, Partition(schema, 1, 0, PARTITIONER), 0))


def test_a_backup_has_the_model_that_served_at_its_position(tmp_path, monkeypatch):
    async def roll_out_first(log):
        registry, design = Registry(log), Design(1, 1, "next-model", 4)
        await registry.put("models.next-model", stand_in(seed=1))
        topology = await change_topology(registry, lambda old: old.heading_for(design))
        if joining := topology.in_state("joining"):
            await change_topology(registry, lambda old: old.handed_over(joining))
        return await current_state(log)

    async def main():
        async with cluster.connected() as log:
            await found_with_an_empty_snapshot(log, stores, cluster.token)
            return await back_up(log, cluster.token, tmp_path / "backup", 60, lambda _: None)

    monkeypatch.setattr(capture, "current_state", roll_out_first)
    with LogCluster(tmp_path) as cluster, StoreCluster(tmp_path, cluster) as stores:
        assert asyncio.run(main()).model == "next-model"
    assert (tmp_path / "backup" / backups.MODEL).read_bytes() == stand_in(seed=1)


def test_a_backup_begins_again_once_the_serving_models_tables_have_other_rows(monkeypatch):
    async def rolled_out(_):
        joined = first.with_successors(design._replace(tables=first.next_layout))
        return joined.handed_over(joined.in_state("joining"))

    first = Topology().with_load_begun().with_first_replicas(design := Design(1, 1, "model", 4), 0)
    monkeypatch.setattr(backup, "current_topology", rolled_out)
    with pytest.raises(capture.Replaced):
        asyncio.run(backup._require_same_model(None, first.serving[0], 60))


def test_a_backup_gives_up_on_a_log_that_dies_after_the_snapshots_are_copied(tmp_path, monkeypatch):
    async def die_before_the_next_position(log):
        state = await current_state(log)
        cluster.kill(*NODES)
        return msgspec.structs.replace(state, position=state.position + 1000)

    async def main():
        async with asyncio.timeout(90), cluster.connected() as log:
            await found_with_an_empty_snapshot(log, stores, cluster.token)
            with pytest.raises(ClusterError, match="did not answer for 5 s"):
                await back_up(log, cluster.token, tmp_path / "backup", 5, lambda _: None)

    monkeypatch.setattr(capture, "current_state", die_before_the_next_position)
    with LogCluster(tmp_path) as cluster, StoreCluster(tmp_path, cluster) as stores:
        asyncio.run(main())


def test_a_backup_holds_the_log_while_it_copies(tmp_path, monkeypatch):
    load = Snapshots.load

    async def load_once_the_hold_is_heard(snapshots, partition):
        while not (holds := await gather_holds(snapshots._log, 0.2)):
            pass
        assert [hold.position for hold in holds] == [0]
        return await load(snapshots, partition)

    async def main():
        async with cluster.connected() as log:
            await found_with_an_empty_snapshot(log, stores, cluster.token)
            await back_up(log, cluster.token, tmp_path / "backup", 20, lambda _: None)

    monkeypatch.setattr(Snapshots, "load", load_once_the_hold_is_heard)
    with LogCluster(tmp_path) as cluster, StoreCluster(tmp_path, cluster) as stores:
        asyncio.run(main())
