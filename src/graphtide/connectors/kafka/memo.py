"""What a partition keeps in its bookmark, and how that of an earlier release is read. No I/O."""

import base64
import math
from collections.abc import Iterable
from itertools import combinations, islice
from typing import Any, Final, NamedTuple

import msgspec
import xxhash

from graphtide.connectors.kafka.samples import RecordSample
from graphtide.connectors.mapping import EdgeMapping, MappingEntry, VertexMapping, key_of
from graphtide.connectors.streams import OffsetBookmark, SourceError
from graphtide.protocol.schema import Schema
from graphtide.protocol.type_names import edge_type_number, vertex_type_number

CHANGES = -1  # in place of a snapshot, once a change has followed it
EVERYWHERE = -1  # in place of the offset until which keys may be lacking

_MOST_SUBSETS = 1024  # of the ignored columns, that are tried against an earlier digest
_FIELDS_OF_FORMAT_10: Final = 8
_ROWS_READ = 4  # its place, where log formats 8 to 10 have a list that is no longer used
_EARLIER_SAMPLE = 5  # its place in the memos of log formats 4 to 7, which begin with a number


class PartitionMemo(NamedTuple):
    mapping: bytes  # its `digest_of`. It is empty if an earlier release made the bookmark.
    partitions: int  # that the topic had at first, or 0 if that is not known
    sample: RecordSample | None = None  # of the last record that was read
    excused_until: int = 0  # what compaction removes before this offset was accepted as lost
    # The rest is only for Debezium.
    rows_read: int | None = None  # the records that had a value. Counted only without a state.
    snapshot: int | None = None  # as in `DebeziumChange`, or `CHANGES`, or None before either
    key_form: int | None = None
    total: bytes = b""  # the sum of `KeyedState`
    key_units: int | None = None
    lacks_keys_until: int | None = None  # None if an earlier release kept only keys with edges
    copy: int = 0  # the id of the `StateCopy`, while that has all of the state
    lacks_keys_before_s: int | None = None  # as may repeats of changes committed before this time
    caught_up_s: int | None = None  # as `GapJudge` gives it
    ignored: int = 0  # its `digest_of_ignored`

    def stored(self) -> tuple[Any, ...]:
        """Without the last fields if it has no use for them, as earlier releases refuse those."""
        short = self[:_FIELDS_OF_FORMAT_10]
        return short if PartitionMemo(*short) == self else self

    def may_lack_keys(self, offset: int, committed_ms: int) -> bool:
        """Whether the record there may have had earlier ones, of which the state knows nothing."""
        until, before_s = self.lacks_keys_until, self.lacks_keys_before_s
        if before_s is not None and committed_ms <= 1000 * before_s:
            return True
        return until is None or until == EVERYWHERE or offset < until

    def lacking_keys(self, until: int, now_s: float) -> "PartitionMemo":
        both = until, self.lacks_keys_until or 0
        memo = self.lacking_keys_before(now_s) if until > 0 else self
        return memo._replace(lacks_keys_until=EVERYWHERE if EVERYWHERE in both else max(both))

    def lacking_keys_before(self, time_s: float) -> "PartitionMemo":
        before_s = max(math.floor(time_s) + 1, self.lacks_keys_before_s or 0)
        return self._replace(lacks_keys_before_s=before_s)


def read_memo(stored: Any) -> PartitionMemo:
    if stored and isinstance(stored[0], bytes):
        if isinstance(stored[_ROWS_READ], list):
            stored = [*stored[:_ROWS_READ], None, *stored[_ROWS_READ + 1 :]]
        return msgspec.convert(stored, PartitionMemo)
    fields = stored or [0]
    sample = fields[_EARLIER_SAMPLE] if len(fields) > _EARLIER_SAMPLE else None
    return PartitionMemo(b"", fields[0], sample and RecordSample(*sample))


def as_metadata(bookmark: OffsetBookmark) -> str:
    """Text for a group to keep with its offset."""
    return base64.b64encode(msgspec.msgpack.encode(bookmark)).decode()


def from_metadata(text: str | None) -> OffsetBookmark | None:
    """None if another program, or a release before 0.9.0, committed that offset."""
    try:
        return msgspec.msgpack.decode(base64.b64decode(text or ""), type=OffsetBookmark)
    except (ValueError, msgspec.DecodeError):
        return None


def in_order(entries: list[MappingEntry], schema: Schema) -> list[MappingEntry]:
    """So that the order of a mapping's entries means nothing to its digest, or to the state."""
    return sorted(entries, key=lambda entry: _meaning(entry, schema))


def digest_of(entries: list[MappingEntry], schema: Schema) -> bytes:
    """Of all that decides which updates a record gives. It is stored, so it must not change."""
    form = entries[0].format or "json"
    key = sorted(key_of(entries)) if form == "debezium" else []
    meanings = sorted(_meaning(entry, schema) for entry in entries)
    return xxhash.xxh3_64_digest(msgspec.json.encode([form, key, meanings]))


def require_mapping(topic: str, digest: bytes, bookmark: OffsetBookmark) -> None:
    """Raises `SourceError` if records were applied under another."""
    if bookmark.has_begun and read_memo(bookmark.memo).mapping not in (b"", digest):
        raise SourceError(
            f"the mapping of {topic} is not the one with which its earlier records were applied. "
            "Put that back, or follow the topic into an empty cluster. To apply it as another "
            "source, give its entries an alias"
        )


def digest_of_ignored(topic: str, entries: list[MappingEntry], earlier: int) -> int:
    """Raises `SourceError` unless they include those of the `earlier` digest.

    More may be ignored later, since each row that those had marked was reported as a bad record.
    """
    names = sorted({name for entry in entries for name in entry.ignore or ()})
    subsets = (each for size in range(len(names), 0, -1) for each in combinations(names, size))
    if earlier and earlier not in map(_digest_of_names, islice(subsets, _MOST_SUBSETS)):
        raise SourceError(
            f"the `ignore` of {topic} is not the one with which its earlier records were applied, "
            "so rows that are marked as deleted would stay in the graph. Put that back, or follow "
            "the topic into an empty cluster"
        )
    return _digest_of_names(names) if names else 0


def _digest_of_names(names: Iterable[str]) -> int:
    return xxhash.xxh32_intdigest(msgspec.json.encode(list(names))) % 0xFFFF + 1


def _meaning(entry: MappingEntry, schema: Schema) -> bytes:
    """A type is the same however it is spelled."""
    meaning: list[object] = []
    if isinstance(entry, EdgeMapping):
        is_named = schema.is_typed and not entry.kind_column
        kind = edge_type_number(entry.kind, schema) if is_named else entry.kind or 0
        meaning = ["edges", entry.src, entry.dst, kind, entry.kind_column, entry.attributes]
        meaning += [entry.time, entry.time_unit] if entry.time else []
    elif isinstance(entry, VertexMapping):
        meaning = ["vertices", entry.id, vertex_type_number(entry.type, schema), entry.features]
    return msgspec.json.encode(meaning + [entry.row_filter.meaning] * bool(entry.where))
