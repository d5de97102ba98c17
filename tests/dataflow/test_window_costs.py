"""A window takes memory for what it changes, and its deltas pass through bounded queues."""

import tracemalloc

import numpy as np
import pytest

from graphtide import Op
from graphtide.dataflow.operators import deltas
from graphtide.dataflow.operators.deltas import Deltas
from graphtide.dataflow.worker import Tuning
from graphtide.graph import rows as rows_module
from graphtide.graph.rows import VertexRows
from graphtide.kernels.threads import Pool
from graphtide_lab.runners.simulator.replica import Replica
from tests.dataflow.test_state import ALWAYS_DELTAS, MODEL, marketplace, read, total, write


@pytest.mark.slow
def test_a_window_with_one_edge_makes_no_array_of_all_hubs():
    replica, ids = Replica(MODEL, 1, 0, Tuning(hub_order=2)), np.arange(100_000)
    for hop in (1, 2, 3):
        write(replica, Op.ADD_EDGE, ids, (ids + hop) % len(ids))
    write(replica, Op.SET_FEATURES, 7, 0, np.ones((1, 16)))
    write(replica, Op.ADD_EDGE, 7, 9000)  # which loads the kernels
    worker, peaks = replica.workers[0], {}

    def note(phase):
        peaks[phase] = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        if phase.startswith("layer"):
            tracemalloc.start()

    worker.on_phase = note
    write(replica, Op.ADD_EDGE, 7, 5000)
    assert worker.counters.hubs == len(ids)
    assert 0 < peaks["layer 2"] < len(ids) / 2
    assert 0 < peaks["publish"] < len(ids) / 2


@pytest.mark.parametrize("cores", [1, 3])
def test_a_giants_followers_are_pushed_in_slices(monkeypatch, cores):
    monkeypatch.setattr(deltas, "QUEUED_DELTAS", 1000)
    followers, counts, apply = np.arange(100, 20_100), [], Deltas._apply
    monkeypatch.setattr(Deltas, "_apply", lambda *given: counts.append(given[-1]) or apply(*given))
    sliced = Replica(MODEL, 1, 0, ALWAYS_DELTAS, cores=cores)
    scanned = Replica(MODEL, 1, 0, Tuning(dense_fraction=0))
    for replica in (sliced, scanned):
        features = np.random.default_rng(0).standard_normal((len(followers), 16))
        write(replica, Op.SET_FEATURES, followers, 0, features)
        write(replica, Op.ADD_EDGE, followers, 0)
        write(replica, Op.ADD_EDGE, followers, 1 + followers % 50)
    counts.clear()
    before = total(sliced, "deltas")
    for replica in (sliced, scanned):
        write(replica, Op.SET_FEATURES, 0, 0, np.full((1, 16), 3))
    assert total(sliced, "deltas") - before == len(followers)  # the giant itself is scanned
    assert sum(counts) == 2 * len(followers)
    assert max(counts) < 3000 * cores
    assert read(sliced, np.arange(200)).tobytes() == read(scanned, np.arange(200)).tobytes()


def test_a_hubs_new_embedding_is_not_read_before_it_is_published():
    replica, hub, seen = marketplace(workers=1), np.zeros(1, np.int64), []
    worker = replica.workers[0]
    worker.on_phase = lambda phase: phase == "publish" and seen.append(read(replica, hub).tobytes())
    for value in (1, 2, 3):
        before = read(replica, hub).tobytes()
        write(replica, Op.SET_FEATURES, hub, 0, np.full((1, 16), value))
        assert seen[-1] == before != read(replica, hub).tobytes()


def test_the_undo_log_of_a_large_window_is_given_back(monkeypatch):
    monkeypatch.setattr(rows_module, "KEPT_UNDO_BYTES", 1 << 20)
    rows, vertices = VertexRows(np.ones(16, np.float32), Pool()), np.arange(1, 200_000)
    rows.extend_to(200_000)
    kept = []
    for value, some in enumerate((vertices, vertices, vertices[:10]), 2):
        rows.write(some, np.full((len(some), 16), value, np.float32))
        rows.publish()
        rows.settle()
        kept.append(rows.versions.undo[60_000:160_000].any())
    assert kept == [False, True, False]
