from contextlib import suppress
from types import SimpleNamespace

import pytest

from graphtide.snapshots.stores import folder as folder_module
from graphtide.snapshots.stores.blobs import Blob
from graphtide.snapshots.stores.folder import Folder


def test_an_upload_counts_only_until_it_breaks_off(tmp_path):
    folder = Folder(tmp_path, reserve_bytes=0)
    with suppress(TimeoutError), folder.receiving(Blob(0, 0, 1, 5000, 0), 5000, urgent=True):
        assert folder.upload_bytes == 5000
        raise TimeoutError
    assert folder.upload_bytes == 0


def test_a_copy_is_lent_during_its_download_and_for_a_while_after_one_that_breaks_off(
    tmp_path, monkeypatch
):
    folder, (whole, broken) = Folder(tmp_path, 0), (Blob(0, 0, n, 1, 0) for n in range(2))
    with suppress(ConnectionError), folder.lending(broken):
        raise ConnectionError
    with folder.lending(whole):
        assert folder.lent() == {whole, broken}
    assert folder.lent() == {broken}
    monkeypatch.setattr(folder_module, "time", SimpleNamespace(monotonic=lambda: 1e12))
    assert not folder.lent()


@pytest.fixture
def stored(tmp_path, monkeypatch):
    """A blob of three and a half steps of freeing."""
    monkeypatch.setattr(folder_module, "_FREE_BYTES", 1000)
    blob = Blob(0, 0, 1, size_bytes=3500, checksum=0)
    (tmp_path / blob.name).write_bytes(b"x" * blob.size_bytes)
    return blob


def test_a_deleted_copy_loses_its_name_at_once_and_its_room_in_steps(tmp_path, stored, monkeypatch):
    folder, at_rests = Folder(tmp_path, reserve_bytes=0), []
    with (tmp_path / stored.name).open("rb") as unlocked:

        def rest(_seconds):
            at_rests.append((folder.blobs(), len(unlocked.read())))
            unlocked.seek(0)

        monkeypatch.setattr(folder_module.time, "sleep", rest)
        folder.delete(stored)
    assert at_rests == [(set(), size_bytes) for size_bytes in (3000, 2000, 1000, 0)]


def test_deleting_a_copy_does_not_disturb_its_reader(tmp_path, stored):
    folder = Folder(tmp_path, reserve_bytes=0)
    with folder.open(stored) as reading:
        folder.delete(stored)
        assert not folder.blobs()
        assert reading.read() == b"x" * stored.size_bytes
    folder.delete(stored)
    with pytest.raises(FileNotFoundError):
        folder.open(stored)


def test_deleting_a_copy_leaves_its_hard_links_whole(tmp_path, stored):
    (tmp_path / "backup").hardlink_to(tmp_path / stored.name)
    Folder(tmp_path, reserve_bytes=0).delete(stored)
    assert (tmp_path / "backup").stat().st_size == stored.size_bytes
