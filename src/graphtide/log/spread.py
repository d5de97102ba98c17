"""The spread list in the registry: see `graphtide.graph.spread`. Nothing ever leaves it."""

import numpy as np

from graphtide.graph.spread import LONGEST_LIST
from graphtide.log.registry import Registry
from graphtide.protocol.arrays import Int64s

SPREAD_KEY = "spread"


async def extend_spread_list(registry: Registry, ids: Int64s) -> Int64s:
    """Append those of the distinct ids that are new, while there is room. Returns the list."""
    while True:
        value, revision = await registry.get(SPREAD_KEY) or (b"", 0)
        listed = np.frombuffer(value, np.int64).copy()
        is_listed = np.isin(ids, listed, assume_unique=True)  # or NumPy hashes them, with no key
        longer = np.concatenate([listed, ids[~is_listed]])[:LONGEST_LIST]
        if len(longer) == len(listed):
            return listed
        if await registry.compare_and_set(SPREAD_KEY, longer.tobytes(), revision) is not None:
            return longer
