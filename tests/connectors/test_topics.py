"""What is made of the brokers' answers about offsets."""

from concurrent.futures import Future
from types import SimpleNamespace

from confluent_kafka import OFFSET_INVALID

from graphtide.connectors.kafka.topics import Topics


def test_an_answer_without_an_offset_is_asked_for_again() -> None:
    offsets = iter([OFFSET_INVALID, 7])

    def list_offsets(asked: dict, request_timeout: float) -> dict:
        answer: Future = Future()
        answer.set_result(SimpleNamespace(offset=next(offsets)))
        return dict.fromkeys(asked, answer)

    topics = object.__new__(Topics)
    topics._admin = SimpleNamespace(list_offsets=list_offsets)
    assert topics.start(("follows", 0)) == 7
