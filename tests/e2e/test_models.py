"""Trained and exported models on a real cluster, against PyG's own forward pass."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import graphtide
from graphtide import Op, Updates
from graphtide.cluster.local import commands as local
from tests.e2e.rig import PATIENCE_S
from tests.pyg.zoo import WIDTH, Trained, stream

pytestmark = pytest.mark.slow

IDS = np.unique(np.random.default_rng(0).integers(2**63, size=150))


def write_graph(folder: Path, updates: Updates) -> None:
    """The graph that a batch with no removals makes."""
    is_edge, is_vertex = updates.op == Op.ADD_EDGE, updates.op == Op.SET_FEATURES
    features = pa.FixedSizeListArray.from_arrays(updates.features[is_vertex].ravel(), WIDTH)
    edges = {"src": updates.src, "dst": updates.dst, "kind": updates.kind.astype(np.uint8)}
    tables = {
        "vertices": pa.table({"id": updates.src[is_vertex], "features": features}),
        "edges": pa.table(edges).filter(is_edge),
    }
    for name, table in tables.items():
        (folder / name).mkdir(parents=True)
        pq.write_table(table, folder / name / "0.parquet")


@pytest.mark.parametrize(
    "name", ["sage", "sage sum", "sage min", "gin", "gcn", "rgcn", "rgcn inverse", "mixed"]
)
def test_a_cluster_agrees_with_pyg_while_the_graph_changes(name, tmp_path):
    trained = Trained(name, model := tmp_path / "model.safetensors")
    folder = tmp_path / "cluster"
    loaded, *batches = stream(IDS, 12)
    write_graph(tmp_path / "graph", loaded)
    trained.apply(loaded)
    options = local.ClusterOptions(
        workers=3, cores=2, replicas=1, model=model, graph=tmp_path / "graph"
    )
    with local.running(folder, options), graphtide.connect(folder) as client:
        for updates in batches:
            position = client.write(updates, timeout=PATIENCE_S)
            result = client.read(IDS, at_least=position, timeout=PATIENCE_S)
            trained.apply(updates)
            assert not trained.reference(IDS).wrong(result.embeddings).any()
        for pid in (pid for node in local.status(folder).nodes for pid in node.pids):
            assert "libtorch" not in Path(f"/proc/{pid}/maps").read_text()
