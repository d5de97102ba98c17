"""Files that grow, or whose rows the cluster already has, on a real cluster."""

import asyncio
import gzip
import itertools
import os
from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from graphtide import InvalidInput, Keep, Unavailable, connect
from graphtide.cli.main import app
from graphtide.cli.options import access, connected
from graphtide.cluster.local import commands as local
from graphtide.connectors import copies, stored_edges
from graphtide.connectors.files import open_input
from graphtide.connectors.ingest import Bookmark, Ingester, writer_name
from graphtide.connectors.prefixes import MAX_TRAIL_BYTES
from graphtide.log.messages import MAX_BOOKMARK_BYTES, AddSources
from graphtide.log.sequencer_client import ask_until_answered
from graphtide.log.writer import LogWriter
from graphtide.model.files import stand_in
from graphtide.protocol.schema import KINDS, Schema
from graphtide.protocol.tokens import Role
from tests.connectors.following import restored_from
from tests.connectors.test_ingest import NOTHING, ingest, ingest_here, start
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


def test_a_last_line_that_grows_replaces_its_half(rig: Rig, tmp_path: Path) -> None:
    src, path = next(VERTICES), tmp_path / "0.csv"
    for more, expected in [
        (f"src,dst\n{src},5\n{src},1", [1, 5]),
        ("2", [5, 12]),
        ("", [5, 12]),
        (f"3\n{src},6", [5, 6, 123]),
        (f"\n{src},7\n", [5, 6, 7, 123]),
    ]:
        ingest_here(rig, append(path, more), 10)
        assert targets(rig, src) == expected


def grow(rig: Rig, path: Path, parts: list[str], fatal: int, is_sent: bool) -> None:
    """Ingest after each part. The run `fatal` dies before or after it has sent its batch."""
    write = LogWriter.write

    async def die(self, record, writer, sequence, *rest):
        if sequence < fatal or is_sent:
            position = await write(self, record, writer, sequence, *rest)
        if sequence >= fatal:
            raise RuntimeError("killed")
        return position

    for run, more in enumerate(parts):
        append(path, more)
        if run != fatal:
            assert "Ingested" in as_admin(rig, path)
            continue
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(LogWriter, "write", die)
            assert as_admin(rig, path) == "killed"


@pytest.mark.parametrize("is_sent", [False, True])
@pytest.mark.parametrize("fatal", [0, 1])
def test_it_does_so_once_whichever_run_is_killed(
    rig: Rig, tmp_path: Path, fatal: int, is_sent: bool
) -> None:
    src = next(VERTICES)
    grow(rig, tmp_path / "0.csv", [f"src,dst\n{src},5\n{src},1", "2", "3\n"], fatal, is_sent)
    assert targets(rig, src) == [5, 123]


@pytest.mark.parametrize(
    ("fatal", "is_sent"), [(-1, True), *itertools.product([0, 1], [False, True])]
)
def test_half_an_edge_without_a_time_costs_no_older_copy(
    timed: Rig, tmp_path: Path, fatal: int, is_sent: bool
) -> None:
    src, older, newer = next(VERTICES), now() - 2 * HOUR, now() - HOUR
    timed.client.add_edges([src] * 2, [1, 12], time=older)
    grow(timed, tmp_path / "0.csv", [f"src,dst\n{src},1", "2", "3\n"], fatal, is_sent)
    grow(timed, tmp_path / "1.csv", [f"src,dst,time\n{src},7,\n{src},1,", str(newer)], -1, True)
    assert targets(timed, src) == [1, 1, 7, 12, 123]
    assert times_at(timed, src)[2:] == [newer, older, older]


def test_a_last_line_that_was_rewritten_is_not_taken_for_one_that_grew(
    rig: Rig, tmp_path: Path
) -> None:
    src, path = next(VERTICES), tmp_path / "0.csv"
    ingest_here(rig, append(path, f"src,dst\n{src},1"), 10)
    path.write_text(f"src,dst\n{src},23")
    with pytest.raises(InvalidInput, match="differs"):
        ingest_here(rig, path, 10)
    assert targets(rig, src) == [1]


def test_a_line_that_is_being_written_is_left_for_later(rig: Rig, tmp_path: Path) -> None:
    src, path = next(VERTICES), tmp_path / "0.csv"
    with path.open("w") as file:
        print(f"src,dst,x\n{src},5,a\n{src},1", end="", file=file, flush=True)
        said = ingest(rig, path)
        assert "src from 'src', dst from 'dst'; ignoring 'x'" in said
        assert "still writing" in said
        assert targets(rig, src) == [5]
        file.write("2,b")
    assert "Ingested 1 rows, after 1" in ingest(rig, path)
    assert targets(rig, src) == [5, 12]


def test_half_a_removal_is_reported(rig: Rig, tmp_path: Path) -> None:
    src, path = next(VERTICES), tmp_path / "0.csv"
    ingest_here(rig, append(path, f"op,src,dst\n0,{src},12\n1,{src},1"), 10)
    process = start(rig, append(path, "2\n"))
    assert f"as remove_edge with src {src} and dst 1." in process.communicate()[1].decode()
    assert (process.returncode, targets(rig, src)) == (1, [])


def test_half_a_clearing_takes_no_other_edges(
    rig: Rig, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    src = next(VERTICES)
    grow(rig, tmp_path / "0.csv", [f"op,src,dst\n0,{src},1\n4,{src},1", "2\n"], -1, True)
    assert targets(rig, src) == [1]
    assert f"with src {src} and dst 1. That edge is put back" in caplog.text


def test_half_a_clearing_of_several_copies_is_reported(
    rig: Rig, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    rig.client.add_edges([src := next(VERTICES)] * 2, [1, 1])
    assert "Ingested" in as_admin(rig, path := append(tmp_path / "0.csv", f"op,src,dst\n4,{src},1"))
    assert (as_admin(rig, append(path, "2\n")), targets(rig, src)) == ("1", [])
    assert "cannot be taken back" in caplog.text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a bookmark has no room for it")
def test_half_an_id_removes_no_other_vertex(rig: Rig, tmp_path: Path) -> None:
    rig.client.add_edges([src := next(VERTICES)], [1])
    for more in f"op,src\nremove_vertex,{src}", "2\n":
        as_admin(rig, append(tmp_path / "0.csv", more))
    assert targets(rig, src) == [1]


@pytest.mark.xfail(strict=True, reason="the other writer's removal found nothing")
def test_an_edge_that_another_writer_removed_is_not_put_back(rig: Rig, tmp_path: Path) -> None:
    src, path = next(VERTICES), tmp_path / "0.csv"
    as_admin(rig, append(path, f"op,src,dst\n0,{src},1\n1,{src},1"))
    rig.client.remove_edges([src], [1])
    as_admin(rig, append(path, "2\n"))
    assert targets(rig, src) == []


def test_half_a_removal_takes_no_other_edge(rig: Rig, tmp_path: Path) -> None:
    src = next(VERTICES)
    parts = [f"op,src,dst\n0,{src},1\n0,{src},123\n1,{src},1", "2", "3"]
    grow(rig, tmp_path / "0.csv", parts, -1, True)
    assert targets(rig, src) == [1]


@pytest.mark.parametrize("is_sent", [False, True])
@pytest.mark.parametrize("fatal", [0, 1])
def test_it_is_put_back_once_with_its_time(
    timed: Rig, tmp_path: Path, fatal: int, is_sent: bool
) -> None:
    src, older, newer = next(VERTICES), now() - 2 * HOUR, now() - HOUR
    timed.client.add_edges([src] * 4, [1, 1, 12, 123], time=[older, newer, newer, newer])
    grow(timed, tmp_path / "0.csv", [f"op,src,dst\n1,{src},1", "2", "3\n"], fatal, is_sent)
    assert (targets(timed, src), times_at(timed, src)) == ([1, 1, 12], [newer, newer, older])


@pytest.mark.parametrize(("fatal", "is_sent"), [(0, True), (1, False), (1, True)])
def test_so_is_the_edge_that_half_a_clearing_took(
    timed: Rig, tmp_path: Path, fatal: int, is_sent: bool
) -> None:
    src, older, newer = next(VERTICES), now() - 2 * HOUR, now() - HOUR
    timed.client.add_edges([src] * 4, [1, 12, 123, 123], time=[older, newer, older, newer])
    grow(timed, tmp_path / "0.csv", [f"op,src,dst\n4,{src},1", "2", "3"], fatal, is_sent)
    assert (targets(timed, src), times_at(timed, src)) == ([1, 12], [newer, older])


def test_a_removal_that_grows_in_an_unused_cell_takes_the_oldest(
    timed: Rig, tmp_path: Path
) -> None:
    src, newer = next(VERTICES), now()
    timed.client.add_edges([src] * 2, [1, 1], time=[newer - HOUR, newer])
    grow(timed, tmp_path / "0.csv", [f"op,src,dst,note\n1,{src},1,a", "b"], -1, True)
    assert times_at(timed, src) == [newer]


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


def test_nor_are_some_of_its_rows_in_another_order(rig: Rig, tmp_path: Path) -> None:
    some = pq.read_table(rig.folder.parent / "graph/edges/0.parquet")[100:].sort_by("dst")
    pq.write_table(some, path := tmp_path / "0.parquet")
    assert "already has 32 of the 32 edges" in as_admin(rig, path)


def test_rows_that_the_graph_got_in_another_way_are_not_doubled(rig: Rig, tmp_path: Path) -> None:
    rig.client.add_edges([src := next(VERTICES)] * 2, [1, 2])
    path = append(tmp_path / "0.csv", f"src,dst\n{src},2\n{src},1\n")
    assert "already has 2 of the 2 edges" in as_admin(rig, path)
    assert targets(rig, src) == [1, 2]
    as_admin(rig, path, "--writer", "meant")
    assert targets(rig, src) == [1, 1, 2, 2]


@pytest.mark.xfail(strict=True, reason="a write token may not look at the graph")
def test_nor_are_they_with_a_write_token(rig: Rig, tmp_path: Path) -> None:
    rig.client.add_edges([src := next(VERTICES)] * 2, [1, 2])
    ingest(rig, append(tmp_path / "0.csv", f"src,dst\n{src},2\n{src},1\n"))
    assert targets(rig, src) == [1, 2]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("src,dst V,1", [1, 1, 2]),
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


def followed_edges(timed: Rig) -> tuple[int, np.datetime64]:
    """The source and the time of two edges that a connector may have given."""

    async def follow() -> None:
        async with connected(access(timed.folder, None, None), Role.WRITE) as log:
            known = (await ask_until_answered(log, AddSources({}, []))).sources
            await ask_until_answered(log, AddSources({"kafka/views": True}, list(known)))

    asyncio.run(follow())
    timed.client.add_edges([src := next(VERTICES)] * 2, [1, 2], time=(time := now()))
    return src, time


def two_edges(path: Path, src: int, time: np.datetime64) -> Path:
    return append(path, f"src,dst,time\n{src},1,{time}\n{src},2,{time}\n")


def test_a_connectors_rows_are_not_doubled(timed: Rig, tmp_path: Path) -> None:
    src, time = followed_edges(timed)
    assert "already has 2 of the 2" in as_admin(timed, two_edges(tmp_path / "0.csv", src, time))
    assert targets(timed, src) == [1, 2]
    assert "Ingested 2 rows" in as_admin(timed, two_edges(tmp_path / "1.csv", src, time - HOUR))
    said, warned = start(timed, two_edges(tmp_path / "2.csv", src, time - 2 * HOUR)).communicate()
    assert b"not compared with the edges from kafka/views" in warned
    assert b"Ingested 2 rows" in said


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may not look at the graph")
def test_nor_does_a_write_token_double_them(timed: Rig, tmp_path: Path) -> None:
    src, time = followed_edges(timed)
    ingest(timed, two_edges(tmp_path / "0.csv", src, time))
    assert targets(timed, src) == [1, 2]


def test_a_file_may_begin_with_the_only_edge_of_another(rig: Rig, tmp_path: Path) -> None:
    text = f"src,dst,order\n{(src := next(VERTICES))},1,"
    as_admin(rig, append(tmp_path / "0.csv", f"{text}a"))
    as_admin(rig, append(tmp_path / "1.csv", f"{text}b\n{src},2,c\n"))
    for name, rest in ("copy.csv", "a"), ("grown.csv", f"a\n{src},3,d\n"):
        assert "begins with the 1 rows" in as_admin(rig, append(tmp_path / name, text + rest))
    assert targets(rig, src) == [1, 1, 2]


def test_a_stream_stops_before_the_line_that_makes_it_a_list_both_ways(rig: Rig) -> None:
    (reading, writing), src, dst = os.pipe(), next(VERTICES), next(VERTICES)
    os.write(writing, b'{"src": %d, "dst": %d}\n' * 2 % (src, dst, dst, src))
    os.close(writing)

    async def run() -> None:
        schema = Schema(WIDTH, undirected_kinds=tuple(range(KINDS)))
        async with connected(access(rig.folder, None, None), Role.WRITE) as log:
            with open_input(Path(f"/dev/fd/{reading}")) as source:
                await Ingester(log, schema, 1, None).ingest(source, None, lambda: None)

    with os.fdopen(reading), pytest.raises(InvalidInput, match=r"line 2: .*listed both ways"):
        asyncio.run(run())
    assert targets(rig, src) == [dst]


@pytest.mark.parametrize(
    "forms", ["pipe pipe", "file pipe", "pipe file", "json json", "stream stream"]
)
def test_pipes_and_files_are_judged_together_for_edges_both_ways(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, forms: str
) -> None:
    async def undirected(_, schema: Schema) -> Schema:
        return schema._replace(undirected_kinds=tuple(range(KINDS)))

    def given(form: str, src: int, dst: int) -> Path:
        if form == "file":
            return append(tmp_path / "0.csv", f"{src},{dst}\n")
        line = f"{src},{dst}" if form == "pipe" else f'{{"src": {src}, "dst": {dst}}}'
        return stack.enter_context(piped(f"{line}\n"))

    monkeypatch.setattr("graphtide.connectors.ingest.with_served_tables", undirected)
    if "stream" in forms:
        monkeypatch.setattr("graphtide.connectors.files._JsonLines.whole", lambda _: None)
    (first, second), src, dst = forms.split(), next(VERTICES), next(VERTICES)
    with ExitStack() as stack:
        said = as_admin(rig, given(first, src, dst), given(second, dst, src))
    assert "listed both ways" in said
    assert ("were applied" in said) == (second != "file")
    assert targets(rig, src) == [dst] * (second != "file")


def test_a_pattern_means_the_same_columns_in_every_pipe(rig: Rig) -> None:
    src, numbers = next(VERTICES), range(1, WIDTH + 1)

    def table(order: Sequence[int]) -> str:
        return f"id {' '.join(f'f{chr(96 + x)}' for x in order)}\n{src} {' '.join(map(str, order))}"

    with piped(table(numbers)) as first, piped(table(numbers[::-1])) as second:
        assert "Ingested 2 rows" in as_admin(rig, first, second, "--column", "features=f*")
    stored = rig.client.features([src], at_least=rig.client.write(NOTHING))
    assert stored.features.tolist() == [[*numbers]]


def test_a_last_lines_removal_takes_the_next_copy_if_another_writer_took_the_oldest(
    timed: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    src, look_up = next(VERTICES), stored_edges.StoredEdges.copies_of

    async def overtaken(self, edge):
        times = await look_up(self, edge)
        await asyncio.to_thread(timed.client.remove_edges, [src], [1])
        return times

    timed.client.add_edges([src] * 2, [1, 1], time=[now() - HOUR, now()])
    monkeypatch.setattr(stored_edges.StoredEdges, "copies_of", overtaken)
    assert "Ingested" in as_admin(timed, append(tmp_path / "0.csv", f"op,src,dst\n1,{src},1"))
    assert targets(timed, src) == []


def test_files_are_ingested_while_the_workers_are_away(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    attempts = iter([Unavailable("no worker answers")])

    async def once(*_):
        raise next(attempts)

    monkeypatch.setattr(stored_edges.StoredEdges, "_times_of", once)
    src = next(VERTICES)
    files = [append(tmp_path / f"{x}.csv", f"src,dst\n{src},{x}\n{src},{x + 1}\n") for x in (1, 3)]
    assert "Ingested 4 rows" in as_admin(rig, *files)
    assert targets(rig, src) == [1, 2, 3, 4]


def test_edges_without_times_are_not_those_that_were_loaded(tmp_path: Path) -> None:
    (edges := tmp_path / "graph/edges").mkdir(parents=True)
    append(edges / "0.csv", f"src,dst,time\n1,2,{now() - HOUR}\n1,3,{now() - HOUR}\n")
    (model := tmp_path / "model").write_bytes(stand_in(keep=Keep(latest=5)))
    options = local.Options(model=model, graph=edges.parent, workers=1, cores=1, watchdog=False)
    with local.running(folder := tmp_path / "cluster", options), connect(folder) as client:
        loaded = Rig(folder, client, [])
        assert "Ingested" in as_admin(loaded, append(tmp_path / "0.csv", "src,dst\n1,2\n1,3\n"))
        assert targets(loaded, 1) == [2, 2, 3, 3]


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


def test_repeats_are_applied_if_only_vertices_were_loaded(tmp_path: Path) -> None:
    (vertices := tmp_path / "graph/vertices").mkdir(parents=True)
    append(vertices / "0.csv", f"id,features\n1,{' 0.5' * WIDTH}\n")
    options = local.Options(graph=vertices.parent, workers=1, cores=1, watchdog=False)
    with local.running(folder := tmp_path / "cluster", options), connect(folder) as client:
        loaded = Rig(folder, client, [])
        as_admin(loaded, append(tmp_path / "0.csv", "order,src,dst\na,1,2\nb,1,3\n"))
        as_admin(loaded, append(tmp_path / "1.csv", "order,src,dst\nc,1,3\nd,1,2\n"))
        assert targets(loaded, 1) == [2, 2, 3, 3]


@pytest.mark.xfail(strict=True, reason="the graph does not keep where an edge came from")
def test_repeats_of_what_ingest_wrote_are_applied(rig: Rig, tmp_path: Path) -> None:
    src = next(VERTICES)
    as_admin(rig, append(tmp_path / "0.csv", f"order,src,dst\na,{src},1\nb,{src},2\n"))
    as_admin(rig, append(tmp_path / "1.csv", f"order,src,dst\nc,{src},2\nd,{src},1\n"))
    assert targets(rig, src) == [1, 1, 2, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the first edge is compared")
def test_the_same_vertices_and_first_edge_may_come_with_others(rig: Rig, tmp_path: Path) -> None:
    src = next(VERTICES)
    start = "op,src,dst,features\n" + f"2,{src},,[{' 1' * WIDTH}]\n" * 1001 + f"0,{src},1,\n"
    as_admin(rig, append(tmp_path / "monday.csv", start + f"0,{src},2,\n" * 5))
    assert "Ingested" in as_admin(
        rig, append(tmp_path / "tuesday.csv", start + f"0,{src},3,\n" * 3)
    )
