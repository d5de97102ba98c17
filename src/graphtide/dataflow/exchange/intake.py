"""How much of the log a window may take in, judged by what each worker would receive.

All batches of a window may be for one owner. So every worker announces its `Intake`, and each log
reader keeps what it has routed to that worker, and no window has taken yet, within an equal share.

A batch is atomic and may be larger than any share. So the batch that comes next in the log is
always routed. A worker thus holds at most its intake and one batch. That batch's records are no
more than an intake either, or else it goes as in `graphtide.dataflow.exchange.large_batches`.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from graphtide.graph.records import record_columns
from graphtide.graph.widths import Widths
from graphtide.kernels.compiling import kernel
from graphtide.protocol.arrays import Int32s, Int64s
from graphtide.protocol.schema import TYPE_SHIFT
from graphtide.protocol.updates import ADDITIONS, Batch, Op, are_additions

ANY_AMOUNT = 1 << 60

_BYTES, _ADDITIONS = range(2)
_UNDOING_BYTES = 72  # for a removal of a vertex: the indexes that find what it undoes


class Intake(NamedTuple):
    """What one window may bring to a worker."""

    size_bytes: int = ANY_AMOUNT  # of records, with their features
    additions: int = ANY_AMOUNT  # records that add an edge or set features


def record_bytes(widths: Widths) -> int:
    """Without features."""
    return 8 * record_columns(widths)


def most_intake_bytes(batch: Batch, widths: Widths) -> int:
    """The most of an intake that it can take."""
    undoing_bytes = _UNDOING_BYTES * _count(batch, Op.REMOVE_VERTEX)
    return 2 * len(batch.op) * record_bytes(widths) + batch.features.nbytes + undoing_bytes


def _count(batch: Batch, op: Op) -> int:
    return int(np.count_nonzero(batch.op == np.uint8(op)))


class Shares(NamedTuple):
    """What one log reader may have under way."""

    by_worker: Int64s  # [2, workers], in the order of `Intake`
    in_all_bytes: int  # since it makes all those records itself
    least_intake_bytes: int  # of any worker

    @staticmethod
    def of(intakes: Sequence[Sequence[int]], log_readers: int, index: int) -> "Shares":
        """`intakes` has each field of every worker's."""
        sizes = intakes[_BYTES]
        return Shares(np.array(intakes) // log_readers, sizes[index], min(sizes))

    def surely_cover(self, batches: Sequence[Batch], widths: Widths) -> bool:
        """As `cover`, whatever their ops are, so that it need not read them."""
        updates = sum(len(batch.op) for batch in batches)
        size_bytes = updates * (2 * record_bytes(widths) + _UNDOING_BYTES)
        size_bytes += sum(batch.features.nbytes for batch in batches)
        return self._fit(size_bytes, 2 * updates)

    def cover(self, batches: Sequence[Batch], widths: Widths) -> bool:
        """Whether the batches would fit even if they were all for one worker."""
        additions = 2 * sum(int(np.count_nonzero(are_additions(batch.op))) for batch in batches)
        size_bytes = sum(most_intake_bytes(batch, widths) for batch in batches)
        return self._fit(size_bytes, additions)

    def _fit(self, size_bytes: int, additions: int) -> bool:
        least_bytes, least_additions = self.by_worker.min(axis=1).tolist()
        return bool(size_bytes <= least_bytes and additions <= least_additions)

    def count_fitting(self, updates: Batch, owners: Int32s, widths: Widths) -> int:
        """How many of the first updates fit. `owners` is [2, updates], and negative for nobody."""
        of_features = 4 * widths.unit * widths.spans
        left = self.by_worker.copy(), int(self.by_worker[_BYTES].min()), self.in_all_bytes
        return _count_fitting(updates, owners, record_bytes(widths), of_features, *left)


@kernel
def _count_fitting(
    updates: Batch,
    owners: Int32s,
    of_record: int,
    of_features: Int64s,
    left: Int64s,
    least_left: int,
    left_in_all: int,
) -> int:
    to_everyone = 0
    for i in range(len(updates.op)):
        op, size, ends = np.int64(updates.op[i]), of_record, 2
        if op == Op.REMOVE_VERTEX:
            to_everyone, ends = to_everyone + size + _UNDOING_BYTES, 0
        elif op == Op.SET_FEATURES:
            size, ends = size + of_features[updates.src[i] >> TYPE_SHIFT], 1
        for end in range(ends):
            owner = owners[end, i]
            if owner >= 0:
                left[_BYTES, owner] -= size
                left[_ADDITIONS, owner] -= op in ADDITIONS
                least_left, left_in_all = min(least_left, left[_BYTES, owner]), left_in_all - size
                if left[_ADDITIONS, owner] < 0:
                    return i
        if to_everyone > min(least_left, left_in_all):
            return i
    return len(updates.op)
