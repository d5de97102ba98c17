"""Recording small stopped clusters of an earlier release, for `test_earlier_releases.py`.

    python -m tests.cluster.recording NAME PYTHON [stores] [s3] [typed]

`PYTHON` is an interpreter that has that release installed. Each cluster has a batch that only its
snapshots hold, and one that only its log does. Its token guards nothing but such a test.
The typed one has two named writers, the rows that its release served, and a backup.
"""

import json
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from unittest.mock import patch

import numpy as np

from graphtide import Updates
from graphtide.metadata.storage import Bucket
from graphtide.model.checking import schema_of
from graphtide.model.files import save_program
from graphtide.protocol.updates import check
from graphtide.tables.graph_files import write_batch
from tests.cluster.test_commands import IDS, write_graph
from tests.cluster.waiting import eventually
from tests.programs import VERTEX_TYPES, typed_sage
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
TYPED_IDS, READ_TYPES = list(range(12)), ("buyer", "listing")

_WRITE_TYPED = f"""
import graphtide, json, sys
write = json.loads(sys.argv[2])
with graphtide.connect(sys.argv[1]) as client:
    updates = graphtide.Updates(**write["updates"])
    position = client.write(updates, writer=write["writer"], sequence=write["sequence"])
    reads = [client.read({TYPED_IDS}, type=each, at_least=position) for each in {READ_TYPES}]
    rows = [each.embeddings.tolist() for each in reads]
    print(json.dumps(write | dict(position=position, seen=client.seen(), embeddings=rows)))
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


def _typed_updates(seed: int, size: int, chances: list[float]) -> dict[str, list]:
    """With few pairs and weights, so that some removals find their edge."""
    random = np.random.default_rng(seed)
    src, steps = random.integers(len(TYPED_IDS), size=size), random.integers(-1, 2, size=size)
    kinds = random.choice(["buys", "sells", "knows"], size).tolist()
    types = [VERTEX_TYPES[each] for each in random.integers(len(VERTEX_TYPES), size=size)]
    return {
        "op": random.choice(4, size, p=chances).tolist(),
        "src": src.tolist(),
        "dst": ((src + steps) % len(TYPED_IDS)).tolist(),
        "kind": kinds,
        "features": [(random.integers(-8, 9, width) / 4).tolist() for _, width in types],
        "attributes": [[random.choice([0.5, -2.0])] if each == "buys" else None for each in kinds],
        "type": [name for name, _ in types],
    }


def _record_plain(python: str, root: Path, *options: str) -> None:
    graph = write_graph(root.with_suffix(".graph"))
    _run_cluster(python, root, lambda number: (_WRITE, number), "--graph", graph, *options)


def _record_in_s3(python: str, root: Path) -> None:
    with bucket_in_environment(root.parent) as bucket:
        _record_plain(python, root, "--s3", bucket.url)
        objects = objects_of(bucket)
        for found in objects.list("0").collect():
            (path := root / "objects" / found["path"]).parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(objects.get(found["path"]).bytes())


def _record_typed(python: str, root: Path) -> None:
    def script(number: int) -> tuple[str, str]:
        updates = _typed_updates(1 + number, 60, [0.45, 0.33, 0.2, 0.02])
        write = {"writer": f"{WRITER}-{number}", "sequence": 41, "updates": updates}
        return _WRITE_TYPED, json.dumps(write)

    program, graph, model = typed_sage("weighted"), root.with_suffix(".graph"), root.parent / "m"
    schema = schema_of(program, 1e4)
    model.write_bytes(save_program(program))
    loaded = Updates(**_typed_updates(0, 200, [0.6, 0, 0.4, 0]))
    write_batch(graph, "part", check(loaded, schema), schema)
    _run_cluster(python, root, script, "--graph", graph, "--model", model, has_backup=True)


def _run_cluster(
    python: str,
    root: Path,
    script: Callable[[int], tuple[str, object]],  # the code of a write, and its argument
    *options: object,
    has_backup: bool = False,
) -> None:
    folder = root / "cluster"

    def run(*words: object) -> bytes:
        return subprocess.check_output([python, *map(str, words)], cwd=root.parent)

    def command(*words: object) -> bytes:
        return run("-m", "graphtide", *words, "--dir", folder)

    def write(number: int) -> dict:
        code, argument = script(number)
        return json.loads(run("-c", code, folder, argument))

    def trimmed() -> int:
        return json.loads(command("status", "--json"))["sequencer"]["trimmed_position"]

    try:
        command("up", "--workers=2", "--cores=1", "--snapshot-interval=1", *options)
        writes = [write(0)]
        eventually(lambda: trimmed() >= writes[0]["position"])
        command("down")
        _amend(folder / "cluster.json", snapshot_interval_s=3600)
        command("up")
        writes.append(write(1))
        if has_backup:
            command("backup", root / "backup")
    finally:
        command("down")
    (root / "writes.json").write_text(json.dumps(writes))
    _amend(folder / "cluster.json", snapshot_interval_s=1)
    _amend(folder / "origin.json", graph="/graph")
    shutil.rmtree(folder / "cluster.run")


def _amend(path: Path, **fields: object) -> None:
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))


_RECORDERS = {"stores": _record_plain, "s3": _record_in_s3, "typed": _record_typed}


def main(release: str, python: str, *kinds: str) -> None:
    for kind in kinds or _RECORDERS:
        with tempfile.TemporaryDirectory() as name:
            _RECORDERS[kind](python, root := Path(name, kind))
            with tarfile.open(RECORDED / f"{release}-{kind}.tar.xz", "w:xz") as archive:
                archive.add(root, ".")


if __name__ == "__main__":
    main(*sys.argv[1:])
