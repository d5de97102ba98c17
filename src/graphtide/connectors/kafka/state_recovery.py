"""Bringing a partition's state to its bookmark: from the file, its copy in Kafka, or the topic."""

from collections.abc import Iterator
from functools import partial

from confluent_kafka import Message

from graphtide.connectors.kafka.changes import DebeziumChanges
from graphtide.connectors.kafka.group import ConsumerGroup
from graphtide.connectors.kafka.keyed_state import (
    NO_EDGES,
    ONLY_VERTICES,
    KeyChange,
    Keyed,
    KeyedState,
    Rebuild,
)
from graphtide.connectors.kafka.memo import EVERYWHERE, PartitionMemo
from graphtide.connectors.kafka.topics import Key
from graphtide.connectors.rows import LATEST_TIME, BatchBuilder
from graphtide.connectors.streams import SourceError
from graphtide.protocol.schema import MAX_TIME


class StateRecovery:
    """For a partition whose bookmark is at the offset `end`."""

    def __init__(self, group: ConsumerGroup, key: Key, changes: DebeziumChanges, end: int) -> None:
        self._group, self._key, self._changes, self._end = group, key, changes, end
        self._copy = group.copies[key[0]]
        self._lacks_keys_until = 0  # by the last way that was tried

    def recover(self, state: KeyedState, memo: PartitionMemo) -> PartitionMemo:
        """And see that the copy is whole. Returns the memo that says so. Raises `SourceError`."""
        destination, copy_id = self._group.destination, self._copy.open()
        ways = [Rebuild(self._from_copy, is_whole=True)] if memo.copy == copy_id != 0 else []
        ways.append(Rebuild(partial(self._from_topic, LATEST_TIME)))
        if destination.schema.has_times:  # as up to log format 10, or 14 with a manual clock
            ways.append(Rebuild(partial(self._from_topic, MAX_TIME)))
        if is_of_format_10 := memo.lacks_keys_until is None and self._end > 0:
            state.unlearn()
            ways = [Rebuild(partial(_edges_only, way)) for way in ways]
        if not state.restore(self._end, memo.total, ways, self._group.keep_alive):
            raise SourceError(
                f"{state.path} does not hold the edges that Debezium has given the graph from "
                f"{self._key[0]}[{self._key[1]}]. Kafka has no whole copy of it, and the topic no "
                "longer has the records to rebuild it. Put that file back, or give --state the "
                "folder that has it. Otherwise follow the topic into an empty cluster"
            )
        if is_of_format_10:
            memo = memo._replace(total=state.learn(self._from_topic(MAX_TIME, 0)))
        if copy_id not in (0, memo.copy):
            rows = (KeyChange(key, 0, edges, edges) for key, edges in state.rows())
            copy_id *= self._copy.write(self._key[1], rows)
        return memo.lacking_keys(self._lacks_keys_until, self._group.now_s())._replace(copy=copy_id)

    def _from_copy(self, _start: int) -> Iterator[Keyed]:
        self._lacks_keys_until = 0
        return self._copy.read(self._key[1], self._end)

    def _from_topic(self, latest_time: int, start: int) -> Iterator[Keyed]:
        discarded = BatchBuilder(self._group.destination.schema)
        discarded.latest_time = latest_time
        return self._changes.replay(self._records(start), discarded)

    def _records(self, start: int) -> Iterator[Message]:
        """Keys without edges are not in the sum, so it cannot show that their records are gone."""
        topics, missing = self._group.topics, self._end - start
        for record in self._group.reread(self._key, start, self._end):
            missing -= 1
            yield record
        if topics.start(self._key) > start:
            self._lacks_keys_until = EVERYWHERE
        else:
            self._lacks_keys_until = topics.end(self._key) if missing else 0


def _edges_only(way: Rebuild, start: int) -> Iterator[Keyed]:
    """Up to log format 10, a row without edges was not in the sum."""
    for key, edges in way.changes_from(start):
        yield key, NO_EDGES if edges == ONLY_VERTICES else edges
