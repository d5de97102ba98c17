"""What a cluster's graph is made of: its types of vertex and edge, and the numbers that they carry.

A plain graph has no types. In a typed one, the engine's id of a vertex has the number of its type
in the top bits, and an edge's kind is the number of its type. So the log, the partitioner and the
lists need no further column for either.
"""

from typing import Annotated, Literal, NamedTuple

import msgspec

from graphtide.protocol.conventions import (
    EDGES,
    IN_EITHER_ORDER,
    UNDIRECTED,
    Conventions,
    as_text,
    merged,
)

DEFAULT_FEATURE_LIMIT = 1e4
KINDS = 256
MAX_ID = 2**63 - 1
TYPE_SHIFT = 56
MAX_VERTEX_TYPES = 1 << (63 - TYPE_SHIFT)
MAX_TYPED_ID = (1 << TYPE_SHIFT) - 1
MAX_WITHIN_MS = 3_652_425 * 86_400_000  # 10,000 years
MAX_LATEST = 2**31 - 1
NO_TIME = -(2**63)  # the bits of NaT. Times are milliseconds since 1970
MIN_TIME = -62_135_596_800_000  # the start of the year 1
MAX_TIME = 253_402_300_799_999  # the end of the year 9999
NO_KEEP = (
    "the model has no `keep`, so its edges have no times: leave out `time`, "
    "or export the model with keep=graphtide.Keep(...)"
)

ClockMode = Literal["real", "manual"]


class VertexType(NamedTuple):
    """Its vertices have ids of their own, `width` features, and embeddings of `output_width`."""

    name: str
    width: int
    output_width: int  # 0 if the model gives this type no embedding


class EdgeType(NamedTuple):
    """Edges from one type of vertex to another, each copy with `attribute_width` numbers."""

    src: str
    name: str
    dst: str
    attribute_width: int = 0
    reverse: str = ""  # the model's name for these edges reversed, which is never written
    is_undirected: bool = False  # each pair is written once, and carries a message both ways


class KeepRule(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Which edges of one type count, as in `graphtide.Keep`. A limit of 0 is no limit."""

    within_ms: Annotated[int, msgspec.Meta(ge=0, le=MAX_WITHIN_MS)] = 0
    latest: Annotated[int, msgspec.Meta(ge=0, le=MAX_LATEST)] = 0


class Schema(NamedTuple):
    """What a cluster accepts. Attributes have the same limit as features."""

    width: int  # of features; in a typed graph, the widest type's
    feature_limit: float = DEFAULT_FEATURE_LIMIT
    attribute_width: int = 0  # of every edge; in a typed graph, the widest type's
    vertex_types: tuple[VertexType, ...] = ()
    edge_types: tuple[EdgeType, ...] = ()
    weighted_kinds: tuple[int, ...] = ()  # whose first attribute is a weight, and is not negative
    needs_kinds: bool = False  # a plain graph's model tells kinds apart, so 0 is no safe default
    conventions: Conventions = ()
    undirected_kinds: tuple[int, ...] = ()  # whose edges a removal finds in either order
    undirected_after: int = 0  # a position. Older releases wrote the log up to there, without that
    keep: tuple[KeepRule, ...] = ()  # by edge type. A plain graph has one for all its kinds
    text_types: tuple[int, ...] = ()  # of vertex, whose ids are text. It follows the conventions

    @property
    def has_times(self) -> bool:
        """Whether edges have times, and the log a clock. It holds for all types, or for none."""
        return bool(self.keep)

    @property
    def is_typed(self) -> bool:
        return bool(self.vertex_types)

    @property
    def type_names(self) -> list[str | None]:
        """Of its types of vertex. The one type of a plain graph is None."""
        return [each.name for each in self.vertex_types] or [None]

    @property
    def feature_widths(self) -> list[int]:
        """Of each type of vertex."""
        return [each.width for each in self.vertex_types] or [self.width]

    @property
    def type_widths(self) -> tuple[int, ...]:
        """Of each type's embeddings. A cluster's description keeps those of its first model."""
        return tuple(each.output_width for each in self.vertex_types)

    def with_conventions(self, *records: Conventions) -> "Schema":
        """A graph's, once these have been decided too."""
        decided = merged(self.conventions, *records)
        numbers = (at for at, each in enumerate(as_text(self.type_names)) if each in decided)
        schema = self._replace(conventions=decided, text_types=tuple(numbers))
        if IN_EITHER_ORDER in schema.conventions and not self.undirected_kinds:
            return schema._replace(undirected_kinds=tuple(range(KINDS)))
        return schema

    @property
    def removals(self) -> Conventions:
        """The record of its `undirected_kinds`, unless its types of edge tell them."""
        return (IN_EITHER_ORDER,) if self.undirected_kinds and not self.is_typed else ()

    def with_removals_of(self, graph: "Schema") -> "Schema":
        """Replicas that share snapshots may have different models, but must remove alike.

        They also take the same ids.
        """
        return self._replace(
            undirected_kinds=graph.undirected_kinds,
            undirected_after=graph.undirected_after,
            text_types=graph.text_types,
        )

    def without_text(self) -> "Schema":
        """For updates that have the engine's own ids."""
        return self._replace(text_types=())


def undirected_kinds(edge_types: tuple[EdgeType, ...], decided: Conventions) -> tuple[int, ...]:
    """Given what `export` decided from an example.

    Without one, a plain graph's edges carry messages both ways, but (a, b) is not (b, a).
    """
    if edge_types:
        return tuple(kind for kind, each in enumerate(edge_types) if each.is_undirected)
    return tuple(range(KINDS)) if (EDGES, UNDIRECTED) in decided else ()
