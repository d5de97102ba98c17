"""A worker's published rows, behind a C function that the read threads call by its address.

So their loop is compiled once for all models, and needs the interpreter for no new position: each
view is copied to a cell of plain memory while the reader's gate is closed.

A thread times the first ids of a call, and if the rest will take long it *offers* them to others.
Those read the same view, since the caller stays inside the gate until they have left.
"""

import functools
import time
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
from graphtide.kernels.atomics import fetch_add, peek, swap
from graphtide.kernels.compiling import c_function, inline
from graphtide.kernels.lanes import address_of
from graphtide.kernels.parcels import Parcel, unwrap
from graphtide.kernels.threads import Work
from graphtide.model.weights import Model
from graphtide.node.reads import system_calls as libc
from graphtide.node.reads.threads import HELP, ReadThreads, SourceCall
from graphtide.protocol.arrays import Float64s, Int64s
from graphtide.protocol.reads import UNPUBLISHED

_IDS_AT_ONCE = 256
_IDS_IN_A_PIECE = 64  # that is timed, or that a helper claims
_WORTH_A_HELPER_NS = 500_000  # waking one takes about a twentieth of that
_POLL_US = 50
_OFFERED, _HELPERS = 1, 2  # after the cursor
_CLOCK = time.CLOCK_MONOTONIC


class _Context(NamedTuple):
    """What one thread works with, besides the view."""

    gate: Int64s
    fresh_until_s: Float64s  # [1]
    call: SourceCall
    others: int  # threads
    progress: Int64s  # the cursor of the call's ids, how many are on offer, and who is helping
    clock: Int64s
    vertices: Int64s
    scratch: Scratch


class ViewSource:
    """Feeds `threads` from the next view that `reader` publishes on. The reader keeps it alive.

    `fresh_until_s` is for the published position. Nothing is shown while it is -inf.
    """

    def __init__(self, reader: Reader, fresh_until_s: Float64s, threads: ReadThreads) -> None:
        self._threads = threads
        others = len(threads.calls) - 1
        self._contexts = [_context(reader, fresh_until_s, call, others) for call in threads.calls]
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
    context = _context(worker.reader, np.zeros(1), SourceCall.empty(model.output_width), 0)
    worker.reader.on_publish = lambda it: _reading(Parcel(it).pointer_type, context.pointer_type)
    run_together([worker.window(EmptyFeed())])


def _context(reader: Reader, fresh_until_s: Float64s, call: SourceCall, others: int) -> Parcel:
    progress, clock = np.zeros(3, np.int64), np.zeros(2, np.int64)
    space = progress, clock, np.zeros_like(call.ids), reader.empty_scratch()
    return Parcel(_Context(reader.gate, fresh_until_s, call, others, *space))


@functools.cache
def _reading(published: Any, context: Any) -> Any:
    return c_function(_read, types.int32(published, context, types.int64, context))


@inline
def _now_ns(own: _Context) -> int:
    libc.clock_gettime(_CLOCK, address_of(own.clock, 0))
    return own.clock[0] * 1_000_000_000 + own.clock[1]  # type: ignore[no-any-return]


@inline
def _fold(published: Published, own: _Context, caller: _Context, count: int, grain: int) -> None:
    """What is left of the caller's first so many ids."""
    work, call = Work(caller.progress, count, grain, 0, 0), caller.call
    fold(work, published.last_layer, published.memo, call.ids, own.vertices, own.scratch, call.rows)


@inline
def _fold_all(published: Published, own: _Context, count: int) -> None:
    own.progress[0] = helpers = 0
    if own.others and count > 2 * _IDS_IN_A_PIECE:
        began_ns = _now_ns(own)
        _fold(published, own, own, _IDS_IN_A_PIECE, _IDS_IN_A_PIECE)
        own.progress[0], pieces = _IDS_IN_A_PIECE, (count - 1) // _IDS_IN_A_PIECE
        worth = (_now_ns(own) - began_ns) * pieces // _WORTH_A_HELPER_NS
        helpers = max(0, min(worth - 1, pieces - 1, own.others))
    if helpers:
        swap(own.progress, _OFFERED, count)
        libc.eventfd_write(own.call.bell, helpers)
    _fold(published, own, own, count, _IDS_IN_A_PIECE if helpers else _IDS_AT_ONCE)
    swap(own.progress, _OFFERED, 0)
    while peek(own.progress, _HELPERS):
        libc.usleep(_POLL_US)


def _read(view_cell: Any, context_cell: Any, count: int, caller_cell: Any) -> int:
    """See `ReadThreads.set_source`."""
    own = unwrap(context_cell)
    if count == HELP:
        caller = unwrap(caller_cell)
        fetch_add(caller.progress, _HELPERS, 1)
        offered = peek(caller.progress, _OFFERED)
        if offered:
            _fold(unwrap(view_cell), own, caller, offered, _IDS_IN_A_PIECE)
        fetch_add(caller.progress, _HELPERS, -1)
        return 0
    while not enter(own.gate):
        libc.usleep(_POLL_US)
    published = unwrap(view_cell)
    own.call.log_clock[0], names = published.clock, published.names
    own.call.fresh_until_s[0] = own.fresh_until_s[0]  # before a later position can raise it
    own.call.position[0] = UNPUBLISHED
    if own.call.fresh_until_s[0] > -np.inf and published.position != UNPUBLISHED:
        own.call.position[0] = published.position
        if names.has_text:
            resolve(names, own.call.ids[:count], own.call.starts, own.call.text, own.vertices)
        _fold_all(published, own, count)
    leave(own.gate)
    return 0
