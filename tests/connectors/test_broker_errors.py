"""Every reader of a topic outlasts a broker's passing errors. The broker is librdkafka's mock."""

import ctypes
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import confluent_kafka
import pytest
from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition

from graphtide.connectors.kafka.broker_errors import is_passing
from graphtide.connectors.kafka.compaction import GapReader
from graphtide.connectors.kafka.consumer import KafkaSource
from graphtide.connectors.kafka.earlier_records import reread
from graphtide.connectors.kafka.samples import RecordSample
from graphtide.connectors.streams import SourceError

KEY, RECORDS, FETCH = ("orders", 0), 3, 1
PASSING = [
    KafkaError.UNKNOWN,
    KafkaError.REQUEST_TIMED_OUT,
    KafkaError.NETWORK_EXCEPTION,
    KafkaError.THROTTLING_QUOTA_EXCEEDED,
]

Failing = Callable[[int], dict]


@pytest.fixture
def failing() -> Iterator[Failing]:
    """Takes the code that the next fetch fails with, and gives a consumer's settings."""
    bundled = Path(confluent_kafka.__file__).parent.with_name("confluent_kafka.libs")
    library = ctypes.CDLL(str(next(bundled.glob("librdkafka*"))))
    library.rd_kafka_new.restype = library.rd_kafka_mock_cluster_new.restype = ctypes.c_void_p
    library.rd_kafka_mock_cluster_bootstraps.restype = ctypes.c_char_p
    owner = ctypes.c_void_p(library.rd_kafka_new(0, None, ctypes.create_string_buffer(512), 512))
    mock = ctypes.c_void_p(library.rd_kafka_mock_cluster_new(owner, 1))
    config = {"bootstrap.servers": library.rd_kafka_mock_cluster_bootstraps(mock).decode()}
    producer = Producer(config)
    for _ in range(RECORDS):
        producer.produce(KEY[0], b"{}", partition=KEY[1])
    producer.flush()
    del producer

    def fail_next_fetch(code: int) -> dict:
        one = ctypes.c_size_t(1), (ctypes.c_int * 1)(code)
        library.rd_kafka_mock_push_request_errors_array(mock, ctypes.c_int16(FETCH), *one)
        return config | {"group.id": "a-group", "enable.partition.eof": "true"}

    yield fail_next_fetch
    library.rd_kafka_mock_cluster_destroy(mock)
    library.rd_kafka_destroy(owner)


def meet_first_event(config: dict) -> None:
    """As the member of a group does."""
    (source := object.__new__(KafkaSource))._partitions = {}
    with closing(Consumer(config)) as consumer:
        consumer.assign([TopicPartition(*KEY, 0)])
        source._on_event(event := consumer.poll(30), event.error())
        assert consumer.poll(30).offset() == 0


@pytest.mark.slow
@pytest.mark.parametrize("code", PASSING)
def test_a_passing_error_changes_no_readers_answer(failing: Failing, code: int) -> None:
    meet_first_event(failing(code))
    assert [each.offset() for each in reread(failing(code), KEY, 0, 9)] == [*range(RECORDS)]
    with closing(GapReader(failing(code))) as reader:
        assert reader.whole_until(KEY, 0) == RECORDS
    with closing(GapReader(failing(code))) as reader:
        assert RecordSample(1, digest=0).is_replaced(reader, KEY, 0)


def test_a_refusal_stops_the_connector(failing: Failing) -> None:
    with pytest.raises(SourceError, match="authorization failed"):
        meet_first_event(failing(KafkaError.TOPIC_AUTHORIZATION_FAILED))
    with pytest.raises(KafkaException, match="authorization failed"):
        list(reread(failing(KafkaError.TOPIC_AUTHORIZATION_FAILED), KEY, 0, 9))


def test_no_error_passes_after_which_records_may_be_missing() -> None:
    codes = KafkaError._BAD_MSG, KafkaError._BAD_COMPRESSION, KafkaError._LOG_TRUNCATION
    errors = [*map(KafkaError, codes), KafkaError(KafkaError.UNKNOWN, fatal=True)]
    assert not any(map(is_passing, errors))


def test_a_groups_offset_that_is_not_known_yet_is_not_taken_for_none() -> None:
    unknown = SimpleNamespace(error=KafkaError(KafkaError.UNSTABLE_OFFSET_COMMIT))
    source = object.__new__(KafkaSource)
    source._topics, source._set_aside = SimpleNamespace(leaderless=set), set()
    with pytest.raises(KafkaException) as raised:
        source._begin(SimpleNamespace(committed=lambda _: [unknown]), [TopicPartition(*KEY)])
    assert is_passing(raised.value.args[0])
