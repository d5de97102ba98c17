"""Questions that have waited for a position are held to the same limits as any others."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np

from graphtide.node.reads import question_connections
from graphtide.node.worker.answers import Answerer
from graphtide.protocol.questions import Question, Topic, encode_body
from graphtide.protocol.updates import Op, Updates, check, encode
from tests.client.fakes import TOKEN, on_loop, until
from tests.dataflow.overlays.scenes import Lone, model_named

CALLERS, QUESTIONS, IDS = 8, 12, 1024


def deaf_wire():
    unsent = bytearray()
    return Mock(write=unsent.extend, get_write_buffer_size=unsent.__len__, is_closing=bool)


@on_loop
async def test_waiting_questions_take_turns_and_their_unread_replies_are_bounded(monkeypatch):
    monkeypatch.setattr(question_connections, "MAX_HELD_BYTES", 2 << 20)
    monkeypatch.setattr("graphtide.node.worker.answers.HOLD_S", 600)
    lone, table = Lone(model := model_named("depth 2")), question_connections.QuestionDesk()
    lone.write(batch := check(Updates(Op.ADD_EDGE, [1], [2]), model.schema))
    view = SimpleNamespace(published=1, is_withheld=False, lag_s=float, spare_bytes=0)
    answerer = Answerer(lone.worker, model, view, TOKEN, table)
    question = Question(Topic.ASSUMING, 0, 2, encode_body(np.arange(IDS), encode(batch)))
    callers = [
        question_connections.QuestionConnection(table, answerer.handle, bool)
        for _ in range(CALLERS)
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
        < 1.25 * question_connections.MAX_HELD_BYTES
    )
