"""Messages: what an arc makes of its sender's row and of its edge's attributes.

They are never stored. An aggregator is told where their inputs are in memory, so that it can take
rows from the undo log as well, and asks for `LANES` columns at a time.
"""

from typing import Any, NamedTuple

import numpy as np

from graphtide.graph.adjacency.entries import COPY_BITS
from graphtide.graph.records import TAG_MASK
from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import (
    CACHE_LINE_BYTES,
    LANES,
    Lanes,
    address_of,
    load,
    load_at,
    maximum,
    multiply_add,
    number_at,
    prefetch_at,
    prefetch_near,
    size_of,
    splat,
)
from graphtide.model.aggregation import Aggregation, Function, Functions
from graphtide.protocol.arrays import Float64s, Int64s

RUN = 64  # messages that are added in registers, and how far ahead rows are prefetched
WIDE_RUN = 16  # of wide rows, whose lines should be fetched soon after each other
ATTRIBUTE = np.float32(0)  # as an example of their type


class ArcMessage(NamedTuple):
    """The addresses of what one arc's message is made of, and the arc's tag."""

    row: int  # of the first column that it reads; 0 stands for no message
    attributes: int
    tag: int


class Inbox(NamedTuple):
    """Many messages. `rows` can be read for `2 * RUN` places beyond the last."""

    entries: Int64s  # as lists have them
    rows: Int64s
    attributes: Int64s  # set only for a layer with `Functions`


@inline
def tag_of(entry: int) -> int:
    """That of an entry of a list, as an index."""
    return np.uint64(entry >> COPY_BITS & TAG_MASK)  # type: ignore[return-value]


@inline
def absent(message: ArcMessage) -> ArcMessage:
    """What the same arc has before it comes, and after it has gone."""
    return ArcMessage(0, message.attributes, message.tag)


@inline
def message_at(inbox: Inbox, i: int) -> ArcMessage:
    """One of the messages."""
    at = np.uint64(i)
    return ArcMessage(inbox.rows[at], inbox.attributes[at], np.int64(tag_of(inbox.entries[at])))  # type: ignore[arg-type]


@inline
def bytes_read(aggregation: Aggregation) -> int:
    """How many a message reads of its sender's row."""
    return aggregation.row_width * size_of(aggregation.identity)  # type: ignore[no-any-return]


@inline
def _prefetch_line(address: int, row_bytes: int) -> None:
    """A wide row's are worth the first cache: a weaker hint may be dropped at a miss of the TLB."""
    if row_bytes > CACHE_LINE_BYTES:
        prefetch_near(address)
    else:
        prefetch_at(address)


@inline
def prefetch_wide(rows: Any, row: int) -> None:
    """As `prefetch_row`, for one that is used soon."""
    for line in range(0, rows.strides[0], CACHE_LINE_BYTES):
        prefetch_near(address_of(rows, row) + line)


@inline
def prefetch_bytes(address: int, size_bytes: int) -> None:
    """Start fetching so many of a row."""
    for line in range(0, size_bytes, CACHE_LINE_BYTES):
        _prefetch_line(address + line, size_bytes)


@inline
def prefetch_rows(inbox: Inbox, span: range, row_bytes: int) -> None:
    """Start fetching these messages' rows."""
    for i in span:
        prefetch_bytes(inbox.rows[np.uint64(i)], row_bytes)


@inline
def touch(address: int, size_bytes: int) -> None:
    """Start finding the pages of a row. Do it in a tight loop over many, before they are fetched.

    A prefetch that misses the TLB holds up all that follows it. Only others that are close by
    can share that wait. See journal/finding-pages-together.md.
    """
    prefetch_near(address)
    prefetch_near(address + size_bytes - 1)


@inline
def touch_row(rows: Any, row: int) -> None:
    """The same for `rows[row]`."""
    touch(address_of(rows, row), rows.strides[0])


@inline
def prefetch_next(aggregation: Aggregation, inbox: Inbox, i: int, column: int) -> None:
    """Fetch the same `LANES` columns of the row that is `RUN` messages after this one.

    So neighbouring fetches go to different pages, and their misses of the TLB overlap.
    """
    size = size_of(aggregation.identity)
    if aggregation.functions is None or aggregation.row_width:
        first = inbox.rows[np.uint64(i + RUN)] + column * size
        for line in range(0, LANES * size, CACHE_LINE_BYTES):
            _prefetch_line(first + line, bytes_read(aggregation))


@inline
def plus_attributes(
    lanes: Lanes, weights: Float64s, rows: range, column: int, attributes: int, example: Any
) -> Lanes:
    """Add these rows of the weights, each times one of the attributes at an address."""
    for row in rows:
        attribute = np.float64(number_at(attributes, row - rows.start, example))
        lanes = multiply_add(splat(attribute), load(weights, row, column), lanes)
    return lanes


@inline
def rows_of_source(functions: Functions, source: int) -> range:
    """Which rows of the attributes' weights belong to a source."""
    return range(source * functions.attributes, (source + 1) * functions.attributes)


@inline
def lanes_of(aggregation: Aggregation, message: ArcMessage, column: int) -> Lanes:
    """Some of a message's columns, in the type of the rows."""
    return _lanes_of(aggregation.functions, aggregation.identity, message, column)


@inline
def _lanes_of(functions: Functions | None, example: Any, message: ArcMessage, column: int) -> Lanes:
    if functions is None:
        return load_at(message.row, column, example)
    if functions.function == Function.WEIGHT:
        return splat(np.float64(number_at(message.attributes, 0, ATTRIBUTE)))
    lanes = load_at(message.row, column, example)
    if functions.function == Function.WEIGHTED:
        weight = np.float64(number_at(message.attributes, 0, ATTRIBUTE))
        return multiply_add(lanes, splat(weight), splat(0.0))  # which leaves no negative zero
    if functions.function == Function.GINE:
        rows = rows_of_source(functions, functions.source_of[np.uint64(message.tag)])
        weights = functions.edge_values
        lanes = plus_attributes(lanes, weights, rows, column, message.attributes, ATTRIBUTE)
        return maximum(lanes, splat(0.0))
    return lanes
