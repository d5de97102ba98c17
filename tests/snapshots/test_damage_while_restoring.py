"""A large snapshot that is damaged in its middle stops at most one restore."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from graphtide.graph.snapshot.snapshot import InMemory
from graphtide.graph.snapshot.writing import take_image
from graphtide.graph.vertex_cut import SplitList
from graphtide.metadata.topology import Layout
from graphtide.snapshots import saving
from graphtide.snapshots.own_disk import NO_DISK, OwnDisk
from graphtide.snapshots.stores.blobs import StorageError
from tests.graph.snapshot.test_snapshots import random_graph
from tests.keys import PARTITIONER


class DamagedBeforeItsEnd(InMemory):
    def read(self, offset, count):
        if offset and offset + count < self.size_bytes:
            raise StorageError("no copy of this part is sound")
        return super().read(offset, count)


def test_after_a_restore_that_did_not_end_the_snapshot_is_looked_through(tmp_path, monkeypatch):
    whole = bytearray().join(take_image(random_graph(100, 1000), 0).pieces())
    content = DamagedBeforeItsEnd(memoryview(whole))
    monkeypatch.setattr(saving, "FETCHED_AT_ONCE_BYTES", 0)
    monkeypatch.setattr(saving, "Registry", Mock())
    monkeypatch.setattr(saving, "read_split_list", AsyncMock(return_value=SplitList()))
    monkeypatch.setattr(saving.Snapshots, "open", AsyncMock(return_value=(None, content)))

    def fetch(disk):
        snapshots = saving.Snapshots(Mock(), Layout(0, 1), Mock(), PARTITIONER, disk)
        return asyncio.run(snapshots.fetch(0, is_alone=True))

    disk = OwnDisk(cache=tmp_path / "cache")
    assert fetch(disk).found == []
    for each in (disk, disk, NO_DISK):
        with pytest.raises(StorageError):
            fetch(each)
    disk.end_restoring()
    assert fetch(disk).found == []
