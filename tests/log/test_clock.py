"""The clock by which edges expire, in a real log whose sequencers fail and have wrong clocks."""

import asyncio
import contextlib
import itertools
import time

import numpy as np
import pytest

from graphtide.log import wall_clocks
from graphtide.log.sequencer.checkpoints import load_state, read_state
from graphtide.log.sequencer.trimming import trim
from graphtide.log.sequencer_client import dated_probe, newest_position, sequencer_status
from graphtide.log.writer import LogWriter
from graphtide.metadata.description import Description
from graphtide.metadata.storage import Stores
from graphtide.node.sequencer import process
from graphtide.node.sequencer.config import SequencerConfig
from graphtide.protocol.errors import InvalidInput, Overloaded
from graphtide.protocol.schema import KeepRule, Schema
from graphtide.protocol.updates import Updates, check, encode
from tests.log.helpers import active_sequencer, running_feed
from tests.log.rig import NODES, LogCluster

TIMED = Schema(4, keep=(KeepRule(within_ms=1000),))
DAY_MS = 86_400_000


def now_ms():
    return int(1000 * time.time())


def edges(*times, op=0):
    ends = [1] * len(times)
    return encode(check(Updates(op, ends, ends, time=np.array(times, "datetime64[ms]")), TIMED))


class Sequencers:
    """Those of the three nodes, in this process, each with a wall clock that can be set."""

    def __init__(self, cluster, monkeypatch):
        self.errors_ms = dict.fromkeys(NODES, 0)
        self._cluster, self._monkeypatch, self._running = cluster, monkeypatch, {}
        monkeypatch.setattr(wall_clocks, "_read_own", self._read)

    @contextlib.asynccontextmanager
    async def of(self, schema, **described):
        async def description(registry):
            if "start_clock" not in described:  # as `initialise` does
                start_ms, _ = await wall_clocks.real_time_ms(registry.log)
                described.setdefault("start_clock", start_ms)
            return Description(schema=schema, storage=Stores(), **described)

        self._monkeypatch.setattr(process, "wait_for_description", description)
        async with (
            asyncio.timeout(120),
            self._cluster.connected() as log,
            asyncio.TaskGroup() as self.tasks,
        ):
            self.start(*NODES)
            yield log
            self.kill(*self._running)

    def start(self, *nodes):
        self._running |= {node: self.tasks.create_task(self._run(node)) for node in nodes}

    def kill(self, *nodes):
        for node in nodes:
            self._running.pop(node).cancel()

    async def _run(self, node):
        config = SequencerConfig(node=node, log_urls=(), token="", audit_interval_s=0.3)
        async with self._cluster.connected() as log:
            await process.Sequencer(log, config, await load_state(log)).run()

    def _read(self, node, incarnation):
        clocks_ms = now_ms() + self.errors_ms[node], int(1000 * time.monotonic())
        return wall_clocks.Reading(node, incarnation, *clocks_ms)


@pytest.fixture
def sequencers(tmp_path, monkeypatch):
    with LogCluster(tmp_path, sequencers=False) as cluster:
        yield Sequencers(cluster, monkeypatch)


async def replay(log, start, end, index=0, workers=1):
    """The clock at each position, and the first time in each batch."""
    clocks, times = {}, {}
    async with running_feed(log, start, index, workers, schema=TIMED) as feed:
        for position in range(start + 1, end + 1):
            assert await asyncio.to_thread(feed.wait, position - 1, 60)
            for run in feed.take(position):
                assert run.clocks.tolist() == [feed.clock_at(position)]
                times[position] = int(run.updates.time[0])
            clocks[position] = feed.clock_at(position)
    return clocks, times


def test_a_real_clock_follows_real_time_through_wrong_clocks_and_failovers(sequencers):
    async def keep_writing(log, written):
        writer = LogWriter(log)
        while True:
            began_ms = now_ms()
            position = await writer.write(edges(None), None, None, 60)
            written[position] = began_ms, now_ms()

    async def scenario():
        async with sequencers.of(TIMED) as log:
            written = {}
            writing = [sequencers.tasks.create_task(keep_writing(log, written)) for _ in range(3)]
            for is_active, error_ms in itertools.product([True, False], [400 * DAY_MS, -DAY_MS]):
                active = await active_sequencer(log)
                wrong = next(node for node in NODES if (node == active) == is_active)
                sequencers.errors_ms = dict.fromkeys(NODES, 0) | {wrong: error_ms}
                while list((await sequencer_status(log)).clock_errors_ms) != [wrong]:
                    pass
                await asyncio.sleep(1.2)
                sequencers.kill(active)
                await asyncio.sleep(1.5)
                sequencers.start(active)
            for each in writing:
                each.cancel()
            end = await newest_position(log) + 3 + 3  # the last three are ticks
            clocks, times = await replay(log, 0, end)
            assert end not in times
            assert clocks[end - 1] < clocks[end] < now_ms() + 1000
            assert list(clocks.values()) == sorted(clocks.values())
            for position, (began_ms, ended_ms) in written.items():
                assert began_ms - 1000 < times[position] == clocks[position] < ended_ms + 1000
            others, _ = await replay(log, end // 2, end, index=1, workers=2)
            assert others.items() <= clocks.items()

            write = LogWriter(log).write
            with pytest.raises(InvalidInput, match=r"row 1: the time .* over a day ahead"):
                await write(edges(None, now_ms() + DAY_MS + 60_000), "early", 1, 60)
            with pytest.raises(InvalidInput, match="over a day ahead"):
                await write(edges(now_ms() + 2 * DAY_MS, op=1), None, None, 60)
            soon_ms = now_ms() + DAY_MS - 60_000
            await write(edges(soon_ms, op=1), None, None, 60)
            last = await write(edges(soon_ms), "early", 1, 60)
            clocks, times = await replay(log, end, last)
            assert (len(times), times[last]) == (2, soon_ms)
            assert clocks[last] < now_ms() + 1000

            active = await active_sequencer(log)
            sequencers.kill(*set(NODES) - {active})
            while (await sequencer_status(log)).accepts_writes:
                pass
            with pytest.raises(Overloaded, match="cannot hear the clocks of two log nodes"):
                await write(edges(None), None, None, 60)

    asyncio.run(scenario())


def test_a_jump_of_the_clock_that_all_log_nodes_share_moves_nothing(sequencers):
    async def scenario():
        async with sequencers.of(TIMED) as log:
            write = LogWriter(log).write
            first = await write(edges(None), None, None, 60)
            sequencers.errors_ms = dict.fromkeys(NODES, 40 * DAY_MS)
            while len((await sequencer_status(log)).clock_errors_ms) < 2:
                pass
            with pytest.raises(Overloaded, match="graphtide accept-clock"):
                await write(edges(None), None, None, 60)
            sequencers.errors_ms = dict.fromkeys(NODES, 0)
            while not (await sequencer_status(log)).accepts_writes:
                pass
            began_ms = now_ms()
            last = await write(edges(None), None, None, 60)
            clocks, _ = await replay(log, first, last)
            assert began_ms - 2000 < clocks[last] < now_ms() + 1000

    asyncio.run(scenario())


def test_no_other_clock_ticks_and_a_manual_one_outlasts_trimming_and_restarts(sequencers):
    async def stands_still(log):
        before = await newest_position(log)
        await asyncio.sleep(0.6)
        return await newest_position(log) == before

    async def scenario():
        async with sequencers.of(Schema(4)) as log:
            assert await stands_still(log)
            assert (await sequencer_status(log)).time_ms is None
        async with sequencers.of(TIMED, clock="manual", start_clock=500) as log:
            writer = LogWriter(log)
            positions = [
                await writer.write(edges(None), None, None, 60),
                await writer.advance_clock(7000, 60),
                await writer.advance_clock(6000, 60),
                await writer.write(edges(9 * DAY_MS), None, None, 60),
            ]
            clocks, times = await replay(log, 0, positions[-1])
            assert positions == sorted(set(positions))
            assert [clocks[each] for each in positions] == [500, 7000, 7000, 7000]
            assert list(times.values()) == [500, 9 * DAY_MS]
            assert await stands_still(log)
            end, clock_ms = await dated_probe(log, None)
            assert (await trim(log, await read_state(log, clock_ms), end)).position == end
            sequencers.kill(*NODES)
            sequencers.start(*NODES)
            last = await writer.write(edges(None), None, None, 60)
            assert (await replay(log, end, last))[1] == {last: 7000}
            many = await asyncio.gather(*(writer.advance_clock(8000 + at, 60) for at in range(200)))
            clocks, _ = await replay(log, last, max(many))
            assert all(clocks[position] >= 8000 + at for at, position in enumerate(many))
            assert len(set(many)) < len(many)  # they did not wait for a cut each

    asyncio.run(scenario())
