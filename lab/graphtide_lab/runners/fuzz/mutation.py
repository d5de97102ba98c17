"""Inputs that are nearly right, since random bytes would stop at the first check."""

import random
import struct
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

_EDGES = [0, 1, 2, 127, 255, 4096, 4097, 2**16 - 1, 2**31 - 1, 2**31, 2**32 - 1, 2**62, 2**63 - 1]
_WORDS = [
    *(struct.pack("<q", sign * edge) for edge in _EDGES for sign in (1, -1)),
    *(struct.pack("<I", edge) for edge in _EDGES if edge < 2**32),
    *(struct.pack("<f", value) for value in (float("nan"), float("inf"), -0.0, 1e38, 1e4)),
    *(b"-1", b"1e999", b"9" * 25, b"null", b"[]", b"{}", b'"', b"\r\n", b" ", b"\\ud800"),
    *(b"\xdd\xff\xff\xff\xff", b"\xc6\xff\xff\xff\xff", b"\x91" * 2000, b"[" * 2000),
]


class Target(NamedTuple):
    """Valid inputs, and a function that says whether one was accepted. Raising is a failure."""

    seeds: Sequence[bytes]
    attempt: Callable[[bytes], bool]


def mutants(seeds: Sequence[bytes], chance: random.Random) -> Iterator[bytes]:
    while True:
        data = bytearray(chance.choice(seeds))
        for _ in range(chance.choice((1, 1, 1, 2, 3, 8))):
            _mutate(data, seeds, chance)
        yield bytes(data)


def _mutate(data: bytearray, seeds: Sequence[bytes], chance: random.Random) -> None:
    # Headers are at the front, and most mutations keep the length, which is checked first.
    at = chance.randrange(min(len(data), chance.choice((64, 1 << 30, 1 << 30))) + 1)
    word = chance.choice(_WORDS)
    match chance.randrange(10):
        case 0 | 1 if at < len(data):
            data[at] ^= 1 << chance.randrange(8)
        case 2 if at < len(data):
            data[at] = chance.randrange(256)
        case 3 | 4:
            at -= at % chance.choice((1, 4, 8, 8))
            data[at : at + len(word)] = word
        case 5:
            at, source = at - at % 8, chance.randrange(len(data) // 8 + 1) * 8
            data[at : at + 8] = data[source : source + 8]
        case 6:
            data[at:at] = word
        case 7:
            del data[at : at + chance.choice((1, 4, 8, 24, len(data)))]
        case 8:
            other = chance.choice(seeds)
            data[at:] = other[chance.randrange(len(other) + 1) :]
        case _:
            data[at:] = chance.randbytes(chance.choice((0, 8, len(data) - at)))
