"""The hash XXH64 for kernels, which cannot call `xxhash` without the interpreter lock.

It follows the algorithm's specification, for inputs of whole 32-bit words on a little-endian
machine. Four independent lanes take 32 bytes a step.
"""

import numpy as np
from numpy.typing import NDArray

from graphtide.kernels.compiling import inline

_P1, _P2 = np.uint64(0x9E3779B185EBCA87), np.uint64(0xC2B2AE3D27D4EB4F)
_P3, _P4 = np.uint64(0x165667B19E3779F9), np.uint64(0x85EBCA77C2B2AE63)
_P5, _ZERO = np.uint64(0x27D4EB2F165667C5), np.uint64(0)


@inline
def _rotated(value: np.uint64, bits: int) -> np.uint64:
    return value << np.uint64(bits) | value >> np.uint64(64 - bits)


@inline
def _round(lane: np.uint64, value: np.uint64) -> np.uint64:
    return _rotated(lane + value * _P2, 31) * _P1


@inline
def _folded(value: np.uint64, bits: int) -> np.uint64:
    return value ^ value >> np.uint64(bits)


@inline
def _pair(words: NDArray[np.uint32], at: int) -> np.uint64:
    """Unsigned places spare the test for negative ones, so this becomes one load."""
    place = np.uint64(at)
    return np.uint64(words[place]) | np.uint64(words[place + np.uint64(1)]) << np.uint64(32)


@inline
def xxh64(words: NDArray[np.uint32], start: int, stop: int, seed: np.uint64) -> np.uint64:
    """Of the bytes of `words[start:stop]`."""
    at, digest = start, seed + _P5
    if stop - start >= 8:
        a, b, c, d = seed + _P1 + _P2, seed + _P2, seed, seed - _P1
        while at + 8 <= stop:
            a, b = _round(a, _pair(words, at)), _round(b, _pair(words, at + 2))
            c, d = _round(c, _pair(words, at + 4)), _round(d, _pair(words, at + 6))
            at += 8
        digest = _rotated(a, 1) + _rotated(b, 7) + _rotated(c, 12) + _rotated(d, 18)
        for lane in (a, b, c, d):
            digest = (digest ^ _round(_ZERO, lane)) * _P1 + _P4
    digest += np.uint64(4 * (stop - start))
    while at + 2 <= stop:
        digest = _rotated(digest ^ _round(_ZERO, _pair(words, at)), 27) * _P1 + _P4
        at += 2
    if at < stop:
        digest = _rotated(digest ^ np.uint64(words[at]) * _P1, 23) * _P2 + _P3
    return _folded(_folded(_folded(digest, 33) * _P2, 29) * _P3, 32)
