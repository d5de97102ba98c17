"""Through every way in, an edge's time is kept exactly, or the input is refused."""

import json
import random
from datetime import UTC, datetime, timedelta, timezone
from fractions import Fraction
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from graphtide import InvalidInput
from graphtide.gateway import arrow_streams
from graphtide.protocol.schema import MAX_TIME, MIN_TIME, NO_TIME
from graphtide.protocol.updates import check
from graphtide.tables.arrow import updates_from_table
from graphtide.tables.column_choices import NO_CHOICES, ColumnChoices
from graphtide.tables.graph_files import find_pieces, read_piece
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
    return as_table(
        arrow_streams.decode(arrow_streams.encode(table), 10, NO_CHOICES.for_schema(TIMED))
    )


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
@pytest.mark.parametrize("cell", [datetime(2020, 1, 31), "31 de enero de 2020", 36, "yesterday"])
def test_no_column_that_could_be_the_time_is_passed_over(
    way: Any, cell: Any, tmp_path: Path
) -> None:
    with pytest.raises(InvalidInput, match="'x' would not be used"):
        way(table := edges("x", [cell]), tmp_path)
    with pytest.raises(InvalidInput, match="'x' would not be used"):
        way(table.append_column("time", pa.nulls(1, "timestamp[ms]")), tmp_path)


@pytest.mark.parametrize("text", ["src,dst\n1,2\n", '{"src": 1, "dst": 2}'])
def test_a_date_in_several_folders_is_not_dropped(text: str, tmp_path: Path) -> None:
    (folder := tmp_path / "y=2020/m=01/d=31").mkdir(parents=True)
    (folder / "0.txt").write_text(text)
    with pytest.raises(InvalidInput, match="--ignore y --ignore m --ignore d "):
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
        with pytest.raises(InvalidInput, match="index holds dates or times"):
            way(pa.table(frame.set_axis(index)), tmp_path)
    for index in pd.RangeIndex(3, name="src"), pd.Index([1, 2, 8], name="src"):
        with pytest.raises(InvalidInput, match="column src and its index"):
            way(pa.table(frame.set_axis(index)), tmp_path)
    assert way(pa.table(frame.set_index("src", drop=False)), tmp_path) == [NO_TIME] * 3


@pytest.mark.parametrize("way", [as_table, as_request, as_parquet])
def test_an_unnamed_index_of_large_numbers_has_ids(way: Any, tmp_path: Path) -> None:
    frame = pd.DataFrame({"src": 1, "dst": 2}, [1_580_472_000, 1_280_472_000, 1_380_472_001])
    frame.to_csv(path := tmp_path / "1.csv")
    assert way(pa.table(frame), tmp_path) == read(path, TIMED).time.tolist() == [NO_TIME] * 3


def test_an_unnamed_index_of_dates_is_chosen_or_ignored(tmp_path: Path) -> None:
    frame = pd.DataFrame({"src": 1, "dst": 2}, pd.date_range("1970-01-02", periods=1))
    frame.to_csv(path := tmp_path / "0.csv")
    for refused in partial(read, path, TIMED), partial(as_request, pa.table(frame), tmp_path):
        with pytest.raises(InvalidInput, match="index holds dates or times"):
            refused()
    assert read(path, TIMED, ColumnChoices({"time": [""]})).time.tolist() == [DAY_MS]
    assert read(path, TIMED, ColumnChoices(ignored=[""])).time.tolist() == [NO_TIME]
    assert read(path).src.tolist() == [1]


@pytest.mark.parametrize("way", [as_table, as_request, as_parquet, as_csv])
def test_blank_text_is_no_time(way: Any, tmp_path: Path) -> None:
    assert way(edges("time", ["", " ", "1970-01-02"]), tmp_path) == [NO_TIME, NO_TIME, DAY_MS]
