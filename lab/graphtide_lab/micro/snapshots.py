"""Times saving the benchmark's graph while its stream goes on, restoring it, and reading it by id.

    python -m graphtide_lab.micro.snapshots --shares 16 --cores 3

The snapshot goes to a temporary file. Only the graph is kept, without a model's layers.
"""

import argparse
import secrets
import tempfile
import time
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from itertools import chain, count
from pathlib import Path

import numpy as np

from graphtide.dataflow.exchange.routing import Routed, route
from graphtide.graph.partition import Partition
from graphtide.graph.snapshot.contents import contents_of
from graphtide.graph.snapshot.pieces import PieceKind
from graphtide.graph.snapshot.restoring import restore
from graphtide.graph.snapshot.snapshot import Snapshot
from graphtide.graph.snapshot.writing import Save, snapshot_bytes
from graphtide.kernels.threads import Pool
from graphtide.node import tuning
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import check
from graphtide.snapshots.content import InFile
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.loading import GeneratedGraph
from graphtide_lab.workloads.marketplace import Marketplace
from graphtide_lab.workloads.scenario import Scenario
from graphtide_lab.workloads.writers import open_stream

TICKS_IN_A_WINDOW = 25


def windows(market: Marketplace) -> Iterator[Routed]:
    """Each has half a second of `steady`."""
    scenario = Scenario(Workload.STEADY, market, 1, 1500 * market.shares, 0, 600, is_large=True)
    streams = [open_stream(scenario, writer) for writer in range(scenario.writers)]
    for first in count(step=TICKS_IN_A_WINDOW):
        ticks = range(first, first + TICKS_IN_A_WINDOW)
        updates = (stream.batch(tick).as_updates(market) for tick in ticks for stream in streams)
        parts = [route(check(each, Schema(market.width)), 1)[0] for each in updates]
        yield Routed._make(map(np.concatenate, zip(*parts, strict=True)))


def seconds(work: Callable[[], object]) -> float:
    began_s = time.perf_counter()
    work()
    return time.perf_counter() - began_s


def save(market: Marketplace, pool: Pool, window_count: int, path: Path) -> Iterator[str]:
    graph, stream, pieces = Partition(market.width, pool=pool), windows(market), list[memoryview]()
    GeneratedGraph(market).fill(graph, lambda _: None)
    alone = [seconds(partial(graph.apply, *next(stream))) for _ in range(11)]
    saving, steps, beside = Save(graph, pieces.append), [], list[float]()
    with path.open("wb") as file:
        while graph.recorders:
            steps.append(seconds(partial(saving.advance, 0)))
            file.writelines(pieces)
            pieces.clear()
            while graph.recorders and len(beside) < window_count * file.tell() / snapshot_bytes(
                graph
            ):
                beside.append(seconds(partial(graph.apply, *next(stream))))
    yield (
        f"{len(steps)} steps in {sum(steps):.2f} s: median {1e3 * np.median(steps):.1f} ms, "
        f"longest {1e3 * max(steps):.1f}; {1e9 * sum(steps) * pool.cores / graph.arc_count:.1f} "
        "ns of a core for each arc, vertices included"
    )
    late_ms = 1e3 * np.median(beside[-11:] or 0)
    yield f"applying a window: {1e3 * np.median(alone):.1f} ms, and {late_ms:.1f} late in the save"
    image = Snapshot.open(InFile(path))
    sizes = {kind: sum(place.size_bytes for place in image.find(kind)) for kind in PieceKind}
    yield ", ".join(f"{kind.name.lower()} {size / 1e6:.0f} MB" for kind, size in sizes.items())
    yield (
        f"{sum(sizes.values()) / 1e6 / market.shares:.1f} MB a share, "
        f"{2 * sizes[PieceKind.EDGES] / graph.arc_count:.2f} bytes an edge"
    )


def read(market: Marketplace, pool: Pool, path: Path) -> Iterator[str]:
    image, empty = Snapshot.open(InFile(path)), partial(Partition, market.width, pool=pool)
    yield f"restored in {seconds(partial(restore, empty(), image)):.2f} s"
    yield f"read by id in {seconds(lambda: deque(contents_of(image, empty()), 0)):.2f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shares", type=int, default=8)
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--windows", type=int, default=80, help="applied during the save")
    options = parser.parse_args()
    tuning.keep_freed_memory()
    tuning.share_interpreter_promptly()
    pool = Pool(options.cores)
    for shares, scale in ((1, 0.2), (options.shares, 1)):  # the first compiles
        market = Marketplace(shares, secrets.randbits(31), scale=scale)
        with tempfile.NamedTemporaryFile() as file:
            path = Path(file.name)
            for line in chain(save(market, pool, options.windows, path), read(market, pool, path)):
                if scale == 1:
                    print(line, flush=True)


if __name__ == "__main__":
    main()
