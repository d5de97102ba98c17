"""The worker process: `python -m graphtide.node.worker CONFIG.json`.

The main thread runs an event loop with the log, membership, probes and reads. One more thread, of
lower priority, runs the dataflow. This module only puts the parts together.

A worker keeps nothing on disk and has nothing to flush, so exiting is always safe. That is also
how it gives up a seat or an outdated graph: its supervisor starts it again.
"""

import asyncio
import logging
import math
import os
import secrets
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec
import uvloop

from graphtide.dataflow.patchwork import Patchwork
from graphtide.dataflow.ports import EmptyFeed
from graphtide.dataflow.worker import Worker
from graphtide.log.asking import probe
from graphtide.log.connection import Log, connect
from graphtide.log.feed import LogFeed, feeders
from graphtide.log.lineup import Replica, current_lineup, read_model, watch_lineup
from graphtide.log.questions import answering
from graphtide.log.registry import (
    Description,
    Member,
    Membership,
    Registry,
    read_description,
)
from graphtide.log.snapshots.saving import Snapshots, open_storage
from graphtide.model.compiling import count_cached_versions
from graphtide.model.files import load_model
from graphtide.model.threads import Pool
from graphtide.model.weights import Model
from graphtide.node import tuning
from graphtide.node.exchange.rendezvous import Rendezvous
from graphtide.node.listener import CONNECTIONS
from graphtide.node.logs import log_as_json
from graphtide.node.memory import MemoryGauge, resident_bytes
from graphtide.node.reads.fast_path import FastPath
from graphtide.node.reads.serving import ReadServer
from graphtide.node.startup import crash, crash_on_failed_callbacks, read_config
from graphtide.node.worker import threads
from graphtide.node.worker.auditing import AuditWatch
from graphtide.node.worker.capacity import Capacity, keep_measuring
from graphtide.node.worker.config import Seat, WorkerConfig
from graphtide.node.worker.driver import Driver
from graphtide.node.worker.dumps import Dumps
from graphtide.node.worker.freshness import FRESH_FOR_S
from graphtide.node.worker.generations import Generations
from graphtide.node.worker.membership import StartOver, Tenure
from graphtide.node.worker.priority import DataflowThread
from graphtide.node.worker.proving import Duties, Prover, parent_of
from graphtide.node.worker.restoring import fetch_start
from graphtide.node.worker.snapshotting import Pace, Schedule, Snapshotter, time_of_day_s
from graphtide.node.worker.spreading import keep_following, keep_listing, keep_unlisting
from graphtide.node.worker.status import STATUS_SUBJECT, WorkerStatus
from graphtide.node.worker.stragglers.messages import ReplacementRequests, answering_as_spare
from graphtide.node.worker.stragglers.usage import UsageMeter
from graphtide.node.worker.stragglers.watch import StragglerWatch
from graphtide.node.worker.vacancies import answering_roll_calls, find_seat
from graphtide.node.worker.view import ServedView
from graphtide.node.worker.warmup import compile_all

T = TypeVar("T")

logger = logging.getLogger(__name__)


class WorkerProcess:
    """A spare until it has a seat, and then that seat's worker for as long as it lives."""

    def __init__(self, config: WorkerConfig, log: Log, description: Description) -> None:
        self._config = config
        self._log = log
        self._description = description
        self._registry = Registry(log)
        self._storage = open_storage(self._registry, description.storage, config.token)
        self._incarnation = secrets.token_hex(8)
        self._thread = DataflowThread(config.cores)
        self._view = ServedView()
        self._rendezvous = Rendezvous(config.host, config.exchange_port, config.token)
        self._requests = ReplacementRequests()
        self._seat: Seat | None = None
        self._is_repartitioned = False
        self._running: _Running | None = None

    async def run(self) -> None:
        """Never returns. Raises `StartOver`, in a group, when a new process is needed."""
        with (
            answering(self._log, STATUS_SUBJECT, self._encoded_status),
            answering_roll_calls(self._log, self._config.node),
        ):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._on_thread(compile_all))
                tasks.create_task(self._rendezvous.listen())
                with answering_as_spare(self._log, (self._config.host, self._rendezvous.port)):
                    seat, seen = await find_seat(self._registry, self._config, self._requests)
                await self._serve(seat, seen, tasks)

    async def _serve(self, seat: Seat, seen: Membership, tasks: asyncio.TaskGroup) -> None:
        replica = (await current_lineup(self._registry)).replica(seat.replica)
        if replica is None:
            raise StartOver(f"replica {seat.replica} has been retired")
        config, workers, partitioner = self._config, replica.workers, self._description.partitioner
        server = ReadServer(self._view, config.token, seat.key, workers, partitioner, config.cores)
        read_address = config.host, await server.start(config.host, config.read_port)
        rendezvous, prover = self._rendezvous, Prover(config.token)
        proof_port = await prover.listen(config.host, config.exchange_port)
        addresses = (config.host, rendezvous.port), read_address
        cause = self._requests.last_cause(seen.members.get(seat.key))
        member = Member(config.node, self._incarnation, *addresses, proof_port, config.cores, cause)
        tenure = Tenure(self._registry, seat, member, workers)
        await tenure.begin(seen)
        logger.info("holding %s", seat)
        self._seat = seat
        tasks.create_task(tenure.follow())
        tasks.create_task(self._leave_when_retired(replica))

        snapshots = Snapshots(
            self._registry, replica.layout, self._storage, partitioner, config.node
        )
        model_file = await read_model(self._registry, replica.model)
        model = load_model(model_file, self._description.schema.feature_limit)
        worker = self._view.worker = await self._load(model, replica, seat.partition)
        server.lend_to(FastPath(worker, self._view.fresh_until_s))
        feed = self._open_feed(seat.partition, workers, tasks)
        dumps = Dumps(self._log, seat, self._view.lag_s)
        driver = Driver(worker, feed, self._thread, server.notify_published, dumps)
        generations = Generations(tenure, rendezvous, driver, self._log)
        schedule = Schedule(Pace.of(config), seat, workers, time_of_day_s())
        snapshotter = Snapshotter(driver, self._registry, snapshots, schedule, self._view.lag_s)
        audits = AuditWatch(self._log, replica, seat, worker.audits)
        capacity = Capacity(config.node, model, workers)
        meter = UsageMeter(driver, self._thread.native_ids, config.cores, self._view.lag_s)
        watch = StragglerWatch(self._log, tenure, generations, rendezvous, meter, workers)
        self._running = _Running(server, driver, generations, snapshotter, audits, capacity, watch)
        for part in (generations, snapshotter, audits, dumps, watch):
            tasks.create_task(part.run())
        for duty in (
            keep_listing,
            *([keep_following, keep_unlisting] if seat.partition == 0 else []),
        ):
            tasks.create_task(duty(self._registry, worker.spreading))
        gauge = MemoryGauge(config.memory_limit_bytes)
        tasks.create_task(keep_measuring(capacity, gauge, driver, self._view, self._is_resized))
        duties = Duties(
            probe=partial(probe, self._log),
            parent=partial(tenure.proof_address, parent_of(seat.partition, workers)),
            progress=lambda: generations.progress(seat.replica, self._view.lag_s(), capacity.room),
            record=self._view.record_proof,
        )
        await prover.run(duties)

    def _open_feed(
        self, partition: int, workers: int, tasks: asyncio.TaskGroup
    ) -> LogFeed | EmptyFeed:
        if partition >= feeders(workers):
            return EmptyFeed()
        schema, cores = self._description.schema, self._config.cores
        feed = LogFeed(self._log, schema, partition, feeders(workers), cores)
        tasks.create_task(feed.run())
        return feed

    async def _leave_when_retired(self, replica: Replica) -> None:
        async for lineup in watch_lineup(self._registry):
            if lineup.has_retired(replica.number):
                raise StartOver(f"replica {replica.number} has been retired")

    async def _load(self, model: Model, replica: Replica, partition: int) -> Worker:
        compiling = self._thread.submit(partial(compile_all, model))  # while the snapshot comes
        partitioner = self._description.partitioner
        start = await fetch_start(
            self._registry, self._storage, replica.layout, partition, partitioner
        )
        self._is_repartitioned = isinstance(start, Patchwork)
        await asyncio.wrap_future(compiling)
        cores = self._config.cores
        read_pool = Pool(cores, threads.Started(cores - 1, "reads", tuning.wake_promptly).submit)
        below_the_dataflow = partial(tuning.lower_thread_priority, 2 * tuning.BACKGROUND_NICENESS)
        dump_pool = Pool(cores + 1, ThreadPoolExecutor(cores, "dump", below_the_dataflow).submit)
        build = partial(
            Worker,
            partitioner=partitioner,
            pool=self._thread.pool,
            read_pool=read_pool,
            dump_pool=dump_pool,
        )
        worker = await self._on_thread(partial(build, model, partition, replica.workers, start))
        tuning.exempt_from_collection()
        return worker

    def _is_resized(self) -> bool:
        """Whether its graph was cut from another size's, and has a snapshot of its own now."""
        return bool(self._is_repartitioned and self._running and self._running.snapshotter.saved)

    async def _on_thread(self, work: Callable[[], T]) -> T:
        return await asyncio.wrap_future(self._thread.submit(work))

    def _encoded_status(self) -> bytes:
        status = WorkerStatus(
            node=self._config.node,
            pid=os.getpid(),
            incarnation=self._incarnation,
            host=self._config.host,
            cores=self._config.cores,
            seat=self._seat,
            connections=CONNECTIONS,
            unanswered_requests=self._log.unanswered,
        )
        if self._running is not None:
            self._running.describe(status, self._view)
            status.thread_cpu_s = self._thread.cpu_s
        return msgspec.msgpack.encode(status)


class _Running(NamedTuple):
    """The parts that exist once the partition is loaded."""

    server: ReadServer
    driver: Driver
    generations: Generations
    snapshotter: Snapshotter
    audits: AuditWatch
    capacity: Capacity
    watch: StragglerWatch

    def describe(self, status: WorkerStatus, view: ServedView) -> None:
        worker, lag_s = self.driver.worker, view.lag_s()
        status.generation = self.generations.joined
        status.position = worker.position
        status.published = view.published
        status.serving = status.published is not None
        status.recovering = worker.recovering
        status.stale = lag_s > FRESH_FOR_S
        status.lag_s = lag_s if math.isfinite(lag_s) else None
        status.fault = self.watch.verdict.fault
        status.counters = worker.counters
        status.traffic = self.driver.traffic
        status.timings = self.driver.timings
        status.phases = self.driver.timer.record()
        status.reads = self.server.counters
        status.cpu_s, status.resident_bytes = time.process_time(), resident_bytes()
        if isinstance(self.driver.feed, LogFeed):
            status.log_buffer_bytes = self.driver.feed.held_bytes
        status.memory_limit_bytes = self.capacity.limit_bytes
        status.kernel_versions = count_cached_versions()
        status.fullness = self.capacity.fullness
        status.largest_hubs = self.driver.largest_hubs
        status.snapshots_saved = self.snapshotter.saved
        status.audits = list(worker.audits)
        status.audit_findings = self.audits.findings
        status.disagreements = self.audits.disagreements


async def _run(config: WorkerConfig) -> None:
    crash_on_failed_callbacks()
    try:
        log = await connect(config.log_urls, config.token)
        await WorkerProcess(config, log, await read_description(Registry(log))).run()
    except* StartOver as reasons:
        logger.warning("starting over: %s", reasons.exceptions[0])
        os._exit(os.EX_TEMPFAIL)  # without waiting for the dataflow thread
    except* Exception as errors:  # noqa: BLE001
        crash("the worker has failed", errors)


def main() -> None:
    config = read_config(WorkerConfig)
    log_as_json(config.node, "worker")
    tuning.keep_freed_memory()
    tuning.share_interpreter_promptly()
    tuning.wake_promptly()
    tuning.do_without_scipy()
    uvloop.run(_run(config))
