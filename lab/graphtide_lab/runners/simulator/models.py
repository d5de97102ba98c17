"""Random models that mix everything a model file can hold."""

import numpy as np

from graphtide.model.files import save_chain
from graphtide.model.steps import (
    AggregateStep,
    Chain,
    LinearStep,
    NormalizeStep,
    Relu,
    Smooth,
    Step,
)
from graphtide.protocol.arrays import Float64s


def random_model(width: int, seed: int, depth: int) -> bytes:
    """The file of a model that takes `width` features, and has `depth` convolutions."""
    random = np.random.default_rng(seed)
    steps: list[Step] = []
    inputs = width

    def weights(blocks: int = 1) -> tuple[Float64s, Float64s]:
        nonlocal inputs
        outputs = int(random.choice([5, 16, 24]))
        weight = random.uniform(-2, 2, (outputs, blocks * inputs)) / (blocks * inputs) ** 0.5
        inputs = outputs
        return weight, random.uniform(-0.5, 0.5, outputs) * (random.random() < 0.8)

    if random.random() < 0.2:
        steps += [LinearStep(*weights()), Relu()]
    smoothing = random.choice([0, 0, 0.5, 1])
    for _ in range(depth):
        if random.random() < smoothing:
            steps.append(Smooth(*weights(), self_loops=random.random() < 0.7))
        else:
            aggr = random.permutation(["sum", "mean", "max", "min"])[: random.integers(1, 4)]
            relations = [None, None, 2, 4][random.integers(4)]
            blocks = (relations or 1) * len(aggr) + 1
            steps.append(AggregateStep(*weights(blocks), tuple(aggr.tolist()), relations))
        steps += [Relu()] * (random.random() < 0.7)
        if random.random() < 0.3:
            steps.append(LinearStep(*weights()))
        steps += [NormalizeStep()] * (random.random() < 0.2)
    direction = ("both", "forward", "inverse")[random.integers(3)]
    return save_chain(Chain(width, direction, steps))  # type: ignore[arg-type]
