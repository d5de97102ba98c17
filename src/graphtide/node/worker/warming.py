"""A whole copy that has just been built says that it is *warming*, so that others take its reads.

It is fresh as soon as it has nearly caught up, but its windows are still long, and its caches know
nothing of what is read. Both take about as long to mend as its first window took, which is next to
no time for a small graph. If no other copy serves, clients read from it all the same.
"""

import asyncio
from collections.abc import Callable

from graphtide.node.worker.freshness import FRESH_FOR_S

LONGEST_S = 20.0

_LOOK_EVERY_S = 0.1


async def warm_up(
    say: Callable[[bool], None], lag_s: Callable[[], float], rebuild_s: Callable[[], float]
) -> None:
    """Only time with fresh rows counts, since clients send it no reads otherwise."""
    say(True)
    fresh_s = 0.0
    while (is_stale := lag_s() > FRESH_FOR_S) or fresh_s < min(rebuild_s(), LONGEST_S):
        await asyncio.sleep(_LOOK_EVERY_S)
        fresh_s += _LOOK_EVERY_S * (not is_stale)
    say(False)
