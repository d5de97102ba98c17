"""Every copy of a snapshot is damaged, but each part is still sound in some copy."""

import time

import pytest

from graphtide.snapshots.stores.blobs import Blob, StorageError
from graphtide.snapshots.stores.parts import PART_BYTES
from tests.snapshots.stores.servers import STORES
from tests.snapshots.test_snapshots import NO_LOG, TWO_PARTS, loaded, rig  # noqa: F401

SCRUBBED_WITHIN_S = 30


@pytest.mark.xfail(
    raises=StorageError,
    strict=True,
    reason="a store deletes a damaged copy with its sound parts, even if no other copy is sound",
)
def test_copies_that_are_damaged_in_different_parts_still_give_the_snapshot(rig):  # noqa: F811
    assert rig.save(0, 1, TWO_PARTS)
    rig.settles_on(0, 1, TWO_PARTS)
    paths = [rig.stores.files(store, 0)[0] for store in STORES]
    blob = Blob.parse(paths[0].name)
    sound = b"".join(rig.get(blob))
    for store in STORES:
        rig.stores.kill(store)
    for path, part in zip(paths, (0, 0, 1), strict=True):
        content = bytearray(path.read_bytes())
        content[part * PART_BYTES + 100] ^= 1
        path.write_bytes(content)
    rig.stores.start(*STORES, log_urls=NO_LOG)
    deadline_s = time.monotonic() + SCRUBBED_WITHIN_S
    while any(path.exists() for path in paths) and time.monotonic() < deadline_s:
        time.sleep(0.1)
    assert b"".join(rig.get(blob)) == sound
