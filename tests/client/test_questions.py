"""How questions reach workers, and what a server does about callers who misbehave."""

import asyncio
import time
from contextlib import suppress

import numpy as np
import pytest

from graphtide.node.reads import query_connections
from graphtide.protocol import reads
from graphtide.protocol.errors import Unavailable
from graphtide.protocol.queries import (
    ASKS,
    HEADER,
    MAX_QUESTION_BYTES,
    QueryOutcome,
    QueryReply,
    QueryRequest,
)
from graphtide.protocol.reads import STALE, Answer
from graphtide.protocol.schema import Schema
from tests.client.fakes import TOKEN, WIDTH, RawClient, fake_cluster, on_loop, until
from tests.keys import PARTITIONER

NO_EDGES_BYTES = 24


def answer_with(worker, position, mark=0, size_bytes=4 * WIDTH):
    """Returns the list to which its questions will be added."""
    asked = []

    def handle(question, reply):
        asked.append(question)
        outcome = QueryOutcome.DONE if position >= question.at_least else QueryOutcome.LATER
        reply(QueryReply(outcome, mark, position, 7, b"\0" * size_bytes))

    worker.server.on_question = handle
    return asked


def assume(cluster, timeout_s=20.0):
    return cluster.readers[0].read_assuming(
        b"a batch", np.array([1]), 0, time.monotonic() + timeout_s
    )


async def look(cluster, topic, timeout_s=20.0):
    """The position of `edges` or `features`. Zeros are a reply to either."""
    questions, deadline = cluster.readers[-1].questions, time.monotonic() + timeout_s
    if topic == "edges":
        return (await questions.edges(np.array([1]), 10, Schema(WIDTH), 0, deadline)).position
    return (await questions.features(np.array([1]), WIDTH, 0, deadline)).positions[0]


async def greeted(worker):
    client = RawClient(await asyncio.open_connection("127.0.0.1", worker.port))
    client.writer.write(reads.encode_greeting(TOKEN, ASKS, 0, PARTITIONER))
    assert (await client.answer())[0] == Answer.STATUS
    return client


@pytest.mark.parametrize("relays", [0, 1])
@pytest.mark.parametrize("fresh", [0, 1])
@on_loop
async def test_a_fresh_copy_is_preferred_and_no_read_goes_behind_it(relays, fresh):
    async with fake_cluster(1, replicas=2, relays=relays) as cluster:
        answer_with(cluster[fresh, 0], 9)
        answer_with(cluster[1 - fresh, 0], 5, STALE)
        result = await assume(cluster)
        assert (result.positions[0], result.stale[0], result.clocks.view(int)[0]) == (9, False, 7)
        with pytest.raises(Unavailable):
            await cluster.read(np.array([1]), timeout=0.2)  # whose rows are still at position 0
        cluster[fresh, 0].kill()
        with pytest.raises(Unavailable, match="timed out"):
            await assume(cluster, 0.2)
        answer_with(cluster[1 - fresh, 0], 9, STALE)
        assert (await assume(cluster)).stale[0]


@pytest.mark.slow
@pytest.mark.parametrize("relays", [0, 1])
@pytest.mark.parametrize("mark", [STALE, 0], ids=["cut off", "frozen"])
@pytest.mark.parametrize("topic", ["edges", "features"])
@on_loop
async def test_edges_and_features_are_fresh_or_fail(topic, mark, relays):
    async with fake_cluster(1, relays=relays) as cluster:
        cluster.recent_positions = [9] * 20
        await cluster.add_reader()
        size_bytes = NO_EDGES_BYTES if topic == "edges" else 4 * WIDTH
        answer_with(cluster[0, 0], 5, mark, size_bytes)
        with pytest.raises(Unavailable, match="timed out"):
            await look(cluster, topic, 0.2)
        asyncio.get_running_loop().call_later(0.1, answer_with, cluster[0, 0], 9, 0, size_bytes)
        assert await look(cluster, topic) == 9


@pytest.mark.slow
@on_loop
async def test_features_need_no_log_once_the_workers_clock_has_been_seen_to_run():
    async with fake_cluster(1) as cluster:
        cluster.log_is_up.clear()
        await cluster.add_reader()
        answer_with(cluster[0, 0], 5)
        with pytest.raises(Unavailable, match="timed out"):
            await look(cluster, "features", 0.1)
        assert await look(cluster, "features") == 5


@pytest.mark.slow
@pytest.mark.parametrize("relays", [0, 1])
@pytest.mark.parametrize("fresh", [0, 1])
@pytest.mark.parametrize("puts_off", [False, True])
@on_loop
async def test_a_fresh_copy_that_takes_its_time_is_waited_for(puts_off, fresh, relays):
    async with fake_cluster(1, replicas=2, relays=relays) as cluster:
        held, later = [], QueryReply.failure(QueryOutcome.LATER, "no time")
        worker = cluster[fresh, 0]
        worker.server.on_question = lambda _, reply: (
            reply(later) if puts_off else held.append(reply)
        )
        stale_was_asked = answer_with(cluster[1 - fresh, 0], 5, STALE)
        reading = asyncio.create_task(assume(cluster))
        await until(lambda: stale_was_asked)
        await asyncio.sleep(0.4)
        answer_with(worker, 9)
        for reply in held:
            reply(QueryReply(QueryOutcome.DONE, 0, 9, 7, bytes(4 * WIDTH)))
        result = await reading
        assert (result.positions[0], result.stale[0]) == (9, False)


@pytest.mark.slow
@on_loop
async def test_a_stale_reply_is_given_if_the_other_copy_never_replies():
    async with fake_cluster(1, replicas=2) as cluster:
        answer_with(cluster[0, 0], 5, STALE)
        cluster[1, 0].server.on_question = lambda *_: None
        async with asyncio.timeout(20):
            assert (await assume(cluster, 600)).stale[0]


@on_loop
async def test_a_client_that_knows_no_worker_asks_a_relay():
    async with fake_cluster(1, relays=1) as cluster:
        answer_with(cluster[0, 0], 3)
        cluster.readers[0].set_servers({}, [cluster.relays[0].address])
        assert (await assume(cluster)).positions[0] == 3


@on_loop
async def test_a_question_that_is_too_large_ends_only_its_own_connection():
    async with fake_cluster(1) as cluster:
        answer_with(cluster[0, 0], 3)
        client = await greeted(cluster[0, 0])
        client.writer.write(HEADER.pack(size := MAX_QUESTION_BYTES + 1, 0, 0, 0, 0, 0, 0, size))
        with suppress(ConnectionError):
            assert await client.reader.read() == b""
        assert (await assume(cluster)).positions[0] == 3


@on_loop
async def test_a_caller_is_not_served_while_it_leaves_its_replies_unread():
    async with fake_cluster(1) as cluster:
        asked, client = (
            answer_with(cluster[0, 0], 3, size_bytes=1 << 20),
            await greeted(cluster[0, 0]),
        )
        client.writer.write(
            b"".join(QueryRequest(0, 0, 0, bytes(4000)).encode(at) for at in range(150))
        )
        await until(lambda: asked)
        await asyncio.sleep(2 * query_connections.BEAT_S)
        assert len(asked) < 50
        assert [(await client.relayed())[1] for _ in range(150)] == list(range(150))
        client.writer.close()


@on_loop
async def test_rows_that_are_read_with_assuming_are_counted():
    async with fake_cluster(1) as cluster:
        for mark in (0, STALE, 0):
            answer_with(cluster[0, 0], 3, mark)
            await assume(cluster)
        await look(cluster, "features")
        counters = cluster[0, 0].server.counters
        assert (counters.ids, counters.stale_ids) == (3, 1)


@on_loop
async def test_a_reply_needs_proof_if_its_question_did_however_late_it_comes(monkeypatch):
    monkeypatch.setattr("graphtide.client.read.frozen_clocks.PROMISE_S", 0.1)
    async with fake_cluster(1) as cluster:
        cluster.recent_positions = [9] * 20
        await cluster.add_reader()
        old, loop = (
            QueryReply(QueryOutcome.DONE, 0, 5, 7, bytes(4 * WIDTH)),
            asyncio.get_running_loop(),
        )

        def reply_late(_question, reply):
            loop.call_later(0.2, reply, old)
            answer_with(cluster[0, 0], 5)

        cluster[0, 0].server.on_question = reply_late
        with pytest.raises(Unavailable):
            await look(cluster, "features", 0.5)
