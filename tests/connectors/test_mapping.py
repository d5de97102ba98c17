"""The mapping file, and what records and rows become under it. No server runs."""

import json
from contextlib import nullcontext
from pathlib import Path

import pyarrow as pa
import pytest

from graphtide import InvalidInput
from graphtide.connectors.debezium_settings import section
from graphtide.connectors.kafka.formats import decoder_for
from graphtide.connectors.mapping import (
    EdgeMapping,
    MappingEntry,
    VertexMapping,
    check_mapping,
    read_mapping,
)
from graphtide.connectors.rows import BatchBuilder, RowMapper
from graphtide.gateway import arrow_streams
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import decode
from tests.docs.pages import blocks
from tests.protocol.schemas import MOVIE, RATES, SEQUEL, TYPED, WEIGHTED

SCHEMA = Schema(3, feature_limit=10)
KAFKA, DEBEZIUM = "[kafka]\n", 'format = "debezium"\n'
EDGES = '[[edges]]\ntopic = "t"\nsrc = "a"\ndst = "b"\n'
VERTICES = '[[vertices]]\ntopic = "t"\nid = "a"\nfeatures = ["x"]\n'
USERS = KAFKA + VERTICES + DEBEZIUM


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        (KAFKA + EDGES + 'kind = ["user", "rates"]', "length >= 3"),
        (KAFKA + EDGES + EDGES + "kind = 256", r"\[\[edges\]\] number 2: .* <= 255"),
        (KAFKA + EDGES + 'kind = 0\nkind_column = "k"', "not both"),
        (KAFKA + VERTICES + DEBEZIUM, r'\[debezium\]\nskipped.operations = "none"'),
        (section().replace("default = false", "default = true") + USERS, r"\]\nvalue.converter"),
        (section().replace("initial", "when_needed") + USERS, r"\]\nsnapshot.mode"),
        (section() + USERS + VERTICES.replace('"t"', '"u"') + DEBEZIUM, r"\]\nids_move_between"),
        (KAFKA + EDGES + "knid = 1", "'knid' is not one of alias, attributes, dst"),
        (KAFKA + EDGES + VERTICES + 'format = "arrow"', "differ in their format"),
        (KAFKA + EDGES + '[[updates]]\ntopic = "t"', "no other entry"),
        (KAFKA + '[[updates]]\ntopic = "t"\nformat = "debezium"', "rows are"),
        (KAFKA + 'sasl.password = "${NO_SUCH_VARIABLE}"\n' + EDGES, "VARIABLE is not set"),
        (KAFKA + EDGES + DEBEZIUM, r"Debezium's edges need key = \["),
        (KAFKA + EDGES + 'key = ["a"]', "go with format"),
        (KAFKA + VERTICES + DEBEZIUM + 'key = ["other"]', "as their whole key"),
        (KAFKA + VERTICES + DEBEZIUM + 'on_delete = "remove_vertex"', "Leave on_delete out"),
        (KAFKA + VERTICES + DEBEZIUM + EDGES + DEBEZIUM + 'key = ["k"]', "differ in Debezium's"),
        (KAFKA + EDGES + EDGES + 'alias = "new"', "differ in their alias"),
        (KAFKA + EDGES + '[[updates]]\ntopic = "u"\nalias = "t"', "an alias must differ"),
        (KAFKA + "[edges]", "two brackets"),
        (KAFKA, "there are no"),
        ("[postgres]\n" + EDGES, "give a table"),
        (EDGES, "either a"),
        ("[kafka", "line 1|end of document"),
    ],
)
def test_a_wrong_mapping_is_explained(tmp_path: Path, text: str, complaint: str) -> None:
    (tmp_path / "m.toml").write_text(text)
    with pytest.raises(InvalidInput, match=f"(?s)m.toml: .*({complaint})"):
        read_mapping(tmp_path / "m.toml")


@pytest.mark.parametrize("line", ["", "column_types_change = true", "column_types_change = false"])
def test_debezium_needs_schemas_unless_types_are_said_to_stay(tmp_path: Path, line: str) -> None:
    (tmp_path / "m.toml").write_text(section().replace("column_types_change = false", line) + USERS)
    assert read_mapping(tmp_path / "m.toml").needs_schemas != line.endswith("false")


def test_the_mappings_in_the_docs_are_right(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("KAFKA_PASSWORD", "k")
    monkeypatch.setenv("DB_PASSWORD", "d")
    docs = Path(__file__).parents[2] / "docs"
    pages = (docs / "connectors.md").read_text() + (docs / "kafka.md").read_text()
    found = [each.text for each in blocks(pages) if each.language == "toml"]
    postgres, kafka, debezium = found
    (tmp_path / "kafka.toml").write_text(kafka + debezium)
    (tmp_path / "postgres.toml").write_text(postgres)
    for name in "kafka.toml", "postgres.toml":
        check_mapping(read_mapping(tmp_path / name), SCHEMA)
    assert read_mapping(tmp_path / "kafka.toml").settings["sasl.password"] == "k"
    assert list(read_mapping(tmp_path / "postgres.toml").sources) == [
        "public.follows",
        "public.users",
    ]


def add(entries: list[MappingEntry], value: object, out: BatchBuilder) -> None:
    """A tuple is the old and the new row of a table's change, and anything else a record."""
    if isinstance(value, pa.Table):
        value = arrow_streams.encode(value)
    if isinstance(value, tuple):
        RowMapper(entries).change(*value, out)
    else:
        decoder_for(entries)(value if isinstance(value, bytes) else json.dumps(value).encode(), out)


def decoded(entries: list[MappingEntry], value: object, complaint: str = "") -> list[tuple]:
    """The updates of one record: op, src, and then dst and kind, or the features."""
    out = BatchBuilder(SCHEMA)
    with pytest.raises(InvalidInput, match=complaint) if complaint else nullcontext():
        add(entries, value, out)
    batch = decode(out.take(out.length()), SCHEMA)
    features = iter(batch.features.tolist())
    rows = zip(*(column.tolist() for column in batch[:4]), strict=True)
    return [(op, src, next(features)) if op == 2 else (op, src, *rest) for op, src, *rest in rows]


LISTINGS = [
    EdgeMapping(src="id", dst="seller", kind_column="k"),
    VertexMapping(id="id", features=["price", "tags"]),
]
ROW = {"id": 1, "seller": 2, "k": 3, "price": 0.5, "tags": [1, True], "title": "a"}
FEATURES, ZEROS = [0.5, 1, 1], [0, 0, 0]


@pytest.mark.parametrize(
    ("before", "after", "updates"),
    [
        (None, ROW, [(0, 1, 2, 3), (2, 1, FEATURES)]),
        (ROW, None, [(1, 1, 2, 3), (2, 1, ZEROS)]),
        (ROW, ROW | {"title": "b"}, []),
        (ROW, ROW | {"price": "2"}, [(2, 1, [2, 1, 1])]),
        (ROW, ROW | {"k": 4}, [(1, 1, 2, 3), (0, 1, 2, 4)]),
        (ROW, ROW | {"seller": None}, [(1, 1, 2, 3)]),
        (ROW, ROW | {"id": "9"}, [(1, 1, 2, 3), (0, 9, 2, 3), (2, 1, ZEROS), (2, 9, FEATURES)]),
    ],
)
def test_a_change_of_a_row(before: dict | None, after: dict | None, updates: list) -> None:
    assert decoded(LISTINGS, (before, after)) == updates


def test_a_delete_removes_the_vertex_only_if_the_mapping_says_so() -> None:
    entry = VertexMapping(id="id", features=["tags"], on_delete="remove_vertex")
    assert decoded([entry], ({"id": 1}, None)) == [(3, 1, 0, 0)]
    assert decoded([entry], ({"id": 1}, {"id": 1, "tags": FEATURES})) == [(2, 1, FEATURES)]


def test_a_row_that_is_spoilt_leaves_the_graph_and_one_that_is_mended_enters_it() -> None:
    bad = ROW | {"seller": -2}
    assert decoded(LISTINGS, (ROW, bad), "-2") == [(1, 1, 2, 3)]
    assert decoded(LISTINGS, (bad, ROW), "-2") == [(0, 1, 2, 3)]


UPDATES, ARROW_UPDATES = [MappingEntry()], [MappingEntry(format="arrow")]
PAIRS, ARROW_PAIRS = (
    [EdgeMapping(src="a", dst="b")],
    [EdgeMapping(src="a", dst="b", format="arrow")],
)
POINTS = [VertexMapping(id="a", features=["x"])]


def test_updates_as_a_file_has_them() -> None:
    assert decoded(UPDATES, {"op": "remove_vertex", "src": str(2**63 - 1)}) == [
        (3, 2**63 - 1, 0, 0)
    ]
    table = pa.table({"op": [1, 2], "src": [4, 5], "dst": [6, None], "features": [None, FEATURES]})
    assert decoded(ARROW_UPDATES, table) == [(1, 4, 6, 0), (2, 5, FEATURES)]


@pytest.mark.parametrize(
    ("entries", "value", "complaint"),
    [
        (UPDATES, b"{", "truncated"),
        (UPDATES, {"src": 1}, "dst is null"),
        (UPDATES, {"src": str(2**63), "dst": 1}, "src is '9223372036854775808'"),
        (PAIRS, {"a": 1.0, "b": 1}, "src is 1.0"),
        (PAIRS, {"a": True, "b": 1}, "src is True"),
        (PAIRS, {"a": 1, "b": "²"}, "dst is '²'"),
        (PAIRS, {"a": 1}, "no column 'b'"),
        (PAIRS, b'{"a": ' + b"[" * 100_000, "recursion"),
        (POINTS, {"a": 1, "x": [1, 2]}, "2 features, not 3"),
        (POINTS, {"a": 1, "x": [1, None, 2]}, "x must hold numbers"),
        (POINTS, {"a": 1, "x": {}}, "x must hold numbers"),
        (POINTS, {"a": 1, "x": [1, 2, "nan"]}, "feature 2 is nan"),
        (POINTS, {"a": 1, "x": [1, -1e300, 2]}, "feature 1 is -1e.300.*at most 10"),
        (POINTS, {"a": -1, "x": FEATURES}, "id is -1"),
        (PAIRS, {"a": 1, "b": 2, "__deleted": "false"}, "flattened changes"),
        (PAIRS, {"a": 1, "b": 2, "Op": "U"}, "Op is 'U'.*`ignore`"),
        (POINTS, {"a": 1, "x": FEATURES, "__deleted": "true"}, "__deleted is 'true'"),
        (UPDATES, {"src": 1, "dst": 2, "type": "delete"}, "type is 'delete'"),
        (UPDATES, {"src": 1, "dst": 2, "__deleted": True}, "__deleted"),
        (ARROW_PAIRS, pa.table({"a": [1, 1], "b": [2, 2], "_op": ["c", "d"]}), "row 1: _op"),
        (ARROW_UPDATES, pa.table({"src": [1], "dst": [2], "is_deleted": [True]}), "is_deleted"),
        (ARROW_UPDATES, b"PAR1", "not an Arrow IPC stream"),
        (ARROW_UPDATES, pa.table({"src": range(450_000), "dst": range(450_000)}), "split it"),
        (ARROW_PAIRS, pa.table({"a": [1, -1], "b": [2, 2]}), "row 1: src is -1"),
        (ARROW_PAIRS, pa.table({"a": [1]}), "one column named b"),
    ],
    ids=lambda each: each if isinstance(each, str) else "",
)
def test_a_bad_record_adds_nothing(
    entries: list[MappingEntry], value: object, complaint: str
) -> None:
    assert decoded(entries, value, complaint) == []


RATINGS = EDGES + 'kind = ["user", "rates", "movie"]\n'


@pytest.mark.parametrize(
    ("schema", "text", "complaint"),
    [
        (SCHEMA, VERTICES + 'type = "user"', "this graph has no types of vertex"),
        (SCHEMA, RATINGS, "this graph has no types of edge"),
        (SCHEMA, EDGES + 'attributes = ["x"]', "the model uses no attributes"),
        (WEIGHTED, EDGES, "the model takes attributes"),
        (TYPED, VERTICES, "a vertex needs a type"),
        (TYPED, EDGES, "an edge needs a type"),
        (TYPED, EDGES + 'kind = "rev_rates"', ".* reversed"),
        (TYPED, RATINGS, "the model takes attributes"),
    ],
)
def test_a_mapping_that_does_not_fit_the_graph_is_refused_before_any_record(
    tmp_path: Path, schema: Schema, text: str, complaint: str
) -> None:
    (tmp_path / "m.toml").write_text(KAFKA + text)
    with pytest.raises(InvalidInput, match=f"the mapping of t: {complaint}"):
        check_mapping(read_mapping(tmp_path / "m.toml"), schema)


def test_a_mapping_with_types_and_attributes_fits_its_graph(tmp_path: Path) -> None:
    movies = 'table = "movies"\ntype = "movie"\nid = "id"\nfeatures = ["year", "genres"]'
    ratings = 'table = "ratings"\nsrc = "user_id"\ndst = "movie_id"\nattributes = ["stars"]'
    kind = 'kind = ["user", "rates", "movie"]'
    text = f"[[vertices]]\n{movies}\n[[edges]]\n{ratings}\n{kind}\n[postgres]"
    (tmp_path / "m.toml").write_text(text)
    check_mapping(mapping := read_mapping(tmp_path / "m.toml"), TYPED)
    assert len(mapping.sources) == 2


def typed_columns(*records: tuple[list[MappingEntry], object]) -> list[list]:
    """The first record is in a batch of its own, which is dropped."""
    out, lengths = BatchBuilder(TYPED), []
    for entries, value in (records[-1], *records):
        add(entries, value, out)
        lengths.append(out.length())
    out.take(lengths[0])
    return [column.tolist() for column in decode(out.take(out.length()), TYPED)[:6]]


def test_a_changed_attribute_replaces_the_edge_and_each_type_has_its_own_ids_and_width() -> None:
    entries: list[MappingEntry] = [
        EdgeMapping(src="u", dst="m", kind=RATES, attributes=["stars"]),
        VertexMapping(id="m", features=["tags"], type="movie"),
    ]
    old = {"u": 7, "m": 7, "stars": 3, "tags": [1, 2, 3]}
    new = old | {"stars": 5, "tags": [4, 5, 6]}
    assert typed_columns((entries, (old, new)), (entries, (new, None))) == [
        [1, 0, 2, 1, 2],
        [7, 7, MOVIE | 7, 7, MOVIE | 7],
        [MOVIE | 7, MOVIE | 7, 0, MOVIE | 7, 0],
        [1, 1, 0, 1, 0],
        [4, 5, 6, 0, 0, 0],
        [3, 5, 5],
    ]


def test_typed_updates_are_the_same_as_json_as_arrow_and_with_a_column_of_kinds() -> None:
    edge = {"op": 0, "src": 1, "dst": 2, "kind": list(SEQUEL), "attributes": [0.5, -1]}
    vertex = {"op": 2, "src": 1, "type": "user", "features": [9]}
    table = pa.Table.from_pylist([dict.fromkeys(edge | vertex) | row for row in (edge, vertex)])
    by_column: list[MappingEntry] = [
        EdgeMapping(
            src="src", dst="dst", kind_column="kind", attributes=["attributes"], ignore=["op"]
        )
    ]
    expected = [[0, 2], [MOVIE | 1, 1], [MOVIE | 2, 0], [2, 0], [9], [0.5, -1]]
    assert typed_columns((UPDATES, edge), (UPDATES, vertex)) == expected
    assert typed_columns((by_column, edge), (UPDATES, vertex)) == expected
    assert typed_columns((ARROW_UPDATES, table)) == expected


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        ({"a": 2**56}, "src is 72057594037927936, not an integer from 0 to 72057594037927935"),
        ({"k": "likes"}, "no edge type 'likes'"),
        ({"k": None}, "an edge needs a type"),
        ({"k": True}, "no name of an edge type"),
        ({"k": [{}]}, "no name of an edge type"),
        ({"w": -1}, "no edge weight below 0"),
        ({"w": None}, "w must hold numbers"),
        ({"w": [1, 2]}, "2 attributes, not 1"),
        ({"w": 1e9}, "attribute 0 is"),
    ],
)
def test_a_bad_typed_record_adds_nothing(change: dict, complaint: str) -> None:
    decoder = decoder_for([EdgeMapping(src="a", dst="b", kind_column="k", attributes=["w"])])
    out, row = BatchBuilder(TYPED), {"a": 1, "b": 2, "k": 1, "w": 1}
    decoder(json.dumps(row).encode(), out)
    with pytest.raises(InvalidInput, match=complaint):
        decoder(json.dumps(row | change).encode(), out)
    assert out.length() == (1, 1)
