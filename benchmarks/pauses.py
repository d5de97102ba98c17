"""The longest that each chore holds up one worker of a large cluster, in wall-clock time.

    python benchmarks/pauses.py --workers 125 --shares 8 --cores 8
    python benchmarks/pauses.py --workers 1000

The worker is that of `one_of_many.py`. Each chore is run between or inside ordinary windows.
"""

import argparse
import multiprocessing
import pickle
import time
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import one_of_many
from one_of_many import EDGE_CHANGES, FEATURE_CHANGES, RANDOM, chunks_of, say

from graphtide.dataflow.ports import Audit
from graphtide.dataflow.warmup import compile_kernels
from graphtide.dataflow.worker import Worker
from graphtide.graph.changes import Changes
from graphtide.graph.hubs import SPREAD
from graphtide.graph.snapshots import restore
from graphtide.lab.bench.marketplace import SHARE_EDGES, SHARE_VERTICES
from graphtide.model.files import load_model, stand_in
from graphtide.model.threads import Pool
from graphtide.node import tuning
from graphtide.protocol.partition import UNKEYED

WINDOW_S = 0.6
TIMES_S = defaultdict(list)


@contextmanager
def timed(name):
    began_s = time.perf_counter()
    yield
    TIMES_S[name].append(time.perf_counter() - began_s)


def report():
    for name, times_s in TIMES_S.items():
        median, most = np.median(times_s) * 1e3, max(times_s) * 1e3
        print(f"  {name:36} {len(times_s):3} times, median {median:6.0f}, most {most:6.0f} ms")
    TIMES_S.clear()


class Rig:
    """A worker, and windows for it. Two sets of rows take turns, as drawing them is slow."""

    def __init__(self, options, image, degrees):
        ids, self.shares = image.neighbour_ids, options.shares
        pool = Pool(options.cores)
        self.worker = worker = Worker(load_model(stand_in()), 0, options.workers, None, pool=pool)
        restore(worker.graph, image)
        del image
        tuning.return_freed_memory()
        worker.claim_memory()
        one_of_many.run_layers(worker, [chunks_of(ids, -np.inf), chunks_of(ids, 0)])
        worker._publish()
        by_features = FEATURE_CHANGES / SHARE_VERTICES * WINDOW_S
        rates = (0, -np.inf), (by_features + EDGE_CHANGES / SHARE_EDGES * WINDOW_S, 0)
        self._rows = [
            [
                list(chunks_of(one_of_many.draw_changed(ids, degrees, by_features, rate), floor))
                for rate, floor in rates
            ]
            for _ in range(2)
        ]

    def window(self, name, first=lambda changes: None):
        worker = self.worker
        records = one_of_many.records_of(worker, WINDOW_S * self.shares)
        self._rows.reverse()
        with timed(name):
            worker._changes = Changes()
            first(worker._changes)
            worker.graph.apply(*records, worker._changes)
            one_of_many.run_layers(worker, self._rows[0])
            worker.spreading.survey(worker._changes)
            worker._publish()


def discard(rounds):
    for exchange in rounds:
        for peer in exchange.peers:
            list(exchange.outgoing(peer))


def first_windows(rig):
    rig.window("the first window")
    rig.window("the second")
    for _ in range(8):
        rig.window("a later window")
    with timed("statistics"):
        rig.worker.graph.largest_hubs(8)
        rig.worker.graph.fullness()


def audits(rig):
    for stripe, stripes in ((0, 256), (1, 256), (2, 256), (0, 1)):
        rig.worker._due_audit = Audit(0, stripe, stripes)
        with timed(f"an audit of 1/{stripes}, without its waits"):
            discard(rig.worker.audit())
        rig.worker._publish()


def snapshots(rig):
    for _ in range(2):
        with timed("copying for a snapshot"):
            image = rig.worker.image()
        with timed("freeing the copy"):
            del image


def dumps(rig):
    with timed("copying for a dump"):
        rig.worker.embeddings()


def spreading(rig):
    graph = rig.worker.graph
    for _ in range(3):
        hubs = graph.hubs.vertices.array[graph.hubs.owned]
        hubs = hubs[graph.flags[hubs] & SPREAD == 0]
        largest = graph.ids[hubs[[graph.lists.lengths(hubs).argmax()]]]
        rig.window(
            "a window that spreads a hub", lambda changes, ids=largest: graph.spread(ids, changes)
        )


def index_growth(rig):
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
        rig.worker._reader._view = rig.worker._own_reader._view = None


CHORES = {each.__name__: each for each in (audits, snapshots, dumps, spreading, index_growth)}


def draw(options):
    """In another process, so that drawing leaves no warm pages in this one's heap."""
    if options.cache and options.cache.exists():
        return pickle.loads(options.cache.read_bytes())
    with multiprocessing.Pool(1) as pool:
        drawn = list(pool.apply(one_of_many.draw_image, [options.workers, options.shares]))
    if options.cache:
        options.cache.write_bytes(pickle.dumps(drawn))
    return drawn


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--shares", type=int, default=1, help="that each worker holds")
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--chores", nargs="*", choices=CHORES, default=CHORES)
    parser.add_argument("--cache", type=Path, help="a file that keeps the partition between runs")
    options = parser.parse_args()
    drawn = draw(options)
    tuning.keep_freed_memory()
    compile_kernels()
    rig = Rig(options, drawn.pop(0), drawn.pop())
    say(f"{len(rig.worker.graph.ids):,} vertices and mirrors")
    for chore in (first_windows, *map(CHORES.get, options.chores)):
        chore(rig)
        say(chore.__name__)
        report()


if __name__ == "__main__":
    main()
