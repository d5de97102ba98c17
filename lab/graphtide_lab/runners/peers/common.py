"""What all the peers share: the benchmark's own graph, stream, model and oracle.

Peers get an easier job than Graphtide. Vertices come to them as dense numbers and not as 63-bit
ids, updates come from memory and not from a replicated log, and nothing crosses a network.
"""

import argparse
import json
import os
import resource
from collections.abc import Iterable

import numpy as np

from graphtide import Op
from graphtide.model.files import stand_in
from graphtide.protocol.arrays import Float64s, Int32s
from graphtide.pyg.reference import TOLERANCE
from graphtide_lab.checkers.oracle.older_models import read_sage
from graphtide_lab.checkers.sampling_oracle import SamplingOracle
from graphtide_lab.workloads.changes import Changes, concatenate, edge_changes, vertex_changes
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.marketplace import Marketplace
from graphtide_lab.workloads.scenario import (
    SHARE_READS_PER_SECOND,
    SHARE_UPDATES_PER_SECOND,
    Scenario,
)
from graphtide_lab.workloads.writers import open_stream

MODEL = stand_in()
CORES = len(os.sched_getaffinity(0))


def parser(description: str | None) -> argparse.ArgumentParser:
    options = argparse.ArgumentParser(description=description)
    options.add_argument("workload", nargs="?", type=Workload, default=Workload.STEADY)
    options.add_argument("--shares", type=int, default=8)
    options.add_argument("--scale", type=float, default=1.0, help="shrinks each share")
    options.add_argument("--rate", type=float, help="updates/s; by default the graph's share")
    options.add_argument("--seconds", type=float, default=60.0)
    options.add_argument("--seed", type=int, default=1)
    return options


def scenario_from(options: argparse.Namespace) -> Scenario:
    size = options.shares * options.scale
    return Scenario(
        options.workload,
        Marketplace(options.shares, options.seed, scale=options.scale),
        workers=options.shares,
        updates_per_second=options.rate or size * SHARE_UPDATES_PER_SECOND,
        reads_per_second=size * SHARE_READS_PER_SECOND,
        seconds=options.seconds,
        warm_up_seconds=0.0,
    )


def base_graph(market: Marketplace) -> Changes:
    """The loaded graph, as updates of an empty one."""
    shares = range(market.shares)
    features = np.concatenate([market.features(share) for share in shares])
    vertices = vertex_changes(Op.SET_FEATURES, np.arange(market.vertices, dtype=np.int32), features)
    return concatenate([vertices, *(edge_changes(Op.ADD_EDGE, market.edges(s)) for s in shares)])


def ticks_of(scenario: Scenario) -> list[Changes]:
    """All writers' batches of each tick, joined. Made beforehand, so that they cost no time."""
    streams = [open_stream(scenario, writer) for writer in range(scenario.market.shares)]
    return [concatenate([each.batch(tick) for each in streams]) for tick in range(scenario.ticks)]


def peak_memory_gib() -> float:
    return round(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20, 2)


def percentiles(name: str, seconds: Iterable[float]) -> dict[str, float]:
    values = np.percentile(list(seconds), [50, 99, 100]).round(4).tolist()
    return dict(zip((f"{name}_p50_s", f"{name}_p99_s", f"{name}_max_s"), values, strict=True))


def check(
    scenario: Scenario, ticks: list[Changes], numbers: Int32s, embeddings: Float64s
) -> dict[str, float]:
    """Compare the embeddings of these vertices with the oracle's, after these ticks."""
    oracle = SamplingOracle(read_sage(MODEL), scenario.market, scenario.numbers)
    oracle.apply(concatenate([base_graph(scenario.market), *ticks]))
    errors = np.abs(oracle.reference(numbers).embeddings - embeddings).max(axis=1)
    return {
        "rows_checked": len(errors),
        "rows_wrong": int(np.count_nonzero(~(errors <= TOLERANCE))),
        "largest_error": float(errors.max()),
    }


def report(options: argparse.Namespace, figures: dict[str, object]) -> None:
    print(json.dumps({**vars(options), "cores": CORES, **figures}), flush=True)
