"""One worker of a large cluster, among made-up peers: its memory, its recovery, and its windows.

    python -m graphtide_lab.micro.one_of_many --workers 950 --window 0.12

The worker starts as a newcomer would, from a snapshot. It sends, carries and takes in rows over
TCP. Another process draws and plays its peers, so this one holds only what a worker would.
"""

import argparse
import asyncio
import cProfile
import multiprocessing
import pstats
import resource
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from multiprocessing.connection import Connection
from typing import Any

import numpy as np

from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.exchange.rounds import Chunk
from graphtide.dataflow.exchange.tables import Broadcast, Table, announcement, by_worker, scatter
from graphtide.dataflow.reserve import reserve_for
from graphtide.dataflow.warmup import compile_kernels
from graphtide.dataflow.worker import Worker
from graphtide.graph.changes import Changes
from graphtide.graph.snapshot.restoring import restore
from graphtide.graph.snapshot.snapshot import Snapshot
from graphtide.kernels.threads import Pool
from graphtide.log.feed import log_readers
from graphtide.metadata.worker_status import MEMORY
from graphtide.metadata.worker_totals import Traffic
from graphtide.model.files import load_model, stand_in
from graphtide.node import tuning
from graphtide.node.exchange.mesh import Mesh
from graphtide.node.exchange.pump import compile_pump
from graphtide.node.worker.capacity import Capacity
from graphtide.node.worker.warm_pages import MOST_BYTES, WarmPages
from graphtide.snapshots.migration import upgrade
from graphtide.system.memory import Memory, resident_bytes, resident_heap_bytes
from graphtide_lab.micro import made_up_partition as made_up
from graphtide_lab.micro.made_up_partition import EDGE_CHANGES, FEATURE_CHANGES, RANDOM, Array
from graphtide_lab.micro.made_up_peers import Peers, Script, connected_pair, script_of_tables
from graphtide_lab.workloads.marketplace import SHARE_EDGES, SHARE_VERTICES

Sockets = dict[int, socket.socket]

_INDEX_KEY = [0x2545F4914F6CDD1D, 0x5851F42D4C957F2D]
_NUMBERS_ANNOUNCED = 14
_FIGURES = ("CPU, ms", "wall time, ms", "context switches", "kB in", "kB out")


def new_worker(options: argparse.Namespace, cores: int) -> Worker:
    worker = Worker(load_model(stand_in(options.width)), 0, options.workers, None, pool=Pool(cores))
    worker.graph.rekey(_INDEX_KEY)
    return worker


def agreement(grid: Grid, records: int) -> list[Table | Broadcast]:
    """Tables of the shapes that open a window, with so many records from each worker."""
    owners, none = RANDOM.integers(grid.workers, size=records), np.zeros((0, 3), np.int64)
    readers = log_readers(grid.workers)
    shapes = ((owners[:readers], 2), (owners, 3), (owners[::16], 8))  # sums, records, features
    tables = [Table.sort(np.ones((len(to), n), np.int64), to, grid.workers) for to, n in shapes]
    return [announcement(grid, *range(_NUMBERS_ANNOUNCED)), *tables, *[Broadcast(none)] * 2]


class Owners:
    """The rows of all of worker 0's mirrors, as their owners have them."""

    def __init__(self, options: argparse.Namespace) -> None:
        flat, self.degrees = made_up.draw_image(
            options.workers, options.width, options.density, options.shares
        )
        self.image, self._twin = upgrade(flat), new_worker(options, 1)
        restore(graph := self._twin.graph, self.image)
        graph.classify(Changes(), from_scratch=True)
        self._twin.claim_memory()
        self._numbers, grid = graph.numbers_of(flat.neighbour_ids), self._twin.grid
        carriers = [min(Grid(each, grid.workers).carriers) for each in range(grid.workers)]
        owners = graph.partitioner.owners(flat.neighbour_ids, grid.workers)
        self._via = np.array(carriers, np.int16)[owners]
        self._via[self._via == 0] = 1  # what the worker would have carried for itself

    def script(self, layer: int, changed: Array, draw: Callable[..., Array]) -> Script:
        """New rows for these mirrors, and the partials that as many changes would bring."""
        twin, share = self._twin, len(changed) / len(self.degrees)
        graph, operator = twin.graph, twin.layers[layer]
        parts = graph.slots_of_hubs(are_parts=True)
        of_buyers = np.mean(self.degrees[changed] == self.degrees[-1]) * 2 * share
        lengths = graph.lengths(graph.hub_slots.vertices[parts])
        parts = parts[made_up.draw_changed(lengths, 0, float(of_buyers))]
        operator.hubs.extend_to(len(graph.hub_slots.vertices))
        operator.hubs.rescan(operator.inputs, parts)
        partials = operator.partials._table(operator.hubs.totals, parts)
        script = script_of_tables(twin.grid, [partials], channel=1)
        for member in twin.grid.members[1:]:
            some = changed[self._via[changed] == member]
            drawing = twin, layer, self._numbers[some], self.degrees[some], draw
            script[member] += [Chunk(0, each) for each in made_up.chunks_of(*drawing, keeps=True)]
        return script


def play_peers(options: argparse.Namespace, sockets: Sockets, pipe: Connection) -> None:
    """Each time that it has drawn what comes next, it says so."""
    compile_kernels()
    compile_pump()
    grid, owners = Grid(0, options.workers), Owners(options)
    peers = Peers(sockets, options.link * 1e6, options.jitter / 1e3)
    every = np.arange(len(owners.degrees))
    scripts = [owners.script(layer, every, made_up.first_rows) for layer in (0, 1)]
    pipe.send((b"".join(owners.image.pieces()), owners.image.listed))
    asyncio.run(peers.play(grid, scripts))
    by_features = FEATURE_CHANGES / SHARE_VERTICES * options.window
    by_edges = by_features + EDGE_CHANGES / SHARE_EDGES / options.density * options.window
    records = int((2 * EDGE_CHANGES + FEATURE_CHANGES) * options.window * options.shares)
    heard: list[Script] = [{}, {}]
    for _ in range(options.windows + 1):
        changed = [made_up.draw_changed(owners.degrees, by_features, by) for by in (0, by_edges)]
        changed = made_up.add_celebrities(changed, owners.degrees, options.celebrities)
        scripts = [owners.script(*each, made_up.changed_rows) for each in enumerate(changed)]
        for script, last in zip(scripts, heard, strict=True):
            for peer in last.keys() - set(grid.members):
                script[peer] += [chunk for chunk in last[peer] if chunk.channel == 0]
        opening = script_of_tables(grid, agreement(grid, records), channel=0)
        pipe.send(len(changed[1]))
        heard = asyncio.run(peers.play(grid, [opening, *scripts]))[1:]
        pipe.recv()  # so that drawing takes no memory bandwidth from the window's end


def read_ns(worker: Worker, ids: Array) -> float:
    """For each id, about as many at a time as a turn of reads has."""
    began = time.thread_time()
    for some in np.split(ids, 100):
        worker.read(some)
    return (time.thread_time() - began) / len(ids) * 1e9


@contextmanager
def measured(traffic: Traffic, figures: list[Array]) -> Iterator[None]:
    """Appends the `_FIGURES` of the block."""

    def totals() -> Array:
        switches = resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
        sizes = traffic.received_bytes / 1e3, traffic.sent_bytes / 1e3
        return np.array([1e3 * time.process_time(), 1e3 * time.monotonic(), switches, *sizes])

    before = totals()
    yield
    figures.append(totals() - before)


def say(what: str) -> None:
    peak_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    print(f"{what}: {resident_bytes() >> 20} MiB, at most {peak_kib >> 10}", flush=True)


def say_figures(what: str, figures: list[Array]) -> None:
    say(what)
    for name, values in zip(_FIGURES, np.transpose(figures), strict=True):
        most = f" (most {values.max():,.0f})" * (len(values) > 1)
        print(f"  {name}: {np.median(values):,.1f}{most}", end=";")
    print(flush=True)
    figures.clear()


def say_reserve(options: argparse.Namespace, worker: Worker) -> None:
    reserve, limit_bytes = reserve_for(worker), options.cores << 32
    capacity = Capacity("", load_model(stand_in(options.width)), options.workers, options.cores)
    freed_bytes = resident_heap_bytes() - (tuning.allocated_heap_bytes() or 0)
    capacity.note(0, Memory(resident_bytes(), limit_bytes, ""), reserve, freed_bytes, {})
    state, copies, working = (size >> 20 for size in reserve[:3])
    print(f"reserve, MiB: {state} for state, {copies} for copies and {working} for work;", end=" ")
    print(f"it counts as using {int(capacity.fullness[MEMORY] * limit_bytes) >> 20}")


def measure(options: argparse.Namespace, sockets: Sockets, pipe: Connection) -> None:
    warm = WarmPages()
    while options.spare and warm.size_bytes < MOST_BYTES:
        warm.add_some()
    content, listed = pipe.recv()
    compile_kernels()
    compile_pump()
    tuning.exempt_from_collection()
    worker, traffic, figures = new_worker(options, options.cores), Traffic(), list[Array]()
    mesh, profile = Mesh(0, sockets, traffic), cProfile.Profile()

    def timed(stage: str, work: Callable[..., object], *arguments: Any) -> None:
        with measured(traffic, figures):
            profile.runcall(work, *arguments) if options.profile == stage else work(*arguments)

    def load(image: Snapshot) -> None:
        restore(worker.graph, image)
        tuning.return_freed_memory()
        worker.claim_memory()

    def run_layers() -> None:
        for exchange in worker._run_layers([]):
            mesh.run(exchange)
        worker.vertex_cuts.survey(worker._changes)
        worker._publish()

    def run_window(tables: list[Table | Broadcast], records: tuple[Array, Array]) -> None:
        def opening() -> Iterator[Any]:
            by_worker((yield from scatter(worker.grid, *tables))[0])

        for exchange in opening():
            mesh.run(exchange)
        worker._changes = Changes()
        worker.graph.apply(*records, worker._changes)
        run_layers()

    warm.release()
    say("with its snapshot")
    timed("restoring", load, Snapshot.of([content])._replace(listed=listed))
    del content
    tuning.return_freed_memory()
    say_figures(f"restored {worker.graph.vertex_count:,} vertices and mirrors", figures)
    timed("rebuilding", run_layers)
    say_figures("rebuilt", figures)
    for window in range(options.windows + 1):
        records = made_up.records_of(worker, options.window * options.shares)
        rows = pipe.recv()
        timed("windows" if window else "", run_window, agreement(worker.grid, 0), records)
        pipe.send(None)
    say_figures(f"windows of {rows:,} hidden rows", figures[1:])
    ids = worker.graph.ids[made_up.draw_by_degree(worker.graph, 20_000)]
    print(f"a read: {read_ns(worker, ids):.0f} ns an id")
    say_reserve(options, worker)
    if options.profile:
        pstats.Stats(profile).sort_stats("tottime").print_stats(40)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=950)
    parser.add_argument("--shares", type=float, default=1000 / 950, help="for each worker")
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--window", type=float, default=0.12, help="seconds of the base stream")
    parser.add_argument("--windows", type=int, default=10)
    parser.add_argument("--width", type=int, default=16)
    parser.add_argument("--density", type=float, default=1.0, help="edges, over the marketplace's")
    parser.add_argument("--celebrities", type=int, default=0, help="that change in each window")
    parser.add_argument("--link", type=float, default=250, help="MB/s into the worker")
    parser.add_argument("--jitter", type=float, default=40, help="ms over which a hop arrives")
    parser.add_argument("--spare", action="store_true", help="touch memory first, as a spare does")
    parser.add_argument("--profile", choices=["restoring", "rebuilding", "windows"])
    options = parser.parse_args()
    tuning.keep_freed_memory()
    tuning.do_without_scipy()
    pairs = {peer: connected_pair() for peer in Grid(0, options.workers).peers}
    ours, theirs = ({peer: pair[end] for peer, pair in pairs.items()} for end in (0, 1))
    near, far = multiprocessing.Pipe()
    forking = multiprocessing.get_context("fork")
    forking.Process(target=play_peers, args=(options, theirs, far), daemon=True).start()
    far.close()
    for unused in theirs.values():
        unused.close()
    measure(options, ours, near)


if __name__ == "__main__":
    main()
