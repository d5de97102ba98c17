"""What the dataflow asks of whoever runs it: a node with sockets, or the simulator.

It is given a `Feed`, and yields rounds to be carried out: see `graphtide.dataflow.exchange.rounds`.
"""

from typing import NamedTuple, Protocol

from graphtide.protocol.batches import Batches
from graphtide.protocol.times import NO_TIME

MAX_CHUNK_BYTES = 2 << 20
ROUTINE_STRIPES = 256  # or more; an audit that somebody has asked for has fewer
AUDIT = "audit"  # the phase in which a worker makes one
ALL_TYPES = -1  # of vertices, for a dump
NO_DUMP = 0, ALL_TYPES  # as an id and a type
UNLIMITED = 2**63 - 1  # the offer of a worker that has no share of the log


class Garbled(Exception):
    """A peer sent something that no worker would. The epoch cannot go on."""


class Offer(NamedTuple):
    """How far a worker could go in the next window."""

    position: int  # the feed holds all of this worker's share of the batches up to here
    behind: bool  # the log is known to go on well beyond that


class Audit(NamedTuple):
    """A mark in the log, at which every replica checks one of `stripes` slices of the vertices."""

    position: int
    stripe: int
    stripes: int


class AuditReport(NamedTuple):
    """What one worker found at one mark."""

    position: int
    stripe: int
    stripes: int
    wrong_aggregators: int  # vertices whose sums, maxima or output differed from a rescan
    wrong_mirrors: int  # mirrors that differed from their owner's row
    digest: int  # of the stripe's ids, degrees, features and embeddings; 63 bits

    @property
    def has_findings(self) -> bool:
        """Whether the worker found any of its own state wrong."""
        return bool(self.wrong_aggregators or self.wrong_mirrors)


class Feed(Protocol):
    """One worker's share of the log: each batch is in the share of exactly one worker.

    No method blocks. What is held is bounded in bytes, so a window is too.
    """

    def seek(self, position: int) -> None:
        """Drop what is held, and go on with the batches after `position`."""

    def offer(self) -> Offer:
        """How far the batches held reach: never less than the last `seek` or `take`."""

    def marks(self) -> list[Audit]:
        """The marks since the last `seek` or `take`, in order, at least up to the last offer."""

    def peek(self, position: int) -> list[Batches]:
        """The batches held up to `position`, which was offered, in order. No run is empty."""

    def take(self, position: int) -> list[Batches]:
        """As `peek`, and hold them no longer."""

    def clock_at(self, position: int) -> int:
        """The clock at any position from the last `take` up to the offer, whoever has its batch.

        It is `NO_TIME` if the feed does not know it, as at the position of the last `seek`.
        """

    def is_ahead_at(self, position: int) -> bool:
        """Whether, at such a position, the replica has been given rows of a later batch.

        At the position of the last `seek` it may not know, and then says no.
        """


class EmptyFeed:
    """The `Feed` of a worker that has no share. It goes as far as the others can."""

    fetched = UNLIMITED

    def seek(self, position: int) -> None:
        """There is nothing to drop."""

    def offer(self) -> Offer:
        return Offer(UNLIMITED, behind=False)

    def marks(self) -> list[Audit]:
        return []

    def peek(self, position: int) -> list[Batches]:
        return []

    def take(self, position: int) -> list[Batches]:
        return []

    def clock_at(self, position: int) -> int:
        return NO_TIME

    def is_ahead_at(self, position: int) -> bool:
        return False
