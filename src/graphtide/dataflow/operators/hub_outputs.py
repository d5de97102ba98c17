"""The hubs' embeddings, which are read while a window writes the next ones.

Each slot has two rows. A window writes the one that is not published, and notes its *edition* in
the slot's version. A reader has an edition too, and takes the other row if the version is newer.
So publishing copies nothing, and no row is read while it is written.

    version  | edition: 62 | the other row is valid: 1 | the latest row: 1 |    or 0 for no row
"""

from typing import NamedTuple

import numpy as np

from graphtide.graph.columns import Column, give_back
from graphtide.kernels.compiling import inline
from graphtide.protocol.arrays import Float32s, Int64s

_EDITION_SHIFT = 2
_HAS_OTHER = 2


class HubRows(NamedTuple):
    """The embeddings as kernels see them."""

    rows: Float32s  # [2 * slots, width]
    versions: Int64s  # by slot
    edition: int

    def emptied(self) -> "HubRows":
        """As if there were no hubs."""
        return self._replace(versions=self.versions[:0])


@inline
def published_row(hubs: HubRows, slot: int) -> int:
    """0 unless the slot had a hub when this edition was published."""
    version: int = hubs.versions[np.uint64(slot)] if slot < len(hubs.versions) else 0
    if version >> _EDITION_SHIFT > hubs.edition:
        return 2 * slot + 1 - (version & 1) if version & _HAS_OTHER else 0
    return 2 * slot + (version & 1) if version else 0


@inline
def unpublished_row(hubs: HubRows, slot: int) -> int:
    """The row that this edition has for the slot, which the caller must fill."""
    version: int = hubs.versions[slot]
    if version >> _EDITION_SHIFT != hubs.edition:
        version = hubs.edition << _EDITION_SHIFT | _HAS_OTHER * (version != 0) | 1 - (version & 1)
        hubs.versions[slot] = version
    return 2 * slot + (version & 1)


class HubOutputs:
    """Those of the last layer, by slot."""

    def __init__(self, width: int) -> None:
        self._rows, self._versions, self._edition = Column(np.float32, width), Column(np.int64), 1

    @property
    def unpublished(self) -> HubRows:
        """For writing, until it is extended or published."""
        return HubRows(self._rows.array, self._versions.array, self._edition)

    @property
    def slot_bytes(self) -> int:
        return 2 * self._rows.array.shape[1] * self._rows.array.itemsize + 8  # type: ignore[no-any-return]

    def latest(self, slots: Int64s) -> Float32s:
        """A copy of the rows that were written last."""
        rows: Int64s = 2 * slots + (self._versions.array[slots] & 1)
        return self._rows.array[rows]

    def extend_to(self, slots: int) -> None:
        self._rows.extend_to(2 * slots)
        self._versions.extend_to(slots)

    def hand_over(self, slots: Int64s) -> None:
        """Before other vertices get these slots. A read may still be copying a published row."""
        versions = self._versions.array[slots]
        rows = versions & 1 ^ (versions >> _EDITION_SHIFT != self._edition)
        self._versions.array[slots] = self._edition << _EDITION_SHIFT | rows

    def forget(self, slots: slice) -> None:
        """Readers will find no row for these. No read may be running."""
        self._versions.array[slots] = 0

    def give_back(self, first: int) -> None:
        """The memory of the slots from this one on, which are forgotten."""
        give_back(self._rows.array[2 * first :])

    def publish(self, given_up: Int64s) -> HubRows:
        """For readers, given the slots that have lost their hubs. No read may be running."""
        published, self._edition = self.unpublished, self._edition + 1
        published.versions[given_up] = 0
        return published
