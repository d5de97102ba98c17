"""What a worker's last report lets the log take, once that worker is away."""

import numpy as np

from graphtide.log.messages import Claim, Commit, Identity, Location, Progress, Verdict
from graphtide.log.sequencer.admission import REPORT_LIFE_S, Admission
from graphtide.log.sequencer.leader import Leader
from graphtide.log.sequencer.state import SequencerState
from graphtide.metadata.worker_status import refusing_at
from graphtide.model.files import load_model, stand_in
from graphtide.node.worker.capacity import Capacity
from graphtide.protocol.updates import Op, encode
from graphtide.system.memory import Memory
from tests.dataflow.test_reserve import batch
from tests.node.worker.test_capacity import MIB, reserve_of

ROWS = 50_000
AMONG_FEW = encode(batch(Op.ADD_EDGE, *np.random.default_rng(0).integers(20_000, size=(2, ROWS))))


def pairs(first: int) -> bytes:
    """Edges that share no vertex."""
    ids = first + np.arange(ROWS)
    return encode(batch(Op.ADD_EDGE, ids, ids + ROWS))


class Outage:
    """An all but empty worker of 2 GiB has reported once, and then fallen silent."""

    def __init__(self, hard=None, doublings=()):
        capacity = Capacity("w", load_model(stand_in()), workers=1, cores=1)
        memory = Memory(205 * MIB, 2048 * MIB, "--memory-limit")
        capacity.note(0, memory, reserve_of(doublings=doublings), 0, hard or {})
        self._state, self._offset, self.now_s = SequencerState([0]), 0, 0.0
        self.take_over()
        self.admission.note_progress(Progress(0, 0, 0, room=capacity.room), 0)
        self.cut()
        self.now_s = 2 * REPORT_LIFE_S
        self.cut()

    def take_over(self):
        self.admission = Admission(None)
        self.admission.note_serving({0: 1})
        self._leader = Leader("s", self._state, self.admission, 1e9, self.now_s)

    def cut(self):
        cut, answers = self._leader.propose(self.now_s)
        self._leader.confirm(cut, self.now_s)
        return answers

    def store(self, *records):
        self._offset += 1
        self._location = Location(0, self._offset, 0, sum(map(len, records)))
        charges = self.admission.charges(self._location, records)
        self._leader.note_stored(self._location, self.now_s, charges)
        return charges

    def commit(self, slot=0):
        claim = Claim(slot, Identity("w", self._offset))
        self._leader.receive("r", Commit(self._location, [claim], 0), self.now_s)
        return self.cut()[0][1].outcomes[0].verdict is Verdict.DONE

    def takes(self, record, times):
        return all(self.store(record) and self.commit() for _ in range(times))


def test_an_empty_worker_of_2_gib_that_is_away_leaves_room_for_54_mb_of_additions():
    assert Outage().takes(AMONG_FEW, 3_000_000 // ROWS)


def test_so_it_does_if_only_different_batches_share_vertices():
    assert Outage().takes(pairs(0), 3_000_000 // ROWS)


def test_and_if_the_sequencer_is_replaced_too():
    outage = Outage()
    outage.take_over()
    assert outage.takes(pairs(0), 3_000_000 // ROWS)


def test_but_not_for_as_many_new_vertices():
    outage = Outage()
    assert not all(outage.takes(pairs(2 * ROWS * each), 1) for each in range(3_000_000 // ROWS))


def test_only_a_batch_that_is_committed_has_paid_for_its_vertices():
    outage, both = Outage(), (pairs(0), pairs(2 * ROWS))
    assert outage.store(*both) == outage.store(*both) == [ROWS, ROWS]
    assert outage.commit(slot=1)
    first, second = outage.store(*both)
    assert first == ROWS > 2 * second


def test_what_may_cost_the_worst_pays_in_full():
    rows = batch(Op.SET_FEATURES, np.arange(ROWS) % 9, rows=np.ones((ROWS, 16), np.float32))
    assert Outage().store(pairs(0), encode(rows), b"", b"junk") == [ROWS, ROWS, 0, 0]
    for near in ({"hard": {"hubs": refusing_at("hubs") - 0.01}}, {"doublings": [(1000, 4000)]}):
        assert Outage(**near).store(AMONG_FEW) == [ROWS]
