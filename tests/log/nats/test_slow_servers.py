"""A connection adapts to a log that is slow, and leaves a server when it is advised to."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from graphtide.cluster.settings import SERVER_OFFSET
from graphtide.log.connection import ADVICE_SUBJECT, NoAnswer, address_of, connect
from graphtide.log.lateness import LONGEST_S, MEMORY_S, Lateness
from graphtide.log.nats.client.hedging import ATTEMPTS
from graphtide.log.nats.client.link import Message
from graphtide.log.nats.client.streams import ORDER
from graphtide.protocol.tokens import Role, narrow
from tests.client.fakes import on_loop
from tests.log.rig import NODES, LogCluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LogCluster(tmp_path_factory.mktemp("log"), sequencers=False) as cluster:
        yield cluster


def test_only_a_late_answer_stretches_a_timeout_and_prompt_ones_undo_that():
    lateness = Lateness()
    lateness.note_timeout("inbox", "slow", sent_s=0.0, now_s=0.2)
    assert lateness.timeout_s("slow", 0.5) == 0  # the server may be dead
    lateness.note_stray("inbox", 0.6)
    assert lateness.timeout_s("slow", 0.6) == lateness.longest_timeout_s(0.6) > 0.6
    assert lateness.timeout_s("other", 0.6) == lateness.timeout_s("slow", 0.7 + MEMORY_S) == 0
    lateness.note_answer("slow", latency_s=0.7, usual_s=0.2, now_s=2.0)
    assert lateness.timeout_s("slow", 2.0) > 0.7
    for _ in range(10):
        lateness.note_answer("slow", latency_s=0.01, usual_s=0.2, now_s=3.0)
    assert lateness.timeout_s("slow", 3.0) == 0


def test_an_answer_from_a_server_that_was_paused_stretches_nothing():
    lateness = Lateness()
    lateness.note_timeout("inbox", "slow", sent_s=0.0, now_s=0.2)
    lateness.note_stray("inbox", LONGEST_S + 1)
    assert lateness.timeout_s("slow", LONGEST_S + 1) == 0


@on_loop
async def test_a_request_whose_answers_are_always_late_is_answered_in_the_end(cluster):
    async with asyncio.timeout(30), cluster.connected() as log:

        def answer_late(request):
            asyncio.get_running_loop().call_later(0.6, log.publish, request.reply, b"late")

        answer = None
        with log.subscription("slow", answer_late):
            while answer is None:
                with contextlib.suppress(NoAnswer):
                    answer = await log.request("slow", b"", timeout_s=0.05)
        assert answer.body == b"late"


@pytest.mark.parametrize("role", list(Role))
@on_loop
async def test_every_kind_of_client_moves_where_it_is_advised_and_stays_in_doubt(cluster, role):
    def server():
        _, port = log.socket.getpeername()
        proxy = "127.0.0.1", port - SERVER_OFFSET if role is Role.ADMIN else port
        return NODES[[address_of(url) for url in cluster.urls].index(proxy)]

    async def advise(node):
        admin.publish(ADVICE_SUBJECT, node.encode())
        await asyncio.sleep(0.02)

    async with asyncio.timeout(30), cluster.connected() as admin:
        log = await connect(cluster.urls, narrow(cluster.token, role))
        for node in NODES:
            while server() != node:
                await advise(node)
        for _ in range(20):
            await advise(NODES[-1])
            log.doubt()
            await asyncio.sleep(0.02)
            assert server() == NODES[-1]
        await log.close()


@on_loop
async def test_reads_go_round_a_copy_that_does_not_answer_while_there_is_advice():
    asked = []

    async def request(*_):
        asked.append(asyncio.current_task())
        if len(asked) < ATTEMPTS:
            await asyncio.Event().wait()
        return Message("", "", b"", b"found")

    async with asyncio.timeout(30):
        found = await ORDER.get(SimpleNamespace(is_advised=True, request=request), 1, 0.1)
        await asyncio.wait(asked)
    assert found.body == b"found"
