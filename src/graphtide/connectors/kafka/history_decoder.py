"""Decoding the changes of Debezium's that were in a compacted topic before its connector began."""

from collections.abc import Iterator
from typing import Any

from graphtide.connectors.kafka.compacted_history import CompactedHistory, as_insert
from graphtide.connectors.kafka.compaction import GapReader
from graphtide.connectors.kafka.earlier_records import KeepAlive, reread
from graphtide.connectors.kafka.first_read import Gaps, check_first_read
from graphtide.connectors.kafka.formats import decoder_for
from graphtide.connectors.kafka.recent_changes import Record
from graphtide.connectors.kafka.topics import Key
from graphtide.connectors.mapping import Entry
from graphtide.connectors.rows import BatchBuilder, RowMapper


class HistoryDecoder:
    """For one partition. `total` is as `CompactedHistory.total`."""

    def __init__(
        self,
        config: dict[str, Any],
        gaps: GapReader,
        key: Key,
        entries: list[Entry],
        total: int,
        keep_alive: KeepAlive,
    ) -> None:
        self._config, self._gaps, self._key, self._keep_alive = config, gaps, key, keep_alive
        self._decode, mapper = decoder_for(entries), RowMapper(entries)
        self._has_edges, self._is_debezium = mapper.has_edges, entries[0].format == "debezium"
        self._history = CompactedHistory(mapper.columns, total, self.is_whole, self._earlier)
        self._whole_until = 0
        self._has_gap = False

    @property
    def total(self) -> int:
        return self._history.total

    def decode(self, offset: int, key: bytes, value: bytes | None, out: BatchBuilder) -> None:
        """Raises `InvalidInput`, or `RowUnknown` before it has added anything."""
        if self._has_edges:
            self._decode(self._history.take(offset, key, value), out)
            return
        self._decode(value, out)
        if not self.is_whole(offset):  # an update that changed no feature may be all that is left
            self._decode(as_insert(value), out)

    def finish(self, history: range, gaps: Gaps, topic_end: int) -> int:
        """As `check_first_read`, for a topic of any format."""
        later = self._records(history.stop, topic_end) if self._is_debezium else ()
        old_rows, still_there = self._history.old_rows(later), self._records(0, history.stop)
        rows = self._history if self._is_debezium and self._has_edges else None
        return check_first_read(history, gaps, still_there, old_rows, rows)

    def _records(self, first: int, end: int) -> Iterator[Record]:
        records = reread(self._config, self._key, first, end, self._keep_alive)
        return ((each.offset() or 0, each.key(), each.value()) for each in records)

    def _earlier(self, end: int) -> Iterator[tuple[bytes, bytes | None]]:
        return ((key, value) for _, key, value in self._records(0, end) if key is not None)

    def is_whole(self, end: int) -> bool:
        while not self._has_gap and self._whole_until < end:
            first = self._whole_until
            self._whole_until = self._gaps.whole_until(self._key, first)
            self._has_gap = self._whole_until == first
        return self._whole_until >= end
