"""The catalogue's record of one partition, and the rules by which it changes. No I/O.

Saving takes three steps: get a ticket, upload a blob named after it, and commit the ticket. Tickets
are given out once, in rising order, and a ticket that is no longer open or saved never is again.
So a shelf, **however stale**, can prove that a blob is garbage, and never says so wrongly: it
knows nothing of tickets given out after it, and it still protects those closed after it.
"""

from collections.abc import Sequence
from typing import Self

import msgspec
from msgspec.structs import replace

from graphtide.log.storage.blobs import Blob

MAX_OPEN_TICKETS = 3  # one for each of two replicas, and one for a worker that died while saving


class Snapshot(msgspec.Struct, frozen=True):
    """A partition at a position, in a blob that would survive the loss of a machine."""

    position: int
    blob: Blob
    stores: tuple[str, ...] = ()  # that have a copy or are to get one; none in a bucket
    partitioner: str = ""  # the fingerprint of the one that chose its vertices


class Ticket(msgspec.Struct, frozen=True):
    """Leave to upload a snapshot at `position`."""

    number: int
    position: int


class Shelf(msgspec.Struct, frozen=True):
    """The position of `saved` only rises, and every open ticket is for a position above it."""

    saved: Snapshot | None = None
    open_tickets: tuple[Ticket, ...] = ()
    next_ticket: int = 0

    def wants(self, position: int) -> bool:
        return self.saved is None or position > self.saved.position

    def with_ticket(self, position: int) -> Self:
        """Give out `next_ticket`, for a wanted position. The oldest ticket may lose its place."""
        tickets = (*self.open_tickets, Ticket(self.next_ticket, position))
        return replace(
            self, open_tickets=tickets[-MAX_OPEN_TICKETS:], next_ticket=self.next_ticket + 1
        )

    def with_snapshot(self, snapshot: Snapshot) -> Self:
        """Save the snapshot if its ticket is open, and close the tickets that it overtakes."""
        if Ticket(snapshot.blob.ticket, snapshot.position) not in self.open_tickets:
            return self
        ahead = tuple(ticket for ticket in self.open_tickets if ticket.position > snapshot.position)
        return replace(self, saved=snapshot, open_tickets=ahead)

    def with_stores(self, snapshot: Snapshot, stores: Sequence[str]) -> Self:
        """Name other stores for the snapshot, unless it or its stores have changed meanwhile."""
        if self.saved != snapshot:
            return self
        return replace(self, saved=replace(snapshot, stores=tuple(stores)))

    def without_tickets(self) -> Self:
        """Make every upload in progress count for nothing."""
        return replace(self, open_tickets=())

    def is_garbage(self, blob: Blob) -> bool:
        """Whether this blob of the partition is not the saved one, and can never become it."""
        return (
            blob.ticket < self.next_ticket
            and all(ticket.number != blob.ticket for ticket in self.open_tickets)
            and (self.saved is None or self.saved.blob != blob)
        )
