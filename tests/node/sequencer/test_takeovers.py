"""How long a standby waits, with a log that gives no cut and a clock that the test moves."""

import asyncio
from unittest.mock import MagicMock

import pytest

from graphtide.log.sequencer.state import SequencerState
from graphtide.node.sequencer import process
from graphtide.node.sequencer.config import SequencerConfig


@pytest.mark.parametrize(("replaced_s", "least_s"), [(-60, 0.45), (-1, 2.45)])
def test_one_that_was_just_replaced_is_slower_to_take_over(monkeypatch, replaced_s, least_s):
    silences = []

    async def read():
        silences.append(0.05)
        return []

    async def stand_by():
        log = MagicMock(is_unfit=lambda _: False)
        config = SequencerConfig(node="log-0", log_urls=(), token="")
        sequencer = process.Sequencer(log, config, SequencerState([0]))
        sequencer._now, sequencer._replaced_s = lambda: sum(silences), replaced_s
        await sequencer._stand_by()

    monkeypatch.setattr(process, "CutReader", lambda *_, **__: MagicMock(read=read))
    asyncio.run(stand_by())
    assert least_s <= sum(silences) < least_s + 0.3
