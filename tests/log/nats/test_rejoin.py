import pytest
from msgspec.structs import replace

from graphtide.log.nats.server.quorum import HeartbeatMark, Presence, StoredGroup
from graphtide.log.nats.server.rejoin import Cover, RejoinGate, is_asked
from tests.log.nats.raft_model import Model, Violation
from tests.log.nats.test_quorum import running

SEEDS = range(1000)
STEPS = 1500
QUESTION = HeartbeatMark(100)
OWN = Presence("a", 10, False, False, {}, {}, frozenset(), heartbeat=200, question=QUESTION)
STALE = [frozenset(), frozenset([99]), frozenset([201])]  # the last is for an earlier process


def stopped(node, last_entry, heard=frozenset([100])):
    stored = {"order": StoredGroup(last_entry[0] + 1, last_entry)}
    return replace(OWN, node=node, stored=stored, stored_after=heard)


def sampled(presence, heard=frozenset([100])):
    return replace(presence, groups_after=heard)


def gate_after(*moments):
    gate = RejoinGate(2, QUESTION)
    for peers in moments:
        gate.hear(OWN, peers)
    return gate


@pytest.mark.slow
def test_nothing_acknowledged_is_lost_and_the_log_always_comes_back():
    acknowledged = 0
    for seed in SEEDS:
        model = Model(seed)
        model.run(STEPS)
        acknowledged += len(model.acknowledged)
        assert model.heal(), seed
    assert acknowledged > 5 * len(SEEDS)


class Credulous(RejoinGate):
    """Takes a presence to be as new as its arrival."""

    def hear(self, own, peers):
        now = frozenset([self.question.heartbeat])
        super().hear(own, [replace(peer, stored_after=now, groups_after=now) for peer in peers])


class Impatient(RejoinGate):
    """Goes on without a peer that does not answer."""

    def __init__(self, _peer_count, question):
        super().__init__(1, question)

    has_all_answers = property(lambda self: bool(self.answered))


class WithoutTerms(RejoinGate):
    def hear(self, own, peers):
        super().hear(own, peers)
        self.terms.clear()


class WithoutFloors(RejoinGate):
    def may_vote_for(self, _group, last_entry):
        return last_entry >= self.floor("none")


@pytest.mark.slow
@pytest.mark.parametrize("flawed", [Credulous, Impatient, WithoutTerms, WithoutFloors])
def test_the_model_finds_out_a_gate_that_lacks_any_part(flawed):
    def run_all():
        for seed in SEEDS:
            Model(seed, flawed).run(STEPS)

    with pytest.raises(Violation):
        run_all()


@pytest.mark.parametrize("heard", STALE)
def test_a_server_starts_only_on_new_answers_from_both_peers(heard):
    assert not gate_after([stopped("b", (1, 5))]).may_start
    assert not gate_after([stopped("b", (1, 5)), stopped("c", (1, 5), heard)]).may_start
    assert gate_after([stopped("b", (1, 5))], [stopped("c", (1, 5))]).may_start


def test_the_answer_of_a_node_under_this_ones_own_name_does_not_count():
    """It lists the log's hosts in another order. Once that is mended, it answers again."""
    misnamed, other, mended = (stopped(node, (1, 5)) for node in "abc")
    assert not gate_after([misnamed, other]).may_start
    assert not gate_after([misnamed], [mended]).may_start
    assert gate_after([misnamed, other], [mended, other]).may_start


def test_a_peer_that_takes_the_others_name_does_not_lower_an_open_gates_floor():
    gate = gate_after()

    def floor_after(peers_by_place):
        gate.hear(OWN, gate.check_names(peers_by_place))
        return gate.floor("order")

    assert floor_after({0: stopped("b", (1, 9)), 1: stopped("c", (1, 5))}) == (1, 9)
    for _ in range(2):
        assert floor_after({1: stopped("b", (1, 5))}) == (1, 9)
    assert floor_after({0: stopped("b", (1, 3)), 1: stopped("c", (1, 4))}) == (1, 4)


def test_all_servers_of_a_new_log_start_and_vote():
    gate = gate_after([replace(stopped(node, (0, 0)), stored={}) for node in "bc"])
    assert gate.may_vote_for("order", (0, 0))


def test_it_takes_the_latest_term_and_votes_only_for_the_longest_log():
    gate = gate_after([stopped("b", (2, 5)), stopped("c", (1, 9))])
    assert gate.terms == {"order": 3}
    assert [gate.may_vote_for("order", end) for end in [(1, 9), (2, 4), (2, 5), (3, 1)]] == [
        *(False, False, True, True)
    ]
    assert gate.holders([running("a", "", index=9)]) == ["b"]


def test_the_floor_does_not_run_away_but_falls_to_what_a_peers_server_finds():
    first = [stopped("b", (1, 20)), stopped("c", (0, 5))]
    assert gate_after(first, [stopped("b", (1, 30))]).floor("order") == (1, 20)
    damaged = running("b", "", index=10)
    assert gate_after(first, [sampled(damaged)]).floor("order") == (0, 10)
    assert gate_after(first, [sampled(damaged, STALE[1])]).floor("order") == (1, 20)


def test_a_question_is_answered_once():
    assert [is_asked([OWN], heard) for heard in STALE] == [True] * 3
    assert not is_asked([OWN], frozenset([7, 150]))


@pytest.mark.parametrize(
    "follower",
    [
        sampled(running("c", "b", index=9)),
        sampled(running("c", "a", term=2)),
        sampled(replace(running("c", "b"), groups={})),
        *(sampled(running("c", "b"), heard) for heard in STALE),
    ],
)
def test_a_copy_is_not_covered_until_both_peers_are_seen_to_hold_everything(follower):
    leader = sampled(running("b", "b"))
    assert Cover(2, QUESTION).is_complete(OWN, [leader, sampled(running("c", "b"))])
    assert not Cover(2, QUESTION).is_complete(OWN, [leader, follower])
    assert not Cover(2, QUESTION).is_complete(OWN, [leader])


def test_a_follower_that_trails_a_busy_leader_counts_once_it_passes_where_that_was():
    cover = Cover(2, QUESTION)
    verdicts = [
        cover.is_complete(
            OWN, [sampled(running("b", "b", index=at)), sampled(running("c", "b", index=at - 5))]
        )
        for at in (10, 20)
    ]
    assert verdicts == [False, True]
