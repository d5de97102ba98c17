"""A partition of a new size, cut from the snapshots of another, which are at different positions.

Each vertex is as its own snapshot had it. So a record is for it only if it comes after that
snapshot. The removal of a vertex cannot be held back like that, since one record strips arcs from
every patch. It is applied, and what it took from patches that had already seen it is put back.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple, Self

import numpy as np

from graphtide.dataflow.exchange.routing import Routed, split_at
from graphtide.graph.arcs import select_attributes
from graphtide.graph.entries import COPY_BITS, MAX_COPIES, NUMBER_SHIFT
from graphtide.graph.image import Image
from graphtide.graph.records import (
    OP_SHIFT,
    TAG_MASK,
    VERTEX,
    featured_ids,
    ops_of,
    positions_of,
    with_attributes,
)
from graphtide.graph.vertex_cut import SplitList
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.partition import Partitioner
from graphtide.protocol.updates import Op

_COPIES_AT_ONCE = 1 << 15
_NEVER = np.iinfo(np.int64).max
_BELOW_NUMBER = (1 << NUMBER_SHIFT) - 1


def patch_of(image: Image, partition: int, workers: int, partitioner: Partitioner) -> Image:
    """The part of an image that this partition of `workers` owns."""
    is_owned = partitioner.owners(image.vertex_ids, workers) == partition
    is_kept = np.repeat(is_owned, image.lengths)
    entries = image.entries[is_kept]
    is_named = np.zeros(len(image.neighbour_ids), np.bool_)
    is_named[entries >> NUMBER_SHIFT] = True
    numbers = is_named.cumsum() - 1
    return image._replace(
        vertex_ids=image.vertex_ids[is_owned],
        features=image.widths.select(image.vertex_ids, image.features, is_owned),
        lengths=image.lengths[is_owned],
        neighbour_ids=image.neighbour_ids[is_named],
        entries=numbers[entries >> NUMBER_SHIFT] << NUMBER_SHIFT | entries & _BELOW_NUMBER,
        attributes=select_attributes(image.attributes, is_kept),
    )


class Repartition(NamedTuple):
    """One image, at the position of its oldest patch, and where each patch really is."""

    image: Image
    positions: Int64s  # by partition of the old size; 0 for those that it has nothing of
    partitioner: Partitioner

    @classmethod
    def combine(
        cls, patches: Sequence[Image], partitions: range, old_workers: int, partitioner: Partitioner
    ) -> Self:
        """Join what `patch_of` gave for each of these old partitions. Raises `Outdated`."""
        newest = max(
            (SplitList.unpack(patch.split_ids) for patch in patches), key=lambda it: it.version
        )
        is_gathered = all(
            SplitList.unpack(patch.under(newest).split_ids).is_gathered for patch in patches
        )
        positions = np.zeros(old_workers, np.int64)
        positions[partitions] = [patch.position for patch in patches]
        offsets = np.cumsum([0, *(len(patch.neighbour_ids) for patch in patches[:-1])])
        entries = np.concatenate([patch.entries for patch in patches])
        entries += np.repeat(offsets << NUMBER_SHIFT, [len(patch.entries) for patch in patches])
        image = Image(
            position=min(patch.position for patch in patches),
            vertex_ids=np.concatenate([patch.vertex_ids for patch in patches]),
            features=np.concatenate([patch.features for patch in patches]),
            lengths=np.concatenate([patch.lengths for patch in patches]),
            neighbour_ids=np.concatenate([patch.neighbour_ids for patch in patches]),
            entries=entries,
            split_ids=newest._replace(is_gathered=is_gathered).pack(),
            attributes=np.concatenate([patch.attributes for patch in patches]),
            type_widths=patches[0].type_widths,
        )
        return cls(image, positions, partitioner)

    @property
    def whole_at(self) -> int:
        """The position from which on all patches agree, and records need no mending."""
        return int(self.positions.max())

    def reconcile(self, routed: Routed) -> Iterator[Routed]:
        """What to apply, in turn, in place of these records, which are in the order of the log."""
        (records, features), widths = routed, self.image.widths
        ops, positions = ops_of(records), positions_of(records)
        is_removal = ops == Op.REMOVE_VERTEX
        is_due = is_removal | (positions > self._position_of(records[:, VERTEX].copy()))
        features = widths.select(featured_ids(records), features, is_due[ops == Op.SET_FEATURES])
        due = Routed(records[is_due], features)
        if (early := is_removal & (positions <= self.whole_at)).any():
            for position, undoing in self._undo(records[early, VERTEX], positions[early]):
                before, due = split_at(due, widths, position)
                yield from (before, undoing)
        yield due

    def _position_of(self, ids: Int64s) -> Int64s:
        return self.positions[self.partitioner.owners(ids, len(self.positions))]

    def _undo(self, removed: Int64s, removed_at: Int64s) -> Iterator[tuple[int, Routed]]:
        """Records that restore, at each patch's position, what earlier removals take from it."""
        image, widths = self.image, self.image.widths
        distinct, first = np.unique(removed, return_index=True)

        def first_removal(ids: Int64s) -> Int64s:
            at = np.searchsorted(distinct, ids).clip(max=len(distinct) - 1)
            return np.where(distinct[at] == ids, removed_at[first[at]], _NEVER)

        positions = self._position_of(image.vertex_ids)
        is_cleared = first_removal(image.vertex_ids) <= positions
        masters = np.repeat(np.arange(len(positions)), image.lengths)
        loses_neighbour = (
            first_removal(image.neighbour_ids)[image.entries >> NUMBER_SHIFT] <= positions[masters]
        )
        lost = np.flatnonzero(is_cleared[masters] | loses_neighbour)
        for position in sorted(set(self.positions.tolist())):
            for some in _each_copy(lost[positions[masters[lost]] == position], image.entries):
                yield position, self._adding(masters[some], some)
            if (is_due := is_cleared & (positions == position)).any():
                cleared = image.vertex_ids[is_due]
                setting = _records(cleared, cleared, 0 * cleared, Op.SET_FEATURES)
                features = widths.select(image.vertex_ids, image.features, is_due)
                yield position, Routed(with_attributes(setting, widths.attributes), features)

    def _adding(self, masters: Int64s, places: Int64s) -> Routed:
        """One copy for each of these places among the image's entries."""
        image, widths, entries = self.image, self.image.widths, self.image.entries[places]
        neighbours = image.neighbour_ids[entries >> NUMBER_SHIFT]
        tags, attributes = entries >> COPY_BITS & TAG_MASK, image.attributes
        records = _records(image.vertex_ids[masters], neighbours, tags, Op.ADD_EDGE)
        records = with_attributes(records, widths.attributes, select_attributes(attributes, places))
        return Routed(records, widths.zeros())


def _each_copy(places: Int64s, entries: Int64s) -> Iterator[Int64s]:
    """Each place as often as its entry has copies, in slices: one entry may have millions."""
    ends = (entries[places] & MAX_COPIES).cumsum()
    for first in range(0, int(ends[-1:].sum()), _COPIES_AT_ONCE):
        copies = np.arange(first, min(first + _COPIES_AT_ONCE, ends[-1]))
        yield places[ends.searchsorted(copies, side="right")]


def _records(vertices: Int64s, neighbours: Int64s, details: Int64s, op: Op) -> Int64s:
    return np.stack([vertices, neighbours, details | int(op) << OP_SHIFT], axis=1)
