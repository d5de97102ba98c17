"""A scratch file, in which routed records wait until a capture comes to their partition.

Records are kept by bucket: a range of the scrambled ids, which is a partition.
A bucket's segments are in the order of their writing. The file has no name, so it is gone as
soon as its process is, however that ends.
"""

import bisect
import os
from collections.abc import Iterable, Iterator
from typing import IO, TypeVar

import numpy as np

from graphtide.dataflow.exchange.removals import take_removals
from graphtide.dataflow.exchange.routing import Routed, join_batches, merge, route
from graphtide.graph.records import PLAIN_COLUMNS, record_columns
from graphtide.graph.widths import Widths
from graphtide.protocol.arrays import Bytes, Int64s
from graphtide.protocol.batches import Batches
from graphtide.protocol.partition import Partitioner
from graphtide.protocol.updates import Batch

_JOINED_BYTES = 16 << 20  # routed at once, so that even 1,000 buckets get segments of some size
_WHOLE = range(1 << 62)

_Columns = TypeVar("_Columns", Batch, Routed)


class Spill:
    """One thread writes it, and then any may read."""

    def __init__(
        self, file: IO[bytes], buckets: int, widths: Widths, partitioner: Partitioner
    ) -> None:
        self._file = file
        self._widths = widths
        self._partitioner = partitioner
        self._segments: list[list[tuple[int, int]]] = [[] for _ in range(buckets)]  # offset, size
        self._ends = [0]  # the offsets that lie between two positions of the log

    def write(self, batches: Iterable[Batch]) -> None:
        """Route the batches of a graph that is being loaded, and keep the records."""
        for batch in joined(batches, 4 * self._widths.attributes):
            self._keep(batch, 0, 0)

    def write_from_log(self, runs: list[Batches]) -> None:
        """Likewise for batches with their positions, which `read_in_order` gives back.

        Removals of vertices are written once, as a segment that is in every bucket.
        """
        if batches := join_batches(runs, self._widths):
            whole = batches.updates
            positions = batches.positions.repeat(np.diff(batches.ends, prepend=0))
            removals, others, positions = take_removals(whole, positions, self._widths)
            removals = np.pad(removals, ((0, 0), (0, record_columns(self._widths) - PLAIN_COLUMNS)))
            self._append(Routed(removals, others.features[:0]), self._segments)
            at = batches.positions.searchsorted(positions)
            self._keep(others, positions, batches.clocks[at] if self._widths.has_times else 0)
            self._ends.append(self._file.tell())

    @property
    def log_bytes(self) -> int:
        """Where the last span ends."""
        return self._ends[-1]

    def span_from(self, start: int, bucket: int, size_bytes: int) -> range:
        """The next part of the file: whole batches, with about so much for the bucket."""
        for offset, size in self._segments[bucket]:
            if offset >= start and (size_bytes := size_bytes - size) < 0:
                return range(start, self._ends[bisect.bisect_right(self._ends, offset)])
        return range(start, self.log_bytes)

    def read(self, buckets: Iterable[int], span: range = _WHOLE) -> Iterator[Routed]:
        """The buckets' segments. Whoever hands one to a kernel must first see that it is sound."""
        for offset, size in (each for bucket in buckets for each in self._segments[bucket]):
            if offset not in span:
                continue
            content = np.empty(size, np.uint8)
            if os.preadv(self._file.fileno(), [content.data], offset) != size:
                raise OSError("the scratch file has been cut short")
            yield _views(content, self._widths)

    def read_in_order(self, bucket: int, after: int, span: range = _WHOLE) -> Routed:
        """All of a bucket's records beyond a position, in the order of the log."""
        nothing, segments = Routed.empty(self._widths), self.read([bucket], span)
        records, features = map(np.concatenate, zip(nothing, *segments, strict=True))
        return merge(records, features, after, self._widths)

    def _keep(self, batch: Batch, positions: Int64s | int, clocks: Int64s | int) -> None:
        by_bucket = route(
            batch, len(self._segments), positions, self._partitioner, self._widths, clocks=clocks
        )
        for segments, routed in zip(self._segments, by_bucket, strict=True):
            self._append(routed, [segments])
        self._file.flush()

    def _append(self, routed: Routed, buckets: list[list[tuple[int, int]]]) -> None:
        if len(routed.records):
            offset = self._file.tell()
            self._file.writelines(part.data for part in _pack(routed))
            for segments in buckets:
                segments.append((offset, self._file.tell() - offset))


def _pack(routed: Routed) -> list[Bytes]:
    """A segment's bytes, in parts: how many records there are, the records, and the features."""
    count = np.array([len(routed.records)], np.int64)
    return [part.reshape(-1).view(np.uint8) for part in (count, *routed)]


def _views(content: Bytes, widths: Widths) -> Routed:
    count = int.from_bytes(content[:8].data, "little")
    columns = record_columns(widths)
    records, features = content[8 : 8 + 8 * columns * count], content[8 + 8 * columns * count :]
    return Routed(
        records.view(np.int64).reshape(count, columns),
        features.view(np.float32).reshape(-1, widths.unit),
    )


def joined(parts: Iterable[_Columns], padding_bytes: int = 0) -> Iterator[_Columns]:
    """The same rows in fewer parts. With small ones, threads mostly wait for the interpreter.

    Each row counts as `padding_bytes` larger, if it is about to become so.
    """
    held: list[_Columns] = []
    size_bytes = 0
    for part in parts:
        held.append(part)
        size_bytes += sum(column.nbytes for column in part) + padding_bytes * len(part[0])
        if size_bytes >= _JOINED_BYTES:
            yield _join(held)
            held, size_bytes = [], 0
    if held:
        yield _join(held)


def _join(parts: list[_Columns]) -> _Columns:
    return type(parts[0])(*map(np.concatenate, zip(*parts, strict=True)))
