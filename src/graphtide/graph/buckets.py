"""The index's hash table, as kernels see it. `graphtide.graph.index` owns it.

A *bucket* is one cache line with twelve *cells*, each a number and a byte of its id's hash. The id
is only in the array of ids by number, so a cell with the right byte is a *match* to check there.
An id whose bucket is full goes on to a later one, and is counted in each that it has *passed*.

    bucket  | 12 bytes of hashes, 0 if free | passed: int32 | 12 numbers: int32 |

Buckets lie in a *region*, in the order of the hashes. As many again follow it, so that no search
has to wrap around, and those take no memory. While the table grows there is a larger region too,
which has exactly the ids whose search would begin among the buckets that have been copied.

Another thread may look ids up meanwhile. What it finds is right, since it checks the id. If it
finds nothing, and the header has changed since it began, it looks again.

Ids come from outsiders, who could choose them to collide. So the hash is keyed: its multipliers
are random. Only the workers of a replica share theirs.
"""

from typing import NamedTuple

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from graphtide.kernels.atomics import compare_and_swap, fence, fetch_add
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    LANES,
    address_of,
    first_lane,
    lane_bits,
    load,
    load_at,
    number_at,
    prefetch,
    splat,
)
from graphtide.protocol.arrays import Int32s, Int64s

CELLS = 12  # in a bucket
WORDS = 8
AHEAD = 32  # ids, between starting to fetch something and using it

HEADER = 1  # a row of the buckets. Row 0 is empty, so that cell 0 can mean "none"
MULTIPLIERS = slice(2)
REGION, LARGER, COPIED, _EDITS = range(2, 6)  # its other words
START_SHIFT = 30  # a region is its first bucket, and below that how many it has
SIZE_MASK = (1 << START_SHIFT) - 1

_BUCKET_SHIFT = 4  # a cell is its bucket, and below that its place there
_PLACE_MASK = (1 << _BUCKET_SHIFT) - 1
_ONE_PASSED = 1 << 32  # in a bucket's second word
_IDS_IN_A_STEP = 256
_STEPS = 6  # of `LANES` numbers, from the last id that was found, in which the next is looked for
_STRIDE = 16  # ids between two chances to find the trail again


class IdTable(NamedTuple):
    """A number that was given out beyond `ids` is not found in it."""

    buckets: Int64s  # [buckets, WORDS]
    ids: Int64s  # by number


@inline
def hash_of(table: IdTable, vertex_id: int) -> int:
    """An int32, which is the same for all tables that have the same multipliers."""
    half = np.uint64(32)
    bits = np.uint64(vertex_id) * np.uint64(table.buckets[HEADER, 0])
    bits = (bits ^ (bits >> half)) * np.uint64(table.buckets[HEADER, 1])
    # Without a third round, one key in 25 piles up ids that differ only in their top bits.
    bits = (bits ^ (bits >> half)) * np.uint64(0xD6E8FEB86659FD93)
    return np.int64(bits) >> 32  # type: ignore[return-value]


@inline
def place_in(region: int, bits: int) -> int:
    """How far into a region the search for an id with this hash begins."""
    return (bits & 0xFFFFFFFF) * (region & SIZE_MASK) >> 32


@inline
def bucket_in(region: int, bits: int) -> int:
    return (region >> START_SHIFT) + place_in(region, bits)


@inline
def first_bucket(table: IdTable, bits: int) -> int:
    """Where the search for an id with this hash begins."""
    region = table.buckets[HEADER, REGION]
    is_copied = place_in(region, bits) < table.buckets[HEADER, COPIED]
    return bucket_in(region + (table.buckets[HEADER, LARGER] - region) * is_copied, bits)


@inline
def prefetch_bucket(table: IdTable, bits: int) -> None:
    prefetch(table.buckets, WORDS * first_bucket(table, bits))


@inline
def is_passed(table: IdTable, bucket: int) -> bool:
    """Whether a search must go on to the next bucket."""
    return table.buckets[np.uint64(bucket), 1] >= _ONE_PASSED  # type: ignore[no-any-return]


@inline
def cell_at(bucket: int, place: int) -> int:
    return bucket << _BUCKET_SHIFT | place


@inline
def number_in(table: IdTable, cell: int) -> int:
    """0 if the cell is free."""
    bucket = address_of(table.buckets, cell >> _BUCKET_SHIFT)
    number = np.int64(number_at(bucket, LANES - CELLS + (cell & _PLACE_MASK), np.uint32(0)))
    return number * (number < len(table.ids))  # type: ignore[return-value]


@inline
def id_in(table: IdTable, cell: int) -> int:
    return table.ids[np.uint64(number_in(table, cell))]  # type: ignore[no-any-return]


@inline
def _byte_of(bits: int) -> int:
    return max(1, bits & 0xFF)


@inline
def _places_with(table: IdTable, bucket: int, byte: int) -> int:
    """A bit for each."""
    found = load_at(address_of(table.buckets, bucket), 0, np.uint8(0)) == splat(np.uint8(byte))
    return lane_bits(found) & (1 << CELLS) - 1  # type: ignore[no-any-return]


@inline
def match_from(table: IdTable, bits: int, cell: int) -> int:
    """The first match for a hash in its search from this cell on, or 0."""
    bucket, byte = cell >> _BUCKET_SHIFT, _byte_of(bits)
    places = _places_with(table, bucket, byte) & -1 << (cell & _PLACE_MASK)
    while places == 0:
        if not is_passed(table, bucket):
            return 0
        bucket += 1
        places = _places_with(table, bucket, byte)
    return cell_at(bucket, trailing_zeros(places))


@inline
def first_match(table: IdTable, bits: int) -> int:
    return match_from(table, bits, cell_at(first_bucket(table, bits), 0))


@inline
def cell_of(table: IdTable, vertex_id: int) -> int:
    """The one that has this id's number, or 0."""
    bits = hash_of(table, vertex_id)
    cell = first_match(table, bits)
    while cell and id_in(table, cell) != vertex_id:
        cell = match_from(table, bits, cell + 1)
    return cell


@inline
def _add_number(table: IdTable, bucket: int, place: int, number: int) -> None:
    fetch_add(table.buckets, WORDS * bucket + 2 + (place >> 1), number << 32 * (place & 1))


@inline
def put(table: IdTable, bucket: int, bits: int, number: int) -> None:
    """Give a number the first free cell from this bucket on. Threads may do so at once."""
    while True:
        free = _places_with(table, bucket, 0)
        if free == 0:
            fetch_add(table.buckets, WORDS * bucket + 1, _ONE_PASSED)
            bucket += 1
            continue
        place = trailing_zeros(free)
        at, shift = WORDS * bucket + (place >> 3), 8 * (place & 7)
        if_free = table.buckets[bucket, place >> 3] & ~(0xFF << shift)
        if compare_and_swap(table.buckets, at, if_free, if_free | _byte_of(bits) << shift):
            _add_number(table, bucket, place, number)
            return


@inline
def free_cell(table: IdTable, cell: int) -> None:
    bucket, place = cell >> _BUCKET_SHIFT, cell & _PLACE_MASK
    table.buckets[bucket, place >> 3] &= ~(0xFF << 8 * (place & 7))
    _add_number(table, bucket, place, -number_in(table, cell))


@inline
def take_out(table: IdTable, vertex_id: int) -> None:
    """The reverse of `put`."""
    bits, cell = hash_of(table, vertex_id), cell_of(table, vertex_id)
    free_cell(table, cell)
    for passed in range(first_bucket(table, bits), cell >> _BUCKET_SHIFT):
        table.buckets[passed, 1] -= _ONE_PASSED


@kernel
def edit_header(buckets: Int64s, word: int, value: int) -> None:
    """The table must be right both before and after."""
    fence()
    buckets[HEADER, word] = value
    fetch_add(buckets, WORDS * HEADER + _EDITS, 1)


@inline
def _look_up_in_steps(table: IdTable, ids: Int64s, numbers: Int64s) -> None:
    """Each id takes two fetches from memory, and a short loop has many under way at once."""
    for i in range(len(ids)):
        numbers[i] = hash_of(table, ids[i])
    for bits in numbers:
        prefetch_bucket(table, bits)
    for i in range(len(ids)):
        numbers[i] = number_in(table, first_match(table, numbers[i]))
    differences = 0
    for i in range(len(ids)):
        differences |= table.ids[np.uint64(numbers[i])] ^ ids[i]
    for i in range(len(ids) if differences else 0):
        if table.ids[np.uint64(numbers[i])] != ids[i]:
            numbers[i] = number_in(table, cell_of(table, ids[i]))


@kernel
def look_up(table: IdTable, ids: Int64s, numbers: Int64s) -> None:
    """Set `numbers[i]` to the number of `ids[i]`, or to 0. They must be different arrays."""
    edits, count = table.buckets[HEADER, _EDITS], len(ids)
    fence()
    for first in range(0, count, _IDS_IN_A_STEP):
        stop = min(first + _IDS_IN_A_STEP, count)
        _look_up_in_steps(table, ids[first:stop], numbers[first:stop])
    fence()
    while edits != table.buckets[HEADER, _EDITS]:
        edits = table.buckets[HEADER, _EDITS]
        fence()
        for i in range(count):
            numbers[i] = numbers[i] or number_in(table, cell_of(table, ids[i]))
        fence()


@kernel
def look_up_present(table: IdTable, ids: Int64s, numbers: Int64s) -> None:
    """As `look_up`, if all are in a table that is not changing. A sole match needs no check."""
    for i in range(len(ids)):
        numbers[i] = hash_of(table, ids[i])
    for bits in numbers:
        prefetch_bucket(table, bits)
    for i, bits in enumerate(numbers):
        bucket = first_bucket(table, bits)
        places = _places_with(table, bucket, _byte_of(bits))
        number = number_in(table, cell_at(bucket, trailing_zeros(places | 1 << CELLS - 1)))
        doubt = -np.int64((places & places - 1 != 0) | is_passed(table, bucket))
        prefetch(table.ids, number & doubt)
        numbers[i] = number | doubt
    for i in range(len(ids)):
        if numbers[i] < 0:
            numbers[i] = number_in(table, cell_of(table, ids[i]))


@inline
def _number_with(table: IdTable, bits: int) -> int:
    cell = first_match(table, bits)
    while cell and hash_of(table, id_in(table, cell)) != bits:
        cell = match_from(table, bits, cell + 1)
    return number_in(table, cell)


@inline
def _step(known: Int32s, hashes: Int32s, numbers: Int64s, i: int, number: int) -> int:
    """Look for `hashes[i]` soon after `number`. Returns where to look for the next."""
    last, wanted = known.shape[1] - LANES, splat(hashes[np.uint64(i)])
    prefetch(known, number + 16 * LANES)
    for ahead in range(_STEPS):
        first = min(number + ahead * LANES, last)
        step = first_lane(load(known, 0, first) == wanted)
        if step < LANES:
            numbers[np.uint64(i)] = first + step
            return min(first + step, last)  # type: ignore[no-any-return]
    return number


@inline
def _resume(table: IdTable, known: Int32s, bits: int, numbers: Int64s, i: int, number: int) -> int:
    """Where to look for the hash at `i`: at `number`, unless the two before it were not there."""
    if numbers[i - 1] or numbers[i - 2]:
        return number
    return min(_number_with(table, bits), known.shape[1] - LANES)


@kernel
def follow_hashes(
    table: IdTable, known: Int32s, hashes: Int32s, numbers: Int64s, missed: Int64s
) -> None:
    """For each hash other than `SHARED`, find the number of some id that has it, or 0.

    `known` is `Index.hashes` as one row, and `missed` is working space, one longer than `hashes`.
    It looks for each hash just after the one before, and then looks up those that were not there.
    Each step waits for the one before, so the two halves of the hashes take turns.
    """
    numbers[:] = 0
    half = len(hashes) // 2
    early = late = losses = 0
    for i in range(2, half):
        if i % _STRIDE == 2:
            losses += numbers[i - 1] | numbers[i - 2] == 0
            if losses > 4 + i // (4 * _STRIDE):
                break
            early = _resume(table, known, hashes[i], numbers, i, early)
            late = _resume(table, known, hashes[half + i], numbers, half + i, late)
        early = _step(known, hashes, numbers, i, early)
        late = _step(known, hashes, numbers, half + i, late)
    count = 0
    for i in range(len(hashes)):
        missed[np.uint64(count)] = i
        count += numbers[i] == 0
    for i in range(-2 * AHEAD, count):
        if i + 2 * AHEAD < count:
            prefetch_bucket(table, hashes[missed[i + 2 * AHEAD]])
        if 0 <= i + AHEAD < count:
            prefetch(table.ids, number_in(table, first_match(table, hashes[missed[i + AHEAD]])))
        if i >= 0:
            numbers[missed[i]] = _number_with(table, hashes[missed[i]])
