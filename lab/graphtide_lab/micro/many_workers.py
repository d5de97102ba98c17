"""A replica of many small workers, each a process with TCP links, among jitter and stalled links.

    python -m graphtide_lab.micro.many_workers --workers 100

The graph is that of `fixed_costs.py`, so this measures what messages cost, and not rows. Before
each round a worker is late by a random time, and now and then one of its links carries nothing for
a while. At the end every embedding is compared with a lone worker's, bit for bit.
"""

import argparse
import multiprocessing
import random
import resource
import socket
import threading
import time
from functools import partial
from typing import Any

import numpy as np

from graphtide import Op
from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.exchange.rounds import Round
from graphtide.dataflow.in_process import embed
from graphtide.dataflow.ports import EmptyFeed
from graphtide.dataflow.warmup import compile_kernels
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.node import tuning
from graphtide.node.exchange.mesh import Mesh, Traffic
from graphtide.node.exchange.pump import compile_pump
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.updates import Batch
from graphtide_lab.micro.fixed_costs import CHANGES, EDGES, MODEL, VERTICES, ListFeed, draw
from graphtide_lab.micro.made_up_partition import Array
from graphtide_lab.micro.made_up_peers import connected_pair
from graphtide_lab.micro.one_of_many import measured, say_figures

_STALL_S = 0.2, 0.4
_UNTIMED = 3  # windows


def stall_a_link(exchange: Round, chance: random.Random) -> None:
    stalled, has_room = {chance.choice(exchange.grid.peers)}, exchange.has_room

    def resume() -> None:
        stalled.clear()
        exchange.wake()

    exchange.has_room = lambda peer: peer not in stalled and has_room(peer)  # type: ignore[method-assign]
    threading.Timer(chance.uniform(*_STALL_S), resume).start()


def work(
    options: argparse.Namespace, batches: list[Batch], index: int, links: dict[int, socket.socket]
) -> tuple[list[Array], Array, Array]:
    """Returns the figures of each window, and the ids and embeddings that the worker ends with."""
    worker = Worker(MODEL, index, options.workers, None, Tuning(dense_fraction=1e9, memo_bytes=0))
    log, traffic, figures, chance = ListFeed(), Traffic(), list[Array](), random.Random(index)
    mesh, feed = Mesh(index, links, traffic), EmptyFeed() if index else log
    worker.vertex_cuts.learn(np.arange(options.workers))
    for exchange in worker.join(feed):
        mesh.run(exchange)
    for batch in batches:
        log.append(batch)
        with measured(traffic, figures):
            for exchange in worker.window(feed):
                time.sleep(chance.expovariate(1e3) * options.jitter)
                if chance.random() < options.stalls / options.workers:
                    stall_a_link(exchange, chance)
                mesh.run(exchange)
    ids = np.arange(VERTICES * options.workers)
    ids = ids[UNKEYED.owners(ids, options.workers) == index]
    return figures[_UNTIMED:], ids, worker.read(ids)[1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=100)
    parser.add_argument("--windows", type=int, default=20)
    parser.add_argument("--jitter", type=float, default=10, help="mean lateness in a round, ms")
    parser.add_argument("--stalls", type=float, default=0.05, help="links that stall in a round")
    options = parser.parse_args()
    count, (_, most_files) = options.workers, resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    tuning.keep_freed_memory()
    compile_kernels()
    compile_pump()
    changes = partial(draw, count, CHANGES * count, [Op.ADD_EDGE, Op.SET_FEATURES])
    batches = [draw(count, EDGES * count, [Op.ADD_EDGE])]
    batches += [changes() for _ in range(_UNTIMED - 1 + options.windows)]
    links: list[dict[int, socket.socket]] = [{} for _ in range(count)]
    for index in range(count):
        for peer in filter(index.__gt__, Grid(index, count).peers):
            links[index][peer], links[peer][index] = connected_pair()
    tuning.exempt_from_collection()
    forking = multiprocessing.get_context("fork")
    results = forking.Queue()

    def report(*arguments: Any) -> None:
        results.put(work(options, batches, *arguments))

    for each in enumerate(links):
        forking.Process(target=report, args=each, daemon=True).start()
    figures, ids, embeddings = zip(*(results.get() for _ in links), strict=True)
    say_figures("a window of the mean worker", list(np.mean(figures, axis=0)))
    if not np.array_equal(np.vstack(embeddings), embed(MODEL, batches, np.concatenate(ids))):
        raise SystemExit("the embeddings differ from a lone worker's")


if __name__ == "__main__":
    main()
