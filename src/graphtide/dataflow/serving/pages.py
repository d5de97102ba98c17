"""A worker's part in the feed of changed embeddings: the pages of `graphtide.protocol.pages`.

A sweep goes through the vertices by their numbers, while windows go on. A vertex keeps its number
for as long as it is live. So one that a whole sweep has not met was not live at some position of
that sweep, and nothing needs to be remembered of removals.

The list of named vertices only makes them come sooner. It is kept while somebody listens, and drops
what is old or does not fit.
"""

import secrets
from collections import deque

import numpy as np

from graphtide.dataflow.serving.dump import CELLS_FOR_AN_OUTPUT
from graphtide.dataflow.serving.reader import Reader
from graphtide.dataflow.serving.view import View
from graphtide.graph.columns import distinct
from graphtide.graph.partition import Partition
from graphtide.graph.records import VERTEX
from graphtide.graph.views import HUB, OWNED
from graphtide.kernels.lanes import padded
from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.pages import FeedPage, PageCursor, PageRequest, SweepStart
from graphtide.protocol.schema import TYPE_SHIFT
from graphtide.protocol.text_ids import (
    MOST_WORDS,
    NO_WORDS,
    NamedIds,
    from_rows,
    joined_rows,
    keys_in,
    to_rows,
)

MOST_NAMED_BYTES = 32 << 20

_BYTES_FOR_AN_ARRAY = 128
_NAMED_SHARE = 7 / 8  # of a page, at most, so that the sweep always gets on
_NAMED_FOR_A_ROW = 2  # that are looked at, since many are repeats or of other types
_SHORTENING = 0.95
_NUMBERS_AT_ONCE, _NUMBERS_IN_A_PAGE = 1 << 15, 1 << 20


class _NamedList:
    """Ids as `to_rows` makes them, since a removed vertex's text may be gone when it is read."""

    def __init__(self) -> None:
        self.start = self.end = self._size_bytes = self._aged = 0
        self._parts: deque[Int64s] = deque()

    def append(self, rows: Int64s) -> None:
        self._parts.append(rows)
        self.end += len(rows)
        self._size_bytes += rows.nbytes + _BYTES_FOR_AN_ARRAY
        while self._size_bytes > MOST_NAMED_BYTES:
            self._drop_oldest()

    def age(self) -> None:
        while self.start < self._aged:
            self._drop_oldest()
        self._aged = self.end

    def read(self, first: int, most: int) -> Int64s:
        found, stop = [], self.end
        for part in reversed(self._parts):
            if stop <= first:
                break
            if (start := stop - len(part)) < first + most:
                found.append(part[max(0, first - start) : first + most - start])
            stop = start
        return joined_rows(found[::-1]) if found else NO_WORDS

    def _drop_oldest(self) -> None:
        rows = self._parts.popleft()
        self.start += len(rows)
        self._size_bytes -= rows.nbytes + _BYTES_FOR_AN_ARRAY


class Pager:
    """Belongs to the dataflow's thread. No other uses `reader`."""

    def __init__(self, graph: Partition, reader: Reader) -> None:
        self.is_listened_to = False  # any thread may set it
        self._graph, self._reader = graph, reader
        self._incarnation, self._edition = 1 + secrets.randbits(62), 1
        self._named = _NamedList()

    def note_change(self) -> None:
        """An embedding may have changed, or a vertex have come or gone."""
        self._edition += 1

    def note_records(self, records: Int64s) -> None:
        """Once they have been applied, and before any number is released."""
        self.note_change()
        if self.is_listened_to:
            self._note_named(records[-MOST_NAMED_BYTES // 2 // self._id_bytes :, VERTEX].copy())

    def note_peers(self, have_sent_rows: bool) -> None:
        """After a window among peers, to whom the records of split vertices' edges go."""
        split = self._graph.split_owned
        if have_sent_rows or len(split):
            self.note_change()
        if self.is_listened_to and len(split):
            self._note_named(self._graph.ids.take(split))

    def age(self) -> None:
        """Forget the vertices that were named before the last call."""
        self._named.age()

    def has_named_after(self, cursor: PageCursor) -> bool:
        """Whether the page that gave this cursor left some named vertices for the next."""
        return cursor.named < self._named.end

    def page(
        self, request: PageRequest, position: int, view: View, most_cells: int
    ) -> tuple[FeedPage, int]:
        """From the view at that position, which is the graph's. Also returns the cells it cost."""
        graph, cursor, width = self._graph, request.cursor, self._reader.width
        if cursor.incarnation != self._incarnation:
            cursor = PageCursor(self._incarnation)
        most = max(2, request.most_bytes // (4 * width + self._id_bytes))
        shares = (max(1, int(_NAMED_SHARE * each)) for each in (most, most_cells))
        numbers, gone, named = self._next_named(cursor.named, request.vertex_type, *shares)
        cursor, now = cursor._replace(named=named), (position, self._edition, request.asked_s)
        if cursor.number or cursor.finished.edition != self._edition:
            left = max(1, most - len(numbers) - len(gone)), most_cells - self._cells(numbers).sum()
            swept, number = self._next_swept(cursor.number, request.vertex_type, *left)
            running = cursor.running if cursor.number else SweepStart(*now)
            finished = cursor.finished if number else running
            cursor = cursor._replace(number=number, running=running, finished=finished)
            numbers = distinct(np.append(numbers, swept)) if len(numbers) else swept
        ids, rows = graph.ids.take(numbers), np.empty((len(numbers), padded(width)), np.float32)
        self._reader.read_from(view._replace(cached=view.cached.unnoticed()), ids, rows)
        through = SweepStart(*now) if cursor.finished.edition == self._edition else cursor.finished
        has_more = bool(cursor.number) or self.has_named_after(cursor)
        about = cursor, position, through.position, through.asked_s, has_more
        page = FeedPage(*about, self._names(ids), rows[:, :width], from_rows(gone, graph.schema))
        return page, int(self._cells(numbers).sum())

    @property
    def _id_bytes(self) -> int:
        return 8 + 8 * MOST_WORDS * bool(self._graph.schema.text_types)

    def _names(self, ids: Int64s) -> NamedIds:
        return self._graph.names.named(ids) if self._graph.schema.text_types else NamedIds(ids)

    def _note_named(self, ids: Int64s) -> None:
        if self._graph.schema.text_types:
            ids = ids.compress(self._graph.numbers_of(ids))
        self._named.append(to_rows(self._names(ids), self._graph.schema))

    def _next_named(
        self, first: int, vertex_type: int, most: int, most_cells: int
    ) -> tuple[Int64s, Int64s, int]:
        """The numbers of live ones, the rows of the others' ids, and where to go on."""
        graph, first = self._graph, max(first, self._named.start)
        rows = self._named.read(first, _NAMED_FOR_A_ROW * most)
        is_wanted = self._are_of(keys_in(rows), vertex_type)
        if graph.workers > 1:
            is_wanted &= graph.partitioner.owners(rows, graph.workers) == graph.worker
        places = np.flatnonzero(is_wanted)
        ids = rows[places]
        if ids.ndim > 1:
            ids = graph.names.find(from_rows(ids, graph.schema), graph.pool)
        numbers, stop = graph.numbers_of(ids), len(rows)
        while True:  # on ever fewer, until they fit
            found = distinct(numbers)
            live = found.compress(is_live := graph.are_live(found))
            are_gone = np.isin(numbers, found.compress(~is_live))
            fill = max((len(live) + are_gone.sum()) / most, self._cells(live).sum() / most_cells)
            if fill <= 1 or len(numbers) == 1:
                return live, rows[places.compress(are_gone)], first + stop
            kept = max(1, int(_SHORTENING * len(numbers) / fill))
            stop, places, numbers = int(places[kept]), places[:kept], numbers[:kept]

    def _next_swept(
        self, first: int, vertex_type: int, most: int, most_cells: int
    ) -> tuple[Int64s, int]:
        """The numbers of live ones, and where to go on, or 0 at the end."""
        graph, found, stop = self._graph, [NO_WORDS], first
        last = min(len(graph.ids), first + _NUMBERS_IN_A_PAGE)
        while stop < last and sum(map(len, found)) < most:
            start, stop = stop, min(stop + _NUMBERS_AT_ONCE, last)
            is_wanted = self._are_of(graph.ids[start:stop], vertex_type)
            owned = start + np.flatnonzero(is_wanted & (graph.flags[start:stop] & OWNED != 0))
            found.append(owned.compress(graph.are_live(owned)))
        numbers = np.concatenate(found)
        count = self._count_affordable(numbers, most, most_cells)
        stop = int(numbers[count]) if count < len(numbers) else stop
        return numbers[:count], stop if stop < len(graph.ids) else 0

    def _are_of(self, ids: Int64s, vertex_type: int) -> Bools:
        if self._graph.schema.is_typed:
            return np.equal(ids >> TYPE_SHIFT, vertex_type)  # type: ignore[no-any-return]
        return np.ones(len(ids), np.bool_)

    def _count_affordable(self, numbers: Int64s, most: int, most_cells: int) -> int:
        return max(1, int(self._cells(numbers[:most]).cumsum().searchsorted(most_cells, "right")))

    def _cells(self, numbers: Int64s) -> Int64s:
        is_folded = self._graph.flags.take(numbers) & HUB == 0
        cells: Int64s = CELLS_FOR_AN_OUTPUT + self._graph.lengths(numbers) * is_folded
        return cells
