"""What is made of an example: directions, attributes, tables, and the graph that is saved."""

import gc

import numpy as np
import pyarrow.parquet as pq
import pytest
import torch
from torch_geometric import nn, transforms
from torch_geometric.data import Data, HeteroData

import graphtide
from graphtide.dataflow.in_process import embed
from graphtide.model.checking import shapes_of
from graphtide.model.files import load_model, read_program
from graphtide.model.program import Aggregate
from graphtide.pyg import layout
from graphtide.pyg.translation import translate
from graphtide.tables.graph_files import find_pieces, read_piece
from tests.pyg import custom
from tests.pyg.baselines import BASELINES, Featureless, Lazy, Variational, sage
from tests.pyg.graphs import FOLLOWS, RATES, VERTICES, WIDTH, Form

pytestmark = pytest.mark.slow


@pytest.fixture(autouse=True)
def _in_a_folder_with_repeatable_torch(tmp_path, monkeypatch):
    torch.manual_seed(0)
    monkeypatch.chdir(tmp_path)


def loaded(ids, tmp_path):
    """The embeddings that the saved model gives on the saved graph."""
    model = load_model((tmp_path / "model").read_bytes())
    pieces = find_pieces(tmp_path / "graph", model.schema)
    return embed(model, [batch for each in pieces for batch in read_piece(each, model.schema)], ids)


def saved_edges(folder="graph/edges"):
    table = pq.read_table(folder)
    return sorted(zip(table["src"].to_pylist(), table["dst"].to_pylist(), strict=True))


LISTS = {
    "one way": ([(0, 1), (1, 2), (2, 2)], "directed", [(0, 1), (1, 2), (2, 2)]),
    "a repeat one way": ([(0, 1), (1, 0), (0, 1)], "directed", [(0, 1), (0, 1), (1, 0)]),
    "both ways": (
        [(0, 1), (2, 1), (2, 1), (1, 0), (1, 2), (1, 2)],
        "twice",
        [(0, 1), (2, 1), (2, 1)],
    ),
    "loops once": (
        [(0, 1), (1, 0), (2, 2), (1, 1), (1, 1)],
        "once",
        [(0, 1), (1, 1), (1, 1), (2, 2)],
    ),
    "loops twice": ([(0, 1), (1, 0), (1, 1), (1, 1)], "twice", [(0, 1), (1, 1)]),
}


@pytest.mark.parametrize("name", LISTS)
def test_the_saved_graph_gives_the_models_own_output_self_loops_included(name, tmp_path, capsys):
    listed, said, saved = LISTS[name]
    model, data = nn.GraphSAGE(3, 4, 2, aggr="sum"), Data(torch.randn(4, 3), torch.tensor(listed).T)
    graphtide.export(model, "model", data)
    graphtide.save_graph(data, "graph")
    assert f" {said}" in capsys.readouterr().out
    assert saved_edges() == saved
    expected = model(data.x, data.edge_index).detach()
    np.testing.assert_allclose(loaded(np.arange(4), tmp_path), expected, atol=1e-5)


@pytest.mark.parametrize("pair", [[(0, 1)], [(0, 1), (1, 0)]])
def test_gcn_gets_the_last_weight_of_a_vertexs_self_loops_as_in_pyg(pair, tmp_path):
    model, x = nn.GCNConv(3, 2), torch.randn(2, 3)
    edges = torch.tensor([(1, 1), (1, 1), (1, 1), *pair]).T
    with pytest.raises(graphtide.InvalidInput, match=r"vertex 1 .* sort the edges by weight"):
        graphtide.export(model, "model", (x, edges, torch.tensor([5, 1, 2, *[1.0] * len(pair)])))
    example = x, edges, torch.tensor([2, 1, 5, *[1.0] * len(pair)])
    graphtide.export(model, "model", example)
    graphtide.save_graph(example, "graph")
    np.testing.assert_allclose(loaded(np.arange(2), tmp_path), model(*example).detach(), atol=1e-5)
    assert sorted(np.ravel(pq.read_table("graph/edges")["attributes"].to_pylist())) == [1, 1, 2, 5]


def test_a_graph_is_not_saved_in_a_folder_that_is_named_after_a_url():
    with pytest.raises(graphtide.InvalidInput, match="is a URL"):
        graphtide.save_graph(Data(torch.ones(2, 3), torch.tensor([[0], [1]])), "s3://bucket/graph")


def test_pairs_whose_weights_differ_are_directed():
    data = Data(
        torch.randn(2, 3), torch.tensor([[0, 1], [1, 0]]), edge_weight=torch.tensor([1.0, 2])
    )
    assert "edges: directed" in translate(nn.GraphConv(3, 2), data).decisions[0]
    data.edge_weight[1] = 1
    assert "edges: undirected" in translate(nn.GraphConv(3, 2), data).decisions[0]


def test_a_direction_that_is_chosen_holds_for_the_saved_graph_too():
    data = Data(torch.randn(3, 3), torch.tensor([[0, 1, 2], [1, 0, 1]]))
    graphtide.export(nn.SAGEConv(3, 2), "model", data, direction="both")
    graphtide.save_graph(data, "graph")
    assert saved_edges() == [(0, 1), (2, 1)]
    graphtide.save_graph(data, "graph", direction="forward")
    assert saved_edges() == [(0, 1), (1, 0), (2, 1)]


def test_only_an_example_lets_a_removal_find_an_edge_in_either_order(tmp_path):
    for example, is_found in ((Form().data(), True), (None, False)):
        graphtide.export(nn.SAGEConv(WIDTH, 2), "model", example)
        schema = load_model((tmp_path / "model").read_bytes()).schema
        assert bool(schema.undirected_kinds) == is_found


def edge_types(data, **options):
    model = nn.to_hetero(Lazy(sage), data.metadata())
    return {each.name: each for each in translate(model, data, **options).program.edge_types}


def test_a_reverse_type_is_kept_only_if_it_is_exactly_the_reverse():
    data = Form(typed=True).data()
    assert edge_types(data)["rates"].reverse == "rev_rates"
    assert edge_types(data)["follows"].is_undirected
    apart = edge_types(data, direction={"rev_rates": "forward", FOLLOWS: "forward"})
    assert "rev_rates" in apart and not apart["follows"].is_undirected
    data["rev_rates"].edge_index = data["rev_rates"].edge_index[:, 1:]
    assert "rev_rates" in edge_types(data)
    assert "rev_rates" not in edge_types(data, direction={RATES: "both"})


def test_a_sampled_batch_needs_a_direction():
    data = Form(typed=True).data()
    data["user"].batch_size, data["rev_rates"].edge_index = 4, data["rev_rates"].edge_index[:, :9]
    for direction in (None, {RATES: "both"}):
        with pytest.raises(graphtide.InvalidInput, match="sampled batch"):
            edge_types(data, direction=direction)
    assert set(edge_types(data, direction="both")) == {"rates", "follows", "makes"}


def test_types_are_numbered_alike_in_whatever_order_the_example_has_them():
    data, other = Form(typed=True).data(), HeteroData()
    for key, store in reversed([*data.node_items(), *data.edge_items()]):
        other[key].update(dict(store))
    model = nn.to_hetero(Lazy(sage), data.metadata())
    one, another = (translate(model, each).program for each in (data, other))
    assert (one.vertex_types, one.edge_types) == (another.vertex_types, another.edge_types)


@pytest.mark.parametrize("name", ["recommender", "lightgcn", "gine"])
def test_the_saved_graph_and_serve_give_the_same_bits(name, tmp_path):
    baseline = BASELINES[name]
    model, example = baseline.build(), baseline.arguments(Form(**baseline.form).data())
    graphtide.export(model, "model", example)
    graphtide.save_graph(example, "graph")
    with graphtide.serve(model, example) as client:
        served = client.read(np.arange(20), type="movie" if client.schema.is_typed else None)
    assert np.array_equal(served.embeddings, loaded(np.arange(20), tmp_path))


def test_a_table_is_saved_only_with_its_model_and_is_forgotten_with_its_example():
    model, data = Featureless(), Data(edge_index=Form().data().edge_index)
    with pytest.raises(graphtide.InvalidInput, match="export it first, or pass model="):
        graphtide.save_graph(data, "graph")
    graphtide.save_graph(data, "graph", model)
    features = pq.read_table("graph/vertices")["features"].to_pylist()
    assert np.array_equal(features, model.table.weight.detach())
    graphtide.export(model, "model", data)
    key = (id(data.edge_index),)
    assert key in layout._remembered
    del data
    gc.collect()
    assert key not in layout._remembered


def test_saving_replaces_an_earlier_save_and_nothing_else(tmp_path):
    graphtide.save_graph(Form(typed=True).data(), "graph")
    graphtide.save_graph(Form().data(), "graph")
    assert len(pq.read_table("graph/vertices")) == VERTICES
    (tmp_path / "graph/edges/mine.parquet").touch()
    with pytest.raises(graphtide.InvalidInput, match=r"already holds .*mine\.parquet"):
        graphtide.save_graph(Form().data(), "graph")
    assert len(pq.read_table("graph/vertices")) == VERTICES


@pytest.mark.parametrize("model", [nn.GraphSAGE(WIDTH, 4, 2), nn.GAT(WIDTH, 4, 2)])
@pytest.mark.parametrize("name", ["edge_weight", "edge_attr"])
def test_attributes_that_no_message_uses_are_an_error_unless_omitted(model, name):
    data = Form(attribute=name).data()
    with pytest.raises(graphtide.InvalidInput, match=f"has {name}, and no message uses it"):
        translate(model, data)
    assert translate(model, data, omit=[name]).program.attribute_width == 0


def test_one_of_several_results_can_be_chosen(tmp_path):
    model, data = Variational().eval(), Form().data()
    graphtide.export(model, "model", data, output=1)
    graphtide.save_graph(data, "graph")
    expected = model(data.x, data.edge_index)[1].detach()
    np.testing.assert_allclose(loaded(np.arange(VERTICES), tmp_path), expected, atol=1e-5)


@pytest.mark.parametrize(
    ("model", "widths"),
    [(nn.GCN(WIDTH, 64, 2, 3), {WIDTH, 3}), (nn.SGConv(WIDTH, 2, K=2), {2})],
)
def test_gcn_sends_the_narrower_side_of_its_linear_map(model, widths, tmp_path):
    model.reset_parameters()  # from the seed
    graphtide.export(model, "model", Form().data())
    program = read_program((tmp_path / "model").read_bytes())
    sent = {each.input for each in program.operations if isinstance(each, Aggregate)} - {None}
    assert {shapes_of(program)[value].width for value in sent} == widths


class Calling(torch.nn.Module):
    def __init__(self, **modules):
        super().__init__()
        for name, module in modules.items():
            self.add_module(name, module)


def with_forward(forward, **modules):
    return type("Custom", (Calling,), {"forward": forward})(**modules)


def test_a_model_may_read_the_example_from_a_variable():
    data = Form().data()
    x, conv = data.x, nn.SGConv(WIDTH, 3, cached=True)
    model = with_forward(lambda m: m.conv(data.x, data.edge_index), conv=conv)
    with graphtide.serve(model, data) as client:
        assert data.x is x
        served = client.read(np.arange(VERTICES)).embeddings
    np.testing.assert_allclose(served, model().detach(), atol=1e-5)


def test_weights_that_the_model_takes_by_another_name_are_not_dropped():
    model = with_forward(lambda m, x, e, cost=None: m.conv(x, e, cost), conv=nn.GCNConv(WIDTH, 3))
    with pytest.raises(graphtide.InvalidInput, match="uses the example's cost"):
        translate(model, changed(cost=torch.rand(240)))


def test_a_head_on_the_seeds_of_a_batch_is_served_for_every_vertex():
    def forward(m, x, edge_index, batch_size):
        return m.head(m.conv(x, edge_index)[:batch_size])

    model = with_forward(forward, conv=nn.SAGEConv(WIDTH, 4), head=torch.nn.Linear(4, 2))
    data = Form().data().update({"batch_size": 5})
    for example in (data, (data.x, data.edge_index, 5)):
        program = translate(model, example, direction="both").program
        assert shapes_of(program)[program.outputs[0]].width == 2


def test_tables_go_to_the_right_types_though_those_are_equally_large():
    def forward(m, edge_index_dict):
        return m.gnn({"user": m.a.weight, "movie": m.b.weight}, edge_index_dict)

    data = HeteroData(user={"num_nodes": 9}, movie={"num_nodes": 9})
    data[RATES].edge_index = torch.randint(9, (2, 30))
    data = transforms.ToUndirected()(data)
    tables = {name: torch.nn.Embedding(9, 4) for name in "ab"}
    model = with_forward(forward, gnn=nn.to_hetero(Lazy(sage), data.metadata()), **tables)
    found = translate(model, data).layout.choices.tables
    assert {type: [*names] for type, names in found.items()} == {"user": ["a"], "movie": ["b"]}


def test_export_says_what_the_model_will_cost(capsys):
    graphtide.export(nn.SAGEConv(WIDTH, 4), "model", Form().data())
    assert "A vertex holds" in capsys.readouterr().out


def changed(**changes):
    return Form().data().update(changes)


WRONG = [
    (torch.zeros(3), {}, "must be a Data"),
    ((torch.zeros(3, WIDTH),), {}, "has no edges"),
    (changed(x=torch.zeros(3, WIDTH)), {}, "3 vertices, but edges of vertex"),
    (changed(x=torch.full((VERTICES, WIDTH), torch.nan)), {}, "x must be finite"),
    (changed(x=np.zeros((VERTICES, WIDTH))), {}, "x is a NumPy array"),
    (changed(x=torch.zeros(VERTICES, 2)), {}, r"lin \(Linear\): it raised"),
    (changed(edge_index=torch.zeros(3, 3)), {}, r"must be \[2, n\]"),
    (changed(edge_weight=torch.ones(2)), {}, "a row for each edge"),
    (changed(weight=torch.ones(240)), {}, "Call it edge_weight"),
    (changed(), {"direction": "sideways"}, "the direction must be"),
    (changed(), {"direction": {"rates": "both"}}, "direction names 'rates'"),
    (changed(), {"method": "encode"}, "no method 'encode'"),
    (changed(), {"output": "z"}, "no output='z'"),
    (changed(), {"feature_limit": 0}, "feature limit"),
    (changed(), {"colour": "red"}, "colour"),
    (transforms.ToDense()(changed()), {}, "has no edges"),
]


@pytest.mark.parametrize(("example", "options", "reason"), WRONG, ids=[each[2] for each in WRONG])
def test_a_wrong_example_or_option_is_refused(example, options, reason, tmp_path):
    with pytest.raises(graphtide.InvalidInput, match=reason):
        graphtide.export(nn.GCNConv(WIDTH, 4), "model", example, **options)
    assert not list(tmp_path.iterdir())


def test_a_model_whose_values_have_no_bound_is_refused_with_advice():
    data = Form(attribute="edge_weight", directed=True).data()
    with pytest.raises(graphtide.InvalidInput, match=r"\(APPNP\).*fewer layers"):
        graphtide.export(nn.APPNP(20, 0.1), "model", data)


def test_an_attribute_that_the_model_needs_and_the_example_lacks_is_named():
    with pytest.raises(graphtide.InvalidInput, match="it takes edge_attr, which the example lacks"):
        translate(BASELINES["own gin"].build().first, changed())


def test_an_x_with_no_columns_only_counts_the_vertices():
    def forward(m, x, edge_index):
        return m.conv(torch.cat([x, m.table.weight], dim=1), edge_index)

    model = custom.model_with(forward, table=torch.nn.Embedding(custom.COUNT, custom.WIDTH))
    data = custom.graph(x=torch.zeros(custom.COUNT, 0))
    expected = custom.in_float64(model, data.x, data.edge_index)
    np.testing.assert_allclose(custom.served(model, data), expected, rtol=0, atol=1e-5)
