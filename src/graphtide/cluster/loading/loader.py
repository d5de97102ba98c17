"""One loader: it checks its rows, hands them out, and saves some partitions' snapshots.

Loader i of n builds the partitions i, i + n and so on, one at a time. The work is done in threads,
so that the event loop is always free to report. They stop at their next step once the load is over,
and are waited for: one that is still inside Arrow when the interpreter ends aborts the process.
"""

import asyncio
import copy
import gc
import socket
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash

from graphtide.cluster import backup
from graphtide.cluster.backup_writers import read_writers, restore_writers
from graphtide.cluster.loading import shuffle
from graphtide.cluster.loading.builder import PartitionBuilder
from graphtide.cluster.loading.checked_rows import CheckedRows, RowTable
from graphtide.cluster.loading.chunks import Chunks
from graphtide.cluster.loading.download import download_share
from graphtide.cluster.loading.messages import (
    LOAD_SUBJECT,
    SAMPLES_OF_A_GIANT,
    SILENCE_S,
    Bulletin,
    LoadFailure,
    Orders,
    Sources,
    bulletin_interval_s,
)
from graphtide.cluster.table_files import require_own_rows
from graphtide.graph.adjacency.staging import Unsound
from graphtide.graph.loading import Chunk
from graphtide.graph.partition import Partition
from graphtide.graph.snapshot.writing import Streamed
from graphtide.graph.vertex_cut import Ranks, giant_length
from graphtide.kernels.threads import Pool
from graphtide.log.connection import Log, NoAnswer, connect
from graphtide.log.registry import Registry
from graphtide.metadata.description import bind
from graphtide.metadata.loaded_files import Beginning, record_loaded
from graphtide.metadata.storage import Bucket
from graphtide.metadata.topology import TOPOLOGY_KEY, as_topology
from graphtide.node.tuning import return_freed_memory
from graphtide.protocol.access import Access
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.compatibility import require_same_tables
from graphtide.protocol.conventions import merged, of_tables, require_agreement
from graphtide.protocol.errors import ClusterError, InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.times import MOST_AHEAD_MS, too_far_ahead
from graphtide.protocol.updates import Batch, Op, encoded_size
from graphtide.snapshots.saving import Snapshots, open_storage
from graphtide.snapshots.stores.blobs import StorageError
from graphtide.system.connecting import family_of
from graphtide.system.cores import allowed_cores
from graphtide.system.files import draft_folder
from graphtide.tables import backups, undirected
from graphtide.tables.graph_files import (
    FilePiece,
    conventions_of,
    find_pieces,
    fingerprints,
    listing_of,
    read_piece,
    share_of,
)
from graphtide.tables.graph_folder import children_on_disk, other_data
from graphtide.tables.inventory import take_inventory
from graphtide.tables.listed_files import CHANGED, ListedFiles
from graphtide.tables.parquet import MAX_GROWTH_BYTES, capped_growth

_ANSWER_PATIENCE_S = 2.0
_RETRY_PAUSE_S = 0.2
_LARGEST_READ_AGAIN = 96 << 20  # bytes of a piece, since a builder's threads each hold a whole one
_MOST_NAMES = 10  # of files that are reported as not loaded
_ROUTING_FRACTION = 0.2  # of the progress bar
_BUILDING_FRACTION = 0.55  # saving gets the rest
_OWN_MODEL = f"It is a backup: give its {backups.MODEL} as --model"


class LoaderPart(NamedTuple):
    """What one loader is to do."""

    number: int  # from 0. Where a vertex has several rows, that of the highest part wins
    graph: Path | Bucket | Chunks  # all but a folder are always shared
    is_shared: bool  # whether a folder holds the whole graph, or only this loader's files
    host: str  # bound, and advertised to the other loaders
    scratch: Path | None  # for rows that must be copied; by default, the system's choice
    threads: int | None = None  # that build a partition; by default, one for each core allowed


def load_part(access: Access, part: LoaderPart, timeout_s: float) -> None:
    """Return once the whole graph is loaded. `timeout_s` is how long to wait for a coordinator.

    Raises `InvalidInput` if any loader finds the graph broken, and otherwise `ClusterError`.
    """
    try:
        listener = socket.create_server((part.host, 0), family=family_of(part.host), backlog=1024)
        with ExitStack() as files:  # which outlast the threads
            asyncio.run(_take_part(access, part, listener, files, timeout_s))
    except OSError as error:
        raise ClusterError(f"loader {part.number}: {error}") from error


async def _take_part(
    access: Access, part: LoaderPart, listener: socket.socket, files: ExitStack, timeout_s: float
) -> None:
    try:
        log = await asyncio.wait_for(connect(access.urls, access.token), timeout_s)
    except TimeoutError:
        raise ClusterError(f"no log answered at {', '.join(access.urls)}") from None
    try:
        await _Loader(log, access.token, part, listener, files).run(timeout_s)
    finally:
        await log.close()


def _capped(batches: Iterator[Batch]) -> Iterator[Batch]:
    """A loader's memory grows with the graph, so only the reading of each batch has a cap."""
    while True:
        with capped_growth(MAX_GROWTH_BYTES):
            batch = next(batches, None)
        if batch is None:
            return
        yield batch


class _Input(NamedTuple):
    """Some of a loader's rows."""

    table: RowTable
    checked: Chunk  # is called once
    again: Chunk | None  # if the rows need no copy
    name: str


def _digested(batches: Iterable[Batch], digest: xxhash.xxh3_64) -> Iterator[Batch]:
    for batch in batches:
        for column in batch:
            digest.update(np.ravel(column).data)
        yield batch


def _can_be_read_again(piece: FilePiece, schema: Schema) -> bool:
    """Text is too slow to parse twice."""
    is_edges = piece.table == "edges"
    numbers = piece.rows * (schema.attribute_width if is_edges else schema.width)
    return (
        piece.path.suffix == ".parquet"
        and encoded_size(piece.rows, numbers, has_times=schema.has_times) <= _LARGEST_READ_AGAIN
        and (
            piece.is_literal or not (is_edges and undirected.counts_loops_twice(piece.type, schema))
        )
    )


class _Reported(Streamed):
    """A new graph's snapshot, which tells how far it has got."""

    def __init__(self, graph: Partition, progress: Callable[[float], None]) -> None:
        super().__init__(graph, 0)
        self._progress = progress

    def __iter__(self) -> Iterator[memoryview]:
        size_bytes = 0
        for piece in super().__iter__():
            size_bytes += piece.nbytes
            self._progress(size_bytes / max(size_bytes, self.expected_bytes))
            yield piece


class _Loader:
    def __init__(
        self, log: Log, token: str, part: LoaderPart, listener: socket.socket, files: ExitStack
    ) -> None:
        self._log = log
        self._token = token
        self._part = part
        self._listener = listener
        self._files = files
        self._scratch = files.enter_context(tempfile.TemporaryFile(dir=part.scratch))  # noqa: SIM115
        self._bulletin = Bulletin(part=part.number, address=(part.host, listener.getsockname()[1]))
        self._sources: asyncio.Future[Sources] = asyncio.get_running_loop().create_future()
        self._writers: list[bytes] = []  # of a backup, if it is for this part to restore them
        self._beginnings: dict[Path, Beginning] = {}  # of its files of edges
        self._loaded_before: tuple[Beginning, ...] = ()
        self._listed: ListedFiles | None = None  # unless they are its own copies
        self._is_over = threading.Event()
        self._serving = ExitStack()

    async def run(self, timeout_s: float) -> None:
        if (orders := await self._report(timeout_s)) is None:
            raise ClusterError("the cluster has loaded a graph already")
        bind(self._log, orders.description.identity)
        self._bulletin.layout = orders.layout.number
        work = asyncio.create_task(self._work(orders))
        try:
            while orders := await self._report(SILENCE_S):
                if orders.sources and not self._sources.done():
                    self._sources.set_result(orders.sources)
                    self._bulletin.awaits_sources = False
                await asyncio.sleep(bulletin_interval_s(orders.loaders))
                if work.done():
                    work.result()
            if not self._bulletin.has_saved:
                raise ClusterError(
                    f"the graph was loaded with another loader as part {self._part.number}, "
                    "and without this one's files"
                )
        finally:
            work.cancel()
            self._is_over.set()
            self._serving.close()

    def _stop_if_over(self) -> None:
        """For threads to call between their steps."""
        if self._is_over.is_set():
            raise ClusterError("the load is over")

    async def _report(self, patience_s: float) -> Orders | None:
        """The coordinator's answer, or None once the graph is loaded. Raises if the load failed."""
        bulletin, deadline_s = self._bulletin, time.monotonic() + patience_s
        while time.monotonic() < deadline_s:
            sent = copy.copy(bulletin)  # a thread may add to it meanwhile
            body = msgspec.msgpack.encode(sent)
            try:
                answer = await self._log.request(LOAD_SUBJECT, body, _ANSWER_PATIENCE_S)
            except NoAnswer:
                if await self._is_loaded():
                    return None
                await asyncio.sleep(_RETRY_PAUSE_S)
                continue
            orders = msgspec.msgpack.decode(answer.body, type=Orders)
            if bulletin.layout not in (None, orders.layout.number):
                raise ClusterError("another load has begun")
            if orders.failure:
                raise orders.failure.as_error()
            if sent.sample is not None:
                bulletin.sample, bulletin.files, bulletin.file_list = None, [], None
            if sent.claims:
                bulletin.claims = {}
            return orders
        raise ClusterError(f"no coordinator answered for {patience_s:g} s: is `init` running?")

    async def _is_loaded(self) -> bool:
        try:
            async with asyncio.timeout(_ANSWER_PATIENCE_S):
                topology = as_topology(await Registry(self._log).peek(TOPOLOGY_KEY))
        except TimeoutError:  # the registry may not exist yet
            return False
        if topology.replicas and self._bulletin.layout not in (
            None,
            topology.serving[0].layout.number,
        ):
            raise ClusterError("another graph was loaded at the same time")
        return bool(topology.replicas)

    async def _work(self, orders: Orders) -> None:
        """What goes wrong is for the coordinator to hear, who tells every loader."""
        bulletin, described = self._bulletin, orders.description
        try:
            workers = orders.layout.workers
            rows = CheckedRows(self._scratch, described.schema, workers, described.partitioner)
            bulletin.sample = (await asyncio.to_thread(self._route, orders, rows)).tobytes()
            own = {*self._beginnings.values(), *self._loaded_before}
            await record_loaded(Registry(self._log), orders.layout.number, bulletin.part, own)
            bulletin.awaits_sources = True
            sources = await self._sources
            if self._listed:
                await asyncio.to_thread(self._listed.require_same)
            if self._writers:
                await restore_writers(Registry(self._log), orders.layout.number, self._writers)
            split_ranks = Ranks(np.frombuffer(sources.split_ids, np.int64).copy())
            source = shuffle.ShuffleSource(self._token, orders.layout, rows, split_ranks)
            self._serving.enter_context(source.serving(self._listener))
            await self._build(orders, sources, source)
            bulletin.has_saved = True
        except InvalidInput as error:
            bulletin.failure = LoadFailure(str(error), is_invalid_input=True)
        except (OSError, MemoryError, StorageError, Unsound) as error:
            bulletin.failure = bulletin.failure or LoadFailure(f"loader {bulletin.part}: {error}")

    def _route(self, orders: Orders, rows: CheckedRows) -> Int64s:
        """Check and keep this part's rows. Returns a sample of the ends of its edges."""
        schema, part = orders.description.schema, self._part
        if isinstance(part.graph, Chunks):
            return self._keep_chunks(part.graph, orders, rows)
        if isinstance(part.graph, Bucket):
            scratch = part.scratch or Path(tempfile.gettempdir())
            draft = draft_folder(scratch / f"download-{socket.gethostname()}")
            (folder := self._files.enter_context(draft) / "graph").mkdir(mode=0o700)
            listing, others = download_share(
                part.graph, schema, part.number, orders.loaders, folder, self._stop_if_over
            )
            self._bulletin.listing, self._bulletin.other_data = listing, others[:_MOST_NAMES]
            self._heed_backup(folder, orders)
            pieces = find_pieces(folder, schema)
            self._require_own_rows(pieces, orders)
            return self._keep_files(folder, pieces, orders, rows)
        self._listed = ListedFiles(part.graph, schema)
        pieces = self._listed.pieces
        self._bulletin.other_data = other_data(children_on_disk(part.graph))[:_MOST_NAMES]
        self._heed_backup(part.graph, orders)
        self._require_own_rows(pieces, orders)
        if part.is_shared:
            self._bulletin.listing = listing_of([(each.path.name, each.rows) for each in pieces])
            pieces = share_of(pieces, [each.rows for each in pieces], part.number, orders.loaders)
        else:
            # A vertex's row may come twice, but an edge's would be two edges.
            self._bulletin.claims = fingerprints([each for each in pieces if each.table == "edges"])
        return self._keep_files(part.graph, pieces, orders, rows)

    def _heed_backup(self, folder: Path, orders: Orders) -> None:
        """Whoever runs `init` need not see the graph, and so cannot know that it is a backup."""
        if not orders.is_model_chosen and backups.trained_model_in(folder):
            raise InvalidInput(f"the graph would be served by the untrained stand-in. {_OWN_MODEL}")
        self._bulletin.conventions = of_backup = backups.conventions_of(folder)
        require_agreement(orders.description.schema.conventions, of_backup, _OWN_MODEL)
        self._bulletin.is_backup = backups.is_backup(folder)
        self._bulletin.backup_clock = backups.clock_in(
            folder, is_mode_chosen=orders.is_clock_chosen
        )
        self._bulletin.is_backup_clock_real = backups.has_real_clock(folder)
        if self._part.number == 0 or not self._part.is_shared:
            self._writers = read_writers(folder)
            self._loaded_before = backups.loaded_before(folder)
        self._bulletin.used_tokens = backup.used_tokens(folder, self._token, self._log.urls)
        self._bulletin.first_tables = backups.first_tables(folder)

    def _require_own_rows(self, pieces: list[FilePiece], orders: Orders) -> None:
        """Another loader may have a backup's model for its files, so the coordinator judges."""
        schema, of_backup = orders.description.schema, self._bulletin.conventions
        if not orders.is_model_chosen:
            return
        if of_tables(of_backup):
            require_same_tables(schema.conventions, of_backup, _OWN_MODEL)
        try:
            require_own_rows(schema, pieces, of_backup)
        except InvalidInput as error:
            if self._bulletin.is_backup:
                raise
            self._bulletin.foreign_rows = str(error)

    def _keep_files(
        self, folder: Path, pieces: list[FilePiece], orders: Orders, rows: CheckedRows
    ) -> Int64s:
        self._bulletin.conventions = merged(self._bulletin.conventions, conventions_of(pieces))
        schema = orders.description.schema

        def checked(piece: FilePiece) -> Iterator[Batch]:
            for batch in _capped(read_piece(piece, schema)):
                if piece.table == "edges":
                    self._weigh_edges(piece, batch, schema)
                    if piece.first_row == 0 and piece.path not in self._beginnings:
                        self._beginnings[piece.path] = Beginning.of(batch, schema)
                yield batch

        def as_input(piece: FilePiece) -> _Input:
            again = (
                partial(read_piece, piece, schema) if _can_be_read_again(piece, schema) else None
            )
            return _Input(
                RowTable[piece.table.upper()], partial(checked, piece), again, str(piece.path)
            )

        sample = self._keep(map(as_input, pieces), sum(each.rows for each in pieces), orders, rows)
        if orders.is_checked:
            self._take_inventory(folder, pieces)
        return sample

    def _keep_chunks(self, chunks: Chunks, orders: Orders, rows: CheckedRows) -> Int64s:
        inputs = (
            _Input(table, chunk, chunk, "a chunk of the graph")
            for table, every in zip(RowTable, chunks.source[:2], strict=False)
            for chunk in share_of(every, [1] * len(every), self._part.number, orders.loaders)
        )
        return self._keep(inputs, chunks.rows / orders.loaders, orders, rows)

    def _keep(
        self, inputs: Iterable[_Input], count: float, orders: Orders, rows: CheckedRows
    ) -> Int64s:
        """`count` may be a guess at their rows, as it is for text files."""
        sample = [np.zeros(0, np.int64)]
        random = np.random.default_rng(self._part.number)
        is_whole = orders.layout.workers == 1  # and so gains nothing by splitting a giant
        rate = 0 if is_whole else SAMPLES_OF_A_GIANT / giant_length(orders.layout.workers)

        def sampled(some: Iterable[_Input]) -> Iterator[Batch]:
            for name, batch in ((each.name, batch) for each in some for batch in each.checked()):
                self._stop_if_over()
                self._note_times(name, batch, orders)
                if (is_edge := batch.op == Op.ADD_EDGE).any() and rate:
                    ends = np.concatenate([batch.src[is_edge], batch.dst[is_edge]])
                    sample.append(random.choice(ends, random.binomial(len(ends), rate)))
                self._bulletin.rows += len(batch.op)
                self._bulletin.edge_rows += int(np.count_nonzero(is_edge))
                self._bulletin.done += _ROUTING_FRACTION * len(batch.op) / count
                yield batch

        for (table, stays), some in groupby(
            inputs, lambda it: (it.table, is_whole and bool(it.again))
        ):
            if not stays:
                rows.write(table, sampled(some))
                continue
            for each in some:
                batches = _digested(sampled([each]), digest := xxhash.xxh3_64())
                size_bytes = sum(column.nbytes for batch in batches for column in batch)
                rows.refer_to(table, partial(self._read_again, each, digest.digest()), size_bytes)
        self._bulletin.size_bytes = rows.size_bytes
        return_freed_memory()  # a loader may have nothing to build
        return np.concatenate(sample)

    def _note_times(self, name: str, batch: Batch, orders: Orders) -> None:
        latest, described = int(batch.time.max(initial=0)), orders.description
        if described.clock == "real" and latest > described.start_clock + MOST_AHEAD_MS:
            reason = f"{name}: {too_far_ahead(batch.time).reason}"
            self._bulletin.far_time = self._bulletin.far_time or reason
        self._bulletin.latest_time = max(self._bulletin.latest_time, latest)

    def _read_again(self, rows: _Input, checked: bytes) -> Iterator[Batch]:
        """A builder uses none of them before it has all."""
        assert rows.again is not None
        try:
            yield from _digested(rows.again(), digest := xxhash.xxh3_64())
            if digest.digest() == checked:
                return
            reason = f"{rows.name} has other rows than before"
        except InvalidInput as error:
            reason = str(error)
        self._bulletin.failure = LoadFailure(f"{CHANGED}: {reason}")
        raise OSError(reason)

    def _weigh_edges(self, piece: FilePiece, batch: Batch, schema: Schema) -> None:
        """Fields are replaced and not changed, since another thread may be sending them."""
        bulletin = self._bulletin
        if piece.is_literal:
            bulletin.literal_relations = bulletin.literal_relations | {piece.type}
        else:
            bulletin.balances = undirected.total(
                bulletin.balances, undirected.balances_of(batch, schema)
            )

    def _take_inventory(self, folder: Path, pieces: list[FilePiece]) -> None:
        """Unless it sees the whole graph, it cannot know that no other has a backup's list."""
        sees_all = self._part.is_shared and not isinstance(self._part.graph, Bucket)
        paths = [piece.path for piece in pieces if piece.first_row == 0]
        self._bulletin.file_list = backups.files_listed_in(folder)
        self._bulletin.files = take_inventory(
            folder, paths, with_digests=backups.is_backup(folder) or not sees_all
        )

    async def _build(self, orders: Orders, sources: Sources, own: shuffle.ShuffleSource) -> None:
        layout, registry, described = orders.layout, Registry(self._log), orders.description
        storage = open_storage(registry, described.storage, self._token)
        snapshots = Snapshots(registry, layout, storage, described.partitioner)
        builder = PartitionBuilder(
            self._token, orders, sources, self._stop_if_over, self._part.number, own, too_old={}
        )
        partitions = range(self._part.number, layout.workers, orders.loaders)
        if not partitions:
            return
        pool = await asyncio.to_thread(self._open_pool)
        # Loaders with no partition add nothing to the progress, so these make up for them.
        weight = max(1, orders.loaders / layout.workers) / len(partitions)
        for partition in partitions:
            building = self._step(weight * _BUILDING_FRACTION)
            graph = await asyncio.to_thread(builder.build, partition, pool, building)
            self._bulletin.too_old = sum(builder.too_old.values())
            saving = self._step(weight * (1 - _ROUTING_FRACTION - _BUILDING_FRACTION))
            await snapshots.save_first(partition, partial(_Reported, graph, saving))
            saving(1.0)
            del graph  # before a worker on this machine begins to restore it
            gc.collect()
            return_freed_memory()

    def _open_pool(self) -> Pool:
        threads = self._part.threads or allowed_cores()
        pool = Pool(threads, self._files.enter_context(ThreadPoolExecutor(threads)).submit)
        self._files.callback(pool.abandon)
        return pool

    def _step(self, weight: float) -> Callable[[float], None]:
        """Takes the fraction that is done of a step which begins now."""
        before = self._bulletin.done

        def note(done: float) -> None:
            self._stop_if_over()
            self._bulletin.done = max(self._bulletin.done, before + weight * float(done))

        return note
