"""Examples that PyG runs are served, or refused for the reason that is true of them."""

import numpy as np
import pytest
import torch
from torch_geometric import nn
from torch_geometric.data import Data, HeteroData
from torch_geometric.transforms import ToSparseTensor, ToUndirected

import graphtide
from graphtide import InvalidInput

pytestmark = pytest.mark.slow

USES = ("buyer", "uses", "coupon")


@pytest.fixture(autouse=True)
def _seeded():
    torch.manual_seed(0)


@pytest.mark.filterwarnings("ignore:Sparse")
@pytest.mark.parametrize("is_weighted", [False, True])
def test_improved_gcn_gives_its_loops_twice_the_weight_with_an_adj_t(is_weighted):
    data = Data(torch.randn(40, 6), torch.randint(40, (2, 120)).unique(dim=1))
    data.edge_weight = torch.rand(data.num_edges) + 0.5 if is_weighted else None
    data = ToSparseTensor(layout=torch.sparse_csr)(data)
    model = nn.GCN(6, 5, 2, 4, improved=True).eval()
    with graphtide.serve(model, (data.x, data.adj_t)) as client:
        served = client.read(np.arange(40)).embeddings
    np.testing.assert_allclose(served, model(data.x, data.adj_t).detach(), rtol=0, atol=1e-5)


class ByAge(torch.nn.Module):
    def __init__(self, fetch):
        super().__init__()
        self.fetch, self.conv = fetch, nn.TransformerConv(6, 4, edge_dim=1)

    def forward(self, x, edge_index, last_seen):
        ages = self.fetch(last_seen, edge_index[0])
        return self.conv(x, edge_index, ages.to(x.dtype).view(-1, 1))


@pytest.mark.parametrize(
    "fetch", [lambda x, ends: x[ends], lambda x, ends: x.index_select(0, ends)]
)
def test_integers_that_are_fetched_for_each_edge_are_named(fetch):
    data = Data(torch.randn(40, 6), torch.randint(40, (2, 150)), last_seen=torch.arange(40))
    with pytest.raises(InvalidInput, match="integers of the example's last_seen"):
        graphtide.serve(ByAge(fetch), data)


class Shop(torch.nn.Module):
    """The type `looked_up` has a table beside its x."""

    def __init__(self, data, looked_up):
        super().__init__()
        self.looked_up, self.table = looked_up, torch.nn.Embedding(20, 2) if looked_up else None
        self.convs = nn.to_hetero(nn.GraphSAGE((-1, -1), 4, num_layers=2), data.metadata())

    def forward(self, data):
        x = data.x_dict
        if type := self.looked_up:
            x[type] = torch.cat([x[type], self.table(data[type].node_id)], dim=1)
        return self.convs(x, data.edge_index_dict)


def shop(coupons):
    data, random = HeteroData(), torch.Generator().manual_seed(0)
    data["buyer", "buys", "item"].edge_index = torch.randint(20, (2, 60), generator=random)
    for type, count in ("buyer", 20), ("item", 21), ("coupon", coupons):
        data[type].x = torch.randn(count, 3, generator=random)
        data[type].node_id, data[type].y = torch.arange(count), torch.zeros(count)
    data[USES].edge_index = torch.tensor([[3], [0]])[:, :coupons]
    return ToUndirected()(data)


@pytest.mark.parametrize("looked_up", [None, "buyer"])
def test_a_type_may_have_no_vertices_yet(looked_up):
    empty, later = shop(coupons=0), shop(coupons=1)
    model = Shop(empty, looked_up).eval()
    before, after = (model(each)["buyer"].detach() for each in (empty, later))
    with graphtide.serve(model, empty) as client:
        served = client.read(np.arange(20), type="buyer").embeddings
        np.testing.assert_allclose(served, before, rtol=0, atol=1e-5)
        client.set_features([0], later["coupon"].x.numpy(), type="coupon")
        client.add_edges([3], [0], kind=USES)
        served = client.read(np.arange(20), type="buyer").embeddings
        np.testing.assert_allclose(served, after, rtol=0, atol=1e-5)


def test_unless_it_has_a_table():
    data = shop(coupons=0)
    with pytest.raises(InvalidInput, match="no vertices of 'coupon'"):
        graphtide.serve(Shop(data, "coupon"), data)
