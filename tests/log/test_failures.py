"""Real servers that are killed, paused, and given empty or old disks."""

import asyncio
import shutil
import signal

import pytest

from graphtide import OutcomeUnknown
from graphtide.log.connection import NoAnswer
from graphtide.log.nats.client.streams import ORDER
from graphtide.log.nats.server.disk import TRUST_FILE
from graphtide.log.sequencer_client import probe
from graphtide.log.writer import LogWriter
from tests.log.failures import run
from tests.log.helpers import active_sequencer, all_copies_current, record
from tests.log.rig import NODES


def test_writes_in_flight_outlive_a_killed_leader_and_a_paused_sequencer(tmp_path):
    async def scenario(cluster, history):
        node = (await ORDER.health(history.log)).leader
        writing = asyncio.create_task(history.write(600))
        await asyncio.sleep(0.05)
        cluster.kill(node)
        await writing
        cluster.start(node)
        await all_copies_current(history.log)

        node = await active_sequencer(history.log)
        writing = asyncio.create_task(history.write(600))
        await asyncio.sleep(0.05)
        cluster.signal(signal.SIGSTOP, node)
        await writing
        cluster.signal(signal.SIGCONT, node)
        await history.write(600)

    run(tmp_path, scenario)


def test_without_a_majority_nothing_is_answered_and_the_pair_can_be_repeated(tmp_path):
    async def scenario(cluster, history):
        others = set(NODES) - {await active_sequencer(history.log)}
        cluster.signal(signal.SIGSTOP, *others)
        with pytest.raises(NoAnswer):
            await probe(history.log)
        with pytest.raises(OutcomeUnknown) as unknown:
            await history.writer.write(record(999), None, None, 1)
        cluster.signal(signal.SIGCONT, *others)
        pair = unknown.value.writer, unknown.value.sequence
        position = await LogWriter(history.log).write(record(999), *pair, 90)
        assert await history.writer.write(record(999), *pair, 90) == position
        history.labels[position] = 999

    run(tmp_path, scenario)


def test_an_old_disk_cannot_vote_acknowledged_writes_away(tmp_path):
    intact, rolled_back, lagging = NODES

    async def scenario(cluster, history):
        cluster.signal(signal.SIGSTOP, rolled_back)
        shutil.copytree(tmp_path / rolled_back, tmp_path / "old")
        cluster.signal(signal.SIGCONT, rolled_back)
        cluster.kill(lagging)
        await history.write(50)
        cluster.signal(signal.SIGSTOP, intact)
        cluster.kill(rolled_back)
        shutil.rmtree(tmp_path / rolled_back)
        (tmp_path / "old").rename(tmp_path / rolled_back)
        cluster.start(rolled_back, lagging)  # a majority, and neither has the last 50 writes
        with pytest.raises(OutcomeUnknown):
            await LogWriter(history.log).write(record(0), "w", 0, 6)
        cluster.signal(signal.SIGCONT, intact)

    run(tmp_path, scenario)


def test_all_nodes_are_killed_and_one_comes_back_empty(tmp_path):
    async def scenario(cluster, history):
        cluster.kill(*NODES)
        shutil.rmtree(tmp_path / NODES[2])
        cluster.start(*NODES)
        await history.write(50)
        await all_copies_current(history.log)
        cluster.kill(NODES[0])

    run(tmp_path, scenario)


def test_an_operator_can_start_without_a_node_that_is_gone(tmp_path):
    async def scenario(cluster, _history):
        cluster.kill(*NODES[1:])
        (tmp_path / NODES[1] / TRUST_FILE).touch()
        cluster.start(NODES[1])

    run(tmp_path, scenario)


@pytest.mark.timeout(60)
@pytest.mark.xfail(reason="journal/bugs/node_restarts_while_another_is_away.md", strict=True)
def test_a_node_starts_by_itself_without_one_that_is_gone(tmp_path):
    """After a crash. `nats/test_shutdown.py` has planned restarts."""

    async def scenario(cluster, history):
        cluster.kill(*NODES[1:])
        cluster.start(NODES[1])
        await asyncio.wait_for(history.write(1), 15)

    run(tmp_path, scenario)
