"""Which cores the servers get, and which the load."""

import math
import os
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from graphtide import InvalidInput
from graphtide.cluster.cores import LOG_CORES, divide_cores
from graphtide.system.cores import allowed_cores
from graphtide_lab.workloads.scenario import Scenario

FEWEST_LOAD_CORES = 2
IDS_PER_READER_SECOND = 100_000  # keeps a reader's process well under half busy
LARGE_CORES, LARGE_LOG_CORES, LARGE_LOAD_CORES = 32, 3, 5  # the worker has the rest
PAIRED_LOAD_CORES = 7  # which leaves 11 for each of two copies
LARGE_IDS_PER_READER_SECOND, PAIRED_IDS_PER_READER_SECOND = 1_000_000, 500_000
LARGE_WRITERS_PER_PROCESS = 25
LARGE_READER_NAP_S, LARGE_WRITER_NAP_S = 0.003, 0.005
FLOOD_READER_NAP_S = 0.002  # the client then takes a third less CPU
FLOOD_READERS_PER_CORE = 2  # of the worker's
FLOOD_WRITERS_PER_PROCESS = 2


@dataclass(frozen=True)
class Rig:
    replicas: int
    cores: int  # of each worker
    readers: int  # processes
    server_cpus: tuple[int, ...]
    load_cpus: tuple[int, ...]  # the same, on a machine too small to keep them apart
    tls: bool = False
    writers_per_process: int = 1  # each has a client of its own
    reader_nap_s: float = 0.0  # the least that a reader sleeps, which counts in its latencies
    discards_snapshots: bool = False
    has_network: bool = False  # each node has a namespace, whose links a fault can harm
    memory_limit_bytes: int | None = None  # of each worker
    writer_nap_s: float = 0.0
    lingers: bool = True  # or else a reader's nap has gathered its reads, and they leave at once
    # It halves a reader's CPU. It is off since the client then gets no call for each request. Turn
    # it on where the load runs late: see journal/a-load-that-fits.md.
    merges_reads: bool = False


def plan_rig(
    scenario: Scenario,
    replicas: int = 1,
    cpus: tuple[int, ...] | None = None,
    cores: int | None = None,
) -> Rig:
    """Unless `cpus` are chosen, the servers get the first of this process's cores.

    Unless `cores` are chosen, a replica has one for each share, or as many as there is room for.
    """
    workers = scenario.workers * replicas
    available = tuple(sorted(os.sched_getaffinity(0)))
    if cpus is None:
        wanted = workers * (cores or max(1, scenario.market.shares // scenario.workers)) + LOG_CORES
        cpus = available[:wanted] if wanted + FEWEST_LOAD_CORES <= len(available) else available
    elif missing := set(cpus) - set(available):
        raise InvalidInput(f"CPU {min(missing)} is not available to this process")
    others = tuple(cpu for cpu in available if cpu not in cpus)
    readers = math.ceil(scenario.reads_per_second / IDS_PER_READER_SECOND)
    readers = min(readers, len(others or cpus))  # more would only wait for each other
    cores = cores or divide_cores(allowed_cores(len(cpus)), workers, has_log=True)
    return Rig(replicas, cores, max(scenario.market.shares, readers), cpus, others or cpus)


def plan_large_rig(
    scenario: Scenario, load_cores: int | None, discards_snapshots: bool, replicas: int = 1
) -> Rig:
    """Divide this process's cores as the large rig divides 32. Each part gets at least one.

    If the load is given more `load_cores`, the workers have so many fewer.
    """
    available = tuple(sorted(os.sched_getaffinity(0)))[: allowed_cores()]
    log, load = (
        max(1, round(len(available) * each / LARGE_CORES))
        for each in (LARGE_LOG_CORES, LARGE_LOAD_CORES if replicas == 1 else PAIRED_LOAD_CORES)
    )
    cores = max(1, (len(available) - log - (load_cores or load)) // replicas)
    servers = available[: replicas * cores + log]
    of_a_reader = LARGE_IDS_PER_READER_SECOND if replicas == 1 else PAIRED_IDS_PER_READER_SECOND
    return Rig(
        replicas=replicas,
        cores=cores,
        readers=max(1, math.ceil(scenario.reads_per_second / of_a_reader)),
        server_cpus=servers,
        load_cpus=available[len(servers) :] or servers,
        writers_per_process=LARGE_WRITERS_PER_PROCESS,
        reader_nap_s=LARGE_READER_NAP_S,
        discards_snapshots=discards_snapshots,
        writer_nap_s=LARGE_WRITER_NAP_S,
        lingers=False,
    )


def plan_flood_rig(cores: int) -> Rig:
    """The worker's cores, two for the log, and the rest for the load, which needs the most."""
    available = tuple(sorted(os.sched_getaffinity(0)))
    servers = available[: cores + LOG_CORES]
    load = available[len(servers) :] or servers
    return Rig(
        replicas=1,
        cores=cores,
        readers=min(len(load), FLOOD_READERS_PER_CORE * cores),
        server_cpus=servers,
        load_cpus=load,
        writers_per_process=FLOOD_WRITERS_PER_PROCESS,
        reader_nap_s=FLOOD_READER_NAP_S,
    )


@contextmanager
def pinned(cpus: tuple[int, ...]) -> Iterator[None]:
    """Keep this thread, and the threads and processes that it starts, to these cores."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)
