"""Delta coding of rows, which loses no bit. A row is coded `LANES` floats at a time.

Each float stands for an int32: its multiple of the layer's step (`graphtide.model.precision`) if it
is small, and otherwise its bits. What is sent is the difference from a *base*, which is either the
row that the mirror holds, or zeros for a *whole* row. Lanes that do not differ are left out. The
others all get as many bits as the largest needs. Features have no step. Their bits are counted from
those of 2^-12, so that usual magnitudes, from there to 16, take 28 bits with their sign.

    head   check: uint16 | for each `LANES` floats, a byte with their `LaneCoding` and their fields'
    bytes body   for each `LANES` floats: a uint16 mask of the lanes that differ, if any | their
    fields

The check is a hash of the new row. So a receiver finds out if it has a wrong base.
"""

from enum import IntEnum
from hashlib import shake_128

import numpy as np
from numba.cpython.unsafe.numbers import leading_zeros

from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import (
    LANES,
    Lanes,
    convert,
    lane_bits,
    load,
    load_at,
    load_fields,
    load_word,
    splat,
    store,
    store_word,
    sum_of_lanes,
    union_of_lanes,
    where,
)
from graphtide.protocol.arrays import Bytes, Float32s, Int32s


class LaneCoding(IntEnum):
    """How some lanes are coded."""

    USUAL = 0  # those differ that are not zero in the base, as after most changes. It has no mask
    MASKED = 1
    WHOLE = 2
    FULL = 3  # whole, and with no zero, so it has no mask. Its size is given in bits for a lane


CHECK_BYTES = _MASK_BYTES = 2
LARGEST_BODY = _MASK_BYTES + 4 * LANES

_SIZES = 4 * LANES + 1  # that the fields can have, in bytes
_KIND_OF, _FIELD_BYTES = np.divmod(np.arange(256), _SIZES)
_FIELD_BYTES = (_FIELD_BYTES * np.where(_KIND_OF == LaneCoding.FULL, LANES // 8, 1)).clip(
    max=_SIZES - 1
)
_HAS_MASK = np.array(
    [kind in (LaneCoding.MASKED, LaneCoding.WHOLE) for kind in LaneCoding], np.int64
)
_BODY_BYTES = _FIELD_BYTES + _MASK_BYTES * _HAS_MASK[_KIND_OF]
# By bytes and by count. Fields are widened to fill their last byte, so their width is implied.
_FIELD_BITS = (8 * np.arange(_SIZES)[:, np.newaxis] // np.arange(LANES + 1).clip(1)).clip(0, 32)
_OCTETS = np.arange(256)[:, np.newaxis] >> np.arange(8) & 1
_COUNTS = _OCTETS.sum(axis=1)
_RANKS = np.where(_OCTETS, _OCTETS.cumsum(axis=1) - 1, -1).astype(np.int32)
_SMALL = 1 << 22  # steps
_ALL_LANES, _MAGNITUDE = (1 << LANES) - 1, 0x7FFFFFFF
_LEAST_USUAL = int(np.float32(2**-12).view(np.int32))
_MULTIPLIERS = np.frombuffer(shake_128(b"row check").digest(8 * LANES), "<i4").reshape(2, -1) | 1


def head_bytes(width: int) -> int:
    """Of a row of so many floats."""
    return CHECK_BYTES + width // LANES


@inline
def bits_in(byte: int) -> int:
    """How many of a number's lowest eight bits are set."""
    return _COUNTS[np.uint64(byte & 255)]  # type: ignore[no-any-return]


@inline
def body_bytes(heads: Bytes, row: int) -> int:
    """All that a carrier needs to know of a row."""
    size: int = _BODY_BYTES[heads[np.uint64(row), CHECK_BYTES]]
    for cell in range(CHECK_BYTES + 1, heads.shape[1]):
        size += _BODY_BYTES[heads[np.uint64(row), np.uint64(cell)]]
    return size


@inline
def _same(number: int) -> Lanes:
    return splat(np.int32(number))


@inline
def _rotated(magnitudes: Lanes, by: int) -> Lanes:
    """Lower by so much, and those that would not stay positive come in at the top. Zero stays."""
    wraps = where(magnitudes > _same(by), _same(0), _same(_MAGNITUDE))
    return where(magnitudes == _same(0), magnitudes, magnitudes - _same(by) + wraps)


@inline
def _to_integers(floats: Lanes, step: float) -> Lanes:
    """Adding `shift` leaves a small multiple of the step in the low bits. No large float's bits
    look like a small number."""
    if not step:
        bits = convert(floats, np.int32)
        return _rotated(bits & _same(_MAGNITUDE), _LEAST_USUAL) ^ bits >> _same(31)
    shift, limit = splat(np.float32(3 * _SMALL * step)), splat(np.float32(_SMALL * step))
    bits, multiples = convert(floats, np.int32), convert(floats + shift, np.int32)
    is_small = convert(limit, np.int32) > bits & _same(_MAGNITUDE)
    return where(is_small, multiples - convert(shift, np.int32), bits)


@inline
def _to_floats(integers: Lanes, step: float) -> Lanes:
    magnitudes, shift = integers ^ integers >> _same(31), splat(np.float32(3 * _SMALL * step))
    if not step:
        signs = integers & _same(~_MAGNITUDE)
        return convert(_rotated(magnitudes, _MAGNITUDE - _LEAST_USUAL) | signs, np.float32)
    small = convert(integers + convert(shift, np.int32), np.float32) - shift
    return where(_same(_SMALL) > magnitudes, small, convert(integers, np.float32))


@inline
def _check(row: int, head: Bytes) -> int:
    digest = _same(0)
    for cell in range(CHECK_BYTES, len(head)):
        digest = digest + load_at(row, (cell - CHECK_BYTES) * LANES, np.int32(0))
        digest = digest * load(_MULTIPLIERS, 0, 0)
        digest = digest ^ digest >> _same(16)
    return sum_of_lanes(digest * load(_MULTIPLIERS, 1, 0)) >> 16  # type: ignore[no-any-return]


@inline
def passes_check(row: int, head: Bytes) -> bool:
    """Whether the decoded row at an address is the one that was sent."""
    return _check(row, head) == np.int64(head[0]) | np.int64(head[1]) << 8


@inline
def _store_fields(bodies: Bytes, at: int, fields: Int32s, mask: int, bits: int) -> None:
    """It goes through all lanes, since a loop over those of the mask would be mispredicted."""
    word = filled = 0
    for lane in range(LANES):
        word |= (fields[0, lane] & (1 << bits) - 1) << filled
        store_word(bodies, at, word)
        filled += bits & -(mask >> lane & 1)
        at, word, filled = at + (filled >> 3), word >> (filled & 56), filled & 7


@inline
def _store_full_fields(bodies: Bytes, at: int, fields: Int32s, mask: int) -> None:
    """As `_store_fields`, and faster, for the 32 bits that float64 rows need."""
    for lane in range(LANES):
        store_word(bodies, at, fields[0, lane])
        at += 4 * (mask >> lane & 1)


@inline
def encode(
    row: int, base: int, step: float, head: Bytes, bodies: Bytes, at: int, scratch: Int32s
) -> int:
    """Code the row at an address against the one at `base`, or whole if that is 0.

    Returns where its body ends. Up to 8 bytes beyond that are overwritten.
    """
    check = _check(row, head)
    head[0], head[1] = check & 255, check >> 8
    for cell in range(CHECK_BYTES, len(head)):
        column = (cell - CHECK_BYTES) * LANES
        old = _to_integers(load_at(base, column, np.float32(0)), step) if base else _same(0)
        fields = _to_integers(load_at(row, column, np.float32(0)), step) - old
        mask = lane_bits(fields != _same(0))
        is_masked = np.int64(mask != lane_bits(old != _same(0)))
        kind = is_masked if base else LaneCoding.WHOLE.value + (mask == _ALL_LANES)
        store_word(bodies, at, mask)
        at += _MASK_BYTES * _HAS_MASK[kind]
        count = bits_in(mask) + bits_in(mask >> 8)
        needed = 64 - leading_zeros(2 * union_of_lanes(fields ^ fields >> _same(31)) + 1)
        size = count * needed + 7 >> 3
        store(scratch, 0, 0, fields)
        bits = _FIELD_BITS[np.uint64(size), np.uint64(count)]
        if bits == 32:
            _store_full_fields(bodies, at, scratch, mask)
        else:
            _store_fields(bodies, at, scratch, mask, bits)
        head[np.uint64(cell)] = kind * _SIZES + (bits if kind == LaneCoding.FULL else size)
        at += size
    return at


@inline
def decode(
    base: int, step: float, head: Bytes, bodies: Bytes, at: int, rows: Float32s, into: int
) -> int:
    """Set `rows[into]`, given its base's address, and return where its body ends.

    Any bytes and any base are harmless.
    """
    for cell in range(CHECK_BYTES, len(head)):
        column, byte = (cell - CHECK_BYTES) * LANES, head[np.uint64(cell)]
        kind, size = _KIND_OF[byte], _FIELD_BYTES[byte]
        old = _to_integers(load_at(base, column, np.float32(0)), step) & _same(
            -(kind < LaneCoding.WHOLE)
        )
        given, implied = load_word(bodies, at) & 0xFFFF, lane_bits(old != _same(0))
        mask = implied ^ (implied ^ given) & -_HAS_MASK[kind] | _ALL_LANES * (
            kind == LaneCoding.FULL
        )
        at += _BODY_BYTES[byte]
        bits = _FIELD_BITS[np.uint64(size), np.uint64(bits_in(mask) + bits_in(mask >> 8))]
        low = 8 * (at - size)
        fields = load_fields(bodies, low, low + bits * bits_in(mask), bits, _RANKS, mask)
        store(rows, into, column, _to_floats(old + fields, step))
    return at
