"""A backup loads only whole. So does a saved graph, but its owner may edit it."""

import itertools
import shutil
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest

from graphtide.metadata.topology import model_name
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Updates, check
from graphtide.tables import backups
from graphtide.tables.graph_files import write_batch
from graphtide.tables.inventory import (
    SAVED_LIST,
    discrepancy,
    list_files,
    new_list_id,
    take_inventory,
)

SCHEMA = Schema(2)
FIRST, SECOND = "edges/0.parquet", "edges/1.parquet"


def write(folder: Path, *, is_backup: bool) -> Path:
    """Two such folders have the same rows, and differ in their marks."""
    list_id = new_list_id()
    for name, ops in enumerate([[0, 2], [0, 0]]):
        updates = Updates(ops, [name, 5], [7, 8], features=np.ones((2, 2), np.float32))
        write_batch(folder, str(name), check(updates, SCHEMA), SCHEMA, list_id)
    if not is_backup:
        listed = list_files(folder, list_id, may_change=True)
        (folder / SAVED_LIST).write_bytes(msgspec.json.encode(listed))
        return folder
    for name in backups.MODEL, "writers":
        (folder / name).write_text(list_id)
    listed = msgspec.structs.asdict(list_files(folder, list_id, may_change=False))
    model = model_name(list_id.encode())
    manifest = backups.BackupManifest(position=1, model=model, feature_limit=9, **listed)
    (folder / backups.MANIFEST).write_bytes(manifest.encoded())
    return folder


def objection(*folders: Path) -> str | None:
    """That of one loader for each folder."""
    try:
        lists = list(filter(None, map(backups.files_listed_in, folders)))
    except InvalidInput as error:
        return str(error)
    found = [take_inventory(each, each.glob("*/*"), with_digests=True) for each in folders]
    return discrepancy(lists, list(itertools.chain(*found)))


@pytest.mark.parametrize("is_backup", [True, False], ids=["backup", "saved graph"])
@pytest.mark.parametrize("harm", ["delete", "swap"])
def test_no_subset_of_the_files_may_be_missing_or_anothers(tmp_path, is_backup, harm):
    whole, other = (write(tmp_path / name, is_backup=is_backup) for name in ("whole", "other"))
    names = [path.relative_to(whole) for path in whole.rglob("*") if path.is_file()]
    assert len(names) == (6 if is_backup else 4) and objection(whole) is None
    for size in range(1, len(names) + (harm == "delete")):  # all swapped are the other, whole
        for number, subset in enumerate(itertools.combinations(names, size)):
            copy = shutil.copytree(whole, tmp_path / f"{size}-{number}")
            for name in subset:
                (copy / name).unlink() if harm == "delete" else shutil.copy(
                    other / name, copy / name
                )
            assert objection(copy), subset


@pytest.mark.parametrize("is_backup", [True, False], ids=["backup", "saved graph"])
def test_files_may_be_renamed_and_divided_but_not_doubled(tmp_path, is_backup):
    first, second = write(tmp_path / "first", is_backup=is_backup), tmp_path / "second"
    (second / "edges").mkdir(parents=True)
    shutil.copy(first / SECOND, second / "edges/renamed.parquet")
    assert "has a file twice" in objection(first, second)
    (first / SECOND).unlink()
    assert objection(first, second) is None
    shutil.copy(first / FIRST, second / "edges/renamed.parquet")
    assert "has a file twice" in objection(first, second)
    assert "have different" in objection(first, write(tmp_path / "other", is_backup=is_backup))


@pytest.mark.parametrize("read", [pq.read_table, lambda path: pq.ParquetFile(path).read()])
def test_a_saved_graph_may_be_edited_and_added_to_but_a_backup_may_not(tmp_path, read):
    for is_backup in True, False:
        folder = write(tmp_path / str(is_backup), is_backup=is_backup)
        pq.write_table(read(folder / SECOND)[:1], folder / SECOND)
        pq.write_table(pq.read_table(folder / FIRST), folder / "edges/own.parquet")
        assert bool(objection(folder)) == is_backup


def test_rows_that_a_tool_has_written_elsewhere_need_no_list(tmp_path):
    (tmp_path / "own/edges").mkdir(parents=True)
    rows = pq.read_table(write(tmp_path / "backup", is_backup=True) / "edges")
    pq.write_table(rows, tmp_path / "own" / FIRST)
    assert objection(tmp_path / "own") is None


def test_every_flipped_bit_of_a_backups_list_is_refused(tmp_path):
    path = write(tmp_path, is_backup=True) / backups.MANIFEST
    whole, accepted = path.read_bytes(), []
    assert objection(tmp_path) is None
    for place, bit in itertools.product(range(len(whole)), range(8)):
        path.write_bytes(whole[:place] + bytes([whole[place] ^ 1 << bit]) + whole[place + 1 :])
        accepted += [(place, bit)] * (objection(tmp_path) is None)
    assert accepted == []


def test_a_list_from_before_checksums_is_accepted(tmp_path):
    path = write(tmp_path, is_backup=True) / backups.MANIFEST
    fields = msgspec.json.decode(path.read_bytes()) | {"format": 1}
    del fields["checksum"]
    path.write_bytes(msgspec.json.encode(fields))
    assert objection(tmp_path) is None


def test_a_folder_with_no_list_and_no_trace_of_a_backup_is_taken_as_whole(tmp_path):
    """An assumption: journal/bugs/known_k03_old_backup_without_its_list.md."""
    write_batch(tmp_path, "00000", check(Updates(0, [1], [2]), SCHEMA), SCHEMA)
    file = tmp_path / "edges/00000.parquet"
    pq.write_table(pq.read_table(file).replace_schema_metadata(), file)
    assert objection(tmp_path) is None


@pytest.mark.parametrize("trace", ["model", "metadata"])
def test_an_unmarked_backup_that_has_lost_its_list_is_refused(tmp_path, trace):
    write_batch(tmp_path, "00000", check(Updates(0, [1], [2]), SCHEMA), SCHEMA)
    file = tmp_path / "edges/00000.parquet"
    if trace != "metadata":
        pq.write_table(pq.read_table(file).replace_schema_metadata(), file)
    if trace == "model":
        (tmp_path / backups.MODEL).touch()
    assert "backup.json or saved.json is missing" in (objection(tmp_path) or "")
    file.rename(file.with_stem("mine"))
    assert objection(tmp_path) is None
