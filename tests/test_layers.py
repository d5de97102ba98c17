"""An update travels one way through the package, so imports only point down the list of layers."""

import ast
import graphlib
import re
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import pytest

import graphtide
import graphtide.log

PACKAGE = Path(graphtide.__file__).parent
LAYERS = [
    "cli",
    "pyg",
    "connectors",
    "cluster",
    "gateway",
    "node",
    "client",
    "tables",
    "snapshots",
    "metadata",
    "log",
    "dataflow",
    "graph",
    "model",
    "kernels",
    "system",
    "protocol",
]
WITHOUT_IO = ["dataflow", "graph", "model", "kernels"]
STORAGE_MODULES = {"blocks", "directories", "hubs", "lists", "pages"}
STORAGE_FIELDS = (
    r"(?<!graphtide\.)graph\.(?:lists|hubs|index|raw_features)\b|\.(?:words|directories)\["
)
IO_MODULES = {"asyncio", "nats", "obstore", "socket", "subprocess", "time", "uvloop"}


def imports(layer: str) -> Iterator[tuple[str, list[str]]]:
    """Each import of a layer, also inside functions, as (where, the parts of the dotted name)."""
    for path in sorted((PACKAGE / layer).rglob("*.py")):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import | ast.ImportFrom):
                where = f"{path.relative_to(PACKAGE)}:{node.lineno}"
                assert not getattr(node, "level", 0), f"{where} is a relative import"
                module = f"{node.module}." if isinstance(node, ast.ImportFrom) else ""
                yield from ((where, (module + alias.name).split(".")) for alias in node.names)


def layer_of(parts: list[str]) -> str:
    """The package's front page counts as the highest layer that it exports."""
    return parts[1] if len(parts) > 1 and parts[1] in LAYERS else "client"


def test_every_package_is_a_layer() -> None:
    assert {path.parent.name for path in PACKAGE.glob("*/__init__.py")} == set(LAYERS)


@pytest.mark.parametrize("layer", LAYERS)
def test_imports_only_point_down(layer: str) -> None:
    above = LAYERS[: LAYERS.index(layer)]
    assert [
        where
        for where, parts in imports(layer)
        if parts[0] == "graphtide" and layer_of(parts) in above
    ] == []


@pytest.mark.parametrize("layer", [layer for layer in LAYERS if layer != "log"])
def test_the_log_is_used_only_through_the_modules_that_its_header_lists(layer: str) -> None:
    listed = re.findall(r"^- (.*?):", graphtide.log.__doc__, re.MULTILINE)
    interface = set(re.findall(r"\w+", " ".join(listed)))
    assert "registry" in interface and "nats" not in interface
    assert [
        where
        for where, parts in imports(layer)
        if parts[:2] == ["graphtide", "log"] and interface.isdisjoint(parts[2:3])
    ] == []


def test_only_two_modules_reach_into_what_rests_on_the_servers_internals() -> None:
    inner = ["graphtide", "log", "nats", "server"]
    files = {where.partition(":")[0] for where, parts in imports("") if parts[:4] == inner}
    outside = {file for file in files if not file.startswith("log/nats/server/")}
    assert outside == {"log/server.py", "log/stream_replicas.py"}


def test_no_modules_import_each_other_in_a_circle() -> None:
    files = {str(path.relative_to(PACKAGE)) for path in PACKAGE.rglob("*.py")}
    imported = defaultdict(set)
    for where, parts in imports(""):
        if parts[0] == "graphtide":
            candidates = {"/".join(parts[1:end]) + ".py" for end in (len(parts), -1)}
            imported[where.partition(":")[0]] |= candidates & files
    assert "dataflow/worker.py" in imported["node/worker/driver.py"]
    graphlib.TopologicalSorter(imported).prepare()  # which raises with the circle


@pytest.mark.parametrize("layer", ["pyg", "connectors"])
def test_data_goes_in_and_out_without_the_clusters_manager(layer: str) -> None:
    assert [where for where, parts in imports(layer) if parts[:2] == ["graphtide", "cluster"]] == []


def test_each_public_class_has_a_name_of_its_own() -> None:
    files = defaultdict(list)
    for path in PACKAGE.rglob("*.py"):
        for node in ast.parse(path.read_text()).body:
            if isinstance(node, ast.ClassDef) and not node.name.startswith("_"):
                files[node.name].append(str(path.relative_to(PACKAGE)))
    assert files["Worker"] == ["dataflow/worker.py"]
    assert {name: found for name, found in files.items() if len(found) > 1} == {}


def test_the_product_never_imports_the_lab() -> None:
    assert [where for where, parts in imports("") if parts[0] == "graphtide_lab"] == []


@pytest.mark.parametrize("layer", WITHOUT_IO)
def test_the_core_has_no_sockets_or_clocks(layer: str) -> None:
    assert [where for where, parts in imports(layer) if parts[0] in IO_MODULES] == []


@pytest.mark.parametrize("layer", LAYERS[: LAYERS.index("graph")])
def test_only_the_graph_knows_how_it_is_stored(layer: str) -> None:
    """Others go through `graph.views`, and the functions of `graph.adjacency.cells`."""
    imported = [
        where
        for where, parts in imports(layer)
        if parts[:2] == ["graphtide", "graph"] and not STORAGE_MODULES.isdisjoint(parts[2:4])
    ]
    reached = [
        f"{path.relative_to(PACKAGE)}: {found}"
        for path in (PACKAGE / layer).rglob("*.py")
        for found in re.findall(STORAGE_FIELDS, path.read_text())
    ]
    assert imported + reached == []


@pytest.mark.parametrize("layer", ["client", "tables", "metadata", "log", "system", "protocol"])
def test_a_client_has_no_property_whose_lock_a_forked_child_could_inherit(layer: str) -> None:
    locking = r"functools(\.| import .*)cached_property"
    files = (PACKAGE / layer).rglob("*.py")
    assert [file.name for file in files if re.search(locking, file.read_text())] == []
