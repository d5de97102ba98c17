from graphtide.log.registry import Member, Membership
from graphtide.node.worker.config import Seat, WorkerConfig
from graphtide.node.worker.seating import (
    MISSED_ROLL_CALLS,
    SEATS_PER_CALL,
    RollCalls,
    allowed_seats,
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


def test_abandoned_seats_are_offered_together_but_of_one_replica_at_a_time() -> None:
    roll_calls = RollCalls([(0, 0), (0, 1), (1, 0)])
    found = [roll_calls.abandoned_seats(membership(), ()) for _ in range(MISSED_ROLL_CALLS)]
    assert found[-1] == [Seat(0, 0), Seat(0, 1)]
    for seat in found[-1]:
        roll_calls.count_afresh(seat)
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


def test_a_node_keeps_to_its_replica_and_to_that_of_others_on_its_machine() -> None:
    seats = [(0, 0), (0, 1), (1, 0), (1, 1)]

    def allowed(host: str, holder_host: str, replica: int | None = None) -> list[tuple[int, int]]:
        holder = Member("a", "x", (holder_host, 1), (holder_host, 2))
        node = WorkerConfig(node="b", log_urls=[], token="", seat=None, host=host, replica=replica)
        return allowed_seats(node, seats, Membership({(0, 0): holder}, {(0, 0): 1}))

    assert allowed("h", "g") == allowed("127.0.0.1", "127.0.0.1") == seats
    assert allowed("h", "h") == seats[:2]
    assert allowed("h", "g", replica=1) == seats[2:]
    assert allowed("h", "h", replica=1) == []
