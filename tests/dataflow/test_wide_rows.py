"""What layers do differently when rows are wide, and that no answer depends on it."""

import numpy as np
import pytest

from graphtide import Op, Updates
from graphtide.dataflow.operators.cache import CacheTuning
from graphtide.dataflow.worker import Tuning
from graphtide.model.files import load_model, stand_in
from graphtide.protocol.updates import check
from graphtide_lab.runners.simulator.replica import Replica

BUYERS = np.arange(1000, 9000)
LISTINGS = np.arange(100)  # with 80 buyers each


class Market:
    def __init__(self, width):
        self._model, self._random = load_model(stand_in(width)), np.random.default_rng(0)
        self._replica = Replica(self._model, 1, 0, Tuning(cache=CacheTuning(1.0)))
        self.change(BUYERS)
        self._write(Op.ADD_EDGE, BUYERS, None)
        self.worker = self._replica.workers[0]

    def change(self, buyers):
        features = self._random.standard_normal((len(buyers), self._model.schema.width))
        self._write(Op.SET_FEATURES, buyers, features)

    def _write(self, op, buyers, features):
        updates = Updates(np.full(len(buyers), op), buyers, buyers % len(LISTINGS), None, features)
        self._replica.log.batches.append(check(updates, self._model.schema))
        self._replica.run_until_quiet()


@pytest.mark.parametrize(("width", "while_busy"), [(16, 100), (128, 0)])
def test_a_wide_last_layer_caches_only_while_few_rows_change(width, while_busy):
    market = Market(width)
    cached = market.worker.layers[-1].cache.members
    market.worker.read(LISTINGS)
    market.change(BUYERS[:1])
    assert len(cached) == len(LISTINGS)
    for window in range(12):
        market.change(BUYERS[:100])
        market.worker.read(LISTINGS[: len(LISTINGS) * (window > 6)])
    assert len(cached) == while_busy


@pytest.mark.parametrize("width", [64, 100])
def test_a_row_has_the_same_bits_in_any_part_of_a_group(width):
    together, alone = Market(width).worker, Market(width).worker
    rows = [alone.read(listing)[1] for listing in LISTINGS.reshape(-1, 1)]
    assert together.read(LISTINGS)[1].tobytes() == np.vstack(rows).tobytes()
