"""The examples in the README and in docs/, run as they are written. `pages.py` has the rules."""

import re
from pathlib import Path

import pytest
from typer.main import get_command

from graphtide.cli.main import app
from graphtide_lab.cli.main import app as lab_app
from tests.docs.pages import Reader, blocks

ROOT = Path(__file__).parents[2]
PAGES = [ROOT / "README.md", *sorted(ROOT.glob("docs/*.md")), ROOT / "lab/benchmark.md"]
RUNNABLE = [page for page in PAGES if re.search("```(console|python)", page.read_text())]


@pytest.mark.parametrize("page", RUNNABLE, ids=lambda page: page.name)
def test_a_page_can_be_followed(page: Path, tmp_path: Path) -> None:
    Reader(tmp_path).follow(page.read_text())


def unknown_words(markdown: str) -> list[str]:
    """The commands and options, in blocks of any kind, that our two commands do not have."""
    text = "\n".join(block.text for block in blocks(markdown)).replace("\\\n", " ")
    unknown = []
    calls = r"^(?:\$ |\w+=\S+ |.*\| )*graphtide(-lab)? ([a-z][^#|>\n]*)"
    for is_lab, line in re.findall(calls, text, re.M):
        command, words = get_command(lab_app if is_lab else app), line.split()
        while words and words[0][0].isalpha() and hasattr(command, "commands"):
            if (name := words.pop(0)) not in command.commands:
                unknown.append(name)
            command = command.commands.get(name, command)
        known = {name for each in command.params for name in each.opts + each.secondary_opts}
        unknown += sorted(set(re.findall(r"--[a-z][\w-]*", line)) - known - {"--help"})
    return unknown


def test_every_command_and_option_shown_exists() -> None:
    assert {page.name: found for page in PAGES if (found := unknown_words(page.read_text()))} == {}
    wrong = "```sh\ngraphtide upp\ngraphtide up --dir a \\\n  [--colour red]\n```"
    assert unknown_words(wrong) == ["upp", "--colour"]


@pytest.mark.parametrize(
    "markdown",
    [
        "```console\n$ false | cat\n```",
        "```console\n$ WORD=one\n$ echo $WORD\ntwo\n```",
        "```python\nprint(1, 2, 3)\n```\n\n```text\n1 ... 2\n```",
        "<!--\n```python\nready = False\n```\n-->\n1. Then:\n   ```python\n   assert ready\n   ```",
    ],
)
def test_a_wrong_example_is_noticed(markdown: str, tmp_path: Path) -> None:
    with pytest.raises(AssertionError):
        Reader(tmp_path).follow(markdown)
