"""Which questions a worker answers, and in what order."""

import asyncio
import threading
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from graphtide.node.reads import query_connections
from graphtide.node.worker.answers import Answerer
from graphtide.protocol.queries import (
    QueryOutcome,
    QueryReply,
    QueryRequest,
    Topic,
    admin_proof,
    encode_body,
)
from graphtide.protocol.reads import STALE
from graphtide.protocol.updates import Op, Updates, check, encode
from tests.client.fakes import TOKEN, on_loop, until
from tests.dataflow.overlays.scenes import Lone, model_named

CALLERS, QUESTIONS, IDS = 8, 12, 1024


def answerer_at(table):
    lone = Lone(model := model_named("depth 2"))
    lone.write(batch := check(Updates(Op.ADD_EDGE, [1], [2]), model.schema))
    view = SimpleNamespace(published=1, is_withheld=False, lag_s=float, spare_bytes=0)
    return Answerer(lone.worker, model, view, TOKEN, table), view, batch


def deaf_wire():
    unsent = bytearray()
    return Mock(write=unsent.extend, get_write_buffer_size=unsent.__len__, is_closing=bool)


@on_loop
async def test_waiting_questions_take_turns_and_their_unread_replies_are_bounded(monkeypatch):
    monkeypatch.setattr(query_connections, "MAX_HELD_BYTES", 2 << 20)
    monkeypatch.setattr("graphtide.node.worker.answers.HOLD_S", 600)
    answerer, view, batch = answerer_at(table := query_connections.QuestionDesk())
    question = QueryRequest(Topic.ASSUMING, 0, 2, encode_body(np.arange(IDS), encode(batch)))
    callers = [
        query_connections.QuestionConnection(table, answerer.handle, bool) for _ in range(CALLERS)
    ]
    for caller in callers:
        caller.begin(deaf_wire())
        caller.data_received(b"".join(map(question.encode, range(QUESTIONS))))
    await until(lambda: len(answerer._early) == CALLERS * QUESTIONS)

    view.published = 2
    answerer.review()
    await asyncio.sleep(0)
    assert table.open_bytes > 0
    await until(lambda: table.open_bytes == 0)
    assert (
        0
        < sum(caller.buffered_bytes for caller in callers)
        < 1.25 * query_connections.MAX_HELD_BYTES
    )


@on_loop
async def test_one_callers_open_questions_leave_room_for_anothers(monkeypatch):
    monkeypatch.setattr(query_connections, "MAX_HELD_BYTES", 1 << 20)
    table, question = (
        query_connections.QuestionDesk(),
        QueryRequest(Topic.ASSUMING, 0, 0, bytes(60_000)),
    )
    held = []

    def taken_of(caller, count):
        before = len(held)
        caller.data_received(b"".join(map(question.encode, range(count))))
        while caller.take_question():
            pass
        return len(held) - before

    greedy, other = (
        query_connections.QuestionConnection(table, lambda _, reply: held.append(reply), bool)
        for _ in range(2)
    )
    for caller in greedy, other:
        caller.begin(deaf_wire())
    assert (taken_of(greedy, 30), taken_of(other, 2)) == (8, 2)
    for reply in held:
        reply(QueryReply(QueryOutcome.DONE))
    assert taken_of(greedy, 30) == 8


def features_question():
    return QueryRequest(Topic.FEATURES, 0, 0, encode_body(np.array([1]), admin_proof(TOKEN)))


@on_loop
async def test_a_stale_worker_puts_off_what_cannot_be_marked():
    answerer, view, _ = answerer_at(query_connections.QuestionDesk())
    view.lag_s, replies = lambda: 3.0, []
    answerer.handle(features_question(), replies.append)
    await until(lambda: replies)
    assert replies == [QueryReply(QueryOutcome.LATER, STALE, body=b"it is stale")]


ALIKE_AT_A_GATEWAY = pytest.param(
    {"body": b"\1" * 8000},
    id="alike at a gateway",
    marks=pytest.mark.xfail(
        strict=True,
        raises=AssertionError,
        reason="journal/bugs/assuming_starves_other_callers_of_a_gateway.md",
    ),
)


@pytest.mark.parametrize(
    "other",
    [{"caller": 2}, {"topic": Topic.EDGES}, {"body": b""}, {"origin": 2}, ALIKE_AT_A_GATEWAY],
    ids=str,
)
@on_loop
async def test_a_backlog_of_dear_questions_makes_no_other_lose_its_turn(other, monkeypatch):
    monkeypatch.setattr("graphtide.node.worker.answers.HOLD_S", 600)
    answerer, _, _ = answerer_at(query_connections.QuestionDesk())
    begun, replies, may_end = [], [], threading.Event()

    def compute(question, _base):
        begun.append(question)
        may_end.wait(20)
        return b"rows"

    answerer._parse = lambda question: (None, partial(compute, question))
    answerer.handle(dear := QueryRequest(Topic.ASSUMING, 0, 0, bytes(8000), caller=1), bool)
    await until(lambda: begun)
    for _ in range(20):
        answerer.handle(dear, replies.append)
    answerer.handle(small := dear._replace(**other), replies.append)

    monkeypatch.setattr("graphtide.node.worker.answers.HOLD_S", 0.01)
    answerer.handle(dear._replace(caller=3), replies.append)
    await until(lambda: replies)
    assert [reply[:2] for reply in replies] == [(QueryOutcome.LATER, 0)]

    may_end.set()
    await until(lambda: len(replies) == 22)
    assert begun[:3] == [dear, small, dear]
