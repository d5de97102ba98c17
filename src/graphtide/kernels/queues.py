"""Passing items to the threads that own them, so that no thread needs a lock or sees another's.

A sender collects up to `RUN` items in its cache, and `send`s them as one *run*, which is sorted by
owner. When all have sent, each owner `receive`s its part of every run. It gets the runs in order,
and the items of one run in the order that they were in. An item is `width` words.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import Pool, T, Work, claims, shard_of
from graphtide.protocol.arrays import Int32s, Int64s

RUN = 1 << 14

_LEAST_RUN = 1 << 10
_RECEIVED_AT_ONCE = 1 << 11  # items, or a run's more: they stay in the cache, and can be prefetched
_RUNS_AHEAD = 2
_WORDS_IN_A_LINE = 8
_MOST_WORDS_PREFETCHED = 256  # beyond these the processor does it
_PADDING = 32  # keeps two threads' cursors out of one cache line


class Queues(NamedTuple):
    """Runs, and each thread's working space. Receiving changes no run, so it can be repeated."""

    words: Int64s
    starts: Int64s  # [runs, > owners]: the word where each owner's part begins, and the last ends
    owners: int
    width: int
    boxes: Int64s  # [threads, words of a run]: what a thread is about to send, or has received
    addressees: Int32s  # [threads, items of a run]: their owners, or `owners` for nobody
    cursors: Int64s  # [threads, > owners]


def empty_queues(items: int, runs: int, owners: int, width: int, threads: int) -> Queues:
    """Room for so many in all. It takes memory only as far as it is used."""
    longest = min(items, RUN)
    return Queues(
        np.empty(items * width, np.int64),
        np.empty((runs, owners + 1), np.int64),
        owners,
        width,
        np.empty((threads, longest * width), np.int64),
        np.empty((threads, longest), np.int32),
        np.empty((threads, owners + _PADDING), np.int64),
    )


def scatter(pool: Pool, vertices: Int64s, grain: int) -> Queues:
    """The indexes of these vertices, by `shard_of`. Up to `grain` have one owner. 0 has none."""
    return scatter_by(pool, len(vertices), grain, _scatter, vertices)[0]


def scatter_by(
    pool: Pool, count: int, grain: int, sender: Callable[..., T], *arguments: Any
) -> tuple[Queues, list[T]]:
    """Likewise, by a kernel that takes the queues last, and `send`s each range that it claims."""
    size = pool.grain(min(max(-(-count // pool.cores), _LEAST_RUN), RUN))
    owners = pool.shards if count > pool.grain(grain) else 1
    queues = empty_queues(count, -(-count // size), owners, 1, pool.cores)
    per_thread = size if owners > 1 else count
    return queues, pool.share(count, size, sender, *arguments, queues, per_thread=per_thread)


@kernel
def _scatter(work: Work, vertices: Int64s, queues: Queues) -> None:
    box, addressees = queues.boxes[work.thread], queues.addressees[work.thread]
    for some in claims(work):
        for i in range(len(some)):
            vertex, box[i] = vertices[np.uint64(some.start + i)], some.start + i
            addressees[i] = shard_of(vertex, queues.owners) if vertex else queues.owners
        send(queues, work.thread, some.start // work.grain, some)


@inline
def send(queues: Queues, thread: int, run: int, places: range) -> None:
    """Make a run of the first items in the thread's box. They take these places among all items."""
    words, width, owners = queues.words, queues.width, queues.owners
    box, addressees = queues.boxes[thread], queues.addressees[thread, : len(places)]
    cursors, at = queues.cursors[thread], places.start * width
    cursors[: owners + 1] = 0
    for i in range(len(addressees)):
        cursors[np.uint64(addressees[i])] += 1
        # Other cores last read these lines. They are far quicker to take back in order.
        words[np.uint64(at + i * width)] = 0
    for owner in range(owners + 1):
        queues.starts[run, owner] = at
        cursors[owner], at = at, at + cursors[owner] * width
    for i in range(len(addressees)):
        at = cursors[np.uint64(addressees[i])]
        cursors[np.uint64(addressees[i])] = at + width
        words[np.uint64(at)] = box[np.uint64(i * width)]
        words[np.uint64(at + width - 1)] = box[np.uint64(i * width + width - 1)]
        for word in range(1, width - 1):  # most items have none, and a loop is slow to begin
            words[np.uint64(at + word)] = box[np.uint64(i * width + word)]


@inline
def receive(queues: Queues, thread: int, owner: int, run: int) -> tuple[Int64s, int]:
    """The owner's next words from this run on, in the thread's box, and the run to go on with."""
    words, starts, box = queues.words, queues.starts, queues.boxes[thread]
    filled, last = 0, len(starts) - 1
    while run <= last and filled < _RECEIVED_AT_ONCE * queues.width:
        first, count = starts[run, owner], starts[run, owner + 1] - starts[run, owner]
        if filled + count > len(box):
            break
        prefetch(starts, min(run + 4 * _RUNS_AHEAD, last) * starts.shape[1] + owner)
        later = starts[min(run + _RUNS_AHEAD, last)]
        stop = min(later[owner + 1] + _WORDS_IN_A_LINE - 1, later[owner] + _MOST_WORDS_PREFETCHED)
        for word in range(later[owner], stop, _WORDS_IN_A_LINE):
            prefetch(words, word)
        for word in range(count):
            box[np.uint64(filled + word)] = words[np.uint64(first + word)]
        filled, run = filled + count, run + 1
    return box[:filled], run
