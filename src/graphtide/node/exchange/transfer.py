"""The kernel that moves bytes on all of a worker's links, without the interpreter lock.

It writes the buffers that it is given, and reads frames (`graphtide.node.exchange.link`) into an
*arena*, one after another. It never takes anything beyond the end of a peer's part of the round.

Among many workers a round is dozens of small messages, and nothing can follow until a whole *hop*
has arrived. So a pass neither returns to Python for each, nor wakes up for each.
"""

import errno
import select
import time
from typing import NamedTuple

import numpy as np

from graphtide.dataflow.ports import MAX_CHUNK_BYTES
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import load_word
from graphtide.node.reads.openssl import OpenSslFunctions, move_records
from graphtide.node.reads.system_calls import (
    clock_gettime,
    errno_location,
    poll,
    read,
    recv,
    writev,
)
from graphtide.protocol.arrays import Bytes, Int32s, Int64s

# The columns of a link. Those from `LENGTH` to `FILLED` are of the frame that is being read.
DESCRIPTOR, MAY_READ, STATE, LENGTH, CHANNEL, ARENA, OFFSET, ADDRESS, FILLED = range(9)
# OpenSSL's object or 0, and whether that may hold bytes which `poll` cannot see.
SESSION, MAY_BE_BUFFERED = range(9, 11)
HOP, HAS_BEGUN = range(11, 13)  # its hop as a bit, and whether anything of this round has come
FIRST_UNSENT, QUEUED, HAS_MORE, LINK_COLUMNS = range(13, 17)
ENDED, UNPLACED, PLACED = range(3)  # as a `STATE`: whether that frame has room in an arena yet
# The cells of `Transfer.status`. A pass sets those from `FRAMES` on.
ROUND, ARENA_NUMBER, ARENA_USED, FRAMES, SENT, RECEIVED, SLEPT_NS, FAILED_LINK, DETAIL = range(9)
STATUS_CELLS = DETAIL + 1
# Why a pass ends. `DETAIL` has an errno, or the header that was refused.
QUIET, BUSY, ARENA_FULL, CLOSED, SEND_FAILED, RECEIVE_FAILED, BAD_HEADER, TLS_ENDED = range(8)

_GOES_ON = -1
_HEADER_BYTES = 8
_LONGEST_PASS_NS = 4_000_000  # once there is news, since helpers may be waiting for jobs
# The longest that a link's first bytes may wait for another link's. Large frames are work, which
# should not pile up until the hop ends.
_DOZE_NS, _SHORT_DOZE_NS, _LARGE_FRAME_BYTES = 20_000_000, 2_000_000, 8 << 10
_READ, _WRITE = select.POLLIN, select.POLLOUT
_EAGAIN, _EINTR, _CLOCK = errno.EAGAIN, errno.EINTR, time.CLOCK_MONOTONIC


class Transfer(NamedTuple):
    """All that a pass reads and changes."""

    links: Int64s  # [links, LINK_COLUMNS]
    unsent: Int64s  # [links, buffers, 2]: `struct iovec`, each an address and a length
    polled: Int32s  # [links + 1, 2]: `struct pollfd`. The last is the alarm's
    frames: Int64s  # [frames, 5]: link, arena, offset, length and channel. Length 0 ends a link
    status: Int64s
    scratch: Int64s  # [2]
    arena: Bytes
    openssl: OpenSslFunctions


@inline
def _now_ns(transfer: Transfer) -> int:
    clock_gettime(_CLOCK, transfer.scratch.ctypes.data)
    return transfer.scratch[0] * 1_000_000_000 + transfer.scratch[1]  # type: ignore[no-any-return]


@inline
def _word_at(transfer: Transfer, address: int) -> int:
    return load_word(transfer.arena, address - np.int64(transfer.arena.ctypes.data))  # type: ignore[no-any-return]


@inline
def _failure(transfer: Transfer, link: int, reason: int) -> int:
    """After a call has failed: `reason`, unless it would only have blocked."""
    if transfer.links[link, SESSION]:
        transfer.status[FAILED_LINK] = link
        return TLS_ENDED
    code = _word_at(transfer, errno_location()) & 0xFFFFFFFF
    if code in (_EAGAIN, _EINTR):
        return _GOES_ON
    transfer.status[FAILED_LINK], transfer.status[DETAIL] = link, code
    return reason


@inline
def _write(transfer: Transfer, own: Int64s, buffers: Int64s) -> int:
    """How many bytes the link took, or -1."""
    if not own[SESSION]:
        return writev(own[DESCRIPTOR], buffers.ctypes.data, len(buffers))
    openssl, total = transfer.openssl, 0
    for buffer in buffers:
        count = move_records(openssl, openssl.write, own[SESSION], buffer[0], buffer[1])
        if count < 0:
            return -1
        total += count
        if count < buffer[1]:
            break
    return total


@inline
def _read(transfer: Transfer, own: Int64s, size: int) -> int:
    """How many more bytes of its frame the link had, or -1. Without TLS, 0 is the link's end."""
    address = own[ADDRESS] + own[FILLED]
    if not own[SESSION]:
        return recv(own[DESCRIPTOR], address, size, 0)
    count = move_records(transfer.openssl, transfer.openssl.read, own[SESSION], address, size)
    own[MAY_BE_BUFFERED] = count == size
    return count


@inline
def _send(transfer: Transfer, link: int) -> int:
    own, unsent = transfer.links[link], transfer.unsent[link]
    first = own[FIRST_UNSENT]
    count = _write(transfer, own, unsent[first : own[QUEUED]])
    if count < 0:
        return _failure(transfer, link, SEND_FAILED)
    transfer.status[SENT] += count
    while first < own[QUEUED] and count >= unsent[first, 1]:
        count -= unsent[first, 1]
        first += 1
    if count:
        unsent[first, 0] += count
        unsent[first, 1] -= count
    own[FIRST_UNSENT] = first
    return _GOES_ON


@inline
def _place(transfer: Transfer, own: Int64s) -> bool:
    """Give a payload and the header after it room, aligned to 8 bytes, if there is any."""
    status = transfer.status
    offset = status[ARENA_USED]
    if offset + own[LENGTH] + _HEADER_BYTES > len(transfer.arena):
        return False
    status[ARENA_USED] += (own[LENGTH] + _HEADER_BYTES + 7) // 8 * 8
    own[STATE], own[ARENA], own[OFFSET], own[FILLED] = PLACED, status[ARENA_NUMBER], offset, 0
    own[ADDRESS] = np.int64(transfer.arena.ctypes.data) + offset
    return True


@inline
def _report(transfer: Transfer, link: int) -> None:
    own, frame = transfer.links[link], transfer.frames[transfer.status[FRAMES]]
    frame[0], frame[1], frame[2] = link, own[ARENA], own[OFFSET]
    frame[3], frame[4] = own[LENGTH], own[CHANNEL]
    transfer.status[FRAMES] += 1


@inline
def _end_frame(transfer: Transfer, link: int) -> bool:
    """Report it, and say whether the header after it is one of this round."""
    own = transfer.links[link]
    header = _word_at(transfer, own[ADDRESS] + own[LENGTH])
    length, number = header & 0xFFFFFFFF, header >> 32 & 0xFFFF
    if number != transfer.status[ROUND] or length > MAX_CHUNK_BYTES:
        transfer.status[FAILED_LINK], transfer.status[DETAIL] = link, header
        return False
    if own[LENGTH]:
        _report(transfer, link)
    own[STATE], own[LENGTH], own[CHANNEL] = UNPLACED, length, header >> 48 & 0xFFFF
    if length == 0:
        own[STATE] = ENDED
        _report(transfer, link)
    return True


@inline
def _receive(transfer: Transfer, link: int) -> int:
    """Read at most one chunk, so that no link keeps the others from the arena."""
    own, frames = transfer.links[link], transfer.status[FRAMES]
    while own[STATE] != ENDED and transfer.status[FRAMES] == frames:
        if own[STATE] == UNPLACED and not _place(transfer, own):
            return ARENA_FULL
        missing = own[LENGTH] + _HEADER_BYTES - own[FILLED]
        count = _read(transfer, own, missing)
        if count < 0:
            return _failure(transfer, link, RECEIVE_FAILED)
        if count == 0 and not own[SESSION]:
            transfer.status[FAILED_LINK] = link
            return CLOSED
        own[FILLED] += count
        own[HAS_BEGUN] |= count > 0
        transfer.status[RECEIVED] += count
        if count < missing:
            break
        if not _end_frame(transfer, link):
            return BAD_HEADER
    return _GOES_ON


@inline
def _choose_events(transfer: Transfer) -> tuple[bool, bool]:
    """Says whether any link is to be polled, and whether any has sent all and could have more."""
    is_any_polled = wants_more = False
    for link in range(len(transfer.links)):
        own = transfer.links[link]
        is_sending = own[FIRST_UNSENT] < own[QUEUED]
        events = _WRITE * is_sending | _READ * (own[MAY_READ] != 0 and own[STATE] != ENDED)
        transfer.polled[link, 0], transfer.polled[link, 1] = (
            own[DESCRIPTOR] if events else -1,
            events,
        )
        is_any_polled |= events != 0
        wants_more |= own[HAS_MORE] != 0 and not is_sending
    return is_any_polled, wants_more


@inline
def _open_hops(transfer: Transfer) -> int:
    """A bit for each that has a link which has not ended."""
    hops = 0
    for own in transfer.links:
        hops |= own[HOP] * (own[STATE] != ENDED)
    return hops


@inline
def _watch_few(transfer: Transfer) -> bool:
    """Of a hop's links that have yet to begin, wait for only one. Says whether that left any out.

    The hop cannot end before that one has begun.
    """
    watched, is_any_left_out = 0, False
    for link in range(len(transfer.links)):
        own = transfer.links[link]
        if transfer.polled[link, 1] == _READ and not own[HAS_BEGUN]:
            if watched & own[HOP]:
                transfer.polled[link, 0], is_any_left_out = -1, True
            watched |= own[HOP]
    return is_any_left_out


@inline
def _poll_now(transfer: Transfer) -> int:
    """How many descriptors are ready. Bytes inside OpenSSL count as being there to read."""
    polled = transfer.polled
    ready = max(0, poll(polled.ctypes.data, len(polled), 0))
    for link in range(len(transfer.links)):
        if transfer.links[link, MAY_BE_BUFFERED] and polled[link, 1] & _READ:
            polled[link, 1] |= _READ << 16
            ready += 1
    return ready


@inline
def _serve_links(transfer: Transfer) -> int:
    """After an error or a hang-up it tries each direction that was polled, and one will fail."""
    outcome = _GOES_ON
    for link in range(len(transfer.links)):
        asked, found = transfer.polled[link, 1] & 0xFFFF, transfer.polled[link, 1] >> 16
        sent = _send(transfer, link) if asked & _WRITE and found & ~_READ else _GOES_ON
        if sent != _GOES_ON:
            return sent
        if asked & _READ and found & ~_WRITE:
            outcome = max(outcome, _receive(transfer, link))
        if outcome > ARENA_FULL:
            break
    return outcome


@kernel
def move(transfer: Transfer, least_ns: int, most_ns: int, enough_bytes: int) -> int:
    """One pass. Returns why it ended.

    It waits for the links until `least_ns` have passed, and then until `most_ns` unless there is
    *news*: frames of `enough_bytes`, the end of a hop, the alarm, or a link that has run dry.
    """
    status, polled, began_ns = transfer.status, transfer.polled, _now_ns(transfer)
    status[FRAMES:] = 0
    has_rung = is_lively = False
    hops = _open_hops(transfer)
    while True:
        is_any_polled, wants_more = _choose_events(transfer)
        has_enough = status[FRAMES] > 0 and status[RECEIVED] >= enough_bytes
        has_news = has_rung or wants_more or has_enough or _open_hops(transfer) != hops
        now_ns = _now_ns(transfer)
        is_full = status[FRAMES] + 2 * len(transfer.links) > len(transfer.frames)
        if is_full or (has_news and now_ns - began_ns > _LONGEST_PASS_NS):
            return BUSY
        ready = _poll_now(transfer)
        if ready == 0:
            # Once the links have nothing left to do, the round may be over.
            is_done = not is_any_polled and (has_news or status[SENT] + status[FRAMES] > 0)
            left_ns = began_ns + (least_ns if has_news else max(least_ns, most_ns)) - now_ns
            if is_done or left_ns <= 0:
                return QUIET
            if is_lively and _watch_few(transfer):
                are_large = status[RECEIVED] > status[FRAMES] * _LARGE_FRAME_BYTES
                left_ns = min(left_ns, _SHORT_DOZE_NS if are_large else _DOZE_NS)
            ready = poll(polled.ctypes.data, len(polled), (left_ns + 999_999) // 1_000_000)
            status[SLEPT_NS] += _now_ns(transfer) - now_ns
        is_lively = ready > 0
        if is_lively:
            if polled[-1, 1] >> 16:
                read(polled[-1, 0], transfer.scratch.ctypes.data, 8)
                has_rung = True
            outcome = _serve_links(transfer)
            if outcome != _GOES_ON:
                return outcome
