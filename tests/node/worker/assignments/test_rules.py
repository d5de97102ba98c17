from graphtide.metadata.membership import Assignment, Member, Membership
from graphtide.metadata.topology import Design, Topology
from graphtide.node.worker.assignments.rules import (
    ASSIGNMENTS_PER_HEARTBEAT,
    LAST_HEARTBEATS,
    MISSED_HEARTBEATS,
    Applicant,
    Heartbeats,
    extend_plan,
    own_assignment,
)
from graphtide.node.worker.config import WorkerConfig


def membership(*nodes: str, revision: int = 1) -> Membership:
    members = {(0, p): Member(node, "x", ("h", 1), ("h", 2)) for p, node in enumerate(nodes)}
    return Membership(members, dict.fromkeys(members, revision))


def config(node: str, assignment: Assignment | None) -> WorkerConfig:
    return WorkerConfig(node=node, log_urls=[], token="", assignment=assignment)


def test_a_worker_takes_its_configured_assignment_unless_another_node_has_it() -> None:
    worker = config("b", Assignment(0, 1))
    assert own_assignment(worker, membership("a")) == Assignment(0, 1)
    assert own_assignment(worker, membership("a", "b")) == Assignment(0, 1)
    assert own_assignment(worker, membership("a", "spare")) is None


def test_a_restarted_node_returns_to_the_assignment_that_it_took_over() -> None:
    assert own_assignment(config("spare", None), membership("a", "spare")) == Assignment(0, 1)
    assert own_assignment(config("b", Assignment(0, 1)), membership("b")) == Assignment(0, 0)
    assert own_assignment(config("spare", None), membership("a")) is None


def nearly_given_up() -> Heartbeats:
    heartbeats = Heartbeats([(0, 0), (0, 1)])
    for _ in range(MISSED_HEARTBEATS - 1):
        assert heartbeats.abandoned_assignments(membership("a", "b"), {"a"}) == []
    return heartbeats


def test_an_assignment_is_abandoned_after_enough_missed_calls_in_a_row() -> None:
    assert nearly_given_up().abandoned_assignments(membership("a", "b"), {"a"}) == [
        Assignment(0, 1)
    ]


def test_one_answer_starts_the_count_again() -> None:
    heartbeats = nearly_given_up()
    assert heartbeats.abandoned_assignments(membership("a", "b"), {"b"}) == []
    assert heartbeats.abandoned_assignments(membership("a", "b"), {"a"}) == []


def test_a_holder_that_has_just_registered_is_given_the_full_time() -> None:
    assert nearly_given_up().abandoned_assignments(membership("a", "b", revision=2), {"a"}) == []


def calls_until_abandoned(heartbeats: Heartbeats) -> int:
    calls = (heartbeats.abandoned_assignments(membership("a"), ()) for _ in range(100))
    return next(number for number, found in enumerate(calls, 1) if found)


def test_a_lost_holder_is_not_waited_for_again_unless_it_answers() -> None:
    assert calls_until_abandoned(Heartbeats([(0, 0)], ["b"])) == MISSED_HEARTBEATS
    heartbeats = Heartbeats([(0, 0)], ["a"])
    assert calls_until_abandoned(heartbeats) == LAST_HEARTBEATS
    heartbeats.count_afresh(Assignment(0, 0))  # for another spare, which has reserved it
    assert calls_until_abandoned(heartbeats) == MISSED_HEARTBEATS
    heartbeats.abandoned_assignments(membership("a"), {"a"})
    assert calls_until_abandoned(heartbeats) == MISSED_HEARTBEATS


def test_an_assignment_that_nobody_ever_took_is_abandoned_too() -> None:
    heartbeats = Heartbeats([(0, 0), (0, 1)])
    found = [
        heartbeats.abandoned_assignments(membership("a"), {"a"}) for _ in range(MISSED_HEARTBEATS)
    ]
    assert found[-2:] == [[], [Assignment(0, 1)]]


def test_abandoned_assignments_are_neglected_once_other_spares_have_had_as_long_again() -> None:
    heartbeats, neglected = Heartbeats([(0, 0), (1, 0)]), []
    for _ in range(2 * MISSED_HEARTBEATS + 1):
        abandoned = heartbeats.abandoned_assignments(membership(), ())
        neglected.append(heartbeats.neglected_assignments())
    assert abandoned == neglected.pop(-2) == [Assignment(0, 0), Assignment(1, 0)]
    assert not any(neglected)
    heartbeats.count_afresh(Assignment(0, 0))
    assert heartbeats.abandoned_assignments(membership(), ()) == [Assignment(1, 0)]


def test_a_thousand_assignments_are_called_by_turns_and_given_longer() -> None:
    nodes = [f"w{partition}" for partition in range(1000)]
    members = membership(*nodes)
    heartbeats, missed, found = Heartbeats(list(members.members)), 0, list[Assignment]()
    while not found:
        due = heartbeats.due()
        assert len(due) <= ASSIGNMENTS_PER_HEARTBEAT + 1
        missed += Assignment(0, 999) in due
        found = heartbeats.abandoned_assignments(
            members, {nodes[assignment.partition] for assignment in due} - {"w999"}
        )
    assert (found, missed) == ([Assignment(0, 999)], 18)


def test_spares_share_the_calls_and_each_still_calls_every_holder() -> None:
    nodes = [f"w{partition}" for partition in range(1000)]
    members, called = membership(*nodes), set[Assignment]()
    heartbeats = Heartbeats(list(members.members))
    for own_turn in range(0, 160, 10):
        heartbeats.share_calls(8, own_turn)
        assert 8 * len(heartbeats.due()) <= ASSIGNMENTS_PER_HEARTBEAT
        called.update(heartbeats.due())
        assert not heartbeats.abandoned_assignments(members, nodes)
    assert len(called) == 1000


def test_among_a_thousand_only_a_holder_whose_port_is_silent_too_gets_no_extra_calls() -> None:
    nodes = [f"w{partition}" for partition in range(1000)]
    members, lost = membership(*nodes), Assignment(0, 0)
    heartbeats = Heartbeats(list(members.members))

    def call(times: int, *silent: str) -> list[Assignment]:
        answered = set(nodes).difference(silent)
        return [heartbeats.abandoned_assignments(members, answered) for _ in range(times)][-1]

    call(3, "w0")
    heartbeats.note_ports([lost])
    call(1)  # it answers after all, so that evidence is void
    assert call(MISSED_HEARTBEATS + 1, "w0") == []
    call(1)
    call(2, "w0", "w2")
    heartbeats.note_ports([lost])
    assert call(MISSED_HEARTBEATS - 3, "w0", "w2") == []
    assert call(1, "w0", "w2") == [lost]


TWO_OF_FOUR = Topology().with_load_begun().with_first_replicas(Design(2, 4, "model", 4), 0)


def applicants(**sizes: int) -> dict[str, Applicant]:
    return {f"{host}{n}": Applicant(host) for host, size in sizes.items() for n in range(size)}


def test_machines_are_shared_out_largest_first_and_those_left_over_stay_free() -> None:
    plan = extend_plan({}, TWO_OF_FOUR, applicants(a=2, b=2, c=4, d=1), membership())
    assert plan == {"c": 0, "a": 1, "b": 1, "d": None}


def test_machines_that_come_later_fill_what_earlier_ones_left() -> None:
    plan = extend_plan({"a": 0}, TWO_OF_FOUR, applicants(a=2, b=2, c=4), membership())
    assert plan == {"a": 0, "b": 0, "c": 1}


def test_a_plan_allows_for_workers_that_were_told_their_assignment_or_their_replica() -> None:
    told = applicants(a=1, b=2, c=2) | {"told": Applicant("a", 1)}
    plan = extend_plan({}, TWO_OF_FOUR, told, membership("w", "x", "y", "z"))
    assert plan == {"h": 0, "a": 1, "b": 1, "c": None}


def test_a_machine_that_serves_joins_a_new_replica_only_if_that_makes_it_whole() -> None:
    topology = TWO_OF_FOUR.with_successors(Design(1, 3, "model", 4))

    def place_of_serving_machine(**sizes: int) -> int | None:
        return extend_plan({}, topology, applicants(**sizes), membership("w"))["h"]

    assert place_of_serving_machine(h=3, a=2, b=1) is None
    assert place_of_serving_machine(h=1, a=1) is None
    assert place_of_serving_machine(h=2, a=1) == 2


def test_a_free_machine_that_applies_late_is_preferred_to_one_that_serves_and_has_not_begun() -> (
    None
):
    topology = TWO_OF_FOUR.with_successors(Design(1, 3, "model", 4))
    plan = extend_plan({}, topology, applicants(h=3), membership("w"))
    assert extend_plan(plan, topology, applicants(h=3, a=3), membership("w")) == {"h": None, "a": 2}


def test_the_slowest_machines_are_left_out_and_the_next_slowest_share_a_replica() -> None:
    timed = {host: Applicant(host, slowness=-ord(host)) for host in "abcdefghij"}
    plan = extend_plan({}, TWO_OF_FOUR, timed, membership())
    assert [plan[host] for host in "jihgfedcba"] == [0] * 4 + [1] * 4 + [None] * 2
