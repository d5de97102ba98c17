"""A worker whose machine is frozen along with its clock takes its old rows for fresh ones."""

import random
import time

import numpy as np
import pytest

from graphtide.client.read.lost_time import LostTime
from tests.client.fakes import fake_cluster, on_loop


def let_time_pass_without_the_workers(monkeypatch, seconds):
    """They read their clock in C, so only those of clients and relays move on."""
    monkeypatch.setattr(time, "monotonic", lambda real=time.monotonic: real() + seconds)


@pytest.mark.parametrize("relays", [0, 1], ids=["direct", "relayed"])
@on_loop
async def test_rows_are_marked_after_their_workers_clock_stood_still(relays, monkeypatch):
    async with fake_cluster(1, relays=relays) as cluster:
        assert not (await cluster.read(np.array([1]))).stale.any()
        let_time_pass_without_the_workers(monkeypatch, 60)
        assert (await cluster.read(np.array([1]))).stale.all()


@pytest.mark.xfail(reason="journal/bugs/frozen_clock_leaves_rows_unmarked.md", strict=True)
@on_loop
async def test_so_are_those_of_a_client_that_connects_only_afterwards(monkeypatch):
    async with fake_cluster(1) as cluster:
        let_time_pass_without_the_workers(monkeypatch, 60)
        assert (await cluster.read(np.array([1]), reader=await cluster.add_reader())).stale.all()


def test_the_doubt_lasts_until_the_read_indexes_from_before_have_run_out():
    lost = LostTime()
    assert not lost.casts_doubt(500.0, asked_s=10.0, heard_s=10.001)
    assert not lost.casts_doubt(500.01, asked_s=10.01, heard_s=15.0)  # asked before the pause
    assert lost.casts_doubt(500.02, asked_s=15.0, heard_s=15.01)
    assert lost.casts_doubt(502.01, asked_s=16.99, heard_s=17.0)
    assert not lost.casts_doubt(502.03, asked_s=17.01, heard_s=17.02)


@pytest.mark.parametrize("rate", [0.99 / 1.01, 1, 1.01 / 0.99])
def test_no_delay_or_allowed_drift_is_taken_for_a_pause(rate):
    chance, lost, made_s, heard_s = random.Random(0), LostTime(), 0.0, 0.0
    for _ in range(10_000):
        idle_s, there_s, back_s = (10 ** chance.uniform(-5, 2) for _ in range(3))
        made_s += idle_s
        heard_s = max(heard_s, made_s + back_s)
        assert not lost.casts_doubt(777 + rate * made_s, made_s - there_s, heard_s)
