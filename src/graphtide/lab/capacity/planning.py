"""The fewest machines on which a demand is projected to hold."""

import math
from typing import NamedTuple

from graphtide.lab.capacity import prices
from graphtide.lab.capacity.work import Demand, work
from graphtide.protocol.errors import InvalidInput

WINDOW_S = 0.5  # a write waits for two windows, and some take twice as long as the others
MOST_BUSY = 0.7  # of each core: runs held up to about this on their busiest machine
MOST_MEMORY = 0.9
MOST_WORKERS = 4096
MOST_WORKERS_HELD = 250  # in a run that was measured
MOST_WITHOUT_RELAYS = 16  # workers
IDS_PER_RELAY_SECOND = 320_000

_GIB = 2**30
_STEP = 1.02  # from one number of workers that is tried to the next


class Machine(NamedTuple):
    cores: int
    memory_gib: float
    speed: float = 1.0  # of a core, over the most crowded of those measured; the least had 2


class Estimate(NamedTuple):
    """For one worker of a replica, on a machine as slow as its slowest."""

    workers: int
    busy_cores: float
    memory_gib: float
    received_mb_s: float


def estimate(demand: Demand, workers: int, speed: float = 1.0) -> Estimate:
    each = work(demand, workers, WINDOW_S)
    cpu = prices.cpu_terms(each, demand.width)
    memory = prices.IDLE_BYTES
    memory += prices.total(prices.memory_terms(each, demand.width), prices.MEMORY_PRICES)
    megabytes = cpu.rows * prices.BYTES_PER_ROW / 1e6
    busy_cores = prices.total(cpu, prices.CPU_PRICES) / speed
    return Estimate(workers, busy_cores, memory / _GIB, megabytes)


def plan(demand: Demand, machine: Machine) -> Estimate:
    """Each machine has one worker. Raises `InvalidInput` if no number of them is enough."""
    for each in (estimate(demand, workers, machine.speed) for workers in _worker_counts()):
        has_time = each.busy_cores <= machine.cores * MOST_BUSY
        if has_time and each.memory_gib <= machine.memory_gib * MOST_MEMORY:
            return each
    raise InvalidInput(f"not even {MOST_WORKERS:,} workers on such machines would keep up")


def relays(demand: Demand, workers: int) -> int:
    if workers <= MOST_WITHOUT_RELAYS:
        return 0
    return max(4, math.ceil(demand.reads_per_second / IDS_PER_RELAY_SECOND))


def _worker_counts() -> list[int]:
    steps = range(math.ceil(math.log(MOST_WORKERS, _STEP)))
    return sorted({round(_STEP**step) for step in steps})
