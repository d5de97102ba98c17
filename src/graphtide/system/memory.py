"""How much memory this process uses, and how much it could have before the kernel kills it.

The machine limits it, and so may its cgroup (v1 or v2) and each cgroup above that. What is free in
each is divided equally among the workers that run there, since they grow together. The page cache
counts as free. Swap does not count: a worker that swaps cannot keep up.
"""

import logging
import mmap
import time
from collections.abc import Iterator
from pathlib import Path, PurePosixPath
from typing import NamedTuple

from graphtide.system.linux import PROC, Cgroup, cgroup_of, own_cgroups

RECOUNT_S = 10.0

_WORKER_MODULE = b"graphtide.node.worker"

logger = logging.getLogger(__name__)


class Memory(NamedTuple):
    resident_bytes: int
    limit_bytes: int
    source: str  # what sets the limit


class _Files(NamedTuple):
    """What one version of cgroups calls things."""

    limits: tuple[str, ...]
    usage: str
    page_cache: tuple[str, ...]  # in memory.stat


_VERSIONS = {
    "cgroup": _Files(
        ("memory.limit_in_bytes",),
        "memory.usage_in_bytes",
        ("total_active_file", "total_inactive_file"),
    ),
    "cgroup2": _Files(
        ("memory.max", "memory.high"), "memory.current", ("active_file", "inactive_file")
    ),
}


def _free_bytes(cgroup: Cgroup, machine_bytes: int) -> int | None:
    """None if it sets no limit below the machine's."""
    files = _VERSIONS[cgroup.version]
    paths = [cgroup.folder / name for name in files.limits]
    texts = [path.read_text().strip() for path in paths if path.exists()]
    limit = min((int(text) for text in texts if text != "max"), default=machine_bytes)
    stat = _numbers(cgroup.folder / "memory.stat")
    # In version 1, only this shows the limit of a parent that a container cannot see.
    limit = min(limit, stat.get("hierarchical_memory_limit", limit))
    if limit >= machine_bytes:
        return None
    cached = sum(stat.get(name, 0) for name in files.page_cache)
    return max(0, limit - int((cgroup.folder / files.usage).read_text()) + cached)


class MemoryGauge:
    """Reads files, so keep it off an event loop. `limit_bytes` replaces the limits it finds."""

    def __init__(self, limit_bytes: int | None = None, proc: Path = PROC) -> None:
        self._limit_bytes = limit_bytes
        self._proc = proc
        self._cgroups: list[Cgroup] = []
        self._workers: list[PurePosixPath] = []  # the cgroup of each on this machine
        self._recount_s = 0.0

    def read(self) -> Memory:
        resident = resident_bytes(self._proc)
        if self._limit_bytes is not None:
            return Memory(resident, self._limit_bytes, "--memory-limit")
        free_bytes, source = min(self._shares())
        return Memory(resident, resident + free_bytes, source)

    def _shares(self) -> Iterator[tuple[int, str]]:
        """This worker's share of what is free under each limit."""
        if time.monotonic() >= self._recount_s:
            self._recount_s = time.monotonic() + RECOUNT_S
            self._cgroups = list(own_cgroups("memory", self._proc))
            self._workers = list(_workers(self._proc))
        machine_kib = _numbers(self._proc / "meminfo")
        yield _share(machine_kib["MemAvailable:"] << 10, len(self._workers), "the machine")
        for cgroup in self._cgroups:
            try:
                free_bytes = _free_bytes(cgroup, machine_kib["MemTotal:"] << 10)
            except OSError as error:  # this process has been moved, or may not look
                logger.debug("cannot read the cgroup %s: %s", cgroup.name, error)
                continue
            if free_bytes is not None:
                inside = sum(each.is_relative_to(cgroup.name) for each in self._workers)
                yield _share(free_bytes, inside, f"the cgroup {cgroup.name}")


def resident_bytes(proc: Path = PROC) -> int:
    """The memory of this process."""
    return int((proc / "self/statm").read_text().split()[1]) * mmap.PAGESIZE


def resident_heap_bytes(proc: Path = PROC) -> int:
    """The part of that which is the C library's heap."""
    total_kib, is_heap = 0, False
    with (proc / "self/smaps").open() as lines:
        for words in map(str.split, lines):
            if not words[0].endswith(":"):  # the first line of a mapping
                if is_heap and words[-1] != "[heap]":
                    break  # or the kernel would go through the page tables of all the others
                is_heap = words[-1] == "[heap]"
            elif is_heap and words[0] == "Rss:":
                total_kib += int(words[1])
    return total_kib << 10


def _share(free_bytes: int, workers: int, source: str) -> tuple[int, str]:
    if workers < 2:
        return free_bytes, source
    return free_bytes // workers, f"{source}, which {workers} workers share"


def _numbers(path: Path) -> dict[str, int]:
    return {words[0]: int(words[1]) for words in map(str.split, path.read_text().splitlines())}


def _workers(proc: Path) -> Iterator[PurePosixPath]:
    for process in proc.glob("[0-9]*"):
        try:
            if _WORKER_MODULE in (process / "cmdline").read_bytes().split(b"\0"):
                yield cgroup_of(process, "memory")[1]
        except OSError as error:  # it has just exited, or is hidden
            logger.debug("cannot look at process %s: %s", process.name, error)
