"""`assuming`, `edges` and `features` in `serve`, and the refusals that all clients share."""

import numpy as np
import pyarrow as pa
import pytest
import torch
from torch_geometric import nn
from torch_geometric.data import HeteroData

import graphtide
from graphtide import Op, Updates

pytestmark = pytest.mark.slow

RATES, KNOWS = ("user", "rates", "movie"), ("user", "knows", "user")


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.rates, self.knows = nn.GraphConv((3, 2), 4), nn.SAGEConv(3, 5)

    def forward(self, x_dict, edge_index_dict, edge_weight_dict):
        ends, weights = (x_dict["user"], x_dict["movie"]), edge_weight_dict[RATES]
        movies = self.rates(ends, edge_index_dict[RATES], weights)
        return {"user": self.knows(x_dict["user"], edge_index_dict[KNOWS]), "movie": movies}


@pytest.fixture(scope="module")
def client():
    torch.manual_seed(0)
    data = HeteroData(user={"x": torch.randn(4, 3)}, movie={"x": torch.ones(3, 2)})
    data[RATES].edge_index = torch.tensor([[0, 0, 1], [0, 1, 1]])
    data[RATES].edge_weight = torch.tensor([1.0, 2.5, 3.0])
    data[KNOWS].edge_index = torch.tensor([[2, 1], [0, 2]])
    with graphtide.serve(Model(), data) as client:
        yield client


def test_an_assumed_table_has_the_bits_of_a_written_one(client):
    table = pa.table({"src": [3], "dst": [9], "kind": ["user__rates__movie"], "attributes": [0.5]})
    before = client.read([9, 1], type="movie")
    assumed = client.read([9, 1], type="movie", assuming=table)
    assert assumed.embeddings.shape == (2, 4) and np.isnat(assumed.clocks).all()
    assert np.array_equal(assumed.positions, before.positions)
    assert np.array_equal(client.read([9, 1], type="movie").embeddings, before.embeddings)
    client.write(table)
    assert np.array_equal(client.read([9, 1], type="movie").embeddings, assumed.embeddings)
    assert not np.array_equal(assumed.embeddings[0], before.embeddings[0])


def test_the_edges_that_are_listed_can_be_removed(client):
    client.add_edges([0, 0], [0, 0], KNOWS)
    edges = client.edges(0, "user")
    attributes = map(tuple, edges.attributes)
    assert sorted(zip(edges.kind, edges.src, edges.dst, attributes, strict=True)) == [
        *[(KNOWS, 0, 0, ())] * 2,
        (KNOWS, 2, 0, ()),
        (RATES, 0, 0, (1.0,)),
        (RATES, 0, 1, (2.5,)),
    ]
    some = client.edges(0, "user", limit=1)
    assert (len(some.src), some.count) == (1, 5)
    position = client.remove_edges(edges.src, edges.dst, edges.kind, attributes=edges.attributes)
    left = client.edges(0, "user")
    assert (len(left.src), left.count, left.position) == (0, 0, position)


def test_features_have_the_width_of_their_type(client):
    assert client.features([2, 77], "movie").features.tolist() == [[1, 1], [0, 0]]
    assert client.features([], "user").features.shape == (0, 3)


@pytest.mark.parametrize(
    ("updates", "reason"),
    [
        (Updates([0, 1], [1, 1], [2, 2], KNOWS), "row 1: `assuming` can only add"),
        (Updates(Op.ADD_EDGE, [1] * 1001, [2] * 1001, KNOWS), "up to 1,000 rows"),
        (Updates(Op.ADD_EDGE, [1], [2], RATES), "takes 1 attribute"),
    ],
)
def test_what_cannot_be_assumed_is_refused(client, updates, reason):
    with pytest.raises(graphtide.InvalidInput, match=reason):
        client.read([1], type="user", assuming=updates)


@pytest.mark.xfail(
    reason="journal/bugs/edges_cannot_list_all_of_a_giant.md",
    raises=graphtide.InvalidInput,
    strict=True,
)
def test_more_edges_are_listed_than_fit_in_one_reply(client, monkeypatch):
    monkeypatch.setattr("graphtide.protocol.queries.MAX_REPLY_BYTES", 1000)
    client.add_edges(np.arange(1000, 1100), [999] * 100, kind=KNOWS)
    assert len(client.edges(999, "user", limit=100).src) == 100
