"""How long a standby waits, with a stand-in for the log and a clock that the test moves."""

import asyncio
from contextlib import nullcontext
from itertools import accumulate
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from graphtide.node.sequencer import process
from graphtide.node.sequencer.config import SequencerConfig

TICK_S = 0.05


def takeovers_s(monkeypatch, gaps_s=(), replaced_s=-60, unfit=()):
    """When it tries to take over from others, whose cuts come after these gaps and then end."""
    ticks, tries = [], []
    cuts = [round(at_s / TICK_S) for at_s in accumulate(gaps_s)]

    async def read():
        ticks.append(TICK_S)
        return [MagicMock(sequencer="log-1")] if len(ticks) in cuts else []

    async def stand_by():
        log = SimpleNamespace(is_unfit=unfit.__contains__)
        config = SequencerConfig(node="log-0", log_urls=(), token="")
        sequencer = process.Sequencer(log, config, MagicMock())
        sequencer._now = lambda: len(ticks) * TICK_S
        sequencer._patience.note_replaced(replaced_s)
        while len(ticks) <= max(cuts, default=0):
            await sequencer._stand_by()
            tries.append(sequencer._now())

    monkeypatch.setattr(
        process, "CutReader", lambda *_, **__: SimpleNamespace(read=read, listening=nullcontext)
    )
    asyncio.run(stand_by())
    return tries


@pytest.mark.parametrize(("replaced_s", "least_s"), [(-60, 0.45), (-1, 2.45)])
def test_one_that_was_just_replaced_is_slower_to_take_over(monkeypatch, replaced_s, least_s):
    assert least_s <= takeovers_s(monkeypatch, replaced_s=replaced_s)[0] < least_s + 0.3


def test_one_that_was_replaced_for_being_slow_does_not_depose_an_equally_slow_one(monkeypatch):
    assert 60 < takeovers_s(monkeypatch, [1] * 60, replaced_s=0)[0] < 63.5


@pytest.mark.parametrize("gaps_s", [[1], [4], [10], [*[0.05] * 20, 3]])
@pytest.mark.parametrize("unfit", [(), ("log-0",)])
def test_takeovers_in_a_slow_log_end_by_themselves(monkeypatch, gaps_s, unfit):
    *needless, last = takeovers_s(monkeypatch, gaps_s * 30, unfit=unfit)
    assert max(needless, default=0) <= 4 * sum(gaps_s)
    assert 30 * sum(gaps_s) < last < 34.5 * sum(gaps_s)


@pytest.mark.parametrize("gaps_s", [[*[0.1] * 5, 3, 0.1, 2, 0.1], [*[3] * 10, *[0.1] * 100]])
def test_a_failover_or_a_slowness_that_is_over_does_not_slow_the_next(monkeypatch, gaps_s):
    assert takeovers_s(monkeypatch, gaps_s)[-1] < sum(gaps_s) + 0.75


def test_a_slow_sequencer_whose_node_is_gone_is_replaced_at_once(monkeypatch):
    assert takeovers_s(monkeypatch, [1] * 10, unfit=("log-1",))[-2] == 10


def test_a_sequencer_whose_own_stalls_grow_by_degrees_is_replaced_within_2_s(monkeypatch):
    gaps_s = [gap_s for gap_s in (0.4, 0.8, 1.6, 3.2, 6.4) for _ in range(4)]
    assert takeovers_s(monkeypatch, gaps_s)[0] < sum(gaps_s[:12]) + 2
