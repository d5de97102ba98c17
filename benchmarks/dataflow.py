"""The dataflow alone: real workers and sockets, one core each, with no log and no clients.

Every window holds the same span of the stream, so runs can be compared, and the time goes by phase.

    python benchmarks/dataflow.py --workload steady --rate 120000 --window 0.5
"""

import argparse
import cProfile
import multiprocessing
import pstats
import resource
import socket
import time
from collections import defaultdict
from contextlib import nullcontext
from dataclasses import asdict
from pathlib import Path

import numpy as np
from feeds import ListFeed
from variants import VARIANTS

from graphtide import Op, Updates
from graphtide.dataflow.grid import Grid
from graphtide.dataflow.rounds import tell_all
from graphtide.dataflow.routing import route
from graphtide.dataflow.warmup import compile_kernels
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.graph.partition import Partition
from graphtide.lab.bench.choices import Workload
from graphtide.lab.bench.marketplace import LISTING_STRIDE, Marketplace
from graphtide.lab.bench.scenario import TICKS_PER_SECOND, Scenario
from graphtide.lab.bench.streams import open_stream
from graphtide.log.snapshots.encoding import decode, encode
from graphtide.model.files import load_model, stand_in
from graphtide.node.exchange.mesh import Mesh, Traffic
from graphtide.node.tuning import keep_freed_memory
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.updates import Batch, check

PHASES = ("route", "graph, arcs 1", "rows 1", "outputs 1", "rows 2", "outputs 2, publish")


class StreamFeed(ListFeed):
    """One writer's stream as one worker's share of the log, a fixed number of ticks a window."""

    def __init__(self, scenario, index, schema):
        super().__init__()
        self.stream, self.market = open_stream(scenario, index), scenario.market
        self.index, self.schema, self.tick = index, schema, 0

    def fill(self, ticks):
        for tick in range(self.tick, self.tick + ticks):
            batch = check(self.stream.batch(tick).as_updates(self.market), self.schema)
            self.batches.append((tick * self.market.shares + self.index + 1, batch))
        self.tick += ticks
        self.position = self.tick * self.market.shares


def build_image(market, index, schema):
    graph = Partition(market.width)
    for share in range(market.shares):
        ids = market.ids(np.arange(market.share_vertices) + share * market.share_vertices)
        vertices = Updates(
            np.full(len(ids), Op.SET_FEATURES), ids, None, None, market.features(share)
        )
        graph.apply(*route(check(vertices, schema), market.shares)[index])
        buyers, listings, kinds = market.edges(share)
        none = np.zeros((0, market.width), np.float32)
        edges = Batch(0 * kinds, market.ids(buyers), market.ids(listings), kinds, none)
        graph.apply(*route(edges, market.shares)[index])
    return graph.image(0)


def load_image(options, market, index, schema):
    name = f"{market.shares}-{market.width}-{market.scale}-{index}.snapshot"
    cached = options.cache and options.cache / name
    if cached and cached.exists():
        return decode(np.fromfile(cached, np.uint8).data)
    image = build_image(market, index, schema)
    if cached:
        cached.write_bytes(b"".join(encode(image)))
    return image


def timed_window(worker, feed, mesh):
    """CPU seconds in each of PHASES, and seconds in all.

    The layers' rounds are taken to be the last two, so in a grid, trust the sum.
    """
    for exchange in tell_all(worker.grid):  # wait for those that are still generating updates
        mesh.run(exchange)
    began, marks = time.monotonic(), [time.thread_time()]
    for exchange in worker.window(feed):
        marks.append(time.thread_time())
        mesh.run(exchange)
        marks.append(time.thread_time())
    marks.append(time.thread_time())
    return np.diff([marks[0], marks[2], *marks[-5:]]), time.monotonic() - began


def read_cost(worker, market):
    """Seconds for each id, on listings drawn as ranking draws them when popularity is degree."""
    ranks = (np.random.default_rng(0).random(400_000) ** (1 / 0.23) * market.listings).astype(int)
    ids = market.ids(ranks * 6)
    ids = ids[UNKEYED.owners(ids, market.shares) == worker.index]
    began = time.thread_time()
    for some in np.array_split(ids, len(ids) // 64):
        worker.read(some)
    return (time.thread_time() - began) / len(ids)


def listed_ids(options, scenario):
    """The `--spread` largest listings, and those of a flash sale."""
    numbers = np.arange(options.spread, dtype=np.int32) * LISTING_STRIDE
    if options.spread and options.workload is Workload.FLASH_SALE:
        numbers = np.union1d(numbers, scenario.sale(0))
    return scenario.market.ids(numbers)


def work(options, index, connections, results):
    keep_freed_memory()
    model, market = (
        load_model(options.model.read_bytes() if options.model else stand_in(options.width)),
        Marketplace(options.shares, 1, options.width, options.scale),
    )
    ticks = round(options.window * TICKS_PER_SECOND)
    seconds = options.windows * options.window
    scenario = Scenario(options.workload, market, options.shares, options.rate, 0, seconds, 0)
    image, traffic = load_image(options, market, index, model.schema), Traffic()
    began = time.thread_time()
    tuning = Tuning(options.hub_order, options.dense_fraction, most_direct=options.most_direct)
    worker = Worker(model, index, options.shares, image, tuning)
    worker.spreading.learn(listed_ids(options, scenario))
    del image
    feed, mesh = StreamFeed(scenario, index, model.schema), Mesh(index, connections, traffic)
    for exchange in worker.join(feed):
        mesh.run(exchange)
    report = defaultdict(list, restore_s=time.thread_time() - began)
    profile = cProfile.Profile(time.thread_time)
    for window in range(options.windows + 2):
        if window == 2:
            before = asdict(worker.counters) | {"sent_bytes": traffic.sent_bytes}
        feed.fill(ticks if window else 0)
        with profile if options.profile and window >= 2 else nullcontext():
            phases, wall_s = timed_window(worker, feed, mesh)
        report["phases"].append(phases)
        report["wall_s"].append(wall_s)
    after = asdict(worker.counters) | {"sent_bytes": traffic.sent_bytes}
    report["counters"] = {name: (after[name] - before[name]) / options.windows for name in after}
    report["read_s"], report["hubs"] = read_cost(worker, market), worker.counters.hubs
    report["mirrors"], report["peers"] = worker.counters.mirrors, len(worker.grid.peers)
    report["peak_mib"] = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    if options.profile and index == 0:
        rows = sorted(pstats.Stats(profile).stats.items(), key=lambda item: item[1][2])
        costs = {name: row[2] for (_, _, name), row in rows}
        for name in sorted(costs, key=costs.get, reverse=True)[:20]:
            print(f"{name.split(' of ')[0]} {costs[name] / options.windows * 1e3:.0f},", end=" ")
        print("ms a window", flush=True)
    results.put(dict(report))


def connect_all(count, most_direct):
    connections = [{} for _ in range(count)]
    for one in range(count):
        for other in Grid(one, count, most_direct).peers:
            if one < other:
                connections[one][other], connections[other][one] = socket.socketpair()
    return connections


def show(reports):
    def mean(name):
        return np.mean([report[name] for report in reports], axis=0)

    phases = np.array([report["phases"] for report in reports]) * 1e3  # [workers, windows, phases]
    print("for each worker and window:")
    for name in ("records", "rows_received", "sent_bytes", "deltas", "arcs_scanned", "outputs"):
        print(f"  {name} {np.mean([report['counters'][name] for report in reports]):,.0f}", end="")
    by_phase = phases[:, 2:].mean(axis=(0, 1)).round(1).tolist()
    print(f"\n  ms: {dict(zip(PHASES, by_phase, strict=True))}")
    by_worker, walls = phases[:, 2:].sum(axis=2).mean(axis=1), mean("wall_s")[2:] * 1e3
    records = [report["counters"]["records"] for report in reports]
    mirrors = [report["mirrors"] for report in reports]
    print(
        f"peers {mean('peers'):.0f}, most over mean: "
        f"records {max(records) / np.mean(records):.2f}, "
        f"mirrors {max(mirrors) / np.mean(mirrors):.2f}"
    )
    print(
        f"restore {mean('restore_s'):.2f} s, rebuild {phases[:, 0].sum(axis=1).mean():.0f} ms, "
        f"hubs {mean('hubs'):.0f}, read {mean('read_s') * 1e9:.0f} ns an id, "
        f"peak {max(report['peak_mib'] for report in reports):.0f} MiB with the generator"
    )
    print(
        f"wall median {np.median(walls):.0f} max {walls.max():.0f} ms, "
        f"busiest {by_worker.max() / by_worker.mean():.2f}, window CPU {by_worker.mean():.1f} ms"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", type=Workload, default=Workload.STEADY)
    parser.add_argument("--rate", type=float, default=12_000, help="updates a second, in all")
    parser.add_argument("--window", type=float, default=0.5, help="seconds of stream in each")
    parser.add_argument("--windows", type=int, default=10)
    parser.add_argument("--shares", type=int, default=8)
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--width", type=int, default=16)
    parser.add_argument("--model", type=Path, help="a model file that takes --width features")
    parser.add_argument("--hub-order", type=int, default=Tuning().hub_order)
    parser.add_argument("--dense-fraction", type=float, default=Tuning().dense_fraction)
    parser.add_argument("--most-direct", type=int, default=Tuning().most_direct)
    parser.add_argument("--spread", type=int, default=0, help="how many vertices to spread")
    parser.add_argument("--profile", action="store_true", help="list the costliest functions")
    parser.add_argument("--variant", choices=VARIANTS)
    parser.add_argument("--cache", type=Path, help="a folder of your own, to keep the graph in")
    options = parser.parse_args()
    compile_kernels()
    if options.variant:
        VARIANTS[options.variant]()
    results = multiprocessing.Queue()
    processes = [
        multiprocessing.Process(target=work, args=(options, index, links, results), daemon=True)
        for index, links in enumerate(connect_all(options.shares, options.most_direct))
    ]
    for process in processes:
        process.start()
    show([results.get(timeout=600) for _ in processes])


if __name__ == "__main__":
    main()
