import math

from graphtide.node.worker.setbacks import Setbacks


def test_windows_are_limited_after_a_slow_one_and_only_for_a_while() -> None:
    setbacks = Setbacks()
    assert {setbacks.most_bytes_after(0.2, 100) for _ in range(20)} == {math.inf}
    assert setbacks.most_bytes_after(2.0, 100) == 200
    later = [setbacks.most_bytes_after(0.4, 200) for _ in range(20)]
    assert (later[0], later[-1], later) == (300, math.inf, sorted(later))


def test_a_worker_that_short_windows_leave_behind_soon_gets_long_ones() -> None:
    setbacks = Setbacks()
    for _ in range(20):
        setbacks.most_bytes_after(0.4, 100)
    most_bytes = setbacks.most_bytes_after(3.0, 100)
    for _ in range(3):
        most_bytes = setbacks.most_bytes_after(0.3 + most_bytes / 1000, int(most_bytes))
    assert most_bytes > 500


def test_windows_that_are_all_slow_are_not_limited() -> None:
    setbacks = Setbacks()
    assert {setbacks.most_bytes_after(1 + n % 2 / 2, 100) for n in range(20)} == {math.inf}


def test_the_longer_windows_of_an_overload_are_no_setback() -> None:
    setbacks = Setbacks()
    windows = [(0.05, 10)] * 20 + [(0.9, 300)] * 20
    assert {setbacks.most_bytes_after(*each) for each in windows} == {math.inf}
