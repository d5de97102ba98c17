"""For how long a copy says that it is warming."""

import asyncio
import math

import pytest

from graphtide.node.worker import warming


@pytest.mark.parametrize(("rebuild_s", "looks"), [(0.0, 30), (1.05, 41), (math.inf, 231)])
def test_only_fresh_time_counts_and_there_is_an_end(rebuild_s, looks, monkeypatch):
    async def sleep(_):
        said.append("looked")

    monkeypatch.setattr(warming.asyncio, "sleep", sleep)
    said, lags_s = [], iter([math.inf] * 20 + [5.0] * 10 + [0.5] * 1000)
    asyncio.run(warming.warm_up(said.append, lags_s.__next__, lambda: rebuild_s))
    assert (said[0], said[-1]) == (True, False)
    assert said.count("looked") == pytest.approx(looks, abs=1)
