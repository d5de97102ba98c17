"""Reading records again that have been applied, to see what they were."""

from collections.abc import Callable, Iterator
from contextlib import closing
from typing import Any

from confluent_kafka import Consumer, KafkaError, KafkaException, Message, TopicPartition

from graphtide.connectors.kafka.broker_errors import poll_past_errors
from graphtide.connectors.kafka.topics import Key

NO_END = 2**63

_POLL_S = 0.05
_SETTINGS = {"auto.offset.reset": "earliest", "fetch.wait.max.ms": "10"}

# To be called often during a long reading. It may raise to end that, or open other partitions.
KeepAlive = Callable[[], None]


def reread(
    config: dict[str, Any], key: Key, first: int, end: int, keep_alive: KeepAlive = lambda: None
) -> Iterator[Message]:
    """Those that a partition still has of a range. It joins no group."""
    with closing(Consumer(config | _SETTINGS)) as consumer:
        consumer.assign([TopicPartition(*key, first)])
        while True:
            keep_alive()
            if (record := poll_past_errors(consumer, _POLL_S)) is None:
                continue
            if (error := record.error()) and error.code() != KafkaError._PARTITION_EOF:
                raise KafkaException(error)
            if error or (record.offset() or 0) >= end:
                return
            yield record
