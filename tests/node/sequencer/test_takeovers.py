"""How long a standby waits, with a stand-in for the log and a clock that the test moves."""

import asyncio
from unittest.mock import MagicMock

import pytest

from graphtide.node.sequencer import process
from graphtide.node.sequencer.config import SequencerConfig


def takeover_s(monkeypatch, replaced_s, cuts=0):
    """When it takes over from a sequencer that makes so many cuts, one a second."""
    ticks = []

    async def read():
        ticks.append(0.05)
        seconds, rest = divmod(len(ticks), 20)
        return [MagicMock()] if not rest and seconds <= cuts else []

    async def stand_by():
        log = MagicMock(is_unfit=lambda _: False)
        config = SequencerConfig(node="log-0", log_urls=(), token="")
        sequencer = process.Sequencer(log, config, MagicMock())
        sequencer._now, sequencer._replaced_s = lambda: sum(ticks), replaced_s
        await sequencer._stand_by()

    monkeypatch.setattr(process, "CutReader", lambda *_, **__: MagicMock(read=read))
    asyncio.run(stand_by())
    return sum(ticks)


@pytest.mark.parametrize(("replaced_s", "least_s"), [(-60, 0.45), (-1, 2.45)])
def test_one_that_was_just_replaced_is_slower_to_take_over(monkeypatch, replaced_s, least_s):
    assert least_s <= takeover_s(monkeypatch, replaced_s) < least_s + 0.3


@pytest.mark.xfail(strict=True, reason="journal/bugs/sequencers_depose_each_other.md")
def test_one_that_was_replaced_for_being_slow_does_not_depose_an_equally_slow_one(monkeypatch):
    assert takeover_s(monkeypatch, replaced_s=0, cuts=60) > 60
