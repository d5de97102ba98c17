"""The whole graph at one position, one partition at a time: for backups, and for new tables.

Workers take no part. Their snapshots are copied while the log is followed, and then each is brought
to the position that the log has reached.
"""

import asyncio
import logging
import secrets
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import numpy as np

from graphtide.cluster.loading.spill import Spill
from graphtide.dataflow.exchange.routing import Routed
from graphtide.graph.image import Image
from graphtide.graph.partition import Partition
from graphtide.graph.snapshots import restore, take_image
from graphtide.graph.vertex_cut import Outdated, SplitList
from graphtide.graph.widths import Widths
from graphtide.log.connection import Log
from graphtide.log.cuts import Trimmed
from graphtide.log.feed import LogFeed
from graphtide.log.named_writers import current_state
from graphtide.log.registry import Registry
from graphtide.log.sequencer.state import SequencerState
from graphtide.metadata.description import Description
from graphtide.metadata.split_list import read_split_list
from graphtide.metadata.topology import Layout, watch_topology
from graphtide.snapshots import codec
from graphtide.snapshots.catalogue import Catalogue
from graphtide.snapshots.holds import Hold, holding_log
from graphtide.snapshots.saving import Snapshots, open_storage

_POLL_S = 0.02

logger = logging.getLogger(__name__)


class Replaced(Exception):
    """What was being copied is of a size or a model that the cluster no longer has."""


OVERTAKEN = (Trimmed, Outdated, Replaced)  # after which a new capture may succeed


class Capture(NamedTuple):
    """Made by `capturing`. Call `copy`, and then `image` once for each partition."""

    log: Log
    description: Description
    layout: Layout
    spill: Spill  # of the log since the oldest snapshot
    folder: Path  # for the copies of the snapshots
    patience_s: float  # for the log, or for any one snapshot

    async def copy(
        self,
        token: str,
        progress: Callable[[float], None],
        keep_writers: Callable[[SequencerState], None] = lambda _: None,
    ) -> tuple[int, SplitList]:
        """Fetch all that is needed. Returns the position reached, and the split list by then.

        `keep_writers` is given the sequencer's state at exactly that position.
        """
        async with asyncio.timeout(self.patience_s):
            listed = await Catalogue(Registry(self.log), self.layout).snapshots()
        position = min(snapshot.position if snapshot else 0 for snapshot in listed)
        feed = LogFeed(self.log, self.description.schema, index=0, log_readers=1)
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
                    await asyncio.to_thread(self.spill.write_from_log, feed.take(position))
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
        return position, copying.result()

    def image(self, partition: int, position: int, listed: SplitList) -> Image:
        """A partition at what `copy` returned. Raises `Outdated`."""
        image = codec.decode(np.fromfile(self._copy_of(partition), np.uint8).data).under(listed)
        self._copy_of(partition).unlink()
        later = self.spill.read_in_order(partition, after=image.position)
        return self.apply(partition, image, later)._replace(position=position)

    def apply(self, partition: int, image: Image, routed: Routed) -> Image:
        """The image after these records."""
        if not len(routed.records):
            return image
        schema, partitioner = self.description.schema, self.description.partitioner
        graph = Partition(schema, self.layout.workers, partition, partitioner)
        restore(graph, image)
        graph.apply(*routed)
        return take_image(graph, image.position)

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
            async with asyncio.timeout(self.patience_s):
                while (image := await snapshots.load(partition)).position < oldest:
                    logger.info("a server that lags has named an old snapshot")
            await asyncio.to_thread(self._keep, partition, image)
            progress((partition + 1) / self.layout.workers)
        async with asyncio.timeout(self.patience_s):
            return await read_split_list(registry)

    def _keep(self, partition: int, image: Image) -> None:
        with self._copy_of(partition).open("wb") as file:
            file.writelines(codec.encode(image))

    def _copy_of(self, partition: int) -> Path:
        return self.folder / f"{partition}.snapshot"


@contextmanager
def capturing(
    log: Log, description: Description, layout: Layout, scratch: Path, patience_s: float
) -> Iterator[Capture]:
    """Its files are kept within `scratch`, and deleted afterwards."""
    with (
        tempfile.TemporaryDirectory(dir=scratch) as folder,
        tempfile.TemporaryFile(dir=scratch) as file,
    ):
        spill = Spill(file, layout.workers, Widths.of(description.schema), description.partitioner)
        yield Capture(log, description, layout, spill, Path(folder), patience_s)
