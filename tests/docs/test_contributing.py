"""`CONTRIBUTING.md` names code that exists, and its connector works."""

import ast
import re
from pathlib import Path

from graphtide.protocol.schema import Schema
from tests.connectors.fakes import Scene
from tests.docs.pages import blocks

ROOT = Path(__file__).parents[2]
GUIDE = (ROOT / "CONTRIBUTING.md").read_text()


def defined_names(body: list[ast.stmt]) -> set[str]:
    names = set()
    for node in body:
        match node:
            case ast.ClassDef(name=name):
                names |= {name, *(f"{name}.{member}" for member in defined_names(node.body))}
            case ast.FunctionDef(name=name) | ast.AsyncFunctionDef(name=name):
                names.add(name)
            case ast.Assign(targets=[ast.Name(id=name)]) | ast.AnnAssign(target=ast.Name(id=name)):
                names.add(name)
    return names


def test_each_name_is_defined_in_the_file_that_it_links_to() -> None:
    cited = re.findall(r"\[`([\w.]+)(?<!\.py)`\]\((\S+\.py)\)", GUIDE)
    assert cited
    for name, path in cited:
        assert name in defined_names(ast.parse((ROOT / path).read_text()).body), path


def test_the_connector_applies_each_pair_once(monkeypatch, tmp_path: Path) -> None:
    names = {}
    exec(next(block.text for block in blocks(GUIDE) if "follow_pairs" in block.text), names)
    scene = Scene(monkeypatch, tmp_path, Schema(width=1), [])
    pairs = [(buyer, 100) for buyer in range(11)]
    for count in (6, 6, 11):
        names["follow_pairs"](scene.destination, pairs[:count])
        assert scene.cluster.edges == {(*pair, 0): 1 for pair in pairs[:count]}
