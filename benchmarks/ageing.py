"""Does a worker slow with age? Three replicas of the dataflow take turns in the same processes.

`young` has just loaded the graph. `old` has been through `--minutes` of stream, in long windows.
`restored` has the old one's graph, from a snapshot. Whatever slows the machine slows all three.

    python benchmarks/ageing.py --rate 200000 --minutes 50
"""

import argparse
import copy
import multiprocessing
from pathlib import Path

import numpy as np
from dataflow import StreamFeed, connect_all, load_image, timed_window

from graphtide.dataflow.warmup import compile_kernels
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.kernels.threads import Pool
from graphtide.model.files import load_model, stand_in
from graphtide.node.exchange.mesh import Mesh, Traffic
from graphtide.node.tuning import keep_freed_memory
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.marketplace import Marketplace
from graphtide_lab.workloads.scenario import TICKS_PER_SECOND, Scenario

AGEING_WINDOW_S = 15
SETTLING_WINDOWS = 4
PHASES = ("route", "apply", "layer 1", "layer 2", "publish")


def work(options, index, connections, results):
    keep_freed_memory()
    model, market = load_model(stand_in(16)), Marketplace(options.shares, 1, 16, 1.0)
    seconds = 60 * options.minutes + options.windows * options.window
    scenario = Scenario(Workload.STEADY, market, options.shares, options.rate, 0, seconds, 0)
    mesh = Mesh(index, connections, Traffic())

    def start(image, feed):
        worker = Worker(model, index, options.shares, image)
        for exchange in worker.join(feed):
            mesh.run(exchange)
        timed_window(worker, feed, mesh)
        return worker, feed

    def advance(worker, feed, seconds):
        feed.fill(round(seconds * TICKS_PER_SECOND))
        phases, cpu_s = timed_window(worker, feed, mesh)
        return [*(phases[name] for name in PHASES), cpu_s]

    image = load_image(options, market, index, model.schema, Pool())
    old, its_feed = start(image, StreamFeed(scenario, index, model.schema))
    for second in range(0, 60 * options.minutes, AGEING_WINDOW_S):
        if index == 0 and second % 60 == 0:
            print(f"minute {second // 60}", end="\r", flush=True)
        advance(old, its_feed, AGEING_WINDOW_S)
    replicas = {
        "young": start(image, StreamFeed(scenario, index, model.schema)),
        "old": (old, its_feed),
        "restored": start(old.image(), copy.deepcopy(its_feed)),
    }
    turns = [
        [advance(*replica, options.window) for replica in replicas.values()]
        for _ in range(SETTLING_WINDOWS + options.windows)
    ]
    results.put(dict(zip(replicas, np.mean(turns[SETTLING_WINDOWS:], axis=0), strict=True)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=200_000, help="updates a second, in all")
    parser.add_argument("--minutes", type=int, default=50)
    parser.add_argument("--window", type=float, default=0.5, help="seconds of stream in each")
    parser.add_argument("--windows", type=int, default=40)
    parser.add_argument("--shares", type=int, default=8)
    parser.add_argument("--cache", type=Path, help="a folder of your own, to keep the graph in")
    options = parser.parse_args()
    options.workers = options.shares
    compile_kernels()
    results = multiprocessing.Queue()
    for index, links in enumerate(connect_all(options.shares, Tuning().most_direct)):
        arguments = options, index, links, results
        multiprocessing.Process(target=work, args=arguments, daemon=True).start()
    reports = [results.get(timeout=3600) for _ in range(options.shares)]
    print("\nms for each worker and window:", *PHASES, "CPU in all", sep=" | ")
    for name in reports[0]:
        phases = np.mean([report[name] for report in reports], axis=0) * 1e3
        print(name, *phases.round(1), sep=" | ")


if __name__ == "__main__":
    main()
