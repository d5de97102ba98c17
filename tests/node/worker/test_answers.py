"""Which questions a worker answers, and in what order."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np

from graphtide.node.reads import desk
from graphtide.node.worker.answers import Answerer
from graphtide.protocol.questions import Outcome, Question, Reply, Topic, admin_proof, encode_body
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
    monkeypatch.setattr(desk, "MAX_HELD_BYTES", 2 << 20)
    monkeypatch.setattr("graphtide.node.worker.answers.HOLD_S", 600)
    answerer, view, batch = answerer_at(table := desk.QuestionDesk())
    question = Question(Topic.ASSUMING, 0, 2, encode_body(np.arange(IDS), encode(batch)))
    callers = [desk.QuestionConnection(table, answerer.handle, bool) for _ in range(CALLERS)]
    for caller in callers:
        caller.begin(deaf_wire())
        caller.data_received(b"".join(map(question.encode, range(QUESTIONS))))
    await until(lambda: len(answerer._early) == CALLERS * QUESTIONS)

    view.published = 2
    answerer.review()
    await asyncio.sleep(0)
    assert table.open_bytes > 0
    await until(lambda: table.open_bytes == 0)
    assert 0 < sum(caller.buffered_bytes for caller in callers) < 1.25 * desk.MAX_HELD_BYTES


def features_question():
    return Question(Topic.FEATURES, 0, 0, encode_body(np.array([1]), admin_proof(TOKEN)))


@on_loop
async def test_a_stale_worker_puts_off_what_cannot_be_marked():
    answerer, view, _ = answerer_at(desk.QuestionDesk())
    view.lag_s, replies = lambda: 3.0, []
    answerer.handle(features_question(), replies.append)
    await until(lambda: replies)
    assert replies == [Reply(Outcome.LATER, STALE, body=b"it is stale")]
