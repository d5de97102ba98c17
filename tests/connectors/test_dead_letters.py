"""Every bad record has a line that can be read, whatever happened to the one before."""

import json
import os
import resource
from contextlib import closing
from pathlib import Path

import pytest

from graphtide.connectors.dead_letters import DeadLetterError, DeadLetters
from tests.connectors.following import dead_letters


def add(path: Path, offset: str) -> None:
    with closing(DeadLetters(path)) as letters:
        letters.add("a topic", offset, "it is bad", b"x" * 1000)
        letters.sync()


def test_a_line_that_the_disk_has_no_room_for_is_taken_back(tmp_path: Path) -> None:
    add(path := tmp_path / "dead.jsonl", "first")
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    with pytest.raises(DeadLetterError, match="File too large"):
        resource.setrlimit(resource.RLIMIT_FSIZE, (1500, limits[1]))
        try:
            add(path, "second")
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    add(path, "second")
    assert [each["offset"] for each in dead_letters(path)] == ["first", "second"]


def test_half_a_line_that_a_crash_has_left_spoils_no_other(tmp_path: Path) -> None:
    (path := tmp_path / "dead.jsonl").write_text('{"source": "a to')
    add(path, "first")
    assert json.loads(path.read_text().splitlines()[1])["offset"] == "first"


def test_the_file_may_be_a_pipe() -> None:
    reading, writing = os.pipe()
    with os.fdopen(reading) as pipe, os.fdopen(writing, "w"):
        add(Path(f"/dev/fd/{writing}"), "first")
        assert json.loads(pipe.readline())["offset"] == "first"
