"""One scan, written three ways: in NumPy, as a plain Numba loop, and in lanes as the engine has it.

    python benchmarks/scan_kernel.py

Each finds the fixed-point sum and the maximum of every vertex's neighbours, with the same bits.
"""

import time

import numba
import numpy as np

from graphtide.dataflow.scans import Spans, empty_totals, scan, scan_buffer
from graphtide.graph.blocks import NUMBER_SHIFT
from graphtide.graph.lists import Lists
from graphtide.graph.partition import HUB_ORDER
from graphtide.model.files import load_model, stand_in
from graphtide.model.lanes import aligned_empty

MIRRORS, VERTICES, DEGREE = 2_300_000, 100_000, 24  # as on a worker of the standard rig
AGGREGATION = load_model(stand_in()).layers[0].aggregation
SCALE = AGGREGATION.scales[0]


def in_numpy(rows, neighbours, totals):
    gathered = rows.take(neighbours, axis=0)
    totals.sums[:] = np.rint(gathered.astype(np.float64) * SCALE).astype(np.int64).sum(axis=1)
    totals.peaks[:] = gathered.max(axis=1)


@numba.njit
def in_plain_numba(rows, neighbours, totals):
    for vertex in range(len(neighbours)):
        sums, peaks = totals.sums[vertex], totals.peaks[vertex]
        sums[:], peaks[:] = 0, -np.inf
        for neighbour in neighbours[vertex]:
            for column in range(rows.shape[1]):
                sums[column] += np.int64(np.rint(rows[neighbour, column] * SCALE))
                peaks[column] = max(peaks[column], rows[neighbour, column])


def main():
    random = np.random.default_rng(0)
    rows = aligned_empty((MIRRORS, AGGREGATION.width), np.float32)
    random.standard_normal(dtype=np.float32, out=rows)
    neighbours = random.integers(MIRRORS, size=(VERTICES, DEGREE))
    pool, starts = neighbours.ravel() << NUMBER_SHIFT | 1, np.arange(VERTICES) * DEGREE
    spans = Spans(starts, starts + DEGREE, np.arange(VERTICES))
    buffer = scan_buffer(Lists(HUB_ORDER).blocks)

    def in_lanes(rows, _, totals):
        scan(AGGREGATION, pool, spans, rows, totals, buffer)

    ways = {"NumPy": in_numpy, "plain Numba": in_plain_numba, "lanes": in_lanes}
    totals = {name: empty_totals(AGGREGATION, VERTICES) for name in ways}
    costs_ns = {name: [] for name in ways}
    for _ in range(6):
        for name, way in ways.items():
            began = time.thread_time_ns()
            way(rows, neighbours, totals[name])
            costs_ns[name].append((time.thread_time_ns() - began) / neighbours.size)
    for name, (_compiling, *costs) in costs_ns.items():
        assert all(map(np.array_equal, totals[name][:2], totals["lanes"][:2]))
        print(f"{name}: {min(costs):.0f} to {max(costs):.0f} ns an arc")


if __name__ == "__main__":
    main()
