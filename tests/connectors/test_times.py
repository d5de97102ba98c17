"""Times in files and in the records of topics. No server runs."""

import json
from dataclasses import replace
from datetime import datetime

import pyarrow as pa
import pytest

from graphtide import InvalidInput
from graphtide.connectors.files import open_input
from graphtide.connectors.kafka.debezium import DebeziumDecoder
from graphtide.connectors.kafka.formats import _as_rows, decoder_for
from graphtide.connectors.kafka.memo import digest_of
from graphtide.connectors.mapping import (
    EdgeMapping,
    Mapping,
    MappingEntry,
    check_mapping,
    read_mapping,
)
from graphtide.connectors.rows import BatchBuilder
from graphtide.gateway import arrow_streams
from graphtide.protocol.schema import NO_TIME
from graphtide.protocol.updates import decode
from graphtide.tables.column_choices import NO_CHOICES, ColumnChoices
from tests.protocol.test_times import NOON, NOON_TEXT, PLAIN, TIMED

EDGES = EdgeMapping(topic="t", src="a", dst="b", time="at")
CHANGES = replace(EDGES, format="debezium", key=["id"], time_unit="us")


def taken(out):
    batch = decode(out.take(out.length()), TIMED)
    return list(zip(batch.op.tolist(), batch.time.tolist(), strict=True))


@pytest.mark.parametrize(
    "text",
    [
        f"src,dst,NAME\n1,2,{NOON_TEXT}Z\n1,2,\n",
        f'{{"src": 1, "dst": 2, "NAME": "{NOON_TEXT}"}}\n{{"src": 1, "dst": 2, "NAME": null}}\n',
    ],
    ids=["csv", "json"],
)
def test_a_files_times_are_used_only_with_keep(tmp_path, text):
    def read(schema, name="time", choices=NO_CHOICES):
        (path := tmp_path / "edges").write_text(text.replace("NAME", name))
        with open_input(path, choices.for_schema(schema)) as source:
            return source.peek(source.fill(9), schema).time.tolist()

    chosen = ColumnChoices.of({"time": ["at"]}, [])
    assert read(TIMED) == read(TIMED, "at", chosen) == [NOON, NO_TIME]
    assert read(PLAIN) == []
    with pytest.raises(InvalidInput, match="no `keep`"):
        read(PLAIN, "at", chosen)


def test_records_of_every_form_have_times_and_a_bad_one_adds_nothing():
    out = BatchBuilder(TIMED)

    def add(entry, **row):
        table = pa.Table.from_pylist([row])
        value = arrow_streams.encode(table) if entry.format else json.dumps(row).encode()
        decoder_for([entry])(value, out)

    add(MappingEntry(), src=1, dst=2, op="clear_edges", time=NOON_TEXT)
    add(MappingEntry(), src=1, dst=2, time=NOON_TEXT)
    first = out.length()
    add(MappingEntry(format="arrow"), src=1, dst=2, op=1, time="2026-01-31T12:00:00.5")
    add(EDGES, a=1, b=2, at=None)
    add(replace(EDGES, time_unit="s", format="arrow"), a=1, b=2, at=1769860800.123)
    with pytest.raises(InvalidInput, match="give its time_unit"):
        add(EDGES, a=1, b=2, at=NOON)
    for form in None, "arrow":
        with pytest.raises(InvalidInput, match="not before the year 2200"):
            add(MappingEntry(format=form), src=1, dst=2, op=1, time="2200-01-01")
        with pytest.raises(InvalidInput, match="not before the year 2200"):
            add(replace(EDGES, format=form), a=1, b=2, at="2200-01-01")
    assert decode(out.take(first), TIMED).time.tolist() == [NO_TIME, NOON]
    assert taken(out) == [(1, NOON + 500), (0, NO_TIME), (0, NOON + 123)]


def test_arrows_nanoseconds_round_down_and_need_no_pandas():
    times = pa.array([NOON * 10**6 + 999_999, -1], pa.timestamp("ns", "Asia/Tokyo"))
    table, out = pa.table({"a": [1, 1], "b": [2, 2], "at": times}), BatchBuilder(TIMED)
    assert {type(row["at"]) for row in _as_rows(table)} == {datetime}
    decoder_for([replace(EDGES, format="arrow")])(arrow_streams.encode(table), out)
    assert taken(out) == [(0, NOON), (0, -1)]


def test_debezium_removes_an_edge_with_the_time_that_it_was_added_with():
    decoder, out = DebeziumDecoder([CHANGES], 1), BatchBuilder(TIMED)
    state, problems = None, []
    for at in 5999, "7e+03", None, NOON * 5000, 9000:
        row = {"a": 1, "b": 2, "at": at}
        state, found = decoder.replace_edges(state, row, out)
        assert (state is None) == bool(found)
        problems += found
    assert taken(out) == [(0, 5), (1, 5), (0, 7), (1, 7), (0, 9)]
    assert [str(each)[:10] for each in problems] == ["at is null", "the time 2"]


def test_a_tables_mapping_needs_a_time_with_keep_and_may_have_none_without():
    def check(entry, schema):
        check_mapping(Mapping("kafka", {}, {"t": [entry]}), schema)

    with pytest.raises(InvalidInput, match="name the column of each row's `time`"):
        check(replace(CHANGES, time=None), TIMED)
    with pytest.raises(InvalidInput, match="no `keep`"):
        check(EDGES, PLAIN)


def mapping_with(tmp_path, more):
    (path := tmp_path / "mapping.toml").write_text(
        f'[kafka]\n[[edges]]\ntopic = "t"\nsrc = "a"\ndst = "b"\n{more}'
    )
    return read_mapping(path)


@pytest.mark.parametrize("form", ["json", "arrow"])
def test_with_keep_a_plain_entry_names_its_time_or_says_that_it_has_none(tmp_path, form):
    check_mapping(silent := mapping_with(tmp_path, f'format = "{form}"'), PLAIN)
    with pytest.raises(InvalidInput, match=r"mapping of t: .* give time = false"):
        check_mapping(silent, TIMED)
    check_mapping(timeless := mapping_with(tmp_path, f'format = "{form}"\ntime = false'), TIMED)
    check_mapping(timeless, PLAIN)
    assert digest_of(timeless.sources["t"], TIMED) == digest_of(silent.sources["t"], TIMED)
    row = {"a": 1, "b": 2, "time": NOON_TEXT, "dia": "31 de enero de 2026"}
    table, text = pa.Table.from_pylist([row]), json.dumps(row).encode()
    value = arrow_streams.encode(table) if form == "arrow" else text
    decoder_for(timeless.sources["t"])(value, out := BatchBuilder(TIMED))
    assert taken(out) == [(0, NO_TIME)]


@pytest.mark.parametrize(
    ("more", "reason"),
    [
        ("time = true", "Expected `str"),
        ('time = false\ntime_unit = "s"', "time_unit goes with time"),
        ('time = false\nformat = "debezium"\nkey = ["id"]', "is for topics of plain rows"),
        ("is_timeless = true", "is not one of"),
    ],
)
def test_only_a_plain_entry_may_have_no_time(tmp_path, more, reason):
    with pytest.raises(InvalidInput, match=reason):
        mapping_with(tmp_path, more)


@pytest.mark.parametrize(
    ("unit", "name", "cell"),
    [
        ("us", "Timestamp", NOON + 123),
        ("ms", "NanoTimestamp", (NOON + 124) * 10**6 - 1),
        ("s", "MicroTimestamp", (NOON + 123) * 1000),
    ],
)
def test_debeziums_time_has_the_unit_that_its_schema_gives(unit, name, cell):
    column = {"field": "at", "name": f"io.debezium.time.{name}"}
    schema = name and {"fields": [{"field": "after", "fields": [column]}]}
    value = {"schema": schema, "payload": {"op": "c", "after": {"a": 1, "b": 2, "at": cell}}}
    decoder, out = DebeziumDecoder([replace(CHANGES, time_unit=unit)], 1), BatchBuilder(TIMED)
    row = decoder.read(b'{"id": 1}', json.dumps(value).encode()).row
    decoder.replace_edges(decoder.replace_edges(None, row, out)[0], None, out)
    assert taken(out) == [(0, NOON + 123), (1, NOON + 123)]
