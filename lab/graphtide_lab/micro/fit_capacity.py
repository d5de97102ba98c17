"""Fits the prices in `cluster/capacity/prices.py` to `benchmarks/results/`, and shows each fit.

`workers.csv` has single workers of `steady`, as `one_of_many.py` and the lab's `windows`
measured them. From `fleet.csv` it compares the runs of `steady` that saved 95% of their updates,
except the early ones, whose windows had twice the rounds. `fleet-windows.csv` has fleets of
workers of eight cores, whose windows grow with the bytes in them.
"""

import csv
from pathlib import Path

import numpy as np
from scipy.optimize import nnls

from graphtide.cluster.capacity.planning import WINDOW_S, MachineSize, estimate
from graphtide.cluster.capacity.work import Demand, WorkerLoad, work
from graphtide_lab.workloads.marketplace import SHARE_EDGES, SHARE_VERTICES

RESULTS = Path("benchmarks/results")  # from the repository's root
FLEET_WIDTH = 16
ONE_CORE, EIGHT_CORES = MachineSize(1, 4), MachineSize(8, 32)
FLEET_SLOWNESS = 4  # its most crowded core, over one of the machine of `workers.csv`

# Each is a field of `WorkerLoad`, and the power of the width by which it is multiplied.
MEMORY_TERMS = [("vertices", 0), ("vertices", 1), ("arcs", 0), ("mirrors", 0), ("mirrors", 1)]
WINDOW_TERMS = [("records_per_second", 0), ("outputs_per_second", 1), ("rows_per_second", 0)]
WINDOW_TERMS += [("rows_per_second", 1), ("scanned_per_second", 0), ("scanned_per_second", 1)]

Run = dict[str, str]


def runs_in(name: str) -> list[Run]:
    with (RESULTS / name).open() as file:
        return list(csv.DictReader(file))


def fleet_runs() -> list[Run]:
    return runs_in("fleet.csv")


def is_fitted(run: Run) -> bool:
    is_plain = (run["workload"], run["is_early"], run["event"]) == ("steady", "no", "")
    return is_plain and float(run["saved"]) >= 0.95 * float(run["offered"])


def demand_of(run: Run) -> Demand:
    shares, rates = float(run["shares"]), (float(run["saved"]), float(run.get("ids_read", 0)))
    edges = shares * SHARE_EDGES * float(run.get("density", 1))
    return Demand(shares * SHARE_VERTICES, edges, *rates, int(run.get("width", FLEET_WIDTH)))


def work_of(run: Run) -> WorkerLoad:
    return work(demand_of(run), int(run["workers"]), WINDOW_S)


def fit(names: list[str], terms: list[list[float]], measured: list[float]) -> None:
    """It is the relative errors whose squares are least."""
    table = np.array(terms) / np.array(measured)[:, np.newaxis]
    scale = table.max(axis=0)
    found = nnls(table / scale, np.ones(len(table)))[0] / scale
    print(*(f"{name}: {price:.2g}" for name, price in zip(names, found, strict=True)), sep="\n")
    print("  fitted over measured:", *(table @ found).round(2), end="\n\n")


def fit_workers(terms: list[tuple[str, int]], column: str, unit: float) -> None:
    runs = [run for run in runs_in("workers.csv") if run[column]]
    fit(
        ["fixed", *(name + ", for each column" * power for name, power in terms)],
        [
            [1, *(getattr(work_of(run), n) * int(run["width"]) ** p for n, p in terms)]
            for run in runs
        ],
        [float(run[column]) * unit for run in runs],
    )


def compare_memory() -> None:
    print("planned over measured: a machine's memory over its worker's, and any reserve")
    for run in runs_in("workers.csv"):
        each = estimate(demand_of(run), int(run["workers"]), MachineSize(int(run["cores"]), 0))
        pairs = (each.memory_gib, run["peak_mib"]), (each.reserve_gib, run["reserve_mib"])
        print(*(f"{1024 * planned / float(found):.2f}" for planned, found in pairs if found))


def compare_with_fleet() -> None:
    print("workers, updates a second, whether it held, and cores: on the busiest, and by the plan")
    for run in filter(is_fitted, fleet_runs()):
        planned = estimate(demand_of(run), int(run["workers"]), ONE_CORE).busy_cores
        print(run["workers"], run["saved"], run["holds"], run["busiest_cores"], f"{planned:.2f}")


def fit_windows(workers: str) -> None:
    runs = [run for run in runs_in("fleet-windows.csv") if run["workers"] == workers]
    windows_s = [float(run["window_ms"]) / 1e3 for run in runs]
    sent = [float(run["sent_mb_s"]) * 1e6 for run in runs]
    fit(
        [f"a window of {workers} workers", "for each byte sent, the link's time included"],
        [[1, rate * window_s] for rate, window_s in zip(sent, windows_s, strict=True)],
        windows_s,
    )
    print("updates a second, fresh reads, exchanging, and planned over measured: bytes, cores, GiB")
    for run, rate in zip(runs, sent, strict=True):
        each = estimate(demand_of(run), int(workers), EIGHT_CORES)
        planned = each.received_mb_s * 1e6, each.busy_cores, each.memory_gib * 1024
        ratios = np.divide(planned, [rate, float(run["busy_cores"]), float(run["peak_mib"])])
        print(run["saved"], run["fresh_share"], f"{each.exchanging:.2f}", *ratios.round(2))


if __name__ == "__main__":
    fit_workers(MEMORY_TERMS, "peak_mib", 2**20)
    compare_memory()
    fit_workers(WINDOW_TERMS, "window_cpu_ms", FLEET_SLOWNESS / 1e3 / WINDOW_S)
    reads = [run for run in runs_in("workers.csv") if run["read_ns"]]
    fit(
        ["ids_per_second", "ids_per_second, for each column"],
        [[1, int(run["width"])] for run in reads],
        [FLEET_SLOWNESS * float(run["read_ns"]) / 1e9 for run in reads],
    )
    compare_with_fleet()
    fit_windows("17")
    fit_windows("125")
