"""A replay in blocks gives the bits of a window for each event."""

import numpy as np
import pytest

from graphtide.connectors.replay.history import History
from graphtide.dataflow.overlays.removals import LONGEST_RANKED, add_expiries, add_removals
from graphtide.dataflow.warmup import compile_replay
from graphtide.kernels.threads import Pool
from graphtide.protocol.batches import Batches
from graphtide.protocol.updates import Op, Updates, check, take
from tests.dataflow.overlays.scenes import SMALL_HUBS, START, Lone, draw, every_id, model_named

MODELS = [
    *("depth 2", "depth 2, within", "depth 2, latest", "depth 3, both", "gine", "gine, both"),
    *("gat", "typed weighted", "typed weighted, by type", "typed attention, by type"),
]


@pytest.mark.slow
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
    compile_replay(model)
    compiled = add_removals.signatures, add_expiries.signatures
    found = np.concatenate(list(history.answer(ids, times)))
    assert (add_removals.signatures, add_expiries.signatures) == compiled

    lone, applied = Lone(model), 0
    for query, time in enumerate(times.tolist()):
        while applied < len(at) and at[applied] < time:
            lone.write(take(updates, np.array([applied]), model.schema), int(at[applied]))
            applied += 1
        lone.write(take(updates, np.arange(0), model.schema), time)
        assert found[query].tobytes() == lone.read(ids[query : query + 1]).tobytes(), query
    assert history.steps < len(times) / 5


def test_older_arcs_of_a_giant_count_again_as_its_latest_go():
    model, ids = model_named("depth 2, latest"), np.arange(1, LONGEST_RANKED + 100)
    features, lone = np.random.default_rng(0).normal(size=(len(ids), 16)), Lone(model)
    updates = [
        Updates(Op.SET_FEATURES, ids, features=features),
        Updates(Op.ADD_EDGE, ids, 0 * ids),
        *(Updates(Op.REMOVE_EDGE, [each], [0]) for each in ids[:-6:-1]),
    ]
    batches, expected = [check(each, model.schema) for each in updates], []
    runs, times = [], START + np.arange(len(batches))
    for batch, time in zip(batches, times.tolist(), strict=True):
        at = np.full(len(batch.op), time)
        runs.append(Batches.singly(batch, 1 + sum(map(len, runs)), at, model.schema))
        lone.write(batch, time)
        expected.append(lone.read([0])[0])
    history = History(model, None, START, iter(runs), Pool())
    assert np.array_equal(np.concatenate(list(history.answer(0 * times, times + 1))), expected)
