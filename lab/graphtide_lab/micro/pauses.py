"""The longest that each chore holds up one worker of a large cluster, in wall-clock time.

    python -m graphtide_lab.micro.pauses --workers 125 --shares 8 --cores 8
    python -m graphtide_lab.micro.pauses --workers 1000

The worker is that of `one_of_many.py`. Each chore is run between or inside ordinary windows.
"""

import argparse
import multiprocessing
import pickle
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np
import psutil

from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.exchange.rounds import END, Chunk, carrying
from graphtide.dataflow.ports import Audit
from graphtide.dataflow.warmup import compile_kernels
from graphtide.dataflow.worker import Worker
from graphtide.graph.arcs import Arcs
from graphtide.graph.changes import Changes
from graphtide.graph.edge_count import EdgeCounter
from graphtide.graph.lists import Lists
from graphtide.graph.partition import HUB_ORDER
from graphtide.graph.restoring import restore
from graphtide.graph.snapshots import Save
from graphtide.graph.unsplit import edges_of, follow_list, keep_gathered
from graphtide.graph.views import SPLIT
from graphtide.kernels.threads import Pool
from graphtide.model.files import load_model, stand_in
from graphtide.node import tuning
from graphtide.protocol.partition import UNKEYED
from graphtide.snapshots.migration import FlatImage, upgrade
from graphtide_lab.micro import made_up_partition as made_up
from graphtide_lab.micro.made_up_partition import (
    EDGE_CHANGES,
    FEATURE_CHANGES,
    RANDOM,
    Array,
    chunks_of,
)
from graphtide_lab.micro.one_of_many import say
from graphtide_lab.workloads.marketplace import SHARE_EDGES, SHARE_VERTICES

WINDOW_S, WIDTH = 0.6, 16
COSTS = defaultdict[str, list[tuple[float, int]]](list)  # milliseconds, and MiB of fresh pages


@contextmanager
def timed(name: str) -> Iterator[None]:
    resident_bytes, began_s = psutil.Process().memory_info().rss, time.perf_counter()
    yield
    took_s = time.perf_counter() - began_s
    COSTS[name].append((took_s * 1e3, (psutil.Process().memory_info().rss - resident_bytes) >> 20))


def report() -> None:
    for name, costs in COSTS.items():
        (median_ms, _), (most_ms, most_mib) = np.median(costs, axis=0), np.max(costs, axis=0)
        print(f"  {name:42} {len(costs):3} times: median {median_ms:4.0f} ms,", end=" ")
        print(f"at most {most_ms:4.0f} ms and {most_mib:.0f} MiB")
    COSTS.clear()


def run_alone(exchange: Any, grid: Grid, chunks: Iterable[Array] = ()) -> int:
    """Carry out a round in which one member sends these chunks of rows. Returns the bytes sent."""
    peers, sent, woken = grid.peers, 0, threading.Semaphore(0)
    exchange.wake = woken.release
    member = next(peer for peer in peers if peer in grid.members)
    arriving = chain(
        ((peer, END) for peer in peers if peer != member),
        ((member, Chunk(0, data)) for data in chunks),
        [(member, END)],
    )
    while not exchange.is_over:
        while due := exchange.advance():
            for peer in due:
                while chunk := exchange.next_chunk(peer):
                    sent += len(chunk.data)
        if exchange.work() or exchange.is_over:
            continue
        if exchange.has_room(member) and (arrival := next(arriving, None)):
            exchange.receive(*arrival)
        elif exchange.is_computing:
            woken.acquire()
    return sent


def run_layers(worker: Worker, chunks_by_layer: Iterable[Iterable[Array]]) -> int:
    """Returns the bytes sent."""
    rounds = zip(worker._run_layers([]), chunks_by_layer, strict=True)
    return sum(run_alone(exchange, worker.grid, chunks) for exchange, chunks in rounds)


class Rig:
    """A worker, and windows for it. Two sets of rows take turns, as drawing them is slow."""

    def __init__(self, options: argparse.Namespace, image: FlatImage, degrees: Array) -> None:
        ids, self.shares = image.neighbour_ids, options.shares
        model, pool = load_model(stand_in()), Pool(options.cores)
        self.worker = worker = Worker(model, 0, options.workers, None, pool=pool)
        restore(worker.graph, upgrade(image))
        del image
        tuning.return_freed_memory()
        worker.claim_memory()
        numbers = worker.graph.index.find(ids)

        def whole_rows(layer: int, some: Array | slice) -> Iterator[Array]:
            return chunks_of(worker, layer, numbers[some], degrees[some], made_up.first_rows)

        run_layers(worker, [whole_rows(layer, slice(None)) for layer in (0, 1)])
        worker._publish()
        by_features = FEATURE_CHANGES / SHARE_VERTICES * WINDOW_S
        rates = 0, by_features + EDGE_CHANGES / SHARE_EDGES * WINDOW_S
        self._rows = [
            [
                list(whole_rows(layer, made_up.draw_changed(degrees, by_features, rate)))
                for layer, rate in enumerate(rates)
            ]
            for _ in range(2)
        ]

    def records(self) -> tuple[Array, Array]:
        return made_up.records_of(self.worker, WINDOW_S * self.shares)

    def window(self, name: str, first: Callable[[Changes], object] = lambda _: None) -> None:
        worker, records = self.worker, self.records()
        self._rows.reverse()
        with timed(name):
            worker._changes = Changes()
            first(worker._changes)
            worker.graph.apply(*records, worker._changes)
            run_layers(worker, self._rows[0])
            worker.vertex_cuts.survey(worker._changes)
            worker._publish()


def first_windows(rig: Rig) -> None:
    rig.window("the first window")
    rig.window("the second")
    for _ in range(8):
        rig.window("a later window")
    with timed("statistics"):
        rig.worker.graph.largest_hubs(8)
        rig.worker.graph.fullness()
    counter = EdgeCounter(rig.worker.graph)
    for _ in range(5):
        with timed("counting edges"):
            counter.count()


def audits(rig: Rig) -> None:
    for stripe, stripes in ((0, 1024), (1, 1024), (2, 1024), (0, 256), (0, 61)):
        rig.worker._due_audit = Audit(0, stripe, stripes)
        with timed(f"an audit of 1/{stripes}"):
            rig.worker.audit()
            audit: Any = rig.worker._audit
            for exchange in carrying(*audit.exchanges()):
                run_alone(exchange, rig.worker.grid)
        rig.worker._publish()


def snapshots(rig: Rig) -> None:
    for _ in range(2):
        with timed("beginning a save"):
            save = Save(rig.worker.graph, lambda _: None)
        rig.window("the window after that")
        while True:
            with timed("a step"):
                if save.advance(0):
                    break


def dumps(rig: Rig) -> None:
    for _ in range(3):
        with timed("beginning a dump"):
            dump = rig.worker.begin_dump()
        rig.window("a window that it outlasts")
        while not dump.has_ended:
            with timed("a slice of it"):
                rig.worker.advance_dump()


def list_growth(rig: Rig) -> None:
    """A list of its own, which is one entry short of doubling its table."""
    for order in (18, 22, 24):
        lists, keys = Lists(HUB_ORDER, rig.worker.graph.pool, 1), np.arange((3 << order - 2) + 1)
        lists.extend_to(2)
        lists.change(Arcs(1 + 0 * keys[1:], keys[1:], 1 + 0 * keys[1:]))
        with timed(f"doubling a list of {len(keys):,}"):
            lists.change(Arcs(1 + keys[:1], keys[:1], 1 + keys[:1]))


def vertex_cuts(rig: Rig) -> None:
    graph = rig.worker.graph
    for _ in range(3):
        hubs = graph.hubs.vertices.array[graph.hubs.owned]
        hubs = hubs[graph.flags[hubs] & SPLIT == 0]
        largest = graph.ids[hubs[[graph.lists.lengths(hubs).argmax()]]]
        rig.window("a window that splits a hub", partial(graph.split, largest))


def unsplitting(rig: Rig) -> None:
    """The largest hubs that may leave. The worker keeps their edges before it splits them."""
    graph = rig.worker.graph
    hubs = graph.hubs.vertices.array[graph.hubs.owned]
    hubs = hubs[(graph.flags[hubs] & SPLIT == 0) & (graph.lists.lengths(hubs) <= 1 << 15)]
    for ids in graph.ids[hubs[graph.lists.lengths(hubs).argsort()[-3:]]][:, np.newaxis]:
        edges, listed = edges_of(graph, ids), graph.split_list.with_vertices(ids).with_leaving(ids)
        rig.window(
            "a window that splits it", partial(follow_list, graph, listed, is_symmetric=True)
        )
        with timed("keeping its gathered edges"):
            keep_gathered(graph, edges)
        left = listed.without_leaving()
        rig.window(
            "a window in which it leaves", partial(follow_list, graph, left, is_symmetric=True)
        )


def index_growth(rig: Rig) -> None:
    """Strangers fill the table to its limit, untimed. Then it grows as windows add more."""
    graph = rig.worker.graph
    table, ids = (
        graph.index.table,
        RANDOM.integers(2**63, size=graph.index._capacity - len(graph.index)),
    )
    graph.add_vertices(ids[UNKEYED.owners(ids, graph.workers) != 0])
    graph.index.add(RANDOM.integers(2**63, size=graph.index._capacity - len(graph.index)))
    while graph.index.table is table:
        with timed("adding a window's ids, as the index grows"):
            graph.index.add(RANDOM.integers(2**63, size=int(EDGE_CHANGES * WINDOW_S * rig.shares)))
    with timed("freeing the old table"):
        del table
        for reader in (rig.worker.reader, rig.worker._audit_reader, rig.worker._dump_reader):
            reader._view = rig.worker._view = None


CHORES = {
    each.__name__: each
    for each in (audits, snapshots, dumps, vertex_cuts, unsplitting, list_growth, index_growth)
}


def draw(options: argparse.Namespace) -> list[Any]:
    """In another process, so that drawing leaves no warm pages in this one's heap."""
    if options.cache and options.cache.exists():
        return list(pickle.loads(options.cache.read_bytes()))
    with multiprocessing.Pool(1) as pool:
        drawn = list(pool.apply(made_up.draw_image, [options.workers, WIDTH, 1, options.shares]))
    if options.cache:
        options.cache.write_bytes(pickle.dumps(drawn))
    return drawn


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--shares", type=int, default=1, help="that each worker holds")
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--chores", nargs="*", choices=CHORES, default=CHORES)
    parser.add_argument("--cache", type=Path, help="a file that keeps the partition between runs")
    options = parser.parse_args()
    drawn = draw(options)
    tuning.keep_freed_memory()
    tuning.share_interpreter_promptly()
    compile_kernels()
    rig = Rig(options, drawn.pop(0), drawn.pop())
    say(f"{len(rig.worker.graph.ids):,} vertices and mirrors")
    for chore in (first_windows, *map(CHORES.__getitem__, options.chores)):
        chore(rig)
        say(chore.__name__)
        report()


if __name__ == "__main__":
    main()
