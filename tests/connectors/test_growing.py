"""A last line without a line end, on a real cluster."""

import asyncio
import fcntl
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from graphtide.cli.options import access, connected
from graphtide.connectors import growing
from graphtide.connectors.growing import extent_of
from graphtide.connectors.ingest import _decoded, writer_name
from graphtide.log.named_writers import move_bookmark, read_bookmark
from graphtide.protocol.tokens import Role
from tests.connectors.test_ingest import ingest
from tests.connectors.test_ingest_once import VERTICES, append, as_admin, killed_at, targets
from tests.e2e.rig import Rig, open_rig

ACCEPT = "--accept-grown-line"


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with open_rig(tmp_path_factory.mktemp("growing"), workers=1) as rig:
        yield rig


def test_a_closed_file_is_applied_whole_and_carries_on(rig: Rig, tmp_path: Path) -> None:
    src, path = next(VERTICES), tmp_path / "0.csv"
    for more, expected in (f"src,dst\n{src},1", [1]), ("", [1]), (f"\n{src},2", [1, 2]):
        assert "Ingested" in as_admin(rig, append(path, more))
        assert targets(rig, src) == expected


@pytest.mark.parametrize(
    ("name", "first", "rest"),
    [
        ("0.csv", "src,dst\nV,5\nV,1", "2"),
        ("0.csv", "src,dst\nV,5\nV", ",12"),
        ("0.jsonl", '{"src": V, "dst": 5}\n{"src": V, "dst": 1', "2}"),
    ],
)
def test_a_line_that_is_being_written_is_left_for_later(
    rig: Rig, tmp_path: Path, name: str, first: str, rest: str
) -> None:
    src, path = next(VERTICES), tmp_path / name
    with path.open("w") as file:
        print(first.replace("V", str(src)), end="", file=file, flush=True)
        assert "a program is still writing it" in ingest(rig, path)
        assert targets(rig, src) == [5]
        file.write(rest)
    assert "Ingested 1 row, after 1" in ingest(rig, path)
    assert targets(rig, src) == [5, 12]


def test_so_is_half_a_header(rig: Rig, tmp_path: Path) -> None:
    with (path := tmp_path / "0.csv").open("w") as file:
        print("src,d", end="", file=file, flush=True)
        assert "a program is still writing it" in as_admin(rig, path)


def test_half_an_id_from_another_machine_removes_no_other_vertex(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(growing, "LOCAL_DISKS", set())
    rig.client.add_edges([src := next(VERTICES), whole := 10 * src + 2], [1, 1])
    path = append(tmp_path / "0.csv", f"op,src\nremove_vertex,{src}")
    assert "not on a local disk" in as_admin(rig, path)
    assert "Ingested 1 row," in as_admin(rig, append(path, "2"), "--finished")
    assert (targets(rig, src), targets(rig, whole)) == ([1], [])


def test_a_line_that_was_applied_is_not_taken_for_a_change_while_it_is_left(
    rig: Rig, tmp_path: Path
) -> None:
    src = next(VERTICES)
    as_admin(rig, path := append(tmp_path / "0.csv", f"src,dst\n{src},5\n{src},1"))
    with path.open("a"):
        assert "with --finished" in as_admin(rig, path)
        assert "Ingested 0 rows, after 2" in as_admin(rig, path, "--finished")
    assert targets(rig, src) == [1, 5]


def test_a_pipe_that_can_be_resumed_leaves_it_too(rig: Rig) -> None:
    text, words = b"src,dst\nV,5\nV,12".replace(b"V", b"%d" % (src := next(VERTICES))), ["-"]
    words += ["--writer", "cut"]
    assert "may have been cut off" in ingest(rig, *words, given=text[:-1])
    assert "Ingested 1 row, after 1" in ingest(rig, *words, "--finished", given=text)
    assert targets(rig, src) == [5, 12]


def test_a_pipe_that_cannot_be_resumed_waits_whole_for_the_word(rig: Rig) -> None:
    text = b"src,dst\nV,5\nV,12".replace(b"V", b"%d" % (src := next(VERTICES)))
    assert "may have been cut off" in ingest(rig, "-", given=text[:-1])
    assert targets(rig, src) == []
    assert "Ingested 2 rows" in ingest(rig, "-", "--finished", given=text)
    assert targets(rig, src) == [5, 12]


@pytest.mark.parametrize(("options", "first"), [(["--writer", "redirected"], [5]), ([], [])])
def test_a_file_that_is_standard_input_is_applied_in_part_only_if_it_can_be_resumed(
    rig: Rig, tmp_path: Path, options: list[str], first: list[int]
) -> None:
    def run() -> str:
        words = [sys.executable, "-m", "graphtide", "ingest", "--dir", rig.folder, "-", *options]
        with path.open() as given:
            done = subprocess.run(words, stdin=given, capture_output=True, text=True, check=False)
        return done.stderr if done.returncode else done.stdout

    src = next(VERTICES)
    path = append(tmp_path / "0.csv", f"src,dst\n{src},5\n{src},1")
    with path.open("a") as file:
        assert ("still writing" in run(), targets(rig, src)) == (True, first)
        file.write("2\n")
    assert ("Ingested" in run(), targets(rig, src)) == (True, [5, 12])


def test_a_writer_that_opens_the_file_during_the_check_does_not_end_the_process(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    path, control = append(tmp_path / "0.csv", "1,2"), fcntl.fcntl

    def interrupted(descriptor: int, command: int, argument: int) -> None:
        control(descriptor, command, argument)
        if command == fcntl.F_SETLEASE:
            with pytest.raises(BlockingIOError):
                os.open(path, os.O_WRONLY | os.O_NONBLOCK)

    monkeypatch.setattr(fcntl, "fcntl", interrupted)
    assert extent_of(path)[:3] == (3, "", False)


@pytest.mark.parametrize("is_sent", [False, True])
def test_a_line_that_grew_after_it_was_applied_stops_every_run_and_is_not_undone(
    rig: Rig, tmp_path: Path, is_sent: bool
) -> None:
    src = next(VERTICES)
    as_admin(rig, path := append(tmp_path / "0.csv", f"src,dst\n{src},5\n{src},1"))
    append(path, f"2\n{src},6\n")
    for _ in range(2):
        assert f"as add_edge with src {src} and dst 1, and has grown" in as_admin(rig, path)
        assert targets(rig, src) == [1, 5]
    with killed_at(2, is_sent):
        assert as_admin(rig, path, ACCEPT) == "killed"
    assert "Ingested" in as_admin(rig, path)
    assert targets(rig, src) == [1, 5, 6, 12]


@pytest.mark.parametrize("is_sent", [False, True])
def test_it_stops_only_if_the_killed_run_had_sent_it(
    rig: Rig, tmp_path: Path, is_sent: bool
) -> None:
    src = next(VERTICES)
    with killed_at(0, is_sent):
        as_admin(rig, path := append(tmp_path / "0.csv", f"src,dst\n{src},5\n{src},1"))
    assert (ACCEPT in as_admin(rig, append(path, "2\n"))) == is_sent
    assert targets(rig, src) == ([1, 5] if is_sent else [5, 12])


def test_a_last_line_that_was_rewritten_is_not_taken_for_one_that_grew(
    rig: Rig, tmp_path: Path
) -> None:
    src = next(VERTICES)
    as_admin(rig, path := append(tmp_path / "0.csv", f"src,dst\n{src},1"))
    path.write_text(f"src,dst\n{src},23")
    assert "differs" in as_admin(rig, path, ACCEPT)
    assert targets(rig, src) == [1]


@pytest.mark.parametrize("is_sent", [False, True])
def test_0_9_0_may_have_been_killed_while_it_undid_half_a_line(
    rig: Rig, tmp_path: Path, is_sent: bool
) -> None:
    src, path = next(VERTICES), tmp_path / "0.csv"

    async def mark_as_undoing(size_bytes: int) -> None:
        async with connected(access(rig.folder, None, None), Role.WRITE) as log:
            found = await read_bookmark(log, name := writer_name(str(path)))
            old = replace(_decoded(found), format=3, mends_bytes=size_bytes)
            await move_bookmark(log, name, found, old.encoded())

    as_admin(rig, append(path, half := f"src,dst\n{src},5\n{src},1"))
    with killed_at(2, is_sent):
        assert as_admin(rig, append(path, "2\n"), ACCEPT) == "killed"
    asyncio.run(mark_as_undoing(len(half)))
    assert ("and dst 1, and has grown" in as_admin(rig, append(path, f"{src},6\n"))) != is_sent
    assert "Ingested" in as_admin(rig, path, ACCEPT)
    assert targets(rig, src) == [1, 5, 6, 12]
