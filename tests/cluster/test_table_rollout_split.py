"""A split vertex's edges are in other partitions than its row of a table."""

import asyncio
from functools import partial

import numpy as np

from graphtide import Op, Updates
from graphtide.cluster.table_rollout import NewTables, TableRows
from graphtide.dataflow.exchange.routing import route
from graphtide.graph.changes import Changes
from graphtide.graph.partition import Partition
from graphtide.graph.snapshot.contents import SnapshotFeatures, contents_of
from graphtide.graph.snapshot.writing import Streamed
from graphtide.log.registry import Registry
from graphtide.metadata.description import Description
from graphtide.metadata.split_list import extend_split_list, read_split_list
from graphtide.metadata.topology import Layout
from graphtide.model.files import load_model
from graphtide.protocol.updates import check
from graphtide.snapshots import codec
from graphtide.snapshots.saving import Snapshots, open_storage
from tests.cluster.test_table_rollout import OWN_ROWS, X, train
from tests.keys import PARTITIONER
from tests.log.helpers import found_cluster
from tests.log.rig import LogCluster
from tests.snapshots.stores.servers import StoreCluster


def test_a_split_vertex_without_features_gets_its_row_if_it_has_an_edge_anywhere(tmp_path):
    ids = np.arange(40)
    owners = PARTITIONER.owners(ids, 2)
    (giant, edgeless), follower = ids[owners == 0][:2], ids[owners == 1][0]
    new = train(tmp_path, 2, np.array([giant, edgeless, follower]))
    schema = load_model(new.model.read_bytes()).schema
    batch = check(Updates(Op.ADD_EDGE, [follower], [giant]), schema)
    rows = partial(TableRows, new.graph, schema, (), ((), OWN_ROWS))
    graphs = [Partition(schema, 2, index, PARTITIONER) for index in range(2)]

    async def roll_out(log):
        await found_cluster(log, schema, 2)
        registry = Registry(log)
        storage = open_storage(registry, stores.storage, cluster.token)
        before, after = (Snapshots(registry, Layout(n, 2), storage, PARTITIONER) for n in range(2))
        split = await extend_split_list(registry, np.array([giant, edgeless]))
        for index, routed in enumerate(route(batch, 2, 0, PARTITIONER, graphs[0].widths)):
            graphs[index].split(split, Changes())
            graphs[index].apply(*routed)
            await before.save_first(index, partial(Streamed, graphs[index], 0))
        description = Description(schema=schema, storage=stores.storage, partitioner=PARTITIONER)
        tables = NewTables(log, cluster.token, description, ())
        await tables.read(rows, schema)
        await tables.save(Layout(0, 2), Layout(1, 2), lambda *_: None)
        tables.close()
        _, content = await after.open(0)
        image = await asyncio.to_thread(codec.decode, content, await read_split_list(registry))
        return await asyncio.to_thread(list, contents_of(image, graphs[0]))

    async def main():
        async with cluster.connected() as log:
            return await roll_out(log)

    with LogCluster(tmp_path) as cluster, StoreCluster(tmp_path, cluster) as stores:
        parts = [each for each in asyncio.run(main()) if isinstance(each, SnapshotFeatures)]
    found = [(each.ids.tolist(), each.features[:, X:].tolist()) for each in parts]
    assert found == [([giant], new.rows[:1].tolist())]
