import math

from hypothesis import given
from hypothesis import strategies as st

from graphtide.node.worker.pacing import MAX_PACED_PERIOD_S, Setbacks, rest_s


@given(st.floats(0, 0.02))
def test_with_cheap_windows_a_change_is_visible_within_100_ms(cost_s: float) -> None:
    assert 0 < rest_s(cost_s) < 0.1 - 2 * cost_s


@given(st.floats(0, 10))
def test_resting_never_makes_a_period_long(cost_s: float) -> None:
    assert cost_s <= cost_s + rest_s(cost_s) <= max(cost_s, MAX_PACED_PERIOD_S + 1e-9)


def test_windows_are_limited_after_a_slow_one_and_only_for_a_while() -> None:
    setbacks = Setbacks()
    assert {setbacks.most_bytes_after(0.2, 100) for _ in range(20)} == {math.inf}
    assert setbacks.most_bytes_after(2.0, 100) == 200
    later = [setbacks.most_bytes_after(0.4, 200) for _ in range(20)]
    assert (later[0], later[-1], later) == (200, math.inf, sorted(later))


def test_windows_that_are_all_slow_are_not_limited() -> None:
    setbacks = Setbacks()
    assert {setbacks.most_bytes_after(1 + n % 2 / 2, 100) for n in range(20)} == {math.inf}


def test_the_longer_windows_of_an_overload_are_no_setback() -> None:
    setbacks = Setbacks()
    windows = [(0.05, 10)] * 20 + [(0.9, 300)] * 20
    assert {setbacks.most_bytes_after(*each) for each in windows} == {math.inf}
