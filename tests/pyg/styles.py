"""Ordinary ways of writing a sound model. Refusing any of them would be a bug."""

import argparse
import contextlib
import copy
import enum
import functools
import gc
import inspect
import itertools
import logging
import math
import operator
import warnings
from collections import OrderedDict, defaultdict, namedtuple
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple, Optional, cast

import numpy as np
import torch
from torch import Tensor
from torch.nn import Linear, ModuleDict, ModuleList
from torch.nn import functional as F
from torch.utils.checkpoint import checkpoint
from torch_geometric import nn, utils
from torch_geometric.typing import SparseTensor

from tests.pyg.custom import COUNT, WIDTH, model_with

STYLES = {}  # each makes a model that takes x and edge_index
logger = logging.getLogger(__name__)
ACTIVATIONS = {"relu": F.relu, "gelu": F.gelu, "tanh": torch.tanh, "module": torch.nn.ELU}


def style(**parts):
    """A forward pass, and what makes its model's other parts."""

    def add(forward):
        made = lambda: model_with(forward, **{name: make() for name, make in parts.items()})  # noqa: E731
        STYLES[forward.__name__] = made
        return forward

    return add


def convs(count=2):
    return ModuleList(nn.SAGEConv(WIDTH, WIDTH) for _ in range(count))


class Skip(enum.Enum):
    NONE, SUM = "none", "sum"


@dataclass(frozen=True, slots=True)
class Config:
    dropout: float = 0.5
    skip: Skip = Skip.SUM
    widths: list = field(default_factory=lambda: [WIDTH, WIDTH])
    folder: Path = Path("runs")

    @property
    def depth(self) -> int:
        return len(self.widths)


@style(config=Config, convs=convs)
def dataclass_and_enum(m, x: Tensor, edge_index: Tensor) -> Tensor:
    for depth in range(m.config.depth):
        h: Tensor = F.dropout(m.convs[depth](x, edge_index), m.config.dropout, m.training)
        x = x + h if m.config.skip is Skip.SUM and m.config.skip.value == "sum" else h
    match m.config.skip:
        case Skip.NONE:
            return x
        case _:
            return x.relu() if Skip("sum") in (Skip.SUM,) and Skip["SUM"].name else x


def settings():
    unused = {"optimiser": torch.optim.Adam, "began": datetime.now(UTC), "folder": Path("runs")}
    return {"act": "gelu", "scale": np.float64(2), "rng": np.random.default_rng(), **unused}


@style(cfg=settings)
def dict_with_things_for_training(m, x, e):
    h = ACTIVATIONS[m.cfg["act"].lower()](m.conv(x, e)) * m.cfg.get("scale", 1)
    return torch.stack([h, x]).max(0)[0]


ARGS = argparse.Namespace(**settings(), layers=2)


@style(args=lambda: ARGS, convs=convs)
def argparse_namespace(m, x, e):
    for conv in m.convs[: ARGS.layers]:
        x = getattr(F, m.args.act)(conv(x, e))
    has_more = "bn" in m.args or getattr(ARGS, "norm", False) or hasattr(m.args, "residual")
    return x * vars(m.args)["scale"] * (2 if has_more else 1)


class AttributeDict(dict):
    def __getattr__(self, name):
        try:
            return self[name]
        except KeyError as error:
            raise AttributeError(name) from error


class Wrapper(torch.nn.Module):
    """As Lightning's."""

    def __init__(self):
        super().__init__()
        self.model, self._hparams = nn.GraphSAGE(WIDTH, WIDTH, 2), AttributeDict(settings())

    @property
    def hparams(self):
        return self._hparams

    @property
    def device(self):
        return next(self.parameters()).device

    def forward(self, x, *args, **kwargs):
        h = self.model(x.to(self.device), *args, **kwargs)
        return h * self.hparams.scale * getattr(self.hparams, "missing", 1)


STYLES["wrapper"] = lambda: model_with(lambda m, x, e: m.inner(x, e), inner=Wrapper())


@style()
def assertions(m, x, edge_index, edge_weight: Optional[Tensor] = None):  # noqa: UP045
    assert x.dim() == 2 and x.ndim == 2, f"x has {x.dim()} axes"
    assert x.size(-1) == WIDTH and x.shape[1:] == (WIDTH,) and len(x) > 0
    assert edge_index.size(0) == 2 and edge_index.dtype == torch.long
    if not torch.is_tensor(x) or not x.is_floating_point():
        raise TypeError(f"x is {x}")
    h = m.conv(x, edge_index)
    assert h.size(0) == x.size(0) and h.device == x.device and h.dtype == x.dtype
    return h + x if h.shape == x.shape else h


@style(layers=lambda: ModuleList([*convs(1), torch.nn.ReLU(), Linear(WIDTH, 3)]))
def isinstance_and_signatures(m, x, e):
    assert not isinstance(e, SparseTensor | Mapping | Sequence) and not utils.is_sparse(e)
    for layer in m.layers:
        takes_edges = "edge_index" in inspect.signature(layer.forward).parameters
        assert takes_edges == isinstance(layer, nn.MessagePassing) == ("Conv" in str(type(layer)))
        x = layer(x, e) if layer.__class__.__name__.endswith("Conv") else layer(x)
    return torch.as_tensor(cast(Tensor, x))


@style(conv0=lambda: convs()[0], conv1=lambda: convs()[0])
def getattr_and_setattr(m, x, e):
    for n in range(2):
        setattr(m, f"h{n}", x := getattr(m, f"conv{n}")(x, e))
    return m.h0 + m._modules["head"](getattr(m, "h%d" % 1))  # noqa: UP031


@style(parts=lambda: ModuleDict(zip("ab", convs(), strict=True)))
def module_dict_and_collections(m, x, e):
    outs, named = defaultdict(list), OrderedDict(m.named_children())
    for name, conv in sorted(m.parts.items(), key=operator.itemgetter(0)):
        outs[name in {"a"} | set("c")].append(conv(x, e))
    hs = [*itertools.chain.from_iterable(outs.values())]
    return named["head"](functools.reduce(operator.add, hs) + sum(hs) / len(hs))


Pair = namedtuple("Pair", "first second")


class Output(NamedTuple):
    embeddings: Tensor
    loss: Tensor | None = None


@dataclass
class Carry:
    h: Tensor
    depth: int = 0


@style(convs=convs)
def objects_of_one_call(m, x, e):
    carry, other, by_name = Carry(x), SimpleNamespace(h=x), {"h": x}
    for conv in m.convs:
        carry.h, other.h, by_name["h"] = conv(carry.h, e), other.h.tanh(), 2 * by_name["h"]
        carry.depth += 1
    pair = Pair(carry.h / carry.depth, copy.copy(other).h + by_name["h"])
    return Output(pair.first + pair.second)


@style(convs=convs)
def closures_and_generators(m, x, e):
    def step(conv):
        nonlocal x
        x = conv(x, e).relu()
        return x

    def layers():
        yield from map(step, m.convs)

    return torch.cat([h for n, h in enumerate(layers()) if n >= 0], dim=-1)


@style(history=list, activations=dict, outs=list)
def keeps_its_results(m, x, e):
    m.embeddings = m.conv(x, e)
    m.embeddings = m.embeddings.relu()
    m.history.append(m.embeddings.detach())
    m.activations[f"layer{1}"] = m.embeddings
    m.outs.clear()
    m.outs.append(m.activations["layer1"])
    m.mean, m.vertices = m.head(x).mean(dim=0), x.size(0)
    return m.outs[-1]


def with_hooks():
    model, seen = model_with(lambda m, x, e: m.head(m.conv(x, e))), {}
    history = defaultdict(list)

    def keep(module, args, output):
        seen[type(module).__name__] = output.detach()
        seen.update(last=output)
        history["conv"].append(output)
        history.setdefault(type(module).__name__, []).append(output)

    model.conv.register_forward_hook(keep)
    model.head.register_forward_pre_hook(lambda _, args: F.normalize(args[0]))
    return model


STYLES["hooks"] = with_hooks


@contextlib.contextmanager
def in_eval_mode(module):
    before = module.training
    try:
        yield module.eval()
    finally:
        module.train(before)


@style()
@torch.no_grad()
def contexts(m, x, e):
    with torch.autocast(x.device.type, enabled=False), torch.set_grad_enabled(m.training):
        h = m.conv(x.float(), e)
    with torch.autocast("cuda") if m.training else contextlib.nullcontext():
        h = h.relu()
    with torch.profiler.record_function("head"), in_eval_mode(m.head) as head:
        return head(h)


@style()
@torch.inference_mode()
def inference_mode(m, x, e):
    h = m.conv(x, e)
    h += x
    return h.relu_()


@style()
def checkpointed(m, x, e):
    return checkpoint(m.conv, x, e, use_reentrant=False)


@style()
def explains_its_errors(m, x, e):
    try:
        import torch_sparse  # noqa: F401
    except ImportError:
        from torch.nn.functional import relu
    try:
        return relu(m.conv(x, e))
    except RuntimeError as error:
        raise ValueError("x is not as wide as the model") from error
    finally:
        logger.debug("done")


@style()
def tries_to_read_a_setting(m, x, e):
    try:
        scale = x.scale
    except AttributeError:
        scale = 2
    return m.conv(x, e) * scale


@style(rng=np.random.default_rng, steps=int)
def anything_in_training(m, x, e):
    if m.training and m.rng.random() < 0.5 and len(x) > 9:
        m.steps += 1
    x = x + torch.randn_like(x) if m.training else x
    e, _ = utils.dropout_edge(e, 0.2, training=m.training)
    return F.dropout(m.conv(x, e), 0.0)


@style()
def reports(m, x, e):
    print("forward", x.size(1), x.device)
    logger.error("%d vertices, of shape %s", len(x), x.shape)
    with warnings.catch_warnings() if m.training else contextlib.nullcontext():
        warnings.warn("this is old", PendingDeprecationWarning, stacklevel=1)
    return m.conv(x, e)


@functools.cache
def scale_of(width):
    return width**-0.5


@style(mean=lambda: np.arange(WIDTH, dtype=np.float32), heads=lambda: np.int64(2))
def arithmetic_on_constants(m, x, e):
    h = m.conv(x - torch.from_numpy(m.mean).to(x), e) / np.sqrt(x.size(-1)) * math.log(np.pi)
    h = h.view(-1, m.heads, WIDTH // int(m.heads)).mean(1) * scale_of(h.size(1))
    return h * float(m.mean.sum()) * m.head.bias[0].item()


@style(act=lambda: functools.partial(F.leaky_relu, negative_slope=0.1), last=lambda: torch.tanh)
def functions_as_attributes(m, x, e):
    return m.last(m.act(ACTIVATIONS["module"]()(m.conv(x, e))))


@style(table=lambda: torch.nn.Embedding(COUNT, WIDTH))
def sizes_that_shape_tensors(m, x, e):
    count, width = x.shape
    ids = torch.arange(int(x.size(0)), device=x.device)
    h = x + m.table(ids) + torch.full((count, width), 0.1, dtype=x.dtype, device=x.device)
    return m.conv(h, e).view(count, 2, -1).reshape(len(x), width)


@style()
def casts_if_it_must(m, x, e):
    if x.dtype != torch.float32:
        x = x.float()
    device = torch.device("cuda" if torch.cuda.is_available() else "cpu")
    return m.conv.to(device)(x.to(device), e.to(device)).cpu()


@style()
def looks_after_its_gpu(m, x, e):
    h = m.conv(x, e) + x.new(len(x), WIDTH).zero_()
    gc.collect()
    if torch.cuda.is_available():
        torch.cuda.synchronize()
    if torch.distributed.is_available() and torch.distributed.is_initialized():
        torch.distributed.barrier()
    return h + (torch.cuda.FloatTensor if x.is_cuda else torch.FloatTensor)(WIDTH).fill_(1)


@style(convs=lambda: convs(3), jk=lambda: nn.JumpingKnowledge("max"))
def jumping_knowledge(m, x, e):
    xs = []
    for conv in m.convs:
        x = conv(x, e).relu()
        xs += [x]
    return m.jk(xs)


@style(conv=lambda: nn.GATConv(-1, WIDTH), head=lambda: torch.nn.LazyLinear(3))
def lazy_modules(m, x, e):
    h, (m.edges, m.alpha) = m.conv(x, e, return_attention_weights=True)
    return m.head(h)


@style(head=lambda: torch.nn.utils.parametrizations.weight_norm(Linear(WIDTH, WIDTH)))
def parametrised_weights(m, x, e):
    return m.head(m.conv(x, e))


@style(conv=lambda: torch.compile(convs()[0], backend="eager"))
def compiled_part(m, x, e):
    if torch.jit.is_scripting() or torch.compiler.is_compiling():
        return x
    return m.conv(x, e)


class CachingGCN(nn.MessagePassing):
    """As PyG's first releases had it, and many papers since."""

    def __init__(self):
        super().__init__(aggr="add")
        self.weight, self.cached = torch.nn.Parameter(torch.randn(WIDTH, WIDTH)), True
        self.cached_result = None

    @staticmethod
    def norm(edge_index, num_nodes, dtype):
        weight = torch.ones((edge_index.size(1),), dtype=dtype, device=edge_index.device)
        edge_index, weight = utils.add_remaining_self_loops(edge_index, weight, 1, num_nodes)
        row, col = edge_index
        factor = utils.scatter(weight, col, dim=0, dim_size=num_nodes).pow(-0.5)
        factor[factor == float("inf")] = 0
        return edge_index, factor[row] * weight * factor[col]

    def forward(self, x, edge_index):
        if not self.cached or self.cached_result is None:
            self.cached_num_edges = edge_index.size(1)
            self.cached_result = self.norm(edge_index, x.size(self.node_dim), x.dtype)
        edge_index, norm = self.cached_result
        return self.propagate(edge_index, x=torch.matmul(x, self.weight), norm=norm)

    def message(self, x_j, norm):
        return norm.view(-1, 1) * x_j if norm is not None else x_j

    def update(self, aggr_out):
        return aggr_out.relu()


class KeepingAttention(nn.GATConv):
    def edge_update(self, alpha_j, alpha_i, edge_attr, index, ptr, dim_size):
        alpha = alpha_j if alpha_i is None else alpha_j + alpha_i
        if index.numel() == 0:
            return alpha
        return utils.softmax(F.leaky_relu(alpha), index, ptr, dim_size)

    def message(self, x_j, alpha):
        self._alpha = alpha
        return super().message(x_j, alpha)

    def forward(self, x, edge_index):
        out = super().forward(x, edge_index)
        alpha, self._alpha = self._alpha, None
        assert alpha is not None
        return out


class Swish(torch.autograd.Function):
    @staticmethod
    def forward(ctx, x):
        ctx.save_for_backward(x)
        return x * x.sigmoid()


STYLES |= {
    "caching_gcn": CachingGCN,
    "keeping_attention": lambda: KeepingAttention(WIDTH, WIDTH),
    "own_autograd": lambda: model_with(lambda m, x, e: Swish.apply(m.conv(x, e))),
    "sequential": lambda: nn.Sequential(
        "x, edge_index",
        [
            (nn.GCNConv(WIDTH, WIDTH), "x, edge_index -> x1"),
            (nn.GCNConv(WIDTH, WIDTH), "x1, edge_index -> x2"),
            (lambda x1, x2: [x1, x2], "x1, x2 -> xs"),
            (nn.JumpingKnowledge("cat"), "xs -> x"),
        ],
    ),
    "reversible": lambda: model_with(
        lambda m, x, e: m.conv(m.head(x), e), conv=nn.GroupAddRev(nn.SAGEConv(2, 2), num_groups=2)
    ),
    "gae": lambda: nn.GAE(nn.GCN(WIDTH, WIDTH, 2)),
}
