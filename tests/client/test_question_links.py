"""The places for open questions on one link, which all of a gateway's callers share."""

from graphtide.client.read.asking import MAX_OPEN, QuestionLink
from graphtide.client.read.channel import Greeting
from graphtide.protocol.queries import QueryRequest, Topic
from tests.client.fakes import on_loop
from tests.keys import PARTITIONER
from tests.log.rig import free_ports

DEAR, SMALL = (QueryRequest(Topic.ASSUMING, 0, 0, bytes(size)) for size in (5000, 50))


@on_loop
async def test_a_backlog_of_one_kind_leaves_places_for_the_others(monkeypatch):
    monkeypatch.setattr(QuestionLink, "is_up", True)
    link = QuestionLink(("127.0.0.1", *free_ports(1)), Greeting.to("token", 0, 0, PARTITIONER))
    replies, asked = [], 0
    while link.can_be_asked(DEAR):
        link.ask(DEAR, replies.append)
        asked += 1
    assert MAX_OPEN / 2 < asked < MAX_OPEN
    assert link.can_be_asked(SMALL) and link.can_be_asked(DEAR._replace(topic=Topic.FEATURES))
    link.close()
    assert len(replies) == asked and link.can_be_asked(DEAR)


@on_loop
async def test_one_origin_leaves_places_for_others_and_many_leave_some_for_other_kinds(monkeypatch):
    monkeypatch.setattr(QuestionLink, "is_up", True)
    link = QuestionLink(("127.0.0.1", *free_ports(1)), Greeting.to("token", 0, 0, PARTITIONER))
    for origin in range(MAX_OPEN):
        question = DEAR._replace(origin=origin)
        assert link.can_be_asked(question) or origin > 1
        while link.can_be_asked(question):
            link.ask(question, bool)
    assert link.can_be_asked(SMALL)
    link.close()
