"""Many batches as one run of updates, so that what is done to them costs nothing for each batch."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise

import numpy as np

from graphtide.protocol.arrays import Int64s
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.times import NO_TIMES
from graphtide.protocol.updates import (
    Batch,
    attribute_widths,
    decode,
    feature_widths,
    join_records,
    name_widths,
    require_little_padding,
    stamped,
)

_UPDATES, _FEATURES = range(2)


@dataclass(frozen=True)
class Batches:
    """One or more batches of the log, in order. Iterating gives each with its position."""

    positions: Int64s  # which rise
    bounds: Int64s  # [batches + 1, 4]: where its updates, features, attributes and names begin
    updates: Batch  # of them all
    clocks: Int64s = field(default_factory=NO_TIMES.view)  # at each position, if edges have times

    @classmethod
    def of(cls, batches: Sequence[tuple[int, Batch]]) -> "Batches":
        """Takes them with their positions."""

        def alone(position: int, batch: Batch) -> "Batches":
            ends = len(batch.op), len(batch.features), len(batch.attributes), len(batch.names)
            return cls(np.array([position]), np.array([(0, 0, 0, 0), ends]), batch)

        return cls.join([alone(*each) for each in batches])

    @classmethod
    def singly(cls, updates: Batch, first: int, clocks: Int64s, schema: Schema) -> "Batches":
        """Each update as a batch of its own, from a position on."""
        features = feature_widths(updates, schema) // (1 if schema.is_typed else schema.width)
        others = attribute_widths(updates, schema), name_widths(updates, schema)
        sizes = np.ones_like(features), features, *others
        return cls(first + np.arange(len(clocks)), _bounds_of(np.stack(sizes, 1)), updates, clocks)

    @classmethod
    def join(cls, runs: Sequence["Batches"]) -> "Batches":
        """One after the other."""
        if len(runs) == 1:
            return runs[0]
        sizes = np.concatenate([np.diff(each.bounds, axis=0) for each in runs])
        columns = zip(*(each.updates for each in runs), strict=True)
        positions = np.concatenate([each.positions for each in runs])
        clocks = np.concatenate([each.clocks for each in runs])
        return cls(positions, _bounds_of(sizes), Batch._make(map(np.concatenate, columns)), clocks)

    @classmethod
    def decode(
        cls, positions: Sequence[int], records: Sequence[bytes], schema: Schema, has_limits: bool
    ) -> "Batches":
        """Copies of the records. Raises `InvalidInput` if `updates.decode` would for any."""
        joined, sizes = join_records(records, schema, has_limits)
        updates, bounds = decode(joined, schema, has_size_limits=False), _bounds_of(np.array(sizes))
        for part, widths in enumerate((feature_widths, attribute_widths, name_widths), _FEATURES):
            if len(records) > 1 and bounds[-1, part]:
                due = _bounds_of(widths(updates, schema))[bounds[:, _UPDATES]]
                if (due != bounds[:, part]).any():
                    raise InvalidInput(
                        "a record's features, attributes or names do not match its ops"
                    )
        bounds[:, _FEATURES] //= 1 if schema.is_typed else max(1, schema.width)
        batches = cls(np.array(positions), bounds, updates)
        if has_limits and schema.attribute_width:
            for _, batch in batches:
                require_little_padding(batch, schema)
        return batches

    def at(self, clocks: Int64s | int) -> "Batches":
        """With the clock at their positions, which is the time of additions that have no other."""
        each = np.full(len(self), clocks, np.int64)
        updates = stamped(self.updates, each.repeat(np.diff(self.bounds[:, _UPDATES])))
        return Batches(self.positions, self.bounds, updates, each)

    @property
    def ends(self) -> Int64s:
        """How many updates there are up to the end of each batch."""
        return self.bounds[1:, _UPDATES].copy()

    def __len__(self) -> int:
        return len(self.positions)

    def __iter__(self) -> Iterator[tuple[int, Batch]]:
        views = (self._view(*each) for each in pairwise(self.bounds.tolist()))
        return zip(self.positions.tolist(), views, strict=True)

    def between(self, after: int, end: int) -> "Batches":
        """Views of those beyond one position and up to another. There may be none."""
        if len(self) and after < self.positions[0] and self.positions[-1] <= end:
            return self
        first, last = self.positions.searchsorted([after, max(after, end)], side="right")
        bounds = self.bounds[first : last + 1]
        updates = self._view(bounds[0].tolist(), bounds[-1].tolist())
        positions, clocks = self.positions[first:last], self.clocks[first:last]
        return Batches(positions, bounds - bounds[0], updates, clocks)

    def _view(self, starts: Sequence[int], ends: Sequence[int]) -> Batch:
        rows, of_features, of_attributes, of_names = map(slice, starts, ends)
        op, src, dst, kind, features, attributes, time, names = self.updates
        columns = op[rows], src[rows], dst[rows], kind[rows]
        rest = features[of_features], attributes[of_attributes], time[rows], names[of_names]
        return Batch(*columns, *rest)


def _bounds_of(sizes: Int64s) -> Int64s:
    bounds = np.zeros((len(sizes) + 1, *sizes.shape[1:]), np.int64)
    sizes.cumsum(axis=0, out=bounds[1:])
    return bounds
