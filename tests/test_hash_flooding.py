"""Vertex ids stay out of NumPy's hash table, which has no key and so can be made quadratic.

From NumPy 2.3, a plain `np.unique` uses it, and so do `np.union1d` and `np.isin`.
"""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest
from numpy.lib import _arraysetops_impl as set_operations

from graphtide.dataflow.worker import Tuning
from graphtide.lab.simulator.trial import Setup, Trial
from graphtide.node.worker.spreading import keep_listing

IDS = np.random.default_rng(0).integers(2**62, size=500)


def refuse_to_hash_ids(monkeypatch):
    if not hasattr(set_operations, "_unique_hash"):
        pytest.skip("this NumPy has no such table")

    def unique_hash(values, **_):
        assert values.max(initial=0) < 2**56, "these look like vertex ids"
        return NotImplemented  # so NumPy sorts

    monkeypatch.setattr(set_operations, "_unique_hash", unique_hash)


def test_in_the_dataflow(monkeypatch):
    trial = Trial(0, Setup(2, 3, 2, 40, 8, Tuning(hub_order=2), crashes=1, has_flood=True))
    refuse_to_hash_ids(monkeypatch)  # only now, since the oracle may
    trial.run()


def test_in_the_spread_list(monkeypatch):
    refuse_to_hash_ids(monkeypatch)
    registry = AsyncMock(get=AsyncMock(return_value=(IDS[:400].tobytes(), 1)))
    spreading = SimpleNamespace(wanted=IDS[300:], known=IDS[:400])

    async def list_once():
        learned = asyncio.get_running_loop().create_future()
        spreading.learn = learned.set_result
        async with asyncio.TaskGroup() as tasks:
            listing = tasks.create_task(keep_listing(registry, spreading))
            assert (await learned == IDS).all()
            listing.cancel()

    asyncio.run(list_once())
