"""CSV, TSV, edge lists and JSON lines, as people save them."""

import bz2
import gzip
import json
import os
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from graphtide.connectors.files import open_input
from graphtide.connectors.replay.events import merged
from graphtide.protocol.batches import Batches
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import KINDS, Schema
from graphtide.protocol.updates import Batch
from graphtide.tables.column_choices import NO_CHOICES, ColumnChoices

SCHEMA = Schema(2)
NUMBERED = ColumnChoices.of({"id": ["#"], "features": ["*"]}, [])
HEADLESS = ColumnChoices(has_header=False)
EXTRA = ColumnChoices(ignored=["note", "grade", "firm", "long*"])
LINES = b'{"src": 1, "dst": 2}\n{"src": 3, "dst": 4}\n'


def read(path: Path, content: bytes | None = None, choices: ColumnChoices = NO_CHOICES) -> Batch:
    if content is not None:
        path.write_bytes(content)
    with open_input(path, choices) as source:
        while not source.is_ended:
            rows = source.fill(10**6)
        return source.peek(rows, SCHEMA)


@contextmanager
def piped(text: str) -> Iterator[Path]:
    reading, writing = os.pipe()
    os.write(writing, text.encode())
    os.close(writing)
    with os.fdopen(reading):
        yield Path(f"/dev/fd/{reading}")


@pytest.mark.parametrize(
    "content",
    [
        b"src,dst\n1,2\n3,4",
        b'\xef\xbb\xbf"DST";" Src ";note\r\n2;1;"a;\r\nb"\r\n;;\r\n\r\n4; 3;caf\xe9\r\n',
        b"Who follows whom\n\nsrc\tdst\tgrade\n1\t2\tA\n# more\n3\t4\tD\n",
        b'src\tdst\tnote\n1\t2\t5" nail\n3\t4\t"Heat" is 6" long\n',
        b"sep=|\nsrc|dst\r1|2\r3|4\r",
        b",src,dst\n0,1.0,2.0\n1,3.0,4.0\n",
        b"# Nodes: 4 Edges: 2\n# FromNodeId\tToNodeId\n1\t2\n% more\n  3   4 \n",
        b"# dst src\n2 1\n4 3\n",
        b"# dst src\n\n# 2 edges\n2 1\n4 3\n",
        b"# Columns: dst, src\n# user id\n2,1\n4,3\n",
        b"Follows by user id\n\nsrc,dst\n1,2\n3,4\n",
        b'Report id,17\n"Top 10 of 2026\nsrc,dst\n1,2\n3,4\n',
        b"Edges by src and dst and time\nsrc,dst\n1,2\n3,4\n",
        b'src,dst,note\n1,2,"Ann\n12, High St, Leeds"\n3,4,x\n',
        b"# sorted by target, then source\n# FromNodeId\tToNodeId\n1\t2\n3\t4\n",
        b"# Live Journal\n# FromNodeId\tToNodeId\n1\t2\n3\t4\n",
        b"# Undirected graph: a.txt\r\n# NodeId\tNodeId\r\n#\r\n1\t2\r\n3\t4\r\n",
        b"src,dst,,\n1,2,,\n3,4, ,\n",
        b",,src,dst\na,0,1,2\na,1,3,4\n",
        b",Unnamed: 0,src,dst,Time\n0,0,1,2,x\n1,1,3,4,y\n",
        b'{"SRC": 1, "Dst": 2, "note": "x"}\n{"src": 3, "dst": 4, "features": null}\n',
        b"firm,src,dst\nShell,1,2\nTotal,3,4\n",
        b'"src" "dst"\n1 2\n3 4\n',
        b'"dst" "src" "note"\n"1" 2 1 "a b"\n"2" 4 3 "c"\n',
        b'src,dst,"long\nnote"\n1,2,"a,\nb, c, d"\n3,4,total\n',
        gzip.compress(b"1,2\n3,4\n", mtime=0),
        bz2.compress(b"src dst\n1 2\n3 4\n"),
        b"\xef\xbb\xbf" + LINES,
        gzip.compress(LINES, mtime=0),
    ],
)
def test_the_same_edges_however_they_were_saved(tmp_path: Path, content: bytes) -> None:
    batch = read(tmp_path / "edges.txt", content, EXTRA)
    assert (batch.op.tolist(), batch.src.tolist(), batch.dst.tolist()) == ([0, 0], [1, 3], [2, 4])


@pytest.mark.parametrize(
    ("content", "reason"),
    [
        (b"", "neither a header nor a row"),
        ("src,dst\n1,2\n".encode("utf-16"), "UTF-16: save it as UTF-8"),
        (LINES.decode().encode("utf-16"), "UTF-16"),
        (b"source,target\n1,2\n", r"among \['source', 'target'\]. .*--column src=NAME"),
        (b"id,source,dst\n7,1,2\n", "--ignore source "),
        (b"id,dst\n7,2\n", "id is not taken for it"),
        (b"src,dst,\n1,2,\n3,4,D\n", "--ignore 'Unnamed: 2' "),
        (b"# src dst\n# dst src\n1 2\n", "name them in one line"),
        (b"1 2\n#DIV/0! 4\n", "row 1: src must hold integers from 0, not '#DIV/0!'"),
        (b'src,dst,note\n1,2,"big\n3,4,x\n', "opens a quote that no cell closes"),
        (b'src\tdst\tnote\n1\t2\t"big\n3\t4\t"a\n5\t6\tb\n', "opens a quote"),
        (b'src,dst,note\n1,2,"big\n3,4,b\n5,6,27"\n', "a later row closes"),
        (b'a,b,src,dst\n5" nail,"big,1,2\nx,27",3,4\n', "a later row closes"),
        (b"\t2\n3\t4\n", "row 0: src is null"),
        (b"# edges\n" + LINES, "JSON lines below a title or a comment"),
        (b"0,1\n30,31\n", "could be a header or data. .*--no-header"),
        (b"op,src\nremove_vertex,1\nop,src\nremove_vertex,2\n", "row 1: op must be one of"),
        (b'x,id,features\n"a\nb",1,1 2\nx,id,features\nc,2,3 4\n', "row 1: id .* not 'id'"),
        (b"1 2 # the first\n3 4\n5 6\n", "line 1 could be a title or a row"),
        (b"0 1\n30 31\n", "could be a header or data"),
        (b"receiver sender\n2,1\n4,3\n", "comments leave in doubt"),
        (b"receiver,sender\n2 1\n4 3\n", "comments leave in doubt"),
        (b"# to from\n2 1\n", "comments leave in doubt"),
        (b"# follows, exported today\n0,1\n30,31\n", "could be a header or data"),
        (b"# each line is dst and then src\n2 1\n", "comments leave in doubt"),
        (b"1.0e+00 2.0e+00\n", "fmt='%d'"),
        (b"src,target\n1,2\n", "--ignore target "),
        (b"ARROW1\0\0", "Arrow's own format"),
        (b"1 2 0.5\n", "3 columns and no header"),
        (b"1 2\n3 4 5\n", "'3 4 5' does not have 2 cells"),
        (b"src,dst\n1,2\n3\n", "Expected 2 columns, got 1"),
        (b"src,dst\n1,2\n3,\n", "row 1: dst is null"),
        (b"src,dst,Op\n1,2,I\n1,2,D\n", "row 0: op must be one of.* --ignore op$"),
        (b"src,dst,weight\n1,2,3\n", "weight looks meant for the model"),
        (b"%%MatrixMarket matrix\n2 2 1\n1 2\n", "Matrix Market"),
        (gzip.compress(b"1 2\n" * 99, mtime=0)[:-9], "Truncated"),
        (b'{"op": 2, "src": 1, "features": [NaN, 1]}\n', "must be finite"),
        (b'{"id": 1, "features": [1, 2]}\n', "give the op set_features"),
        (b'{"src": 1, "features": [1, 2]}\n', "give the op set_features"),
    ],
)
def test_a_refusal_names_its_cause(tmp_path: Path, content: bytes, reason: str) -> None:
    with pytest.raises(InvalidInput, match=f"0.csv.*{reason}"):
        read(tmp_path / "0.csv", content, ColumnChoices(ignored=["note", "[abx]"]))


@pytest.mark.parametrize(
    ("content", "ids", "features"),
    [
        (b"key,f1,f2,src,is_active\n0,1,2,x,no\n1,3,4,y,no\n", "KEY", "f*"),
        (b"0\t1\t2\tpaper\n1\t3\t4\tbook\n", "1", "2..3"),
        (b"1,2\n3,4\n", "#", "*"),
        (b"a,b,\n1,2,\n3,4,\n", "#", "*"),
        (b"id features label\n0 1,2 a\n1 3,4 b\n", "id", "features"),
        (b"is_active,id,f1,f2\nno,0,1,2\nno,1,3,4\nThe end,,,\n", "id", "f*"),
        (b"key,f1,f2,a,b,c,d\n0,1,2,female,false,fr,free\n1,3,4,,,,\n", "key", "f*"),
        (b"id,f1,fold,f2\n0,True,9,2\n1,3,9,4\n", "id", "f*"),
        (b'{"id": 0, "v": [1, 2], "is_active": false}\n{"id": 1, "v": [3, 4]}\n', "id", "v"),
    ],
)
def test_users_say_which_columns_mean_what(
    tmp_path: Path, content: bytes, ids: str, features: str
) -> None:
    choices = ColumnChoices.of({"id": [ids], "features": [features]}, ["*", "fold"])
    batch = read(tmp_path / "vertices.csv", content, choices)
    assert (batch.src.tolist(), batch.features.tolist()) == ([0, 1], [[1, 2], [3, 4]])


@pytest.mark.parametrize(
    "content",
    [
        b"# Undirected graph\n0 1\n0 2\n",
        b"% the karate club, 34 nodes\n0\t1\n0\t2\n",
        b"# from node, to node\n0,1\n0,2\n",
    ],
)
def test_a_commented_list_may_begin_with_the_edge_0_1(tmp_path: Path, content: bytes) -> None:
    for told, top in (NO_CHOICES, b"# FromNodeId\tToNodeId\n0\t1\n0\t2\n"), (HEADLESS, content):
        assert read(tmp_path / "0.txt", top, told).dst.tolist() == [1, 2]


@pytest.mark.parametrize("separator", [" ", "\t", ","])
@pytest.mark.parametrize(
    "comment",
    [
        "buyer,listing",
        "receiver sender",
        "Receiver sender",
        "Karate Club",
        "Note: receiver sender",
        "the receiver and then the sender",
        "source target",
        "ToNodeId\tFromNodeId",
        "FromNodeId ToNodeId\n# but reversed",
        "2 4 4",
        "接收者 发送者",
    ],
)
def test_below_any_other_comment_users_say_which_column_is_which(
    tmp_path: Path, comment: str, separator: str
) -> None:
    (path := tmp_path / "0.txt").write_text(f"# {comment}\n2{separator}1\n")
    with pytest.raises(InvalidInput, match=r"comments leave in doubt.*--no-header"):
        read(path)
    assert read(path, None, ColumnChoices(has_header=False)).src.tolist() == [2]
    assert read(path, None, ColumnChoices({"src": ["2"], "dst": ["1"]})).src.tolist() == [1]


@pytest.mark.parametrize("title", [b"Follows\n", b"Follows;\n;\n", b"Who follows whom\n\n"])
def test_a_title_above_a_list_is_as_a_comment(tmp_path: Path, title: bytes) -> None:
    with pytest.raises(InvalidInput, match="--no-header"):
        read(tmp_path / "0.csv", title + b"1;2\n3;4\n")
    for told in HEADLESS, ColumnChoices(is_begun=True):
        assert read(tmp_path / "0.csv", None, told).dst.tolist() == [2, 4]


@pytest.mark.parametrize(
    "content",
    [
        b"# Karate Club\n1 2\n2 3\n3 5\n",
        b"action,src,dst\nview,1,2\nview,2,3\nbuy,3,5\n",
        b"name,src,dst\nann,1,2\nbob,2,3\ncarol,3,5\n",
    ],
)
def test_a_title_is_no_header_and_an_action_no_total(tmp_path: Path, content: bytes) -> None:
    told = HEADLESS if content.startswith(b"#") else ColumnChoices(ignored=["action", "name"])
    assert read(tmp_path / "0.txt", content, told).dst.tolist() == [2, 3, 5]


def test_a_first_row_of_values_is_no_header(tmp_path: Path) -> None:
    path, by_number = tmp_path / "0.csv", ColumnChoices.of({"src": ["2"], "dst": ["3"]}, ["1"])
    assert read(path, b"2026-01-30,3,2\n2026-01-31,3,7\n", by_number).dst.tolist() == [2, 7]
    path.write_bytes(b"1.0e+01\n2.0e+01\n")
    with open_input(path, NUMBERED) as source:
        assert source.peek(source.fill(9), Schema(1)).features.tolist() == [[10], [20]]


@pytest.mark.parametrize(("has_header", "src"), [(True, [30]), (False, [0, 30])])
def test_users_say_what_a_doubtful_first_row_is(
    tmp_path: Path, has_header: bool, src: list
) -> None:
    batch = read(tmp_path / "0.csv", b"0,1\n30,31", ColumnChoices(has_header=has_header))
    assert batch.src.tolist() == src


@pytest.mark.parametrize(
    ("content", "reason"),
    [
        (b"1,2\n\n3,4\n", "row 1: it is empty"),
        (b",\n3,4\n", "row 0: it is empty"),
        (b",2\n3,4\n", "row 0: features must be finite"),
        (b"2,\n3,4\n", "row 0: features must be finite"),
        (b"nan,\n3,4\n", "row 0: features must be finite"),
        (b"nan,nan\n3,4\n", "row 0: features must be finite"),
        (b"x,2020\n3,4\n", "could be a header or data"),
        (b"a;b\n0,5;1,5\n2,5;3\n", "decimal comma"),
        (b"2019,2020\n3,4\n", "could be a header or data"),
        (b"1,2\n0.5,4\n", "could be a header or data"),
        (b"1,2,3\n7,0,4\n", "could be a header or data"),
        (b"1,2\r\r\n\r\r\n3,4\r\r\n", "row 1: it is empty"),
    ],
)
def test_no_row_is_passed_over_where_rows_number_the_vertices(
    tmp_path: Path, content: bytes, reason: str
) -> None:
    with pytest.raises(InvalidInput, match=reason):
        read(tmp_path / "0.csv", content, NUMBERED)


@pytest.mark.parametrize(
    "content",
    [
        b"1\t2\tgood, cheap, fast, nice\n3\t4\tok\n5\t6\tbad\n",
        b"1 2 {'weight': 3}\n3 4 {}\n5 6 {}\n",
        b"1,2,a\n3\t4\tb\n5\t6\tc\n",
    ],
)
def test_a_first_row_of_another_shape_is_no_title(tmp_path: Path, content: bytes) -> None:
    with pytest.raises(InvalidInput, match="line 1 could be a title or a row"):
        read(tmp_path / "0.csv", content, ColumnChoices({"src": ["1"], "dst": ["2"]}))


@pytest.mark.parametrize(
    "content",
    [b"1,2\r\r\n3,4\r\r\n", b"a,b\r\r\n1,2\r\r\n3,4\r\r\n", b"# features\n\n1,2\n3,4\n\n"],
)
def test_blank_lines_that_can_be_no_rows_are_passed_over(tmp_path: Path, content: bytes) -> None:
    batch = read(tmp_path / "0.csv", content, NUMBERED)
    assert (batch.src.tolist(), batch.features.tolist()) == ([0, 1], [[1, 2], [3, 4]])


def test_a_columns_number_is_not_taken_for_pandas_name_of_the_next(tmp_path: Path) -> None:
    path, choices = tmp_path / "0.csv", ColumnChoices({"src": ["1"], "dst": ["2"]}, has_header=True)
    with pytest.raises(InvalidInput, match="1 may be a column's name or its number"):
        read(path, b"0,1,2\n5,6,7\n", choices)
    assert read(path, None, choices._replace(ignored=["0"])).src.tolist() == [6]
    by_name = choices._replace(sources={"src": ["0"], "dst": ["1"]}, ignored=["2"])
    assert read(path, None, by_name).src.tolist() == [5]


def test_a_decimal_comma_does_not_make_two_features(tmp_path: Path) -> None:
    with pytest.raises(InvalidInput, match="decimal comma"):
        read(tmp_path / "0.csv", b"id;features\n1;0,5\n")
    assert read(tmp_path / "0.csv", b"id;features\n1;[0,5]\n").features.tolist() == [[0, 5]]


def test_a_parquet_files_index_is_read_and_its_ignored_columns_are_not(tmp_path: Path) -> None:
    index = pd.RangeIndex(5, 70_005, name="src")  # more rows than are read at once
    table = pa.Table.from_pandas(pd.DataFrame({"id": 7, "dst": 1}, index), preserve_index=True)
    tensors = pa.FixedShapeTensorArray.from_numpy_ndarray(np.ones((len(index), 2)))
    pq.write_table(table.append_column("extra", tensors), path := tmp_path / "0.parquet")
    assert read(path, None, ColumnChoices(ignored=["*"])).src.tolist() == list(index)


@pytest.mark.parametrize("content", [b"src,dst\n1,2\n3,4\n", LINES])
@pytest.mark.parametrize(
    "far", ["op=remove_edge", "op=1", "_change_type=delete", "flag=1", "Op=D", "kind=3"]
)
def test_a_plain_folder_does_not_hide_a_mark_of_deletion(
    tmp_path: Path, far: str, content: bytes
) -> None:
    (folder := tmp_path / far / "2026/01").mkdir(parents=True)
    with pytest.raises(InvalidInput, match=f"--ignore {(name := far.partition('=')[0])}"):
        read(folder / "0.txt", content)
    batch = read(folder / "0.txt", None, ColumnChoices.of({}, [name]))
    assert batch.op.tolist() == batch.kind.tolist() == [0, 0]


def test_a_parquet_file_of_no_bytes_is_refused(tmp_path: Path) -> None:
    with pytest.raises(InvalidInput, match="it is empty"):
        read(tmp_path / "0.parquet", b"")


@pytest.mark.parametrize("op", ["", "add_edge"])
def test_replay_judges_a_pipe_together_with_its_files(tmp_path: Path, op: str) -> None:
    def edge(src: int, dst: int) -> bytes:
        fields = {"src": src, "dst": dst, "time": "2026-01-31"}
        return json.dumps(fields | {"op": op} if op else fields).encode()

    (path := tmp_path / "0.jsonl").write_bytes(edge(1, 2))
    reading, writing = os.pipe()
    os.write(writing, edge(2, 1))
    os.close(writing)
    schema = SCHEMA._replace(undirected_kinds=tuple(range(KINDS)))
    events = merged([path, Path(f"/dev/fd/{reading}")], schema, ColumnChoices.of({}, [], True))
    refusal = nullcontext() if op else pytest.raises(InvalidInput, match="listed both ways")
    with os.fdopen(reading), refusal:
        list(events)


def test_replay_gives_a_pattern_the_same_columns_in_every_pipe() -> None:
    choices = ColumnChoices.of({"features": ["f*"]}, [], True)
    texts = "id,at,fa,fb\n1,2026-01-30,1,2\n", "id,at,fb,fa\n2,2026-01-31,2,1\n"
    with piped(texts[0]) as first, piped(texts[1]) as second:
        events = Batches.join(list(merged([first, second], SCHEMA, choices)))
    assert events.updates.features.tolist() == [[1, 2], [1, 2]]


def test_standard_input_is_read_from_where_the_shell_left_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (path := tmp_path / "0.csv").write_text("1,2\n3,4\n5,6\n")
    with path.open() as file:
        os.read(file.fileno(), 4)
        monkeypatch.setattr("sys.stdin", file)
        assert read(Path("-")).src.tolist() == [3, 5]
