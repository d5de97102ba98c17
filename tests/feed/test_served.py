"""`changes` inside one process, where every page is made when it is asked for."""

from datetime import timedelta
from fractions import Fraction

import numpy as np
import pytest
import torch
from torch_geometric import nn
from torch_geometric.data import Data, HeteroData

import graphtide
from graphtide import InvalidInput, Unavailable
from graphtide.client.feed.sent_rows import have_moved
from graphtide.dataflow.serving import pages
from graphtide.pyg import serving
from tests.feed.consumer import Consumer, sent_in
from tests.text_ids import ODD, colliding

WIDTH, COUNT = 4, 200


def serve(count=COUNT, **options):
    """A ring."""
    torch.manual_seed(0)
    ring = torch.stack([torch.arange(count), (torch.arange(count) + 1) % count])
    example = Data(torch.randn(count, WIDTH), torch.cat([ring, ring.flip(0)], 1))
    if "keep" in options:
        example.edge_time = torch.zeros(2 * count, dtype=torch.long)
    return graphtide.serve(nn.GraphSAGE(WIDTH, 8, 2), example, **options)


def rows_of(client, ids, **more):
    return dict(zip(ids, client.read(list(ids), **more).embeddings, strict=True))


@pytest.fixture
def small_pages(monkeypatch):
    monkeypatch.setattr(serving, "CELLS_IN_A_PAGE", 200)


def test_it_begins_with_all_and_then_sends_only_what_has_moved_far_enough():
    with serve() as client:
        any_change, far = (Consumer(client.changes(moved_by=each)) for each in (0, 0.05))
        for consumer in (any_change, far):
            [first] = consumer.reach(0)
            assert (first.model, first.through) == (client.read([0]).model, 0)
            consumer.check(rows_of(client, range(COUNT)))
        features, sent = client.features([7]).features, []
        for step in range(1, 6):  # each too small, but they add up
            before, position = dict(far.rows), client.set_features([7], features + 0.03 * step)
            now = rows_of(client, range(COUNT))
            assert sent_in(any_change.reach(position)) == {5, 6, 7, 8, 9}
            moved = {
                id
                for id, row in before.items()
                if np.linalg.norm(now[id] - row) > 0.05 * np.linalg.norm(row)
            }
            assert sent_in(far.reach(position)) == moved
            far.check(now, 0.05)
            sent.append(moved)
        assert not sent[0] and any(sent)


def test_a_vertex_leaves_once_it_has_neither_edges_nor_features():
    with serve() as client:
        consumer = Consumer(client.changes(moved_by=0))
        consumer.reach(client.add_edges([500, 501, 502], [3, 4, 503]))
        client.remove_vertices([3])  # which names no 500
        client.remove_edges([502], [503])
        client.add_edges([600], [601])
        consumer.reach(client.remove_vertices([600, 999]))
        consumer.check(rows_of(client, {*range(COUNT), 501} - {3}))


def test_a_named_vertex_does_not_wait_for_the_sweep(small_pages):
    with serve() as client:
        consumer = Consumer(client.changes(moved_by=0))
        consumer.reach(0)
        client.set_features([COUNT - 1], np.ones((1, WIDTH)))
        client.remove_vertices([COUNT - 5])
        change = consumer.take(next(consumer.feed))
        assert COUNT - 1 in change.ids and change.removed.tolist() == [COUNT - 5]
        assert change.through == 0


@pytest.mark.parametrize("named_bytes", [600, pages.MOST_NAMED_BYTES])
def test_text_ids_come_and_go_whatever_their_keys(small_pages, monkeypatch, named_bytes):
    monkeypatch.setattr(pages, "MOST_NAMED_BYTES", named_bytes)
    names, random = [*colliding(12), *ODD], np.random.default_rng(0)
    with serve(len(names), ids=names) as client:
        consumer, live = Consumer(client.changes(moved_by=0)), set(names)
        for round in range(30):
            gone, back = ([names[at] for at in random.choice(len(names), 6)] for _ in range(2))
            strangers = [f"stranger {round} {each}" for each in range(300)]  # so numbers are freed
            client.set_features(strangers, np.ones((300, WIDTH)))
            client.remove_vertices(gone + strangers)
            position = client.set_features(back, random.normal(size=(6, WIDTH)))
            live = live - set(gone) | set(back)
            if round % 10 == 9:
                consumer.reach(position)
                consumer.check(rows_of(client, live))
            else:
                consumer.take(next(consumer.feed))


def test_expiry_moves_rows_and_a_tick_alone_costs_no_sweep(monkeypatch):
    with serve(keep=graphtide.Keep(within=timedelta(seconds=10)), clock="manual") as client:
        consumer = Consumer(client.changes(moved_by=0))
        consumer.reach(client.add_edges([500], [501], time=np.datetime64(0, "s")))
        with monkeypatch.context() as patch:
            patch.delattr(pages.Pager, "_next_swept")
            assert not sent_in(consumer.reach(client.advance_clock(np.datetime64(5, "s"))))
        consumer.reach(client.advance_clock(np.datetime64(10, "s")))
        consumer.check(rows_of(client, range(COUNT)))


def serve_shop():
    torch.manual_seed(0)
    example = HeteroData()
    example["user"].x, example["item"].x = torch.randn(3, 2), torch.randn(5, 3)
    example["user", "buys", "item"].edge_index = torch.tensor([[0, 1, 2], [0, 1, 4]])
    example["item", "rev_buys", "user"].edge_index = torch.tensor([[0, 1, 4], [0, 1, 2]])
    model = nn.to_hetero(nn.GraphSAGE(-1, 6, 2), example.metadata())
    model(example.x_dict, example.edge_index_dict)
    return graphtide.serve(model, example, ids={"user": ["a", "b", "c"]})


def test_each_type_has_a_feed_of_its_own():
    with serve_shop() as client:
        users, items = (
            Consumer(client.changes(type=each, moved_by=0)) for each in ("user", "item")
        )
        users.reach(0), items.reach(0)
        client.add_edges(["d"], [9], ("user", "buys", "item"))
        position = client.remove_vertices([1], type="item")
        assert items.reach(position)[0].ids.dtype == np.int64
        users.reach(position)
        users.check(rows_of(client, "abcd", type="user"))
        items.check(rows_of(client, [0, 2, 3, 4, 9], type="item"))
        for name in (None, "shop"):
            with pytest.raises(InvalidInput, match="give `type` as one of"):
                client.changes(type=name)


def test_held_ids_that_are_not_live_are_removed():
    with serve() as client:
        change = next(client.changes(held=[3, 900, 900]))
        assert change.removed.tolist() == [900] and len(change.ids) == COUNT


def test_a_quiet_feed_gives_empty_changes_until_its_client_is_closed():
    with serve() as client:
        feed = client.changes()
        next(feed)
        empty = next(feed)
        assert (empty.embeddings.shape, len(empty.removed), empty.through) == ((0, 8), 0, 0)
        assert empty.age_s < 60
        for moved_by in (-0.1, float("nan"), float("inf"), "0.1", None):
            with pytest.raises(InvalidInput, match="moved_by"):
                client.changes(moved_by=moved_by)
    with pytest.raises(Unavailable):
        next(feed)


@pytest.mark.parametrize("scale", [1e-42, 1e-22, 1.0, 1e19, 1e36])
@pytest.mark.parametrize("moved_by", [0.0, 1e-30, 1e-7, 0.01, 3.0, 1e25])
def test_the_threshold_is_exact_at_any_magnitude(scale, moved_by):
    random = np.random.default_rng(0)
    old, way = random.normal(size=(2, 100, 8))
    way *= np.linalg.norm(old, axis=1, keepdims=True) / np.linalg.norm(way, axis=1, keepdims=True)
    ratios = random.choice([0, 0.5, 1 - 1e-5, 1 + 1e-5, 2], (100, 1)) * min(moved_by or 1, 10)
    old[:5] = 0
    old, new = (np.float32(scale * each) for each in (old, old + ratios * way))

    def is_far(old, new):
        pairs = [(Fraction(a), Fraction(b)) for a, b in zip(old, new, strict=True)]
        return sum((a - b) ** 2 for a, b in pairs) > Fraction(moved_by) ** 2 * sum(
            a**2 for a, _ in pairs
        )

    assert have_moved(old, new, moved_by).tolist() == list(map(is_far, old.tolist(), new.tolist()))
    assert have_moved(np.full_like(old, np.nan), new, moved_by).all()
