"""What overlapping consecutive windows would give, at best.

    python benchmarks/prototypes/pipelining.py --cache DIR --workers 2 --cores 4 --link 250

Each worker's process holds two copies of its partition, which take turns at windows. So windows can
overlap, on the same cores and the same link, and nothing is paid for keeping two versions. A window
begins when the one before has reached the *cut*, and passes the cut when that one has ended.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import socket
import threading
import time
from contextlib import nullcontext
from pathlib import Path

import numpy as np
import rig

from graphtide.dataflow.exchange.tables import tell_all
from graphtide.dataflow.warmup import compile_kernels
from graphtide.model.threads import Pool
from graphtide.node import tuning
from graphtide.node.exchange.mesh import Mesh, Traffic

FIRST_CORE, LINK_CORES = 12, (20, 21)
RATE, STREAM_S = 1_500_000, 60
BATCH = RATE // rig.BATCHES_PER_SECOND
CUTS = (None, "apply", "layer 2")


class Copy:
    """A worker, with its own place in the stream and its own threads."""

    def __init__(self, options, index, connections, batches):
        self.traffic, self.batches = Traffic(), batches
        self.mesh, pool = Mesh(index, connections, self.traffic), Pool(options.cores)
        self.worker, self.feed = rig.start_worker(
            options.cache, index, options.workers, self.mesh, pool=pool
        )

    def run(self, rounds):
        try:
            while True:
                self.mesh.run(next(rounds))
        except StopIteration as stop:
            return stop.value

    def least(self, number):
        return min(self.run(tell_all(self.worker.grid, number))[0])

    def window(self, count):
        first, grid = self.feed.position, self.worker.grid
        assert first + count <= len(self.batches), "the stream has run out"
        rig.fill(self.feed, self.batches[first : first + count], grid.index, grid.workers)
        self.run(self.worker.window(self.feed))


def run(copies, cut, seconds, arrived):
    """For each window: when it began and ended, and how many batches had been taken by then.

    `arrived` says how many batches there are, given the time and how many were taken.
    """
    may_begin, may_pass = ([threading.Semaphore(turn) for turn in (1, 0)] for _ in range(2))
    windows, state, began = [], {"taken": 0}, time.monotonic()

    def take_turns(turn):
        copy, has_passed = copies[turn], False

        def on_phase(phase):
            nonlocal has_passed
            if phase == cut and not has_passed:
                may_pass[turn].acquire()
                has_passed = True
                may_begin[1 - turn].release()

        copy.worker.on_phase = on_phase
        while may_begin[turn].acquire():
            start, taken = time.monotonic() - began, state["taken"]
            stop = copy.least(max(taken + 1, arrived(start, taken)) if start < seconds else 0)
            if not stop:
                may_begin[1 - turn].release()
                break
            state["taken"], has_passed = stop, False
            copy.window(stop - taken)
            windows.append((start, time.monotonic() - began, stop))
            (may_pass if cut else may_begin)[1 - turn].release()

    threads = [threading.Thread(target=take_turns, args=[turn]) for turn in range(2)]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    return np.array(windows)


def measure(copies, cores, cut, load):
    """`load` is a rate at which updates arrive, or else that many always wait for each window."""
    kind, size = load.split("=")
    batches = float(size) / BATCH

    def usage():
        sent = sum(copy.traffic.sent_bytes for copy in copies)
        waited_s = sum(copy.traffic.waited_s for copy in copies)
        return np.array([*rig.clocks(cores), time.process_time(), sent, waited_s])

    def arrived(seconds, taken):
        return int(seconds * batches if kind == "rate" else taken + batches)

    before = usage()
    starts, ends, taken = run(copies, cut, 4.0 if kind == "rate" else 2.5, arrived).T
    wall_s, busy_s, stolen_s, own_s, sent, waited_s = usage() - before
    figures = {"window_ms": np.median((ends - starts)[1:]) * 1e3}
    if kind == "rate":
        arrivals = np.arange(taken[-1]) / batches
        lags = (ends[np.searchsorted(taken, np.arange(taken[-1]), "right")] - arrivals) * 1e3
        lags = lags[arrivals > 1]
        figures |= {"lag_p50_ms": np.median(lags), "lag_max_ms": lags.max()}
    else:  # from the first start to the last, which leaves out filling and draining a pipeline
        figures["million_per_s"] = (taken[-2] - taken[0]) * BATCH / (starts[-1] - starts[1]) / 1e6
    figures |= {
        "idle_percent": 100 - 100 * own_s / wall_s / len(cores),
        "peer_wait_percent": 100 * waited_s / wall_s,
        "sent_mb_s": sent / wall_s / 1e6,
        "others_cores": (busy_s - own_s) / wall_s,
        "stolen_cores": stolen_s / wall_s,
    }
    return {"load": load, "cut": cut} | {name: round(value, 2) for name, value in figures.items()}


def work(options, index, connections, batches):
    cores = range(FIRST_CORE + index * options.cores, FIRST_CORE + (index + 1) * options.cores)
    os.sched_setaffinity(0, cores)
    copies = [Copy(options, index, each, batches) for each in connections]
    run(copies, None, 1.5, lambda _, taken: taken + 200)
    for _, load, cut in itertools.product(range(options.repeats), options.loads, CUTS):
        with nullcontext() if index else rig.quiet_turn(options.cache, options.patience):
            copies[0].least(0)
            figures = measure(copies, cores, cut, load)
        if index == 0:
            print(json.dumps(figures), flush=True)


def limit(pairs, bytes_per_s):
    """One direction of a link, which all the pairs of sockets share."""
    os.sched_setaffinity(0, LINK_CORES)
    lock, free_at = threading.Lock(), [0.0]

    def forward(source, target):
        while data := source.recv(1 << 17):
            with lock:  # it may catch up 1 ms, as a sleep overshoots
                due = free_at[0] = (
                    max(free_at[0], time.monotonic() - 1e-3) + len(data) / bytes_per_s
                )
            time.sleep(max(0, due - time.monotonic()))
            target.sendall(data)

    for pair in pairs:
        threading.Thread(target=forward, args=pair).start()
    threading.Event().wait()


def connect(options):
    """For each worker, the connections of each copy."""
    if options.workers == 1:
        return [[{}, {}]]
    near = [socket.socketpair() for _ in range(2)]
    far = [socket.socketpair() for _ in range(2)] if options.link else near
    if options.link:
        inner = [(one[1], other[0]) for one, other in zip(near, far, strict=True)]
        for pairs in (inner, [pair[::-1] for pair in inner]):
            multiprocessing.Process(
                target=limit, args=(pairs, options.link * 1e6), daemon=True
            ).start()
    return [[{1: pair[0]} for pair in near], [{0: pair[1]} for pair in far]]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache", type=Path, required=True)
    parser.add_argument("--workers", type=int, choices=[1, 2], default=1)
    parser.add_argument("--cores", type=int, default=8, help="for each worker")
    parser.add_argument("--link", type=float, help="MB/s each way")
    parser.add_argument("--loads", nargs="+", default=["window=750e3", "rate=750e3"])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--patience", type=float, default=0, help="seconds to wait for idle cores")
    options = parser.parse_args()
    tuning.keep_freed_memory()
    tuning.share_interpreter_promptly()
    compile_kernels()
    batches = rig.stream(options.cache, RATE, STREAM_S)
    tuning.exempt_from_collection()
    workers = [
        multiprocessing.Process(target=work, args=(options, *each, batches))
        for each in enumerate(connect(options))
    ]
    [worker.start() for worker in workers]
    [worker.join() for worker in workers]


if __name__ == "__main__":
    main()
