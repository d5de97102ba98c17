"""A graph in a bucket that changes, or throttles, while a loader fetches its share."""

import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from graphtide.cluster.loading import download
from graphtide.protocol.schema import Schema
from graphtide.snapshots.stores.blobs import StorageError
from tests.snapshots.stores.unreliable_s3 import UnreliableS3, unreliable_s3

KEY, OLD = "edges/orders.csv", b"src,dst\n1,2\n3,4\n"


@pytest.fixture
def s3(monkeypatch: pytest.MonkeyPatch) -> Iterator[UnreliableS3]:
    monkeypatch.setattr(download, "_RANGE_BYTES", len(OLD) // 2)
    with unreliable_s3() as server:
        server.objects[KEY] = OLD
        yield server


def fetch(s3: UnreliableS3, tmp_path: Path) -> tuple[int, bytes]:
    folder = Path(tempfile.mkdtemp(dir=tmp_path))
    listing, _ = download.download_share(s3.bucket, Schema(width=4), 0, 1, folder, lambda: None)
    return listing, (folder / KEY).read_bytes()


@pytest.mark.parametrize("new", [b"dst,src\n1,2\n5,6\n", OLD + b"5,6\n"], ids=["alike", "longer"])
@pytest.mark.parametrize(
    ("ranges_read", "lacks"), [(0, None), (1, None), (0, "heeds_conditions"), (1, "lists_tags")]
)
def test_an_object_that_is_replaced_fails_the_load(s3, tmp_path, new, ranges_read, lacks):
    def replace(kind: str) -> None:
        if kind == "GET" and s3.served["GET"] == ranges_read:
            s3.objects[KEY] = new

    s3.refusal = replace
    if lacks:
        setattr(s3, lacks, False)
    with pytest.raises(StorageError, match=f"changed while .*s3://b/{KEY} was replaced"):
        fetch(s3, tmp_path)
    assert fetch(s3, tmp_path)[1] == new


@pytest.mark.parametrize("key", [KEY, "columns.toml", "saved.json"])
def test_loaders_that_list_different_versions_disagree(s3, tmp_path, key):
    s3.objects[key] = OLD
    first, again = fetch(s3, tmp_path)[0], fetch(s3, tmp_path)[0]
    s3.objects[key] = OLD.replace(b"4", b"5")
    assert first == again != fetch(s3, tmp_path)[0]


@pytest.mark.parametrize("throttled", ["LIST", "GET"])
def test_throttling_is_outlasted(s3, tmp_path, throttled):
    refusals = iter([(503, "SlowDown")] * 9)  # the library gives up at the fourth
    s3.refusal = lambda kind: next(refusals, None) if kind == throttled else None
    assert fetch(s3, tmp_path)[1] == OLD


def test_a_refusal_is_not_repeated(s3, tmp_path):
    refusals = iter([(403, "AccessDenied")])
    s3.refusal = lambda kind: next(refusals, None) if kind == "GET" else None
    with pytest.raises(StorageError, match="AccessDenied"):
        fetch(s3, tmp_path)
