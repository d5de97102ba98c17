"""Which vertex an id that is text stands for. `graphtide.protocol.text_ids` has keys and words.

A vertex's id in the engine is its key, unless another had that first. It is then *displaced*: it
gets a free id of the same type and length. So all else in the engine sees only distinct integers.

Which of two is displaced depends on when idle vertices were released, and so differs between
replicas. Therefore nothing that leaves a worker may depend on it. Whatever orders or compares ids
goes by `outranks` or by `NameTable.keys_of`.

A vertex's words never change while it has its number. Another thread may look names up while some
are added: it may miss those, which are not published either. It must not while any is released.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.graph.buckets import IdTable, look_up
from graphtide.graph.columns import Column, distinct, places_in
from graphtide.graph.index import Index
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.schema import MAX_TYPED_ID, TYPE_SHIFT, Schema
from graphtide.protocol.text_ids import (
    HASH_SHIFT,
    MAX_TEXT_BYTES,
    MOST_WORDS,
    NamedIds,
    from_rows,
    joined_rows,
    keys_with_types,
    places_of,
    starts_of,
    text_table,
    to_rows,
    word_counts,
)
from graphtide.protocol.updates import Batch, are_additions, ends_of, with_ends

NO_TEXT = -1  # in place of where an id's words start

_IDS_AT_ONCE = 256
_IDS_FOR_A_THREAD = 1 << 12
_NEW_AT_ONCE = 1 << 16
_HASH = MAX_TYPED_ID & ~MAX_TEXT_BYTES
_ID, _KEY, _PLACE = range(3)  # the columns of ties

AddVertices = Callable[[Int64s], Int64s]  # numbers ids that are new and distinct


def _as_items(rows: Int64s) -> NDArray[np.void]:
    """These compare as their bytes do."""
    return np.ascontiguousarray(rows).view(f"V{rows.shape[1] * rows.itemsize}")[:, 0]


class Collisions(NamedTuple):
    """All vertices that are displaced, and those that have their keys. Few graphs have any."""

    rows: Int64s  # as `to_rows` makes them, in the order of their bytes
    ids: Int64s  # of those
    ties: Int64s  # in the order of the ids: each, its key, and its place among the rows

    @staticmethod
    def of(rows: Int64s, ids: Int64s) -> "Collisions":
        order = np.argsort(_as_items(rows))
        ties = np.column_stack([ids[order], rows[order, 0], np.arange(len(ids))])
        return Collisions(rows[order], ids[order], ties[ties[:, _ID].argsort()])


NO_COLLISIONS = Collisions.of(np.zeros((0, 1), np.int64), np.zeros(0, np.int64))


class NameView(NamedTuple):
    """A `NameTable` as kernels see it. It has all names that there were when it was taken."""

    has_text: bool
    is_text: Bools  # by type
    table: IdTable
    starts: Int64s  # by number: where its words are, or 0
    words: Int64s
    collisions: Collisions


class NameTable:
    """The text of an index's ids. Each takes 8 bytes more, and is padded to a multiple of 8."""

    def __init__(self, schema: Schema, index: Index | None = None) -> None:
        self.schema, self.index = schema, Index() if index is None else index
        self.collisions = NO_COLLISIONS  # it is replaced, and never changed
        self._is_text = text_table(schema)
        self._starts, self._words = Column(np.int64), Column(np.int64)
        self._starts.extend_to(1)
        self._words.extend_to(MOST_WORDS)  # the zeros of a number that has no name
        self._free = defaultdict[int, _Stack](_Stack)  # by the words of a name

    @property
    def view(self) -> NameView:
        stored = self._starts.array, self._words.array, self.collisions
        return NameView(bool(self.schema.text_types), self._is_text, self.index.table, *stored)

    @property
    def size_bytes(self) -> int:
        """Of the text. Any thread may ask."""
        return self._words.array.nbytes

    def find(self, named: NamedIds, pool: Pool | None = None) -> Int64s:
        """The ids of these keys. An unknown one gets an id of its type that no vertex ever has.

        Without a pool, any thread may call it.
        """
        ids, counts = np.array(named.ids), word_counts(named.ids, self.schema)
        if len(named.words):
            starts = np.where(counts, starts_of(counts), NO_TEXT)
            words = np.require(named.words, None, ["C", "W", "A"])
            arguments = self.view, ids, starts, words, np.empty_like(ids)
            (pool or Pool()).share(len(ids), _IDS_FOR_A_THREAD, _resolve, *arguments)
        return ids

    def add(
        self,
        named: NamedIds,
        are_due: Bools | bool = True,
        add_vertices: AddVertices | None = None,
        pool: Pool | None = None,
    ) -> Int64s:
        """As `find`, after giving a vertex to each that is due one and has none."""
        ids, counts = self.find(named, pool), word_counts(named.ids, self.schema)
        unknown = np.flatnonzero(are_unknown(ids, counts))
        if not len(due := unknown.compress(np.broadcast_to(are_due, len(ids)).take(unknown))):
            return ids
        starts = starts_of(counts)

        def at(places: Int64s) -> NamedIds:
            words = named.words.take(places_of(starts.take(places), counts.take(places)))
            return NamedIds(named.ids.take(places), words)

        for some in np.split(due, range(_NEW_AT_ONCE, len(due), _NEW_AT_ONCE)):
            if some[0] != due[0]:
                some = some.compress(are_unknown(self.find(at(some), pool), counts.take(some)))
            if len(some):
                rows, new, _ = self._plan(to_rows(at(some), self.schema))
                self.collisions = self._collisions_with(rows, new)  # before any can be found
                numbers = (add_vertices or self.index.add)(new)
                self._write(numbers, new, from_rows(rows, self.schema).words)
        ids[unknown] = self.find(at(unknown), pool)
        return ids

    def resolved(
        self, batch: Batch, add_vertices: AddVertices | None = None, pool: Pool | None = None
    ) -> Batch:
        """With the engine's ids. Only an addition gives a vertex to a name."""
        if not len(batch.names):
            return batch
        ids = self.add(ends_of(batch), are_additions(batch.op).repeat(2), add_vertices, pool)
        return with_ends(batch, NamedIds(ids))

    def imagine(self, named: NamedIds) -> tuple[Int64s, Int64s]:
        """What `add` would return, and the ties then. Any thread may call it."""
        while True:
            before = after = self.collisions
            ids = self.find(named)
            if (is_unknown := are_unknown(ids, word_counts(named.ids, self.schema))).any():
                rows, new, places = self._plan(to_rows(named, self.schema)[is_unknown])
                ids[is_unknown], after = new[places], self._collisions_with(rows, new)
            if self.collisions is before:
                return ids, after.ties

    def named(self, ids: Int64s) -> NamedIds:
        """The keys and words of some of the engine's ids, which have numbers."""
        return NamedIds(self.keys_of(ids), self.words_of(self.index.find(ids), ids))

    def words_of(self, numbers: Int64s, ids: Int64s) -> Int64s:
        """Of the vertices that have these numbers and ids."""
        places = places_of(self._starts_of(numbers), word_counts(ids, self.schema))
        return self._words.array.take(places)

    def keys_of(self, ids: Int64s) -> Int64s:
        """These are the same on every replica. Any thread may ask."""
        if not len(ties := self.collisions.ties):
            return ids
        places, collide = places_in(ties[:, _ID], ids)
        return np.where(collide, ties[:, _KEY].take(places, mode="clip"), ids)

    def are_intact(self, named: NamedIds) -> bool:
        """Whether these ids, as `words_of` gave their words, have the keys that they should."""
        return np.array_equal(keys_with_types(named, self.schema), self.keys_of(named.ids))

    def restore(self, named: NamedIds) -> None:
        """Give their words to distinct ids that have numbers, and no words yet."""
        self._write(self.index.find(named.ids), *named)
        keys = keys_with_types(named, self.schema)
        if (keys != named.ids).any() or len(self.collisions.ids):
            rows = to_rows(named._replace(ids=keys), self.schema).reshape(len(keys), -1)
            self.collisions = self._collisions_with(rows, named.ids)

    def all_named(self) -> Iterator[NamedIds]:
        """The engine's ids and their words, some at a time."""
        for first in range(0, len(self.index.ids), _NEW_AT_ONCE):
            numbers = first + np.flatnonzero(self.index.ids[first : first + _NEW_AT_ONCE] >= 0)
            yield NamedIds(ids := self.index.ids.take(numbers), self.words_of(numbers, ids))

    def are_complete(self) -> bool:
        """Whether every id that is text has its words."""
        if not self.schema.text_types:
            return True
        numbers = np.flatnonzero(self.index.ids >= 0)
        numbers = numbers.compress(self._is_text.take(self.index.ids.take(numbers) >> TYPE_SHIFT))
        return bool(self._starts_of(numbers).all())

    def release(self, numbers: Int64s) -> None:
        """Before the index does. Their text is overwritten."""
        ids = self.index.ids.take(numbers)
        counts = word_counts(ids, self.schema)
        starts = self._starts.array.take(numbers := numbers.compress(counts))
        counts = counts.compress(counts)
        self._starts.array[numbers] = self._words.array[places_of(starts, counts)] = 0
        for count in distinct(counts).tolist():
            self._free[count].push(starts.compress(counts == count))
        rows, own, _ = self.collisions
        if len(own) and (gone := np.isin(own, ids)).any():
            stay = ~gone & np.isin(rows[:, 0], rows[~gone & (own != rows[:, 0]), 0])
            self.collisions = Collisions.of(rows[stay], own[stay])

    def _plan(self, unknown: Int64s) -> tuple[Int64s, Int64s, Int64s]:
        """The distinct rows, an id for each that no vertex has, and each row's place among them."""
        _, firsts, places = np.unique(_as_items(unknown), return_index=True, return_inverse=True)
        rows, step = unknown[firsts], 1
        ids = rows[:, 0].copy()
        while True:
            is_taken = np.ones(len(ids), np.bool_)
            is_taken[np.unique(ids, return_index=True)[1]] = False
            is_taken |= places_in(self.collisions.ties[:, _ID], ids)[1]
            if not len(taken := np.flatnonzero(is_taken | (self.index.find(ids) != 0))):
                return rows, ids, places
            moved = ids[taken] + (step + np.arange(len(taken)) << HASH_SHIFT)
            ids[taken], step = ids[taken] & ~_HASH | moved & _HASH, (3 * step + 1) % (1 << 40)

    def _collisions_with(self, rows: Int64s, ids: Int64s) -> Collisions:
        """Once the graph has these too. It is the same object if none of them collides."""
        old, keys = self.collisions, rows[:, 0]
        shared = np.append(old.rows[:, 0], keys.compress(keys != ids))
        if not len(shared) or not (collides := np.isin(keys, shared)).any():
            return old
        rows, ids = joined_rows([old.rows, rows[collides]]), np.append(old.ids, ids[collides])
        holders = distinct(keys.compress(collides))
        are_named = self._starts_of(self.index.find(holders)) != 0
        holders = holders.compress(are_named & ~np.isin(holders, ids))
        of_holders = to_rows(self.named(holders), self.schema)
        return Collisions.of(joined_rows([rows, of_holders]), np.append(ids, holders))

    def _starts_of(self, numbers: Int64s) -> Int64s:
        starts = self._starts.array
        return starts.take(numbers * (numbers < len(starts)))

    def _write(self, numbers: Int64s, ids: Int64s, words: Int64s) -> None:
        counts, starts = word_counts(ids, self.schema), np.zeros_like(ids)
        for count in distinct(counts.compress(counts)).tolist():
            places = np.flatnonzero(counts == count)
            reused, end = self._free[count].pop(len(places)), len(self._words.array)
            starts[places] = np.append(reused, end + count * np.arange(len(places) - len(reused)))
            self._words.extend_to(end + count * (len(places) - len(reused)))
        self._words.array[places_of(starts, counts)] = words
        self._starts.extend_to(len(self.index.ids))
        self._starts.array[numbers] = starts


class _Stack:
    """Of the places for names of one size that are free."""

    def __init__(self) -> None:
        self._items, self._count = Column(np.int64), 0

    def push(self, items: Int64s) -> None:
        first, self._count = self._count, self._count + len(items)
        self._items.extend_to(self._count)
        self._items.array[first : self._count] = items

    def pop(self, most: int) -> Int64s:
        stop, self._count = self._count, max(0, self._count - most)
        return self._items.array[self._count : stop]


def are_unknown(ids: Int64s, counts: Int64s) -> Bools:
    """Of what `find` gave for keys with so many words."""
    found: Bools = (counts != 0) & (ids & MAX_TEXT_BYTES == 0)
    return found


@kernel
def _rank(ties: Int64s, vertex_id: int) -> tuple[int, int]:
    low, high = 0, len(ties)
    while low < high:
        middle = low + high >> 1
        if ties[middle, _ID] == vertex_id:
            return ties[middle, _KEY], ties[middle, _PLACE]
        low, high = (middle + 1, high) if ties[middle, _ID] < vertex_id else (low, middle)
    return vertex_id, 0


@inline
def outranks(ties: Int64s, one: int, other: int) -> bool:
    """Whether the first of two of the engine's ids has the higher key, or else higher bytes."""
    if len(ties) == 0:
        return one > other
    return _rank(ties, one) > _rank(ties, other)


@kernel
def _among_collisions(collisions: Collisions, key: int, words: Int64s, start: int) -> int:
    """The id, or 0."""
    rows, count = collisions.rows, (key & MAX_TEXT_BYTES) + 7 >> 3
    low, high = 0, len(rows)
    while low < high:
        middle, column = low + high >> 1, 0
        own, sought = rows[middle, 0], key
        while own == sought and column < count:
            own, sought, column = rows[middle, column + 1], words[start + column], column + 1
        if own == sought:
            return collisions.ids[middle]  # type: ignore[no-any-return]
        while own & 0xFF == sought & 0xFF:
            own, sought = own >> 8, sought >> 8
        low, high = (middle + 1, high) if own & 0xFF < sought & 0xFF else (low, middle)
    return 0


@inline
def _has_words(names: NameView, own: int, words: Int64s, start: int, count: int) -> bool:
    if own == 0 or own + count > len(names.words):
        return False
    difference = 0
    for word in range(count):
        difference |= names.words[np.uint64(own + word)] ^ words[np.uint64(start + word)]
    return difference == 0


@kernel
def resolve(names: NameView, ids: Int64s, starts: Int64s, words: Int64s, space: Int64s) -> None:
    """Replace keys as `NameTable.find` does. `starts` say where each one's words are.

    Each fetch needs the one before, so each has a pass over some hundred ids.
    """
    for first in range(0, len(ids), _IDS_AT_ONCE):
        stop = min(first + _IDS_AT_ONCE, len(ids))
        look_up(names.table, ids[first:stop], space[first:stop])
        for i in range(first, stop):
            space[i] *= space[i] < len(names.starts)
            prefetch(names.starts, space[i])
        for i in range(first, stop):
            space[i] = names.starts[np.uint64(space[i])] if space[i] else 0
            prefetch(names.words, space[i])
            prefetch(names.words, space[i] + ((ids[i] & MAX_TEXT_BYTES) >> 3))
        for i in range(first, stop):
            key, start = ids[i], starts[i]
            if start == NO_TEXT or not names.is_text[key >> TYPE_SHIFT]:
                continue
            found = 0
            if len(names.collisions.ids):  # first, since a new holder's words may be half there
                found = _among_collisions(names.collisions, key, words, start)
            count = (key & MAX_TEXT_BYTES) + 7 >> 3
            if not (found or _has_words(names, space[i], words, start, count)):
                ids[i] = key & ~MAX_TYPED_ID
            elif found:
                ids[i] = found


@kernel
def _resolve(
    work: Work, names: NameView, ids: Int64s, starts: Int64s, words: Int64s, space: Int64s
) -> None:
    for some in claims(work):
        first, stop = some.start, some.stop
        resolve(names, ids[first:stop], starts[first:stop], words, space[first:stop])
