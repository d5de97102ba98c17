"""What a model's Python code decides, by sizes, numbers or its device, is served or refused."""

import builtins
import json
import logging
import math
import operator
import pickle
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import accumulate, chain, cycle, repeat
from queue import SimpleQueue

import numpy as np
import pytest
import torch
import torch.utils._device
from torch.nn import functional
from torch.utils.data import DataLoader
from torch_geometric import nn, utils
from torch_geometric.data import HeteroData
from torch_geometric.nn.conv.gcn_conv import gcn_norm
from tqdm import tqdm

import graphtide
from graphtide.pyg.model_copy import SIZES
from graphtide.pyg.translation import translate
from tests.pyg.custom import COUNT, WIDTH, graph, in_float64, model_with, served

pytestmark = [
    pytest.mark.slow,
    pytest.mark.filterwarnings("ignore:CUDA is not available"),
    pytest.mark.filterwarnings("ignore:`torch.jit.script` is deprecated"),
    pytest.mark.filterwarnings("ignore:Implicit dimension choice"),
]
HUB = 1000  # more edges than any vertex of a trial has
RUNNING = SimpleQueue(), SimpleQueue()  # to a thread, and back


@pytest.fixture(autouse=True)
def _repeatable_torch():
    torch.manual_seed(0)


def degrees(x, e):
    return utils.degree(e[1], x.size(0), dtype=x.dtype)[:, None]


def damping(degrees: torch.Tensor):
    return (1000 / degrees.clamp(min=1)).clamp(max=1)


def zeroes_hubs(m, x, e):
    hubs = degrees(x, e)[degrees(x, e) > HUB]
    return 0 * x if len(hubs) else m.conv(x, e)


def needs_two_sizes(m, x, e):
    is_large, is_dense = len(x) > HUB, e.size(1) > 9 * HUB
    return m.conv(x, e) / (2 if is_large and is_dense else 1)


def halves(m, x, e):
    count, h = len(x), m.conv(x, e)
    while count > HUB:
        count, h = count // 2, h / 2
    return h


def masks_the_later_vertices(m, x, e):
    mask = torch.ones(len(x), 1)
    mask[HUB:] = 0
    return m.conv(x, e) * mask


@torch.inference_mode()
def caps_through_a_view(m, x, e):
    counts = degrees(x, e)
    counts.view(-1).clamp_(max=HUB)
    return m.conv(x, e) * counts


def in_slices(work):
    def forward(m, x, e):
        h = m.conv(x, e)
        return torch.cat([work(h, start, len(h)) for start in range(0, len(h), HUB)])

    return forward


def works_in_slices(m, x, e):
    h = m.conv(x, e)
    return torch.cat([m.head(h[start : start + HUB]) for start in range(0, len(h), HUB)])


def takes_turns(m, x, e):
    h, heads = m.conv(x, e), cycle([m.head, torch.relu, torch.tanh])
    return torch.cat([next(heads)(h[start : start + HUB]) for start in range(0, len(h), HUB)])


def by_place(weight):
    def forward(m, x, e):
        return torch.cat([weight(n) * h for n, h in enumerate(m.conv(x, e).split(HUB))])

    return forward


def reads_its_progress_bar(m, x, e):
    bar = tqdm(m.conv(x, e).split(HUB))
    return torch.cat([*iter(bar)]) / (2 if bar.total and bar.total > 9 else 1)


def in_reverse(h, rows=HUB):
    return torch.cat(h.split(rows)[::-1])


def scores(h, e):
    pairs = utils.negative_sampling(e, len(h), e.size(1))
    return (h[pairs[0]] * h[pairs[1]]).sum(dim=1)


def needs_full_pieces(rows, order):
    def forward(m, x, e):
        pieces = m.conv(x, e).split(rows)
        starts = accumulate(each.numel() // WIDTH for each in pieces[:-1] if each.numel())
        assert not any(start % rows for start in [*starts][:-1])
        return torch.cat(pieces[::order])

    return forward


def over(divisor):
    return lambda m, x, e: m.conv(x, e) / divisor(x, e)


def if_it_fails(attempt):
    def forward(m, x, e):
        try:
            attempt(x)
        except (ArithmeticError, IndexError, RuntimeError, ValueError):
            return m.conv(x, e)
        return x + m.conv(x, e)

    return forward


def thins_many_edges(m, x, e):
    if e.size(1) > 9 * HUB:
        share = 9 * HUB / e.size(1)
        assert 0 < share < 1, f"{e.size(1)} edges"
        e = e[:, torch.rand(e.size(1)) < share]
    return m.conv(x, e)


def drops_excess_edges(m, x, e):
    return m.conv(x, utils.dropout_edge(e, max(0.0, 1 - 9 * HUB / e.size(1)))[0])


def rounds_a_large_graph_on_a_gpu(m, x, e):
    if len(x) > HUB:
        assert x.is_cuda
        x = x.half().float()
    return m.conv(x, e)


def checks_each(conditions):
    def forward(m, x, e):
        if len(x) > HUB:
            for holds in conditions(x):
                assert holds
            return 2 * m.conv(x, e)
        return m.conv(x, e)

    return forward


def spares_a_lone_row(m, x, e):
    """As is often done for batch norm."""
    return m.conv(torch.cat([m.head(each) if len(each) > 1 else each for each in x.split(HUB)]), e)


def shuffled(x):
    return np.random.default_rng(0).permutation(len(x))


def elsewhere(function, argument):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(function, argument).result()


def damps_in_a_thread(m, x, e):
    with ThreadPoolExecutor(1) as pool:
        return m.conv(x, e) * pool.submit(damping, degrees(x, e)).result()


def damps_in_a_running_thread(m, x, e):
    requests, answers = RUNNING
    requests.put(degrees(x, e))
    return m.conv(x, e) * answers.get()


def is_many(rows):
    return len(rows) > HUB


def asks_for_a_late_row(m, x, e):
    try:
        return m.conv(x, e) + 0 * x[HUB]
    except IndexError:
        return x + m.conv(x, e)


def masks_the_later_columns(m, x, e):
    mask = torch.ones(1, len(x))
    mask[:, HUB:] = 0
    return m.conv(x, e) * mask.t()


def in_context(context):
    def forward(m, x, e):
        with context(x):
            return m.conv(x, e).float()

    return forward


@torch.autocast("cuda")
def with_autocast(m, x, e):
    return m.conv(x, e)


@torch.autocast("cuda", enabled=False)
def without_autocast(m, x, e):
    return m.conv(x, e)


BRANCH, SIZE, READ = "compares a size", "computes with the size", "as a Python number"
PIECES, CATCHES, THREAD, NUMPY = "splits or loops", "catches errors", "ThreadPool", "numpy"
FROZEN = [
    (lambda m, x, e: m.conv(x, e) / (2 if len(x) > HUB else 1), BRANCH),
    (lambda m, x, e: m.conv(x, e[:, -2 * HUB :] if e.shape[1] > 2 * HUB else e), BRANCH),
    (lambda m, x, e: m.conv(x, e) if e.numel() else x, BRANCH),
    (lambda m, x, e: m.conv(x, e) / max(1, int(torch.bincount(e[1]).max()) / HUB), BRANCH),
    (lambda m, x, e: m.conv(x, e) / (2 if x.shape > (HUB, WIDTH) else 1), BRANCH),
    (zeroes_hubs, BRANCH),
    (needs_two_sizes, BRANCH),
    (halves, BRANCH),
    (thins_many_edges, BRANCH),
    (checks_each(lambda x: [len(x) > HUB // 2, len(x) < HUB**3]), BRANCH),
    (checks_each(lambda x: (len(x) > least for least in (9, HUB // 3, HUB // 2))), BRANCH),
    (checks_each(lambda x: [x.split(HUB)[1:]]), BRANCH),
    (lambda m, x, e: m.conv(x, e) / len(tqdm(range(0, len(x), HUB))), READ),
    (lambda m, x, e: sum(m.conv(x, e[:, n : n + HUB]) for n in range(0, e.size(1), HUB)), READ),
    (drops_excess_edges, BRANCH),
    (rounds_a_large_graph_on_a_gpu, BRANCH),
    (spares_a_lone_row, PIECES),
    (lambda m, x, e: m.conv(x, e) / len(range(0, len(x), HUB)), READ),
    (lambda m, x, e: m.conv(x, e) / (len(x) // HUB + 1), SIZE),
    (lambda m, x, e: m.conv(x + (torch.arange(len(x)) >= HUB)[:, None], e), SIZE),
    (lambda m, x, e: m.conv(x, e) / torch.ones(len(x)).sum().clamp(min=HUB), SIZE),
    (lambda m, x, e: m.conv(x, e) * (torch.arange(9 * HUB) < HUB)[: len(x), None], "not among"),
    (lambda m, x, e: m.conv(x, e) + (0 if utils.contains_self_loops(e) else x), BRANCH),
    (masks_the_later_vertices, "in place|" + SIZE),
    (lambda m, x, e: m.conv(x, utils.add_self_loops(e)[0]), "pass num_nodes"),
    (lambda m, x, e: m.conv(x, gcn_norm(e)[0]), "pass num_nodes"),
    (lambda m, x, e: m.conv(x, e) / max(HUB, np.bincount(e[1].numpy()).max()), NUMPY),
    (lambda m, x, e: m.conv(x, e) * [1, 0.5][(degrees(x, e) > HUB).any().long()], "applies gt"),
    (lambda m, x, e: m.conv(x, e) * torch.jit.script(damping)(degrees(x, e)), "TorchScript"),
    (caps_through_a_view, "in place"),
    (damps_in_a_thread, THREAD),
    (in_context(lambda x: torch.autocast("cuda")), "autocast"),
    (in_context(lambda x: torch.autocast(x.device.type, enabled=x.is_cuda)), "autocast"),
    (in_context(lambda x: torch.autocast("cuda", enabled=torch.cuda.is_available())), "autocast"),
    (lambda m, x, e: m.conv(x.half().to(x.dtype) if x.is_cuda else x, e), "rounds to fewer"),
    (with_autocast, "autocast"),
    (lambda m, x, e: m.conv(x, e) / len(x.split(HUB)), PIECES),
    (lambda m, x, e: m.conv(x[torch.arange(len(x)).to(torch.int8).long()], e), SIZE),
    (lambda m, x, e: m.conv(x[torch.arange(len(x)).float().long()], e), SIZE),
    (lambda m, x, e: m.conv(x, e)[np.arange(len(x), dtype=np.int16)], NUMPY),
    (lambda m, x, e: m.conv(x, e)[np.arange(len(x), dtype=np.float16).astype(int)], NUMPY),
    (in_slices(lambda h, start, n: h[start : start + HUB - 1]), READ),
    (in_slices(lambda h, start, n: h[start:n]), READ),
    (in_slices(lambda h, start, n: h[start : start + HUB] * (1 + (start > 0))), READ),
    (in_slices(lambda h, start, n: h[start : min(start + HUB, 9 * HUB)]), READ),
    (in_slices(lambda h, start, n: h[start : start + HUB] / len(h[start : start + HUB])), READ),
    (lambda m, x, e: m.conv(x, e) / max(HUB, sum(1 for _ in range(0, len(x), 2))), READ),
    (lambda m, x, e: m.conv(x, e)[np.arange(1, len(x) + 1) - 1], NUMPY),
    (lambda m, x, e: m.conv(x, e) / (2 if len(x.split(HUB)) > HUB else 1), PIECES),
    (lambda m, x, e: torch.cat([h + n for n, h in enumerate(m.conv(x, e).split(HUB))]), "split"),
    (lambda m, x, e: torch.cat(m.conv(x, e).split(HUB)[::-1]), PIECES),
    (lambda m, x, e: m.conv(x, e) / len([each for each in x.split(HUB) if len(each)]), PIECES),
    (takes_turns, READ),
    (over(lambda x, e: len(DataLoader(range(len(x)), HUB))), READ),
    (over(lambda x, e: max(HUB, len(DataLoader(range(len(x)), HUB).sampler))), READ),
    (over(lambda x, e: sum(1 for _ in DataLoader(range(len(x)), HUB))), READ),
    (reads_its_progress_bar, PIECES),
    (lambda m, x, e: takes_turns(m, works_in_slices(m, x, e), e), READ),
    (by_place(lambda place: 1 + (place == 8)), PIECES),
    (by_place(lambda place: 1 + place // HUB), PIECES),
    (lambda m, x, e: m.conv(x, e) / (1 + (len([*x.split(HUB)]) > HUB)), PIECES),
    (lambda m, x, e: m.conv(x, e) / (1 + (len([*x.chunk(HUB)]) == HUB)), PIECES),
    (needs_full_pieces(HUB, -1), PIECES),
    (needs_full_pieces(10**8, -1), PIECES),
    (lambda m, x, e: in_reverse(m.conv(x, e), torch.tensor(HUB)), PIECES),
    (lambda m, x, e: m.conv(in_reverse(x) if len(x) > HUB else x, e), BRANCH),
    (lambda m, x, e: m.conv(in_reverse(x) if x.is_cuda else x, e), PIECES),
    (lambda m, x, e: m.conv(x, e) / len(torch.unsafe_split(x, HUB)), PIECES),
    (lambda m, x, e: m.conv(x, e) * (2 if x.is_cuda and len(x) > HUB else 1), BRANCH),
    (lambda m, x, e: m.conv(x.half().float() if len(x) > HUB and x.is_cuda else x, e), BRANCH),
    (lambda m, x, e: m.conv(x / (1 + len(x) // HUB) if x.is_cuda else x, e), SIZE),
    (lambda m, x, e: m.conv(x.sin() if x.is_cuda else x, e), "applies sin"),
    (lambda m, x, e: damps_in_a_thread(m, x, e) if len(x) > HUB else m.conv(x, e), BRANCH),
    (in_slices(lambda h, at, n: h[at : at + HUB] * (1 + (len(h[at : at + HUB]) < n))), READ),
    (lambda m, x, e: m.conv(x, e) / max(HUB, len(e.unbind(1))), PIECES),
    (lambda m, x, e: m.conv(x, e) / max(3, len(str(len(x)))), "in text"),
    (lambda m, x, e: m.conv(x, e) / max(HUB, int(f"{len(x)}")), "in text"),
    (lambda m, x, e: m.conv(x, e) / max(3, len("%d" % len(x))), READ),  # noqa: UP031
    (lambda m, x, e: m.conv(x, e) / max(8 * HUB, torch.ones(len(x)).nbytes), READ),
    (lambda m, x, e: m.conv(x, e) / [1, 2, 1][sum(len(x) > n for n in (HUB, 9 * HUB))], BRANCH),
    (lambda m, x, e: m.conv(x, e) / (1 + (is_many(e[0]) and not is_many(x))), BRANCH),
    (lambda m, x, e: m.conv(x, e) / len(torch.split(x, HUB)), PIECES),
    (lambda m, x, e: m.conv(x, e) / (2 if len(x.chunk(HUB)) == HUB else 1), PIECES),
    (lambda m, x, e: m.conv(x, e) / len(x[::HUB]), SIZE),
    (lambda m, x, e: m.conv(x, e) / (2 if len(x[:HUB]) < len(x) else 1), BRANCH),
    (lambda m, x, e: m.conv(x, e)[:, : len(x) // HUB + 1].sum(1, keepdim=True), SIZE),
    (lambda m, x, e: (m.conv(x, e)[:, None] * torch.ones(len(x) // HUB + 1, 1)).sum(1), SIZE),
    (asks_for_a_late_row, CATCHES),
    (masks_the_later_columns, "in place|" + SIZE),
    (lambda m, x, e: m.conv(x, e) / len(torch.arange(0, len(x), HUB)), SIZE),
    (lambda m, x, e: m.conv(x, e) / torch.ones(2).repeat(len(x) // HUB + 1).sum(), SIZE),
    (lambda m, x, e: m.conv(x, e) / len(functional.pad(torch.ones(len(x) // HUB), (0, 1))), SIZE),
    (lambda m, x, e: m.conv(x, e) / len(torch.ones(len(x) // HUB + 1, 2).view(-1)), SIZE),
    (lambda m, x, e: m.conv(x, e) / len(torch.ones(len(x) // HUB + 1, 2).view(-1, 1)), SIZE),
    (lambda m, x, e: m.conv(x, e) / len(torch.ones(len(x) // HUB + 2, 2).repeat(2, 1)), SIZE),
    (lambda m, x, e: m.conv(x, e) / x[::HUB].reshape(1, -1).size(1), SIZE),
    (lambda m, x, e: m.conv(x, e) / len(x.unfold(0, 1, HUB)), SIZE),
    (over(lambda x, e: len(torch.ones(len(x) // HUB + 200, 400).repeat(2, 1))), SIZE),
    (over(lambda x, e: max(HUB, len(torch.cat([x @ x.t()] * 2)))), BRANCH),
    (over(lambda x, e: torch.ones(len(x), len(x)).sum(1, keepdim=True).clamp(min=HUB)), SIZE),
    (over(lambda x, e: functional.max_pool1d(x.t(), HUB, ceil_mode=True).size(1)), SIZE),
    (over(lambda x, e: functional.one_hot(e[0] // HUB).size(1)), SIZE),
    (over(lambda x, e: len(nn.global_mean_pool(x, torch.arange(len(x)) // HUB))), SIZE),
    (over(lambda x, e: len(torch.arange(e.max() // HUB + 1))), SIZE),
    (over(lambda x, e: torch.ones(9)[: e.max() // HUB + 1].sum()), SIZE),
    (over(lambda x, e: len(x[0 : len(x) : HUB])), SIZE),
    (over(lambda x, e: x.t()[None][..., ::HUB].size(2)), SIZE),
    (over(lambda x, e: 1 + x.is_same_size(torch.empty(HUB, WIDTH))), BRANCH),
    (over(lambda x, e: elsewhere(lambda n: (torch.ones(1) * n).clamp(min=HUB), len(x))), THREAD),
    (over(lambda x, e: elsewhere(lambda row: max(HUB, len(row)), torch.ones(len(x)))), "thread"),
    (over(lambda x, e: 1 + (torch.cat(degrees(x, e).split(HUB)) > HUB)), PIECES),
    (over(lambda x, e: functional.pad(torch.ones(len(x)), (1, -1)).mean().clamp(min=0.999)), SIZE),
    (over(lambda x, e: torch.from_numpy(shuffled(x)).max().clamp(min=HUB)), NUMPY),
    (over(lambda x, e: len(torch.from_numpy(shuffled(x)[::HUB]))), NUMPY),
    (over(lambda x, e: max(HUB, shuffled(x).max())), NUMPY),
    (over(lambda x, e: max(HUB, np.sqrt(len(x)))), READ),
    (if_it_fails(lambda x: x.topk(HUB, dim=0)), CATCHES),
    (if_it_fails(lambda x: 1 / (len(x) // HUB)), CATCHES),
    (if_it_fails(lambda x: math.sqrt(len(x) - HUB)), CATCHES),
    (if_it_fails(lambda x: np.ones(len(x) - HUB)), NUMPY),
    (lambda m, x, e: m.conv(x, e.to(torch.int16).long()), "casts ids"),
    (lambda m, x, e: m.conv(x, e.float().long()), "casts ids"),
    (lambda m, x, e: m.conv(x, e)[torch.arange(len(x)) % HUB], "another vertex's"),
    (lambda m, x, e: m.conv(x, e) / (1 if len(x) in range(HUB) else 2), BRANCH),
    (lambda m, x, e: m.conv(x, e) * (torch.tensor(range(len(x))) < HUB)[:, None], READ),
    (lambda m, x, e: m.conv(x, e) / torch.tensor([1, 1] * (len(x) // HUB + 1)).sum(), READ),
    (lambda m, x, e: m.conv(x, e) / (2 if [0] * (len(x) // HUB) else 1), READ),
    (lambda m, x, e: m.conv(x, e) / max(HUB, np.sum(np.ones(len(x)))), NUMPY),
    (lambda m, x, e: m.conv(x, e) / max(3, math.log10(float(len(x)))), READ),
    (lambda m, x, e: m.conv(x, e) / max(3, len(json.dumps(len(x)))), "it uses json"),
    (lambda m, x, e: m.conv(x, e) * (x[:HUB].numel() / len(x)), SIZE),
    (
        lambda m, data: m.conv(data.x, data.edge_index) * (1 + data.has_self_loops()),
        "has_self_loops",
    ),
]


@pytest.mark.parametrize(("forward", "reason"), FROZEN)
def test_a_decision_that_no_trial_crosses_is_refused(forward, reason, tmp_path):
    torch.jit.script(damping)
    with pytest.raises(graphtide.InvalidInput, match=reason):
        graphtide.export(model_with(forward), tmp_path / "model", graph())


def test_work_that_is_handed_to_a_running_thread_is_refused(tmp_path):
    requests, answers = RUNNING
    with ThreadPoolExecutor(1) as pool:
        pool.submit(lambda: [answers.put(damping(each)) for each in iter(requests.get, None)])
        try:
            with pytest.raises(graphtide.InvalidInput, match="SimpleQueue"):
                graphtide.export(model_with(damps_in_a_running_thread), tmp_path / "model", graph())
        finally:
            requests.put(None)


def test_the_number_of_vertices_is_refused_though_it_is_written_into_the_model(tmp_path):
    def forward(m, x, e):
        return nn.GraphSizeNorm()(m.conv(x + m.table(torch.arange(COUNT)), e))

    model = model_with(forward, table=torch.nn.Embedding(COUNT, WIDTH))
    with pytest.raises(graphtide.InvalidInput, match=SIZE):
        graphtide.export(model, tmp_path / "model", graph())


def test_a_table_that_is_only_as_long_as_the_example_does_not_grow_with_the_graph(tmp_path):
    def forward(m, x, e):
        return m.conv(x, e) / (1 + (len(x) > len(m.table.weight)))

    model = model_with(forward, table=torch.nn.Embedding(COUNT, WIDTH))
    with pytest.raises(graphtide.InvalidInput, match=BRANCH):
        graphtide.export(model, tmp_path / "model", graph())


def test_whatever_the_example_has_for_each_edge_grows_with_them(tmp_path):
    def forward(m, data):
        return m.conv(data.x, data.edge_index) / max(HUB, len(data.edge_time))

    with pytest.raises(graphtide.InvalidInput, match=BRANCH):
        graphtide.export(
            model_with(forward), tmp_path / "model", graph(edge_time=torch.rand(6 * COUNT))
        )


def test_edges_are_not_taken_for_vertices_where_a_trial_has_as_many(tmp_path):
    def forward(m, x, e):
        met.append(e.size(1))
        return m.conv(x + m.table.weight, e) / (1 + (is_asked and e.size(1) > len(x)))

    def export(count):
        model = model_with(forward, table=torch.nn.Embedding(count, WIDTH))
        graphtide.export(model, tmp_path / "model", graph(count).edge_subgraph(torch.arange(COUNT)))

    met, is_asked = [], False
    export(HUB)
    is_asked = True
    with pytest.raises(graphtide.InvalidInput, match=BRANCH):
        export(int(met[0]))


def test_a_model_that_squeezes_a_lone_edge_away_is_refused_if_that_matters(tmp_path):
    def export(weight):
        model = model_with(lambda m, x, e: m.conv(x, e) * weight(e[0].squeeze()))
        graphtide.export(model, tmp_path / "model", graph())

    export(lambda _: 1)
    with pytest.raises(graphtide.InvalidInput, match="one edge"):
        export(lambda src: src.dim())


def test_the_number_of_vertices_is_followed_where_it_is_an_argument(tmp_path):
    model, data = model_with(lambda m, x, e, num_nodes: m.conv(x, e) / num_nodes), graph()
    with pytest.raises(graphtide.InvalidInput, match=SIZE):
        graphtide.export(model, tmp_path / "model", (data.x, data.edge_index, COUNT))


@pytest.mark.parametrize(
    ("weight", "reason"), [(operator.truediv, SIZE), (lambda a, b: 2 if a > b else 1, BRANCH)]
)
def test_the_numbers_of_two_types_of_edge_are_not_taken_for_one(weight, reason, tmp_path):
    def forward(m, x_dict, edge_index_dict):
        x, (one, other) = x_dict["user"], edge_index_dict.values()
        return m.conv(x, one) + m.conv(x, other) * weight(one.size(1), other.size(1))

    data = HeteroData({"user": {"x": graph().x}})
    for name in ("follows", "blocks"):
        data["user", name, "user"].edge_index = graph().edge_index
    with pytest.raises(graphtide.InvalidInput, match=reason):
        graphtide.export(model_with(forward), tmp_path / "model", data)


def export_users_and_items(weight, items, path):
    """The users have a table, so that every trial has as many of both as the example."""

    def forward(m, x_dict, edge_index_dict):
        users, x, (e,) = m.table.weight, x_dict["item"], edge_index_dict.values()
        h = m.conv((users, x), e)
        return {"item": h * weight(users, x, h)}

    data = HeteroData({"user": {"num_nodes": 48}, "item": {"x": graph(items).x}})
    data["user", "buys", "item"].edge_index = graph(items).edge_index
    graphtide.export(model_with(forward, table=torch.nn.Embedding(48, WIDTH)), path, data)


@pytest.mark.parametrize(
    ("weight", "items", "reason"),
    [
        (lambda users, x, h: 1 if len(users) == len(x) else 2, 48, BRANCH),
        (lambda users, x, h: 2 if len(x) > len(users.relu()) else 1, 48, BRANCH),
        (lambda users, x, h: 2 if x.numel() > len(users) else 1, 48 // WIDTH, BRANCH),
        (lambda users, x, h: x.numel() / len(users), 48, "cannot export"),
    ],
)
def test_the_numbers_of_two_types_of_vertex_are_not_taken_for_one(weight, items, reason, tmp_path):
    with pytest.raises(graphtide.InvalidInput, match=reason):
        export_users_and_items(weight, items, tmp_path / "model")
    export_users_and_items(lambda _, x, h: 1 if h.shape == x.shape else 2, items, tmp_path / "same")


def test_a_table_is_as_long_as_its_own_type_though_another_is_as_large(tmp_path):
    def forward(m, x_dict, edge_index_dict):
        users, (e,) = m.table.weight, edge_index_dict.values()
        h = m.conv((x_dict["item"], users), e)
        return {"user": h + users if h.shape == users.shape else h}

    data = HeteroData({"user": {"num_nodes": COUNT}, "item": {"x": graph().x}})
    data["item", "suits", "user"].edge_index = graph().edge_index
    model = model_with(forward, table=torch.nn.Embedding(COUNT, WIDTH))
    graphtide.export(model, tmp_path / "model", data)


def test_a_row_may_be_repeated_for_a_type_with_one_vertex(tmp_path):
    row = torch.arange(WIDTH).float()
    export_users_and_items(lambda _, x, h: row.repeat(len(x), 1), 1, tmp_path / "model")


def in_another_thread(work, path):
    """Have it done while the model is being traced, by way of a log, which is not watched."""
    done, logger = [], logging.Logger("model")
    logger.addFilter(lambda _: done.append(pool.submit(work).result()))

    def forward(m, x, e):
        logger.error("traced")
        return m.conv(x, e)

    with ThreadPoolExecutor(1) as pool:
        graphtide.export(model_with(forward), path, graph())
    assert done


def test_another_thread_has_the_real_torch_during_an_export(tmp_path):
    in_another_thread(lambda: torch.ones(2).type(torch.LongTensor), tmp_path / "model")


def test_several_threads_may_translate_at_once():
    def forward(m, x, e):
        return m.conv(x, e).view(len(x), -1) + torch.zeros(x.size(0), WIDTH)

    models = [model_with(forward) for _ in range(4)]
    with ThreadPoolExecutor(len(models)) as pool:
        list(pool.map(translate, models, [graph() for _ in models]))


def counting(rows: torch.Tensor):
    return torch.arange(len(rows))


def test_another_thread_may_compile_torchs_factories_and_choose_their_device(tmp_path):
    def work():
        torch.jit.script(counting)
        with torch.device("meta"):
            assert torch.zeros(1).is_meta

    torch.utils._device._device_constructors.cache_clear()  # as in a new process
    in_another_thread(work, tmp_path / "model")
    work()


def knows_the_builtins():
    class Rows(list):
        pass

    assert (1 / HUB).__class__ is float
    assert type(1 / HUB).__name__ == "float"
    assert Rows().__class__ is Rows
    assert b"graphtide" not in pickle.dumps(defaultdict(list))


def test_another_thread_has_the_real_builtins_during_an_export(tmp_path):
    in_another_thread(knows_the_builtins, tmp_path / "model")


def test_so_has_the_model_though_its_calls_of_them_are_followed(tmp_path):
    def forward(m, x, e):
        assert (1).__class__ is int and isinstance(len(x), int) and int.__name__ == "int"
        return m.conv(x, e).view(int(len(x)), {int: WIDTH, float: 1}[type(WIDTH)])  # noqa: RUF046

    graphtide.export(model_with(forward), tmp_path / "model", graph())


def shapes_tensors(m, x, e):
    count, width = int(x.size(0)), x.shape[1]
    token = m.head(m.head.bias.expand(count, -1)).relu() + torch.zeros(count, 1, dtype=int)
    total = x.new_zeros(x.shape).index_add(0, e[1], x[e[0]] * torch.ones(e.size(1), 1).div(2))
    return (total + token).view(*x.shape[:-1], 2, 2).reshape(count, -1) / math.sqrt(width)


def computes_sizes_on_the_side(m, x, e):
    m.masked, m.loss = int(0.15 * len(x)), x.square().sum() / round(e.size(1) / len(x), 2)
    return m.conv(x, e)


def makes_constants(m, x, e):
    state = torch.ones(2, len(x), 2 * WIDTH)[0].cos().softmax(-1).chunk(2, dim=1)[0]
    kind = functional.one_hot(torch.zeros(len(x), dtype=torch.int64), WIDTH).float()
    token = m.head.bias[None].repeat_interleave(len(x), 0)
    return m.conv(x + functional.normalize(state + kind + token), e)


HARMLESS = [
    lambda m, x, e: m.conv(x, e) / len([*x.mean(0).cpu()]),
    lambda m, x, e: m.conv(x.clone() if x.is_cuda else x, e),
    lambda m, x, e: m.conv(x, e) / (x.numel() // len(x)),
    lambda m, x, e: m.conv(x, e) * functional.softmax(m.head.bias.expand(len(x), -1)),
    computes_sizes_on_the_side,
    makes_constants,
    lambda m, x, e: nn.SimpleConv()(x, e, torch.ones_like(e[0]).float()),
    in_context(lambda x: torch.autocast("cuda", dtype=torch.float32)),
    shapes_tensors,
    lambda m, x, e: m.conv(x, utils.add_self_loops(e, num_nodes=len(x))[0].to(x.device)),
    lambda m, x, e: x * utils.degree(e[1], len(x) + 0 * e.max().item())[:, None],
    lambda m, x, e: m.conv(x, utils.dropout_node(e, training=m.training)[0]),
    without_autocast,
    lambda m, x, e: m.conv(x, e) * torch.ones(len(x), WIDTH).mean(),
    lambda m, x, e: (
        m.conv(x, e) + nn.LayerNorm(WIDTH, affine=False)(m.head.bias.expand(len(x), -1))
    ),
]


@pytest.mark.parametrize("forward", HARMLESS)
def test_what_is_the_same_at_every_size_and_on_every_device_is_served(forward):
    model, data = model_with(forward), graph()
    rows = served(model, data)
    np.testing.assert_allclose(rows, in_float64(model, data.x, data.edge_index), atol=1e-5)


def test_a_model_may_ask_for_the_limits_of_pythons_float(tmp_path):
    model = model_with(lambda m, x, e: m.conv(x, e) + torch.finfo(float).eps)
    graphtide.export(model, tmp_path / "model", graph())


@pytest.mark.parametrize("encode", [in_reverse, lambda h: max(h.split(HUB), key=len)])
def test_pieces_that_are_joined_in_another_order_are_refused_before_a_decoder_too(encode):
    with pytest.raises(graphtide.InvalidInput, match=PIECES):
        served(model_with(lambda m, x, e: scores(encode(m.conv(x, e)), e)), graph())


def weighs_pieces(first, pieces_of=lambda h: h.split(HUB)):
    def forward(m, x, e):
        weights = chain(repeat(1, first), cycle([0]))
        return torch.cat([next(weights) * each for each in pieces_of(m.conv(x, e))])

    return forward


@pytest.mark.parametrize(
    "forward",
    [
        weighs_pieces(HUB),
        weighs_pieces(10**6),
        weighs_pieces(HUB, lambda h: (h[at : at + HUB] for at in range(0, len(h), HUB))),
        lambda m, x, e: scores(weighs_pieces(HUB)(m, x, e), e),
        lambda m, x, e: weighs_pieces(HUB)(m, x, e) if len(x) > HUB else m.conv(x, e),
        lambda m, x, e: m.conv(x, e) / (2 if x.split(HUB)[200:] else 1),
    ],
)
def test_a_model_that_counts_its_pieces_by_itself_is_refused(forward):
    with pytest.raises(graphtide.InvalidInput, match=f"{PIECES}|{READ}|{BRANCH}"):
        served(model_with(forward), graph())


def looks_up(rows):
    return lambda x: torch.ones(rows).index_select(0, torch.arange(len(x)))


@pytest.mark.parametrize(
    "attempt",
    [
        lambda x: x.view(HUB, WIDTH),
        lambda x: x.view(HUB, 5, 2 * WIDTH),
        lambda x: x.split([HUB, 7]),
        lambda x: torch.nn.Linear(HUB, 1).to(x)(x.t()),
        lambda x: torch.ones(9).topk(len(x)),
        looks_up(9),
        looks_up(HUB),
        lambda x: torch.ones(HUB).topk(len(x)),
        lambda x: x[9],
        lambda x: x[:HUB] + x,
        lambda x: torch.ones(HUB - len(x)),
        lambda x: 1 / (len(x) - HUB),
        lambda x: math.sqrt(HUB - len(x)),
        lambda x: torch.linalg.cholesky(x.t() @ x),
    ],
)
def test_a_model_that_catches_what_only_another_size_raises_or_does_not_is_refused(attempt):
    with pytest.raises(graphtide.InvalidInput, match=CATCHES):
        served(model_with(if_it_fails(attempt)), graph())


def test_so_is_one_whose_handler_branches():
    def forward(m, x, e):
        with suppress(IndexError):
            looks_up(HUB)(x)
            return m.conv(x, e)
        return m.conv(x, e) / (2 if len(x) > HUB else 1)

    with pytest.raises(graphtide.InvalidInput, match=CATCHES):
        served(model_with(forward), graph())


def test_a_model_that_catches_what_only_a_graph_without_edges_raises_is_refused():
    def forward(m, x, e):
        return if_it_fails(lambda _: e.max())(m, x, e)

    with pytest.raises(graphtide.InvalidInput, match=CATCHES):
        served(model_with(forward), graph())


def test_a_decoder_may_unpack_the_ends_of_some_edges_but_not_count_them(tmp_path):
    def unpacks(m, x, e):
        h, (src, dst) = m.conv(x, e), e[:, e[0] < e[1]]
        return (h[src] * h[dst]).sum(dim=1)

    graphtide.export(model_with(unpacks), tmp_path / "model", graph())
    counts = over(lambda x, e: max(HUB, e[:, e[0] < 0].size(1)))
    with pytest.raises(graphtide.InvalidInput, match=BRANCH):
        graphtide.export(model_with(counts), tmp_path / "model", graph())


def test_a_decoder_may_score_as_many_pairs_as_a_trial_has_vertices(tmp_path):
    def forward(m, x, e, edge_label_index):
        h, (src, dst) = m.conv(x, e), edge_label_index
        return (h[src] * h[dst]).sum(dim=1)

    data = graph(edge_label_index=torch.randint(COUNT, (2, SIZES[0])))
    graphtide.export(model_with(forward), tmp_path / "model", data)


def test_a_decoder_may_scale_by_the_width_of_its_pairs():
    def forward(m, x, e):
        h = m.conv(x, e)
        products = h[e[0]] * h[e[1]]
        return products.sum(dim=1) / math.sqrt(products.size(1))

    model, data = model_with(forward), graph()
    own = in_float64(model.conv, data.x, data.edge_index)
    np.testing.assert_allclose(served(model, data), own, atol=1e-5)


def test_tracing_leaves_python_and_torch_as_they_were(tmp_path):
    def everything():
        return builtins.len, torch.zeros, torch.finfo, {**vars(torch.Tensor)}, {*globals()}

    model = type("Own", (torch.nn.Module,), {"forward": lambda m, x, e: x[e[0]].sin()})()
    before = everything()
    with pytest.raises(graphtide.InvalidInput, match="sin"):
        graphtide.export(model, tmp_path / "model", graph())
    assert everything() == before
