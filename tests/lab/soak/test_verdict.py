"""A soak's verdict on made-up evidence, in which nothing grows and every answer is right."""

from unittest.mock import Mock

import pytest

from graphtide_lab.faults.timed import Outage
from graphtide_lab.runners.bench.run import Evidence
from graphtide_lab.runners.soak import run as soak
from graphtide_lab.workloads.choices import Blow, Victim
from tests.lab.bench.test_judging import RIGHT, SCENARIO, record


@pytest.mark.parametrize(
    ("at_the_end", "before_a_kill", "unmet"),
    [(0, 0, []), (1, 0, ["audits that failed"]), (0, 1, ["audits that failed"])],
)
def test_a_failed_audit_fails_a_soak(monkeypatch, at_the_end, before_a_kill, unmet):
    outage = Outage(Victim.WORKER, Blow.KILL, "worker-1", [], 5, 10, audit_failures=before_a_kill)
    status = Mock(audit_failures=at_the_end)
    evidence = Evidence(0, record(), Mock(), [outage], None, None, None, status)
    monkeypatch.setattr(soak, "gather_evidence", lambda *_: evidence)
    monkeypatch.setattr(soak, "check_answers", lambda *_: (RIGHT, RIGHT))
    monkeypatch.setattr(soak, "periods", lambda *_: [])
    monkeypatch.setattr(soak.flatness, "conditions", lambda _: [])
    monkeypatch.setattr(soak.figures, "cost", lambda *_: None)

    outcome = soak.run(SCENARIO, Mock(replicas=1), 30, Mock(), None)
    assert [each.name for each in outcome.conditions if not each.is_met] == unmet
    assert outcome.holds == outcome.is_right == (not unmet)
