"""Dropping what snapshots and checkpoints have made unnecessary.

A batch goes only if it is at or before the safe position, or can never be committed: a cut's trim
offsets promise that of everything below them. A cut goes only if its batches may, and a checkpoint
covers it. The log start is moved first, so a reader that misses a record can learn why. Every step
is safe to repeat, and safe for a deposed sequencer to take.
"""

import asyncio
import time

import msgspec

from graphtide.log.connection import Log
from graphtide.log.cuts import LOG_START_KEY, LogStart, as_log_start, locate
from graphtide.log.nats.streams import ORDER, SHARDS, NatsStream
from graphtide.log.registry import Registry
from graphtide.log.sequencer.checkpoints import save_state
from graphtide.log.sequencer.state import SequencerState

STEP_BYTES = 16 << 20  # a stream stores nothing while it is trimmed, which takes over 1 ms an MB
_REST_PER_STEP = 3.0  # times as long as the step took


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
    new = LogStart(index, cut.start, max(old.stored_bytes, cut.stored_bytes))
    if new != old:
        value, revision = msgspec.json.encode(new), entry.revision if entry else 0
        if not await registry.compare_and_set(LOG_START_KEY, value, revision):
            return old
    for stream, sequence in [*zip(SHARDS, cut.trim_offsets, strict=True), (ORDER, index)]:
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
