from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from graphtide import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.type_names import folder_name
from graphtide.protocol.updates import Batch, Updates, check
from graphtide.tables.graph_files import find_pieces, read_piece, write_batch
from tests.protocol.schemas import FOLLOWS, RATES, SEQUEL, TYPED, WEIGHTED

SCHEMA = Schema(width=2)
EDGES = {"src": [1, 2, 3], "dst": [4, 5, 6], "kind": [0, 1, 255]}
VERTICES = {"id": [1, 2, 3], "features": [[1.0, 2.0], [3.0, 4.0], [5.0, 6.0]]}


def write(folder: Path, table: str, columns: dict, **options) -> Path:
    (folder / table).mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), folder / table / "part.parquet", **options)
    return folder / table / "part.parquet"


def read(folder: Path, schema: Schema = SCHEMA) -> Batch:
    batches = [
        batch for piece in find_pieces(folder, schema) for batch in read_piece(piece, schema)
    ]
    return Batch(*map(np.concatenate, zip(*batches, strict=True)))


@pytest.mark.parametrize("integer", [pa.int64(), pa.uint64(), pa.int16()])
@pytest.mark.parametrize(
    "features", [pa.list_(pa.float32(), 2), pa.list_(pa.float64()), pa.large_list(pa.int32())]
)
def test_harmless_variations_read_alike(tmp_path, integer, features):
    rows = pa.array(VERTICES["features"]).cast(features)
    write(tmp_path, "vertices", {"features": rows, "id": pa.array([1, 2, 3], integer)})
    edges = {name: pa.array(values, integer) for name, values in EDGES.items()}
    write(tmp_path, "edges", {**edges, "note": ["a", "b", "c"]}, row_group_size=2)
    (tmp_path / "edges" / "_SUCCESS").touch()
    (tmp_path / "columns.toml").write_text('[edges]\nignore = "note"')

    batch = read(tmp_path)

    assert batch.op.tolist() == [2, 2, 2, 0, 0, 0]
    assert batch.src.tolist() == [1, 2, 3, 1, 2, 3]
    assert (batch.dst[3:].tolist(), batch.kind[3:].tolist()) == (EDGES["dst"], EDGES["kind"])
    assert batch.features.tolist() == VERTICES["features"]
    assert [column.dtype for column in batch[:5]] == ["uint8", "int64", "int64", "uint8", "float32"]


def test_edges_without_a_kind_are_of_kind_0_as_in_ingest(tmp_path):
    write(tmp_path, "edges", {"src": [1, 2], "dst": [3, 4]})
    assert read(tmp_path).kind.tolist() == [0, 0]


def test_a_graph_may_lack_vertices_or_edges(tmp_path):
    write(tmp_path, "edges", {"src": [], "dst": [], "kind": []})
    assert find_pieces(tmp_path, SCHEMA) == []
    write(tmp_path, "vertices", VERTICES)
    assert len(read(tmp_path).op) == 3


@pytest.mark.parametrize(
    ("table", "change", "reason"),
    [
        ("edges", {"src": [1, None, 3]}, "row 1: src is null"),
        ("edges", {"dst": [4, 5, -6]}, "row 2: dst is -6, not from 0"),
        ("edges", {"dst": pa.array([2**63, 5, 6], pa.uint64())}, f"row 0: dst is {2**63}"),
        ("edges", {"kind": [0, 256, 0]}, "row 1: kind is 256, not from 0 to 255"),
        ("edges", {"src": [1.0, 2.0, 3.0]}, "src must hold integers, not double"),
        (
            "vertices",
            {"id": ["1", "b", "3"]},
            "row 1: id must hold integers from 0, not 'b'. For ids that are text",
        ),
        ("vertices", {"features": [1.0, 2.0, 3.0]}, "features must hold lists of numbers"),
        ("vertices", {"features": [[1, 2], None, [1, 2]]}, "row 1: features have width 0"),
        ("vertices", {"features": [[1, 2], [1], [1, 2, 3]]}, "row 1: features have width 1"),
        ("vertices", {"features": [[1, 2], [1, 2], [1, None]]}, "row 2: features must be finite"),
        ("vertices", {"features": [[1, 2], [1, np.nan], [1, 2]]}, "row 1: features must be finite"),
        ("vertices", {"features": [[1e300, 2], [1, 2], [1, 2]]}, "row 0: .* column 0 is inf"),
        (
            "vertices",
            {"features": [[1, 2], [1, -2e4], [1, 2]]},
            "row 1: .*1 is -20000.*feature-limit",
        ),
        (
            "vertices",
            {"features": pa.array([[1, 2, 3]] * 3, pa.list_(pa.float32(), 3))},
            "features have width 3, but the model takes 2",
        ),
    ],
)
def test_a_broken_file_is_named_with_its_row_and_reason(tmp_path, table, change, reason):
    path = write(tmp_path, table, {**(EDGES if table == "edges" else VERTICES), **change})
    with pytest.raises(InvalidInput, match=f"{path}: {reason}"):
        read(tmp_path)


def test_rows_are_counted_from_the_start_of_a_file_of_many_pieces(tmp_path):
    ids = np.arange(1_200_000)
    columns = {"src": ids, "dst": np.where(ids == 1_170_001, -1, ids), "kind": ids % 3}
    write(tmp_path, "edges", columns, row_group_size=100_000)
    assert sum(piece.rows for piece in find_pieces(tmp_path, SCHEMA)) == len(ids)
    with pytest.raises(InvalidInput, match="row 1170001: dst is -1"):
        read(tmp_path)


def test_a_missing_column_is_named(tmp_path):
    write(tmp_path, "edges", {"src": [1], "dest": [2], "kind": [0]})
    with pytest.raises(InvalidInput, match=r"one column named dst, but .*'dest'"):
        read(tmp_path)


@pytest.mark.parametrize(
    "damage",
    [lambda data: b"src,dst\n", lambda data: data[:-9], lambda data: bytes(40) + data[40:]],
)
def test_what_is_not_parquet_is_refused(tmp_path, damage):
    path = write(tmp_path, "edges", EDGES)
    path.write_bytes(damage(path.read_bytes()))
    with pytest.raises(InvalidInput, match=f"{path}: not a readable Parquet file"):
        read(tmp_path)


def test_a_folder_that_would_silently_load_nothing_is_refused(tmp_path):
    with pytest.raises(InvalidInput, match="no such folder"):
        read(tmp_path / "typo")
    with pytest.raises(InvalidInput, match="a graph needs"):
        read(tmp_path)
    write(tmp_path, "edges", EDGES).rename(tmp_path / "edges" / "part.pq")
    with pytest.raises(InvalidInput, match=r"part.pq: only .parquet files"):
        read(tmp_path)


@pytest.mark.parametrize(
    ("schema", "updates"),
    [
        (
            WEIGHTED,
            Updates([2, 0, 0], [2**62, 1, 1], [0, 2, 2], [0, 9, 3], np.ones((3, 2)), [0, 1, 2]),
        ),
        (
            TYPED,
            Updates(
                *([2, 2, 0, 0, 0], [7, 7, 1, 2, 3], [0, 0, 4, 5, 6]),
                kind=[None, None, SEQUEL, FOLLOWS, RATES],
                features=[[1, 2, 3], [4], None, None, None],
                attributes=[None, None, [5, 6], None, 7],
                type=["movie", "user", None, None, None],
            ),
        ),
    ],
)
def test_a_graph_is_read_as_it_was_written(tmp_path, schema, updates):
    batch = check(updates, schema)
    write_batch(tmp_path, "part", batch, schema)
    assert [each.tolist() for each in read(tmp_path, schema)] == [each.tolist() for each in batch]


def test_a_weight_needs_no_list_and_a_type_of_no_width_no_features(tmp_path):
    write(tmp_path, "vertices/tag", {"id": [3]})
    write(tmp_path, "edges/user__rates__movie", {"src": [1], "dst": [2], "attributes": [4]})
    batch = read(tmp_path, TYPED)
    assert (batch.src.tolist(), batch.attributes.tolist()) == ([2 << 56 | 3, 1], [4])


PAIRS = {"src": [1, 2], "dst": [3, 4]}


@pytest.mark.parametrize(
    ("schema", "folder", "columns", "reason"),
    [
        (SCHEMA, "edges", PAIRS | {"edge_weight": [1, 1]}, "edge_weight looks meant .*ignore = "),
        (SCHEMA, "edges", PAIRS | {"edge_type": [1, 1]}, "edge_type looks meant .* name it kind"),
        (SCHEMA, "edges", PAIRS | {"attributes": [1, 1]}, "row 0: the model uses no attributes"),
        (SCHEMA, "vertices/user", VERTICES, "user: only .parquet files directly"),
        (WEIGHTED, "edges", PAIRS, "one column named attributes"),
        (WEIGHTED, "edges", PAIRS | {"weight": [1, 1]}, "named attributes, .*'weight'"),
        (WEIGHTED, "edges", PAIRS | {"attributes": [1, None]}, "row 1: the model takes 1 attr"),
        (TYPED, "vertices", VERTICES, "part.parquet: .* folders in vertices/ are user, movie, tag"),
        (TYPED, "vertices/users", VERTICES, "users: .* folders in vertices/ are"),
        (TYPED, "vertices/user/more", VERTICES, "more: only .parquet files directly in user/"),
        (TYPED, "vertices/user", VERTICES, "row 0: .* takes 1 for type 'user'"),
        (TYPED, "vertices/tag", {"id": [0, 2**56]}, r"row 1: .*2\^56"),
        (TYPED, "edges/movie__rev_rates__user", PAIRS, "reversed.*: leave them out"),
        (TYPED, "edges/user__follows__user", EDGES, "the column 'kind' would not be used"),
    ],
)
def test_files_that_do_not_fit_the_model_are_refused(tmp_path, schema, folder, columns, reason):
    write(tmp_path, folder, columns)
    with pytest.raises(InvalidInput, match=f"{tmp_path}/.*{reason}"):
        read(tmp_path, schema)


def test_odd_names_of_types_get_visible_folders_of_their_own():
    names = ["..", "_a", "a/b", "a%2Fb", ("a__b", "c", "d"), ("a", "b__c", "d"), ("a_", "_b", "c")]
    folders = set(map(folder_name, [*names, ("a", "__b", "c")]))
    assert len(folders) == 8
    assert not any(each.startswith((".", "_")) or "/" in each for each in folders)


@pytest.mark.parametrize(
    ("table", "columns", "complaint"),
    [
        ("edges", EDGES | {"op": ["add_edge", "remove_edge", "add_edge"]}, "row 1: op can only"),
        ("vertices", VERTICES | {"op": [2, 2, 3]}, "row 2: op can only be set_features"),
        ("vertices", VERTICES | {"type": ["user"] * 3}, "the column 'type' would not be used"),
    ],
)
def test_a_column_that_changes_what_a_row_means_is_not_ignored(tmp_path, table, columns, complaint):
    write(tmp_path, table, columns)
    with pytest.raises(InvalidInput, match=f"part.parquet: {complaint}"):
        read(tmp_path)


def test_an_op_that_only_says_what_the_folder_does_is_harmless(tmp_path):
    write(tmp_path, "edges", EDGES | {"op": ["add_edge"] * 3})
    assert read(tmp_path).dst.tolist() == EDGES["dst"]


def test_files_that_were_joined_are_refused(tmp_path):
    path = write(tmp_path, "edges", EDGES)
    path.write_bytes(path.read_bytes() * 2)
    with pytest.raises(InvalidInput, match="several Parquet files"):
        read(tmp_path)
