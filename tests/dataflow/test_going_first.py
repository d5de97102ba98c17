"""A replica that is given a batch's rows early shows none of them, and ends with the same bits."""

from collections import Counter

import pytest

from graphtide.dataflow.worker import Worker
from graphtide_lab.runners.simulator.early import run_going_first
from graphtide_lab.runners.simulator.readers import setup_for_readers
from graphtide_lab.runners.simulator.trial import Violation
from tests.dataflow.test_readers import program_for


def run(seed: int, keeps: str = "all", workers: int | None = None) -> Counter[str]:
    return run_going_first(seed, setup_for_readers(seed, program_for("sage", keeps, seed), workers))


@pytest.mark.parametrize("keeps", ["all", "within", "latest"])
@pytest.mark.parametrize("workers", [1, 3])
def test_early_rows_reach_no_reader_snapshot_dump_or_audit(keeps, workers):
    events = sum((run(seed, keeps, workers) for seed in range(3)), Counter())
    assert events["windows ahead"] > 5 and events["reads"] and events["crashes"]
    assert bool(events["stranded steps"]) == (workers > 1)


def test_a_worker_that_shows_early_rows_is_caught(monkeypatch):
    monkeypatch.setattr(Worker, "exact_position", property(lambda worker: worker.position))
    with pytest.raises(Violation):
        run(0, workers=1)
