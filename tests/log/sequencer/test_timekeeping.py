"""One wrong clock among three moves nothing, whichever node has it."""

from itertools import product

import pytest

from graphtide.log.sequencer.timekeeping import Reading, Timekeeper

NOW_MS, YEAR_MS = 1_800_000_000_000, 365 * 86_400_000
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
    assert (keeper.is_lost(0), keeper.least_ms(0)) == (True, NOW_MS - 5000)
    keeper.note([reading("a", 0), reading("b", 0)], 0)
    assert not keeper.is_lost(1)
    keeper.note([reading("a", 60)], 60)
    assert (keeper.is_lost(60), keeper.least_ms(60)) == (True, NOW_MS + 500)


class Nodes:
    """Three sequencers on these machines, which answer 15 ms apart, and ask in turn."""

    def __init__(self, machines):
        self.machines = dict(zip("abc", machines, strict=True))
        self.errors_ms = dict.fromkeys(machines, 0)
        self.elapsed_ms, self.running = 0, {}
        self.start(*"abc")

    def start(self, *nodes):
        self.running |= {node: (f"since {self.elapsed_ms}", real()) for node in nodes}

    def leads_ms(self, turns):
        """By how much each agreement was ahead of real time."""
        leads = []
        for _, keeper in turns * list(self.running.values()):
            keeper.note(list(map(self._answer, self.running)), self.elapsed_ms / 1000)
            leads.append(keeper.least_ms(self.elapsed_ms / 1000) - NOW_MS - self.elapsed_ms)
        return leads

    def keep_real_time(self, turns=200):
        return all(abs(lead) <= 100 for lead in self.leads_ms(turns))

    def _answer(self, node):
        self.elapsed_ms += 15
        (incarnation, keeper), machine = self.running[node], self.machines[node]
        wall_ms = NOW_MS + self.elapsed_ms + self.errors_ms[machine]
        uptime_ms = self.elapsed_ms + ord(node) * 10**6  # as in a namespace of its own
        return keeper.with_count(Reading(node, incarnation, wall_ms, uptime_ms, machine))


@pytest.mark.parametrize(
    ("machines", "error_ms"), [("xxx", YEAR_MS), *product(["xxy", "xyz"], [YEAR_MS, -YEAR_MS])]
)
def test_one_machines_jump_moves_nothing_even_as_its_sequencers_restart(machines, error_ms):
    nodes = Nodes(machines)
    assert nodes.keep_real_time()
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


def test_the_only_machines_clock_is_followed_back_and_then_forward_again():
    nodes = Nodes("xxx")
    assert nodes.keep_real_time()
    nodes.errors_ms["x"] = -YEAR_MS
    assert max(nodes.leads_ms(10)) < 0
    nodes.errors_ms["x"] = 0
    assert nodes.keep_real_time()


def test_a_clock_that_began_ahead_is_followed_once_it_is_set_right():
    nodes = Nodes("xxx")
    nodes.errors_ms["x"] = 20_000
    assert not nodes.keep_real_time()
    nodes.errors_ms["x"] = 0
    assert nodes.keep_real_time()


@pytest.mark.parametrize(("machines", "do_wait"), [("xxx", True), ("xxy", False), ("xyz", False)])
def test_writes_wait_while_the_only_machines_clock_is_far_ahead(machines, do_wait):
    nodes, found = Nodes(machines), []
    for nodes.errors_ms["x"] in 0, 7_200_000, 0:
        assert nodes.keep_real_time()
        found.append(nodes.running["c"][1].is_lost(nodes.elapsed_ms / 1000))
    assert found == [False, do_wait, False]


def test_small_jumps_of_one_machine_do_not_add_up():
    nodes, leads_ms = Nodes("xxx"), []
    for _ in range(100):
        leads_ms += nodes.leads_ms(1)
        nodes.errors_ms["x"] += 400
    assert max(leads_ms) < 1000


@pytest.mark.parametrize("machines", ["xxy", "xyz"])
def test_a_jump_that_two_machines_make_is_followed(machines):
    nodes = Nodes(machines)
    assert nodes.keep_real_time()
    nodes.errors_ms |= {"x": YEAR_MS, "y": YEAR_MS}
    assert nodes.leads_ms(1)[0] == pytest.approx(YEAR_MS, abs=100)


def test_a_long_stop_is_caught_up_with_at_once():
    nodes = Nodes("xxx")
    assert nodes.keep_real_time()
    nodes.elapsed_ms += YEAR_MS
    nodes.start(*"abc")
    assert nodes.keep_real_time()


@pytest.mark.xfail(strict=True, reason="journal/bugs/known_k1_one_clock_expires_edges.md")
def test_a_start_while_the_only_machines_clock_is_ahead_moves_nothing():
    nodes = Nodes("xxx")
    assert nodes.keep_real_time()
    nodes.errors_ms["x"] = YEAR_MS
    nodes.start(*"abc")
    assert nodes.keep_real_time()


NEEDS_A_RESTART = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/corrected_clock_stays_wrong_and_drops_edges.md",
)


@pytest.mark.parametrize("error_ms", [YEAR_MS, pytest.param(-YEAR_MS, marks=NEEDS_A_RESTART)])
def test_the_only_machines_clock_is_followed_once_it_has_been_put_right(error_ms):
    nodes = Nodes("xxx")
    nodes.errors_ms["x"] = error_ms
    nodes.leads_ms(10)
    nodes.errors_ms["x"] = 0
    nodes.elapsed_ms += 2 * YEAR_MS
    assert nodes.keep_real_time()
