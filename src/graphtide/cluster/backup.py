"""A backup: the whole graph at one position, as the Parquet files that a cluster is loaded from.

Workers take no part. Their snapshots are copied while the log is followed, and then each is brought
to the position that the log has reached. One partition is in memory at a time. The folder gets its
name only once it is whole and on the disk.
"""

import asyncio
import logging
import secrets
import shutil
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from graphtide.cluster.graph_files import TABLES, write_batch
from graphtide.cluster.inventory import Inventory, take_inventory
from graphtide.cluster.loading.spill import Spill
from graphtide.graph.blocks import COPY_BITS, MAX_COPIES, NUMBER_SHIFT
from graphtide.graph.image import Image
from graphtide.graph.partition import Partition
from graphtide.graph.snapshots import restore, take_image
from graphtide.graph.vertex_cut import Outdated, Ranks, SplitList
from graphtide.graph.widths import Widths
from graphtide.log.connection import Log
from graphtide.log.cuts import Trimmed
from graphtide.log.feed import LogFeed
from graphtide.log.named_writers import followed_source, list_writers
from graphtide.log.registry import Registry
from graphtide.log.sequencer_client import newest_position
from graphtide.metadata.description import Description, read_description
from graphtide.metadata.split_list import read_split_list
from graphtide.metadata.topology import (
    Replica,
    current_topology,
    model_name,
    read_model,
    read_topology,
    watch_topology,
)
from graphtide.model.checking import schema_of
from graphtide.model.files import as_accepted, read_program, stand_in
from graphtide.protocol.conventions import Conventions, lasting
from graphtide.protocol.errors import ClusterError, InvalidInput
from graphtide.protocol.files import draft_folder, sync
from graphtide.protocol.schema import DEFAULT_FEATURE_LIMIT
from graphtide.protocol.updates import Batch, Op
from graphtide.snapshots import codec
from graphtide.snapshots.catalogue import Catalogue
from graphtide.snapshots.holds import Hold, holding_log
from graphtide.snapshots.saving import Snapshots, open_storage

MANIFEST, MODEL = "backup.json", "model.safetensors"

_ATTEMPTS = 5
_POLL_S = 0.02
_COPYING_FRACTION = 0.2  # of the progress bar

logger = logging.getLogger(__name__)


class BackupManifest(msgspec.Struct, frozen=True, kw_only=True):
    """What `MANIFEST` holds. The graph can be loaded without it."""

    format: int = 1
    position: int  # the backup has exactly the batches up to here
    model: str
    feature_limit: float
    followed: tuple[str, ...] = ()  # as `Founding.followed`
    founded_s: float = 0.0  # as `Description.founded_s`
    files: Inventory | None = None  # earlier releases listed none


class _Replaced(Exception):
    """What was being copied is of a size or a model that the cluster no longer has."""


async def back_up(
    log: Log, token: str, folder: Path, patience_s: float, progress: Callable[[float], None]
) -> BackupManifest:
    """The position covers all that was acknowledged before the call. Raises `ClusterError`.

    `patience_s` is how long to wait for the log, or for any one snapshot.
    """
    if await asyncio.to_thread(folder.exists):
        raise ClusterError(f"{folder} exists already")
    try:
        folder.parent.mkdir(parents=True, exist_ok=True)
        with draft_folder(folder) as draft:
            manifest = await _attempt_patiently(log, token, draft, patience_s, progress)
            described = msgspec.json.format(msgspec.json.encode(manifest))
            (draft / MANIFEST).write_bytes(described + b"\n")
            sync(*draft.rglob("*"), draft)
            draft.rename(folder)
        sync(folder.parent)
    except TimeoutError:
        raise ClusterError(f"the log or the stores did not answer for {patience_s:g} s") from None
    except OSError as error:
        raise ClusterError(f"cannot write {folder}: {error}") from error
    return manifest


def is_backup(folder: Path) -> bool:
    return (folder / MANIFEST).exists()


def conventions_of(folder: Path) -> Conventions:
    """If it is a backup, those of the model that it was serving. Older backups record no others."""
    model = trained_model_in(folder)
    return (
        schema_of(read_program(as_accepted(model)), DEFAULT_FEATURE_LIMIT).conventions
        if model
        else ()
    )


def trained_model_in(folder: Path) -> bytes | None:
    """If it is a backup, the model that it was serving, unless that was the stand-in."""
    if not (is_backup(folder) and (folder / MODEL).exists()):
        return None
    model = (folder / MODEL).read_bytes()
    return None if model == stand_in() else model


def followed_in(folder: Path) -> tuple[str, ...]:
    """The sources whose records a folder holds, if it is a backup. Raises `InvalidInput`."""
    manifest = _manifest_in(folder)
    return manifest.followed if manifest else ()


def files_listed_in(folder: Path) -> Inventory | None:
    """If it is a backup that lists them. Raises `InvalidInput`, also if its model is damaged."""
    manifest, model = _manifest_in(folder), folder / MODEL
    if manifest is None or manifest.files is None:
        return None
    if model.exists() and model_name(model.read_bytes()) != manifest.model:
        raise InvalidInput(f"{model} is damaged, or is not the backup's own model: copy it again")
    return manifest.files


def founding_time_s(graph: Path | None) -> float:
    """For a new cluster. It follows the one that it restores, even if this clock is behind."""
    manifest = _manifest_in(graph) if graph else None
    return max(time.time(), manifest.founded_s + 1 if manifest else 1)


def _manifest_in(folder: Path) -> BackupManifest | None:
    try:
        return msgspec.json.decode((folder / MANIFEST).read_bytes(), type=BackupManifest)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInput(f"cannot read {folder / MANIFEST}: {error}") from error


async def _attempt_patiently(
    log: Log, token: str, draft: Path, patience_s: float, progress: Callable[[float], None]
) -> BackupManifest:
    for _ in range(_ATTEMPTS):
        await asyncio.to_thread(_clear, draft)
        async with asyncio.timeout(patience_s):
            replica = (await read_topology(Registry(log))).serving[0]
            description = await read_description(Registry(log))
            (draft / MODEL).write_bytes(await read_model(Registry(log), replica.model))
        with tempfile.TemporaryFile(dir=draft) as scratch:
            spill = Spill(
                scratch, replica.workers, Widths.of(description.schema), description.partitioner
            )
            attempt = _Attempt(log, description, replica, spill, draft, patience_s)
            try:
                position, listed = await attempt.copy(token, progress)
                for partition in range(replica.workers):
                    await asyncio.to_thread(attempt.convert, partition, listed)
                    done = (partition + 1) / replica.workers
                    progress(_COPYING_FRACTION + (1 - _COPYING_FRACTION) * done)
            except (Trimmed, Outdated, _Replaced) as error:
                logger.warning("beginning again: %s", error)
                continue
        async with asyncio.timeout(patience_s):
            followed = await _followed(log, description)
        return BackupManifest(
            position=position,
            model=replica.model,
            feature_limit=description.schema.feature_limit,
            followed=followed,
            founded_s=description.founded_s,
            files=await asyncio.to_thread(_files_in, draft),
        )
    raise ClusterError(
        "the log is trimmed, or the replicas are replaced, faster than one process can read them"
    )


async def _followed(log: Log, description: Description) -> tuple[str, ...]:
    """A cluster that was itself restored also holds what the one before it had followed."""
    sources = {followed_source(writer.name) for writer in await list_writers(log)}
    sources.update(description.founding.followed if description.founding else ())
    return tuple(sorted(filter(None, sources)))


def _files_in(draft: Path) -> Inventory:
    return take_inventory(draft, sorted(draft.rglob("*.parquet")))


def _clear(draft: Path) -> None:
    """An earlier attempt may have had more partitions, and so files that this one will not have."""
    for path in draft.glob("*.snapshot"):
        path.unlink()
    for table in TABLES:
        if (draft / table).exists():
            shutil.rmtree(draft / table)
        (draft / table).mkdir()


class _Attempt(NamedTuple):
    log: Log
    description: Description
    replica: Replica
    spill: Spill  # of the log since the oldest snapshot
    draft: Path
    patience_s: float

    async def copy(self, token: str, progress: Callable[[float], None]) -> tuple[int, SplitList]:
        """Fetch all that is needed. Returns the position reached, and the split list by then."""
        async with asyncio.timeout(self.patience_s):
            listed = await Catalogue(Registry(self.log), self.replica.layout).snapshots()
        position = min(snapshot.position if snapshot else 0 for snapshot in listed)
        feed = LogFeed(self.log, self.description.schema, index=0, log_readers=1)
        feed.seek(position)
        reader = f"backup {secrets.token_hex(8)}"
        watching = [asyncio.create_task(each) for each in (feed.run(), self._watch_layout())]
        copying = asyncio.create_task(self._copy_snapshots(token, position, progress))
        advanced_s = time.monotonic()
        try:
            with holding_log(self.log, lambda: Hold(position, reader=reader)):
                while not copying.done() or position < copying.result()[0]:
                    earlier, position = position, feed.offer().position
                    await asyncio.to_thread(self.spill.write_from_log, feed.take(position))
                    if position > earlier or not copying.done():  # which has its own patience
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
        await self._require_same_model()
        return position, copying.result()[1]

    def convert(self, partition: int, listed: SplitList) -> None:
        """Replace the copy of a snapshot by Parquet files. Raises `Outdated`."""
        image = codec.decode(np.fromfile(self._copy_of(partition), np.uint8).data).under(listed)
        self._copy_of(partition).unlink()
        later = self.spill.read_in_order(partition, after=image.position)
        schema, partitioner = self.description.schema, self.description.partitioner
        if len(later.records):
            graph = Partition(schema, self.replica.workers, partition, partitioner)
            restore(graph, image)
            graph.apply(*later)
            image = take_image(graph, image.position)
        schema = schema._replace(conventions=lasting(schema.conventions))
        for batch in (_vertices(image), _edges(image, Ranks(listed.ids), Widths.of(schema))):
            write_batch(self.draft, f"{partition:05}", batch, schema)

    async def _require_same_model(self) -> None:
        """After a rollout, the graph may hold the rows of another model's tables."""
        async with asyncio.timeout(self.patience_s):
            topology = await current_topology(Registry(self.log))
        if topology.serving[0].model != self.replica.model:
            raise _Replaced("another model has been rolled out")

    async def _watch_layout(self) -> None:
        async for topology in watch_topology(Registry(self.log)):
            if topology.has_dropped(self.replica.layout.number):
                raise _Replaced("the cluster has been resized")

    async def _copy_snapshots(
        self, token: str, oldest: int, progress: Callable[[float], None]
    ) -> tuple[int, SplitList]:
        """Returns a position and a split list that none of the snapshots is ahead of."""
        registry = Registry(self.log)
        storage = open_storage(registry, self.description.storage, token)
        snapshots = Snapshots(registry, self.replica.layout, storage, self.description.partitioner)
        for partition in range(self.replica.workers):
            async with asyncio.timeout(self.patience_s):
                while (image := await snapshots.load(partition)).position < oldest:
                    logger.info("a server that lags has named an old snapshot")
            await asyncio.to_thread(self._keep, partition, image)
            progress(_COPYING_FRACTION * (partition + 1) / self.replica.workers)
        async with asyncio.timeout(self.patience_s):
            listed = await read_split_list(registry)
            return await newest_position(self.log), listed

    def _keep(self, partition: int, image: Image) -> None:
        with self._copy_of(partition).open("wb") as file:
            file.writelines(codec.encode(image))

    def _copy_of(self, partition: int) -> Path:
        return self.draft / f"{partition}.snapshot"


def _vertices(image: Image) -> Batch:
    """Updates that set all features other than zeros."""
    widths, ids = image.widths, image.vertex_ids
    is_featured = np.zeros(len(ids), np.bool_)
    for vertex_type, places in widths.group(ids):
        rows = widths.by_start(image.features, vertex_type)
        is_featured[places] = rows[widths.starts(ids)[places]].any(axis=1)
    features, ids = widths.select(ids, image.features, is_featured), ids[is_featured]
    ops, kinds = np.full(len(ids), Op.SET_FEATURES, np.uint8), np.zeros(len(ids), np.uint8)
    return Batch(ops, ids, np.zeros_like(ids), kinds, features)


def _edges(image: Image, split_ranks: Ranks, widths: Widths) -> Batch:
    """Each edge is written by one partition: that of its outranked end, or else of its source."""
    vertices = np.repeat(image.vertex_ids, image.lengths)
    neighbours, tags = (
        image.neighbour_ids[image.entries >> NUMBER_SHIFT],
        image.entries >> COPY_BITS,
    )
    is_source = tags & 1 == 1
    is_ours = np.where(
        is_source,
        ~split_ranks.outranks(vertices, neighbours),
        split_ranks.outranks(neighbours, vertices),
    )
    rows = np.repeat(np.flatnonzero(is_ours), image.entries[is_ours] & MAX_COPIES)
    vertices, neighbours, is_source = vertices[rows], neighbours[rows], is_source[rows]
    src, dst = np.where(is_source, vertices, neighbours), np.where(is_source, neighbours, vertices)
    ops, kinds = np.full(len(rows), Op.ADD_EDGE, np.uint8), (tags[rows] >> 1).astype(np.uint8)
    edges = Batch(ops, src, dst, kinds, widths.zeros())
    if not widths.attributes:
        return edges
    are_given = np.arange(widths.attributes) < widths.count_attributes(ops, kinds)[:, np.newaxis]
    return edges._replace(attributes=image.attributes[rows][are_given])
