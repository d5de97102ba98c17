"""What the last layer publishes for its hubs, which is read while a window writes the next.

That is the embedding, unless the update is dear. Hubs change more often than they are read, so
then it is the aggregates, and readers do the update. The bits are the same either way.

Each slot has two rows. A window writes the one that is not published, and notes its *edition* in
the slot's version. A reader has an edition too, and takes the other row if the version is newer.
So publishing copies nothing, and no row is read while it is written.

    version  | edition: 63 | the latest row: 1 |

Beside its version a slot has its *holder*: the vertex that the published row belongs to. Only
`publish` writes that, while no read runs. So however a reader came by a slot, and whatever a window
has done with it since, the reader gets its own vertex's published row or none.
"""

import itertools
from typing import NamedTuple

import numpy as np

from graphtide.graph.columns import Column
from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import prefetch
from graphtide.model.cost import updates_on_reading
from graphtide.model.weights import Weights
from graphtide.protocol.arrays import Int32s, Int64s

_VERSION, _HOLDER = range(2)
_EDITIONS = itertools.count(1)  # for all tables, so that a vertex never has one version twice


class HubRows(NamedTuple):
    """The rows as kernels see them."""

    rows: Int32s  # [2 * slots, words]: the bits of a float32 embedding, or of float64 aggregates
    are_aggregates: bool
    versions: Int64s  # [slots, 2]: the version and the holder, which so share a cache line
    edition: int

    def emptied(self) -> "HubRows":
        """As if there were no hubs."""
        return self._replace(versions=self.versions[:0])


@inline
def prefetch_version(hubs: HubRows, slot: int) -> None:
    prefetch(hubs.versions, 2 * slot)


@inline
def published_row(hubs: HubRows, slot: int, vertex: int) -> int:
    """0 unless the vertex held the slot when this edition was published."""
    holder = hubs.versions[np.uint64(slot), _HOLDER] if slot < len(hubs.versions) else 0
    if holder == 0 or holder != vertex:
        return 0
    version: int = hubs.versions[np.uint64(slot), _VERSION]
    return 2 * slot + (version & 1 ^ (version >> 1 > hubs.edition))


@inline
def published_version(hubs: HubRows, row: int) -> int:
    """That of a published row, or 0 if a window has written the slot since."""
    version: int = hubs.versions[np.uint64(row >> 1), _VERSION]
    return version if version >> 1 <= hubs.edition else 0


@inline
def unpublished_row(hubs: HubRows, slot: int) -> int:
    """The row that this edition has for the slot, which the caller must fill."""
    version: int = hubs.versions[slot, _VERSION]
    if version >> 1 != hubs.edition:
        version = hubs.edition << 1 | 1 - (version & 1)
        hubs.versions[slot, _VERSION] = version
    return 2 * slot + (version & 1)


class HubOutputs:
    """Those of the last layer, by slot."""

    def __init__(self, weights: Weights) -> None:
        self._are_aggregates = updates_on_reading(weights)
        words = 2 * weights.update.own_column if self._are_aggregates else weights.output_width
        self._rows, self._versions = Column(np.int32, words), Column(np.int64, 2)
        self._edition = next(_EDITIONS)

    @property
    def unpublished(self) -> HubRows:
        """For writing, until it is extended or published."""
        return HubRows(self._rows.array, self._are_aggregates, self._versions.array, self._edition)

    @property
    def slot_bytes(self) -> int:
        return 2 * self._rows.array.shape[1] * self._rows.array.itemsize + 16  # type: ignore[no-any-return]

    def latest(self, slots: Int64s) -> Int32s:
        """A copy of the rows that were written last."""
        rows: Int64s = 2 * slots + (self._versions.array[slots, _VERSION] & 1)
        return self._rows.array[rows]

    def extend_to(self, slots: int) -> None:
        self._rows.extend_to(2 * slots)
        self._versions.extend_to(slots)

    def shorten_to(self, slots: int) -> None:
        """Give back the memory of all further ones, once it is published that nobody holds them."""
        self._rows.shorten_to(2 * slots)
        self._versions.shorten_to(slots)

    def publish(self, slots: Int64s, vertices: Int64s) -> HubRows:
        """For readers, given each slot that has changed hands, and its vertex now or 0.

        No read may be running.
        """
        published, self._edition = self.unpublished, next(_EDITIONS)
        published.versions[slots, _HOLDER] = vertices
        return published
