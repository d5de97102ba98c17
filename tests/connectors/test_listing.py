"""Lists of undirected edges that may have them both ways, on a real cluster and in a replay."""

import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from graphtide import connect
from graphtide.cli.main import app
from graphtide.cluster.local import commands as local
from graphtide.model.files import read_program, save_program, stand_in
from tests.cluster.test_undirected_rollout import UNDIRECTED
from tests.connectors.test_ingest import NOTHING
from tests.connectors.test_ingest_once import VERTICES, append, as_admin
from tests.connectors.test_text_files import piped
from tests.e2e.rig import WIDTH, Rig

UNJUDGED = "Only the whole list shows that"


@pytest.fixture(scope="module")
def model(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("listing") / "model"
    path.write_bytes(save_program(replace(read_program(stand_in()), conventions=UNDIRECTED)))
    return path


@pytest.fixture(scope="module")
def rig(model: Path) -> Iterator[Rig]:
    options = local.ClusterOptions(model=model, workers=1, cores=1, watchdog=False)
    with local.running(folder := model.with_name("cluster"), options), connect(folder) as client:
        yield Rig(folder, client, [])


def degree(rig: Rig, vertex: int) -> int:
    return rig.client.edges(vertex, at_least=rig.client.write(NOTHING)).count


def line(src: int, dst: int, more: str = "") -> str:
    return f'{{"src": {src}, "dst": {dst}{more}}}\n'


def vertex_line(vertex: int) -> str:
    return f'{{"op": "set_features", "src": {vertex}, "features": {[1] * WIDTH}}}\n'


@contextmanager
def given(folder: Path, forms: str, *edges: tuple[int, int]) -> Iterator[list[Path]]:
    """An input of each form, with one of the edges."""
    with ExitStack() as stack:
        paths = []
        for at, (form, (src, dst)) in enumerate(zip(forms.split(), edges, strict=True)):
            text = line(src, dst) if form in ("json", "lines") else f"src,dst\n{src},{dst}\n"
            if form in ("pipe", "json"):
                paths.append(stack.enter_context(piped(text)))
            else:
                paths.append(append(folder / str(at), text))
            if form == "growing":
                stack.enter_context(paths[-1].open("a"))
        yield paths


@pytest.mark.parametrize("forms", ["file file", "lines file", "pipe file", "json file"])
def test_inputs_that_are_known_whole_are_judged_together(
    rig: Rig, tmp_path_factory: pytest.TempPathFactory, forms: str
) -> None:
    src, dst = next(VERTICES), next(VERTICES)
    with given(tmp_path_factory.mktemp("both"), forms, (src, dst), (dst, src)) as paths:
        assert "are listed both ways, but" in as_admin(rig, *paths)
    assert degree(rig, src) == 0
    with given(tmp_path_factory.mktemp("once"), forms, (src, dst), (1, src)) as paths:
        assert "Ingested 2 rows" in as_admin(rig, *paths)
    assert degree(rig, src) == 2


@pytest.mark.parametrize(
    "forms", ["pipe pipe", "json json", "file pipe", "growing file", "file growing"]
)
def test_others_say_how_they_are_listed_before_their_first_row(
    rig: Rig, tmp_path_factory: pytest.TempPathFactory, forms: str
) -> None:
    src = next(VERTICES)
    for options, said, edges in ([], UNJUDGED, 0), (["--listed-once"], "Ingested", 2):
        with given(tmp_path_factory.mktemp("inputs"), forms, (src, 1), (src, 2)) as paths:
            assert said in as_admin(rig, *paths, *options)
        assert degree(rig, src) == edges


def streamed(rig: Rig, text: str) -> str:
    """What is said of a stream that is still open."""
    reading, writing = os.pipe()
    with os.fdopen(reading), os.fdopen(writing, "w") as stream:
        print(text, end="", file=stream, flush=True)
        return as_admin(rig, f"/dev/fd/{reading}", "--batch-rows", 1)


def test_a_live_stream_does_so_too(rig: Rig) -> None:
    assert UNJUDGED in streamed(rig, line(src := next(VERTICES), 1))
    assert degree(rig, src) == 0


@pytest.mark.parametrize("form", ["stream", "growing", "before a pipe"])
def test_not_even_a_vertex_is_applied_before_that(rig: Rig, tmp_path: Path, form: str) -> None:
    text = "\n" + vertex_line(src := next(VERTICES)) + line(src, 1)
    with append(path := tmp_path / "0.jsonl", text).open("a") as file, piped(line(1, 2)) as pipe:
        if form == "before a pipe":
            file.close()
        inputs = [path] if form == "growing" else [path, pipe]
        said = (
            streamed(rig, text) if form == "stream" else as_admin(rig, *inputs, "--batch-rows", 1)
        )
    assert said.startswith("nothing of ")
    assert not rig.client.features([src], at_least=rig.client.write(NOTHING)).features.any()


def test_one_edges_op_says_nothing_of_the_others(rig: Rig, tmp_path: Path) -> None:
    src = next(VERTICES)
    text = line(src, 2, ', "op": "add_edge"') + line(src, 1) + line(1, src)
    assert "are listed both ways, but" in as_admin(rig, append(tmp_path / "0.jsonl", text))
    assert degree(rig, src) == 0
    assert "line 2: only the rows before this one" in streamed(rig, text + "{\n")
    assert degree(rig, src) == 1


def test_an_op_says_it_and_vertices_need_not(rig: Rig) -> None:
    src, op = next(VERTICES), ', "op": "add_edge"'
    texts = vertex_line(src), line(src, 1, op) + line(1, src, op), line(src, 2)
    with piped(texts[0]) as vertices, piped(texts[1]) as literal, piped(texts[2]) as last:
        assert "Ingested 4 rows" in as_admin(rig, vertices, literal, last)
    assert degree(rig, src) == 3


@pytest.mark.parametrize(
    ("text", "said"),
    [
        ("V,1 1,V V,2 2,V V,3", "most edges are listed both ways"),
        ("V,1 1,V V,2 V,3 V,4 V,x 2,V 3,V 4,V", "row 5"),
    ],
)
def test_no_part_of_a_doubtful_list_is_applied(
    rig: Rig, tmp_path: Path, text: str, said: str
) -> None:
    text = f"src,dst {text} ".replace("V", str(src := next(VERTICES))).replace(" ", "\n")
    assert said in as_admin(rig, append(tmp_path / "0.csv", text), "--batch-rows", 2)
    assert degree(rig, src) == 0


def test_files_that_together_list_most_pairs_both_ways_need_an_op(rig: Rig, tmp_path: Path) -> None:
    forth = append(tmp_path / "0.jsonl", line(src := next(VERTICES), 1) + line(src, 2))
    back = append(tmp_path / "1.csv", f"1,{src}\n2,{src}\n3,{src}\n")
    assert "most edges are listed both ways" in as_admin(rig, forth, back)
    back.write_text(f"op,src,dst\n0,1,{src}\n0,2,{src}\n")
    assert "Ingested 4 rows" in as_admin(rig, forth, back)
    assert degree(rig, src) == 4


def test_neither_a_vertex_nor_a_longer_file_hides_a_list_both_ways(
    rig: Rig, tmp_path: Path
) -> None:
    src = next(VERTICES)
    both = append(tmp_path / "0.jsonl", vertex_line(src) + line(src, 1) + line(1, src))
    once = append(tmp_path / "1.jsonl", "".join(line(src, dst) for dst in range(2, 9)))
    assert "are listed both ways, but" in as_admin(rig, once, both)
    assert degree(rig, src) == 0


def test_set_needs_no_word_since_it_leaves_one_copy(rig: Rig, tmp_path: Path) -> None:
    rig.client.add_edges([1], [src := next(VERTICES)])
    with piped(line(src, 1) + line(1, src) + line(src, 2)) as first, piped(line(2, src)) as last:
        assert "Ingested 4 rows" in as_admin(rig, first, last, "--set")
    assert degree(rig, src) == 2


@pytest.mark.parametrize(
    ("rest", "option", "said"),
    [
        ("\n2,1,2026-01-31\n", "--listed-once", "are listed both ways, but"),
        ("\n", "--listed-once", UNJUDGED),
        ("", "--finished", "has no line end"),
    ],
)
def test_a_replay_follows_the_same_rules(
    model: Path, tmp_path: Path, rest: str, option: str, said: str
) -> None:
    events = append(tmp_path / "events.csv", f"src,dst,at\n1,2,2026-01-30{rest}")
    queries = append(tmp_path / "queries.csv", "id,time\n1,2026-02-01\n")
    words = "replay", "--model", model, "--queries", queries, "--cores", 1, "--events", events
    words = [*map(str, words), str(tmp_path / "out.parquet")]
    with events.open("a"):
        assert said in str(CliRunner().invoke(app, words).exception)
        assert "Wrote 1 embeddings" in CliRunner().invoke(app, [*words, option]).output


@pytest.mark.parametrize(
    ("text", "option", "said"),
    [
        ("src,dst,at\n1,2,2026-01-30", "--finished", "may have been cut off"),
        (
            "".join(
                line(src, dst, f', "at": "2026-01-30"{more}')
                for src, dst, more in [(7, 8, ', "op": 1'), (1, 2, ""), (2, 1, "")]
            ),
            "--listed-once",
            "are listed both ways, but",
        ),
    ],
)
def test_so_do_its_pipes(model: Path, tmp_path: Path, text: str, option: str, said: str) -> None:
    def replay(*options: str) -> str:
        with piped(text) as events:
            words = "--model", model, "--queries", queries, "--cores", 1, "--events", events
            done = CliRunner().invoke(app, ["replay", *map(str, (*words, target, *options))])
        return str(done.exception or done.output)

    queries, target = append(tmp_path / "queries.csv", "id,time\n1,2026-02-01\n"), tmp_path / "out"
    assert said in replay()
    assert "Wrote 1 embeddings" in replay(option)
