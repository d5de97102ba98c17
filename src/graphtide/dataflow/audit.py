"""Checking derived state against what it is derived from, one stripe of the vertices at a time.

Every replica audits at the same marked position, so the digests of a partition must be equal.
"""

from collections.abc import Generator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.grid import Grid
from graphtide.dataflow.layer import Layer
from graphtide.dataflow.multicast import send_rows
from graphtide.dataflow.ports import Audit, AuditReport, Round
from graphtide.dataflow.reading import Reader
from graphtide.graph.partition import Partition
from graphtide.protocol.arrays import Bools, Floats, Int64s
from graphtide.protocol.partition import HALF


def audit(
    mark: Audit, grid: Grid, graph: Partition, layers: Sequence[Layer], reader: Reader
) -> Generator[Round, None, AuditReport]:
    """Runs between two windows."""
    homes = graph.live_homes()
    homes, listed = homes[_in_stripe(graph, graph.homes.ids[homes], mark)], graph.seniority.ids
    spread = np.append(graph.spread_homes, graph.parts(listed[_in_stripe(graph, listed, mark)]))
    digest = _digest(graph, homes, reader)
    wrong_aggregators = wrong_mirrors = 0
    for layer in layers:
        if layer.sends_rows:
            wrong_mirrors += yield from _check_mirrors(grid, graph, layer, homes)
        checked = np.union1d(layer.kept(homes), spread)
        wrong_aggregators += yield from _check_aggregators(layer, checked)
    return AuditReport(*mark, wrong_aggregators, wrong_mirrors, digest)


def _in_stripe(graph: Partition, ids: Int64s, mark: Audit) -> Bools:
    chosen: Bools = (graph.partitioner.scramble(ids) >> HALF) % mark.stripes == mark.stripe
    return chosen


def _check_mirrors(
    grid: Grid, graph: Partition, layer: Layer, homes: Int64s
) -> Generator[Round, None, int]:
    wrong = 0

    def compare(mirrors: Int64s, rows: Floats) -> None:
        nonlocal wrong
        differs = (layer.mirrored.array.take(mirrors, axis=0) != rows).any(axis=1)
        wrong += int(graph.is_mirrored(mirrors[differs]).sum())

    yield from send_rows(grid, graph, layer.own.array, homes, compare)
    return wrong


def _check_aggregators(layer: Layer, homes: Int64s) -> Generator[Round, None, int]:
    columns: list[NDArray[Any]] = [*layer.aggregators.totals, layer.outputs.array]
    before = [column.take(homes, axis=0) for column in columns]
    layer.aggregators.rescan(homes)
    yield from layer.send_partials(homes)
    layer.compute(homes)
    differs = layer.outputs.differ_from(homes, before[-1])
    for old, column in zip(before, columns, strict=True):
        differs |= (old != column.take(homes, axis=0)).any(axis=1)
    return int(differs.sum())


def _digest(graph: Partition, homes: Int64s, reader: Reader) -> int:
    ids, scramble = graph.homes.ids[homes], graph.partitioner.scramble
    rows = np.hstack([graph.features.array[homes], reader.read(ids)[1]])
    words = (rows + np.float32(0)).view(np.int32)  # no negative zeros
    summary = np.einsum("vw,w->v", words, np.arange(1, 2 * rows.shape[1], 2))
    summary ^= scramble(graph.degrees.array[homes]).view(np.int64)
    return int(scramble(summary ^ scramble(ids).view(np.int64)).sum()) % 2**63
