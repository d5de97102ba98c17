"""The worker process: `python -m graphtide.node.worker CONFIG.json`.

The main thread runs an event loop with the log, membership and probes. Other threads answer
reads and, at a lower priority, run the dataflow. This module only puts the parts together.

A worker keeps only a cache on disk and has nothing to flush, so exiting is always safe. That is
also how it gives up an assignment or an outdated graph: its supervisor starts it again.
"""

import asyncio
import logging
import math
import os
import secrets
import time
from functools import partial
from typing import NamedTuple

import uvloop

from graphtide.dataflow.ports import EmptyFeed
from graphtide.dataflow.worker import Budget, Tuning, Worker
from graphtide.kernels.caching import count_cached_versions
from graphtide.log.connection import Log, connect
from graphtide.log.feed import LogFeed, log_readers
from graphtide.log.registry import Registry
from graphtide.log.rollback import RolledBack, raise_alarm
from graphtide.log.rpc import answering
from graphtide.log.sequencer_client import dated_probe
from graphtide.metadata.description import Description, join_cluster, read_description
from graphtide.metadata.membership import Assignment, Member, Membership
from graphtide.metadata.skipped import record_skipped
from graphtide.metadata.storage import Bucket
from graphtide.metadata.topology import (
    Layout,
    Replica,
    Topology,
    current_topology,
    read_model,
    watch_topology,
)
from graphtide.metadata.worker_status import STATUS_SUBJECT, WorkerStatus, encode_status
from graphtide.model.files import as_accepted, load_model
from graphtide.model.weights import Model
from graphtide.node import tuning
from graphtide.node.exchange.rendezvous import Rendezvous
from graphtide.node.listener import CONNECTIONS
from graphtide.node.logs import exit_at_once, log_as_json
from graphtide.node.reads.server import ReadServer
from graphtide.node.reads.source import ViewSource
from graphtide.node.startup import crash, crash_on_failed_callbacks, read_config
from graphtide.node.worker.answers import Answerer
from graphtide.node.worker.assignments.ownership import Ownership, StartOver
from graphtide.node.worker.assignments.search import answering_heartbeats, find_assignment
from graphtide.node.worker.audits import AuditWatch
from graphtide.node.worker.capacity import Capacity, keep_measuring
from graphtide.node.worker.config import WorkerConfig
from graphtide.node.worker.copy_watch import CopyWatch, empty_cache_of_spare, own_disk
from graphtide.node.worker.cpu_meter import CpuMeter
from graphtide.node.worker.driver import Driver
from graphtide.node.worker.dumps import Dumps
from graphtide.node.worker.epochs import Epochs
from graphtide.node.worker.freshness import FRESH_FOR_S
from graphtide.node.worker.growth import keep_reporting_growth
from graphtide.node.worker.outline import keep_reporting_outline
from graphtide.node.worker.priority import DataflowThread
from graphtide.node.worker.read_index import Duties, ReadIndexNode, parent_of
from graphtide.node.worker.rebuild_turns import RebuildTurns
from graphtide.node.worker.restore import Loading, fetch_start
from graphtide.node.worker.snapshots import Pace, Schedule, Snapshotter, time_of_day_s
from graphtide.node.worker.stragglers.diagnosis import FaultTracker
from graphtide.node.worker.stragglers.loading import watch_loading
from graphtide.node.worker.stragglers.messages import ReplacementRequests, answering_as_spare
from graphtide.node.worker.stragglers.usage import UsageMeter
from graphtide.node.worker.stragglers.watch import StragglerWatch
from graphtide.node.worker.vertex_cuts import keep_following, keep_listing, keep_unlisting
from graphtide.node.worker.view import ServedView
from graphtide.node.worker.warm_pages import WarmPages
from graphtide.node.worker.warmup import KernelLoader
from graphtide.protocol.errors import AnotherCluster
from graphtide.snapshots.holds import Hold, holding_log, replica_reader
from graphtide.snapshots.saving import Snapshots, open_storage
from graphtide.snapshots.stores.blobs import Storage, StorageError
from graphtide.system.linux import boot_id
from graphtide.system.memory import MemoryGauge, resident_bytes

logger = logging.getLogger(__name__)


class WorkerProcess:
    """A spare until it has an assignment, and then that assignment's worker for as long as it
    lives.
    """

    def __init__(self, config: WorkerConfig, log: Log) -> None:
        self._config = config
        self._log = log
        self._registry = Registry(log)
        self._description: Description  # these two are known once it has an assignment
        self._storage: Storage
        self._incarnation = secrets.token_hex(8)
        self._thread = DataflowThread(config.cores)
        self._kernels = KernelLoader(config.cores)
        self._view = ServedView()
        self._rendezvous = Rendezvous(config.host, config.exchange_port, config.token)
        self._requests = ReplacementRequests()
        self._assignment: Assignment | None = None
        self._disk = own_disk(config)
        self._loading = Loading()
        self._warm_pages = WarmPages()
        self._loading_verdict: FaultTracker | None = None
        self._running: _Running | None = None
        self._topology: Topology | None = None
        self._is_compared = True

    async def run(self) -> None:
        """Never returns. Raises `StartOver`, in a group, when a new process is needed."""
        with (
            answering(self._log, STATUS_SUBJECT, self._encoded_status),
            answering_heartbeats(self._log, self._config.node),
        ):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._load_common_kernels())
                tasks.create_task(self._rendezvous.listen())
                emptying = tasks.create_task(empty_cache_of_spare(self._disk))
                gauge = MemoryGauge(self._config.memory_limit_bytes)
                warming = tasks.create_task(self._warm_pages.gather(self._registry, gauge))
                with answering_as_spare(self._log, (self._config.host, self._rendezvous.port)):
                    assignment, seen = await find_assignment(
                        self._registry, self._config, self._requests
                    )
                emptying.cancel()
                warming.cancel()
                await self._serve(assignment, seen, tasks)

    async def _serve(
        self, assignment: Assignment, seen: Membership, tasks: asyncio.TaskGroup
    ) -> None:
        replica = (await current_topology(self._registry)).replica(assignment.replica)
        if replica is None:
            raise StartOver(f"replica {assignment.replica} has been retired")
        self._description = await read_description(self._registry)
        self._storage = open_storage(self._registry, self._description.storage, self._config.token)
        config, workers, partitioner = self._config, replica.workers, self._description.partitioner
        server = ReadServer(
            lambda: self._view.published,
            config.token,
            assignment.key,
            workers,
            partitioner,
            replica.output_width,
            config.cores,
        )
        read_address = config.host, await server.start(config.host, config.read_port)
        rendezvous, tree_node = self._rendezvous, ReadIndexNode(config.token)
        read_index_port = await tree_node.listen(config.host, config.exchange_port)
        addresses = (config.host, rendezvous.port), read_address
        last = seen.members.get(assignment.key)
        replaced = (cause, last.node) if last and (cause := self._requests.last_cause(last)) else ()
        restarts = seen.restart_epochs(assignment.key)
        member = partial(Member, kernel=boot_id(), restart_epochs=restarts)(
            config.node, self._incarnation, *addresses, read_index_port, config.cores, *replaced
        )
        ownership = Ownership(self._registry, assignment, member, workers)
        await ownership.begin(seen)
        logger.info("holding %s", assignment)
        self._assignment = assignment
        tasks.create_task(ownership.follow())
        tasks.create_task(self._follow_topology(replica))
        tasks.create_task(self._hold_log(assignment, workers))

        snapshots = Snapshots(
            self._registry, replica.layout, self._storage, partitioner, self._disk
        )
        stored, schema = await read_model(self._registry, replica.model), self._description.schema
        model_file = as_accepted(stored, has_times=schema.has_times)
        model = load_model(model_file, schema.feature_limit)
        verdict = self._loading_verdict = FaultTracker(workers, time.monotonic())
        watched = self._log, ownership, self._loading, self._thread, verdict, config.token
        others = self._kernels.child_cpu_s, server.threads.native_ids
        watching = tasks.create_task(watch_loading(*watched, *others))
        worker = await self._load(model, model_file, replica, assignment.partition)
        watching.cancel()
        self._warm_pages.release()
        self._view.show(worker)
        worker.is_compared = self._is_compared
        ViewSource(worker.reader, self._view.fresh_until_s, server.threads)
        answerer = Answerer(worker, model, self._view, config.token, server.desk)
        server.on_question, server.on_publication = answerer.handle, answerer.review
        tasks.create_task(self._view.keep_sampling_lag())
        feed = self._open_feed(assignment.partition, replica.layout, tasks)
        if isinstance(feed, LogFeed):
            feed.count_replaying = lambda: worker.replaying_readers
        dumps = Dumps(self._log, assignment, self._view.lag_s, config.cache_folder)
        driver = Driver(worker, feed, self._thread, server.notify_published, dumps)
        turns = RebuildTurns(self._log, assignment.replica, worker, driver.traffic)
        tasks.create_task(turns.run())
        driver.is_hurried = server.threads.take_hurry
        epochs = Epochs(ownership, rendezvous, driver, self._log)
        schedule = Schedule(Pace.of(config), assignment, workers, time_of_day_s())
        copies = CopyWatch(self._log, snapshots, assignment.partition)
        tasks.create_task(copies.run(has_bucket=isinstance(self._description.storage, Bucket)))
        tasks.create_task(keep_reporting_growth(self._log, worker, copies))
        tasks.create_task(keep_reporting_outline(self._log, driver))
        audits = AuditWatch(self._log, replica, assignment, worker.audits, [self._view, dumps])
        snapshotter = Snapshotter(
            driver, self._registry, snapshots, schedule, copies, self._view.lag_s, audits
        )
        capacity = Capacity(config.node, model, workers, config.cores)
        meter = UsageMeter(
            driver, self._thread.native_ids, config.cores, lambda: self._view.lags(feed.fetched)
        )
        watch = StragglerWatch(
            self._log,
            ownership,
            epochs,
            rendezvous,
            meter,
            workers,
            config.token,
            self._has_retired,
        )
        cpu = CpuMeter(driver, self._thread.native_ids, server.threads, self._view)
        self._running = _Running(
            server, driver, epochs, snapshotter, copies, audits, capacity, watch, cpu
        )
        for part in (epochs, snapshotter, audits, dumps, watch, cpu):
            tasks.create_task(part.run())
        for duty in (
            keep_listing,
            *([keep_following, keep_unlisting] if assignment.partition == 0 else []),
        ):
            tasks.create_task(duty(self._registry, worker.vertex_cuts))
        gauge = MemoryGauge(config.memory_limit_bytes)
        tasks.create_task(keep_measuring(capacity, gauge, driver, self._view))
        duties = Duties(
            probe=partial(dated_probe, self._log),
            parent=partial(ownership.read_index_address, parent_of(assignment.partition, workers)),
            progress=lambda: epochs.progress(assignment.replica, self._view.lag_s(), capacity.room),
            record=self._view.record_read_index,
            expire=self._view.expire_read_indexes,
        )
        await tree_node.run(duties)

    def _open_feed(
        self, partition: int, layout: Layout, tasks: asyncio.TaskGroup
    ) -> LogFeed | EmptyFeed:
        if partition >= (readers := log_readers(layout.workers)):
            return EmptyFeed()
        schema, cores = self._description.schema, self._config.cores
        report = partial(record_skipped, self._registry)
        feed = LogFeed(self._log, schema, partition, readers, cores, report)
        feed.tables = layout.tables
        tasks.create_task(feed.run())
        return feed

    async def _follow_topology(self, replica: Replica) -> None:
        async for topology in watch_topology(self._registry):
            if topology.has_retired(replica.number):
                raise StartOver(f"replica {replica.number} has been retired")
            self._topology, self._is_compared = topology, len(topology.replicas) > 1
            if self._view.worker:
                self._view.worker.is_compared = self._is_compared

    def _has_retired(self, replica: int) -> bool:
        return self._topology is not None and self._topology.has_retired(replica)

    async def _hold_log(self, assignment: Assignment, workers: int) -> None:
        """A replica goes on from its lowest position, so its workers hold the log together."""
        shared = partial(
            Hold,
            reader=replica_reader(assignment.replica),
            part=assignment.partition,
            parts=workers,
            node=self._config.node,
        )

        def hold() -> Hold:
            if running := self._running:
                worker = running.driver.worker
                return shared(
                    worker.position, worker.recovering and running.epochs.joined is not None
                )
            if self._loading.keeps_failing:  # perhaps for ever, so it speaks only for itself
                return Hold(self._loading.position, reader=self._config.node)
            return shared(self._loading.position)

        with holding_log(self._log, hold):
            await asyncio.Future()

    async def _load(self, model: Model, file: bytes, replica: Replica, partition: int) -> Worker:
        # This goes on while the snapshot comes.
        compiling = self._thread.insist_on(partial(self._kernels.load_all, model, file))
        partitioner = self._description.partitioner
        start = await fetch_start(
            self._registry,
            self._storage,
            replica.layout,
            partition,
            partitioner,
            self._loading,
            self._disk,
        )
        await asyncio.wrap_future(compiling)
        graph = replica.layout.schema_of(self._description.schema)
        model = model._replace(schema=model.schema.with_removals_of(graph))
        unmeasured = Tuning(budget=Budget(size_bytes=0))  # a batch at a time, until it is measured
        build = partial(Worker, tuning=unmeasured, partitioner=partitioner, pool=self._thread.pool)
        building = self._thread.submit(partial(build, model, partition, replica.workers, start))
        try:
            worker = await asyncio.wrap_future(building)
        except StorageError as error:
            raise StartOver(f"the rest of its snapshot cannot be read: {error}") from error
        tuning.exempt_from_collection()
        return worker

    async def _load_common_kernels(self) -> None:
        await asyncio.wrap_future(self._thread.insist_on(self._kernels.load_all))

    def _encoded_status(self) -> bytes:
        status = WorkerStatus(
            node=self._config.node,
            pid=os.getpid(),
            incarnation=self._incarnation,
            host=self._config.host,
            cores=self._config.cores,
            assignment=self._assignment,
            connections=CONNECTIONS,
            unanswered_requests=self._log.unanswered,
        )
        if self._running is not None:
            self._running.describe(status, self._view)
            status.thread_cpu_s = self._thread.cpu_s
        elif self._loading_verdict:
            status.fault = self._loading_verdict.fault
        status.restored = self._loading.done(status.restored)
        return encode_status(status)


class _Running(NamedTuple):
    """The parts that exist once the partition is loaded."""

    server: ReadServer
    driver: Driver
    epochs: Epochs
    snapshotter: Snapshotter
    copies: CopyWatch
    audits: AuditWatch
    capacity: Capacity
    watch: StragglerWatch
    cpu: CpuMeter

    def describe(self, status: WorkerStatus, view: ServedView) -> None:
        worker, lag_s = self.driver.worker, view.lag_s()
        status.epoch = self.epochs.joined
        status.position, status.restored = worker.position, worker.restored
        status.published = view.published
        status.serving = status.published is not None
        status.recovering = worker.recovering
        status.stale, status.withheld = lag_s > FRESH_FOR_S, view.is_withheld
        status.lag_s = lag_s if math.isfinite(lag_s) else None
        status.lags = view.sampled_lags
        status.fault = self.watch.verdict.fault
        status.counters = worker.counters
        status.traffic = self.driver.traffic
        status.timings = self.driver.timings
        status.phases = self.driver.timer.record()
        status.reads = self.server.counters
        status.cpu = self.cpu.budget.use
        status.cpu_s, status.resident_bytes = time.process_time(), resident_bytes()
        if isinstance(self.driver.feed, LogFeed):
            status.log_buffer_bytes = self.driver.feed.held_bytes
        status.memory_limit_bytes = self.capacity.limit_bytes
        status.kernel_versions = count_cached_versions()
        status.fullness = self.capacity.fullness
        status.room = room.additions if (room := self.capacity.room) else None
        status.largest_hubs, status.edge_ends = self.driver.largest_hubs, self.driver.edge_ends
        status.snapshots_saved = self.snapshotter.saved
        status.save_failure, status.delete_failure = self.copies.failures()
        status.audits = list(worker.audits)
        status.audit_findings = self.audits.findings
        status.disagreements = self.audits.disagreements


async def _work(config: WorkerConfig, log: Log) -> None:
    try:
        await join_cluster(Registry(log))
        await WorkerProcess(config, log).run()
    except* RolledBack as proofs:  # its rows are marked from now on, for lack of read indexes
        await raise_alarm(log, config.node, proofs)


async def _run(config: WorkerConfig) -> None:
    crash_on_failed_callbacks()
    try:
        await _work(config, await connect(config.log_urls, config.token))
    except* (StartOver, AnotherCluster) as reasons:
        logger.warning("starting over: %s", reasons.exceptions[0])
        exit_at_once(os.EX_TEMPFAIL)
    except* Exception as errors:  # noqa: BLE001
        crash("the worker has failed", errors)


def main() -> None:
    config = read_config(WorkerConfig)
    tuning.keep_freed_memory()
    log_as_json(config.node, "worker")
    tuning.share_interpreter_promptly()
    tuning.wake_promptly()
    tuning.do_without_scipy()
    uvloop.run(_run(config))
