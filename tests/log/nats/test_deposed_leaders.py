"""What log nodes decide about a leader that is half gone, or back. Chaos runs found each case."""

import asyncio
import signal
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from graphtide.log.connection import SYSTEM_USER, connect
from graphtide.log.nats.client.streams import ORDER
from graphtide.log.nats.server.elections import Steering
from graphtide.log.nats.server.quorum import (
    ELECTION_S,
    Backtracking,
    Elections,
    Presence,
    RaftGroup,
)
from graphtide.log.nats.server.raft import _VOTE_REQUEST, raft_groups
from graphtide.log.nats.server.votes import to_node
from graphtide.log.rpc import if_answered
from tests.log.failures import run
from tests.log.nats.test_holes import until_all_verified
from tests.log.rig import NODES


def presence(node: str, hears: str, leader: str, state: str = "FOLLOWER") -> Presence:
    group = RaftGroup(id=node, state=state, term=3, pindex=10, applied=10, leader=leader)
    return Presence(node, 10, False, True, {"order": group}, {}, frozenset(hears))


def test_a_leader_that_is_heard_but_hears_nobody_is_replaced_at_once() -> None:
    own, follower = presence("a", "abc", leader="c"), presence("b", "abc", leader="c")
    assert Elections().due(own, [follower, presence("c", "abc", "c", "LEADER")], 0.0) == {}
    assert Elections().due(own, [follower, presence("c", "c", "c", "LEADER")], 0.0) == {"order": 4}


def test_a_leader_that_has_stepped_down_is_replaced_though_followers_still_name_it() -> None:
    own = presence("a", "abc", leader="c")
    peers = [presence("b", "abc", leader=""), presence("c", "abc", leader="")]
    elections = Elections()
    assert elections.due(own, peers, 0.0) == {}
    assert elections.due(own, peers, ELECTION_S) == {"order": 4}


@pytest.mark.parametrize("named", ["c", ""])
def test_a_handover_is_no_longer_waited_for_once_its_node_is_paused(named: str) -> None:
    elections = Elections()
    handing_over = [presence("b", "abc", named), presence("c", "abc", leader="")]
    assert elections.due(presence("a", "abc", named), handing_over, 0.0) == {}
    own, peers = presence("a", "ab", named), [presence("b", "ab", named)]
    assert elections.due(own, peers, 0.1) == {"order": 4}
    assert elections.due(own, peers, 0.2) == {}


def test_a_handover_that_has_worked_is_not_undone_when_its_node_is_paused() -> None:
    elections = Elections()
    elections.due(presence("a", "abc", "c"), [presence(n, "abc", "c") for n in "bc"], 0.0)
    heir = presence("b", "ab", leader="")  # its word is older than its follower's
    assert elections.due(presence("a", "ab", leader="b"), [heir], 0.1) == {}


@pytest.mark.parametrize(
    ("logs", "standing"),
    [([(3, 10), (3, 8)], "a"), ([(2, 10), (3, 8)], "b"), ([(3, 10), (3, 10)], "ab")],
)
def test_an_election_is_called_so_that_only_who_can_win_stands(logs, standing) -> None:
    own, peer = (presence(node, "ab", leader="c") for node in "ab")
    for each, (pterm, pindex) in zip([own, peer], logs, strict=True):
        each.groups["order"] = replace(each.groups["order"], pterm=pterm, pindex=pindex)
    sent, steering = {}, Steering()
    log = SimpleNamespace(publish=lambda subject, body, *_: sent.update({subject: body}))
    with steering.running(SimpleNamespace(), log):
        steering.steer(log, own, [peer], 0.0)
    calls = [_VOTE_REQUEST.unpack(sent[to_node(node) + "order"]) for node in "ab"]
    assert {call[0] for call in calls} == {4, 5}
    for node, end, call in zip("ab", logs, calls, strict=True):
        assert (end > call[1:3]) == (node in standing)


@pytest.mark.parametrize("beacons", [0, 1, 100])
def test_only_a_server_that_has_lost_both_its_routes_and_its_peers_is_kept_still(beacons) -> None:
    sent, steering = set(), Steering()
    log = SimpleNamespace(publish=lambda subject, *_: sent.add(subject))
    with steering.running(SimpleNamespace(), log):
        for tick in range(100):
            if tick < beacons:
                steering.note_beacon()
            steering.steer(log, presence("a", "a", "a", "LEADER"), [], tick / 10)
    assert sent == ({to_node("a") + "order"} if beacons == 1 else set())


def test_a_real_server_that_is_left_alone_stops_leading_and_gains_no_more_terms(tmp_path) -> None:
    async def scenario(cluster, history):
        await until_all_verified(cluster)
        node = (await ORDER.health(history.log)).leader
        system = await connect([cluster.urls[NODES.index(node)]], cluster.token, SYSTEM_USER)

        async def terms():
            while True:
                groups = await if_answered(raft_groups(system, node))
                if groups and all(each.state != "LEADER" for each in groups.values()):
                    return {name: each.term for name, each in groups.items()}
                await asyncio.sleep(0.1)

        cluster.signal(signal.SIGSTOP, *set(NODES) - {node})
        before = await asyncio.wait_for(terms(), 9)  # by itself it would lead for at least 10 s
        await asyncio.sleep(10)  # and stand within 9 s
        after = await terms()
        # Not in a group where it had voted for a candidate that lost.
        assert sum(after[name] == before[name] for name in before) > len(before) / 2
        await system.close()
        cluster.signal(signal.SIGCONT, *NODES)

    run(tmp_path, scenario)


def slow_samples(*samples: tuple[int, int]) -> list[bool]:
    backtracking = Backtracking()
    groups = [RaftGroup("a", "FOLLOWER", 3, pindex, applied) for pindex, applied in samples]
    return [bool(backtracking.slow_groups({"shard": group})) for group in groups]


def test_dropping_a_long_tail_entry_by_entry_is_noticed() -> None:
    assert slow_samples((90, 50), (89, 50), (89, 50), (88, 50)) == [False, False, False, True]


def test_a_short_tail_one_truncation_and_a_long_copy_are_left_alone() -> None:
    assert not any(slow_samples((53, 50), (52, 50), (51, 50), (50, 50)))
    assert not any(slow_samples((90, 50), (60, 50), (95, 70), (80, 70)))
    assert not any(slow_samples(*[(900, 50)] * 100))
