"""Connectors as real processes, and the graph that they should leave."""

import asyncio
import json
import re
import subprocess
import sys
import tempfile
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
from prometheus_client.parser import text_string_to_metric_families

import graphtide
from graphtide.cli.options import access, connected
from graphtide.cli.writers import forget
from graphtide.cluster.backup import back_up
from graphtide.cluster.local import commands as local
from graphtide.cluster.local.ports import reserve_ports
from graphtide.connectors.follow import FollowOptions, open_destination
from graphtide.connectors.sources import GRAPH, list_sources
from graphtide.log.named_writers import list_writers
from graphtide.log.sequencer.sources import SOURCE_PREFIX
from graphtide.protocol.tokens import Role, narrow
from graphtide.tables.backups import MODEL
from tests.cluster.waiting import eventually
from tests.e2e.rig import PATIENCE_S, Rig

ZOMBIE = str(Path(__file__).with_name("zombie.py"))


@dataclass
class Graph:
    edges: Counter[tuple[int, int, int]] = field(default_factory=Counter)
    features: dict[int, list[float]] = field(default_factory=dict)  # without rows of zeros

    def set_features(self, vertex: int, features: list[float]) -> None:
        self.features[vertex] = np.array(features, np.float32).tolist()
        if not any(features):
            del self.features[vertex]


def write_backup(rig: Rig, folder: Path) -> None:
    async def write() -> None:
        cluster = access(rig.folder, None, None)
        async with connected(cluster, Role.ADMIN) as log:
            await back_up(log, cluster.token, folder, PATIENCE_S, lambda _: None)

    asyncio.run(write())


@contextmanager
def restored_from(
    rig: Rig, root: Path, after_backup: Callable[[], None] = lambda: None
) -> Iterator[Rig]:
    """A new cluster, loaded from a backup of this one."""
    write_backup(rig, backup := root / "backup")
    after_backup()
    options = local.ClusterOptions(
        graph=backup, model=backup / MODEL, workers=1, cores=1, watchdog=False
    )
    with local.running(root / "cluster", options), graphtide.connect(root / "cluster") as client:
        yield Rig(root / "cluster", client, [])


def graph_of(rig: Rig, ids: range) -> Graph:
    """Every copy of an edge and every feature that the workers hold, for some vertices."""
    with tempfile.TemporaryDirectory() as root:
        write_backup(rig, Path(root) / "backup")
        edges, vertices = (
            pq.read_table(next(Path(root).rglob(name))).to_pylist()
            for name in ("edges", "vertices")
        )
    graph = Graph(Counter((e["src"], e["dst"], e["kind"]) for e in edges if e["src"] in ids))
    for vertex in vertices:
        if vertex["id"] in ids:
            graph.set_features(vertex["id"], vertex["features"])
    return graph


def restart_cluster(rig: Rig) -> None:
    local.up(rig.folder, local.ClusterOptions(watchdog=False))


def writers_in(rig: Rig) -> set[str]:
    async def names() -> set[str]:
        async with connected(access(rig.folder, None, None), Role.ADMIN) as log:
            return {each.name for each in await list_writers(log)}

    return asyncio.run(names())


@contextmanager
def as_an_earlier_release(rig: Rig) -> Iterator[None]:
    """The sources that begin meanwhile are left without records."""
    others = writers_in(rig)
    yield
    if records := [name for name in writers_in(rig) - others if name.startswith(SOURCE_PREFIX)]:
        forget(records, rig.folder, erase=True)


class Connector:
    """`graphtide ingest --follow`, with no more than the write token."""

    def __init__(
        self, rig: Rig, stem: Path, mapping: str, *words: object, script: str | None = None
    ) -> None:
        """A `script`, such as `ZOMBIE`, runs in place of the command."""
        program = [script] if script else ["-m", "graphtide"]
        stem.with_suffix(".toml").write_text(mapping)
        self._log = stem.with_suffix(".log")
        cluster = access(rig.folder, None, None)
        self._credentials = {"Authorization": f"Bearer {narrow(cluster.token, Role.READ)}"}
        command = [sys.executable, *program, "ingest", *map(str, words)]
        command += ["--follow", str(stem.with_suffix(".toml")), "--metrics", "127.0.0.1:0"]
        command += ["--log", ",".join(cluster.urls), "--token", narrow(cluster.token, Role.WRITE)]
        with self._log.open("wb") as output:
            self.process = subprocess.Popen(command, stdout=output, stderr=output)

    def output(self) -> str:
        return self._log.read_text()

    def last_words(self) -> str:
        """Of a process that is to stop by itself."""
        assert self.process.wait(PATIENCE_S) == 1
        assert "Traceback" not in self.output(), self.output()
        return self.output().rpartition("error: ")[2]

    def check_running(self) -> None:
        assert self.process.poll() is None, self.output()

    def metric(self, name: str) -> dict[str, float]:
        """By the label `source`, which is empty if there is none."""
        url = eventually(lambda: self.check_running() or re.search(r"http://\S+", self.output()))
        self.check_running()
        request = urllib.request.Request(url[0], headers=self._credentials)
        with urllib.request.urlopen(request) as response:
            families = text_string_to_metric_families(response.read().decode())
        samples = [each for family in families for each in family.samples]
        return {each.labels.get("source", ""): each.value for each in samples if each.name == name}

    def updates(self) -> float:
        return self.metric("graphtide_ingest_updates_total")[""]

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


def sources_in(rig: Rig) -> list[str]:
    connection = connected(access(rig.folder, None, None), Role.ADMIN)
    with open_destination(connection, FollowOptions(batch_rows=1)) as destination:
        return list_sources(destination)


class Connectors:
    """Tests share clusters, so a mapping without `beside` names what was there before the test."""

    def __init__(self, rig: Rig, folder: Path) -> None:
        self._rig, self._folder = rig, folder
        self.beside = [GRAPH, *sources_in(rig)]
        self.started: list[Connector] = []

    def start(self, mapping: str, *words: object, script: str | None = None) -> Connector:
        stem = self._folder / f"connector-{len(self.started)}"
        if "beside =" not in mapping:
            line = f"beside = {json.dumps(self.beside)}\n"
            mapping = re.sub(r"\[(kafka|postgres)]\n", lambda header: header[0] + line, mapping)
        self.started.append(Connector(self._rig, stem, mapping, *words, script=script))
        return self.started[-1]


@contextmanager
def open_connectors(rig: Rig, folder: Path) -> Iterator[Connectors]:
    connectors = Connectors(rig, folder)
    try:
        yield connectors
    finally:
        for connector in connectors.started:
            connector.kill()


def reserve_port(folder: Path) -> int:
    with reserve_ports(folder / "port", 1) as [port]:
        (folder / "port").touch()
    return port


def await_progress(connector: Connector) -> None:
    before = connector.updates()
    eventually(lambda: connector.updates() > before)


def dead_letters(path: Path) -> list[dict[str, str]]:
    return [json.loads(line) for line in path.read_text().splitlines()]
