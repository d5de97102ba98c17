"""What attention makes of one arc: a logit and a value for each head.

Heads lie side by side in a row, at any width. So lanes are loaded from anywhere, and those beyond
the head's end are left out. They may be anything, even another vertex's, so an array of rows must
have room for one more.
"""

from typing import Any, NamedTuple

import numpy as np

from graphtide.dataflow.operators.aggregators.messages import (
    ATTRIBUTE,
    ArcMessage,
    Inbox,
    message_at,
    plus_attributes,
    rows_of_source,
)
from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import (
    CACHE_LINE_BYTES,
    LANES,
    Lanes,
    add_lanes,
    first_lanes,
    load,
    load_at,
    number_at,
    prefetch_near,
    put_at,
    splat,
    where,
)
from graphtide.model.aggregation import Function, Functions, Offset
from graphtide.model.packing import scale_of, unpacked

_VALUE, _KEY, _QUERY, _START, _TAIL = map(int, Offset)


class Head(NamedTuple):
    """One head of one source, for one receiver. It is looked up once for many arcs."""

    source: int
    number: int
    first_value: int  # among the columns of all heads
    first_key: int
    values: int  # where those of all heads are in a message's row, in columns
    keys: int
    tails: int
    queries: int  # their address


@inline
def head_of(functions: Functions, source: int, head: int, own: int) -> Head:
    """For the receiver whose row is at `own`."""
    offsets = functions.offsets[np.uint64(source)]
    firsts = (head * functions.value_width, head * functions.key_width)
    places = offsets[_VALUE], offsets[_KEY], offsets[_TAIL], own + 8 * offsets[_QUERY]
    return Head(source, head, *firsts, *places)


@inline
def self_loop(functions: Functions, source: int, own: int, attributes: int) -> ArcMessage:
    """The message of the vertex whose row is at `own` to itself."""
    return ArcMessage(own + 8 * functions.offsets[source, _START], attributes, 0)


@inline
def value_of(
    functions: Functions, head: Head, message: ArcMessage, column: int, example: Any
) -> Lanes:
    """Some columns of the head. Attributes have the type of `example`: a mean is float64."""
    at, values = head.first_value + column, message.row + 8 * head.values
    if functions.value_step:
        width, tail = functions.heads * functions.value_width, message.row + 8 * head.tails
        value = unpacked(values, width, functions.value_step, tail, at)
    else:
        value = load_at(values, at, 0.0)
    if functions.has_edge_values:
        rows, weights = rows_of_source(functions, head.source), functions.edge_values
        value = plus_attributes(value, weights, rows, at, message.attributes, example)
    return value


@inline
def prefetch_values(head: Head, inbox: Inbox, i: int, column: int, is_packed: bool) -> None:
    """Start fetching some columns of a message's head."""
    at, values = head.first_value + column, inbox.rows[np.uint64(i)] + 8 * head.values
    prefetch_near(values + (4 if is_packed else 8) * at)
    if not is_packed:
        prefetch_near(values + 8 * at + CACHE_LINE_BYTES)


@inline
def find_plain(functions: Functions, head: Head, inbox: Inbox, arcs: range, scales: int) -> int:
    """A bit for each message whose value has no tail and no attributes, and needs two digits.

    It writes their scales to an address, and 1 for the others, whose tails it starts fetching.
    """
    width, step = functions.heads * functions.value_width, functions.value_step
    may_be_plain = not functions.has_edge_values and functions.first_moment.length == 2
    others, are_plain = 0, may_be_plain and step != 0
    for i in range(arcs.start, arcs.stop * are_plain):  # as they usually are, with no branch
        scale = scale_of(inbox.rows[np.uint64(i)] + 8 * head.values, width)
        put_at(scales, i - arcs.start, scale)
        are_plain &= scale <= step
    for i in range(arcs.start, arcs.stop * (not are_plain)):
        row = inbox.rows[np.uint64(i)]
        scale = scale_of(row + 8 * head.values, width) if step else 0.0
        put_at(scales, i - arcs.start, scale if may_be_plain and step and scale <= step else 1.0)
        if scale > step:
            others |= 1 << i - arcs.start
            for line in range(0, 4 * width + CACHE_LINE_BYTES, CACHE_LINE_BYTES):
                prefetch_near(row + 8 * head.tails + line)
    return ~others if may_be_plain else 0


@inline
def logit_of(functions: Functions, head: Head, message: ArcMessage, example: Any) -> float:
    """For GAT, it has yet to be `activated`."""
    rows, first = rows_of_source(functions, head.source), head.first_key
    if functions.function == Function.GAT:
        logit: float = number_at(message.row, head.keys + first, 0.0)
        for row in rows:
            attribute = number_at(message.attributes, row - rows.start, example)
            logit += attribute * functions.edge_keys[np.uint64(row), np.uint64(first)]
        return logit + number_at(head.queries, first, 0.0)  # type: ignore[no-any-return]
    total, end = splat(0.0), first + functions.key_width
    for at in range(first, end, LANES):
        key, query = load_at(message.row, head.keys + at, 0.0), load_at(head.queries, at, 0.0)
        key = plus_attributes(key, functions.edge_keys, rows, at, message.attributes, example)
        if functions.function == Function.GATV2:
            key, query = (
                _leaky_relu(functions, key + query),
                load(functions.vectors, head.source, at),
            )
        total = total + where(first_lanes(end - at), key * query, splat(0.0))
    return add_lanes(total)  # type: ignore[no-any-return]


@inline
def write_logits(
    functions: Functions, head: Head, inbox: Inbox, arcs: range, ahead: int, target: int
) -> None:
    """Each of these messages' `logit_of`, from an address on. It fetches later messages' keys."""
    if functions.function == Function.GAT and functions.attributes == 0:
        key, query = head.keys + head.first_key, number_at(head.queries, head.first_key, 0.0)
        for i in arcs:
            put_at(target, i - arcs.start, number_at(inbox.rows[np.uint64(i)], key, 0.0) + query)
        return
    # A head's loads take whole lanes, so the one before has fetched this one's first.
    size = 8 * (functions.key_width + LANES - 1 & -LANES)
    first = 8 * (head.keys + head.first_key)
    start = first + size - 8 * functions.key_width if head.number else first
    for i in arcs:
        later = inbox.rows[np.uint64(i + ahead)]
        for line in range(start & -CACHE_LINE_BYTES, first + size, CACHE_LINE_BYTES):
            prefetch_near(later + line)
        put_at(target, i - arcs.start, logit_of(functions, head, message_at(inbox, i), ATTRIBUTE))


@inline
def activated(functions: Functions, logits: Lanes) -> Lanes:
    """The last step of `logit_of`, for many arcs at once."""
    return _leaky_relu(functions, logits) if functions.function == Function.GAT else logits


@inline
def _leaky_relu(functions: Functions, lanes: Lanes) -> Lanes:
    return where(lanes > splat(0.0), lanes, lanes * splat(functions.slope))
