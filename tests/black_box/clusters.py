"""Clusters that are driven only through the public commands, the client and HTTP."""

import contextlib
import functools
import json
import re
import shutil
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.parquet as pq
import pytest

import graphtide
from graphtide_lab.faults import sandbox
from graphtide_lab.faults.cluster import Status

GRAPHTIDE = [sys.executable, "-m", "graphtide"]
NO_UPDATES = graphtide.Updates([], [], [], [], np.zeros((0, 16)))
_IN_SANDBOX = """
import importlib, pathlib, sys
from graphtide_lab.faults import sandbox
sandbox.enter()
getattr(importlib.import_module(sys.argv[1]), sys.argv[2]).__wrapped__(pathlib.Path(sys.argv[3]))
"""


class Cluster:
    """A folder, which need not hold a cluster yet. Leaving the block stops whatever runs there."""

    client: graphtide.Client  # with the write token, once `running` has started the cluster

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.run("down")

    def run(self, verb: str, *words: object) -> subprocess.CompletedProcess[str]:
        line = self._line(verb, words)
        return subprocess.run(line, capture_output=True, text=True, timeout=400, check=False)

    def succeed(self, verb: str, *words: object) -> str:
        done = self.run(verb, *words)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    @contextlib.contextmanager
    def killed_afterwards(self, verb: str, *words: object) -> Iterator[subprocess.Popen[bytes]]:
        with subprocess.Popen(self._line(verb, words), stdout=subprocess.DEVNULL) as command:
            try:
                yield command
            finally:
                command.kill()

    def status(self) -> Status:
        return json.loads(self.run("status", "--json").stdout)

    def pids(self, role: str = "") -> list[int]:
        nodes = [node for node in self.status()["nodes"] if not role or role in node["roles"]]
        return [pid for node in nodes for pid in node["pids"]]

    def token(self, role: str) -> str:
        return (self.folder / "tokens" / role).read_text().strip()

    def new_backup(self) -> Path:
        shutil.rmtree(backup := self.folder.with_suffix(".backup"), ignore_errors=True)
        self.succeed("backup", backup)
        return backup

    def targets(self, src: int) -> list[int]:
        """Where each copy of an edge from this vertex leads."""
        table = pq.read_table(self.new_backup() / "edges")
        if not table.num_rows:  # and then it has no columns either
            return []
        return sorted(table.filter(table["src"].to_numpy() == src)["dst"].to_pylist())

    @functools.cached_property
    def gateway_url(self) -> str:
        return self.status()["gateway_url"]

    def http(
        self, path: str, body: Any = None, role: str | None = "write", kind="application/json"
    ) -> tuple[int, bytes]:
        headers = {"Authorization": f"Bearer {self.token(role)}"} if role else {}
        body = json.dumps(body).encode() if isinstance(body, dict) else body
        call = urllib.request.Request(
            self.gateway_url + path, body, headers | {"Content-Type": kind}
        )
        try:
            with urllib.request.urlopen(call, timeout=60) as response:
                return response.status, response.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()

    def metric(self, name: str) -> float:
        text = self.http("/metrics")[1].decode()
        return float(re.findall(rf"^graphtide_{re.escape(name)} (\S+)", text, re.MULTILINE)[0])

    def _line(self, verb: str, words: tuple[object, ...]) -> list[str]:
        return list(map(str, [*GRAPHTIDE, *verb.split(), "--dir", self.folder, *words]))


@contextlib.contextmanager
def running(folder: Path, *options: object) -> Iterator[Cluster]:
    """Its workers have one core each, unless the options say otherwise."""
    with Cluster(folder) as cluster:
        cluster.succeed("up", "--cores", 1, *options)
        with graphtide.connect(folder, token=cluster.token("write")) as cluster.client:
            yield cluster


def from_backup(backup: Path) -> tuple[object, ...]:
    return "--graph", backup, "--model", backup / "model.safetensors"


def edge(src: int, dst: int) -> graphtide.Updates:
    return graphtide.Updates([0], [src], [dst], [0], np.zeros((1, 16), np.float32))


def seconds_for(call: Callable[..., object], *arguments: Any, **more: Any) -> float:
    began = time.monotonic()
    call(*arguments, **more)
    return time.monotonic() - began


def sandboxed(test: Callable[[Path], None]) -> Callable[[Path], None]:
    """Run a test of `tmp_path` with a network of its own, which has only what it starts."""

    @functools.wraps(test)
    def outside(tmp_path: Path) -> None:
        if obstacle := sandbox.obstacle():
            pytest.skip(obstacle)
        program = [sys.executable, "-c", _IN_SANDBOX, test.__module__, test.__name__, tmp_path]
        subprocess.run([*sandbox.COMMAND, *program], cwd=Path(__file__).parents[2], check=True)

    return outside
