"""Which arcs compete with each other under `Keep(latest=k)`, as kernels see it.

The arcs into a vertex fall into *groups*, and the latest k of each group count. A plain graph has
one group. A typed one has a group for each type of edge, and another for that type's reverse if the
model has one. `graphtide.graph.retention.recency` has the order within a group.
"""

from typing import NamedTuple

import numpy as np

from graphtide.model.aggregation import tags_of
from graphtide.model.program import Relation
from graphtide.model.weights import Model
from graphtide.protocol.arrays import Bools, Int32s, Int64s
from graphtide.protocol.conventions import ONCE, SELF_LOOPS, topic
from graphtide.protocol.schema import EdgeType
from graphtide.protocol.type_names import triple

UNLIMITED, UNUSED = -1, -2  # in place of a group: all such arcs count, or none carries a message


class LatestLimits(NamedTuple):
    """How many arcs into one vertex count."""

    group_of: Int32s  # [tags]
    most: Int64s  # [groups]

    @property
    def longest(self) -> float:
        """No vertex has more arcs that count."""
        return np.inf if UNLIMITED in self.group_of else int(self.most.sum())


def limits_of(model: Model) -> LatestLimits | None:
    """None for a model without `latest`."""
    schema = model.schema
    if not any(rule.latest for rule in schema.keep):
        return None
    is_used = np.any([layer.aggregation.relation_of >= 0 for layer in model.layers], axis=0)
    group_of, most = np.full(len(is_used), UNUSED, np.int32), list[int]()
    for kind, rule in enumerate(schema.keep):
        edges = schema.edge_types[kind] if schema.is_typed else None
        has_loops_once = (topic(SELF_LOOPS, edges and triple(edges)), ONCE) in schema.conventions
        for tags in _groups(kind, edges, is_used, has_loops_once):
            group_of[tags] = len(most) if rule.latest else UNLIMITED
            most += [rule.latest] * bool(rule.latest)
    return LatestLimits(group_of, np.array(most, np.int64)) if most else None


def _groups(kind: int, edges: EdgeType | None, is_used: Bools, has_loops_once: bool) -> list[Bools]:
    """The tags of each. An arc takes a place even if the model skips it, as GCN does a loop."""
    kinds = (kind,) if edges else None
    ways = [tags_of(Relation(kinds, way)) for way in ("forward", "reverse")]
    ways = [tags for tags in ways if (tags & is_used).any()]
    if len(ways) < 2 or (edges and edges.reverse and not edges.is_undirected):
        return ways
    return [tags_of(Relation(kinds, "both", "once" if has_loops_once else "too"))]
