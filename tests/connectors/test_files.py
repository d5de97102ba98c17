"""What `ingest` makes of a file, before anything is sent."""

import json
import multiprocessing
import resource
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from graphtide import InvalidInput
from graphtide.connectors import files
from graphtide.connectors.files import bounded_memory, open_input, settled_choices
from graphtide.protocol.conventions import DIRECTED, EDGES, TABLES, UNDIRECTED
from graphtide.protocol.schema import EdgeType, KeepRule, Schema, VertexType
from graphtide.protocol.updates import Batch, Op, encode
from graphtide.tables.column_choices import NO_CHOICES, ColumnChoices
from graphtide.tables.graph_files import write_batch
from graphtide.tables.parquet import MAX_READ_BYTES, open_parquet, read_rows
from tests.protocol.schemas import RATES, TYPED

PLAIN = Schema(2)
ONE_TYPE = Schema(
    2,
    vertex_types=(VertexType("user", 2, 2), VertexType("movie", 2, 2)),
    edge_types=(EdgeType(*RATES, reverse="rev_rates"),),
)
TIMED = Schema(2, keep=(KeepRule(1000, 2),))
FORMS = ["parquet", "jsonl"]


def write(path: Path, *rows: dict, **options: object) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    if path.suffix == ".parquet":
        pq.write_table(pa.Table.from_pylist(list(rows)), path, **options)
    else:
        path.write_text("\n".join(map(json.dumps, rows)))
    return path


def read(path: Path, schema: Schema = PLAIN, choices: ColumnChoices = NO_CHOICES) -> Batch:
    with open_input(path, choices.for_schema(schema)) as source:
        while not source.is_ended:
            rows = source.fill(10**9)
        return source.peek(rows, schema)


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(
    ("folder", "schema", "complaint"),
    [
        ("movie__rev_rates__user", ONE_TYPE, "other edges reversed"),
        ("movie__rev_rates__user/time=1", ONE_TYPE, "other edges reversed"),
        ("user__hates__movie", ONE_TYPE, "are user__rates__movie"),
        ("hates", ONE_TYPE, "are user__rates__movie"),
        ("user__rates__movie", PLAIN, "has none"),
    ],
)
def test_the_folder_of_another_type_is_refused(
    tmp_path: Path, form: str, folder: str, schema: Schema, complaint: str
) -> None:
    with pytest.raises(InvalidInput, match=complaint):
        read(write(tmp_path / "edges" / folder / f"0.{form}", {"src": 1, "dst": 2}), schema)


@pytest.mark.parametrize("form", FORMS)
def test_a_folder_gives_its_type_only_to_rows_that_name_none(tmp_path: Path, form: str) -> None:
    edge = {"src": 1, "dst": 2, "attributes": 1.0}
    bare = write(tmp_path / f"edges/user__rates__movie/0.{form}", edge)
    named = write(tmp_path / f"edges/monday/0.{form}", edge | {"kind": "rates"})
    assert read(bare, TYPED).kind.tolist() == read(named, TYPED).kind.tolist() == [1]
    assert len(read(write(tmp_path / f"edges/monday/1.{form}", {"src": 1, "dst": 2})).op) == 1


@pytest.mark.parametrize("form", FORMS)
def test_a_folder_that_the_path_leaves_again_gives_no_type(tmp_path: Path, form: str) -> None:
    write(tmp_path / f"edges/user__rates__movie/0.{form}", {"src": 1, "dst": 2, "attributes": 1.0})
    (tmp_path / "edges/movie__rev_rates__user").mkdir()
    path = tmp_path / f"edges/movie__rev_rates__user/../user__rates__movie/0.{form}"
    assert read(path, TYPED).kind.tolist() == [1]


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(
    ("folder", "own", "op", "kind"),
    [
        ("op=remove_edge/time=1/kind=3", {}, Op.REMOVE_EDGE, 3),
        ("op=1/kind=3", {"op": "remove_edge", "kind": 3}, Op.REMOVE_EDGE, 3),
        ("op=remove_edge/kind=__HIVE_DEFAULT_PARTITION__", {"kind": 4}, Op.REMOVE_EDGE, 4),
    ],
)
def test_the_folders_of_a_partitioned_dataset_are_its_columns(
    tmp_path: Path, form: str, folder: str, own: dict, op: Op, kind: int
) -> None:
    batch = read(write(tmp_path / folder / f"0.{form}", {"src": 1, "dst": 2} | own))
    assert (batch.op.tolist(), batch.src.tolist(), batch.kind.tolist()) == ([op], [1], [kind])


@pytest.mark.parametrize("form", FORMS)
def test_a_partition_may_name_the_type_of_vertices(tmp_path: Path, form: str) -> None:
    by_folder = write(tmp_path / f"op=remove_vertex/type=m%6Fvie/0.{form}", {"src": 1})
    named = write(tmp_path / f"0.{form}", {"op": "remove_vertex", "src": 1, "type": "movie"})
    assert encode(read(by_folder, ONE_TYPE)) == encode(read(named, ONE_TYPE))


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("folder", ["op=other", "kind=other", "kind=256", "edge_type=3"])
def test_a_partition_that_cannot_be_used_is_refused(tmp_path: Path, form: str, folder: str) -> None:
    path = write(tmp_path / folder / f"0.{form}", {"src": 1, "dst": 2})
    with pytest.raises(InvalidInput, match=rf"0\.{form}: .*{folder.partition('=')[0]}"):
        read(path)


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(
    ("folder", "own", "schema"),
    [
        ("op=1", {"op": "add_edge"}, PLAIN),
        ("Kind=3", {"kind": 4}, PLAIN),
        ("dst=300", {}, PLAIN),
        ("time=2026-01-30", {"time": "2026-01-31"}, TIMED),
        ("edges/user__rates__movie", {"kind": 0}, TYPED),
        ("vertices/user", {"op": "remove_vertex", "type": "movie"}, TYPED),
    ],
)
def test_a_row_that_disagrees_with_its_folder_is_refused(
    tmp_path: Path, form: str, folder: str, own: dict, schema: Schema
) -> None:
    with pytest.raises(InvalidInput, match=f"is not that of its folder {folder}/"):
        read(write(tmp_path / folder / f"0.{form}", {"src": 1, "dst": 2} | own), schema)


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("name", ["dt", "date"])
def test_a_folders_date_is_refused_until_it_is_chosen_or_ignored(
    tmp_path: Path, form: str, name: str
) -> None:
    path = write(tmp_path / f"{name}=1970-01-02/0.{form}", {"src": 1, "dst": 2})
    with pytest.raises(InvalidInput, match=f"--ignore '?{name}"):
        read(path, TIMED)
    assert read(path, TIMED, ColumnChoices({"time": [name]})).time.tolist() == [86_400_000]
    assert read(path, TIMED, ColumnChoices(ignored=[name])).time.tolist() == [-(2**63)]


@pytest.mark.parametrize("form", FORMS)
def test_a_pattern_means_the_same_columns_in_every_file(tmp_path: Path, form: str) -> None:
    rows = {"id": 1, "f2": 2, "f10": 10}, {"id": 1, "f10": 10, "f2": 2}, {"id": 1, "f2": 2, "f3": 3}
    rising, falling, other = (write(tmp_path / f"{at}.{form}", row) for at, row in enumerate(rows))
    given = ColumnChoices({"id": ["id"], "features": ["f*"]})
    choices = settled_choices([rising, falling], PLAIN, given)
    assert read(falling, PLAIN, choices).features.tolist() == [[2, 10]]
    with pytest.raises(InvalidInput, match="Name each in the model's order"):
        read(other, PLAIN, choices)
    with pytest.raises(InvalidInput, match=r"do not count up.* features=f10\.\.f2"):
        read(falling, PLAIN, given)


def test_an_edges_id_is_not_taken_for_the_src_that_its_folder_names(tmp_path: Path) -> None:
    path, edge = tmp_path / "src=1/0.parquet", {"id": 7, "dst": 2}
    assert read(
        write(path, edge | {"src": 1}), PLAIN, ColumnChoices(ignored=["*"])
    ).src.tolist() == [1]
    assert read(write(path, {"id": 7, "features": [1.0, 2.0]})).src.tolist() == [7]
    with pytest.raises(InvalidInput, match="partitioned by src"):
        read(write(path, edge))


def test_a_graph_that_was_saved_for_another_model_is_refused(tmp_path: Path) -> None:
    saved = PLAIN._replace(conventions=((EDGES, UNDIRECTED), (TABLES, "trained again")))
    write_batch(tmp_path, "0", read(write(tmp_path / "0.jsonl", {"src": 1, "dst": 2})), saved)
    path = tmp_path / "edges" / "0.parquet"
    for conventions in (), ((EDGES, UNDIRECTED), (TABLES, "as first trained")):
        assert len(read(path, PLAIN._replace(conventions=conventions)).op) == 1
    with pytest.raises(InvalidInput, match="takes the edges as directed"):
        read(path, PLAIN._replace(conventions=((EDGES, DIRECTED),)))


@pytest.mark.parametrize("form", FORMS)
def test_the_features_of_an_edge_are_not_dropped(tmp_path: Path, form: str) -> None:
    with pytest.raises(InvalidInput, match="features"):
        read(write(tmp_path / f"0.{form}", {"src": 1, "dst": 2, "features": [1.0, 2.0]}))


@pytest.mark.parametrize("form", FORMS)
def test_a_types_name_may_have_spaces_and_capitals(tmp_path: Path, form: str) -> None:
    edge = {"src": 1, "dst": 2, "attributes": 1.0}
    for name in " Rates ", "USER__RATES__MOVIE", ["User", " rates", "Movie"]:
        assert read(write(tmp_path / f"0.{form}", edge | {"kind": name}), TYPED).kind[0] == 1
    vertex = write(tmp_path / f"0.{form}", {"op": 3, "src": 0, "type": "MOVIE "})
    assert read(vertex, ONE_TYPE).src.tolist() == [1 << 56]


def test_a_damaged_page_is_refused(tmp_path: Path) -> None:
    dst = 0x1122334455667788
    path = write(tmp_path / "0.parquet", {"src": 1, "dst": dst}, write_page_checksum=True)
    old, new = (each.to_bytes(8, "little") for each in (dst, dst ^ 1))
    path.write_bytes(path.read_bytes().replace(old, new, 1))
    with pytest.raises(InvalidInput, match="checksum"):
        read(path)


@pytest.mark.parametrize("has_index", [False, True])
@pytest.mark.parametrize("sizes", [(3, 3), (3, 3000), (3000, 3)])
def test_files_that_were_joined_are_refused(
    tmp_path: Path, sizes: tuple[int, int], has_index: bool
) -> None:
    path, joined = tmp_path / "0.parquet", b""
    for src, size in enumerate(sizes):
        edges = ({"src": src, "dst": dst} for dst in range(size))
        assert len(read(write(path, *edges, write_page_index=has_index)).op) == size
        joined += path.read_bytes()
    path.write_bytes(joined)
    with pytest.raises(InvalidInput, match="several Parquet files"):
        read(path)


def test_two_columns_of_one_name_are_refused(tmp_path: Path) -> None:
    pq.write_table(pa.table([[1], [2], [3]], ["src", "dst", "dst"]), path := tmp_path / "0.parquet")
    with pytest.raises(InvalidInput, match="two columns"):
        read(path)


def test_long_lines_are_held_only_a_few_at_a_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(files, "FILL_S", 60)
    (path := tmp_path / "0.jsonl").write_bytes((b" " * 1_000_000 + b"\n") * 40)
    with open_input(path) as source:
        assert source.fill(40) < 20


def test_a_row_that_the_footer_shows_to_be_huge_is_not_read(tmp_path: Path) -> None:
    features = pa.ListArray.from_arrays([0, 10**7], np.zeros(10**7, np.int8))
    pq.write_table(pa.table({"id": [1], "features": features}), path := tmp_path / "0.parquet")
    with pytest.raises(InvalidInput, match="would take more"):
        read(path)


def read_in_little_memory(path: Path) -> None:
    pa.set_memory_pool(pa.system_memory_pool())  # the default reserves gigabytes of addresses
    files.MAX_GROWTH_BYTES = 200_000_000
    with bounded_memory():
        read(path)


def test_a_small_file_that_stands_for_much_more_meets_a_cap(tmp_path: Path) -> None:
    """It is 800 MB, so that a lack of the cap does no harm."""
    op = pa.DictionaryArray.from_arrays(np.zeros(4000, np.int32), ["x" * 200_000])
    table = pa.table({"op": op, "src": range(4000)})
    pq.write_table(table, path := tmp_path / "0.parquet", store_schema=False, compression="zstd")
    with (
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool,
        pytest.raises(InvalidInput, match=r"cannot read .*alloc"),
    ):
        pool.submit(read_in_little_memory, path).result()


def test_what_the_loaders_read_at_once_is_bounded_without_that_cap(tmp_path: Path) -> None:
    kind = pa.DictionaryArray.from_arrays(np.zeros(500, np.int32), ["x" * 200_000])
    pq.write_table(pa.table({"kind": kind}), path := tmp_path / "0.parquet", store_schema=False)
    with pa.OSFile(str(path)) as file:
        assert next(read_rows(open_parquet(file), ["kind"], [0])).nbytes <= MAX_READ_BYTES


def test_a_large_dictionary_of_short_strings_is_not_taken_for_a_huge_row(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("graphtide.tables.parquet.MAX_READ_BYTES", 10_000)
    rows = [{"src": f"{number:018}", "dst": 0} for number in range(1000)]
    assert read(write(tmp_path / "0.parquet", *rows)).src.tolist() == list(range(1000))


def test_lines_are_read_in_a_process_that_has_over_a_thousand_files_open(tmp_path: Path) -> None:
    path = write(tmp_path / "edges.jsonl", {"op": "add_edge", "src": 1, "dst": 2})
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    with ExitStack() as stack:
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(limits[0], 2048), limits[1]))
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        while stack.enter_context(path.open()).fileno() < 1024:
            pass
        assert read(path).dst.tolist() == [2]
