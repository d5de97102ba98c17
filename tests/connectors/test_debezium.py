"""Which of Debezium's changes are new. The envelopes are written by hand."""

import json

import pytest

from graphtide import InvalidInput
from graphtide.connectors.kafka.debezium import Progress, advance


def change(op: str, dst: int, commit: int | None, place: int, src: int = 1, **source) -> bytes:
    sequence = json.dumps([commit and str(commit), str(place)], separators=(",", ":"))
    source = {"name": "shop", "table": "follows", "sequence": sequence, "ts_ms": 50} | source
    return json.dumps({"op": op, "after": {"a": src, "b": dst}, "source": source}).encode()


def new_among(changes: list[bytes], has_key: bool = True) -> list[bytes]:
    progress, new = Progress(), []
    for each in changes:
        progress, is_new = advance(progress, each, has_key)
        new += [each] * is_new
    return new


# The second transaction began before the first, and the third is a COPY.
HISTORY = [
    change("c", 1, None, 20),
    change("c", 2, 30, 10),
    change("c", 3, 30, 35),
    *(change("c", dst, 40, 45) for dst in (4, 5, 6)),
    change("c", 7, 50, 55),
]


@pytest.mark.parametrize("resumed", [0, 1, 2, 3, 6])
@pytest.mark.parametrize("published", range(1, len(HISTORY) + 1))
def test_wherever_it_goes_back_to_each_change_is_new_once(published: int, resumed: int) -> None:
    once, twice = HISTORY[:published], HISTORY[min(resumed, published) :]
    assert new_among(once + twice) == new_among(once + twice + twice[: len(twice) // 2]) == HISTORY


@pytest.mark.parametrize(
    "other",
    [
        change("c", 8, 1, 2, ts_ms=51),
        change("c", 8, 1, 2, name="another server"),
        change("c", 8, 1, 2, sequence=None),
    ],
    ids=["restored", "another database", "no sequence"],
)
def test_a_lower_sequence_alone_does_not_make_a_repeat(other: bytes) -> None:
    assert new_among([*HISTORY, other]) == [*HISTORY, other]


def test_equal_rows_without_a_key_are_neither_dropped_nor_doubled_in_silence() -> None:
    with pytest.raises(InvalidInput, match="primary key"):
        new_among([HISTORY[3]] * 2, has_key=False)


@pytest.mark.parametrize("between", [[], HISTORY])
def test_a_second_snapshot_is_refused(between: list[bytes]) -> None:
    earlier = [change("r", dst, None, 5) for dst in (1, 2)] + between
    assert new_among(earlier) == earlier
    with pytest.raises(InvalidInput, match="second snapshot"):
        new_among([*earlier, change("r", 1, None, 60)])


@pytest.mark.xfail(reason="journal/bug-debezium_repeats_are_applied_twice.md", strict=True)
@pytest.mark.parametrize(
    "changes",
    [
        [change("c", dst, 0, 0, sequence=None, file="bin.000003", pos=dst) for dst in (1, 2)],
        [change("c", 1, 5, 10), change("c", 2, 15, 20, table="likes")],
    ],
    ids=["from MySQL", "two tables in one topic"],
)
def test_repeats_that_no_sequence_gives_away_are_new_only_once(changes: list[bytes]) -> None:
    assert new_among(changes + changes) == changes
