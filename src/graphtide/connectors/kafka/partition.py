"""One partition: where it begins, and that its records follow on from those that were applied."""

from collections.abc import Iterator
from contextlib import ExitStack, suppress
from typing import Any

from confluent_kafka import Message, TopicPartition

from graphtide.connectors.exactly_once import Overtaken
from graphtide.connectors.kafka.changes import NEW_TOPIC, DebeziumChanges, Unprovable
from graphtide.connectors.kafka.earlier_records import NO_END
from graphtide.connectors.kafka.formats import decoder_for, may_be_from_a_table, needs_inserts
from graphtide.connectors.kafka.gaps import Gap, GapJudge, Missing
from graphtide.connectors.kafka.group import ConsumerGroup
from graphtide.connectors.kafka.keyed_state import KeyedState
from graphtide.connectors.kafka.losses import Loss, place_of
from graphtide.connectors.kafka.memo import (
    EVERYWHERE,
    PartitionMemo,
    as_metadata,
    digest_of,
    digest_of_ignored,
    from_metadata,
    in_order,
    read_memo,
    require_mapping,
)
from graphtide.connectors.kafka.samples import RecordSample
from graphtide.connectors.kafka.state_recovery import StateRecovery
from graphtide.connectors.mapping import MappingEntry, VertexMapping, has_edges, keeps_state
from graphtide.connectors.streams import (
    Abandoned,
    SourceError,
    Stream,
    another_source,
    bookmark_of,
)
from graphtide.protocol.errors import InvalidInput

_BY_HAND = 'Set the group\'s offset to what the graph holds, and give start = "committed"'
_COMPACTED = "compaction has removed records before they were read"
_IF_KEYED_BY_ID = ". If each record's key is its vertex's id, give the entry keyed_by_id = true"


class KafkaPartition:
    """Make all that are assigned, then `begin` each. So one that is refused lets none begin."""

    def __init__(
        self, group: ConsumerGroup, committed: TopicPartition, entries: list[MappingEntry]
    ) -> None:
        self._group, self._committed = group, committed
        self._key = topic, number = committed.topic, committed.partition
        self._name = f"{topic}[{number}]"
        self._entries = in_order(entries, group.destination.schema)
        self._is_debezium = entries[0].format == "debezium"
        self._needs_inserts = needs_inserts(entries)
        self._is_keyed_by_id = all(isinstance(x, VertexMapping) and x.keyed_by_id for x in entries)
        self._unsampled: Message | None = None  # the last record, until the topic is confirmed
        self._state: KeyedState | None = None
        self._copy_id = 0
        with ExitStack() as failure:
            if keeps_state(entries):
                self._state = KeyedState(group.state / group.sources[topic] / f"{number}.sqlite")
                failure.callback(self._state.close)
            self.stream = self._open_stream()
            self._earlier = saved = self.stream.saved  # or else what the group has kept of it
            self._has_begun = bool(saved and saved.has_begun)
            self._first, self._sequence = self._choose_start()
            self._next = self._first
            self._memo = self._first_memo()
            self._confirm()
            self._kept_from = self._require_next_offset()
            find_rows = self._find_rows if self._is_debezium else None
            self._gaps = GapJudge(group, self._key, self._first, find_rows, self._memo.caught_up_s)
            failure.pop_all()
        if self._is_debezium:
            partitions = self._memo.partitions
            self._changes = DebeziumChanges(
                self._entries,
                number,
                partitions,
                self._state,
                self._accept,
                group.has_snapshot,
                group.needs_schemas,
            )
        else:
            self._decode = decoder_for(entries)

    def begin(self) -> int:
        """The offset to read from. It is bookmarked, so that what retention takes is missed."""
        self._bookmark_memo()
        self.stream.check_source, self.stream.finish_memo = self._confirm, self._finish_memo
        self._next = max(self._first, self._kept_from)
        return self._next

    def settle(self) -> None:
        """Call this next. It may read the partition again, so it is no part of `begin`."""
        if self._state:
            recovery = StateRecovery(self._group, self._key, self._changes, self._first)
            self._memo = recovery.recover(self._state, self._memo)
            self._copy_id = self._memo.copy
            if self._kept_from > self._first:  # which was accepted
                self._memo = self._memo.lacking_keys(EVERYWHERE, self._group.now_s())
            self._bookmark_memo()

    def add(self, record: Message) -> None:
        offset: Any = record.offset()
        if offset != self._next:
            self._skip_to(offset, record)
        self._unsampled, self._has_begun = record, True
        if not self._memo.sample:
            self._confirm()  # so that the first bookmark can tell the topic
        if problem := self._apply(record):
            self.stream.reject(f"offset {offset}", problem, record.value() or b"")
        if self._memo.rows_read is not None and record.value() is not None:
            self._memo = self._memo._replace(rows_read=self._memo.rows_read + 1)
        self._mark(offset + 1)

    def reach(self, offset: int) -> None:
        """The partition ends there. Compaction may take even its last record, if a tombstone."""
        self._skip_to(offset)
        self._gaps.note_end()

    def out_of_range(self) -> SourceError:
        """Why the broker does not have the next offset."""
        self._confirm()
        self._require_no_return(self._group.topics.end(self._key))
        self._drain()
        return self._trimmed()

    def to_commit(self) -> TopicPartition | None:
        """With the bookmark, to go on from if the cluster forgets it after its last batch."""
        saved = self.stream.saved
        return TopicPartition(*self._key, saved.end[0], as_metadata(saved)) if saved else None

    def close(self) -> None:
        self.stream.close()
        if self._state:
            self._state.close()

    def _open_stream(self) -> Stream:
        """A batch that was not applied is abandoned, as its records may no longer be the same."""
        group, (topic, number) = self._group, self._key
        writer, origin = f"{group.sources[topic]}/{number}", group.topics.origin(topic)
        while True:
            stream = Stream(group.destination, writer, self._name, origin)
            if stream.bookmarked <= stream.applied:
                return stream
            with suppress(Abandoned):
                stream.abandon_repeat()

    def _bookmark_memo(self) -> None:
        """Before any record has been read."""
        stream, saved = self.stream, self.stream.saved
        stream.memo = self._memo.stored()
        if not saved or (saved.end[0], read_memo(saved.memo)) != (self._first, self._memo):
            stream.begin((self._first, 0), self._sequence)

    def _choose_start(self) -> tuple[int, int]:
        """An offset, and the sequence for a bookmark there."""
        group, saved, committed = self._group, self.stream.saved, self._committed.offset
        is_set_by_hand = (
            group.starts_at_committed and committed >= 0 and not self._committed.metadata
        )
        if saved and saved.has_begun:
            return saved.end[0], saved.sequence + 1
        if saved and self._state:
            return 0, 0  # whatever another mapping had chosen
        if saved:
            return committed if is_set_by_hand else saved.end[0], 0
        if (forgotten := self.stream.forgotten_sequence()) >= 0:
            self._has_begun = True
            kept = from_metadata(self._committed.metadata)
            if kept and (kept.sequence, kept.end[0]) == (forgotten, committed):
                if not self.stream.shares_origin(kept):
                    raise another_source(self._name)
                self._earlier = kept
            if not self._state and (is_set_by_hand or self._earlier):
                return committed, forgotten
            advice = "Follow the topic into an empty cluster" if self._state else _BY_HAND
            raise SourceError(
                f"the cluster has forgotten how far it had read {self._name}. {advice}"
            )
        if is_set_by_hand:
            return committed, 0
        if committed > 0:
            advice = "" if self._state else f". Otherwise: {_BY_HAND}"
            raise SourceError(
                f"the group {group.name} has read {self._name} up to offset {committed}, but not "
                f"into this cluster. To apply it from its beginning, give a new group.id{advice}"
            )
        if group.starts_at_committed and group.topics.end(self._key) and not self._was_added():
            raise SourceError(
                f'start = "committed", but the group {group.name} has no offset for {self._name}. '
                f"Set it to what the graph holds, or to {group.topics.start(self._key)} to apply "
                "all that the topic has"
            )
        return 0, 0

    def _was_added(self) -> bool:
        """Whether the topic has gained this partition since it was first followed."""
        return 0 < self._first_partitions() <= self._key[1]

    def _first_partitions(self) -> int:
        first = bookmark_of(self._group.destination, f"{self._group.sources[self._key[0]]}/0")
        return read_memo(first.memo).partitions if first else 0

    def _first_memo(self) -> PartitionMemo:
        topics, topic, saved = self._group.topics, self._key[0], self._earlier
        digest = digest_of(self._entries, self._group.destination.schema)
        memo = read_memo(saved.memo) if saved else PartitionMemo(digest, self._first_partitions())
        if saved:
            require_mapping(topic, digest, saved)
        if not memo.partitions or (self._is_debezium and not memo.mapping):
            memo = memo._replace(partitions=topics.confirm(topic))
        if self._is_debezium and not self._state and not self._has_begun:
            memo = memo._replace(rows_read=None if self._first else 0)
        if self._is_debezium:
            earlier = memo.ignored if self._has_begun else 0
            memo = memo._replace(ignored=digest_of_ignored(topic, self._entries, earlier))
        return memo._replace(mapping=digest)

    def _require_next_offset(self) -> int:
        """Returns where the partition starts. Only deletion moves that, and compaction never."""
        start = self._group.topics.start(self._key)
        if start > self._next and self._place() not in self._group.accepted_losses:
            raise self._trimmed()
        return start

    def _trimmed(self) -> Loss:
        reason = f"{self._name} no longer has offset {self._next}, which the graph lacks"
        return self._loss(f"{reason}: retention has deleted it")

    def _apply(self, record: Message) -> str | None:
        """Returns why the record is bad, if it is."""
        if self._needs_inserts and may_be_from_a_table(record.key(), record.headers()):
            self._drain()
            raise SourceError(
                f"{self._name}, offset {self._next}: it has a key or headers as a table's changes "
                "do, and an update of a row would add a second edge. Keep Debezium's envelope, and "
                'give format = "debezium". If every record is a new row, give inserts_only = true'
            )
        if not self._is_debezium:
            try:
                self._decode(record.value(), self.stream.out)
            except InvalidInput as error:
                return str(error)
            return None
        try:
            self._memo, problem = self._changes.add(record, self._memo, self.stream.out)
        except Unprovable as error:
            raise self._stop(error, self._next) from error
        return problem

    def _stop(self, error: Unprovable, offset: int) -> SourceError:
        self._drain()
        return SourceError(f"{self._name}, offset {offset}: {error}")

    def _whole_topic(self) -> Iterator[Message]:
        for number in range(self._memo.partitions):
            yield from self._group.reread((self._key[0], number), 0, NO_END)

    def _mark(self, offset: int) -> None:
        """A batch may end at any mark, so `_finish_memo` is given the offset too."""
        self._next, self.stream.memo = offset, (offset, self._memo)
        self.stream.reach((offset, 0))

    def _finish_memo(self, marked: Any) -> tuple[Any, ...]:
        end, memo = marked
        finished: PartitionMemo = memo._replace(sample=self._memo.sample)
        if self._is_debezium:
            finished = finished._replace(caught_up_s=self._gaps.caught_up_s(end))
        if not self._state:
            return finished.stored()
        total, changes = self._state.save(end)
        if self._state.forgotten_s is not None:
            finished = finished.lacking_keys_before(self._state.forgotten_s)
        if self._copy_id and changes:
            self._require_lead()  # or a zombie would put old edges in the copy
            self._copy_id *= self._group.copies[self._key[0]].write(self._key[1], changes)
        return finished._replace(total=total, copy=self._copy_id)

    def _accept(self, reason: str, cause: str = "") -> None:
        """Raises `Loss`, unless the user has accepted such a one at this very offset."""
        if self._place(cause) not in self._group.accepted_losses:
            self._drain()
            raise self._loss(f"{self._name}, offset {self._next}: {reason}", cause)

    def _loss(self, reason: str, cause: str = "") -> Loss:
        """It names the accepted places again, since their partitions may not be past them yet."""
        return Loss(reason, self._group.accepted_losses | {self._place(cause)})

    def _place(self, cause: str = "") -> str:
        return place_of(*self._key, self._next, cause)

    def _drain(self) -> None:
        """Before a stop, so that the next start meets it at the same offset."""
        self._mark(self._next)
        self.stream.flush(even_if_empty=True)
        self.stream.wait()
        self._require_lead()

    def _require_lead(self) -> None:
        found = bookmark_of(self._group.destination, self.stream.writer)
        if found and found.end > self.stream.applied:
            raise Overtaken(f"another process has gone further in {self._name}")

    def _confirm(self) -> None:
        """Raises `SourceError` unless the records so far were of the same topic as before."""
        group, memo = self._group, self._memo
        partitions = group.topics.confirm(self._key[0])
        if self._is_debezium and partitions != memo.partitions:
            raise SourceError(
                f"{self._key[0]} had {memo.partitions} partitions and now has {partitions}, so "
                f"Debezium's changes of one row may have no order. {NEW_TOPIC}"
            )
        # If the old sample is there now, all that has been read since was of the same topic.
        if memo.sample and memo.sample.is_replaced(group.gaps, self._key, self.stream.applied[0]):
            raise another_source(self._name)
        if self._unsampled is not None:
            self._memo, self._unsampled = (
                memo._replace(sample=RecordSample.of(self._unsampled)),
                None,
            )

    def _require_no_return(self, offset: int) -> None:
        if offset < self._next:
            raise another_source(f"{self._name} has gone back from offset {self._next}. It")

    def _find_rows(self) -> list[int] | Missing:
        """As `FindRows`. Without a state, a row that was replaced looks like one that is gone."""
        if self._state:
            self._drain()  # so that all its keys are in the file
            found = self._changes.find_rows(self._group.reread(self._key, 0, NO_END))
            if found is not None:
                return found
            return Missing.UNKNOWN if self._group.topics.start(self._key) else Missing.DELETED
        if rows_read := self._memo.rows_read:
            records = self._group.reread(self._key, 0, self._next)
            rows_read -= sum(each.value() is not None for each in records)
        return [] if rows_read == 0 else Missing.UNKNOWN

    def _skip_to(self, offset: int, record: Message | None = None) -> None:
        """The consumer was given no record before it. There it was given that one, if any."""
        self._require_no_return(offset)
        first, gap = max(self._next, self._memo.excused_until), Gap.CHECKED
        if not self._is_keyed_by_id:
            gap = self._gaps.judge(first, offset)
        if gap is Gap.UNWATCHED:
            self._drain()
            raise Overtaken(f"compaction has overtaken the reading of {self._name}")
        if gap is Gap.LOST:
            is_plain = not self._is_debezium and not has_edges(self._entries)
            self._accept(_COMPACTED + _IF_KEYED_BY_ID * is_plain)
        if self._is_debezium and record is not None and record.value() is None:
            try:
                self._changes.check_lone_tombstone(record, self._whole_topic())
            except Unprovable as error:
                raise self._stop(error, offset) from error
        if gap is not Gap.CHECKED:
            end = self._group.topics.end(self._key)
            excused_until = end if gap is Gap.LOST else self._memo.excused_until
            memo = self._memo.lacking_keys(end, self._group.now_s())
            self._memo = memo._replace(excused_until=excused_until)
        self._mark(offset)
