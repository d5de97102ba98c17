"""What a worker's last report lets the log take, once that worker is away."""

import numpy as np
import pytest

from graphtide.log.messages import Progress
from graphtide.log.sequencer.admission import REPORT_LIFE_S, Admission
from graphtide.metadata.worker_status import refusing_at
from graphtide.model.files import load_model, stand_in
from graphtide.node.worker.capacity import Capacity
from graphtide.protocol.updates import Op, encode
from graphtide.system.memory import Memory
from tests.dataflow.test_reserve import batch
from tests.node.worker.test_capacity import MIB, reserve_of

ROWS = 50_000
AMONG_FEW = encode(batch(Op.ADD_EDGE, *np.random.default_rng(0).integers(20_000, size=(2, ROWS))))


def admission_at(now_s, hard=None, doublings=()):
    capacity = Capacity("w", load_model(stand_in()), workers=1, cores=1)
    memory = Memory(205 * MIB, 2048 * MIB, "--memory-limit")
    capacity.note(0, memory, reserve_of(doublings=doublings), 0, hard or {})
    admission = Admission(None)
    admission.note_serving({0: 1})
    admission.note_progress(Progress(0, 0, 0, room=capacity.room), 0)
    for each_s in (0, now_s):
        assert admission.is_open(0, each_s) and admission.room(each_s)
    return admission


def rows_taken(record):
    admission = admission_at(2 * REPORT_LIFE_S)
    return admission.last_room // admission.charges([record])[0] * ROWS


def test_an_empty_worker_of_2_gib_that_is_away_leaves_room_for_54_mb_of_additions():
    assert rows_taken(AMONG_FEW) >= 3_000_000


def test_what_may_cost_the_worst_pays_in_full():
    ids, rows = np.arange(ROWS), np.ones((ROWS, 16), np.float32)
    dear = batch(Op.ADD_EDGE, ids, ids + ROWS), batch(Op.SET_FEATURES, ids % 9, rows=rows)
    away_s = 2 * REPORT_LIFE_S
    assert admission_at(away_s).charges([*map(encode, dear), b"", b"junk"]) == [ROWS, ROWS, 0, 0]
    for near in ({"hard": {"hubs": refusing_at("hubs") - 0.01}}, {"doublings": [(1000, 4000)]}):
        assert admission_at(away_s, **near).charges([AMONG_FEW]) == [ROWS]


@pytest.mark.xfail(
    strict=True, reason="journal/bugs/known_k27_additions_refused_while_a_worker_is_away.md"
)
def test_so_it_does_if_only_different_batches_share_vertices():
    ids = np.arange(ROWS)
    assert rows_taken(encode(batch(Op.ADD_EDGE, ids, ids + ROWS))) >= 3_000_000
