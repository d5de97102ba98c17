"""No answer that may differ on another graph, machine or call is frozen into a model's file."""

import sys
from collections import UserDict

import pytest
import torch
from torch_geometric.utils import is_undirected

import graphtide
from graphtide.model.files import save_program
from graphtide.pyg.translation import translate
from tests.pyg.custom import COUNT, WIDTH, graph, model_with

pytestmark = pytest.mark.slow

CALLS, MODULE = 0, sys.modules[__name__]
OTHER_ANSWER = "computes something else for the other answer"


def counting_in_its_module(m, x, e):
    setattr(MODULE, "CALLS", CALLS + 1)  # noqa: B010
    return CALLS > 10**6


def counting_in_a_wrapper(m, x, e):
    m.wrapped[len(m.wrapped)] = True
    return len(m.wrapped) > 10**6


def adding_a_key_first(m, x, e):
    m.plain[object()] = True
    return len(m.plain) > 10**6


@pytest.mark.parametrize(
    ("question", "reason"),
    [
        (lambda m, x, e: x[::1024].is_contiguous(), OTHER_ANSWER),
        (lambda m, x, e: x.is_contiguous() and not e.is_contiguous(), OTHER_ANSWER),
        (lambda m, x, e: torch.ones(len(x))[::1024].is_contiguous(), OTHER_ANSWER),
        (lambda m, x, e: x.is_mps, OTHER_ANSWER),
        (lambda m, x, e: sum(x.is_contiguous() for _ in range(9)) > 9, "over 8 such questions"),
        (lambda m, x, e: "cuda" in x.type(), "something else on a GPU"),
        (lambda m, x, e: type(len(x)) is int and len(x) > 1000, "compares a size"),
        (lambda m, x, e: m.head.weight.data_ptr() == 1, "uses data_ptr"),
        (lambda m, x, e: torch.ones(1).untyped_storage().data_ptr() == 1, "uses data_ptr"),
        (lambda m, x, e: x.__hash__() == 1, "uses __hash__"),
        (lambda m, x, e: x[::1024].reshape(-1)._base is None, "_base"),
        (lambda m, x, e: torch.empty(1).item() == 123, "what torch.empty has left"),
        (lambda m, x, e: e.new_empty(2).float().sum() == 123, "what torch.empty has left"),
        (counting_in_its_module, "reads and changes the global variable CALLS"),
        (adding_a_key_first, "dict that grows with each call"),
        (counting_in_a_wrapper, "UserDict that grows with each call"),
    ],
)
def test_a_path_that_it_chooses_is_refused(question, reason):
    def forward(m, x, e):
        return m.conv(x, e).tanh() if question(m, x, e) else m.conv(x, e)

    with pytest.raises(graphtide.InvalidInput, match=reason):
        translate(model_with(forward, plain={}, wrapped=UserDict()), graph())


def test_a_model_that_computes_the_same_for_every_answer_is_translated():
    def forward(m, x, e):
        if m.asks:
            if not e.is_contiguous():
                raise ValueError
            x = x if x.is_contiguous() else x.contiguous()
            x = (x.cpu() if x.is_mps else x).type(x.type())
            ones = torch.empty(WIDTH).to(x.device)
            ones[:2], ones[2:] = 1, 1
            m.kept["x"] = x * ones
            x = m.kept["x"]
        return m.conv(x, e)

    model, data = model_with(forward, asks=False, kept={}), graph()
    expected, model.asks = save_program(translate(model, data).program), True
    assert save_program(translate(model, data).program) == expected


def by_kinds(question):
    def forward(m, x, edge_index, edge_type):
        h = m.conv(x, edge_index)
        return h if question(*(edge_index[:, edge_type == k] for k in (5, 6))) else h.tanh()

    return model_with(forward), graph(edge_type=torch.arange(6 * COUNT) % 3)


def test_a_kind_that_the_example_lacks_is_undirected_only_if_the_graph_is():
    model, data = by_kinds(lambda fifth, _: is_undirected(fifth))
    translate(model, data, direction="both")
    with pytest.raises(graphtide.InvalidInput, match="by is_undirected"):
        translate(model, data)


def test_is_undirected_may_be_told_the_number_of_vertices():
    def forward(m, x, edge_index):
        return m.conv(x, edge_index) if is_undirected(edge_index, num_nodes=x.size(0)) else x

    translate(model_with(forward), graph(), direction="both")
    with pytest.raises(graphtide.InvalidInput, match="by is_undirected"):
        translate(model_with(forward), graph())


def test_two_kinds_that_the_example_lacks_need_not_be_equally_many():
    with pytest.raises(graphtide.InvalidInput, match="compares a size"):
        translate(*by_kinds(lambda fifth, sixth: fifth.size(1) == sixth.size(1)))


@pytest.mark.parametrize(
    "question", [lambda x: "0x0>" in repr(object()), lambda x: x.contiguous() is not x]
)
def test_a_path_that_is_hidden_on_purpose_is_served_as_export_saw_it(question):
    """An assumption: journal/bugs/known_k05_path_is_frozen_at_export.md."""
    hiding = model_with(lambda m, x, e: m.conv(x, e) * (1 + question(x)))
    sound = model_with(lambda m, x, e: m.conv(x, e) * 1, conv=hiding.conv)
    served, expected = (save_program(translate(each, graph()).program) for each in (hiding, sound))
    assert served == expected
