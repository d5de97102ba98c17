"""Uploads to a folder that are cut off, by a crash or by a power cut."""

import os
import shutil
from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from graphtide.log.health import LEFT_FOR_LOG_BYTES
from graphtide.log.nats.server.disk import LogDisk
from graphtide.snapshots.stores.blobs import Blob, StorageError
from graphtide.snapshots.stores.folder import Folder
from graphtide.snapshots.stores.parts import CONTENT_BYTES, as_parts, count_parts, stored_bytes
from graphtide.snapshots.stores.wire import BlobBusy

BLOB = Blob(0, 0, 1, stored_bytes(2 * CONTENT_BYTES + 5000), 0, seed="7" * 16)


@pytest.fixture(scope="module")
def parts():
    content = np.random.default_rng(0).bytes(2 * CONTENT_BYTES + 5000)
    return list(as_parts(BLOB, [memoryview(content)]))


def receive(folder, parts, blob=BLOB.begun):
    """Returns how many parts the folder had."""
    with folder.receiving(blob, BLOB.size_bytes, urgent=True) as intake:
        first = intake.parts
        for part in parts[first:]:
            intake.add(part)
    return first


@pytest.mark.parametrize("size_bytes", [0, 1, CONTENT_BYTES - 1, CONTENT_BYTES, CONTENT_BYTES + 1])
def test_a_blob_of_any_size_ends_with_a_short_part(tmp_path, size_bytes):
    blob, folder = replace(BLOB, size_bytes=stored_bytes(size_bytes)), Folder(tmp_path, 0)
    made = list(as_parts(blob, [memoryview(bytes(size_bytes))]))
    receive(folder, made)
    assert len(made) == count_parts(blob) and folder.verified() == {blob}
    assert folder.find_damage(blob, lambda: 1e12) is None


def test_a_power_cut_at_any_sync_loses_no_part_that_was_confirmed(tmp_path, parts, monkeypatch):
    """Of the pages written since the last sync, a random half reach the disk."""

    def cut_power_and_then_sync(descriptor):
        nonlocal synced
        written = np.frombuffer(os.pread(descriptor, BLOB.size_bytes, 0), np.uint8)
        reached = random.integers(2, size=len(written) // 4096 + 1, dtype=bool).repeat(4096)
        disks.append((intake.parts, np.where(reached[: len(written)], written, synced).tobytes()))
        synced = written

    random, synced, disks = np.random.default_rng(0), np.uint8(0), []
    with Folder(tmp_path, 0).receiving(BLOB.begun, BLOB.size_bytes, urgent=True) as intake:
        (name,) = (path.name for path in tmp_path.iterdir())
        monkeypatch.setattr(os, "fdatasync", cut_power_and_then_sync)
        for part in parts:
            intake.add(part)
    monkeypatch.undo()
    assert {confirmed for confirmed, _ in disks} == {0, 1, 2}
    for confirmed, disk in disks:
        (tmp_path / BLOB.name).rename(tmp_path / name).write_bytes(disk)
        folder = Folder(tmp_path, 0)
        assert not folder.blobs()
        assert receive(folder, parts) == confirmed
        assert ((tmp_path / BLOB.name).read_bytes() == b"".join(parts)) is True


def test_a_copy_that_was_resumed_after_a_restart_counts_only_once_it_is_scrubbed(tmp_path, parts):
    receive(Folder(tmp_path, 0), parts[:2])
    with next(tmp_path.iterdir()).open("r+b") as file:
        file.write(b"rot")
    assert receive(folder := Folder(tmp_path, 0), parts, BLOB) == 2
    assert folder.blobs() == {BLOB} and not folder.verified()
    assert folder.find_damage(BLOB, lambda: 1e12) == "its checksum is wrong"


def test_a_part_of_another_blob_or_from_another_place_is_refused(tmp_path, parts):
    for blob, wrong in (BLOB, parts[1:]), (replace(BLOB, seed="8" * 16), parts):
        with pytest.raises(StorageError, match="not those of"):
            receive(Folder(tmp_path, 0), wrong, blob.begun)
    assert not list(tmp_path.iterdir())


def test_a_second_sender_is_told_to_wait_and_disturbs_nothing(tmp_path, parts):
    folder = Folder(tmp_path, 0)
    with folder.receiving(BLOB.begun, 0, urgent=True) as intake:
        with pytest.raises(BlobBusy):
            receive(folder, parts, BLOB)
        folder.delete_idle_uploads(idle_s=0)
        for part in parts:
            intake.add(part)
    assert folder.verified() == {BLOB}


def test_an_upload_that_broke_off_gives_up_its_room_only_when_that_is_needed(tmp_path, parts):
    receive(Folder(tmp_path, 0), parts[:1])
    (folder := Folder(tmp_path, 0)).make_room(1)
    folder.delete_idle_uploads()
    assert folder.unfinished() == {BLOB.begun}
    with suppress(StorageError):
        folder.make_room(2**60)
    assert not list(tmp_path.iterdir())


def test_the_room_of_an_upload_that_broke_off_is_offered_before_it_is_freed(
    tmp_path, parts, monkeypatch
):
    receive(folder := Folder(tmp_path, 0), parts[:1])
    monkeypatch.setattr(Folder, "free_bytes", 0)
    folder.expect_room(folder.upload_bytes)
    with pytest.raises(StorageError, match="no room"):
        folder.expect_room(folder.upload_bytes + 1)
    with folder.receiving(BLOB.begun, 0, urgent=True), pytest.raises(StorageError, match="no room"):
        folder.expect_room(1)
    assert folder.unfinished() == {BLOB.begun}


@pytest.mark.parametrize(
    ("files", "needed_bytes"),
    [
        ({"p0-l0-t1": 1000}, 2000),
        ({"p0-l0-t1": 1000, "p0-l0-t2.partial": 900}, 200),
        ({"p0-l0-t1": 1000, "p0-l0-t2": 1000}, 0),
        ({"p0-l0-t1.deleted": 600, "p0-l0-t2": 1000}, 800),
        ({"p0-l0-t1": 1000, "p1-l0-t2.partial": 5000}, 2000),
        ({"p0-l0-t1": 1000, "p0-l0-t1.overflow": 0, "p0-l1-t1": 10}, 20),
    ],
)
def test_the_log_keeps_no_room_for_a_snapshot_that_has_its_own(tmp_path, files, needed_bytes):
    for name, size_bytes in files.items():
        (tmp_path / name).write_bytes(bytes(size_bytes))
    with_store, without = (LogDisk(tmp_path, each).space() for each in (tmp_path, None))
    assert with_store.needed_bytes - without.needed_bytes == needed_bytes


def test_the_log_keeps_no_room_for_the_successor_of_an_overflow_copy(tmp_path, parts):
    folder = Folder(tmp_path, 0)
    folder.is_overflow = lambda *_: True
    receive(folder, parts)
    assert Folder(tmp_path, 0).blobs() == folder.verified() == {BLOB}
    assert len({LogDisk(tmp_path, each).space().needed_bytes for each in (tmp_path, None)}) == 1
    folder.delete(BLOB)
    assert not list(tmp_path.iterdir())


def test_a_successor_fits_after_a_burst_has_eaten_into_the_logs_reserve(
    tmp_path, parts, monkeypatch
):
    folder, disk_bytes = Folder(tmp_path, LEFT_FOR_LOG_BYTES), 2 * BLOB.size_bytes
    monkeypatch.setattr(Folder, "free_bytes", property(lambda _: disk_bytes - folder.upload_bytes))
    with pytest.raises(StorageError, match="no room"):  # a first snapshot frees nothing
        receive(folder, parts)
    (tmp_path / replace(BLOB, upload_id=0).name).touch()
    disk_bytes -= 1
    with pytest.raises(StorageError, match="no room"):
        receive(folder, parts)
    disk_bytes += 1
    receive(folder, parts)
    assert folder.verified() == {BLOB}


@pytest.fixture
def disk(tmp_path, monkeypatch):
    """It has a copy of `BLOB`'s predecessor. `size_bytes` is what the log has left of it."""
    (tmp_path / replace(BLOB, upload_id=0).name).write_bytes(bytes(BLOB.size_bytes))
    disk = SimpleNamespace(
        size_bytes=1 << 30, used=lambda: sum(path.stat().st_size for path in tmp_path.iterdir())
    )
    monkeypatch.setattr(
        shutil, "disk_usage", lambda _: SimpleNamespace(free=disk.size_bytes - disk.used())
    )
    return disk


def test_a_successor_fits_after_a_burst_has_taken_all_the_free_room(tmp_path, parts, disk):
    Folder(tmp_path, LEFT_FOR_LOG_BYTES).hold_room()
    disk.size_bytes = disk.used()
    restarted = Folder(tmp_path, LEFT_FOR_LOG_BYTES)
    restarted.hold_room()
    restarted.expect_room(BLOB.size_bytes, restarted.borrowed_bytes(BLOB, BLOB.size_bytes))
    receive(restarted, parts)
    assert BLOB in restarted.verified()
    assert disk.used() <= disk.size_bytes


def test_room_is_held_only_on_a_nearly_full_disk_and_never_stops_writes(tmp_path, disk):
    folder, log = Folder(tmp_path, LEFT_FOR_LOG_BYTES), LogDisk(tmp_path, tmp_path)
    just_enough = log.space().needed_bytes + disk.used()
    for disk.size_bytes, is_held in (just_enough, False), (1 << 30, True), (1 << 40, False):
        before = log.space()
        folder.hold_room()
        assert (disk.used() > BLOB.size_bytes, log.space()) == (is_held, before)


@pytest.mark.xfail(strict=True, raises=StorageError, reason="room is held only for a successor")
def test_a_first_snapshot_fits_after_a_burst_has_taken_all_the_free_room(tmp_path, parts, disk):
    folder = Folder(tmp_path, LEFT_FOR_LOG_BYTES)
    folder.delete(replace(BLOB, upload_id=0))
    folder.hold_room()
    disk.size_bytes = disk.used()
    receive(folder, parts)
    assert BLOB in folder.verified()
