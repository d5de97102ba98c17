"""One partition's changes from Debezium, and the stops that keep "the last record of a key" true.

That needs each key to stay in one partition, and each delete to have a record.
"""

from collections.abc import Callable, Iterable, Iterator
from typing import Any

from confluent_kafka import Message, murmur2

from graphtide.connectors.kafka.debezium import (
    KEY_CHANGE_HEADERS,
    DebeziumChange,
    DebeziumDecoder,
    Truncation,
)
from graphtide.connectors.kafka.keyed_state import Keyed, KeyedState
from graphtide.connectors.kafka.memo import CHANGES, PartitionMemo
from graphtide.connectors.mapping import MappingEntry
from graphtide.connectors.rows import BatchBuilder
from graphtide.connectors.streams import SourceError
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema

NEW_TOPIC = "Have Debezium fill a new topic, and follow that into an empty cluster"


class Unprovable(SourceError):
    """Going on from this record could give a wrong graph, and nothing excuses that."""


class DebeziumChanges:
    """`accept` raises, unless the user has accepted the loss for which it is given the reason."""

    def __init__(
        self,
        entries: list[MappingEntry],
        partition: int,
        partitions: int,
        state: KeyedState | None,
        accept: Callable[[str], None],
    ) -> None:
        self._decoder = DebeziumDecoder(entries, partitions)
        self._partition, self._partitions = partition, partitions
        self._state, self._accept = state, accept
        self._may_be_deferrable = any(each.key_is_deferrable is not False for each in entries)

    def add(
        self, record: Message, memo: PartitionMemo, out: BatchBuilder
    ) -> tuple[PartitionMemo, str | None]:
        """Returns the memo that follows, and why the record is bad if it is. Raises to stop."""
        try:
            change = self._decoder.read(record.key(), record.value())
        except Truncation as error:
            self._accept(str(error))
            return memo, None
        except InvalidInput as error:
            return memo, str(error)
        self._check_key(record, change, memo)
        snapshot = self._snapshot_after(change, memo.snapshot)
        if (snapshot, change.key_form) != (memo.snapshot, memo.key_form):
            memo = memo._replace(snapshot=snapshot, key_form=change.key_form)
        problems: list[InvalidInput] = []
        if self._state:
            old = self._state.get(change.key)
            new, problems = self._decoder.replace_edges(old, change.row, out)
            self._state.put(record.offset() or 0, change.key, old, new)
        problems += self._decoder.set_vertices(change, out)
        problem = change.problem or next(iter(problems), None)
        return memo, str(problem) if problem else None

    def replay(self, records: Iterable[Message], schema: Schema) -> Iterator[Keyed]:
        """What records that have been applied did to the state."""
        discarded = BatchBuilder(schema)
        for record in records:
            try:
                change = self._decoder.read(record.key(), record.value())
            except InvalidInput:
                continue  # it went to the dead-letter file, and changed nothing
            yield change.key, self._decoder.replace_edges(None, change.row, discarded)[0]
            discarded.clear()

    def _check_key(self, record: Message, change: DebeziumChange, memo: PartitionMemo) -> None:
        key: Any = record.key()
        if self._partitions > 1 and murmur2(key, self._partitions) != self._partition:
            raise Unprovable(
                "Kafka's default partitioner puts its key in another partition, so Debezium's "
                f"changes of one row may have no order. The topic may have gained some. {NEW_TOPIC}"
            )
        if memo.key_form not in (None, change.key_form):
            raise Unprovable(
                "its key has another schema or type than those before it, so a row may now have "
                f"another key or partition. {NEW_TOPIC}"
            )
        headers: Any = self._may_be_deferrable and record.headers()
        if headers and any(name in KEY_CHANGE_HEADERS for name, _ in headers):
            raise Unprovable(
                "a row's key was updated. If the key is DEFERRABLE, another row may have taken it "
                "already, and Debezium's last record for it would be a delete. If it is not, give "
                "the topic's entries key_is_deferrable = false"
            )

    def _snapshot_after(self, change: DebeziumChange, before: int | None) -> int | None:
        if change.snapshot is None:
            return CHANGES
        if before not in (None, change.snapshot):
            self._accept(
                "it is from a second snapshot of Debezium's, so rows may have been deleted "
                "without a record"
            )
        return change.snapshot
