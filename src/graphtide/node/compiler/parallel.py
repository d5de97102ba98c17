"""Compiling the listed functions in several processes, which pass results through the cache.

A function is begun once those that it calls are done, and the longest chain goes first. The
compilers of several workers share the work too: each passes over what another has locked. None
waits for a lock, since its holder may be paused. See journal/compiling-in-parallel.md.
"""

import fcntl
import gc
import graphlib
import inspect
import logging
import multiprocessing
import os
import pkgutil
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import FIRST_COMPLETED, Executor, Future, ProcessPoolExecutor, wait
from concurrent.futures.process import BrokenProcessPool
from functools import partial
from typing import Any, NamedTuple

import xxhash
from numba.core.registry import cpu_target

from graphtide.kernels.caching import cache_folder
from graphtide.kernels.compiling import c_function, typed_kernel
from graphtide.kernels.fingerprints import reached_from
from graphtide.node.compiler.signatures import Signature, Signatures
from graphtide.system.linux import die_with
from graphtide.system.memory import MemoryGauge

MOST_PROCESSES = 16  # with more, the longest chain of calls decides anyway
PROCESS_BYTES = 512 << 20  # of free memory for each, which leaves some for whatever else starts

_OBJECTS_BETWEEN_COLLECTIONS = 200_000

logger = logging.getLogger(__name__)


class _Job(NamedTuple):
    entry: Signature
    function: Callable[..., Any]
    compile: Callable[[], object]


_jobs: list[_Job] = []  # in each process of the pool


def compile_listed(listed: Signatures, wanted: Iterable[Signature], cores: int) -> None:
    """It forks, so call it before there are other threads. What fails is left to its first call."""
    jobs = [job for each in sorted(wanted) if (job := _job_for(listed, each))]
    if all(job.entry.result for job in jobs):  # which are looked up only by compiling them
        return
    gauge, count = MemoryGauge(), min(cores, MOST_PROCESSES)
    cpu_target.target_context.refresh()  # once, and not in each process
    while jobs and count:
        count = min(count, max(1, _affordable_processes(gauge)))
        done = {job.entry for job in _run_pool(jobs, count, gauge)}
        jobs, count = [job for job in jobs if job.entry not in done], count // 2


def _affordable_processes(gauge: MemoryGauge) -> int:
    memory = gauge.read()
    return (memory.limit_bytes - memory.resident_bytes) // PROCESS_BYTES


def _run_pool(jobs: list[_Job], count: int, gauge: MemoryGauge) -> Iterator[_Job]:
    """Yields those that are done. It ends early if memory runs short, which frees all that it has.

    Others may take memory meanwhile, as the loaders of `up` do.
    """
    fork = multiprocessing.get_context("fork")
    try:
        with (
            (cache_folder() / "locks").open("ab") as locks,
            ProcessPoolExecutor(count, fork, _begin, (jobs, os.getpid())) as pool,
        ):
            for job in _run_in_order(jobs, pool, count, locks.fileno()):
                yield job
                if count > 1 and _affordable_processes(gauge) < 1:
                    logger.info("memory is short, so fewer processes will compile")
                    return
    except (OSError, BrokenProcessPool) as error:
        logger.warning("fewer processes will compile: %s", error)


def _job_for(listed: Signatures, entry: Signature) -> _Job | None:
    """None if it has been compiled, or is out of date."""
    try:
        named = pkgutil.resolve_name(entry.function)
        arguments = tuple(map(listed.type_of, entry.arguments))
        if entry.result:
            compile = c_function if entry.is_c_function else typed_kernel
            signature = listed.type_of(entry.result)(*arguments)
            return _Job(entry, named, partial(compile, named, signature))
        if not named._cache.read(arguments, cpu_target.target_context):
            return _Job(entry, inspect.unwrap(named), partial(named.compile, arguments))
    except (ImportError, AttributeError, TypeError) as error:
        logger.info("the signature of %s is out of date: %s", entry.function, error)
    return None


def _run_in_order(jobs: list[_Job], pool: Executor, processes: int, locks: int) -> Iterator[_Job]:
    reached = [set(reached_from(job.function)) for job in jobs]
    # A caller reaches all that its callee does, and more. So there can be no cycle.
    callees = [[other for other, its in enumerate(reached) if its < own] for own in reached]
    chains = _longest_chains(
        [sum(len(f.__code__.co_code) for f in own) for own in reached], callees
    )
    order = graphlib.TopologicalSorter(dict(enumerate(callees)))
    ready, running = list[int](), dict[Future[None], int]()
    order.prepare()
    while order.is_active():
        ready = sorted([*ready, *order.get_ready()], key=chains.__getitem__)
        while ready and len(running) < processes:
            number = ready.pop()
            running[pool.submit(_compile, number, locks)] = number
        for future in wait(running, return_when=FIRST_COMPLETED).done:
            future.result()
            order.done(number := running.pop(future))
            yield jobs[number]


def _longest_chains(sizes: list[int], callees: list[list[int]]) -> list[int]:
    """For each job, the greatest total size of itself, a caller, that one's caller, and so on."""
    chains = [0] * len(sizes)
    for number in sorted(range(len(sizes)), key=sizes.__getitem__, reverse=True):  # callers first
        chains[number] += sizes[number]
        for callee in callees[number]:
            chains[callee] = max(chains[callee], chains[number])
    return chains


def _begin(jobs: list[_Job], parent: int) -> None:
    die_with(parent)
    _jobs[:] = jobs
    gc.freeze()  # or the collector would copy every page
    gc.set_threshold(_OBJECTS_BETWEEN_COLLECTIONS)


def _compile(number: int, locks: int) -> None:
    """Each job has a byte of the file of locks, which stays locked until this process ends."""
    entry, _, compile = _jobs[number]
    try:
        byte = xxhash.xxh32_intdigest(repr(entry).encode())
        fcntl.lockf(locks, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, byte)
        compile()
    except BlockingIOError:
        logger.debug("another compiler has %s", entry.function)
    except Exception as error:  # noqa: BLE001 - with the wrong types, Numba may raise anything
        logger.info("%s is left to its first call: %s", entry.function, error)
