"""What a client has seen: for each range of the scrambled ids, the position not to go below.

The ranges are those of `Slices`, so a worker that lags holds up only its own vertices. Range r of n
covers the stretch from r/n to (r+1)/n of the scrambled space. Minimum positions taken with one
number of ranges therefore carry over to any other: each range gets the highest it overlaps.
"""

import base64
import zlib
from array import array

import numpy as np

from graphtide.protocol.arrays import Int64s
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.partition import overlapping

MAX_RANGES = 1 << 17
APART = (
    "~"  # in a token, after each name of a model and after its positions. The default's are last
)

_FORMAT = b"GTs2"
_MOST_APART = 128
_NO_TOKEN = "this is not what a client's seen() returns"


class MinPositions:
    """One position for each range. None ever falls."""

    def __init__(self, ranges: int) -> None:
        self._positions = array("q", [0] * ranges)  # quick to use one at a time
        self.column = np.frombuffer(self._positions, np.int64)  # the same memory

    def __getitem__(self, range_: int) -> int:
        return self._positions[range_]

    def between(self, start: int, stop: int) -> list[int]:
        """Those of the ranges from `start` up to `stop`."""
        return self._positions[start:stop].tolist()

    def lift(self, first: int, position: int, count: int = 1) -> None:
        """Note that `position` was seen for some vertex of `count` ranges, from `first` on."""
        positions = self._positions
        for each in range(first, first + count):
            if position > positions[each]:
                positions[each] = position

    def of(self, ranges: Int64s) -> Int64s:
        """The minimum position of each of the ranges, int64 [n]."""
        return self.column[ranges]

    def lift_each(self, ranges: Int64s, positions: Int64s) -> None:
        """`lift` for two columns, int64 [n]."""
        np.maximum.at(self.column, ranges, positions)

    def encode(self, cluster: str = "") -> str:
        """The minimum positions as text that is safe in a URL, a header or JSON.

        Partitions publish the same few positions, so a thousand minimum positions compress well.
        `cluster` tells the cluster whose positions they are from others.
        """
        packed = zlib.compress(self.column.astype("<i8").tobytes())
        seen = base64.urlsafe_b64encode(_FORMAT + packed).decode()
        return f"{seen}.{cluster}" if cluster else seen

    def adopt(self, seen: str, cluster: str = "") -> None:
        """Rise to minimum positions that `encode` gave, or to those of all models in a token."""
        for theirs in by_model(seen, cluster).values():
            self.rise_to(theirs)

    def rise_to(self, theirs: list[int] | Int64s) -> None:
        """Rise to the `column` of others, of any length."""
        ranges = len(self._positions)
        if len(theirs) != ranges:
            overlaps = [overlapping(each, ranges, len(theirs)) for each in range(ranges)]
            theirs = [max(theirs[each.start : each.stop]) for each in overlaps]
        np.maximum(self.column, theirs, out=self.column)


def by_model(seen: str, cluster: str = "") -> dict[str | None, list[int]]:
    """The columns in a token, by the name that was read. Raises `InvalidInput`."""
    if not isinstance(seen, str) or seen.count(APART) % 2 or seen.count(APART) > _MOST_APART:
        raise InvalidInput(_NO_TOKEN)
    *named, last = seen.split(APART)
    default, origin = _decode(last)
    if cluster and origin and origin != cluster:
        raise InvalidInput("this was seen in another cluster, as before a restore: drop it")
    columns = (_decode(each)[0] for each in named[1::2])
    return {None: default, **dict(zip(named[::2], columns, strict=True))}


def _decode(seen: str) -> tuple[list[int], str]:
    unpacker = zlib.decompressobj()
    try:
        encoded, _, cluster = str.partition(seen, ".")
        packed = base64.urlsafe_b64decode(encoded)
        unpacked = unpacker.decompress(packed[len(_FORMAT) :], 8 * MAX_RANGES)
        positions: list[int] = np.frombuffer(unpacked, "<i8").tolist()
    except (ValueError, TypeError, zlib.error) as error:
        raise InvalidInput(_NO_TOKEN) from error
    if not packed.startswith(_FORMAT) or not unpacker.eof or not positions:
        raise InvalidInput(_NO_TOKEN)
    return positions, cluster
