"""Putting the evidence of a cluster's runs to the oracle, after the last of them.

Each run changes the graph that the next begins with, so they are checked in order, from the load
on. A run that left no evidence, as when a load machine was lost in it, ends what can be checked.
"""

import pickle
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import msgspec

from graphtide import InvalidInput
from graphtide.model.files import stand_in
from graphtide.protocol.access import Address
from graphtide_lab.checkers.fleet_sample import Evidence, check
from graphtide_lab.checkers.sampling_oracle.sliced import SlicedOracle
from graphtide_lab.runners.fleet.summary import CHECKS_SUFFIX, Checks
from graphtide_lab.runners.fleet.team import assembled

_SUFFIX = ".evidence"


class _Kept(NamedTuple):
    evidence: Evidence
    out: Path  # the run's summary


def keep_evidence(folder: Path, evidence: Evidence, out: Path) -> None:
    """It names the cluster's partitioning key, so it stays in the machine's own folder."""
    draft = folder / "draft"
    draft.write_bytes(pickle.dumps(_Kept(evidence, out.resolve())))
    draft.rename(folder / f"{evidence.scenario.newcomers}{_SUFFIX}")


def unbroken_runs(folder: Path) -> list[_Kept]:
    """From the first on, for as long as each begins where the one before it ended."""
    runs: list[_Kept] = []
    newcomers = 0
    while (path := folder / f"{newcomers}{_SUFFIX}").exists():
        runs.append(pickle.loads(path.read_bytes()))
        scenario = runs[-1].evidence.scenario
        newcomers = scenario.numbers - scenario.market.vertices
    return runs


def check_runs(
    folder: Path, machines: list[Address], index: int, say: Callable[[str], None]
) -> bool:
    """Whether no row was wrong. Only the first machine knows, and it writes down the findings."""
    if not (runs := unbroken_runs(folder)):
        raise InvalidInput(f"{folder} has no evidence of a cluster's first run")
    scenarios, began_s, is_right = [each.evidence.scenario for each in runs], time.monotonic(), True
    market = scenarios[0].market
    with assembled(machines, index, msgspec.json.encode(scenarios)) as team:
        oracle = SlicedOracle(team, stand_in(market.width), market, scenarios[-1].numbers)
        for evidence, out in runs:
            live, quiet = check(team, oracle, evidence)
            if index == 0:
                out.parent.mkdir(parents=True, exist_ok=True)
                out.with_suffix(CHECKS_SUFFIX).write_bytes(msgspec.json.encode(Checks(live, quiet)))
                say(
                    f"{time.monotonic() - began_s:4.0f} s  {out.parent.name}: {live.wrong} of "
                    f"{live.rows:,} live rows are wrong, and {quiet.wrong} of {quiet.rows:,} quiet"
                )
            is_right &= not (live.wrong or quiet.wrong)
    return is_right
