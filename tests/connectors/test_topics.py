"""What is made of the client library's odd answers, or of none."""

import threading
from concurrent.futures import Future
from types import SimpleNamespace

import pytest
from confluent_kafka import OFFSET_INVALID, KafkaError, KafkaException

from graphtide.connectors.exactly_once import Overtaken
from graphtide.connectors.kafka import consumer
from graphtide.connectors.kafka.state_copy import StateCopy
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


@pytest.mark.parametrize(
    ("code", "kept_s"), [(KafkaError._TRANSPORT, 9), (KafkaError.TOPIC_AUTHORIZATION_FAILED, None)]
)
def test_a_setting_is_asked_for_again_unless_it_is_refused(code: int, kept_s: int | None) -> None:
    failed, answered = answers = [Future(), Future()]
    failed.set_exception(KafkaException(KafkaError(code)))
    answered.set_result({"delete.retention.ms": SimpleNamespace(value="9000")})
    topics = object.__new__(Topics)
    topics._admin = SimpleNamespace(describe_configs=lambda *_, **__: {"": answers.pop(0)})
    assert topics._tombstones_kept_s("follows") == kept_s


def test_the_states_copy_is_given_up_only_if_it_is_refused(
    caplog: pytest.LogCaptureFixture,
) -> None:
    def open_copy(code: int) -> int:
        (failed := Future()).set_exception(KafkaException(KafkaError(code)))
        topics = object.__new__(Topics)
        topics.confirm, topics._describe = lambda _: 1, lambda names: dict.fromkeys(names, failed)
        return StateCopy({}, topics, "follows", "a cluster", lambda: None).open()

    with pytest.raises(Overtaken):
        open_copy(KafkaError._TRANSPORT)
    assert open_copy(KafkaError.TOPIC_AUTHORIZATION_FAILED) == 0
    assert "only on this disk" in caplog.text


def test_a_consumer_that_never_closes_holds_up_no_stop(
    monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    monkeypatch.setattr(consumer, "LEAVE_S", 0.01)
    consumer.leave_group(SimpleNamespace(close=(release := threading.Event()).wait))
    release.set()
    assert "without having left the group" in caplog.text
