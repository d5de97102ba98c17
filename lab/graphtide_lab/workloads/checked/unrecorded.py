"""What reaches the graph through `ingest` and the connectors, and so is in no client's record.

Its vertices are ballast to the oracle. Backups are compared with what the sources hold.
"""

import hashlib
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.parquet as pq

from graphtide_lab.workloads.checked.batches import ADD, BALLAST, REMOVE

INGESTED = BALLAST + 2**40  # each file has 2**20 ids of its own from here on
FIRST_ID = {"kafka": BALLAST + 2**41, "postgres": BALLAST + 2**42}

Edges = Counter[tuple[int, int]]
Features = dict[int, list[float]]


def ingested_rows(number: int) -> dict[str, np.ndarray]:
    """A file whose result shows any row that is lost, doubled or out of order."""
    at = np.arange(6000)
    op = np.where(at % 10 >= 8, REMOVE, ADD)
    edge = np.where(at % 10 == 8, at - 305, np.where(at % 10 == 9, at + 305, at)) + 1000
    base = INGESTED + (number << 20)
    return {"op": op.astype(np.uint8), "src": base + edge // 100, "dst": base + 500 + edge % 100}


def ingested_edges(number: int) -> Edges:
    edges = Edges()
    for op, src, dst in zip(
        *(each.tolist() for each in ingested_rows(number).values()), strict=True
    ):
        edges[src, dst] = max(0, edges[src, dst] + (1 if op == ADD else -1))
    return +edges


def edges_in(backup: Path, source: str) -> Edges:
    return Counter((row["src"], row["dst"]) for row in _rows(backup / "edges", "src", source))


def features_in(backup: Path, source: str) -> Features:
    rows = _rows(backup / "vertices", "id", source)
    return {row["id"]: row["features"] for row in rows if any(row["features"])}


def digest(edges: Edges, features: Features) -> str:
    rows = sorted((vertex, np.array(row, np.float32).tobytes()) for vertex, row in features.items())
    short = hashlib.sha256(repr((sorted((+edges).items()), rows)).encode()).hexdigest()[:12]
    return f"{edges.total()}-edges-{len(rows)}-vertices-{short}"


def _rows(path: Path, column: str, source: str) -> list[dict[str, Any]]:
    table = pq.read_table(path)
    return list(table.filter(table[column].to_numpy() >> 20 == FIRST_ID[source] >> 20).to_pylist())
