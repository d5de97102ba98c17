"""How many numbers each vertex and edge carries, and how those of many lie in one array.

Features travel as float32 [rows, unit]. In a plain graph each vertex has one row. In a typed one
the unit is 1, and a vertex *spans* as many rows as its type is wide, so that a narrow type pays
nothing for a wide one. Attributes are padded with zeros to the widest kind's, so that an arc has
one size wherever it is kept or sent.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from graphtide.protocol.arrays import Bools, Bytes, Float32s, Int64s
from graphtide.protocol.schema import KINDS, MAX_VERTEX_TYPES, TYPE_SHIFT, Schema
from graphtide.protocol.updates import Op


@dataclass(frozen=True)
class Widths:
    """Wherever a method takes `ids` and `features`, those are the features of these ids in turn."""

    unit: int
    of_types: tuple[int, ...] = ()  # of features. A plain graph has no types
    attributes: int = 0  # of the widest kind
    of_kinds: tuple[int, ...] = ()  # of attributes. In a plain graph all kinds are alike
    has_times: bool = False

    @staticmethod
    def of(schema: Schema | int) -> "Widths":
        """A number stands for a plain graph with so many features, and no attributes."""
        if not isinstance(schema, Schema):
            return Widths(schema)
        return Widths(
            1 if schema.vertex_types else schema.width,
            tuple(each.width for each in schema.vertex_types),
            schema.attribute_width,
            tuple(each.attribute_width for each in schema.edge_types),
            schema.has_times,
        )

    @property
    def payload(self) -> int:
        """The words that each arc carries: its attributes, and then two for its time."""
        return self.attributes + 2 * self.has_times

    @property
    def widest(self) -> int:
        """The most features that a vertex has."""
        return max(self.of_types, default=self.unit)

    @cached_property
    def spans(self) -> Int64s:
        """The rows of a vertex, by `id >> TYPE_SHIFT`."""
        return _table(self.of_types, MAX_VERTEX_TYPES, 1)

    @cached_property
    def attributes_by_kind(self) -> Int64s:
        """How many an update has in a batch, where they are not padded."""
        return _table(self.of_kinds, KINDS, self.attributes)

    def types_of(self, ids: Int64s) -> Int64s:
        """All are 0 in a plain graph, whose ids may use any bit."""
        return ids >> TYPE_SHIFT if self.of_types else np.zeros_like(ids)

    def are_known(self, ids: Int64s) -> bool:
        """Whether none of the ids is of a type that there is not."""
        return not self.of_types or bool(ids.max(initial=0) >> TYPE_SHIFT < len(self.of_types))

    def rows_for(self, ids: Int64s) -> int:
        """How many rows their features take."""
        return int(self.spans.take(ids >> TYPE_SHIFT).sum()) if self.of_types else len(ids)

    def zeros(self, rows: int = 0) -> Float32s:
        """So many rows of features."""
        return np.zeros((rows, self.unit), np.float32)

    def select(self, ids: Int64s, features: Float32s, wanted: Bools) -> Float32s:
        """The features of the ids that are flagged."""
        if self.of_types:
            wanted = wanted.repeat(self.spans.take(ids >> TYPE_SHIFT))
        return features.compress(wanted, axis=0)

    def take(self, ids: Int64s, features: Float32s, places: Int64s) -> Float32s:
        """The features of `ids[places]`."""
        if not self.of_types:
            return features.take(places, axis=0)
        sources, targets = self.starts(ids)[places], self.starts(ids[places])
        taken = self.zeros(self.rows_for(ids[places]))
        for vertex_type, some in self.group(ids[places]):
            rows = self.by_start(features, vertex_type)[sources[some]]
            self.by_start(taken, vertex_type)[targets[some]] = rows
        return taken

    def group(self, ids: Int64s) -> Iterator[tuple[int, Int64s]]:
        """Each type that occurs, with the places of its ids, in order."""
        types = self.types_of(ids)
        order, counts = np.argsort(types.astype(np.uint8), kind="stable"), np.bincount(types)
        for vertex_type, places in enumerate(np.split(order, counts.cumsum()[:-1])):
            if len(places):
                yield vertex_type, places

    def starts(self, ids: Int64s) -> Int64s:
        """The first row of each one's features."""
        spans = self.spans.take(ids >> TYPE_SHIFT)
        starts: Int64s = spans.cumsum() - spans
        return starts

    def by_start(self, features: Float32s, vertex_type: int) -> Float32s:
        """A view in which a vertex of this type has all its features at its entry of `starts`."""
        if not self.of_types:
            return features
        width, is_writeable = self.of_types[vertex_type], features.flags.writeable
        return sliding_window_view(features[:, 0], width, writeable=is_writeable)

    def count_attributes(self, ops: Bytes, kinds: Bytes) -> Int64s:
        """How many each of these updates has in a batch."""
        counts: Int64s = self.attributes_by_kind.take(kinds) * (ops <= Op.REMOVE_EDGE)
        return counts


def _table(widths: tuple[int, ...], length: int, of_all: int) -> Int64s:
    given = np.array(widths, np.int64)
    return np.pad(given, (0, length - len(widths))) if widths else np.full(length, of_all)
