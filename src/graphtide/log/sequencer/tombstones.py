"""What is left of the writers that an admin has forgotten: 16 bytes each. No I/O.

A tombstone holds a hash of the name, and the highest sequence that the writer had used. So a repeat
of an old pair is still an error, and the writer can still go on with higher sequences. Names with
the same 63-bit hash share one tombstone, with the higher of their sequences.
"""

from bisect import bisect_left

import msgspec
import numpy as np

from graphtide.log.messages import checksum
from graphtide.protocol.arrays import Int64s

MAX_TOMBSTONES = 2_000_000


class Tombstones(msgspec.Struct, array_like=True):
    """Two columns of int64, in order of hash."""

    hashes: bytes = b""
    sequences: bytes = b""

    def __len__(self) -> int:
        return len(self.hashes) // 8

    def highest_sequence(self, name: str) -> int:
        """-1 if the name has no tombstone."""
        hashes, wanted = memoryview(self.hashes).cast("q"), checksum(name.encode())
        at = bisect_left(hashes, wanted)
        is_found = at < len(hashes) and hashes[at] == wanted
        return memoryview(self.sequences).cast("q")[at] if is_found else -1

    def add(self, highest: dict[str, int]) -> None:
        """Takes each name's highest sequence. It copies both columns, so give it many at once."""
        added = np.array(sorted((checksum(name.encode()), at) for name, at in highest.items()))
        self.merge(Tombstones(added[:, 0].tobytes(), added[:, 1].tobytes()))

    def merge(self, other: "Tombstones") -> None:
        (hashes, sequences), (new_hashes, new_sequences) = self._columns(), other._columns()
        places = np.searchsorted(hashes, new_hashes)
        hashes = np.insert(hashes, places, new_hashes)
        sequences = np.insert(sequences, places, new_sequences)
        firsts = np.flatnonzero(np.diff(hashes, prepend=-1))
        self.hashes = hashes[firsts].tobytes()
        self.sequences = np.maximum.reduceat(sequences, firsts).tobytes()

    def remove(self, names: list[str]) -> None:
        """Those that have none are ignored. It copies both columns too."""
        hashes, sequences = self._columns()
        is_kept = ~np.isin(hashes, [checksum(name.encode()) for name in names], kind="sort")
        self.hashes, self.sequences = hashes[is_kept].tobytes(), sequences[is_kept].tobytes()

    def _columns(self) -> tuple[Int64s, Int64s]:
        return np.frombuffer(self.hashes, np.int64), np.frombuffer(self.sequences, np.int64)
