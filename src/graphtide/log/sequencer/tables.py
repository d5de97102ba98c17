"""Whether a batch with rows of embedding tables may have a position now. No I/O.

Every replica reads the same log, so such a batch is right only while all that may be read have the
tables that it names. The topology says which those are, but it may lag. So a rollout first puts a
*fence* in the log: the number of the layout that it is about to hand over to. A topology in which
that layout has ceased to join is recent enough, since any later handover has a later fence.
A replica may also be slow to hear that it is gone, so each cut says which must not apply it.
"""

from typing import NamedTuple

from graphtide.log.messages import Outcome, Verdict
from graphtide.protocol.table_names import NO_TABLES

_SWITCHING = Outcome(Verdict.SWITCHING, pause_ms=100)


class ServedTables(NamedTuple):
    """What one topology says. Tables are given by their names."""

    first: str  # in the cluster's description
    serving: str
    retiring: str | None
    joining_layout: int | None
    next_layout: int
    oldest_tables: int  # as in `Cut`


class TableGuard:
    def __init__(self) -> None:
        self.served: ServedTables | None = None

    @property
    def oldest_tables(self) -> int:
        return self.served.oldest_tables if self.served else 0

    def judge(self, named: str, fence: int) -> Outcome | None:
        """None if a batch that names these tables may be applied. The fence is 0 at first."""
        served = self.served
        # Up to 0.4.0, tables were replaced without a fence.
        are_first = not fence and (served is None or served.serving == served.first)
        if not named or (are_first and named in (NO_TABLES, served and served.first)):
            return None
        if served is None or (fence and fence == served.joining_layout):
            return _SWITCHING
        if fence >= served.next_layout:
            return _SWITCHING
        if named != served.serving:
            return Outcome(Verdict.OTHER_TABLES, tables=served.serving)
        return None if served.retiring in (None, named) else _SWITCHING
