"""Attention's values as int32, so that an arc fetches half the bytes. Logits stay float64.

    value   int32 [width, padded] | scale: float64          and elsewhere in the row, perhaps
    tail    int32 [width, padded]

The scale makes the largest number fill an int32, so no number is off by more than half of it. Where
that is not always fine enough, the layer has a *step*. A row whose scale is larger is *wide*: its
tail has 31 more bits of each number. Only wide rows' tails are fetched, and the others are zeros.

These lie in a row's float64 cells, which may then look like NaN. So rows are compared as bits.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import (
    LANES,
    Lanes,
    absolute,
    first_lanes,
    from_int32,
    largest_lane,
    load_at,
    maximum,
    multiply_add,
    number_at,
    put_at,
    rounded,
    splat,
    store_at,
    to_int32,
    where,
)
from graphtide.model.program import Value

FULL = 2.0**31 - 1  # the largest number, in scales
_TAIL = 2.0**31  # of its units, in a scale
_LEAST_SCALE = 2.0**-400


class Packing(NamedTuple):
    """The values that a layer's rows have packed."""

    step: float = 0.0  # 0 if there are none, and infinite if they have no tails
    tails: Mapping[Value, int] = {}  # by packed value: the column of its tail, if it has one


UNPACKED = Packing()


@inline
def cells_of(width: int) -> int:
    """How many float64 so many numbers take, without the scale that follows them."""
    return ((width + LANES - 1) & -LANES) >> 1


@inline
def pack(source: int, width: int, step: float, target: int, tail: int) -> None:
    """From the float64 at one address to the other two."""
    largest = splat(0.0)
    for column in range(0, width, LANES):
        lanes = where(first_lanes(width - column), load_at(source, column, 0.0), splat(0.0))
        largest = maximum(absolute(lanes), largest)
    scale = max(largest_lane(largest) * (1 / FULL), _LEAST_SCALE)
    put_at(target, cells_of(width), scale)
    for column in range(0, width, LANES):
        lanes = where(first_lanes(width - column), load_at(source, column, 0.0), splat(0.0))
        whole = rounded(lanes * splat(1 / scale))
        store_at(target, column, to_int32(whole))
        if scale > step:
            rest = multiply_add(whole, splat(-scale), lanes) * splat(_TAIL / scale)
            store_at(tail, column, to_int32(rounded(rest)))


@inline
def scale_of(value: int, width: int) -> float:
    """Of the packed value at an address."""
    return number_at(value, cells_of(width), 0.0)  # type: ignore[no-any-return]


@inline
def in_scales(value: int, column: int) -> Lanes:
    """Some of its columns, without the tail."""
    return from_int32(load_at(value, column, np.int32(0)))


@inline
def unpacked(value: int, width: int, step: float, tail: int, column: int) -> Lanes:
    """Some of its columns."""
    lanes, scale = in_scales(value, column), scale_of(value, width)
    if scale > step:
        lanes = multiply_add(in_scales(tail, column), splat(1 / _TAIL), lanes)
    return lanes * splat(scale)
