"""All three disks go back to an earlier copy, under processes that have seen what came later."""

import asyncio
import shutil
import signal
from types import SimpleNamespace

import pytest

from graphtide import OutcomeUnknown
from graphtide.log.cuts import CutReader, confirm_cut
from graphtide.log.nats.client.streams import ORDER
from graphtide.log.registry import Registry
from graphtide.log.rollback import RolledBack, raise_alarm
from graphtide.log.writer import LogWriter
from graphtide.metadata.description import change_identity, join_cluster, new_identity
from graphtide.node.worker.view import ServedView
from graphtide.protocol.errors import AnotherCluster
from tests.log.failures import History
from tests.log.helpers import SCHEMA, all_copies_current, found_cluster, record
from tests.log.nats.test_wrong_disks import until_status_says
from tests.log.rig import NODES, LogCluster


def roll_back(cluster, programs):
    """Only these programs are restarted, by the next `start`."""
    for (_, program), process in cluster.processes.items():
        if program in programs:
            process.kill()
            process.wait()
    for node in NODES:
        (cluster.folder / node).rename(cluster.folder / f"lost-{node}")
        (cluster.folder / f"old-{node}").rename(cluster.folder / node)


def run(tmp_path, scenario):
    async def main(cluster):
        async with asyncio.timeout(80), cluster.connected() as log:
            await (history := History(log)).write(10)
            await all_copies_current(log)
            cluster.signal(signal.SIGSTOP, *NODES)
            for node in NODES:
                shutil.copytree(tmp_path / node, tmp_path / f"old-{node}")
            cluster.signal(signal.SIGCONT, *NODES)
            for _ in range(50):
                await history.write(1)
            await scenario(cluster, log)

    with LogCluster(tmp_path) as cluster:
        asyncio.run(main(cluster))


def test_a_sequencer_that_has_seen_more_stops_all_others_and_status_says_so(tmp_path):
    async def scenario(cluster, log):
        roll_back(cluster, ["logserver"])
        for node in NODES[1:]:  # these come back knowing no better
            cluster.processes[node, "sequencer"].kill()
            cluster.processes[node, "sequencer"].wait()
        cluster.start(*NODES)
        await until_status_says(cluster, f"lost what the sequencer of {NODES[0]} has seen")
        with pytest.raises(OutcomeUnknown):
            await LogWriter(log).write(record(0), "later", 0, 3)

    run(tmp_path, scenario)


def test_a_log_that_has_grown_back_to_its_old_length_is_not_taken_for_the_old_one(tmp_path):
    async def scenario(cluster, log):
        reader = CutReader(log, (await ORDER.health(log)).last_sequence)
        while not (cuts := await reader.read()):
            pass
        await confirm_cut(log, cuts[0].index, cuts[0].clock_ms)
        roll_back(cluster, ["logserver", "sequencer"])
        cluster.start(*NODES)
        writer = LogWriter(log)
        for sequence in range(100):
            await writer.write(record(0), "later", sequence, 60)
        with pytest.raises(RolledBack, match="follows another cut"):
            while True:
                await reader.read()
        await all_copies_current(log)
        with pytest.raises(RolledBack, match="another cut has taken the place"):
            await confirm_cut(log, cuts[0].index, cuts[0].clock_ms)

    run(tmp_path, scenario)


@pytest.mark.parametrize("read_indexes", [[6], [7, 9, 8]])
def test_a_worker_takes_no_read_index_from_behind_its_snapshot_or_an_earlier_one(read_indexes):
    view = ServedView()
    view.show(SimpleNamespace(position=7, published=None))
    *rising, last = read_indexes
    for position in rising:
        view.record_read_index(0.0, position)
    with pytest.raises(RolledBack):
        view.record_read_index(1.0, last)


def test_an_alarm_ends_once_a_restored_cluster_has_taken_the_logs_place(tmp_path):
    async def main(cluster):
        async with asyncio.timeout(80), cluster.connected() as log:
            await found_cluster(log, SCHEMA)
            await join_cluster(Registry(log))
            alarm = asyncio.create_task(raise_alarm(log, "a worker", RolledBack("a proof")))
            await until_status_says(cluster, "Restore a backup")
            async with cluster.connected() as restorer:
                await change_identity(Registry(restorer), new_identity())
            with pytest.raises(AnotherCluster):
                await alarm

    with LogCluster(tmp_path, sequencers=False) as cluster:
        asyncio.run(main(cluster))
