"""Sending the requests of a few milliseconds as one call, which the client would bundle anyway.

The workers get the same messages, and the load takes far less CPU. Each request keeps its own
record, and its latency counts from when it was due. It shares the worst outcome of its call.
"""

from collections.abc import Iterator

import numpy as np

from graphtide.protocol.arrays import Float64s, Int64s
from graphtide_lab.runners.bench.records import Table
from graphtide_lab.workloads.requests import Requests


class MergedRequests:
    """For one reader."""

    def __init__(self, span_s: float) -> None:
        self._span_s = span_s
        self._blocks: list[tuple[Float64s, Int64s, Int64s]] = []  # due, sizes, and calls' counts

    def calls(self, blocks: Iterator[Requests]) -> Iterator[Requests]:
        """Each is due with the last of its requests."""
        for block in blocks:
            due, firsts = np.array(block.due), np.array(block.firsts, np.int64)
            ends = (sizes := np.array(block.ends, np.int64) - firsts).cumsum()
            rows = np.arange(sizes.sum()) + (firsts + sizes - ends).repeat(sizes)
            lasts = np.flatnonzero(np.diff(due // self._span_s, append=np.inf))
            self._blocks.append((due, sizes, np.diff(lasts, prepend=-1)))
            bounds, ordered = [0, *ends[lasts].tolist()], (block.numbers[rows], block.ids[rows])
            yield Requests(due[lasts].tolist(), bounds[:-1], bounds[1:], *ordered)

    def apart(self, calls: Table) -> Table:
        """A row for each request, given one for each call that was made."""
        due, sizes, counts = map(np.concatenate, zip(*self._blocks, strict=True))
        table = calls.repeat(counts)
        table["due"], table["ids"] = due, sizes
        for rows in ("marked", "backwards"):
            table[rows] = np.minimum(table[rows], sizes)
        return table
