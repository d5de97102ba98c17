"""Starting a run's cluster with its graph loaded: from Parquet files, or straight from the seed."""

import shutil
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path
from threading import Event
from typing import NamedTuple

from graphtide.cluster.config import load_config
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.loading.loader import LoaderPart, load_part
from graphtide.cluster.loading.pool import processes
from graphtide.cluster.local import commands as local
from graphtide.cluster.settings import LOOPBACK
from graphtide.system.progress import Report
from graphtide_lab.faults.network import Network
from graphtide_lab.runners.bench.discarding import DiscardingStore, as_recorded, discarding_store
from graphtide_lab.runners.bench.rig import Rig, pinned
from graphtide_lab.runners.bench.seeded_worker import placement_for
from graphtide_lab.workloads.loading import GeneratedGraph
from graphtide_lab.workloads.scenario import Scenario

_MOST_LOADERS = 8
_PATIENCE_S, _PATIENCE_S_PER_SHARE = 300, 5  # for each step of starting
_LOOK_EVERY_S = 0.1
_SHORTEST_FULL_RUN_S = 180  # in which a snapshot is due at the default interval
_SNAPSHOTS_IN_A_SHORT_RUN = 3


class Started(NamedTuple):
    folder: Path
    load_seconds: float  # until every partition is fresh
    store: DiscardingStore | None
    network: Network | None


@contextmanager
def started(root: Path, scenario: Scenario, rig: Rig, report: Report) -> Iterator[Started]:
    """A cluster within the folder `root`. It is stopped when the block ends."""
    folder, graph, model = root / "cluster", root / "graph", root / "model.safetensors"
    root.mkdir(parents=True, exist_ok=True)
    model.write_bytes(scenario.model())
    options = local.ClusterOptions(
        workers=scenario.workers,
        cores=rig.cores,
        replicas=rig.replicas,
        tls=rig.tls,
        model=model,
        clock="manual" if scenario.expires else None,
        text_ids=scenario.market.has_text_ids,
        cpus=rig.server_cpus,
        memory_limit_bytes=rig.memory_limit_bytes,
        partitioner=scenario.partitioner,
        watchdog=False,  # a fault ends when the benchmark says so
    )
    network = None
    if rig.has_network:
        network = Network([*options.shape.log_names(), *options.shape.assignments()])
        hosts = {name: network.placement(name) for name in network.hosts}
        options = replace(options, placements=hosts)
    is_from_seed = scenario.is_large or bool(scenario.flood)
    if not is_from_seed:
        report("making the graph", None)
        scenario.market.write_parquet(graph)
    elif scenario.is_large and scenario.seconds < _SHORTEST_FULL_RUN_S:
        options = replace(options, snapshot_interval_s=scenario.seconds / _SNAPSHOTS_IN_A_SHORT_RUN)
    with ExitStack() as stack:
        store = None
        if rig.discards_snapshots:
            with pinned(rig.server_cpus[rig.replicas * rig.cores :] or rig.server_cpus):
                store = stack.enter_context(discarding_store(root, partial(as_recorded, folder)))
            options = replace(options, bucket=store.bucket)
        began = time.monotonic()
        with pinned(rig.server_cpus):
            if rig.discards_snapshots and scenario.workers == 1:
                placements = dict.fromkeys(
                    options.shape.assignments(), placement_for(scenario.market)
                )
                stack.enter_context(
                    local.running(folder, replace(options, placements=placements), report)
                )
            elif is_from_seed:
                _up_from_seed(folder, options, scenario, report)
                stack.callback(local.down, folder)
            else:
                stack.enter_context(local.running(folder, replace(options, graph=graph), report))
                shutil.rmtree(graph)
        yield Started(folder, round(time.monotonic() - began, 1), store, network)


def _up_from_seed(
    folder: Path, options: local.ClusterOptions, scenario: Scenario, report: Report
) -> None:
    """The loaders are the product's, as they would run on machines of their own."""
    graph, cores = GeneratedGraph(scenario.market), len(options.cpus or ())
    loaders = min(_MOST_LOADERS, cores, graph.count)
    patience_s = _PATIENCE_S + _PATIENCE_S_PER_SHARE * scenario.market.shares
    files, has_ended = ClusterFolder.at(folder), Event()

    def start_loaders() -> None:
        while not files.loaders_file.exists():
            if has_ended.wait(_LOOK_EVERY_S):
                return
        access = load_config(files.config_file).access
        for number in range(loaders):
            part = LoaderPart(number, graph, True, LOOPBACK, folder, cores)
            jobs.append(pool.submit(load_part, access, part, patience_s))

    def watch(activity: str, fraction: float | None) -> None:
        for job in filter(Future.done, jobs):
            job.result()  # raises now, and not when the cluster has waited in vain
        report(activity, fraction)

    with processes(loaders) as pool, ThreadPoolExecutor(1) as background:
        jobs: list[Future[None]] = [background.submit(start_loaders)]
        try:
            local.up(folder, replace(options, loaders=loaders, unchecked=True), watch, patience_s)
        finally:
            has_ended.set()
