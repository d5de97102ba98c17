"""Scenarios are data, so this is what keeps them from naming a fault or a client that is gone."""

import importlib
import re

import pytest

from graphtide import InvalidInput
from graphtide_lab.faults import plan
from graphtide_lab.faults.cluster import FAULTS
from graphtide_lab.faults.injector import Step
from graphtide_lab.faults.scenarios import ABOUT, expand, named
from graphtide_lab.runners.chaos import clients
from graphtide_lab.runners.chaos.clients.__main__ import PARTS

SCENARIOS = [named(name, seed=0) for name in ABOUT]


def test_every_fault_that_is_named_exists_and_every_one_that_exists_is_named() -> None:
    drawn = plan.draw(0, len(plan.ALL_KINDS), list(plan.ALL_KINDS), relays=1).steps
    lines = [*(line for each in SCENARIOS for line in each.faults), *map(str, drawn)]
    assert {Step.parse(line).kind for line in lines} == FAULTS.keys()


def test_every_client_has_a_part() -> None:
    names = {re.sub(r"-\d+$", "", name) for each in SCENARIOS for name in each.clients}
    assert names <= PARTS.keys()
    for module, function in (part.split(".") for part in PARTS.values()):
        assert callable(getattr(importlib.import_module(f"{clients.__name__}.{module}"), function))


def test_a_line_stands_for_each_combination() -> None:
    assert (
        list(expand("2x {,storm+}kill {a,b}"))
        == ["kill a", "kill b", "storm+kill a", "storm+kill b"] * 2
    )


@pytest.mark.parametrize("line", ["kil worker", "kill", "harm worker cut", "rain+kill worker"])
def test_a_mistaken_fault_is_refused_before_anything_starts(line: str) -> None:
    with pytest.raises(InvalidInput):
        Step.parse(line)
