"""Through every way in, an edge's time is kept exactly, or the input is refused."""

import json
import random
from datetime import UTC, date, datetime, timedelta, timezone
from fractions import Fraction
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from graphtide import InvalidInput
from graphtide.cluster.graph_files import find_pieces, read_piece
from graphtide.connectors.files import open_input
from graphtide.gateway import arrow_streams
from graphtide.protocol.arrow import updates_from_table
from graphtide.protocol.column_choices import NO_CHOICES
from graphtide.protocol.schema import MAX_TIME, MIN_TIME, NO_TIME
from graphtide.protocol.updates import check
from tests.connectors.test_files import read
from tests.protocol.test_times import NOON, TIMED, times_of

DAY_MS = 86_400_000
EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
UNIT_MS = {"D": DAY_MS, "s": 1000, "ms": 1, "us": Fraction(1, 10**3), "ns": Fraction(1, 10**6)}


def edges(name: str, cells: Any) -> pa.Table:
    return pa.table({"src": [1] * len(cells), "dst": [2] * len(cells), name: cells})


def as_table(table: Any, _: Path | None = None) -> list[int]:
    return check(updates_from_table(table, TIMED), TIMED).time.tolist()


def as_request(table: pa.Table, _: Path) -> list[int]:
    return as_table(arrow_streams.decode(arrow_streams.encode(table), 10, has_times=True))


def as_parquet(table: pa.Table, folder: Path, **options: bool) -> list[int]:
    pq.write_table(table, folder / "0.parquet", **options)
    return read(folder / "0.parquet", TIMED).time.tolist()


def as_csv(table: pa.Table, folder: Path) -> list[int]:
    pyarrow.csv.write_csv(table, folder / "0.csv")
    return read(folder / "0.csv", TIMED).time.tolist()


def as_graph(table: pa.Table, folder: Path) -> list[int]:
    (folder / "edges").mkdir(exist_ok=True)
    pq.write_table(table, folder / "edges/0.parquet")
    return next(read_piece(find_pieces(folder, TIMED)[0], TIMED)).time.tolist()


def counts() -> list[int]:
    """Of every magnitude, and at both ends of int64."""
    chosen = random.Random(0)
    magnitudes = [0, 2**63 - 1, *(chosen.getrandbits(bits) for bits in range(1, 64, 2))]
    return [sign * each for each in magnitudes for sign in (1, -1)]


def require_exact(convert: Any, time: int, *given: Any) -> None:
    if MIN_TIME <= time <= MAX_TIME:
        assert set(convert(*given)) == {time}
    else:
        with pytest.raises(InvalidInput, match="years 1 to 9999"):
            convert(*given)


@pytest.mark.parametrize("step", [1, 7, 1500])
@pytest.mark.parametrize("unit", UNIT_MS)
def test_any_datetime64_is_exact_or_refused(unit: str, step: int) -> None:
    for count in counts():
        given, time = np.array([count] * 2, f"M8[{step}{unit}]"), count * step * UNIT_MS[unit] // 1
        require_exact(times_of, time, given)
        require_exact(times_of, time, list(given))


@pytest.mark.parametrize("way", [as_table, as_request, as_parquet, as_graph])
@pytest.mark.parametrize("unit", ["ms", "us", "ns"])
def test_any_timestamp_is_exact_or_refused(way: Any, unit: str, tmp_path: Path) -> None:
    for count in counts():
        table = edges(
            "time", pa.array([count], pa.timestamp(unit, "+09:00" if count % 2 else None))
        )
        require_exact(way, count * UNIT_MS[unit] // 1, table, tmp_path)


@pytest.mark.parametrize("store_schema", [False, True])
def test_sparks_timestamps_do_not_wrap_around(store_schema: bool, tmp_path: Path) -> None:
    table = edges("time", pa.array(times := [MIN_TIME, -1, NOON, MAX_TIME], "timestamp[ms]"))
    options = {"use_deprecated_int96_timestamps": True, "store_schema": store_schema}
    assert as_parquet(table, tmp_path, **options) == times


def test_any_mix_of_pythons_types_keeps_each_time(tmp_path: Path) -> None:
    chosen = random.Random(0)

    def spelled(time: int) -> tuple[object, int]:
        moment = EPOCH + timedelta(milliseconds=time)
        zoned = moment.astimezone(timezone(timedelta(hours=5)))
        forms = moment, zoned, moment.replace(tzinfo=None), zoned.isoformat(), pd.Timestamp(zoned)
        exact = [(each, time) for each in (*forms, np.datetime64(time, "ms"))]
        return chosen.choice([*exact, (moment.date(), time - time % DAY_MS), (None, NO_TIME)])

    for _ in range(150):
        pairs = [spelled(chosen.randrange(MIN_TIME, MAX_TIME - DAY_MS)) for _ in range(2)]
        cells, times = map(list, zip(*pairs, strict=True))
        frame = pd.DataFrame({"src": 1, "dst": 2, "Time": pd.Series(cells, dtype=object)})
        indexed = frame[["src", "dst"]].set_axis(pd.Index(cells, dtype=object, name="time"))
        assert as_table(frame) == as_table(indexed) == times_of(cells) == times
        texts = edges("time", pa.array([each if each is None else str(each) for each in cells]))
        (path := tmp_path / "0.jsonl").write_text("\n".join(map(json.dumps, texts.to_pylist())))
        assert as_csv(texts, tmp_path) == read(path, TIMED).time.tolist() == times


def test_a_number_among_a_frames_times_is_not_taken_for_one() -> None:
    with pytest.raises(InvalidInput, match=r"row 1: .*unit is unknown"):
        as_table(pd.DataFrame({"src": 1, "dst": 2, "time": [datetime(2026, 1, 31), 1_700_000_000]}))


@pytest.mark.parametrize(
    ("text", "hours"),
    [
        *((each, 0) for each in ("2026/01/31", "31/01/2026", "1/31/2026", "31.1.2026")),
        *((each, 0) for each in ("31-Jan-2026", "January 31st, 2026", "31JAN2026", "2026-1-31")),
        ("1/31/2026 12:00 AM", 0),
        ("1/31/2026 1:00:00 PM", 13),
        ("2026-01-31 9:00", 9),
        ("Sat, 31 Jan 2026 12:00:00 GMT", 12),
        ("02/02/2026", 48),
    ],
)
def test_a_date_with_one_reading_is_read(text: str, hours: int) -> None:
    assert times_of(text) == [NOON + (hours - 12) * 3_600_000] * 2


@pytest.mark.parametrize(
    ("text", "reason"),
    [
        ("01/02/2026", "may be 2026-01-02 or 2026-02-01"),
        *((each, "ISO 8601") for each in ("31/01/26", "2026-31-01", "2026-01-31 12-15")),
        *((each, "ISO 8601") for each in ("1/31/2026 13:00 AM", "31 Janx 2026", "20261331T12")),
    ],
)
def test_a_date_with_two_readings_or_none_is_refused(text: str, reason: str) -> None:
    with pytest.raises(InvalidInput, match=reason):
        times_of(text)


@pytest.mark.parametrize("way", [as_table, as_request, as_parquet, as_csv])
def test_edges_without_a_time_are_refused_if_another_column_may_be_it(
    way: Any, tmp_path: Path
) -> None:
    unused = {
        "x": [datetime(2020, 1, 31)],
        "name": [date(2020, 1, 31)],
        "Erstellt": ["31.01.2020 12:00", None],
        "y": ["1/2/20"],
        "createdAt": ["2020-01-31T12:00:00Z"],
        "EventTime": [1_580_472_000],
        "created": [1.58e12],
        "ds": [20200131],
        "t": [36],
        "seconds": [1_580_472_000, 0, 874_965_758],
        "millis": [1.58e12],
        "nanos": [1_580_472_000 * 10**9],
        "digits": [20200131120000],
        "fr": ["31 mai 2026", "1er août 2026"],
        "es": ["lunes, 31 de mayo de 2026"],
        "ja": ["2026年1月31日"],
        "apache": ["[31/Jan/2026:10:00:00 +0000]"],
    }
    for name, cells in unused.items():
        with pytest.raises(InvalidInput, match=f"{name} holds dates or times"):
            way(table := edges(name, cells), tmp_path)
        with pytest.raises(InvalidInput, match=f"{name} holds dates or times"):
            way(table.append_column("time", pa.nulls(len(cells), "timestamp[ms]")), tmp_path)
        timed = table.append_column("time", pa.array([NOON] * len(cells), "timestamp[ms]"))
        assert way(timed, tmp_path) == [NOON] * len(cells)
    others = {
        "order": [1_580_472_000],
        "order_id": [1_580_472_000],
        "orderid": [1_790_000_000_000_000_001],
        "upc": [885_909_950_805],
        "price_micros": [1_299_000_000],
        "view_count": [1_500_000_000],
        "title": ["iPad 11 Pro 2021"],
        "hash": [1_580_472_000, 1_280_472_000, 80_472_000],
        "phone": [4_155_550_123],
        "price": [2020],
        "watch_time": [35],
        "version": ["1.2.3"],
        "host": ["10.10.10.10"],
        "note": ["a", "2020-01-31", "b"],
        "ended": pa.nulls(1, pa.timestamp("ms")),
    }
    for name, cells in others.items():
        assert way(edges(name, cells), tmp_path) == [NO_TIME] * len(cells)


@pytest.mark.parametrize("text", ["src,dst\n1,2\n", '{"src": 1, "dst": 2}'])
def test_a_date_in_several_folders_is_not_dropped(text: str, tmp_path: Path) -> None:
    (folder := tmp_path / "y=2020/m=01/d=31").mkdir(parents=True)
    (folder / "0.txt").write_text(text)
    with pytest.raises(InvalidInput, match="y holds dates or times"):
        read(folder / "0.txt", TIMED)


@pytest.mark.parametrize("period", ["2026", "2026-01", "2026-01-31", "2026-02-01"])
def test_a_folder_may_have_a_rows_year_month_or_local_day(period: str, tmp_path: Path) -> None:
    (folder := tmp_path / f"time={period}").mkdir()
    assert as_csv(edges("time", ["2026-02-01T01:00+13:00"]), folder) == [NOON]
    with pytest.raises(InvalidInput, match="not that of its folder"):
        as_csv(edges("time", ["2025-12-31T09:00Z"]), folder)


@pytest.mark.parametrize("way", [as_table, as_parquet])
def test_an_index_may_be_parsed_from_the_column_of_times(way: Any, tmp_path: Path) -> None:
    frame = pd.DataFrame({"src": [1], "dst": 2, "time": "2026-01-31T12:00:00Z"})
    index = pd.to_datetime(frame["time"])
    assert way(pa.table(frame.set_index(index)), tmp_path) == [NOON]
    with pytest.raises(InvalidInput, match="column time and its index"):
        way(pa.table(frame.set_index(index + timedelta(hours=1))), tmp_path)


@pytest.mark.parametrize("way", [as_table, as_parquet])
def test_a_frames_index_is_judged_with_its_columns(way: Any, tmp_path: Path) -> None:
    frame = pd.DataFrame({"src": [1, 2, 7], "dst": 3})
    for index in pd.date_range("2020", periods=3), pd.period_range("2020", periods=3, freq="D"):
        with pytest.raises(InvalidInput, match=r"index .* holds dates or times"):
            way(pa.table(frame.set_axis(index)), tmp_path)
    for index in pd.RangeIndex(3, name="src"), pd.Index([1, 2, 8], name="src"):
        with pytest.raises(InvalidInput, match="column src and its index"):
            way(pa.table(frame.set_axis(index)), tmp_path)
    assert way(pa.table(frame.set_index("src", drop=False)), tmp_path) == [NO_TIME] * 3


@pytest.mark.parametrize("write", [pyarrow.csv.write_csv, pq.write_table])
def test_an_empty_time_among_others_is_the_default_in_any_batch(write: Any, tmp_path: Path) -> None:
    table = edges("time", [None, "2026-01-31"]).append_column("seen", [["2026-02-01"] * 2])
    write(table, path := tmp_path / "edges")
    with open_input(path, NO_CHOICES.for_schema(TIMED)) as source:
        source.fill(1)
        assert source.peek(1, TIMED).time.tolist() == [NO_TIME]


@pytest.mark.parametrize("way", [as_table, as_request, as_parquet, as_csv])
@pytest.mark.parametrize("blank", ["", " "])
def test_blank_text_is_no_time(way: Any, blank: str, tmp_path: Path) -> None:
    with pytest.raises(InvalidInput, match="seen holds dates or times"):
        way(edges("time", [blank]).append_column("seen", [["2020-01-31"]]), tmp_path)


def test_a_price_and_a_quantity_are_no_year_and_month() -> None:
    assert as_table(edges("price_cents", [1999]).append_column("quantity", [[1]])) == [NO_TIME]


@pytest.mark.xfail(strict=True, raises=InvalidInput, reason="they may be Unix times")
def test_an_unnamed_index_of_large_numbers_has_ids() -> None:
    frame = pd.DataFrame({"src": 1, "dst": 2}, [1_580_472_000, 1_280_472_000, 1_380_472_001])
    assert as_table(frame) == [NO_TIME] * 3


def test_users_say_that_an_index_of_large_numbers_has_ids() -> None:
    frame = pd.DataFrame({"src": 1, "dst": 2}, [1_580_472_000, 1_280_472_000, 1_380_472_001])
    with pytest.raises(InvalidInput, match=r"the frame's index .* otherwise drop it"):
        as_table(frame)
    for told in frame.reset_index(drop=True), frame.rename_axis("order_id"):
        assert as_table(told) == [NO_TIME] * 3


def test_unix_times_in_an_unnamed_index_are_noticed(tmp_path: Path) -> None:
    frame = pd.DataFrame({"src": 1, "dst": 2}, [1_580_472_000, 1_580_472_007, 1_580_472_100])
    frame.to_csv(path := tmp_path / "0.csv")
    with pytest.raises(InvalidInput, match="holds dates or times"):
        read(path, TIMED)
    for way_in in as_table, as_parquet:
        with pytest.raises(InvalidInput, match="holds dates or times"):
            way_in(pa.table(frame), tmp_path)


@pytest.mark.parametrize("first", ["1500000000", "2020", "2020-01-31"])
def test_one_number_among_many_does_not_make_a_column_of_times(first: str, tmp_path: Path) -> None:
    table = edges("x", [first, *map(str, range(1, 100))]).append_column("y", [[1] * 100])
    pq.write_table(table, path := tmp_path / "edges")
    with open_input(path, NO_CHOICES.for_schema(TIMED)) as source:
        source.fill(1)
        assert source.peek(1, TIMED).time.tolist() == [NO_TIME]


def test_times_that_begin_late_in_a_file_are_noticed(tmp_path: Path) -> None:
    pq.write_table(edges("x", [None] * 2000 + [1_500_000_000]), path := tmp_path / "edges")
    with open_input(path, NO_CHOICES.for_schema(TIMED)) as source:
        source.drop(source.fill(2001) - 1)
        with pytest.raises(InvalidInput, match="x holds dates or times"):
            source.peek(1, TIMED)
