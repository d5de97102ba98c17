"""Candidates that are away for longer than the log can wait."""

import os
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from graphtide import InvalidInput
from graphtide.cluster.local import commands as local
from graphtide.metadata.topology import model_name
from graphtide.model.files import read_program, save_program, stand_in
from tests.cluster.candidates.trial import open_trial
from tests.cluster.test_commands import refusal
from tests.cluster.waiting import eventually

ROOM_BYTES = 4 << 20
BALLAST = np.full(1000, 10**12)  # a batch of 18 kB, which finds no edge


def test_no_write_is_refused_and_only_one_with_tables_of_its_own_is_given_up(tmp_path, monkeypatch):
    def trimmed() -> int:
        return local.status(trial.folder).sequencer.trimmed_position

    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent / "small_log"), prepend=os.pathsep)
    monkeypatch.setenv("LOG_ROOM", str(ROOM_BYTES))
    with open_trial(tmp_path, "--workers=1", "--snapshot-interval=0.5") as trial:
        old, new, _ = trial.trainings
        tables = read_program(old.model.read_bytes())
        deeper = read_program(weights := stand_in(seed=7, depth=3))
        file = save_program(
            replace(deeper, conventions=tables.conventions, categories=tables.categories)
        )
        (tmp_path / "deeper").write_bytes(file)
        trial.add_model(model_name(file), weights, old)
        trial.run("rollout", "--model", tmp_path / "deeper", "--as=shared")
        trial.run("rollout", *new.options, "--as=own")
        ended = trial.write()
        eventually(lambda: trial.write() and trimmed() > ended, 120)
        with trial.paused("shared"), trial.paused("own"):
            for _ in range(2 * ROOM_BYTES // (18 * len(BALLAST))):
                trial.client.remove_edges(BALLAST, BALLAST, timeout=5)
                trial.read(None, trial.write(old))
        eventually(lambda: trial.states()["shared"].state == "fresh", 120)
        assert trial.models_of(None, "shared") == [old.name, model_name(file)]

        with pytest.raises(InvalidInput, match="'own' was given up"):
            trial.read("own")
        assert "roll it out again" in refusal("promote", "--dir", trial.folder, "own")
        assert any("'own' was given up" in each for each in local.status(trial.folder).warnings)
        trial.run("rollout", *new.options, "--as=own")
        assert trial.models_of("own") == [new.name]
        assert local.status(trial.folder).warnings == []
