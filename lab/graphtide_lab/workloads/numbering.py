"""Every edge has a number, and is a function of it. So nobody need store an edge to find it again.

The loaded graph's edges are numbered from 0, listing by listing, in order of falling degree. Higher
numbers are edges to be added later: from any buyer, to a listing drawn by its loaded degree.

The loaded graph is also divided into *chunks*, a power of two of them. Chunk c has every buyer
whose index is c modulo that count, and all of those buyers' edges: one from each run of that many
consecutive numbers. So both a listing's edges and a buyer's can be found without a pass over all.

Listings and buyers go by their index among their own kind here.
"""

from typing import NamedTuple

import numpy as np

from graphtide.protocol.arrays import Bytes, Float32s, Int32s, Int64s
from graphtide_lab.compiled import compiled

ZIPF_EXPONENT = 0.77
CELEBRITIES = 5
LISTING_STRIDE = 6  # every sixth vertex is a listing
FOLLOW, PURCHASE, VIEW = KINDS = range(3)

_KIND_COUNT = len(KINDS)
_POWER = 1 - ZIPF_EXPONENT
_MASS_OFFSET = 1 - 1.5**_POWER / _POWER  # gives the first rank a mass of 1
_SPREAD = 0x9E3779B1  # odd, so it permutes the numbers below any power of two
_UNSPREAD = pow(_SPREAD, -1, 1 << 31)
_PRIME = (1 << 31) - 1  # more than a chunk has buyers, so its multiples visit each of them once


class Shape(NamedTuple):
    """All that the loaded graph depends on."""

    seed: int
    buyers: int
    listings: int
    edges: int
    followers: int  # of each celebrity
    chunk_bits: int


@compiled
def _mix(key: int, number: int) -> int:
    """62 random bits, by the finaliser of SplitMix64."""
    bits = np.uint64(number) * np.uint64(0x9E3779B97F4A7C15) + np.uint64(key)
    bits = (bits ^ bits >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ bits >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return np.int64((bits ^ bits >> np.uint64(31)) >> np.uint64(2))  # type: ignore[return-value]


@compiled
def _below(bits: int, bound: int) -> int:
    return int((bits >> 9) * 2.0**-53 * bound)


@compiled
def find_ids(seed: int, mask: int, numbers: Int32s | Int64s, ids: Int64s) -> None:
    """Scatter vertex numbers over the bits of `mask`. Each step is a permutation of those."""
    for row, number in enumerate(numbers):
        bits = np.uint64(number + seed)
        for multiplier in (np.uint64(0x9E3779B97F4A7C15), np.uint64(0xD1342543DE82EF95)):
            bits = bits * multiplier & np.uint64(mask)
            bits ^= bits >> np.uint64(29)
        ids[row] = bits


@compiled
def sum_table_rows(tables: Float32s, bits: int, codes: Int64s, rows: Float32s) -> None:
    """Add to each row one from each table, picked by the next so many low bits of its code."""
    for row, code in enumerate(codes):
        for table in range(len(tables)):
            picked = code >> table * bits & (1 << bits) - 1
            for column in range(rows.shape[1]):
                rows[row, column] += tables[table, picked, column]


@compiled
def _mass_per_edge(shape: Shape) -> float:
    """The mass of ranks 1 to k is about the sum of rank ** -ZIPF_EXPONENT, and can be inverted."""
    mass: float = (shape.listings - CELEBRITIES + 0.5) ** _POWER / _POWER + _MASS_OFFSET
    return mass / (shape.edges - CELEBRITIES * shape.followers)


@compiled
def _listing_of(shape: Shape, mass_per_edge: float, number: int) -> int:
    if number < CELEBRITIES * shape.followers:
        return number // shape.followers
    mass = (number - CELEBRITIES * shape.followers + 0.5) * mass_per_edge
    rank = int(((mass - _MASS_OFFSET) * _POWER) ** (1 / _POWER) + 0.5)
    return min(CELEBRITIES + rank - 1, shape.listings - 1)


@compiled
def find_first_edges(shape: Shape, listings: Int64s, firsts: Int64s) -> None:
    """The number of each listing's first loaded edge. Its last is just before the next's first."""
    per_edge = _mass_per_edge(shape)
    for row, listing in enumerate(listings):
        first = min(listing, CELEBRITIES) * shape.followers
        if listing > CELEBRITIES:
            mass = (listing - CELEBRITIES + 0.5) ** _POWER / _POWER + _MASS_OFFSET
            first = min(first + int(mass / per_edge) - 1, shape.edges)
        while first < shape.edges and _listing_of(shape, per_edge, first) < listing:
            first += 1
        firsts[row] = first


@compiled
def find_chunk_numbers(shape: Shape, chunk: int, numbers: Int64s) -> None:
    """The chunk's edge in each run of numbers. That of the last run may be beyond the graph."""
    key, mask = _mix(0, shape.seed), (1 << shape.chunk_bits) - 1
    for run in range(len(numbers)):
        numbers[run] = (
            run << shape.chunk_bits | ((chunk ^ _mix(key, run)) & mask) * _UNSPREAD & mask
        )


@compiled
def find_edges(
    shape: Shape, salt: int, numbers: Int64s, buyers: Int32s, listings: Int32s, kinds: Bytes
) -> None:
    """Their ends, as vertex numbers. `salt` changes all but the loaded graph's."""
    key, edge_key, later_key = _mix(0, shape.seed), _mix(1, shape.seed), _mix(salt, shape.seed)
    per_edge, bits, mask = _mass_per_edge(shape), shape.chunk_bits, (1 << shape.chunk_bits) - 1
    for row, number in enumerate(numbers):
        if number < shape.edges:
            random, listing = _mix(edge_key, number), _listing_of(shape, per_edge, number)
            chunk = ((number & mask) * _SPREAD ^ _mix(key, number >> bits)) & mask
            size = (shape.buyers - chunk + mask) >> bits
            place = _below(random, size)
            if listing < CELEBRITIES:  # whose followers are distinct
                place = ((number >> bits) * _PRIME + _mix(edge_key + listing, ~chunk)) % size
            buyer = place << bits | chunk
        else:
            random = _mix(later_key, number)
            listing = _listing_of(shape, per_edge, _below(_mix(random, 1), shape.edges))
            buyer = _below(random, shape.buyers)
        buyers[row] = buyer + buyer // (LISTING_STRIDE - 1) + 1
        listings[row] = listing * LISTING_STRIDE
        kinds[row] = FOLLOW if listing < CELEBRITIES else (random & 0xFFFFF) % _KIND_COUNT


def find_turns(edges: int, salt: int, own: tuple[int, int], first: int, numbers: Int64s) -> None:
    """What a writer removes at its turns from `first` on. It adds the edges `edges` higher.

    All writers share one random order of the loaded edges, of which `own` is the start and the
    length of this writer's part. It goes round that part again and again, and removes at each
    visit what it added at the last.
    """
    _find_turns(edges, salt, own, first, numbers, np.arange(len(numbers)))


@compiled
def _find_turns(
    edges: int, salt: int, own: tuple[int, int], first: int, numbers: Int64s, rows: Int64s
) -> None:
    half = 1
    while 1 << 2 * half < edges:
        half += 1
    mask, (first_lap, start) = (1 << half) - 1, divmod(first, own[1])
    place, count = start, len(numbers)
    for row in range(len(numbers)):
        numbers[row], place = own[0] + place, (place + 1) * (place + 1 < own[1])
    # A Feistel network, repeated until it comes out in range. Going over all the rows that are
    # left, and not finishing each in turn, leaves no branch to mispredict.
    while count:
        due, count = rows[:count], 0
        for row in due:
            left, right = numbers[row] >> half, numbers[row] & mask
            for step in range(4):
                left, right = right, left ^ _mix(salt + step, right) & mask
            numbers[row] = left << half | right
        for row in due:
            rows[count] = row
            count += numbers[row] >= edges
    for lap, begin in enumerate(range(-start, len(numbers), own[1]), first_lap):
        for row in range(max(0, begin), min(begin + own[1], len(numbers))):
            numbers[row] += lap * edges
