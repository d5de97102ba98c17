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

    from graphtide.dataflow import deltas, worker
    from graphtide.dataflow.operators.layer import Layer
    from graphtide.graph.blocks import MAX_LENGTH, TAG_BITS

    run, apply_arcs, calls, reshaped = Layer.run, deltas.apply_arcs, itertools.count(), []

    def noting_run(layer, changes):
        reshaped[:] = changes.reshaped
        return run(layer, changes)

    def apply_arcs_with_bug(state, sources, mirrored, arcs):
        is_on_hub = sources.heads[arcs.homes] & MAX_LENGTH > HUB_ARCS
        shows = mirrored[arcs.keys >> TAG_BITS].any(axis=1) & ~np.isin(arcs.homes, reshaped)
        victims = np.flatnonzero(is_on_hub & shows)
        times = np.ones(len(arcs.homes), np.int64)
        if len(victims) and next(calls) % CALLS_PER_MISTAKE == 0:
            times[victims[0]] = applications
        for turn in (1, 2):
            apply_arcs(state, sources, mirrored, arcs.select(times >= turn))

    Layer.run, deltas.apply_arcs = noting_run, apply_arcs_with_bug
    # A slow machine makes large windows, which are dense and have no delta to get wrong.
    worker.Tuning = functools.partial(worker.Tuning, dense_fraction=100)


if "graphtide.node.worker" in sys.orig_argv:
    plant(int(os.environ["PLANTED_APPLICATIONS"]))
