"""The catalogue against a registry whose reads can be made as stale as we like."""

import asyncio
import itertools

import pytest

from graphtide.log.registry import Entry
from graphtide.metadata.topology import (
    TOPOLOGY_KEY,
    Design,
    Layout,
    Topology,
    TopologyConflict,
    as_topology,
    change_topology,
)
from graphtide.snapshots.catalogue import Catalogue, safe_position
from graphtide.snapshots.manifest import SavedSnapshot
from graphtide.snapshots.stores.blobs import Blob

DESIGN = Design(replicas=1, workers=2, model="a", output_width=4)


class RegistryWithHistory:
    def __init__(self) -> None:
        self.history: list[dict[str, Entry]] = [{}]
        self.peeks_at = itertools.repeat(-1)

    async def get(self, key):
        return self.history[-1].get(key)

    async def entries(self, prefix):
        return self.history[-1]

    async def peek(self, key):
        return self.history[next(self.peeks_at)].get(key)

    async def compare_and_set(self, key, value, revision):
        if self.history[-1].get(key, Entry(b"", 0)).revision != revision:
            return None
        self.history.append({**self.history[-1], key: Entry(value, len(self.history))})
        return len(self.history) - 1


async def save(catalogue: Catalogue, partition: int, position: int) -> SavedSnapshot:
    upload_id = (await catalogue.begin(partition, position)).open_uploads[-1]
    snapshot = SavedSnapshot(
        position, Blob(catalogue.layout.number, partition, upload_id.number, 1, 1)
    )
    await catalogue.commit(snapshot)
    return snapshot


async def begin_load(registry) -> Catalogue:
    topology = await change_topology(registry, Topology.with_load_begun)
    return Catalogue(registry, Layout(topology.next_layout - 1, DESIGN.workers))


async def finish_load(registry, catalogue: Catalogue) -> list[SavedSnapshot]:
    loaded = [await save(catalogue, partition, 0) for partition in range(DESIGN.workers)]
    number = catalogue.layout.number
    await change_topology(registry, lambda old: old.with_first_replicas(DESIGN, number))
    return loaded


def test_no_mix_of_stale_reads_hands_out_a_snapshot_of_an_interrupted_load():
    async def scenario():
        registry = RegistryWithHistory()
        interrupted, second = await begin_load(registry), await begin_load(registry)
        with pytest.raises(TopologyConflict, match="at the same time"):
            await finish_load(registry, interrupted)
        loaded = await finish_load(registry, second)
        answers = set()
        for moments in itertools.product(range(len(registry.history)), repeat=2):
            registry.peeks_at = iter(moments)
            for layout in as_topology(await registry.peek(TOPOLOGY_KEY)).layouts:
                answers.add(await Catalogue(registry, layout).newest(0))
        assert answers == {None, loaded[0]}
        with pytest.raises(TopologyConflict, match="loaded a graph already"):
            await begin_load(registry)

    asyncio.run(scenario())


def test_the_safe_position_is_that_of_the_last_partition_of_any_replica_to_commit():
    async def scenario():
        registry = RegistryWithHistory()
        assert await safe_position(registry) == 0
        old = await begin_load(registry)
        await finish_load(registry, old)
        await save(old, 0, 70)
        await old.begin(1, 90)
        assert await safe_position(registry) == 0
        await save(old, 1, 40)
        assert await safe_position(registry) == 40

        resized = DESIGN._replace(workers=1)
        topology = await change_topology(registry, lambda each: each.with_successors(resized))
        await save(old, 1, 100)
        assert await safe_position(registry) == 0
        successors = topology.in_state("joining")
        await save(Catalogue(registry, successors[0].layout), 0, 80)
        assert await safe_position(registry) == 70
        await change_topology(registry, lambda each: each.handed_over(successors))
        assert await safe_position(registry) == 80  # a retiring worker may never save again
        await change_topology(registry, lambda each: each.without("retiring"))
        assert await safe_position(registry) == 80

    asyncio.run(scenario())
