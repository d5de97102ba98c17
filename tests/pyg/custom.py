"""Small models with a forward pass of a test's own, and what is served for them."""

import copy

import numpy as np
import torch
from torch_geometric import nn
from torch_geometric.data import Data

import graphtide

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


def in_float64(model, x, edge_index, *more):
    return copy.deepcopy(model).double().eval()(x.double(), edge_index, *more).detach().numpy()
