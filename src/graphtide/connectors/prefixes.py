"""Checksums of an input's first updates, which are the same however those were batched. No I/O.

Beside the checksum of them all, there is a *trail*: one byte of it at each of some fixed lengths.
An input whose trail leaves another's is certainly not the beginning of that one.
"""

from bisect import bisect_right
from itertools import accumulate
from typing import NamedTuple

import numpy as np
import xxhash

from graphtide.log.messages import checksum
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Batch, slices_at

MAX_TRAIL_BYTES = 180  # for which a bookmark has room

# Every length up to 64, and then each a sixth more than the last, up to 3.6 billion.
_LENGTHS = list(
    accumulate(range(1, MAX_TRAIL_BYTES + 1), lambda last, at: at if at <= 64 else last * 7 // 6)
)


class Prefix(NamedTuple):
    digests: list[xxhash.xxh3_64]  # one for each column
    updates: int = 0
    trail: bytes = b""

    @staticmethod
    def empty(schema: Schema) -> "Prefix":
        # Bookmarks from before there were attributes or times have no digest of them.
        last = "attributes" if schema.attribute_width else "features"
        columns = Batch._fields.index("time" if schema.has_times else last) + 1
        columns = len(Batch._fields) if schema.text_types else columns
        return Prefix([xxhash.xxh3_64() for _ in range(columns)])

    @property
    def checksum(self) -> int:
        return _combined(self.digests)

    def extended(self, batch: Batch, schema: Schema) -> "Prefix":
        digests, updates = [each.copy() for each in self.digests], self.updates + len(batch.op)
        passed = _LENGTHS[len(self.trail) : bisect_right(_LENGTHS, updates)]
        ends, found = [each - self.updates for each in (*passed, updates)], bytearray()
        for some in slices_at(batch, schema, ends) if passed else [batch]:
            for digest, column in zip(digests, some, strict=False):
                digest.update(np.asarray(column).tobytes())
            found.append(_combined(digests) % 256)
        return Prefix(digests, updates, self.trail + found[: len(passed)])


def _combined(digests: list[xxhash.xxh3_64]) -> int:
    return checksum(b"".join(each.digest() for each in digests))
