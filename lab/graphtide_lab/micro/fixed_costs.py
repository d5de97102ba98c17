"""What a window costs each of many workers when it carries almost nothing: calls, not rows.

    python -m graphtide_lab.micro.fixed_costs --workers 250

All the workers are in this process and take each round in turn, so no socket's cost is counted.
Each has a few hundred vertices, and hears a few rows from every peer in each layer.
"""

import argparse
import cProfile
import itertools
import pstats
import time
from typing import Any

import numpy as np

from graphtide import Op, Updates
from graphtide.dataflow.in_process import run_together
from graphtide.dataflow.ports import EmptyFeed, Offer
from graphtide.dataflow.warmup import compile_kernels
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.model.files import load_model, stand_in
from graphtide.protocol.batches import Batches
from graphtide.protocol.updates import Batch, check

RANDOM, MODEL = np.random.default_rng(0), load_model(stand_in())
VERTICES, EDGES, CHANGES = 300, 1500, 5  # for each worker


class ListFeed(EmptyFeed):
    """Stands in for the log. It offers every batch that it holds."""

    def __init__(self) -> None:
        self.position, self.batches = 0, list[tuple[int, Batch]]()

    def append(self, batch: Batch) -> None:
        self.position += 1
        self.batches.append((self.position, batch))

    def offer(self) -> Offer:
        return Offer(self.position, behind=False)

    def peek(self, position: int) -> list[Batches]:
        return [Batches.of([each]) for each in self.batches]

    def take(self, position: int) -> list[Batches]:
        batches, self.batches = self.peek(position), []
        return batches

    def clock_at(self, position: int) -> int:
        return 0


def draw(workers: int, count: int, ops: list[Op]) -> Batch:
    """One edge in ten has one of the first `workers` vertices at an end. Those are split."""
    src, dst = RANDOM.integers(VERTICES * workers, size=(2, count))
    dst[::10] %= workers
    updates = Updates(RANDOM.choice(ops, count), src, dst, features=RANDOM.random((count, 16)))
    return check(updates, MODEL.schema)


def run_window(workers: list[Worker], feed: ListFeed) -> int:
    """Returns how many rounds it took."""
    rounds = itertools.count()

    def window(worker: Worker) -> Any:
        for exchange in worker.window(EmptyFeed() if worker.index else feed):
            next(rounds)
            yield exchange

    run_together(list(map(window, workers)))
    return next(rounds) // len(workers)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=250)
    parser.add_argument("--windows", type=int, default=3)
    parser.add_argument("--profile", action="store_true")
    options = parser.parse_args()
    compile_kernels()
    count, feed, tuning = options.workers, ListFeed(), Tuning(dense_fraction=1e9, memo_bytes=0)
    workers = [Worker(MODEL, index, count, None, tuning) for index in range(count)]
    for worker in workers:  # as they would when they join
        worker.graph.index.rekey(workers[0].graph.index.multipliers)
    workers[0].vertex_cuts.learn(np.arange(count))
    run_window(workers, feed)
    feed.append(draw(count, EDGES * count, [Op.ADD_EDGE]))
    run_window(workers, feed)
    profile, times = cProfile.Profile(), []
    for _ in range(options.windows):
        feed.append(draw(count, CHANGES * count, [Op.ADD_EDGE, Op.SET_FEATURES]))
        began = time.thread_time()
        rounds = (
            profile.runcall(run_window, workers, feed)
            if options.profile
            else run_window(workers, feed)
        )
        times.append((time.thread_time() - began) / count)
    messages = rounds * len(workers[0].grid.peers)
    print(f"{rounds} rounds, {messages} messages, {min(times) * 1e3:.1f} ms of CPU")
    if options.profile:
        pstats.Stats(profile).sort_stats("cumtime").print_stats(45)


if __name__ == "__main__":
    main()
