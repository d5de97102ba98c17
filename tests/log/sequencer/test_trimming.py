"""Trimming, checkpoints and overload, on real servers."""

import asyncio
import contextlib
import math
import time
from itertools import pairwise
from unittest.mock import AsyncMock, Mock

import pytest

from graphtide import InvalidInput, Overloaded
from graphtide.log.connection import NoAnswer
from graphtide.log.cuts import CutReader, LogStart, Trimmed, read_log_start
from graphtide.log.messages import Progress
from graphtide.log.nats.client.streams import CHECKPOINTS, ORDER, SHARDS
from graphtide.log.record_batches import Uploader
from graphtide.log.registry import Registry
from graphtide.log.sequencer.admission import REPORT_LIFE_S
from graphtide.log.sequencer.checkpoints import load_state, save_state
from graphtide.log.sequencer.state import RECENT_WRITES
from graphtide.log.sequencer.stored import STORED_LIFE_S
from graphtide.log.sequencer.trimming import STEP_BYTES, trim, trim_in_steps
from graphtide.log.sequencer_client import probe
from graphtide.log.stream_replicas import StreamHealth
from graphtide.log.writer import LogWriter
from graphtide.metadata.topology import Design, Layout, Topology, change_topology
from graphtide.node.sequencer import process
from graphtide.node.sequencer.config import SequencerConfig
from graphtide.snapshots.catalogue import Catalogue
from tests.log.helpers import SCHEMA, found_cluster, probe_patiently, read_labels, record
from tests.log.rig import NODES, LogCluster
from tests.snapshots.test_catalogue import save


def run(tmp_path, scenario):
    async def main(cluster):
        async with asyncio.timeout(240), cluster.connected() as log:
            await scenario(cluster, log, LogWriter(log))

    with LogCluster(tmp_path, trim_interval_s=3600) as cluster:
        asyncio.run(main(cluster))


async def trim_behind(log, position):
    state = await load_state(log)
    newest = await probe_patiently(log)
    with CutReader(log, state.index + 1).listening() as reader:
        while state.position < newest:
            for cut in await reader.read():
                state.apply(cut)
    while True:  # a copy that lags makes a trim stop short
        with contextlib.suppress(NoAnswer):
            if (log_start := await trim(log, state, position)).position >= position:
                return log_start


async def all_cuts(log):
    """Every cut up to the newest position, from a log that has not been trimmed."""
    newest, cuts = await probe_patiently(log), []
    with CutReader(log, 1).listening() as reader:
        while not cuts or cuts[-1].end < newest:
            cuts += await reader.read()
    return cuts


async def write_until_below_the_trim_offsets(log, writer):
    """Go on until all that is committed by now could be trimmed. Returns its locations.

    A slow or unannounced upload is repeated, and the copy that it leaves behind holds its shard's
    trim offset for `STORED_LIFE_S`. Whether that happens is up to the machine.
    """
    locations = [each.location for cut in await all_cuts(log) for each in cut.placements]
    while True:
        trim_offsets = (await all_cuts(log))[-1].trim_offsets
        if all(each.offset < trim_offsets[each.shard] for each in locations):
            return locations
        await writer.write(record(0), None, None, 60)


def test_a_trimmed_log_keeps_what_follows_and_remembers_its_writers(tmp_path):
    async def scenario(cluster, log, writer):
        positions = [await writer.write(record(n), "w", n, 60) for n in range(60)]
        early = await write_until_below_the_trim_offsets(log, writer)
        before = (await all_cuts(log))[-1]
        uncommitted, _ = await Uploader(log).store(record(0))
        positions += [await writer.write(record(n), "w", n, 60) for n in range(60, 120)]
        cuts = await all_cuts(log)
        log_start = await trim_behind(log, positions[99])

        assert log_start.position == positions[99]
        assert (await ORDER.health(log)).first_sequence == log_start.index > 90
        firsts = [(await shard.health(log)).first_sequence for shard in SHARDS]
        first_kept = cuts[log_start.index - 1]
        assert firsts == first_kept.trim_offsets
        assert len(early) == 60
        assert all(each.offset < firsts[each.shard] for each in early)
        # It can be committed, and so must be kept, until it expires or its sequencer is replaced.
        has_expired = first_kept.clock_ms - before.clock_ms >= STORED_LIFE_S * 1000
        was_dropped = len({cut.sequencer for cut in cuts[before.index - 1 : log_start.index]}) > 1
        assert firsts[uncommitted.shard] <= uncommitted.offset or has_expired or was_dropped

        cluster.kill(*NODES)
        cluster.start(*NODES)
        assert await writer.write(record(0), "w", 0, 90) == positions[0]
        rest = {positions[n]: n for n in range(100, 120)}
        assert await read_labels(log, positions[99], positions[-1]) == rest
        with pytest.raises(ExceptionGroup) as raised:
            await read_labels(log, positions[10], positions[-1])
        assert raised.group_contains(Trimmed)

    run(tmp_path, scenario)


def test_a_record_that_no_active_sequencer_heard_of_is_trimmed_from_an_idle_log(
    tmp_path, monkeypatch
):
    async def scenario():
        async with cluster.connected() as log:
            await Uploader(log).store(record(0))
            config = SequencerConfig(node=NODES[0], log_urls=cluster.urls, token=cluster.token)
            sequencer = process.Sequencer(log, config, state := await load_state(log))
            async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
                running, kept_bytes = tasks.create_task(sequencer.run()), 1
                while kept_bytes:
                    await asyncio.sleep(0.2)
                    with contextlib.suppress(NoAnswer):
                        if state.index:
                            await trim(log, state, 0)
                        kept_bytes = sum([(await each.health(log)).size_bytes for each in SHARDS])
                running.cancel()

    monkeypatch.setattr(process, "STORED_LIFE_S", 0.1, raising=False)
    with LogCluster(tmp_path, sequencers=False) as cluster:
        asyncio.run(asyncio.wait_for(scenario(), 240))


def test_a_long_stretch_is_trimmed_in_steps():
    ends = []

    class Shard:
        async def health(self, _log):
            return StreamHealth("shard0", "log-0", 3, 101, 200, 10 * STEP_BYTES, {})

        async def trim(self, _log, sequence):
            ends.append(sequence)

    asyncio.run(trim_in_steps(None, Shard(), 135))
    assert ends == [111, 121, 131, 135]


@pytest.mark.parametrize(("present", "kept_s"), [(2, 5), (1, 100)])
def test_an_absent_worker_keeps_each_batch_for_one_grace_period(monkeypatch, present, kept_s):
    """A snapshot's position is the time at which it is saved."""

    async def gather_holds(_log, timeout_s):
        now.return_value += timeout_s
        if now() > 300:
            raise TimeoutError
        return []

    async def note_trim(_log, _state, position):
        trims[now()] = position
        return LogStart()

    async def scenario():
        config = SequencerConfig(node="log-0", log_urls=(), token="", trim_interval_s=5)
        sequencer = process.Sequencer(Mock(), config, Mock())
        sequencer._now = now
        await sequencer._keep_trimmed(Mock(workers_at=lambda *_: present, used_share=lambda _: 0))

    now, trims = Mock(return_value=0), {}
    topology = Topology().with_load_begun().with_first_replicas(Design(1, 2, "model", 1), 0)
    monkeypatch.setattr(process, "read_log_start", AsyncMock())
    monkeypatch.setattr(process, "read_topology", AsyncMock(return_value=topology))
    monkeypatch.setattr(process, "saved_positions", AsyncMock(side_effect=lambda _: {0: now()}))
    monkeypatch.setattr(process, "gather_holds", gather_holds)
    monkeypatch.setattr(process, "trim", note_trim)
    with pytest.raises(TimeoutError):
        asyncio.run(scenario())
    assert trims == {now_s: now_s - kept_s for now_s in range(kept_s, 301, 5)}


@pytest.mark.alone
def test_a_resize_that_was_killed_before_it_had_workers_does_not_hold_the_log(tmp_path):
    async def is_trimmed_behind_a_new_snapshot(log, patience_s):
        position = await LogWriter(log).write(record(0), None, None, 60)
        await save(Catalogue(Registry(log), Layout(0, 1)), 0, position)
        deadline_s = time.monotonic() + patience_s
        while (await read_log_start(log)).position < position:
            if time.monotonic() > deadline_s:
                return False
            await asyncio.sleep(0.05)
        return True

    async def scenario():
        async with asyncio.timeout(240), cluster.connected() as log:
            await found_cluster(log, SCHEMA)
            await is_trimmed_behind_a_new_snapshot(log, math.inf)
            larger = Design(1, 2, "no-model", 4)
            await change_topology(Registry(log), lambda old: old.with_successors(larger))
            assert await is_trimmed_behind_a_new_snapshot(log, 3)  # three grace periods

    with LogCluster(tmp_path, trim_interval_s=0.05) as cluster:
        asyncio.run(scenario())


def test_a_pair_that_is_too_old_is_an_error(tmp_path):
    async def scenario(_cluster, _log, writer):
        batch = record(0)
        for first in range(0, RECENT_WRITES * 3 // 2, 1024):
            sequences = range(first, first + 1024)
            await asyncio.gather(*(writer.write(batch, "w", n, 120) for n in sequences))
        with pytest.raises(InvalidInput, match="too old"):
            await writer.write(batch, "w", 0, 60)

    run(tmp_path, scenario)


class StuckWorker:
    """Reports no progress. Should the machine stall, the log rightly takes it for dead."""

    def __init__(self):
        self._reports = []  # when each was sent, and when it was answered

    async def report(self, log):
        while True:
            with contextlib.suppress(NoAnswer):
                sent_s = time.monotonic()
                await probe(log, Progress(0, 0, 0))
                self._reports.append((sent_s, time.monotonic()))

    def may_have_seemed_dead(self, since_s):
        spans = pairwise([*self._reports, (None, time.monotonic())])
        return any(end >= max(since_s, start + REPORT_LIFE_S) for (start, _), (_, end) in spans)


def test_writers_are_refused_while_the_workers_lag_and_nothing_refused_is_applied(tmp_path):
    async def scenario(_cluster, log, writer):
        await found_cluster(log, SCHEMA)
        worker, saved = StuckWorker(), {}
        reporting = asyncio.create_task(worker.report(log))
        with pytest.raises(Overloaded):
            for label in range(10_000):
                refused_s = time.monotonic()
                saved[await writer.write(record(label), "w", label, 60)] = label
                await asyncio.sleep(0.05)
        with pytest.raises(Overloaded):
            for later in range(10_000, 20_000):
                saved[await writer.write(record(later), None, None, 60)] = later
                assert worker.may_have_seemed_dead(refused_s)
                await asyncio.sleep(0.05)
        assert await writer.write(record(0), "w", 0, 60) == min(saved)

        reporting.cancel()  # with no workers at all, holding writes back would not help
        await asyncio.sleep(1.5)
        saved[await writer.write(record(label), "w", label, 60)] = label
        assert await read_labels(log, 0, max(saved)) == saved

    run(tmp_path, scenario)


def test_only_the_newest_checkpoint_is_kept(tmp_path):
    async def scenario():
        async with asyncio.timeout(120), cluster.connected() as log:
            state = await load_state(log)
            for _ in range(3):
                await CHECKPOINTS.append(log, "part", b"of a save that failed", None, 30)
                state.cut_bytes += 10_000
                [part] = (await save_state(log, state)).parts
                assert (await CHECKPOINTS.health(log)).first_sequence == part

    with LogCluster(tmp_path, sequencers=False) as cluster:
        asyncio.run(scenario())
