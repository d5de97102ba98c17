"""What the brokers say of the topics, and whether those are still the same topics."""

import logging
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from functools import partial
from typing import Any, TypeVar

from confluent_kafka import (
    OFFSET_INVALID,
    IsolationLevel,
    KafkaError,
    KafkaException,
    TopicCollection,
    TopicPartition,
    Uuid,
)
from confluent_kafka.admin import (  # type: ignore[attr-defined]
    AdminClient,
    ConfigResource,
    NewTopic,
    OffsetSpec,
)

from graphtide.connectors.kafka.broker_errors import is_passing
from graphtide.connectors.kafka.tombstones import TombstoneWatch
from graphtide.connectors.streams import SourceError, another_source

T = TypeVar("T")
Key = tuple[str, int]  # a topic and a partition

REQUEST_S = 10.0
ELECTION_S = 5.0  # a partition that has no leader for less than this is simply waited for

_POLL_S = 0.05
_RETRY_PAUSE_S = 0.5
_NO_ID = str(Uuid(0, 0))  # from a broker before Kafka 2.8

logger = logging.getLogger(__name__)


class Topics:
    """Once it is made, its methods wait for brokers that have gone away, unless they say not."""

    on_wait: Callable[[], None] = staticmethod(lambda: None)  # may raise, to give up an offset

    def __init__(
        self, config: dict[str, Any], names: list[str], raise_refusal: Callable[[], None]
    ) -> None:
        self._leaderless_since_s: dict[Key, float] = {}
        self._admin = AdminClient(config | {"log_level": 3})
        self._raise_refusal = raise_refusal
        self._watched = self._describe(names)
        while not all(answer.done() for answer in self._watched.values()):
            self._admin.poll(_POLL_S)
            raise_refusal()
        for topic, answer in self._watched.items():
            if isinstance(error := answer.exception(), KafkaException):
                raise SourceError(f"Kafka: cannot find the topic {topic}: {error.args[0].str()}")
        self._ids = {topic: str(each.result().topic_id) for topic, each in self._watched.items()}
        for topic in (topic for topic, each in self._ids.items() if each == _NO_ID):
            raise SourceError(
                f"Kafka: the brokers give {topic} no id, so it could not be told from another "
                "topic of that name. That takes Kafka 2.8 or later"
            )
        self._cluster = self._admin.list_topics(names[0], REQUEST_S).cluster_id
        self._tombstones: dict[str, TombstoneWatch] = {}

    def origin(self, topic: str) -> bytes:
        """What tells it from any other that has, or once had, its name."""
        return f"{self._cluster} {self._ids[topic]}".encode()

    def confirm(self, topic: str) -> int:
        """How many partitions it has. Raises `SourceError` if it has been made again."""
        description = self._insist(lambda: self._describe([topic])[topic])
        self._require_same(topic, description)
        return len(description.partitions)

    def watch(self) -> None:
        """As `confirm`, for all topics, but it does not wait. So call it often."""
        self._admin.poll(0)  # or its errors would pile up
        if all(answer.done() for answer in self._watched.values()):
            for topic, answer in self._watched.items():
                if not answer.exception():
                    self._require_same(topic, answer.result())
                    self._note_leaders(topic, answer.result())
            self._watched = self._describe(list(self._ids))

    def leaderless(self) -> set[Key]:
        """Those for which `watch` has found no leader for some time."""
        long_ago_s = time.monotonic() - ELECTION_S
        return {key for key, since_s in self._leaderless_since_s.items() if since_s < long_ago_s}

    def start(self, key: Key) -> int:
        return int(self._offset(key, OffsetSpec.earliest()).offset)  # type: ignore[no-untyped-call]

    def end(self, key: Key) -> int:
        return int(self._offset(key, OffsetSpec.latest()).offset)  # type: ignore[no-untyped-call]

    def ends(self, keys: Iterable[Key], of_committed: bool = True) -> dict[Key, int]:
        """It raises `KafkaException` instead of waiting, in any thread.

        It leaves out a partition for which the library gives neither an offset nor an error.
        """
        asked = {TopicPartition(*key): OffsetSpec.latest() for key in keys}  # type: ignore[no-untyped-call]
        level = IsolationLevel.READ_COMMITTED if of_committed else IsolationLevel.READ_UNCOMMITTED
        answers = self._admin.list_offsets(
            asked, isolation_level=level, request_timeout=REQUEST_S / 4
        )
        ends = {(key.topic, key.partition): end.result().offset for key, end in answers.items()}
        return {key: end for key, end in ends.items() if end >= 0}

    def survey(self, keys: list[Key]) -> dict[str, tuple[int, dict[int, int]]]:
        """By topic, how many partitions it has, and where these of them end. It is as `ends`.

        An open transaction counts, since committed records may be waiting behind it.
        """
        ends = self.ends(keys, of_committed=False)
        found = {}
        for topic, answer in self._describe(list({topic for topic, _ in keys})).items():
            self._require_same(topic, answer.result())
            own = {number: end for (name, number), end in ends.items() if name == topic}
            found[topic] = len(answer.result().partitions), own
        return found

    def tombstones(self, topic: str) -> TombstoneWatch:
        if topic not in self._tombstones:
            self._tombstones[topic] = TombstoneWatch(partial(self._tombstones_kept_s, topic))
            self._tombstones[topic].start()
        return self._tombstones[topic]

    def provide_compacted(self, topic: str, partitions: int) -> str:
        """The id of a topic of ours, which is made if need be. Raises `KafkaException`."""
        if error := self._describe([topic])[topic].exception():
            if error.args[0].code() != KafkaError.UNKNOWN_TOPIC_OR_PART:
                raise error
            new = NewTopic(topic, partitions, config={"cleanup.policy": "compact"})
            error = self._admin.create_topics([new], request_timeout=REQUEST_S)[topic].exception()
            if error and error.args[0].code() != KafkaError.TOPIC_ALREADY_EXISTS:
                raise error
        return str(self._insist(lambda: self._describe([topic])[topic]).topic_id)

    def _tombstones_kept_s(self, topic: str) -> float | None:
        """None for a user who may not read the topic's settings."""
        resource = ConfigResource("topic", topic)
        while True:
            [answer] = self._admin.describe_configs([resource], request_timeout=REQUEST_S).values()
            if not (error := answer.exception()) or not is_passing(error.args[0]):
                break
            time.sleep(_RETRY_PAUSE_S)
        setting = None if error else answer.result().get("delete.retention.ms")
        return int(setting.value) / 1000 if setting and setting.value else None

    def _describe(self, topics: list[str]) -> dict[str, Future[Any]]:
        return self._admin.describe_topics(TopicCollection(topics), request_timeout=REQUEST_S)

    def _require_same(self, topic: str, description: Any) -> None:
        if str(description.topic_id) != self._ids[topic]:
            raise another_source(topic)

    def _note_leaders(self, topic: str, description: Any) -> None:
        for each in description.partitions:
            if each.leader is None or each.leader.id < 0:
                self._leaderless_since_s.setdefault((topic, each.id), time.monotonic())
            else:
                self._leaderless_since_s.pop((topic, each.id), None)

    def _offset(self, key: Key, which: OffsetSpec) -> Any:
        def ask() -> Future[Any]:
            self.on_wait()
            asked = {TopicPartition(*key): which}
            [answer] = self._admin.list_offsets(asked, request_timeout=REQUEST_S).values()
            return answer

        # If a connection breaks, the library may give no offset, and no error either.
        while (found := self._insist(ask)).offset == OFFSET_INVALID:
            logger.warning("waiting for Kafka: it gave no offset for %s[%d]", *key)
            time.sleep(_RETRY_PAUSE_S)
        return found

    def _insist(self, ask: Callable[[], Future[T]]) -> T:
        while True:
            try:
                return ask().result()
            except KafkaException as error:
                logger.warning("waiting for Kafka: %s", error.args[0].str())
            self._admin.poll(0)
            self._raise_refusal()
            time.sleep(_RETRY_PAUSE_S)
