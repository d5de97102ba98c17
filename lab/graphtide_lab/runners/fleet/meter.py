"""A whole machine's CPU time, memory and traffic, read from the operating system once a second.

It runs beside a worker on one small machine, so it imports little, and seldom looks for processes.
"""

import itertools
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil

from graphtide_lab.runners.bench.roles import role_of

SUFFIX = ".meter"

_SECONDS_BETWEEN_SEARCHES = 5
_LEAST_CPU_S = 1.0  # of a program that is not ours, for it to be named


class Sample(msgspec.Struct, array_like=True):
    """One line of a meter's file. Times and traffic are totals, which only rise."""

    kind: str  # of machine
    cores: int
    time: float  # Unix
    busy_s: float
    stolen_s: float  # by the host of a virtual machine
    used_bytes: int  # of memory, less what the kernel could drop
    sent_bytes: int  # on the busiest interface, since a tunnel's bytes pass through two
    received_bytes: int
    cpu_s: dict[str, float]  # by the role of our servers, and the name of other programs
    softirq_s: float  # of `busy_s`
    context_switches: int
    packets: int  # in and out, on the busiest interface
    repeated_segments: int  # that TCP sent again


def record(kind: str, path: Path, seconds: int | None) -> None:
    """Write a sample each second, for so many or for ever."""
    programs = _Programs()
    with path.open("wb", buffering=0) as file:
        for second in itertools.islice(itertools.count(), seconds):
            if second % _SECONDS_BETWEEN_SEARCHES == 0:
                programs.search()
            file.write(msgspec.json.encode(_sample(kind, programs)) + b"\n")
            time.sleep(1 - time.time() % 1)


def read_samples(path: Path) -> list[Sample]:
    """A last line that was still being written is left out."""
    whole_lines = path.read_bytes().rpartition(b"\n")[0]
    return msgspec.json.Decoder(Sample).decode_lines(whole_lines)


class _Programs:
    """CPU time by program, including that of processes that have ended."""

    def __init__(self) -> None:
        self._names: dict[psutil.Process, str] = {}
        self._last: dict[psutil.Process, float] = {}
        self._totals: dict[str, float] = defaultdict(float)

    def search(self) -> None:
        self._names = {}
        for process in psutil.process_iter():
            with suppress(psutil.NoSuchProcess, psutil.AccessDenied):
                if process.cmdline() and sum(process.cpu_times()[:2]) >= _LEAST_CPU_S:
                    self._names[process] = role_of(process) or process.name()

    def cpu_seconds(self) -> dict[str, float]:
        for process, name in self._names.items():
            with suppress(psutil.NoSuchProcess):
                used = sum(process.cpu_times()[:2])
                self._totals[name] += used - self._last.get(process, used)
                self._last[process] = used
        return {name: round(seconds, 2) for name, seconds in self._totals.items() if seconds}


def _sample(kind: str, programs: _Programs) -> Sample:
    cpu, memory = psutil.cpu_times(), psutil.virtual_memory()
    cards = [card for name, card in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    return Sample(
        kind=kind,
        cores=psutil.cpu_count(),
        time=round(time.time(), 3),
        busy_s=round(cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq, 2),
        stolen_s=cpu.steal,
        used_bytes=memory.total - memory.available,
        sent_bytes=max((card.bytes_sent for card in cards), default=0),
        received_bytes=max((card.bytes_recv for card in cards), default=0),
        cpu_s=programs.cpu_seconds(),
        softirq_s=cpu.softirq,
        context_switches=psutil.cpu_stats().ctx_switches,
        packets=max((card.packets_sent + card.packets_recv for card in cards), default=0),
        repeated_segments=_tcp_counter("RetransSegs"),
    )


def _tcp_counter(name: str) -> int:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, counts = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(counts[names.index(name)])
