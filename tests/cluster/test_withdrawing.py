"""New replicas that are withdrawn take their nodes with them, and no snapshot."""

import asyncio
import contextlib
from functools import partial

import pytest

from graphtide.cluster.replacement import Wish, replace_replicas
from graphtide.cluster.waiting import StepWaiter
from graphtide.log.registry import Registry
from graphtide.metadata.topology import Design, Layout, change_topology, current_topology
from graphtide.protocol.access import Access
from graphtide.protocol.errors import ClusterError
from graphtide.protocol.schema import Schema
from graphtide.snapshots.catalogue import Catalogue
from graphtide.snapshots.saving import Snapshots, open_storage
from graphtide.system.progress import report_nothing
from tests.keys import PARTITIONER
from tests.log.helpers import found_cluster
from tests.log.rig import TOKEN, LogCluster
from tests.snapshots.stores.servers import StoreCluster, fetched, random_source, same

STORES = range(6)
LAYOUT = Layout(0, workers=17)  # so many that workers' stores are used
TWO_REPLICAS = Design(2, LAYOUT.workers, "no-model", output_width=4)


class NodesThatNeverWork:
    """Those of the new replicas. They run their stores, but their workers cannot be started."""

    def __init__(self, stores: StoreCluster, names: tuple[str, ...]) -> None:
        self._stores = stores
        self._names = names

    def fit(self, topology):
        if topology.in_state("joining"):
            raise ClusterError("the workers do not start")
        self._stores.kill(*(int(name.removeprefix("store-")) for name in self._names))

    def of(self, replicas):
        return set(self._names) if set(replicas) - {0} else set()


@pytest.mark.parametrize("by", ["a command that fails", "the next command"])
def test_a_snapshot_outlives_the_withdrawn_nodes_that_had_all_its_copies(tmp_path, by):
    def run(scenario):
        async def main():
            async with asyncio.timeout(120), log.connected() as connection:
                registry = Registry(connection)
                storage = open_storage(registry, stores.storage, TOKEN)
                return await scenario(registry, Snapshots(registry, LAYOUT, storage, PARTITIONER))

        return asyncio.run(main())

    async def begin_to_replace(registry, snapshots):
        for partition in range(LAYOUT.workers):
            await snapshots.save_first(partition, partial(random_source, partition, 9))
        await found_cluster(registry.log, Schema(3), LAYOUT.workers)
        await change_topology(registry, lambda old: old.with_successors(TWO_REPLICAS))
        return (await Catalogue(registry, LAYOUT).snapshots())[0].stores

    async def check(registry, snapshots):
        assert not (await current_topology(registry)).in_state("joining")
        assert same(await fetched(snapshots, 0), random_source(0, 9))

    with LogCluster(tmp_path, sequencers=False) as log, StoreCluster(tmp_path, log, 6) as stores:
        stores.start(*STORES)
        stores.await_registered(len(STORES))
        nodes = NodesThatNeverWork(stores, run(begin_to_replace))
        fails = by == "a command that fails"
        access, wish = Access(list(log.urls), TOKEN), Wish(replicas=2 if fails else 1)
        with pytest.raises(ClusterError, match="not start") if fails else contextlib.nullcontext():
            replace_replicas(access, wish, nodes, StepWaiter(120, report_nothing))
        run(check)
