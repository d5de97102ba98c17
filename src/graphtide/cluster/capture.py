"""The whole graph at one position, one partition at a time: for backups, and for new tables.

Workers take no part. Their snapshots are copied while the log is followed, and then each is brought
to the position that the log has reached.
"""

import asyncio
import logging
import os
import secrets
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import IO, NamedTuple

import numpy as np

from graphtide.cluster.loading.spill import Spill
from graphtide.graph.naming import Naming
from graphtide.graph.partition import Partition
from graphtide.graph.records import kind_in
from graphtide.graph.retention.times import times_in
from graphtide.graph.snapshot.contents import (
    SnapshotEdges,
    SnapshotFeatures,
    contents_of,
    pieces_of,
)
from graphtide.graph.snapshot.snapshot import Snapshot
from graphtide.graph.vertex_cut import Outdated, SplitList, are_among
from graphtide.graph.widths import Widths
from graphtide.kernels.compiling import uncompiled
from graphtide.kernels.threads import Pool
from graphtide.log.connection import Log
from graphtide.log.cuts import Trimmed
from graphtide.log.feed import LogFeed
from graphtide.log.named_writers import current_state
from graphtide.log.registry import Registry
from graphtide.log.sequencer.state import SequencerState
from graphtide.metadata.description import Description
from graphtide.metadata.split_list import read_split_list
from graphtide.metadata.topology import Layout, watch_topology
from graphtide.model.program import CategoryTable
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.batches import Batches
from graphtide.snapshots import codec
from graphtide.snapshots.catalogue import Catalogue
from graphtide.snapshots.content import InFile
from graphtide.snapshots.holds import Hold, holding_log
from graphtide.snapshots.saving import Snapshots, open_storage
from graphtide.snapshots.stores.blobs import StorageError
from graphtide.snapshots.stores.retries import run_in_thread

_POLL_S = 0.02
_RETRY_PAUSE_S = 0.2
_COPIED_AT_ONCE = 8 << 20  # bytes
_MOST_THREADS = 8
_LEAST_ROUND_BYTES = 64 << 20  # of records, that are applied to a snapshot at once
_ROUND_SHARE = 1 / 8  # of the snapshot's size, if that is more: each round copies all of it

logger = logging.getLogger(__name__)


class Replaced(Exception):
    """What was being copied is of a size or a model that the cluster no longer has."""


OVERTAKEN = (Trimmed, Outdated, Replaced)  # after which a new capture may succeed


class Captured(NamedTuple):
    """One partition: its snapshot, and the records that follow."""

    image: Snapshot
    spill: Spill
    partition: int
    empty: Callable[[], Partition]
    clock: int  # after those records
    folder: Path  # for scratch files
    naming: Naming  # that its ids are of

    def contents(
        self, progress: Callable[[float], None]
    ) -> Iterator[SnapshotFeatures | SnapshotEdges]:
        """As `contents_of`, without the edges that have expired.

        A long stretch of the log is applied in rounds, so that memory does not follow its length.
        """

        def span_from(start: int) -> range:
            size_bytes = int(_ROUND_SHARE * image.content.size_bytes)
            return self.spill.span_from(start, self.partition, max(_LEAST_ROUND_BYTES, size_bytes))

        def note(done: float) -> None:
            progress((span.start + done * len(span)) / end if end else done)

        def after_span(graph: Partition) -> Iterator[SnapshotFeatures | SnapshotEdges]:
            later = self.spill.read_in_order(self.partition, self.image.position, span)
            return contents_of(image, graph, later, note, self.naming)

        image, end = self.image, self.spill.log_bytes
        span = span_from(0)
        while span.stop < end:
            image = self._on_disk(after_span(self.empty()))
            span = span_from(span.stop)
        for part in after_span(graph := self.empty()):
            if isinstance(part, SnapshotFeatures) or not graph.expiry:
                yield part
                continue
            lifetimes = graph.lifetimes.take(uncompiled(kind_in)(part.tags))
            if (lasts := times_in(part.attributes) + lifetimes > self.clock).any():
                yield part.select(lasts)

    def _on_disk(self, contents: Iterator[SnapshotFeatures | SnapshotEdges]) -> Snapshot:
        with tempfile.NamedTemporaryFile(dir=self.folder) as file:
            file.writelines(pieces_of(contents, self.image.summary))
            file.flush()
            return Snapshot.open(InFile(Path(file.name)))._replace(listed=self.image.listed)


class Capture(NamedTuple):
    """Made by `capturing`. Call `copy`, and then `open` once for each partition."""

    log: Log
    description: Description
    layout: Layout
    spill: Spill  # of the log since the oldest snapshot
    folder: Path  # for the copies of the snapshots
    patience_s: float  # in which the log or a store gives nothing
    category_tables: Sequence[CategoryTable]  # of the layout's models
    naming: Naming

    async def copy(
        self,
        token: str,
        progress: Callable[[float], None],
        keep_writers: Callable[[SequencerState], None] = lambda _: None,
    ) -> tuple[int, int, SplitList]:
        """Fetch all that is needed. Returns the position reached, and its clock and split list.

        `keep_writers` is given the sequencer's state at exactly that position.
        """
        async with asyncio.timeout(self.patience_s):
            listed = await Catalogue(Registry(self.log), self.layout).snapshots()
        position = min(snapshot.position if snapshot else 0 for snapshot in listed)
        feed = LogFeed(
            self.log, self.layout.schema_of(self.description.schema), index=0, log_readers=1
        )
        feed.seek(position)
        reader = f"capture {secrets.token_hex(8)}"
        watching = [asyncio.create_task(each) for each in (feed.run(), self._watch_layout())]
        copying = asyncio.create_task(self._copy_snapshots(token, position, progress))
        advanced_s = time.monotonic()
        end: SequencerState | None = None  # newer than every snapshot, and than all that was taken
        try:
            with holding_log(self.log, lambda: Hold(position, reader=reader)):
                while end is None or position < end.position:
                    if end is None and copying.done():
                        copying.result()
                        end = await asyncio.wait_for(current_state(self.log), self.patience_s)
                        advanced_s = time.monotonic()
                    earlier, offered = position, feed.offer().position
                    position = min(offered, end.position) if end else offered
                    await asyncio.to_thread(self._keep, feed.take(position))
                    if position > earlier or end is None:  # copying has its own patience
                        advanced_s = time.monotonic()
                    elif time.monotonic() - advanced_s > self.patience_s:
                        raise TimeoutError
                    await asyncio.sleep(_POLL_S)
                    for task in filter(asyncio.Task.done, watching):
                        task.result()
        finally:
            copying.cancel()
            for task in watching:
                task.cancel()
        await asyncio.to_thread(keep_writers, end)
        return position, max(end.time_ms, self.description.start_clock), copying.result()

    def open(self, partition: int, clock: int, listed: SplitList) -> "Captured":
        """A partition at what `copy` returned. Raises `Outdated`."""
        captured = self._read(partition, clock, listed)
        self._copy_of(partition).unlink()
        return captured

    def split_with_edges(self, clock: int, listed: SplitList) -> Int64s:
        """The listed vertices that have an edge, in any partition. Call it before `open`."""
        unseen = listed.ids
        for partition in range(self.layout.workers if len(unseen) else 0):
            for part in self._read(partition, clock, listed).contents(lambda _: None):
                if isinstance(part, SnapshotEdges):
                    unseen = unseen[~are_among(unseen, np.append(part.vertices, part.neighbours))]
                if not len(unseen):
                    return listed.ids
        return listed.ids[~are_among(listed.ids, unseen)]

    def _read(self, partition: int, clock: int, listed: SplitList) -> "Captured":
        image = codec.decode(InFile(self._copy_of(partition)), listed)
        shape = (self.layout.workers, partition, self.description.partitioner)
        schema = self.layout.schema_of(self.description.schema)
        schema, tables = schema.without_text(), self.category_tables
        empty = partial(Partition, schema, *shape, pool=Pool(_threads()), category_tables=tables)
        return Captured(image, self.spill, partition, empty, clock, self.folder, self.naming)

    def _keep(self, runs: list[Batches]) -> None:
        resolved = self.naming.resolved
        self.spill.write_from_log([replace(each, updates=resolved(each.updates)) for each in runs])

    async def _watch_layout(self) -> None:
        async for topology in watch_topology(Registry(self.log)):
            if topology.has_dropped(self.layout.number):
                raise Replaced("the cluster has been resized")

    async def _copy_snapshots(
        self, token: str, oldest: int, progress: Callable[[float], None]
    ) -> SplitList:
        """Returns a split list that none of the snapshots is ahead of."""
        registry = Registry(self.log)
        storage = open_storage(registry, self.description.storage, token)
        snapshots = Snapshots(registry, self.layout, storage, self.description.partitioner)
        for partition in range(self.layout.workers):
            async for done in self._copy_snapshot(snapshots, partition, oldest):
                progress((partition + done) / self.layout.workers)
        async with asyncio.timeout(self.patience_s):
            return await read_split_list(registry)

    async def _copy_snapshot(
        self, snapshots: Snapshots, partition: int, oldest: int
    ) -> AsyncIterator[float]:
        """Tells how much it has copied. Its patience is renewed whenever it gets further."""
        furthest, deadline_s = 0, time.monotonic() + self.patience_s
        while True:
            try:
                async with asyncio.timeout(deadline_s - time.monotonic()):
                    snapshot, content = await snapshots.open(partition)
                if snapshot.position < oldest:
                    raise StorageError("a server that lags has named an old snapshot")
                with await asyncio.to_thread(self._new_copy, partition) as file:
                    for offset in range(0, content.size_bytes, _COPIED_AT_ONCE):
                        async with asyncio.timeout(deadline_s - time.monotonic()):
                            part = await run_in_thread(
                                partial(content.read, offset, _COPIED_AT_ONCE)
                            )
                        await asyncio.to_thread(file.write, part)
                        if offset > furthest:
                            furthest, deadline_s = offset, time.monotonic() + self.patience_s
                        yield (offset + len(part)) / content.size_bytes
            except StorageError as error:
                logger.warning("cannot copy partition %d yet: %s", partition, error)
                await asyncio.sleep(_RETRY_PAUSE_S)
            else:
                return

    def _new_copy(self, partition: int) -> IO[bytes]:
        return self._copy_of(partition).open("wb")

    def _copy_of(self, partition: int) -> Path:
        return self.folder / f"{partition}.snapshot"


def _threads() -> int:
    return min(_MOST_THREADS, len(os.sched_getaffinity(0)))


@contextmanager
def capturing(
    log: Log,
    description: Description,
    layout: Layout,
    category_tables: Sequence[CategoryTable],
    scratch: Path,
    patience_s: float,
    naming: Naming | None = None,
) -> Iterator[Capture]:
    """Its files are kept within `scratch`, and deleted afterwards."""
    with (
        tempfile.TemporaryDirectory(dir=scratch) as folder,
        tempfile.TemporaryFile(dir=scratch) as file,
    ):
        spill = Spill(file, layout.workers, Widths.of(description.schema), description.partitioner)
        naming = naming or Naming(description.schema)
        yield Capture(
            log, description, layout, spill, Path(folder), patience_s, category_tables, naming
        )
