"""Random sound models, into any place of which a construct that gives a second path can be put.

They are made by `exec`, so they have no source file and no module, as in some notebooks.
"""

import random
from textwrap import indent

import torch

DRAWS, USES, CATCHES = "draws random numbers", "it uses", "catches errors"
COMPARES, READS, PRINTS = "compares a size", "as a Python number", "it prints"
SPLITS, KEEPS, WRITES = "splits or loops", "reads and changes", "it writes the"

# Each is a statement that has the module `m` and some rows `x`, and changes no result in a trial.
CONSTRUCTS = {
    "torch.rand(1) > 1e-9": DRAWS,
    "x.new_empty(1).normal_()": DRAWS,
    "F.dropout(torch.ones(1), 1e-9)": DRAWS,
    "torch.distributions.Bernoulli(0.5).sample()": DRAWS,
    "torch.seed()": DRAWS,
    "torch.Generator().seed()": DRAWS,
    "random.random()": DRAWS,
    "randint(0, 9)": DRAWS,
    "np.random.rand()": DRAWS,
    "m.generator.gamma(1.0)": DRAWS,
    "m.parts[0].generator.gamma(1.0)": DRAWS,
    "getattr(m, 'gener' + 'ator').gamma(1.0)": DRAWS,
    "m.settings['generator'].gamma(1.0)": DRAWS,
    "[*map(TOOLS['draw'], [0], [9])]": DRAWS,
    "os.urandom(4)": DRAWS,
    "time.time()": USES,
    "NOW()": USES,
    "CLOCKS[0]()": USES,
    "by_default()": USES,
    "datetime.datetime.now()": USES,
    "from time import monotonic\nmonotonic()": USES,
    "os.environ['PATH']": USES,
    "os.environ.get('PATH')": USES,
    "id(x)": USES,
    "open(os.devnull).close()": USES,
    "np.ones(3)": USES,
    "threading.Thread(target=x.relu).start()": USES,
    "torch.jit.fork(torch.relu, x)": USES,
    "try:\n    x.topk(2, dim=0)\nexcept RuntimeError:\n    pass": CATCHES,
    "try:\n    with torch.no_grad():\n        [x[n] for n in (0, 1)]\nexcept:\n    pass": CATCHES,
    "try:\n    1 / (len(x) - 1000)\nexcept ZeroDivisionError:\n    pass": CATCHES,
    "with contextlib.suppress(IndexError):\n    x[1]": CATCHES,
    "with quietly():\n    x[1]": CATCHES,
    "with Quiet():\n    x[1]": CATCHES,
    "len(x) > 10**6": COMPARES,
    "assert x.shape[0] < 10**9": COMPARES,
    "max(x.numel(), 10**6)": COMPARES,
    "torch.sym_max(len(x), 10**6)": READS,
    "range(len(x))": READS,
    "math.log(x.size(0))": READS,
    "np.sqrt(len(x))": READS,
    "[0] * len(x)": READS,
    "print(x.shape)": PRINTS,
    "f'{x}'": PRINTS,
    "x.split(1000)": SPLITS,
    "torch.chunk(x, 4)": SPLITS,
    "x.tensor_split(len(x) // 1000 + 1)": SPLITS,
    "[row for row in x]": SPLITS,
    "bool(x.max() > 1e9)": "branch on the graph",
    "m.calls += 1": KEEPS,
    "m.parts[0].calls += 1": KEEPS,
    "setattr(m, 'calls', getattr(m, 'calls') + 1)": KEEPS,
    "m.__dict__['calls'] += 1": KEEPS,
    "m.steps.add_(1)": KEEPS,
    "m.steps.data += 1": KEEPS,
    "torch._foreach_add_([m.steps], 1)": KEEPS,
    "m.steps.numpy()[()] += 1": KEEPS,
    "LISTS['calls'].append(1)\nlen(LISTS['calls'])": KEEPS,
    "m.history.append(1)\nlen(m.history)": KEEPS,
    "if not hasattr(m, 'cache'):\n    m.cache = 1": KEEPS,
    "type(m).uses += 1": KEEPS,
    "COUNTS['calls'] += 1": KEEPS,
    "next(TICKETS)": KEEPS,
    "TAKE()": KEEPS,
    "GRAPH.calls += 1": KEEPS,
    "remember()": KEEPS,
    "count_globally()": WRITES,
    "count_in_a_closure()": WRITES,
}

_PRELUDE = """
import contextlib, datetime, functools, itertools, math, os, random, threading, time
from random import randint
import numpy as np, torch
from torch.nn import functional as F
from torch_geometric import nn
from torch_geometric.data import Data

NOW, CLOCKS, TOOLS = functools.partial(time.time), [time.time], {"draw": random.randint}
COUNTS, TICKETS, CALLS = {"calls": 0}, itertools.count(), 0
TAKE, GRAPH, LISTS = [*range(1000)].pop, Data(calls=0), {"calls": []}

def by_default(clock=time.time):
    return clock()

def remember(calls=[]):
    calls += [1]

def count_globally():
    global CALLS
    CALLS += 1

def counter(calls=0):
    def count():
        nonlocal calls
        calls += 1
    return count

count_in_a_closure = counter()

@contextlib.contextmanager
def quietly():
    try:
        yield
    except IndexError:
        pass

class Quiet:
    def __enter__(self):
        pass
    def __exit__(self, kind, error, trace):
        return kind is IndexError

def equip(m, depth=1):
    m.generator, m.settings = np.random.default_rng(), {"generator": np.random.default_rng()}
    m.calls, m.history, type(m).uses = 0, [], 0
    m.register_buffer("steps", torch.zeros(()))
    m.parts = torch.nn.ModuleList(equip(Part(), 0) for _ in range(depth))
    return m

class Part(torch.nn.Module):
    pass
"""
_MODEL = """
def helper(m, x):
    <helper>
    return x

def before(m, args):
    x = args[0]
    <pre-hook>

def after(m, args, x):
    <hook>

def by_lambda(m, x):
    <lambda>
    return x

class Convolution(nn.MessagePassing):
    propagate_type = {{"x": torch.Tensor}}  # which PyG otherwise looks for in the source

    def forward(m, x, edge_index):
        return m.propagate(edge_index, x=x)

    def message(m, x_j):
        x = x_j
        <message>
        return x.{activation}()

    def update(m, x):
        <update>
        return x

class Model(torch.nn.Module):
    def __init__(m):
        super().__init__()
        m.own, m.pygs = equip(Convolution(aggr="{aggregator}")), nn.{convolution}(4, 4)
        m.head = torch.nn.Linear(4, 4)
        m.pygs.register_forward_hook(after)
        m.own.register_forward_pre_hook(before)
        m.last = lambda m, x: by_lambda(m, x)
        equip(m), equip(m.pygs)

    @property
    def rows(m):
        x = m.kept
        <property>
        return x

    def each(m, x):
        for _ in range(2):
            <generator>
            yield x

    def forward(m, x, edge_index):
{steps}
        return x
"""
_STEPS = [
    "x = helper(m, x)",
    "x = m.own(x, edge_index)",
    "x = x + m.pygs(x, edge_index)",
    "x = m.last(m, m.head(x))",
    "m.kept = x\nx = m.rows",
    "x = sum(m.each(x))",
    "<forward>",
]
PLACES = ("forward", "helper", "pre-hook", "hook", "lambda", "message", "update", "property")
PLACES += ("generator",)


def random_model(seed, statements):
    """With each of the statements at its place. The seed decides all else, weights included."""
    choose = random.Random(seed)
    source = _MODEL.format(
        activation=choose.choice(["relu", "tanh", "sigmoid"]),
        aggregator=choose.choice(["sum", "mean", "max"]),
        convolution=choose.choice(["SAGEConv", "GCNConv", "GraphConv"]),
        steps=indent("\n".join(choose.sample(_STEPS, len(_STEPS))), " " * 8),
    )
    lines = []
    for line in source.splitlines():
        margin, _, place = line.removesuffix(">").partition("<")
        lines.append(indent(statements.get(place, "pass"), margin) if place else line)
    exec(_PRELUDE + "\n".join(lines), namespace := {"__name__": __name__})
    torch.manual_seed(seed)
    return namespace["Model"]()


def in_training(statement):
    return "if m.training:\n" + indent(statement, "    ")
