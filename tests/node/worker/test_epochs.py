"""What a worker that has just joined an epoch tells the sequencer of its progress."""

import asyncio
from types import SimpleNamespace

from graphtide.dataflow.in_process import OneAtATime, run_together
from graphtide.dataflow.worker import Worker
from graphtide.model.files import load_model, stand_in
from graphtide.node.worker.epochs import Epochs

FRESH_S, STALE_S = 0.1, 5.0


def test_a_worker_hides_its_lag_only_until_it_has_caught_up(monkeypatch):
    monkeypatch.setattr("graphtide.node.worker.epochs.PATIENT_RECOVERY_S", 1e6)
    worker, feed = Worker(load_model(stand_in()), 0, 1, None), OneAtATime([])

    def reports(lag_s):
        return epochs.progress(0, lag_s, None) is not None

    async def recover(_):
        assert reports(FRESH_S)  # by what it had published in the last epoch
        run_together([worker.join(feed)])
        assert not reports(STALE_S)
        run_together([worker.window(feed)])
        assert not reports(STALE_S)
        assert reports(FRESH_S)
        assert reports(STALE_S)

    async def run():
        for number in range(2):
            await epochs._work(SimpleNamespace(number=number), None, asyncio.Future())

    epochs = Epochs(None, None, SimpleNamespace(worker=worker, run=recover), None)
    asyncio.run(run())


def test_a_worker_that_has_given_up_its_view_does_not_seem_to_have_gone_back():
    grid = SimpleNamespace(peers=[])
    worker = SimpleNamespace(index=0, grid=grid, position=7, computed=None, recovering=False)
    worker.is_stranded = False
    epochs = Epochs(None, None, SimpleNamespace(worker=worker), None)
    epochs.joined = 1
    assert epochs.progress(0, STALE_S, None).position == 7
