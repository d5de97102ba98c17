"""Small models with a forward pass of a test's own, and what is served for them."""

import copy
from contextlib import contextmanager
from unittest.mock import patch

import numpy as np
import torch
from torch_geometric import nn
from torch_geometric.data import Data

import graphtide
from graphtide.pyg import exporter
from graphtide.pyg.translation import translate

COUNT, WIDTH = 50, 4


def model_with(forward, **parts):
    """It has a `conv`, a `head`, and these other parts."""
    model = type("Model", (torch.nn.Module,), {"forward": forward})()
    usual = {"conv": nn.SAGEConv(WIDTH, WIDTH), "head": torch.nn.Linear(WIDTH, WIDTH)}
    for name, part in (usual | parts).items():
        setattr(model, name, part)
    return model


def graph(count=COUNT, **more):
    return Data(torch.randn(count, WIDTH), torch.randint(count, (2, 6 * count))).update(more)


def served(model, data, **options):
    with graphtide.serve(model, data, **options) as client:
        return client.read(np.arange(data.num_nodes)).embeddings


@contextmanager
def serving(model, example):
    """A client and the translation that it serves, which would take as long to make again."""
    made = []

    def keeping(*args, **kwargs):
        made.append(translate(*args, **kwargs))
        return made[0]

    with patch.object(exporter, "translate", keeping), graphtide.serve(model, example) as client:
        yield client, made[0]


def in_float64(model, x, edge_index, *more):
    return copy.deepcopy(model).double().eval()(x.double(), edge_index, *more).detach().numpy()
