"""Dropping what snapshots and checkpoints have made unnecessary.

A batch goes only if it is at or before the safe position, or can never be committed: a cut's trim
offsets promise that of everything below them. A cut goes only if its batches may, and a checkpoint
covers it. The log start is moved first, so a reader that misses a record can learn why. Every step
is safe to repeat, and safe for a deposed sequencer to take.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable

import msgspec

from graphtide.log.connection import Log
from graphtide.log.cuts import LOG_START_KEY, LogStart, as_log_start, locate
from graphtide.log.nats.client.streams import ORDER, SHARDS, NatsStream
from graphtide.log.registry import Registry
from graphtide.log.rpc import if_answered
from graphtide.log.sequencer.checkpoints import save_state
from graphtide.log.sequencer.state import SequencerState

STEP_BYTES = 16 << 20  # a stream stores nothing while it is trimmed, which takes over 1 ms an MB
_REST_PER_STEP = 3.0  # times as long as the step took


class GracePeriod:
    """Keeps what snapshots cover for a while, for workers who are absent or behind. No I/O."""

    def __init__(self, length_s: float) -> None:
        self._length_s = length_s
        self._waiting: deque[tuple[int, float]] = deque()  # safe positions, and when they were seen

    def note(self, safe_position: int, now_s: float) -> None:
        self._waiting.append((safe_position, now_s))

    def release(self, have_all_reached: Callable[[int], bool], now_s: float) -> int | None:
        """The latest position whose wait has ended since the last call, if any."""
        released = None
        while self._waiting:
            position, since_s = self._waiting[0]
            if now_s - since_s < self._length_s and not have_all_reached(position):
                break
            released, _ = self._waiting.popleft()
        return released


async def last_offsets(log: Log) -> dict[int, int]:
    """By shard, of those that have stored anything and whose leaders answer."""
    found = await asyncio.gather(*(if_answered(shard.health(log)) for shard in SHARDS))
    return {
        shard: health.last_sequence
        for shard, health in enumerate(found)
        if health and health.last_sequence
    }


async def trim(log: Log, state: SequencerState, safe_position: int) -> LogStart:
    """Trim behind `safe_position`, which snapshots cover. Raises `NoAnswer`."""
    registry = Registry(log)
    checkpoint = await save_state(log, state)
    entry = await registry.get(LOG_START_KEY)
    old = as_log_start(entry)
    cut = await locate(log, safe_position, old)
    if cut is None or cut.start < old.position:
        return old
    index = max(old.index, min(cut.index, checkpoint.index))
    offsets = max(old.trim_offsets, tuple(cut.trim_offsets))  # none falls from one cut to the next
    new = LogStart(index, cut.start, max(old.stored_bytes, cut.stored_bytes), offsets)
    if new != old:
        value, revision = msgspec.json.encode(new), entry.revision if entry else 0
        if not await registry.compare_and_set(LOG_START_KEY, value, revision):
            return old
    for stream, sequence in [*zip(SHARDS, offsets, strict=True), (ORDER, index)]:
        await trim_in_steps(log, stream, sequence)
    return new


async def trim_in_steps(log: Log, stream: NatsStream, sequence: int) -> None:
    """Drop the records before `sequence`, and let writes through in between. Raises `NoAnswer`."""
    health = await stream.health(log)
    records = health.last_sequence + 1 - health.first_sequence
    step = max(1, STEP_BYTES * records // max(1, health.size_bytes))
    for end in range(health.first_sequence + step, sequence, step):
        began_s = time.monotonic()
        await stream.trim(log, end)
        await asyncio.sleep(_REST_PER_STEP * (time.monotonic() - began_s))
    await stream.trim(log, sequence)
