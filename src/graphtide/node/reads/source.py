"""A worker's published rows, behind a C function that the read threads call by its address.

So their loop is compiled once for all models, and needs the interpreter for no new position: each
view is copied to a cell of plain memory while the reader's gate is closed.
"""

import functools
from typing import Any, NamedTuple

import numpy as np
from numba import types

from graphtide.dataflow.in_process import run_together
from graphtide.dataflow.operators.scan import Scratch
from graphtide.dataflow.ports import EmptyFeed
from graphtide.dataflow.serving.reader import Published, Reader, enter, leave
from graphtide.dataflow.serving.view import fold
from graphtide.dataflow.worker import Worker
from graphtide.graph.names import resolve
from graphtide.kernels.compiling import c_function
from graphtide.kernels.parcels import Parcel, unwrap
from graphtide.kernels.threads import Work
from graphtide.model.weights import Model
from graphtide.node.reads import system_calls as libc
from graphtide.node.reads.threads import ReadThreads, SourceCall
from graphtide.protocol.arrays import Float64s, Int64s
from graphtide.protocol.reads import UNPUBLISHED

_IDS_AT_ONCE = 256
_GATE_POLL_US = 50


class _Context(NamedTuple):
    """What one thread works with, besides the view."""

    gate: Int64s
    fresh_until_s: Float64s  # [1]
    call: SourceCall
    cursor: Int64s
    vertices: Int64s
    scratch: Scratch


class ViewSource:
    """Feeds `threads` from the next view that `reader` publishes on. The reader keeps it alive.

    `fresh_until_s` is for the published position. Nothing is shown while it is -inf.
    """

    def __init__(self, reader: Reader, fresh_until_s: Float64s, threads: ReadThreads) -> None:
        self._threads = threads
        self._contexts = [_context(reader, fresh_until_s, call) for call in threads.calls]
        self._published: Parcel | None = None
        reader.on_publish = self._follow

    def _follow(self, published: Published) -> None:
        if self._published is not None:
            self._published.set(published)
            return
        cell = self._published = Parcel(published)
        function = _reading(cell.pointer_type, self._contexts[0].pointer_type)
        self._threads.set_source(function, cell.address, [each.address for each in self._contexts])


def compile_source(model: Model) -> None:
    """Compile its kernels for this model, or load them from the cache."""
    worker = Worker(model, 0, 1, None)
    context = _context(worker.reader, np.zeros(1), SourceCall.empty(model.output_width))
    worker.reader.on_publish = lambda it: _reading(Parcel(it).pointer_type, context.pointer_type)
    run_together([worker.window(EmptyFeed())])


def _context(reader: Reader, fresh_until_s: Float64s, call: SourceCall) -> Parcel:
    space = np.zeros(1, np.int64), np.zeros_like(call.ids), reader.empty_scratch()
    return Parcel(_Context(reader.gate, fresh_until_s, call, *space))


@functools.cache
def _reading(published: Any, context: Any) -> Any:
    return c_function(_read, types.int32(published, context, types.int64))


def _read(view_cell: Any, context_cell: Any, count: int) -> int:
    """See `ReadThreads.set_source`."""
    own = unwrap(context_cell)
    while not enter(own.gate):
        libc.usleep(_GATE_POLL_US)
    position, view, memo, own.call.log_clock[0], names = unwrap(view_cell)
    own.call.fresh_until_s[0] = own.fresh_until_s[0]  # before a later position can raise it
    own.call.position[0] = UNPUBLISHED
    if own.call.fresh_until_s[0] > -np.inf and position != UNPUBLISHED:
        own.call.position[0], own.cursor[0] = position, 0
        if names.has_text:
            resolve(names, own.call.ids[:count], own.call.starts, own.call.text, own.vertices)
        work = Work(own.cursor, count, _IDS_AT_ONCE, 0, 0)
        fold(work, view, memo, own.call.ids, own.vertices, own.scratch, own.call.rows)
    leave(own.gate)
    return 0
