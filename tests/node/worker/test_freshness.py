from hypothesis import given
from hypothesis import strategies as st

from graphtide.node.worker.freshness import (
    BUSY_PROBE_INTERVAL_S,
    FRESH_FOR_S,
    MAX_PENDING_READ_INDEXES,
    PROMISE_S,
    QUIET_PROBE_INTERVAL_S,
    Freshness,
)


def test_nothing_is_fresh_before_a_probe_has_been_reached() -> None:
    freshness = Freshness()
    assert freshness.is_stale(9, now_s=0.0)
    freshness.record(asked_s=0.0, position=10)
    assert freshness.is_stale(9, now_s=0.1)
    assert not freshness.has_caught_up(9)
    assert not freshness.is_stale(10, now_s=0.1)
    assert freshness.has_caught_up(10)


def test_a_worker_goes_on_reporting_promptly_while_writes_are_held_for_it() -> None:
    freshness = Freshness()
    for asked_s, position in enumerate([9, 10, 10]):
        freshness.record(asked_s / 10, position)
    assert freshness.probe_interval_s(freshness.lag_s(9, 0.2)) == BUSY_PROBE_INTERVAL_S
    assert freshness.probe_interval_s(freshness.lag_s(10, 0.2)) == QUIET_PROBE_INTERVAL_S


def test_a_read_index_ages_from_when_it_was_asked_for_and_ends_early() -> None:
    freshness = Freshness()
    freshness.record(asked_s=100.0, position=10)
    assert not freshness.is_stale(10, now_s=101.9)
    assert freshness.is_stale(10, now_s=100.0 + PROMISE_S - 0.005)


def test_expired_read_indexes_make_no_row_fresh_even_if_they_are_reached_later() -> None:
    freshness = Freshness()
    freshness.record(asked_s=100.0, position=10)
    freshness.record(asked_s=100.1, position=20)
    assert not freshness.is_stale(10, now_s=100.2)
    freshness.expire()
    assert freshness.fresh_until_s[0] < 100.2
    freshness.record(asked_s=100.2, position=30)
    assert freshness.is_stale(20, now_s=100.2) and freshness.has_caught_up(20)
    assert not freshness.is_stale(30, now_s=100.3)


def test_a_worker_far_behind_still_catches_up() -> None:
    freshness = Freshness()
    last = 3 * MAX_PENDING_READ_INDEXES
    for position in range(1, last + 1):
        freshness.record(float(position), position)
    assert freshness.has_caught_up(1)
    assert freshness.is_stale(last - 3, now_s=last)
    assert not freshness.is_stale(last, now_s=last)


@given(st.lists(st.tuples(st.floats(0.01, 1.5), st.integers(0, 3), st.integers(0, 3))))
def test_a_view_is_fresh_exactly_if_it_covers_a_recent_probe(
    steps: list[tuple[float, int, int]],
) -> None:
    freshness, probes = Freshness(), []
    now_s, newest, applied = 0.0, 0, 0
    for elapsed_s, written, progress in steps:
        newest += written
        probes.append((now_s, newest))
        freshness.record(now_s, newest)
        now_s += elapsed_s
        applied = min(newest, applied + progress)
        proved = any(now_s - at_s <= FRESH_FOR_S and found <= applied for at_s, found in probes)
        assert freshness.is_stale(applied, now_s) != proved
