"""With several replicas a giant batch is announced, and gets its position once half have it."""

import itertools
import random
from collections import Counter

import pytest

from graphtide.log.messages import (
    HEARTBEAT_S,
    Claim,
    Commit,
    FenceTables,
    Forget,
    Identity,
    Location,
    Mark,
    MoveBookmark,
    Probe,
    Progress,
    Room,
    Verdict,
    Withdraw,
    decode_cut,
    encode_cut,
)
from graphtide.log.sequencer import early_rounds
from graphtide.log.sequencer.admission import REPORT_LIFE_S, Admission
from graphtide.log.sequencer.early_rounds import LOST_AFTER_S, PATIENCE_S
from graphtide.log.sequencer.leader import Leader
from graphtide.log.sequencer.state import SequencerState, decode_state, encode_state
from graphtide.log.sequencer.stored import STORED_LIFE_S
from graphtide.protocol.table_names import NO_TABLES

STEP_S = 0.1
GIANT = Identity("giant", 0)


class Cluster:
    """Replicas follow the log at once, unless they are `stuck` or `silent`."""

    def __init__(self, replicas: int = 2, room: int = 10**9) -> None:
        self.now_s, self.cuts, self.room = 0.0, [], room
        self.positions = dict.fromkeys(range(replicas), 0)
        self.stuck, self.silent = set(), set()
        self.state, self._offsets = SequencerState([0]), itertools.count(1)
        self.fail_over()
        self.run(0.5)

    def fail_over(self) -> None:
        self.state, self.admission = decode_state(encode_state(self.state)), Admission(None)
        self.leader = Leader("s", self.state, self.admission, 1e9, self.now_s)
        self.step()  # a sequencer reads the topology only after its first cut
        self.admission.note_serving(dict.fromkeys(self.positions, 1))
        self.leader.has_all_bookmarks = True

    def ask(self, request):
        self.leader.receive("caller", request, self.now_s)
        return self.step().get("caller")

    def write(self, identity, is_giant=True, additions=1, tables=""):
        location = Location(0, next(self._offsets), 0, 100)
        self.leader.note_stored(location, self.now_s, [additions], {0: b"\x80"} if is_giant else {})
        claim = Claim(0, identity, tables=tables)
        return self.ask(Commit(location, [claim], self.state.clock_ms)).verdict

    def step(self):
        self.now_s += STEP_S
        for replica in self.positions.keys() - self.silent:
            if replica not in self.stuck:
                self.positions[replica] = self.state.position
            at = self.positions[replica]
            progress = Progress(replica, 0, at, room=Room(at, self.room, ""))
            self.leader.receive("worker", Probe(progress), self.now_s)
        cut, answers = self.leader.propose(self.now_s)
        self.cuts.append(decode_cut(encode_cut(cut), cut.index))
        self.leader.confirm(self.cuts[-1], self.now_s)
        return {reply: answer.outcomes[0] for reply, answer in answers}

    def run(self, seconds: float) -> None:
        for _ in range(round(seconds / STEP_S)):
            self.step()

    def start_round(self, tables="") -> frozenset[int]:
        """Returns those that go first, which are stuck in the giant's window."""
        assert self.write(GIANT, tables=tables) is Verdict.ANNOUNCED
        while not self.state.early_round:
            self.step()
        self.stuck |= self.state.early_round.replicas
        return self.state.early_round.replicas

    @property
    def is_applied(self) -> bool:
        return self.state.position_of(GIANT) is not None


@pytest.mark.parametrize(("replicas", "first"), [(2, 1), (3, 2), (8, 4)])
def test_it_gets_its_position_once_the_first_half_is_level(replicas, first):
    cluster = Cluster(replicas)
    assert len(cluster.start_round()) == first
    for sequence in range(round(2 * STORED_LIFE_S / STEP_S)):
        assert cluster.write(Identity("giant", 1 + sequence), is_giant=False) is Verdict.DONE
    assert not cluster.is_applied and cluster.state.trim_offsets == [1]
    cluster.stuck.clear()
    cluster.run(0.3)
    assert cluster.is_applied and not cluster.state.announced and not cluster.state.early_round


@pytest.mark.parametrize(("silent", "first"), [(set(), 1), ({3}, 0)])
def test_half_of_a_candidates_replicas_go_first_too_and_nothing_waits_for_them(silent, first):
    cluster = Cluster(4)
    cluster.admission.note_serving({0: 1, 1: 1})
    cluster.admission.candidates, cluster.silent = [{2: 1, 3: 1}], silent
    ahead = cluster.start_round()
    assert (len(ahead & {0, 1}), len(ahead & {2, 3})) == (1, first)
    cluster.stuck = {2, 3}
    cluster.run(0.3)
    assert cluster.is_applied


@pytest.mark.parametrize("replicas", [1, 2])
def test_the_cut_that_places_a_giant_names_its_tables(replicas):
    cluster = Cluster(replicas)
    cluster.leader._tables.judge = lambda *_: None
    cluster.write(GIANT, tables="theirs")
    cluster.run(1)
    named = [cut.tables for cut in cluster.cuts if cut.tables]
    assert named == [{"theirs": [cluster.state.position_of(GIANT)]}]
    assert all(each.tables == "theirs" for cut in cluster.cuts for each in cut.announced)


def test_one_replica_is_given_it_at_once():
    assert Cluster(1).write(GIANT) is Verdict.DONE


def test_batches_sent_together_share_a_round_and_the_halves_then_swap():
    cluster, later = Cluster(), Identity("later", 0)
    cluster.write(Identity("other", 0))
    first = cluster.start_round()
    assert cluster.state.early_round.batches == 2
    assert cluster.write(later) is Verdict.ANNOUNCED
    cluster.stuck = {0, 1} - first
    while not cluster.is_applied:
        cluster.step()
    cluster.run(1)
    assert cluster.state.early_round.replicas == {0, 1} - first
    assert cluster.state.position_of(later) is None


def test_it_cannot_be_withdrawn_and_a_successor_goes_on_waiting():
    cluster = Cluster()
    cluster.start_round()
    for _ in range(2):
        assert cluster.ask(Withdraw([GIANT])).verdict is Verdict.ANNOUNCED
        assert cluster.write(GIANT) is cluster.write(GIANT, is_giant=False) is Verdict.ANNOUNCED
        cluster.fail_over()
        cluster.run(10)
    assert not cluster.is_applied
    cluster.stuck.clear()
    cluster.run(0.3)
    assert cluster.ask(Withdraw([GIANT])).position == cluster.state.position_of(GIANT) > 0


def test_the_loss_of_those_that_serve_ends_the_round_at_once():
    cluster = Cluster()
    cluster.silent = {0, 1} - cluster.start_round()
    cluster.run(REPORT_LIFE_S + 0.7)
    assert cluster.is_applied


def test_a_stall_of_the_log_is_not_taken_for_a_loss():
    cluster = Cluster()
    cluster.silent = {0, 1} - cluster.start_round()
    cluster.now_s += 30
    cluster.run(0.2)
    cluster.silent.clear()
    cluster.run(5)
    assert not cluster.is_applied


@pytest.mark.parametrize("replicas", [2, 4])
def test_if_the_first_are_lost_others_go_first_or_else_it_is_applied(replicas):
    cluster = Cluster(replicas)
    first = cluster.silent = cluster.start_round()
    cluster.run(LOST_AFTER_S)
    assert not cluster.is_applied
    cluster.run(REPORT_LIFE_S + 0.5)
    last = next(cut.early_round for cut in cluster.cuts[::-1] if cut.early_round)
    assert cluster.is_applied and last.replicas >= first and len(last.replicas) == replicas - 1


def test_a_first_half_that_never_catches_up_holds_nobody_for_ever():
    cluster = Cluster()
    cluster.start_round()
    cluster.run(PATIENCE_S + 1)
    assert cluster.is_applied


def test_with_only_one_replica_left_they_go_one_at_a_time():
    cluster, second = Cluster(), Identity("second", 0)
    cluster.silent, cluster.stuck = {1}, {0}
    cluster.run(LOST_AFTER_S + 2)
    assert cluster.write(GIANT) is cluster.write(second) is Verdict.ANNOUNCED
    cluster.run(3)
    assert cluster.is_applied and cluster.state.position_of(second) is None
    cluster.stuck.clear()
    cluster.run(0.5)
    assert cluster.state.position_of(second) and not any(cut.early_round for cut in cluster.cuts)


@pytest.mark.parametrize(
    "request_",
    [
        Forget("giant", True),
        MoveBookmark("giant", b"", b"x", abandons=5),
        FenceTables(3),
        Mark(0, 1),
    ],
)
def test_what_must_come_after_it_is_not_answered_until_then(request_):
    cluster = Cluster()
    cluster.start_round(tables=NO_TABLES)
    assert cluster.ask(request_) is cluster.ask(request_) is None
    assert cluster.leader.due_s() == pytest.approx(cluster.now_s + HEARTBEAT_S)
    cluster.stuck.clear()
    cluster.run(0.5)
    assert cluster.is_applied and cluster.ask(request_)
    assert not any(cut.mark and cut.early_round for cut in cluster.cuts)


def test_it_keeps_its_room_and_only_so_many_wait(monkeypatch):
    monkeypatch.setattr(early_rounds, "MAX_ANNOUNCED", 2)
    cluster = Cluster(room=100)
    cluster.start_round()
    assert cluster.write(Identity("a", 0), additions=90) is Verdict.ANNOUNCED
    assert cluster.write(Identity("b", 0), is_giant=False, additions=20) is Verdict.WAIT
    assert cluster.write(Identity("c", 0)) is Verdict.GIANT
    assert cluster.ask(Withdraw([Identity("c", 0)])).verdict is Verdict.WITHDRAWN


@pytest.mark.parametrize("seed", range(10))
def test_whatever_fails_each_is_applied_once_and_every_round_ends_with_its_batches(seed):
    chance = random.Random(seed)
    cluster, announced = Cluster(chance.choice((2, 3, 4))), set()
    for _ in range(600):
        identity, replica = (
            Identity("w", chance.randrange(200)),
            chance.choice([*cluster.positions]),
        )
        if (draw := chance.random()) < 0.03:
            cluster.fail_over()
        elif draw < 0.15:
            chance.choice((cluster.stuck, cluster.silent)).symmetric_difference_update({replica})
        elif draw < 0.2:
            cluster.ask(chance.choice((Withdraw([identity]), Mark(0, 1))))
        elif draw < 0.5 and cluster.write(identity, draw < 0.3) is Verdict.ANNOUNCED:
            announced.add(identity)
        cluster.run(chance.choice((0, 0.1, 1)))
    cluster.stuck, cluster.silent = set(), set()
    cluster.run(10)
    runs = [run for cut in cluster.cuts for run in cut.runs]
    placed = Counter(Identity("w", run.sequence + at) for run in runs for at in range(run.count))
    assert announced and announced <= placed.keys() and set(placed.values()) == {1}
    for before, cut in itertools.pairwise(cluster.cuts):
        assert before.trim_offsets <= cut.trim_offsets
        assert all(each.location.offset >= cut.trim_offsets[0] for each in cut.placements)
        if cut.early_round and cut.early_round.start > cut.start:
            assert cut.early_round.start == cut.first_batch - 1 and not cut.mark
        if before.early_round and not before.early_round.end:
            old, new = before.early_round, cut.early_round
            assert new.replicas >= old.replicas and new.batches == old.batches
            if new.end:
                last = [cluster.state.position_of(it.identity) for it in before.announced]
                assert max(last[: new.batches]) == new.end
