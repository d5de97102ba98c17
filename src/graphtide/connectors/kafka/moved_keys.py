"""Rows that had moved to another partition before a connector first began.

Kafka does not say when a topic gained partitions. But its last one has no record from before that.
So only records that are no younger than its oldest are read. If it never gained any, those are few.
"""

from array import array
from bisect import bisect_left
from collections.abc import Iterator
from typing import Any

import numpy as np

from graphtide.connectors.kafka.earlier_records import KeepAlive, reread
from graphtide.connectors.kafka.envelopes import Change, digest_of, read_change
from graphtide.connectors.kafka.topics import Key, Topics

_NEVER_MS = 2**63


class MovedKeys:
    """For all the partitions of a process, which reads each topic only once."""

    def __init__(
        self, topics: Topics, config: dict[str, Any], keep_alive: KeepAlive = lambda: None
    ) -> None:
        self._topics, self._config, self._keep_alive = topics, config, keep_alive
        self._found: dict[tuple[str, int], tuple[array[int], array[int]]] = {}

    def began_elsewhere(self, key: Key, partitions: int, change: Change) -> bool:
        """Whether its row was first in another of the `partitions` that the topic had."""
        if partitions < 2 or not change.key:
            return False
        if (shape := (key[0], partitions)) not in self._found:
            self._found[shape] = self._read(*shape)
        rows, homes = self._found[shape]
        at = bisect_left(rows, row := _row_of(change))
        return at < len(rows) and rows[at] == row and homes[at] != key[1]

    def _read(self, topic: str, partitions: int) -> tuple["array[int]", "array[int]"]:
        """The digests of rows, in order, and the first partition of each."""
        oldest = self._topics.oldest((topic, partitions - 1))
        until_ms, cells = oldest[1] if oldest else _NEVER_MS, array("Q")
        for number in range(partitions - 1):
            for row, time_ms in self._rows((topic, number), until_ms):
                cells.extend((row, max(0, time_ms), number))
        rows, times_ms, numbers = np.frombuffer(cells, np.uint64).reshape(-1, 3).T
        by_time = np.argsort(times_ms, kind="stable")
        rows, firsts = np.unique(rows[by_time], return_index=True)
        return array("Q", rows.tobytes()), array("Q", numbers[by_time[firsts]].tobytes())

    def _rows(self, key: Key, until_ms: int) -> Iterator[tuple[int, int]]:
        if not (oldest := self._topics.oldest(key)) or oldest[1] > until_ms:
            return
        for record in reread(self._config, key, oldest[0], self._topics.end(key), self._keep_alive):
            if (time_ms := record.timestamp()[1]) > until_ms:
                return
            change = read_change(record.key(), record.value())
            if change and change.key and change.op != "d":
                yield _row_of(change), time_ms


def _row_of(change: Change) -> int:
    return digest_of(change.table, change.key)
