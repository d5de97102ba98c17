"""What a worker's last report lets the log take, once that worker is away."""

import pytest

from graphtide.log.messages import Progress
from graphtide.log.sequencer.admission import REPORT_LIFE_S, Admission
from graphtide.model.files import load_model, stand_in
from graphtide.node.memory import Memory
from graphtide.node.worker.capacity import Capacity
from tests.node.worker.test_capacity import MIB, reserve_of


@pytest.mark.xfail(
    strict=True, reason="journal/bugs/known_k27_additions_refused_while_a_worker_is_away.md"
)
def test_an_empty_worker_of_2_gib_that_is_away_leaves_room_for_54_mb_of_additions():
    capacity = Capacity("w", load_model(stand_in()), workers=1, cores=1)
    capacity.note(0, Memory(205 * MIB, 2048 * MIB, "--memory-limit"), reserve_of(), 0, {})
    admission = Admission(None)
    admission.note_serving({0: 1})
    admission.note_progress(Progress(0, 0, 0, room=capacity.room), 0)
    admission.room(0)
    assert admission.room(2 * REPORT_LIFE_S) >= 3_000_000
