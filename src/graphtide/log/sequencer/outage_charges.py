"""What batches pay of the workers' room while no replica is whole. No I/O.

A worker's last report must then last, so the worst price, of two new vertices for each edge, would
refuse far too early. Instead a batch pays for its edges, and for each id that no batch which was
committed in this outage has paid for. Whatever is forgotten here is only paid for again.
"""

import math
from collections.abc import Iterable, Sequence

import numpy as np

from graphtide.log.messages import BatchPlacement, EdgePrice, Location
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.updates import added_ends, count_additions

_PLACE_BITS = 22  # the table takes 32 MiB
_MOST_UNCOMMITTED_IDS = 1 << 22
_MIXER = np.uint64(0x9E3779B97F4A7C15)


class OutageCharges:
    """Make one for each outage."""

    def __init__(self) -> None:
        self._paid = np.full(1 << _PLACE_BITS, -1, np.int64)  # each id has one place
        self._uncommitted: dict[Location, list[Int64s]] = {}  # the ids that each slot pays for
        self._uncommitted_ids = 0

    def charges(self, location: Location, batches: Sequence[bytes], price: EdgePrice) -> list[int]:
        """For the batches of a stored record batch, in additions. None is more than its count."""
        if self._uncommitted_ids > _MOST_UNCOMMITTED_IDS:
            self._uncommitted, self._uncommitted_ids = {}, 0
        charges, self._uncommitted[location] = [], []
        for batch in batches:
            ends = added_ends(batch).ravel()
            edges, ids = len(ends) // 2, np.unique(ends[self._paid[_places(ends)] != ends])
            of_edges = math.ceil(price.of_edge * edges + price.of_id * len(ids))
            charges.append(count_additions(batch) - max(0, edges - of_edges))
            self._uncommitted[location].append(ids)
            self._uncommitted_ids += _weight(ids)
        return charges

    def note_committed(self, placements: Iterable[BatchPlacement]) -> None:
        for placement in placements:
            if by_slot := self._uncommitted.pop(placement.location, None):
                self._uncommitted_ids -= sum(map(_weight, by_slot))
                ids = np.concatenate([by_slot[slot] for slot in placement.slots])
                self._paid[_places(ids)] = ids


def _weight(ids: Int64s) -> int:
    """An array of no ids takes memory too."""
    return len(ids) + 32


def _places(ids: Int64s) -> Int64s:
    return (ids.view(np.uint64) * _MIXER >> np.uint64(64 - _PLACE_BITS)).astype(np.int64)
