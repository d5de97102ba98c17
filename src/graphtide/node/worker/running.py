"""The parts that a worker has once its graph is loaded: making, starting and describing them."""

import asyncio
import math
import time
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import msgspec

from graphtide.dataflow.ports import EmptyFeed
from graphtide.dataflow.worker import Worker
from graphtide.kernels.caching import count_cached_versions
from graphtide.log.connection import Log
from graphtide.log.feed import LogFeed, log_readers
from graphtide.log.registry import Registry
from graphtide.log.rpc import answering
from graphtide.log.sequencer_client import dated_probe
from graphtide.metadata.description import Description
from graphtide.metadata.membership import Assignment
from graphtide.metadata.skipped import record_skipped
from graphtide.metadata.storage import Bucket
from graphtide.metadata.topology import Replica, Topology
from graphtide.metadata.worker_status import WorkerStatus
from graphtide.metadata.worker_totals import TRACES_SUBJECT
from graphtide.model.weights import Model
from graphtide.node.exchange.rendezvous import Rendezvous
from graphtide.node.reads.server import ReadServer
from graphtide.node.reads.source import ViewSource
from graphtide.node.worker.answers import Answerer
from graphtide.node.worker.assignments.ownership import Ownership
from graphtide.node.worker.audits import AuditWatch
from graphtide.node.worker.capacity import Capacity, keep_measuring
from graphtide.node.worker.config import WorkerConfig
from graphtide.node.worker.copy_watch import CopyWatch
from graphtide.node.worker.cpu_meter import CpuMeter
from graphtide.node.worker.driver import Driver
from graphtide.node.worker.dumps import Dumps
from graphtide.node.worker.epochs import Epochs
from graphtide.node.worker.freshness import FRESH_FOR_S
from graphtide.node.worker.growth import keep_reporting_growth
from graphtide.node.worker.handover import await_other_copies, await_stop_request, obey_stop_request
from graphtide.node.worker.outline import keep_reporting_outline
from graphtide.node.worker.priority import DataflowThread
from graphtide.node.worker.read_index import Duties, ReadIndexNode, parent_of
from graphtide.node.worker.rebuild_turns import RebuildTurns
from graphtide.node.worker.snapshots import Pace, Schedule, Snapshotter, time_of_day_s
from graphtide.node.worker.stragglers.usage import UsageMeter
from graphtide.node.worker.stragglers.watch import StragglerWatch
from graphtide.node.worker.vertex_cuts import keep_following, keep_listing, keep_unlisting
from graphtide.node.worker.view import ServedView
from graphtide.node.worker.warming import warm_up
from graphtide.snapshots.own_disk import OwnDisk
from graphtide.snapshots.saving import Snapshots
from graphtide.snapshots.stores.blobs import Storage
from graphtide.system.memory import MemoryGauge, resident_bytes


class HeldAssignment(NamedTuple):
    """What a worker has from when it holds an assignment, and so while it loads."""

    config: WorkerConfig
    log: Log
    description: Description
    storage: Storage
    disk: OwnDisk
    replica: Replica
    assignment: Assignment
    ownership: Ownership
    server: ReadServer
    tree_node: ReadIndexNode
    rendezvous: Rendezvous
    topology: Callable[[], Topology | None]  # the latest, once one has been seen

    def is_peer(self, replica: int) -> bool:
        return (topology := self.topology()) is None or replica in topology.peers_of(
            self.replica.number
        )

    def has_retired(self, replica: int) -> bool:
        return (topology := self.topology()) is not None and topology.has_retired(replica)


class RunningWorker:
    """To be used on the event loop only. `view` must show `worker` already."""

    def __init__(
        self,
        held: HeldAssignment,
        model: Model,
        worker: Worker,
        thread: DataflowThread,
        view: ServedView,
    ) -> None:
        self._held, self._thread, self._view = held, thread, view
        config, log, replica, assignment = held.config, held.log, held.replica, held.assignment
        self._registry = Registry(log)
        if replica.workers > 1 and config.cores == 1:
            thread.always_insist()
        self._dumps = Dumps(log, assignment, view.lag_s, config.cache_folder)
        feed, on_published = self._open_feed(worker), held.server.notify_published
        self.driver = Driver(worker, feed, thread, on_published, self._dumps)
        self._answer_reads(model, worker)
        self.driver.is_hurried = held.server.threads.take_hurry
        self.epochs = Epochs(held.ownership, held.rendezvous, self.driver, log)
        self._turns = RebuildTurns(log, assignment.replica, worker, self.driver.traffic)
        self._turns.is_peer = held.is_peer
        self._audits = AuditWatch(log, replica, assignment, worker.audits, [view, self._dumps])
        self._copies, self._snapshotter = self._make_snapshotter()
        self._capacity = Capacity(config.node, model, replica.workers, config.cores)
        self._cpu = CpuMeter(self.driver, thread.native_ids, held.server.threads, view)
        if replica.workers > 1:
            held.server.is_lagging = lambda: "windows" in self._cpu.budget.use.short
        self._watch = self._make_straggler_watch()

    async def run(self, tasks: asyncio.TaskGroup) -> None:
        """Never returns."""
        held, driver, view = self._held, self.driver, self._view
        if isinstance(driver.feed, LogFeed):
            tasks.create_task(driver.feed.run())
            if held.replica.workers == 1:
                tasks.create_task(self._hand_over_when_stopped(driver.feed))
                say = held.server.threads.set_warming
                tasks.create_task(warm_up(say, view.lag_s, lambda: driver.rebuild_s))
        gauge, cuts = MemoryGauge(held.config.memory_limit_bytes), driver.worker.vertex_cuts
        for duty in (
            view.keep_sampling_lag(),
            self._turns.run(),
            self._copies.run(has_bucket=isinstance(held.description.storage, Bucket)),
            keep_reporting_growth(held.log, driver.worker, self._copies),
            keep_reporting_outline(held.log, driver),
            self.epochs.run(),
            self._snapshotter.run(),
            self._audits.run(),
            self._dumps.run(),
            self._watch.run(),
            self._cpu.run(),
            keep_listing(self._registry, cuts),
            keep_measuring(self._capacity, gauge, driver, view),
        ):
            tasks.create_task(duty)
        if held.assignment.partition == 0:
            tasks.create_task(keep_following(self._registry, cuts))
            tasks.create_task(keep_unlisting(self._registry, cuts))
        own = held.config.node, held.assignment.replica
        with answering(
            held.log, TRACES_SUBJECT, lambda: msgspec.msgpack.encode((*own, driver.timer.traces()))
        ):
            await held.tree_node.run(self._read_index_duties())

    def describe(self, status: WorkerStatus) -> None:
        worker, view, lag_s = self.driver.worker, self._view, self._view.lag_s()
        status.epoch = self.epochs.joined
        status.position, status.restored = worker.position, worker.restored
        status.published = view.published
        status.serving = status.published is not None
        status.recovering = worker.recovering
        status.stale, status.withheld = lag_s > FRESH_FOR_S, view.is_withheld
        status.lag_s = lag_s if math.isfinite(lag_s) else None
        status.lags = view.sampled_lags
        status.fault = self._watch.verdict.fault
        status.counters = worker.counters
        status.traffic = self.driver.traffic
        status.timings = self.driver.timings
        status.phases = self.driver.timer.record()
        status.reads = self._held.server.counters
        status.cpu = self._cpu.budget.use
        status.thread_cpu_s = self._thread.cpu_s
        status.cpu_s, status.resident_bytes = time.process_time(), resident_bytes()
        if isinstance(self.driver.feed, LogFeed):
            status.log_buffer_bytes = self.driver.feed.held_bytes
        status.memory_limit_bytes = self._capacity.limit_bytes
        status.kernel_versions = count_cached_versions()
        status.fullness = self._capacity.fullness
        status.cache_fraction = self._capacity.cache_fraction
        status.room = room.additions if (room := self._capacity.room) else None
        status.largest_hubs, status.edge_ends = self.driver.largest_hubs, self.driver.edge_ends
        status.hub_texts = self.driver.hub_texts
        status.feed_age_s = self.driver.chores.pages.through_age_s()
        status.snapshots_saved = self._snapshotter.saved
        status.save_failure, status.delete_failure = self._copies.failures()
        status.audits = list(worker.audits)
        status.audit_findings = self._audits.findings
        status.disagreements = self._audits.disagreements

    async def _hand_over_when_stopped(self, feed: LogFeed) -> None:
        await await_stop_request()
        held, topology = self._held, self._held.topology() or Topology()
        own, readable = held.replica.number, {each.number for each in topology.readable}
        serving = {each.number for each in topology.set_of(own)} & readable
        if serving and self._view.published is not None:
            members, token = held.ownership.members.items(), held.config.token
            others = {at: each.read_address for (at, _), each in members if at in serving - {own}}
            await await_other_copies(feed.halt(), others, token, held.description.partitioner)
        obey_stop_request()

    def _answer_reads(self, model: Model, worker: Worker) -> None:
        server = self._held.server
        ViewSource(worker.reader, self._view.fresh_until_s, server.threads)
        token, pages = self._held.config.token, self.driver.chores.pages
        answerer = Answerer(worker, model, self._view, token, server.desk, pages)
        server.on_question, server.on_publication = answerer.handle, answerer.review

    def _open_feed(self, worker: Worker) -> LogFeed | EmptyFeed:
        held = self._held
        partition, layout = held.assignment.partition, held.replica.layout
        if partition >= (readers := log_readers(layout.workers)):
            return EmptyFeed()
        schema = layout.schema_of(held.description.schema)
        report = partial(record_skipped, self._registry)
        feed = LogFeed(held.log, schema, partition, readers, held.config.cores, report)
        feed.replica, feed.count_replaying = held.replica.number, lambda: worker.replaying_readers
        return feed

    def _make_snapshotter(self) -> tuple[CopyWatch, Snapshotter]:
        held, registry = self._held, self._registry
        replica, partitioner = held.replica, held.description.partitioner
        snapshots = Snapshots(registry, replica.layout, held.storage, partitioner, held.disk)
        schedule = Schedule(
            Pace.of(held.config, replica.workers), held.assignment, replica.workers, time_of_day_s()
        )
        copies = CopyWatch(held.log, snapshots, held.assignment.partition)
        return copies, Snapshotter(
            self.driver, registry, snapshots, schedule, copies, self._view.lag_s, self._audits
        )

    def _make_straggler_watch(self) -> StragglerWatch:
        held, feed = self._held, self.driver.feed
        meter = UsageMeter(
            self.driver,
            self._thread.native_ids,
            held.config.cores,
            lambda: self._view.lags(feed.fetched),
        )
        return StragglerWatch(
            held.log,
            held.ownership,
            self.epochs,
            held.rendezvous,
            meter,
            held.replica.workers,
            held.config.token,
            held.has_retired,
        )

    def _read_index_duties(self) -> Duties:
        held, view, capacity = self._held, self._view, self._capacity
        replica, partition = held.assignment.key
        parent = parent_of(partition, held.replica.workers)
        return Duties(
            probe=partial(dated_probe, held.log),
            parent=partial(held.ownership.read_index_address, parent),
            progress=lambda: self.epochs.progress(replica, view.lag_s(), capacity.room),
            record=view.record_read_index,
            expire=view.expire_read_indexes,
        )
