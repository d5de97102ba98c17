from graphtide.log.lineup import Design, Lineup
from graphtide.log.registry import Member, Membership
from graphtide.node.worker.config import Seat, WorkerConfig
from graphtide.node.worker.seating import (
    MISSED_ROLL_CALLS,
    SEATS_PER_CALL,
    Applicant,
    RollCalls,
    extend_plan,
    own_seat,
)


def membership(*nodes: str, revision: int = 1) -> Membership:
    members = {(0, p): Member(node, "x", ("h", 1), ("h", 2)) for p, node in enumerate(nodes)}
    return Membership(members, dict.fromkeys(members, revision))


def config(node: str, seat: Seat | None) -> WorkerConfig:
    return WorkerConfig(node=node, log_urls=[], token="", seat=seat)


def test_a_worker_takes_its_configured_seat_unless_another_node_has_it() -> None:
    worker = config("b", Seat(0, 1))
    assert own_seat(worker, membership("a")) == Seat(0, 1)
    assert own_seat(worker, membership("a", "b")) == Seat(0, 1)
    assert own_seat(worker, membership("a", "spare")) is None


def test_a_restarted_node_returns_to_the_seat_that_it_took_over() -> None:
    assert own_seat(config("spare", None), membership("a", "spare")) == Seat(0, 1)
    assert own_seat(config("b", Seat(0, 1)), membership("b")) == Seat(0, 0)
    assert own_seat(config("spare", None), membership("a")) is None


def nearly_given_up() -> RollCalls:
    roll_calls = RollCalls([(0, 0), (0, 1)])
    for _ in range(MISSED_ROLL_CALLS - 1):
        assert roll_calls.abandoned_seats(membership("a", "b"), {"a"}) == []
    return roll_calls


def test_a_seat_is_abandoned_after_enough_missed_calls_in_a_row() -> None:
    assert nearly_given_up().abandoned_seats(membership("a", "b"), {"a"}) == [Seat(0, 1)]


def test_one_answer_starts_the_count_again() -> None:
    roll_calls = nearly_given_up()
    assert roll_calls.abandoned_seats(membership("a", "b"), {"b"}) == []
    assert roll_calls.abandoned_seats(membership("a", "b"), {"a"}) == []


def test_a_holder_that_has_just_registered_is_given_the_full_time() -> None:
    assert nearly_given_up().abandoned_seats(membership("a", "b", revision=2), {"a"}) == []


def test_a_seat_that_nobody_ever_took_is_abandoned_too() -> None:
    roll_calls = RollCalls([(0, 0), (0, 1)])
    found = [roll_calls.abandoned_seats(membership("a"), {"a"}) for _ in range(MISSED_ROLL_CALLS)]
    assert found[-2:] == [[], [Seat(0, 1)]]


def test_abandoned_seats_are_neglected_once_other_spares_have_had_as_long_again() -> None:
    roll_calls, neglected = RollCalls([(0, 0), (1, 0)]), []
    for _ in range(2 * MISSED_ROLL_CALLS + 1):
        abandoned = roll_calls.abandoned_seats(membership(), ())
        neglected.append(roll_calls.neglected_seats())
    assert abandoned == neglected.pop(-2) == [Seat(0, 0), Seat(1, 0)]
    assert not any(neglected)
    roll_calls.count_afresh(Seat(0, 0))
    assert roll_calls.abandoned_seats(membership(), ()) == [Seat(1, 0)]


def test_a_thousand_seats_are_called_by_turns_and_given_longer() -> None:
    nodes = [f"w{partition}" for partition in range(1000)]
    members = membership(*nodes)
    roll_calls, missed, found = RollCalls(list(members.members)), 0, list[Seat]()
    while not found:
        due = roll_calls.due()
        assert len(due) <= SEATS_PER_CALL + 1
        missed += Seat(0, 999) in due
        found = roll_calls.abandoned_seats(
            members, {nodes[seat.partition] for seat in due} - {"w999"}
        )
    assert (found, missed) == ([Seat(0, 999)], 18)


TWO_OF_FOUR = Lineup().with_load_begun().with_first_replicas(Design(2, 4, "model", 4), 0)


def applicants(**sizes: int) -> dict[str, Applicant]:
    return {f"{host}{n}": Applicant(host) for host, size in sizes.items() for n in range(size)}


def test_machines_are_shared_out_largest_first_and_those_left_over_stay_free() -> None:
    plan = extend_plan({}, TWO_OF_FOUR, applicants(a=2, b=2, c=4, d=1), membership())
    assert plan == {"c": 0, "a": 1, "b": 1, "d": None}


def test_machines_that_come_later_fill_what_earlier_ones_left() -> None:
    plan = extend_plan({"a": 0}, TWO_OF_FOUR, applicants(a=2, b=2, c=4), membership())
    assert plan == {"a": 0, "b": 0, "c": 1}


def test_a_plan_allows_for_workers_that_were_told_their_seat_or_their_replica() -> None:
    told = applicants(a=1, b=2, c=2) | {"told": Applicant("a", 1)}
    plan = extend_plan({}, TWO_OF_FOUR, told, membership("w", "x", "y", "z"))
    assert plan == {"h": 0, "a": 1, "b": 1, "c": None}


def test_a_machine_that_serves_joins_a_new_replica_only_if_that_makes_it_whole() -> None:
    lineup = TWO_OF_FOUR.with_successors(Design(1, 3, "model", 4))

    def place_of_serving_machine(**sizes: int) -> int | None:
        return extend_plan({}, lineup, applicants(**sizes), membership("w"))["h"]

    assert place_of_serving_machine(h=3, a=2, b=1) is None
    assert place_of_serving_machine(h=1, a=1) is None
    assert place_of_serving_machine(h=2, a=1) == 2
