"""Batches that reach over a million arcs take turns, on a real log. The test plays the workers."""

import asyncio
import contextlib
import signal

import numpy as np
import pytest

from graphtide.log.connection import NoAnswer
from graphtide.log.graph_outline import GraphOutline, PartitionOutline, publish_outline
from graphtide.log.messages import Identity, Progress
from graphtide.log.sequencer.giants import PLACE_LIFE_S, GiantTurns
from graphtide.log.sequencer_client import probe
from graphtide.log.writer import LogWriter
from graphtide.protocol.errors import Overloaded
from graphtide.protocol.updates import Op, Updates, check, encode
from tests.log.helpers import (
    SCHEMA,
    active_sequencer,
    found_cluster,
    probe_patiently,
    read_labels,
    record,
)
from tests.log.rig import LogCluster

DEGREES = [{1: 25_000_000, 2: 25_000_000, 5: 600_000}, {3: 2_000_000, 4: 2_000_000, 6: 600_000}]


def features(*ids: int) -> bytes:
    rows = np.ones((len(ids), SCHEMA.width))
    return encode(check(Updates(Op.SET_FEATURES, ids, features=rows), SCHEMA))


def removal(*ids: int) -> bytes:
    return encode(check(Updates(Op.REMOVE_VERTEX, ids), SCHEMA))


def test_a_batch_reaches_the_arcs_of_each_vertex_that_it_sets_or_removes_once():
    outline = GraphOutline()
    for partition, degrees in enumerate(DEGREES):
        outline.note(PartitionOutline.of(partition, 2, 0, degrees))
    assert outline.reach(features(5, 6, 5, 99)) == 1_200_000
    assert outline.reach(removal(3)) == 2_000_000
    assert outline.reach(record(1)) == outline.reach(b"\xff" * 37) == outline.reach(b"") == 0
    outline.note(PartitionOutline.of(1, 2, 0, {4: 7}))
    assert outline.reach(removal(1, 3, 4)) == 25_000_007


def test_the_next_giant_waits_for_what_queued_behind_the_last_and_for_no_timer():
    turns, first, second = GiantTurns(0), Identity("a", 0), Identity("b", 0)
    turns.note_workers(0, end=0)
    assert not turns.pause_s(first, 0) and turns.pause_s(second, 0)
    turns.note_accepted(first, 10)
    for applied, end in (9, 50), (None, 70), (10, 90), (90, 120):
        turns.note_workers(applied, end)
        assert turns.pause_s(second, 1000.0 * end)
    turns.note_workers(91, end=130)
    assert not turns.pause_s(second, 130_000)


def test_a_writer_that_falls_silent_loses_its_place():
    turns = GiantTurns(5)
    assert turns.pause_s(Identity("gone", 0), 0)
    turns.note_workers(5, end=5)
    assert turns.pause_s(Identity("next", 0), 0.1)
    assert not turns.pause_s(Identity("next", 0), PLACE_LIFE_S)


class Workers:
    """A replica of two, which applies the log at once, but never beyond `limit`."""

    def __init__(self, log) -> None:
        self.limit, self._log, self._rounds = 2**62, log, 0

    async def run(self) -> None:
        newest = 0
        while True:
            for partition, degrees in enumerate(DEGREES):
                publish_outline(self._log, PartitionOutline.of(partition, 2, 0, degrees))
                position = min(newest, self.limit) if partition else newest
                with contextlib.suppress(NoAnswer):
                    newest = await probe(self._log, Progress(0, partition, position))
                    self._rounds += 1

    async def report(self, times: int = 6) -> None:
        enough = self._rounds + times
        while self._rounds < enough:  # noqa: ASYNC110
            await asyncio.sleep(0.02)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    async def found():
        async with cluster.connected() as log:
            await found_cluster(log, SCHEMA, workers=2)

    with LogCluster(tmp_path_factory.mktemp("giants")) as cluster:
        asyncio.run(found())
        yield cluster


def behind_a_giant(cluster, scenario) -> list[int]:
    """Run the scenario while a worker is stuck on vertex 1. Returns the saved labels."""

    async def main():
        async with asyncio.timeout(90), cluster.connected() as log, asyncio.TaskGroup() as tasks:
            workers = Workers(log)
            running = tasks.create_task(workers.run())
            await workers.report()
            start = workers.limit = await probe_patiently(log)
            await LogWriter(log).write(features(1), None, None, 60)
            await scenario(log, workers)
            running.cancel()
            return list((await read_labels(log, start, await probe_patiently(log))).values())

    return asyncio.run(main())


def test_other_batches_pass_a_waiting_giant_even_those_of_its_record_batch(cluster):
    async def scenario(log, workers):
        writer = LogWriter(log)
        giant, *others = [
            asyncio.create_task(writer.write(batch, None, None, 60))
            for batch in (removal(3), record(70), features(5))
        ]
        await asyncio.gather(*others)
        await workers.report()
        together = asyncio.create_task(writer.write(features(6, 5), None, None, 60))
        await workers.report()
        assert not giant.done() and not together.done()
        workers.limit = 2**62
        await asyncio.gather(giant, together)

    assert behind_a_giant(cluster, scenario) == [1, 70, 5, 3, 6]


def test_a_giant_that_times_out_is_not_applied_until_it_is_repeated(cluster):
    async def scenario(log, workers):
        with pytest.raises(Overloaded, match="one at a time"):
            await LogWriter(log).write(features(2), "late", 1, 1.5)
        workers.limit = 2**62
        await workers.report()
        await LogWriter(log).write(record(71), None, None, 60)
        await LogWriter(log).write(features(2), "late", 1, 60)

    assert behind_a_giant(cluster, scenario) == [1, 71, 2]


def test_a_giant_that_two_callers_send_waits_through_a_failover_and_is_applied_once(cluster):
    async def scenario(log, workers):
        calls = asyncio.gather(*(LogWriter(log).write(features(4), "twice", 1, 60) for _ in "ab"))
        await workers.report()
        cluster.processes[await active_sequencer(log), "sequencer"].send_signal(signal.SIGKILL)
        await workers.report(12)
        assert not calls.done()
        workers.limit = 2**62
        first, second = await calls
        workers.limit = first - 1
        assert first == second == await LogWriter(log).write(features(4), "twice", 1, 60)

    assert behind_a_giant(cluster, scenario) == [1, 4]
