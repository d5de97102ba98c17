from pathlib import Path

import pytest
from typer.testing import CliRunner

from graphtide_lab.checkers.black_box.record import Recorder
from graphtide_lab.cli.main import app
from graphtide_lab.faults import sandbox
from graphtide_lab.faults.scenarios import Scenario
from graphtide_lab.runners.chaos import run
from tests.lab.chaos.histories import Script


def save(script: Script) -> Path:
    script.finish()
    recorder = Recorder(script.folder, "all")
    for event in script.events:
        recorder.add(event)
    return script.folder


@pytest.mark.slow
def test_a_broken_promise_is_shown_and_fails_the_command(tmp_path: Path) -> None:
    script = Script(tmp_path)
    script.answer(script.write(1), 2)
    result = CliRunner().invoke(app, ["chaos", "judge", str(save(script))])
    assert result.exit_code == 1
    assert "once: BROKEN 1 times\n    ('resident-0', 1000) got 1 and 2" in result.output


def test_without_a_sandbox_the_faults_left_out_are_named(monkeypatch: pytest.MonkeyPatch) -> None:
    def pretend_to_run(folder: Path, scenario: Scenario) -> None:
        assert len(scenario.faults) == 15 and not scenario.needs_sandbox
        save(Script(folder))

    monkeypatch.setattr(sandbox, "obstacle", lambda: "it takes root")
    monkeypatch.setattr(run, "run", pretend_to_run)
    result = CliRunner().invoke(app, ["chaos", "--seed", "1"])
    assert result.exit_code == 0
    assert "LEFT OUT, since it takes root: cut-off, deafen, mute" in result.output
