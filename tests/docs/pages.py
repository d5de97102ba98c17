"""Runs the examples of a Markdown page from top to bottom, in an empty folder.

- A `console` block's `$ ` commands must succeed, and print what follows each, if anything does.
  Shell variables last for the rest of the page.
- The `python` blocks are one program. A `text` block right after one is what it must print.
- In what is printed, `...` stands for anything, and all white space is alike.
- A block inside an HTML comment runs too, so a page can prepare what its readers already have.
- Other blocks, such as `sh` for what needs many machines or minutes, do not run.
"""

import contextlib
import io
import os
import re
import subprocess
import sys
import textwrap
from itertools import zip_longest
from pathlib import Path
from typing import NamedTuple

import graphtide
from graphtide.cluster.local import commands as local

_FENCE = re.compile(r"^( *)```(\w*)\n(.*?)^\1```$", re.DOTALL | re.MULTILINE)
_PROMPT = re.compile(r"^\$ ((?:.*\\\n)*.*)\n", re.MULTILINE)


class Block(NamedTuple):
    language: str
    text: str
    line: int
    is_adjacent: bool  # no prose comes between it and the block before


def blocks(markdown: str) -> list[Block]:
    found, end = [], 0
    for fence in _FENCE.finditer(markdown):
        line = markdown.count("\n", 0, fence.start()) + 1
        is_adjacent = not markdown[end : fence.start()].strip()
        found.append(Block(fence[2], textwrap.dedent(fence[3]), line, is_adjacent))
        end = fence.end()
    return found


def prose(markdown: str) -> str:
    return _FENCE.sub("", markdown)


def matches(shown: str, printed: str) -> bool:
    pattern = ".*".join(map(re.escape, "".join(shown.split()).split("...")))
    return re.fullmatch(pattern, "".join(printed.split())) is not None


class Reader:
    """Someone who follows a page in `folder`, and afterwards stops the clusters that it started."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._names: dict[str, object] = {"__name__": "__main__"}
        path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
        self._variables = os.environ | {"PATH": path}
        (folder / ".venv").symlink_to(sys.prefix)

    def follow(self, markdown: str) -> None:
        found = blocks(markdown)
        try:
            for block, after in zip_longest(found, found[1:]):
                if block.language == "console":
                    self._type(block)
                elif block.language == "python":
                    is_shown = after and after.language == "text" and after.is_adjacent
                    _compare(block, after.text if is_shown else "", self._execute(block))
        finally:
            for each in self._names.values():
                if isinstance(each, graphtide.Client):
                    each.close()
            for config in self._folder.rglob("cluster.json"):
                local.down(config.parent)

    def _type(self, block: Block) -> None:
        _, *parts = _PROMPT.split(block.text)
        saved = self._folder / ".variables"
        for command, shown in zip(parts[::2], parts[1::2], strict=True):
            done = subprocess.run(
                ["bash", "-aeo", "pipefail", "-c", f"{command}\nenv -0 > {saved}"],
                cwd=self._folder,
                env=self._variables,
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
            )
            assert done.returncode == 0, f"line {block.line}: {command}\n{done.stdout}{done.stderr}"
            _compare(block, shown, done.stdout)
            self._variables = dict(re.findall("([^=]*)=([^\0]*)\0", saved.read_text()))

    def _execute(self, block: Block) -> str:
        program = compile("\n" * block.line + block.text, "the page", "exec")
        with contextlib.chdir(self._folder), contextlib.redirect_stdout(io.StringIO()) as printed:
            exec(program, self._names)
        return printed.getvalue()


def _compare(block: Block, shown: str, printed: str) -> None:
    if shown.strip():
        assert matches(shown, printed), f"line {block.line} shows\n{shown}\nbut prints\n{printed}"
