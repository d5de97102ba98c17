import pytest
from msgspec.structs import replace

from graphtide.log.nats.server.quorum import Elections
from graphtide.log.nats.server.routes import (
    CONNECTING_HEARTBEATS,
    STALLED_HEARTBEATS,
    STUCK_HEARTBEATS,
    RouteWatch,
)
from tests.log.nats.test_quorum import running

OWN, FOLLOWER, LEADER = (running(node, "c") for node in "abc")


def reachable(own=lambda _: OWN, leader=lambda beat: replace(LEADER, heartbeat=beat)):
    """No beacon of the leader's arrives. The arguments give each presence at each heartbeat."""
    watch = RouteWatch()
    for beat in range(2 * STUCK_HEARTBEATS):
        peers = [replace(FOLLOWER, heartbeat=beat), leader(beat)]
        watch.note_beacon(FOLLOWER.node)
        watch.look(own(beat), peers)
    return watch, [peer.node for peer in watch.reachable(peers)]


def test_a_leader_whose_datagrams_alone_arrive_is_cut_off_until_a_beacon_does():
    watch, nodes = reachable()
    assert nodes == ["b"]
    own, follower = (running(node, "c", hears="ab") for node in "ab")
    assert Elections().due(own, watch.reachable([follower, LEADER]), 0)
    watch.note_beacon(LEADER.node)
    assert watch.reachable([LEADER]) == [LEADER]


@pytest.mark.parametrize(
    "excuse",
    [
        {"leader": lambda beat: replace(LEADER, heartbeat=beat // 4)},  # its process is starved
        {"leader": lambda beat: replace(LEADER, heartbeat=beat, groups={})},
        {"own": lambda _: replace(OWN, groups={})},
        {"own": lambda beat: running("a", "c", index=beat // 4)},  # behind large entries
    ],
)
def test_a_route_is_not_blamed_for_a_busy_machine_or_link(excuse):
    assert reachable(**excuse)[1] == ["b", "c"]


def stalls(from_beat, held_up, heartbeat_of=lambda beat: beat):
    """For each heartbeat, whether the leader's route is called stalled."""
    watch, found = RouteWatch(), []
    for beat in range(from_beat + STALLED_HEARTBEATS):
        for note in {"note_beacon", "note_report"} - ({held_up} if beat > from_beat else set()):
            getattr(watch, note)(LEADER.node)
        watch.look(OWN, [replace(LEADER, heartbeat=1 + heartbeat_of(beat))])
        found.append(watch.bad_links() == {LEADER.node: "lossy"})
    return found


@pytest.mark.parametrize("held_up", ["note_beacon", "note_report"])
def test_either_route_may_stall_but_not_while_it_is_made_or_its_machine_is_starved(held_up):
    *before, last = stalls(2 * CONNECTING_HEARTBEATS, held_up)
    assert last and not any(before)
    assert not any(stalls(0, held_up))
    assert not any(stalls(8 * CONNECTING_HEARTBEATS, held_up, lambda beat: beat // 4))
