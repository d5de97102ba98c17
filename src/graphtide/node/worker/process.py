"""The worker process: `python -m graphtide.node.worker CONFIG.json`.

The main thread runs an event loop with the log, membership and probes. Other threads answer
reads and run the dataflow. This module takes a process from being a spare to having its graph,
and `running` puts together the parts that it has from then on.

A worker keeps only a cache on disk and has nothing to flush, so exiting is always safe. That is
also how it gives up an assignment or an outdated graph: its supervisor starts it again.
A whole copy that is asked to stop first hands its reads over: see `handover`.
"""

import asyncio
import logging
import os
import secrets
import time
from functools import partial

import uvloop

from graphtide.dataflow.budget import Budget
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.log.connection import Log, connect
from graphtide.log.registry import MOST_WATCHERS, Registry
from graphtide.log.rollback import RolledBack, raise_alarm
from graphtide.log.rpc import answering
from graphtide.metadata.description import join_cluster, read_description
from graphtide.metadata.membership import Assignment, Member, Membership
from graphtide.metadata.topology import (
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
from graphtide.node.startup import crash, crash_on_failed_callbacks, read_config
from graphtide.node.worker.assignments.machine_speed import slowness
from graphtide.node.worker.assignments.ownership import Ownership, StartOver
from graphtide.node.worker.assignments.search import answering_heartbeats, find_assignment
from graphtide.node.worker.config import WorkerConfig
from graphtide.node.worker.copy_watch import empty_cache_of_spare, own_disk
from graphtide.node.worker.priority import DataflowThread
from graphtide.node.worker.read_index import ReadIndexNode
from graphtide.node.worker.restore import Loading, fetch_start
from graphtide.node.worker.running import HeldAssignment, RunningWorker
from graphtide.node.worker.stragglers.diagnosis import FaultTracker
from graphtide.node.worker.stragglers.loading import watch_loading
from graphtide.node.worker.stragglers.messages import ReplacementRequests, answering_as_spare
from graphtide.node.worker.view import ServedView
from graphtide.node.worker.warm_pages import WarmPages
from graphtide.node.worker.warmup import KernelLoader
from graphtide.protocol.errors import AnotherCluster
from graphtide.snapshots.holds import Hold, holding_log, replica_reader
from graphtide.snapshots.saving import open_storage
from graphtide.snapshots.stores.blobs import StorageError
from graphtide.system.linux import boot_id
from graphtide.system.memory import MemoryGauge

logger = logging.getLogger(__name__)


class WorkerProcess:
    """A spare until it has an assignment, and then that assignment's worker for as long as it
    lives.
    """

    def __init__(self, config: WorkerConfig, log: Log) -> None:
        self._config = config
        self._log = log
        self._registry = Registry(log)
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
        self._running: RunningWorker | None = None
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
                tasks.create_task(asyncio.to_thread(slowness, self._config.host))  # ahead of need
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
        """Take an assignment through its three stages: held, loaded and running."""
        held = await self._hold(assignment, seen, tasks)
        model, worker = await self._load_under_watch(held, tasks)
        self._running = RunningWorker(held, model, worker, self._thread, self._view)
        tasks.create_task(self._note_when_restored(worker))
        await self._running.run(tasks)

    async def _note_when_restored(self, worker: Worker) -> None:
        while worker.computed is None:  # noqa: ASYNC110 - nothing announces it
            await asyncio.sleep(0.5)
        await asyncio.to_thread(self._disk.end_restoring)

    async def _hold(
        self, assignment: Assignment, seen: Membership, tasks: asyncio.TaskGroup
    ) -> HeldAssignment:
        """Listen on an assignment's ports, and become its member in place of the last."""
        config, registry = self._config, self._registry
        replica = (await current_topology(registry)).replica(assignment.replica)
        if replica is None:
            raise StartOver(f"replica {assignment.replica} has been retired")
        description = await read_description(registry)
        storage = open_storage(registry, description.storage, config.token)
        server = ReadServer(
            lambda: self._view.published,
            config.token,
            assignment.key,
            replica.workers,
            description.partitioner,
            replica.output_width,
            config.cores,
        )
        read_port = await server.start(config.host, config.read_port)
        tree_node = ReadIndexNode(config.token)
        read_index_port = await tree_node.listen(config.host, config.exchange_port)
        member = self._as_member(assignment, seen, read_port, read_index_port)
        ownership = Ownership(registry, assignment, member, replica.workers)
        await ownership.begin(seen)
        logger.info("holding %s", assignment)
        self._assignment = assignment
        tasks.create_task(ownership.follow())
        tasks.create_task(self._follow_topology(replica))
        tasks.create_task(self._hold_log(assignment, replica.workers))
        return HeldAssignment(
            config=config,
            log=self._log,
            description=description,
            storage=storage,
            disk=self._disk,
            replica=replica,
            assignment=assignment,
            ownership=ownership,
            server=server,
            tree_node=tree_node,
            rendezvous=self._rendezvous,
            topology=lambda: self._topology,
        )

    def _as_member(
        self, assignment: Assignment, seen: Membership, read_port: int, read_index_port: int
    ) -> Member:
        config, last = self._config, seen.members.get(assignment.key)
        addresses = (config.host, self._rendezvous.port), (config.host, read_port)
        cause, restarts = self._requests.last_cause(last), seen.restart_epochs(assignment.key)
        replaced = cause, last.node if last and cause else ""
        own = config.node, self._incarnation, *addresses, read_index_port, config.cores
        return Member(*own, *replaced, boot_id(), restarts, slowness(config.host))

    async def _load_under_watch(
        self, held: HeldAssignment, tasks: asyncio.TaskGroup
    ) -> tuple[Model, Worker]:
        """A worker that gets nowhere with its loading asks to be replaced."""
        replica, schema = held.replica, held.description.schema
        stored = await read_model(self._registry, replica.model)
        model_file = as_accepted(stored, has_times=schema.has_times)
        model = load_model(model_file, schema.feature_limit)
        model = model._replace(schema=model.schema._replace(text_types=schema.text_types))
        verdict = self._loading_verdict = FaultTracker(replica.workers, time.monotonic())
        watched = self._log, held.ownership, self._loading, self._thread, verdict
        others = self._kernels.child_cpu_s, held.server.threads.native_ids
        watching = tasks.create_task(watch_loading(*watched, self._config.token, *others))
        worker = await self._load(model, model_file, held)
        watching.cancel()
        self._warm_pages.release()
        self._view.show(worker)
        worker.is_compared = self._is_compared
        return model, worker

    async def _follow_topology(self, replica: Replica) -> None:
        async for topology in watch_topology(self._registry):
            if topology.has_retired(replica.number):
                raise StartOver(f"replica {replica.number} has been retired")
            self._registry.watchers = min(len(topology.assignments()), MOST_WATCHERS)
            self._topology, self._is_compared = topology, bool(topology.peers_of(replica.number))
            if self._view.worker:
                self._view.worker.is_compared = self._is_compared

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

    async def _load(self, model: Model, file: bytes, held: HeldAssignment) -> Worker:
        replica, partition = held.replica, held.assignment.partition
        # This goes on while the snapshot comes.
        compiling = self._thread.insist_on(partial(self._kernels.load_all, model, file))
        partitioner = held.description.partitioner
        start = await fetch_start(
            self._registry,
            held.storage,
            replica.layout,
            partition,
            partitioner,
            self._loading,
            self._disk,
        )
        await asyncio.wrap_future(compiling)
        graph = replica.layout.schema_of(held.description.schema)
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
            self._running.describe(status)
        elif self._loading_verdict:
            status.fault = self._loading_verdict.fault
        status.restored = self._loading.done(status.restored)
        return encode_status(status)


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
