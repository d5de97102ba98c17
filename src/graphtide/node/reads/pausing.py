"""How long a server asks its clients to pause between reads, so that messages fit its budget.

A client's *cost* is the time in which the server can afford one of its messages. If every client
read as often as it may, the right pause would be the sum of their costs. One that reads less often
counts for that much less. While the pause is short, a worker's remote clients count for more than
they cost, since nobody minds such a wait across machines. A worker that holds up its replica asks
for longer, since all its peers wait for it. Nothing here reads a clock or a socket.
"""

from collections.abc import Sequence
from typing import NamedTuple

LEAST_PAUSE_S = 0.003  # clients gather for this long anyway, so less is not asked for
LONG_PAUSE_S = 0.04  # leaves most of the 100 ms that a read may take across machines
MOST_PAUSE_S = 0.2
LAGGING_FACTOR = 2  # of the pause, up to `LONG_PAUSE_S`
BUSY_READS_PER_S = 20  # a thrifty pause would spare none of the messages of a slower client


class Costs(NamedTuple):
    """For a client on the same machine, and for one on another."""

    local_s: float
    remote_s: float
    thrifty_s: float  # for each busy remote one of several, until the pause is `thrifty_pause_s`
    thrifty_pause_s: float
    least_share: float = 1.0  # of the first two, that counts before a pause passes `LONG_PAUSE_S`


# A read from another machine takes a one-core worker about 0.25 ms, so this is a sixth of the core.
WORKER_COSTS = Costs(local_s=0.00025, remote_s=0.0016, thrifty_s=0.009, thrifty_pause_s=0.018)
RELAY_COSTS = Costs(local_s=0.00025, remote_s=0.0003, thrifty_s=0.0, thrifty_pause_s=0.0)
_MOST_SIXTHS = 4  # at which 50 teams of relays are asked for 20 ms
_LEAST_THRIFTY_PAUSE_S = 0.008


def worker_costs(cores: int) -> Costs:
    """A worker of several cores can spare more of one for messages, and at need a sixth of all."""
    sixths = min(cores, _MOST_SIXTHS)
    costs = Costs._make(cost_s / sixths for cost_s in WORKER_COSTS)
    thrifty_pause_s = max(costs.thrifty_pause_s, _LEAST_THRIFTY_PAUSE_S)
    return costs._replace(thrifty_pause_s=thrifty_pause_s, least_share=sixths / cores)


def next_pause_s(pause_s: float, rates: Sequence[tuple[bool, float]], costs: Costs) -> float:
    """The pause after `pause_s`, given whether each client is remote, and its reads a second."""
    period_s = max(pause_s, LEAST_PAUSE_S)
    local = [min(1.0, per_s * period_s) for is_remote, per_s in rates if not is_remote]
    remote = [min(1.0, per_s * period_s) for is_remote, per_s in rates if is_remote]
    needed_s = sum(local) * costs.local_s + sum(remote) * costs.remote_s
    needed_s = min(needed_s, max(LONG_PAUSE_S, needed_s * costs.least_share))
    busy = sum(is_remote and per_s >= BUSY_READS_PER_S for is_remote, per_s in rates)
    thrifty_s = min(busy * costs.thrifty_s, costs.thrifty_pause_s) if busy > 1 else 0.0
    return min(max(needed_s, thrifty_s), MOST_PAUSE_S)


def pause_to_ask_ms(pause_s: float, *, is_lagging: bool = False) -> int:
    """What answers carry."""
    if is_lagging:
        pause_s = max(pause_s, min(LAGGING_FACTOR * pause_s, LONG_PAUSE_S))
    return round(pause_s * 1000) if pause_s > LEAST_PAUSE_S else 0
