"""Small writes that `serve` holds back."""

from operator import methodcaller

import numpy as np
import torch

import graphtide
from graphtide.pyg import serving
from tests.pyg import test_x_alone as x_alone
from tests.pyg.graphs import WIDTH
from tests.pyg.test_serving import IDS, serve


def test_frequent_small_writes_share_windows_and_every_call_sees_them(monkeypatch):
    random = np.random.default_rng(0)
    with serve() as other, monkeypatch.context() as patch:
        patch.setattr(serving, "WINDOWS_BEFORE_HOLDING", 0)
        client = serve()
        patch.undo()
        for position in range(1, 91):
            op, (src, dst) = random.choice([0, 0, 1, 2, 4]), random.integers(9, size=(2, 1))
            update = graphtide.Updates(op, src, dst, features=random.random((1, WIDTH)))
            assert client.write(update) == other.write(update) == position
            assert client.read(dst).positions == [position]
            looks = [methodcaller("read", IDS[:9])] * 7 + [methodcaller("features", src)]
            looks += [methodcaller("read", dst, assuming=graphtide.Updates(0, src, dst))]
            look = [*looks, methodcaller("edges", src[0])][position % 10]
            assert np.array_equal(look(client)[0], look(other)[0])
        assert client._worker.counters.windows < 35 < 90 < other._worker.counters.windows


def test_a_caller_may_reuse_its_arrays_once_a_held_write_has_returned(monkeypatch):
    monkeypatch.setattr(serving, "WINDOWS_BEFORE_HOLDING", 0)
    ids, features = np.zeros(1, np.int64), np.zeros((1, WIDTH), np.float32)
    with serve() as client, serve() as other:
        for vertex in range(3):
            ids[:], features[:] = vertex, vertex + 1
            client.set_features(ids, features)
            client.add_edges(ids, [7])
            other.set_features([vertex], features.tolist())
            other.add_edges([vertex], [7])
        assert client.read(IDS[:9]).embeddings.tobytes() == other.read(IDS[:9]).embeddings.tobytes()
        assert client.features(IDS[:3]).features[:, 0].tolist() == [1, 2, 3]


def test_held_writes_of_x_alone_keep_the_rows_of_tables(monkeypatch):
    random, model = np.random.default_rng(0), x_alone.Shop().eval()
    example = torch.tensor(x_alone.draw_x(random, x_alone.COUNT)), x_alone.EDGES
    with graphtide.serve(model, example) as other:
        monkeypatch.setattr(serving, "WINDOWS_BEFORE_HOLDING", 0)
        client = graphtide.serve(model, example)
        monkeypatch.undo()
        for vertex in (3, x_alone.NEW, 3, 4):
            x = x_alone.draw_x(random, 1)
            assert client.set_features([vertex], x) == other.set_features([vertex], x)
            rows = (each.read(x_alone.IDS).embeddings for each in (client, other))
            assert np.array_equal(*rows)
        assert client._worker.counters.windows == other._worker.counters.windows - 4
