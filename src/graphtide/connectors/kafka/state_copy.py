"""A copy of one topic's `KeyedState` in a compacted topic, which outlives the connector's disk.

A batch's changes are copied before it is bookmarked, each with its offset and the key's old edges.
So the copy fits the bookmark whether or not that batch was applied. It is no more trusted than the
file is: what is rebuilt from it must have the bookmark's sum.
"""

import logging
from collections.abc import Iterable, Iterator
from itertools import islice
from typing import Any

import msgspec
import xxhash
from confluent_kafka import KafkaError, KafkaException, Message, Producer

from graphtide.connectors.exactly_once import Overtaken
from graphtide.connectors.kafka.broker_errors import is_passing
from graphtide.connectors.kafka.earlier_records import NO_END, KeepAlive, reread
from graphtide.connectors.kafka.keyed_state import KeyChange, Keyed
from graphtide.connectors.kafka.topics import Topics

PREFIX = "graphtide-state."

_POLL_S = 0.05
_RECORDS_AT_ONCE = 10_000
_SETTINGS = {
    "enable.idempotence": "true",
    "acks": "all",
    "message.timeout.ms": "30000",
    "compression.type": "lz4",
    "allow.auto.create.topics": "false",
    "log_level": "3",  # or it would warn of each setting that is only for consumers
}
_FORGOTTEN = msgspec.msgpack.encode([0, None, None])  # what a tombstone stands for
_VALUE = msgspec.msgpack.Decoder(tuple[int, bytes | None, bytes | None])

logger = logging.getLogger(__name__)


class _NotCopied(Overtaken):
    """The brokers did not answer, so the batch must be read again."""


class StateCopy:
    """If the brokers refuse it, the connector warns and goes on with only its file."""

    def __init__(
        self, config: dict[str, Any], topics: Topics, topic: str, owner: str, keep_alive: KeepAlive
    ) -> None:
        """`owner` tells apart all that follow the topic."""
        self._name = f"{PREFIX}{topic:.200}.{xxhash.xxh3_64_hexdigest(owner.encode())}"
        self._config, self._keep_alive = config, keep_alive
        self._topics, self._topic = topics, topic
        self._producer: Producer | None = None

    def open(self) -> int:
        """Make its topic if there is none. Returns an id for that, or 0 if it is refused."""
        try:
            found = self._topics.provide_compacted(self._name, self._topics.confirm(self._topic))
        except KafkaException as error:
            self._give_up(error.args[0])
            return 0
        return xxhash.xxh32_intdigest(found.encode()) or 1

    def write(self, partition: int, changes: Iterable[KeyChange]) -> bool:
        """Returns false if it is refused. Raises `Overtaken`."""
        failures: list[KafkaError] = []

        def note(error: KafkaError | None, _: Message) -> None:
            if error:
                failures.append(error)

        # It is for this call alone, since `keep_alive` may lead to another in the middle of it.
        producer, self._producer, rest = self._producer, None, iter(changes)
        try:
            if producer is None:
                producer = Producer(self._config | _SETTINGS)
            while not failures and (some := list(islice(rest, _RECORDS_AT_ONCE))):
                for key, *value in some:
                    encoded = None if value[-1] is None else msgspec.msgpack.encode(value)
                    producer.produce(self._name, encoded, key, partition, on_delivery=note)
                self._keep_alive()
                while producer.flush(_POLL_S):
                    self._keep_alive()
        except KafkaException as error:
            failures.append(error.args[0])
        if failures:
            self._give_up(failures[0])
            return False
        self._producer = producer
        return True

    def read(self, partition: int, end: int) -> Iterator[Keyed]:
        """The state before an offset. A key's later rows replace its earlier ones."""
        key = self._name, partition
        try:
            for record in reread(self._config, key, 0, NO_END, self._keep_alive):
                value = _VALUE.decode(record.value() or _FORGOTTEN)
                yield KeyChange(record.key() or b"", *value).before(end)
        except KafkaException as error:
            self._give_up(error.args[0])
        except msgspec.DecodeError as error:
            logger.warning("something else has written to %s: %s", self._name, error)

    def _give_up(self, error: KafkaError) -> None:
        if is_passing(error):
            raise _NotCopied(f"cannot reach {self._name}: {error.str()}")
        logger.warning(
            "the state of %s is only on this disk, since the topic %s cannot be used: %s",
            *(self._topic, self._name, error.str()),
        )
