"""Upgrade a cluster from a real earlier release, and try that release against it afterwards.

    python -m graphtide_lab.runners.upgrade 86ecb11

Run it from the repository's root. The release is taken from the history, and runs on the installed
dependencies. Given several, the cluster goes through each in turn. It takes a few minutes, most of
them to compile.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

ROWS = 5000  # in each file


class Release:
    """The commands of one commit, or of the installed package, on one cluster."""

    def __init__(self, folder: Path, commit: str | None = None) -> None:
        self._name, self._folder, self._environment = commit or "new", folder, dict(os.environ)
        if commit:
            source = folder.with_name(commit)
            source.mkdir()
            archive = ["git", "archive", commit, "src"]
            subprocess.run(
                ["tar", "-xC", source], input=subprocess.check_output(archive), check=True
            )
            self._environment["PYTHONPATH"] = str(source / "src")

    def start(self, command: str, *words: object) -> subprocess.Popen[str]:
        arguments = [*command.split(), "--dir", str(self._folder), *map(str, words)]
        return subprocess.Popen(
            [sys.executable, "-m", "graphtide", *arguments],
            env=self._environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def run(self, command: str, *words: object, refusal: str = "") -> None:
        """The command must succeed, or else fail with these words."""
        process = self.start(command, *words)
        output = process.communicate()[0].strip()
        print(f"{self._name} {command}: {output.splitlines()[-1]}", flush=True)
        if bool(process.returncode) != bool(refusal) or refusal not in output:
            raise AssertionError(output)


def edges_file(folder: Path, number: int) -> Path:
    path, ids = folder / f"{number}.parquet", np.arange(ROWS) + number * ROWS
    zeros = np.zeros(ROWS, np.uint8)
    pq.write_table(pa.table({"op": zeros, "src": ids, "dst": ids // 7, "kind": zeros}), path)
    return path


def upgrade(temp: Path, releases: list[Release], new: Release) -> None:
    finished, interrupted = edges_file(temp, 0), edges_file(temp, 1)
    first, old = releases[0], releases[-1]
    first.run("up", "--workers", 2, "--snapshot-interval", 2)
    first.run("ingest", finished, "--batch-rows", 1000)
    for later in releases[1:]:
        later.run("down")
        later.run("up")
    new.run("up", refusal="older release")
    new.run("status", refusal="has format")
    new.run("ingest", finished, refusal="has format")

    # This one stays connected through the upgrade, and has a finished file still to come.
    straggler = old.start("ingest", interrupted, finished, "--rate", 300)
    try:
        time.sleep(6)
        new.run("down")
        new.run("up")
        time.sleep(ROWS / 300)
    finally:
        straggler.terminate()
        output = straggler.communicate()[0]
    if "Ingested" in output:
        raise AssertionError(f"the old release went on writing after the upgrade: {output}")
    for release in releases:
        release.run("ingest", finished, "--batch-rows", 700, refusal="has format")
        release.run("backup", temp / "refused", refusal="has format")
        release.run("status", refusal="has format")
    new.run("ingest", interrupted, finished, "--batch-rows", 700)
    new.run("down")
    old.run("up", refusal="has format")
    new.run("up")
    new.run("verify")
    new.run("dump", temp / "after.parquet")
    new.run("backup", temp / "backup")


def check(temp: Path) -> None:
    sources = pq.read_table(temp / "backup" / "edges")["src"].to_numpy()
    np.testing.assert_array_equal(np.sort(sources), np.arange(2 * ROWS))
    print("Each row was applied once.")


def downgrade(temp: Path, old: Release) -> None:
    backup = temp / "backup"
    old.run("up", "--graph", backup, "--model", backup / "model.safetensors")
    old.run("dump", temp / "restored.parquet")
    restored, after = (
        pq.read_table(temp / f"{name}.parquet", columns=["id", "embedding"]).sort_by("id")
        for name in ("restored", "after")
    )
    for name in "id", "embedding":
        np.testing.assert_allclose(restored[name].to_pylist(), after[name].to_pylist(), atol=1e-5)
    print("The old release restored the new one's backup, and has the same embeddings.")


def main(commits: list[str]) -> None:
    with tempfile.TemporaryDirectory() as name:
        temp = Path(name)
        folder = temp / "cluster"
        releases, new = [Release(folder, commit) for commit in commits], Release(folder)
        try:
            upgrade(temp, releases, new)
        finally:
            new.run("down")
        check(temp)
        folder.rename(temp / "upgraded")
        try:
            downgrade(temp, releases[-1])
        finally:
            new.run("down")


if __name__ == "__main__":
    main(sys.argv[1:])
