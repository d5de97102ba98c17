"""What `movies.py` and `fraud.py` share: embeddings as of past moments, and a scorer of pairs."""

import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pandas as pd
import torch
from torch_geometric.data import HeteroData
from torch_geometric.nn import MLP

import graphtide


def as_of(
    model: torch.nn.Module,
    start: HeteroData,
    keep: graphtide.Keep,
    events: pd.DataFrame,
    queries: pd.DataFrame,
) -> pd.DataFrame:
    """The queries, each with the `embedding` that serving would have given at its `time`."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        graphtide.export(model, folder / "model.safetensors", example=start, keep=keep)
        graphtide.save_graph(start, folder / "graph", model=model, keep=keep)
        events.to_parquet(folder / "events.parquet", index=False)
        queries.to_parquet(folder / "queries.parquet", index=False)
        command = [sys.executable, "-m", "graphtide", "replay", "--model", "model.safetensors"]
        command += ["--graph", "graph", "--events", "events.parquet"]
        command += ["--queries", "queries.parquet", "training.parquet"]
        subprocess.run(command, cwd=folder, check=True)
        return pd.read_parquet(folder / "training.parquet")


def queries_about(
    pairs: pd.DataFrame, edge_type: tuple, times: dict[str, pd.Series]
) -> pd.DataFrame:
    """Both vertices of each pair, at each of these times. `replay` keeps the column `way`."""
    return pd.concat(
        pd.DataFrame({"id": pairs[name], "type": name, "time": time, "way": way})
        for way, time in times.items()
        for name in (edge_type[0], edge_type[2])
    )


class Scorer(torch.nn.Module):
    """A small network on two embeddings, which runs in your own service."""

    def __init__(self, width: int) -> None:
        super().__init__()
        self.direct, self.deep = torch.nn.Linear(3 * width, 1), MLP([3 * width, 32, 1], norm=None)

    def forward(self, left: np.ndarray, right: np.ndarray) -> torch.Tensor:
        both = torch.from_numpy(np.hstack(np.broadcast_arrays(left, right, left * right)))
        return (self.direct(both) + self.deep(both))[:, 0]


def fit_scorers(answers: pd.DataFrame, labels: np.ndarray) -> dict[str, Scorer]:
    """Each way of serving gets a scorer that was trained on embeddings of its own freshness."""
    ways = answers.groupby("way").embedding
    return {way: fit(*np.split(np.stack(rows), 2), labels) for way, rows in ways}


def fit(left: np.ndarray, right: np.ndarray, labels: np.ndarray) -> Scorer:
    scorer, wanted = Scorer(left.shape[1]), torch.tensor(labels, dtype=torch.float32)

    def loss() -> torch.Tensor:
        batch = torch.randint(len(labels), [512]).numpy()
        scores = scorer(left[batch], right[batch])
        return torch.nn.functional.binary_cross_entropy_with_logits(scores, wanted[batch])

    minimise(loss, scorer, 1000)
    return scorer.requires_grad_(False)


def minimise(loss: Callable[[], torch.Tensor], module: torch.nn.Module, steps: int) -> None:
    optimiser = torch.optim.AdamW(module.parameters())
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimiser, 0.01, total_steps=steps)
    for _ in range(steps):
        optimiser.zero_grad()
        loss().backward()
        optimiser.step()
        schedule.step()
