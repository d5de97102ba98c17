"""Which of Debezium's changes are new. The envelopes are written by hand."""

import json
from collections.abc import Callable

import msgspec
import pytest

from graphtide import InvalidInput
from graphtide.connectors.kafka import older_changes, recent_changes
from graphtide.connectors.kafka.debezium import Progress, RepeatFilter, Run
from graphtide.connectors.kafka.held_rows import HeldRows
from graphtide.connectors.kafka.partition import _Memo, _shortened
from graphtide.connectors.kafka.recent_changes import Horizon, Record, Reread
from graphtide.connectors.kafka.samples import Sample
from graphtide.connectors.mapping import Edges
from graphtide.connectors.streams import OffsetBookmark
from graphtide.log.messages import MAX_BOOKMARK_BYTES


def change(op: str, dst: int, commit: int | None, place: int, src: int = 1, **source) -> bytes:
    sequence = json.dumps([commit and str(commit), str(place)], separators=(",", ":"))
    source = {"name": "shop", "table": "follows", "sequence": sequence, "ts_ms": 50} | source
    return json.dumps({"op": op, "after": {"a": src, "b": dst}, "source": source}).encode()


def other_change(connector: str, dst: int, op: str = "c", src: int = 1, **source) -> bytes:
    return change(op, dst, 0, 0, src, sequence=None, connector=connector, **source)


def mysql(dst: int, pos: int, row: int = 0, file: int = 3, **more) -> bytes:
    return other_change("mysql", dst, file=f"bin.{file:06}", pos=pos, row=row, **more)


def sql_server(dst: int, commit: int, number: int = 0, connector="sqlserver", **more) -> bytes:
    commit_lsn, change_lsn = (f"00000027:{commit:08x}:{each:04x}" for each in (99, number))
    return other_change(connector, dst, commit_lsn=commit_lsn, change_lsn=change_lsn, **more)


def oracle(dst: int, commit: int, number: int = 0, **more) -> bytes:
    return other_change("oracle", dst, commit_scn=str(commit), scn=str(number), **more)


def vitess(dst: int, commit: int, number: int = 0, **more) -> bytes:
    return other_change("vitess", dst, vgtid=f"MySQL56/a:1-{commit}", **more)


def two_tables(dst: int, commit: int, number: int = 0) -> bytes:
    return change("c", dst, commit, commit + dst, table=f"table_{dst % 2}")


def two_databases(dst: int, commit: int, number: int = 0) -> bytes:
    return change("c", dst, commit, 100 * (commit % 2), name=f"shard_{commit % 2}")


def stamped(changes: list[bytes], *times_ms: int) -> list[bytes]:
    stamps = (b'{"ts_ms": %d, ' % each for each in times_ms)
    return [stamp + each[1:] for each, stamp in zip(changes, stamps, strict=True)]


def repeat_filter(progress: Progress, offset: int, reread: Reread) -> RepeatFilter:
    held = HeldRows([Edges(src="a", dst="b")], reread, lambda _: False, lambda *_: False)
    return RepeatFilter(progress, offset, reread, held)


def new_among(
    changes: list[bytes],
    has_key: bool = True,
    restarts: bool = False,
    is_kept: bool = True,
    keys: list[bytes] | None = None,
    start: int = 0,
    kept_from: int = 0,
) -> list[bytes]:
    """Raises at a complaint. `is_kept` says whether the topic still has what was applied."""
    same_keys = [b"row" if has_key else None] * len(changes)
    records = list(zip(range(len(changes)), keys or same_keys, changes, strict=True))

    def reread(first: int, end: int) -> tuple[list[Record], bool]:
        return records[max(first, kept_from) : end] * is_kept, is_kept and first >= kept_from

    repeats, new = repeat_filter(Progress(), start, reread), []
    for offset, key, each in records[start:]:
        if restarts:
            saved = msgspec.msgpack.decode(msgspec.msgpack.encode(repeats.progress), type=Progress)
            repeats = repeat_filter(saved, offset, reread)
        is_new, complaint = repeats.judge(offset, key, each)
        if complaint:
            raise InvalidInput(complaint)
        new += [each] * is_new
    return new


@pytest.fixture
def short_memory(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(recent_changes, "LEAST_RECORDS", 2)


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


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("form", [mysql, sql_server, oracle, vitess, two_tables, two_databases])
def test_every_source_may_go_back_to_any_change(form: Callable, restarts: bool) -> None:
    """All in one second. Within a transaction the numbers fall too, as when it is compressed."""
    places = [(8, 0), (9, 3), (9, 7), (9, 1), (9, 3), (10, 0), (17, 0)]
    history = [form(dst, *place) for dst, place in enumerate(places)]
    for published in range(1, len(history) + 1):
        for resumed in range(published + 1):
            changes = history[:published] + history[resumed:published] + history[resumed:]
            assert new_among(changes, restarts=restarts) == history


@pytest.mark.usefixtures("short_memory")
@pytest.mark.parametrize("is_kept", [False, True])
@pytest.mark.parametrize("form", [mysql, sql_server, oracle, two_tables])
def test_repeats_that_are_no_longer_remembered_are_known_by_their_place(
    form: Callable, is_kept: bool
) -> None:
    history = [form(dst, 5 + dst) for dst in range(20)]
    assert new_among(history[:-1] + history, restarts=True, is_kept=is_kept) == history


@pytest.mark.parametrize("file", [1, 9])
def test_a_replica_repeats_the_same_transactions_at_other_places(file: int) -> None:
    history = [mysql(dst, 100 + dst, gtid=f"a:{dst}") for dst in range(3)]
    again = [mysql(dst, 40 + dst, file=file, gtid=f"a:{dst}") for dst in range(1, 5)]
    assert new_among(history + again) == history + again[2:]


def test_db2_gives_its_repeats_new_times() -> None:
    changes = [sql_server(n % 2, n % 2, connector="db2", ts_ms=n) for n in range(4)]
    assert new_among(changes) == changes[:2]


@pytest.mark.parametrize(
    "changes",
    [
        [mysql(1, 900), mysql(2, 4, file=1, ts_ms=49)],
        [mysql(1, 900), mysql(1, 900, ts_ms=51)],
        [mysql(1, 10, gtid="a:1"), mysql(1, 20, op="d", gtid="a:1"), mysql(1, 30, gtid="a:1")],
        [mysql(1, 10, op="d"), mysql(2, 10)],
        [mysql(1, 10, row=0), mysql(1, 10, row=1)],
        [oracle(1, 20), oracle(2, 19, ts_ms=1)],
        [other_change("postgresql", 1)] * 2,
    ],
    ids=[
        "failed over",
        "log reset",
        "put back",
        "new key",
        "equal rows",
        "long transaction",
        "no place",
    ],
)
@pytest.mark.parametrize("has_key", [False, True])
def test_what_only_resembles_a_repeat_is_new(changes: list[bytes], has_key: bool) -> None:
    assert new_among(changes, has_key) == new_among(changes, has_key, restarts=True) == changes


@pytest.mark.usefixtures("short_memory")
def test_a_wrong_guess_is_reported() -> None:
    history = [mysql(dst, 100 + dst) for dst in range(9)]
    with pytest.raises(InvalidInput, match="passed over as repeats"):
        new_among([*history, mysql(20, 4), mysql(21, 5, ts_ms=51)])
    with pytest.raises(InvalidInput, match="passed over as repeats"):
        new_among([mysql(1, 4), mysql(1, 4, op="d"), mysql(1, 4), mysql(2, 5)])
    with pytest.raises(InvalidInput, match="primary key"):
        new_among([mysql(1, 4)] * 2, has_key=False)
    history = [vitess(dst, dst, ts_ms=dst // 2) for dst in range(9)]
    with pytest.raises(InvalidInput, match="applied twice"):
        new_among(history * 2, kept_from=1)


@pytest.mark.parametrize("form", [mysql, sql_server, oracle])
def test_a_second_snapshot_is_refused_from_any_database_and_among_tables(form: Callable) -> None:
    earlier = [form(1, 5, op="r", table="follows"), form(1, 5, op="r", table="likes")]
    assert new_among(earlier * 2) == earlier
    later = [*earlier, form(2, 6, table="likes"), form(1, 7, op="r", table="added")]
    assert new_among(later) == later
    for changes in earlier, later:
        with pytest.raises(InvalidInput, match="second snapshot"):
            new_among([*changes, form(1, 8, op="r", table="follows")], restarts=True)


@pytest.mark.usefixtures("short_memory")
@pytest.mark.parametrize("restarts", [False, True])
def test_a_second_snapshot_is_refused_however_long_ago_its_table_was_heard_of(
    restarts: bool,
) -> None:
    first, second = (change("r", 1, None, place) for place in (5, 90))
    others = [change("c", n, 10 + n, 11 + n, table="likes") for n in range(9)]
    added = change("r", 1, None, 90, table="added")
    assert new_among([first, *others, added], restarts=restarts) == [first, *others, added]
    for changes in [first, *others, second], [first, *others, added, second]:
        with pytest.raises(InvalidInput, match="is from a second snapshot"):
            new_among(changes, restarts=restarts)
    with pytest.raises(InvalidInput, match="is from a second snapshot"):
        new_among([first, second], start=1)
    with pytest.raises(InvalidInput, match="may be from a second snapshot"):
        new_among([first, *others, second], restarts=restarts, kept_from=1)


def incremental(dst: int, place: int, src: int = 1) -> bytes:
    return change("r", dst, place, place, src, snapshot="incremental")


@pytest.mark.parametrize("restarts", [False, True])
def test_an_incremental_snapshot_adds_only_the_rows_that_the_graph_lacks(restarts: bool) -> None:
    def update(old: int, new: int, place: int) -> bytes:
        return b'{"before": {"a": 1, "b": %d}, ' % old + change("u", new, place, place)[1:]

    changes = [change("c", 1, 1, 1), update(9, 2, 2), update(3, 3, 3)]
    chunk, later = [incremental(dst, 5) for dst in (1, 2, 3, 1)], change("c", 5, 6, 6)
    again = [incremental(dst, 7) for dst in (3, 1, 5, 6)]
    records, keys = [*changes, *chunk, later, *again], [key.encode() for key in "abcabcdecdef"]
    new = new_among(records, restarts=restarts, keys=keys)
    assert new == [*changes, *chunk[2:], later, again[-1]]
    with pytest.raises(InvalidInput, match="may be from a second snapshot"):
        new_among(records, restarts=restarts, keys=keys, kept_from=1)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("op", "rc", ids=["snapshot", "COPY"])
def test_rows_that_differ_only_in_their_keys_are_each_new_once(op: str, restarts: bool) -> None:
    rows, keys = [change(op, dst, None, 5) for dst in (1, 1, 2, 2)], [b"a", b"b", b"c", b"d"]
    assert new_among(rows * 2, restarts=restarts, keys=keys * 2) == rows


def test_an_equal_row_of_a_snapshot_with_the_same_key_is_not_dropped_in_silence() -> None:
    with pytest.raises(InvalidInput, match="primary key"):
        new_among([change("r", dst, None, 5) for dst in (1, 2, 2)])


@pytest.mark.parametrize("restarts", [False, True])
def test_a_snapshot_that_begins_again_at_the_same_place_is_never_doubled(
    restarts: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    rows = [mysql(dst, 4, op="r") for dst in range(9)]
    assert new_among(rows[:5] + rows[:2] + rows, restarts=restarts) == rows
    monkeypatch.setattr(recent_changes, "LEAST_RECORDS", 2)
    with pytest.raises(InvalidInput, match="second snapshot"):
        new_among(rows * 2, restarts=restarts)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("form", [mysql, vitess])
def test_a_snapshot_without_keys_that_begins_again_is_not_doubled(
    form: Callable, restarts: bool
) -> None:
    first, *rest = (form(dst, 4, op="r") for dst in (1, 2, 2, 3))
    marked = form(1, 4, op="r", snapshot="first")
    for rows in [first, *rest], [marked, first, *rest]:
        assert new_among(rows, has_key=False, restarts=restarts) == rows
        with pytest.raises(InvalidInput, match=r"second snapshot|equal row"):
            new_among(rows * 2, has_key=False, restarts=restarts)
    rows = stamped([first, first, *rest, first], 7, 7, 8, 8, 8, 9)
    assert new_among(rows, has_key=False) == rows


@pytest.mark.parametrize("dsts", [(1, 2, 3, 1, 2, 3), (1, 2, 3, 1, 4, 5)], ids=["again", "equal"])
def test_going_past_a_row_like_a_snapshots_first_doubles_and_loses_no_other(dsts: tuple) -> None:
    repeats = repeat_filter(Progress(), 0, lambda *_: ([], True))
    verdicts = [repeats.judge(n, None, mysql(dst, 4, op="r")) for n, dst in enumerate(dsts)]
    new = [dst for dst, verdict in zip(dsts, verdicts, strict=True) if verdict.is_new]
    assert new == sorted(set(dsts))
    assert all(verdict.is_new or verdict.complaint for verdict in verdicts)


def test_a_snapshot_from_a_database_without_an_order_is_applied_once() -> None:
    rows = [vitess(dst % 3, 4, op="r", ts_ms=dst) for dst in range(6)]
    assert new_among(rows[:2] + rows[3:]) == [*rows[:2], rows[5]]
    with pytest.raises(InvalidInput, match="second snapshot"):
        new_among([*rows[:3], vitess(7, 5), rows[3]])


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("dsts", [(1, 2, 1, 3), (1, 2, 1), (1, 2, 3, 1, 2, 4)])
def test_equal_rows_of_a_copy_that_share_a_key_are_not_dropped_in_silence(
    dsts: tuple, restarts: bool
) -> None:
    changes = [change("c", dst, 40, 45) for dst in dsts] + HISTORY[-1:]
    with pytest.raises(InvalidInput, match="may be new"):
        new_among(changes, restarts=restarts)


@pytest.mark.parametrize(
    ("dsts", "times_ms"), [((1, 2, 2), (7, 7, 8)), ((1, 2, 3, 2), (7, 7, 7, 7))]
)
def test_an_equal_row_within_a_copy_comes_too_soon_to_be_a_repeat(
    dsts: tuple, times_ms: tuple
) -> None:
    with pytest.raises(InvalidInput, match="equal row"):
        new_among(stamped([change("c", dst, 40, 45) for dst in dsts], *times_ms))


@pytest.mark.parametrize("row", [HISTORY[3], change("r", 1, None, 5), mysql(1, 4)])
def test_an_equal_row_with_the_first_ones_key_comes_too_soon_to_be_a_repeat(row: bytes) -> None:
    for again_ms in 100, 5000:  # by its producer, and after a restart
        assert len(new_among(stamped([row] * 2, 100, again_ms))) == 1
    with pytest.raises(InvalidInput, match="equal row"):
        new_among(stamped([row] * 2, 100, 101))


@pytest.mark.xfail(reason="journal/bugs/debezium_equal_rows_look_like_repeats.md", strict=True)
def test_two_rows_of_a_copy_may_be_equal_in_their_keys_and_times() -> None:
    with pytest.raises(InvalidInput, match="equal row"):
        new_among(stamped([HISTORY[3]] * 2, 100, 100))


@pytest.mark.parametrize("restarts", [False, True])
def test_of_two_connectors_with_one_name_either_may_lag_or_go_back(restarts: bool) -> None:
    def shard(lsn: int, *times: int) -> list[bytes]:
        return [change("c", lsn + n, lsn + n, lsn + n, ts_ms=n) for n in times]

    once = shard(900, 3, 4) + shard(100, 1, 2, 5)
    assert new_among(once + shard(900, 3, 4) + shard(100, 2, 5), restarts=restarts) == once
    with pytest.raises(InvalidInput, match="applied twice"):  # as if from another partition
        new_among(shard(900, 3, 4) + shard(900, 2, 3), restarts=restarts)


def test_a_repeat_from_postgresql_may_be_written_in_another_way() -> None:
    again = change("c", 2, None, 10).replace(b'"a": 1', b'"a": "1"')
    assert new_among([*HISTORY, again]) == HISTORY


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("form", [mysql, sql_server, vitess, two_tables])
def test_changes_from_before_the_start_may_be_repeated_too(form: Callable, restarts: bool) -> None:
    history = [form(dst, 5 + dst) for dst in range(6)]
    for published in 3, 4:
        changes = history[:published] + history[1:]
        assert new_among(changes, restarts=restarts, start=3) == history[3:]


def test_a_bookmark_from_before_there_were_several_tables_is_read() -> None:
    saved = msgspec.convert([3525660582, 0, (40, 45), 50, 3198200105, 2, 0], Progress)
    repeats = repeat_filter(saved, 5, lambda *_: ([], False))
    verdicts = [repeats.judge(5 + n, b"row", each).is_new for n, each in enumerate(HISTORY)]
    assert verdicts == [False] * 5 + [True] * 2


def test_the_largest_progress_fits_in_a_bookmark() -> None:
    big, small, rows = 2**62, 2**31, 2**15
    horizon = Horizon(small, big)
    progress = Progress(
        small, big, (big, big), big, small, rows, rows, small, Run.REPEATS, *horizon
    )
    memo = _Memo(rows, big, (big, big, small), progress, rows, Sample(small, small), rows, small)
    bookmark = OffsetBookmark(1, big, small, (big, 0), (big, 0), memo, _shortened(memo))
    assert len(msgspec.msgpack.encode(bookmark)) <= MAX_BOOKMARK_BYTES


@pytest.mark.usefixtures("short_memory")
@pytest.mark.parametrize("restarts", [False, True])
def test_one_of_two_databases_may_go_back_further_than_is_remembered(restarts: bool) -> None:
    def shard(name: str, commits: range) -> list[bytes]:
        return [change("c", n, n, n, name=name, ts_ms=n) for n in commits]

    once = shard("east", range(1, 9)) + shard("west", range(10, 30))
    repeats, late = shard("east", range(2, 8)), shard("east", range(9, 10))
    assert new_among(once + repeats + late, restarts=restarts) == once + late
    with pytest.raises(InvalidInput, match="its own topic"):
        new_among(once + shard("west", range(30, 300)) + repeats, restarts=True)


@pytest.mark.usefixtures("short_memory")
@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("step_ms", [0, 1, 50_000])
def test_a_database_whose_places_have_no_order_may_go_back_further_than_is_remembered(
    restarts: bool, step_ms: int
) -> None:
    history = [vitess(dst, dst, ts_ms=dst * step_ms) for dst in range(19)]
    for again in history[:2], history, history[7:]:
        assert new_among(history + again, restarts=restarts) == history


@pytest.mark.usefixtures("short_memory")
@pytest.mark.parametrize("restarts", [False, True])
def test_a_shard_without_an_order_may_lag_and_go_back(restarts: bool) -> None:
    def change_at(minute: int, lag: int) -> bytes:
        return vitess(minute, minute, shard=lag, ts_ms=(minute - lag) * 60_000)

    once = [
        change_at(minute, lag) for minute in range(10, 50) for lag in (0, 9) if minute > 3 * lag
    ]
    changes = stamped(once + once[-30:], *(60_000 * min(50, 10 + n) for n in range(92)))
    assert new_among(changes, restarts=restarts, kept_from=3) == changes[:62]


@pytest.mark.usefixtures("short_memory")
def test_a_repeat_without_an_order_is_found_even_if_debeziums_clock_is_behind() -> None:
    """By five minutes. Every other change is from a shard that lags by ten."""
    once = [vitess(n, n, ts_ms=(20 + n - 10 * (1 - n % 2)) * 60_000) for n in range(20)]
    changes = stamped(once + once[1:], *((15 + min(n, 20)) * 60_000 for n in range(39)))
    assert new_among(changes) == changes[:20]


@pytest.mark.usefixtures("short_memory")
@pytest.mark.parametrize("restarts", [False, True])
def test_a_change_without_an_order_that_cannot_be_searched_for_is_not_applied(
    restarts: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    history = [vitess(dst, dst, ts_ms=dst) for dst in range(19)]
    with pytest.raises(InvalidInput, match="no longer has"):
        new_among(history + history[1:2], restarts=restarts, kept_from=3)
    monkeypatch.setattr(older_changes, "_MOST_BLOCKS", 3)
    with pytest.raises(InvalidInput, match="too far back"):
        new_among(history + history[1:2], restarts=restarts)


def test_shards_without_an_order_may_be_followed_from_where_retention_has_left_a_topic() -> None:
    changes = [vitess(dst, dst, ts_ms=time) for dst, time in enumerate([1, 2, 9, 9, 8, 3, 10])]
    for restarts in False, True:
        assert new_among(changes, restarts=restarts, start=2, kept_from=2) == changes[2:]


@pytest.mark.xfail(reason="journal/bugs/debezium_repeats_are_applied_twice.md", strict=True)
@pytest.mark.usefixtures("short_memory")
def test_a_repeat_without_an_order_may_be_as_old_as_the_oldest_change_that_is_left() -> None:
    history = [vitess(dst, dst, ts_ms=dst // 2) for dst in range(9)]
    assert new_among(history + history[:1], kept_from=1) == history
