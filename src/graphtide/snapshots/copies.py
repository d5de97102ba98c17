"""The one rule on whether snapshots have their copies, and the survey that it is applied to.

A copy counts if its store has verified it, is staying, is one that the snapshot belongs on, and
shares its machine with no other that counts. A snapshot in a bucket counts while a worker sees it
there: whoever asks may have no keys. What a worker has cached never counts. Whatever says healthy,
ready or done, or lets a store go, asks here.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Set
from contextlib import AbstractContextManager
from functools import partial

import msgspec

from graphtide.log.connection import Log
from graphtide.log.registry import Registry
from graphtide.log.rpc import answering, scatter_gather
from graphtide.metadata.stores import (
    COPIES,
    SAFE_COPIES,
    StoreDirectory,
    copies_wanted,
    ring_among,
    well_placed,
)
from graphtide.metadata.topology import Layout
from graphtide.snapshots.catalogue import Catalogue
from graphtide.snapshots.manifest import SavedSnapshot
from graphtide.snapshots.stores.blobs import Blob

HOLDINGS_SUBJECT = "stores.holdings"
BUCKET = ""  # in place of a store's name

_REPEAT_AFTER_S = 0.35  # so a store that is down costs `status` one more question

logger = logging.getLogger(__name__)


class Holdings(msgspec.Struct, frozen=True):
    """The copies that a store has verified, or that a worker has seen in the bucket."""

    store: str
    verified: frozenset[Blob]


class SnapshotStatus(msgspec.Struct, frozen=True):
    position: int
    copies: int | None  # that count; None if it is in a bucket, and 0 if it was not seen there
    stores: tuple[str, ...]  # that should have one
    lacking: tuple[str, ...] = ()  # those of them that have none that counts
    wanted: int = COPIES
    size_bytes: int = 0
    age_s: float | None = None  # since it was saved, if that is known

    @property
    def is_safe(self) -> bool:
        """Whether it is known to survive the loss of a machine."""
        return self.copies is None or self.copies >= SAFE_COPIES

    def is_whole(self, excused: Set[str] = frozenset()) -> bool:
        """Whether it has all its copies, but for those on these stores."""
        return self.copies is None or self.copies + len(excused & set(self.lacking)) >= self.wanted


def oldest_age_s(snapshots: Iterable[SnapshotStatus | None]) -> float | None:
    """Of those whose age is known."""
    return max((each.age_s for each in snapshots if each and each.age_s is not None), default=None)


def reporting_holdings(
    log: Log, store: str, verified: Callable[[], frozenset[Blob]]
) -> AbstractContextManager[None]:
    """Answer surveys for a store, or for the `BUCKET`, for as long as the block runs."""
    return answering(
        log, HOLDINGS_SUBJECT, lambda: msgspec.msgpack.encode(Holdings(store, verified()))
    )


async def survey_snapshots(
    log: Log, layout: Layout, timeout_s: float
) -> list[SnapshotStatus | None]:
    """By partition. Waits for the registry, and then at most `timeout_s` for the stores."""
    directory = StoreDirectory(Registry(log))
    stores, retired, snapshots = await asyncio.gather(
        directory.list_all(), directory.retired(), Catalogue(Registry(log), layout).snapshots()
    )
    verified = await _gather_holdings(log, [each for each in snapshots if each], timeout_s)

    def status(snapshot: SavedSnapshot) -> SnapshotStatus:
        blob, named = snapshot.blob, snapshot.stores
        age_s = snapshot.saved_at_s and max(0.0, round(time.time() - snapshot.saved_at_s, 1))
        found = partial(SnapshotStatus, snapshot.position, size_bytes=blob.size_bytes, age_s=age_s)
        if not named:
            return found(None if blob in verified[BUCKET] else 0, ())
        ring = ring_among(stores, retired, layout.workers, snapshot.placed_as_bytes)
        counted = well_placed(ring, [name for name in named if blob in verified[name]])
        lacking = tuple(name for name in named if name not in counted)
        wanted = copies_wanted(ring, layout.workers, snapshot.placed_as_bytes)
        return found(len(counted), named, lacking, wanted)

    return [status(snapshot) if snapshot else None for snapshot in snapshots]


async def count_unsafe(log: Log, layout: Layout, leaving: Set[str], timeout_s: float) -> int:
    """How many partitions lack a snapshot that is safe, and expects nothing of these stores."""
    snapshots = await survey_snapshots(log, layout, timeout_s)
    return sum(
        not (each and each.is_safe and leaving.isdisjoint(each.stores)) for each in snapshots
    )


async def _gather_holdings(
    log: Log, snapshots: list[SavedSnapshot], timeout_s: float
) -> defaultdict[str, set[Blob]]:
    verified = defaultdict[str, set[Blob]](set)
    silent = {store for snapshot in snapshots for store in snapshot.stores}
    unseen = {snapshot.blob for snapshot in snapshots if not snapshot.stores}

    def take(answer: bytes) -> bool:
        try:
            holdings = msgspec.msgpack.decode(answer, type=Holdings)
        except msgspec.DecodeError as error:
            logger.warning("ignoring a store's malformed answer: %s", error)
            return False
        verified[holdings.store] |= holdings.verified
        silent.discard(holdings.store)
        return not silent and unseen <= verified[BUCKET]

    if snapshots:
        await scatter_gather(log, [HOLDINGS_SUBJECT], take, timeout_s, _REPEAT_AFTER_S)
    return verified
