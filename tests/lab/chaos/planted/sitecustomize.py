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
    from queued import Queued

    from graphtide.dataflow import worker
    from graphtide.dataflow.operators.deltas import Deltas

    apply, calls = Deltas._apply, itertools.count()

    def apply_with_bug(deltas, targets, queues, count):
        if count:
            queued, receivers = Queued(targets, queues), targets.hubs
            is_on_hub = deltas._graph.lengths(receivers.hubs.vertices[queued.slots]) > HUB_ARCS
            shows = receivers.versions.rows[queued.senders].any(axis=1) & ~queued.are_pushes
            victims = np.flatnonzero(is_on_hub & shows & queued.are_taken)
            if len(victims) and next(calls) % CALLS_PER_MISTAKE == 0:
                queued.repeat(victims[0], applications)
        apply(deltas, targets, queues, count)

    Deltas._apply = apply_with_bug
    # A slow machine makes large windows, which are dense and have no delta to get wrong.
    worker.Tuning = functools.partial(worker.Tuning, dense_fraction=100)


if "graphtide.node.worker" in sys.orig_argv:
    plant(int(os.environ["PLANTED_APPLICATIONS"]))
