"""`Keep`, and times on their way from a caller into batches."""

import json
from datetime import UTC, date, datetime, timedelta, timezone

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
import safetensors.numpy

from graphtide import InvalidInput, Keep, Updates
from graphtide.model.files import as_accepted, load_model, read_program, save_program, stand_in
from graphtide.protocol.batches import Batches
from graphtide.protocol.compatibility import require_same_graph
from graphtide.protocol.keep import rules_of
from graphtide.protocol.schema import NO_TIME, KeepRule, Schema
from graphtide.protocol.updates import (
    check,
    count_additions,
    decode,
    encode,
    vertices_set_or_removed,
)
from graphtide.tables.arrow import updates_from_table
from tests.protocol.schemas import TYPED, WEIGHTED

PLAIN, TIMED = Schema(1), Schema(1, keep=(KeepRule(1000, 2),))
NOON = 1_769_860_800_000
NOON_TEXT = "2026-01-31T12:00:00"


def times_of(time, op=0):
    return check(Updates(op, [1, 1], [2, 2], time=time), TIMED).time.tolist()


@pytest.mark.parametrize(
    ("given", "times"),
    [
        (None, [NO_TIME, NO_TIME]),
        (np.datetime64(NOON_TEXT), [NOON, NOON]),
        (np.array([NOON_TEXT + ".0019", "NaT"], "M8[ns]"), [NOON + 1, NO_TIME]),
        (np.array(["1970-02", "NaT"], "M8[M]"), [31 * 86_400_000, NO_TIME]),
        (np.array([-1, 999], "M8[us]"), [-1, 0]),
        ([datetime(2026, 1, 31, 12), None], [NOON, NO_TIME]),
        (datetime(2026, 1, 31, 14, tzinfo=timezone(timedelta(hours=2))), [NOON, NOON]),
        ([date(1970, 1, 2), datetime(1969, 12, 31, 23, 59, 59, 999_999, UTC)], [86_400_000, -1]),
        (["2026-01-31 13:00:00.0029+01", "2026-01-31 12:00:00 UTC"], [NOON + 2, NOON]),
        (pd.Series(pd.to_datetime([NOON_TEXT + "-05:00", None])), [NOON + 18_000_000, NO_TIME]),
        (["2026-01-31 04:00:00.002 -0800", "2026-01-31t12:00:00z"], [NOON + 2, NOON]),
        (pd.Series(["", None], dtype="string"), [NO_TIME, NO_TIME]),
        ([pd.Timestamp(NOON_TEXT), pd.NaT], [NOON, NO_TIME]),
        (pa.array([NOON, None], pa.timestamp("ms", "Asia/Tokyo")), [NOON, NO_TIME]),
    ],
)
def test_times_are_utc_and_round_down(given, times):
    assert times_of(given) == times


@pytest.mark.parametrize(
    ("given", "reason"),
    [
        (NOON, "unit is unknown"),
        (np.array([1.5, 2.5]), "unit is unknown"),
        ([np.datetime64(NOON_TEXT), 5], "row 1: .*unit is unknown"),
        (["20260131", None], "unit is unknown"),
        ("2026-01-31+01:00", "ISO 8601"),
        ("2026-01-31 12.30", "ISO 8601"),
        ([None, "yesterday"], "row 1: .*ISO 8601"),
        (np.array([0, NOON], "M8[s]"), "row 1: .*years 1 to 9999"),
        (np.array([0, 2**64 // 1000 + 1], "M8[s]"), "row 1: .*years 1 to 9999"),
        (np.array([1, 2], "m8[s]"), "must be a datetime64"),
        ([None], "has 1 rows"),
    ],
)
def test_what_is_no_time_is_refused(given, reason):
    with pytest.raises(InvalidInput, match=reason):
        times_of(given)


def test_other_ops_ignore_a_time_and_a_model_without_keep_refuses_one():
    assert times_of([0, NOON_TEXT], op=[4, 1]) == [NO_TIME, NOON]
    with pytest.raises(InvalidInput, match="no `keep`"):
        check(Updates(0, [1], [2], time=NOON_TEXT), PLAIN)


def test_a_tables_times_are_used_only_with_keep():
    def checked(schema, **columns):
        table = pa.table({"src": [1, 1], "dst": [2, 2], **columns})
        return check(updates_from_table(table, schema), schema).time.tolist()

    assert checked(TIMED, Time=pa.array([NOON * 1000, None], "timestamp[us]")) == [NOON, NO_TIME]
    assert checked(TIMED, time=[NOON_TEXT, None]) == [NOON, NO_TIME]
    assert checked(TIMED, time=[date(1970, 1, 2), None]) == [86_400_000, NO_TIME]
    assert checked(PLAIN, time=[1, 2]) == []
    with pytest.raises(InvalidInput, match=r"row 1: .*unit is unknown"):
        checked(TIMED, time=[None, NOON])
    for name in "timestamp", "created_at":
        with pytest.raises(InvalidInput, match=f"'{name}' would not be used"):
            checked(TIMED, **{name: [NOON_TEXT, None]})


def test_batches_keep_their_times_and_additions_get_the_clock_of_their_position():
    first = Updates([0, 0, 1], [1] * 3, [2] * 3, time=[NOON_TEXT, None, None])
    given = first, Updates(0, [], []), Updates([2, 0], [1, 1], [0, 2], features=[[5], [0]])
    records = [encode(check(each, TIMED)) for each in given]
    batches = Batches.decode([1, 2, 4], records, TIMED, True).at(np.array([10, 20, 30]))
    assert batches.updates.time.tolist() == [NOON, 10, NO_TIME, NO_TIME, 30]
    last = batches.between(2, 4)
    assert (last.clocks.tolist(), last.updates.features.tolist()) == ([30], [[5]])
    with pytest.raises(InvalidInput, match="only then"):
        decode(records[0], PLAIN)


def test_clearing_takes_no_attributes_and_counts_as_a_removal_of_edges():
    record = encode(check(Updates([4, 0], [1, 1], [2, 2], 3, attributes=[9, 7]), WEIGHTED))
    batch = decode(record, WEIGHTED)
    assert (batch.dst[0], batch.kind[0], batch.attributes.tolist()) == (2, 3, [7])
    assert (count_additions(record), vertices_set_or_removed(record)) == (1, [])


@pytest.mark.parametrize(
    "limits",
    [
        *({"within": each} for each in (30, timedelta(0), np.timedelta64(1, "M"))),
        *({"latest": each} for each in (0, -1, 2.0, True, 2**31)),
    ],
)
def test_a_senseless_keep_is_refused(limits):
    with pytest.raises(InvalidInput, match=min(limits)):
        Keep(**limits)


def test_keep_may_differ_by_edge_type():
    month = Keep(within=np.timedelta64(30, "D"))
    assert rules_of({1: month}, TYPED) == (KeepRule(), KeepRule(2_592_000_000), KeepRule())
    for wrong, schema in ({"no": month}, TYPED), ({0: month}, PLAIN), (Keep(), PLAIN), (5, PLAIN):
        with pytest.raises(InvalidInput):
            rules_of(wrong, schema)


def test_a_model_file_has_its_keep_unless_an_earlier_release_ignored_it():
    def sage(keep):
        entry = {"architecture": "sage", "aggr": ["mean", "max"], "activation": "relu"}
        metadata = {"graphtide": json.dumps(entry | {"keep": keep})}
        return safetensors.numpy.save(safetensors.numpy.load(stand_in()), metadata)

    data = sage({"within_s": 2592000, "latest": 20})
    assert load_model(save_program(read_program(data))).schema.keep == (KeepRule(2592e6, 20),)
    assert load_model(as_accepted(data, has_times=False)).schema.keep == ()
    assert b"keep" not in save_program(read_program(stand_in()))
    for wrong in {}, {"within": 5}, {"within_s": 0}, {"latest": 0}, 20:
        with pytest.raises(InvalidInput):
            load_model(sage(wrong))


def test_a_rollout_may_change_only_latest():
    require_same_graph(Schema(1, keep=(KeepRule(1000, 0),)), TIMED)
    for model, graph in (PLAIN, TIMED), (TIMED, PLAIN), (Schema(1, keep=(KeepRule(9, 2),)), TIMED):
        with pytest.raises(InvalidInput, match="only `latest` can be changed"):
            require_same_graph(model, graph)
