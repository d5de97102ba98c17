"""Whole runs, on real processes."""

import os
import warnings
from pathlib import Path

import pytest

from graphtide.cluster.config import ClusterShape
from graphtide_lab.checkers.black_box.case import Case
from graphtide_lab.checkers.black_box.judge import Verdict, judge
from graphtide_lab.checkers.black_box.planted import plant
from graphtide_lab.faults import sandbox
from graphtide_lab.faults.plan import KINDS, Plan, Role, Step
from graphtide_lab.faults.scenarios import Load
from graphtide_lab.runners.chaos.run import run

pytestmark = pytest.mark.alone

LIGHT_LOAD = Load(residents=2, batches_per_s=20, reads_per_s=30, ballast_updates=50)


def verdict_on(folder: Path, plan: Plan, sandboxed: bool) -> Verdict:
    run(folder, plan.scenario(LIGHT_LOAD, sandboxed))
    return judge(Case(folder))


def test_every_promise_is_kept_through_faults_and_errors_in_the_record_are_caught(
    tmp_path: Path,
) -> None:
    steps = [
        Step("kill", Role.WORKER, 0.5, overlaps=True),
        Step("pause", Role.SEQUENCER, 3),
        Step("maroon", Role.ORDER_LEADER, 7),
        Step("empty-disk", Role.SHARD_LEADER, 0.5),
    ]
    if obstacle := sandbox.obstacle():
        warnings.warn(f"network cuts are left out, since {obstacle}", stacklevel=1)
        steps = [step for step in steps if not KINDS[step.kind].needs_sandbox]
    verdict = verdict_on(
        tmp_path, Plan(0, ClusterShape(workers=2, cores=2), steps), obstacle is None
    )
    assert {name: verdict.violations[name][:3] for name in verdict.broken} == {}
    assert len(verdict.costs) == len(steps)
    for kind in ("repeats answered", "unknown outcomes", "stale rows", "log trimmed up to"):
        assert verdict.evidence[kind] > 0, kind
    findings = list(plant(tmp_path))
    assert len(findings) >= 20
    assert [each for each in findings if each[-1] is None] == []


def test_every_promise_is_kept_through_relays(tmp_path: Path) -> None:
    steps = [
        Step("pause", Role.RELAY, 3, overlaps=True),
        Step("kill", Role.WORKER, 3, overlaps=True),
        Step("kill", Role.RELAY, 0.5),
    ]
    verdict = verdict_on(
        tmp_path, Plan(0, ClusterShape(workers=2, relays=2), steps), sandboxed=False
    )
    assert {name: verdict.violations[name][:3] for name in verdict.broken} == {}
    assert len(verdict.costs) == len(steps)
    assert verdict.evidence["rows relayed"] > 0


@pytest.mark.slow
@pytest.mark.parametrize("applications", [0, 2], ids=["lost", "applied twice"])
def test_a_planted_delta_is_caught(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, applications: int
) -> None:
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent / "planted"), prepend=os.pathsep)
    monkeypatch.setenv("PLANTED_APPLICATIONS", str(applications))
    verdict = verdict_on(tmp_path, Plan(0, ClusterShape(workers=2, cores=2), []), sandboxed=False)
    assert "exact" in verdict.broken
    assert set(verdict.broken) <= {"exact", "recovers", "nothing_crashes"}  # the audits see it too
