"""One worker of a large cluster, without the others: its memory, and the CPU time of its windows.

    python -m graphtide_lab.micro.one_of_many --workers 250

Its partition has the marketplace's degrees, and random neighbours. The rows that it is sent are
drawn at the rates that the base stream gives. What it sends is packed and thrown away, so neither
carrying nor the network's own cost is counted.
"""

import argparse
import cProfile
import multiprocessing
import pstats
import resource
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from itertools import chain
from types import SimpleNamespace
from typing import Any

import numpy as np
import psutil

from graphtide import Op
from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.exchange.packing import deal, pack
from graphtide.dataflow.exchange.rounds import END, Chunk
from graphtide.dataflow.reserve import reserve_for
from graphtide.dataflow.warmup import compile_kernels
from graphtide.dataflow.worker import Worker
from graphtide.graph.changes import Changes
from graphtide.graph.columns import distinct
from graphtide.graph.entries import NUMBER_SHIFT
from graphtide.graph.partition import Partition
from graphtide.graph.records import OP_SHIFT
from graphtide.graph.restoring import restore
from graphtide.graph.rows import Versions
from graphtide.graph.vertex_cut import giant_length
from graphtide.graph.views import OWNED, SPLIT
from graphtide.kernels.threads import Pool
from graphtide.model.files import load_model, stand_in
from graphtide.node import tuning
from graphtide.node.memory import resident_heap_bytes
from graphtide.protocol.partition import UNKEYED
from graphtide.snapshots.migration import FlatImage, upgrade
from graphtide_lab.workloads.marketplace import (
    SHARE_EDGES,
    SHARE_VERTICES,
    Marketplace,
)
from graphtide_lab.workloads.numbering import LISTING_STRIDE

Array = np.ndarray

RANDOM = np.random.default_rng(0)
BUYERS = SHARE_VERTICES * 5 // 6
EDGE_CHANGES, FEATURE_CHANGES = 1320, 180  # a second, in a share
LANES_AT_ONCE = 1 << 16


def owned_ids(count: int, workers: int) -> Array:
    found: list[Array] = []
    while sum(map(len, found)) < count:
        ids = RANDOM.integers(2**63, size=1 << 20)
        found.append(ids[UNKEYED.owners(ids, workers) == 0])
    return np.concatenate(found)[:count]


def draw_image(
    workers: int, width: int, density: float, shares: int = 1
) -> tuple[FlatImage, Array]:
    """The image, and the degree of each of its neighbours."""
    market, buyers = Marketplace(workers * shares, 1), BUYERS * shares
    edges = int(SHARE_EDGES * shares * density)
    degrees = market.degrees(np.arange(0, market.vertices, LISTING_STRIDE, dtype=np.int32))
    degrees = (degrees * density).round().astype(int)
    giants = np.flatnonzero(degrees > giant_length(workers))
    own = degrees[len(giants) + workers // 2 :: workers]
    to_listings = np.searchsorted(degrees.cumsum(), RANDOM.integers(degrees.sum(), size=edges))
    to_buyers = market.listings + RANDOM.integers(buyers * workers, size=own.sum())
    numbers, entries = np.unique(np.append(to_listings, to_buyers), return_inverse=True)
    lengths = np.append(RANDOM.multinomial(edges, np.full(buyers, 1 / buyers)), own)
    ids, split = market.ids(numbers), market.ids(giants)
    ids[UNKEYED.owners(ids, workers) == 0] ^= 1 << 62  # so that nearly all are mirrors
    split = split[UNKEYED.owners(split, workers) != 0]
    features = RANDOM.standard_normal((len(lengths), width), np.float32)
    entries = entries << NUMBER_SHIFT | 1
    image = FlatImage(0, owned_ids(len(lengths), workers), features, lengths, ids, entries, split)
    return image, np.append(degrees, edges // buyers)[numbers.clip(0, len(degrees))].astype(
        np.float32
    )


def draw_by_degree(graph: Partition, count: int) -> Array:
    """Owned vertices that are not split."""
    is_plain = graph.flags & (OWNED | SPLIT) == OWNED
    weights = (graph.lists.lengths(np.arange(len(is_plain))) * is_plain).cumsum()
    return np.searchsorted(weights, RANDOM.integers(1, weights[-1], size=count))


def records_of(worker: Worker, seconds: float) -> tuple[Array, Array]:
    """Additions of strangers, removals of edges that are there, and feature changes."""
    graph, count = worker.graph, int(EDGE_CHANGES * seconds)
    homes = draw_by_degree(graph, 2 * count)
    lengths, entries, _ = graph.lists.gather(homes[count:])
    picked = entries[lengths.cumsum() - 1 - RANDOM.integers(lengths)] >> NUMBER_SHIFT
    strangers = RANDOM.integers(2**63, size=2 * count)
    strangers = strangers[UNKEYED.owners(strangers, graph.workers) != 0][:count]
    neighbours = np.append(strangers, graph.ids[picked])
    ops = np.repeat([Op.ADD_EDGE, Op.REMOVE_EDGE], count)
    edges = np.column_stack([graph.ids[homes], neighbours, ops << OP_SHIFT])
    featured = graph.ids[RANDOM.choice(graph.owned(), int(FEATURE_CHANGES * seconds))]
    settings = np.column_stack([featured, featured, 0 * featured + (Op.SET_FEATURES << OP_SHIFT)])
    features = RANDOM.standard_normal((len(featured), graph.width), np.float32)
    return np.vstack([edges, settings]), features


def first_rows(old: Array, degrees: Array, step: float) -> Array:
    return np.asarray(
        RANDOM.standard_normal(old.shape, np.float32).clip(0 if step else -np.inf) / 2
    )


def changed_rows(old: Array, degrees: Array, step: float) -> Array:
    """New features; or a hidden row after one neighbour's have changed, which always moves the
    mean, and may move maxima. It is a little kind to rows that have several changes in a window."""
    if not step:
        return first_rows(old, degrees, step)
    share = 1 / degrees[:, np.newaxis]
    means, peaks = RANDOM.standard_normal((2, *old.shape), np.float32)
    peaks *= 0.4 * (RANDOM.random(old.shape, np.float32) < 2 * share)
    weights = RANDOM.uniform(-1, 1, (2 * old.shape[1], old.shape[1])) / (2 * old.shape[1]) ** 0.5
    moved = np.einsum("vi,io->vo", np.hstack([2**0.5 * share * means, peaks]), np.float32(weights))
    return np.asarray(old + moved * (old > 0)).clip(0)


def chunks_of(
    worker: Worker, layer: int, numbers: Array, degrees: Array, draw: Callable[..., Array]
) -> Iterator[Array]:
    """What the owners of these mirrors would send, by way of carriers."""
    graph, step = worker.graph, worker.layers[0].inputs.weights.update.output_step * layer
    owners = UNKEYED.owners(graph.ids[numbers], graph.workers).astype(np.int16)
    order = np.lexsort((RANDOM.random(len(owners), np.float32), owners))  # as after long churn
    order, count = order[owners[order] != 0], LANES_AT_ONCE // graph.width
    for first in range(0, len(order), count):
        some = order[first : first + count]
        old = worker.layers[layer].rows.array[numbers[some]]
        new = draw(old, degrees[some], step)
        new = np.rint(new / step) * np.float32(step) + np.float32(0) if step else new
        slots, none = np.arange(1, len(some) + 1, dtype=np.int32), np.zeros((1, 1), np.int64)
        rows = Versions(new, old, slots, none[0], none, True)
        index = SimpleNamespace(hashes=graph.index.hashes[numbers[some]])
        sender: Any = SimpleNamespace(worker=0, ids=graph.ids[numbers[some]], lookup=index)
        are_whole, audiences = np.full(len(some), draw is first_rows), np.ones_like(slots)
        packed = pack(sender, rows, step, np.arange(len(some)), are_whole, audiences[np.newaxis])
        senders, counts = np.unique(owners[some], return_counts=True)
        runs = np.column_stack([senders, counts.cumsum()]).astype(np.int32)
        yield deal(packed._replace(runs=runs), members=1)[0][0]


def all_rows(worker: Worker, layer: int, numbers: Array) -> Iterator[Array]:
    """A slice at a time, so that drawing adds little to the peak."""
    for some in np.array_split(numbers, 64):
        yield from chunks_of(worker, layer, some, some, first_rows)


def draw_changed(degrees: Array, by_chance: float, by_degree: float) -> Array:
    """A slice at a time, so that drawing adds little to the peak."""
    changed = [
        RANDOM.random(len(some)) < -np.expm1(-by_chance - by_degree * some)
        for some in np.array_split(degrees, 64)
    ]
    return np.flatnonzero(np.concatenate(changed))


def add_celebrities(changed: list[Array], degrees: Array, count: int) -> list[Array]:
    """So many get new features, which changes the hidden rows of a tenth of the buyers each."""
    if not count:
        return changed
    buyers = np.flatnonzero(degrees == degrees[-1])
    followers = buyers[RANDOM.random(len(buyers), np.float32) > 0.9**count]
    largest = np.argpartition(degrees, -count)[-count:]
    return [distinct(np.append(*each)) for each in zip(changed, (largest, followers), strict=True)]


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


def read_ns(worker: Worker) -> float:
    """For each id, of vertices drawn by degree, about as many at a time as a turn of reads has."""
    ids = worker.graph.ids[draw_by_degree(worker.graph, 20_000)]
    began = time.thread_time()
    for some in np.split(ids, 100):
        worker.read(some)
    return (time.thread_time() - began) / len(ids) * 1e9


def clocks() -> Array:
    """The CPU time of all threads, and the wall time."""
    return np.array([time.process_time(), time.monotonic()])


def say(what: str) -> None:
    peak, now = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss, psutil.Process().memory_info()
    print(f"{what}: {now.rss >> 20} MiB, at most {peak >> 10}, CPU {time.process_time():.1f} s")


def say_reserve(worker: Worker) -> None:
    state, copies, working = (size >> 20 for size in reserve_for(worker)[:3])
    freed = (resident_heap_bytes() - (tuning.allocated_heap_bytes() or 0)) >> 20
    print(f"reserve, MiB: {state} for state, {copies} for copies and {working} for work;", end=" ")
    print(f"the heap has {freed} of the last two already")


def measure(options: argparse.Namespace, image: FlatImage, degrees: Array) -> None:
    ids, width = image.neighbour_ids, options.width
    worker = Worker(load_model(stand_in(width)), 0, options.workers, None, pool=Pool(options.cores))
    say(f"{len(ids):,} mirrors, {len(image.split_ids)} split")
    restore(worker.graph, upgrade(image))
    del image
    tuning.return_freed_memory()
    worker.claim_memory()
    say("restored")
    numbers = worker.graph.index.find(ids).astype(np.int32)
    run_layers(worker, [all_rows(worker, layer, numbers) for layer in (0, 1)])
    worker._publish()
    say("rebuilt")
    by_features = FEATURE_CHANGES / SHARE_VERTICES * options.window
    by_edges = by_features + EDGE_CHANGES / SHARE_EDGES / options.density * options.window
    profile, times, during_ns, between_ns = cProfile.Profile(time.thread_time), [], [], []
    for window in range(options.windows + 1):
        changed = [draw_changed(degrees, by_features, by_degree) for by_degree in (0, by_edges)]
        changed = add_celebrities(changed, degrees, options.celebrities)
        chunks = [
            list(chunks_of(worker, layer, numbers[some], degrees[some], changed_rows))
            for layer, some in enumerate(changed)
        ]
        records, began = records_of(worker, options.window * options.shares), clocks()
        if options.profile and window:
            profile.enable()
        worker._changes = Changes()
        worker.graph.apply(*records, worker._changes)
        sent = run_layers(worker, chunks)
        profile.disable()
        paused = clocks()
        during_ns.append(read_ns(worker))
        began += clocks() - paused
        worker._publish()
        times.append(clocks() - began)
        between_ns.append(read_ns(worker))
    received = sum(len(chunk) for layer in chunks for chunk in layer)
    say(f"{len(changed[1]):,} rows, {received / 1e6:.1f} MB in and {sent / 1e6:.1f} MB to carriers")
    for name, ms in zip(("CPU", "wall time"), 1e3 * np.transpose(times[1:]), strict=True):
        print(f"window {name}: median {np.median(ms):.0f}, most {ms.max():.0f} ms")
    print(f"a read: {np.median(between_ns):.0f} ns an id, {np.median(during_ns):.0f} in a window")
    worker.image()
    say("copied")
    say_reserve(worker)
    if options.profile:
        pstats.Stats(profile).sort_stats("tottime").print_stats(22)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=250)
    parser.add_argument("--shares", type=int, default=1, help="for each worker")
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--window", type=float, default=0.7, help="seconds of stream in each")
    parser.add_argument("--windows", type=int, default=10)
    parser.add_argument("--width", type=int, default=16)
    parser.add_argument("--density", type=float, default=1.0, help="edges, over the marketplace's")
    parser.add_argument("--celebrities", type=int, default=0, help="that change in each window")
    parser.add_argument("--profile", action="store_true")
    options = parser.parse_args()
    with multiprocessing.Pool(1) as pool:  # so that drawing does not count towards the peak
        drawn: list[Any] = list(
            pool.apply(
                draw_image, [options.workers, options.width, options.density, options.shares]
            )
        )
    tuning.keep_freed_memory()
    compile_kernels()
    measure(options, drawn.pop(0), drawn.pop())


if __name__ == "__main__":
    main()
