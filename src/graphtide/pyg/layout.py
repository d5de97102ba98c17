"""How an example becomes a graph to serve: its features, its edges as written, and batches."""

import weakref
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import xxhash
from torch import Tensor

from graphtide.protocol.arrays import Float32s, Float64s, Int64s
from graphtide.protocol.conventions import TableLookup
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.keep import Keeps, rules_of
from graphtide.protocol.schema import KeepRule, Schema, VertexType
from graphtide.protocol.updates import Batch, Op, Updates, check, type_tables
from graphtide.pyg import edge_times
from graphtide.pyg.directions import Directions, Override
from graphtide.pyg.example import Example, Owner, TensorSlot, tensors_in
from graphtide.pyg.reference import ReferenceGraph
from graphtide.pyg.vertex_ids import TextTypes as TextTypes
from graphtide.pyg.vertex_ids import VertexIds, text_types

_BATCH_NUMBERS = 1 << 24
_remembered: dict[tuple[int, ...], "Choices"] = {}  # by the ids of an example's tensors

_Integers = str | int | Collection[str | int]  # tensors of the example by name, or columns of x
Identity = _Integers | Mapping[str, _Integers]  # for all types of vertex, or for each


class Choices(NamedTuple):
    """All that an example does not say for itself. It holds none of the example's tensors."""

    direction: Override = None
    names: Sequence[str] = ()  # of the model's parameters
    omit: Collection[str] = ()
    kinds: int = 0  # that an R-GCN tells apart
    tables: Mapping[Owner, Mapping[str, Float64s]] = {}  # by type and name
    with_x: Collection[Owner] = ()  # the types whose x the model is known to compute with
    made_of_x: Mapping[tuple[Owner, str], str] = {}  # of the tables that are not trained, the steps
    lookups: Mapping[
        tuple[Owner, str], Sequence[TableLookup]
    ] = {}  # within each table's own columns
    sources: Mapping[TensorSlot, int] = {}  # digests of the integers that the tables were made of
    keep: Keeps | None = None
    identity: Identity = ()  # the integers that choose a vertex's own row, and are no category
    text_ids: TextTypes = False


class FeatureLayout:
    """A type's features are its x, what the model makes of an integer x, and its rows of tables."""

    def __init__(self, example: object, choices: Choices) -> None:
        self.choices = choices
        self.example = Example(example, choices.names, choices.omit, choices.keep is not None)
        self.directions = Directions(self.example, choices.direction, choices.kinds)
        types = tuple(VertexType(type, 0, 0) for type in self.example.counts if type is not None)
        named = Schema(0, vertex_types=types, edge_types=self.directions.edge_types())
        self.rules = rules_of(choices.keep, named)  # for each type of edge that is written
        self.text_types = text_types(choices.text_ids, list(self.example.counts))
        for type, tables in choices.tables.items():
            count = self.example.counts[type] if self.example.has_size(type) else None
            for name, table in tables.items():
                if count not in (None, len(table)):
                    raise InvalidInput(
                        f"the example has {count} vertices, and {name} has rows for {len(table)}: "
                        "export the model with this example"
                    )
                self.example.counts[type] = len(table)

    def require_unchanged_sources(self) -> None:
        """The example's integers may have been changed in place since tables were made of them."""
        for slot, digest in self.choices.sources.items():
            if (now := self.example.tensors.get(slot)) is not None and digest_of(now) != digest:
                raise InvalidInput(
                    f"the example's {slot.name} has changed since the model made features of it: "
                    "export the model again, and then save the graph"
                )

    def widths(self, type: Owner) -> dict[str, int]:
        """Of the parts of a type's features, by name."""
        parts = self._parts(type, self.example.tensors, np.arange(0))
        return {name: part.shape[1] for name, part in parts.items()}

    def graph(self) -> ReferenceGraph:
        """The example's own."""
        every = {type: np.arange(count) for type, count in self.example.counts.items()}
        return self.graph_of(self.example.tensors, every, self.written())

    def times(self) -> Int64s | None:
        """Those of its graph's edges, with `keep`. A type with no limit and no times gets 0."""
        found = []
        for edge_type, rule in zip(self.directions.written, self.rules, strict=False):
            if (times := self.directions.times_to_write(edge_type)) is None:
                times = np.zeros(len(self.directions.edges_to_write(edge_type)[0]), np.int64)
                if len(times) and rule != KeepRule():
                    raise edge_times.missing(edge_type)
            found.append(times)
        return np.concatenate(found) if found else None

    def written(self) -> dict[Owner, tuple[Int64s, Float64s]]:
        """The example's edges, by type, and their attributes."""
        return {each: self.directions.edges_to_write(each) for each in self.directions.written}

    def graph_of(
        self,
        tensors: Mapping[TensorSlot, Tensor],
        used: Mapping[Owner, Int64s],
        written: Mapping[Owner, tuple[Int64s, Float64s]],
    ) -> ReferenceGraph:
        """That of other tensors and edges of the example's form, on the `used` vertices."""
        features = [
            np.hstack(
                [np.zeros((len(rows), 0), np.float32), *self._parts(type, tensors, rows).values()]
            )
            for type, rows in used.items()
        ]
        widest = max(attributes.shape[1] for _, attributes in written.values())
        all_edges, all_attributes = [], []
        for kind, (edge_type, (edges, attributes)) in enumerate(written.items()):
            types = self.example.ends_of(edge_type)
            ends = [np.searchsorted(used[type], edges[:, end]) for end, type in enumerate(types)]
            all_edges.append(np.column_stack([*ends, edges[:, 2] + kind]))
            all_attributes.append(np.pad(attributes, [(0, 0), (0, widest - attributes.shape[1])]))
        return ReferenceGraph(features, np.vstack(all_edges), np.vstack(all_attributes))

    def _parts(
        self, type: Owner, tensors: Mapping[TensorSlot, Tensor], rows: Int64s
    ) -> dict[str, Float32s]:
        parts: dict[str, Any] = dict(self.choices.tables.get(type, {}))
        if type in self.choices.with_x or not (parts or self.example.features(type) is None):
            x = tensors[TensorSlot(type, "x")]
            parts = {"x": x.reshape(len(x), x.shape[1:].numel()).float().numpy(), **parts}
        return {name: part[rows].astype(np.float32) for name, part in parts.items()}


def batches_of(
    graph: ReferenceGraph, schema: Schema, times: Int64s | None = None, ids: VertexIds | None = None
) -> Iterator[Batch]:
    """Checked updates that make the graph. Without `ids`, a vertex's id is its number."""
    batches = _numbered_batches(graph, schema.without_text(), times)
    return map(ids.naming(list(map(len, graph.features)), schema), batches) if ids else batches


def _numbered_batches(
    graph: ReferenceGraph, schema: Schema, times: Int64s | None
) -> Iterator[Batch]:
    for type, features in enumerate(graph.features):
        for ids in _pieces(np.arange(len(features) if features.size else 0), features.shape[1]):
            named = type if schema.is_typed else None
            yield check(Updates(Op.SET_FEATURES, ids, features=features[ids], type=named), schema)
    widths = type_tables(schema).attribute_widths[graph.edges[:, 2]]
    for width in np.unique(widths):
        for some in _pieces(np.flatnonzero(widths == width), width):
            attributes = graph.attributes[some, :width] if width else None
            src, dst, kind = graph.edges[some].T
            time = None if times is None else times[some].view("datetime64[ms]")
            yield check(Updates(Op.ADD_EDGE, src, dst, kind, None, attributes, time=time), schema)


def remember(example: object, choices: Choices) -> None:
    """Keep what `export` decided for `save_graph`, for as long as the example's tensors live."""
    tensors = tensors_in(example)
    _remembered[key := tuple(map(id, tensors))] = choices
    for tensor in tensors:
        weakref.finalize(tensor, _remembered.pop, key, None)


def remembered(example: object) -> Choices:
    """What the last export with this example decided, if there was one."""
    return _remembered.get(tuple(map(id, tensors_in(example))), Choices())


def digest_of(integers: Tensor) -> int:
    return xxhash.xxh3_64_intdigest(integers.to_dense().numpy().tobytes())


def _pieces(rows: Int64s, width: int) -> list[Int64s]:
    size = max(1, _BATCH_NUMBERS // (width + 4))
    return [rows[start : start + size] for start in range(0, len(rows), size)]
