"""How a worker's memory grows with additions, and how much it needs to recover.

python benchmarks/memory_growth.py PATTERN WIDTH BATCH BATCHES
"""

import re
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

import graphtide
from graphtide.cluster import local
from graphtide.model.files import stand_in

pattern, (width, size, count) = sys.argv[1], map(int, sys.argv[2:])
random = np.random.default_rng(0)


def edges():
    new = random.integers(0, 2**40, (2, size))
    return {"new": new, "star": new * [[1], [0]], "dense": new % 300_000}[pattern]


def pids(folder):
    return [node.worker.pid for node in local.status(folder).nodes if node.worker]


def mib(pids, field):
    texts = [Path(f"/proc/{pid}/status").read_text() for pid in pids]
    return max(int(re.search(rf"{field}:\s+(\d+)", text)[1]) for text in texts) / 1024


with tempfile.TemporaryDirectory() as temp:
    folder, model = Path(temp, "cluster"), Path(temp, "model")
    model.write_bytes(stand_in(width))
    options = local.Options(workers=2, model=model, snapshot_interval_s=2)
    with local.running(folder, options), graphtide.connect(folder) as client:
        workers = pids(folder)
        peaks = [mib(workers, "VmHWM")]
        residents = [mib(workers, "VmRSS")]
        for _ in range(count):
            position = client.add_edges(*edges())
            client.read(np.arange(20), at_least=position)
            peaks.append(mib(workers, "VmHWM"))
            residents.append(mib(workers, "VmRSS"))
        time.sleep(4)
        steps = np.array(peaks[1:]) - residents[:-1]
        print(
            sys.argv[1:],
            f"empty {residents[0]:.0f} MiB, full {mib(workers, 'VmRSS'):.0f}, peak {mib(workers, 'VmHWM'):.0f}",
        )
        print(
            f" {(peaks[-1] - peaks[0]) * 2**20 / size / count:.0f} bytes an edge; steps",
            steps.round().astype(int)[:: max(1, count // 20)],
            "largest",
            steps.max().round(),
            "at",
            residents[steps.argmax()],
        )
        psutil.Process(workers[0]).kill()
        time.sleep(1)
        client.read(np.arange(20), at_least=client.add_edges([1], [2]), timeout=120)
        time.sleep(4)
        print(
            " peaks after recovery:",
            [round(mib([pid], "VmHWM")) for pid in pids(folder)],
            "resident",
            [round(mib([pid], "VmRSS")) for pid in pids(folder)],
        )
