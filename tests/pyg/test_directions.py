"""What is concluded from an example in which a type has no edge between two vertices."""

import numpy as np
import pytest
import torch
from torch_geometric.data import HeteroData
from torch_geometric.nn import GraphSAGE, to_hetero

import graphtide
from graphtide.pyg.directions import Direction, Directions
from graphtide.pyg.example import Example

pytestmark = pytest.mark.slow

PARENT, REPLY = ("post", "parent", "post"), ("post", "rev_parent", "post")
LOOP, EDGE, PAIR = [(3, 3)], [(1, 0)], [(1, 0), (0, 1)]


def posts(parents, replies=None):
    data = HeteroData()
    data["post"].x = torch.randn(8, 4)
    for type, edges in (PARENT, parents), (REPLY, replies):
        if edges is not None:
            data[type].edge_index = torch.tensor(edges, dtype=torch.long).reshape(-1, 2).t()
    return data


@pytest.mark.parametrize(
    ("parents", "replies", "chosen", "of_replies"),
    [
        ([], [], None, Direction(PARENT, "reverse")),
        (LOOP, LOOP, None, Direction(PARENT, "reverse")),
        ([], EDGE, None, Direction(REPLY, "forward")),
        (EDGE, [], None, Direction(REPLY, "forward")),
        (LOOP, [], None, Direction(REPLY, "forward")),
        ([], [], {REPLY: "forward"}, Direction(REPLY, "forward")),
    ],
)
def test_a_type_with_a_partner_is_directed_unless_edges_show_otherwise(
    parents, replies, chosen, of_replies
):
    found = Directions(Example(posts(parents, replies)), chosen).of
    assert found == {PARENT: Direction(PARENT, "forward"), REPLY: of_replies}


def test_edges_that_are_listed_both_ways_show_otherwise():
    assert Directions(Example(posts(PAIR, PAIR)), None).of[PARENT].way == "both"


@pytest.mark.parametrize("edges", [[], LOOP, PAIR])
def test_without_a_partner_export_says_if_no_edge_shows_the_direction(edges):
    [line] = Directions(Example(posts(edges)), None).describe()
    assert "undirected" in line and ("no edge shows" in line) == (edges != PAIR)


def test_the_first_edge_of_an_empty_type_goes_one_way_and_its_reverse_the_other():
    torch.manual_seed(0)
    data, index = posts([], []), torch.tensor([[5], [6]])
    model = to_hetero(GraphSAGE(4, 8, num_layers=2), data.metadata()).eval()
    with graphtide.serve(model, data) as client:
        client.add_edges([5], [6], kind=PARENT)
        served = client.read(np.arange(8), type="post").embeddings
    expected = model(data.x_dict, {PARENT: index, REPLY: index.flip(0)})["post"].detach()
    np.testing.assert_allclose(served, expected, rtol=0, atol=1e-5)
