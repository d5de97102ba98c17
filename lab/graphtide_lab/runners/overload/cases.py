"""The cases, by name, and the rates that each offers in each second."""

from enum import StrEnum
from fnmatch import fnmatchcase
from itertools import product
from typing import NamedTuple

import msgspec

from graphtide import InvalidInput
from graphtide_lab.workloads.scenario import Rates

WIDTHS, TIMES = (16, 128), (2, 4)
WARM_UP_S, FLOOD_S, RECOVERY_S = 8, 20, 8
LONGEST_CHORE_S = 60
BUSY = 0.7  # of the capacity: before a flood, and during a chore
CALM = 0.5  # after a flood
FULL = 0.92  # of the worker's memory, before its caches have filled

_FEW_IDS_PER_CORE = 20_000  # a second, beside a flood of writes
_BESIDE_READS = 0.25  # of the capacity for writes


class Flood(StrEnum):
    """What there is too much of. Each one's load is made from the capacities of those before it."""

    WRITES = "writes"
    READS = "reads"
    BOTH = "both"


class WorkerState(StrEnum):
    WARM = "warm"
    COLD = "cold"
    FULL = "full"


class ChoreCommand(StrEnum):
    DUMP = "dump"
    BACKUP = "backup"
    VERIFY = "verify"


class OverloadCase(NamedTuple):
    width: int
    flood: Flood
    times: float  # the capacity
    state: WorkerState = WorkerState.WARM
    chore: ChoreCommand | None = None

    @property
    def name(self) -> str:
        if self.chore:
            return f"{self.width}-{self.chore}" + "-full" * (self.state is WorkerState.FULL)
        return f"{self.width}-{self.flood}-{self.times:g}x-{self.state}"


class Mix(msgspec.Struct, frozen=True):
    """Traffic that can be scaled: a part that floods, and a part that stays as it is."""

    flooding: Rates
    steady: Rates

    def times(self, factor: float) -> Rates:
        return Rates(*(factor * a + b for a, b in zip(self.flooding, self.steady, strict=True)))

    def scaled(self, factor: float) -> "Mix":
        return Mix(Rates(*(factor * each for each in self.flooding)), self.steady)

    def factor(self, done: Rates) -> float:
        """How many times the flooding part that is. Of two kinds, one may make up for the other."""
        ratios = [a / b for a, b in zip(done, self.flooding, strict=True) if b]
        return sum(ratios) / len(ratios)

    def goodput(self, done: Rates) -> float:
        """As `factor`, but no more than the share of the steady part that was done, if less."""
        shares = [a / b for a, b in zip(done, self.steady, strict=True) if b and a < b]
        return self.factor(done) * min(shares, default=1.0)


def first_guess(flood: Flood, width: int, cores: int, known: dict[Flood, Mix]) -> Mix:
    """Well below the capacity, on any machine."""
    if flood is Flood.WRITES:
        return Mix(Rates(400_000 * cores / width, 0), Rates(0, _FEW_IDS_PER_CORE * cores))
    updates = known[Flood.WRITES].flooding.updates
    if flood is Flood.READS:
        return Mix(Rates(0, 600_000 * cores / width**0.5), Rates(_BESIDE_READS * updates, 0))
    return Mix(Rates(updates, known[Flood.READS].flooding.ids), Rates(0, 0)).scaled(0.2)


def phases(case: OverloadCase, capacity: Mix) -> tuple[list[Rates], list[Rates], list[Rates]]:
    """The rates of each second of the warm-up, of the measured time, and of the recovery."""
    warm_up = [capacity.times(BUSY)] * (0 if case.state is WorkerState.COLD else WARM_UP_S)
    if case.chore:
        return warm_up, [capacity.times(case.times)] * LONGEST_CHORE_S, []
    return warm_up, [capacity.times(case.times)] * FLOOD_S, [capacity.times(CALM)] * RECOVERY_S


def chosen_cases(patterns: list[str]) -> list[OverloadCase]:
    """Those whose names match any of the patterns, in which `*` is any text."""
    every = [OverloadCase(*each) for each in product(WIDTHS, Flood, TIMES, WorkerState)]
    every += [
        OverloadCase(width, Flood.BOTH, BUSY, chore=chore)
        for width, chore in product(WIDTHS, ChoreCommand)
    ]
    every += [
        OverloadCase(width, Flood.BOTH, BUSY, WorkerState.FULL, ChoreCommand.DUMP)
        for width in WIDTHS
    ]
    for pattern in patterns:
        if not any(fnmatchcase(case.name, pattern) for case in every):
            raise InvalidInput(
                f"no case is called {pattern}: names are like 16-writes-2x-warm, "
                "128-both-4x-cold, 16-reads-2x-full and 128-dump"
            )
    return [case for case in every if any(fnmatchcase(case.name, each) for each in patterns)]
