"""What unfinished dumps, backups and downloads leave behind."""

import subprocess
import sys

from graphtide.system import files
from graphtide.system.files import draft_folder

DIE_WHILE_WRITING = """
import os, sys, pathlib
from graphtide.system.files import draft_folder
with draft_folder(pathlib.Path(sys.argv[1])) as draft:
    (draft / "half").touch()
    os._exit(0)
"""


def test_a_killed_process_leaves_one_draft_at_most_and_harms_none_in_use(tmp_path):
    target = tmp_path / "out[1]"
    with draft_folder(target) as in_use:
        (in_use / "half").touch()
        for _ in range(3):
            subprocess.run([sys.executable, "-c", DIE_WHILE_WRITING, target], check=True)
        assert len(list(tmp_path.iterdir())) == 2
        assert (in_use / "half").exists()
    with draft_folder(target) as last:
        last.rename(target)
    assert list(tmp_path.iterdir()) == [target]


def test_a_draft_that_was_left_empty_is_deleted_too(tmp_path):
    (tmp_path / f".out.{'0' * files._SUFFIX_DIGITS}").mkdir()
    with draft_folder(tmp_path / "out") as draft:
        assert list(tmp_path.iterdir()) == [draft]


def test_a_draft_that_is_deleted_before_it_is_locked_is_made_again(tmp_path, monkeypatch):
    def overtaken(*arguments):
        monkeypatch.undo()
        with draft_folder(tmp_path / "out"):
            return files._locked(*arguments)

    monkeypatch.setattr(files, "_locked", overtaken)
    with draft_folder(tmp_path / "out") as draft:
        assert list(tmp_path.iterdir()) == [draft]
