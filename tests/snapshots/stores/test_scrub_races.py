"""A copy that is sent again while the scrub reads it."""

import pytest

from graphtide.snapshots.stores.blobs import Blob
from graphtide.snapshots.stores.folder import Folder
from graphtide.snapshots.stores.parts import as_parts, stored_bytes
from tests.snapshots.stores.test_intake import receive

BLOB = Blob(0, 0, 1, stored_bytes(5000), 0, seed="7" * 16)


@pytest.mark.parametrize("rot", [b"", b"rot"])
def test_what_is_found_in_the_old_file_says_nothing_of_the_new(tmp_path, rot, monkeypatch):
    folder, parts = Folder(tmp_path, 0), list(as_parts(BLOB, [memoryview(bytes(5000))]))
    receive(folder, parts)
    with (tmp_path / BLOB.name).open("r+b") as file:
        file.write(rot)
    rest = "graphtide.snapshots.stores.folder.rest"  # the scrub's, after its last read
    monkeypatch.setattr(rest, lambda *_, **__: receive(folder, parts))
    assert folder.find_damage(BLOB, lambda: 1e12) is None
    assert folder.verified() == {BLOB}
