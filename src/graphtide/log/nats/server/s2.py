"""Reading S2's block format, an extension of Snappy's, in which Raft's log holds long messages."""

from io import BytesIO

_LITERAL, _SHORT_COPY = 0, 1
_LONGEST_SHORT_LITERAL = 60
_LONG_REPEATS = {
    9: (1, 8),
    10: (2, 260),
    11: (3, 65540),
}  # bytes of length, and what it counts from


def read_varint(source: BytesIO) -> int:
    """Seven bits a byte, lowest first."""
    number = shift = 0
    while (byte := read_integer(source, 1)) >= 0x80:
        number, shift = number | (byte & 0x7F) << shift, shift + 7
    return number | byte << shift


def read_integer(source: BytesIO, size_bytes: int) -> int:
    return int.from_bytes(source.read(size_bytes), "little")


def decompress(source: BytesIO, wanted_bytes: int) -> bytes:
    """At least so much of a sound block's beginning, or all of it."""
    wanted_bytes, out, offset = min(wanted_bytes, read_varint(source)), bytearray(), 0
    while len(out) < wanted_bytes:
        high, kind = divmod(source.read(1)[0], 4)
        length = high + 1
        if kind == _LITERAL:
            if length > _LONGEST_SHORT_LITERAL:
                length = read_integer(source, length - _LONGEST_SHORT_LITERAL) + 1
            out += source.read(length)
            continue
        if kind == _SHORT_COPY:
            length, stated = high % 8 + 4, high // 8 << 8 | read_integer(source, 1)
            if not stated and length in _LONG_REPEATS:
                size_bytes, least = _LONG_REPEATS[length]
                length = least + read_integer(source, size_bytes)
            offset = stated or offset
        else:
            offset = read_integer(source, 2 * (kind - 1))
        start = len(out) - offset
        out += (out[start : start + length] * (length // offset + 1))[:length]
    return bytes(out)
