"""Each command, timed once as a process of its own, on a cluster with a newly drawn graph.

Ingested edges must all be stored, and a dump and a replay must have the bits that reads give.
"""

import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import orjson
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

import graphtide
from graphtide.model.files import stand_in
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide_lab.runners.interfaces.callers import as_table
from graphtide_lab.runners.interfaces.inputs import Inputs

EDGES_OF_A_VERTEX = 20
EDGES_FOR_A_ROW = 10  # of each file that is ingested
EDGES_FOR_AN_EVENT = 100  # that is replayed, with a query after each


def _write_lines(table: pa.Table, path: Path) -> None:
    with path.open("wb") as file:
        for some in table.to_batches(1 << 16):
            file.writelines(orjson.dumps(row) + b"\n" for row in some.to_pylist())


_FORMATS = {"parquet": pq.write_table, "csv": pyarrow.csv.write_csv, "jsonl": _write_lines}


class Commands:
    """They all run in one empty folder."""

    def __init__(self, folder: Path, edges: int, width: int, seed: int) -> None:
        self._folder, self._edges = folder, edges
        self._inputs = Inputs(edges // EDGES_OF_A_VERTEX, width, seed)
        self._took_s: dict[str, float] = {}

    def times_s(self) -> dict[str, float]:
        self._write_files()
        try:
            self._run("up --graph graph --model model.safetensors", "up --graph")
            self._run("status")
            self._run("verify")
            self._replay()
            for suffix in _FORMATS:
                self._ingest(suffix)
            self._dump()
            self._run("backup backup", "backup")
            self._run("rollout --model next.safetensors", "rollout")
            self._run("down")
            self._run("up", "up, again")
            self._run("resize --replicas 2")
        finally:
            self._run("down")
        return self._took_s

    def _run(self, words: str, name: str = "", *, has_cluster: bool = True) -> None:
        command = [sys.executable, "-m", "graphtide", *words.split()]
        began_s = time.perf_counter()
        done = subprocess.run(
            command + ["--dir=cluster"] * has_cluster,
            cwd=self._folder,
            capture_output=True,
            text=True,
            check=False,
        )
        self._took_s.setdefault(name or words, time.perf_counter() - began_s)
        assert done.returncode == 0, f"{words}: {done.stderr}"

    def _write_files(self) -> None:
        inputs, folder = self._inputs, self._folder
        vertices = as_table(inputs.features(np.arange(inputs.vertices)))
        for name, table in {
            "vertices": vertices.rename_columns({"src": "id"}),
            "edges": as_table(inputs.edges(self._edges)),
        }.items():
            (own := folder / "graph" / name).mkdir(parents=True)
            pq.write_table(table.drop_columns("op"), own / "0.parquet")
        (folder / "model.safetensors").write_bytes(stand_in(inputs.width))
        (folder / "next.safetensors").write_bytes(stand_in(inputs.width, seed=1))

    def _replay(self) -> None:
        """The cluster then takes the same events, and must agree with the last queries."""
        events = as_table(self._inputs.edges(count := self._edges // EDGES_FOR_AN_EVENT))
        at, ids = 2 * np.arange(count), self._inputs.busy_ids(count)
        last = slice(-(1 + count // 100), None)
        asked = at + 1
        asked[last] = asked[-1]
        for name, table in {
            "events": events.append_column("at", pa.array(at.view("datetime64[ms]"))),
            "queries": pa.table({"id": ids, "time": asked.view("datetime64[ms]")}),
            "same": events,
        }.items():
            pq.write_table(table, self._folder / f"{name}.parquet")
        given = "--graph graph --events events.parquet --queries queries.parquet out.parquet"
        self._run(f"replay --model model.safetensors {given}", "replay", has_cluster=False)
        self._run("ingest same.parquet")
        del self._took_s["ingest same.parquet"]
        assert np.array_equal(self._rows("out.parquet")[1][last], self._read(ids[last]))

    def _ingest(self, suffix: str) -> None:
        edges = self._inputs.edges(self._edges // EDGES_FOR_A_ROW)
        _FORMATS[suffix](as_table(edges), self._folder / f"edges.{suffix}")
        due = self._degree(0) + np.count_nonzero(np.array([edges.src, edges.dst]).min(axis=0) == 0)
        self._run(f"ingest edges.{suffix}")
        assert self._degree(0) == due

    def _dump(self) -> None:
        self._run("dump dump.parquet", "dump")
        ids, embeddings = self._rows("dump.parquet")
        assert len(ids) == self._inputs.vertices and np.array_equal(embeddings, self._read(ids))

    def _rows(self, name: str) -> tuple[Int64s, Float32s]:
        table = pq.read_table(self._folder / name)
        numbers = table["embedding"].combine_chunks().values.to_numpy()
        return table["id"].to_numpy(), numbers.reshape(len(table), -1)

    def _read(self, ids: Int64s) -> Float32s:
        with graphtide.connect(self._folder / "cluster") as client:
            return client.read(ids, at_least=client.add_edges([], [])).embeddings

    def _degree(self, vertex: int) -> int:
        with graphtide.connect(self._folder / "cluster") as client:
            return client.edges(vertex, limit=0, at_least=client.add_edges([], [])).count
