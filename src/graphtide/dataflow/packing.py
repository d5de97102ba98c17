"""Rows on the wire. After a ReLU about half of a row is zeros, and they are left out.

    chunk | count: int64 | ids: int64 [count] | audiences: uint32 [count], on the way to a carrier
          | masks: uint8 [count, width / 8], padded to 4 bytes | the float32 that are not 0 | slack

Numbers are moved eight at a time, whether or not all eight are wanted. That is what slack is for.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.ports import Garbled
from graphtide.model.compiling import kernel
from graphtide.model.lanes import aligned_empty, nonzero_octet, pick_octet, prefetch, prefetch_row
from graphtide.protocol.arrays import Bytes, Float32s, Int32s, Int64s

_AHEAD = 16
_SLACK = 8
_BITS = np.arange(256)[:, np.newaxis] >> np.arange(8) & 1
_COUNTS = _BITS.sum(axis=1)
_SQUEEZED = np.argsort(1 - _BITS, axis=1, kind="stable").astype(np.int32)
_EXPANDED = np.where(_BITS, _BITS.cumsum(axis=1) - 1, -1).astype(np.int32)


class Cargo(NamedTuple):
    """Vertices' ids, [n], and their rows, [n, width]."""

    ids: Int64s
    rows: Float32s


class _Chunk(NamedTuple):
    ids: Int64s
    audiences: Int32s
    masks: Bytes
    values: Float32s


def largest_bytes(count: int, width: int) -> int:
    """The most that a chunk of `count` rows can take."""
    return 8 + count * (12 + width // 8 + 4 * width) + 4 + 4 * _SLACK


def pack(cargo: Cargo, numbers: Int64s, audiences: Int32s | None, space: Bytes) -> Bytes:
    """The chunk, at the start of `space`, for these numbers of the cargo."""
    space[:8].view(np.int64)[0] = len(numbers)
    space = space[: len(space) // 4 * 4]
    chunk = _split(space, cargo.rows.shape[1], audiences is not None)
    if audiences is not None:
        chunk.audiences[:] = audiences
    used = _squeeze(cargo, numbers, chunk)
    chunk.values[used : used + _SLACK] = 0
    return space[: len(space) - 4 * (len(chunk.values) - used - _SLACK)]


def unpack(data: Bytes, width: int, *, has_audiences: bool) -> tuple[Cargo, Int32s]:
    """What was packed. Only the rows are copied. Raises `Garbled` if the sizes do not add up."""
    chunk = _split(data, width, has_audiences)
    rows = aligned_empty((len(chunk.ids), width), np.float32)
    if not _expand(chunk.masks.reshape(-1), chunk.values, rows):
        raise Garbled("a chunk's size does not match its masks")
    return Cargo(chunk.ids, rows), chunk.audiences


def _split(data: Bytes, width: int, has_audiences: bool) -> _Chunk:
    count = int.from_bytes(data[:8].data, "little")
    audiences_at = 8 + 8 * count
    masks_at = audiences_at + 4 * count * has_audiences
    masks_end = masks_at + count * width // 8
    values_at = masks_end + -masks_end % 4
    if values_at > len(data) or len(data) % 4:
        raise Garbled("a chunk's size does not match its count")
    return _Chunk(
        data[8:audiences_at].view(np.int64),
        data[audiences_at:masks_at].view(np.int32),
        data[masks_at:masks_end].reshape(count, width // 8),
        data[values_at:].view(np.float32),
    )


@kernel
def _squeeze(cargo: Cargo, numbers: Int64s, chunk: _Chunk) -> int:
    ids, rows = cargo
    used = 0
    for i in range(len(numbers)):
        ahead = numbers[min(i + _AHEAD, len(numbers) - 1)]
        prefetch(ids, ahead)
        prefetch_row(rows, ahead)
        chunk.ids[i] = ids[numbers[i]]
        first = numbers[i] * rows.shape[1]
        for octet in range(chunk.masks.shape[1]):
            mask = chunk.masks[i, octet] = nonzero_octet(rows, first + 8 * octet)
            pick_octet(chunk.values, used, rows, first + 8 * octet, _SQUEEZED, mask)
            used += _COUNTS[np.uint64(mask)]
    return used


@kernel
def _expand(masks: Bytes, values: Float32s, rows: Float32s) -> bool:
    """Whether the masks account for the values exactly. It never reads beyond them."""
    used = 0
    for octet in range(len(masks)):
        if used + _SLACK > len(values):
            return False
        pick_octet(rows, 8 * octet, values, used, _EXPANDED, masks[octet])
        used += _COUNTS[masks[octet]]
    return used + _SLACK == len(values)
