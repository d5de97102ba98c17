"""Asking the log nodes for the time. `graphtide.log.sequencer.timekeeping` judges the answers."""

import asyncio
import contextlib
import math
import secrets
import time
from collections.abc import Callable

import msgspec

from graphtide.log.connection import Log
from graphtide.log.nats.client.streams import COPIES
from graphtide.log.rpc import answering, scatter_gather
from graphtide.log.sequencer.timekeeping import Reading, Timekeeper

ASKING_INTERVAL_S = 0.15

_SUBJECT = "log.time"
_PATIENCE_S = 0.5  # for two answers, which are thus never further apart than this
_LAST_PATIENCE_S = 0.05  # and then for the third


def telling_the_time(
    log: Log, read_own: Callable[[], Reading], keeper: Timekeeper
) -> contextlib.AbstractContextManager[None]:
    """Answer for this log node, for as long as the block runs."""
    return answering(log, _SUBJECT, lambda: msgspec.msgpack.encode(keeper.with_count(read_own())))


def own_clocks(node: str, machine: str) -> Callable[[], Reading]:
    """For one run of a sequencer."""
    incarnation = secrets.token_hex(8)
    return lambda: msgspec.structs.replace(_read_own(node, incarnation), machine=machine)


def _read_own(node: str, incarnation: str) -> Reading:
    clocks_s = time.time(), time.clock_gettime(time.CLOCK_BOOTTIME)  # which counts during sleep
    return Reading(node, incarnation, int(1000 * clocks_s[0]), int(1000 * clocks_s[1]))


async def ask_clocks(
    log: Log, take: Callable[[Reading], bool], timeout_s: float, repeat_after_s: float = math.inf
) -> None:
    """`take` the log nodes' answers until it says enough, or the time is up."""
    decode = msgspec.msgpack.Decoder(Reading).decode
    await scatter_gather(
        log, [_SUBJECT], lambda body: take(decode(body)), timeout_s, repeat_after_s
    )


async def read_clocks(log: Log) -> list[Reading]:
    """Of the log nodes that answer soon."""
    readings: dict[str, Reading] = {}
    now = asyncio.get_running_loop().time
    asked_s = now()

    def take(reading: Reading) -> bool:
        if now() - asked_s > _PATIENCE_S:  # this process was paused
            return True
        readings[reading.node] = reading
        if len(readings) == 2 and last_call.when() is None:
            last_call.reschedule(now() + _LAST_PATIENCE_S)
        return len(readings) == COPIES

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None) as last_call:
            await ask_clocks(log, take, _PATIENCE_S)
    return list(readings.values())


async def real_time_ms(log: Log) -> tuple[int, bool]:
    """For a new cluster's clock, and whether it has the word of only one machine.

    It waits for all three nodes, since any one may be wrong.
    """
    while len(readings := await read_clocks(log)) < COPIES:  # noqa: ASYNC110
        await asyncio.sleep(ASKING_INTERVAL_S)
    keeper = Timekeeper()
    keeper.note(readings, 0.0)
    return keeper.least_ms(0.0), keeper.is_on_one_machine
