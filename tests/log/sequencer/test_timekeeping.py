"""One wrong clock among three moves nothing, and a leap of the only machine's holds the log's."""

from itertools import product

import pytest

from graphtide.log.messages import AcceptClock, AdmissionQuery, ReplyTo, Verdict
from graphtide.log.sequencer.admission import Admission
from graphtide.log.sequencer.leader import Leader
from graphtide.log.sequencer.state import SequencerState, decode_state, encode_state
from graphtide.log.sequencer.timekeeping import NO_AGREEMENT, Reading, Timekeeper, least_leap_ms
from graphtide.protocol.schema import KeepRule, Schema

NOW_MS, HOUR_MS = 1_800_000_000_000, 3_600_000
DAY_MS, YEAR_MS = 24 * HOUR_MS, 365 * 24 * HOUR_MS
ERRORS = pytest.mark.parametrize("error_ms", [YEAR_MS, -YEAR_MS], ids=["ahead", "behind"])


def reading(node, at_s, error_ms=0, jump_ms=0, incarnation="first"):
    return Reading(node, incarnation, NOW_MS + 1000 * at_s + error_ms, 1000 * at_s + jump_ms)


def real():
    keeper = Timekeeper()
    keeper.start("real", NOW_MS - 5000)
    return keeper


@ERRORS
def test_the_middle_of_three_counts_and_the_wrong_one_is_named(error_ms):
    keeper = real()
    keeper.note([reading("a", 0, error_ms), reading("b", 0), reading("c", 0)], 0)
    assert (keeper.least_ms(0.1), keeper.errors_ms) == (NOW_MS + 100, {"a": error_ms})


@ERRORS
def test_it_goes_on_with_one_node_down_and_another_wrong(error_ms):
    keeper = real()
    keeper.note([reading("a", 0, error_ms), reading("b", 0), reading("c", 0)], 0)
    for at_s in 1, 2, 3600:
        keeper.note([reading("a", at_s, error_ms), reading("b", at_s)], at_s)
        assert keeper.least_ms(at_s) == NOW_MS + 1000 * at_s


@pytest.mark.parametrize("incarnation", ["first", "second"])
def test_one_of_two_cannot_push_it_even_if_both_its_clocks_jump(incarnation):
    keeper = real()
    keeper.note([reading("a", 0), reading("b", 0)], 0)
    for at_s in 1, 2:
        keeper.note([reading("a", at_s, YEAR_MS, YEAR_MS, incarnation), reading("b", at_s)], at_s)
        assert keeper.least_ms(at_s) == NOW_MS + 1000 * at_s


def test_a_slow_answer_does_not_put_it_ahead():
    keeper = real()
    keeper.note([reading(node, 1) for node in "abc"], asked_s=0.75, took_s=0.25)
    assert keeper.least_ms(1) == NOW_MS + 1000


def test_one_node_alone_stops_it_within_half_a_second():
    keeper = real()
    assert (keeper.objection(0), keeper.least_ms(0)) == (NO_AGREEMENT, NOW_MS - 5000)
    keeper.note([reading("a", 0), reading("b", 0)], 0)
    assert not keeper.objection(1)
    keeper.note([reading("a", 60)], 60)
    assert (keeper.objection(60), keeper.least_ms(60)) == (NO_AGREEMENT, NOW_MS + 500)


class Nodes:
    """Three sequencers on these machines, which answer 15 ms apart. Each in turn asks and cuts."""

    def __init__(self, machines, *within_ms, load_ms=0):
        self.machines = dict(zip("abc", machines, strict=True))
        self.errors_ms = dict.fromkeys(machines, 0)
        self.elapsed_ms, self.running, self.state = 0, {}, SequencerState([0])
        self._leap_ms = least_leap_ms(Schema(4, keep=tuple(map(KeepRule, within_ms))))
        self._start_ms = NOW_MS + 100
        self.start(*"abc")
        if load_ms:
            list(map(self._answer, self.running))
            self.elapsed_ms += load_ms

    def start(self, *nodes):
        self.state = decode_state(encode_state(self.state))
        for node in nodes:
            self.running[node] = f"since {self.elapsed_ms}", (keeper := Timekeeper())
            keeper.start("real", self._start_ms, self._leap_ms)

    def leads_ms(self, turns):
        """By how much the log's clock was ahead of real time, as each cut was made."""
        leads = []
        for _, keeper in turns * list(self.running.values()):
            keeper.note_log(self.state.time_ms, self.state.accepted_lead_ms, self.state.acceptances)
            keeper.note(list(map(self._answer, self.running)), self.elapsed_ms / 1000)
            leads.append(self.ask(AdmissionQuery(), keeper).time_ms - NOW_MS - self.elapsed_ms)
        return leads

    def keep_real_time(self, turns=200, error_ms=0):
        is_near = [abs(lead - error_ms) <= 100 for lead in self.leads_ms(turns)]
        return all(is_near) and self.ask(AdmissionQuery()).outcomes[0].verdict is Verdict.DONE

    def stay_held(self):
        before_ms = max(self.state.time_ms, self._start_ms)
        self.leads_ms(30)
        answer = self.ask(AdmissionQuery())
        is_refusing = answer.outcomes[0].verdict is Verdict.WAIT and "accept-clock" in answer.reason
        return is_refusing and self.state.time_ms == answer.time_ms == before_ms

    def accept(self):
        self.ask(AcceptClock(self.state.time_ms))

    def ask(self, request, keeper=None):
        """Each cut has another leader, as after a failover."""
        keeper, now_s = keeper or [*self.running.values()][-1][1], self.elapsed_ms / 1000
        leader = Leader("s", self.state, Admission(1 << 30), 5, now_s, timekeeper=keeper)
        leader.receive(ReplyTo("inbox", b""), request, now_s)
        cut, [(_, answer)] = leader.propose(now_s)
        leader.confirm(cut, now_s)
        return answer

    def _answer(self, node):
        self.elapsed_ms += 15
        (incarnation, keeper), machine = self.running[node], self.machines[node]
        wall_ms = NOW_MS + self.elapsed_ms + self.errors_ms[machine]
        uptime_ms = self.elapsed_ms + ord(node) * 10**6  # as in a namespace of its own
        return keeper.with_count(Reading(node, incarnation, wall_ms, uptime_ms, machine))


def running(machines, *within_ms):
    nodes = Nodes(machines, *within_ms)
    assert nodes.keep_real_time()
    return nodes


@pytest.mark.parametrize(("machines", "error_ms"), [*product(["xxy", "xyz"], [YEAR_MS, -YEAR_MS])])
def test_one_machines_jump_moves_nothing_even_as_its_sequencers_restart(machines, error_ms):
    nodes = running(machines)
    nodes.errors_ms["x"] = error_ms
    for node in "abc":
        assert nodes.keep_real_time()
        del nodes.running[node]
        assert nodes.keep_real_time()
        nodes.start(node)
    assert nodes.keep_real_time()
    assert len(nodes.running["a"][1].errors_ms) == machines.count("x")
    nodes.errors_ms["x"] = 0
    assert nodes.keep_real_time() and not nodes.running["a"][1].errors_ms


@pytest.mark.parametrize("machines", ["xxy", "xyz"])
def test_a_start_while_one_of_several_machines_is_ahead_moves_nothing(machines):
    nodes = running(machines)
    nodes.errors_ms["x"] = YEAR_MS
    nodes.start(*"abc")
    assert nodes.keep_real_time()


def test_small_jumps_of_one_of_two_machines_do_not_add_up():
    nodes, leads_ms = Nodes("xxy"), []
    for _ in range(100):
        leads_ms += nodes.leads_ms(1)
        nodes.errors_ms["x"] += 400
    assert max(leads_ms) < 1000


@pytest.mark.parametrize("machines", ["xxy", "xyz"])
def test_a_jump_that_two_machines_make_is_followed(machines):
    nodes = running(machines, HOUR_MS)
    nodes.errors_ms |= {"x": YEAR_MS, "y": YEAR_MS}
    assert nodes.keep_real_time(error_ms=YEAR_MS)


@pytest.mark.parametrize(("machines", "stop_ms"), [("xyz", YEAR_MS), ("xxx", HOUR_MS - 5000)])
def test_a_stop_that_is_no_leap_is_caught_up_with_at_once(machines, stop_ms):
    nodes = running(machines, HOUR_MS)
    nodes.elapsed_ms += stop_ms
    nodes.start(*"abc")
    assert nodes.keep_real_time()


LEAPS = pytest.mark.parametrize(
    ("within_ms", "leap_ms"),
    [((0,), DAY_MS + 2000), ((30 * DAY_MS,), YEAR_MS), ((0, DAY_MS, HOUR_MS), HOUR_MS)],
    ids=["over a day", "a year", "the shortest within"],
)


@LEAPS
@pytest.mark.parametrize("sign", [1, -1], ids=["ahead", "back"])
@pytest.mark.parametrize("is_stopped", [False, True], ids=["running", "stopped"])
def test_a_leap_of_the_only_machine_holds_the_clock_until_it_is_undone(
    within_ms, leap_ms, sign, is_stopped
):
    nodes = running("xxx", *within_ms)
    nodes.errors_ms["x"] = sign * (leap_ms + 20_000 * (sign < 0))  # real time eats a leap back
    nodes.start(*"abc" * is_stopped)
    for node in "abc":
        assert nodes.stay_held()
        nodes.start(node)
    nodes.errors_ms["x"] = 0
    assert nodes.keep_real_time()


@LEAPS
def test_an_accepted_leap_is_followed_and_the_next_is_held_again(within_ms, leap_ms):
    nodes = running("xxx", *within_ms)
    nodes.errors_ms["x"] = leap_ms
    assert nodes.stay_held()
    nodes.start(*"abc")
    assert nodes.stay_held()
    late_copy = AcceptClock(nodes.state.time_ms)
    nodes.accept()
    assert nodes.keep_real_time(error_ms=leap_ms)
    nodes.errors_ms["x"] += leap_ms
    assert nodes.stay_held()
    nodes.ask(late_copy)
    assert nodes.stay_held()


def test_an_accepted_leap_back_lets_writes_in_while_the_clock_stands_still():
    nodes = running("xxx", HOUR_MS)
    nodes.errors_ms["x"], before_ms = -DAY_MS, nodes.state.time_ms
    assert nodes.stay_held()
    nodes.accept()
    nodes.start(*"abc")
    nodes.leads_ms(30)
    answer = nodes.ask(AdmissionQuery())
    assert (answer.outcomes[0].verdict, answer.time_ms) == (Verdict.DONE, before_ms)
    nodes.elapsed_ms += DAY_MS
    assert nodes.keep_real_time(error_ms=-DAY_MS) and not nodes.state.accepted_lead_ms
    nodes.errors_ms["x"] -= 2 * HOUR_MS
    assert nodes.stay_held()


@pytest.mark.parametrize("jump_ms", [2000, 61_000, HOUR_MS - 2000])
def test_a_smaller_jump_is_followed_and_once_it_is_undone_the_clock_waits(jump_ms):
    nodes = running("xxx", HOUR_MS)
    nodes.errors_ms["x"] = jump_ms
    assert nodes.keep_real_time(error_ms=jump_ms)
    nodes.errors_ms["x"], before_ms = 0, nodes.state.time_ms
    nodes.leads_ms(3)
    assert (nodes.state.time_ms, nodes.ask(AdmissionQuery()).clock_leap_ms) == (before_ms, 0)
    nodes.elapsed_ms += jump_ms
    assert nodes.keep_real_time()


def test_small_jumps_of_the_only_machine_that_add_up_to_a_leap_hold_the_clock():
    nodes = running("xxx", 10_000)
    for accepted_ms in 0, 40_000:
        leads_ms = []
        for _ in range(100):
            nodes.errors_ms["x"] += 400
            leads_ms += nodes.leads_ms(1)
        assert max(leads_ms) - accepted_ms < 10_000
        nodes.elapsed_ms += HOUR_MS
        for node in "abc":
            assert nodes.stay_held()
            nodes.start(*node * (node != "c"))
        nodes.accept()
        assert nodes.keep_real_time(error_ms=accepted_ms + 40_000)


def test_jumps_add_up_neither_if_they_are_undone_nor_if_they_are_rare():
    nodes = running("xxx", 10_000)
    for _ in range(10):
        for jump_ms in -6000, 6000, 6000:
            nodes.errors_ms["x"] += jump_ms
            nodes.leads_ms(1)
        nodes.elapsed_ms += HOUR_MS
        assert nodes.keep_real_time(3, nodes.errors_ms["x"])


def test_a_node_that_began_behind_with_one_other_makes_no_leap_when_it_is_set_right():
    keeper = Timekeeper()
    keeper.start("real", NOW_MS, 20_000)
    keeper.note([reading("a", 0, -HOUR_MS), reading("b", 0)], 0)
    keeper.note([reading(node, 1) for node in "abc"], 1)
    assert not keeper.objection(1)


def test_time_that_any_sequencer_has_counted_is_no_leap_unless_it_is_over_a_day():
    nodes = Nodes("xxx", 1000, load_ms=HOUR_MS)
    assert nodes.keep_real_time()
    nodes.elapsed_ms += HOUR_MS
    nodes.start(*"ab")
    assert nodes.keep_real_time()
    nodes.elapsed_ms += DAY_MS + 2000
    assert nodes.stay_held()


def test_a_long_hold_ends_when_the_leap_is_undone():
    nodes = running("xxx", 60_000)
    nodes.errors_ms["x"] = YEAR_MS
    nodes.start(*"abc")
    assert nodes.stay_held()
    nodes.elapsed_ms += HOUR_MS
    assert nodes.stay_held()
    nodes.errors_ms["x"] = 0
    assert nodes.keep_real_time()
