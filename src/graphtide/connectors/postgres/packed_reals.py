"""Arrays of `real`, copied as their bits. The server takes four times as long to print them.

A cell is the hexadecimal of `array_send`: a header of five words, and then a length and a value for
each number. An array with a null, or with other bounds than 1 to n, comes as its text.
"""

import binascii

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from psycopg import sql

from graphtide.protocol.arrays import Float32s
from graphtide.protocol.errors import InvalidInput

_CELL = """CASE WHEN array_ndims({0}) IS DISTINCT FROM 1 OR array_lower({0}, 1) <> 1 THEN {0}::text
    WHEN array_position({0}, NULL) IS NULL THEN encode(array_send({0}::real[]), 'hex')
    ELSE {0}::text END"""
_PACKED = "0"  # as no array's text begins
_VALUES = slice(6, None, 2)
# The stream reads a real's text as a double, and rounds that. Only this one then comes out changed.
_MISREAD = np.uint32(0x15AE43FD).view(np.float32)


def select(column: str) -> sql.Composed:
    return sql.SQL(_CELL).format(sql.Identifier(column))


def unpack(cells: pa.Array) -> Float32s:
    """[cells, width]. Raises `InvalidInput` unless all are packed, of one width, and finite."""
    if pc.starts_with(cells, _PACKED).false_count or len(pc.binary_length(cells).unique()) != 1:
        raise InvalidInput("the arrays differ in their form")
    _, offsets, text = cells.buffers()
    bounds = np.frombuffer(offsets, np.int32)[cells.offset :]
    words = np.frombuffer(binascii.unhexlify(text[bounds[0] : bounds[len(cells)]]), ">f4")
    numbers = words.reshape(len(cells), -1)[:, _VALUES].astype(np.float32)
    if not np.isfinite(numbers).all() or (np.abs(numbers) == _MISREAD).any():
        raise InvalidInput("a number must be read from its text")
    return numbers


def as_text(cell: bytes | None) -> bytes | None:
    """With the digits that the server would have given."""
    if not cell or not cell.startswith(_PACKED.encode()):
        return cell
    numbers = np.frombuffer(binascii.unhexlify(cell), ">f4")[_VALUES]
    return ("{" + ",".join(map(str, numbers)) + "}").encode()
