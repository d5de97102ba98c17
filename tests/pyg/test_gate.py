"""A model is exported only if its own code has one path in eval mode, however it is written."""

import bdb
import contextlib
import gc
import io
import re
import sys
import time

import numpy as np
import pytest
import torch
from torch_geometric import utils
from torch_geometric.transforms import ToSparseTensor

import graphtide
from graphtide.model.files import save_program
from graphtide.pyg import reference
from graphtide.pyg.translation import translate
from tests.pyg.custom import graph, model_with, served
from tests.pyg.grammar import CONSTRUCTS, PLACES, in_training, random_model
from tests.pyg.styles import STYLES

pytestmark = [
    pytest.mark.filterwarnings("ignore:CUDA is not available"),
    pytest.mark.filterwarnings("ignore:this is old"),
    pytest.mark.filterwarnings("ignore:`torch.jit.script` is deprecated"),
]


@pytest.fixture(autouse=True)
def _repeatable_torch():
    torch.manual_seed(0)


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "construct"), [*enumerate(CONSTRUCTS)])
def test_a_construct_that_gives_a_second_path_is_refused_wherever_it_is(seed, construct):
    for place in PLACES:
        with pytest.raises(graphtide.InvalidInput, match=CONSTRUCTS[construct]) as refusal:
            translate(random_model(seed, {place: construct}), graph())
        assert re.search(r"self\.training.*method=\n  at <string>, line \d+", str(refusal.value))


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_each_is_free_in_training(seed):
    guarded = "\n".join(map(in_training, CONSTRUCTS))
    model, plain = random_model(seed, dict.fromkeys(PLACES, guarded)), random_model(seed, {})
    data = graph()
    assert model.training
    assert len({save_program(translate(each, data).program) for each in (model, plain)}) == 1


@pytest.mark.slow
@pytest.mark.parametrize("name", STYLES)
def test_an_ordinary_model_is_translated_however_it_is_written(name):
    model, data = STYLES[name](), graph()
    translation = translate(model, data)
    (rows,) = reference.forward(translation.program, translation.layout.graph())
    with torch.no_grad(), torch.compiler.set_stance("force_eager"):
        own = model.eval()(data.x, data.edge_index)
    np.testing.assert_allclose(rows.rows, own[0] if isinstance(own, tuple) else own, atol=1e-4)


def by_the_clock(m, x, e):
    h = m.conv(x, e)
    return h * int(time.time() < 4e9)


def test_a_refusal_names_the_module_the_cause_the_remedy_and_the_line():
    with pytest.raises(graphtide.InvalidInput) as refusal:
        translate(model_with(lambda m, x, e: m.part(x, e), part=model_with(by_the_clock)), graph())
    reason, line = str(refusal.value).splitlines()
    assert reason.startswith("cannot export part (Model): it uses time.time, which")
    assert "`if self.training`" in reason and reason.endswith("method=")
    number = by_the_clock.__code__.co_firstlineno + 2
    text = "return h * int(time.time() < 4e9)"
    assert line == f"  at test_gate.py, line {number}, in by_the_clock: {text}"


def test_a_model_that_fails_on_its_example_is_not_told_to_give_one():
    with pytest.raises(graphtide.InvalidInput, match=r"KeyError.*\n  at .*in <lambda>") as refusal:
        translate(model_with(lambda m, x, e: {}["user"]), graph())
    assert "example=" not in str(refusal.value)


def test_a_refusal_that_the_model_swallows_still_holds():
    def forward(m, x, e):
        try:  # noqa: SIM105
            time.time()
        except BaseException:  # noqa: BLE001
            pass
        return m.conv(x, e)

    with pytest.raises(graphtide.InvalidInput, match=r"time\.time"):
        translate(model_with(forward), graph())


def test_a_model_may_ask_whether_its_graph_is_undirected_only_if_every_graph_is():
    model = model_with(lambda m, x, e: m.conv(x, e) * (1 + utils.is_undirected(e)))
    translate(model, graph(), direction="both")
    with pytest.raises(graphtide.InvalidInput, match="by is_undirected"):
        translate(model, graph())


def test_a_model_that_changes_its_weights_without_naming_them_is_refused():
    def forward(m, x, e):
        next(m.head.parameters()).mul_(1 - 1e-12)
        return m.head(m.conv(x, e))

    with pytest.raises(graphtide.InvalidInput, match=r"reads and changes head\.weight"):
        translate(model_with(forward), graph())


def same(x: torch.Tensor):
    return x if x.size(0) < 1000 else 2 * x


def test_torchscript_is_refused_since_its_branches_are_not_seen():
    function, module = torch.jit.script(same), torch.jit.script(torch.nn.Identity())
    with pytest.raises(graphtide.InvalidInput, match="calls TorchScript"):
        translate(model_with(lambda m, x, e: m.conv(function(x), e)), graph())
    with pytest.raises(graphtide.InvalidInput, match="it is TorchScript"):
        translate(model_with(lambda m, x, e: m.conv(m.part(x), e), part=module), graph())


def test_what_only_the_models_own_dtype_leads_to_is_watched_too():
    def forward(m, x, e):
        return by_the_clock(m, x, e) if x.dtype == torch.float32 else m.conv(x, e)

    with pytest.raises(graphtide.InvalidInput, match=r"time\.time"):
        translate(model_with(forward), graph())


def test_so_is_what_follows_a_wait_for_the_gpu():
    def forward(m, x, e):
        if x.is_cuda:
            torch.cuda.synchronize()
        return m.conv(x, e) * (1 + x.is_cuda)

    with pytest.raises(graphtide.InvalidInput, match="something else on a GPU"):
        translate(model_with(forward), graph())


@pytest.mark.filterwarnings("ignore:Sparse:UserWarning")
@pytest.mark.parametrize(
    "is_large",
    [
        lambda h, adj_t: adj_t.size(0) > 1000,
        lambda h, adj_t: utils.is_sparse(adj_t) and adj_t.size(1) > 1000,
        lambda h, adj_t: utils.is_sparse(adj_t) and len(h) > 1000,
        lambda h, adj_t: utils.is_sparse(adj_t) and len(adj_t.values()) > 10**6,
        lambda h, adj_t: utils.is_sparse(adj_t) and adj_t.crow_indices().diff().max() > 1000,
    ],
)
def test_so_is_what_only_an_adj_t_leads_to(is_large):
    def forward(m, x, adj_t):
        h = m.conv(x, adj_t)
        return h / 2 if is_large(h, adj_t) else h

    data = ToSparseTensor()(graph().coalesce())
    with pytest.raises(graphtide.InvalidInput, match=r"compares a size|branch on the graph"):
        translate(model_with(forward), data)


@pytest.mark.filterwarnings("ignore:Sparse:UserWarning")
def test_a_model_with_an_adj_t_may_compare_its_rows():
    def forward(m, x, adj_t):
        h = m.conv(x, adj_t)
        assert len(h) == len(x)
        return h + x if h.shape == x.shape else h

    model, data = model_with(forward), ToSparseTensor()(graph().coalesce())
    np.testing.assert_allclose(served(model, data), model(data.x, data.adj_t).detach(), atol=1e-5)


class Debugger(bdb.Bdb):
    def __init__(self):
        super().__init__()
        self.functions = set()

    def stop_here(self, frame):
        return frame.f_code.co_filename == __file__

    def user_line(self, frame):
        self.functions.add(frame.f_code.co_name)


def test_it_works_under_a_debugger_which_then_goes_on():
    def afterwards():
        return gc.isenabled()

    def export():
        translate(STYLES["closures_and_generators"](), graph())
        with pytest.raises(graphtide.InvalidInput, match=r"time\.time"):
            translate(model_with(by_the_clock), graph())
        return afterwards()

    before, debugger = sys.gettrace(), Debugger()
    try:
        assert debugger.runcall(export)
    finally:
        sys.settrace(before)
    assert "afterwards" in debugger.functions


class Notebook(io.TextIOBase):
    """Its stream is written in Python, and reads the clock."""

    def write(self, text):
        self.last = time.time(), text


def test_a_model_may_print_in_a_notebook():
    with contextlib.redirect_stdout(stream := Notebook()):
        translate(model_with(lambda m, x, e: print("hello", end="!") or m.conv(x, e)), graph())
    assert stream.last[1] == "!"


@pytest.mark.parametrize("module", ["code", "my_propagate", "torch_tools"])
def test_the_models_module_may_be_named_like_another(module):
    source = "import time\ndef forward(m, x, e):\n    return m.conv(x, e) * int(time.time() > 0)"
    exec(compile(source, f"/project/{module}.py", "exec"), namespace := {"__name__": module})
    with pytest.raises(graphtide.InvalidInput, match=r"time\.time"):
        translate(model_with(namespace["forward"]), graph())
