"""An edge's time, as the last two words of an arc's payload. Only graphs with `keep` have them.

    time + 2^59  | high: 30 | low: 30 |        each word is its 30 bits, plus 2^29

Read as float32, such a word is finite and positive. So whatever moves, compares or checks
attributes does the same for times, without knowing of them. Times are in Unix milliseconds.
"""

import numpy as np

from graphtide.graph.adjacency.cells import Adjacency, start_of, stride_of
from graphtide.kernels.compiling import inline, uncompiled
from graphtide.kernels.lanes import number_at
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.schema import KINDS, Schema

FOR_EVER = 1 << 56  # milliseconds

_BITS = 30
_WORD_BIAS = 1 << _BITS - 1
_TIME_BIAS = 1 << 2 * _BITS - 1


@inline
def _joined(high: int, low: int) -> int:
    return (high << _BITS) + low - (_WORD_BIAS << _BITS) - _WORD_BIAS - _TIME_BIAS


@inline
def _words_of(time: int) -> tuple[int, int]:
    return (time + _TIME_BIAS >> _BITS) + _WORD_BIAS, (time & (1 << _BITS) - 1) + _WORD_BIAS


@inline
def time_at(lists: Adjacency, block: int, cell: int) -> int:
    """That of a cell of a block."""
    high = np.uint64(start_of(block) + (cell + 1) * stride_of(lists, block) - 2)
    return _joined(np.int64(lists.words[high]), np.int64(lists.words[high + np.uint64(1)]))  # type: ignore[arg-type]


@inline
def time_of(payloads: Float32s, i: int) -> int:
    """That of one of some `Arcs` or `Entries`, given their `attributes`."""
    high, low = np.float32(payloads[i, -2]), np.float32(payloads[i, -1])
    return _joined(np.int64(high.view(np.int32)), np.int64(low.view(np.int32)))  # type: ignore[arg-type]


@inline
def time_in_payload(address: int, words: int) -> int:
    """That of the payload at an address, which has so many words."""
    high, low = (
        number_at(address, words - 2, np.int32(0)),
        number_at(address, words - 1, np.int32(0)),
    )
    return _joined(high + 0, low + 0)


@inline
def put_time(payloads: Float32s, i: int, time: int) -> None:
    """The reverse of `time_of`."""
    high, low = _words_of(time)
    payloads[i, -2] = np.int32(high).view(np.float32)
    payloads[i, -1] = np.int32(low).view(np.float32)


def lifetimes_of(schema: Schema) -> Int64s:
    """By kind: the age at which an edge is gone, or else `FOR_EVER`."""
    given = [rule.within_ms or FOR_EVER for rule in schema.keep] or [FOR_EVER]
    return np.pad(given, (0, KINDS - len(given)), "edge")  # a plain graph has one rule for all


def times_in(payloads: Float32s) -> Int64s:
    """`time_of` each row."""
    high, low = payloads[:, -2:].view(np.int32).astype(np.int64).T
    return uncompiled(_joined)(high, low)  # type: ignore[no-any-return]


def put_times(payloads: Float32s, times: Int64s) -> None:
    """The reverse of `times_in`."""
    words = payloads[:, -2:].view(np.int32)
    words[:, 0], words[:, 1] = uncompiled(_words_of)(times)
