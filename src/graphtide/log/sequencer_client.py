"""Asking the sequencer, and above all asking it for the newest position.

Every answer follows a cut that was made after the request arrived and was then stored by a
majority. A sequencer that has been deposed or cut off cannot store one, so it cannot answer.
"""

import asyncio
import logging

import msgspec

from graphtide.log.connection import RETRY_PAUSE_S, Log, NoAnswer
from graphtide.log.cuts import read_log_start
from graphtide.log.messages import (
    ANY_ROOM,
    AcceptClock,
    AdmissionQuery,
    Probe,
    Progress,
    RecentPositionsQuery,
    Request,
    SequencerAnswer,
    SequencerUsage,
    SourceLag,
    Verdict,
    decode_answer,
    encode_request,
    nonce_of,
    subject_for,
)
from graphtide.log.nats.client.streams import PATIENCE_S
from graphtide.log.sequencer.timekeeping import NO_AGREEMENT
from graphtide.protocol.schema import NO_TIME

logger = logging.getLogger(__name__)


async def ask(log: Log, request: Request, timeout_s: float = PATIENCE_S) -> SequencerAnswer:
    """Send one request to the active sequencer. Raises `NoAnswer`."""
    encoded = encode_request(request)
    reply = await log.request(subject_for(request), encoded, timeout_s)
    if answer := decode_answer(reply.body, nonce_of(encoded)):
        return answer
    await asyncio.sleep(RETRY_PAUSE_S)  # as after any failure, so callers may retry in a plain loop
    raise NoAnswer("the sequencer's answer was damaged on its way")


async def ask_until_answered(log: Log, request: Request, timeout_s: float = 1.0) -> SequencerAnswer:
    """For a request that is safe to repeat."""
    while True:
        try:
            return await ask(log, request, timeout_s)
        except NoAnswer as error:
            logger.debug("asking the sequencer again: %s", error)


async def probe(log: Log, progress: Progress | None = None) -> int:
    """A position that was the newest at some moment during this call. Raises `NoAnswer`.

    A worker that is serving passes its progress, by which writers are held back.
    """
    return (await dated_probe(log, progress))[0]


async def dated_probe(log: Log, progress: Progress | None) -> tuple[int, int]:
    """`probe`, and what the log's clock showed at that moment."""
    answer = await ask(log, Probe(progress), 2 * PATIENCE_S)
    return answer.outcomes[0].position, answer.clock_ms


async def newest_position(log: Log) -> int:
    """`probe` until it is answered."""
    while True:
        try:
            return await probe(log)
        except NoAnswer as error:
            logger.debug("probing again: %s", error)


async def recent_positions(log: Log, is_awaited: bool) -> tuple[list[int], int, float]:
    """The newest position at a moment during this call, and at each `RECENT_STEP_S` before that.

    With them come the log's clock and the sources' lag at that moment. Raises `NoAnswer`.
    """
    answer = await ask(log, RecentPositionsQuery(is_awaited))
    return [each.position for each in answer.outcomes], answer.clock_ms, answer.source_lag_s


class SequencerStatus(msgspec.Struct, frozen=True):
    """The active sequencer, and the extent of the log."""

    node: str
    position: int
    trimmed_position: int
    accepts_writes: bool  # as fast as they come
    usage: SequencerUsage | None = None
    room: int = ANY_ROOM  # for additions
    reason: str = ""  # what holds writes back, or else what limits the room
    crash_looping: tuple[str, ...] = ()  # nodes
    relapsing: tuple[str, ...] = ()  # as in `SequencerAnswer`, like the next
    clock_errors_ms: dict[str, int] = {}
    time_ms: int | None = None  # the clock by which edges expire, if the model has `keep`
    clock_leap_ms: int = 0  # as in `SequencerAnswer`, like the next
    is_full: bool = False
    source_lags: dict[str, SourceLag] = {}  # the worst first


async def sequencer_status(log: Log) -> SequencerStatus:
    """Ask once. Raises `NoAnswer` if no sequencer is active."""
    answer = await ask(log, AdmissionQuery(), timeout_s=1.0)
    [outcome] = answer.outcomes
    trimmed = (await read_log_start(log)).position
    return SequencerStatus(
        answer.sequencer,
        outcome.position,
        trimmed,
        outcome.verdict is Verdict.DONE and answer.share_bytes == ANY_ROOM,
        answer.usage,
        answer.room,
        answer.reason,
        answer.crash_looping,
        answer.relapsing,
        answer.clock_errors_ms,
        None if answer.time_ms == NO_TIME else answer.time_ms,
        answer.clock_leap_ms,
        answer.is_full,
        answer.source_lags,
    )


async def ask_about_clock(log: Log) -> SequencerAnswer:
    """An answer that tells whether the clock is held, which a new sequencer cannot at once."""
    while (answer := await ask_until_answered(log, AdmissionQuery())).reason == NO_AGREEMENT:  # noqa: ASYNC110
        await asyncio.sleep(RETRY_PAUSE_S)
    return answer


async def accept_clock(log: Log) -> int:
    """Follow any leap that holds the clock. Returns its `SequencerAnswer.clock_leap_ms`, or 0."""
    leap_ms = 0
    while (answer := await ask_about_clock(log)).clock_leap_ms:
        leap_ms = answer.clock_leap_ms
        await ask_until_answered(log, AcceptClock(answer.time_ms))
    return leap_ms
