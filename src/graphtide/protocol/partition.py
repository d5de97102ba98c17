"""Which worker owns a vertex: hash partitioning, with a key that is the cluster's secret.

Ids are scrambled, and each worker owns one contiguous range of the scrambled space. Ranges, not
residues, so that a range means the same vertices whatever the number of workers.

The key chooses the multipliers. Mixing it into the id instead would not do: with public multipliers
some differences between ids put them on one worker far more often than chance.
The last multiplication alone is multiply-shift hashing, so two ids that were chosen without the
key share the top k bits with a probability of at most 2 / 2^k. The others break up ids in
arithmetic progression. This is not a cipher. See `journal/keyed-partitioning.md`.
"""

import hashlib
import secrets
from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from graphtide.protocol.arrays import Int64s
from graphtide.protocol.properties import cached_property

HALF = np.uint64(32)

_KEY_BYTES = 32
_UNKEYED_MULTIPLIERS = (1, 0xBF58476D1CE4E5B9, 0x94D049BB133111EB)


class Partitioner(msgspec.Struct, frozen=True, dict=True, omit_defaults=True):
    """The partitioning hash of one cluster. Those made before there were keys have none."""

    key: bytes = b""

    @classmethod
    def random(cls) -> Self:
        """For a new cluster."""
        return cls(secrets.token_bytes(_KEY_BYTES))

    @classmethod
    def seeded(cls, seed: int) -> Self:
        """For a benchmark or a test that must be repeatable. Its key is no secret."""
        return cls(b"%d" % seed)

    @cached_property
    def multipliers(self) -> tuple[np.uint64, ...]:
        """Three odd numbers, which are all that a kernel needs to do as `scramble` does."""
        words = np.frombuffer(hashlib.sha256(b"multipliers " + self.key).digest(), "<u8")
        return tuple(map(np.uint64, words[:3] | 1 if self.key else _UNKEYED_MULTIPLIERS))

    @cached_property
    def fingerprint(self) -> str:
        """Tells keys apart, and gives none away. It is empty if there is no key."""
        return hashlib.sha256(b"fingerprint " + self.key).hexdigest()[:16] if self.key else ""

    def scramble(self, ids: Int64s) -> NDArray[np.uint64]:
        """Spread ids, int64 [n], evenly over 64 bits. No two get the same value.

        Rows of ids that are text go by their keys.
        """
        ids = ids if ids.ndim == 1 else ids[:, 0]
        first, second, third = self.multipliers
        bits: NDArray[np.uint64] = ids.view(np.uint64) * first
        for multiplier in (second, third):
            bits ^= bits >> HALF
            bits *= multiplier
        return bits

    def owners(self, ids: Int64s, workers: int) -> Int64s:
        """The partition, from 0 to `workers` - 1, of each of the ids, int64 [n]."""
        return owners_of_scrambled(self.scramble(ids), workers)

    def __repr__(self) -> str:
        """Keeps the key out of logs."""
        return f"<Partitioner {self.fingerprint or 'without a key'}>"


UNKEYED = Partitioner()


def owners_of_scrambled(scrambled: NDArray[np.uint64], workers: int) -> Int64s:
    """As `Partitioner.owners`, for a caller that has scrambled the ids already."""
    return (((scrambled >> HALF) * np.uint64(workers)) >> HALF).view(np.int64)


def overlapping(partition: int, workers: int, other_workers: int) -> range:
    """The partitions of `other_workers` that may own vertices of this partition of `workers`."""
    first = partition * other_workers // workers
    return range(first, -(-(partition + 1) * other_workers // workers))
