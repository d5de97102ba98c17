"""What a client has seen: for each range of the scrambled ids, the position not to go below.

The ranges are the cluster's partitions, so that one which lags holds up only its own vertices.
Partition p of n covers the stretch from p/n to (p+1)/n of the scrambled space. Minimum positions
taken with one number of workers therefore carry over to any other: each range gets the highest it
overlaps.
"""

import base64
import zlib
from array import array

import numpy as np

from graphtide.protocol.arrays import Int64s
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.partition import overlapping

_FORMAT = b"GTs2"
_MAX_UNPACKED_BYTES = 1 << 20


class MinPositions:
    """One position for each partition. None ever falls."""

    def __init__(self, workers: int) -> None:
        self._positions = array("q", [0] * workers)  # quick to use one at a time
        self._column = np.frombuffer(self._positions, np.int64)  # the same memory

    def __getitem__(self, partition: int) -> int:
        return self._positions[partition]

    def lift(self, partition: int, position: int) -> None:
        """Note that `position` was seen for some vertex of `partition`."""
        if position > self._positions[partition]:
            self._positions[partition] = position

    def of(self, partitions: Int64s) -> Int64s:
        """The minimum position of each of the partitions, int64 [n]."""
        return self._column[partitions]

    def lift_each(self, partitions: Int64s, positions: Int64s) -> None:
        """`lift` for two columns, int64 [n]."""
        np.maximum.at(self._column, partitions, positions)

    def encode(self, cluster: str = "") -> str:
        """The minimum positions as text that is safe in a URL, a header or JSON.

        Partitions publish the same few positions, so a thousand minimum positions compress well.
        `cluster` tells the cluster whose positions they are from others.
        """
        packed = zlib.compress(self._column.astype("<i8").tobytes())
        seen = base64.urlsafe_b64encode(_FORMAT + packed).decode()
        return f"{seen}.{cluster}" if cluster else seen

    def adopt(self, seen: str, cluster: str = "") -> None:
        """Rise to minimum positions that `encode` gave, whatever number of workers it had."""
        theirs, origin = _decode(seen)
        if cluster and origin and origin != cluster:
            raise InvalidInput("this was seen in another cluster, as before a restore: drop it")
        workers = len(self._positions)
        for partition in range(workers):
            others = overlapping(partition, workers, len(theirs))
            self.lift(partition, max(theirs[others.start : others.stop]))


def _decode(seen: str) -> tuple[list[int], str]:
    complaint = "this is not what a client's seen() returns"
    unpacker = zlib.decompressobj()
    try:
        encoded, _, cluster = str.partition(seen, ".")
        packed = base64.urlsafe_b64decode(encoded)
        unpacked = unpacker.decompress(packed[len(_FORMAT) :], _MAX_UNPACKED_BYTES)
        positions: list[int] = np.frombuffer(unpacked, "<i8").tolist()
    except (ValueError, TypeError, zlib.error) as error:
        raise InvalidInput(complaint) from error
    if not packed.startswith(_FORMAT) or not unpacker.eof or not positions:
        raise InvalidInput(complaint)
    return positions, cluster
