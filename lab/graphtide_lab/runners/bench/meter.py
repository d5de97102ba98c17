"""The servers' CPU time, memory and disks, read from outside them, from the operating system."""

import os
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import psutil

from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local.processes import node_processes
from graphtide_lab.runners.bench.roles import WORKER, role_of


class Program(NamedTuple):
    """What runs in one role on one node, however often it is restarted."""

    node: str
    role: str


class Reading(NamedTuple):
    seconds: float  # on the run's clock
    cpu_seconds: dict[Program, float]  # since the program first started
    resident_bytes: dict[Program, int]
    descriptors: dict[Program, int]  # of open files and sockets
    threads: dict[Program, int]
    disk_bytes: dict[str, int]  # by node
    busy_seconds: float  # of the servers' cores, whoever kept them busy


class Meter:
    """Takes readings of the nodes of a cluster on this machine."""

    def __init__(self, folder: Path, nodes: list[str], cpus: tuple[int, ...]) -> None:
        self.readings: list[Reading] = []
        # Of each worker's node: the kernel's high-water mark, so nothing between is missed.
        self.peak_bytes: Counter[str] = Counter()
        self._cpus = cpus
        self._runs = [ClusterFolder.at(folder).run(name) for name in nodes]
        self._disks = {name: ClusterFolder.at(folder).data(name) for name in nodes}
        self._programs: dict[psutil.Process, Program] = {}
        self._cpu_seconds: dict[psutil.Process, float] = {}

    def find_processes(self) -> None:
        """Look for processes that have started since the last look."""
        for run in self._runs:
            for process in node_processes(run):
                with suppress(psutil.NoSuchProcess):
                    self._programs[process] = Program(run.name, role_of(process) or "supervisor")

    def read(self, seconds: float) -> None:
        cores = psutil.cpu_times(percpu=True)
        busy = sum(cores[cpu].user + cores[cpu].nice + cores[cpu].system for cpu in self._cpus)
        disk_bytes = {node: _bytes_in(disk) for node, disk in self._disks.items()}
        reading = Reading(
            seconds, defaultdict(float), Counter(), Counter(), Counter(), disk_bytes, busy
        )
        for process, program in self._programs.items():
            with suppress(psutil.Error, FileNotFoundError, ProcessLookupError):  # it has just ended
                if process.is_running():  # and not another that has been given its id
                    self._read_process(process, program, reading)
            reading.cpu_seconds[program] += self._cpu_seconds.get(process, 0.0)
        self.readings.append(reading)

    def _read_process(self, process: psutil.Process, program: Program, reading: Reading) -> None:
        self._cpu_seconds[process] = sum(process.cpu_times()[:2])
        reading.resident_bytes[program] += process.memory_info().rss
        reading.descriptors[program] += process.num_fds()
        reading.threads[program] += process.num_threads()
        if program.role == WORKER:
            peak = peak_resident_bytes(process.pid)
            self.peak_bytes[program.node] = max(self.peak_bytes[program.node], peak)


def _bytes_in(folder: Path) -> int:
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(FileNotFoundError):
                total += Path(parent, name).stat().st_size
    return total


def peak_resident_bytes(pid: int) -> int:
    """The kernel's high-water mark."""
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next((int(line.split()[1]) * 1024 for line in lines if line.startswith("VmHWM:")), 0)
