"""Files whose rows the cluster already has, and `--set`, on a real cluster."""

import asyncio
import gzip
import itertools
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from graphtide import Keep, connect
from graphtide.cli.main import app
from graphtide.cli.options import access, connected
from graphtide.cluster.local import commands as local
from graphtide.connectors import copies
from graphtide.connectors.ingest import Bookmark, _clearing_first, writer_name
from graphtide.connectors.prefixes import MAX_TRAIL_BYTES
from graphtide.log.messages import MAX_BOOKMARK_BYTES
from graphtide.log.writer import LogWriter
from graphtide.model.files import stand_in
from graphtide.protocol.schema import Schema
from graphtide.protocol.tokens import Role
from graphtide.protocol.updates import MAX_UPDATES, Batch, Updates, check, encode
from tests.connectors.following import restored_from
from tests.connectors.test_ingest import NOTHING, ingest, ingest_here
from tests.connectors.test_text_files import piped
from tests.e2e.rig import WIDTH, Rig, open_rig
from tests.e2e.test_times import HOUR, now, timed_rig, times_at

VERTICES = itertools.count(7000)


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with open_rig(tmp_path_factory.mktemp("once"), workers=1) as rig:
        yield rig


@pytest.fixture(scope="module")
def timed(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    yield from timed_rig(tmp_path_factory.mktemp("timed"), None)


def as_admin(rig: Rig, *words: object) -> str:
    done = CliRunner().invoke(app, list(map(str, ("ingest", "--dir", rig.folder, *words))))
    return str(done.exception or done.output)


def targets(rig: Rig, vertex: int) -> list[int]:
    return sorted(rig.client.edges(vertex, at_least=rig.client.write(NOTHING)).dst.tolist())


def append(path: Path, text: str) -> Path:
    with path.open("a") as file:
        file.write(text)
    return path


@pytest.mark.parametrize("options", [(), ("--writer", "w")])
def test_a_copy_is_known_in_any_form(rig: Rig, tmp_path: Path, options: tuple[str, ...]) -> None:
    src = next(VERTICES)
    ingest(rig, path := append(tmp_path / "0.csv", f"src,dst\n{src},1\n{src},2\n"), *options)
    (packed := tmp_path / "0.csv.gz").write_bytes(gzip.compress(path.read_bytes()))
    pq.write_table(pyarrow.csv.read_csv(path), converted := tmp_path / "0.parquet")
    for copy in [path] if options else [packed, converted]:
        assert "begins with the 2 rows" in ingest(rig, copy)
    assert targets(rig, src) == [1, 2]


def test_a_copy_is_known_by_an_earlier_releases_alias_though_its_last_line_has_grown(
    rig: Rig, tmp_path: Path
) -> None:
    path = append(tmp_path / "0.csv", "src,dst" + f"\n{next(VERTICES)},1" * 1000)

    async def take_alias(sample: bytes) -> None:
        async with connected(access(rig.folder, None, None), Role.WRITE) as log:
            await copies._take_alias(log, sample, writer_name(str(path)))

    ingest_here(rig, path, 1000)
    asyncio.run(take_alias(path.read_bytes()[:4096]))
    (packed := tmp_path / "0.csv.gz").write_bytes(gzip.compress(path.read_bytes()))
    for copy in packed, append(path, "2\n").rename(tmp_path / "1.csv"):
        assert "begins with the 1,000 rows" in ingest(rig, copy)


def test_a_file_of_the_loaded_graph_is_not_applied_again(rig: Rig, tmp_path: Path) -> None:
    loaded = rig.folder.parent / "graph/edges/0.parquet"
    pyarrow.csv.write_csv(pq.read_table(loaded), converted := tmp_path / "0.csv")
    for path in loaded, converted:
        assert "the same 300 edges as a file of the graph" in ingest(rig, path)


def test_nor_is_it_after_a_restore(rig: Rig, tmp_path: Path) -> None:
    with restored_from(rig, tmp_path) as restored:
        said = ingest(restored, rig.folder.parent / "graph/edges/0.parquet")
    assert "the same 300 edges as a file of the graph" in said


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("src,dst V,1", [1, 1, 2]),
        ("src,dst V,2 V,1", [1, 1, 2, 2]),
        ("src,dst V,1 V,2 V,3", [1, 1, 2, 2, 3]),
        ("src,dst,kind V,1,1 V,2,1", [1, 1, 2, 2]),
        ("op,src,dst 4,V,1 4,V,2 0,V,1 0,V,2", [1, 2]),
    ],
)
def test_second_copies_and_replacements_are_applied(
    rig: Rig, tmp_path: Path, text: str, expected: list[int]
) -> None:
    rig.client.add_edges([src := next(VERTICES)] * 2, [1, 2])
    path = append(tmp_path / "0.csv", text.replace("V", str(src)).replace(" ", "\n") + "\n")
    assert "Ingested" in as_admin(rig, path)
    assert targets(rig, src) == expected


def rows(path: Path, src: int, text: str) -> Path:
    """With a line for each word, and `src` for V."""
    return append(path, text.replace("V", str(src)).replace(" ", "\n") + "\n")


@contextmanager
def killed_at(sequence: int, is_sent: bool) -> Iterator[None]:
    """An `ingest` in this process dies before or after it has sent that batch."""
    write = LogWriter.write

    async def die(self, record, writer, number, *rest):
        if number < sequence or is_sent:
            position = await write(self, record, writer, number, *rest)
        if number >= sequence:
            raise RuntimeError("killed")
        return position

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(LogWriter, "write", die)
        yield


@pytest.mark.parametrize("batch_rows", [1, 2, 100])
def test_set_leaves_one_copy_of_each_edge(rig: Rig, tmp_path: Path, batch_rows: int) -> None:
    rig.client.add_edges([src := next(VERTICES)] * 5, [1, 1, 2, 9, 9])
    path = rows(tmp_path / "0.csv", src, "op,src,dst 0,V,1 0,V,3 0,V,3 0,V,2 0,V,4 1,V,4 0,V,1")
    assert "Ingested 7 rows" in ingest(rig, path, "--set", "--batch-rows", batch_rows)
    assert targets(rig, src) == [1, 2, 3, 9, 9]


def test_set_keeps_the_last_rows_time(timed: Rig, tmp_path: Path) -> None:
    src, older, newer = next(VERTICES), now() - 2 * HOUR, now() - HOUR
    timed.client.add_edges([src], [1])
    path = rows(tmp_path / "0.csv", src, f"src,dst,time V,1,{newer} V,1,{older}")
    assert "Ingested 2 rows" in as_admin(timed, path, "--set")
    assert (targets(timed, src), times_at(timed, src)) == ([1], [older])


def test_set_leaves_each_update_its_attributes_and_features() -> None:
    def batch(op: list[int], src: list[int]) -> Batch:
        numbers = np.array(src, np.float32)
        return check(Updates(op, src, src, 0, numbers[:, None], numbers), schema)

    schema = Schema(1, attribute_width=1)
    found = _clearing_first(batch([0, 2, 1, 0, 4], [1, 2, 3, 4, 5]), schema)
    assert encode(found) == encode(batch([4, 0, 2, 1, 4, 0, 4], [1, 1, 2, 3, 4, 4, 5]))


def test_set_fits_its_batches(rig: Rig, tmp_path: Path) -> None:
    count, src = MAX_UPDATES // 2 + 1, next(VERTICES)
    path = append(tmp_path / "0.csv", "src,dst\n" + f"{src},1\n" * count)
    assert f"Ingested {count:,} rows" in as_admin(rig, path, "--set", "--batch-rows", count)
    assert targets(rig, src) == [1]


@pytest.mark.parametrize("is_sent", [False, True])
@pytest.mark.parametrize("options", [(), ("--writer", "w")])
def test_a_file_that_was_begun_with_set_goes_on_only_with_it(
    rig: Rig, tmp_path: Path, options: tuple[str, ...], is_sent: bool
) -> None:
    rig.client.add_edges([src := next(VERTICES)] * 5, [1, 2, 3, 9, 9])
    path = rows(tmp_path / "0.csv", src, "op,src,dst 0,V,1 1,V,9 0,V,2 0,V,3")
    with killed_at(1, is_sent):
        assert as_admin(rig, path, "--set", "--batch-rows", 1, *options) == "killed"
    assert "begun with --set" in as_admin(rig, path, *options)
    assert "Ingested 2 rows, after 2" in as_admin(rig, path, "--set", *options)
    assert targets(rig, src) == [1, 2, 3, 9]


def test_set_mends_a_file_that_was_doubled_and_takes_its_copies(rig: Rig, tmp_path: Path) -> None:
    rig.client.add_edges([src := next(VERTICES)] * 2, [1, 2])
    as_admin(rig, path := rows(tmp_path / "0.csv", src, "src,dst V,1 V,2"))
    assert targets(rig, src) == [1, 1, 2, 2]
    assert "Ingested 2 rows" in as_admin(rig, path, "--set")
    assert targets(rig, src) == [1, 2]
    assert "Ingested 3" in as_admin(
        rig, rows(tmp_path / "1.csv", src, "src,dst V,1 V,2 V,3"), "--set"
    )
    assert targets(rig, src) == [1, 2, 3]


def test_set_repeats_no_removal(rig: Rig, tmp_path: Path) -> None:
    rig.client.add_edges([src := next(VERTICES)] * 2, [9, 9])
    for name in "0.csv", "copy.csv":
        rows(tmp_path / name, src, "op,src,dst 0,V,1 1,V,9")
    as_admin(rig, tmp_path / "0.csv")
    assert "begun without --set" in as_admin(rig, tmp_path / "0.csv", "--set")
    assert "begins with the 2 rows" in as_admin(rig, tmp_path / "copy.csv", "--set")
    assert targets(rig, src) == [1, 9]


def test_set_takes_a_file_of_the_loaded_graph(rig: Rig, tmp_path: Path) -> None:
    loaded = rig.folder.parent / "graph/edges/0.parquet"
    with restored_from(rig, tmp_path) as restored:
        assert "Ingested 300 rows" in as_admin(restored, loaded, "--set")
        edges = restored.client.edges(0, at_least=restored.client.write(NOTHING))
    copies_of = Counter(zip(edges.src, edges.dst, edges.kind, strict=True))
    assert set(copies_of.values()) == {1}


def test_a_file_may_begin_with_the_only_edge_of_another(rig: Rig, tmp_path: Path) -> None:
    text = f"src,dst,order\n{(src := next(VERTICES))},1,"
    run = partial(as_admin, rig, "--ignore", "order")
    run(append(tmp_path / "0.csv", f"{text}a"))
    run(append(tmp_path / "1.csv", f"{text}b\n{src},2,c\n"))
    for name, rest in ("copy.csv", "a"), ("grown.csv", f"a\n{src},3,d\n"):
        assert "begins with the 1 rows" in run(append(tmp_path / name, text + rest))
    assert targets(rig, src) == [1, 1, 2]


def test_a_pattern_means_the_same_columns_in_every_pipe(rig: Rig) -> None:
    src, numbers = next(VERTICES), range(1, WIDTH + 1)

    def table(order: Sequence[int]) -> str:
        header = " ".join(f"f{chr(96 + x)}" for x in order)
        return f"id {header}\n{src} {' '.join(map(str, order))}\n"

    with piped(table(numbers)) as first, piped(table(numbers[::-1])) as second:
        assert "Ingested 2 rows" in as_admin(rig, first, second, "--column", "features=f*")
    stored = rig.client.features([src], at_least=rig.client.write(NOTHING))
    assert stored.features.tolist() == [[*numbers]]


@pytest.mark.parametrize(
    "shorter",
    [[*range(10)], [*range(333)], [*range(20), 1000], [*range(20), *range(1000, 1330)]],
    ids=lambda ends: str(len(ends)),
)
def test_a_shorter_file_is_applied_only_if_it_is_no_copy(
    rig: Rig, tmp_path: Path, shorter: list[int]
) -> None:
    src = next(VERTICES)
    for name, ends in ("0.csv", range(400)), ("1.csv", shorter):
        ingest(rig, append(tmp_path / name, "src,dst\n" + "".join(f"{src},{x}\n" for x in ends)))
    assert targets(rig, src) == sorted([*range(400), *shorter * (1000 in shorter)])


@pytest.mark.parametrize(
    ("suffix", "edges", "copied"),
    [("parquet", 9, 9), ("csv", 9, 5), ("parquet", 0, 0), ("csv", 0, 0)],
)
def test_a_copy_is_known_though_its_edges_follow_many_vertices(
    rig: Rig, tmp_path: Path, suffix: str, edges: int, copied: int
) -> None:
    """A file of only vertices may be meant again, if it is Parquet or is shorter."""

    def file(name: str, vertices: int, edges: int, suffix: str) -> Path:
        rows = f"2,{src},,[{' 1' * WIDTH}]\n" * vertices + f"0,{src},1,\n" * edges
        path = append(tmp_path / f"{name}.csv", f"op,src,dst,features\n{rows}")
        pq.write_table(pyarrow.csv.read_csv(path), path.with_suffix(".parquet"))
        return path.with_suffix(f".{suffix}")

    src = next(VERTICES)
    assert "Ingested" in as_admin(rig, file("original", 1001 + (not edges), edges, "csv"))
    copy = file("copy", 1001, copied, suffix)
    assert ("Ingested" if not edges else " begins ") in as_admin(rig, copy)
    assert targets(rig, src) == [1] * edges


def test_the_same_vertices_may_come_with_other_edges(rig: Rig, tmp_path: Path) -> None:
    """No trail reaches these edges. The first file gets its own by growing."""
    src = next(VERTICES)
    vertices = "op,src,dst,features\n" + f"2,{src},,[{' 1' * WIDTH}]\n" * 1001
    as_admin(rig, append(tmp_path / "monday.csv", vertices))
    as_admin(rig, append(tmp_path / "monday.csv", f"0,{src},1,\n" * 3))
    assert "Ingested" in as_admin(rig, append(tmp_path / "tuesday.csv", f"{vertices}0,{src},2,\n"))
    assert "earlier copy" in as_admin(rig, append(tmp_path / "old.csv", f"{vertices}0,{src},1,\n"))
    assert targets(rig, src) == [1, 1, 1, 2]


@pytest.mark.parametrize("gaps", [(0, 1), (1, 0), (1, 2)])
def test_blank_lines_do_not_hide_a_copy(rig: Rig, tmp_path: Path, gaps: tuple[int, int]) -> None:
    src = next(VERTICES)
    for gap in gaps:
        lines = (f'{{"src": {src}, "dst": {dst}}}\n' + "\n" * gap for dst in range(5))
        said = ingest(rig, append(tmp_path / f"{gap}.jsonl", "".join(lines)))
    assert " begins " in said
    assert targets(rig, src) == [*range(5)]


def test_nor_is_a_copy_applied_that_ends_within_a_line(rig: Rig, tmp_path: Path) -> None:
    text = "src,dst\nV,1\nV,2\nV,34\nV,5\n".replace("V", str(next(VERTICES)))
    as_admin(rig, append(tmp_path / "0.csv", text), "--batch-rows", 3)
    assert "earlier copy" in ingest(rig, append(tmp_path / "1.csv", text[: text.index("4\n")]))


def test_a_file_of_0_7_0_carries_on_and_its_shorter_copy_is_refused(
    rig: Rig, tmp_path: Path
) -> None:
    src = next(VERTICES)
    lines = ["src,dst\n", *(f"{src},{dst}\n" for dst in range(30))]
    with pytest.MonkeyPatch.context() as old:
        old.setattr(copies, "_SAMPLE_ROWS", 16)
        old.setattr(Bookmark, "encoded", lambda it: msgspec.json.encode(replace(it, trail=b"")))
        as_admin(rig, path := append(tmp_path / "0.csv", "".join(lines[:25])))
    assert "earlier copy" in ingest(rig, append(tmp_path / "1.csv", "".join(lines[:20])))
    as_admin(rig, append(path, "".join(lines[25:])))
    assert targets(rig, src) == [*range(30)]


def test_the_largest_bookmark_fits() -> None:
    large, trail = 2**62, bytes(MAX_TRAIL_BYTES)
    fields = large, 2**31, large, "f" * 16, large, large, large, large, large, True, True, trail
    assert len(Bookmark(3, *fields).encoded()) <= MAX_BOOKMARK_BYTES


def test_repeats_of_what_ingest_wrote_are_applied(rig: Rig, tmp_path: Path) -> None:
    src = next(VERTICES)
    as_admin(rig, append(tmp_path / "0.csv", f"src,dst\n{src},1\n{src},2\n"))
    as_admin(rig, append(tmp_path / "1.csv", f"src,dst\n{src},2\n{src},1\n"))
    assert targets(rig, src) == [1, 1, 2, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the first edge is compared")
def test_the_same_vertices_and_first_edge_may_come_with_others(rig: Rig, tmp_path: Path) -> None:
    src = next(VERTICES)
    start = "op,src,dst,features\n" + f"2,{src},,[{' 1' * WIDTH}]\n" * 1001 + f"0,{src},1,\n"
    as_admin(rig, append(tmp_path / "monday.csv", start + f"0,{src},2,\n" * 5))
    assert "Ingested" in as_admin(
        rig, append(tmp_path / "tuesday.csv", start + f"0,{src},3,\n" * 3)
    )


def test_a_file_that_was_begun_needs_no_word_on_its_columns(rig: Rig, tmp_path: Path) -> None:
    src = next(VERTICES)
    path = append(tmp_path / "0.csv", f"src,dst,status\n{src},1,new\n")
    assert "--ignore status " in as_admin(rig, path)
    assert "Ingested 1 row," in as_admin(rig, path, "--ignore", "status")
    assert "Ingested 1 row," in as_admin(rig, append(path, f"{src},2,new\n"))
    assert "may mark a row as deleted" in as_admin(rig, append(path, f"{src},1,deleted\n"))
    assert targets(rig, src) == [1, 2]


@pytest.mark.parametrize("form", ["0.csv", "0.jsonl", "pipe"])
def test_a_refusal_offers_no_option_that_takes_a_column_from_another_input(
    rig: Rig, tmp_path: Path, form: str
) -> None:
    src = next(VERTICES)
    vertices = append(tmp_path / "v.csv", f"id,kind,features\n{src},seller,{' 1' * WIDTH}\n")
    text = f"src,dst,kind\n{src},1,2\n"
    if form == "0.jsonl":
        text = f'{{"src": {src}, "dst": 1, "kind": 2}}\n'
    with piped(text) as pipe:
        edges = pipe if form == "pipe" else append(tmp_path / form, text)
        said = as_admin(rig, vertices, edges)
        assert re.findall(r"--ignore (\S+)", said) == ["'*'"]
        assert "Ingested 2 rows" in as_admin(rig, vertices, edges, "--ignore", "*")
    assert rig.client.edges(src, at_least=rig.client.write(NOTHING)).kind.tolist() == [2]


def test_it_offers_the_name_of_a_field_that_no_input_uses(rig: Rig, tmp_path: Path) -> None:
    parts = [append(tmp_path / f"{x}.csv", f"id,src,dst\n{x},1,2\n") for x in range(2)]
    assert "--ignore id " in as_admin(rig, *parts)


def test_a_refusal_says_which_rows_a_second_run_would_double(rig: Rig, tmp_path: Path) -> None:
    src = next(VERTICES)
    later = append(tmp_path / "0.csv", f"src,dst,note\n{src},3,x\n")
    with piped(f"src,dst\n{src},1\n{src},2\n") as pipe:
        assert f"2 rows of {pipe} were applied" in as_admin(rig, pipe, later)
    lines = f'{{"src": {src}, "dst": 4}}\n{{"src": {src}, "dst": 5, "note": 1}}\n'
    with piped(lines) as pipe:
        assert f"1 rows of {pipe} were applied" in as_admin(rig, pipe, "--batch-rows", 1)
    with piped(lines) as pipe:
        assert "were applied" not in as_admin(rig, pipe)
    assert targets(rig, src) == [1, 2, 4]


def test_it_says_what_it_made_of_the_columns(rig: Rig, tmp_path: Path) -> None:
    path = append(tmp_path / "0.csv", f"src,dst,x\n{next(VERTICES)},5,a\n")
    assert "src from 'src', dst from 'dst'; ignoring 'x'" in as_admin(rig, path, "--ignore", "x")


def test_edges_without_times_are_not_those_that_were_loaded(tmp_path: Path) -> None:
    (edges := tmp_path / "graph/edges").mkdir(parents=True)
    append(edges / "0.csv", f"src,dst,time\n1,2,{now() - HOUR}\n1,3,{now() - HOUR}\n")
    (model := tmp_path / "model").write_bytes(stand_in(keep=Keep(latest=5)))
    options = local.ClusterOptions(
        model=model, graph=edges.parent, workers=1, cores=1, watchdog=False
    )
    with local.running(folder := tmp_path / "cluster", options), connect(folder) as client:
        loaded = Rig(folder, client, [])
        assert "Ingested" in as_admin(loaded, append(tmp_path / "0.csv", "src,dst\n1,2\n1,3\n"))
        assert targets(loaded, 1) == [2, 2, 3, 3]
