"""One partition's changes from Debezium, and the stops that keep "the last record of a key" true.

That needs each key to stay in one partition, each row to have one key, and each delete to have a
record. An update or a delete of a key that never had a row shows that one of these has failed.
"""

from array import array
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from typing import Any

import numpy as np
import xxhash
from confluent_kafka import Message, murmur2

from graphtide.connectors.kafka.debezium import (
    KEY_CHANGE_HEADERS,
    POSTGRESQL,
    DebeziumChange,
    DebeziumDecoder,
    OtherKey,
    Truncation,
)
from graphtide.connectors.kafka.keyed_state import NO_EDGES, Keyed, KeyedState, deleted_at, has_row
from graphtide.connectors.kafka.keys import has_filler, has_fraction, other_spellings
from graphtide.connectors.kafka.memo import CHANGES, PartitionMemo
from graphtide.connectors.mapping import MappingEntry
from graphtide.connectors.rows import BatchBuilder, reason_for
from graphtide.connectors.streams import SourceError
from graphtide.protocol.errors import InvalidInput

NEW_TOPIC = "Have Debezium fill a new topic, and follow that into an empty cluster"

_SPELL_TWO_WAYS = ("mysql", "mariadb")
_MADE_UP = (
    "it is a delete whose key has a 0 or is empty, as Debezium makes it up under REPLICA IDENTITY "
    "USING INDEX. If the table's is DEFAULT or FULL, give the topic's entries "
    f"replica_identity_has_key = true. Otherwise make it so. {NEW_TOPIC}"
)
_NO_SCHEMA = (
    "its key or its time has no schema, so a column's new precision or scale would change its unit "
    "unseen. If no migration changes the types of those columns, give column_types_change = false "
    f"in [debezium]. Otherwise set the converters' schemas.enable. {NEW_TOPIC}"
)


class Unprovable(SourceError):
    """Going on from this record could give a wrong graph, and nothing excuses that."""


class DebeziumChanges:
    """`accept` raises, unless the user has accepted the loss. It takes a reason and a cause."""

    def __init__(
        self,
        entries: list[MappingEntry],
        partition: int,
        partitions: int,
        state: KeyedState | None,
        accept: Callable[[str, str], None],
        has_snapshot: bool,
        needs_schemas: bool,
    ) -> None:
        self._decoder = DebeziumDecoder(entries, partitions)
        self._partition, self._partitions = partition, partitions
        self._state, self._accept = state, accept
        self._has_snapshot, self._needs_schemas = has_snapshot, needs_schemas
        self._database: str | None = None  # once it has been looked for
        self._logs_keys = all(each.replica_identity_has_key for each in entries)
        self._may_be_deferrable = any(each.key_is_deferrable is not False for each in entries)

    def add(
        self, record: Message, memo: PartitionMemo, out: BatchBuilder
    ) -> tuple[PartitionMemo, str | None]:
        """Returns the memo that follows, and why the record is bad if it is. Raises to stop."""
        try:
            change = self._decoder.read(record.key(), record.value())
        except Truncation as error:
            self._accept(str(error), "truncation")
            return memo, None
        except OtherKey as error:
            self._accept(f"{error}, so the table may have another key than the mapping", "key")
            return memo, str(error)
        except InvalidInput as error:
            return memo, str(error)
        if change.lacks_units and self._needs_schemas:
            raise Unprovable(_NO_SCHEMA)
        self._check_key(record, change, memo)
        snapshot = self._snapshot_after(change, memo.snapshot)
        units = memo.key_units if change.key_units is None else change.key_units
        if (snapshot, change.key_form, units) != (memo.snapshot, memo.key_form, memo.key_units):
            memo = memo._replace(snapshot=snapshot, key_form=change.key_form, key_units=units)
        problems = [change.problem] if change.problem else []
        if self._state:
            offset, held = record.offset() or 0, self._held(change)
            is_unknown = not held and change.op in ("u", "d")
            if is_unknown and not memo.may_lack_keys(offset, change.committed_ms):
                self._explain_unknown_key(change)
            for key, old in (held | {change.key: held.get(change.key)}).items():
                row = change.row if key == change.key else None
                new, found = self._decoder.replace_edges(old, row, out)
                self._state.put(offset, key, old, new or _without_edges(record, change, key))
                problems += found
        problems += self._decoder.set_vertices(change, out)
        return memo, reason_for(problems)

    def replay(self, records: Iterable[Message], discarded: BatchBuilder) -> Iterator[Keyed]:
        """What records that have been applied did to the state, which must take each in turn."""
        for record, change in self._read_again(records):
            for key in self._held(change).keys() - {change.key}:
                yield key, _without_edges(record, change, key)
            edges, _ = self._decoder.replace_edges(None, change.row, discarded)
            yield change.key, edges or _without_edges(record, change, change.key)
            discarded.clear()

    def check_lone_tombstone(self, record: Message, topic: Iterable[Message]) -> None:
        """For one whose delete is gone, which alone could show that its key is real."""
        with suppress(InvalidInput):  # `add` reports it
            if self._logs_keys or not has_filler(self._decoder.read(record.key(), None).key):
                return
            if self._database is None:
                databases = (change.database for _, change in self._read_again(topic))
                self._database = next((each for each in databases if each is not None), None)
            if self._database in (None, POSTGRESQL):
                raise Unprovable(_MADE_UP)

    def find_rows(self, records: Iterable[Message]) -> list[int] | None:
        """As `FindRows`, given all that the partition has. None if a row is missing."""
        assert self._state
        found, tombstones = array("Q"), []
        for record, change in self._read_again(records):
            if has_row(self._state.get(change.key)):
                found.append(xxhash.xxh3_64_intdigest(change.key))
                if record.value() is None:
                    tombstones.append(record.offset() or 0)
        held = sum(has_row(edges) for _, edges in self._state.rows())
        return tombstones if len(np.unique(found)) == held else None

    def _read_again(self, records: Iterable[Message]) -> Iterator[tuple[Message, DebeziumChange]]:
        for record in records:
            try:
                change = self._decoder.read(record.key(), record.value())
            except InvalidInput:
                continue  # it is for the dead-letter file, and changes nothing
            yield record, change

    def _held(self, change: DebeziumChange) -> dict[bytes, bytes]:
        """What the state has of its row, under any spelling of the key."""
        assert self._state
        found = {change.key: self._state.get(change.key)}
        is_stray_tombstone = change.database is None and found[change.key] is None
        if change.database in _SPELL_TWO_WAYS or is_stray_tombstone:
            found = {key: self._state.get(key) for key in other_spellings(change.key)} | found
        return {key: edges for key, edges in found.items() if edges is not None}

    def _explain_unknown_key(self, change: DebeziumChange) -> None:
        if self._has_snapshot:
            self._accept(
                f"it changes the key {change.key.decode(errors='replace'):.200}, which has had no "
                "row, so the graph may hold that row under another key. If the topic did not begin "
                'with a snapshot of its table, give snapshot.mode = "no_data" in [debezium]. '
                f"Otherwise: {NEW_TOPIC}",
                "key",
            )

    def _check_key(self, record: Message, change: DebeziumChange, memo: PartitionMemo) -> None:
        key: Any = record.key()
        if self._partitions > 1 and murmur2(key, self._partitions) != self._partition:
            raise Unprovable(
                "Kafka's default partitioner puts its key in another partition, so Debezium's "
                f"changes of one row may have no order. The topic may have gained some. {NEW_TOPIC}"
            )
        has_other_units = len({memo.key_units, change.key_units} - {None}) > 1
        if has_other_units or memo.key_form not in (None, change.key_form):
            raise Unprovable(
                "its key has another schema or type than those before it, so a row may now have "
                f"another key or partition. {NEW_TOPIC}"
            )
        if change.key_may_be_made_up and not self._logs_keys:
            raise Unprovable(_MADE_UP)
        is_backfill = change.op == "r" and change.snapshot is None
        may_be_elsewhere = self._partitions > 1 and change.database in _SPELL_TWO_WAYS
        if is_backfill and may_be_elsewhere and has_fraction(change.key):
            raise Unprovable(
                "its key has a TIMESTAMP, which an incremental snapshot may spell in another way "
                f"than the binlog, and so put in another partition. {NEW_TOPIC}. Give that topic "
                "one partition"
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
                "without a record",
                "snapshot",
            )
        return change.snapshot


def _without_edges(record: Message, change: DebeziumChange, key: bytes) -> bytes:
    """For a spelling of its key. A row that is only marked as deleted may yet be updated."""
    is_gone = change.op == "d" or key != change.key
    return deleted_at(record.timestamp()[1]) if is_gone else NO_EDGES
