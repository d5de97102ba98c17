"""A replay in blocks gives the bits of a window for each event."""

import numpy as np
import pytest

from graphtide.connectors.replay.history import History
from graphtide.kernels.threads import Pool
from graphtide.protocol.batches import Batches
from graphtide.protocol.updates import take
from tests.dataflow.overlays.scenes import SMALL_HUBS, START, Lone, draw, every_id, model_named

MODELS = [
    *("depth 2", "depth 2, within", "depth 2, latest", "depth 3, both", "gine", "gine, both"),
    *("gat", "typed weighted", "typed weighted, by type", "typed attention, by type"),
]


@pytest.mark.parametrize("name", MODELS)
@pytest.mark.parametrize("vertices", [6, 60])
def test_each_query_sees_just_the_events_before_it(name, vertices, seed=0):
    model, random = model_named(name), np.random.default_rng([seed, MODELS.index(name)])
    at = START + np.sort(random.integers(2000, size=700))
    updates = draw(random, model.schema, len(at), vertices, (12, 4, 2, 0.05, 0.5), at)
    events = Batches.singly(updates, 1, at, model.schema)
    times = START + np.sort(random.integers(3000, size=900))
    ids = random.choice(every_id(model, vertices + 1), len(times))
    ids[::2] = random.choice(updates.dst, len(ids[::2]))
    runs = (events.between(first, first + 90) for first in range(0, len(at), 90))
    history = History(model, None, START, runs, Pool(2), SMALL_HUBS)
    found = np.concatenate(list(history.answer(ids, times)))

    lone, applied = Lone(model), 0
    for query, time in enumerate(times.tolist()):
        while applied < len(at) and at[applied] < time:
            lone.write(take(updates, np.array([applied]), model.schema), int(at[applied]))
            applied += 1
        lone.write(take(updates, np.arange(0), model.schema), time)
        assert found[query].tobytes() == lone.read(ids[query : query + 1]).tobytes(), query
    assert history.steps < len(times) / 5
