"""The PyG models of a run: their files, and their own answers in float64."""

import contextlib
import hashlib
import pickle
from pathlib import Path

import numpy as np
import torch
from torch_geometric.data import Data
from torch_geometric.nn import GAT, GraphSAGE

import graphtide
from checks.promises.configurations import Configuration, Plan

Weights = dict[str, np.ndarray]


def build(configuration: Configuration) -> torch.nn.Module:
    features, hidden, out = configuration.widths
    if configuration.architecture == "gat":
        return GAT(features, hidden, 2, out, heads=4).eval()
    return GraphSAGE(features, hidden, 2, out, aggr=["mean", "max"]).eval()


def export_all(plan: Plan, folder: Path) -> None:
    """Writes model-N.safetensors, and `weights`: each one's, in order, by its digest."""
    configuration, weights = plan.configuration, {}
    torch.manual_seed(plan.seed)
    ring = torch.stack([torch.arange(9), torch.arange(1, 10)])
    example = Data(torch.randn(10, configuration.widths[0]), torch.cat([ring, ring.flip(0)], 1))
    options: dict[str, object] = {"text_ids": configuration.has_text_ids}
    if configuration.latest:
        example.edge_time = torch.arange(9).repeat(2)
        options["keep"] = graphtide.Keep(latest=configuration.latest)
    for number in range(1 + configuration.candidates):
        model, path = build(configuration), folder / f"model-{number}.safetensors"
        for name, parameter in model.named_parameters():
            if name.endswith("bias"):
                torch.nn.init.uniform_(parameter, -0.2, 0.2)
        with contextlib.redirect_stdout(None):
            graphtide.export(model, path, example=example, **options)
        digest = hashlib.sha256(path.read_bytes()).hexdigest()[:12]
        weights[digest] = {key: each.double().numpy() for key, each in model.state_dict().items()}
    (folder / "weights").write_bytes(pickle.dumps(weights))


def whole_graph(
    configuration: Configuration, weights: Weights, features: np.ndarray, arcs: np.ndarray
) -> np.ndarray:
    model = build(configuration).double()
    model.load_state_dict({key: torch.from_numpy(each) for key, each in weights.items()})
    with torch.no_grad():
        return model(torch.from_numpy(features).double(), torch.from_numpy(arcs)).numpy()
