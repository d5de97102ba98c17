"""A gateway that is frozen together with a worker, while its callers are not."""

import asyncio
import time
from contextlib import asynccontextmanager

import pytest

from graphtide.gateway import outside_clock
from graphtide.gateway.outside_clock import OutsideClock
from graphtide.log.sequencer.timekeeping import Reading
from tests.client.fakes import on_loop, until


class LogNodes:
    """They answer in order. Those that are elsewhere ran on while the gateway was frozen."""

    def __init__(self, *machines):
        self.machines, self.frozen_s, self.questions = machines, 0, 0

    async def ask(self, take, timeout_s, _repeat_after_s):
        self.questions += 1
        for node, machine in enumerate(self.machines):
            now_s = time.monotonic() + self.frozen_s * (machine != "here")
            if take(Reading(str(node), "", 0, int(1000 * now_s), machine)):
                return
        await asyncio.sleep(timeout_s)


@asynccontextmanager
async def gateway(nodes, has_worker=True):
    """Gives a function that says whether a read's rows may go unmarked."""

    async def is_sure():
        return (await clock.vouch_for(asyncio.sleep(0), time.monotonic() + 20))[1]

    clock = OutsideClock("here", lambda _: has_worker, nodes.ask)
    running = asyncio.create_task(clock.run())
    try:
        await until(lambda: nodes.questions or not has_worker)
        yield is_sure
    finally:
        running.cancel()


@on_loop
async def test_the_first_read_after_a_freeze_is_doubted_and_later_ones_are_not(monkeypatch):
    monkeypatch.setattr(outside_clock, "PROMISE_S", 0.1)
    async with gateway(nodes := LogNodes("here", "there")) as is_sure:
        assert await is_sure()
        nodes.frozen_s = 60
        assert not await is_sure()
        await asyncio.sleep(0.2)
        assert await is_sure()


@pytest.mark.parametrize("after", [("here",), ("here", "rebooted")], ids=["silent", "rebooted"])
@on_loop
async def test_only_a_clock_that_is_elsewhere_and_was_heard_before_counts(after, monkeypatch):
    monkeypatch.setattr(outside_clock, "PATIENCE_S", 0.05)
    monkeypatch.setattr(outside_clock, "SURVEY_INTERVAL_S", 600)
    async with gateway(nodes := LogNodes("here", "there")) as is_sure:
        nodes.machines = after
        assert not await is_sure()


@pytest.mark.parametrize("has_worker", [False, True])
@on_loop
async def test_reads_share_a_question_and_need_none_away_from_workers(has_worker, monkeypatch):
    monkeypatch.setattr(outside_clock, "SURVEY_INTERVAL_S", 600)
    async with gateway(nodes := LogNodes("there"), has_worker) as is_sure:
        assert all(await asyncio.gather(*(is_sure() for _ in range(50))))
        assert nodes.questions == 2 * has_worker


@on_loop
async def test_a_cluster_on_one_machine_marks_no_read_for_want_of_another_clock():
    """An assumption: journal/bugs/known_k13_frozen_gateway_and_worker.md."""
    async with gateway(nodes := LogNodes("here", "here", "here")) as is_sure:
        nodes.frozen_s = 60
        assert await is_sure()
