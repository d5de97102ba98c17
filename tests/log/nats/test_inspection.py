import asyncio

import pytest
from msgspec.structs import replace

from graphtide.log.config import ServerConfig
from graphtide.log.nats.client.streams import STREAMS
from graphtide.log.nats.server.inspection import (
    HOLE_CHECK_S,
    STUCK_S,
    HoleFinder,
    Inspector,
    heirs_of,
    may_discard,
    may_step_out,
)
from graphtide.log.nats.server.presence import OtherLogNodes
from graphtide.log.nats.server.quorum import (
    META_GROUP,
    NO_ENTRY,
    HeartbeatMark,
    Holding,
    Presence,
    RaftGroup,
    calls_for,
    may_lead,
)
from graphtide.log.nats.server.supervision import LogServer
from tests.log.rig import TOKEN, free_ports


def records(last, count, first=None):
    return Holding(last, count, first or last - count + 1, 1)


def keys(last, count):
    return Holding(last, count, 1, count)


def node(name, *, whole=True, suspect=False, **holdings):
    usual = {stream.name: records(100, 90) for stream in STREAMS} | {"registry": keys(50, 8)}
    held = {stream: holding for stream, holding in (usual | holdings).items() if holding}
    return Presence(name, 10, suspect, True, {}, held, frozenset("abc"), whole)


def at(now_s, own, peers, late_s=0):
    """The arguments of a look, at which the peers' holdings are `late_s` old."""
    heard = frozenset([int(10 * (now_s - late_s))])
    peers = [replace(peer, holdings_after=heard) for peer in peers]
    return replace(own, heartbeat=int(10 * now_s)), peers, now_s


def started(heartbeat=1, needless=80):
    """An inspector that knows of trims up to `needless`."""
    inspector = Inspector(HeartbeatMark(heartbeat))
    for stream in STREAMS:
        inspector.trims.note(stream.name, 0, needless)
    return inspector


def inspected(*moments, step_s=HOLE_CHECK_S, needless=80):
    """Each moment is this node, followed by its peers."""
    inspector = started(needless=0)
    for index, (own, *peers) in enumerate(moments):
        for name, gone in inspector.trims.unexplained(own.holdings).items():
            inspector.trims.note(name, gone, needless)
        inspector.look(*at((1 + index) * step_s, own, peers))
    return inspector


PEERS = node("b"), node("c")
LOSSES = [
    {"shard0": records(100, 80, first=11)},
    {"order": records(100, 80)},
    {"registry": keys(50, 7)},
]
LAGS = [{"shard0": records(99, 89)}, {"checkpoints": None}]


def test_a_copy_has_all_keys_only_by_a_peer_that_is_as_far_whatever_else_it_lacks():
    assert not inspected([node("a")]).has_all_keys
    assert inspected([node("a", **LOSSES[0]), node("b")]).has_all_keys
    short = [node("a", registry=keys(50, 7)), node("b", registry=keys(40, 6))]
    assert not inspected(short, [node("a", registry=keys(51, 8)), *PEERS]).has_all_keys
    busy = ([node("a", registry=keys(n, 8)), node("b", registry=keys(n - 5, 8))] for n in (50, 60))
    assert inspected(*busy).has_all_keys


def test_a_copy_is_in_doubt_until_it_has_been_compared():
    assert not inspected().is_whole
    assert not inspected([node("a")]).is_whole
    assert inspected([node("a"), *PEERS]).is_whole


@pytest.mark.parametrize("flaw", LOSSES + LAGS)
def test_a_flawed_copy_is_not_whole_even_before_it_is_known_to_be_damaged(flaw):
    inspector = inspected([node("a", **flaw), *PEERS])
    assert not inspector.is_whole
    assert not inspector.damage


@pytest.mark.parametrize("loss", [LOSSES[0], LOSSES[2]])
def test_two_copies_with_the_same_loss_do_not_answer_for_each_other(loss):
    inspector = inspected(*[[node("a", **loss), node("b", **loss), node("c")]] * 2)
    assert inspector.damage
    assert not inspector.is_whole


@pytest.mark.parametrize("stream", ["shard2", "order", "checkpoints"])
@pytest.mark.parametrize("left", [records(100, 89), records(100, 0), records(100, 89, first=11)])
@pytest.mark.parametrize("lacking", ["a", "ab", "abc"])
def test_a_copy_without_a_needed_record_is_not_whole_however_many_agree(stream, left, lacking):
    nodes = [node(n, whole=False, **{stream: left}) if n in lacking else node(n) for n in "abc"]
    inspector = inspected(nodes, nodes, needless=10)
    assert not inspector.is_whole
    assert bool(inspector.damage) == (lacking != "abc")
    assert not inspected(nodes[:2], needless=10).is_whole


def test_a_loss_that_all_share_ends_when_the_log_no_longer_needs_it():
    inspector, peers = started(needless=0), [node(name, whole=False) for name in "bc"]
    for now_s, needless in enumerate([9, 10], 1):
        for stream in STREAMS:
            inspector.trims.note(stream.name, 10, needless)
        inspector.look(*at(now_s, node("a"), peers))
        assert inspector.is_whole == (needless == 10)


@pytest.mark.parametrize(("needless", "is_whole"), [(49, False), (50, True), (70, True)])
def test_what_goes_from_a_whole_copy_is_judged_only_by_a_later_answer(needless, is_whole):
    inspector, shorter = started(needless=10), node("a", order=records(100, 50))
    for now_s, own in enumerate([node("a"), shorter], 1):
        inspector.look(*at(now_s, own, PEERS))
        assert inspector.is_whole
    inspector.trims.note("order", 50, needless)
    inspector.look(*at(3, shorter, PEERS))
    assert inspector.is_whole == is_whole


def test_a_loss_that_raft_has_replayed_does_not_turn_the_next_trim_into_one():
    inspector, doubtful = started(needless=10), [node("b", whole=False)]
    inspector.trims.note("shard0", 30, 10)
    inspector.look(*at(1, node("a", shard0=records(100, 70)), doubtful))
    assert not inspector.is_whole
    for now_s, own in enumerate([node("a"), node("a", shard0=records(100, 50))], 2):
        inspector.look(*at(now_s, own, PEERS))
        assert inspector.is_whole


def test_a_server_stops_only_while_an_absent_node_may_alone_hold_what_it_lacks():
    def must_stop(*moments):
        return inspected(*moments, needless=10).must_stop(len(moments) * HOLE_CHECK_S)

    a, b, c = (node(name, whole=False, shard0=records(100, 80)) for name in "abc")
    assert must_stop([a, b], [a, b])
    assert not must_stop(*[[a, node("b", whole=False)]] * 2)
    assert not must_stop(*[[node("a"), b]] * 2)
    assert not must_stop([a, b, c], [a, b], [a, b])


def test_a_damaged_leader_makes_way_for_whole_peers_only():
    leader = replace(node("a"), groups={"shard": RaftGroup("a", "LEADER", 9, 5, 5)})
    damaged = replace(leader, is_whole=False, is_suspect=True)
    assert heirs_of(damaged, [node("b", whole=False), node("c")]) == ["c"]
    assert not heirs_of(replace(damaged, groups={}), PEERS)
    assert not heirs_of(leader, PEERS)


@pytest.mark.parametrize(
    ("stream", "short", "ends", "standing"),
    [
        ("order", "a", [9, 8, 7], "bc"),
        ("order", "a", [9, 8], "b"),
        ("order", "a", [9, 8, 0], "abc"),  # an empty voter makes no majority
        ("order", "ab", [9, 8, 8], "c"),
        ("order", "ab", [9, 8, 7], "abc"),
        ("order", "ab", [9, 8], ""),
        ("order", "abc", [9, 8, 7], "abc"),
        ("registry", "abc", [9, 8, 7], ""),
    ],
)
def test_a_short_copy_stands_only_if_no_whole_one_can_win(stream, short, ends, standing):
    nodes = [
        replace(
            node(name),
            groups={"g": RaftGroup(name, "FOLLOWER", 1, end, end, pterm=1)},
            short={"g": stream} if name in short else {},
        )
        for name, end in zip("abc", ends, strict=False)
    ]
    assert "".join(each.node for each in nodes if may_lead("g", each, nodes)) == standing
    calls = calls_for("g", 2, nodes[0], nodes[1:])
    called = {name for name, call in calls.items() if call.last_entry == NO_ENTRY}
    assert called <= set(standing) or not standing


def test_a_peer_that_starts_later_can_still_show_a_loss():
    pair = [node(name, registry=keys(50, 7)) for name in "ab"]
    assert not inspected(pair, [*pair, node("c")]).is_whole


def test_a_whole_copy_stays_so_while_it_trails_or_trims_first_or_a_peer_refills():
    ahead, refilling = node("b", shard0=records(200, 190)), node("c", order=records(5, 5))
    later = [node("a", order=records(100, 20)), ahead, refilling]
    assert inspected([node("a"), *PEERS], later).is_whole


def test_a_peer_that_missed_a_trim_casts_no_doubt():
    inspector = inspected(*[[node("a"), node("b"), node("c", order=records(100, 100))]] * 2)
    assert inspector.is_whole


@pytest.mark.parametrize("lag", LAGS)
def test_a_copy_that_stands_still_behind_two_whole_ones_is_damaged(lag):
    assert inspected(*[[node("a", **lag), *PEERS]] * 2, step_s=STUCK_S).damage
    doubtful = [node("a", **lag), node("b"), node("c", whole=False)]
    assert not inspected(doubtful, doubtful, step_s=STUCK_S).damage


def test_a_slow_catch_up_is_not_damage():
    moments = [[node("a", shard0=records(n, n), shard1=None), *PEERS] for n in range(1, 5)]
    assert not inspected(*moments, step_s=STUCK_S).damage


def test_holdings_from_before_the_start_verify_nothing():
    inspector = started(100)
    inspector.look(*at(20, node("a"), PEERS, late_s=12))
    assert not inspector.is_whole
    inspector.look(*at(23, node("a"), PEERS, late_s=12))
    assert inspector.is_whole


def test_a_trim_is_no_hole_while_the_peers_are_heard_late():
    def trimmed_at_30_s(name, now_s):
        return node(name, shard0=records(100, 90 if now_s < 30 else 20))

    inspector = started()
    for now_s in range(13, 80):
        peers = [trimmed_at_30_s(name, now_s - 12) for name in "bc"]
        inspector.look(*at(now_s, trimmed_at_30_s("a", now_s), peers, late_s=12))
    assert inspector.is_whole


def test_a_hole_that_was_trimmed_away_does_not_condemn_a_copy_that_has_been_called_whole():
    holed, trimmed = node("a", shard0=records(100, 80, first=11)), records(100, 20)
    inspector = started()
    inspector.look(*at(3, holed, PEERS))
    for now_s in 5.4, 6:  # c has missed the trim
        inspector.look(
            *at(now_s, node("a", shard0=trimmed), [node("b", shard0=trimmed), node("c")])
        )
        assert inspector.is_whole


def test_a_copy_that_stalls_after_it_was_whole_is_damaged_unless_it_is_cut_off():
    ahead = [node(name, order=records(200, 190)) for name in "bc"]
    cut_off = replace(node("a"), groups={META_GROUP: RaftGroup("a", "CANDIDATE", 9, 5, 5)})
    for own, is_damaged in (node("a"), True), (cut_off, False):
        inspector = inspected([node("a"), *PEERS], *[[own, *ahead]] * 3, step_s=STUCK_S)
        assert bool(inspector.damage) == is_damaged


def holes(own, peers):
    """Each argument is the holdings at two moments."""
    finder = HoleFinder()
    for moment in (0, 1):
        others = [node(name, **peers[moment]) for name in "bc"]
        found = finder.damaged(*at((1 + moment) * HOLE_CHECK_S, node("a", **own[moment]), others))
    return found


def test_records_that_only_this_server_lacks_are_holes():
    own = [
        {"shard0": records(100, 95), "registry": keys(50, 7)},
        {"shard0": records(200, 195), "registry": keys(60, 7)},
    ]
    peers = [
        {"shard0": records(99, 99), "registry": keys(50, 8)},
        {"shard0": records(201, 201), "registry": keys(60, 8)},
    ]
    assert holes(own, peers) == ["shard0", "registry"]


def test_lagging_or_trimming_first_makes_no_holes():
    behind = [{"shard0": records(10, 10), "registry": keys(5, 2)}] * 2
    ahead = [{"shard0": records(100, 100), "registry": keys(50, 8)}] * 2
    assert not holes(behind, ahead)
    trimmed = {"shard0": records(100, 20)}
    assert not holes([trimmed, trimmed], [{"shard0": records(100, 100)}, trimmed])
    assert not holes([trimmed, trimmed], [{"shard0": records(90, 90)}] * 2)


@pytest.mark.parametrize(
    ("own", "peers"),
    [
        ([(50, 8), (60, 4)], [(50, 8), (60, 4)]),  # between the two looks
        ([(52, 4), (60, 5)], [(50, 8), (60, 5)]),  # seen here first, and then a new key
        ([(52, 7), (62, 2)], [(50, 8), (60, 3)]),  # one after another
        ([(52, 4), (60, 4)], [(50, 8), (50, 8)]),  # while the peers stand still
    ],
)
def test_deleting_keys_makes_no_holes(own, peers):
    assert not holes(*([{"registry": keys(*pair)} for pair in each] for each in (own, peers)))


@pytest.mark.parametrize(
    ("own", "peers"),
    [
        ([(52, 4), (55, 4), (58, 4)], [(50, 8), (55, 4), (60, 8)]),  # they go, and others come
        ([(50, 4), (55, 8), (60, 4)], [(52, 8), (55, 8), (58, 8)]),  # they come and go
    ],
)
def test_keys_that_come_and_go_between_two_checks_make_no_holes(own, peers):
    moments = [
        [node("a", registry=keys(*ours)), *(node(n, registry=keys(*theirs)) for n in "bc")]
        for ours, theirs in zip(own, peers, strict=True)
    ]
    finder = HoleFinder()
    for index, (ours, *theirs) in enumerate(moments):
        assert not finder.damaged(*at((1 + index / 2) * HOLE_CHECK_S, ours, theirs))


def test_keys_that_are_deleted_everywhere_are_not_missed_but_one_more_is():
    def everywhere(own_keys):
        return [node("a", registry=keys(60, own_keys))] + [
            node(n, registry=keys(60, 4)) for n in "bc"
        ]

    catching_up = [node("a", registry=keys(40, 8)), *PEERS]
    assert inspected(catching_up, everywhere(4)).is_whole
    assert not inspected(catching_up, everywhere(3)).is_whole
    assert inspected([node("a"), *PEERS], [node("a", registry=keys(60, 4)), *PEERS]).is_whole
    assert inspected([node("a"), *PEERS], everywhere(3), everywhere(3)).damage


def test_no_copy_is_discarded_unless_another_is_whole():
    damaged = [node(name, whole=False, suspect=True) for name in "abc"]
    assert not may_discard(damaged[1:])
    assert not may_step_out(damaged[0], damaged[1:])
    assert may_discard([damaged[1], node("c")])


def test_a_suspect_stays_while_a_peer_is_away_or_catching_up():
    own = node("a", whole=False, suspect=True)
    assert may_step_out(own, PEERS)
    assert not may_step_out(own, [node("b")])
    assert not may_step_out(own, [node("b"), node("c", whole=False)])
    assert not may_step_out(own, [node("b"), replace(node("c"), hears=frozenset("ac"))])


def test_a_suspect_stays_while_a_peer_may_vote_only_for_its_log():
    waiting = replace(node("c"), question=HeartbeatMark(1))
    assert not may_step_out(node("a", suspect=True), [node("b"), waiting])


@pytest.mark.parametrize(("whole", "first"), [("c", "a"), ("a", "b"), ("abc", "a")])
def test_suspects_step_out_one_at_a_time_and_the_last_whole_one_stays(whole, first):
    nodes = [node(name, whole=name in whole, suspect=True) for name in "abc"]
    leaving = [own.node for own in nodes if may_step_out(own, [n for n in nodes if n is not own])]
    assert leaving == [first]


def test_a_suspect_that_could_not_be_replaced_lets_another_go_next(tmp_path):
    async def after_a_turn():
        [port] = free_ports(1)
        config = ServerConfig(
            node="a",
            token=TOKEN,
            folder=str(tmp_path),
            port=port,
            route_port=0,
            peers=(("127.0.0.1", port),) * 2,
        )
        server = LogServer(config, OtherLogNodes(config), "", lambda: None)
        server._keeper.gate.trust({})
        server._suspect("for a test")
        await server._prepare()
        await server._log.close()
        return replace(server._presence(), hears=frozenset("abc"), question=None)

    other = node("b", whole=False, suspect=True)
    assert may_step_out(other, [asyncio.run(after_a_turn()), node("c")])


def test_a_suspect_that_was_refilled_from_another_lets_that_one_go_next():
    refilled, leader = (node(name, whole=False, suspect=True) for name in "ab")
    refilled = replace(refilled, refills=1)
    assert not may_step_out(refilled, [leader, node("c")])
    assert may_step_out(leader, [refilled, node("c")])
