"""Reads from the published view, by threads other than the dataflow's.

The lock is held by a read while it runs, and by the dataflow only for the moment that it takes to
change the view. So a read never waits for a window. It is the window that waits for the read in
progress, before it reuses anything that the old view was made of.
"""

import threading

import numpy as np

from graphtide.dataflow.operators.scan import empty_scratch
from graphtide.dataflow.serving.view import LAST_EDITION, View, empty_memo, fold
from graphtide.model.threads import PerThread, Pool
from graphtide.model.weights import Model
from graphtide.protocol.arrays import Float32s, Int64s

_IDS_AT_ONCE = 256
_IDS_FOR_A_THREAD = 1024  # at width 16: about half a millisecond, which is worth waking one for


class Reader:
    """Answers reads on the threads of `pool`, one read at a time."""

    def __init__(self, model: Model, short_order: int, pool: Pool, memo_bytes: int) -> None:
        self.lock = threading.Lock()
        self.position: int | None = None
        self._view: View | None = None
        self._pool, self._output_width = pool, model.output_width
        last = model.layers[-1]
        self._scratch = PerThread(
            empty_scratch(last, short_order, np.dtype(np.float32)) for _ in range(pool.cores)
        )
        self._memo = empty_memo(last.output_width, memo_bytes)
        self._ids_for_a_thread = max(_IDS_AT_ONCE, _IDS_FOR_A_THREAD * 16 // last.input_width)

    def publish(self, position: int, view: View) -> None:
        """Switch to a new view, which is given its edition here. The caller holds `lock`."""
        edition = self._view.edition % LAST_EDITION + 1 if self._view else 1
        if edition == 1:
            self._memo.stamps[:] = 0
        self.position, self._view = position, view._replace(edition=edition)

    def read(self, ids: Int64s) -> tuple[int, Float32s]:
        """The position of the view, and the embeddings there of these ids, which it owns."""
        ids = np.require(ids, np.int64, ["C", "W", "A"])
        embeddings = np.empty((len(ids), self._memo.rows.shape[1]), np.float32)
        with self.lock:
            view, position = self._view, self.position
            if view is None or position is None:
                raise AssertionError("read before the first window was published")
            arguments = (view, self._memo, ids, np.empty_like(ids), self._scratch, embeddings)
            self._pool.share(
                len(ids), _IDS_AT_ONCE, fold, *arguments, per_thread=self._ids_for_a_thread
            )
        return position, np.ascontiguousarray(embeddings[:, : self._output_width])
