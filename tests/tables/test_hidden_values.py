"""What a caller's object does not hold is never saved: masked values, or a stream's spent rows."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from graphtide import InvalidInput, Op, Updates
from graphtide.protocol.schema import NO_TIME, KeepRule, Schema
from graphtide.protocol.updates import check, check_ids
from graphtide.tables.column_choices import NO_CHOICES
from graphtide.tables.frames import as_table

SCHEMA = Schema(2)
SECOND = np.ma.array([5, 0], mask=[False, True])
ROWS = np.ma.masked_equal([[1, 2], [3, -999]], -999)


@pytest.mark.parametrize(
    "updates",
    [
        Updates(Op.ADD_EDGE, SECOND, [1, 2]),
        Updates(Op.ADD_EDGE, [1, 2], SECOND),
        Updates(Op.ADD_EDGE, [1, 2], [3, 4], SECOND),
        Updates(SECOND % 2, [1, 2], [3, 4]),
        Updates(Op.REMOVE_VERTEX, SECOND),
        Updates(Op.SET_FEATURES, [1, 2], features=ROWS),
        Updates(Op.SET_FEATURES, [1, 2], features=list(ROWS)),
    ],
)
def test_a_masked_value_is_refused_with_its_row(updates):
    with pytest.raises(InvalidInput, match="row 1"):
        check(updates, SCHEMA)


def test_so_is_a_masked_id_that_is_read():
    with pytest.raises(InvalidInput, match="id is null"):
        check_ids(SECOND, SCHEMA)


def test_a_masked_row_in_a_frame_is_null():
    table = as_table(pd.DataFrame({"id": [1, 2], "features": list(ROWS)}), NO_CHOICES)
    assert table["features"].to_pylist() == [[1, 2], None]


@pytest.mark.parametrize("ids", [np.ma.zeros(2, "i8,i8"), [np.ma.array(4, mask=True)]])
def test_masks_that_numpy_cannot_take_off_are_invalid_input(ids):
    with pytest.raises(InvalidInput):
        check_ids(ids, SCHEMA)


def test_a_row_may_mask_what_its_op_ignores():
    ops = [Op.ADD_EDGE, Op.SET_FEATURES]
    batch = check(Updates(ops, [1, 2], SECOND, SECOND, ROWS[::-1]), SCHEMA)
    assert (batch.dst[0], batch.kind[0], batch.features.tolist()) == (5, 5, [[1, 2]])


@pytest.mark.parametrize("dtype", ["datetime64[s]", str, object])
def test_a_masked_time_is_the_default(dtype):
    times = np.ma.array(["1970-01-01T00:00:01"] * 2, dtype, mask=[False, True])
    updates = Updates(Op.ADD_EDGE, [1, 2], [3, 4], time=times)
    assert check(updates, Schema(2, keep=(KeepRule(1000),))).time.tolist() == [1000, NO_TIME]


def test_a_stream_that_a_first_attempt_has_read_is_not_repeated_as_an_empty_batch():
    table = pa.table({"src": [1], "dst": [2]})
    stream = table.to_reader()
    assert as_table(stream, NO_CHOICES) == table
    with pytest.raises(InvalidInput, match="an earlier call has used it up"):
        as_table(stream, NO_CHOICES)
    assert not len(as_table(table.slice(0, 0), NO_CHOICES))
