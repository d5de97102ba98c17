"""Rows on the wire, each with a short id (`short_ids`) and a head and a body (`coding`).

    chunk | runs: int64 | for each run of rows, their sender and where they end: int32 [runs, 2]
          | short ids: int32 [rows] | audiences: uint32 [rows], on the way to a carrier
          | heads | bodies | slack

A row is packed once, and then copied to the chunk of each worker that needs it. Carriers pass it on
without unpacking it. Bytes are moved many at a time, wanted or not: that is what slack is for.

Each function here gives up the GIL once at most, since a thread may wait long to get it back.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.exchange.coding import (
    CHECK_BYTES,
    LARGEST_BODY,
    bits_in,
    body_bytes,
    decode,
    encode,
    head_bytes,
    passes_check,
)
from graphtide.dataflow.exchange.short_ids import Directory, confirm, search
from graphtide.dataflow.ports import Garbled
from graphtide.graph.buckets import follow_hashes
from graphtide.graph.index import SHARED
from graphtide.graph.partition import Partition
from graphtide.graph.rows import Versions, differs, published_address, write_row
from graphtide.kernels.compiling import brief_kernel, inline, kernel
from graphtide.kernels.lanes import (
    CACHE_LINE_BYTES,
    LANES,
    address_of,
    aligned_empty,
    copy_line,
    load_word,
    prefetch,
    prefetch_at,
    prefetch_row,
    store_word,
)
from graphtide.protocol.arrays import Bools, Bytes, Float32s, Floats, Int32s, Int64s

_AHEAD = 24
_DECODED_AT_ONCE = 16
_SLACK = CACHE_LINE_BYTES
_ID_BYTES = 8
_SENDER, _END = range(2)


class Packed(NamedTuple):
    """Coded rows, and who is to have them."""

    runs: Int32s  # [runs, 2]
    short_ids: Int32s  # [n]
    audiences: Int32s  # [groups, n]: a bit for each member of each group
    heads: Bytes  # [n, head bytes]
    bodies: Bytes  # with slack

    @staticmethod
    def join(some: Sequence["Packed"]) -> "Packed":
        """One after another. They have audiences for one group, or none."""
        if len(some) == 1:
            return some[0]
        runs, short_ids, audiences, heads, bodies = zip(*some, strict=True)
        firsts = np.cumsum([0, *map(len, short_ids[:-1])]).repeat(list(map(len, runs)))
        bodies = (*(each[:-_SLACK] for each in bodies), bodies[-1][-_SLACK:])
        ends = np.concatenate(runs)
        ends[:, _END] += firsts
        joined = _joined(short_ids), _joined(audiences)[np.newaxis]
        return Packed(ends, *joined, _joined(heads).reshape(-1, heads[0].shape[1]), _joined(bodies))


def _joined(arrays: Sequence[NDArray[Any]]) -> NDArray[Any]:
    """Flat. `np.concatenate` would give up the GIL for each array."""
    parts: list[Any] = list(arrays)
    return np.frombuffer(bytearray().join(parts), arrays[0].dtype)


def largest_bytes(count: int, width: int) -> int:
    """The most that a chunk of one sender's rows can take. A float64 is two floats wide."""
    row = 8 + head_bytes(width) + _ID_BYTES + width // LANES * LARGEST_BODY
    return 16 + count * row + _SLACK


def pack(
    graph: Partition,
    rows: Versions,
    step: float,
    numbers: Int64s,
    are_whole: Bools,
    audiences: Int32s,
    width: int = 0,
) -> Packed:
    """These owned vertices' rows, whole or against their published values.

    With a `width`, only so many floats of each. A float64 is two.
    """
    count, width = len(numbers), width or rows.rows.strides[0] // 4
    heads = np.empty((count, head_bytes(width)), np.uint8)
    bodies, scratch = (
        np.empty(largest_bytes(count, width), np.uint8),
        np.empty((1, LANES), np.int32),
    )
    runs, short_ids = np.array([[graph.worker, count]], np.int32), np.empty(count, np.int32)
    packed = Packed(runs, short_ids, audiences, heads, bodies)
    used = _pack(graph.ids, graph.lookup.hashes, rows, step, numbers, are_whole, packed, scratch)
    return packed._replace(bodies=bodies[: used + _SLACK])


def deal(packed: Packed, members: int | None) -> tuple[list[Bytes], int]:
    """A chunk for each of so many members of the only group, or else for each group's carrier.

    Those that would have no row are empty. Also returns how many rows there are in all of them.
    """
    count, destinations = len(packed.short_ids), members or len(packed.audiences)
    starts, picked = np.empty(count + 1, np.int64), np.empty(count + 1, np.int64)
    copies, in_bodies = _measure(packed, members is None, starts)
    size = destinations * (16 + packed.runs.nbytes + _SLACK) + copies * (8 + packed.heads.shape[1])
    space = np.empty((size + in_bodies) // 8 + 1, np.int64)
    bounds, data = np.empty((destinations, 2), np.int64), space.view(np.uint8)
    _deal(packed, members is None, starts, picked, space.view(np.int32), data, bounds)
    return [data[start:stop] for start, stop in bounds.tolist()], copies


def parse(data: Bytes, width: int, *, has_audiences: bool) -> Packed:
    """Views of a chunk. Raises `Garbled` if its sizes do not add up."""
    ids_at = 8 + 8 * int.from_bytes(data[:8].data, "little")
    count = int.from_bytes(data[ids_at - 4 : ids_at].data, "little")
    audiences_at = ids_at + 4 * count
    heads_at = audiences_at + 4 * count * has_audiences
    bodies_at = heads_at + count * head_bytes(width)
    if bodies_at > len(data):
        raise Garbled("a chunk's size does not match its count")
    packed = Packed(
        data[8:ids_at].view(np.int32).reshape(-1, 2),
        data[ids_at:audiences_at].view(np.int32),
        data[audiences_at:heads_at].view(np.int32)[np.newaxis],
        data[heads_at:bodies_at].reshape(count, head_bytes(width)),
        data[bodies_at:],
    )
    if not _adds_up(packed):
        raise Garbled("a chunk's size does not match its runs and heads")
    return packed


def unpack(
    graph: Partition, rows: Versions, step: float, packed: Packed, thread: int, *, writes: bool
) -> tuple[int, Int64s]:
    """Write the rows to the mirrors that are needed, or else only compare them with those.

    Returns how many fail their check, and so are not written, or are compared and differ. If it
    writes, it also returns the mirrors that this has added to `Rows.changed`, among zeros.
    """
    count = len(packed.short_ids)
    mirrors, missed = np.empty(count, np.int64), np.empty(count + 1, np.int64)
    width = (packed.heads.shape[1] - CHECK_BYTES) * LANES * 4 // rows.rows.itemsize
    decoded = aligned_empty((_DECODED_AT_ONCE, width), rows.rows.dtype)
    finding = Directory.of(graph), graph.lookup.hashes[np.newaxis], graph.worker, missed
    halves = decoded.view(np.float32)
    wrong = _unpack(*finding, rows, step, packed, mirrors, thread, writes, decoded, halves)
    return wrong, mirrors


@inline
def _size(packed: Packed, row: int) -> int:
    is_in_full: int = packed.short_ids[np.uint64(row)] == SHARED
    return body_bytes(packed.heads, row) + _ID_BYTES * is_in_full


@kernel
def _pack(
    ids: Int64s,
    hashes: Int32s,
    rows: Versions,
    step: float,
    numbers: Int64s,
    are_whole: Bools,
    packed: Packed,
    scratch: Int32s,
) -> int:
    used, last = 0, len(numbers) - 1
    for i in range(len(numbers)):
        packed.short_ids[i] = hashes[np.uint64(numbers[i])]
    for i in range(len(numbers)):
        prefetch(rows.slots, numbers[np.uint64(min(i + 2 * _AHEAD, last))])
        ahead, number = numbers[np.uint64(min(i + _AHEAD, last))], numbers[np.uint64(i)]
        prefetch_row(rows.rows, ahead)
        for line in range(0, rows.rows.strides[0], CACHE_LINE_BYTES):
            prefetch_at(published_address(rows, ahead) + line)
        if packed.short_ids[np.uint64(i)] == SHARED:
            store_word(packed.bodies, used, ids[number])
            used += _ID_BYTES
        row, base = address_of(rows.rows, number), published_address(rows, number)
        base, head = base * (not are_whole[np.uint64(i)]), packed.heads[np.uint64(i)]
        used = encode(row, base, step, head, packed.bodies, used, scratch)
    return used


@inline
def _confirm_mirrors(directory: Directory, worker: int, packed: Packed, numbers: Int64s) -> None:
    """Turn the numbers of some vertices with these short ids into those of needed mirrors, or 0."""
    first = measured = at = 0
    for run in packed.runs:
        sender = run[_SENDER] if run[_SENDER] != worker else -1  # what is owned stays as it is
        for i in range(first, run[_END]):
            ahead = numbers[np.uint64(min(i + 2 * _AHEAD, len(numbers) - 1))]
            prefetch(directory.heads, ahead)
            prefetch(directory.vertices.masters, ahead)
            row, short_id = np.uint64(i), packed.short_ids[np.uint64(i)]
            if short_id != SHARED:
                numbers[row] = confirm(directory, sender, short_id, numbers[row])
                continue
            for earlier in range(measured, i):
                at += _size(packed, earlier)
            measured, full_id = i, load_word(packed.bodies, at)
            numbers[row] = search(directory, sender, short_id, full_id)
        first = run[_END]


@inline
def _unpack_rows(
    rows: Versions,
    step: float,
    packed: Packed,
    mirrors: Int64s,
    thread: int,
    writes: bool,
    decoded: Floats,
    halves: Float32s,
) -> int:
    """`halves` is a view of `decoded`. In one long loop, the work on rows would not overlap."""
    used = wrong = 0
    for first in range(0, len(mirrors), len(decoded)):
        some = range(first, min(first + len(decoded), len(mirrors)))
        for i in some:
            ahead = mirrors[np.uint64(min(i + _AHEAD, len(mirrors) - 1))]
            prefetch_row(rows.rows, ahead)
            prefetch(rows.slots, ahead)
            base, head = address_of(rows.rows, mirrors[np.uint64(i)]), packed.heads[np.uint64(i)]
            used += _ID_BYTES * (packed.short_ids[np.uint64(i)] == SHARED)
            used = decode(base, step, head, packed.bodies, used, halves, i - first)
        for i in some:
            mirror, row = mirrors[np.uint64(i)], i - first
            passes = passes_check(address_of(decoded, row), packed.heads[np.uint64(i)])
            if mirror and passes and writes:
                slot = rows.slots[np.uint64(mirror)]
                write_row(rows, thread, mirror, decoded, row)
                mirrors[np.uint64(i)] = mirror * (rows.slots[np.uint64(mirror)] != slot)
            elif mirror:
                wrong += not passes or differs(rows, mirror, decoded, row)
    return wrong


@kernel
def _unpack(
    directory: Directory,
    known: Int32s,
    worker: int,
    missed: Int64s,
    rows: Versions,
    step: float,
    packed: Packed,
    mirrors: Int64s,
    thread: int,
    writes: bool,
    decoded: Floats,
    halves: Float32s,
) -> int:
    """The narrowest rows get a copy of the code with no loop over columns. It is a third faster."""
    follow_hashes(directory.table, known, packed.short_ids, mirrors, missed)
    _confirm_mirrors(directory, worker, packed, mirrors)
    is_narrow = rows.rows.shape[1] == LANES and rows.undo.shape[1] == LANES
    is_narrow = is_narrow and decoded.shape[1] == LANES and halves.shape[1] == LANES
    if is_narrow and packed.heads.shape[1] == CHECK_BYTES + 1 and writes and step:
        return _unpack_rows(rows, step, packed, mirrors, thread, True, decoded, halves)
    return _unpack_rows(rows, step, packed, mirrors, thread, writes, decoded, halves)


@brief_kernel
def _adds_up(packed: Packed) -> bool:
    size = end = 0
    for run in packed.runs:
        if run[_END] < end:
            return False
        end = run[_END]
    for row in range(len(packed.heads)):
        size += _size(packed, row)
    return size + _SLACK == len(packed.bodies)


@brief_kernel
def _measure(packed: Packed, by_group: bool, starts: Int64s) -> tuple[int, int]:
    """Set where each row's body starts. Returns the rows, and the bodies' bytes, of all chunks."""
    copies = total = starts[0] = 0
    for i in range(len(packed.short_ids)):
        size, times = _size(packed, i), 0
        for group in range(len(packed.audiences)):
            bits = packed.audiences[group, i]
            members = bits_in(bits) + bits_in(bits >> 8) + bits_in(bits >> 16)
            times += bits != 0 if by_group else members + bits_in(bits >> 24)
        starts[i + 1], copies, total = starts[i] + size, copies + times, total + times * size
    return copies, total


@inline
def _pick(runs: Int32s, audiences: Int32s, wanted: int, picked: Int64s, header: Int32s) -> int:
    """List the rows that are wanted, and write their runs. Returns how many the rows are."""
    count = first = 0
    header[0], header[1] = len(runs), 0
    for run in range(len(runs)):
        for i in range(first, runs[run, _END]):
            picked[np.uint64(count)] = i
            count += audiences[np.uint64(i)] & wanted != 0
        first = runs[run, _END]
        header[2 + 2 * run + _SENDER], header[2 + 2 * run + _END] = runs[run, _SENDER], count
    return count


@kernel
def _deal(
    packed: Packed,
    by_group: bool,
    starts: Int64s,
    picked: Int64s,
    words: Int32s,
    data: Bytes,
    bounds: Int64s,
) -> None:
    """`words` and `data` are views of one space. Sets each destination's bounds there, in bytes."""
    cells, at = packed.heads.shape[1], 0
    for destination in range(len(bounds)):
        audiences = packed.audiences[destination if by_group else 0]
        wanted = -1 if by_group else 1 << destination
        count = _pick(packed.runs, audiences, wanted, picked, words[at // 4 :])
        bounds[destination, 0] = bounds[destination, 1] = at
        if count == 0:
            continue
        first_id = at // 4 + 2 + packed.runs.size
        heads_at = 4 * (first_id + count + count * by_group)
        for cell in range(cells):
            for place in range(count):
                i = np.uint64(picked[np.uint64(place)])
                data[np.uint64(heads_at + place * cells + cell)] = packed.heads[i, np.uint64(cell)]
        used = heads_at + count * cells
        for place in range(count):
            i = picked[np.uint64(place)]
            words[np.uint64(first_id + place)] = packed.short_ids[np.uint64(i)]
            if by_group:
                words[np.uint64(first_id + count + place)] = audiences[np.uint64(i)]
            first, size = starts[np.uint64(i)], starts[np.uint64(i + 1)] - starts[np.uint64(i)]
            copy_line(data, used, packed.bodies, first)
            if size > CACHE_LINE_BYTES:
                for line in range(CACHE_LINE_BYTES, size, CACHE_LINE_BYTES):
                    copy_line(data, used + line, packed.bodies, first + line)
            used += size
        data[used : used + _SLACK] = 0
        bounds[destination, 1] = used + _SLACK
        at = (bounds[destination, 1] + 7) // 8 * 8
