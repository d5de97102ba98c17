import pytest
from msgspec.structs import replace

from graphtide.log.nats.client.streams import STREAMS
from graphtide.log.nats.server.quorum import (
    ELECTION_S,
    META_GROUP,
    Elections,
    HeartbeatMark,
    Presence,
    RaftGroup,
    losing_log,
)

GROUPS = [META_GROUP, *(stream.name for stream in STREAMS)]


def running(node, leader, hears="abc", term=1, index=10):
    state = "LEADER" if node == leader else "FOLLOWER"
    groups = dict.fromkeys(GROUPS, RaftGroup(node, state, term, index, index, leader))
    return Presence(node, 10, False, True, groups, {}, frozenset(hears))


def test_one_of_two_witnesses_calls_an_election_and_repeats_it_only_after_a_while():
    first, second = running("a", "c", "ab"), running("b", "c", "ab", term=4)
    elections = Elections()
    assert elections.due(first, [second], 0) == dict.fromkeys(GROUPS, 5)
    assert not elections.due(first, [second], ELECTION_S / 2)
    assert elections.due(first, [second], ELECTION_S)
    assert not Elections().due(second, [first], 0)


def test_a_node_that_returns_does_not_put_off_the_repeat_of_a_failed_election():
    elections = Elections()
    assert elections.due(running("a", "c", "ab"), [running("b", "c", "ab")], 0)
    own, *peers = (running(node, "", term=3) for node in "abc")
    unaware = replace(peers[0], hears=frozenset("ab"))
    assert not elections.due(own, [unaware, peers[1]], ELECTION_S * 0.9)
    assert elections.due(own, peers, ELECTION_S * 1.1)


def test_nor_does_it_inherit_the_long_wait_after_many_failed_calls():
    elections = Elections()
    for now_s in range(0, 101, 10):
        assert elections.due(running("a", "c", "ab"), [running("b", "c", "ab")], now_s)
    own, *peers = (running(node, "", term=3) for node in "abc")
    assert not elections.due(own, [replace(peers[0], hears=frozenset("ab")), peers[1]], 100)
    assert not elections.due(own, peers, 100 + ELECTION_S * 0.9)
    assert elections.due(own, peers, 100 + ELECTION_S * 1.1)


STILL_OPEN = pytest.mark.xfail(
    strict=True, reason="journal/bugs/failed_election_on_starved_cores.md"
)


@pytest.mark.parametrize("needed_s", [2, pytest.param(3, marks=STILL_OPEN)])
def test_slow_voters_have_a_leader_within_4_s(needed_s):
    """Each call has a newer term, and so ends the election that is under way."""
    elections, called_s, now_s = Elections(), 0.0, 0.0
    calls = elections.due(running("a", "c", "ab"), [running("b", "c", "ab")], now_s)
    term = calls[META_GROUP]
    while (now_s := now_s + 0.1) < called_s + needed_s:
        own, peer = (running(node, "", "ab", term) for node in "ab")
        if calls := elections.due(own, [peer], now_s):
            called_s, term = now_s, calls[META_GROUP]
    assert now_s < 4


def test_no_election_is_called_alone_or_against_a_leader_that_the_other_hears():
    assert not Elections().due(running("a", "c", "a"), [], 0)
    assert not Elections().due(running("a", "c", "ab"), [running("b", "c", "abc")], 0)


def test_a_leader_that_a_returning_node_has_deposed_is_replaced_at_once():
    follower, returned = running("a", "b"), running("c", "", term=2)
    assert Elections().due(follower, [running("b", "", term=2), returned], 0)
    just_elected = running("b", "")  # its word is older than its follower's
    assert not Elections().due(follower, [just_elected, running("c", "")], 0)


def test_a_new_group_is_left_to_its_first_election():
    own, *peers = (running(node, "", index=0) for node in "abc")
    elections = Elections()
    assert not any(elections.due(own, peers, now_s) for now_s in range(10))


def test_a_leader_is_not_deposed_because_its_group_is_newer_than_its_last_word():
    own, other, leader = (running(node, "c") for node in "abc")
    earlier = replace(leader, groups={META_GROUP: leader.groups[META_GROUP]})
    elections = Elections()
    assert not elections.due(own, [other, earlier], 0)
    assert not elections.due(own, [other, leader], ELECTION_S)
    assert not elections.due(own, [other, earlier], 2 * ELECTION_S)
    assert elections.due(own, [other, earlier], 4 * ELECTION_S)  # so it has lost those groups


def kept_from_standing(own, *peers):
    losing = losing_log(META_GROUP, own, peers)
    return {each.node for each in [own, *peers] if each.groups[META_GROUP].last_entry <= losing}


def test_of_three_voters_one_with_an_old_log_is_kept_from_standing():
    old, middle, longest = (running(n, "", index=at) for n, at in [("a", 3), ("b", 9), ("c", 10)])
    assert kept_from_standing(old, middle, longest) == {"a"}
    assert kept_from_standing(middle, longest) == {"b"}
    assert not kept_from_standing(middle, replace(middle, node="a"), longest)


def test_a_restarted_node_is_kept_from_standing_only_while_a_sound_one_is_ahead():
    *behind, longest = (
        replace(running(node, "", index=at), question=HeartbeatMark(1))
        for node, at in zip("abc", (9, 9, 10), strict=True)
    )
    assert kept_from_standing(longest, *behind) == {"a", "b"}
    assert not kept_from_standing(replace(longest, is_suspect=True), *behind)
    assert not kept_from_standing(*behind)
