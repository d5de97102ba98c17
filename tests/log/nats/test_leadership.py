"""A log node with a slow disk or a bad network gives up leading, and load alone moves nothing."""

import random
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from graphtide.log.health import LogFault
from graphtide.log.nats.client.streams import STREAMS
from graphtide.log.nats.server.elections import Steering
from graphtide.log.nats.server.leadership import (
    CONFIRMATIONS,
    FAULT_MEMORY_S,
    LONGEST_PAUSE_S,
    RETRY_AFTER_S,
    Abdication,
    FaultDetector,
    SyncTimer,
    fit_nodes,
)
from graphtide.log.nats.server.pings import BURST_PINGS, Echo, LinkMeter
from graphtide.log.nats.server.quorum import (
    ELECTION_S,
    META_GROUP,
    Elections,
    Presence,
    RaftGroup,
    SyncTimes,
)
from graphtide.log.nats.server.raft import _VOTE_REQUEST
from graphtide.log.nats.server.votes import to_node
from graphtide_lab.faults import sandbox

TICK_S = 0.1
QUICK, SLOW = SyncTimes(0.002, 0.002), SyncTimes(0.1, 0.1)


def presence(node, heartbeat=0, syncs=QUICK, hears="abc", leader="c", is_whole=True, **more):
    group = RaftGroup(node, "LEADER" if node == leader else "FOLLOWER", 3, 10, 10, leader)
    groups, heard = {"order": group}, frozenset(hears)
    return Presence(
        node, 10, False, True, groups, {}, heard, is_whole, syncs=syncs, heartbeat=heartbeat, **more
    )


def watch(detector, ticks, **nodes):
    """As node a sees it. `nodes` has the fields that are not as usual, by node."""
    for tick in ticks:
        own, *peers = (presence(n, **{"heartbeat": tick} | nodes.get(n, {})) for n in "abc")
        detector.look(own, peers, tick * TICK_S)
    return detector.fault


def test_a_slow_disk_is_named_once_it_is_confirmed_and_is_remembered_for_a_while():
    detector, slow, forgotten = FaultDetector(), {"syncs": SLOW}, int(FAULT_MEMORY_S / TICK_S) + 9
    assert watch(detector, range(CONFIRMATIONS), c=slow) is None
    assert watch(detector, [CONFIRMATIONS], c=slow) == LogFault("slow disk", ("c",))
    assert watch(detector, range(CONFIRMATIONS + 1, 20)) is not None
    assert watch(detector, [forgotten]) is None


def test_a_slow_node_is_left_alone_while_the_others_need_it():
    slow = {"syncs": SLOW}
    assert watch(FaultDetector(), range(9), b=slow, c=slow) is None
    assert watch(FaultDetector(), range(9), b={"is_whole": False}, c=slow) is None
    detector = FaultDetector()
    assert watch(detector, range(9), c=slow)
    assert watch(detector, [9], a={"hears": "ac"}, c=slow) is None


def test_a_link_that_is_cut_one_way_is_named_but_not_on_the_word_of_a_starved_node():
    assert watch(FaultDetector(), range(9), b={"hears": "ab"}) == LogFault("cut link", ("b", "c"))
    assert watch(FaultDetector(), range(9), b={"hears": "ab", "heartbeat": 0}) is None
    assert watch(FaultDetector(), range(9), b={"hears": "b"}) is None  # deaf: as good as down


def bad(**links):
    return {"bad_links": links}


def test_a_node_whose_fault_is_over_is_not_blamed_for_that_of_another():
    detector = FaultDetector()
    assert watch(detector, range(10), c=bad(a="lossy", b="lossy")).nodes == ("c",)
    assert watch(detector, range(10, 100)) is None
    assert "a" in watch(detector, range(100, 110), c=bad(a="lossy")).nodes


@pytest.mark.parametrize("trouble", ["slow", "lossy"])
def test_the_node_with_two_bad_links_is_named_or_else_both_ends_of_one(trouble):
    kind, to_c = f"{trouble} network", bad(c=trouble)
    assert watch(FaultDetector(), range(9), a=to_c, b=to_c) == LogFault(kind, ("c",))
    assert watch(FaultDetector(), range(9), b=to_c) == LogFault(kind, ("b", "c"))
    assert watch(FaultDetector(), range(9), a=bad(b=trouble, c=trouble), b=to_c) is None
    assert watch(FaultDetector(), range(9), a=to_c, b=to_c | {"is_whole": False}) is None


def test_a_loss_that_shows_on_one_link_at_a_time_does_not_move_leaders_back_and_forth():
    detector = FaultDetector()
    assert watch(detector, range(9), a=bad(c="lossy")).nodes == ("a", "c")
    assert watch(detector, range(9, 18), b=bad(c="lossy")).nodes == ("c",)
    assert watch(detector, range(18, 200), a=bad(c="lossy")).nodes == ("c",)


def test_clients_are_sent_to_the_nodes_that_are_fit_and_that_agree():
    def advice(fault=None, **hears):
        own, *peers = (presence(node, hears=heard) for node, heard in hears.items())
        return "".join(fit_nodes(fault, own, peers))

    assert advice(a="abc", b="abc", c="abc") == ""
    assert advice(LogFault("slow network", ("b",)), a="abc", b="abc", c="abc") == "ac"
    assert advice(a="ab", b="ab") == advice(a="abc", b="abc", c="c") == "ab"
    assert advice(a="ac", c="abc") == ""  # only c can tell that b is not down


def troubles_of_link(arrival_s, ticks=100):
    """At each tick. `arrival_s` says when the echo of a ping that was sent at some time comes."""
    sent = [tick * TICK_S for tick in range(ticks) for _ in range(BURST_PINGS)]
    echoes = sorted((at_s, sent_s) for sent_s in sent if (at_s := arrival_s(sent_s)) is not None)
    meter, troubles = LinkMeter(), []
    for tick in range(ticks):
        while echoes and echoes[0][0] < tick * TICK_S:
            at_s, sent_s = echoes.pop(0)
            meter.note(Echo(sent_s, "b"), at_s)
        troubles.append(meter.trouble(tick * TICK_S))
    return troubles


def test_delay_and_loss_are_found_within_a_second_and_forgotten_when_they_end():
    rng = random.Random(1)
    for trouble, harm in [
        ("slow", lambda at_s: at_s + 0.3),
        ("lossy", lambda at_s: at_s + 0.001 if rng.random() > 0.2 else None),
    ]:
        found = troubles_of_link(lambda s, harm=harm: harm(s) if 2 <= s < 8 else s + 0.001)
        assert set(found[:20] + found[90:]) == {None}
        assert set(found[30:80]) == {trouble}


def test_a_peer_that_was_paused_does_not_seem_to_have_a_bad_link():
    def arrival_s(sent_s):  # its socket holds the first pings, and drops the rest
        return sent_s + 0.001 if not 2 <= sent_s < 5 else 5.0 if sent_s < 3 else None

    assert not any(troubles_of_link(arrival_s))


def faults_among_disks(sync_s, seconds):
    """`sync_s` says how long a node's sync takes, if it begins at some time."""
    timers, detector, faults = {node: SyncTimer() for node in "abc"}, FaultDetector(), []
    now_s, running = 0.0, {}
    for tick in range(int(seconds / TICK_S)):
        for node, timer in timers.items():
            if node not in running:
                now_s = tick * TICK_S
                running[node] = timer.timing(lambda: now_s), now_s + sync_s(node, now_s)  # noqa: B023
                running[node][0].__enter__()
            if running[node][1] <= (tick + 1) * TICK_S:
                sync, now_s = running.pop(node)
                sync.__exit__(None, None, None)
        times = {node: {"syncs": each.times((tick + 1) * TICK_S)} for node, each in timers.items()}
        faults.append(watch(detector, [tick + 1], **times))
    return faults


@pytest.mark.parametrize("usual_s", [0.002, 0.03, 0.2, 1.0])
def test_disks_that_are_all_overloaded_move_nothing(usual_s):
    rng = random.Random(1)
    assert not any(faults_among_disks(lambda *_: usual_s * rng.uniform(0.5, 2), 600))


def test_a_stall_that_all_disks_share_moves_nothing():
    assert not any(faults_among_disks(lambda _, at_s: 3 if 4.95 < at_s < 5.05 else 0.002, 20))


@pytest.mark.parametrize("slow_s", [0.05, 0.5, 1000])
def test_a_slow_or_hung_disk_is_found_within_a_second(slow_s):
    faults = faults_among_disks(lambda n, at_s: slow_s if n == "c" and at_s >= 5 else 0.002, 20)
    assert not any(faults[:50])
    assert all(faults[59:])


def test_a_slow_leader_is_paused_until_another_is_elected_but_not_for_ever():
    def is_paused(now_s, leader, fault=LogFault("slow disk", ("c",))):  # noqa: B008
        peers = [presence(node, leader=leader) for node in "ab"]
        return abdication.is_due(fault, "c", peers, now_s)

    abdication = Abdication()
    assert not is_paused(0, leader="a")
    assert not is_paused(0, leader="c", fault=LogFault("slow disk", ("b",)))
    assert not is_paused(0, leader="c", fault=LogFault("slow network", ("c",)))
    assert [is_paused(1, leader) for leader in ("c", "", "a")] == [True, True, False]
    assert is_paused(5, leader="c")
    assert not is_paused(5, leader="c", fault=None)
    assert is_paused(5, leader="c")
    assert not is_paused(5 + LONGEST_PAUSE_S, leader="")
    assert not is_paused(4 + LONGEST_PAUSE_S + RETRY_AFTER_S, leader="c")
    assert is_paused(5 + LONGEST_PAUSE_S + RETRY_AFTER_S, leader="c")


def test_a_lossy_leader_hands_over_its_streams_and_only_then_jetstreams_own_group():
    """While that group is between leaders, a stream's leader refuses to make way."""
    published, steering = [], Steering()
    log = SimpleNamespace(publish=lambda subject, *_: published.append(subject))
    server = SimpleNamespace(send_signal=published.append)

    def sent(ticks, order_leader):
        for tick in ticks:
            *peers, own = (presence(n, tick, leader=order_leader, **bad(c="lossy")) for n in "abc")
            own = replace(own, bad_links={})
            for each in own, *peers:
                each.groups[META_GROUP] = presence(each.node).groups["order"]
            steering.steer(log, own, peers, tick * TICK_S)
        return [published.pop(0) for _ in list(published)]

    with steering.running(server, log):
        *handovers, pause = sent(range(CONFIRMATIONS + 4), order_leader="c")
        assert handovers == [f"$JS.API.STREAM.LEADER.STEPDOWN.{each.name}" for each in STREAMS]
        assert pause == signal.SIGSTOP
        assert set(sent(range(9, 12), "a")) == {signal.SIGCONT, "$JS.API.META.LEADER.STEPDOWN"}


@pytest.mark.parametrize("node", ["a", "c"])
def test_a_leader_whose_routes_are_stalled_is_paused_and_sends_no_handover_into_them(node):
    done, steering = [], Steering()
    steering.is_stalled = True
    log = SimpleNamespace(publish=lambda subject, *_: done.append(subject))
    with steering.running(SimpleNamespace(send_signal=done.append), log):
        for tick in range(CONFIRMATIONS + 1):
            nodes = {n: presence(n, tick, **bad(c="lossy")) for n in "ab"}
            nodes["c"] = presence("c", tick)
            steering.steer(log, nodes.pop(node), list(nodes.values()), tick * TICK_S)
    if node == "c":
        assert done == [signal.SIGSTOP]
    else:  # its request arrives only over a route that is open
        assert "$JS.API.STREAM.LEADER.STEPDOWN.order" in done


def test_after_a_tie_the_voters_are_called_at_once_and_only_once_to_different_terms():
    called, steering = [], Steering()
    log = SimpleNamespace(publish=lambda subject, body, *_: called.append((subject, body)))

    def calls_at(tick, state, term):
        own, other = (
            replace(
                presence(node, tick),
                groups={"order": RaftGroup(node, state, term, 10, 10, "c" * (term == 1))},
                hears=frozenset("ab"),
            )
            for node in "ab"
        )
        called.clear()
        steering.steer(log, own, [other], tick * TICK_S)
        return sorted(_VOTE_REQUEST.unpack(body)[0] for to, body in called if to.endswith(".order"))

    with steering.running(SimpleNamespace(), log):
        assert calls_at(0, "FOLLOWER", 1) == [2, 3]
        assert not calls_at(1, "FOLLOWER", 2)
        assert calls_at(2, "CANDIDATE", 3) == [4, 5]
        assert not calls_at(3, "CANDIDATE", 3)


def votes_asked_by(node, ticks):
    """Node a is slow. Each tick has the leader that a names, and the others."""
    asked, steering = [], Steering()
    steering.round_trip_s = 0.6

    def publish(subject, body, *_):
        assert not subject.startswith(to_node("a"))
        if subject.endswith(".order"):
            asked.append(_VOTE_REQUEST.unpack(body)[:3])

    log = SimpleNamespace(publish=publish)
    with steering.running(SimpleNamespace(), log):
        for tick, (own_leader, others_leader) in enumerate(ticks):
            nodes = {n: presence(n, tick, leader=others_leader, **bad(a="slow")) for n in "bc"}
            nodes["a"] = presence("a", tick, leader=own_leader)
            for each in nodes.values():  # another group, which a goes on leading
                each.groups["shard"] = presence(each.node, leader="a").groups["order"]
            steering.steer(log, nodes.pop(node), list(nodes.values()), tick * TICK_S)
    return sorted(asked)


@pytest.mark.parametrize("named", ["a", ""])
def test_a_distant_leader_steps_down_and_only_then_do_the_others_call_an_election_at_once(named):
    leading = [("a", "a")] * (CONFIRMATIONS + 2)
    assert votes_asked_by("a", [*leading, ("", named)]) == [(4, 4, 0)]
    assert votes_asked_by("b", leading) == []
    assert votes_asked_by("b", [*leading, ("", named)]) == [(5, 0, 0), (6, 0, 0)]


def test_a_delayed_node_that_still_claims_to_lead_does_not_put_an_election_off():
    def calls(terms):
        own, *peers = (presence(node, leader="c" if node == "c" else "") for node in "abc")
        for each, term in zip([own, *peers], terms, strict=True):
            each.groups["order"] = replace(each.groups["order"], term=term)
        elections = Elections()
        return elections.due(own, peers, 0.0) | elections.due(own, peers, ELECTION_S)

    assert calls([4, 4, 3]) == {"order": 5}
    assert calls([3, 4, 3]) == {}  # b alone may have been cut off, and stood in vain


def test_the_hub_calls_an_election_that_the_others_cannot_agree_on():
    hub, elections = presence("c", leader=""), Elections()
    peers = [presence(node, hears=node + "c", leader="") for node in "ab"]
    assert elections.due(hub, peers, 0.0, is_hub=True) == {}
    assert elections.due(hub, peers, ELECTION_S, is_hub=True) == {"order": 4}


def test_real_nodes_give_up_leading_and_are_named(tmp_path):
    if obstacle := sandbox.obstacle() or (not shutil.which("strace") and "there is no strace"):
        pytest.skip(obstacle)
    scenario = [sys.executable, "-m", "tests.log.nats.unfit_nodes", tmp_path]
    subprocess.run([*sandbox.COMMAND, *scenario], cwd=Path(__file__).parents[3], check=True)
