"""The real worker on threads or on processes, while the real read server answers over TCP.

    python benchmarks/prototypes/threads_or_processes.py --cache DIR --rounds 3

All variants stay loaded and take turns of 2 s, for each of which a line of JSON is printed.
They apply the same updates, so all must end with the same digest.
"""

import argparse
import asyncio
import contextvars
import ctypes
import itertools
import json
import multiprocessing
import os
import select
import socket
import subprocess
import sys
import threading
import time
from collections import deque
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import process_pool
import psutil
import rig
import uvloop
import xxhash

from graphtide.dataflow.operators import scan
from graphtide.dataflow.warmup import compile_kernels
from graphtide.graph.partition import HUB_ORDER
from graphtide.lab.bench.requests import _popular_listings
from graphtide.model.files import load_model, stand_in
from graphtide.model.threads import Pool
from graphtide.node import tuning
from graphtide.node.exchange.mesh import Mesh, Traffic
from graphtide.node.reads.serving import ReadServer
from graphtide.node.worker.threads import Started
from graphtide.protocol import reads
from graphtide.protocol.partition import UNKEYED

CORES, CLIENTS, TOKEN, LOAD_S = 8, 8, "prototype", 2.0
SERVER_CORES, CLIENT_CORES = rig.SERVER_CORES, range(22, 32)
# The stream's rate and length, and the seconds of it in a window.
WINDOWS = {"small": (12_000, 60, 0.04), "dense": (1_500_000, 60, 0.5)}
# What the dataflow runs on, what each of 4 read servers runs on, and whether pages are huge.
# With None, one server has a pool of threads, as in the product.
VARIANTS = {
    "threads": (Pool, None, True),
    "threads, 4 servers": (Pool, threading.Thread, True),
    "hybrid": (Pool, multiprocessing.Process, True),
    "processes": (process_pool.ProcessPool, multiprocessing.Process, True),
    "processes, small pages": (process_pool.ProcessPool, multiprocessing.Process, False),
}
LOOP, DRIVER, HELPERS = range(3)
WAITED_S = multiprocessing.RawArray("d", 3)  # for the interpreter lock; it is held while adding


def prepare(role, tune):
    def prepare_thread():
        process_pool.libc.count_waits_into(ctypes.byref(WAITED_S, 8 * role))
        tune()

    return prepare_thread


def serve(read, ports):
    async def run():
        source = SimpleNamespace(published=0, read=read, is_stale=lambda _: False)
        ports.put(await ReadServer(source, TOKEN, (0, 0), 1, UNKEYED, CORES).start("127.0.0.1"))
        await asyncio.Event().wait()

    prepare(LOOP, tuning.wake_promptly)()
    uvloop.run(run())


def draw_requests(random, ids_per_s):
    """When each is due, and where its ids begin: nine in ten popular listings, the rest uniform."""
    market, count = rig.market(), int(ids_per_s * LOAD_S / 260)
    bounds = np.append(0, random.integers(20, 501, count).cumsum())
    numbers = _popular_listings(random, market.listings, 0, bounds[-1])
    numbers[::10] = random.integers(market.vertices, size=len(numbers[::10]))
    return np.sort(random.random(count)) * LOAD_S, bounds, market.ids(numbers)


def ask(connection, due, bounds, ids, gather_s):
    """Open loop. Requests that are due leave together, at most once in `gather_s`."""
    latencies, in_flight, received = np.zeros(len(due)), deque(), bytearray()
    sent, may_send = 0, 0.0
    while sent < len(due) or in_flight:
        now, next_s = time.monotonic(), max(may_send, due[min(sent, len(due) - 1)])
        if sent < len(due) and now >= next_s and len(in_flight) < 32:
            stop = min(np.searchsorted(due, now, "right"), sent + (8 if gather_s else 1))
            connection.sendall(reads.encode_read(ids[bounds[sent] : bounds[stop]]))
            in_flight.append(slice(sent, stop))
            sent, may_send = stop, now + gather_s * (stop - sent < 8)
            continue
        wait_s = next_s - now if sent < len(due) and next_s > now else 1
        if select.select([connection], [], [], wait_s)[0]:
            received += connection.recv(1 << 18)
        while len(received) >= reads.ANSWER.size:
            kind, _, _, size, _ = reads.ANSWER.unpack_from(received)
            if len(received) < reads.ANSWER.size + size:
                break
            del received[: reads.ANSWER.size + size]
            if kind == reads.Answer.ROWS:
                some = in_flight.popleft()
                latencies[some] = time.monotonic() - due[some]
    return latencies


def client(number, pipe, gather_s):
    os.sched_setaffinity(0, CLIENT_CORES)
    tuning.wake_promptly()
    connection = socket.create_connection(("127.0.0.1", pipe.recv()))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.sendall(reads.encode_greeting(TOKEN, 0, 0))
    random = np.random.default_rng(number)
    while True:
        due, bounds, ids = draw_requests(random, pipe.recv() / CLIENTS)
        pipe.send(None)
        pipe.send(ask(connection, due + pipe.recv(), bounds, ids, gather_s))


def tell(pipes, value):
    for pipe in pipes:
        pipe.send(value)


def run_windows(worker, feed, mesh, batches, period_s, seconds):
    walls, began = [], time.monotonic()
    for number in range(round(seconds / period_s)):
        rig.fill(feed, list(itertools.islice(batches, round(period_s * rig.BATCHES_PER_SECOND))))
        time.sleep(max(0, began + number * period_s - time.monotonic()))
        start = time.monotonic()
        for exchange in worker.window(feed):
            mesh.run(exchange)
        walls.append(time.monotonic() - start)
    return np.array(walls) * 1e3


def barrier_us(worker):
    """The median time of a real kernel, with its real arguments, on all cores and no vertices."""
    layer, times = worker.layers[0], []
    arguments = layer._recomputing(np.zeros(CORES, np.int64), layer._scratch)
    for _ in range(300):
        began = time.monotonic()
        worker.graph.pool.share(CORES, 1, scan.recompute, *arguments)
        times.append(time.monotonic() - began)
    return round(np.median(times) * 1e6)


def usage(pids):
    own_s = sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids)
    return np.array([*rig.clocks(SERVER_CORES), own_s, *WAITED_S])


def measure(windows, pipes, pids, ids_per_s):
    tell(pipes, ids_per_s)
    [pipe.recv() for pipe in pipes]
    before = usage(pids)
    tell(pipes, time.monotonic())
    walls = windows(LOAD_S)
    latencies = np.concatenate([[0], *(pipe.recv() for pipe in pipes)]) * 1e3
    wall_s, busy_s, stolen_s, own_s, *waited_s = usage(pids) - before
    figures = {
        "window_ms": np.median(walls),
        "worst_window_ms": walls.max(),
        "read_p50_ms": np.percentile(latencies, 50),
        "read_p99_ms": np.percentile(latencies, 99),
        "loop_waits_percent": 100 * waited_s[LOOP] / wall_s,
        "driver_waits_ms": 1e3 * waited_s[DRIVER] / len(walls),
        "helpers_wait_ms": 1e3 * waited_s[HELPERS] / len(walls),
        "own_cores": own_s / wall_s,
        "others_cores": (busy_s - own_s) / wall_s,
        "stolen_cores": stolen_s / wall_s,
    }
    return {name: round(float(value), 2) for name, value in figures.items()}


def fork(target, *arguments):
    process = multiprocessing.Process(target=target, args=arguments, daemon=True)
    process.start()
    return process.pid


def run_variant(options):
    os.sched_setaffinity(0, SERVER_CORES)
    kind, runner, options.huge_pages = VARIANTS[options.variant]
    options.readers = 4 if runner else 0
    tuning.keep_freed_memory()
    tuning.share_interpreter_promptly()
    compile_kernels()
    tuning.exempt_from_collection()
    pipes, theirs = zip(*(multiprocessing.Pipe() for _ in range(CLIENTS)), strict=True)
    clients = [fork(client, *each, options.gather) for each in enumerate(theirs)]
    ports, publication = multiprocessing.SimpleQueue(), process_pool.Publication(options.readers)
    for number in range(options.readers):
        subscriber = process_pool.Subscriber(publication, number, load_model(stand_in()), HUB_ORDER)
        runner(target=serve, args=(subscriber.read, ports), daemon=True).start()
    # It forks, so threads come after. NumPy finds its allocator in the context.
    pool = kind(CORES, lambda task: helpers.submit(contextvars.copy_context().run, task))
    helpers = Started(CORES - 1, "helper", prepare(HELPERS, tuning.lower_thread_priority))
    read_pool = Pool(CORES, Started(CORES - 1, "reads", tuning.wake_promptly).submit)
    pids = [os.getpid(), *{each.pid for each in multiprocessing.active_children()} - set(clients)]
    if options.readers:
        process_pool.allocate_in_shared_memory()
        pool._picked = pool._picked.copy()
    mesh = Mesh(0, {}, Traffic())
    worker, feed = rig.start_worker(options.cache, 0, 1, mesh, pool=pool, read_pool=read_pool)
    tuning.return_freed_memory()
    process_pool.libc.heap_trim()
    if options.readers:
        publication.take_over(worker)
    else:
        threading.Thread(target=serve, args=(worker.read, ports), daemon=True).start()
    served = [ports.get() for _ in range(options.readers or 1)]
    for pipe, port in zip(pipes, itertools.cycle(served)):
        pipe.send(port)
    prepare(DRIVER, tuning.lower_thread_priority)()
    drive(options, worker, feed, mesh, pipes, pids)


def drive(options, worker, feed, mesh, pipes, pids):
    windows = {}
    for name, (rate, seconds, period_s) in WINDOWS.items():
        batches = iter(rig.stream(options.cache, rate, seconds))
        windows[name] = partial(run_windows, worker, feed, mesh, batches, period_s)
        windows[name](1.0)
    if options.huge_pages:
        process_pool.use_huge_pages()
    measure(windows["small"], pipes, pids, 2_000_000)  # so that readers have mapped what they read
    print("{}", flush=True)
    for name, ids_per_s in map(str.split, sys.stdin):
        print(json.dumps(measure(windows[name], pipes, pids, int(ids_per_s))), flush=True)
    del batches, windows
    tuning.return_freed_memory()
    process_pool.libc.heap_trim()
    last = {"barrier_us": barrier_us(worker)} | process_pool.memory_mib(pids)
    ids = rig.market().ids(np.arange(0, 2_400_000, 24, dtype=np.int32))
    print(json.dumps(last | {"digest": xxhash.xxh3_64_hexdigest(worker._read_own(ids))}))


def main(options):
    library = options.cache / "shared_heap.so"
    source = Path(__file__).with_name("shared_heap.c")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
    piped = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    variants, environment = {}, os.environ | {"LD_PRELOAD": str(library)}
    for name in options.variants:
        command = [*sys.orig_argv, "--variant", name]
        variants[name] = subprocess.Popen(command, env=environment, **piped)
        json.loads(variants[name].stdout.readline())
    for _, windows, ids_per_s in itertools.product(range(options.rounds), WINDOWS, options.reads):
        for name, variant in variants.items():
            turn = {"variant": name, "windows": windows, "ids_per_s": ids_per_s}
            with rig.quiet_turn(options.cache, options.patience):
                print(windows, ids_per_s, file=variant.stdin)
                print(json.dumps(turn | json.loads(variant.stdout.readline())), flush=True)
    for name, variant in variants.items():
        print(json.dumps({"variant": name} | json.loads(variant.communicate()[0])), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache", type=Path, required=True)
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    parser.add_argument("--variant", help=argparse.SUPPRESS)
    parser.add_argument("--reads", nargs="+", type=int, default=[0, 320_000, 4_000_000])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--gather", type=float, default=0.003, help="seconds, as the client does")
    parser.add_argument("--patience", type=float, default=0, help="seconds to wait for idle cores")
    options = parser.parse_args()
    (run_variant if options.variant else main)(options)
