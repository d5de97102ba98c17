"""Giving a stream a clock, times, and removals of all copies.

Times are a few milliseconds apart, so that many are equal, and many fall exactly on a limit.
"""

from collections import defaultdict
from dataclasses import replace

import numpy as np

from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Op, Updates
from graphtide_lab.checkers.oracle.stored_edges import NOT_GIVEN

WITHIN_MS = 12  # what a trial's model should keep, roughly


def with_times(
    random: np.random.Generator, stream: list[Updates], schema: Schema
) -> tuple[list[Updates], list[int]]:
    """The batches, and the clock at each. If the schema has no times, they only gain op 4."""
    steps = random.choice([0, 0, 0, 1, 1, 1, 2, 3, 5, WITHIN_MS], len(stream))
    start = random.choice([0, 2**40 - WITHIN_MS])  # times before 1970, or a carry between words
    clocks = ((start + steps.cumsum()) * schema.has_times).tolist()
    added = defaultdict[tuple[int, ...], list[int]](list)

    def changed(updates: Updates, clock: int) -> Updates:
        op = np.array(updates.op)
        of_clears, of_defaults = random.choice([0, 0.05, 0.5]), random.choice([0, 0.5, 1])
        op[(op == Op.REMOVE_EDGE) & (random.random(len(op)) < of_clears)] = Op.CLEAR_EDGES
        if not schema.has_times or updates.dst is None:
            return replace(updates, op=op)
        times = clock + random.integers(-WITHIN_MS - 2, 5, len(op))
        is_default = random.random(len(op)) < of_defaults
        edges = np.array([updates.src, updates.dst, updates.kind], np.int64).T.tolist()
        for row, (*ends, kind) in enumerate(edges):
            earlier = added[(*sorted(ends), kind)]
            if op[row] == Op.ADD_EDGE:
                earlier.append(clock if is_default[row] else times[row])
            elif earlier and random.random() < 0.9:
                times[row] = earlier[random.integers(len(earlier))]
        time = np.where(is_default, NOT_GIVEN, times).view("datetime64[ms]")
        return replace(updates, op=op, time=time)

    return list(map(changed, stream, clocks)), clocks
