"""A partition of a new size, cut from the snapshots of another, which are at different positions.

Each vertex is as its own snapshot had it. So a record is for it only if it comes after that
snapshot. The removal of a vertex cannot be held back like that, since one record strips arcs from
every patch. It is applied, and what it took from patches that had already seen it is put back.
"""

from collections.abc import Callable, Mapping
from contextlib import nullcontext
from functools import partial
from typing import NamedTuple, Self

import numpy as np

from graphtide.dataflow.exchange.routing import Routed, split_at
from graphtide.graph.changes import Changes
from graphtide.graph.partition import Partition
from graphtide.graph.records import VERTEX, featured_ids, ops_of, positions_of
from graphtide.graph.snapshot.patches import sparing
from graphtide.graph.snapshot.restoring import Patch, restore_patches
from graphtide.graph.snapshot.snapshot import Snapshot
from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.partition import Partitioner
from graphtide.protocol.updates import Op


class SourcePositions(NamedTuple):
    """Where each patch of a graph is."""

    positions: Int64s  # by partition of the old size; 0 for those that it has nothing of
    partitioner: Partitioner

    @property
    def whole_at(self) -> int:
        """The position from which on all patches agree, and records need no mending."""
        return int(self.positions.max())

    def apply(self, graph: Partition, routed: Routed, changes: Changes) -> None:
        """Apply what each patch lacks of these records, which are in the order of the log."""
        due = self._due(graph, routed)
        for position in sorted(set(self.positions.tolist())):
            before, due = split_at(due, graph.widths, position)
            removed = before.records[ops_of(before.records) == Op.REMOVE_VERTEX, VERTEX]
            has_seen = partial(self._have_reached, position)
            if len(before.records):
                with sparing(graph, has_seen, removed, changes) if len(removed) else nullcontext():
                    graph.apply(*before, changes, is_symmetric=False)
        graph.apply(*due, changes, is_symmetric=False)

    def _due(self, graph: Partition, routed: Routed) -> Routed:
        records, features = routed
        ops, ids = ops_of(records), records[:, VERTEX].copy()
        is_due = (ops == Op.REMOVE_VERTEX) | ~self._have_reached(positions_of(records), ids)
        are_set = is_due[ops == Op.SET_FEATURES]
        return Routed(
            records[is_due], graph.widths.select(featured_ids(records), features, are_set)
        )

    def _have_reached(self, positions: Int64s | int, ids: Int64s) -> Bools:
        return self.positions[self.partitioner.owners(ids, len(self.positions))] >= positions


class Repartition(NamedTuple):
    """The snapshots of the old partitions that overlap a new one, all under one split list."""

    images: Mapping[int, Snapshot]  # by partition
    patchwork: SourcePositions

    @classmethod
    def of(cls, images: Mapping[int, Snapshot], old_workers: int, partitioner: Partitioner) -> Self:
        """Raises `Outdated`."""
        newest = max((image.listed for image in images.values()), key=lambda it: it.version)
        positions = np.zeros(old_workers, np.int64)
        positions[list(images)] = [image.position for image in images.values()]
        images = {partition: image.under(newest) for partition, image in images.items()}
        return cls(images, SourcePositions(positions, partitioner))

    @property
    def position(self) -> int:
        """That of its oldest patch."""
        return min(image.position for image in self.images.values())

    def fill(self, graph: Partition, progress: Callable[[float], None]) -> None:
        owners, old_workers = self.patchwork.partitioner.owners, len(self.patchwork.positions)

        def selects(old: int, ids: Int64s) -> Bools:
            was_owned: Bools = owners(ids, old_workers) == old
            is_owned: Bools = owners(ids, graph.workers) == graph.worker
            return was_owned & is_owned

        patches = [Patch(image, partial(selects, old)) for old, image in self.images.items()]
        restore_patches(graph, patches, patches[0].image.listed, progress)
