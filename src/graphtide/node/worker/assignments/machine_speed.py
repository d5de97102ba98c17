"""Timing a machine, so that the slowest get no partition, and are the last spares to be used.

A replica goes at the pace of its slowest worker, and no worker is replaced for being slow. A loop
in Python does not tell crowded hosts apart, so the test is of memory, as a window's work is.
"""

import functools
import time
from pathlib import Path

import numpy as np

from graphtide.protocol.access import is_loopback

SLOW_RATIO = 1.5  # to the median machine

_CELLS, _GATHERS, _PASSES = 8 << 20, 1 << 20, 8


def slowness(host: str) -> float:
    """Seconds for a fixed piece of work, with the host's share since boot. 0 if there is no choice.

    It counts CPU time, since loaders may be running beside it. The first call blocks for 0.2 s.
    """
    if is_loopback(host):
        return 0.0
    user, nice, system, *_, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    return round(_work_s() * (1 + stolen / max(1, user + nice + system)), 5)


@functools.cache
def _work_s() -> float:
    cells = np.ones(_CELLS, np.int32)
    places = np.random.default_rng(0).integers(_CELLS, size=_GATHERS)
    began_s = time.thread_time()
    for _ in range(_PASSES):
        cells.take(places)
    return time.thread_time() - began_s
