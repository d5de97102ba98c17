"""No format changes unless its number does, and what older formats stored can still be read."""

import ast
from pathlib import Path

import msgspec
import pytest
from msgspec import inspect

import graphtide
from graphtide.client.read.min_positions import MinPositions
from tests.protocol.recording import (
    RECORDED,
    Format,
    all_formats,
    describe,
    incompatibilities,
    walk,
)

PACKAGE = Path(graphtide.__file__).parent
FORMATS = all_formats()
each_format = pytest.mark.parametrize("current", FORMATS, ids=[each.name for each in FORMATS])

# These belong to NATS, to HTTP, to model files, or to one process and its children.
OTHER_FOLDERS = {"lab", "gateway", "model"}
OTHER_STRUCTS = {
    *("_PandasMetadata", "_Range"),
    *("Shortage", "WriteCost"),  # only shown
    *("Query", "Read"),  # which never leave a client
    *("CompileRequest", "Signature", "Signatures"),  # of the compiler
    *("_RaftReport", "_StreamDetail", "_AccountDetail", "_Storage", "_StorageReport"),
    *("Purge", "_PurgeEntry", "_GroupSettings"),  # in NATS's own files
    *(
        "_Refusal",
        "_Confirmation",
        "StreamHealth",
        "_Versioned",
        "_Identified",
        "Update",
        "BackupManifest",
        "FolderIdentity",
        "_Launched",
    ),
    *("ServerConfig", "RelayConfig", "SequencerConfig", "StoreConfig", "WorkerConfig"),
    *("ClusterStatus", "NodeStatus", "Answers", "SequencerStatus", "SnapshotStatus"),
    *("ProxyConfig", "Login", "Greeter", "_Get", "_Scan", "_Latest"),
    "_Hosted",  # in a run folder, like the programs' configurations
    *("_Settings", "_JetStream", "_SettingsReport"),
    *("_Segment", "Rates", "LogLocation", "_Envelope", "_Source", "_KeySchema", "_Field"),
    *("Change", "Transaction", "TransactionCommit"),
    *("ModelState", "ModelSummary", "VertexTypeSummary", "EdgeTypeSummary"),
}


@each_format
def test_a_format_is_as_it_was_recorded(current: Format) -> None:
    file = current.file(current.number)
    assert file.exists(), "record the new format: python -m tests.protocol.recording"
    assert current.lines() == file.read_text().splitlines(), (
        f"the {current.name} format has changed. Raise its number, and record it with "
        f"`python -m tests.protocol.recording`. Only if no release has {file.name} may you delete "
        "that file instead, and record it again."
    )


@each_format
def test_a_format_reads_all_that_the_older_ones_which_it_opens_have_stored(current: Format) -> None:
    for number in range(current.oldest, current.number):
        old = current.file(number).read_text().splitlines()
        assert incompatibilities(old, current.lines()) == [], f"of format {number}"


def test_no_number_has_fallen_below_a_recorded_one() -> None:
    numbers = {each.name: each.number for each in FORMATS}
    for file in RECORDED.iterdir():
        name, number = file.stem.split("-")
        assert int(number) <= numbers[name]


def test_every_struct_is_part_of_a_format_or_known_not_to_be() -> None:
    parts = [part for each in FORMATS for part in (*each.stored.values(), *each.sent.values())]
    types = [inspect.type_info(part) for part in parts if not isinstance(part, list)]
    recorded = {found.__name__ for kind in types for _, _, found in walk("", kind) if found}
    defined = {
        node.name
        for path in PACKAGE.rglob("*.py")
        if path.relative_to(PACKAGE).parts[0] not in OTHER_FOLDERS
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.ClassDef) and "msgspec.Struct" in map(ast.unparse, node.bases)
    }
    assert defined - recorded - OTHER_STRUCTS == set()


def test_a_seen_token_of_the_first_release_is_adopted() -> None:
    positions = MinPositions(2)
    positions.adopt("R1RzMnicY2eAAB1GCA0AAecANQ==")
    assert (positions[0], positions[1]) == (7, 300)


class Original(msgspec.Struct):
    name: str
    count: int = 0


class Renamed(msgspec.Struct):
    title: str = msgspec.field(name="name")
    count: int = 0


def stored(*fields: tuple, array_like: bool = False) -> list[str]:
    return list(describe("stored x", msgspec.defstruct("X", fields, array_like=array_like)))


def test_renaming_a_class_or_a_field_that_keeps_its_encoded_name_changes_nothing() -> None:
    assert list(describe("x", Renamed)) == list(describe("x", Original))
    assert stored(("a", int), array_like=True) == stored(("b", int), array_like=True)


@pytest.mark.parametrize(
    ("fields", "is_compatible"),
    [
        ([("name", str), ("count", int, 0), ("added", int, 0)], True),
        ([("name", str | None, None), ("count", int, 0)], True),
        ([("name", str), ("added", int), ("count", int, 0)], False),
        ([("name", str), ("total", int, 0)], False),
        ([("name", str), ("count", int)], False),
        ([("name", bytes), ("count", int, 0)], False),
        ([("name", str)], False),
    ],
)
def test_each_change_to_a_struct_is_noticed_and_judged(fields: list, is_compatible: bool) -> None:
    old, new = list(describe("stored x", Original)), stored(*fields)
    assert new != old
    assert (incompatibilities(old, new) == []) == is_compatible
