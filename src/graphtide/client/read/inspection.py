"""What `edges` and `features` return."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.client.read.bundle import TIME
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.queries import EdgeList, most_edges, newest_copies
from graphtide.protocol.schema import MAX_TYPED_ID, Schema
from graphtide.protocol.text_ids import own_ids
from graphtide.protocol.type_names import triple
from graphtide.protocol.updates import type_tables


class EdgesResult(NamedTuple):
    """The n newest stored copies of a vertex's edges, as `remove_edges` takes them.

    src, dst     int64 [n]; or objects, str or int, if any type has ids that are text
    kind         uint8 [n]; in a graph with types, each is a triple (src type, name, dst type)
    attributes   float32 [n, width]; or a list of rows, if their types differ in width
    time         datetime64[ms] [n], which never rises; NaT without `keep`, where no write takes it
    position     at which the vertex has just these edges
    count        of all its copies, of which these may be only some
    """

    src: NDArray[Any]
    dst: NDArray[Any]
    kind: NDArray[Any]
    attributes: Float32s | list[Float32s]
    time: NDArray[np.datetime64]
    position: int
    count: int  # type: ignore[assignment]


class FeaturesResult(NamedTuple):
    """One row for each of n ids, in the same order.

    features     float32 [n, width], as they were set; or zeros
    positions    int64 [n]
    """

    features: Float32s
    positions: Int64s


def edges_result(
    parts: Sequence[EdgeList], position: int, limit: int, schema: Schema
) -> EdgesResult:
    """From all the workers that keep any."""
    count, most = sum(part.total for part in parts), most_edges(schema)
    if min(count, limit) > most:
        raise InvalidInput(f"the vertex has {count:,} edges: give a limit of at most {most:,}")
    rows = newest_copies(np.concatenate([part.newest for part in parts]), limit)
    names = ("src", "dst", "kind", "attributes", "time")
    src, dst, kind, padded, time = (rows[name].repeat(rows["copies"], 0) for name in names)
    attributes: Float32s | list[Float32s] = padded
    if schema.is_typed:
        widths = type_tables(schema).attribute_widths[kind].tolist()
        if len(set(widths)) > 1:
            attributes = [row[:width] for row, width in zip(padded, widths, strict=True)]
        elif widths:
            attributes = padded[:, : widths[0]]
        kind = np.fromiter(map(triple, schema.edge_types), object)[kind]
    if schema.text_types:  # so one worker has all
        own = own_ids(ends := parts[0].ends, schema)
        src, dst = (own[ends.ids.searchsorted(each)] for each in (src, dst))
    elif schema.is_typed:
        src, dst = src & MAX_TYPED_ID, dst & MAX_TYPED_ID
    return EdgesResult(src, dst, kind, attributes, time.view(TIME), position, count)
