"""What a worker may still trust after an interruption, and what its peers may lack.

A mirror equals its owner's row unless the owner has that row on a list: it was written since the
last window, it was sent in the last exchange, or the peer has only lately begun to mirror it. An
owner shortens these lists only after it has heard that every peer finished the window. Rows are
then sent whole, so sending all that is listed makes every mirror right, however much had arrived.
Aggregators are not trusted: a scan of the rows needs no network, and sets them again.
"""

from collections.abc import Sequence
from enum import IntEnum

from graphtide.graph.changes import Changes
from graphtide.graph.partition import Partition
from graphtide.graph.queries import mirrored_by

_MOST_NEWCOMERS = 0.25  # of the workers. Beyond that it is cheaper to send every row to all.


class RecoveryLevel(IntEnum):
    """How much of a worker's derived state is known to be right."""

    REFUTED = 0  # an audit or a row's check found some wrong, and the cause may lie anywhere
    NOTHING = 1  # a newcomer: it must be sent every row, and send all of its own
    MIRRORS = 2  # it was interrupted
    EVERYTHING = 3

    def among(self, everyone: Sequence[int]) -> "RecoveryLevel":
        """What is left of this worker's trust, once it has heard every worker's."""
        too_many = len(newcomers(everyone)) > max(1, _MOST_NEWCOMERS * len(everyone))
        if too_many or RecoveryLevel.REFUTED in everyone:
            return min(self, RecoveryLevel.NOTHING)
        return self


def newcomers(everyone: Sequence[int]) -> list[int]:
    """The workers that hold no rows, given the `RecoveryLevel` of each."""
    return [index for index, trust in enumerate(everyone) if trust <= RecoveryLevel.NOTHING]


def introduce_to_newcomers(graph: Partition, changes: Changes, new_workers: Sequence[int]) -> None:
    """They need the rows of their vertices' neighbours here, and those of split vertices."""
    for peer in new_workers:
        changes.introduce(mirrored_by(graph, peer), peer)
        changes.introduce(graph.split_owned, peer)
