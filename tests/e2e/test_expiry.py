"""Times and the clock, from a graph's files through a crash, a resize and a backup."""

from datetime import timedelta

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from typer.testing import CliRunner

import graphtide
from graphtide import InvalidInput, Op, Updates
from graphtide.cli.main import app
from graphtide.cluster.local import commands as local
from graphtide.model.files import stand_in
from graphtide.tables.arrow import embedding_column
from graphtide_lab.checkers.oracle import Oracle
from tests.e2e.rig import PATIENCE_S, Rig

IDS, WITHIN_MS, START_MS = np.arange(40), 1000, 1_700_000_000_000
MODEL = stand_in(keep=graphtide.Keep(timedelta(milliseconds=WITHIN_MS)))


def run(*words):
    result = CliRunner().invoke(app, list(map(str, words)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.output


def edges(random, op, first_ms, last_ms):
    src, dst = (random.random((2, 600)) ** 3 * len(IDS)).astype(int)
    times = np.append(random.integers(first_ms, last_ms, len(src) - 1), last_ms)
    return Updates(np.full(len(src), op), src, dst, time=times.view("datetime64[ms]"))


def write_graph(folder, features, loaded):
    tables = {
        "vertices": {"id": IDS, "features": embedding_column(features)},
        "edges": {"src": loaded.src, "dst": loaded.dst, "time": loaded.time},
    }
    for name, columns in tables.items():
        (folder / name).mkdir(parents=True)
        pq.write_table(pa.table(columns), folder / name / "0.parquet")


def check(client, oracle, clock, *, advances=True):
    oracle.stored.advance_clock(clock)
    time = np.datetime64(clock, "ms")
    position = client.advance_clock(time, timeout=PATIENCE_S) if advances else 0
    result = client.read(IDS, at_least=position, timeout=PATIENCE_S)
    assert (result.clocks == time).all()
    assert not oracle.reference(IDS).wrong(result.embeddings).any()


def test_edges_expire_on_time_after_a_load_a_crash_a_resize_and_a_restore(tmp_path):
    random, oracle = np.random.default_rng(0), Oracle(MODEL, stand_in=True)
    features = random.standard_normal((len(IDS), 16), np.float32)
    loaded = edges(random, Op.ADD_EDGE, START_MS - 1200, START_MS)
    oracle.apply(Updates(np.full(len(IDS), Op.SET_FEATURES), IDS, features=features))
    oracle.apply(loaded, START_MS)
    write_graph(graph := tmp_path / "graph", features, loaded)
    (model := tmp_path / "model").write_bytes(MODEL)
    folder, backup = tmp_path / "cluster", tmp_path / "backup"
    small = {"model": model, "cores": 1, "watchdog": False, "compact": True}
    options = local.ClusterOptions(graph=graph, workers=2, clock="manual", **small)
    with local.running(folder, options), graphtide.connect(folder) as client:
        check(client, oracle, START_MS, advances=False)
        check(client, oracle, START_MS + 200)
        ahead = edges(random, Op.ADD_EDGE, START_MS, START_MS + 900)
        oldest = Updates(random.choice([1, 1, 4], 100), ahead.src[:100], ahead.dst[:100])
        for updates in (ahead, oldest):
            client.write(updates, timeout=PATIENCE_S)
            oracle.apply(updates)
        Rig(folder, client, []).kill("worker-1")
        said = run("up", "--dir", folder, "--cores", 1, "--graph", graph)
        assert f"{oracle.stored.too_old} edges were already too old" in said
        check(client, oracle, START_MS + 400)
        run("resize", "--dir", folder, "--workers", 1)
        check(client, oracle, START_MS + 600)
        run("backup", "--dir", folder, backup)

    saved = pq.read_table(backup / "edges")
    times = saved["time"].cast(pa.int64()).to_pylist()
    assert sorted(times) == sorted(copy.time for copy in oracle.stored)
    with pytest.raises(InvalidInput, match="give --clock manual too"):
        local.up(tmp_path / "unsure", local.ClusterOptions(graph=backup, **small))
    folder, options = (
        tmp_path / "restored",
        local.ClusterOptions(graph=backup, clock="manual", **small),
    )
    with local.running(folder, options), graphtide.connect(folder) as client:
        check(client, oracle, START_MS + 600, advances=False)  # though some edges are later
        check(client, oracle, START_MS + 1500)


def test_edges_without_times_are_not_loaded(tmp_path):
    (tmp_path / "graph" / "edges").mkdir(parents=True)
    (tmp_path / "graph" / "edges" / "0.csv").write_text("src,dst\n1,2\n")
    (model := tmp_path / "model").write_bytes(MODEL)
    with pytest.raises(InvalidInput, match="one column named time"):
        local.up(tmp_path / "cluster", local.ClusterOptions(model=model, graph=tmp_path / "graph"))
