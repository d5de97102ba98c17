"""The threads that answer a worker's reads. They receive, decrypt, fold and send inside a kernel.

So no read waits for the interpreter lock, which the dataflow's threads and the log's reader share.
A connection is theirs from its greeting until it ends, with TLS or without.

Connections take *turns*, in the order in which they became ready. A turn answers the whole requests
in a buffer that just holds the largest one, so no client holds up another for longer than that. A
connection whose answers have not all left is not read from, which bounds its memory. One thread at
a time has a connection, which keeps its answers in order.

A dear turn rings its thread's *bell*, which queues like a connection. Threads that come for that
help the source with the turn's ids. So one client's reads can use all cores that reads leave idle.
"""

import mmap
import os
import select
import socket
import threading
import time
from collections.abc import Callable, Sequence
from enum import IntEnum
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.exchange.routing import owner_of
from graphtide.graph.names import NO_TEXT
from graphtide.kernels.atomics import compare_and_swap, fence, fetch_add
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import address_of, padded
from graphtide.kernels.xxh64 import xxh64
from graphtide.metadata.worker_totals import ReadCounters
from graphtide.node import tuning
from graphtide.node.reads import system_calls as libc
from graphtide.node.reads.openssl import OpenSslFunctions, move_records
from graphtide.protocol.arrays import Float32s, Float64s, Int32s, Int64s
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.reads import (
    ANSWER,
    BUSY,
    BUSY_AFTER_S,
    ID_BYTES,
    MAX_IDS,
    MAX_SILENCE_S,
    REQUEST,
    STALE,
    UNPUBLISHED,
    WARMING,
    Answer,
    read_checksum,
)
from graphtide.protocol.text_ids import MOST_WORDS
from graphtide.protocol.times import NO_TIME

MAX_DESCRIPTOR = 1 << 16
HELP = -1  # in place of a count of ids

_HEADER_WORDS = REQUEST.size // ID_BYTES
_HEADER_FLOATS = ANSWER.size // 4
_TURN_WORDS = _HEADER_WORDS + MAX_IDS
_MOST_READS = _TURN_WORDS // (_HEADER_WORDS + 1)  # in a turn
_LONGEST_STALL_S = BUSY_AFTER_S / 2  # one long wait is no overload, so it counts for no more
_BURST_S = 0.1  # how far a thread may run ahead of its share of a core
_LONGEST_SLEEP_S = MAX_SILENCE_S / 3  # or clients would take the worker for dead
_POLL_US = 50
_MAP_NORESERVE = 0x4000

_READABLE = select.EPOLLIN | select.EPOLLONESHOT
_WRITABLE = select.EPOLLOUT | select.EPOLLONESHOT
_BROKEN = select.EPOLLERR | select.EPOLLHUP
_SEND_FLAGS = int(socket.MSG_NOSIGNAL)
_CLOCK, _CPU_CLOCK = time.CLOCK_BOOTTIME, time.CLOCK_THREAD_CPUTIME_ID
_ROWS, _STATUS, _EXPIRED = int(Answer.ROWS), int(Answer.STATUS), int(Answer.EXPIRED)
_ABSENT, _WAITING, _TAKEN = range(3)  # the states of a connection
_TURNS, _READS, _IDS, _STALE_IDS, _EXPIRED_IDS, _BUSY_IDS = range(6)
_EAGER_WATCHES = _BUSY_IDS + 1  # counted like those, but only until it is next looked at

_CONNECTION = np.dtype(
    [
        ("session", np.int64),  # the address of OpenSSL's, or 0 without TLS
        ("greeting_checksum", np.uint64),
        ("received_bytes", np.int64),
        ("sent_bytes", np.int64),  # of those in its outbox
        ("outbox_bytes", np.int64),
        ("watched", np.int64),  # position
        ("reads", np.int64),  # since it began
        ("served_s", np.float64),  # when its last turn was
        ("behind_s", np.float64),  # for how long it has had to queue for every turn
        ("has_more", np.bool_),  # its last turn had no room for all that had come
        ("is_watching", np.bool_),
        ("wants_status", np.bool_),
    ],
    align=True,
)
_CONTROL = np.dtype(
    [
        ("source", np.int64),  # the address of a function, or 0
        ("source_argument", np.int64),
        ("pause_ms", np.int64),
        ("flags", np.int64),  # that every answer has
        ("turn_interval_s", np.float64),
        ("core_share", np.float64),
        ("idle_s", np.float64),  # when a thread last had nothing to do
    ]
)


class Ending(IntEnum):
    """Why the threads are done with a connection."""

    NONE = 0
    HUNG_UP = 1
    TOO_MANY_IDS = 2
    FOREIGN_ID = 3


class SourceCall(NamedTuple):
    """One thread's question to the source, and the answer."""

    ids: Int64s
    rows: Float32s  # [ids, padded width]
    position: Int64s  # [1]; with `UNPUBLISHED` there are no rows
    fresh_until_s: Float64s  # [1], by the boot clock
    log_clock: Int64s  # [1], at the position
    starts: Int64s  # by id: where its words are in `text`, or `NO_TEXT`
    text: Int64s
    bell: int  # a descriptor. Adding a number to it asks for so many helpers

    @classmethod
    def empty(cls, width: int, bell: int = -1) -> Self:
        ids, rows = np.zeros(MAX_IDS, np.int64), np.zeros((MAX_IDS, padded(width)), np.float32)
        about = np.full(1, UNPUBLISHED), np.full(1, -np.inf), np.full(1, NO_TIME)
        text = np.zeros(_TURN_WORDS + MOST_WORDS, np.int64)
        return cls(ids, rows, *about, ids.copy(), text, bell)


class OwnedIds(NamedTuple):
    """Which ids are served: those that a partitioner's multipliers give to this partition."""

    multipliers: tuple[np.uint64, ...]
    workers: int
    partition: int


class _Shared(NamedTuple):
    """What all threads work from. The tables are by descriptor, and take memory only where used."""

    epoll: int
    stop: int  # a descriptor
    openssl: OpenSslFunctions
    ownership: OwnedIds
    width: int
    control: NDArray[Any]  # [1]
    totals: Int64s  # by `_TURNS` and so on
    states: Int64s
    connections: NDArray[Any]
    inboxes: Int64s
    outboxes: Float32s  # answers that the socket had no room for
    contexts: Int64s  # for the source, by the bell of the thread


class _Space(NamedTuple):
    """One thread's working space."""

    call: SourceCall
    event: Int32s
    clock: Int64s
    counts: Int64s  # the ids of each read of a turn, or 0 if it has expired
    checksums: NDArray[np.uint64]  # of each of those reads
    answers: Float32s


class ReadThreads:
    """A thread for each core. They call `on_end` with a descriptor, or `on_failure`."""

    def __init__(
        self,
        ownership: OwnedIds,
        width: int,
        cores: int,
        openssl: OpenSslFunctions,
        on_end: Callable[[int, Ending], object],
        on_failure: Callable[[Exception], object],
    ) -> None:
        self._epoll, self._stop = select.epoll(), os.eventfd(0)
        self._epoll.register(self._stop, select.EPOLLIN)
        self._shared = _share(self._epoll.fileno(), self._stop, openssl, ownership, width)
        self._control, self._connections = self._shared.control[0], self._shared.connections
        flags = os.EFD_CLOEXEC | os.EFD_NONBLOCK | os.EFD_SEMAPHORE
        self._spaces = [_empty_space(width, os.eventfd(0, flags)) for _ in range(cores)]
        self.calls = [space.call for space in self._spaces]
        self._on_end, self._on_failure = on_end, on_failure
        self._threads = [
            threading.Thread(target=self._run, args=[number], name="reads", daemon=True)
            for number in range(cores)
        ]
        for thread in self._threads:
            thread.start()
        self.native_ids = [each.native_id for each in self._threads if each.native_id]

    @property
    def counters(self) -> ReadCounters:
        return ReadCounters(*self._shared.totals[:_EAGER_WATCHES].tolist())

    def set_source(self, function: Any, argument: int, contexts: Sequence[int]) -> None:
        """Until this is called, once, nothing is published.

        `function.address` is of C's `int f(argument, context, count, caller)`. It is given each
        thread's own context, twice, and answers the first `count` ids, which may be none, of that
        thread's `SourceCall`. With `HELP`, the last is the context of a thread that has rung.
        """
        for call, context in zip(self.calls, contexts, strict=True):
            self._shared.contexts[call.bell] = context
            self._epoll.register(call.bell, select.EPOLLIN)
        self._function, self._control["source_argument"] = function, argument
        self._control["source"] = function.address

    def set_pace(self, pause_ms: int, turn_interval_s: float) -> None:
        """A lone thread shares its core with the dataflow, so it takes turns in batches."""
        self._control["pause_ms"] = pause_ms
        self._control["turn_interval_s"] = turn_interval_s * (len(self._threads) == 1)

    def set_warming(self, is_warming: bool) -> None:
        self._control["flags"] = WARMING * is_warming

    def set_core_share(self, share: float) -> None:
        """How much of its core each thread may take."""
        self._control["core_share"] = share

    def take_hurry(self) -> bool:
        """Whether an eager watch has come since the last call."""
        if is_hurried := bool(self._shared.totals[_EAGER_WATCHES]):
            self._shared.totals[_EAGER_WATCHES] = 0
        return is_hurried

    def add(self, descriptor: int, session: int, greeting: bytes) -> None:
        """Take over a socket that does not block, and send it a status."""
        self._connections[descriptor] = 0
        connection = self._connections[descriptor]
        connection["session"], connection["wants_status"] = session, True
        connection["greeting_checksum"] = read_checksum(greeting)
        self._shared.states[descriptor] = _WAITING
        self._epoll.register(descriptor, _WRITABLE)

    def remove(self, descriptor: int) -> bool:
        """Forget a connection that has ended. Returns whether all its answers were sent."""
        self._epoll.unregister(descriptor)
        return not self._connections[descriptor]["outbox_bytes"]

    def count_reads(self, descriptor: int) -> int:
        """Since the connection was added."""
        return int(self._connections[descriptor]["reads"])

    def watchers(self, descriptors: Sequence[int], up_to: float) -> list[int]:
        """Those that wait for a position of at most `up_to`."""
        among = np.array(descriptors, np.int64)
        connections = self._connections[among]
        return among[connections["is_watching"] & (connections["watched"] <= up_to)].tolist()  # type: ignore[no-any-return]

    def send_status(self, descriptor: int) -> None:
        """At the connection's next turn, which this brings about."""
        self._connections[descriptor]["wants_status"] = True
        self._epoll.modify(descriptor, _WRITABLE)

    def close(self) -> None:
        """Afterwards no socket is touched."""
        os.eventfd_write(self._stop, 1)
        for thread in self._threads:
            thread.join()
        self._epoll.close()
        for descriptor in (self._stop, *(call.bell for call in self.calls)):
            os.close(descriptor)

    def _run(self, number: int) -> None:
        tuning.wake_promptly()
        tuning.keep_apart(number, len(self._spaces))
        space = self._spaces[number]
        try:
            while (ended := _serve(self._shared, space))[0] != self._stop:
                self._on_end(ended[0], Ending(ended[1]))
        except Exception as error:  # noqa: BLE001 - or its connections would wait for ever
            self._on_failure(error)


def compile_threads() -> None:
    """Compile their kernel, or load it from the cache."""
    threads = ReadThreads(
        OwnedIds(UNKEYED.multipliers, 1, 0), 1, 0, OpenSslFunctions(), print, print
    )
    os.eventfd_write(threads._stop, 1)
    _serve(threads._shared, _empty_space(1, -1))
    threads.close()


def _share(
    epoll: int, stop: int, openssl: OpenSslFunctions, ownership: OwnedIds, width: int
) -> _Shared:
    control = np.zeros(1, _CONTROL)
    control["core_share"] = 1.0
    return _Shared(
        epoll,
        stop,
        openssl,
        ownership,
        width,
        control,
        totals=np.zeros(_EAGER_WATCHES + 1, np.int64),
        states=_table(np.int64, 1).ravel(),
        connections=_table(_CONNECTION, 1).ravel(),
        inboxes=_table(np.int64, _TURN_WORDS),
        outboxes=_table(np.float32, _most_answer_floats(width)),
        contexts=_table(np.int64, 1).ravel(),
    )


def _table(kind: Any, columns: int) -> NDArray[Any]:
    size_bytes = MAX_DESCRIPTOR * columns * np.dtype(kind).itemsize
    memory = mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE | _MAP_NORESERVE)
    return np.frombuffer(memory, kind).reshape(MAX_DESCRIPTOR, columns)


def _most_answer_floats(width: int) -> int:
    return MAX_IDS * width + (_MOST_READS + 1) * _HEADER_FLOATS


def _empty_space(width: int, bell: int) -> _Space:
    clock, counts = (np.zeros(size, np.int64) for size in (2, _MOST_READS))
    answers = np.zeros(_most_answer_floats(width), np.float32)
    event, checksums = np.zeros(4, np.int32), np.zeros(_MOST_READS, np.uint64)
    return _Space(SourceCall.empty(width, bell), event, clock, counts, checksums, answers)


@inline
def _time_s(space: _Space, clock: int) -> float:
    libc.clock_gettime(clock, address_of(space.clock, 0))
    return space.clock[0] + space.clock[1] * 1e-9  # type: ignore[no-any-return]


@inline
def _send(shared: _Shared, descriptor: int, address: int, size: int) -> int:
    """Returns how many bytes left, or -1 if TLS has ended. Epoll tells of a broken socket."""
    session = shared.connections[descriptor].session
    if session:
        return move_records(shared.openssl, shared.openssl.write, session, address, size)
    return max(0, libc.send(descriptor, address, size, _SEND_FLAGS))


@inline
def _receive(shared: _Shared, descriptor: int) -> bool:
    """Fill the inbox as far as can be. Returns whether the connection is still open."""
    connection = shared.connections[descriptor]
    address = address_of(shared.inboxes, descriptor) + connection.received_bytes
    room = _TURN_WORDS * ID_BYTES - connection.received_bytes
    if connection.session:
        count = move_records(shared.openssl, shared.openssl.read, connection.session, address, room)
    else:
        count = libc.recv(descriptor, address, room, 0)
        count = max(0, count) if count else -1
    connection.received_bytes += max(0, count)
    connection.has_more = count == room
    return count >= 0


@inline
def _parse(shared: _Shared, space: _Space, descriptor: int, now_s: float) -> tuple[int, int, int]:
    """Take the whole requests, up to a bad one. Returns their reads and ids, and an `Ending`."""
    connection, inbox = shared.connections[descriptor], shared.inboxes[descriptor]
    multipliers, workers, partition = shared.ownership
    arrived, at, reads, ids = connection.received_bytes // ID_BYTES, 0, 0, 0
    while at + _HEADER_WORDS <= arrived:
        first, count = at + _HEADER_WORDS, inbox[at] & 0xFFFFFFFF
        step = 1 + (inbox[at] >> 40 & 0xFF)
        stop = first + count * step
        if stop - first > MAX_IDS:
            return reads, ids, Ending.TOO_MANY_IDS.value
        if stop > arrived:
            break
        if count:
            seed, words = connection.greeting_checksum, inbox.view(np.uint32)
            space.checksums[reads] = xxh64(words, 2 * at, 2 * stop, seed)
        if count == 0:
            connection.watched, connection.is_watching = inbox[at + 1], True
            if inbox[at] >> 32 & 1:  # the header's flag
                fetch_add(shared.totals, _EAGER_WATCHES, 1)
        elif inbox.view(np.float64)[at + 2] < now_s:
            fetch_add(shared.totals, _EXPIRED_IDS, count)
            space.counts[reads], reads = 0, reads + 1
        else:
            for i in range(count):
                vertex_id = space.call.ids[ids + i] = inbox[first + i * step]
                space.call.starts[ids + i] = NO_TEXT if step == 1 else first + i * step + 1
                if vertex_id < 0 or owner_of(vertex_id, multipliers, workers) != partition:
                    return reads, ids, Ending.FOREIGN_ID.value
            for word in range(first, first if step == 1 else stop):
                space.call.text[word] = inbox[word]
            space.counts[reads], reads, ids = count, reads + 1, ids + count
        at = stop
    connection.received_bytes -= at * ID_BYTES
    for word in range(-(-connection.received_bytes // ID_BYTES)):
        inbox[word] = inbox[at + word]
    return reads, ids, Ending.NONE.value


@inline
def _is_busy(shared: _Shared, descriptor: int, now_s: float) -> bool:
    """Whether the connection has a standing queue: behind its own reads, or behind others'."""
    connection = shared.connections[descriptor]
    if connection.has_more or shared.control[0].idle_s < connection.served_s:
        connection.behind_s += min(now_s - connection.served_s, _LONGEST_STALL_S)
    else:
        connection.behind_s = 0.0
    connection.served_s = now_s
    return connection.behind_s > BUSY_AFTER_S  # type: ignore[no-any-return]


@inline
def _seal(words: NDArray[np.uint32], start: int, stop: int, seed: np.uint64) -> None:
    """Put the two checksums in the header of the answer that is between these places."""
    body = start + _HEADER_FLOATS
    checksum = xxh64(words, body, stop, seed)
    words[body - 4], words[body - 3] = checksum, checksum >> np.uint64(32)
    checksum = xxh64(words, start, body - 2, np.uint64(0))
    words[body - 2], words[body - 1] = checksum, checksum >> np.uint64(32)


@inline
def _frame(
    shared: _Shared, space: _Space, descriptor: int, reads: int, has_status: bool, flags: int
) -> int:
    """Lay out any status, and then an answer to each read. Returns how many bytes."""
    position, now_s = space.call.position[0], _time_s(space, _CLOCK)
    width = 0 if position == UNPUBLISHED else shared.width
    headers, clock_bits = space.answers.view(np.int32), np.float64(now_s).view(np.int64)
    row = at = 0
    for read in range(-1 if has_status else 0, reads):
        count = 0 if read < 0 else space.counts[read]
        kind = _STATUS if read < 0 else _ROWS if count else _EXPIRED
        headers[at] = (
            kind | (flags | shared.control[0].flags) << 8 | shared.control[0].pause_ms << 16
        )
        headers[at + 1] = 4 * width * count
        headers[at + 2], headers[at + 3] = position, position >> 32
        headers[at + 4], headers[at + 5] = space.call.log_clock[0], space.call.log_clock[0] >> 32
        headers[at + 6], headers[at + 7] = clock_bits, clock_bits >> 32
        start, at = at, at + _HEADER_FLOATS
        for each in range(row, row + count):
            for column in range(width):
                space.answers[np.uint64(at + column)] = space.call.rows[each, np.uint64(column)]
            at += width
        row += count
        greeting_checksum = shared.connections[descriptor].greeting_checksum
        seed = greeting_checksum if read < 0 else space.checksums[read]
        _seal(space.answers.view(np.uint32), start, at, seed)
    return 4 * at


@inline
def _ask_source(shared: _Shared, space: _Space, count: int, bell: int) -> None:
    control, contexts = shared.control[0], shared.contexts
    source = control.source
    if source:
        fence()
        libc.call(source, control.source_argument, contexts[space.call.bell], count, contexts[bell])


@inline
def _answer(
    shared: _Shared, space: _Space, descriptor: int, reads: int, ids: int, is_busy: bool
) -> int:
    """Ask the source, and lay out what is to be sent. Returns how many bytes."""
    connection, call = shared.connections[descriptor], space.call
    has_status, connection.wants_status = connection.wants_status, False
    fence()  # a watch is on show before the position is taken, so no publication passes it by
    _ask_source(shared, space, ids, call.bell)
    has_status |= connection.is_watching and connection.watched <= call.position[0]
    connection.is_watching &= not has_status
    is_stale = _time_s(space, _CLOCK) > call.fresh_until_s[0]
    connection.reads += reads
    for total, amount in enumerate((min(1, ids), reads, ids, ids * is_stale, 0, ids * is_busy)):
        fetch_add(shared.totals, total, amount)
    return _frame(shared, space, descriptor, reads, has_status, STALE * is_stale | BUSY * is_busy)


@inline
def _take_turn(shared: _Shared, space: _Space, descriptor: int) -> int:
    """Returns an `Ending`."""
    connection, outbox = shared.connections[descriptor], shared.outboxes[descriptor]
    unsent = connection.outbox_bytes - connection.sent_bytes
    if unsent:
        sent = _send(shared, descriptor, address_of(outbox, 0) + connection.sent_bytes, unsent)
        connection.sent_bytes += sent
        if sent < unsent:
            return Ending.HUNG_UP.value if sent < 0 else Ending.NONE.value
        connection.sent_bytes = connection.outbox_bytes = 0
    now_s = _time_s(space, _CLOCK)
    is_busy = _is_busy(shared, descriptor, now_s)
    if not _receive(shared, descriptor):
        return Ending.HUNG_UP.value
    reads, ids, ending = _parse(shared, space, descriptor, now_s)
    size = _answer(shared, space, descriptor, reads, ids, is_busy)
    sent = _send(shared, descriptor, address_of(space.answers, 0), size) if size else 0
    if 0 <= sent < size:
        for at in range(sent // 4, size // 4):
            outbox[at] = space.answers[at]
        connection.sent_bytes, connection.outbox_bytes = sent, size
    return Ending.HUNG_UP.value if sent < 0 else ending


@inline
def _await_next_turn(shared: _Shared, space: _Space, descriptor: int, events: int) -> None:
    space.event[0] = events
    libc.epoll_ctl(shared.epoll, libc.EPOLL_CTL_MOD, descriptor, address_of(space.event, 0))


@inline
def _attend(shared: _Shared, space: _Space, descriptor: int) -> int:
    """Give a connection its turn, and queue it for the next. Returns an `Ending`."""
    while not compare_and_swap(shared.states, descriptor, _WAITING, _TAKEN):
        if shared.states[descriptor] == _ABSENT:
            return Ending.NONE.value
        libc.usleep(_POLL_US)  # `send_status` woke this thread during another's turn
    is_broken = space.event[0] & _BROKEN
    ending = Ending.HUNG_UP.value if is_broken else _take_turn(shared, space, descriptor)
    if not ending:
        # What has yet to be taken may be inside OpenSSL, where epoll does not see it.
        connection = shared.connections[descriptor]
        is_unfinished = connection.outbox_bytes or connection.has_more
        _await_next_turn(shared, space, descriptor, _WRITABLE if is_unfinished else _READABLE)
        if connection.wants_status:  # that may have undone the wake-up of `send_status`
            _await_next_turn(shared, space, descriptor, _WRITABLE)
    compare_and_swap(shared.states, descriptor, _TAKEN, _ABSENT if ending else _WAITING)
    return ending


@inline
def _keep_to_share(shared: _Shared, space: _Space, spent_s: float, paid_s: float) -> float:
    """Sleep off a turn's CPU time. `paid_s`, which it returns anew, is when all is slept off."""
    now_s = _time_s(space, _CLOCK)
    paid_s = max(paid_s, now_s - spent_s) + spent_s / shared.control[0].core_share
    paid_s = min(paid_s, now_s + _BURST_S + _LONGEST_SLEEP_S)
    if paid_s - now_s > _BURST_S:
        libc.usleep(int((paid_s - now_s - _BURST_S) * 1e6))
    return paid_s


@kernel
def _serve(shared: _Shared, space: _Space) -> tuple[int, int]:
    """Until a connection ends, or it is stopped. Returns that descriptor, and the `Ending`."""
    control, event = shared.control[0], address_of(space.event, 0)
    last, has_company, batch_began_s, paid_s = -1, False, _time_s(space, _CLOCK), 0.0
    while True:
        if libc.epoll_wait(shared.epoll, event, 1, 0) < 1:
            if has_company:
                rest_s = batch_began_s + control.turn_interval_s - _time_s(space, _CLOCK)
                libc.usleep(max(0, int(rest_s * 1e6)))
            is_ready = libc.epoll_wait(shared.epoll, event, 1, -1) == 1
            has_company = False
            control.idle_s = batch_began_s = _time_s(space, _CLOCK)
            if not is_ready:  # a signal came
                continue
        descriptor = int(space.event[libc.EVENT_DESCRIPTOR])
        if descriptor == shared.stop:
            return descriptor, Ending.NONE.value
        has_company |= last >= 0 and last != descriptor and control.turn_interval_s > 0
        last, cpu_s = descriptor, _time_s(space, _CPU_CLOCK)
        ending = Ending.NONE.value
        if not shared.contexts[descriptor]:
            ending = _attend(shared, space, descriptor)
        elif libc.read(descriptor, address_of(space.clock, 0), 8) > 0:  # or others were quicker
            _ask_source(shared, space, HELP, descriptor)
        if ending:
            return descriptor, ending
        if control.core_share < 1:
            paid_s = _keep_to_share(shared, space, _time_s(space, _CPU_CLOCK) - cpu_s, paid_s)
