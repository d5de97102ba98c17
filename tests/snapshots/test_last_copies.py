"""Every copy of a snapshot is damaged, but each part is still sound in some copy."""

import os
from pathlib import Path

import pytest

from graphtide.metadata.stores import Store
from graphtide.snapshots.stores import calls
from graphtide.snapshots.stores.blobs import Blob
from graphtide.snapshots.stores.parts import PART_BYTES
from graphtide.snapshots.stores.wire import StoreRequest
from tests.log.rig import TOKEN
from tests.snapshots.stores.servers import STORES, eventually
from tests.snapshots.test_snapshots import (  # noqa: F401
    NO_LOG,
    TWO_PARTS,
    Rig,
    loaded,
    partition,
    rig,
)


def flip(path: Path, part: int) -> None:
    content = bytearray(path.read_bytes())
    content[part * PART_BYTES + 100] ^= 1
    path.write_bytes(content)


def cut(path: Path, part: int) -> None:
    os.truncate(path, part * PART_BYTES + 100)


def counted(cluster: Rig, blob: Blob) -> int:
    """The stores that say that they have a copy."""
    stores = (Store("any", address, False) for address in cluster.stores.addresses)
    return sum(calls.has(store, StoreRequest(TOKEN, "has", blob)) for store in stores)


@pytest.mark.parametrize("spoil_the_end", [flip, cut])
def test_copies_that_are_damaged_in_different_parts_still_give_the_snapshot(
    rig,  # noqa: F811
    partition,  # noqa: F811
    spoil_the_end,
):
    assert rig.save(partition, 1, TWO_PARTS)
    rig.settles_on(partition, 1, TWO_PARTS)
    paths = [rig.stores.files(store, partition)[0] for store in STORES]
    blob = Blob.parse(paths[0].name)
    sound = b"".join(rig.get(blob))
    assert counted(rig, blob) == len(STORES)
    rig.stores.kill(*STORES)
    flip(paths[0], 0)
    flip(paths[1], 0)
    spoil_the_end(paths[2], 1)

    for log_urls in NO_LOG, rig.log.urls:
        rig.stores.start(*STORES, log_urls=log_urls)
        eventually(lambda: counted(rig, blob) == 0)
        is_whole = b"".join(rig.get(blob)) == sound
        assert is_whole

    assert rig.save(partition, 2)
    rig.settles_on(partition, 2)


def test_one_sound_copy_replaces_the_damaged(rig, partition):  # noqa: F811
    assert rig.save(partition, 1, TWO_PARTS)
    rig.settles_on(partition, 1, TWO_PARTS)
    paths = [rig.stores.files(store, partition)[0] for store in STORES]
    flip(paths[0], 1)
    cut(paths[1], 1)
    rig.settles_on(partition, 1, TWO_PARTS)
    assert counted(rig, Blob.parse(paths[0].name)) == len(STORES)
