"""Updates of graphs whose vertices and edges have types, or whose edges have attributes."""

import contextlib

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from graphtide import InvalidInput, Updates
from graphtide.protocol.columns import Ragged
from graphtide.protocol.schema import MAX_TYPED_ID, TYPE_SHIFT, Schema
from graphtide.protocol.updates import (
    attribute_widths,
    check,
    count_additions,
    decode,
    encode,
    feature_widths,
)
from tests.protocol.schemas import FOLLOWS, MOVIE, RATES, SEQUEL, TYPED, WEIGHTED

MIXED = Updates(
    op=[2, 0, 2, 1, 0, 3],
    src=[7, 7, 7, 1, MAX_TYPED_ID, 9],
    dst=[-1, 7, -1, 2, 3, -1],
    kind=[None, "rates", "ignored", SEQUEL, "user__follows__user", None],
    features=[[0.5], None, [1, 2, 3], None, [9] * 9, None],
    attributes=[[9, 9, 9], 4.5, None, [-0.0, -2], None, None],
    type=["user", None, "movie", "ignored", None, 1],
)


def edge(kind=None, attributes=None, op=0):
    """One edge, in row 1."""
    return Updates([3, op], [1, 1], [2, 2], [None, kind], None, [None, attributes], "user")


def test_types_go_into_ids_and_kinds_and_each_row_keeps_its_own_width():
    record = encode(check(MIXED, TYPED))
    assert [column.tolist() for column in decode(record, TYPED)[:-1]] == [
        [2, 0, 2, 1, 0, 3],
        [7, 7, MOVIE | 7, MOVIE | 1, MAX_TYPED_ID, MOVIE | 9],
        [0, MOVIE | 7, 0, MOVIE | 2, 3, 0],
        [0, 1, 0, 2, 0, 0],
        [0.5, 1, 2, 3],
        [4.5, 0, -2],
        [],
    ]
    assert len(record) == 16 + 6 * 18 + 7 * 4
    assert count_additions(record) == 4


def test_attributes_that_are_equal_have_equal_bits_whoever_encoded_them():
    batch = check(Updates(0, [1], [2], attributes=[-0.0]), WEIGHTED)
    foreign = encode(batch._replace(attributes=np.float32([-0.0])))
    assert batch.attributes.tobytes() == decode(foreign, WEIGHTED).attributes.tobytes() == bytes(4)


def test_a_type_that_is_the_only_one_may_be_left_out():
    schema = Schema(1, vertex_types=TYPED.vertex_types[:1], edge_types=TYPED.edge_types[:1])
    assert check(Updates([0, 3], [1, 2], [3, 4]), schema).src.tolist() == [1, 2]


def test_three_vertex_types_in_a_tuple_are_not_taken_for_an_edge_type():
    batch = check(Updates(3, [0, 0, 0], type=("tag", "user", "movie")), TYPED)
    assert (batch.src >> TYPE_SHIFT).tolist() == [2, 0, 1]


@pytest.mark.parametrize(
    ("updates", "reason"),
    [
        (Updates(3, [1]), "row 0: a vertex needs a type: give `type` as one of 'user', 'movie'"),
        (Updates(3, [1, 2], type=["user", "film"]), "row 1: there is no vertex type 'film': give"),
        (Updates(3, [1], type=3), "row 0: there is no vertex type 3"),
        (Updates(3, [1], type=[{}]), "type must be one name, or one for each row"),
        (Updates(3, [1], type=["user"] * 2), "type has 2 rows"),
        (edge(), r"row 1: an edge needs a type: give `kind` as one of \('user', 'follows'"),
        (edge(("movie", "rates", "user")), "row 1: there is no edge type"),
        (edge("follows"), "row 1: several edge types are called 'follows'"),
        (edge(("movie", "rev_rates", "user")), r"row 1: .* only once, as \('user', 'rates'"),
        (edge("rev_rates"), "row 1: .* reversed"),
        (Updates(3, [1, 2**56], type="user"), r"row 1: src is .* \(2\^56 - 1\)"),
        (Updates(0, [1], [2**56], FOLLOWS), "row 0: dst is"),
        (Updates(0, [1], [2], RATES), "row 0: the model takes 1 attribute for .*: give its edge_w"),
        (edge(RATES, op=1), "row 1: .* those that the copy was added with"),
        (edge(FOLLOWS, 1.0), "row 1: the model uses no attributes of edges of type .*follows"),
        (edge(SEQUEL, 1.0), "row 1: attributes have width 1, but the model takes 2"),
        (edge(SEQUEL, [0, np.inf]), "row 1: attributes must be finite, but column 1"),
        (edge(SEQUEL, [2e4, 0]), "row 1: attributes must be at most 10000"),
        (Updates(0, [1], [2], RATES, None, Ragged(np.ones(2), np.array([1]))), "do not add up"),
        (
            Updates(3, [1, 2], type=np.array(["user", "film"])),
            "row 1: there is no vertex type 'film'",
        ),
        (edge(RATES, -1), "row 1: the model takes no edge weight below 0"),
        (edge(RATES, "heavy"), "row 1: attributes must be a list of numbers"),
        (
            Updates(2, [1, 1], features=np.ones((2, 3)), type=["movie", "user"]),
            "row 1: features have width 3, but the model takes 1 for type 'user'",
        ),
        (
            Updates(2, [1, 1], features=[[0], [0, 0, np.nan]], type=["user", "movie"]),
            "row 1: features must be finite, but column 2",
        ),
    ],
)
def test_bad_updates_are_refused_with_the_row_and_what_to_do(updates, reason):
    with pytest.raises(InvalidInput, match=reason):
        check(updates, TYPED)


@pytest.mark.parametrize(
    ("updates", "reason"),
    [
        (Updates(3, [1], type="user"), "no types of vertex: leave out `type`"),
        (Updates(0, [1], [2], RATES), "no types of edge: `kind` is a number"),
        (Updates(0, [1], [2], attributes=[1.0]), "row 0: the model uses no attributes of edges"),
    ],
)
def test_a_plain_graph_refuses_what_it_would_lose(updates, reason):
    with pytest.raises(InvalidInput, match=reason):
        check(updates, Schema(2))


def test_a_batch_of_one_graph_is_not_read_as_one_of_another():
    schemas = {Schema(2): None, WEIGHTED: [1.0]}
    records = {s: encode(check(Updates(0, [1], [2], None, None, a), s)) for s, a in schemas.items()}
    records[TYPED] = encode(check(MIXED, TYPED))
    for schema in records:
        for other in records.keys() - {schema}:
            with pytest.raises(InvalidInput):
                decode(records[other], schema)


@settings(max_examples=1000, deadline=None)
@given(st.integers(0, 151), st.binary(min_size=1, max_size=2))
def test_a_damaged_record_is_refused_or_is_a_valid_batch(at, patch):
    record, batch = encode(check(MIXED, TYPED)), None
    with contextlib.suppress(InvalidInput):
        batch = decode(record[:at] + patch + record[at + len(patch) :], TYPED)
    if batch is not None:
        features, attributes = (
            np.split(values, widths(batch, TYPED).cumsum()[:-1])
            for values, widths in zip(batch[4:6], (feature_widths, attribute_widths), strict=True)
        )
        src, dst, types = (
            batch.src & MAX_TYPED_ID,
            batch.dst & MAX_TYPED_ID,
            batch.src >> TYPE_SHIFT,
        )
        again = check(Updates(batch.op, src, dst, batch.kind, features, attributes, types), TYPED)
        is_edge = np.isin(batch.op, (0, 1, 4))
        assert encode(again) == encode(batch._replace(dst=batch.dst * is_edge))
