"""What a worker's work costs on the machines that were measured.

A replica goes at the pace of its slowest machine, so CPU is priced as on the busiest of each run.

`benchmarks/fit_capacity.py` fits the prices to `benchmarks/results/fleet.csv`. Only width 16 was
measured. At other widths, whatever is a row is taken to cost in proportion.
"""

from typing import NamedTuple

from graphtide.lab.capacity.work import Work

MEASURED_WIDTH = 16
IDLE_BYTES = 530e6  # of a machine whose worker stands by: the system, the code and the kernels
BYTES_PER_ROW = 48  # on the wire, by the workers' counters


class CpuTerms(NamedTuple):
    """Amounts of work in a second; or, as prices, the CPU seconds that one of each takes."""

    seconds: float  # whatever the load
    rows: float
    ids_read: float


class MemoryTerms(NamedTuple):
    """Amounts held; or, as prices, the bytes that one of each takes."""

    arcs: float
    mirrors: float


CPU_PRICES = CpuTerms(seconds=0.52, rows=3.1e-7, ids_read=8.8e-7)
MEMORY_PRICES = MemoryTerms(arcs=75, mirrors=250)


def cpu_terms(work: Work, width: int) -> CpuTerms:
    rows = work.rows_per_second * width / MEASURED_WIDTH
    ids = work.ids_per_second * width / MEASURED_WIDTH
    return CpuTerms(1, rows, ids)


def memory_terms(work: Work, width: int) -> MemoryTerms:
    return MemoryTerms(work.arcs, work.mirrors * width / MEASURED_WIDTH)


def total(terms: tuple[float, ...], prices: tuple[float, ...]) -> float:
    return sum(amount * price for amount, price in zip(terms, prices, strict=True))
