"""Pushing the last layer's rows to every mirror, against pulling them when a read needs them.

    python benchmarks/pull.py --workers 250 --policy push cold:0.1 cold:1 lazy:1 lazy:inf

Real workers run in one process, on a graph of one share however many they are, with the stream and
the reads of one share. So the totals are what one worker would send with a share to itself. Every
row that is read must have the bits that pushing gives.

    push        the engine as it is
    cold:RATE   rows go to hubs, and to vertices read RATE times a second; other reads pull
    lazy:RATE   the same, but a mirror is told when it is outdated, and pulled only then

Pulling is given every advantage. Owners know for free which mirrors are hot, and all the reads of
a window share one pull, where real ones could wait for a few hundredths of a second.

With `--sockets`, the last window's reads are instead pulled as a cluster would have to: every
`TICK_S`, by a process for each worker, over the engine's own mesh.
"""

import argparse
import math
import multiprocessing
import socket
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import islice
from types import SimpleNamespace

import numpy as np
import xxhash
from feeds import ListFeed

from graphtide import Op, Updates
from graphtide.dataflow.multicast import send_rows
from graphtide.dataflow.ports import EmptyFeed
from graphtide.dataflow.rounds import Table, scatter
from graphtide.dataflow.routing import route
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.graph.blocks import NUMBER_SHIFT
from graphtide.graph.columns import Column
from graphtide.graph.subscribers import Subscribers
from graphtide.lab.bench.marketplace import Marketplace
from graphtide.lab.bench.requests import BLOCK_SECONDS, shopper_requests
from graphtide.lab.bench.scenario import (
    SHARE_READS_PER_SECOND,
    SHARE_UPDATES_PER_SECOND,
    TICKS_PER_SECOND,
    Scenario,
    Workload,
)
from graphtide.lab.bench.streams import open_stream
from graphtide.model.files import load_model, stand_in
from graphtide.node.exchange.mesh import Mesh, Traffic
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.updates import Batch, check

MODEL = load_model(stand_in())
TICK_S = 0.025
MEMORY_S = 20  # of the rates at which vertices are read
SURVEY = object()  # yielded in place of a round, to have the hot mirrors looked up
REQUEST = np.dtype([("id", np.int64), ("asker", np.uint16)])


class Puller:
    """Takes over the exchange of a worker's last layer, once every mirror is up to date."""

    def __init__(self, worker, is_lazy):
        self.worker, self.graph, self.layer = worker, worker.graph, worker.layers[-1]
        self.is_lazy = is_lazy
        self.current = Column(np.bool_, worker.grid.workers)  # [home, worker]: it has the row
        self.current.extend_to(len(self.graph.homes.ids))
        self.current.array[:] = self.graph.subscribers._counts.array > 0
        self.fresh = Column(np.bool_)  # by mirror
        self.fresh.extend_to(len(self.graph.mirrors.ids))
        self.fresh.array[:] = True
        self.wanted = self.hot_mirrors = None  # set by the survey
        self.layer._exchange = self.exchange

    def exchange(self, changed, introductions):
        self.current.extend_to(len(self.graph.homes.ids))
        self.fresh.extend_to(len(self.graph.mirrors.ids))
        yield SURVEY
        current, fresh = self.current.array, self.fresh.array
        outdated = np.zeros_like(current)
        outdated[changed] = current[changed] & ~self.wanted[changed]
        current[changed] = False
        for worker, homes in enumerate(introductions):
            current[homes, worker] = False
        for arcs in self.worker._changes.arcs:  # the mirror may be new
            fresh[arcs.keys[arcs.copies > 0] >> NUMBER_SHIFT] = False
        yield from self.send(self.wanted & ~current, self.layer.own.array, self.layer._absorb)
        current |= self.wanted
        if self.is_lazy:  # zeros are not sent, so such a row costs little more than its id
            yield from self.send(outdated, np.zeros((len(current), 8), np.float32), self.forget)
        else:
            current &= self.wanted
            fresh[:] = False
        fresh[self.hot_mirrors] = True

    def forget(self, mirrors, _):
        self.fresh.array[mirrors] = False

    def sources_of(self, homes):
        """For each arc into the homes, which of them it is for, and its mirror."""
        lengths, entries = self.graph.sources.gather(homes)
        return np.arange(len(homes)).repeat(lengths), entries >> NUMBER_SHIFT

    def pull(self, ids, tally):
        """Fetch the rows that reading `ids` needs."""
        graph, grid = self.graph, self.worker.grid
        homes, reads = np.unique(graph.homes.find(ids), return_counts=True)
        is_plain = ~graph.is_hub.array[homes]
        arcs, mirrors = self.sources_of(homes[is_plain])
        arcs, mirrors = (each[~self.fresh.array[mirrors]] for each in (arcs, mirrors))
        tally["ids that pull"] += int(reads[is_plain][np.unique(arcs)].sum())
        mirrors = np.unique(mirrors)
        requests = np.empty((len(mirrors), 1), REQUEST)
        requests["id"][:, 0], requests["asker"] = graph.mirrors.ids[mirrors], grid.index
        table = Table.sort(
            requests, UNKEYED.owners(graph.mirrors.ids[mirrors], grid.workers), grid.workers
        )
        (asked,) = yield from scatter(grid, table)
        due = np.zeros_like(self.current.array)
        due[graph.homes.find(asked["id"][:, 0].copy()), asked["asker"][:, 0]] = True
        yield from self.send(due, self.layer.own.array, self.layer.mirrored.overwrite)
        self.current.array |= due
        self.fresh.array[mirrors] = True

    def send(self, due, rows, absorb):
        """Multicast each home's row to the workers flagged in `due`, bool [homes, workers]."""
        audience = Subscribers(due.shape[1])
        audience._counts.array = due.view(np.uint8)
        graph = SimpleNamespace(
            homes=self.graph.homes, mirrors=self.graph.mirrors, subscribers=audience
        )
        homes = np.flatnonzero(due.any(axis=1))
        yield from send_rows(self.worker.grid, graph, rows, homes, absorb)


def survey(pullers, hot_ids):
    """Tell every owner which of its rows the hubs and the hot vertices of each worker need."""
    count, needs = len(pullers), []
    for puller, ids in zip(pullers, by_owner(hot_ids, count), strict=True):
        graph = puller.graph
        is_hot = graph.hub_targets.heads != 0
        is_hot[puller.sources_of(graph.homes.find(ids.copy()))[1]] = True
        puller.hot_mirrors = np.flatnonzero(is_hot)
        needs.append(graph.mirrors.ids[puller.hot_mirrors])
    ids, askers = np.concatenate(needs), np.arange(count).repeat(list(map(len, needs)))
    table = Table.sort(np.column_stack([ids, askers]), UNKEYED.owners(ids, count), count)
    for puller, pairs in zip(pullers, table.split(), strict=True):
        puller.wanted = np.zeros_like(puller.current.array)
        puller.wanted[puller.graph.homes.find(pairs[:, 0].copy()), pairs[:, 1]] = True


def by_owner(ids, count):
    return Table.sort(ids, UNKEYED.owners(ids, count), count).split()


def in_step(programs, on_survey=None):
    """Run each worker's rounds to their end. Returns the bytes that went between workers."""
    sent = 0
    while (rounds := [next(program, None) for program in programs])[0] is not None:
        if rounds[0] is SURVEY:
            on_survey()
            continue
        chunks = [
            (sender, peer, chunk.copy())
            for sender, each in enumerate(rounds)
            for peer in each.peers
            for chunk in each.outgoing(peer)
        ]
        for sender, peer, chunk in chunks:
            sent += len(chunk) * (sender != peer)
            rounds[peer].receive(sender, chunk)
    return sent


def pull_in_ticks(puller, ids, ticks, connections, start, results):
    """One process's part. Reports how long each tick's pull took, and what it cost."""
    mesh = Mesh(puller.worker.index, connections, Traffic())
    waits_s, messages, cpu_s = [], 0, 0.0
    for tick, some in enumerate([ids[:0], *np.array_split(ids, ticks)], -1):  # one to warm up
        due = start + tick * TICK_S if tick >= 0 else 0
        time.sleep(max(0, due - time.monotonic()))
        began_cpu_s = time.process_time()
        for exchange in puller.pull(some, Counter()):
            mesh.run(exchange)
            messages += (len(exchange.peers) - 1) * (tick >= 0)
        if tick >= 0:
            waits_s.append(time.monotonic() - due)
            cpu_s += time.process_time() - began_cpu_s
    results.put((waits_s, messages, cpu_s))


def pull_over_sockets(pullers, reads, window_s):
    connections, results = [{} for _ in pullers], multiprocessing.Queue()
    for one, puller in enumerate(pullers):
        for other in filter(lambda peer, one=one: peer > one, puller.worker.grid.peers):
            connections[one][other], connections[other][one] = socket.socketpair()
    ticks, start = round(window_s / TICK_S), time.monotonic() + 10
    for puller, ids, own in zip(pullers, reads, connections, strict=True):
        arguments = puller, ids, ticks, own, start, results
        multiprocessing.Process(target=pull_in_ticks, args=arguments).start()
    waits_s, messages, cpu_s = zip(*(results.get() for _ in pullers), strict=True)
    median, worst = np.percentile(waits_s, [50, 100]) * 1e3
    print(
        f"a pull takes {median:.0f} ms, at worst {worst:.0f}; each worker exchanges "
        f"{np.mean(messages) / window_s:,.0f} messages/s, for {np.mean(cpu_s) / window_s:.0%} CPU"
    )


def loaded_workers(market, count):
    workers = [Worker(MODEL, index, count, None, Tuning(memo_bytes=0)) for index in range(count)]
    ids, (buyers, listings, kinds) = market.ids(np.arange(market.vertices)), market.edges(0)
    vertices = Updates(np.full(len(ids), Op.SET_FEATURES), ids, None, None, market.features(0))
    no_features = np.zeros((0, market.width), np.float32)
    edges = Batch(0 * kinds, market.ids(buyers), market.ids(listings), kinds, no_features)
    for batch in check(vertices, MODEL.schema), edges:
        for worker, routed in zip(workers, route(batch, count), strict=True):
            worker.graph.apply(*routed)
    return workers


def windows_of(scenario, feed, window_s):
    """Fill the feed with each window's batches, and give the numbers that are read after it."""
    stream, ticks, parties = open_stream(scenario, 0), round(window_s * TICKS_PER_SECOND), []
    blocks = shopper_requests(scenario, 0, 1, lambda: np.concatenate(parties))
    for first in range(0, scenario.ticks - ticks + 1, ticks):
        parties.clear()
        for tick in range(first, first + ticks):
            changes = stream.batch(tick)
            parties += [changes.src, changes.dst]
            feed.append(check(changes.as_updates(scenario.market), MODEL.schema))
        due = islice(blocks, round(window_s / BLOCK_SECONDS))
        yield np.concatenate([request.numbers for block in due for request in block])


def measure(options, policy):
    """Print what the policy sends. Returns a digest of all the rows that were read."""
    market, count, feed = Marketplace(1, 1), options.workers, ListFeed()
    rates = SHARE_UPDATES_PER_SECOND, SHARE_READS_PER_SECOND
    scenario = Scenario(options.workload, market, count, *rates, options.seconds, options.warm_up)
    workers, feeds = loaded_workers(market, count), [feed, *[EmptyFeed()] * (count - 1)]
    for phase in Worker.join, Worker.window:
        in_step(list(map(phase, workers, feeds)))
    kind, _, hot_rate = policy.partition(":")
    pullers = [] if kind == "push" else [Puller(worker, kind == "lazy") for worker in workers]
    read_rates, digest, tally = np.zeros(2 * market.vertices), xxhash.xxh3_64(), Counter()
    for index, numbers in enumerate(windows_of(scenario, feed, options.window)):
        if index == round(options.warm_up / options.window):
            tally.clear()
        hot_ids = market.ids(np.flatnonzero(read_rates >= float(hot_rate or math.inf)))
        programs = list(map(Worker.window, workers, feeds))
        tally["pushed"] += in_step(programs, partial(survey, pullers, hot_ids))
        reads = by_owner(market.ids(numbers), count)
        if pullers and options.sockets and feed.position == scenario.ticks:
            return pull_over_sockets(pullers, reads, options.window)
        if pullers:
            tally["pulled"] += in_step(list(map(partial(Puller.pull, tally=tally), pullers, reads)))
        for worker, ids in zip(workers, reads, strict=True):
            digest.update(worker.read(ids)[1].tobytes())
        tally.update(ids=len(numbers), windows=1)
        latest = np.bincount(numbers, minlength=len(read_rates)) / options.window
        read_rates += (latest - read_rates) * max(options.window / MEMORY_S, 1 / (index + 1))
    pushed, pulled = (
        tally[name] / tally["windows"] / options.window / 1e6 for name in ("pushed", "pulled")
    )
    print(
        f"{options.workload}, {count} workers, {policy}: {pushed + pulled:.1f} MB/s a share, "
        f"{pulled:.1f} of it pulled, for {tally['ids that pull'] / tally['ids']:.0%} of ids read",
        flush=True,
    )
    return digest.hexdigest()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--workload", type=Workload, default=Workload.STEADY)
    parser.add_argument("--policy", nargs="+", default=["push", "cold:0.1", "lazy:1"])
    parser.add_argument("--window", type=float, default=0.6, help="a multiple of 0.2 s")
    parser.add_argument("--warm-up", type=float, default=18)
    parser.add_argument("--seconds", type=float, default=6)
    parser.add_argument("--sockets", action="store_true")
    options = parser.parse_args()
    digests, forking = set(), multiprocessing.get_context("fork")
    for policy in options.policy:
        with ProcessPoolExecutor(1, forking) as process:  # so that each frees its memory
            digests.add(process.submit(measure, options, policy).result())
    if len(digests) > 1:
        raise SystemExit("the policies read different rows")
    if not options.sockets:
        print("all read the same rows:", *digests)


if __name__ == "__main__":
    main()
