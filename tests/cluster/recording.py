"""Recording small stopped clusters of an earlier release, for `test_earlier_releases.py`.

    python -m tests.cluster.recording NAME PYTHON

`PYTHON` is an interpreter that has that release installed. Each cluster has a batch that only its
snapshots hold, and one that only its log does. Its token guards nothing but such a test.
"""

import json
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from unittest.mock import patch

from graphtide.metadata.storage import Bucket
from tests.cluster.test_commands import IDS, write_graph
from tests.cluster.waiting import eventually
from tests.snapshots.stores.servers import objects_of, s3_server

RECORDED = Path(__file__).with_name("recorded")
WRITER = "recorded"
EDGES = [(IDS.tolist(), IDS[::-1].tolist()), (IDS[:9].tolist(), IDS[5:14].tolist())]  # by sequence

_WRITE = f"""
import graphtide, json, sys
src, dst = {EDGES}[sequence := int(sys.argv[2])]
with graphtide.connect(sys.argv[1]) as client:
    position = client.add_edges(src, dst, writer={WRITER!r}, sequence=sequence)
    client.read(src, at_least=position)
    print(json.dumps(dict(position=position, seen=client.seen())))
"""


@contextmanager
def bucket_in_environment(folder: Path) -> Iterator[Bucket]:
    """So that the cluster's log does not hold the server's port."""
    with s3_server(folder) as bucket:
        names = {
            f"aws_{name.removeprefix('aws_')}": value for name, value in bucket.options.items()
        }
        with patch.dict(os.environ, {name.upper(): value for name, value in names.items()}):
            yield bucket


def _run_cluster(python: str, root: Path, *options: str) -> None:
    folder, graph = root / "cluster", write_graph(root.with_suffix(".graph"))

    def run(*words: object) -> bytes:
        return subprocess.check_output([python, *map(str, words)], cwd=graph)

    def command(*words: object) -> bytes:
        return run("-m", "graphtide", *words, "--dir", folder)

    def trimmed() -> int:
        return json.loads(command("status", "--json"))["sequencer"]["trimmed_position"]

    try:
        command(
            "up", "--workers=2", "--cores=1", "--snapshot-interval=1", "--graph", graph, *options
        )
        writes = [json.loads(run("-c", _WRITE, folder, 0))]
        eventually(lambda: trimmed() >= writes[0]["position"])
        command("down")
        _amend(folder / "cluster.json", snapshot_interval_s=3600)
        command("up")
        writes.append(json.loads(run("-c", _WRITE, folder, 1)))
    finally:
        command("down")
    (root / "writes.json").write_text(json.dumps(writes))
    _amend(folder / "cluster.json", snapshot_interval_s=1)
    _amend(folder / "origin.json", graph="/graph")
    shutil.rmtree(folder / "cluster.run")


def _amend(path: Path, **fields: object) -> None:
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))


def main(release: str, python: str) -> None:
    with tempfile.TemporaryDirectory() as name:
        stores, s3 = Path(name, "stores"), Path(name, "s3")
        _run_cluster(python, stores)
        with bucket_in_environment(Path(name)) as bucket:
            _run_cluster(python, s3, "--s3", bucket.url)
            objects = objects_of(bucket)
            for found in objects.list("0").collect():
                (path := s3 / "objects" / found["path"]).parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(objects.get(found["path"]).bytes())
        for root in stores, s3:
            with tarfile.open(RECORDED / f"{release}-{root.name}.tar.xz", "w:xz") as archive:
                archive.add(root, ".")


if __name__ == "__main__":
    main(*sys.argv[1:])
