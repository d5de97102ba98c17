"""A graph's folder is loaded as what it means, or refused with the name that is in the way."""

import gzip
import shutil
from contextlib import nullcontext
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from graphtide import InvalidInput
from graphtide.connectors.files import open_input
from graphtide.protocol.schema import Schema, VertexType
from graphtide.tables.graph_files import find_pieces, fingerprint, read_piece
from graphtide.tables.graph_folder import children_on_disk, other_data
from tests.protocol.schemas import TYPED

SCHEMA = Schema(width=2)
WHOLE = ("vertices/a.parquet", "edges/a.parquet")


def lay_out(folder: Path, *names: str) -> Path:
    for number, name in enumerate(names):
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        columns = {"id": [number], "features": [[1.0, 2.0]]}
        columns = columns if name.startswith("vertices") else {"src": [number], "dst": [9]}
        pq.write_table(pa.table(columns), folder / name)
    return folder


def loaded(folder: Path, schema: Schema = SCHEMA) -> list[str]:
    return [each.path.relative_to(folder).as_posix() for each in find_pieces(folder, schema)]


@pytest.mark.parametrize(
    ("name", "reason"),
    [
        ("edges/_delta_log/0.json", "edges is a Delta table"),
        ("_delta_log/0.json", "is a Delta table"),
        ("edges/_spark_metadata/0", "a Spark stream"),
        ("edges/.hoodie/hoodie.properties", "a Hudi table"),
        ("edges/metadata/v1.metadata.json", "an Iceberg table"),
        ("edges/_temporary/0/b.parquet", "_temporary: the job .* has failed"),
        ("edges/.part-1.inprogress.7f", "inprogress.7f: the job"),
        ("edges/_started_7", "_started_ and _committed_"),
        ("edges/kind=3/b.parquet", "kind=3: only"),
        ("edges/_b.parquet", "_b.parquet: only"),
        ("edges/.b.parquet", r"\.b.parquet: only"),
        ("edges/b.parquet.gzip", "b.parquet.gzip: only"),
        *((f"edges/{each}", f"{each}: only") for each in ("b.PARQUET", "b.pq", "part-00001")),
        ("edges/20240501_q7_0", "20240501_q7_0: only"),
        ("edges/a.csv", "a.csv: only"),
        ("edges/b.orc", "b.orc: only"),
        ("edges/manifest", "manifest: only"),
        ("nodes/0.parquet", "nodes would not be loaded"),
        ("edges.parquet", "edges.parquet would not be loaded"),
        ("Edges_2024/day=1/0.parquet", "Edges_2024 would not be loaded"),
    ],
)
def test_what_could_change_the_graph_is_refused(tmp_path: Path, name: str, reason: str) -> None:
    with pytest.raises(InvalidInput, match=reason):
        loaded(lay_out(tmp_path, *WHOLE, name))


def test_markers_are_passed_over_and_other_data_is_reported(tmp_path: Path) -> None:
    markers = ["_SUCCESS", "_metadata", ".a.parquet.crc", "._a.parquet", "README", "a.parquet.md5"]
    markers += ["make.py", "export.sql", "notes.txt", "_schema.json"]
    beside = ["model.safetensors", "README.txt", "labels.csv", "stream/0.parquet", "logs/a.log"]
    lay_out(tmp_path, *WHOLE, *(f"edges/{each}" for each in markers), *beside)
    assert loaded(tmp_path) == list(WHOLE)
    assert other_data(children_on_disk(tmp_path)) == ["labels.csv", "stream/"]


def test_tables_may_be_text_with_columns_of_their_own(tmp_path: Path) -> None:
    for table in "vertices", "edges":
        (tmp_path / table).mkdir()
    (tmp_path / "edges/snap.txt.gz").write_bytes(
        gzip.compress(b"# FromNodeId ToNodeId\n1\t2\n3\t4\n")
    )
    (tmp_path / "vertices/users.csv").write_text("User;x1;x2;active\n7;0.5;2;no\n")
    with pytest.raises(InvalidInput, match=r"one column named id, .*'User'.* columns\.toml"):
        loaded(tmp_path)
    choices = 'id = "user"\nfeatures = "x*"\nignore = ["active"]'
    (tmp_path / "columns.toml").write_text(f"[vertices]\n{choices}")
    [vertices], [edges] = (read_piece(each, SCHEMA) for each in find_pieces(tmp_path, SCHEMA))
    assert (vertices.src.tolist(), vertices.features.tolist()) == ([7], [[0.5, 2]])
    assert (edges.src.tolist(), edges.dst.tolist()) == ([1, 3], [2, 4])
    (tmp_path / "columns.toml").write_text(f"[nodes]\n{choices}")
    with pytest.raises(InvalidInput, match=r"\[nodes\] is not one of vertices, edges"):
        loaded(tmp_path)


def test_the_files_of_a_table_are_read_alike(tmp_path: Path) -> None:
    for table in "vertices", "edges":
        (tmp_path / table).mkdir()
    (tmp_path / "vertices/a.csv").write_text("id,f1,f2\n1,1,2\n")
    (tmp_path / "vertices/b.csv").write_text("id,f2,f1\n2,2,1\n")
    (tmp_path / "edges/a.csv").write_text("0,1\n")
    (tmp_path / "columns.toml").write_text('[vertices]\nfeatures = "f*"\n[edges]\nheader = false')
    [first], [second], [edges] = (read_piece(x, SCHEMA) for x in find_pieces(tmp_path, SCHEMA))
    assert first.features.tolist() == second.features.tolist() == [[1, 2]]
    assert edges.dst.tolist() == [1]
    (tmp_path / "edges/b.csv").write_text("dst,src\n3,4\n")
    with pytest.raises(InvalidInput, match="another file has dst first"):
        [list(read_piece(each, SCHEMA)) for each in find_pieces(tmp_path, SCHEMA)]


def test_an_edit_in_the_middle_of_a_large_file_changes_the_fingerprint(tmp_path: Path) -> None:
    (tmp_path / "edges").mkdir()

    def with_middle(line: str, recorded: int | None = None) -> int | None:
        (tmp_path / "edges/a.csv").write_text("1,2\n" * 300_000 + line + "1,2\n" * 300_000)
        return fingerprint(find_pieces(tmp_path, SCHEMA), recorded)

    first, of_an_earlier_release = with_middle("3,4\n"), 2652713810500901503
    assert with_middle("3,4\n", first) == first != with_middle("3,5\n", first)
    assert with_middle("3,4\n", of_an_earlier_release) == of_an_earlier_release


@pytest.mark.parametrize("name", ["metadata", "a.inprogress", "~$a"])
def test_a_types_folder_is_read_whatever_its_name(tmp_path: Path, name: str) -> None:
    schema, path = Schema(2, vertex_types=(VertexType(name, 2, 2),)), f"vertices/{name}/a.parquet"
    assert loaded(lay_out(tmp_path, path), schema) == [path]


def test_parts_with_only_a_header_are_not_copies_of_each_other(tmp_path: Path) -> None:
    (tmp_path / "edges").mkdir()
    for number, text in enumerate(["src,dst\n", "src,dst\n1,2\n", "src,dst\n", "src,dst"]):
        (tmp_path / f"edges/part-{number}.csv").write_text(text)
    assert loaded(tmp_path) == ["edges/part-1.csv"]


def test_any_data_is_refused_where_a_table_is_missing(tmp_path: Path) -> None:
    with pytest.raises(InvalidInput, match="users would not be loaded"):
        loaded(lay_out(tmp_path, "edges/a.parquet", "users/0.parquet"))


def test_databricks_output_is_read_only_if_one_job_wrote_it(tmp_path: Path) -> None:
    lay_out(tmp_path, "edges/part-0-tid-7-a.parquet", "edges/_started_7", "edges/_committed_7")
    assert len(loaded(tmp_path)) == 1
    with pytest.raises(InvalidInput, match="several jobs"):
        loaded(lay_out(tmp_path, "edges/part-0-tid-8-a.parquet"))


def test_types_have_markers_and_logs_too(tmp_path: Path) -> None:
    lay_out(tmp_path, "edges/user__follows__user/a.parquet", "edges/_SUCCESS")
    assert loaded(tmp_path, TYPED) == ["edges/user__follows__user/a.parquet"]
    with pytest.raises(InvalidInput, match="user is a Delta table"):
        loaded(lay_out(tmp_path, "edges/user__follows__user/_delta_log/0.json"), TYPED)


def test_a_link_or_a_copy_does_not_double_edges(tmp_path: Path) -> None:
    original = lay_out(tmp_path, *WHOLE) / "edges/a.parquet"
    (latest := original.with_name("latest.parquet")).symlink_to(original)
    with pytest.raises(InvalidInput, match=r"twice, as edges/a\.parquet and edges/latest"):
        loaded(tmp_path)
    latest.unlink()
    shutil.copy(original, original.with_name("a (1).parquet"))
    with pytest.raises(InvalidInput, match="a file twice"):
        loaded(tmp_path)


@pytest.mark.parametrize("last", [0, 1])
@pytest.mark.parametrize("is_text", [False, True])
def test_nor_does_a_copy_that_is_compressed(tmp_path: Path, is_text: bool, last: int) -> None:
    """A file that differs, if only in its last unused cell, is none."""
    (edges := tmp_path / "edges").mkdir()
    a, b = (pa.table({"src": [1] * 99, "dst": range(99), "x": [0] * 98 + [x]}) for x in (0, last))
    if is_text:
        a.to_pandas().to_csv(edges / "a.csv")
        b.to_pandas().to_csv(edges / "a.csv.gz")
    else:
        pq.write_table(a, edges / "a.parquet")
        pq.write_table(b, edges / "b.parquet", 7, compression="zstd")
    (tmp_path / "columns.toml").write_text('[edges]\nignore = "x"')
    with nullcontext() if last else pytest.raises(InvalidInput, match="a file twice"):
        loaded(tmp_path)


@pytest.mark.parametrize("last", [0.0, 1.0])
@pytest.mark.parametrize("is_nested", [False, True])
def test_nor_does_a_copy_that_has_a_nan(tmp_path: Path, is_nested: bool, last: float) -> None:
    (edges := tmp_path / "edges").mkdir()
    for codec, end, group_rows in ("snappy", 0.0, 99), ("zstd", last, 7):
        cells = [float("nan"), None] * 49 + [end]
        unused = [{"prices": [each]} for each in cells] if is_nested else cells
        table = pa.table({"src": [1] * 99, "dst": range(99), "x": unused})
        pq.write_table(table, edges / f"{codec}.parquet", group_rows, compression=codec)
    (tmp_path / "columns.toml").write_text('[edges]\nignore = "x"')
    with nullcontext() if last else pytest.raises(InvalidInput, match="a file twice"):
        loaded(tmp_path)


def test_a_broken_link_is_not_a_missing_table(tmp_path: Path) -> None:
    (lay_out(tmp_path, "vertices/a.parquet") / "edges").symlink_to(tmp_path / "unmounted")
    with pytest.raises(InvalidInput, match="edges: this must be a folder"):
        loaded(tmp_path)


def test_a_managed_tables_files_are_refused_through_a_link_and_by_ingest(tmp_path: Path) -> None:
    lay_out(tmp_path / "table", "data/day=1/a.parquet", "metadata/v1.metadata.json")
    (graph := tmp_path / "graph").mkdir()
    (graph / "edges").symlink_to(tmp_path / "table/data/day=1")
    with pytest.raises(InvalidInput, match="an Iceberg table"):
        loaded(graph)
    with pytest.raises(InvalidInput, match="an Iceberg"), open_input(graph / "edges/a.parquet"):
        pass
