"""The sequencer process against real servers, with a clock that the test sets."""

import asyncio

from graphtide.log.cuts import append_cut
from graphtide.log.messages import AdmissionQuery, Mark, Probe, ReplyTo
from graphtide.log.sequencer.admission import Admission
from graphtide.log.sequencer.checkpoints import load_state
from graphtide.log.sequencer.leader import Leader
from graphtide.log.sequencer_client import ask
from graphtide.node.sequencer.config import SequencerConfig
from graphtide.node.sequencer.process import Sequencer
from tests.log.rig import LogCluster


async def lead(log, requests):
    """Take over without having read any cut, and return the positions that were answered."""
    state, answered = await load_state(log), []
    sequencer = Sequencer(log, SequencerConfig(node="log-0", log_urls=(), token=""), state)
    sequencer._now = lambda: 0.0
    leader = Leader("log-0", state, Admission(1 << 30), 5.0, 0.0)
    log.publish = lambda *_: answered.append(state.position)
    for request in requests:
        leader.receive(ReplyTo("reply", b""), request, 0.0)
        if not await sequencer._cut(leader):
            break
    return answered


def test_a_restarted_sequencer_does_not_take_the_cuts_of_its_last_run_for_its_own(tmp_path):
    """If it did, it would prove position 0 fresh while the log is at 2."""

    async def scenario():
        async with asyncio.timeout(60), cluster.connected() as log:
            assert await lead(log, [Probe(None), Probe(None), Mark(0, 1), Mark(0, 1)]) == [
                0,
                0,
                1,
                2,
            ]
            assert await lead(log, [Probe(None), Probe(None)]) == []

    with LogCluster(tmp_path, sequencers=False) as cluster:
        asyncio.run(scenario())


def test_a_cut_that_was_damaged_on_its_way_acknowledges_nothing(tmp_path, monkeypatch):
    def append_damaged(log, index, record, timeout_s):
        damaged = record[:-1] + bytes([record[-1] ^ 1])
        return append_cut(log, index, damaged if index == 2 else record, timeout_s)

    async def scenario():
        async with asyncio.timeout(60), cluster.connected() as log:
            assert await lead(log, [Mark(0, 1), Mark(0, 1)]) == [1]

    monkeypatch.setattr("graphtide.node.sequencer.process.append_cut", append_damaged)
    with LogCluster(tmp_path, sequencers=False) as cluster:
        asyncio.run(scenario())


def test_a_standby_replaces_an_unfit_node_at_once_and_answers_what_was_asked_meanwhile(tmp_path):
    async def scenario():
        async with asyncio.timeout(30), cluster.connected() as log, cluster.connected() as other:
            await lead(other, [Probe(None)])
            config = SequencerConfig(node="log-1", log_urls=(), token="")
            sequencer = Sequencer(log, config, await load_state(log))
            sequencer._now = lambda: 0.0  # so no silence is ever long enough
            log.is_unfit = lambda node: node == "log-0"
            log.doubt = lambda: None  # a move to another server may lose the one request
            append, asking = sequencer._append, asyncio.Future()

            async def append_after_a_request(cut):
                if not asking.done():
                    asking.set_result(asyncio.create_task(ask(log, AdmissionQuery(), 20)))
                    await asyncio.sleep(0.2)
                    sequencer._now = lambda: 0.001  # the least time between two cuts
                return await append(cut)

            sequencer._append = append_after_a_request
            running = asyncio.create_task(sequencer.run())
            assert (await (await asking)).sequencer == "log-1"
            running.cancel()

    with LogCluster(tmp_path, sequencers=False) as cluster:
        asyncio.run(scenario())
