"""Deleting registry keys, on real servers."""

import asyncio

import numpy as np
import pytest

from graphtide.graph.vertex_cut import LONGEST_LIST
from graphtide.log.nats.client.streams import REGISTRY
from graphtide.log.registry import Registry
from graphtide.log.rpc import answering
from graphtide.metadata import garbage, split_list
from graphtide.metadata.garbage import (
    RELAY_ABSENCE_S,
    STORE_ABSENCE_S,
    UNUSED_MODELS_KEPT,
    GarbageCollector,
)
from graphtide.metadata.relays import keep_listed, set_relay, status_subject, watch_relays
from graphtide.metadata.stores import Store, StoreDirectory
from graphtide.metadata.topology import Design, change_topology, model_name, read_model, store_model
from tests.log.helpers import SCHEMA, found_cluster
from tests.log.rig import LogCluster

KINDS = "members", "reservations", "takeovers", "applicants"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    async def found():
        async with running.connected() as log:
            await found_cluster(log, SCHEMA)

    with LogCluster(tmp_path_factory.mktemp("log"), sequencers=False) as running:
        asyncio.run(found())
        yield running


def run(cluster, scenario):
    async def main():
        async with asyncio.timeout(120), cluster.connected() as log:
            await scenario(Registry(log))

    asyncio.run(main())


async def join(registry, model, workers):
    """Add a replica, with the keys that its workers would write. Returns those."""
    design = Design(1, workers, await store_model(registry, model), 4)
    [new] = (await change_topology(registry, lambda old: old.with_successors(design))).newest
    keys = {f"{kind}.{new.number}.{each}" for kind in KINDS for each in range(workers)}
    keys |= {f"snapshots.{new.layout.number}.0", f"plans.{new.number}"}
    await asyncio.gather(*(registry.put(key, b"") for key in keys))
    return keys


async def hand_over(registry):
    await change_topology(registry, lambda old: old.handed_over(old.newest).without("retiring"))


def test_rollouts_leave_no_keys_in_the_registry_or_in_a_watcher(cluster):
    async def scenario(registry):
        collector, watcher, counts = GarbageCollector(registry), registry.watch("members."), []
        serving, everything = set(), set()
        for rollout in range(12):  # so that replica 1 is a prefix of others
            joining = await join(registry, b"%d" % rollout, workers=2 + rollout % 2)
            everything |= joining
            while not (watched := (await anext(watcher)).keys()) & joining:
                continue
            assert len(watched) <= 8
            await collector.collect(0)
            assert set((await registry.keys())[0]) & everything == serving | joining
            await hand_over(registry)
            await collector.collect(0)
            serving = joining
            counts.append((await REGISTRY.health(registry.log)).keys)
        assert counts[-1] == counts[-7] > len(serving)
        models = [entry.value for entry in (await registry.entries("models.")).values()]
        assert models == [b"%d" % rollout for rollout in range(11 - UNUSED_MODELS_KEPT, 12)]

    run(cluster, scenario)


def test_relays_that_left_or_died_are_deleted_and_one_that_was_cut_off_returns(cluster):
    async def scenario(registry):
        async def listed():
            return {key.removeprefix("relays.") for key in await registry.entries("relays.")}

        collector, address = GarbageCollector(registry), ("host", 1)
        for name in ("left", "dead", "alive", "cut-off"):
            await set_relay(registry, name, None if name == "left" else address)
        with answering(registry.log, status_subject("alive"), lambda: b"here"):
            for now_s in (0, RELAY_ABSENCE_S):
                await collector.collect(now_s)
            assert await listed() == {"dead", "alive", "cut-off"}
            listing = asyncio.create_task(keep_listed(registry, "cut-off", address))
            await collector.collect(RELAY_ABSENCE_S + 1)
            with answering(registry.log, status_subject("cut-off"), lambda: b"here"):
                while await listed() != {"alive", "cut-off"}:
                    await collector.collect(RELAY_ABSENCE_S + 2)
                async for relays in watch_relays(registry):
                    if "cut-off" in relays:
                        break
            listing.cancel()

    run(cluster, scenario)


def test_the_split_list_stops_at_its_bound(cluster):
    async def scenario(registry):
        ids = np.arange(LONGEST_LIST + 1)
        await split_list.extend_split_list(registry, ids[:-2])
        for _ in range(2):
            assert (await split_list.extend_split_list(registry, ids[-3:])).tolist() == ids[
                :-1
            ].tolist()

    run(cluster, scenario)


def test_a_model_in_parts_counts_as_one_and_goes_as_one(tmp_path):
    models = [bytes([number]) * 3_000_000 for number in range(UNUSED_MODELS_KEPT + 2)]

    async def scenario(registry):
        await found_cluster(registry.log, SCHEMA)
        await join(registry, models[0], workers=1)
        unused = [await store_model(registry, model) for model in models[1:]]
        await GarbageCollector(registry).collect(0.0)
        keys, _ = await registry.keys()
        assert not [key for key in keys if unused[0] in key]
        for model in (models[0], *models[2:]):
            assert await read_model(registry, model_name(model)) == model

    with LogCluster(tmp_path, sequencers=False) as own:
        run(own, scenario)


def test_a_model_that_is_stored_again_during_a_collection_stays(cluster, monkeypatch):
    monkeypatch.setattr(garbage, "UNUSED_MODELS_KEPT", 1)

    async def scenario(registry):
        name, delete = await store_model(registry, b"old"), registry.delete
        await store_model(registry, b"new")

        async def roll_back_and_delete(keys, revision):
            assert f"models.{name}" in keys
            await store_model(registry, b"old")
            await delete(keys, revision)

        registry.delete = roll_back_and_delete
        await GarbageCollector(registry).collect(0)
        assert await asyncio.wait_for(read_model(registry, name), 20) == b"old"

    run(cluster, scenario)


def test_retired_stores_are_dropped_after_a_replacement_unless_they_are_alive(cluster):
    async def scenario(registry):
        collector, directory = GarbageCollector(registry), StoreDirectory(registry)
        alive, gone, used = (Store(name, ("h", 1), False) for name in ("alive", "gone", "used"))
        for store in alive, gone, used:
            await directory.register(store)
        await join(registry, b"model", workers=1)
        await directory.set_retired(["alive", "gone"], retired=True)
        await collector.collect(0)
        assert await directory.list_all() == [alive, gone, used]
        await hand_over(registry)
        await collector.collect(0)
        assert await directory.retired() == {"alive", "gone"}
        await directory.register(alive)  # as its upkeep would
        await collector.collect(STORE_ABSENCE_S + 1)
        assert (await directory.list_all(), await directory.retired()) == ([alive, used], {"alive"})

    run(cluster, scenario)


def test_a_listing_ends_although_its_newest_key_is_deleted_under_it(cluster):
    async def scenario(registry):
        await registry.put("things.a", b"")
        revision, changes = await registry.put("things.b", b""), registry._changes

        async def delete_first(*arguments):
            await registry.delete(["things.b"], revision)
            return await changes(*arguments)

        registry._changes = delete_first
        assert "things.a" in await asyncio.wait_for(registry.entries("things."), 20)

    run(cluster, scenario)
