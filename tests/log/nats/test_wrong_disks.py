"""Real servers, of which one has a disk that is old or damaged while another is away."""

import asyncio
import contextlib
import os
import shutil
import signal

import psutil
import pytest

from graphtide import OutcomeUnknown
from graphtide.cluster.status import survey
from graphtide.log.connection import SYSTEM_USER, NoAnswer, connect
from graphtide.log.nats.client.streams import RECORD_BATCH_KEY, SHARDS
from graphtide.log.nats.server.disk import TRUST_FILE, LogDisk
from graphtide.log.nats.server.raft import hand_over_streams, raft_groups
from graphtide.log.rpc import if_answered
from graphtide.log.writer import LogWriter
from graphtide.protocol.access import Access
from tests.log.failures import run
from tests.log.helpers import all_copies_current, record
from tests.log.nats.test_holes import stop_cleanly, until_all_verified
from tests.log.rig import NODES
from tests.snapshots.stores.servers import eventually

INTACT, WRONG, LAGGING = NODES


def server_of(cluster, node):
    [server] = psutil.Process(cluster.processes[node, "logserver"].pid).children()
    return server


async def new_server_of(cluster, node):
    """As soon as there is one."""
    while True:
        with contextlib.suppress(ValueError):
            if (server := server_of(cluster, node)).name() == "nats-server":
                return server
        await asyncio.sleep(0.005)


def copy_disk(cluster, node):
    cluster.signal(signal.SIGSTOP, node)
    shutil.copytree(cluster.folder / node, cluster.folder / "old")
    cluster.signal(signal.SIGCONT, node)


def put_back_disk(cluster, node):
    shutil.rmtree(cluster.folder / node)
    (cluster.folder / "old").rename(cluster.folder / node)


def raft_logs(cluster, node):
    return (cluster.folder / node).glob("jetstream/SYSTEM/_js_/S-*")


async def until_status_says(cluster, words):
    access = Access(list(cluster.urls), cluster.token)
    while words not in (amiss := (await asyncio.to_thread(survey, access)).amiss or ""):
        pass
    return amiss


async def nothing_is_acknowledged(history):
    with pytest.raises(OutcomeUnknown):
        await LogWriter(history.log).write(record(0), "w", 0, 4)


def test_an_old_disk_elects_nobody_while_the_server_that_has_everything_hangs(tmp_path):
    async def scenario(cluster, history):
        copy_disk(cluster, WRONG)
        cluster.kill(LAGGING)
        await history.write(50)
        (hung := server_of(cluster, INTACT)).suspend()
        cluster.kill(WRONG)
        put_back_disk(cluster, WRONG)
        cluster.start(WRONG, LAGGING)
        assert TRUST_FILE in await until_status_says(cluster, f"the server of {INTACT}, which may")
        await nothing_is_acknowledged(history)
        hung.resume()

    run(tmp_path, scenario)


def test_after_a_power_loss_a_cut_raft_log_loses_to_a_sound_one_whatever_the_notes_say(tmp_path):
    async def scenario(cluster, history):
        cluster.kill(LAGGING)
        before = {block: block.stat().st_size for block in (tmp_path / WRONG).rglob("*.blk")}
        await history.write(50)
        cluster.kill(*NODES)
        for block in (tmp_path / WRONG).rglob("*.blk"):  # the server may have begun new ones
            os.truncate(block, before.get(block, 0))
        LogDisk(tmp_path / INTACT).save_progress(0)
        cluster.start(*NODES)

    run(tmp_path, scenario)


def test_after_a_power_loss_nobody_waits_for_the_longest_log_if_its_stream_is_lost(tmp_path):
    shard = SHARDS[0]

    async def store(log):
        with contextlib.suppress(NoAnswer):
            return await shard.append(log, RECORD_BATCH_KEY, b"never committed", None, 1)

    async def scenario(cluster, history):
        while not await store(history.log):
            pass
        await all_copies_current(history.log)
        await stop_cleanly(cluster, WRONG)
        cluster.start(WRONG)
        await until_all_verified(cluster)
        through_wrong = await connect([cluster.urls[NODES.index(WRONG)]], cluster.token)
        while not (health := await if_answered(shard.health(through_wrong))) or (
            health.leader != WRONG
        ):
            hand_over_streams(through_wrong, [WRONG])
            await asyncio.sleep(1)
        cluster.signal(signal.SIGSTOP, INTACT, LAGGING)
        await store(through_wrong)
        await through_wrong.close()
        cluster.kill(*NODES)
        for block in (tmp_path / WRONG).rglob(f"streams/{shard.name}/msgs/*.blk"):
            block.write_bytes(b"")
        cluster.start(*NODES)
        await all_copies_current(history.log)

    run(tmp_path, scenario)


def test_a_term_that_reads_as_erased_flash_goes_no_further(tmp_path):
    async def scenario(cluster, _history):
        cluster.kill(WRONG)
        for group in raft_logs(cluster, WRONG):
            (group / "tav.idx").write_bytes(b"\xff" * 16)
        cluster.start(WRONG)
        await until_all_verified(cluster)

    run(tmp_path, scenario)


def test_no_server_starts_with_a_file_that_makes_it_a_majority_by_itself(tmp_path):
    async def scenario(cluster, _history):
        cluster.kill(WRONG)
        files = sorted((tmp_path / WRONG).rglob("peers.idx"))
        for size, path in enumerate(files[:2]):
            path.write_bytes(bytes([size]) + path.read_bytes()[1:])
        LogDisk(tmp_path / WRONG).force_check()
        assert sorted((tmp_path / WRONG).rglob("peers.idx")) == files[2:]
        cluster.start(WRONG)
        await until_all_verified(cluster)

    run(tmp_path, scenario)


def test_a_node_that_crashes_while_another_is_still_empty_does_not_wait_for_it(tmp_path):
    async def scenario(cluster, history):
        cluster.kill(WRONG)
        shutil.rmtree(tmp_path / WRONG)
        cluster.start(WRONG)
        (await new_server_of(cluster, WRONG)).suspend()  # so it stays empty
        cluster.kill(INTACT)
        cluster.start(INTACT)
        async with asyncio.timeout(25):
            await history.write(1)

    run(tmp_path, scenario)


def test_a_server_restarts_without_a_node_that_is_gone_but_only_on_the_same_disk(tmp_path):
    async def scenario(cluster, history):
        await until_all_verified(cluster)
        cluster.kill(LAGGING)
        for _ in range(2):  # the second has not yet opened its groups
            (server := await new_server_of(cluster, WRONG)).kill()
            await asyncio.to_thread(server.wait)
        await history.write(50)

        cluster.signal(signal.SIGSTOP, WRONG)
        server_of(cluster, WRONG).kill()
        shutil.copytree(tmp_path / WRONG, tmp_path / "old")
        put_back_disk(cluster, WRONG)
        cluster.signal(signal.SIGCONT, WRONG)
        await until_status_says(cluster, f"both other log nodes to answer {WRONG}")
        cluster.start(LAGGING)

    run(tmp_path, scenario)


def test_trust_that_comes_when_no_node_is_missing_is_not_kept_for_a_later_start(tmp_path):
    async def scenario(cluster, _history):
        (mark := tmp_path / WRONG / TRUST_FILE).touch()
        await asyncio.to_thread(eventually, lambda: not mark.exists(), 30)
        cluster.kill(*NODES)
        cluster.start(WRONG)
        await until_status_says(cluster, f"both other log nodes to answer {WRONG}")
        cluster.start(*NODES)

    run(tmp_path, scenario)


def test_status_says_what_a_node_waits_for_while_no_server_runs(tmp_path):
    async def scenario(cluster, _history):
        cluster.kill(*NODES)
        cluster.start(INTACT, WRONG)
        assert TRUST_FILE in await until_status_says(cluster, "both other log nodes to answer")
        cluster.start(LAGGING)

    run(tmp_path, scenario)


def test_the_files_show_what_the_server_says_and_an_empty_disk_keeps_the_terms_it_is_given(
    tmp_path,
):
    async def scenario(cluster, history):
        await history.fill(30)  # several blocks, and snapshots
        cluster.kill(LAGGING)
        shutil.rmtree(tmp_path / LAGGING)
        disk = LogDisk(tmp_path / LAGGING)
        disk.raise_terms(dict.fromkeys(LogDisk(tmp_path / INTACT).stored_groups(), 1000))
        cluster.start(LAGGING)
        await until_all_verified(cluster)
        system = await connect(cluster.urls, cluster.token, SYSTEM_USER)
        for node in NODES:
            before = await raft_groups(system, node)
            stored = LogDisk(tmp_path / node).stored_groups()
            after = await raft_groups(system, node)
            assert stored.keys() == before.keys()
            for name, group in stored.items():
                assert before[name].last_entry <= group.last_entry <= after[name].last_entry
                assert 1000 <= before[name].term <= group.term <= after[name].term
        await system.close()

    run(tmp_path, scenario)
