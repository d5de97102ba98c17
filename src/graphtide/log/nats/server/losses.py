"""Whether the records of a block that has vanished were trimmed or replaced, or are lost."""

from collections.abc import Mapping

from graphtide.log.connection import Log
from graphtide.log.nats.server.raft import holdings
from graphtide.log.nats.streams import REGISTRY
from graphtide.log.registry import Registry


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
