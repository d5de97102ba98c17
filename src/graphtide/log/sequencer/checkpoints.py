"""Saving the sequencer state, so that the cuts it sums up can be trimmed.

A checkpoint is written in parts, and exists once the registry points at it. The one before is
dropped only then. A deposed sequencer may save one too: its sequencer state is old, but true.
"""

import contextlib
import logging

import msgspec

from graphtide.log.connection import Log, NoAnswer
from graphtide.log.cuts import CutReader, Trimmed
from graphtide.log.messages import checksum
from graphtide.log.nats.client.streams import CHECKPOINTS, PART_KEY, SHARDS
from graphtide.log.registry import Entry, Registry
from graphtide.log.sequencer.state import SequencerState, decode_state, encode_state

CHECKPOINT_KEY = "checkpoint"
_PART_BYTES = 1 << 20
_PART_PATIENCE_S = 2.0

logger = logging.getLogger(__name__)


class Checkpoint(msgspec.Struct, frozen=True):
    """Where the sequencer state as of `index` is kept."""

    index: int = 0
    parts: tuple[int, ...] = ()  # sequences in the checkpoint stream
    size_bytes: int = 0
    checksum: int = 0
    cut_bytes: int = 0  # the sequencer state's


async def load_state(log: Log) -> SequencerState:
    """A recent checkpoint, or the empty sequencer state.

    If cuts after it are trimmed, load again.
    """
    while True:
        checkpoint = as_checkpoint(await Registry(log).peek(CHECKPOINT_KEY))
        if not checkpoint.parts:
            return SequencerState(trim_offsets=[0] * len(SHARDS))
        try:
            data = b"".join([await _read_part(log, part) for part in checkpoint.parts])
        except NoAnswer as error:
            logger.info("loading the checkpoint again: %s", error)
            continue
        if checksum(data) == checkpoint.checksum:
            return decode_state(data)
        logger.warning("a copy of checkpoint %d is damaged", checkpoint.index)


async def read_state(log: Log, clock_ms: int) -> SequencerState:
    """The sequencer state as of a time that the log's clock has reached, or later."""
    while True:
        state = await load_state(log)
        with contextlib.suppress(Trimmed), CutReader(log, state.index + 1).listening() as reader:
            while state.clock_ms < clock_ms:
                for cut in await reader.read():
                    state.apply(cut)
            return state


async def save_state(log: Log, state: SequencerState) -> Checkpoint:
    """Save the sequencer state if that is worth it, and return the checkpoint in force.

    Raises `NoAnswer`.

    It is worth it when the cuts since the last one take about as much room as that does, so
    however many writers are remembered, checkpoints cost no more than cuts.
    """
    registry = Registry(log)
    entry = await registry.get(CHECKPOINT_KEY)
    last = as_checkpoint(entry)
    if state.cut_bytes - last.cut_bytes <= last.size_bytes:
        return last
    index, cut_bytes, data = state.index, state.cut_bytes, encode_state(state)
    parts = [
        await CHECKPOINTS.append(log, PART_KEY, data[at : at + _PART_BYTES], None, _PART_PATIENCE_S)
        for at in range(0, len(data), _PART_BYTES)
    ]
    checkpoint = Checkpoint(index, tuple(parts), len(data), checksum(data), cut_bytes)
    revision = entry.revision if entry else 0
    if not await registry.compare_and_set(
        CHECKPOINT_KEY, msgspec.json.encode(checkpoint), revision
    ):
        return last
    # Whoever replaces this one read it first, so all of their parts come later.
    await CHECKPOINTS.trim(log, parts[0])
    return checkpoint


async def _read_part(log: Log, sequence: int) -> bytes:
    found = await CHECKPOINTS.get(log, sequence, _PART_PATIENCE_S)
    return (found or await CHECKPOINTS.get_from_leader(log, sequence)).body


def as_checkpoint(entry: Entry | None) -> Checkpoint:
    """The checkpoint that an entry at `CHECKPOINT_KEY` holds."""
    return msgspec.json.decode(entry.value, type=Checkpoint) if entry else Checkpoint()
