"""Rival sequencers on a network that loses, repeats and delays, driven by a seed."""

import random

import pytest

from graphtide.dataflow.ports import ROUTINE_STRIPES
from graphtide.log.graph_outline import GraphOutline, PartitionOutline
from graphtide.log.messages import (
    HEARTBEAT_S,
    MAX_BATCHES_PER_RECORD,
    MAX_BOOKMARK_BYTES,
    MAX_WRITER_LENGTH,
    WRITERS_SUBJECT,
    AddSources,
    AdmissionQuery,
    Claim,
    Commit,
    Forget,
    Identity,
    Location,
    Mark,
    MoveBookmark,
    Probe,
    Progress,
    Verdict,
    Withdraw,
    decode_request,
    encode_cut,
    encode_request,
)
from graphtide.log.sequencer import leader as leader_limits
from graphtide.log.sequencer import state as state_limits
from graphtide.log.sequencer import writers as writer_limits
from graphtide.log.sequencer.admission import OUTAGE_BYTES_PER_CORE, Admission
from graphtide.log.sequencer.leader import (
    ANNOUNCEMENT_WAIT_S,
    CROWDED_WAIT_S,
    Leader,
)
from graphtide.log.sequencer.state import SequencerState
from graphtide.log.sequencer.stored import STORED_LIFE_S

SHARDS = 2


def new_leader(cuts, now_s=0.0, admission=None):
    state = SequencerState([0] * SHARDS)
    for cut in cuts:
        state.apply(cut)
    return Leader("s", state, admission or Admission(1 << 40), 5.0, now_s)


class World:
    """The order stream is a list, and its conditional append is a comparison of lengths."""

    def __init__(self, seed):
        self.rng = random.Random(seed)
        self.now_s = 0.0
        self.cuts = []
        self.terms = [new_leader([]) for _ in range(3)]
        self.stored = []
        self.sent = []  # any of these may arrive at any later time, any number of times
        self.answers = []  # the request's number, the answer, and how many had been sent by then

    def clock_ms(self):
        return self.cuts[-1].clock_ms if self.cuts else 0

    def store(self):
        shard = self.rng.randrange(SHARDS)
        offset = 1 + sum(each.shard == shard for each in self.stored)
        self.stored.append(Location(shard, offset, self.rng.getrandbits(60), 100))
        self.announce(self.stored[-1])

    def announce(self, location=None):
        for leader in self.terms:
            if self.stored and self.rng.random() < 0.9:
                leader.note_stored(location or self.rng.choice(self.stored), self.now_s)

    def send(self):
        rng = self.rng
        identities = [
            Identity(rng.choice("ab"), len(self.sent) // 10 + rng.randrange(4))
            for _ in range(rng.randint(1, 4))
        ]
        identity = identities[0]
        location = rng.choice([*self.stored[-3:], Location(0, 10**6, 1, 1)])
        claims = [Claim(slot, each) for slot, each in enumerate(identities)]
        commit = Commit(location, claims, self.clock_ms())
        request = rng.choice([commit] * 4 + [Withdraw([identity]), Probe(None), Mark(0, 1)])
        self.sent.append((request, self.cuts[-1].end if self.cuts else 0))

    def deliver(self):
        if self.sent:
            number = max(0, len(self.sent) - 1 - int(self.rng.expovariate(0.15)))
            for leader in self.terms:
                if self.rng.random() < 0.8:
                    leader.receive(str(number), self.sent[number][0], self.now_s)

    def cut(self):
        which = self.rng.choices(range(3), [30, 1, 1])[0]
        cut, answers = self.terms[which].propose(self.now_s)
        if cut.index == len(self.cuts) + 1:
            self.cuts.append(cut)
            if self.rng.random() < 0.98:
                self.terms[which].confirm(cut, self.now_s)
                self.answers += [(int(to), each, len(self.sent)) for to, each in answers]
                return
        known = self.rng.choice([len(self.cuts), self.rng.randint(0, len(self.cuts))])
        self.terms[which] = new_leader(self.cuts[:known], self.now_s)

    def run(self, steps):
        actions = [self.store, self.announce, self.send, self.deliver, self.deliver, self.cut]
        for _ in range(steps):
            self.now_s += self.rng.choices([0.001, STORED_LIFE_S / 2], [100, 1])[0]
            self.rng.choice(actions)()


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(40))
def test_rival_sequencers_keep_every_promise(seed):
    world = World(seed)
    world.run(2500)

    applied, trim_offsets = {}, [0] * SHARDS
    for cut in world.cuts:
        assert all(new >= old for new, old in zip(cut.trim_offsets, trim_offsets, strict=True))
        trim_offsets = cut.trim_offsets
        identities = [
            Identity(run.writer, run.sequence + each)
            for run in cut.runs
            for each in range(run.count)
        ]
        batches = [(each.location, slot) for each in cut.placements for slot in each.slots]
        positions = range(cut.first_batch, cut.end + 1)
        for position, identity, (location, slot) in zip(
            positions, identities, batches, strict=True
        ):
            assert identity not in applied
            assert location in world.stored
            assert location.offset >= trim_offsets[location.shard]
            assert is_claimed(world.sent, location, Claim(slot, identity))
            applied[identity] = position, location, Claim(slot, identity)
    assert len(applied) > 5

    marks = {cut.start + 1 for cut in world.cuts if cut.mark}
    for number, answer, sent_by_then in world.answers:
        request, position_when_sent = world.sent[number]
        if isinstance(request, Probe):
            assert answer.outcomes[0].position >= position_when_sent
        elif isinstance(request, Mark):
            assert answer.outcomes[0].position in marks
        else:
            is_commit = isinstance(request, Commit)
            parts = request.claims if is_commit else [Claim(0, *request.identities)]
            for part, outcome in zip(parts, answer.outcomes, strict=True):
                if outcome.verdict is Verdict.DONE:
                    assert applied[part.identity][0] == outcome.position
                elif outcome.verdict is Verdict.WITHDRAWN and part.identity in applied:
                    assert is_claimed(world.sent[sent_by_then:], *applied[part.identity][1:])


def is_claimed(sent, location, claim):
    commits = (request for request, _ in sent if isinstance(request, Commit))
    return any(each.location == location and claim in each.claims for each in commits)


def commit_of(location, now_s):
    return Commit(location, [Claim(0, Identity("w", location.offset))], int(now_s * 1000))


def commit_one(leader, offset, now_s, size_bytes=100, additions=1):
    location = Location(0, offset, 1, size_bytes)
    leader.note_stored(location, now_s, [additions])
    leader.receive("r", commit_of(location, now_s), now_s)


def verdicts(proposal):
    return [outcome.verdict for _, answer in proposal.answers for outcome in answer.outcomes]


def step(leader, now_s):
    proposal = leader.propose(now_s)
    leader.confirm(proposal.cut, now_s)
    return proposal


def test_a_lone_write_is_cut_at_once_and_a_crowd_waits():
    leader = new_leader([])
    step(leader, 1.0)
    leader.receive("r", Probe(None), 1.0)
    assert leader.due_s() == 1.0 + HEARTBEAT_S
    commit_one(leader, 1, 1.01)
    assert leader.due_s() <= 1.01
    for offset in range(2, 10):
        commit_one(leader, offset, 1.01)
    step(leader, 1.01)
    commit_one(leader, 10, 1.011)
    assert 1.011 < leader.due_s() < 1.01 + HEARTBEAT_S


def test_the_logs_clock_does_not_run_fast_however_quickly_cuts_are_appended():
    leader, now_s = new_leader([]), 1.0
    began_ms = step(leader, now_s).cut.clock_ms
    while now_s < 1.1:
        leader.receive("r", AdmissionQuery(), now_s)
        now_s = max(leader.due_s(), now_s + 0.0002)
        clock_ms = step(leader, now_s).cut.clock_ms
    assert clock_ms - began_ms <= 102


def test_a_large_graph_is_audited_in_more_stripes():
    outline, found = GraphOutline(), []
    for arcs in (0, 10**9, 12 * 10**9, 10**9, 10**13):
        outline.note(PartitionOutline.of(0, 1, arcs, {}))
        found.append(outline.audit_stripes(ROUTINE_STRIPES))
    assert found == [256, 256, 4096, 4096, 65536]


def test_audit_marks_go_through_as_many_stripes_as_are_configured():
    state = SequencerState([0] * SHARDS)
    state.marks = 1023
    leader, marks = Leader("s", state, Admission(1 << 40), 5.0, 0.0, audit_stripes=1024), []
    for second in range(1, 11):
        commit_one(leader, second, second)
        marks.append(step(leader, second).cut.mark)
    assert list(filter(None, marks)) == [Mark(1023, 1024), Mark(0, 1024)]


def test_audit_marks_rotate_while_there_are_writes_and_stop_without():
    leader = new_leader([])
    marks = []
    for second in range(1, 21):
        commit_one(leader, second, second)
        marks.append(step(leader, second).cut.mark)
    assert list(filter(None, marks)) == [Mark(stripe, ROUTINE_STRIPES) for stripe in range(4)]
    assert step(leader, 100).cut.mark is None


def test_an_abandoned_batch_holds_the_trim_offset_only_for_a_while():
    leader = new_leader([])
    abandoned = Location(0, 1, 1, 100)
    leader.note_stored(abandoned, 0)
    commit_one(leader, 2, 0)
    step(leader, 0)
    assert step(leader, STORED_LIFE_S - 1).cut.trim_offsets[0] == 1
    cut = step(leader, STORED_LIFE_S + 1).cut
    assert cut.trim_offsets[0] == 3
    leader.receive("r", commit_of(abandoned, STORED_LIFE_S + 1), STORED_LIFE_S + 1)
    assert verdicts(step(leader, STORED_LIFE_S + 1)) == [Verdict.MISSING]


def test_a_full_log_holds_new_writes_back_but_answers_repeats():
    admission = Admission(max_log_bytes=150)
    admission.trimmed_bytes = 0
    leader = new_leader([], admission=admission)
    commit_one(leader, 1, 0)
    step(leader, 0)
    commit_one(leader, 1, 0)
    commit_one(leader, 2, 0)
    leader.receive("r", AdmissionQuery(), 0)
    assert verdicts(step(leader, 0)) == [Verdict.DONE, Verdict.WAIT, Verdict.WAIT]


def test_a_commit_that_overtakes_its_announcement_waits_for_it_but_not_for_ever():
    leader = new_leader([])
    late, never = Location(0, 1, 1, 100), Location(1, 2, 1, 100)
    for location in (late, never):
        leader.receive("r", commit_of(location, 0), 0)
    assert verdicts(step(leader, 0)) == []
    leader.note_stored(late, 0.01)
    assert verdicts(step(leader, 0.01)) == [Verdict.DONE]
    assert verdicts(step(leader, ANNOUNCEMENT_WAIT_S)) == [Verdict.MISSING]


def commit_unannounced_crowd(leader):
    for writer in range(20):
        claims = [Claim(0, Identity(str(writer), 0))]
        leader.receive("r", Commit(Location(0, 100 + writer, 1, 100), claims, 0), 0)


def test_a_crowd_is_counted_though_nothing_is_saved_and_its_announcements_may_be_later():
    leader = new_leader([])
    commit_unannounced_crowd(leader)
    for tenth in range(int(CROWDED_WAIT_S * 10)):  # in which the shard announces earlier records
        leader.note_stored(Location(0, 1 + tenth, 1, 100), tenth / 10)
        assert verdicts(step(leader, tenth / 10)) == []
    proposal = step(leader, CROWDED_WAIT_S)
    assert verdicts(proposal) == [Verdict.MISSING] * 20
    assert {answer.writers for _, answer in proposal.answers} == {20}


@pytest.mark.parametrize(("is_new_term", "wait_s"), [(True, ANNOUNCEMENT_WAIT_S), (False, 0.5)])
def test_a_crowd_does_not_wait_long_for_a_shard_that_announces_nothing(is_new_term, wait_s):
    leader = new_leader([])
    if not is_new_term:
        leader.note_stored(Location(0, 1, 1, 100), 0)
    commit_unannounced_crowd(leader)
    assert verdicts(step(leader, wait_s - 0.01)) == []
    assert verdicts(step(leader, wait_s)) == [Verdict.MISSING] * 20


def test_the_backlog_of_an_outage_outlives_its_sequencer_until_it_is_applied():
    cuts, outcomes = [], []
    for offset in range(1, 5):
        admission = Admission(1 << 40)
        admission.workers = {0: 1}
        leader = new_leader(cuts, admission=admission)
        commit_one(leader, offset, 0, size_bytes=OUTAGE_BYTES_PER_CORE * 2 // 3)
        if offset == 4:
            leader.receive("r", Probe(Progress(0, 0, cuts[-1].end)), 0)
        proposal = step(leader, 0)
        cuts.append(proposal.cut)
        outcomes.append(verdicts(proposal)[0])
    assert outcomes == [Verdict.DONE, Verdict.DONE, Verdict.WAIT, Verdict.DONE]


def test_a_stored_batch_gets_one_position_however_many_identities_claim_it():
    leader, location = new_leader([]), Location(0, 1, 1, 100)
    leader.note_stored(location, 0)
    claims = [Claim(sequence % 2, Identity("w", sequence)) for sequence in range(4)]
    leader.receive("r", Commit(location, claims, 0), 0)
    first = step(leader, 0)
    assert verdicts(first) == [Verdict.DONE] * 2 + [Verdict.MISSING] * 2

    successor = new_leader([first.cut])
    successor.note_stored(location, 0)  # an announcement that was slow to arrive
    successor.receive("r", Commit(location, [Claim(0, Identity("w", 9))], 0), 0)
    assert verdicts(step(successor, 0)) == [Verdict.MISSING]


def test_a_slot_that_holds_no_batch_gets_no_position():
    leader, location = new_leader([]), Location(0, 1, 1, 100)
    leader.note_stored(location, 0, [1, 0])
    claims = [Claim(slot, Identity("w", slot)) for slot in (2, 1, 2**63 - 1)]
    leader.receive("r", Commit(location, claims, 0), 0)
    assert verdicts(step(leader, 0)) == [Verdict.MISSING, Verdict.DONE, Verdict.MISSING]


def commit_as(leader, offset, writers, is_bookmarked=False):
    location = Location(0, offset, 1, 100)
    leader.note_stored(location, 0)
    claims = [
        Claim(slot, Identity(name, 10 * offset + slot), None, is_bookmarked)
        for slot, name in enumerate(writers)
    ]
    leader.receive("r", Commit(location, claims, 0), 0)


def test_names_and_tombstones_are_refused_at_their_limits(monkeypatch):
    monkeypatch.setattr(state_limits, "MAX_NAMES", 2)
    monkeypatch.setattr(writer_limits, "MAX_TOMBSTONES", 1)
    leader, done, no_room = new_leader([]), Verdict.DONE, Verdict.NO_ROOM
    for offset in 1, 2:
        commit_as(leader, offset, ["a", "b", "c", "a", "~0-session"])
        assert verdicts(step(leader, 0)) == [done, done, no_room, done, done]
    for request in Forget("a", erase=False), Forget("b", erase=False), Forget("b", erase=True):
        leader.receive("r", request, 0)
    assert verdicts(step(leader, 0)) == [done, no_room, done]
    commit_as(leader, 3, "cde")
    assert verdicts(step(leader, 0)) == [done, done, no_room]


def test_requests_beyond_the_queue_are_dropped(monkeypatch):
    monkeypatch.setattr(leader_limits, "MAX_QUEUED", 3)
    monkeypatch.setattr(leader_limits, "MAX_QUEUED_CLAIMS", 5)
    leader = new_leader([])
    for first in 1, 4:
        for offset in range(first, first + 3):
            commit_as(leader, offset, "ab")
        for _ in range(2):
            leader.receive("r", AdmissionQuery(), 0)
        answers = [answer for _, answer in step(leader, 0).answers]
        assert [len(answer.outcomes) for answer in answers] == [2, 2, 1]
        assert answers[-1].usage.queued_requests == 3


def test_a_bookmark_moves_by_compare_and_set_once_the_old_ones_are_imported():
    leader = new_leader([])
    leader.receive("r", MoveBookmark("w", b"", b"too early"), 0)
    leader.receive("r", MoveBookmark("w", b"", b"1", is_import=True), 0)
    leader.has_all_bookmarks = True
    for old, new in (b"1", b"2"), (b"1", b"rival"), (b"", b""):
        leader.receive("r", MoveBookmark("w", old, new), 0)
    answers = step(leader, 0).answers
    assert [answer.outcomes[0].bookmark for _, answer in answers] == [b"1", b"2", b"2", b"2"]


@pytest.mark.parametrize("is_same_cut", [False, True])
@pytest.mark.parametrize("is_commit_first", [False, True])
def test_a_sequence_is_either_applied_or_abandoned_for_good(is_commit_first, is_same_cut):
    leader, proposals = new_leader([]), []
    leader.has_all_bookmarks = True
    leader.receive("first", MoveBookmark("w", b"", b"large"), 0)
    requests = [
        lambda: leader.receive("move", MoveBookmark("w", b"large", b"smaller", abandons=10), 0),
        lambda: commit_as(leader, 1, "w", is_bookmarked=True),
    ]
    for send in requests[:: -1 if is_commit_first else 1]:
        send()
        proposals += [] if is_same_cut else [step(leader, 0)]
    proposals.append(step(leader, 0))
    outcomes = {to: answer.outcomes[0] for each in proposals for to, answer in each.answers}
    verdict = Verdict.DONE if is_commit_first else Verdict.FORGOTTEN
    assert outcomes["r"].verdict is verdict
    assert outcomes["move"].bookmark == (b"large" if is_commit_first else b"smaller")

    successor = new_leader([each.cut for each in proposals])
    successor.receive("r", Withdraw([Identity("w", 10)]), 0)
    commit_as(successor, 2, "w", is_bookmarked=True)
    assert verdicts(step(successor, 0)) == [verdict, Verdict.DONE]


@pytest.mark.parametrize("is_same_cut", [False, True])
def test_a_name_is_used_either_with_a_bookmark_or_without(is_same_cut):
    leader = new_leader([])
    leader.has_all_bookmarks = True
    commit_as(leader, 1, "c")
    leader.receive("r", MoveBookmark("i", b"", b"1"), 0)
    first = [] if is_same_cut else verdicts(step(leader, 0))
    leader.receive("r", MoveBookmark("c", b"", b"1"), 0)
    commit_as(leader, 2, "ic")
    done, taken = Verdict.DONE, Verdict.TAKEN
    assert first + verdicts(step(leader, 0)) == [done, done, taken, taken, done]


def test_a_batch_whose_bookmark_was_forgotten_does_not_bring_its_name_back():
    leader = new_leader([])
    leader.has_all_bookmarks = True
    for request in MoveBookmark("i", b"", b"1"), Forget("i", erase=False):
        leader.receive("r", request, 0)
        assert verdicts(step(leader, 0)) == [Verdict.DONE]
    commit_as(leader, 1, ["i", "~0-a"], is_bookmarked=True)
    assert verdicts(step(leader, 0)) == [Verdict.TAKEN, Verdict.DONE]


def test_of_two_new_sources_in_one_cut_the_second_hears_of_the_first():
    leader = new_leader([])
    leader.has_all_bookmarks = True
    for name, has_edges in ("a", True), ("b", True), ("features", False), ("a", True):
        leader.receive("r", AddSources({name: has_edges}, []), 0)
    leader.receive("r", AddSources({"b": True}, ["a"]), 0)
    sent = step(leader, 0).answers + step(leader, 0).answers
    answers = [(each.outcomes[0].verdict, each.sources) for _, each in sent]
    done = Verdict.DONE, ("a",)
    assert answers == [(Verdict.DONE, ()), (Verdict.AGAIN, ("a",)), done, done, done]


def test_a_writer_can_neither_import_nor_forget_nor_store_a_large_bookmark():
    large = MoveBookmark("w", b"", bytes(MAX_BOOKMARK_BYTES + 1))
    for request in large, MoveBookmark("w", b"", b"1", is_import=True), Forget("w", erase=True):
        assert decode_request(WRITERS_SUBJECT, encode_request(request)) is None


@pytest.mark.parametrize("abandons", [None, 2**63 - 1])
def test_the_largest_cut_that_writers_can_cause_fits_in_a_record(abandons):
    """Otherwise the sequencer would try to append it for ever."""
    leader, count = new_leader([]), leader_limits.MAX_PER_CUT - 1
    names = [
        f"{chr(0x10000 + n)}" * MAX_WRITER_LENGTH for n in range(count + MAX_BATCHES_PER_RECORD)
    ]
    leader.has_all_bookmarks = True
    for name in names[:count]:
        leader.receive("r", MoveBookmark(name, b"", bytes(MAX_BOOKMARK_BYTES), False, abandons), 0)
    for offset in 1, 2:
        commit_as(leader, offset, names[count:])
    assert (6_000_000 if abandons else 7_000_000) < len(encode_cut(step(leader, 0).cut)) < 8_000_000


@pytest.mark.parametrize("seed", range(10))
def test_a_run_of_claims_is_decided_as_they_would_be_one_by_one(seed):
    rng, leaders, were_runs = random.Random(seed), [new_leader([]), new_leader([])], []
    is_run = leaders[0]._is_one_new_run
    leaders[0]._is_one_new_run = lambda *given: were_runs.append(is_run(*given)) or were_runs[-1]
    leaders[1]._is_one_new_run = lambda *_: False
    for step in range(1, 600):
        name, first = rng.choice("ab"), 2 * step + rng.randrange(12)
        identities = [Identity(name, first + each) for each in range(rng.randint(1, 5))]
        claims = [Claim(*pair) for pair in enumerate(identities)]
        commit = Commit(Location(0, step, 1, 100), claims, rng.randint(0, step))
        request = rng.choice([commit] * 5 + [Withdraw(identities[-2:])])
        giants, is_cut = {1: b""} if rng.random() < 0.05 else {}, rng.random() < 0.3
        found = []
        for leader in leaders:
            leader.note_stored(commit.location, 0, [3] * len(claims), giants)
            leader.receive("r", request, 0)
            if is_cut:
                cut, answers = leader.propose(0)
                leader.confirm(cut, 0)
                found.append((cut.runs, cut.placements, cut.withdrawn, cut.room, answers))
        assert found[:1] == found[1:]
    assert 0.2 < sum(were_runs) / len(were_runs) < 0.8
