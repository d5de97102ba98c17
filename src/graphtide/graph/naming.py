"""The engine's ids for text, apart from any graph: in a load, a replay, a backup or a rollout.

Each id keeps the one that it got first. With a schema that has no text, all passes unchanged.
"""

import threading

import numpy as np

from graphtide.graph.names import NameTable, are_unknown
from graphtide.graph.partition import Partition
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.schema import Schema
from graphtide.protocol.text_ids import NamedIds, some_ids, word_counts
from graphtide.protocol.updates import Batch, ends_of, with_ends


class Naming:
    """Any thread may use it."""

    def __init__(self, schema: Schema) -> None:
        self.table, self._adding = NameTable(schema), threading.Lock()

    def ids_of(self, named: NamedIds) -> Int64s:
        """Given their keys."""
        if not len(named.words):
            return named.ids
        ids, schema = self.table.find(named), self.table.schema
        if len(new := np.flatnonzero(are_unknown(ids, word_counts(named.ids, schema)))):
            with self._adding:
                ids[new] = self.table.add(some_ids(named, new, schema))
        return ids

    def resolved(self, batch: Batch) -> Batch:
        if not len(batch.names):
            return batch
        return with_ends(batch, NamedIds(self.ids_of(ends_of(batch))))

    def with_text(self, batch: Batch) -> Batch:
        """The inverse of `resolved`."""
        if not self.table.schema.text_types:
            return batch
        return with_ends(batch, self.table.named(ends_of(batch).ids))

    def hand_to(self, graph: Partition) -> None:
        """Give it the text of those that it has."""
        for named in self.table.all_named():
            if len(kept := np.flatnonzero(graph.numbers_of(named.ids))):
                graph.restore_names(some_ids(named, kept, graph.schema))
