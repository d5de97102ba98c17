"""Whether records that are gone from a copy were trimmed or replaced, or are lost."""

from collections.abc import Mapping

from graphtide.log.connection import Log, NoAnswer
from graphtide.log.cuts import LOG_START_KEY, LogStart, as_log_start, locate
from graphtide.log.nats.client.streams import CHECKPOINTS, ORDER, REGISTRY, SHARDS, NatsStream
from graphtide.log.nats.server.raft import holdings
from graphtide.log.registry import Entry, Registry
from graphtide.log.sequencer.checkpoints import CHECKPOINT_KEY, as_checkpoint


async def count_needless(log: Log, stream: str, gone: int) -> int:
    """How many of a stream's first records the log is known not to need. Not for the registry.

    Each trim is recorded in the registry before it is made. So if this is less than the number that
    were `gone` from a copy before the call, no trim took them. To say so, it waits for a majority.
    Raises `NoAnswer`.
    """
    registry = Registry(log)
    key = CHECKPOINT_KEY if stream == CHECKPOINTS.name else LOG_START_KEY
    for read in registry.peek, registry.get:
        needless = max(0, await _first_needed(log, stream, await read(key), gone) - 1)
        if needless >= gone:
            break
    return needless


async def _first_needed(log: Log, stream: str, entry: Entry | None, gone: int) -> int:
    if entry is None:
        return 0
    if stream == CHECKPOINTS.name:
        return as_checkpoint(entry).parts[0]
    start = as_log_start(entry)
    if stream == ORDER.name:
        return start.index
    shard = SHARDS.index(NatsStream(stream))
    return (
        start.trim_offsets[shard] if start.trim_offsets else await _look_up(log, start, shard, gone)
    )


async def _look_up(log: Log, start: LogStart, shard: int, gone: int) -> int:
    """A trim offset that an earlier release left only in a cut. Raises `NoAnswer`."""
    last_index = (await ORDER.health(log)).last_sequence
    if cut := await locate(log, start.position, start):
        is_latest = cut.end > start.position or cut.index >= last_index
        if is_latest or cut.trim_offsets[shard] > gone:
            return cut.trim_offsets[shard]
    raise NoAnswer("a copy that lags may have misled the search for the log's start")


async def are_needed(
    log: Log, system: Log, node: str, stream: str, last_sequences: Mapping[bytes, int]
) -> bool:
    """Raises `NoAnswer`. For the registry, it waits for as long as that has no majority."""
    if stream == REGISTRY.name:
        return await _has_current_entry(Registry(log), last_sequences)
    held = (await holdings(system, node)).get(stream)
    if held is None or not held.messages:
        return False
    return any(held.first_seq <= each <= held.last_seq for each in last_sequences.values())


async def _has_current_entry(registry: Registry, revisions: Mapping[bytes, int]) -> bool:
    """A server does not say where its gaps are. But it drops no entry that is still current."""
    keys, _ = await registry.keys()
    for key in keys:
        revision = revisions.get(f"{REGISTRY.name}.{key}".encode())
        if revision and (entry := await registry.get(key)) and entry.revision == revision:
            return True
    return False
