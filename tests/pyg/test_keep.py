"""`keep=`: what is served equals PyG on the arcs that count, and `serve` has a clock."""

from collections import Counter
from datetime import timedelta

import numpy as np
import pyarrow.parquet as pq
import pytest
import torch
from torch_geometric import nn
from torch_geometric.data import Data

import graphtide
from graphtide import InvalidInput, Keep
from graphtide.model.files import load_model
from graphtide.pyg import serving
from tests.pyg import custom
from tests.pyg.baselines import BASELINES
from tests.pyg.graphs import FOLLOWS, MAKES, RATES, Form
from tests.pyg.test_baselines import in_float64, trained

pytestmark = pytest.mark.slow

SECOND = timedelta(seconds=1)
BY_TYPE = {RATES: Keep(latest=2), "follows": Keep(within=14 * SECOND, latest=5)}
FAMILIES = {
    "gcn": Keep(latest=3),
    "weighted gcn": Keep(within=14 * SECOND, latest=4),
    "directed weighted gcn": Keep(latest=2),
    "jk max": Keep(latest=1),
    "std": Keep(within=14 * SECOND),
    "pna": Keep(latest=4),
    "gine": Keep(latest=4),
    "gat with edge_dim": Keep(within=14 * SECOND, latest=4),
    "rgcn": Keep(latest=4),
    "to_hetero gat": BY_TYPE,
    "hgt": Keep(latest=3),
}


def at(seconds):
    return np.array(seconds, "datetime64[s]")


class Timed(Form):
    """Each edge ends in its time. Many are equal, and many come late."""

    def __init__(self, keep, **form):
        self.keep, self.clock, self.only_counted = keep, 1000, False
        super().__init__(**form)

    def rule(self, name):
        if not isinstance(self.keep, dict):
            return self.keep
        short = name[1].removeprefix("rev_")
        return next((x for key, x in self.keep.items() if short in (key, key[1])), Keep())

    def advance(self, client, seconds):
        self.clock += seconds
        self.expire()
        return client.advance_clock(at(self.clock))

    def expire(self):
        for name, edges in self.edges.items():
            if within := self.rule(name).within:
                edges[:] = [edge for edge in edges if (self.clock - edge[4]) * SECOND < within]

    def _new_edges(self, name, count):
        edges = super()._new_edges(name, count)
        return [(*edge, self.clock - 4 * int(self.random.integers(5))) for edge in edges]

    def _list(self, store, edges, dtype):
        if self.only_counted and (most := self.rule(getattr(store, "_key", None)).latest):
            seen, later = Counter(), sorted(edges, key=lambda x: (x[4], x[0], x[2], *x[3]))[::-1]
            edges = [edge for edge in later if seen.update([edge[1]]) or seen[edge[1]] <= most]
        super()._list(store, [edge[:4] for edge in edges], dtype)
        store.edge_time = torch.tensor([edge[4] for edge in edges])

    def _write(self, method, name, edges):
        def with_times(*columns, **named):
            method(*columns, **named, time=at([edge[4] for edge in edges]))

        super()._write(with_times, name, [edge[:4] for edge in edges])


def check_under_churn(name, keep):
    baseline = BASELINES[name]
    form = Timed(keep, **baseline.form)
    model = trained(baseline, data := form.data(), baseline.arguments(data))
    form.only_counted = True
    with graphtide.serve(model, data, keep=keep, clock="manual") as client:
        for _ in range(4):
            form.expire()
            arguments = baseline.arguments(form.data(torch.float64))
            for type, expected in in_float64(baseline, model, arguments).items():
                type = type or ("user" if form.typed else None)
                result = client.read(np.arange(len(expected)), type=type)
                assert (result.clocks == at(form.clock)).all()
                np.testing.assert_allclose(result.embeddings, expected, rtol=1e-5, atol=2e-5)
            form.advance(client, 1)
            form.churn(client, baseline.has_tables)


@pytest.mark.parametrize("name", FAMILIES)
def test_it_is_served_as_pyg_computes_it_on_the_arcs_that_count(name):
    check_under_churn(name, FAMILIES[name])


def adding(**options):
    """Vertex v has the feature 10^v, so each digit of a sum counts the arcs from one vertex."""
    return nn.SimpleConv(aggr="sum", **options)


def example(*edges):
    *ends, times = map(list, zip(*edges, strict=True))
    x = 10 ** torch.arange(4.0)[:, None]
    return Data(x, torch.tensor(ends), edge_time=torch.tensor(np.array(times)))


def sums(client):
    return client.read(np.arange(4)).embeddings.round().ravel().tolist()


def served(model, data, **keep):
    with graphtide.serve(model, data, keep=Keep(**keep), clock="manual") as client:
        return sums(client)


def test_edges_listed_both_ways_are_one_edge_only_if_their_times_are_equal(capsys):
    assert served(adding(), example((0, 1, 5), (1, 0, 9)), within=2 * SECOND) == [10, 0, 0, 0]
    assert "but not with equal times" in (said := capsys.readouterr().out)
    assert "1 of the example's edges were already too old" in said
    assert served(adding(), example((0, 1, 9), (1, 0, 9)), within=2 * SECOND) == [10, 1, 0, 0]
    assert "undirected" in capsys.readouterr().out


@pytest.mark.parametrize(("listed", "expected"), [(1, 11), (2, 2)])
def test_a_self_loop_takes_a_place_for_each_time_that_the_example_lists_it(listed, expected):
    data = example((0, 1, 5), (1, 0, 5), *[(0, 0, 9)] * listed)
    assert served(adding(), data, latest=2)[0] == expected
    gcn = nn.GCNConv(1, 1, bias=False)  # which leaves loops out, and adds its own
    torch.nn.init.constant_(gcn.lin.weight, 2)
    assert served(gcn, data, latest=2)[0] == expected


def test_the_latest_are_those_into_the_vertex_that_aggregates():
    data = example((0, 1, 5), (0, 2, 6), (3, 2, 7))
    assert served(adding(), data, latest=1) == [0, 1, 1000, 0]
    assert served(adding(flow="target_to_source"), data, latest=1) == [100, 0, 0, 100]


def test_a_manual_clock_gives_default_times_and_never_goes_back():
    keep = Keep(within=10 * SECOND, latest=1)
    with graphtide.serve(adding(), example((1, 0, 5.001)), keep=keep, clock="manual") as client:
        assert client.read([0]).clocks[0] == np.datetime64(5001, "ms")
        assert [client.advance_clock(at(8)), client.advance_clock(at(1))] == [1, 2]
        client.add_edges([2], [0])
        client.add_edges([3], [0], time=at(10**9))
        assert sums(client)[0] == 1000 and client.read([0]).clocks[0] == at(8)
        client.clear_edges([3], [0])
        client.advance_clock(at(17))
        assert sums(client)[0] == 100
        client.advance_clock(at(18))
        assert sums(client)[0] == 0


def test_a_manual_clock_starts_no_earlier_than_a_clusters():
    data, keep = example((1, 0, -5), (2, 0, -15)), Keep(within=10 * SECOND)
    with graphtide.serve(adding(), data, keep=keep, clock="manual") as client:
        assert sums(client)[0] == 10 and client.read([0]).clocks[0] == at(0)


def test_a_real_clock_expires_edges_while_nobody_writes(monkeypatch):
    now, keep = [100_000], Keep(within=60 * SECOND)
    monkeypatch.setattr(serving, "_real_time", lambda: now[0])
    with graphtide.serve(adding(), example((1, 0, 50), (2, 0, 90)), keep=keep) as client:
        assert sums(client)[0] == 110
        for now[0] in (110_000, 0):
            assert sums(client)[0] == 100 and client.read([0]).clocks[0] == at(110)
        with pytest.raises(InvalidInput, match=r"row 1.*over a day ahead"):
            client.add_edges([3, 3], [0, 0], time=at([110, 111 + 86_400]))
        with pytest.raises(InvalidInput, match="only a manual clock"):
            client.advance_clock(at(200))
        assert sums(client)[0] == 100


def aged(model, data):
    return model.conv(data.x, data.edge_index, (data.edge_time.max() - data.edge_time).float())


ONE = example((0, 1, 5), (1, 0, 5))
REFUSED = {
    "an edge's age": (custom.model_with(aged, conv=adding()), ONE, {}),
    "at both ends": (nn.ChebConv(1, 1, K=2), ONE, {}),
    "its edges at both ends": (nn.DirGNNConv(nn.SAGEConv(1, 1)), example((0, 1, 5)), {}),
    "needs an edge_time": (adding(), (ONE.x, ONE.edge_index), {}),
    "check its unit": (adding(), example((0, 1, 1_700_000_000_000)), {}),
    "fill in what is missing": (adding(), example((0, 1, np.nan)), {}),
    "over a day ahead": (adding(), example((0, 1, 10**10)), {}),
    "no clock": (adding(), ONE, {"keep": None, "clock": "manual"}),
    "not 'fake'": (adding(), ONE, {"clock": "fake"}),
}


@pytest.mark.parametrize("reason", REFUSED)
def test_what_cannot_be_served_is_refused(reason):
    model, data, options = REFUSED[reason]
    with pytest.raises(InvalidInput, match=reason):
        graphtide.serve(model, data, **{"keep": Keep(latest=2), **options})


def test_a_model_needs_no_times_and_no_example_to_be_exported(tmp_path):
    graphtide.export(nn.GraphSAGE(3, 4, 2), tmp_path / "model", keep=Keep(30 * SECOND, 20))
    (rule,) = load_model((tmp_path / "model").read_bytes()).schema.keep
    assert (rule.within_ms, rule.latest) == (30_000, 20)


def test_save_graph_writes_every_edge_with_its_time_and_a_type_with_no_limit_needs_none(tmp_path):
    data = (form := Timed(BY_TYPE, typed=True)).data()
    del data[MAKES].edge_time, data["rev_makes"].edge_time, data["rev_rates"].edge_time
    graphtide.save_graph(data, tmp_path, keep=BY_TYPE)
    for name in (RATES, FOLLOWS, MAKES):
        (path,) = tmp_path.glob(f"edges/*{name[1]}*/*.parquet")
        times = pq.read_table(path)["time"].to_numpy()
        assert np.array_equal(times, at([edge[4] * (name != MAKES) for edge in form.edges[name]]))
