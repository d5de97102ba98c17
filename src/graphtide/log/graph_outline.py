"""The little that sequencers know of the graph: its size, and its largest vertices.

Workers publish it every few seconds. Standbys listen too, so one that takes over knows it at once.
It decides only when batches are accepted and how large audits are,
so an old or lost report does no harm to any answer.
"""

from array import array
from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Self

import msgspec
import numpy as np

from graphtide.log.connection import Log
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Batch, are_edges, take, vertices_set_or_removed

MOST_LISTED = 16_384  # vertices, by all workers of a replica together

_ARCS_IN_A_STRIPE = 1 << 22
_SUBJECT = "log.outline"


class PartitionOutline(msgspec.Struct, frozen=True):
    """One worker's report."""

    partition: int
    workers: int
    arcs: int
    ids: bytes  # int64s, of its largest vertices
    degrees: bytes  # likewise

    @classmethod
    def of(cls, partition: int, workers: int, arcs: int, degrees: dict[int, int]) -> Self:
        ids, counts = array("q", degrees), array("q", degrees.values())
        return cls(partition, workers, arcs, ids.tobytes(), counts.tobytes())


class GraphOutline:
    """The last reports, put together. They stand while workers are silent. No I/O."""

    def __init__(self) -> None:
        self.arcs = 0  # roughly
        self._arcs_of_a_worker = 0
        self._degrees: dict[int, int] = {}
        self._listed: dict[tuple[int, int], bytes] = {}  # replicas of one size share an entry

    def note(self, report: PartitionOutline) -> None:
        key = report.workers, report.partition
        if (before := self._listed.get(key, b"")) != report.ids:
            for vertex in array("q", before):
                self._degrees.pop(vertex, None)
        self._degrees.update(zip(array("q", report.ids), array("q", report.degrees), strict=True))
        self._listed[key], self.arcs = report.ids, report.arcs * report.workers
        self._arcs_of_a_worker = max(self._arcs_of_a_worker, report.arcs)  # so it does not flap

    def audit_stripes(self, least: int) -> int:
        """Into how many the routine audits divide the vertices, so that one's cost is bounded."""
        return min(
            least << (self._arcs_of_a_worker // (least * _ARCS_IN_A_STRIPE)).bit_length(), 1 << 16
        )

    def reach(self, *batches: bytes) -> int:
        """The arcs of the listed vertices that encoded batches remove, or give new features."""
        if not self._degrees:
            return 0
        listed = self._degrees.keys() & vertices_set_or_removed(*batches)
        return sum(map(self._degrees.__getitem__, listed))

    def listed_rows(self, batch: bytes) -> bytes:
        """The `AnnouncedBatch.early_rows` of an encoded batch: those of the listed vertices."""
        are_listed = [vertex in self._degrees for vertex in vertices_set_or_removed(batch)]
        return np.packbits(are_listed).tobytes()


def take_early_rows(batch: Batch, early_rows: bytes, schema: Schema) -> Batch:
    """The updates that `GraphOutline.listed_rows` has chosen."""
    places = np.flatnonzero(~are_edges(batch.op))
    are_early = np.unpackbits(np.frombuffer(early_rows, np.uint8), count=len(places))
    return take(batch, places[are_early != 0], schema)


def publish_outline(log: Log, report: PartitionOutline) -> None:
    log.publish(_SUBJECT, msgspec.msgpack.encode(report))


def watching_outline(
    log: Log, note: Callable[[PartitionOutline], None]
) -> AbstractContextManager[None]:
    """Call `note` with each report, for as long as the block runs."""
    decoder = msgspec.msgpack.Decoder(PartitionOutline)
    return log.subscription(_SUBJECT, lambda message: note(decoder.decode(message.body)))
