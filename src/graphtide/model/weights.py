"""A model as kernels see it. Architectures differ in values and not in types, but for their rows'.

A layer sends part of each vertex's row along its arcs, aggregates what arrives, and updates the
vertex. A row is [sent | kept], padded to whole lanes with zeros, and its layout is its type's own.
"""

from typing import NamedTuple

from graphtide.model.aggregation import Aggregation
from graphtide.model.encoder import Encoder
from graphtide.model.program import CategoryTable
from graphtide.model.splitting import Patching
from graphtide.model.update import UpdateProgram
from graphtide.protocol.schema import Schema


class Weights(NamedTuple):
    """One layer. Its update starts from the *staged* row: the aggregates, and then the own row."""

    aggregation: Aggregation
    update: UpdateProgram
    sent_width: int  # of the columns that mirrors need

    @property
    def input_width(self) -> int:
        return self.update.input_width

    @property
    def output_width(self) -> int:
        return self.update.output_width


class Model(NamedTuple):
    """The layers in order, what they take as features, and the widths of embeddings."""

    layers: tuple[Weights, ...]
    schema: Schema
    output_widths: tuple[int, ...]  # by vertex type
    encoder: Encoder | None  # without one, the first layer's rows are the features
    name: str
    patchings: tuple[Patching | None, ...]  # by layer
    category_tables: tuple[CategoryTable, ...] = ()

    @property
    def output_width(self) -> int:
        """That of the rows which are read. A narrower type's embedding is followed by zeros."""
        return max(self.output_widths)
