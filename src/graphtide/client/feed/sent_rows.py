"""What a consumer of the feed has been sent, and so which parts of each page are news to it.

This is all of a feed's state: for each live vertex its last row, and the position at which it was
last looked at. A whole sweep meets every vertex that stays live. So one that has not been looked at
since such a sweep began has been removed.
"""

import time
from collections.abc import Callable, Generator, Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.client.feed.slots import IntegerSlots, TextSlots
from graphtide.protocol.arrays import Bools, Float32s, Int64s
from graphtide.protocol.pages import NEVER, FeedPage
from graphtide.protocol.partition import UNKEYED, Partitioner
from graphtide.protocol.schema import MAX_TYPED_ID, Schema
from graphtide.protocol.text_ids import NamedIds, own_ids

HEARTBEAT_S = 0.5

_FREE = np.iinfo(np.int64).max  # in place of when a slot's vertex was looked at
_BYTES_AT_ONCE = 1 << 18  # so that the comparison's passes stay in the cache
_DOUBT = 1e-3  # far more than float32 loses in a sum of squares
_LEAST_SQUARE, _MOST_SQUARE = 1e-30, 1e30


class FeedChange(NamedTuple):
    """What has changed since the last one. No id is in it twice, and it may have none at all.

    ids          int64 [n]; or objects, each a str, if the type's ids are text
    embeddings   float32 [n, width], each exact at its position
    positions    int64 [n], which never fall for any vertex
    model        the name of the model that computed them
    removed      ids that were sent before, and are no longer live
    through      a position at which, or later, that model has looked at every vertex; or -1
    age_s        how long ago that position was the newest, at most
    """

    ids: NDArray[Any]
    embeddings: Float32s
    positions: Int64s
    model: str
    removed: NDArray[Any]
    through: int
    age_s: float


class FeedQuery(NamedTuple):
    """A checked call of `changes`."""

    type: int
    moved_by: float
    held: NamedIds
    timeout_s: float


class FeedSource(NamedTuple):
    """Whose pages they are."""

    model: str
    tables: object  # another table gives other rows, even with the same model
    width: int  # of the type that is followed
    workers: int = 1
    partitioner: Partitioner = UNKEYED


Pages = tuple[FeedSource, dict[int, FeedPage]]  # by partition
Changing = Generator[FeedChange, None, None]


class SentRows:
    """For one thread at a time."""

    def __init__(self, query: FeedQuery, schema: Schema) -> None:
        self._moved_by, self._schema = query.moved_by, schema
        self._is_text = query.type in schema.text_types
        self._source = FeedSource("", None, 0)
        self._slots = TextSlots() if self._is_text else IntegerSlots()
        self._free: list[int] = []
        self._ids = np.zeros(0, object if self._is_text else np.int64)  # these four are by slot
        self._keys, self._looked_at = np.zeros(0, np.int64), np.zeros(0, np.int64)
        self._rows = np.zeros((0, 0), np.float32)  # NaN if none of this model has been sent
        self._through, self._through_s = NEVER, time.monotonic()
        self._pages: dict[int, FeedPage] = {}  # the furthest of each partition, without its rows
        self._swept_from = np.zeros(0, np.int64)  # by partition, when removals were last sought
        self._changed_s = 0.0
        self._add(np.array([*dict.fromkeys(self._own(query.held).tolist())], self._ids.dtype))

    @property
    def age_s(self) -> float:
        """That of `through`. Any thread may ask."""
        return time.monotonic() - self._through_s

    def take(self, source: FeedSource, pages: dict[int, FeedPage]) -> FeedChange | None:
        """Given the next page of some partitions. None if there is nothing to say yet."""
        if not (pages or self._source.model):
            return None
        if source != self._source:
            self._follow(source)
        if not pages:
            return self._heartbeat()
        through = self._through
        parts = [self._take_page(partition, page) for partition, page in pages.items()]
        ids, rows, positions, removed = map(_joined, zip(*parts, strict=True))
        removed = np.append(removed, self._advance())
        if len(ids) or len(removed) or through != self._through:
            return self._change(ids, rows, positions, removed)
        return self._heartbeat()

    def _heartbeat(self) -> FeedChange | None:
        if time.monotonic() < self._changed_s + HEARTBEAT_S:
            return None
        none = self._ids[:0].copy()
        return self._change(none, self._rows[:0].copy(), self._keys[:0].copy(), none)

    def _change(
        self, ids: NDArray[Any], rows: Float32s, positions: Int64s, removed: NDArray[Any]
    ) -> FeedChange:
        self._changed_s = time.monotonic()
        return FeedChange(
            ids, rows, positions, self._source.model, removed, self._through, self.age_s
        )

    def _follow(self, source: FeedSource) -> None:
        """After a resize or a rollout. Under a new model, no vertex has been looked at yet."""
        if source[:3] != self._source[:3]:
            self._rows = np.zeros((0, 0), np.float32)  # first, so that both are never held
            self._rows = np.full((len(self._ids), source.width), np.nan, np.float32)
            self._looked_at[self._looked_at != _FREE] = self._through = NEVER
            self._swept_from = self._swept_from[:0]
        self._source, self._pages = source, {}

    def _take_page(
        self, partition: int, page: FeedPage
    ) -> tuple[NDArray[Any], Float32s, Int64s, NDArray[Any]]:
        gone = self._slots.find(self._own(page.gone), self._ids)
        removed = self._remove(np.unique(gone.compress(gone >= 0), return_index=True)[0])
        slots = self._slots.find(ids := self._own(page.live), self._ids)
        new = np.flatnonzero(slots < 0)
        slots[new] = self._add(ids[new])
        self._keys[slots], self._looked_at[slots] = page.live.ids, page.position
        rows = page.embeddings[:, : self._source.width]
        moved = np.flatnonzero(self._have_moved(slots, rows))
        self._rows[slots.take(moved)] = rows = rows.take(moved, axis=0)
        if partition not in self._pages or page.through >= self._pages[partition].through:
            none = NamedIds(self._keys[:0].copy())
            self._pages[partition] = page._replace(live=none, gone=none, embeddings=rows[:0].copy())
        return ids.take(moved), rows, np.full(len(moved), page.position), removed

    def _advance(self) -> NDArray[Any]:
        """Move `through` on, once all partitions allow it. Returns the ids that this removes."""
        pages, source = self._pages, self._source
        through = min(page.through for page in pages.values())
        if len(pages) < source.workers or through < max(0, self._through):
            return self._ids[:0]
        has_risen, self._through = through > self._through, through
        self._through_s = max(self._through_s, min(page.through_s for page in pages.values()))
        swept_from = np.array([pages[each].cursor.finished.position for each in sorted(pages)])
        if not has_risen or np.array_equal(swept_from, self._swept_from):
            return self._ids[:0]
        self._swept_from = swept_from
        missed = np.flatnonzero(self._looked_at < swept_from.max())
        owners = source.partitioner.owners(self._keys.take(missed), source.workers)
        return self._remove(missed.compress(self._looked_at.take(missed) < swept_from.take(owners)))

    def _have_moved(self, slots: Int64s, rows: Float32s) -> Bools:
        step, found = 1 + _BYTES_AT_ONCE // (4 * rows.shape[1]), np.empty(len(slots), np.bool_)
        for first in range(0, len(slots), step):
            some = slice(first, first + step)
            found[some] = have_moved(self._rows.take(slots[some], 0), rows[some], self._moved_by)
        return found

    def _own(self, named: NamedIds) -> NDArray[Any]:
        if self._is_text:
            return own_ids(named, self._schema)
        return named.ids & MAX_TYPED_ID if self._schema.is_typed else named.ids

    def _add(self, ids: NDArray[Any]) -> Int64s:
        if (lacking := len(ids) - len(self._free)) > 0:
            self._grow(max(lacking, len(self._ids) // 8))
        kept = len(self._free) - len(ids)
        slots, self._free[kept:] = np.array(self._free[kept:][::-1], np.int64), []
        self._ids[slots], self._looked_at[slots], self._rows[slots] = ids, NEVER, np.nan
        self._slots.add(slots, self._ids)
        return slots

    def _grow(self, more: int) -> None:
        """In place, where the allocator can: a copy of the rows would double the memory."""
        old = len(self._ids)
        for column in (self._ids, self._keys, self._looked_at, self._rows):
            column.resize((old + more, *column.shape[1:]), refcheck=False)
        self._ids[old:], self._looked_at[old:] = -1, _FREE
        self._free[:0] = range(old + more - 1, old - 1, -1)

    def _remove(self, slots: Int64s) -> NDArray[Any]:
        ids = self._ids.take(slots)
        self._slots.remove(ids)
        self._free += slots.tolist()
        self._ids[slots], self._looked_at[slots] = -1, _FREE
        return ids


def changes_from(sent: SentRows, fetch: Callable[[], Pages]) -> Changing:
    """It ends with any exception, since an interrupted call may have lost a page."""
    while True:
        if change := sent.take(*fetch()):
            yield change


def have_moved(old: Float32s, new: Float32s, moved_by: float) -> Bools:
    """Which rows differ from the old ones by over `moved_by` times their length, or follow NaN."""
    if not moved_by:
        return (old != new).any(axis=1)  # type: ignore[no-any-return]
    with np.errstate(all="ignore"):
        distances, lengths = _squares(new - old), _squares(old)
        limits = np.float32(min(moved_by, _MOST_SQUARE)) ** 2 * lengths
        moved: Bools = ~(distances <= limits)
        is_sure = (np.minimum(limits, lengths) > _LEAST_SQUARE) & (limits < _MOST_SQUARE)
        is_sure &= np.abs(distances - limits) > _DOUBT * limits
        if len(unsure := np.flatnonzero(~(is_sure | np.isnan(lengths)))):
            exact = old[unsure].astype(np.float64)
            distances, lengths = _squares(new[unsure] - exact), _squares(exact)
            moved[unsure] = np.sqrt(distances) > moved_by * np.sqrt(lengths)
    return moved


def _squares(rows: NDArray[Any]) -> NDArray[Any]:
    return np.einsum("ij,ij->i", rows, rows)  # type: ignore[no-any-return]


def _joined(parts: Iterable[NDArray[Any]]) -> NDArray[Any]:
    first, *others = parts
    return np.concatenate([first, *others]) if others else first
