"""Rows on the wire. After a ReLU about half of a row is zeros, and they are left out.

    chunk | count: int64 | ids: int64 [count] | audiences: uint32 [count], on the way to a carrier
          | masks: uint8 [count, width / 8], padded to 4 bytes | the float32 that are not 0 | slack

A row is packed once, and then copied to the chunk of each worker that needs it. Carriers pass it on
without unpacking it. Numbers are moved many at a time, wanted or not: that is what slack is for.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from graphtide.dataflow.ports import Garbled
from graphtide.model.compiling import inline, kernel
from graphtide.model.lanes import (
    LANES,
    aligned_empty,
    load,
    nonzero_octet,
    pick_octet,
    prefetch,
    prefetch_row,
    store,
)
from graphtide.protocol.arrays import Bytes, Float32s, Int32s, Int64s

_AHEAD = 16
_SLACK = LANES
_BITS = np.arange(256)[:, np.newaxis] >> np.arange(8) & 1
_COUNTS = _BITS.sum(axis=1)
_SQUEEZED = np.argsort(1 - _BITS, axis=1, kind="stable").astype(np.int32)
_EXPANDED = np.where(_BITS, _BITS.cumsum(axis=1) - 1, -1).astype(np.int32)


class Packed(NamedTuple):
    """Rows without their zeros, and who is to have them."""

    ids: Int64s  # [n]
    audiences: Int32s  # [groups, n]: a bit for each member of each group
    masks: Bytes  # [n, width / 8]
    values: Float32s  # with slack

    @staticmethod
    def join(some: Sequence["Packed"]) -> "Packed":
        """One after another."""
        ids, audiences, masks, values = zip(*some, strict=True)
        values = (*(each[:-_SLACK] for each in values), values[-1][-_SLACK:])
        joined = np.concatenate(audiences, axis=1), np.concatenate(masks), np.concatenate(values)
        return Packed(np.concatenate(ids), *joined)


def largest_bytes(count: int, width: int) -> int:
    """The most that a chunk of `count` rows can take."""
    return 8 + count * (12 + width // 8 + 4 * width) + 4 + 4 * _SLACK


def pack(ids: Int64s, rows: Float32s, numbers: Int64s, audiences: Int32s) -> Packed:
    """The ids and the rows that have these numbers."""
    masks = np.empty((len(numbers), rows.shape[1] // 8), np.uint8)
    values = np.empty(len(numbers) * rows.shape[1] + _SLACK, np.float32)
    packed = Packed(np.empty_like(numbers), audiences, masks, values)
    return packed._replace(values=values[: _squeeze(ids, rows, numbers, packed) + _SLACK])


def deal(packed: Packed, members: int | None) -> tuple[list[Bytes], int]:
    """A chunk for each of so many members of the only group, or else for each group's carrier.

    Those that would have no row are empty. Also returns how many rows there are in all of them.
    """
    count, destinations = len(packed.ids), members or len(packed.audiences)
    starts, picked = np.empty(count + 1, np.int64), np.empty(count + 1, np.int64)
    copies, values = _measure(packed, members is None, starts)
    size = destinations * (largest_bytes(0, 0) + 8) + copies * (12 + packed.masks.shape[1])
    space = np.empty((size + 4 * values) // 8 + 1, np.int64)
    bounds = np.empty((destinations, 2), np.int64)
    data = space.view(np.uint8)
    views = (space, space.view(np.int32), space.view(np.float32)[np.newaxis], data)
    _deal(packed, packed.values[np.newaxis], members is None, starts, picked, views, bounds)
    return [data[start:stop] for start, stop in bounds.tolist()], copies


def parse(data: Bytes, width: int, *, has_audiences: bool) -> Packed:
    """Views of a chunk. Raises `Garbled` if its sizes do not add up."""
    count = int.from_bytes(data[:8].data, "little")
    audiences_at = 8 + 8 * count
    masks_at = audiences_at + 4 * count * has_audiences
    masks_end = masks_at + count * width // 8
    values_at = masks_end + -masks_end % 4
    if values_at > len(data) or len(data) % 4:
        raise Garbled("a chunk's size does not match its count")
    masks, values = data[masks_at:masks_end], data[values_at:].view(np.float32)
    if _count_bits(masks) + _SLACK != len(values):
        raise Garbled("a chunk's size does not match its masks")
    audiences = data[audiences_at:masks_at].view(np.int32)[np.newaxis]
    ids = data[8:audiences_at].view(np.int64)
    return Packed(ids, audiences, masks.reshape(count, width // 8), values)


def unpack(packed: Packed) -> Float32s:
    """The rows, [n, width]."""
    rows = aligned_empty((len(packed.ids), 8 * packed.masks.shape[1]), np.float32)
    _expand(packed.masks.reshape(-1), packed.values, rows)
    return rows


@kernel
def _squeeze(ids: Int64s, rows: Float32s, numbers: Int64s, packed: Packed) -> int:
    used = 0
    for i in range(len(numbers)):
        ahead = numbers[min(i + _AHEAD, len(numbers) - 1)]
        prefetch(ids, ahead)
        prefetch_row(rows, ahead)
        packed.ids[i] = ids[numbers[i]]
        first = numbers[i] * rows.shape[1]
        for octet in range(packed.masks.shape[1]):
            mask = packed.masks[i, octet] = nonzero_octet(rows, first + 8 * octet)
            pick_octet(packed.values, used, rows, first + 8 * octet, _SQUEEZED, mask)
            used += _COUNTS[np.uint64(mask)]
    return used


@inline
def _bits_in(byte: int) -> int:
    return _COUNTS[np.uint64(byte & 255)]  # type: ignore[no-any-return]


@kernel
def _count_bits(masks: Bytes) -> int:
    count = 0
    for mask in masks:
        count += _bits_in(mask)
    return count


@kernel
def _measure(packed: Packed, by_group: bool, starts: Int64s) -> tuple[int, int]:
    """Set where each row's values start. Returns the rows and the values of all chunks together."""
    copies = values = starts[0] = 0
    for i in range(len(packed.ids)):
        size = times = 0
        for octet in range(packed.masks.shape[1]):
            size += _bits_in(packed.masks[i, octet])
        for group in range(len(packed.audiences)):
            bits = packed.audiences[group, i]
            members = _bits_in(bits) + _bits_in(bits >> 8) + _bits_in(bits >> 16)
            times += bits != 0 if by_group else members + _bits_in(bits >> 24)
        starts[i + 1], copies, values = starts[i] + size, copies + times, values + times * size
    return copies, values


@kernel
def _deal(
    packed: Packed,
    values: Float32s,
    by_group: bool,
    starts: Int64s,
    picked: Int64s,
    views: tuple[Int64s, Int32s, Float32s, Bytes],
    bounds: Int64s,
) -> None:
    """`views` are all of the same space. Sets each destination's bounds there, in bytes."""
    (words, halves, floats, data), octets, at = views, packed.masks.shape[1], 0
    for destination in range(len(bounds)):
        audiences = packed.audiences[destination if by_group else 0]
        count, wanted = 0, -1 if by_group else 1 << destination
        for i in range(len(audiences)):
            picked[np.uint64(count)] = i
            count += audiences[np.uint64(i)] & wanted != 0
        bounds[destination, 0] = bounds[destination, 1] = at
        if count == 0:
            continue
        words[at // 8], audiences_at = count, at + 8 + 8 * count
        masks_at = audiences_at + 4 * count * by_group
        used = (masks_at + count * octets + 3) // 4
        halves[used - 1] = 0  # the padding
        for place in range(count):
            i = picked[np.uint64(place)]
            words[np.uint64(at // 8 + 1 + place)] = packed.ids[np.uint64(i)]
            if by_group:
                halves[np.uint64(audiences_at // 4 + place)] = audiences[np.uint64(i)]
            for octet in range(octets):
                data[np.uint64(masks_at + place * octets + octet)] = packed.masks[
                    np.uint64(i), octet
                ]
            first, size = starts[np.uint64(i)], starts[np.uint64(i + 1)] - starts[np.uint64(i)]
            for column in range(0, size, LANES):
                store(floats, 0, used + column, load(values, 0, first + column))
            used += size
        halves[used : used + _SLACK] = 0
        bounds[destination, 1] = 4 * (used + _SLACK)
        at = (bounds[destination, 1] + 7) // 8 * 8


@kernel
def _expand(masks: Bytes, values: Float32s, rows: Float32s) -> None:
    used = 0
    for octet in range(len(masks)):
        pick_octet(rows, 8 * octet, values, used, _EXPANDED, masks[octet])
        used += _COUNTS[masks[octet]]
