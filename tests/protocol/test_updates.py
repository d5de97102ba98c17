"""What is accepted as a batch, from a caller and from the log."""

import contextlib

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from graphtide import InvalidInput, Updates
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import check, decode, encode

SCHEMA = Schema(width=2)
MIXED = Updates(
    [0, 2, 3], [1, 2**63 - 1, 0], [2, -1, -1], [255, 999, -1], [[np.nan] * 2, [1, 2], [9e9, 0]]
)


@pytest.mark.parametrize(
    ("updates", "reason"),
    [
        (None, "takes graphtide.Updates"),
        (Updates([0, 5], [1, 1], [2, 2]), "row 1: op is 5"),
        (Updates([0, 0], [1, -7], [2, 2]), "row 1: src is -7"),
        (Updates([0], [1], np.array([2**63], np.uint64)), "row 0: dst"),
        (Updates([0], [1], [2], [256]), "row 0: kind is 256"),
        (Updates([0], ["ann"], [2]), "src must hold integers.* For ids that are text"),
        (Updates([0], [1], np.array(["ann"], object)), "dst must .* For ids that are text"),
        (
            Updates([3, 2], [1, 1], features=[[0, 0], [0, 25_000]]),
            "row 1: .* column 1 is 25000.0: .* --feature-limit",
        ),
        (Updates([0], [1.5], [2]), "src must hold integers"),
        (Updates([0, 0], [1], [2, 3]), "src has 1 rows"),
        (Updates([0], [[1]], [2]), "one dimension"),
        (Updates([3, 0], [1, 1]), "row 1: an edge needs a dst"),
        (Updates([2], [1]), "row 0: op 2 needs features"),
        (Updates([2], [1], features=[[1, 2, 3]]), "width 3"),
        (Updates([2, 2], [1, 1], features=[[1, 2], [3]]), "row 1: features have width 1"),
        (Updates([3, 2], [1, 1], features=[[0, 0], [0, np.nan]]), "row 1: features must be finite"),
        (Updates([2], [1], features=[[0, -1e300]]), "row 0: features"),
        (Updates([2], [1], features=[[0, 10_001]]), "at most 10000"),
    ],
)
def test_bad_updates_are_refused_with_row_and_reason(updates, reason):
    with pytest.raises(InvalidInput, match=reason):
        check(updates, SCHEMA)


def test_what_an_op_does_not_use_is_ignored_and_the_rest_survives_the_log():
    batch = decode(encode(check(MIXED, SCHEMA)), SCHEMA)
    columns = [[0, 2, 3], [1, 2**63 - 1, 0], [2, 0, 0], [255, 0, 0], [[1, 2]], []]
    assert [column.tolist() for column in batch] == [*columns, [], []]


def test_an_oversized_batch_is_refused():
    zeros = np.zeros(500_000, np.int64)
    with pytest.raises(InvalidInput, match="split it"):
        encode(check(Updates(zeros, zeros, zeros), SCHEMA))


@settings(max_examples=1000, deadline=None)
@given(st.integers(0, 77), st.binary(max_size=4), st.integers(0, 4))
def test_a_damaged_record_is_refused_or_is_a_valid_batch(at, patch, cut):
    record = encode(check(MIXED, SCHEMA))
    batch = None
    with contextlib.suppress(InvalidInput):
        batch = decode(record[:at] + patch + record[at + cut :], SCHEMA)
    if batch is not None:
        features = np.zeros((len(batch.op), 2))
        features[batch.op == 2] = batch.features
        check(Updates(batch.op, batch.src, batch.dst, batch.kind, features), SCHEMA)
