"""The verdict on a run: the violations of each rule, and what each fault cost clients."""

import json
from collections import Counter
from typing import Any, NamedTuple

from graphtide_lab.checkers.black_box import answers, clocks, operations, timing  # noqa: F401
from graphtide_lab.checkers.black_box.case import RULES, Case


class Verdict(NamedTuple):
    violations: dict[str, list[str]]  # for every rule that the run's clients let it judge
    evidence: dict[str, Any]  # how much of each kind the verdict rests on
    costs: list[str]

    @property
    def broken(self) -> list[str]:
        return [name for name, violations in self.violations.items() if violations]

    @property
    def unjudged(self) -> list[str]:
        return [name for name in RULES if name not in self.violations]


def judged_rules(case: Case) -> list[str]:
    return [name for name, rule in RULES.items() if rule.needs in ("", *case.scenario.clients)]


def judge(case: Case) -> Verdict:
    violations = {name: list(RULES[name].violations(case)) for name in judged_rules(case)}
    costs = [timing.cost(case, each) for each in case.episodes]
    return Verdict(violations, _evidence(case) | case.figures, costs)


def _evidence(case: Case) -> dict[str, Any]:
    record = case.record
    outcomes = Counter(answer.outcome for answer in record.answers)
    evidence = {
        "faults": len(record.faults),
        "batches": len(case.saved),
        "updates": sum(len(batch.op) for _, batch in case.log[1:]),
        "repeats answered": outcomes["saved"] - len(case.saved),
        "unknown outcomes": outcomes["OutcomeUnknown"],
        "refusals": outcomes["Overloaded"],
        "invalid batches": outcomes["InvalidInput"],
        "rows": sum(len(read.vertices) for read in record.reads),
        "assumed events": sum(read.assumed is not None for read in record.reads),
        "stale rows": sum(int(read.stale.sum()) for read in record.reads),
        "failed reads": len(record.failed_reads),
        "refused reads": sum(answers.REFUSED in each.reason for each in record.failed_reads),
        "tokens and forks": len(record.handovers),
        "split vertices": max((int(note.text) for note in case.noted("split")), default=0),
        "replacements": len(case.noted("replacement")),
        "models read": len({read.model for read in record.reads}),
    }
    for note in case.noted("upkeep"):
        evidence |= json.loads(note.text)
    return evidence
