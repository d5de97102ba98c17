"""One row for each vertex, shared by all threads, with an undo log of the published values.

The first change to a row in a window copies its old value to the undo log. That one copy serves
three purposes: it lists the rows that changed, it is what a delta retracts, and it is what a read
sees until the window is published. So memory grows with what changes, not with what is held.

Reads take no lock against writers. A writer fills the row's slot in the log, points to it, and only
then overwrites the row. A reader finds `published_address`, reads the row, and finds the address
again. If it has moved, the row may have been torn, but the copy in the log will not change.

Two threads never write the same row at once.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.graph.columns import give_back, room_for
from graphtide.kernels.atomics import fence, fetch_add
from graphtide.kernels.compiling import brief_kernel, inline, kernel
from graphtide.kernels.lanes import (
    LANES,
    address_of,
    any_lane,
    bits_of,
    copy_row,
    finish_streaming,
    load,
    number_at,
    prefetch,
    prefetch_row,
    put_at,
    stack_space,
    stream_at,
)
from graphtide.kernels.queues import Queues, receive, scatter
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Bools, Floats, Int32s, Int64s

_AHEAD = 24
_CACHED_UNDO_BYTES = 8 << 20  # a longer log goes straight to memory, if rows are wide
SLOTS_AT_ONCE = 64  # that a thread takes, so that threads seldom meet at the counter
_ROWS_AT_ONCE = 1 << 14
_WRITES_FOR_THREADS = 1 << 11
_FORGOTTEN_AT_ONCE = 1 << 12
KEPT_UNDO_BYTES = 32 << 20  # for each core. Beyond this, the memory of a large window is given back


class Versions(NamedTuple):
    """The rows as kernels see them."""

    rows: Floats  # [vertices, width]
    undo: Floats  # [slots, width]
    slots: Int32s  # [vertices]: one more than the slot of the published row, or 0 if unchanged
    changed: Int64s  # [slots]: the vertex, or 0 for a slot that is not used yet
    cursors: Int64s  # [1 + threads, a cache line]: the slots given out, then each thread's next
    is_published: bool  # until then there is nothing to undo


@inline
def has_undo(versions: Versions) -> bool:
    """False only if no row has changed since the last publication."""
    return versions.cursors[0, 0] != 0  # type: ignore[no-any-return]


@inline
def published_address(versions: Versions, vertex: int) -> int:
    """Where the vertex's row is as it was last published."""
    return address_in(versions, vertex, versions.slots[np.uint64(vertex)])


@inline
def address_in(versions: Versions, vertex: int, slot: int) -> int:
    """The same, given what `slots` has for the vertex."""
    return address_of(versions.undo, slot - 1) if slot else address_of(versions.rows, vertex)


@inline
def take_slot(versions: Versions, thread: int) -> int:
    """An unused slot of the undo log."""
    slot: int = versions.cursors[1 + thread, 0]
    if slot % SLOTS_AT_ONCE == 0:
        # There is room for every row. Only a peer that sent rows twice could reach the limit.
        last = (len(versions.changed) // SLOTS_AT_ONCE - 1) * SLOTS_AT_ONCE
        slot = min(fetch_add(versions.cursors, 0, SLOTS_AT_ONCE), last)
    versions.cursors[1 + thread, 0] = slot + 1
    return slot


@inline
def differs(versions: Versions, vertex: int, source: Floats, row: int) -> bool:
    """Whether the vertex's row has other bits than `source[row]`."""
    for column in range(0, source.shape[1], LANES):
        new, old = load(source, row, column), load(versions.rows, vertex, column)
        if any_lane(bits_of(new) != bits_of(old)):
            return True
    return False


@inline
def write_row(versions: Versions, thread: int, vertex: int, source: Floats, row: int) -> None:
    """Set the vertex's row to `source[row]`. Writing the value that it has changes nothing."""
    if not differs(versions, vertex, source, row):
        return
    if versions.is_published and versions.slots[vertex] == 0:
        slot = take_slot(versions, thread)
        copy_row(versions.rows, vertex, versions.undo, slot)
        versions.changed[slot] = vertex
        fence()
        versions.slots[vertex] = slot + 1
        fence()
    copy_row(source, row, versions.rows, vertex)


@inline
def write_wide_rows(versions: Versions, thread: int, vertices: Int64s, source: Floats) -> None:
    """`write_row` for up to `STACK_NUMBERS` distinct vertices, from the first of the rows.

    All old rows are logged first, so that one wait does for those that are streamed.
    """
    slots, size = stack_space(), source.strides[0]
    for i, vertex in enumerate(vertices):
        slot = 0 if differs(versions, vertex, source, i) else -1
        if slot == 0 and versions.is_published and versions.slots[vertex] == 0:
            slot = take_slot(versions, thread) + 1
            versions.changed[slot - 1], old = vertex, address_of(versions.undo, slot - 1)
            if slot * size < _CACHED_UNDO_BYTES:
                copy_row(versions.rows, vertex, versions.undo, slot - 1)
            else:
                for column in range(0, source.shape[1], LANES):
                    stream_at(old, column, load(versions.rows, vertex, column))
        put_at(slots, i, slot)
    finish_streaming()
    fence()
    for i, vertex in enumerate(vertices):
        slot = number_at(slots, i, np.int64(0))
        if slot > 0:
            versions.slots[vertex] = slot
            fence()
        if slot >= 0:
            copy_row(source, i, versions.rows, vertex)


class VertexRows:
    """Rows by vertex number, which start as a blank. That of number 0 stays so.

    `blanks` is one row, or one for each type of vertex. A row has the first until it is `reset`.
    """

    def __init__(self, blanks: Floats, pool: Pool) -> None:
        self._blanks, self._pool, self._length = np.atleast_2d(blanks), pool, 0
        blank: Floats = self._blanks[0]
        self._blank = blank
        none, cursors = np.zeros((0, len(blank)), blank.dtype), np.zeros((1 + pool.cores, 8), int)
        slots, changed = np.zeros(0, np.int32), np.zeros(0, np.int64)
        self.versions = Versions(none, none, slots, changed, cursors, False)
        self._capacity = self._most_logged = self._claimed = 0
        self._to_settle, self._published = changed, none

    @property
    def array(self) -> Floats:
        """The rows as the dataflow has them now."""
        return self.versions.rows[: self._length]

    @property
    def changed(self) -> Int64s:
        """The vertices whose rows have changed since `publish`, in no order, and some zeros."""
        return self.versions.changed[: self.versions.cursors[0, 0]]

    @property
    def claimed_bytes(self) -> int:
        resident = min(self._claimed, self._most_logged)  # less once the arrays have moved
        return resident * (self._blank.nbytes + self.versions.changed.itemsize)

    def undo_bytes(self, changing: int) -> int:
        """The new memory that the undo log takes if so many rows change. Any thread may ask."""
        logged = max(self._most_logged, len(self.changed))
        new_slots = max(0, min(changing, self._length) - logged)
        return new_slots * (self._blank.nbytes + self.versions.changed.itemsize)

    def have_changed(self, vertices: Int64s) -> Bools:
        """Which of these are in `changed`."""
        return self.versions.slots.take(vertices).astype(np.bool_)

    def changed_among(self, vertices: Int64s) -> Int64s:
        """Those of these that are in `changed`. It keeps the GIL, so they should be few."""
        found = np.empty_like(vertices)
        return found[: _select_changed(self.versions.slots, vertices, found)]

    def extend_to(self, length: int) -> None:
        """Make `array` at least this long. No thread may be writing.

        Even zeros are written. Otherwise they would take their memory later, a huge page for a row.
        """
        if length + SLOTS_AT_ONCE * (self._pool.cores + 1) > self._capacity:
            self._move(length + SLOTS_AT_ONCE * (self._pool.cores + 1))
        new, self._length = self.versions.rows[self._length : length], max(length, self._length)
        if len(new):
            self._pool.map(len(new), _ROWS_AT_ONCE, lambda some: np.copyto(new[some], self._blank))

    def claim_memory(self, share: float) -> None:
        """Touch and keep the undo log of so many rows, so that windows wait for no fresh page."""
        undo = self.versions.undo[len(self.changed) : int(self._length * share)]
        self._pool.map(len(undo), _ROWS_AT_ONCE, lambda some: undo[some].fill(0))
        slots = self.versions.slots  # the first window writes to every page of it
        self._pool.map(self._length, 64 * _ROWS_AT_ONCE, lambda at: np.add(slots[at], 0, slots[at]))
        self.versions.changed[: len(undo)] |= 0
        self._claimed, self._most_logged = len(undo), max(self._most_logged, len(undo))

    def write(self, vertices: Int64s, rows: Floats) -> None:
        """Set these rows, on all threads. Where a vertex repeats, its last row stays."""
        queues = scatter(self._pool, vertices, _WRITES_FOR_THREADS)
        self._pool.share(queues.owners, 1, _write, self.versions, vertices, rows, queues)

    def reset(self, vertices: Int64s, types: Int64s | None = None) -> None:
        """Make blank the rows of numbers that nobody can reach now: as type 0, or as these."""
        types = np.zeros_like(vertices) if types is None else types % len(self._blanks)

        def fill(some: slice) -> None:
            self.array[vertices[some]] = self._blanks[types[some]]

        self._pool.map(len(vertices), _ROWS_AT_ONCE, fill)
        if self._published is not self.versions.rows:  # readers still have the rows from before
            seen = vertices < len(self._published)
            self._published[vertices[seen]] = self._blanks[types[seen]]

    def publish(self) -> Versions:
        """Publish the current rows. No read may be running. `settle` must follow."""
        self._to_settle, self._published = self.changed, self.versions.rows
        self._most_logged = max(self._most_logged, len(self.changed))
        self.versions.cursors[:] = 0
        self.versions = self.versions._replace(is_published=True)
        return self.versions

    def settle(self) -> None:
        """Empty the undo log. Reads may run, since they look at it only while `has_undo`."""
        changed = self._to_settle
        self._pool.share(len(changed), _FORGOTTEN_AT_ONCE, _forget, changed, self.versions.slots)
        for_cores = KEPT_UNDO_BYTES * self._pool.cores // self._blank.nbytes
        kept = max(len(changed), for_cores, self._claimed)
        if self._most_logged > kept + kept // 2:
            for log in (self.versions.undo, self.versions.changed):
                give_back(log[kept : self._most_logged])
            self._most_logged = kept

    def withdraw(self) -> None:
        """Forget the old values, and keep none until the next `publish`."""
        self.versions = self.publish()._replace(is_published=False)
        self.settle()

    def _move(self, capacity: int) -> None:
        """All arrays move together, so a reader that holds the old ones has a whole frozen copy."""
        old, logged = self.versions, len(self.changed)

        def moved(array: NDArray[Any], used: int) -> NDArray[Any]:
            new = room_for(capacity, array)
            new[:used] = array[:used]
            return new

        rows, slots = moved(old.rows, self._length), moved(old.slots, self._length)
        undo, changed = moved(old.undo, logged), moved(old.changed, logged)
        self._capacity, self._most_logged = min(map(len, (rows, undo, slots, changed))), logged
        self.versions = Versions(rows, undo, slots, changed, old.cursors.copy(), old.is_published)


@kernel
def _write(work: Work, versions: Versions, vertices: Int64s, rows: Floats, queues: Queues) -> None:
    for owners in claims(work):
        run = 0
        while run < len(queues.starts):
            own, run = receive(queues, work.thread, owners.start, run)
            for i in range(len(own)):
                ahead = vertices[own[min(i + _AHEAD, len(own) - 1)]]
                prefetch_row(versions.rows, ahead)
                prefetch(versions.slots, ahead)
                write_row(versions, work.thread, vertices[own[i]], rows, own[i])


@brief_kernel
def _select_changed(slots: Int32s, vertices: Int64s, found: Int64s) -> int:
    count = 0
    for vertex in vertices:
        found[count] = vertex
        count += slots[vertex] != 0
    return count


@kernel
def _forget(work: Work, changed: Int64s, slots: Int32s) -> None:
    for some in claims(work):
        for i in some:
            prefetch(slots, changed[min(i + 2 * _AHEAD, some.stop - 1)])
            slots[changed[i]], changed[i] = 0, 0
