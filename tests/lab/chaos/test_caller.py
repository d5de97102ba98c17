"""An error that the contract does not allow a call to raise fails the run."""

import asyncio
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

import graphtide
from graphtide_lab.checkers.black_box.case import Case
from graphtide_lab.checkers.black_box.judge import judge
from graphtide_lab.checkers.black_box.record import Record
from graphtide_lab.runners.chaos.clients.caller import Caller, guarded
from graphtide_lab.runners.chaos.stage import Stage
from tests.lab.chaos.histories import A, Script


async def read(caller: Caller) -> None:
    await caller.read(np.arange(3))


async def write(caller: Caller) -> None:
    await caller.write(0, caller.workload.trifle(), named=False)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("call", "error", "broken"),
    [
        (read, graphtide.Unavailable, []),
        (read, graphtide.Unauthorized, ["recovers"]),
        (read, graphtide.Overloaded, ["recovers"]),
        (write, graphtide.Unavailable, ["recovers"]),
    ],
)
def test_only_the_errors_of_the_contract_pass(tmp_path: Path, call, error, broken) -> None:
    def fail(*_: object, **__: object) -> None:
        raise error("no")

    def play(stage: Stage) -> None:
        client = SimpleNamespace(read=fail, write=fail)
        asyncio.run(call(Caller(stage, graphtide.connect, client)))

    (script := Script(tmp_path)).finish()
    guarded(play, Stage(tmp_path, A))
    record = Record().plus([*script.events, *Record.load(tmp_path).notes])
    assert judge(Case(tmp_path, record)).broken == broken
