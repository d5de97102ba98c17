"""Which seat a process should ask for. Decisions only: the registry's compare-and-set has the
last word, so a wrong decision here costs a recovery, and never gives one seat to two workers.
"""

import math
from collections.abc import Collection, Sequence

from graphtide.log.registry import Membership
from graphtide.node.worker.config import Seat, WorkerConfig
from graphtide.protocol.access import is_loopback

ROLL_CALL_S = 0.5
# Long enough for a supervisor to restart a worker in place, which leaves the spare for later.
MISSED_ROLL_CALLS = 8
# Among many machines some are always stalling, and a needless takeover holds up all of them.
SEATS_PER_EXTRA_CALL = 100
SEATS_PER_CALL = 128  # besides those that have missed the last


def own_seat(config: WorkerConfig, membership: Membership) -> Seat | None:
    """The seat that this node held last, or its configured one if nobody ever held that."""
    if held := [key for key, member in membership.members.items() if member.node == config.node]:
        return Seat(*max(held, key=membership.revisions.__getitem__))
    if config.seat is not None and config.seat.key not in membership.members:
        return config.seat
    return None


def allowed_seats(
    config: WorkerConfig, seats: Sequence[tuple[int, int]], membership: Membership
) -> list[tuple[int, int]]:
    """Those of `seats` that the node may take. No machine is to serve in two replicas."""
    holders = ((key[0], membership.members.get(key)) for key in seats)
    replicas = {
        replica
        for replica, holder in holders
        if holder and holder.node != config.node and holder.read_address[0] == config.host
    }
    if is_loopback(config.host):  # there is only the one machine
        replicas = set()
    return [key for key in seats if config.replica in (None, key[0]) and replicas <= {key[0]}]


class RollCalls:
    """A spare's count of how often in a row each seat's holder has failed to answer.

    It counts calls and not seconds, so the time that the spare itself spends paused or cut off
    from the log's majority is held against nobody.
    """

    def __init__(self, seats: Sequence[tuple[int, int]]) -> None:
        self.seats = seats  # each (replica, partition) that should have a worker
        self._missed: dict[tuple[Seat, int], int] = {}  # by seat and revision
        self._calls = 0

    def due(self) -> list[Seat]:
        """Whom the next call is for: those who missed the last, and the others by turns."""
        turns = math.ceil(len(self.seats) / SEATS_PER_CALL)
        suspects = {seat.key for seat, _ in self._missed}
        return [
            Seat(*key)
            for place, key in enumerate(self.seats)
            if key in suspects or place % turns == self._calls % turns
        ]

    def abandoned_seats(self, membership: Membership, answered: Collection[str]) -> list[Seat]:
        """Note which nodes answered one call, and return the seats that may be taken over.

        They are of one replica, so that spares on one machine do not join two at the same moment.
        """
        called, earlier, self._missed = self.due(), self._missed, {}
        self._calls += 1
        for seat in called:
            holder = membership.members.get(seat.key)
            if holder is None or holder.node not in answered:
                holding = seat, membership.revisions.get(seat.key, 0)
                self._missed[holding] = earlier.get(holding, 0) + 1
        enough = MISSED_ROLL_CALLS + len(self.seats) // SEATS_PER_EXTRA_CALL
        silent = [seat for (seat, _), count in self._missed.items() if count >= enough]
        return [seat for seat in silent if seat.replica == silent[0].replica]

    def count_afresh(self, seat: Seat) -> None:
        self._missed = {held: count for held, count in self._missed.items() if held[0] != seat}
