"""The dataflow alone: real workers, threads and sockets, with no log and no clients.

Every window holds the same span of the stream, so runs can be compared, and the time goes by phase.

    python benchmarks/dataflow.py --workload steady --rate 400000 --window 0.6 --cores 8
"""

import argparse
import cProfile
import multiprocessing
import os
import pstats
import resource
import time
from collections import Counter, defaultdict
from contextlib import nullcontext
from dataclasses import asdict
from pathlib import Path

import numpy as np
from feeds import ListFeed
from links import connect_all

from graphtide import Op
from graphtide.dataflow.exchange.routing import route
from graphtide.dataflow.exchange.tables import tell_all
from graphtide.dataflow.warmup import compile_for, compile_kernels
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.graph.partition import Partition
from graphtide.graph.snapshots import take_image
from graphtide.kernels.threads import Pool
from graphtide.model.files import load_model, stand_in
from graphtide.node.exchange.mesh import Mesh, Traffic
from graphtide.node.tuning import keep_freed_memory, share_interpreter_promptly
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.updates import check
from graphtide.snapshots.codec import decode, encode
from graphtide_lab.workloads.changes import edge_changes, vertex_changes
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.marketplace import LISTING_STRIDE, Edges, Marketplace, fitted_to
from graphtide_lab.workloads.scenario import TICKS_PER_SECOND, Scenario
from graphtide_lab.workloads.streams import open_stream

COUNTED = ("records", "rows_received", "sent_bytes", "deltas", "arcs_scanned", "outputs", "sleeps")
EDGES_AT_ONCE = 1 << 20
WARM_UP_WINDOWS = 3  # the first computes everything


class StreamFeed(ListFeed):
    """Some writers' streams as one worker's share of the log, a fixed number of ticks a window."""

    def __init__(self, scenario, index, schema):
        super().__init__()
        writers = range(index, scenario.market.shares, scenario.workers)
        self.streams = {writer: open_stream(scenario, writer) for writer in writers}
        self.market, self.schema, self.tick = scenario.market, schema, 0

    def fill(self, ticks):
        for tick in range(self.tick, self.tick + ticks):
            for writer, stream in self.streams.items():
                batch = check(stream.batch(tick).as_updates(self.market), self.schema)
                self.batches.append((tick * self.market.shares + writer + 1, batch))
        self.tick += ticks
        self.position = self.tick * self.market.shares


def edges_in_parts(market, share):
    edges = market.edges(share)
    for first in range(0, len(edges.kinds), EDGES_AT_ONCE):
        some = Edges._make(column[first : first + EDGES_AT_ONCE] for column in edges)
        yield edge_changes(Op.ADD_EDGE, some)


def build_image(market, index, workers, schema, pool):
    graph = Partition(schema, workers, index, pool=pool)
    for share in range(market.shares):
        numbers = np.arange(market.share_vertices) + share * market.share_vertices
        vertices = vertex_changes(Op.SET_FEATURES, numbers, market.features(share))
        for changes in (vertices, *edges_in_parts(market, share)):
            batch = check(changes.as_updates(market), schema)
            graph.apply(*route(batch, workers, widths=graph.widths)[index])
    return take_image(graph, 0)


def load_image(options, market, index, schema, pool):
    shape = f"{market.width}-{market.attribute_width}-{len(market.edge_types)}"
    name = f"{market.shares}-{shape}-{market.scale}-{index}-of-{options.workers}.snapshot"
    cached = options.cache and options.cache / name
    if cached and cached.exists():
        return decode(np.fromfile(cached, np.uint8).data)
    image = build_image(market, index, options.workers, schema, pool)
    if cached:
        with cached.open("wb") as file:
            file.writelines(encode(image))
    return image


def timed_window(worker, feed, mesh):
    """Seconds in each phase, and CPU seconds in all."""
    for exchange in tell_all(worker.grid):  # wait for those that are still generating updates
        mesh.run(exchange)
    marks, cpu_s = [], time.process_time()
    worker.on_phase = lambda phase: marks.append((phase, time.monotonic()))
    for exchange in worker.window(feed):
        mesh.run(exchange)
    phases = Counter()
    for (phase, began), (_, ended) in zip(marks, [*marks[1:], ("", time.monotonic())], strict=True):
        phases[phase] += ended - began
    return phases, time.process_time() - cpu_s


def read_cost(worker, market):
    """Seconds for each id, on listings drawn as ranking draws them when popularity is degree."""
    ranks = (np.random.default_rng(0).random(400_000) ** (1 / 0.23) * market.listings).astype(int)
    ids = market.ids(ranks * LISTING_STRIDE)
    ids = ids[UNKEYED.owners(ids, worker.grid.workers) == worker.index]
    began = time.thread_time()
    for some in np.array_split(ids, len(ids) // 64):
        worker.read(some)
    return (time.thread_time() - began) / len(ids)


def listed_ids(options, scenario):
    """The `--split` largest listings, and those of a flash sale."""
    numbers = np.arange(options.split, dtype=np.int32) * LISTING_STRIDE
    if options.split and options.workload is Workload.FLASH_SALE:
        numbers = np.union1d(numbers, scenario.sale(0))
    return scenario.market.ids(numbers)


def totals(traffic):
    sleeps = resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
    return {"sent_bytes": traffic.sent_bytes, "sleeps": sleeps}


def work(options, index, connections, results):
    if options.pin:
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[index :: options.workers])
    keep_freed_memory()
    share_interpreter_promptly()
    model = load_model(options.model.read_bytes() if options.model else stand_in(options.width))
    market = fitted_to(Marketplace(options.shares, 1, scale=options.scale), model.schema)
    pool = Pool(options.cores)
    seconds = (options.windows + WARM_UP_WINDOWS) * options.window
    scenario = Scenario(options.workload, market, options.workers, options.rate, 0, seconds, 0)
    image, traffic = load_image(options, market, index, model.schema, pool), Traffic()
    tuning = Tuning(options.hub_order, options.dense_fraction, most_direct=options.most_direct)
    worker = Worker(model, index, options.workers, image, tuning, pool=pool)
    worker.vertex_cuts.learn(listed_ids(options, scenario))
    del image
    feed, mesh = StreamFeed(scenario, index, model.schema), Mesh(index, connections, traffic)
    for exchange in tell_all(worker.grid):
        mesh.run(exchange)
    began = time.monotonic()
    for exchange in worker.join(feed):
        mesh.run(exchange)
    report = defaultdict(list, restore_s=time.monotonic() - began)
    worker.claim_memory()
    profile = cProfile.Profile()
    for window in range(-WARM_UP_WINDOWS, options.windows):
        if window == 0:
            before = asdict(worker.counters) | totals(traffic)
        feed.fill(round(options.window * TICKS_PER_SECOND) * (window > -WARM_UP_WINDOWS))
        with profile if options.profile and window >= 0 else nullcontext():
            phases, cpu_s = timed_window(worker, feed, mesh)
        report["phases"].append(phases)
        report["cpu_s"].append(cpu_s)
    after = asdict(worker.counters) | totals(traffic)
    report["counters"] = {name: (after[name] - before[name]) / options.windows for name in after}
    began = time.monotonic()
    worker.image()
    report["image_s"] = time.monotonic() - began
    report["read_s"], report["hubs"] = read_cost(worker, market), worker.counters.hubs
    report["peak_mib"] = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    if options.profile and index == 0:
        rows = sorted(pstats.Stats(profile).stats.items(), key=lambda item: -item[1][2])
        for (_, line, name), row in rows[:24]:
            print(f"{name.split(' of ')[0]}:{line} {row[2] / options.windows * 1e3:.1f},", end=" ")
        print("ms a window, on the first thread", flush=True)
    results.put(dict(report))


def show(reports):
    def mean(name):
        return np.mean([report[name] for report in reports], axis=0)

    names = list(reports[0]["phases"][-1])
    phases = 1e3 * np.array(  # [workers, windows, phases]
        [[[each[name] for name in names] for each in report["phases"]] for report in reports]
    )
    print("for each worker and window:")
    for name in COUNTED:
        print(f"  {name} {np.mean([report['counters'][name] for report in reports]):,.0f}", end="")
    by_phase = np.median(phases[:, WARM_UP_WINDOWS:], axis=(0, 1)).round(1).tolist()
    print(f"\n  ms: {dict(zip(names, by_phase, strict=True))}")
    walls = phases.sum(axis=2).max(axis=0)
    print(
        f"restore {mean('restore_s'):.2f} s, rebuild {walls[0]:.0f} ms, "
        f"image {mean('image_s') * 1e3:.0f} ms, hubs {mean('hubs'):.0f}, "
        f"read {mean('read_s') * 1e9:.0f} ns an id, "
        f"peak {sum(report['peak_mib'] for report in reports):.0f} MiB in all with the generator"
    )
    walls, cpu_ms = walls[WARM_UP_WINDOWS:], mean("cpu_s")[WARM_UP_WINDOWS:].mean() * 1e3
    print(
        f"CPU of all workers {cpu_ms * len(reports):.1f} ms, "
        f"wall max {walls.max():.1f} median {np.median(walls):.1f} ms"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", type=Workload, default=Workload.STEADY)
    parser.add_argument("--rate", type=float, default=12_000, help="updates a second, in all")
    parser.add_argument("--window", type=float, default=0.5, help="seconds of stream in each")
    parser.add_argument("--windows", type=int, default=10)
    parser.add_argument("--shares", type=int, default=8)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--cores", type=int, default=8, help="for each worker")
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--width", type=int, default=16)
    parser.add_argument("--model", type=Path, help="a model file, in place of the stand-in")
    parser.add_argument("--hub-order", type=int, default=Tuning().hub_order)
    parser.add_argument("--dense-fraction", type=float, default=Tuning().dense_fraction)
    parser.add_argument("--most-direct", type=int, default=Tuning().most_direct)
    parser.add_argument("--split", type=int, default=0, help="how many vertices to split")
    parser.add_argument("--link", type=float, help="MB/s that each may send; under `unshare -rn`")
    parser.add_argument("--pin", action="store_true", help="give each worker its share of the CPUs")
    parser.add_argument("--profile", action="store_true", help="list the costliest functions")
    parser.add_argument("--cache", type=Path, help="a folder of your own, to keep the graph in")
    options = parser.parse_args()
    compile_kernels()
    if options.model:
        compile_for(load_model(options.model.read_bytes()))
    results = multiprocessing.Queue()
    connections = connect_all(options.workers, options.most_direct, options.link)
    processes = [
        multiprocessing.Process(target=work, args=(options, index, links, results), daemon=True)
        for index, links in enumerate(connections)
    ]
    for process in processes:
        process.start()
    show([results.get(timeout=600) for _ in processes])


if __name__ == "__main__":
    main()
