"""Through every way in, a column is used or ignored by name, and the refusal says what to paste."""

import ast
import json
import re
import shlex
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs

import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from graphtide import InvalidInput
from graphtide.client.inputs import as_updates
from graphtide.connectors.files import open_input
from graphtide.connectors.replay.events import merged
from graphtide.connectors.replay.queries import read_queries
from graphtide.gateway.arrow_streams import encode
from graphtide.gateway.data import _updates
from graphtide.graph.naming import Naming
from graphtide.protocol.schema import MIN_TIME, Schema
from graphtide.protocol.updates import Batch, check
from graphtide.tables.column_choices import ColumnChoices
from graphtide.tables.graph_files import find_pieces, read_piece
from graphtide.tables.json_updates import Update, updates_from_objects
from tests.connectors.test_files import read
from tests.protocol.schemas import RATES, TYPED

SCHEMA = Schema(2)
Way = Callable[[pa.Table, Path, str], Batch]
"""Reads a table, with the words that a user has pasted."""


def edges(**others: list[Any]) -> pa.Table:
    return pa.table({"src": [1, 2], "dst": [3, 3], **others})


def write_lines(table: pa.Table, path: Path) -> None:
    path.write_text("\n".join(map(json.dumps, table.to_pylist())))


def as_file(write: Any, table: pa.Table, folder: Path, words: str) -> Batch:
    write(table, path := folder / "0")
    return read(path, SCHEMA, ColumnChoices(ignored=shlex.split(words)[1::2]))


def as_events(table: pa.Table, folder: Path, words: str) -> Batch:
    pq.write_table(table.append_column("at", [["2026-01-31"] * 2]), path := folder / "0")
    choices = ColumnChoices.of({}, shlex.split(words)[1::2], True)._replace(has_types=False)
    return next(merged([path], SCHEMA, choices)).updates


def as_graph(table: pa.Table, folder: Path, words: str) -> Batch:
    (folder / (name := "edges" if "dst" in table.column_names else "vertices")).mkdir(exist_ok=True)
    pq.write_table(table, folder / name / "0.parquet")
    (folder / "columns.toml").write_text(f"[{name}]\n{words}")
    return next(read_piece(find_pieces(folder, SCHEMA)[0], SCHEMA))


def as_table(table: Any, _: Path, words: str) -> Batch:
    ignore = ast.literal_eval(words.removeprefix("ignore=") or "()")
    return check(as_updates(table, SCHEMA, ignore), SCHEMA)


def as_frame(table: pa.Table, folder: Path, words: str) -> Batch:
    return as_table(table.to_pandas(), folder, words)


def as_request(is_arrow: bool, table: pa.Table, _: Path, words: str) -> Batch:
    body = encode(table) if is_arrow else json.dumps({"updates": table.to_pylist()}).encode()
    return check(_updates(body, is_arrow, SCHEMA, parse_qs(words[1:]).get("ignore", [])), SCHEMA)


as_parquet, as_arrow = partial(as_file, pq.write_table), partial(as_request, True)
OF_TABLES = [as_parquet, as_events, as_graph, as_table, as_frame, as_arrow]
OF_TEXT = [partial(as_file, pyarrow.csv.write_csv), partial(as_file, write_lines)]
WAYS = pytest.mark.parametrize("way", [*OF_TABLES, *OF_TEXT, partial(as_request, False)])


def remedies(refused: Callable[[str], object]) -> list[str]:
    """The words that ignore the columns by name, and any that ignore all the rest."""
    with pytest.raises(InvalidInput) as refusal:
        refused("")
    pattern = r"give.*? (\S*ignore.*?)(?: \(or (.*) for all that are not used\))?$"
    found = re.search(pattern, str(refusal.value))
    assert found, refusal.value
    return [each for each in found.groups() if each]


@WAYS
@pytest.mark.parametrize(
    "column",
    [
        {"flag": [0, 1]},
        {"x": ["I", "D"]},
        {"id": [7, 8]},
        {"weight": [0.5, 2.0]},
        {"type": ["insert", "gone"]},
        {'it\'s [a] *, "größe"': [1, 2]},
    ],
)
def test_a_column_is_refused_until_it_is_ignored(way: Way, column: dict, tmp_path: Path) -> None:
    written = partial(way, edges(Kind=[4, 5], **column), tmp_path)
    if "Kind" in (first := remedies(written))[0]:  # JSON over HTTP has exact names
        written = partial(way, edges(kind=[4, 5], **column), tmp_path)
        first = remedies(written)
    for words in first:
        batch = written(words)
        assert (batch.src.tolist(), batch.kind.tolist()) == ([1, 2], [4, 5])


@pytest.mark.parametrize("way", OF_TABLES)
@pytest.mark.parametrize("name", ["kind", "attributes", "type", "label"])
def test_vertices_have_no_use_for_other_columns(way: Way, name: str, tmp_path: Path) -> None:
    vertices = pa.table({"id": [1, 2], "features": [[1.0, 2.0]] * 2, name: [0, 1]})
    for words in remedies(partial(way, vertices, tmp_path)):
        assert way(vertices, tmp_path, words).features.tolist() == [[1, 2]] * 2


@pytest.mark.parametrize("way", [*OF_TABLES, *OF_TEXT])
def test_one_refusal_names_every_column(way: Way, tmp_path: Path) -> None:
    table = edges(**{f"c{number}": [0, 1] for number in range(30)})
    by_name, the_rest = remedies(partial(way, table, tmp_path))
    assert len(way(table, tmp_path, by_name).op) == len(way(table, tmp_path, the_rest).op) == 2


@pytest.mark.parametrize("way", [*OF_TABLES, *OF_TEXT])
def test_a_time_without_keep_needs_no_word(way: Way, tmp_path: Path) -> None:
    assert way(edges(time=["2026-01-31"] * 2), tmp_path, "").src.tolist() == [1, 2]


@pytest.mark.parametrize("way", [as_parquet, as_graph, as_table, as_arrow])
def test_pandas_unnamed_index_needs_no_word_and_a_named_one_does(way: Way, tmp_path: Path) -> None:
    frame = edges().to_pandas().set_axis([9, 4])
    frame = pd.concat([frame, frame.set_axis([70, 1])])
    assert len(way(pa.table(frame), tmp_path, "").op) == 4
    with pytest.raises(InvalidInput, match="'order' would not be used"):
        way(pa.table(frame.rename_axis("order")), tmp_path, "")


@pytest.mark.parametrize("way", [as_parquet, as_events, as_graph, as_table, as_arrow])
def test_a_note_of_a_range_gives_ids_only_in_a_live_frame(way: Way, tmp_path: Path) -> None:
    frame = pd.DataFrame({"features": [[0.0, 0.0], [1.0, 1.0]]}).rename_axis("id")
    with pytest.raises(InvalidInput, match=r"reset_index\(\)"):
        way(pa.table(frame).take([1, 0]), tmp_path, "")
    turned = way(pa.table(frame.reset_index()).take([1, 0]), tmp_path, "")
    for batch in turned, as_table(frame[::-1], tmp_path, ""):
        assert batch.src.tolist() == batch.features[:, 0].tolist() == [1, 0]


def test_a_note_of_a_range_gives_no_ids_to_queries(tmp_path: Path) -> None:
    pd.DataFrame({"time": ["2026-01-31"]}).rename_axis("id").to_parquet(path := tmp_path / "0")
    with pytest.raises(InvalidInput, match=r"reset_index\(\)"):
        read_queries(path, Naming(SCHEMA), MIN_TIME)


@pytest.mark.parametrize("write", [pq.write_table, pyarrow.csv.write_csv, write_lines])
@pytest.mark.parametrize("folders", ["day=1/kind=3", "flag=1/x/kind=3", "id=7/src=web/kind=3"])
def test_a_folders_column_is_named_with_the_files(write: Any, folders: str, tmp_path: Path) -> None:
    (folder := tmp_path / folders).mkdir(parents=True)
    for table in edges(), edges(note=["a", "b"]):
        for words in remedies(partial(as_file, write, table, folder)):
            assert as_file(write, table, folder, words).kind.tolist() == [3, 3]


def test_a_column_whose_field_is_given_another_is_not_passed_over(tmp_path: Path) -> None:
    pq.write_table(edges(op=[1, 1], action=[0, 0]), path := tmp_path / "0")
    with pytest.raises(InvalidInput, match="--ignore op "):
        read(path, SCHEMA, ColumnChoices({"op": ["action"]}))
    assert read(path, SCHEMA, ColumnChoices({"op": ["action"]}, ["op"])).op.tolist() == [0, 0]
    assert read(path, SCHEMA, ColumnChoices({}, ["*"])).op.tolist() == [1, 1]


def test_an_edges_type_can_only_be_one_of_the_models_vertices() -> None:
    rows = {"op": [0, 0], "kind": [RATES] * 2, "attributes": [1.0, 1.0]}
    assert len(check(as_updates(edges(**rows, type=["user", None]), TYPED), TYPED).op) == 2
    with pytest.raises(InvalidInput, match=r"row 1: an edge's type .* ignore=\['type'\]"):
        as_updates(edges(**rows, type=["user", "gone"]), TYPED)


def test_id_is_not_the_source_of_an_edge() -> None:
    with pytest.raises(InvalidInput, match="edges need a column src"):
        as_updates(pa.table({"id": [7], "source": [1], "dst": [2]}), SCHEMA, "*")
    with pytest.raises(InvalidInput, match="either id or src"):
        as_updates(pa.table({"id": [7], "src": [1], "features": [[1, 2]]}), SCHEMA, "*")


def test_what_was_begun_is_read_as_it_was(tmp_path: Path) -> None:
    (folder := tmp_path / "day=1").mkdir()
    frame = pd.DataFrame({"dst": [3, 3], "flag": [0, 1], "Op": "I", "id": 7})
    frame.rename_axis("src").to_parquet(path := folder / "0.parquet")
    assert read(path, SCHEMA, ColumnChoices(is_begun=True)).src.tolist() == [0, 1]
    (tmp_path / "graph/edges").mkdir(parents=True)
    path.rename(tmp_path / "graph/edges/0.parquet")
    assert len(find_pieces(tmp_path / "graph", SCHEMA, is_loaded=True)) == 1
    with pytest.raises(InvalidInput):
        find_pieces(tmp_path / "graph", SCHEMA)


def test_a_begun_files_range_goes_on_across_reads(tmp_path: Path) -> None:
    index = pd.RangeIndex(5, 70_005, name="src")  # more rows than are read at once
    pd.DataFrame({"dst": 1}, index).to_parquet(path := tmp_path / "0.parquet")
    with open_input(path, ColumnChoices(is_begun=True)) as source:
        assert source.peek(source.fill(len(index)), SCHEMA).src.tolist() == list(index)


def test_the_type_of_an_edge_in_json_cannot_say_delete() -> None:
    with pytest.raises(InvalidInput, match="an edge's type would not be used"):
        updates_from_objects([Update(src=1, dst=2, type="delete")], SCHEMA)


def test_an_op_and_a_kind_may_be_in_capitals() -> None:
    batch = check(as_updates(edges(OP=["ADD_EDGE", "REMOVE_EDGE"], Kind=[4, 5]), SCHEMA), SCHEMA)
    assert (batch.op.tolist(), batch.kind.tolist()) == ([0, 1], [4, 5])
