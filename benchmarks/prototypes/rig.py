"""The standard rig's graph and streams, made once and kept in a folder, and a meter for noise."""

import fcntl
import multiprocessing
import os
import pickle
import sys
import time
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

sys.path.append(str(Path(__file__).parent.parent))

from dataflow import load_image
from feeds import ListFeed

from graphtide.dataflow.worker import Worker
from graphtide.lab.bench.choices import Workload
from graphtide.lab.bench.marketplace import Marketplace
from graphtide.lab.bench.scenario import TICKS_PER_SECOND, Scenario
from graphtide.lab.bench.streams import open_stream
from graphtide.model.files import load_model, stand_in
from graphtide.protocol.updates import check

SHARES = 8
SERVER_CORES, QUIET_CORES = range(12, 22), 1.5
BATCHES_PER_SECOND = SHARES * TICKS_PER_SECOND


def market(width=16):
    return Marketplace(SHARES, 1, width)


def _write(scenario, writer):
    stream, schema = open_stream(scenario, writer), load_model(stand_in(16)).schema
    updates = (stream.batch(tick).as_updates(scenario.market) for tick in range(scenario.ticks))
    return [check(each, schema) for each in updates]


def stream(cache, rate, seconds):
    """The batches of `steady`, in the order of the log."""
    path = cache / f"{rate}-{seconds}.stream"
    if not path.exists():
        scenario = Scenario(Workload.STEADY, market(), 1, rate, 0, seconds, 0)
        with multiprocessing.Pool(SHARES) as pool:
            written = pool.starmap(_write, [(scenario, writer) for writer in range(SHARES)])
        path.write_bytes(pickle.dumps([each for at in zip(*written, strict=True) for each in at]))
    with path.open("rb") as file:
        return pickle.load(file)


def start_worker(cache, index, workers, mesh, **pools):
    """A worker that has published the loaded graph, and its feed."""
    model, options = load_model(stand_in()), SimpleNamespace(workers=workers, cache=cache)
    image = load_image(options, market(), index, model.schema, pools["pool"])
    worker, feed = Worker(model, index, workers, image, **pools), ListFeed()
    del image
    for exchange in worker.join(feed):
        mesh.run(exchange)
    worker.claim_memory()
    for exchange in worker.window(feed):
        mesh.run(exchange)
    return worker, feed


def fill(feed, batches, index=0, workers=1):
    """Give a worker its share of the next batches."""
    feed.batches += list(enumerate(batches, feed.position + 1))[index::workers]
    feed.position += len(batches)


def clocks(cores):
    """Seconds: on the wall, in which these cores were busy, and which their host stole."""
    names = {f"cpu{core}" for core in cores}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = [[int(cell) for cell in row[1:9]] for row in rows if row[0] in names]
    user, nice, system, _, _, irq, soft, steal = map(sum, zip(*ticks, strict=True))
    per_s = os.sysconf("SC_CLK_TCK")
    return time.monotonic(), (user + nice + system + irq + soft) / per_s, steal / per_s


@contextmanager
def quiet_turn(cache, patience_s):
    """Begins when other programs leave the servers' cores nearly idle, or patience runs out."""
    time.sleep(0.01)  # so that another prototype that waits gets the lock
    with (cache / "turn").open("w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        until_s = time.monotonic() + patience_s
        while time.monotonic() < until_s:
            _, before_s, _ = clocks(SERVER_CORES)
            time.sleep(0.3)
            if (clocks(SERVER_CORES)[1] - before_s) / 0.3 < QUIET_CORES:
                break
        yield
