"""Trying one target, in this process."""

import asyncio
import faulthandler
import itertools
import logging
import random
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from graphtide_lab.runners.fuzz import clients, nodes, times
from graphtide_lab.runners.fuzz.mutation import mutants

TARGETS = {make.__name__: make for make in clients.TARGETS + nodes.TARGETS + times.TARGETS}

_HANG_S = 60
_COMPILING_S = 600  # for the kernels that a target's valid inputs need, with bounds checks
_INPUTS_PER_LIFE = 500  # of a target's state


@dataclass
class Tally:
    inputs: int = 0
    accepted: int = 0
    failures: Counter[str] = field(default_factory=Counter)
    examples: dict[str, str] = field(default_factory=dict)  # an input for each failure, in hex


def fuzz(
    name: str, seed: int, inputs: int, on_progress: Callable[[], None] = lambda: None
) -> Tally:
    tally, chance = Tally(), random.Random(f"{name} {seed}")
    logging.disable(logging.WARNING)  # refusals are logged
    try:
        while tally.inputs < inputs:
            on_progress()
            asyncio.run(_try(name, chance, min(_INPUTS_PER_LIFE, inputs - tally.inputs), tally))
    finally:
        logging.disable(logging.NOTSET)
    return tally


def fuzz_or_die(name: str, seed: int, inputs: int) -> Tally:
    """Ends the process, with a traceback, if it crashes or hangs."""
    faulthandler.enable()
    faulthandler.dump_traceback_later(_COMPILING_S, exit=True)
    fuzz(name, seed, 1)
    return fuzz(name, seed, inputs, partial(faulthandler.dump_traceback_later, _HANG_S, exit=True))


async def _try(name: str, chance: random.Random, inputs: int, tally: Tally) -> None:
    """On a loop, which servers need. It ends at a failure, which may have spoilt the state."""
    target = TARGETS[name]()
    assert all(map(target.attempt, target.seeds)), f"{name} refuses what is valid"
    for data in itertools.islice(mutants(target.seeds, chance), inputs):
        tally.inputs += 1
        try:
            tally.accepted += target.attempt(data)
        except Exception as error:  # noqa: BLE001
            tally.failures[failure := repr(error)[:60]] += 1
            tally.examples.setdefault(failure, data.hex())
            return
