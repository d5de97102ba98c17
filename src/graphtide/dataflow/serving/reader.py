"""Reads from the published view, by threads other than the dataflow's.

A read never waits for a window. It is the window that waits for the reads in progress, for the
moment that it takes to change the view, and before it reuses anything that the old one was made of.
`Reader.read` holds a lock meanwhile. A kernel cannot, and is counted with `enter` and `leave`.
"""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators.scan import Scratch, empty_scratch
from graphtide.dataflow.serving.view import LAST_EDITION, Memo, View, empty_memo, fold
from graphtide.graph.names import NameTable, NameView
from graphtide.kernels.atomics import fetch_add
from graphtide.kernels.compiling import inline, kernel, unchecked
from graphtide.kernels.threads import PerThread, Pool, Work
from graphtide.model.weights import Model
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.reads import UNPUBLISHED
from graphtide.protocol.text_ids import from_rows
from graphtide.protocol.times import NO_TIME

_IDS_AT_ONCE = 256
_IDS_FOR_A_THREAD = 1024  # at width 16: about half a millisecond, which is worth waking one for
_FEW_CLAIMS = 2  # a read of no more stays on its caller's thread
_POLL_S = 0.00005
_IS_OPEN, _READERS = range(2)  # the cells of the gate


class Published(NamedTuple):
    """All that a kernel needs to read. It may be used only between `enter` and `leave`."""

    position: int  # with `UNPUBLISHED`, the rest must not be used
    last_layer: View  # Numba would take an attribute named `view` for the method of arrays
    memo: Memo
    clock: int  # the log's, at the position
    names: NameView


@inline
def enter(gate: Int64s) -> bool:
    """Whether a read may begin. If so, the published view stays as it is until `leave`."""
    fetch_add(gate, _READERS, 1)
    is_open = fetch_add(gate, _IS_OPEN, 0) != 0
    if not is_open:
        leave(gate)
    return is_open  # type: ignore[no-any-return]


@inline
def leave(gate: Int64s) -> None:
    """End a read."""
    fetch_add(gate, _READERS, -1)


@kernel
def _set_gate(gate: Int64s, is_open: bool) -> int:
    """Returns how many readers are inside. Atomics order this with `enter` on any processor."""
    fetch_add(gate, _IS_OPEN, is_open - gate[_IS_OPEN])
    return fetch_add(gate, _READERS, 0)  # type: ignore[no-any-return]


class Reader:
    """Answers reads on the threads of `pool`, one read at a time."""

    def __init__(self, model: Model, short_order: int, pool: Pool, memo_bytes: int) -> None:
        self.position: int | None = None
        self.clock = NO_TIME
        self.width = model.output_width
        self.names = NameTable(model.schema)  # or the graph's, if it is asked for ids that are text
        self.gate, self._lock = np.zeros(2, np.int64), threading.Lock()
        self.on_publish: Callable[[Published], object] = lambda _: None  # while the gate is closed
        self._view: View | None = None
        self._fold_few: Callable[..., None] | None = None  # a model's views all have one type
        self._pool, self._last, self._short_order = pool, model.layers[-1], short_order
        self._scratch = PerThread(self.empty_scratch() for _ in range(pool.cores))
        self._memo = empty_memo(self._last, memo_bytes)
        self._ids_for_a_thread = max(_IDS_AT_ONCE, _IDS_FOR_A_THREAD * 16 // self._last.input_width)

    def empty_scratch(self) -> Scratch:
        """Working space for one thread that calls `fold`."""
        return empty_scratch(self._last, self._short_order, np.dtype(np.float32))

    @contextmanager
    def exclusive(self) -> Iterator[None]:
        """No read runs meanwhile."""
        with self._lock:
            while _set_gate(self.gate, False):
                threading.Event().wait(_POLL_S)  # a kernel cannot wake a thread of Python
            yield
            _set_gate(self.gate, True)

    def publish(self, position: int | None, view: View, clock: int = NO_TIME) -> None:
        """Switch to a new view, which is given its edition here. It must be `exclusive`.

        A view that is of no position cannot be read.
        """
        edition = self._view.edition % LAST_EDITION + 1 if self._view else 1
        if edition == 1:
            self._memo.stamps[:] = 0
        self.position, self.clock, self._view = position, clock, view._replace(edition=edition)
        self.on_publish(self._as_published())

    def withdraw(self) -> None:
        """Have nothing to read until the next `publish`."""
        with self.exclusive():
            self.position = None
            self.on_publish(self._as_published())

    def read(self, ids: Int64s) -> tuple[int, Float32s]:
        """The position of the view, and the embeddings there of these ids, which it owns."""
        ids = np.array(ids, np.int64)  # a copy has the one layout that `fold` is compiled for
        embeddings = np.empty((len(ids), self._memo.rows.shape[1]), np.float32)
        with self._lock:
            if ids.ndim > 1:
                ids = self.names.find(from_rows(ids, self.names.schema))
            position, view, *_ = self._published()
            is_small = len(ids) <= _FEW_CLAIMS * _IDS_AT_ONCE
            (self._fold_here if is_small else self._fold)(view, ids, embeddings)
        return position, np.ascontiguousarray(embeddings[:, : self.width])

    def read_from(self, view: View, ids: Int64s, embeddings: Float32s) -> None:
        """Fill padded rows from any view. It is for a reader that one thread has to itself."""
        self.publish(0, view)
        self._fold(self._published().last_layer, ids, embeddings)

    def _fold_here(self, view: View, ids: Int64s, embeddings: Float32s) -> None:
        work = Work(np.zeros(1, np.int64), len(ids), _IDS_AT_ONCE, 0)
        arguments = (work, view, self._memo, ids, np.empty_like(ids), self._scratch[0], embeddings)
        self._fold_few = self._fold_few or unchecked(fold, *arguments)
        self._fold_few(*arguments)

    def _fold(self, view: View, ids: Int64s, embeddings: Float32s) -> None:
        arguments = (view, self._memo, ids, np.empty_like(ids), self._scratch, embeddings)
        self._pool.share(
            len(ids), _IDS_AT_ONCE, fold, *arguments, per_thread=self._ids_for_a_thread
        )

    def _published(self) -> Published:
        if self.position is None:
            raise AssertionError("read while nothing is published")
        return self._as_published()

    def _as_published(self) -> Published:
        assert self._view is not None
        position = UNPUBLISHED if self.position is None else self.position
        return Published(position, self._view, self._memo, self.clock, self.names.view)
