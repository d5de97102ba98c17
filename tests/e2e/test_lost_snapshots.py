"""An idle cluster whose only snapshot is deleted says so, and saves another."""

import contextlib
from pathlib import Path

import numpy as np
import pytest

import graphtide
from graphtide.cluster.local import commands as local
from graphtide.metadata.storage import Bucket
from tests.cluster.waiting import eventually
from tests.snapshots.stores.servers import export_keys, objects_of, s3_server


@pytest.fixture(params=["stores", "bucket"])
def bucket(request, tmp_path, monkeypatch):
    with s3_server(tmp_path) if request.param == "bucket" else contextlib.nullcontext() as found:
        if found:
            export_keys(found, monkeypatch)
        yield found


def stored(folder: Path, bucket: Bucket | None) -> set:
    if bucket is None:
        return set(folder.glob("nodes/*/snapshots/p*"))
    return {each["path"] for each in objects_of(bucket).list("0").collect()}


def delete(paths: set, bucket: Bucket | None) -> None:
    for path in paths:
        objects_of(bucket).delete(path) if bucket else path.unlink(missing_ok=True)


def test_a_snapshot_that_is_deleted_is_saved_again_though_nothing_is_written(tmp_path, bucket):
    def is_healthy_at(position: int) -> bool:
        found = local.status(folder)
        return found.amiss is None and found.snapshots[0].position >= position

    folder = tmp_path / "cluster"
    keyless = bucket and Bucket(bucket.url, {"endpoint": bucket.options["endpoint"]})
    options = local.ClusterOptions(workers=1, cores=1, snapshot_interval_s=1, bucket=keyless)
    with local.running(folder, options), graphtide.connect(folder) as client:
        position = client.add_edges([1], [2], timeout=60)
        before = client.read([1], at_least=position, timeout=60).embeddings
        eventually(lambda: is_healthy_at(position))
        eventually(
            lambda: (
                len({Path(each).parts[-1 - bool(bucket)] for each in stored(folder, bucket)}) == 1
            )
        )
        delete(deleted := stored(folder, bucket), bucket)
        eventually(lambda: stored(folder, bucket) - deleted)
        eventually(lambda: is_healthy_at(position))
        local.down(folder)
        local.up(folder)
        assert np.array_equal(client.read([1], at_least=position, timeout=60).embeddings, before)
