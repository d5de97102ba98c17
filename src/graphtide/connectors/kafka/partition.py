"""One partition: where it begins, and that its records follow on from those that were applied."""

import logging
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cache, partial
from typing import Any, NamedTuple

import msgspec
from confluent_kafka import Message, TopicPartition

from graphtide.connectors.claims import APPLY_AGAIN, Claims, claim_names, removes_vertices
from graphtide.connectors.kafka.announcements import Announcements, SavedList
from graphtide.connectors.kafka.backfill import Backfill, Host
from graphtide.connectors.kafka.changed_keys import new_key_of, with_new_key
from graphtide.connectors.kafka.compacted_history import RowUnknown, as_insert
from graphtide.connectors.kafka.compaction import GapReader
from graphtide.connectors.kafka.debezium import Progress, RepeatFilter
from graphtide.connectors.kafka.earlier_records import KeepAlive, reread
from graphtide.connectors.kafka.envelopes import Change
from graphtide.connectors.kafka.first_read import Gaps
from graphtide.connectors.kafka.formats import decoder_for
from graphtide.connectors.kafka.handover import hand_over, is_finished, is_handed_over
from graphtide.connectors.kafka.held_rows import HeldRows
from graphtide.connectors.kafka.history_decoder import HistoryDecoder
from graphtide.connectors.kafka.moved_keys import MovedKeys
from graphtide.connectors.kafka.placeholders import refuse_placeholders
from graphtide.connectors.kafka.recent_changes import Record
from graphtide.connectors.kafka.samples import SHORT_OFFSETS, Sample
from graphtide.connectors.kafka.topics import Key, Topics
from graphtide.connectors.kafka.unchanged_features import UnchangedFeatures
from graphtide.connectors.mapping import Edges, Entry, Vertices
from graphtide.connectors.streams import (
    Destination,
    OffsetBookmark,
    SourceError,
    Stream,
    another_source,
    bookmark_of,
)
from graphtide.protocol.errors import InvalidInput

_ADVICE_ON_LOSS = 'updates are lost. To go on without them, set auto.offset.reset = "earliest"'
_ADVICE_ON_EARLIER = (
    ". That group has not run since the upgrade. If it has other edges, start it once, or give "
    '{} = "{}"'
)

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Group:
    """What all the partitions of a member share."""

    name: str
    destination: Destination
    topics: Topics
    gaps: GapReader
    moved_keys: MovedKeys
    config: dict[str, Any]  # of a consumer
    starts_at_committed: bool
    accepts_loss: bool
    applies_again: bool
    backfill: str | None
    keep_alive: KeepAlive = lambda: None
    announcements: dict[str, Announcements] = field(default_factory=dict)  # by topic

    def writer(self, key: Key) -> str:
        return f"kafka/{self.name}/{key[0]}/{key[1]}"

    def bookmarked_ends(self, topic: str) -> dict[int, int]:
        """By partition. No later record has been applied."""
        numbers = range(self.topics.confirm(topic))
        found = {
            each: bookmark_of(self.destination, self.writer((topic, each))) for each in numbers
        }
        return {number: bookmark.end[0] for number, bookmark in found.items() if bookmark}

    def announcements_of(self, topic: str) -> Announcements:
        if topic not in self.announcements:
            owner = f"{self.name}/{topic}/".encode() + self.topics.origin(topic)
            self.announcements[topic] = Announcements(self.destination, owner)
        return self.announcements[topic]


class _Memo(NamedTuple):
    """What a partition keeps in its bookmark."""

    partitions: int  # that the topic had at first. One that is added later begins at offset 0.
    history_end: int  # its end at first. What was compacted before that is no loss.
    # If the topic has no id: as `Topics.oldest`, and a second that is after all records so far
    oldest: tuple[int, ...] | None = None
    debezium: Progress = Progress()
    history_sum: int | None = None  # as `CompactedHistory.total`. Older bookmarks have none.
    sample: Sample | None = None  # of the last record that was read
    history_gaps: int | None = None  # as `Gaps.pack`. None unless it was read from its start.
    # As much of the first offset as there is room for. None if the graph began with earlier ones.
    start: int | None = 0


def _shortened(memo: Any) -> object:
    """At its batch's start, a bookmark has room only for what `_lengthened` cannot put back."""
    blanks: dict[str, Any] = {"partitions": 0, "history_end": 0, "oldest": None, "sample": None}
    return memo and msgspec.convert(memo, _Memo)._replace(**blanks)[:-1]


def _lengthened(first: _Memo, last: _Memo) -> _Memo:
    return last._replace(
        debezium=first.debezium, history_sum=first.history_sum, history_gaps=first.history_gaps
    )


class Partition:
    """Make all that are assigned, then `begin` each. So one that is refused lets none begin."""

    def __init__(self, group: Group, committed: TopicPartition, entries: list[Entry]) -> None:
        self._group, self._committed = group, committed
        self._key = topic, number = committed.topic, committed.partition
        self._name = f"{topic}[{number}]"
        self._decode = decoder_for(entries)
        self._unchanged = UnchangedFeatures([] if group.backfill == "some" else entries)
        self._needs_every_record = not group.accepts_loss and not _has_only_features(entries)
        self._is_debezium = entries[0].format == "debezium"
        self._skips_repeats = self._is_debezium and not all(map(_is_harmless, entries))
        self._removes_vertices = any(map(removes_vertices, entries))
        has_edges = any(isinstance(each, Edges) for each in entries)
        held = HeldRows(entries, self._reread_held, self._is_insert, self._may_have_moved)
        self._held = held if has_edges else None
        self._entries, self._lacks_old_row = entries, False
        self._partitions = self._counted_until = 0  # the topic had no more before that offset
        self._is_repeating = False
        self.stream = Stream(
            group.destination, group.writer(self._key), self._name, group.topics.origin(topic)
        )
        self.stream.check_source, self.stream.finish_memo = self._check_batch, self._finished
        self.stream.shorten_memo = _shortened
        self._backfill: Backfill | None = None
        source, schema = [group.topics.origin(topic), topic], group.destination.schema
        aliases = {
            f"{name}/{number}": [f"{each}/{number}" for each in others]
            for name, others in claim_names("kafka", source, entries, schema).items()
        }
        claims = dict.fromkeys(aliases, self._name)
        self._claims = Claims(group.destination, self.stream.writer, claims, aliases)
        self._has_claims = False
        self._start = self._choose_start()
        self._claims.check(self._may_follow, self._advice())
        if self._is_new_stream():
            self._claims.check_earlier(self._may_follow_earlier, self._advice())
            for other in () if group.applies_again else self._claims.other_owners():
                self._require_no_gap(other)
            for other in () if group.applies_again else self._claims.possible_owners():
                if not self._is_unrelated(other):
                    self._require_no_gap(other, _ADVICE_ON_EARLIER.format(APPLY_AGAIN, group.name))
        if claims and is_handed_over(self.stream) and not group.applies_again:
            raise SourceError(f"another group has taken over {self._name}. {self._advice()}")
        if claims and group.starts_at_committed and self._start and committed.offset < 0:
            self._require_no_history()
        self._memo = self._first_memo()
        self.has_others = self._memo.partitions > 1  # not counting those that were added
        self._next = self._whole_until = 0
        self._latest_ms = 0  # of the records so far
        self._unsampled: Message | None = None  # the last record, until the topic is confirmed
        latest_s = sum((self._memo.oldest or ())[2:])  # or 0, if the bookmark has none
        self._confirmed = self.stream.applied[0], latest_s
        total = self._memo.history_sum or 0
        self._history = HistoryDecoder(
            group.config, group.gaps, self._key, entries, total, group.keep_alive
        )

    def begin(self) -> int:
        """The offset to read from. It is bookmarked, so that what retention takes is missed."""
        self.stream.memo = self.stream.first_memo = self._memo
        self._confirm()
        if self._start:
            self.stream.begin(*self._start)
        self.stream.start_at(self.stream.applied)
        self._next = self.stream.applied[0]
        if self.stream.saved and self.stream.saved.has_begun:
            self._take_claims()  # an earlier release took none
        self._claims.leave_receipt()
        memo = self._memo
        self._repeats = RepeatFilter(
            memo.debezium, self._next, self._reread, self._held, memo.history_end, self._prepare
        )
        if self._is_debezium and self._held:
            self._backfill = self._open_backfill(self._held)
        return self._next

    def settle(self) -> None:
        """Call this next. It may read the partition again, so it is no part of `begin`."""
        if self._backfill:
            self._backfill.reach(self._next)

    def add(self, record: Message) -> None:
        offset: Any = record.offset()
        if offset != self._next:
            self._skip_to(offset)
        self._unsampled = record
        if self._is_first_record():
            self._confirm()  # so that the first bookmark can tell the topic
        self._reach(offset)
        if self._memo.oldest:
            self._latest_ms = max(self._latest_ms, record.timestamp()[1])
        if not self._skips_repeats or self._is_new(record, offset):
            try:
                self._apply(record, offset)
            except InvalidInput as error:
                self.stream.reject(f"offset {offset}", str(error), record.value() or b"")
            self._unchanged.add(record.value(), self.stream.out)
        if not self._has_claims and self.stream.out.length()[0]:
            self._take_claims()
        self._next = offset + 1
        self._reach(self._next)

    def reach_end(self, offset: int) -> None:
        """Compaction takes even the last record, if that is a tombstone which has expired."""
        self._skip_to(offset)
        self._next = offset
        self._reach(offset)

    def out_of_range(self) -> SourceError:
        """Why the broker does not have the next offset."""
        self._confirm()
        self._require_no_return(self._group.topics.end(self._key))
        return SourceError(f"{self._name} no longer has offset {self._next}, so {_ADVICE_ON_LOSS}")

    def to_commit(self) -> TopicPartition | None:
        """With the batch's sequence, which shows later whether that batch was the last."""
        saved = self.stream.saved
        return TopicPartition(*self._key, saved.end[0], str(saved.sequence)) if saved else None

    def _choose_start(self) -> tuple[tuple[int, int], int] | None:
        """The arguments of `Stream.begin`, unless the bookmark says where to go on."""
        stream, committed = self.stream, self._committed.offset
        if stream.saved and not stream.saved.has_begun:
            is_moved = self._group.starts_at_committed and committed > stream.applied[0]
            return ((committed, 0), stream.saved.sequence) if is_moved else None
        if stream.saved or stream.bookmarked > stream.applied:
            return None
        if (forgotten := stream.forgotten_sequence()) >= 0:
            self._require_exact_commit(forgotten)
            return (committed, 0), forgotten
        if self._is_restored() and not self._is_set_by_hand() and not self._was_added():
            raise SourceError(
                f"a group has read {self._name}, but not into this cluster, which was restored "
                f"from a backup that holds part of it. {self._advice()}"
            )
        if committed < 0 or (committed == 0 and not self._group.starts_at_committed):
            return (0 if self._was_added() else self._group.topics.start(self._key), 0), 0
        if not self._group.starts_at_committed:
            raise SourceError(
                f"the group {self._group.name} has read {self._name} up to offset {committed}, "
                'but not into this cluster. Give a new group.id, or start = "committed"'
            )
        return (committed, 0), 0

    def _require_no_history(self) -> None:
        """For want of the offset that was to say how much of it the graph has.

        An earlier release bookmarked only the partitions that had records, so its groups go on.
        """
        group, first = self._group, self._first_offset()
        if first >= group.topics.end(self._key) or self._was_added():
            return
        if not any(map(self._claims.is_earlier, map(group.writer, group.topics.keys()))):
            raise SourceError(
                f'start = "committed", but the group {self._group.name} has no offset for '
                f"{self._name}. Set it to what the graph holds, or to {first} to apply everything"
            )

    def _is_restored(self) -> bool:
        def is_of_topic(source: str) -> bool:
            return source.startswith("kafka/") and source.endswith(f"/{self._key[0]}")

        is_other_group = self._claims.are_restored(is_of_topic) and not self._group.applies_again
        return self.stream.is_restored or is_other_group

    def _is_new_stream(self) -> bool:
        if self._start:
            return self._start[1] == 0
        return self.stream.saved is not None and not self.stream.saved.has_begun

    def _may_follow_earlier(self, other: str) -> bool:
        return self._is_unrelated(other) or self._may_follow(other)

    def _is_unrelated(self, other: str) -> bool:
        """Whether it is known to have applied nothing of this topic."""
        theirs = bookmark_of(self._group.destination, other)
        return bool(theirs and not (theirs.has_begun and self.stream.shares_origin(theirs)))

    def _take_claims(self) -> None:
        self._claims.take(partial(self._may_follow, stops_it=True), self._advice())
        self._has_claims = True

    def _may_follow(self, other: str, stops_it: bool = False) -> bool:
        """Whether this group begins where another stopped, or that one read another topic."""
        group, first = self._group, self._first_offset()
        if group.applies_again or not (theirs := bookmark_of(group.destination, other)):
            return group.applies_again
        if group.starts_at_committed and first >= theirs.end[0]:
            return not stops_it or hand_over(group.destination, other, first)
        return self._is_of_another_topic(theirs)

    def _first_offset(self) -> int:
        return (self._start[0] if self._start else self.stream.applied)[0]

    def _is_of_another_topic(self, theirs: OffsetBookmark) -> bool:
        topics = self._group.topics
        if topics.has_id(self._key[0]):
            return False
        memo, end = msgspec.convert(theirs.memo or (0, 0), _Memo), theirs.end[0]
        is_remade = _is_remade(memo.oldest, topics.oldest(self._key))
        return is_remade or topics.end(self._key) < end or self._is_replaced(memo, end)

    def _require_no_gap(self, other: str, more_advice: str = "") -> None:
        """Between what another group has applied, and where this one would take over."""
        destination, first = self._group.destination, self._first_offset()
        theirs = bookmark_of(destination, other)
        if self._group.accepts_loss or not theirs or self._is_of_another_topic(theirs):
            return
        if not is_finished(destination, other, theirs):
            raise SourceError(
                f"{other} has yet to apply its last batch. Run that group until it has no lag. "
                f"Or else {_ADVICE_ON_LOSS}{more_advice}"
            )
        if (end := theirs.end[0]) < first:
            records, is_whole = self._reread(end, first)
            if not is_whole or any(records):  # and not just transactions' markers
                raise SourceError(
                    f"{other} stopped at offset {end}, and this group would begin at {first}. "
                    f"Set its offset to {end}. Or else {_ADVICE_ON_LOSS}{more_advice}"
                )

    def _advice(self) -> str:
        advice = 'Set the group\'s offset to what the graph holds, and give start = "committed"'
        if self._removes_vertices:
            advice = f"Old deletes would remove their vertices again, with newer edges. {advice}"
        if self.stream.is_restored:  # the setting may be left over from before the backup
            return advice
        return f'{advice}. Or to apply them all the same, give {APPLY_AGAIN} = "{self._group.name}"'

    def _is_set_by_hand(self) -> bool:
        """Whether the group's offset is vouched for. Such an offset comes without a sequence."""
        offset, sequence = self._committed.offset, self._committed.metadata
        return self._group.starts_at_committed and offset >= 0 and not sequence

    def _require_exact_commit(self, forgotten: int) -> None:
        if self._committed.metadata != str(forgotten) and not self._is_set_by_hand():
            raise SourceError(
                f"the cluster has forgotten how far it had read {self._name}, and the group may "
                "not know. Set the group's offset to what the graph holds, and give "
                'start = "committed"'
            )

    def _was_added(self) -> bool:
        topic, number = self._key
        first = number and bookmark_of(self._group.destination, self._group.writer((topic, 0)))
        memo = first.memo if first else None
        return bool(memo) and number >= msgspec.convert(memo, _Memo).partitions

    def _first_memo(self) -> _Memo:
        if self.stream.first_memo:
            last = msgspec.convert(self.stream.memo, _Memo)
            memo = _lengthened(msgspec.convert(self.stream.first_memo, _Memo), last)
            return memo._replace(history_gaps=None, start=None) if self._start else memo
        topics = self._group.topics
        memo = _Memo(topics.confirm(self._key[0]), 0, history_sum=0)
        if not self._start or (self._committed.offset <= 0 and self._was_added()):
            return memo
        (first, _), _ = self._start
        if self._committed.offset > 0:
            return memo._replace(history_end=first, start=None)
        start = first % SHORT_OFFSETS
        return memo._replace(history_end=topics.end(self._key), history_gaps=0, start=start)

    def _is_first_record(self) -> bool:
        return not self._memo.sample

    def _remember(self, **changes: Any) -> None:
        self.stream.memo = self._memo = self._memo._replace(**changes)

    def _confirm(self) -> None:
        """Raises `SourceError` unless the records so far were of the same topic as before."""
        topics = self._group.topics
        if topics.has_id(self._key[0]):
            topics.confirm(self._key[0])
        elif oldest := topics.oldest(self._key):
            if _is_remade(self._memo.oldest, oldest) or self._is_too_young(*oldest):
                raise another_source(self._name)
            self._remember(oldest=oldest)
            latest_ms = max(self._latest_ms, oldest[1])  # which may be from before the start
            latest_s = max(self._confirmed[1] - 1, time.time(), latest_ms / 1000)
            self._confirmed = max(self._next, self._confirmed[0]), int(latest_s) + 1
        # If the old sample is there now, all that has been read since was of the same topic.
        if self._is_replaced(self._memo, self.stream.applied[0]):
            raise another_source(self._name)
        if self._unsampled is not None:
            self._remember(sample=Sample.of(self._unsampled))
            self._unsampled = None

    def _check_batch(self) -> None:
        self._confirm()
        if self._backfill:
            self._backfill.check()

    def _is_replaced(self, memo: _Memo, near: int) -> bool:
        return bool(memo.sample and memo.sample.is_replaced(self._group.gaps, self._key, near))

    def _is_too_young(self, offset: int, time_ms: int) -> bool:
        """Whether a record was made after its offset had been read."""
        end, latest_s = self._confirmed
        return offset < end and 0 < latest_s * 1000 < time_ms

    def _finished(self, memo: Any) -> object:
        oldest = memo.oldest and (*memo.oldest[:2], self._confirmed[1])
        return memo._replace(oldest=oldest, sample=self._memo.sample)

    def _require_no_return(self, offset: int) -> None:
        if offset < self._next:
            raise another_source(f"{self._name} has gone back from offset {self._next}. It")

    def _skip_to(self, end: int) -> None:
        self._require_no_return(end)
        memo = self._memo
        if memo.history_gaps is not None and self._next < min(end, memo.history_end):
            gaps = Gaps.unpack(memo.history_gaps)
            is_doubtful = gaps.are_doubtful or self._is_compacted(self._next, end)
            self._remember(history_gaps=Gaps(gaps.offsets + end - self._next, is_doubtful).pack())
        if self._is_compacted(max(self._next, memo.history_end), end):
            raise self._compaction(f"after offset {self._whole_until}")

    def _is_compacted(self, first: int, end: int) -> bool:
        """Whether a range has lost a record that matters. The policy may have changed since."""
        group, first = self._group, max(first, self._whole_until)
        while first < end and self._needs_every_record:
            self._whole_until = group.gaps.whole_until(self._key, first)
            if self._whole_until == first:
                return True
            first = self._whole_until
        return False

    def _compaction(self, where: str) -> SourceError:
        removal = f"compaction has removed records of {self._name} {where}"
        return SourceError(f"{removal}, so {_ADVICE_ON_LOSS}")

    def _reach(self, offset: int) -> None:
        if self._backfill:
            self._backfill.reach(offset)
        gaps = self._memo.history_gaps
        if gaps and offset >= self._memo.history_end and Gaps.unpack(gaps).are_doubtful:
            self._finish_history(offset, Gaps.unpack(gaps))
        self.stream.reach((offset, 0))

    def _finish_history(self, end: int, gaps: Gaps) -> None:
        history = range(self._memo.start or 0, end)
        try:
            if self._needs_every_record:
                end = self._history.finish(history, gaps, self._group.topics.end(self._key))
        except RowUnknown as error:
            raise self._compaction("while they were first read") from error
        self._remember(history_end=end, history_gaps=Gaps(gaps.offsets).pack())
        self.stream.reach((history.stop, 0))
        self.stream.flush(even_if_empty=True)  # or if that took too long for the group, it recurs

    def _is_new(self, record: Message, offset: int) -> bool:
        self._lacks_old_row = False
        is_new, complaint = self._repeats.judge(offset, record.key(), record.value())
        if complaint:
            self.stream.reject(f"offset {offset}", complaint, record.value() or b"")
        elif not is_new and not self._is_repeating:
            logger.warning("%s: Debezium repeats itself at offset %s", self._name, offset)
        self._is_repeating = not is_new or (self._is_repeating and record.value() is None)
        self._remember(debezium=self._repeats.progress)
        return is_new

    def _open_backfill(self, held: HeldRows) -> Backfill:
        group, memo, (topic, number) = self._group, self._memo, self._key
        host = Host(
            number,
            self.has_others,
            memo.history_end,
            group.backfill,
            cache(self._is_waived),
            self._applied_by_others,
            self._take_claims,
        )
        turns = SavedList(
            group.destination, self.stream.writer.encode() + group.topics.origin(topic)
        )
        return Backfill(host, self.stream, held, group.announcements_of(topic), turns)

    def _is_waived(self) -> bool:
        """With `apply_again`, a row that the topic does not show may still be in the graph."""
        group, memo = self._group, self._memo
        if group.backfill == "some" or not group.applies_again:
            return group.backfill == "some"
        if self._was_added() or group.topics.confirm(self._key[0]) > memo.partitions:
            return True
        if memo.start is None:
            return not self._reread(memo.history_end, self._next)[1]
        return not self._reread_since_start(0, self._next)[1]

    def _applied_by_others(self) -> Iterator[Record]:
        """All that may have been applied before one of this partition's records."""
        group, (topic, own) = self._group, self._key
        news = group.announcements_of(topic)
        is_noted = news.ours.get(own) == self.stream.applied[0]
        for number, end in (news.ends if is_noted else group.bookmarked_ends(topic)).items():
            records = reread(group.config, (topic, number), 0, end, group.keep_alive)
            for each in records if number != own else ():
                yield each.offset() or 0, each.key(), each.value()

    def _prepare(self, offset: int, change: Change, value: bytes | None) -> None:
        if self._backfill:
            self._lacks_old_row = self._backfill.counts_as_insert(offset, change, value)

    def _without_old_row(self, value: bytes | None) -> bytes | None:
        """Its vertices are still removed, as they may have edges from other sources."""
        if vertices := [each for each in self._entries if not isinstance(each, Edges)]:
            decoder_for(vertices)(value, self.stream.out)
        return as_insert(value)

    def _reread(self, first: int, end: int) -> tuple[Iterator[Record], bool]:
        group, start = self._group, self._group.topics.start(self._key)
        is_whole = start <= first and group.gaps.is_whole(self._key, first, end)
        records = (
            reread(group.config, self._key, first, end, group.keep_alive) if start < end else ()
        )
        return ((each.offset() or 0, each.key(), each.value()) for each in records), is_whole

    def _reread_held(self, first: int, end: int) -> tuple[Iterator[Record], bool]:
        """As `_reread`, but it says whether the graph can have had no others from that range."""
        if not self._group.applies_again:
            return self._reread_since_start(first, end)
        begun = self._memo.history_end if self._memo.start is None else 0
        return self._reread(min(max(first, begun), end), end)[0], True

    def _reread_since_start(self, first: int, end: int) -> tuple[Iterator[Record], bool]:
        memo, start = self._memo, min(self._group.topics.start(self._key), end)
        records, is_whole = self._reread(max(first, start), end)
        is_kept = start % SHORT_OFFSETS == memo.start or 0 < start <= first
        is_whole = is_kept and (is_whole or start == end or end < memo.history_end)
        return records, is_whole and not self._was_added()

    def _may_have_moved(self, offset: int, row: Change) -> bool:
        """Only its key keeps a row to one partition, and only while their number stays the same."""
        group = self._group
        if group.applies_again and row.op == "r":
            return False
        if group.moved_keys.began_elsewhere(self._key, self._memo.partitions, row):
            return True
        if row.op == "r" and not row.is_incremental:  # which is judged by its table's first record
            return False
        return self._most_partitions(offset) > (self._memo.partitions if row.key else 1)

    def _most_partitions(self, offset: int) -> int:
        """That the topic can have had when it got that record."""
        if offset >= self._counted_until:
            self._counted_until = self._group.topics.end(self._key)
            self._partitions = self._group.topics.confirm(self._key[0])
        return self._partitions

    def _is_insert(self, offset: int) -> bool:
        return self._may_be_thinned(offset) and not self._history.is_whole(offset)

    def _apply(self, record: Message, offset: int) -> None:
        """Raises `InvalidInput`."""
        key, value, out = record.key(), record.value(), self.stream.out
        if self._is_debezium and not self._held:
            refuse_placeholders(self._entries, key, value, out)
        new_key = new_key_of(record) if self._removes_vertices else None
        if new_key and self._most_partitions(offset) == 1:  # or the old key's rows may come last
            value = with_new_key(value, new_key)
        if self._lacks_old_row:
            value = self._without_old_row(value)
        if key is None or not self._may_be_thinned(offset):
            return self._decode(value, out)
        try:
            self._history.decode(offset, key, value, out)
        except RowUnknown as error:
            if not self._group.accepts_loss:
                doubt = "its old row may not be the one that the graph has"
                raise self._compaction(f"before offset {offset}, and {doubt}") from error
            self._decode(value, out)
        finally:
            self._remember(history_sum=self._history.total)

    def _may_be_thinned(self, offset: int) -> bool:
        memo = self._memo
        if offset >= memo.history_end or memo.history_sum is None or not self._is_debezium:
            return False
        was_compacted = Gaps.unpack(memo.history_gaps or 0).are_doubtful
        return was_compacted or self._group.topics.may_be_compacted(self._key[0])


def _is_remade(before: tuple[int, ...] | None, now: tuple[int, int] | None) -> bool:
    """Given a partition's oldest record at two times. It can only move on."""
    return bool(before and now and now != before[:2] and now[0] <= before[0])


def _has_only_features(entries: list[Entry]) -> bool:
    """Then a vertex's last record says all. Debezium's may be a tombstone, which says nothing."""
    return all(isinstance(each, Vertices) and each.format != "debezium" for each in entries)


def _is_harmless(entry: Entry) -> bool:
    """Whether its changes, when they are repeated in order, lead to the same graph."""
    return isinstance(entry, Vertices) and entry.on_delete == "zero_features"
