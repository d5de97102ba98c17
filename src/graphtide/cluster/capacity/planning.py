"""The fewest machines on which a demand is projected to hold."""

import math
from typing import NamedTuple

from graphtide.cluster.capacity import prices
from graphtide.cluster.capacity.work import Demand, work_by_layer
from graphtide.protocol.errors import InvalidInput

WINDOW_S = 0.5  # a write waits for two windows, and some take twice as long as the others
MOST_MEMORY = 0.6  # a worker with many mirrors counts half as much again, with its reserve
MOST_COUNTED = 0.9  # with the reserve, which is more for wide rows. Writes are refused at 0.95
MOST_BUSY = 0.7  # of the cores: runs held up to about this on their busiest machine
MOST_EXCHANGING = 1 / 3  # of the time. At 0.4, 125 workers gave stale rows to one read in 80
MOST_WORKERS = 4096
MOST_WORKERS_HELD = 250  # in a run that was measured, whose workers had one core
MOST_WITHOUT_RELAYS = 16  # workers
IDS_PER_RELAY_SECOND = 320_000

_GIB = 2**30
_STEP = 1.02  # from one number of workers that is tried to the next


class MachineSize(NamedTuple):
    cores: int
    memory_gib: float
    speed: float = 1.0  # of a core, over the most crowded of those measured; the least had 2
    network_mb_s: float = 250  # each way


class Estimate(NamedTuple):
    """For one worker of a replica, on a machine as slow as its slowest."""

    workers: int
    busy_cores: float
    memory_gib: float
    reserve_gib: float
    received_mb_s: float
    exchanging: float  # the share of the time that windows take for their rows. At 1 the lag grows


def estimate(demand: Demand, workers: int, machine: MachineSize) -> Estimate:
    works = work_by_layer(demand, workers, WINDOW_S)
    layers = list(zip(works, prices.widths_by_layer(demand), strict=True))
    memory, received, cores = (
        sum(prices.total(*layer, priced) for layer in layers)
        for priced in (prices.MEMORY_BYTES, prices.RECEIVED_BYTES, prices.CPU_SECONDS)
    )
    memory += prices.IDLE_BYTES
    cores += prices.UPKEEP_CORES * machine.cores + received * prices.NETWORK_SECONDS
    busy = max(cores, prices.LEAST_CORES) / machine.speed
    byte_s = 1 / (machine.network_mb_s * 1e6) + prices.WINDOW_SECONDS / machine.speed
    reserve = prices.reserved_bytes(*layers[0])
    return Estimate(workers, busy, memory / _GIB, reserve / _GIB, received / 1e6, received * byte_s)


def plan(demand: Demand, machine: MachineSize) -> Estimate:
    """Each machine has one worker. Raises `InvalidInput` if no number of them is enough."""
    for each in (estimate(demand, workers, machine) for workers in _worker_counts()):
        has_time = each.busy_cores <= machine.cores * MOST_BUSY
        keeps_fresh = each.exchanging <= MOST_EXCHANGING
        needed_gib = max(
            each.memory_gib / MOST_MEMORY, (each.memory_gib + each.reserve_gib) / MOST_COUNTED
        )
        if has_time and keeps_fresh and needed_gib <= machine.memory_gib:
            return each
    raise InvalidInput(f"not even {MOST_WORKERS:,} workers on such machines would keep up")


def relays(demand: Demand, workers: int) -> int:
    if workers <= MOST_WITHOUT_RELAYS:
        return 0
    return max(4, math.ceil(demand.reads_per_second / IDS_PER_RELAY_SECOND))


def _worker_counts() -> list[int]:
    steps = range(math.ceil(math.log(MOST_WORKERS, _STEP)))
    return sorted({round(_STEP**step) for step in steps})
