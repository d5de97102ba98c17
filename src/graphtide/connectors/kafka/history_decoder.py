"""Decoding the changes of Debezium's that were in a compacted topic before its connector began."""

from collections.abc import Iterator
from typing import Any

from graphtide.connectors.kafka.compacted_history import CompactedHistory, as_insert
from graphtide.connectors.kafka.compaction import GapReader
from graphtide.connectors.kafka.earlier_records import reread
from graphtide.connectors.kafka.formats import decoder_for
from graphtide.connectors.kafka.topics import Key
from graphtide.connectors.mapping import Entry
from graphtide.connectors.rows import BatchBuilder, RowMapper


class HistoryDecoder:
    """For one partition. `total` is as `CompactedHistory.total`."""

    def __init__(
        self, config: dict[str, Any], gaps: GapReader, key: Key, entries: list[Entry], total: int
    ) -> None:
        self._config, self._gaps, self._key = config, gaps, key
        self._decode, mapper = decoder_for(entries), RowMapper(entries)
        self._has_edges = mapper.has_edges
        self._history = CompactedHistory(mapper.columns, total, self._is_whole, self._earlier)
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
        if not self._is_whole(offset):  # an update that changed no feature may be all that is left
            self._decode(as_insert(value), out)

    def _earlier(self, end: int) -> Iterator[tuple[bytes, bytes | None]]:
        records = reread(self._config, self._key, 0, end)
        return ((key, each.value()) for each in records if (key := each.key()) is not None)

    def _is_whole(self, end: int) -> bool:
        while not self._has_gap and self._whole_until < end:
            first = self._whole_until
            self._whole_until = self._gaps.whole_until(self._key, first)
            self._has_gap = self._whole_until == first
        return not self._has_gap
