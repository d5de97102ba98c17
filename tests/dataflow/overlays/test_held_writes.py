"""Writes that are held back are read with the bits of a window for each."""

import numpy as np
import pytest

from graphtide.dataflow.overlays.held_writes import HeldWrites
from tests.dataflow.overlays.scenes import START, Lone, draw, every_id, model_named

MODELS = ["depth 2", "depth 3, both", "gat", "gine, both", "typed weighted, by type"]
WRITES = 200


@pytest.mark.parametrize("name", MODELS)
def test_each_read_sees_all_the_writes_before_it(name, vertices=20, seed=0):
    model, random = model_named(name), np.random.default_rng(seed)
    eager, lazy, unapplied, windows = Lone(model), Lone(model), [], 0
    first = draw(random, model.schema, 150, vertices)
    for lone in eager, lazy:
        lone.write(first)
    held = HeldWrites(model, lazy.worker.graph)
    for clock in (START + np.sort(random.integers(2000, size=WRITES))).tolist():
        batch = draw(random, model.schema, random.integers(4), vertices, (9, 4, 2, 0.05, 1), clock)
        eager.write(batch, clock)
        held.add(batch if len(batch.op) else None, clock)
        unapplied.append((batch, clock))
        ids = np.append(random.choice(every_id(model, vertices + 1), 6), batch.src)
        with lazy.worker.publication.visit() as base:
            rows = held.read(base, ids, clock)
        if rows is None:
            while unapplied:
                lazy.write(*unapplied.pop(0))
            held.clear()
            rows, windows = lazy.read(ids), windows + 1
        assert rows.tobytes() == eager.read(ids).tobytes()
    assert 0 < windows < WRITES / 10
