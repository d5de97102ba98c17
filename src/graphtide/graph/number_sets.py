"""Sets of vertices' numbers, which any thread may add to, and which cost what they hold to list.

A set has a bit for each number, and a flag for each *block* of numbers that may have a member.
"""

from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numba import types
from numba.cpython.unsafe.numbers import trailing_zeros
from numba.extending import intrinsic

from graphtide.graph.columns import Column
from graphtide.kernels.atomics import compare_and_swap
from graphtide.kernels.compiling import inline, kernel, uncompiled
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Bools, Int64s

_WORD_SHIFT = 6
_BIT_MASK = (1 << _WORD_SHIFT) - 1
_BLOCK_SHIFT = 14
_WORDS_IN_A_BLOCK = 1 << _BLOCK_SHIFT - _WORD_SHIFT
_WORDS_IN_A_GROUP = 32  # which are searched for members without a branch
_BLOCKS_AT_ONCE, _NUMBERS_AT_ONCE = 16, 1 << 12
_BLOCKS_FOR_A_THREAD = 64


class Members(NamedTuple):
    """A set as kernels see it."""

    bits: Int64s
    blocks: Bools


@inline
def is_member(members: Members, number: int) -> bool:
    word = members.bits[np.uint64(number >> _WORD_SHIFT)]
    return word >> (number & _BIT_MASK) & 1 != 0  # type: ignore[no-any-return]


@inline
def prefetch_member(members: Members, number: int) -> None:
    prefetch(members.bits, number >> _WORD_SHIFT)


@inline
def include(members: Members, number: int) -> bool:
    """Add a number, and say whether it is new. Looking first leaves the cache lines shared."""
    at, bit = number >> _WORD_SHIFT, 1 << (number & _BIT_MASK)
    while True:
        word = members.bits[np.uint64(at)]
        if word & bit:
            return False
        if compare_and_swap(members.bits, at, word, word | bit):
            break
    _flag_block(members, number, True)
    return True


@inline
def exclude(members: Members, number: int) -> None:
    """Remove a number. Any thread may."""
    at, bit = number >> _WORD_SHIFT, 1 << (number & _BIT_MASK)
    while True:
        word = members.bits[np.uint64(at)]
        if word & bit == 0 or compare_and_swap(members.bits, at, word, word ^ bit):
            return


@inline
def include_in_shard(members: Members, number: int) -> None:
    """Quicker, while each thread adds only to its own `shard_of`, which has whole words."""
    include_word(members, number, 1 << (number & _BIT_MASK))


@inline
def include_word(members: Members, number: int, bits: int) -> None:
    """Likewise, for any of the 64 numbers that share a word with this one."""
    members.bits[np.uint64(number >> _WORD_SHIFT)] |= bits
    _flag_block(members, number, True)


@inline
def clear_around(members: Members, number: int) -> None:
    """Remove a number and some near it. Threads empty a set by doing this for all its members."""
    members.bits[np.uint64(number >> _WORD_SHIFT)] = 0
    _flag_block(members, number, False)


@inline
def _flag_block(members: Members, number: int, flag: bool) -> None:
    if members.blocks[np.uint64(number >> _BLOCK_SHIFT)] != flag:
        members.blocks[np.uint64(number >> _BLOCK_SHIFT)] = flag


class NewNumbers:
    """The numbers that were given out since some moment, unless they are more than `room`."""

    def __init__(self, room: int) -> None:
        self.parts: list[Int64s] = []
        self._room = room

    @property
    def is_complete(self) -> bool:
        return self._room >= 0

    def note(self, numbers: Int64s) -> None:
        self._room -= len(numbers)
        if not self.is_complete:
            self.parts = []
        elif len(numbers):
            self.parts.append(numbers)


class NumberSet:
    """Its methods are for one thread at a time, while no kernel is adding to it."""

    def __init__(self) -> None:
        self._bits, self._blocks = Column(np.int64), Column(np.bool_)
        self.members = Members(self._bits.array, self._blocks.array)  # until it is extended

    def extend_to(self, count: int) -> None:
        """Make room for the numbers below `count`."""
        if count > len(self._blocks.array) << _BLOCK_SHIFT:
            self._blocks.extend_to(-(-count >> _BLOCK_SHIFT))
            self._bits.extend_to(len(self._blocks.array) * _WORDS_IN_A_BLOCK)
            self.members = Members(self._bits.array, self._blocks.array)

    def add(self, numbers: Int64s) -> None:
        np.bitwise_or.at(self.members.bits, numbers >> _WORD_SHIFT, 1 << (numbers & _BIT_MASK))
        self.members.blocks[numbers >> _BLOCK_SHIFT] = True

    def remove(self, numbers: Int64s) -> None:
        np.bitwise_and.at(self.members.bits, numbers >> _WORD_SHIFT, ~(1 << (numbers & _BIT_MASK)))

    def clear(self) -> None:
        self.members.bits.reshape(-1, _WORDS_IN_A_BLOCK)[self.members.blocks] = 0
        self.members.blocks.fill(False)

    def has(self, numbers: Int64s) -> Bools:
        return uncompiled(is_member)(self.members, numbers)  # type: ignore[no-any-return]

    def has_many(self, pool: Pool, numbers: Int64s) -> Bools:
        """As `has`, on all threads."""
        found = np.empty(len(numbers), np.bool_)
        given = self.members, np.ascontiguousarray(numbers), found
        pool.share(len(numbers), _NUMBERS_AT_ONCE, _have, *given)
        return found

    def numbers(self, pool: Pool, *, clear: bool = False) -> Int64s:
        """Those that are in the set, in order."""
        blocks = np.flatnonzero(self.members.blocks)
        if len(blocks) == 0:
            return blocks
        starts = np.zeros(len(blocks) + 1, np.int64)
        share = partial(pool.share, len(blocks), _BLOCKS_AT_ONCE, per_thread=_BLOCKS_FOR_A_THREAD)
        share(_count, self.members.bits, blocks, starts[1:])
        numbers = np.empty(starts.cumsum(out=starts)[-1], np.int64)
        share(_list, self.members.bits, blocks, starts, numbers, clear)
        self.members.blocks[blocks] = False if clear else starts[1:] > starts[:-1]
        return numbers


@intrinsic  # type: ignore[untyped-decorator]
def _count_ones(_: Any, word: Any) -> Any:
    return types.int64(word), lambda context, builder, signature, args: builder.ctpop(args[0])


@kernel
def _have(work: Work, members: Members, numbers: Int64s, found: Bools) -> None:
    for some in claims(work):
        for i in range(np.uint64(some.start), np.uint64(some.stop)):
            found[i] = is_member(members, numbers[i])


@kernel
def _count(work: Work, bits: Int64s, blocks: Int64s, counts: Int64s) -> None:
    for some in claims(work):
        for i in some:
            count = 0
            for at in range(_WORDS_IN_A_BLOCK):
                count += _count_ones(bits[np.uint64(blocks[i] * _WORDS_IN_A_BLOCK + at)])
            counts[i] = count


@kernel
def _list(
    work: Work, bits: Int64s, blocks: Int64s, starts: Int64s, numbers: Int64s, clear: bool
) -> None:
    for some in claims(work):
        for i in some:
            filled, first = starts[i], blocks[i] * _WORDS_IN_A_BLOCK
            for group in range(first, first + _WORDS_IN_A_BLOCK, _WORDS_IN_A_GROUP):
                used = 0
                for place in range(_WORDS_IN_A_GROUP):
                    used |= (bits[np.uint64(group + place)] != 0) << place
                while used:
                    at, used = group + trailing_zeros(used), used & used - 1
                    word = np.uint64(bits[np.uint64(at)])
                    while word:
                        bit = np.int64(trailing_zeros(word))
                        numbers[np.uint64(filled)] = at << _WORD_SHIFT | bit
                        word, filled = word & word - np.uint64(1), filled + 1
                    if clear:
                        bits[np.uint64(at)] = 0
