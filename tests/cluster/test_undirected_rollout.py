"""Once a graph is undirected, a removal finds its edge in either order, whatever is done to it."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import graphtide
from graphtide import Op, Updates
from graphtide.cluster.bootstrap import agreed_schema
from graphtide.cluster.local import commands as local
from graphtide.model.files import load_model, read_program, save_program, stand_in
from graphtide.protocol.updates import check
from graphtide.tables import backups
from graphtide.tables.graph_files import write_batch
from tests.cluster.test_commands import refusal, start, succeed

UNDIRECTED = (("edges", "undirected"),)
PLAIN = load_model(stand_in()).schema


@pytest.mark.parametrize("model", [stand_in(), stand_in(seed=1)], ids=["stand-in", "no example"])
def test_a_graph_that_was_saved_as_undirected_is_so_with_any_model(tmp_path, model):
    edge = check(Updates(Op.ADD_EDGE, [0], [1]), PLAIN)
    write_batch(tmp_path, "0", edge, PLAIN._replace(conventions=UNDIRECTED))
    assert agreed_schema(model, PLAIN, tmp_path).undirected_kinds == tuple(range(256))


def test_a_rollout_makes_it_so_for_later_removals_and_for_good(tmp_path):
    folder, model = tmp_path / "cluster", tmp_path / "model"
    model.write_bytes(save_program(replace(read_program(stand_in(seed=1)), conventions=UNDIRECTED)))

    def left_after_removing(client, src):
        position = client.remove_edges([src], [0], timeout=60)
        return sorted(client.edges(0, at_least=position, timeout=60).dst)

    def backed_up(name):
        """The edges, and whether they would be undirected if restored with a plain model."""
        succeed(start("backup", "--dir", folder, saved := tmp_path / name))
        assert backups.is_backup(saved)
        is_undirected = bool(agreed_schema(stand_in(seed=2), PLAIN, saved).undirected_kinds)
        return sorted(pq.read_table(saved / "edges")["dst"].to_pylist()), is_undirected

    try:
        succeed(start("up", "--dir", folder, "--workers=2", "--cores=1"))
        with graphtide.connect(folder) as client:
            client.add_edges(np.zeros(4, np.int64), [1, 2, 3, 4], timeout=60)
            assert left_after_removing(client, 1) == [1, 2, 3, 4]
        assert backed_up("before") == ([1, 2, 3, 4], False)
        succeed(start("rollout", "--dir", folder, "--model", model, "--workers=1"))
        with graphtide.connect(folder) as client:
            assert left_after_removing(client, 2) == [1, 3, 4]
        assert backed_up("after") == ([1, 3, 4], True)
        pq.write_table(pa.table({"src": [5, 6], "dst": [6, 5]}), both := tmp_path / "both.parquet")
        assert "both ways" in refusal("ingest", "--dir", folder, both)
        succeed(start("resize", "--dir", folder, "--workers=2"))
        with graphtide.connect(folder) as client:
            assert left_after_removing(client, 3) == [1, 4]
    finally:
        local.down(folder)
