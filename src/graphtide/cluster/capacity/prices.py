"""What a worker's work costs on the machines that were measured.

The lab's `fit_capacity.py` fits the prices to single workers at widths 16 to 128, and holds them
against the fleets' runs. A replica goes at the pace of its slowest machine, so CPU is priced as on
the most crowded of those.
"""

import math
from typing import NamedTuple

from graphtide.cluster.capacity.work import Demand, WorkerLoad

IDLE_BYTES = 530e6  # of a worker's process before it has a graph: the code and the kernels
SYSTEM_BYTES = 500e6  # of the rest of its machine: the system, the supervisor and the store
FULLEST_SHARD = 1.08  # of a large replica's workers, over the one that was fitted
UPKEEP_CORES = 0.15  # of each core, at any load: heartbeats, rounds, snapshots. From fleets' runs
LEAST_CORES = 0.55  # likewise: a worker with time to spare spends it on more windows
NETWORK_SECONDS = 5.8e-9  # of CPU, for a byte each way
# Of a window, for each byte that a worker sends, besides the byte's time on the link. It is mostly
# spent waiting for whichever of 125 workers is slowest just then; among 17 it was half as much.
WINDOW_SECONDS = 9e-9
# Beyond the sizes that were fitted, rows are fetched from ever farther. The C yardstick took 1.57
# times as long for each share at 1,000 shares as at 64.
FITTED_BYTES, SIZE_EXPONENT = 8e9, 0.17


class Price(NamedTuple):
    """Of one item: a fixed part, and a part for each column of the model's width."""

    fixed: float
    per_column: float = 0.0

    def at(self, width: int) -> float:
        return self.fixed + self.per_column * width


# By the field of `WorkerLoad` that counts the items. Hubs' state is in the price of a vertex.
MEMORY_BYTES = {"vertices": Price(0, 13), "arcs": Price(4.4), "mirrors": Price(45, 8.5)}
TIME_BYTES = 8  # more for each arc, with `keep`
# What `graphtide.dataflow.reserve` counts for them: old rows and lists, and a window's work.
RESERVED_BYTES = {"vertices": Price(80, 8), "arcs": Price(4.4)}
RESERVED_FOR_MIRRORS_BYTES = {"mirrors": Price(24, 4)}
# Each is so many bytes or that share, whichever is more.
MOST_RESERVED_BY_A_COPY, MOST_RESERVED_FOR_MIRRORS = (1 << 30, 0.03), (128 << 20, 1 / 8)
BUFFER_BYTES, BUFFER_BYTES_PER_CORE, MOST_CORES_WITH_BUFFERS = 150e6, 60e6, 11
RECEIVED_BYTES = {"rows_per_second": Price(6, 1.55)}  # on the wire, by the workers' counters
CPU_SECONDS = {
    "records_per_second": Price(2.4e-7),
    "outputs_per_second": Price(0, 7.8e-8),
    "scanned_per_second": Price(1.1e-8, 3.1e-10),
    "rows_per_second": Price(4.1e-7, 1.8e-8),
    "ids_per_second": Price(1.2e-6, 1.7e-8),
}


def total(work: WorkerLoad, widths: WorkerLoad, prices: dict[str, Price]) -> float:
    """What the work costs at these prices."""
    amounts, width_of = work._asdict(), widths._asdict()
    return sum(float(amounts[name] * price.at(width_of[name])) for name, price in prices.items())


def reserved_bytes(work: WorkerLoad, widths: WorkerLoad, cores: int) -> float:
    def bounded(size: float, always: int, share: float) -> float:
        return min(size, max(always, share * size))

    owned = total(work, widths, RESERVED_BYTES)
    return (
        (owned if work.mirrors else bounded(owned, *MOST_RESERVED_BY_A_COPY))
        + bounded(total(work, widths, RESERVED_FOR_MIRRORS_BYTES), *MOST_RESERVED_FOR_MIRRORS)
        + BUFFER_BYTES
        + BUFFER_BYTES_PER_CORE * min(cores, MOST_CORES_WITH_BUFFERS)
    )


def widths_by_layer(demand: Demand) -> list[WorkerLoad]:
    """For each kind of item, the width of the stand-in for which it costs about the same.

    At width w, each of its two rows has 4w bytes, an arc changes 2w words of state, and an update
    has 3w^2 multiplications. Attention's words were measured to cost about twice as much.
    """
    plain, model = WorkerLoad._make([demand.width] * len(WorkerLoad._fields)), demand.model
    if model is None:
        return [plain] * 2
    widths = []
    for layer in model.layers:
        of_arcs = max(layer.read_bytes / 4, layer.words / (1 if layer.attends else 2))
        of_updates = max(layer.row_bytes / 4, math.sqrt(layer.multiplications / 3))
        widths.append(
            plain._replace(
                vertices=model.vertex_bytes / 8,
                mirrors=model.mirror_bytes / 8,
                outputs_per_second=of_updates,
                scanned_per_second=of_arcs,
                rows_per_second=layer.sent_bytes / 4,
                ids_per_second=(of_arcs + of_updates) / 2,
            )
        )
    return widths
