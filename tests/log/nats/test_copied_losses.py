"""Real servers, several of which lack the same records, as after one has copied another's loss."""

import asyncio
import contextlib
import re

import msgspec
import pytest

from graphtide.log.connection import connect
from graphtide.log.cuts import LOG_START_KEY
from graphtide.log.nats.client.streams import BARRIER_KEY, REGISTRY, SHARDS
from graphtide.log.nats.server.disk import TRUST_FILE
from graphtide.log.nats.server.files import last_sequences
from graphtide.log.nats.server.raft import hand_over_streams
from graphtide.log.registry import Registry
from graphtide.log.rpc import if_answered
from tests.log.failures import History
from tests.log.helpers import all_copies_current, read_labels
from tests.log.nats.test_holes import records_missing, stop_cleanly, until_all_verified, until_whole
from tests.log.nats.test_wrong_disks import until_status_says
from tests.log.rig import NODES, LogCluster
from tests.log.sequencer.test_trimming import trim_behind


def run_patiently(tmp_path, scenario):
    """Two refills in turn take long on a crowded disk."""

    async def main(cluster):
        async with asyncio.timeout(280), cluster.connected() as log:
            await scenario(cluster, History(log))

    with LogCluster(tmp_path) as cluster:
        asyncio.run(main(cluster))


async def until_said(cluster, words, *nodes):
    for node in nodes:
        while words not in (cluster.folder / f"{node}-logserver.log").read_text():  # noqa: ASYNC110
            await asyncio.sleep(0.1)


async def lose_first_blocks(cluster, history, *nodes):
    await history.fill(60)
    for node in NODES:
        await until_whole(cluster, node)
    for node in nodes:
        await stop_cleanly(cluster, node)
        seconds = list((cluster.folder / node).rglob("streams/shard?/msgs/2.blk"))
        assert seconds
        for block in seconds:
            block.with_name("1.blk").unlink()


def test_two_copies_that_lack_the_same_beginning_are_refilled_from_the_third(tmp_path):
    async def scenario(cluster, history):
        await lose_first_blocks(cluster, history, *NODES[:2])
        cluster.start(*NODES)
        await until_all_verified(cluster)
        assert [await records_missing(cluster, node) for node in NODES] == [0, 0, 0]
        await history.check()

    run_patiently(tmp_path, scenario)
    assert "damaged" not in (tmp_path / f"{NODES[2]}-logserver.log").read_text()


@pytest.mark.parametrize("does_return", [True, False])
def test_two_such_copies_wait_for_the_third_or_an_operator(tmp_path, does_return):
    *damaged, sound = NODES

    def trust():
        for node in damaged:
            (tmp_path / node / TRUST_FILE).touch()

    async def scenario(cluster, history):
        await lose_first_blocks(cluster, history, *damaged)
        cluster.kill(sound)
        trust()
        cluster.start(*damaged)
        await until_said(cluster, "waiting for the server of a missing log node", *damaged)
        if does_return:
            cluster.start(sound)
            await until_said(cluster, "this copy of the log is damaged", *damaged)
            assert all(
                (each / "1.blk").exists() for each in (tmp_path / sound).rglob("shard?/msgs")
            )
        else:
            trust()
        await history.write(1)

    run_patiently(tmp_path, scenario)


class ReaderIsStuck(Exception):
    """Unlike a timeout in the set-up, this is the known bug."""


@pytest.mark.xfail(
    strict=True,
    raises=ReaderIsStuck,
    reason="journal/bugs/trusting_short_copies_does_not_resume_writes.md",
)
def test_a_reader_gets_past_batches_that_no_copy_has(tmp_path):
    def has_batches():
        return any(map(last_sequences, tmp_path.rglob("streams/shard?/msgs/*.blk")))

    async def scenario(_cluster, history):
        await history.write(5)
        for shard in SHARDS:
            await shard.trim(history.log, (await shard.health(history.log)).last_sequence + 1)
        await all_copies_current(history.log)
        for _ in range(200):  # a copy counts as current before it has applied the trim
            with contextlib.suppress(FileNotFoundError):
                if not has_batches():
                    break
            await asyncio.sleep(0.1)
        try:
            await asyncio.wait_for(read_labels(history.log, 0, max(history.labels)), 3)
        except TimeoutError as error:
            raise ReaderIsStuck from error

    run_patiently(tmp_path, scenario)


async def put_in_an_old_block(registry):
    await registry.put("kept", b"a value to lose")
    for _ in range(5):  # so that it is in an older block, and in no Raft log
        await registry.put("large", bytes(4 << 20))


def lose_the_key(folder):
    for block in folder.rglob("streams/registry/msgs/1.blk"):
        block.write_bytes(block.read_bytes().replace(b"to lose", b"is lost"))


def test_copies_that_all_lack_a_key_of_the_registry_are_not_verified(tmp_path):
    async def scenario(cluster, history):
        await put_in_an_old_block(registry := Registry(history.log))
        await until_all_verified(cluster)
        for node in NODES:
            await stop_cleanly(cluster, node)
        lose_the_key(tmp_path)
        cluster.start(*NODES)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(until_all_verified(cluster), 30)
        await until_status_says(cluster, "a whole copy of registry")
        for node in NODES:
            (tmp_path / node / TRUST_FILE).touch()
        assert await registry.get("kept") is None

    run_patiently(tmp_path, scenario)


def test_a_short_copy_is_not_elected_though_its_logs_are_the_longest(tmp_path):
    """It would pass its loss on to the node that was away."""
    short, sound, away = NODES

    async def scenario(cluster, history):
        await until_all_verified(cluster)
        cluster.kill(away)
        await put_in_an_old_block(registry := Registry(history.log))
        own = await connect([cluster.urls[0]], cluster.token)
        while not (health := await if_answered(REGISTRY.health(own))) or health.leader != short:
            hand_over_streams(own, [short])
            await asyncio.sleep(1)
        cluster.kill(sound)
        await if_answered(REGISTRY.append(own, BARRIER_KEY, b""))
        await own.close()
        await stop_cleanly(cluster, short)
        lose_the_key(tmp_path / short)
        (output := tmp_path / f"{short}-logserver.log").write_text("")
        cluster.start(*NODES)
        await until_all_verified(cluster)
        before_refill, _ = output.read_text().split("discarding this copy", 1)
        assert not re.search("new stream leader.*registry", before_refill)
        assert "lacks records" not in (tmp_path / f"{away}-logserver.log").read_text()
        assert (await registry.get("kept")).value == b"a value to lose"

    run_patiently(tmp_path, scenario)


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

    run_patiently(tmp_path, scenario)
    assert not any("lacks records" in path.read_text() for path in tmp_path.glob("*.log"))
