"""Blobs, and what every kind of storage does with them.

A blob is written once and never changes. Its name holds its size and checksum, so whoever has a
copy can tell whether it is sound, and a copy from an old disk is either right or never asked for.
It also holds its cluster's identity. Only that cluster ever deletes it.
"""

import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Annotated, NamedTuple, Protocol, Self

import msgspec
import xxhash

_HEX = "([0-9a-f]{16})"
_NAME = re.compile(rf"p(\d+)-l(\d+)-t(\d+)-b(\d+)-{_HEX}(?:-m{_HEX})?(?:-c{_HEX})?")
_HexOrEmpty = Annotated[str, msgspec.Meta(pattern=rf"^{_HEX}?\Z")]
Natural = Annotated[int, msgspec.Meta(ge=0)]


class StorageError(Exception):
    """A blob could not be written or read just now. Trying again later may work."""


class Blob(msgspec.Struct, frozen=True):
    """The identity of one snapshot's bytes."""

    layout: Natural
    partition: Natural
    # from the catalogue, which gives each one out once
    upload_id: Natural = msgspec.field(name="ticket")
    size_bytes: Natural
    checksum: Natural
    cluster: _HexOrEmpty = ""  # its identity
    mark: _HexOrEmpty = ""  # in a bucket: see `graphtide.snapshots.ownership`
    key: str = ""  # that it is encrypted with in a bucket, in hex. Its name does not have this

    @property
    def name(self) -> str:
        manifest = f"p{self.partition}-l{self.layout}"
        mark = f"-m{self.mark}" if self.mark else ""
        owner = f"-c{self.cluster}" if self.cluster else ""
        return f"{manifest}-t{self.upload_id}-b{self.size_bytes}-{self.checksum:016x}{mark}{owner}"

    @classmethod
    def parse(cls, name: str) -> Self | None:
        """The blob that has this name, or None if it is the name of something else."""
        match = _NAME.fullmatch(name)
        if match is None:
            return None
        partition, layout, upload_id, size_bytes = map(int, match.groups()[:4])
        digest, mark, cluster = match.groups("")[4:]
        return cls(layout, partition, upload_id, size_bytes, int(digest, 16), cluster, mark)


class Delivery(NamedTuple):
    """How fast to send a blob, and where best to keep it."""

    bytes_per_s: float  # of each copy; unless it is infinite, the disks also serve the log first
    near: str  # the node whose store, if it has one, should get a copy
    workers: int  # of the blob's layout


class Storage(Protocol):
    """Safe keeping for blobs. The work is done in threads, and mostly without the GIL."""

    def marked(self, blob: Blob) -> Blob:
        """The blob as a new upload is to be named, so that no other cluster's has that name."""

    async def put(
        self, blob: Blob, pieces: Sequence[memoryview], delivery: Delivery
    ) -> tuple[str, ...]:
        """Return once the blob would survive the loss of a machine, or raise `StorageError`.

        Returns the stores that are to keep it, if it is kept by stores.
        """

    async def get(self, blob: Blob, stores: Sequence[str]) -> memoryview:
        """The blob's bytes: checked, writable and aligned to 8. Or raise `StorageError`."""

    async def is_safe(self, blob: Blob, stores: Sequence[str]) -> bool:
        """Whether the blob is still where `put` left it. Or raise `StorageError`."""

    async def sweep(self, is_garbage: Callable[[Blob], bool], *under: int) -> None:
        """See to it that garbage is deleted, or raise `StorageError`.

        `under` is a layout and a partition to look in, or nothing to look everywhere.
        """


def checksum(pieces: Iterable[memoryview]) -> int:
    """The 64-bit XXH3 of the pieces, joined."""
    digest = xxhash.xxh3_64()
    for piece in pieces:
        digest.update(piece)
    return digest.intdigest()


def slices(pieces: Iterable[memoryview], max_bytes: int) -> Iterator[memoryview]:
    """The same bytes, not copied, in views of 1 to `max_bytes` bytes."""
    for piece in pieces:
        for start in range(0, len(piece), max_bytes):
            yield piece[start : start + max_bytes]
