"""From running nodes to a cluster that serves: the steps that are the same on one machine or many.

Each step may be repeated after an interruption.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path

import msgspec

from graphtide.cluster.local.options import ClusterOptions, read_model_file
from graphtide.cluster.status import NO_ROSTER, Roster, what_is_amiss
from graphtide.cluster.waiting import CHECK_INTERVAL_S, StepWaiter
from graphtide.log.connection import connected
from graphtide.log.messages import SequencerAnswer
from graphtide.log.registry import Registry
from graphtide.log.rpc import if_answered
from graphtide.log.sequencer_client import ask_about_clock
from graphtide.log.stream_replicas import create_streams
from graphtide.log.wall_clocks import real_time_ms
from graphtide.metadata.description import (
    Description,
    Founding,
    new_identity,
    prepare_upgrade,
    wait_for_description,
)
from graphtide.metadata.storage import Bucket, Stores
from graphtide.metadata.stores import COPIES, FEW_WORKERS, StoreDirectory
from graphtide.metadata.topology import Design, Topology, current_topology, model_name, store_model
from graphtide.metadata.worker_status import (
    SETTLING_S,
    WorkerStatus,
    describe_memory,
    gather_status,
    without_room,
)
from graphtide.node.compiler.child import Compiler, CompileRequest
from graphtide.protocol.access import Access
from graphtide.protocol.compatibility import as_loaded, may_take_any_ids
from graphtide.protocol.conventions import as_text, merged, of_ids, require_agreement
from graphtide.protocol.errors import ClusterError, InvalidInput
from graphtide.protocol.partition import Partitioner
from graphtide.protocol.removals import RemovalOrder, require_removals
from graphtide.protocol.schema import DEFAULT_FEATURE_LIMIT, ClockMode, Schema
from graphtide.protocol.text_ids import ONE_WORKER
from graphtide.system.cores import allowed_cores
from graphtide.system.progress import Report

_ANSWER_S = 0.5
_CLOCK_ANSWER_S = 5.0

logger = logging.getLogger(__name__)


def model_or_stand_in(model: Path | None) -> bytes:
    from graphtide.model.files import stand_in

    return read_model_file(model) if model else stand_in()


def checked_model(
    model: Path | None,
    graph: Path | None,
    feature_limit: float | None,
    clock: ClockMode | None = None,
    removals: RemovalOrder | None = None,
    text_ids: bool | None = None,
    *,
    workers: int = 1,
    is_replayed: bool = False,
    may_be_loaded: bool = False,
) -> bytes:
    """The model file's contents, once it and the graph's files have passed a quick check."""
    from graphtide.model.files import load_model
    from graphtide.tables import backups

    content = model_or_stand_in(model)
    try:
        schema = load_model(content, feature_limit).schema
    except InvalidInput as error:
        raise InvalidInput(f"{model or 'the stand-in model'}: {error}") from error
    if clock == "manual" and not schema.has_times:
        raise InvalidInput("--clock manual needs a --model with `keep`, since no other has a clock")
    if graph is not None:
        if model is None and backups.is_backup(graph):
            raise InvalidInput(f"{graph} is a backup: give its --model {graph / backups.MODEL} too")
        if schema.has_times:
            backups.clock_in(graph, is_mode_chosen=is_replayed or clock is not None)
    schema = agreed_schema(content, schema, graph, removals, text_ids, is_loaded=may_be_loaded)
    if schema.text_types and workers > 1:
        raise InvalidInput(ONE_WORKER)
    return content


def with_feature_limit(options: ClusterOptions, model: bytes) -> ClusterOptions:
    """The options, with the limit that this model gives a new cluster if they name none."""
    from graphtide.model.files import limit_for, read_program

    return replace(options, feature_limit=limit_for(read_program(model), options.feature_limit))


def agreed_schema(
    model: bytes,
    schema: Schema,
    graph: Path | None,
    removals: RemovalOrder | None = None,
    text_ids: bool | None = None,
    *,
    is_loaded: bool = True,
) -> Schema:
    """The model's schema, with the graph's conventions. Raises `InvalidInput` if they differ."""
    from graphtide.cluster import table_files
    from graphtide.model.files import stand_in
    from graphtide.tables import backups, graph_files

    needed = schema.conventions if model != stand_in() else ()  # it was trained on no graph
    if text_ids and not schema.text_types:
        needed = merged(needed, as_text(schema.type_names))
    elif graph and not schema.text_types and (may_take_any_ids(schema) or backups.is_backup(graph)):
        needed = merged(
            needed, of_ids(graph_files.first_conventions(graph, schema)), backups.text_ids_in(graph)
        )
    schema = schema.with_conventions(of_ids(needed))
    if graph is None:
        return schema._replace(conventions=needed)
    pieces = graph_files.find_pieces(
        graph, schema._replace(conventions=needed), is_loaded=is_loaded
    )
    recorded = merged(backups.conventions_of(graph), graph_files.conventions_of(pieces))
    require_agreement(needed, recorded, f"{graph} is a backup: give its --model too")
    if model != stand_in():
        table_files.require_own_rows(schema, pieces, backups.conventions_of(graph))
    is_backup = backups.is_backup(graph)
    return as_loaded(schema._replace(conventions=needed), recorded, removals, is_backup=is_backup)


@contextmanager
def compiling_kernels(
    report: Report, model: bytes = b"", feature_limit: float | None = None
) -> Iterator[Callable[[], bool]]:
    """Fill Numba's cache while the block runs, so that each worker need not compile for itself.

    Yields a function that tells whether that is done.
    """
    request = CompileRequest(allowed_cores(), model, feature_limit or DEFAULT_FEATURE_LIMIT)
    with Compiler().running(request) as is_done:
        yield is_done
        report("compiling kernels", None)


def initialise(
    access: Access,
    options: ClusterOptions,
    model: bytes,
    scratch: Path | None,
    patience: StepWaiter,
) -> None:
    """Create the log's streams, describe the cluster in its registry, and load the graph.

    `scratch` is the folder in which loaders on this machine keep their nameless files.
    If a graph has been loaded already, this only checks that the options agree with the cluster.
    """
    from graphtide.cluster.loading.load import Load
    from graphtide.model.files import load_model, read_program

    parsed, shape = load_model(model, options.feature_limit), options.shape
    schema = agreed_schema(model, parsed.schema, options.graph, options.removals, options.text_ids)
    wanted = Description(
        schema=schema,
        storage=options.bucket or Stores(),
        partitioner=options.partitioner or Partitioner.random(),
        identity=new_identity(),
        founding=_founding(options, schema),
        clock=options.clock or "real",
    )
    design = Design(
        shape.replicas,
        shape.workers,
        model_name(model),
        parsed.output_width,
        shape.cores,
        parsed.schema.type_widths,
        read_program(model).name,
    )
    if not patience.wait(_prepare_log(access, options, model), lambda: "starting the log"):
        return
    if options.bucket is None:
        await_stores(access, shape.workers, patience)
    is_on_one_machine = False
    if schema.has_times and wanted.clock == "real":
        activity = "asking the log nodes for the time"
        now_ms, is_on_one_machine = patience.wait(_ask_time(access), lambda: activity)
        wanted = msgspec.structs.replace(wanted, start_clock=now_ms)
    progress = partial(patience.report, "loading the graph")
    choices = options.model is not None, not options.unchecked, options.clock is not None
    load = Load(access, wanted, design, progress, *choices, is_on_one_machine, options.removals)
    if options.loaders is not None:
        load.from_loaders(options.loaders, patience.timeout_s)
    elif options.graph is not None:
        load.from_folder(options.graph, scratch)
    else:
        load.from_nothing()


def await_stores(access: Access, workers: int, patience: StepWaiter) -> None:
    """Wait for the stores that the snapshots belong on, and not just for the first few to start."""
    needed, found = COPIES if workers <= FEW_WORKERS else workers, 0

    async def count(directory: StoreDirectory) -> int:
        ring = await directory.ring(workers)
        return sum(store.is_beside_log or workers > FEW_WORKERS for store in ring)

    async def watch() -> None:
        nonlocal found
        async with connected(access) as log:
            while (found := await count(StoreDirectory(Registry(log)))) < needed:  # noqa: ASYNC110
                await asyncio.sleep(CHECK_INTERVAL_S)

    patience.wait(watch(), lambda: f"waiting for {needed} stores, of which {found} have started")


def await_healthy(
    access: Access, patience: StepWaiter, roster: Roster = NO_ROSTER, *, of_candidates: bool = False
) -> None:
    """Wait until reads are fresh and every node that is not excused has caught up."""
    found: tuple[str | None, float | None] = "the log", None

    async def watch() -> None:
        nonlocal found
        ask = partial(what_is_amiss, access, roster, of_candidates=of_candidates)
        while (found := await ask())[0]:  # noqa: ASYNC110
            await asyncio.sleep(CHECK_INTERVAL_S)

    patience.wait(watch(), lambda: f"waiting for {found[0]}", lambda: found[1])


def await_candidates(access: Access, patience: StepWaiter) -> None:
    """One that does not come up must not keep the cluster from serving, or from retiring it."""
    if ask_topology(access, patience).candidates:
        try:
            await_healthy(access, patience, of_candidates=True)
        except ClusterError as error:
            logger.warning("the cluster serves, but %s", error)


def require_room(access: Access, patience: StepWaiter, nodes: int | None, *, is_new: bool) -> None:
    """Raise if a healthy cluster would refuse its first edge for lack of memory.

    One that has filled up in use must still start, to be read, emptied or resized. So must its
    backup.
    """

    async def find_full() -> WorkerStatus | None:
        async with connected(access) as log:
            founding = (await wait_for_description(Registry(log))).founding
            may_be_full = not is_new or (founding is not None and founding.is_restored)
            full, deadline_s = None, time.monotonic() + SETTLING_S
            while time.monotonic() < deadline_s:
                workers = [w for w in await gather_status(log, nodes, _ANSWER_S) if w.serving]
                if may_be_full and any(each.counters.vertices for each in workers):
                    return None
                full = without_room(workers)
                if full is None and all(each.room is not None for each in workers):
                    return None
                await asyncio.sleep(CHECK_INTERVAL_S)
            return full

    if full := patience.wait(find_full(), lambda: "measuring the workers' memory"):
        raise ClusterError(
            f"the cluster would refuse its first edge, since {describe_memory(full)}: "
            "raise --memory-limit, or make a new cluster with fewer cores or more workers"
        )


def await_upgrade(
    access: Access,
    patience: StepWaiter,
    removals: RemovalOrder | None,
    text_ids: bool | None = None,
) -> None:
    """Wait until a sequencer of this release has raised the log's format, if that is older."""

    async def watch() -> None:
        async with connected(access) as log:
            await _upgraded(Registry(log), removals, text_ids)

    patience.wait(watch(), lambda: "waiting for the log")


def why_clock_is_held(access: Access) -> str | None:
    """None too if the sequencer cannot tell, as while two log nodes are paused."""

    async def ask() -> SequencerAnswer:
        async with connected(access) as log:
            return await ask_about_clock(log)

    answer = asyncio.run(if_answered(ask(), _CLOCK_ANSWER_S))
    return answer.reason if answer and answer.clock_leap_ms else None


def require_model(access: Access, model: bytes, patience: StepWaiter) -> None:
    """Raise unless a loaded cluster serves this model. After a rollout, only the log can tell."""
    _require_serving(ask_topology(access, patience), model)


def require_graph(access: Access, graph: Path, patience: StepWaiter) -> None:
    """Raise if a loaded cluster began with other files than this folder has now."""
    from graphtide.cluster.loading import report

    patience.wait(report.require_graph(access, graph), lambda: "comparing the graph")


def ask_topology(access: Access, patience: StepWaiter) -> Topology:
    async def ask() -> Topology:
        async with connected(access) as log:
            return await current_topology(Registry(log))

    return patience.wait(ask(), lambda: "waiting for the log")


def _require_serving(topology: Topology, model: bytes) -> None:
    if (serving := topology.serving[0].model) != model_name(model):
        raise ClusterError(
            f"this cluster serves another model ({serving}, not {model_name(model)}); "
            "leave the 'model' option out, or change it with `graphtide rollout`"
        )


def _founding(options: ClusterOptions, schema: Schema, recorded: int | None = None) -> Founding:
    from graphtide.tables.backups import is_backup
    from graphtide.tables.graph_files import find_pieces, fingerprint

    size, folder = (options.shape.workers, options.shape.replicas, options.loaders), options.graph
    if folder is None:
        return Founding(*size)
    graph = fingerprint(find_pieces(folder, schema, is_loaded=True), recorded)
    return Founding(*size, graph, is_restored=is_backup(folder))


async def _ask_time(access: Access) -> tuple[int, bool]:
    async with connected(access) as log:
        return await real_time_ms(log)


async def _upgraded(
    registry: Registry, removals: RemovalOrder | None, text_ids: bool | None
) -> Description:
    await prepare_upgrade(registry, removals)
    description = await wait_for_description(registry)
    layout = (await current_topology(registry)).serving[0].layout
    require_removals(layout.schema_of(description.schema), removals)
    if text_ids and not description.schema.text_types:
        raise ClusterError("this cluster's ids are integers: --text-ids needs a new cluster")
    return description


async def _prepare_log(access: Access, options: ClusterOptions, model: bytes) -> bool:
    """Returns whether the graph is still to be loaded."""
    async with connected(access) as log:
        await create_streams(log)
        registry = Registry(log)
        if not (topology := await current_topology(registry)).serving:
            await store_model(registry, model)
            return True
        if options.model:
            _require_serving(topology, model)
        _require_agreement(
            options, await _upgraded(registry, options.removals, options.text_ids), topology
        )
        return False


def _require_agreement(
    options: ClusterOptions, description: Description, topology: Topology
) -> None:
    """A size may be the first or the present one: the same command may be run after a resize.

    Earlier releases recorded no first size. Once their first replicas have gone, it may be any.
    """
    serving, first = Design.of(topology.serving), description.founding
    accepted: dict[str, tuple[object, list[object]]] = {
        "feature-limit": (options.feature_limit, [description.schema.feature_limit]),
        "clock": (options.clock, [description.clock]),
        "s3": (options.bucket, [description.storage]),
    }
    if isinstance(description.storage, Bucket):  # --s3-option may be left out too
        accepted["s3"] = options.bucket, [description.storage, Bucket(description.storage.url)]
    if first or topology.serving[0].number == 0:
        accepted["workers"] = options.workers, [serving.workers, (first or serving).workers]
        accepted["replicas"] = options.replicas, [serving.replicas, (first or serving).replicas]
    if first:
        accepted["loaders"] = options.loaders, [first.loaders]
        accepted["graph"] = _founding(options, description.schema, first.graph).graph, [first.graph]
    elif options.graph or options.loaders:
        raise ClusterError(
            "this cluster has its graph already, and the release that made it did not record "
            "which: leave --graph and --loaders out, or begin a new cluster, on empty disks"
        )
    for name, (given, values) in accepted.items():
        if given is not None and given not in values:
            is_size = name in ("workers", "replicas")
            remedy = "use `graphtide resize`" if is_size else "begin a new cluster, on empty disks"
            raise ClusterError(
                f"this cluster has been initialised with a different --{name}; "
                f"leave the option out, or {remedy}"
            )
