"""Telling the gaps that compaction leaves among offsets from those that transactions leave.

A consumer is shown neither aborted records nor the markers that end transactions, so the two kinds
look alike. But librdkafka counts both in its log of each fetch. So a second consumer fetches from
the gap, and compares that count with the offsets that the fetch spans. Without such a line nothing
is shown to be whole, so a change in its wording can stop a connector but cannot hide a loss.
"""

import logging
import re
from typing import Any

from confluent_kafka import Consumer, Message, TopicPartition

from graphtide.connectors.kafka.broker_errors import poll_past_errors
from graphtide.connectors.kafka.earlier_records import KeepAlive
from graphtide.connectors.kafka.topics import Key

_POLL_S = 0.05
_SETTINGS = {
    "isolation.level": "read_uncommitted",
    "auto.offset.reset": "error",
    "fetch.wait.max.ms": "10",
    "debug": "fetch",
    "log_level": "7",
}
_FETCHED = re.compile(r"(\d+) ops\) on (\S+) \[(\d+)\] fetch queue .* last_offset (-?\d+),")


class _Fetches(logging.Handler):
    """Keeps the first fetch of each partition: how many offsets it had, and the last of them."""

    def __init__(self) -> None:
        super().__init__()
        self.first: dict[Key, tuple[int, int]] = {}

    def emit(self, record: logging.LogRecord) -> None:
        if found := _FETCHED.search(record.getMessage()):
            self.first.setdefault((found[2], int(found[3])), (int(found[1]), int(found[4])))


class GapReader:
    """It connects when it is first needed, and joins no group."""

    def __init__(self, config: dict[str, Any], keep_alive: KeepAlive = lambda: None) -> None:
        self._config, self._keep_alive = config | _SETTINGS, keep_alive
        self._consumer: Consumer | None = None
        self._fetches = _Fetches()

    def whole_until(self, key: Key, first: int) -> int:
        """An offset before which none is missing, from `first` on. `first` if one is."""
        if self._consumer:
            if (end := self._count_from(key, first)) > first:
                return end
            self.close()  # the line may have been of an earlier fetch
        return self._count_from(key, first)

    def fetch(self, key: Key, first: int) -> Message:
        """The first record, even an aborted one, or else an event such as the partition's end."""
        consumer, fetches = self._take_consumer()
        try:
            consumer.poll(0)
            fetches.first.clear()
            consumer.assign([TopicPartition(*key, first)])
            found = None
            while found is None:
                self._keep_alive()
                found = poll_past_errors(consumer, _POLL_S)
            consumer.unassign()
        except BaseException:
            consumer.close()
            raise
        self.close()
        self._consumer, self._fetches = consumer, fetches
        return found

    def close(self) -> None:
        if self._consumer:
            self._consumer.close()
            self._consumer = None

    def _take_consumer(self) -> tuple[Consumer, _Fetches]:
        """For one fetch alone, since `keep_alive` may lead to another in the middle of it."""
        consumer, self._consumer = self._consumer, None
        if consumer is not None:
            return consumer, self._fetches
        logger, fetches = logging.Logger(__name__), _Fetches()
        logger.addHandler(fetches)
        return Consumer(self._config | {"logger": logger}), fetches

    def _count_from(self, key: Key, first: int) -> int:
        self.fetch(key, first)
        count, last = self._fetches.first.get(key, (0, first))
        return last + 1 if count == last + 1 - first else first
