"""When the largest vertices get new features, and which writers send those.

A *giant* has over a million arcs. On the large rig and on a fleet, new features for one come in a
batch and from a writer of their own. So do those of the celebrities and of what is on sale.
"""

import math
from collections import defaultdict
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.marketplace import Purpose, celebrities
from graphtide_lab.workloads.numbering import CELEBRITIES, LISTING_STRIDE
from graphtide_lab.workloads.scenario import (
    FEATURE_FRACTION,
    SALE_FRACTION,
    SALE_TICKS,
    SALE_VERTICES,
    TICKS_PER_SECOND,
    Scenario,
)

GIANT_ARCS = 1_000_000

_MOST_GIANTS = 4096  # 1,000 shares have 65


class GiantWriter(NamedTuple):
    vertex: int
    ticks: list[int]  # rising
    removal: int | None = None  # the one at which it removes the vertex instead


@lru_cache(1)
def timetable(scenario: Scenario) -> list[tuple[int, int]]:
    """The tick and the vertex of each change of features that is not drawn at random."""
    famous = celebrities().tolist()
    changes = [
        (math.ceil(second * TICKS_PER_SECOND), famous[turn % CELEBRITIES])
        for turn, second in enumerate(scenario.celebrity_changes_at)
    ]
    if scenario.workload is Workload.CELEBRITY:
        ticks = range(0, scenario.ticks, TICKS_PER_SECOND // CELEBRITIES)
        changes += [(tick, famous[turn % CELEBRITIES]) for turn, tick in enumerate(ticks)]
    return [(tick, vertex) for tick, vertex in changes + _sales(scenario) if tick < scenario.ticks]


@lru_cache(1)
def kept_apart(scenario: Scenario) -> frozenset[int]:
    """The vertices whose features no ordinary writer sets."""
    if not scenario.is_lean:
        return frozenset()
    top = np.arange(_MOST_GIANTS, dtype=np.int32) * LISTING_STRIDE
    loaded = top[scenario.market.degrees(top) > GIANT_ARCS].tolist()
    return frozenset([*celebrities().tolist(), *loaded, *(each for _, each in _sales(scenario))])


@lru_cache(1)
def writers(scenario: Scenario) -> dict[int, GiantWriter]:
    """By their numbers, which follow those of the ordinary writers.

    Besides the timetable, each vertex gets new features as often as any other in the base stream.
    """
    apart, random = sorted(kept_apart(scenario)), scenario.random(Purpose.GIANTS)
    updates = scenario.updates_per_second * scenario.total_seconds
    ticks = defaultdict(list)
    for tick, vertex in timetable(scenario):
        ticks[vertex].append(tick)
    for vertex in apart:
        count = random.poisson(updates * FEATURE_FRACTION / scenario.market.vertices)
        ticks[vertex] += random.integers(scenario.ticks, size=count).tolist()
    removals = {}
    if (second := scenario.celebrity_removed_at) is not None:
        removals[first := int(celebrities()[0])] = math.ceil(second * TICKS_PER_SECOND)
        ticks[first].append(removals[first])
    changing = [GiantWriter(v, sorted(ticks[v]), removals.get(v)) for v in apart if ticks[v]]
    return dict(enumerate(changing, scenario.writers))


def arcs(scenario: Scenario, vertex: int, tick: int) -> int:
    """About how many a listing has then: those loaded, and what its sales have brought so far."""
    on_sale = sum(
        np.clip(tick - at, 0, SALE_TICKS) for at, each in _sales(scenario) if each == vertex
    )
    updates = on_sale / TICKS_PER_SECOND * scenario.updates_per_second * SALE_FRACTION
    gained = updates / SALE_VERTICES / 2  # three adds for each removal
    return int(scenario.market.degrees(np.array(vertex, np.int32)) + gained)


@lru_cache(1)
def _sales(scenario: Scenario) -> list[tuple[int, int]]:
    """The first tick of each sale, with each of its vertices."""
    if scenario.workload is not Workload.FLASH_SALE:
        return []
    starts = range(0, scenario.ticks, SALE_TICKS)
    return [(at, vertex) for at in starts for vertex in scenario.sale(at // SALE_TICKS).tolist()]
