"""Whether a batch with rows of embedding tables may have a position now. No I/O.

Each cut says which tables its batches name, and only replicas that have those take the rows. So a
batch is refused unless a model that is read has them. The topology says which those are, but it may
lag. So a rollout puts a *fence* in the log: the number of the layout that it hands over to. A
topology in which that layout has ceased to join is recent enough, since any later handover has a
later fence. A promotion needs none: a row that is taken late reaches only the model that has gone.
"""

from typing import NamedTuple

from graphtide.log.messages import Outcome, Verdict
from graphtide.protocol.table_names import NO_TABLES

_SWITCHING = Outcome(Verdict.SWITCHING, pause_ms=100)


class ServedTables(NamedTuple):
    """What one topology says. Tables are given by their names."""

    first: str  # in the cluster's description
    serving: str
    candidates: frozenset[str]
    joining_layout: int | None
    next_layout: int


class TableGuard:
    def __init__(self) -> None:
        self.served: ServedTables | None = None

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
        if named == served.serving or named in served.candidates:
            return None
        return Outcome(Verdict.OTHER_TABLES, tables=served.serving)
