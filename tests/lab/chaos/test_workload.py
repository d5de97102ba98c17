from itertools import combinations, groupby

import numpy as np
import pytest

from graphtide import Op
from graphtide.model.files import stand_in
from graphtide_lab.checkers.chain_reference import TOLERANCE
from graphtide_lab.checkers.oracle import Oracle
from graphtide_lab.workloads.checked import witnessed
from graphtide_lab.workloads.checked.batches import BALLAST, join

SOURCES = 9
BATCHES_PER_S = 15
WORKLOAD = witnessed.WitnessedWorkload(witnessed.WIDTH)


@pytest.mark.slow
def test_hubs_rise_and_fall_and_every_op_is_used() -> None:
    rng = np.random.default_rng(0)
    streams = [witnessed.CoreStream(rng, SOURCES) for _ in range(SOURCES)]
    oracle = Oracle(stand_in())
    oracle.apply(WORKLOAD.updates(WORKLOAD.initial()))
    ops: set[int] = set()
    neighbours: dict[int, list[int]] = {
        hub: [] for hub in witnessed.CORE_IDS[witnessed.TIDAL_HUBS].tolist()
    }
    for tick in range(int(3 * witnessed.TIDE_PERIOD_S * BATCHES_PER_S)):
        batches = [stream.next_updates(tick / BATCHES_PER_S) for stream in streams]
        oracle.apply(updates := WORKLOAD.updates(join(batches, witnessed.WIDTH)))
        ops.update(np.asarray(updates.op).tolist())
        for hub, counts in neighbours.items():
            counts.append(len({src + dst for src, dst, _ in oracle.edges if hub in (src, dst)}))
    assert ops == set(Op)
    for counts in neighbours.values():
        extremes = [count > 400 for count in counts if not 60 <= count <= 400]
        assert len(list(groupby(extremes))) >= 5


def test_a_witness_looks_different_after_each_application() -> None:
    oracle, batch, rows = Oracle(stand_in()), WORKLOAD.trifle(), []
    for _ in range(5):
        rows.append(oracle.embeddings(WORKLOAD.ids(batch.src[-1:])))
        oracle.apply(WORKLOAD.updates(batch))
    for one, other in combinations(rows, 2):
        assert np.abs(one - other).max() > 100 * TOLERANCE


def test_no_vertex_of_the_core_is_taken_for_ballast() -> None:
    assert (witnessed.CORE_IDS // BALLAST != 1).all()
