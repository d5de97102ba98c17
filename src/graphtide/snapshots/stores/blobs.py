"""Blobs, and what every kind of storage does with them.

A blob is written once and never changes. Its name holds its size, and the seed of the checks that
its parts end with: see `graphtide.snapshots.stores.parts`. So whoever has a copy can tell whether
it is sound, and a copy from an old disk is either right or never asked for. Releases up to 0.2.0
wrote blobs with no seed, and one checksum of all their bytes.

The name also holds the cluster's identity. Only that cluster ever deletes the blob.
"""

import re
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from typing import Annotated, NamedTuple, Protocol, Self

import msgspec
import xxhash

_HEX = "([0-9a-f]{16})"
_NAME = re.compile(rf"p(\d+)-l(\d+)-t(\d+)-b(\d+)-{_HEX}(?:-s{_HEX})?(?:-m{_HEX})?(?:-c{_HEX})?")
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
    checksum: Natural  # 0 if it has a seed
    cluster: _HexOrEmpty = ""  # its identity
    mark: _HexOrEmpty = ""  # in a bucket: see `graphtide.snapshots.ownership`
    key: str = ""  # that it is encrypted with in a bucket, in hex. Its name does not have this
    seed: _HexOrEmpty = ""  # random

    @property
    def begun(self) -> Self:
        """The blob as it was known when its upload began, which is before it had a size."""
        return msgspec.structs.replace(self, size_bytes=0) if self.seed else self

    @property
    def name(self) -> str:
        upload = f"p{self.partition}-l{self.layout}-t{self.upload_id}"
        seed = f"-s{self.seed}" if self.seed else ""
        mark = f"-m{self.mark}" if self.mark else ""
        owner = f"-c{self.cluster}" if self.cluster else ""
        return f"{upload}-b{self.size_bytes}-{self.checksum:016x}{seed}{mark}{owner}"

    @classmethod
    def parse(cls, name: str) -> Self | None:
        """The blob that has this name, or None if it is the name of something else."""
        match = _NAME.fullmatch(name)
        if match is None:
            return None
        partition, layout, upload_id, size_bytes = map(int, match.groups()[:4])
        digest, seed, mark, cluster = match.groups("")[4:]
        numbers = layout, partition, upload_id, size_bytes, int(digest, 16)
        return cls(*numbers, cluster, mark, seed=seed)


class Delivery(NamedTuple):
    """How to send a blob, and where best to keep it."""

    is_urgent: bool  # if not, the disks serve the log first
    near: str  # the node whose store, if it has one, should get a copy
    workers: int  # of the blob's layout
    expected_bytes: int = 0


class PartReader(Protocol):
    """The way to the parts of one blob that has a seed."""

    @property
    def hosts(self) -> Collection[str]:
        """Those of the stores that it reads from."""

    def read(self, index: int) -> memoryview:
        """A sound part, with its check. Blocks, in any thread. Or raise `StorageError`."""

    def close(self) -> None:
        """Make reads give up, where they would have tried again."""


class Storage(Protocol):
    """Safe keeping for blobs. The work is done in threads, and mostly without the GIL."""

    def marked(self, blob: Blob) -> Blob:
        """The blob as a new upload is to be named, so that no other cluster's has that name."""

    async def put(
        self, blob: Blob, parts: Iterable[memoryview], delivery: Delivery
    ) -> tuple[str, ...]:
        """Return once the blob would survive the loss of a machine, or raise `StorageError`.

        The parts are taken in a thread, only a few ahead of those that have been stored.
        Returns the stores that are to keep the blob, if it is kept by stores.
        """

    async def reader(self, blob: Blob, stores: Sequence[str]) -> PartReader:
        """For a blob that has a seed. It waits for no store or bucket."""

    async def get(self, blob: Blob, stores: Sequence[str]) -> memoryview:
        """All of a blob that has no seed: checked, and aligned to 8. Or raise `StorageError`."""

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
