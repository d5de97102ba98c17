"""Plants a bug in the real worker processes of whoever has this folder on PYTHONPATH.

Now and then, one arc's delta on one hub is applied `PLANTED_APPLICATIONS` times instead of once.
Nothing crashes, and the graph itself stays right. Only a mistake that shows counts as one: the
delta is not zero, and the hub is not about to be rescanned for having changed its shape.
"""

import functools
import itertools
import os
import sys

HUB_ARCS = 300
CALLS_PER_MISTAKE = 20


def plant(applications: int) -> None:
    import numpy as np

    from graphtide.dataflow import worker
    from graphtide.dataflow.operators.hubs import HubAggregates
    from graphtide.graph.arcs import Arcs

    apply, calls = HubAggregates.apply, itertools.count()

    def with_bug(graph, inputs, takers, arcs):
        is_on_hub = graph.lists.lengths(graph.hubs.vertices.array[arcs.vertices]) > HUB_ARCS
        shows = inputs.versions.rows[arcs.neighbours].any(axis=1) & (arcs.copies != 0)
        victims = np.flatnonzero(is_on_hub & shows & takers[arcs.vertices])
        times = np.ones(len(arcs.copies), np.int64)
        if len(victims) and next(calls) % CALLS_PER_MISTAKE == 0:
            times[victims[0]] = applications
        return Arcs(*(column.repeat(times) for column in arcs[:3]))

    def apply_with_bug(hubs, inputs, state, changed, pushes):
        changed = with_bug(hubs.graph, inputs, state.takes_deltas, changed)
        return apply(hubs, inputs, state, changed, pushes)

    HubAggregates.apply = apply_with_bug
    # A slow machine makes large windows, which are dense and have no delta to get wrong.
    worker.Tuning = functools.partial(worker.Tuning, dense_fraction=100)


if "graphtide.node.worker" in sys.orig_argv:
    plant(int(os.environ["PLANTED_APPLICATIONS"]))
