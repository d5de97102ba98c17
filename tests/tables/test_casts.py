"""Columns in the types that common tools give them."""

from decimal import Decimal
from typing import Any

import pandas as pd
import pyarrow as pa
import pytest

from graphtide.client.inputs import as_updates
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Batch, check
from graphtide.tables.arrow import updates_from_table
from graphtide.tables.casts import as_rows

SCHEMA = Schema(2)
ROWS = [[1.0, 0.0], [0.0, 1.0]]
LARGEST = 2**63 - 1


def read(table: Any) -> Batch:
    table = pa.table(table) if isinstance(table, dict) else table
    return check(updates_from_table(table, SCHEMA), SCHEMA)


def spark(tag: int, size: int | None, indices: list[int] | None, values: list[float]) -> Any:
    return {"type": tag, "size": size, "indices": indices, "values": values}


@pytest.mark.parametrize(
    "ids",
    [
        pa.array([Decimal(0), Decimal(LARGEST)], pa.decimal128(38, 0)),
        pa.array([Decimal(0), Decimal(LARGEST)], pa.decimal128(38, 10)),
        pa.array(["0.0", f" {LARGEST}"]),
        pa.array(["0", str(LARGEST)]).dictionary_encode(),
    ],
)
def test_exact_ids_are_cast(ids: pa.Array) -> None:
    assert read({"src": ids, "dst": ids}).dst.tolist() == [0, LARGEST]


@pytest.mark.parametrize(
    ("ids", "reason"),
    [
        ([Decimal(1), Decimal("1.5")], "row 1: src must hold integers from 0, not '1.5'$"),
        (["1", "1.23457E+18"], "row 1: src must hold integers from 0, not '1.23457E.18'$"),
        (["1", "9007199254740993.0"], "row 1: src must hold integers"),
        (["1", "7.000"], "row 1: src must hold integers"),
        (["1", "9" * 20], "row 1: src must hold integers"),
        (["1", "ann"], "row 1: .*'ann'. For ids that are text"),
        ([1.0, 2.0], "not double. Cast it to int64"),
    ],
)
def test_ids_that_may_not_be_exact_are_refused(ids: list[Any], reason: str) -> None:
    with pytest.raises(InvalidInput, match=reason):
        read({"src": ids, "dst": [1, 2]})


@pytest.mark.parametrize(
    "features",
    [
        pa.fixed_shape_tensor(pa.float32(), [2]).wrap_array(
            pa.array(ROWS, pa.list_(pa.float32(), 2))
        ),
        pa.array(ROWS, pa.list_view(pa.float64())),
        [[True, False], [False, True]],
        [[Decimal(each) for each in row] for row in ROWS],
        [spark(1, None, None, ROWS[0]), spark(0, 2, [1], [1.0])],
        ["[\n  1e0,\n  0\n]", "{0,1}"],
        ["[1. 0.]", "0 1"],
    ],
)
def test_features_are_cast(features: Any) -> None:
    assert read({"id": [1, 2], "features": features}).features.tolist() == ROWS


@pytest.mark.parametrize(
    ("features", "reason"),
    [
        (["1 2", "1 two"], "row 1: features must hold numbers, not 'two'"),
        (["1 2", "1,5 2,5"], "row 1: features have width 4"),
        ([spark(0, 2, [0], [1.0]), spark(0, 2, [2], [1.0])], "row 1: .* indices beyond"),
        ([spark(0, 2, [0], [1.0]), spark(0, 2**40, [2], [1.0])], "row 1: .* more than 2"),
        ([{"x": 1}, {"x": 2}], "Cast it to a list of float32"),
    ],
)
def test_other_features_are_refused(features: Any, reason: str) -> None:
    with pytest.raises(InvalidInput, match=reason):
        read({"id": [1, 2], "features": features})


def test_a_frame_may_be_indexed_by_evenly_spaced_ids() -> None:
    frame = pd.DataFrame({"features": ROWS}, pd.RangeIndex(10, 30, 10, name="id"))
    assert read(frame).src.tolist() == [10, 20]
    with pytest.raises(InvalidInput, match="one column named src"):
        read(pa.table(frame)[1:])  # whose note on the index is still that of the whole


def test_an_ignored_column_may_mix_types() -> None:
    frame = pd.DataFrame({"src": [1, 2], "dst": [3, 4], "extra": [1, "a"], "any": [object(), None]})
    assert as_updates(frame, Schema(2), "*").src.tolist() == [1, 2]
    with pytest.raises(InvalidInput, match="'extra' 'any' would not be used"):
        read(frame)


def test_parentheses_make_a_tuple_only_with_a_comma() -> None:
    assert as_rows("features", pa.array(["(1, -2)"]), 2).values.tolist() == [1, -2]
    with pytest.raises(InvalidInput, match=r"must hold numbers, not '\(3.5\)'"):
        as_rows("attributes", pa.array(["(3.5)"]), 1)
