"""Real servers, several of which lack the same records, as after one has copied another's loss."""

import asyncio

import msgspec

from graphtide.log.cuts import LOG_START_KEY
from graphtide.log.registry import Registry
from tests.log.failures import History, run
from tests.log.nats.test_holes import records_missing, stop_cleanly, until_all_verified
from tests.log.rig import NODES, LogCluster
from tests.log.sequencer.test_trimming import trim_behind


async def lose_first_blocks(cluster, *nodes):
    for node in nodes:
        await stop_cleanly(cluster, node)
        seconds = list((cluster.folder / node).rglob("streams/shard?/msgs/2.blk"))
        assert seconds
        for block in seconds:
            block.with_name("1.blk").unlink()


def test_two_copies_that_lack_the_same_beginning_are_refilled_from_the_third(tmp_path):
    async def scenario(cluster, history):
        await history.fill(60)
        await until_all_verified(cluster)
        await lose_first_blocks(cluster, *NODES[:2])
        cluster.start(*NODES)
        await until_all_verified(cluster)
        assert [await records_missing(cluster, node) for node in NODES] == [0, 0, 0]

    run(tmp_path, scenario)
    assert "damaged" not in (tmp_path / f"{NODES[2]}-logserver.log").read_text()


def test_trims_are_no_loss_even_if_an_earlier_release_recorded_no_offsets(tmp_path):
    async def scenario(cluster, history):
        for _ in range(3):
            await history.fill(10)
            start = await trim_behind(history.log, max(history.labels))
        old = {name: getattr(start, name) for name in ("index", "position", "stored_bytes")}
        await Registry(history.log).put(LOG_START_KEY, msgspec.json.encode(old))
        cluster.kill(*NODES)
        cluster.start(*NODES)
        await until_all_verified(cluster)

    async def main(cluster):
        async with asyncio.timeout(80), cluster.connected() as log:
            await scenario(cluster, History(log))

    with LogCluster(tmp_path) as cluster:
        asyncio.run(main(cluster))
    assert not any("lacks records" in path.read_text() for path in tmp_path.glob("*.log"))
