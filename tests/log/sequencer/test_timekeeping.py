"""One wrong clock among three moves nothing, whichever node has it."""

import pytest
from msgspec.structs import replace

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


def on_one_machine(keepers, at_s, error_ms=0, apart_s=0):
    """Each keeper hears all the nodes, which look at the clock one after another until `at_s`."""
    readings = [
        replace(
            reading(node, at_s - turn * apart_s, error_ms),
            machine="m",
            booted_ms=keeper.booted_ms("m"),
        )
        for turn, (node, keeper) in enumerate(keepers.items())
    ]
    for keeper in keepers.values():
        keeper.note(readings, at_s)
    return {keeper.least_ms(at_s) - NOW_MS for keeper in keepers.values()}


@pytest.mark.parametrize("nodes", ["abc", "ab"])
def test_nodes_on_one_machine_do_not_follow_a_leap_of_its_clock(nodes):
    keepers = {node: real() for node in nodes}
    assert on_one_machine(keepers, 0) == {0}
    for at_s, restarted in enumerate(nodes, 1):
        keepers[restarted] = real()
        assert on_one_machine(keepers, at_s, YEAR_MS) == {1000 * at_s}
    assert keepers["a"].errors_ms == dict.fromkeys(nodes, YEAR_MS)
    on_one_machine(keepers, 5, -YEAR_MS)
    assert on_one_machine(keepers, 6, 2000) == {8000}  # a small correction is followed
    assert on_one_machine({node: real() for node in nodes}, 7, YEAR_MS) == {7000 + YEAR_MS}


@pytest.mark.parametrize("nodes", ["abc", "ab"])
def test_after_a_leap_the_clock_gains_nothing_from_nodes_that_answer_late(nodes):
    keepers = {node: real() for node in nodes}
    on_one_machine(keepers, 0)
    for at_s in range(1, 100):
        assert on_one_machine(keepers, at_s, YEAR_MS, apart_s=0.125) == {1000 * at_s}
