"""How questions reach workers, and what a server does about callers who misbehave."""

import asyncio
import time
from contextlib import suppress

import numpy as np
import pytest

from graphtide.node.reads import question_connections
from graphtide.protocol import reads
from graphtide.protocol.errors import Unavailable
from graphtide.protocol.questions import (
    ASKS,
    HEADER,
    MAX_QUESTION_BYTES,
    Question,
    Reply,
    ReplyKind,
)
from graphtide.protocol.reads import STALE, AnswerKind
from tests.client.fakes import TOKEN, WIDTH, RawClient, fake_cluster, on_loop, until
from tests.keys import PARTITIONER


def answer_with(worker, position, mark=0, size_bytes=4 * WIDTH):
    """Returns the list to which its questions will be added."""
    asked = []

    def handle(question, reply):
        asked.append(question)
        outcome = ReplyKind.DONE if position >= question.at_least else ReplyKind.LATER
        reply(Reply(outcome, mark, position, 7, b"\0" * size_bytes))

    worker.server.on_question = handle
    return asked


def assume(cluster, timeout_s=20.0):
    return cluster.readers[0].read_assuming(
        b"a batch", np.array([1]), 0, time.monotonic() + timeout_s
    )


async def greeted(worker):
    client = RawClient(await asyncio.open_connection("127.0.0.1", worker.port))
    client.writer.write(reads.encode_greeting(TOKEN, ASKS, 0, PARTITIONER))
    assert (await client.answer())[0] == AnswerKind.STATUS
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
        client.writer.write(HEADER.pack(MAX_QUESTION_BYTES + 1, 0, 0, 0, 0, 0))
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
            b"".join(Question(0, 0, 0, bytes(4000)).encode(at) for at in range(150))
        )
        await until(lambda: asked)
        await asyncio.sleep(2 * question_connections.BEAT_S)
        assert len(asked) < 50
        assert [(await client.relayed())[1] for _ in range(150)] == list(range(150))
        client.writer.close()
