"""A model is served only on a graph that was saved as it reads it."""

import asyncio
import shutil
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pyarrow.parquet as pq
import pytest
import torch
from torch_geometric import nn
from torch_geometric.data import Data

import graphtide
from graphtide.cluster import bootstrap, replacement, waiting
from graphtide.cluster.bootstrap import agreed_schema, checked_model
from graphtide.cluster.loading.load import Load
from graphtide.cluster.local.options import ClusterOptions
from graphtide.metadata.topology import Layout, Replica, Topology
from graphtide.model.files import load_model, stand_in
from graphtide.protocol.compatibility import as_read_by, require_same_graph
from graphtide.system import progress
from graphtide.tables import backups
from tests.pyg.graphs import Form

pytestmark = pytest.mark.slow

MODEL, GRAPH = Path("model"), Path("graph")
ANY_MANIFEST = backups.BackupManifest(position=0, model="", feature_limit=1e4).encoded()
PAIRS, LOOP = [(0, 1), (1, 0), (1, 2), (2, 1)], [(2, 2)]


@pytest.fixture(autouse=True)
def _in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    torch.manual_seed(0)


class WithTable(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.table, self.conv = torch.nn.Embedding(3, 16), nn.SAGEConv(16, 2)

    def forward(self, x, edge_index):
        return self.conv(self.table.weight, edge_index)


def sage():
    return nn.SAGEConv(16, 2)


def rgcn():
    return nn.RGCNConv(16, 2, 2)


def example(edges, has_kinds=False):
    kinds = {"edge_type": torch.ones(len(edges), dtype=torch.int64)} if has_kinds else {}
    return Data(torch.randn(3, 16), torch.tensor(edges).T, **kinds)


def exported(model, data):
    graphtide.export(model, MODEL, data)
    return load_model(MODEL.read_bytes()).schema


def up(model=MODEL):
    """The schema that a new cluster would record."""
    content = checked_model(model, GRAPH, None)
    return agreed_schema(content, load_model(content).schema, GRAPH)


@pytest.mark.parametrize(
    ("model", "trained_on", "saved", "reason"),
    [
        (sage, example(PAIRS[1:]), example(PAIRS), "edges as directed"),
        (sage, example(PAIRS), example(PAIRS[1:]), "edges as undirected"),
        (sage, example(PAIRS), example(PAIRS + LOOP), "self loops as counted twice"),
        (sage, example(PAIRS + LOOP), example(PAIRS + LOOP * 2), "self loops as counted once"),
        (rgcn, example(PAIRS, has_kinds=True), example(PAIRS), "kinds of edge as given"),
        (WithTable, example(PAIRS), example(PAIRS), "features as 16 of a table"),
    ],
)
def test_up_refuses_a_graph_saved_under_other_decisions(model, trained_on, saved, reason):
    exported(model(), trained_on)
    graphtide.save_graph(trained_on, GRAPH)
    up()
    graphtide.save_graph(saved, GRAPH)
    with pytest.raises(graphtide.InvalidInput, match=f"{reason}.*whole graph as its example"):
        up()
    for path in GRAPH.rglob("*.parquet"):  # as an older release, or a user, wrote it
        pq.write_table(pq.read_table(path).replace_schema_metadata(), path)
    if model is not WithTable:
        up()
        return
    with pytest.raises(graphtide.InvalidInput, match="tables as those with the digest"):
        up()  # its rows tell that they are not the table's


def test_up_refuses_a_folder_that_lacks_a_reverse_which_the_model_reads_as_its_own():
    whole, sampled = Form(typed=True).data(), Form(typed=True).data()
    sampled["rev_rates"].edge_index = sampled["rev_rates"].edge_index[:, 1:]
    exported(nn.to_hetero(nn.GraphSAGE((-1, -1), 2, 1), whole.metadata()), sampled)
    graphtide.save_graph(whole, GRAPH)
    with pytest.raises(graphtide.InvalidInput, match=r"rev_rates.* as directed"):
        up()


def rolled_out(serving, cluster, number=0):
    """What `rollout` would make of the exported model, in a cluster with this schema."""
    with pytest.MonkeyPatch.context() as patch:
        for name, result in [("read_model", serving), ("read_description", Mock(schema=cluster))]:
            patch.setattr(replacement, name, AsyncMock(return_value=result))
        patch.setattr(replacement, "store_model", AsyncMock(return_value="new"))
        step = replacement._Replacement(Mock(), "", Mock(), Mock())
        wished = replacement.Wish(model=MODEL.read_bytes())
        first = Replica(number, Layout(0, 1), "old", 2, "serving")
        return asyncio.run(step._design(wished, Topology((first,)))).model


def test_the_table_of_another_training_is_refused_by_rollout_and_by_a_restore():
    exported(WithTable(), data := example(PAIRS))
    graphtide.save_graph(data, GRAPH)
    cluster, first = up(), MODEL.read_bytes()
    assert rolled_out(first, cluster) == rolled_out(stand_in(), cluster) == "new"
    with pytest.raises(graphtide.InvalidInput, match="graph has none that are known"):
        rolled_out(stand_in(), cluster, number=1)
    MODEL.write_bytes(stand_in(seed=1))
    with pytest.raises(graphtide.InvalidInput, match="takes the tables as none"):
        rolled_out(first, cluster)
    exported(WithTable(), data)
    for serving in (first, stand_in()):
        with pytest.raises(graphtide.InvalidInput, match=r"tables as those .* has those with"):
            rolled_out(serving, cluster)
    assert rolled_out(MODEL.read_bytes(), cluster) == "new"
    shutil.rmtree(GRAPH)
    (GRAPH / "edges").mkdir(parents=True)
    (GRAPH / backups.MANIFEST).write_bytes(ANY_MANIFEST)
    (GRAPH / backups.MODEL).write_bytes(first)
    up(GRAPH / backups.MODEL)
    with pytest.raises(graphtide.InvalidInput, match=r"tables as those .* is a backup"):
        up()


def test_the_table_of_another_training_is_refused_by_up_but_fits_the_graph_otherwise():
    first = exported(WithTable(), data := example(PAIRS))
    graphtide.save_graph(data, GRAPH)
    cluster, second = up(), exported(WithTable(), data)
    with pytest.raises(graphtide.InvalidInput, match="tables as those with the digest"):
        up()
    require_same_graph(second, as_read_by(first, cluster))
    with pytest.raises(graphtide.InvalidInput, match="features as 16 of x"):
        require_same_graph(exported(sage(), data), as_read_by(first, cluster))


class WithCast(torch.nn.Module):
    def __init__(self, columns):
        super().__init__()
        self.columns, self.conv = columns, nn.SAGEConv(-1, 2)

    def forward(self, x, edge_index):
        return self.conv(x[:, self.columns].float(), edge_index)


def test_an_integer_x_that_is_only_cast_may_differ_between_examples():
    first, later = (Data(torch.randint(9, (n, 16)), torch.tensor(PAIRS).T) for n in (3, 4))
    exported(WithCast(slice(None)), first)
    graphtide.save_graph(first, GRAPH)
    cluster, serving = up(), MODEL.read_bytes()
    exported(WithCast(slice(None)), later)
    assert rolled_out(serving, cluster) == "new"
    up()
    exported(WithCast(slice(8)), first)
    graphtide.save_graph(first, GRAPH)
    exported(WithCast(slice(8, 16)), first)
    up()
    assert saved_features() == first.x.tolist()


def test_what_makes_no_difference_is_not_refused_but_is_remembered():
    graphtide.save_graph(example(PAIRS), GRAPH)
    exported(sage(), example(PAIRS + LOOP))
    up()
    graphtide.save_graph(example(PAIRS + LOOP), GRAPH)
    first = exported(nn.GCNConv(16, 2), example(PAIRS))  # which replaces all self loops
    cluster = as_read_by(first, up())
    with pytest.raises(graphtide.InvalidInput, match="self loops as counted twice"):
        require_same_graph(exported(sage(), example(PAIRS)), cluster)


def test_the_untrained_model_takes_any_graph_and_makes_way_for_the_one_trained_on_it():
    graphtide.save_graph(data := example(PAIRS[1:]), GRAPH)
    cluster = as_read_by(load_model(stand_in()).schema, up(None))
    require_same_graph(exported(sage(), data), cluster)


def test_where_a_cluster_or_a_backup_records_nothing_its_model_has_the_say():
    first = exported(sage(), example(PAIRS))
    (GRAPH / "edges").mkdir(parents=True)
    (GRAPH / backups.MANIFEST).write_bytes(ANY_MANIFEST)
    MODEL.rename(GRAPH / backups.MODEL)
    cluster = as_read_by(first, first._replace(conventions=()))
    with pytest.raises(graphtide.InvalidInput, match="edges as directed"):
        require_same_graph(exported(sage(), example(PAIRS[1:])), cluster)
    with pytest.raises(graphtide.InvalidInput, match="edges as directed"):
        up()
    with pytest.raises(graphtide.InvalidInput, match="accepting edges without one"):
        require_same_graph(exported(rgcn(), example(PAIRS, has_kinds=True)), cluster)
    up()  # which is the way that the refusal advises


def test_a_cluster_is_founded_on_a_directed_graph_with_the_untrained_model(monkeypatch):
    graphtide.save_graph(example(PAIRS[1:]), GRAPH)
    monkeypatch.setattr(bootstrap, "_prepare_log", AsyncMock(return_value=True))
    monkeypatch.setattr(bootstrap, "await_stores", Mock())
    monkeypatch.setattr(Load, "from_folder", lambda load, *_: loads.append(load))
    loads, patience = [], waiting.StepWaiter(60, progress.report_nothing)
    bootstrap.initialise(Mock(), ClusterOptions(graph=GRAPH), stand_in(), None, patience)
    [load] = loads
    assert ("edges", "directed") in load.description.schema.conventions


class WithIntegers(torch.nn.Module):
    def __init__(self, features):
        super().__init__()
        self.features, self.table, self.conv = (
            features,
            torch.nn.Embedding(9, 16),
            nn.SAGEConv(-1, 2),
        )

    def forward(self, data):
        return self.conv(self.features(self, data), data.edge_index)


def with_integers():
    x, group = torch.randint(8, (3, 16)), torch.arange(3)
    return Data(x, torch.tensor(PAIRS).T, y=group.clone(), group=group)


def saved_features():
    return pq.read_table(GRAPH / "vertices")["features"].to_pylist()


def test_an_integer_x_that_is_only_cast_is_saved_as_it_is_now():
    exported(WithIntegers(lambda _, data: data.x.float()), data := with_integers())
    data.x += 1
    graphtide.save_graph(data, GRAPH)
    assert saved_features() == data.x.tolist()
    up()


@pytest.mark.parametrize(
    ("name", "features"),
    [
        ("x", lambda _, data: torch.nn.functional.one_hot(data.x, 16).float().flatten(1)),
        ("group", lambda model, data: model.table(data.group)),
    ],
)
def test_features_that_were_made_of_integers_are_not_saved_once_those_have_changed(name, features):
    exported(model := WithIntegers(features), data := with_integers())
    data.y += 1
    graphtide.save_graph(data, GRAPH)
    data[name] += 1
    with pytest.raises(graphtide.InvalidInput, match=f"example's {name} has changed"):
        graphtide.save_graph(data, GRAPH)
    graphtide.save_graph(data, GRAPH, model)
    assert saved_features() == features(model, data).tolist()


def test_labels_that_the_model_only_reshapes_may_change_before_the_graph_is_saved():
    exported(WithIntegers(lambda _, d: (d.y.view(-1), d.x.float())[1]), data := with_integers())
    data.y += 1
    graphtide.save_graph(data, GRAPH)
    assert saved_features() == data.x.tolist()
