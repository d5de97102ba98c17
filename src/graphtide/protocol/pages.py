"""The wire format of the feed of changed embeddings, whose consumer asks for one *page* at a time.

A page has some of one partition's live vertices, all at one position. First come those that writes
have lately named, and then the next ones of a *sweep* through all. Each page has the cursor to ask
for the next one with. So that several can be on their way, a request may instead say that it
follows the last one. If the worker has forgotten that one's cursor, it puts the request off.
"""

import struct
from typing import NamedTuple

import numpy as np

from graphtide.protocol.arrays import Float32s
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.text_ids import NO_WORDS, NamedIds

DEFAULT_MOVED_BY = 0.01
MAX_PAGE_BYTES = 4 << 20
NEVER = -1  # in place of a position

_CURSOR = struct.Struct("<3q2qd2qd")
_REQUEST = struct.Struct("<qqddq?")
_PAGE = struct.Struct("<qqd?7x5q")


class SweepStart(NamedTuple):
    position: int = NEVER
    edition: int = 0  # of the worker's embeddings
    asked_s: float = 0.0  # by the consumer's clock


class PageCursor(NamedTuple):
    """Any worker but the one that gave it begins afresh."""

    incarnation: int = 0
    named: int = 0  # how far the consumer has come in the worker's list of named vertices
    number: int = 0  # of the vertex with which the sweep goes on; 0 between sweeps
    running: SweepStart = SweepStart()
    finished: SweepStart = SweepStart()

    def encode(self) -> bytes:
        return _CURSOR.pack(*self[:3], *self.running, *self.finished)

    @staticmethod
    def decode(body: bytes) -> "PageCursor":
        fields = _CURSOR.unpack_from(body)
        return PageCursor._make([*fields[:3], SweepStart(*fields[3:6]), SweepStart(*fields[6:])])


class PageRequest(NamedTuple):
    cursor: PageCursor
    vertex_type: int
    most_bytes: int  # with 0 it only has a worker note the named vertices, in case it is needed
    asked_s: float = 0.0  # by the consumer's clock
    through_age_s: float = 0.0  # for the metrics
    serial: int = 0  # one more than that of the consumer's last request
    follows: bool = False  # that one, and so has no cursor

    def encode(self) -> bytes:
        return self.cursor.encode() + _REQUEST.pack(*self[1:])

    @staticmethod
    def decode(body: bytes) -> "PageRequest":
        """Raises `InvalidInput`."""
        if len(body) != _CURSOR.size + _REQUEST.size:
            raise InvalidInput("a request for a page of the feed has the wrong length")
        request = PageRequest(PageCursor.decode(body), *_REQUEST.unpack_from(body, _CURSOR.size))
        if request.cursor.number < 0 or not 0 <= request.most_bytes <= MAX_PAGE_BYTES:
            raise InvalidInput("a request for a page of the feed is out of range")
        return request


class FeedPage(NamedTuple):
    """No live vertex is in it twice."""

    cursor: PageCursor
    position: int
    through: int  # since the last whole sweep began, nothing has changed up to here
    through_s: float  # when that position was the newest, or earlier, by the consumer's clock
    has_more: bool  # whether the next page is worth asking for at once
    live: NamedIds
    embeddings: Float32s  # of those, with the widest type's width
    gone: NamedIds = NamedIds(NO_WORDS)  # named by writes, and not live

    def since(self, start: int) -> "FeedPage":
        """With the positions counted from that one."""
        finished = self.cursor.finished
        swept_from, through = (max(NEVER, at - start) for at in (finished.position, self.through))
        cursor = self.cursor._replace(finished=finished._replace(position=swept_from))
        return self._replace(cursor=cursor, position=self.position - start, through=through)

    def encode(self) -> bytes:
        columns = *self.live, *self.gone
        header = _PAGE.pack(*self[1:5], *map(len, columns), self.embeddings.shape[1])
        arrays = (np.ascontiguousarray(each).data for each in (*columns, self.embeddings))
        return b"".join([self.cursor.encode(), header, *arrays])

    @staticmethod
    def decode(body: bytes) -> "FeedPage":
        position, through, through_s, has_more, *lengths, width = _PAGE.unpack_from(
            body, _CURSOR.size
        )
        numbers = np.frombuffer(body, np.int64, sum(lengths), start := _CURSOR.size + _PAGE.size)
        columns = np.split(numbers, np.cumsum(lengths[:-1]))
        rows = np.frombuffer(body, np.float32, offset=start + numbers.nbytes).reshape(-1, width)
        about = PageCursor.decode(body), position, through, through_s, has_more
        return FeedPage(*about, NamedIds(*columns[:2]), rows, NamedIds(*columns[2:]))
