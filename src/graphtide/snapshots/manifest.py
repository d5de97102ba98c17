"""The catalogue's record of one partition, and the rules by which it changes. No I/O.

Saving takes three steps: get an upload id, upload a blob named after it, and commit the upload id.
Upload ids are given out once, in rising order, and an upload id that is no longer open or saved
never is again. So a manifest, **however stale**, can prove that a blob is garbage, and never says
so wrongly: it knows nothing of upload ids given out after it, and it still protects those closed
after it.
"""

from collections.abc import Sequence
from typing import Self

import msgspec
from msgspec.structs import force_setattr, replace

from graphtide.snapshots.stores.blobs import Blob

MAX_OPEN_UPLOADS = 3  # one for each of two replicas, and one for a worker that died while saving


class SavedSnapshot(msgspec.Struct, frozen=True):
    """A partition at a position, in a blob that would survive the loss of a machine."""

    position: int
    blob: Blob
    stores: tuple[str, ...] = ()  # that have a copy or are to get one; none in a bucket
    partitioner: str = ""  # the fingerprint of the one that chose its vertices
    began: int = -1  # the position at which its saving began. It may hold what was removed since
    saved_at_s: float | None = None  # Unix time, by its saver's clock; None up to release 0.2.0
    expected_bytes: int = 0  # when its saving began

    def __post_init__(self) -> None:
        if self.began < 0:
            force_setattr(self, "began", self.position)

    @property
    def placed_as_bytes(self) -> int:
        """The size that says where it belongs. Its stores were chosen before it had its own."""
        return max(self.expected_bytes, self.blob.size_bytes)

    def is_before(self, began: int) -> bool:
        """Whether any snapshot that begins at this position is a better one."""
        return (self.position, self.began) < (began, began)


class Upload(msgspec.Struct, frozen=True):
    """Permission to upload a snapshot that begins at `position`."""

    number: int
    position: int


class Manifest(msgspec.Struct, frozen=True):
    """The position of `saved` never falls, and no open upload id is for a position below it."""

    saved: SavedSnapshot | None = None
    open_uploads: tuple[Upload, ...] = msgspec.field(default=(), name="open_tickets")
    next_upload_id: int = msgspec.field(default=0, name="next_ticket")

    def wants(self, position: int, endangered: Blob | None = None) -> bool:
        """A snapshot is replaced by a later one or, if it lacks copies, by one that is as late."""
        if self.saved is None or self.saved.is_before(position):
            return True
        return (position, endangered) == (self.saved.position, self.saved.blob)

    def with_upload(self, position: int) -> Self:
        """Give out `next_upload_id`, for a wanted position.

        The oldest upload id may lose its place.
        """
        uploads = (*self.open_uploads, Upload(self.next_upload_id, position))
        return replace(
            self, open_uploads=uploads[-MAX_OPEN_UPLOADS:], next_upload_id=self.next_upload_id + 1
        )

    def with_snapshot(self, snapshot: SavedSnapshot) -> Self:
        """Save the snapshot if its upload is open, and close the uploads that it overtakes."""
        if Upload(snapshot.blob.upload_id, snapshot.began) not in self.open_uploads:
            return self
        ahead = tuple(each for each in self.open_uploads if snapshot.is_before(each.position))
        return replace(self, saved=snapshot, open_uploads=ahead)

    def with_stores(self, snapshot: SavedSnapshot, stores: Sequence[str]) -> Self:
        """Name other stores for the snapshot, unless it or its stores have changed meanwhile."""
        if self.saved != snapshot:
            return self
        return replace(self, saved=replace(snapshot, stores=tuple(stores)))

    def without_upload(self, number: int) -> Self:
        """Close an upload that has been given up, so that what it has sent is garbage."""
        uploads = tuple(each for each in self.open_uploads if each.number != number)
        return replace(self, open_uploads=uploads)

    def without_uploads(self) -> Self:
        """Make every upload in progress count for nothing."""
        return replace(self, open_uploads=())

    def is_garbage(self, blob: Blob) -> bool:
        """Whether this blob of the partition is not the saved one, and can never become it."""
        return (
            blob.upload_id < self.next_upload_id
            and all(upload_id.number != blob.upload_id for upload_id in self.open_uploads)
            and (self.saved is None or blob not in (self.saved.blob, self.saved.blob.begun))
        )
