"""The rows that a loader has checked, until their partitions' builders have read them.

For a whole copy they stay in the graph's own files, which are read again. Others are divided by
partition, and wait in a scratch file. That has no name, so it is gone as soon as its process is.
"""

import os
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from enum import IntEnum
from functools import partial
from typing import IO

import numpy as np

from graphtide.cluster.loading.spill import joined
from graphtide.graph.loading import Chunk
from graphtide.graph.vertex_cut import Ranks
from graphtide.protocol.partition import Partitioner
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Batch, decode, pack, slices_at, take
from graphtide.tables.undirected import are_halvable_loops


class RowTable(IntEnum):
    """Rows that are fetched apart."""

    VERTICES = 0
    EDGES = 1
    LOOPS = 2  # that may have to be halved, for which a builder needs all at once


class CheckedRows:
    """One thread adds them, in the order of the graph's files. Then any may read."""

    def __init__(
        self, scratch: IO[bytes], schema: Schema, workers: int, partitioner: Partitioner
    ) -> None:
        self.size_bytes = [0] * len(RowTable)  # of all partitions together
        self._scratch, self._schema = scratch, schema
        self._workers, self._owners = workers, partial(partitioner.owners, workers=workers)
        # By partition and table: each segment, after the bytes of all up to its end.
        self._segments = defaultdict[tuple[int, RowTable], list[tuple[int, Chunk]]](list)

    def refer_to(self, table: RowTable, chunk: Chunk, size_bytes: int, partition: int = 0) -> None:
        """Add rows that can be read again where they are."""
        segments = self._segments[partition, table]
        segments.append((size_bytes + (segments[-1][0] if segments else 0), chunk))
        self.size_bytes[table] += size_bytes

    def write(self, table: RowTable, batches: Iterable[Batch]) -> None:
        """Add rows to the scratch file. An edge is for the owners of both its ends."""
        for batch in joined(batches):
            if (
                table is RowTable.EDGES
                and (are_loops := are_halvable_loops(batch, self._schema)).any()
            ):
                self._divide(RowTable.LOOPS, take(batch, np.flatnonzero(are_loops), self._schema))
                self._divide(table, take(batch, np.flatnonzero(~are_loops), self._schema))
            else:
                self._divide(table, batch)
        self._scratch.flush()

    def read(
        self, partition: int, table: RowTable, stripe: tuple[int, int], split: Ranks
    ) -> Iterator[Batch]:
        """The i-th of n runs of about equal size, less the edges that `split` assigns elsewhere."""
        segments, (number, count) = self._segments.get((partition, table), []), stripe
        total = segments[-1][0] if segments else 0
        first, stop = (
            bisect_right(segments, total * each // count, key=lambda segment: segment[0])
            for each in (number, number + 1)
        )
        batches = (batch for _, chunk in segments[first:stop] for batch in chunk())
        for batch in joined(batches) if self._workers > 1 else batches:
            if table is RowTable.EDGES and len(split):
                lead = split.ranks(batch.src) - split.ranks(batch.dst)
                is_kept = (lead >= 0) & (self._owners(batch.src) == partition)
                is_kept |= (lead <= 0) & (self._owners(batch.dst) == partition)
                yield take(batch, np.flatnonzero(is_kept), self._schema)
            else:
                yield batch

    def _divide(self, table: RowTable, batch: Batch) -> None:
        if self._workers == 1:
            return self._append(table, batch, 0)
        owners, places = self._owners(batch.src), np.arange(len(batch.op))
        if table is RowTable.EDGES:
            crossing = np.flatnonzero((others := self._owners(batch.dst)) != owners)
            owners, places = np.append(owners, others[crossing]), np.append(places, crossing)
        by_owner = take(
            batch, places[np.argsort(owners.astype(np.uint16), kind="stable")], self._schema
        )
        for partition, own in enumerate(
            slices_at(by_owner, self._schema, np.bincount(owners).cumsum())
        ):
            self._append(table, own, partition)
        return None

    def _append(self, table: RowTable, batch: Batch, partition: int) -> None:
        if len(batch.op):
            offset, size = self._scratch.tell(), self._scratch.write(pack(batch))
            self.refer_to(table, partial(self._read_scratch, offset, size), size, partition)

    def _read_scratch(self, offset: int, size: int) -> Iterator[Batch]:
        if len(content := os.pread(self._scratch.fileno(), size, offset)) != size:
            raise OSError("the scratch file has been cut short")
        yield decode(content, self._schema, has_size_limits=False)
