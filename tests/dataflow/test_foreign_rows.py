"""A model keeps its own rows of tables when it is given another's, through any crash."""

from dataclasses import replace

import pytest

from graphtide_lab.runners.simulator import foreign_rows
from graphtide_lab.runners.simulator.trial import Setup, Trial, Violation

pytestmark = pytest.mark.slow


def run_trials() -> None:
    for seed in range(20):
        Trial(seed, replace(Setup.draw(seed), has_foreign_rows=True)).run()


def test_simulated_replicas_are_exact():
    run_trials()


def test_one_that_takes_the_others_rows_is_caught(monkeypatch):
    monkeypatch.setattr(foreign_rows, "without_rows", lambda record, _: record)
    with pytest.raises(Violation):
        run_trials()
