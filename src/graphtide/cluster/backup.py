"""A backup: the whole graph at one position, as the Parquet files that a cluster is loaded from.

A few files are in memory at once. The folder gets its name only once it is whole and synced.
"""

import asyncio
import logging
import shutil
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from graphtide.cluster.backup_writers import save_writers
from graphtide.cluster.capture import OVERTAKEN, Capture, Replaced, capturing
from graphtide.graph.retention.times import times_in
from graphtide.graph.snapshot.contents import SnapshotEdges, SnapshotFeatures
from graphtide.graph.snapshot.snapshot import in_groups
from graphtide.graph.vertex_cut import Ranks, SplitList
from graphtide.graph.widths import Widths
from graphtide.log.connection import Log
from graphtide.log.greetings import others_with_token
from graphtide.log.registry import Registry
from graphtide.metadata.description import read_description
from graphtide.metadata.loaded_files import read_loaded
from graphtide.metadata.topology import (
    Replica,
    current_topology,
    read_model,
    read_topology,
)
from graphtide.model.files import (
    stored_conventions,
    stored_program,
    unmigrated_conventions,
)
from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.conventions import merged, of_features, of_ids, with_tables_of
from graphtide.protocol.errors import ClusterError, InvalidInput
from graphtide.protocol.schema import NO_TIME, Schema
from graphtide.protocol.tokens import belongs_to_folder, token_fingerprint
from graphtide.protocol.updates import Batch, Op, concatenated
from graphtide.system.cores import allowed_cores
from graphtide.system.files import draft_folder, sync
from graphtide.system.in_order import map_in_order
from graphtide.tables.backups import (
    MANIFEST,
    MODEL,
    BackupManifest,
    manifest_in,
)
from graphtide.tables.graph_files import TABLES, write_batch
from graphtide.tables.inventory import (
    list_files,
    new_list_id,
)

_ATTEMPTS = 5
_BYTES_IN_A_FILE = 1 << 25  # roughly
_SNAPSHOT_BYTES_FOR_A_WRITER = 2 << 30  # so their files take little memory beside the worker's
_COPYING_FRACTION = 0.2  # of the progress bar

logger = logging.getLogger(__name__)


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
            (draft / MANIFEST).write_bytes(manifest.encoded())
            sync(*draft.rglob("*"), draft)
            draft.rename(folder)
        sync(folder.parent)
    except TimeoutError:
        raise ClusterError(f"the log or the stores did not answer for {patience_s:g} s") from None
    except OSError as error:
        raise ClusterError(f"cannot write {folder}: {error}") from error
    return manifest


def used_tokens(folder: Path, token: str, log_urls: Sequence[str]) -> tuple[str, ...]:
    """If it is a backup, as `BackupManifest.tokens`, given the new cluster's token and log.

    Raises `InvalidInput` if the token is one of those, or if a log node of the backup's cluster
    has been given it since. That would acknowledge writes that were meant for the new cluster.
    """
    if (manifest := manifest_in(folder)) is None:
        return ()
    if token_fingerprint(token) in manifest.tokens:
        raise _shared_token("a cluster that the backup comes from")
    old_urls = () if belongs_to_folder(token) else manifest.log_urls  # `up` has just made it
    if others := asyncio.run(others_with_token(token, log_urls, old_urls)):
        raise _shared_token(f"the old log at {', '.join(others)}")
    return manifest.tokens


def _shared_token(holder: str) -> InvalidInput:
    return InvalidInput(
        f"a restored cluster needs new tokens, and this one has those of {holder}. Restart every "
        "node of the new cluster, and no other, with one that `graphtide token` has printed"
    )


async def _attempt_patiently(
    log: Log, token: str, draft: Path, patience_s: float, progress: Callable[[float], None]
) -> BackupManifest:
    for _ in range(_ATTEMPTS):
        await asyncio.to_thread(_clear, draft)
        list_id = new_list_id()
        async with asyncio.timeout(patience_s):
            replica = (await read_topology(Registry(log))).serving[0]
            description = await read_description(Registry(log))
            loaded = await read_loaded(Registry(log))
            (draft / MODEL).write_bytes(model := await read_model(Registry(log), replica.model))
        tables = (await asyncio.to_thread(stored_program, model)).category_tables
        schema = replica.layout.schema_of(description.schema)
        schema = await asyncio.to_thread(_schema_of_files, schema, draft)
        write = partial(write_batch, draft, schema=schema, list_id=list_id)
        with capturing(log, description, replica.layout, tables, draft, patience_s) as capture:
            try:
                position, clock, listed = await capture.copy(
                    token,
                    lambda done: progress(_COPYING_FRACTION * done),
                    keep_writers=partial(save_writers, draft),
                )
                await _require_same_model(log, replica, patience_s)
                for partition in range(replica.workers):
                    converting = capture, partition, clock, listed, write, progress
                    await asyncio.to_thread(_convert, *converting)
            except OVERTAKEN as error:
                logger.warning("beginning again: %s", error)
                continue
        files = await asyncio.to_thread(list_files, draft, list_id, may_change=False)
        earlier = description.founding.used_tokens if description.founding else ()
        return BackupManifest(
            position=position,
            model=replica.model,
            feature_limit=description.schema.feature_limit,
            tokens=(*earlier, token_fingerprint(token)),
            log_urls=log.urls,
            clock=description.clock if schema.has_times else None,
            clock_ms=clock,
            loaded=tuple(sorted(loaded)),
            text_ids=of_ids(schema.conventions),
            first_tables=description.first_tables,
            **msgspec.structs.asdict(files),
        )
    raise ClusterError(
        "the log is trimmed, or the replicas are replaced, faster than one process can read them"
    )


def _clear(draft: Path) -> None:
    """An earlier attempt may have had more partitions, and so files that this one will not have."""
    for table in TABLES:
        if (draft / table).exists():
            shutil.rmtree(draft / table)
        (draft / table).mkdir()


async def _require_same_model(log: Log, replica: Replica, patience_s: float) -> None:
    """After a rollout, the log may hold rows of another model's tables."""
    async with asyncio.timeout(patience_s):
        topology = await current_topology(Registry(log))
    serving = topology.serving[0]
    if (serving.model, serving.layout.tables) != (replica.model, replica.layout.tables):
        raise Replaced("another model, or other rows of its tables, have been rolled out")
    for name in topology.candidates:
        logger.warning("the backup has only the model that serves, and not the candidate %r", name)


def _schema_of_files(schema: Schema, draft: Path) -> Schema:
    """They name their model's tables, so that `ingest` gives their rows to no other model."""
    model = (draft / MODEL).read_bytes()
    recorded = merged(
        with_tables_of(schema.conventions, stored_conventions(model)),
        of_features(unmigrated_conventions(model)),  # so that the model's release can restore them
        schema.removals,
    )
    return schema._replace(conventions=recorded)


def _convert(
    capture: Capture,
    partition: int,
    clock: int,
    listed: SplitList,
    write: Callable[[str, Batch], None],
    progress: Callable[[float], None],
) -> None:
    widths, ranks, workers = (
        Widths.of(capture.description.schema),
        Ranks(listed.ids),
        capture.layout.workers,
    )

    def is_owned(ids: Int64s) -> Bools:
        return np.equal(capture.description.partitioner.owners(ids, workers), partition)

    def note(done: float) -> None:
        progress(_COPYING_FRACTION + (1 - _COPYING_FRACTION) * (partition + done) / workers)

    def as_batch(part: SnapshotFeatures | SnapshotEdges) -> Batch:
        if isinstance(part, SnapshotEdges):
            return _edges(part, ranks, is_owned, widths)
        return _vertices(part, widths)

    def write_file(numbered: tuple[int, list[SnapshotFeatures | SnapshotEdges]]) -> None:
        number, parts = numbered
        name = f"{partition:05}" + f"-{number:05}" * (number > 0)
        batch = concatenated([as_batch(parts.pop(0)) for _ in range(len(parts))])
        write(name, capture.naming.with_text(batch))

    captured = capture.open(partition, clock, listed)
    groups = in_groups(
        captured.contents(note), lambda part: sum(each.nbytes for each in part), _BYTES_IN_A_FILE
    )
    writers = min(
        allowed_cores(), 1 + captured.image.content.size_bytes // _SNAPSHOT_BYTES_FOR_A_WRITER
    )
    with ThreadPoolExecutor(writers) as threads:
        deque(map_in_order(threads, write_file, enumerate(groups), writers + 1), maxlen=0)
    note(1)


def _vertices(part: SnapshotFeatures, widths: Widths) -> Batch:
    """Updates that set all features other than zeros."""
    ids = part.ids
    is_featured = np.zeros(len(ids), np.bool_)
    for vertex_type, places in widths.group(ids):
        rows = widths.by_start(part.features, vertex_type)
        is_featured[places] = rows[widths.starts(ids)[places]].any(axis=1)
    features, ids = widths.select(ids, part.features, is_featured), ids[is_featured]
    ops, kinds = np.full(len(ids), Op.SET_FEATURES, np.uint8), np.zeros(len(ids), np.uint8)
    times = np.full(len(ids) * widths.has_times, NO_TIME)
    return Batch(ops, ids, np.zeros_like(ids), kinds, features, time=times)


def _edges(
    part: SnapshotEdges, split_ranks: Ranks, is_owned: Callable[[Int64s], Bools], widths: Widths
) -> Batch:
    """Each edge is written by one partition: that of its outranked end, or else of its source."""
    vertices, neighbours, tags, copies, attributes = part
    is_source = tags & 1 == 1
    lead = split_ranks.ranks(vertices) - split_ranks.ranks(neighbours) if len(split_ranks) else 0
    is_ours = is_owned(np.where(2 * lead + is_source > 0, vertices, neighbours))
    rows = np.repeat(np.flatnonzero(is_ours), copies[is_ours])
    vertices, neighbours, is_source = vertices[rows], neighbours[rows], is_source[rows]
    src, dst = np.where(is_source, vertices, neighbours), np.where(is_source, neighbours, vertices)
    ops, kinds = np.full(len(rows), Op.ADD_EDGE, np.uint8), (tags[rows] >> 1).astype(np.uint8)
    edges = Batch(ops, src, dst, kinds, widths.zeros())
    if widths.has_times:
        edges = edges._replace(time=times_in(attributes)[rows])
    if not widths.attributes:
        return edges
    are_given = np.arange(widths.payload) < widths.count_attributes(ops, kinds)[:, np.newaxis]
    return edges._replace(attributes=attributes[rows][are_given])
