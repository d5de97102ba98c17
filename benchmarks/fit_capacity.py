"""Fits the prices in `lab/capacity/prices.py` to `benchmarks/results/fleet.csv`, and shows the fit.

It uses the runs of `steady` that saved 95% of their updates, except the early ones, whose windows
had twice the rounds.
"""

import csv
from pathlib import Path

import numpy as np
from scipy.optimize import nnls

from graphtide.lab.bench.marketplace import SHARE_EDGES, SHARE_VERTICES
from graphtide.lab.capacity import prices
from graphtide.lab.capacity.planning import WINDOW_S
from graphtide.lab.capacity.work import Demand, Work, work

RUNS = Path(__file__).parent / "results" / "fleet.csv"


def fleet_runs() -> list[dict[str, str]]:
    with RUNS.open() as file:
        return list(csv.DictReader(file))


def is_fitted(run: dict[str, str]) -> bool:
    is_plain = (run["workload"], run["is_early"], run["event"]) == ("steady", "no", "")
    return is_plain and float(run["saved"]) >= 0.95 * float(run["offered"])


def work_of(run: dict[str, str]) -> Work:
    shares = float(run["shares"])
    rates = float(run["saved"]), float(run["ids_read"])
    demand = Demand(shares * SHARE_VERTICES, shares * SHARE_EDGES, *rates, prices.MEASURED_WIDTH)
    return work(demand, int(run["workers"]), WINDOW_S)


def fit(name: str, terms: list[tuple[float, ...]], measured: list[float]) -> None:
    table, scale = np.array(terms), np.max(terms, axis=0)
    found = nnls(table / scale, np.array(measured))[0] / scale
    print(name, *(f"{price:.2g}" for price in found))
    print("  fitted over measured:", *(table @ found / measured).round(2))


if __name__ == "__main__":
    runs = list(filter(is_fitted, fleet_runs()))
    works, width = list(map(work_of, runs)), prices.MEASURED_WIDTH
    cpu = [prices.cpu_terms(each, width) for each in works]
    fit("CPU", cpu, [float(run["busiest_cores"]) for run in runs])
    memory = [prices.memory_terms(each, width) for each in works]
    fit("memory", memory, [float(run["peak_mib"]) * 2**20 - prices.IDLE_BYTES for run in runs])
