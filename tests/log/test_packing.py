"""A crowd's small batches, which the sequencer stores for them. The log is real."""

import asyncio

import pytest

from graphtide.log import flow_control, writer
from graphtide.log.flow_control import CROWD, Cadence
from graphtide.log.messages import AdmissionQuery, Claim, Identity, InlineCommit, Verdict
from graphtide.log.nats.client.streams import SHARDS
from graphtide.log.sequencer_client import ask_until_answered
from graphtide.log.writer import LogWriter
from tests.log.helpers import read_labels, record
from tests.log.rig import LogCluster

WRITERS, ROUNDS = 2 * CROWD, 5


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LogCluster(tmp_path_factory.mktemp("log")) as cluster:
        yield cluster


def run(cluster, test):
    async def connected():
        async with asyncio.timeout(120), cluster.connected() as log:
            await test(log)

    asyncio.run(connected())


async def count_records(log):
    return sum([(await shard.health(log)).last_sequence for shard in SHARDS])


@pytest.mark.parametrize("loses_answers", [False, True])
def test_a_crowds_batches_share_records_and_each_is_applied_once(
    cluster, monkeypatch, loses_answers
):
    commit_inline = writer._Gate.commit_inline

    async def unanswered(*given):
        await commit_inline(*given)

    async def test(log):
        writers = [LogWriter(log) for _ in range(WRITERS)]

        async def write_round(first):
            labels = range(first, first + WRITERS)
            writes = (w.write(record(n), None, None, 60) for w, n in zip(writers, labels))  # noqa: B905
            return dict(zip(await asyncio.gather(*writes), labels, strict=True))

        await write_round(0)  # by which they are counted
        start = max(await write_round(0))
        before, written = await count_records(log), {}
        for first in range(0, ROUNDS * WRITERS, WRITERS):
            written |= await write_round(first)
        assert len(written) == ROUNDS * WRITERS
        assert await read_labels(log, start, max(written)) == written
        if not loses_answers:
            assert await count_records(log) - before < len(written) / 2

    monkeypatch.setattr(flow_control, "LEAST_HOLD_S", 0)  # so none counts as a stream
    if loses_answers:
        monkeypatch.setattr(writer._Gate, "commit_inline", unanswered)
    run(cluster, test)


def test_a_late_copy_of_a_withdrawn_batch_is_not_applied_with_its_pack(cluster):
    async def test(log):
        def commit(name, seen_ms):
            request = InlineCommit(record(1), Claim(0, Identity(name, 1)), seen_ms)
            return ask_until_answered(log, request)

        before_ms = (await ask_until_answered(log, AdmissionQuery())).clock_ms
        await LogWriter(log).withdraw(Identity("late", 1))
        after_ms = (await ask_until_answered(log, AdmissionQuery())).clock_ms
        answers = await asyncio.gather(commit("prompt", after_ms), commit("late", before_ms))
        assert [each.outcomes[0].verdict for each in answers] == [Verdict.DONE, Verdict.AGAIN]

    run(cluster, test)


@pytest.mark.parametrize(
    ("writers", "per_s", "is_sparse"),
    [(CROWD, 1, False), (300, 10, True), (300, 50, False), (1000, 15, False), (1000, 2, True)],
)
def test_only_what_the_sequencer_has_time_for_goes_inline(writers, per_s, is_sparse):
    cadence = Cadence()
    for number in range(20):
        cadence.begin(number / per_s, log_is_busy=False)
    assert cadence.is_sparse(writers) == is_sparse
