"""The fewest machines on which a demand is projected to hold: whole copies, or else shards."""

import math
from typing import NamedTuple

from graphtide.cluster.capacity import prices
from graphtide.cluster.capacity.work import Demand, count_long_lists, work_by_layer
from graphtide.model.cost import name_bytes
from graphtide.protocol.errors import InvalidInput

WINDOW_S = 0.5  # a write waits for two windows, and some take twice as long as the others
MOST_COUNTED = 0.9  # of the memory, with the reserve. Writes are refused at 0.95
MOST_BUSY = 0.7  # of the cores: runs held up to about this on their busiest machine
MOST_BUSY_ALONE = 0.85  # a lone worker waits for no peer
MOST_BUSY_IF_LARGE = 0.5  # a copy of 6B edges caught up after a giant at this, and not at 0.82
MOST_COPIES, USUAL_COPIES = 16, 8
MOST_EXCHANGING = 1 / 3  # of the time. At 0.4, 125 workers gave stale rows to one read in 80
MOST_WORKERS = 4096
MOST_WORKERS_HELD = 32  # of a replica, in a run of some minutes. None of 120 or 240 has
MOST_UPDATES_HELD = 750_000  # a second, that a whole copy has kept up with in a run
MOST_IN_TWO_REPLICAS = 32  # workers of each. Of four replicas of 120, two were often stale
MOST_WITHOUT_RELAYS = 16  # workers
IDS_PER_RELAY_SECOND = 320_000

_USUAL_CORES = (2, 4, 8, 16, 32, 48, 64, 96, 128, 192)
_USUAL_GIB = (4, 8, 16, 32, 64, 128, 192, 256, 384, 512, 768, 1024, 1536)
_LEAST_GIB_PER_CORE = 2
_GIB = 2**30
_STEP = 1.02  # from one number of workers that is tried to the next


class MachineSize(NamedTuple):
    cores: int
    memory_gib: float
    speed: float = 1.0  # of a core, over the most crowded of those measured; the best had 4
    network_mb_s: float = 250  # each way


LARGEST_MACHINE = MachineSize(_USUAL_CORES[-1], _USUAL_GIB[-1])


class Estimate(NamedTuple):
    """For one worker of a replica, on a machine as slow as its slowest."""

    workers: int
    busy_cores: float
    memory_gib: float  # of the whole machine
    reserve_gib: float
    received_mb_s: float
    exchanging: float  # the share of the time that windows take for their rows. At 1 the lag grows


class Copies(NamedTuple):
    """Whole copies, each on such a machine."""

    number: int
    machine: MachineSize
    each: Estimate  # while one of them is lost


def estimate(demand: Demand, workers: int, machine: MachineSize) -> Estimate:
    works = work_by_layer(demand, workers, WINDOW_S)
    layers = list(zip(works, prices.widths_by_layer(demand), strict=True))
    memory, received, cores = (
        sum(prices.total(*layer, priced) for layer in layers)
        for priced in (prices.MEMORY_BYTES, prices.RECEIVED_BYTES, prices.CPU_SECONDS)
    )
    memory += prices.IDLE_BYTES + works[0].arcs * prices.TIME_BYTES * demand.has_times
    memory += works[0].vertices * name_bytes(demand.id_bytes)
    if demand.model and workers == 1:  # among peers, the price of mirrors dwarfs these
        memory += works[0].vertices * demand.model.patched_bytes
        memory += count_long_lists(demand, demand.model) * demand.model.entry_bytes
    cores *= max(1.0, memory / prices.FITTED_BYTES) ** prices.SIZE_EXPONENT
    cores += prices.UPKEEP_CORES * machine.cores + received * prices.NETWORK_SECONDS
    busy = max(cores, prices.LEAST_CORES) / machine.speed
    byte_s = 1 / (machine.network_mb_s * 1e6) + prices.WINDOW_SECONDS / machine.speed
    memory = memory * (prices.FULLEST_SHARD if workers > 1 else 1) + prices.SYSTEM_BYTES
    reserve = prices.reserved_bytes(*layers[0], machine.cores)
    return Estimate(workers, busy, memory / _GIB, reserve / _GIB, received / 1e6, received * byte_s)


def plan_copies(demand: Demand, machine: MachineSize, most: int = MOST_COPIES) -> Copies | None:
    """The fewest of which all but one can carry the reads, if the graph and its updates fit."""
    for number in range(2, most + 1):
        share = demand._replace(reads_per_second=demand.reads_per_second / (number - 1))
        if fits(each := estimate(share, 1, machine), machine):
            return Copies(number, machine, each)
    return None


def choose_machine(
    demand: Demand, speed: float, cores: int | None = None, memory_gib: float | None = None
) -> Copies | None:
    """Whole copies on the smallest of the usual machines that has any size which is given."""
    most = MOST_COPIES if cores else USUAL_COPIES
    for count in [cores] if cores else _USUAL_CORES:
        usual_gib = [each for each in _USUAL_GIB if each >= _LEAST_GIB_PER_CORE * count]
        for size_gib in [memory_gib] if memory_gib else usual_gib:
            if copies := plan_copies(demand, MachineSize(count, size_gib, speed), most):
                return copies
    return None


def plan(demand: Demand, machine: MachineSize) -> Estimate:
    """One replica, with a worker on each machine. Raises `InvalidInput` if none is large enough."""
    for each in (estimate(demand, workers, machine) for workers in _worker_counts()):
        if fits(each, machine):
            return each
    raise InvalidInput(f"not even {MOST_WORKERS:,} workers on such machines would keep up")


def fits(each: Estimate, machine: MachineSize) -> bool:
    is_large = each.memory_gib * _GIB > prices.FITTED_BYTES
    alone = MOST_BUSY_IF_LARGE if is_large else MOST_BUSY_ALONE
    most_busy = alone if each.workers == 1 else MOST_BUSY
    has_time = each.busy_cores <= machine.cores * most_busy and each.exchanging <= MOST_EXCHANGING
    return has_time and each.memory_gib + each.reserve_gib <= machine.memory_gib * MOST_COUNTED


def sharded_replicas(workers: int) -> int:
    """The more machines a replica has, the more often it is stale, and so may be the next one."""
    return 2 if workers <= MOST_IN_TWO_REPLICAS else 4


def relays(demand: Demand, workers: int) -> int:
    if workers <= MOST_WITHOUT_RELAYS:
        return 0
    return max(4, math.ceil(demand.reads_per_second / IDS_PER_RELAY_SECOND))


def _worker_counts() -> list[int]:
    steps = range(math.ceil(math.log(MOST_WORKERS, _STEP)))
    return sorted({round(_STEP**step) for step in steps})
