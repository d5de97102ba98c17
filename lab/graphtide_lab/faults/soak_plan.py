"""Which faults a seed stands for. A soak is cut into *periods*, and each has one near its start.

A restart would hide a leak. So one log node and one worker, the *veterans*, are only ever paused.
"""

import random
from collections.abc import Iterator
from itertools import product

from graphtide.cluster.config import ClusterShape
from graphtide_lab.faults.timed import Fault
from graphtide_lab.workloads.choices import Blow, Victim
from graphtide_lab.workloads.scenario import Scenario

# Workers get half of the faults.
_VICTIMS = (*Victim, Victim.WORKER, Victim.WORKER)
_LATEST_START, _LONGEST_DOWN = 1 / 6, 1 / 5  # of a period


def period_starts(scenario: Scenario, period_s: int) -> range:
    """In seconds of the run's clock."""
    first = round(scenario.warm_up_seconds)
    return range(first, first + int(scenario.seconds) // period_s * period_s, period_s)


def draw_faults(scenario: Scenario, period_s: int, replicas: int = 1) -> list[Fault]:
    rng, shape = random.Random(scenario.market.seed), ClusterShape(workers=scenario.workers)
    veterans = frozenset({shape.log_names()[0], next(iter(shape.assignments()))})
    return [
        Fault(
            victim,
            blow,
            at_second=round(start + rng.uniform(0, _LATEST_START) * period_s, 1),
            down_seconds=round(rng.uniform(0.1, 1) * _LONGEST_DOWN * period_s, 1),
            worker=rng.randrange(scenario.workers * replicas),
            only_paused=veterans,
        )
        for start, (victim, blow) in zip(
            period_starts(scenario, period_s), _deal(rng), strict=False
        )
    ]


def _deal(rng: random.Random) -> Iterator[tuple[Victim, Blow]]:
    """Like cards, so that every victim meets every blow before any pair comes much more often."""
    deck = list(product(_VICTIMS, Blow))
    while True:
        yield from rng.sample(deck, len(deck))
