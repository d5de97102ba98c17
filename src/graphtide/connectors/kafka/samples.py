"""Telling that a topic is the one that was followed, by a record that was read from it.

An id does not show that: a broker that has lost its last records gives their offsets to others.
"""

from typing import NamedTuple

import msgspec
import xxhash
from confluent_kafka import KafkaError, Message

from graphtide.connectors.kafka.compaction import GapReader
from graphtide.connectors.kafka.topics import Key

SHORT_OFFSETS = 2**32


class RecordSample(NamedTuple):
    short_offset: int  # only as much of it as a bookmark has room for
    digest: int

    @staticmethod
    def of(record: Message) -> "RecordSample":
        content = msgspec.msgpack.encode([record.timestamp()[1], record.key(), record.value()])
        return RecordSample((record.offset() or 0) % SHORT_OFFSETS, xxhash.xxh32_intdigest(content))

    def is_replaced(self, reader: GapReader, key: Key, near: int) -> bool:
        """Whether something else has its offset. Retention and compaction only leave it empty."""
        beyond = near + SHORT_OFFSETS // 2
        offset = beyond - (beyond - self.short_offset) % SHORT_OFFSETS
        found = reader.fetch(key, offset)
        if (error := found.error()) and error.code() != KafkaError._PARTITION_EOF:
            return False
        if found.offset() == offset:
            return not error and RecordSample.of(found) != self
        return reader.whole_until(key, offset) > offset  # then a transaction ends there
