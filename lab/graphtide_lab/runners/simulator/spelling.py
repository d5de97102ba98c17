"""Ids that are text, for a trial whose stream and oracle have integers."""

from collections.abc import Sequence

import numpy as np

from graphtide.graph.partition import Partition
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.schema import TYPE_SHIFT, Schema
from graphtide.protocol.text_ids import NamedIds, from_rows, joined_rows, own_ids, some_ids, to_rows
from graphtide.protocol.updates import Batch, are_edges, check_ids, ends_of, with_ends

_LETTERS = "\0ab\u00e9"
_LENGTHS = (1, 2, 7, 7, 7, 8, 8, 40, 127)  # so many letters take up to twice as many bytes


class Spelling:
    """Gives each integer a text, so that ties under `latest` go the same way for both.

    With a schema that has no text, all passes unchanged.
    """

    def __init__(self, seed: int, schema: Schema, ids: Int64s, batches: Sequence[Batch]) -> None:
        self._schema = schema
        if not schema.text_types:
            return
        self._ids = np.unique(np.concatenate([ids, *(ends_of(each).ids for each in batches)]))
        random, rows = np.random.default_rng(seed), []
        types = self._ids >> TYPE_SHIFT if schema.is_typed else 0 * self._ids
        for type, count in zip(*np.unique(types, return_counts=True), strict=True):
            if type not in schema.text_types:
                rows.append(self._ids[types == type])
                continue
            texts = _distinct_texts(random, count)
            keys = check_ids(texts, schema, type)[:, 0].tolist()
            ranked = sorted(zip(keys, map(str.encode, texts), strict=True))
            rows.append(check_ids([text for _, text in ranked], schema, type))
        self._named = from_rows(joined_rows(rows), schema)
        self._integers = dict(zip(self._told_apart(self._named), self._ids.tolist(), strict=True))

    def rows(self, ids: Int64s) -> Int64s:
        """As a client would ask for them."""
        return to_rows(self._of(ids), self._schema) if self._schema.text_types else ids

    def batch(self, batch: Batch) -> Batch:
        if not self._schema.text_types:
            return batch
        is_end = np.column_stack([np.ones(len(batch.op), bool), are_edges(batch.op)]).ravel()
        ids = ends_of(batch).ids
        ids[is_end], words = self._of(ids[is_end])
        return with_ends(batch, NamedIds(ids, words))

    def integers(self, graph: Partition, ids: Int64s) -> Int64s:
        """For those that a graph has now."""
        if not self._schema.text_types:
            return ids
        named = graph.names.named(ids.copy())
        return np.array([self._integers[each] for each in self._told_apart(named)], np.int64)

    def _of(self, ids: Int64s) -> NamedIds:
        return some_ids(self._named, self._ids.searchsorted(ids), self._schema)

    def _told_apart(self, named: NamedIds) -> list[tuple[int, object]]:
        return list(zip(named.ids.tolist(), own_ids(named, self._schema).tolist(), strict=True))


def _distinct_texts(random: np.random.Generator, count: int) -> list[str]:
    texts: dict[str, None] = {}
    while len(texts) < count:
        letters = random.integers(len(_LETTERS), size=random.choice(_LENGTHS))
        texts["".join(_LETTERS[each] for each in letters)] = None
    return list(texts)
