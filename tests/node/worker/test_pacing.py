from hypothesis import given
from hypothesis import strategies as st

from graphtide.node.worker.pacing import MAX_PACED_PERIOD_S, rest_s


@given(st.floats(0, 0.02))
def test_with_cheap_windows_a_change_is_visible_within_100_ms(cost_s: float) -> None:
    assert 0 < rest_s(cost_s) < 0.1 - 2 * cost_s


@given(st.floats(0, 10))
def test_resting_never_makes_a_period_long(cost_s: float) -> None:
    assert cost_s <= cost_s + rest_s(cost_s) <= max(cost_s, MAX_PACED_PERIOD_S + 1e-9)
