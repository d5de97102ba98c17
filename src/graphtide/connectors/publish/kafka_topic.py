"""A sink in Kafka: a compacted topic, keyed by the ids, in which a removal is a tombstone.

A topic has no place for a marker, so each record has a header that says whose it is. In place of
comparing the marker, a write checks that the topic ends where this publisher's records do.
"""

import logging
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from typing import Any
from urllib.parse import parse_qsl

import msgspec
from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, ConfigResource, NewTopic  # type: ignore[attr-defined]

from graphtide.client.feed.sent_rows import FeedChange
from graphtide.connectors.kafka.broker_errors import is_passing
from graphtide.connectors.kafka.earlier_records import reread
from graphtide.connectors.kafka.topics import REQUEST_S
from graphtide.connectors.publish.sinks import UNREADABLE, SinkDown, SinkError, SinkMarker, SinkRows
from graphtide.protocol.errors import InvalidInput

OWNER = "graphtide"  # the header

_FOR_ALL = {"log_level": "0", "allow.auto.create.topics": "false"}
_FOR_READING = {"group.id": "graphtide-publish", "enable.auto.commit": "false"}
_FOR_WRITING = {"enable.idempotence": "true", "acks": "all", "delivery.report.only.error": True}
_DEFAULTS = {"message.timeout.ms": "30000", "partitioner": "murmur2_random"}  # which is Java's

logger = logging.getLogger(__name__)


class KafkaSink:
    most_bytes = 4 << 20
    _producer: Producer
    _consumer: Consumer

    def __init__(self, url: str, rows: SinkRows) -> None:
        place, _, query = url.partition("://")[2].partition("?")
        brokers, _, topic = place.partition("/")
        if not brokers or "@" in place or "@" in query.partition("=")[0]:
            raise InvalidInput(f"{UNREADABLE}. Kafka's login goes after a ?, as sasl.username=...")
        given = dict(parse_qsl(query.replace("+", "%2B")))
        self._config: dict[str, Any] = _FOR_ALL | given | {"bootstrap.servers": brokers}
        self._reading = _FOR_READING | self._config | {"enable.partition.eof": "true"}
        self._rows, self._topic = rows, topic or rows.default_name
        self.name = f"the topic {self._topic}"
        self._held: dict[bytes, None] = {}
        self._length = 0  # the sum of its partitions' ends, as far as this publisher knows
        self._failures: list[KafkaError] = []

    @contextmanager
    def connected(self) -> Iterator[None]:
        self._failures = []
        try:
            self._provide_topic()
            with closing(Consumer(self._reading)) as self._consumer:
                writing = _DEFAULTS | self._config | _FOR_WRITING
                self._producer = Producer(writing | {"on_delivery": self._note_delivery})
                try:
                    yield
                finally:
                    self._producer.purge()
        except KafkaException as failure:
            error = failure.args[0]
            raise (SinkDown if is_passing(error) else SinkError)(f"Kafka: {error.str()}") from None

    def marker(self) -> SinkMarker | None:
        """That of the last publisher, with no count of writes. It reads the whole topic."""
        ends, self._held, owners = self._ends(), {}, set()
        for partition, end in ends.items():
            for record in reread(self._reading, (self._topic, partition), -2, end) if end else ():
                owners.add(owner := dict(record.headers() or ()).get(OWNER))
                if not (owner and (key := record.key())):
                    raise SinkError(f"{self.name} has records that `publish` did not write")
                if record.value() is None:
                    self._held.pop(key, None)
                else:
                    self._held[key] = None
        self._length = sum(ends.values())
        markers = (SinkMarker.decode(each or b"", self.name) for each in owners)
        return max(markers, key=lambda each: each.generation, default=None)

    def claim(self, old: SinkMarker | None, new: SinkMarker) -> Sequence[int | str] | None:
        held, self._held = self._held, {}
        try:
            return [each.decode() if self._rows.has_text_ids else int(each) for each in held]
        except ValueError:
            raise SinkError(f"{self.name} has ids that are text: choose another") from None

    def write(self, old: SinkMarker, new: SinkMarker, change: FeedChange) -> bool:
        # The first write goes ahead anyway, since that is how an earlier publisher hears of this.
        if old.writes and sum(self._ends().values()) != self._length:
            return False
        whose = {"cluster": new.cluster, "type": new.type, "generation": new.generation}
        owner = OWNER, msgspec.json.encode(whose)
        model, width = ("model", change.model.encode()), change.embeddings.shape[1]
        rows = change.embeddings.astype("<f4", copy=False).view(f"V{4 * width}").ravel().tolist()
        produce, positions = self._producer.produce, change.positions.tolist()
        headers: dict[int, Any]
        headers = {at: [("position", b"%d" % at), model, owner] for at in set(positions)}
        for id, row, position in zip(change.ids.tolist(), rows, positions, strict=True):
            produce(self._topic, row, str(id), headers=headers[position])
        for id in change.removed.tolist():
            produce(self._topic, None, str(id), headers=[owner])
        while self._producer.flush(0.1):  # in steps, so that a signal is heard
            pass
        if self._failures:
            raise KafkaException(self._failures[0])
        self._length += len(change.ids) + len(change.removed)
        return True

    def _note_delivery(self, error: KafkaError | None, _: Message) -> None:
        self._failures += [error] if error else []

    def _ends(self) -> dict[int, int]:
        """By partition."""
        topic = self._consumer.list_topics(self._topic, REQUEST_S).topics[self._topic]
        if topic.error:
            raise KafkaException(topic.error)
        offsets = self._consumer.get_watermark_offsets
        ends = {at: offsets(TopicPartition(self._topic, at), REQUEST_S) for at in topic.partitions}
        if not all(ends.values()):
            raise KafkaException(KafkaError(KafkaError._TIMED_OUT))
        return {at: each[1] for at, each in ends.items()}

    def _provide_topic(self) -> None:
        admin = AdminClient(self._config)
        error = admin.list_topics(self._topic, REQUEST_S).topics[self._topic].error
        if error and error.code() == KafkaError.UNKNOWN_TOPIC_OR_PART:
            new = NewTopic(self._topic, -1, config={"cleanup.policy": "compact"})
            admin.create_topics([new], request_timeout=REQUEST_S)[self._topic].result()
            return
        asked = [ConfigResource("topic", self._topic)]
        [answer] = admin.describe_configs(asked, request_timeout=REQUEST_S).values()
        policy = None if answer.exception() else answer.result().get("cleanup.policy")
        if policy and policy.value != "compact":
            logger.warning("%s will lose rows with age, unless cleanup.policy=compact", self.name)


open_sink = KafkaSink
