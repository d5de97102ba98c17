"""What callers send and get back. These types parse requests, and describe them in OpenAPI.

Integer ids, positions and sequences are always sent back as decimal strings.
"""

from typing import Annotated, Literal

import msgspec

from graphtide.log.messages import MAX_SEQUENCE, MAX_WRITER_LENGTH
from graphtide.protocol.queries import MAX_ASSUMED
from graphtide.protocol.table_names import NAME_LENGTH, NAME_PATTERN
from graphtide.protocol.updates import MAX_ID
from graphtide.tables.json_updates import Decimal, IdText, JsonId, JsonTime, Kind, Update

JSON = "application/json"
ARROW = "application/vnd.apache.arrow.stream"

MAX_BODY_BYTES = 16_000_000
MAX_JSON_VALUES = 4_000_000  # in a write; the largest batch has half as many features
MAX_JSON_IDS = 10_000
MAX_FEATURED_IDS = 1000
MAX_ARROW_IDS = 100_000
MAX_TIMEOUT_S = 300.0

ErrorName = Literal[
    "InvalidInput", "Unauthorized", "Overloaded", "OutcomeUnknown", "Unavailable", "NotFound"
]


def _about(text: str) -> msgspec.Meta:
    return msgspec.Meta(description=text)


Timeout = Annotated[float, msgspec.Meta(ge=0, le=MAX_TIMEOUT_S), _about("In seconds.")]
Seen = Annotated[str, _about("Pass it to the next read, at any gateway, never to go backwards.")]
Clock = Annotated[JsonTime, _about("The clock at the position, if the model has `keep`.")]
Model = Annotated[str, _about("The name of the model that every row came from.")]
Lag = Annotated[float, _about("In seconds, a bound on how far any followed source is ahead.")]
Tables = Annotated[
    str,
    msgspec.Meta(pattern=NAME_PATTERN, max_length=NAME_LENGTH),
    _about("Which embedding tables its rows are of, once a rollout has replaced the first."),
]


class WriteQuery(msgspec.Struct, forbid_unknown_fields=True):
    writer: (
        Annotated[
            str,
            msgspec.Meta(min_length=1, max_length=MAX_WRITER_LENGTH),
            _about("With `sequence`, makes a repeat return the first position and apply nothing."),
        ]
        | msgspec.UnsetType
    ) = msgspec.UNSET
    sequence: (
        Annotated[int, msgspec.Meta(ge=0, le=MAX_SEQUENCE), _about("Rises, and may have gaps.")]
        | msgspec.UnsetType
    ) = msgspec.UNSET
    tables: Tables | msgspec.UnsetType = msgspec.UNSET
    ignore: Annotated[
        list[str], _about("A column or field that is not to be used, or * for all the rest.")
    ] = []
    timeout: Timeout = 30.0


class ReadQuery(msgspec.Struct, forbid_unknown_fields=True):
    at_least: Annotated[
        int, msgspec.Meta(ge=0, le=MAX_ID), _about("A write's position, to read that write.")
    ] = 0
    type: Annotated[str, _about("Of the vertices, in a graph with types.")] | msgspec.UnsetType = (
        msgspec.UNSET
    )
    timeout: Timeout = 30.0


class WriteRequest(msgspec.Struct, forbid_unknown_fields=True):
    """One batch, applied atomically and in order."""

    updates: list[Update]


class ClockQuery(msgspec.Struct, forbid_unknown_fields=True):
    timeout: Timeout = 30.0


class ClockRequest(msgspec.Struct, forbid_unknown_fields=True):
    """The clock never goes back, so this is safe to repeat."""

    time: JsonTime


class Written(msgspec.Struct):
    """The write is saved."""

    position: Decimal


class ReadRequest(msgspec.Struct, forbid_unknown_fields=True):
    """Ids may repeat. An unknown one reads as a vertex with no edges and zeros for features."""

    ids: Annotated[list[JsonId], msgspec.Meta(max_length=MAX_JSON_IDS)]
    seen: Seen | None = None
    assuming: (
        Annotated[
            list[Update],
            msgspec.Meta(max_length=MAX_ASSUMED),
            _about("Read as if these had been written. Each adds an edge or sets features."),
        ]
        | None
    ) = None


class Rows(msgspec.Struct, omit_defaults=True):
    """One element for each id, in order. Each embedding is exact at its position."""

    positions: list[Decimal]
    stale: Annotated[list[bool], _about("True if the row may be more than 2 s behind.")]
    embeddings: list[list[float]]
    model: Model
    seen: Seen
    source_lag: Lag
    clocks: list[Clock] | None = None


class Vertex(msgspec.Struct, omit_defaults=True):
    """One vertex's row."""

    id: IdText
    position: Decimal
    stale: bool
    embedding: list[float]
    model: Model
    source_lag: Lag
    clock: Clock | None = None


class ModelQuery(ReadQuery, forbid_unknown_fields=True):
    model: (
        Annotated[str, _about("A candidate's name. By default, the model that serves.")]
        | msgspec.UnsetType
    ) = msgspec.UNSET


class AssumingQuery(ModelQuery, forbid_unknown_fields=True):
    tables: Tables | msgspec.UnsetType = msgspec.UNSET


class EdgesQuery(ReadQuery, forbid_unknown_fields=True):
    limit: Annotated[int, msgspec.Meta(ge=0, le=MAX_JSON_IDS), _about("Of the edges listed.")] = (
        1000
    )


class Edge(msgspec.Struct, omit_defaults=True):
    """One stored copy. With the op remove_edge, it is the update that removes that copy."""

    src: IdText
    dst: IdText
    kind: Kind
    attributes: list[float] | None = None
    time: JsonTime = None


class Edges(msgspec.Struct):
    """Those that touch a vertex at a position, the newest first."""

    position: Decimal
    count: Annotated[int, _about("Of all, listed or not.")]
    edges: list[Edge]


class FeaturesRequest(msgspec.Struct, forbid_unknown_fields=True):
    """An unknown id has zeros."""

    ids: Annotated[list[JsonId], msgspec.Meta(max_length=MAX_FEATURED_IDS)]


class Features(msgspec.Struct):
    """One element for each id, in order."""

    positions: list[Decimal]
    features: list[list[float]]


class Failure(msgspec.Struct, omit_defaults=True):
    """`writer` and `sequence` come with `OutcomeUnknown`: repeat the write with them."""

    error: ErrorName
    message: str
    writer: str | None = None
    sequence: Decimal | None = None
