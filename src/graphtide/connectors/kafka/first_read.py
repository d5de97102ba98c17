"""Noticing that compaction ran while a connector read its history: what it found at first. No I/O.

A gap in that history is no loss if it was there from the first. One that came later may hide the
delete of a row that was applied. But then that row's record has gone too, so the topic now lacks
more offsets than the connector skipped. Or a change from after the history has displaced all that
there was of its row. That change is an *orphan*, and the history is extended to take it in.
"""

from collections.abc import Iterable
from typing import NamedTuple

from graphtide.connectors.kafka.compacted_history import CompactedHistory, RowUnknown
from graphtide.connectors.kafka.recent_changes import Record

_COUNTS = 2**15


class Gaps(NamedTuple):
    """Those in the history so far."""

    offsets: int = 0  # only as much of their number as a bookmark has room for
    are_doubtful: bool = False  # not all were left by transactions, and that is yet to be checked

    @staticmethod
    def unpack(number: int) -> "Gaps":
        return Gaps(number % _COUNTS, number >= _COUNTS)

    def pack(self) -> int:
        return self.offsets % _COUNTS + self.are_doubtful * _COUNTS


def check_first_read(
    history: range,
    gaps: Gaps,
    still_there: Iterable[Record],
    old_rows: dict[bytes | None, tuple[int, int]],
    rows: CompactedHistory | None,
) -> int:
    """Where the history ends, with its orphans. Raises `RowUnknown`.

    `old_rows` are as `CompactedHistory.old_rows`, of the later records. `rows` is given for edges.
    """
    orphans, missing = dict(old_rows), len(history)
    for _, key, _ in still_there:
        orphans.pop(key, None)
        missing -= 1
    if (missing - gaps.offsets) % _COUNTS:
        if rows is None:
            raise RowUnknown
        if not rows.adds_up(history.stop, ()):
            if not rows.adds_up(history.stop, (old for _, old in orphans.values())):
                raise RowUnknown
            return history.stop  # their old rows were applied before they were displaced
    return max((offset + 1 for offset, _ in orphans.values()), default=history.stop)
