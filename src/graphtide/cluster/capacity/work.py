"""What each worker holds and does, on paper, for a graph shaped like the benchmark's marketplace.

Vertices of one degree are taken together. Nothing here is fitted: these are expectations, which
the workers' own counters can be held against.
"""

import math
from typing import NamedTuple

import numpy as np

from graphtide.dataflow.exchange.grid import Grid
from graphtide.graph.partition import HUB_ORDER
from graphtide.graph.vertex_cut import giant_length
from graphtide.model.cost import Cost, halvings_of_a_long_list
from graphtide.protocol.arrays import Float64s

LISTING_FRACTION = 1 / 6  # of all vertices
ZIPF_EXPONENT = 0.77
CELEBRITIES, CELEBRITY_REACH = 5, 1 / 12
FEATURE_FRACTION = 0.12  # of all updates

_DEGREE_CLASSES = 400
_NEARLY_ALL = 1 - 1e-9
_DELTAS_IN_A_SCAN = 0.04  # for each arc, in the engine whose costs were fitted


class Demand(NamedTuple):
    vertices: float
    edges: float
    updates_per_second: float
    reads_per_second: float  # ids
    width: int  # of a two-layer GraphSAGE, unless there is a model
    model: Cost | None = None
    has_times: bool = False  # the model has `keep`
    latest: float = math.inf  # the most arcs that any vertex aggregates
    id_bytes: int = 0  # of the mean id, if ids are text


class WorkerLoad(NamedTuple):
    """Of one worker."""

    vertices: float
    arcs: float  # an edge to a mirror is in the mirror's list too
    mirrors: float
    records_per_second: float
    outputs_per_second: float
    scanned_per_second: float  # arcs, with deltas counted as the scan that costs as much
    rows_per_second: float  # that it receives, for itself or as a carrier
    ids_per_second: float


_IDLE = WorkerLoad._make([0.0] * len(WorkerLoad._fields))


def work(demand: Demand, workers: int, window_s: float) -> WorkerLoad:
    """With a window every `window_s`, in which a vertex sends each layer's row at most once."""
    return WorkerLoad._make(np.sum(work_by_layer(demand, workers, window_s), axis=0).tolist())


def work_by_layer(demand: Demand, workers: int, window_s: float) -> list[WorkerLoad]:
    """The first layer's has what belongs to none."""
    counts, degrees = _degree_classes(demand)
    needed, received = _mirrors_by_class(demand, workers)
    aggregated = np.minimum(degrees, demand.latest)
    is_hub, arcs = aggregated > 1 << HUB_ORDER, counts * degrees
    # How often in a window each thing changes: an edge, and each class's row.
    of_edge = (1 - FEATURE_FRACTION) * demand.updates_per_second / demand.edges * window_s
    of_rows = 0 * counts + FEATURE_FRACTION * demand.updates_per_second / demand.vertices * window_s
    layers = demand.model.layers if demand.model else (None, None)
    works, each_second = [], 1 / workers / window_s
    for number, layer in enumerate(layers, 1):
        changed, is_last = -np.expm1(-of_rows), number == len(layers)
        sent = changed * (layer is None or layer.sent_bytes > 0)
        # The part of each class's arcs that carry a change. Buyers and listings are neighbours.
        carried = np.r_[np.average(sent[1:], weights=arcs[1:]), np.full(len(arcs) - 1, sent[0])]
        hub_scans = np.minimum(1, (carried + of_edge) / _DELTAS_IN_A_SCAN)
        hub_scans = np.maximum(hub_scans, changed * bool(layer and layer.attends))
        of_senders = -np.log1p(-np.minimum(carried, _NEARLY_ALL))
        of_rows = of_rows + degrees * of_edge + aggregated * of_senders  # a new arc always counts
        computed = -np.expm1(-of_rows) * (not is_last)
        scanned = aggregated * np.where(is_hub, hub_scans, computed)
        works.append(
            _IDLE._replace(
                outputs_per_second=float(counts @ computed) * each_second,
                scanned_per_second=float(counts @ scanned) * each_second,
                rows_per_second=float(received @ sent) / window_s,
                ids_per_second=demand.reads_per_second / workers * is_last,
            )
        )
    works[0] = works[0]._replace(
        vertices=demand.vertices / workers,
        arcs=2 * demand.edges / workers * (2 - 1 / workers),
        mirrors=float(needed.sum()) * (1 - 1 / workers),
        records_per_second=(2 - FEATURE_FRACTION) * demand.updates_per_second / workers,
    )
    return works


def count_long_lists(demand: Demand, model: Cost) -> float:
    """The vertices for which the last layer always has room, as hubs or in its cache."""
    counts, degrees = _degree_classes(demand)
    length = 1 << HUB_ORDER - halvings_of_a_long_list(model.layers[-1].read_bytes)
    return float(counts[np.minimum(degrees, demand.latest) > length].sum())


def _mirrors_by_class(demand: Demand, workers: int) -> tuple[Float64s, Float64s]:
    """How many of its rows a worker needs, and how many it receives, also as a carrier."""
    counts, degrees = _degree_classes(demand)
    is_giant = degrees > giant_length(workers)
    # A giant's edges are kept by its followers' owners, so no follower is mirrored for its sake.
    reach = degrees.copy()
    reach[0] *= 1 - (counts * degrees)[is_giant].sum() / demand.edges
    needed, grid = counts * -np.expm1(-reach / workers), Grid(0, workers)
    received = needed * (1 - 1 / len(grid.members))
    if (groups := len(grid.groups)) > 1:
        received += counts * -np.expm1(-reach / groups) * (groups - 1) / workers
    return needed, received


def _degree_classes(demand: Demand) -> tuple[Float64s, Float64s]:
    """How many vertices have each of some degrees: buyers, celebrities, then the other listings."""
    listings = max(2.0, demand.vertices * LISTING_FRACTION)
    buyers = max(1.0, demand.vertices - listings)
    followers = min(demand.vertices * CELEBRITY_REACH, demand.edges / (2 * CELEBRITIES))
    ranks = np.unique(np.geomspace(1, listings + 1, _DEGREE_CLASSES).round()) - 0.5
    counts, mass = np.diff(ranks), np.diff(ranks ** (1 - ZIPF_EXPONENT))
    degrees = (demand.edges - CELEBRITIES * followers) * mass / mass.sum() / counts
    return np.r_[buyers, CELEBRITIES, counts], np.r_[demand.edges / buyers, followers, degrees]
