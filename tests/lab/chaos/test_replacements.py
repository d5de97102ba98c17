"""Resizing and rolling out models on real processes, under load and faults."""

from pathlib import Path

import pytest

from graphtide.cluster.config import ClusterShape
from graphtide_lab.faults.plan import Plan, Role, Step
from tests.lab.chaos.test_run import verdict_on


@pytest.mark.alone
def test_every_promise_is_kept_while_replicas_are_replaced(tmp_path: Path) -> None:
    steps = [
        Step("kill", Role.WORKER, 2, overlaps=True),
        Step("pause", Role.REGISTRY_LEADER, 3, overlaps=True),
        Step("empty-disk", Role.SEQUENCER, 0.5),
    ]
    plan = Plan(0, ClusterShape(workers=3, cores=2), steps, replaces=True)
    verdict = verdict_on(tmp_path, plan, sandboxed=False)
    assert {name: verdict.violations[name][:3] for name in verdict.broken} == {}
    assert len(verdict.costs) == len(steps)
    assert verdict.evidence["models read"] >= 2
