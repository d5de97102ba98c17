"""How a pool's helpers wait for work and find it, without the interpreter lock.

There is one job at a time (`graphtide.kernels.entrance`), with so many *vacancies*. A helper joins
it by taking one, and only then looks at what it is. Closing it withdraws those that are left, so
nobody waits for a helper that is asleep, busy or starved. A *ticket* stands for a task in Python.

Waking a thread takes longer than many a kernel does. So after a job a helper goes on looking for a
moment, yielding its core to anything else that wants it, and only then sleeps on a futex.
"""

import functools
import platform
from collections.abc import Sequence
from typing import Any

import numpy as np
from numba import types

from graphtide.kernels.atomics import compare_and_swap, fetch_add, peek, swap
from graphtide.kernels.c_calls import c_call
from graphtide.kernels.compiling import brief_kernel, c_function, inline, kernel
from graphtide.kernels.entrance import (
    CLOSE,
    CREW,
    FRAME,
    HELP,
    MOST_ARGUMENTS,
    OPEN,
    OWN,
    RESULT_WORDS,
)
from graphtide.kernels.lanes import address_of, aligned_zeros
from graphtide.kernels.parcels import Parcel, unwrap
from graphtide.protocol.arrays import Float64s, Int64s

# The board is the job, and then these, in lines of the cache by who writes them.
_VACANCIES, _TICKETS, _IS_DISMISSED = (OWN + MOST_ARGUMENTS + each for each in range(3))
_CALLS, _SLEEPERS = _VACANCIES + 8, _VACANCIES + 9
_UNFINISHED, _IS_AWAITED = _VACANCIES + 16, _VACANCIES + 17
_WANTED, _UNTAKEN, _CALLER = _VACANCIES + 24, _VACANCIES + 25, _VACANCIES + 29
_PATIENCE, _RESULTS_AT = _VACANCIES + 26, _VACANCIES + 28  # the first is a timespec
_STAMPS = _VACANCIES + 32  # a line for each thread: two timespecs
_LINE = 8  # and after those lines come the results, by vacancy

_LOOKS = 1000  # about 0.3 ms, which spans the Python between two kernels of a window
_IDLE_NS = 200_000_000  # after which a helper leaves, so that a pool needs no closing
_WOKEN_BY_EACH = 3  # since waking takes the waker's time too
_FUTEX = 202 if platform.machine() == "x86_64" else 98
_WAIT, _WAKE = 128, 129

_call, _syscall, _yield = c_call(None), c_call("syscall"), c_call("sched_yield")
_clock_gettime, _MONOTONIC = c_call("clock_gettime"), 1


class Crew:
    """The helpers of a pool of `cores`. One thread at a time may `prepare` and use the job."""

    def __init__(self, cores: int) -> None:
        self._results_at = _STAMPS + cores * _LINE
        words = self._results_at + cores * RESULT_WORDS
        self._board, self._cores = aligned_zeros((1, words), np.int64)[0], cores
        self._board[[_PATIENCE + 1, _RESULTS_AT]] = _IDLE_NS, self._results_at
        self._parcel = Parcel(self._board)
        parts = (*_doors(self._parcel.pointer_type), self._parcel)
        self._board[[OPEN, CLOSE, CREW]] = [each.address for each in parts]
        self.job: int = self._board.ctypes.data
        self.dismiss()  # now, so that no helper has anything to compile
        self.wait_for_a_ticket(0)
        self.admit()

    def prepare(self, caller: int, helpers: int, tables: Sequence[int]) -> None:
        """Before a kernel is called with the `job`. See `OWN` for the tables."""
        self._board[OWN : OWN + len(tables)] = tables
        self._board[_CALLER], self._board[_WANTED] = caller, helpers

    def results(self, like: Any) -> list[Any]:
        """After that call, given what it returned: what the helpers' calls did."""
        first, stop = int(self._board[_UNTAKEN]), int(self._board[_WANTED])
        if like is None:
            return [None] * (stop - first)
        kind = _layout(tuple(map(type, like))) if isinstance(like, tuple) else type(like)
        offset, stride = 8 * (self._results_at + first * RESULT_WORDS), 8 * RESULT_WORDS
        return list(np.ndarray(stop - first, kind, self._board, offset, stride).tolist())

    def last_turns_s(self) -> Float64s:
        """For each thread, when it last joined a job and left it, by `time.monotonic`."""
        lines = self._board[_STAMPS : self._results_at].reshape(self._cores, _LINE)
        return np.asarray(lines[:, 0:4:2] + lines[:, 1:4:2] * 1e-9)

    def give_a_ticket(self) -> None:
        _announce(self._board, _TICKETS, 1, 1)

    def wait_for_a_ticket(self, thread: int) -> bool:
        """Help with jobs meanwhile. False if the helper is to leave."""
        return _serve(self._board, thread)

    def dismiss(self) -> None:
        """Until `admit`, helpers leave as soon as they have nothing in hand."""
        _announce(self._board, _IS_DISMISSED, 1, self._cores)

    def admit(self) -> None:
        _announce(self._board, _IS_DISMISSED, -1, 0)


@functools.cache
def _layout(kinds: tuple[type, ...]) -> np.dtype[np.void]:
    return np.dtype([("", kind) for kind in kinds], align=True)


@functools.cache
def _doors(crew: Any) -> list[Any]:
    return [c_function(each, types.int32(crew)) for each in (_open, _close)]


@inline
def _wake(board: Int64s, helpers: int) -> None:
    if helpers > 0 and peek(board, _SLEEPERS):
        fetch_add(board, _CALLS, 1)
        _syscall(_FUTEX, address_of(board, _CALLS), _WAKE, helpers, 0)


@brief_kernel
def _announce(board: Int64s, cell: int, amount: int, helpers: int) -> None:
    fetch_add(board, cell, amount)
    _wake(board, helpers)


@inline
def _stamp(board: Int64s, thread: int, has_left: bool) -> None:
    _clock_gettime(_MONOTONIC, address_of(board, _STAMPS + thread * _LINE + 2 * has_left))


def _open(crew: Any) -> int:
    board = unwrap(crew)
    _stamp(board, board[_CALLER], False)
    swap(board, _UNFINISHED, board[_WANTED])
    swap(board, _VACANCIES, board[_WANTED])
    _wake(board, min(board[_WANTED], _WOKEN_BY_EACH))
    return 0


def _close(crew: Any) -> int:
    board, looks = unwrap(crew), 0
    _stamp(board, board[_CALLER], True)
    board[_UNTAKEN] = max(0, swap(board, _VACANCIES, 0))
    unfinished = fetch_add(board, _UNFINISHED, -board[_UNTAKEN]) - board[_UNTAKEN]
    while unfinished:
        looks += 1
        if looks < _LOOKS:
            _yield(0)
        else:
            swap(board, _IS_AWAITED, 1)
            _syscall(_FUTEX, address_of(board, _UNFINISHED), _WAIT, unfinished, 0)
            swap(board, _IS_AWAITED, 0)
        unfinished = peek(board, _UNFINISHED)
    return 0


@inline
def _join(board: Int64s, thread: int) -> bool:
    """Help with the job if it has a vacancy, and say whether it had."""
    vacancy = fetch_add(board, _VACANCIES, -1) - 1 if peek(board, _VACANCIES) > 0 else -1
    if vacancy < 0:
        return False
    _wake(board, min(vacancy, _WOKEN_BY_EACH))
    result = address_of(board, board[_RESULTS_AT] + vacancy * RESULT_WORDS)
    _stamp(board, thread, False)
    _call(board[HELP], board[FRAME], thread, result)
    _stamp(board, thread, True)
    if fetch_add(board, _UNFINISHED, -1) == 1 and peek(board, _IS_AWAITED):
        _syscall(_FUTEX, address_of(board, _UNFINISHED), _WAKE, 1, 0)
    return True


@inline
def _sleep(board: Int64s) -> bool:
    """False if nobody has called for a long time."""
    calls = peek(board, _CALLS)
    fetch_add(board, _SLEEPERS, 1)
    is_wanted = max(peek(board, _VACANCIES), peek(board, _TICKETS), peek(board, _IS_DISMISSED)) > 0
    if not is_wanted:
        _syscall(_FUTEX, address_of(board, _CALLS), _WAIT, calls, address_of(board, _PATIENCE))
    fetch_add(board, _SLEEPERS, -1)
    return is_wanted or peek(board, _CALLS) != calls  # type: ignore[no-any-return]


@kernel
def _serve(board: Int64s, thread: int) -> bool:
    looks = 0
    while not peek(board, _IS_DISMISSED):
        tickets = peek(board, _TICKETS)
        if _join(board, thread):
            looks = _LOOKS
        elif tickets:
            if compare_and_swap(board, _TICKETS, tickets, tickets - 1):
                return True
        elif looks:
            looks -= 1
            _yield(0)
        elif not _sleep(board):
            break
    return False
