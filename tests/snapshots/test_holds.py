"""Which readers keep the log from being trimmed."""

import pytest

from graphtide.snapshots.holds import HOLD_LIFE_S, Hold, Holds

SAFE = 100


def worker(part: int, position: int | None, *, is_busy: bool = False) -> Hold:
    return Hold(position, is_busy, "replica 1", part, parts=2)


@pytest.mark.parametrize(
    ("answers", "limit"),
    [
        (lambda _: [Hold(7, reader="backup")], 7),
        (lambda _: [worker(0, 5), worker(1, 9, is_busy=True)], 5),
        (lambda _: [worker(0, 5), worker(1, None, is_busy=True)], 5),
        (lambda turn: [worker(0, turn), worker(1, turn)], 49),
        (lambda _: [worker(0, 5), worker(1, 5)], SAFE),
        (lambda _: [worker(0, 5, is_busy=True)] * 2, SAFE),
        (lambda turn: [Hold(7, reader="backup")] * (turn == 0), SAFE),
    ],
    ids=["alone", "survivor", "starting", "catching up", "stuck", "incomplete", "dead"],
)
def test_a_reader_holds_the_log_for_as_long_as_it_is_whole_and_getting_on(answers, limit):
    holds = Holds()
    for turn in range(50):
        holds.note(answers(turn), turn * HOLD_LIFE_S / 2)
    assert holds.limit(SAFE) == limit


def test_a_hold_outlasts_a_lost_answer():
    holds = Holds()
    holds.note([Hold(7)], 0)
    holds.note([], HOLD_LIFE_S / 2)
    assert holds.limit(SAFE) == 7
