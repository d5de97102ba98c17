"""From a caller's text to keys and words, through the log's records, and back."""

import uuid

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from graphtide import InvalidInput, Op, Updates
from graphtide.gateway import arrow_streams
from graphtide.protocol.batches import Batches
from graphtide.protocol.schema import EdgeType, Schema, VertexType
from graphtide.protocol.text_ids import from_rows, joined_rows, own_ids
from graphtide.protocol.updates import (
    check,
    check_ids,
    concatenated,
    decode,
    encode,
    ends_of,
    most_updates,
    slices_of,
    take,
    vertices_set_or_removed,
)
from graphtide.tables import undirected
from graphtide.tables.arrow import id_column, updates_from_table
from graphtide.tables.column_choices import ColumnChoices
from graphtide.tables.files import TextTable
from graphtide.tables.graph_files import find_pieces, read_piece
from graphtide.tables.text_layout import layout_of
from tests.text_ids import ODD, colliding, documented_key

PLAIN = Schema(1, text_types=(0,))
TYPES = (VertexType("user", 1, 1), VertexType("item", 1, 1))
MIXED = Schema(1, vertex_types=TYPES, edge_types=(EdgeType("user", "buys", "item"),))
MIXED = MIXED._replace(text_types=(0,))
ONE = uuid.UUID("0F8FAD5B-D9CB-469F-A165-70867728950E")


def ends(batch, schema=PLAIN):
    return own_ids(ends_of(batch), schema).tolist()


@pytest.mark.parametrize(
    "form",
    [
        list,
        tuple,
        lambda ids: np.array(ids, object),
        lambda ids: np.array(ids, np.dtypes.StringDType()),
        lambda ids: [each.encode() for each in ids],
        pd.Series,
        pd.Index,
        pd.Categorical,
        lambda ids: pd.Series(ids, dtype=object),
        lambda ids: pd.Series(ids, dtype="category"),
        lambda ids: pa.array(["before", *ids])[1:],
        lambda ids: pa.array(ids, pa.string_view()),
        lambda ids: pa.array(ids, pa.binary()),
        lambda ids: pa.array(ids).dictionary_encode(),
        lambda ids: pa.chunked_array([ids[:3], ids[3:]], pa.large_string()),
    ],
)
def test_every_form_of_a_column_keeps_every_byte(form):
    ids = ODD
    if getattr(form(ids), "dtype", None) == "category":
        ids = [each for each in ids if "\0" not in each]  # pandas itself merges those
    rows = check_ids(form(ids), PLAIN)
    assert own_ids(named := from_rows(rows, PLAIN), PLAIN).tolist() == ids
    assert id_column(named, PLAIN, is_text=True).to_pylist() == ids
    assert rows[:, 0].tolist() == list(map(documented_key, ids))


def test_keys_never_change_and_do_not_depend_on_the_other_ids():
    assert [check_ids([each], PLAIN)[0, 0] for each in ODD] == list(map(documented_key, ODD))
    assert documented_key("ann") == 0x896083C9EC3803


def test_a_uuid_is_its_text_in_lower_case():
    column = pa.array([uuid.uuid4().bytes, ONE.bytes], pa.uuid())[1:]
    for given in [ONE], column, pa.chunked_array([column]), pd.Series([ONE]), np.array([str(ONE)]):
        assert np.array_equal(check_ids(given, PLAIN), check_ids([str(ONE).lower()], PLAIN))


@pytest.mark.parametrize(
    ("given", "reason"),
    [
        (["a", 7], "row 1: id must be text or a UUID, .* not the integer 7"),
        (np.arange(2), "row 0: id must be text"),
        (pa.array([1, 2]), "row 0: id must be text .* not int64"),
        (["a", ""], "row 1: id has 0 bytes, not 1 to 255"),
        (["a", "é" * 128], "row 1: id has 256 bytes"),
        (["a", None], "row 1: id is null"),
        (pa.array(["a", None]), "row 1: id is null"),
        (pd.Series(["a", None]), "row 1: id is null"),
        (["a", "\ud800"], "row 1: id is not UTF-8"),
        (pa.array([b"a", b"\xff"]), "row 1: id is not UTF-8"),
        (pa.array([ONE.bytes], pa.binary(16)), "row 0: id must be text"),
        ([["a"], ["b"]], "row 0: id must be text"),
        ("ann", "a list or an array of ids"),
        (ONE, "a list or an array of ids"),
        ({"a"}, "a list or an array of ids"),
    ],
)
def test_what_is_no_id_is_refused_by_its_row(given, reason):
    with pytest.raises(InvalidInput, match=reason):
        check_ids(given, PLAIN)


def test_each_row_has_the_ids_of_its_own_type():
    op, features = [Op.ADD_EDGE, Op.SET_FEATURES, Op.REMOVE_VERTEX], np.ones((3, 1))
    given = {"op": op, "type": [None, "item", "user"], "features": features.tolist()}
    in_python = Updates(src=["007", 7, "7"], dst=[7, None, "ignored"], **given)
    in_a_file = pa.table({"src": ["007", "007", "7"], "dst": ["7", None, None], **given})
    for updates in in_python, updates_from_table(in_a_file, MIXED):
        batch = decode(encode(check(updates, MIXED)), MIXED)
        assert ends(batch, MIXED) == ["007", 7, 7, 0, "7", 0]
    with pytest.raises(InvalidInput, match="row 1: src must be an integer"):
        check(Updates(src=["007", "7", "7"], dst=[7, 0, 0], **given), MIXED)
    with pytest.raises(InvalidInput, match="dst must hold integers"):
        check(Updates(Op.ADD_EDGE, ["ann"], ["7"]), MIXED)


@pytest.mark.parametrize("other", ["sixteen letters!", b"sixteen letters!", "ann", ONE])
@pytest.mark.parametrize("form", ["column", "category", "index"])
def test_text_beside_a_uuid_in_a_frame_stays_what_it_is(form, other):
    """Arrow takes any 16 bytes below a UUID for another."""
    frame = pd.DataFrame({"src": [ONE, other], "dst": [other, ONE]})
    frame = {"column": frame, "category": frame.astype("category"), "index": frame.set_index("src")}
    text = other.decode() if isinstance(other, bytes) else str(other)
    batch = check(updates_from_table(frame[form], PLAIN), PLAIN)
    assert ends(batch) == [str(ONE), text, text, str(ONE)]


def test_a_frame_may_mix_integers_and_text_and_each_stays_what_it_is():
    def written(*rows):
        frame = pd.concat([pd.DataFrame([each]) for each in rows])
        return ends(check(updates_from_table(frame, MIXED), MIXED), MIXED)

    users = [{"op": "remove_vertex", "src": each, "type": "user"} for each in (ONE, "7", 7)]
    item = {"op": "remove_vertex", "src": 2**56 - 1, "type": "item"}
    assert written(users[0], item, users[1]) == [str(ONE), 0, 2**56 - 1, 0, "7", 0]
    with pytest.raises(InvalidInput, match=r"row 2: src must be text .* not the integer 7"):
        written(*users)
    with pytest.raises(InvalidInput, match="column src"):
        written(users[0], item, item | {"src": 2.0**55})


@pytest.mark.parametrize(
    ("line", "separator"),
    [
        ("auth0|17 sku-1", None),
        ("auth0|17,auth0|18", None),
        ("Doe,J|sku-1", None),
        ("1\t2", "\t"),
        ('sku-1 "auth0|17"', " "),
        ('"auth0|17","a ""b"";c"', ","),
        ("ann  bob", " \t"),
    ],
)
def test_without_a_header_no_letter_of_an_id_is_taken_for_the_separator(line, separator):
    head, choices = f"{line}\r\n".encode(), ColumnChoices(has_header=False).for_schema(PLAIN)
    if separator is None:
        with pytest.raises(InvalidInput, match="what separates"):
            layout_of(head, choices)
    else:
        assert layout_of(head, choices)[:2] == (["1", "2"], separator)


@pytest.mark.parametrize("again", ["src,dst", " DST,src", '"src","dst"', '\ufeff"src","dst"'])
def test_a_header_that_comes_again_is_not_taken_for_an_edge(tmp_path, again):
    def rows(text, **choices):
        (path := tmp_path / "joined.csv").write_text(text)
        file = TextTable(path, ColumnChoices(**choices).for_schema(PLAIN))
        return sum(map(len, file.read([0])))

    edges = "src,ann\n,\nann,dst\n" + 10_000 * f"{'a' * 250},{'b' * 250}\n"  # of two blocks
    assert rows(f"src,dst\n{edges}") == 10_002
    assert rows(f"{edges}{again}\n", has_header=False) == 10_003
    with pytest.raises(InvalidInput, match="row 10002: it repeats the header"):
        rows(f"src,dst\n{edges}{again}\nann,bob\n")


def test_a_request_in_arrow_may_have_uuids():
    body = arrow_streams.encode(pa.table({"src": pa.array([ONE.bytes], pa.uuid()), "dst": ["a"]}))
    updates = updates_from_table(arrow_streams.decode(body, 1), PLAIN)
    assert ends(check(updates, PLAIN)) == [str(ONE), "a"]


@pytest.mark.parametrize("ids", [["#tag", "%20", "ann"], ["ann", "null", "\\N"]])
@pytest.mark.parametrize("separator", ", ")
def test_no_vertex_of_a_graphs_text_file_is_a_comment_or_null(tmp_path, separator, ids):
    (tmp_path / "vertices").mkdir()
    lines = ["id,features", *(f"{each},1" for each in ids), ""]
    (tmp_path / "vertices/0.txt").write_text("\n".join(lines).replace(",", separator))
    [piece] = find_pieces(tmp_path, PLAIN)
    assert [x for batch in read_piece(piece, PLAIN) for x in ends(batch)[::2]] == ids


@pytest.mark.parametrize(
    ("src", "dst", "is_mirrored"),
    [("ax", "xb", False), ("ax", "xa", True), ("ab", "ba", True), ("ab", "bc", False)],
)
def test_whether_edges_are_listed_both_ways_goes_by_ids_and_not_by_hashes(src, dst, is_mirrored):
    schema, ids = PLAIN._replace(undirected_kinds=(0,)), {"x": "another"}
    ids |= zip("abc", colliding(3), strict=True)
    rows = (Updates(Op.ADD_EDGE, [ids[a]], [ids[b]]) for a, b in zip(src, dst, strict=True))
    balances = undirected.total(*(undirected.balances_of(check(x, schema), schema) for x in rows))
    assert undirected.mirrored(balances) == [0] * is_mirrored


def test_names_stay_with_their_updates_however_a_batch_is_cut_or_joined():
    count = len(ODD)
    op = np.resize([Op.ADD_EDGE, Op.SET_FEATURES, Op.REMOVE_VERTEX, Op.CLEAR_EDGES], count)
    batch = check(Updates(op, ODD, ODD[::-1], features=np.ones((count, 1))), PLAIN)
    pairs = np.array(ends(batch), object).reshape(-1, 2)
    assert pairs[:, 0].tolist() == ODD
    assert ends(take(batch, np.array([5, 0, 5]), PLAIN)) == pairs[[5, 0, 5]].ravel().tolist()
    parts = list(slices_of(batch, PLAIN, 3))
    assert encode(concatenated(parts)) == encode(batch)
    run = Batches.decode(range(1, len(parts) + 1), list(map(encode, parts)), PLAIN, True)
    assert [ends(each) for _, each in run.between(1, 3)] == list(map(ends, parts[1:3]))
    assert vertices_set_or_removed(encode(batch))[:2] == list(map(documented_key, ODD[1:3]))


def test_no_record_with_a_damaged_id_is_accepted():
    record = encode(check(Updates(Op.ADD_EDGE, ["ann", "é" * 4], ["sku-17", "x" * 20]), PLAIN))
    for at in {*range(16, len(record) - 4)} - {16, 24, 32, 40}:  # a longer one may end in NUL
        damaged = bytearray(record)
        damaged[at] ^= 1
        with pytest.raises(InvalidInput):
            decode(bytes(damaged), PLAIN)
    with pytest.raises(InvalidInput):
        decode(record, PLAIN.without_text())
    with pytest.raises(InvalidInput):
        decode(encode(check(Updates(Op.ADD_EDGE, [1], [2]), PLAIN.without_text())), PLAIN)


def test_the_most_updates_fit_with_the_longest_ids():
    ids = ["x" * 255] * most_updates(PLAIN)
    assert encode(check(Updates(Op.ADD_EDGE, ids, ids), PLAIN))
    with pytest.raises(InvalidInput, match="split it"):
        encode(check(Updates(Op.ADD_EDGE, 2 * ids, 2 * ids), PLAIN))


def test_reads_of_any_types_and_lengths_can_be_joined():
    parts = [check_ids(["a"], MIXED), check_ids([5], MIXED, 1), check_ids(["b" * 20], MIXED)]
    assert own_ids(from_rows(joined_rows(parts), MIXED), MIXED).tolist() == ["a", 5, "b" * 20]
