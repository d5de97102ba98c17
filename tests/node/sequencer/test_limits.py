"""Writers at the sequencer's limits. It runs in this process, so that those can be made small."""

import asyncio

import pytest
from typer.testing import CliRunner

from graphtide import InvalidInput, OutcomeUnknown, Overloaded
from graphtide.cli.main import app
from graphtide.log.messages import AddSources
from graphtide.log.named_writers import move_bookmark, read_bookmark
from graphtide.log.registry import Registry
from graphtide.log.sequencer import state
from graphtide.log.sequencer.checkpoints import load_state
from graphtide.log.sequencer_client import ask_until_answered, sequencer_status
from graphtide.log.writer import LogWriter
from graphtide.node.sequencer.config import SequencerConfig
from graphtide.node.sequencer.process import Sequencer
from tests.log.helpers import read_labels, record
from tests.log.rig import LogCluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LogCluster(tmp_path_factory.mktemp("log"), sequencers=False) as running:
        yield running


def run(cluster, scenario):
    async def main():
        config = SequencerConfig(node="log-0", log_urls=cluster.urls, token=cluster.token)
        async with asyncio.timeout(120), cluster.connected() as log, asyncio.TaskGroup() as tasks:
            sequencing = tasks.create_task(Sequencer(log, config, await load_state(log)).run())
            await scenario(log)
            sequencing.cancel()

    asyncio.run(main())


async def command(cluster, *words):
    access = ["--log", ",".join(cluster.urls), "--token", cluster.token]
    result = await asyncio.to_thread(CliRunner().invoke, app, ["writers", *words, *access])
    return result.output or str(result.exception)


def test_a_name_past_the_limit_is_refused_until_an_admin_forgets_another(cluster, monkeypatch):
    async def scenario(log):
        write = LogWriter(log).write
        start = await write(record(0), None, None, 60)
        monkeypatch.setattr(state, "MAX_NAMES", (await sequencer_status(log)).usage.names + 2)
        await write(record(1), "old", 7, 60)
        await write(record(2), "kept", 0, 60)
        with pytest.raises(Overloaded, match="graphtide writers forget"):
            await write(record(3), "new", 0, 60)
        with pytest.raises(Overloaded, match="graphtide writers forget"):
            await move_bookmark(log, "new", b"", b"1")
        assert "old\t7\t0.0\n" in await command(cluster, "list")
        assert "no writer named 'typo'" in await command(cluster, "forget", "old", "typo")
        assert "Forgot 0 names" in await command(cluster, "forget", "--idle-hours", "1")
        assert "Forgot 1 name." in await command(cluster, "forget", "old")
        with pytest.raises(InvalidInput, match="too old"):
            await write(record(4), "old", 7, 60)
        end = await write(record(5), "new", 0, 60)
        assert list((await read_labels(log, start, end)).values()) == [1, 2, 5]

    run(cluster, scenario)


def test_a_name_that_was_forgotten_can_still_be_erased(cluster):
    async def scenario(log):
        first = await LogWriter(log).write(record(1), "twice", 7, 60)
        assert "Forgot 1 name." in await command(cluster, "forget", "twice")
        assert "no writer named 'typo'" in await command(cluster, "forget", "--erase", "typo")
        assert "Forgot 1 name." in await command(cluster, "forget", "--erase", "twice")
        assert await LogWriter(log).write(record(2), "twice", 0, 60) > first

    run(cluster, scenario)


@pytest.mark.parametrize("room", [0, 9])
def test_a_source_of_edges_is_forgotten_only_by_its_own_name(cluster, monkeypatch, room):
    async def scenario(log):
        async def sources():
            return set((await ask_until_answered(log, AddSources({}, []))).sources)

        for name in (names := ["ingest.0123", "kafka/old-group/topic/0"]):
            await move_bookmark(log, name, b"", b"1")
        monkeypatch.setattr(state, "MAX_NAMES", (await sequencer_status(log)).usage.names + room)
        assert "Forgot 2 names" in await command(cluster, "forget", *names)
        assert await sources() == {"files", "kafka/old-group/topic"}
        await command(cluster, "forget", "source/files", "source/kafka/old-group/topic")
        assert not await sources()

    run(cluster, scenario)


def test_a_client_whose_session_expired_early_begins_another(cluster, monkeypatch):
    monkeypatch.setattr(state, "MAX_SESSIONS", 2)

    async def scenario(log):
        clients = [LogWriter(log) for _ in range(5)] * 2
        positions = [await each.write(record(n), None, None, 60) for n, each in enumerate(clients)]
        labels = await read_labels(log, positions[0] - 1, positions[-1])
        assert list(labels.values()) == list(range(10))
        assert (await sequencer_status(log)).usage.sessions <= 3

    run(cluster, scenario)


@pytest.mark.parametrize("has_heard_the_log", [False, True])
def test_writes_that_time_out_early_do_not_each_take_a_name(cluster, has_heard_the_log):
    async def scenario(log):
        client, other, positions = LogWriter(log), LogWriter(log), set()
        await (client if has_heard_the_log else other).write(record(0), None, None, 60)
        before = (await sequencer_status(log)).usage.names
        for _ in range(3):
            with pytest.raises(OutcomeUnknown) as caught:
                await client.write(record(1), None, None, 0)
            positions.add(await other.write(record(1), *caught.value.args, 60))
        assert len(positions) == 3
        assert (await sequencer_status(log)).usage.names - before == (not has_heard_the_log)

    run(cluster, scenario)


def test_bookmarks_in_the_registry_are_moved_to_the_sequencer(cluster):
    async def as_the_last_release_did():
        async with asyncio.timeout(60), cluster.connected() as log:
            await Registry(log).put("ingest.a", b"row 7")
            await Registry(log).put("ingest.abused", bytes(1_000_000))

    async def scenario(log):
        assert await read_bookmark(log, "ingest.a") == b"row 7"
        assert await Registry(log).entries("ingest.") == {}

    asyncio.run(as_the_last_release_did())
    for _takeover in range(2):
        run(cluster, scenario)
