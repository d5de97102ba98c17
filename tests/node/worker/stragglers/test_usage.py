"""What a worker measures of a real dataflow thread."""

import asyncio
import contextlib
import hashlib
import socket
import subprocess
import sys
import threading
import time

import numpy as np
import pytest

from graphtide.dataflow.ports import EmptyFeed
from graphtide.dataflow.worker import Worker
from graphtide.metadata.membership import Assignment
from graphtide.metadata.worker_faults import Fault
from graphtide.model.files import load_model, stand_in
from graphtide.node.exchange.link import LinkBroken
from graphtide.node.exchange.mesh import Mesh
from graphtide.node.worker import driver as driving
from graphtide.node.worker.driver import Driver
from graphtide.node.worker.dumps import Dumps
from graphtide.node.worker.freshness import Lags
from graphtide.node.worker.priority import DataflowThread
from graphtide.node.worker.stragglers.diagnosis import diagnose
from graphtide.node.worker.stragglers.usage import HangTest, UsageMeter, UsageTotals, is_hung
from graphtide.node.worker.threads import process_cpu_s
from tests.client.fakes import fake_cluster, on_loop, until

pytestmark = pytest.mark.usefixtures("apart_from_earlier_threads")


@contextlib.asynccontextmanager
async def measured(workers):
    """Worker 0 of a stale replica, and its meter."""
    thread, worker = DataflowThread(), Worker(load_model(stand_in()), 0, workers, None)
    dumps = Dumps(None, Assignment(0, 0), lambda: 5.0)
    driver = Driver(worker, EmptyFeed(), thread, lambda: None, dumps)
    meter = UsageMeter(driver, thread.native_ids, 1, lambda: Lags(5.0, 0.0, 0.0))
    measuring = asyncio.create_task(meter.run())
    try:
        async with asyncio.timeout(120):
            yield driver, meter
    finally:
        measuring.cancel()


@contextlib.asynccontextmanager
async def in_an_epoch(driver, connections):
    mesh = Mesh(0, connections, driver.traffic)
    working = asyncio.create_task(driver.run(mesh))
    try:
        yield
    finally:
        mesh.abort()
        with contextlib.suppress(LinkBroken):
            await working
        mesh.close()


async def vitals_once(meter, condition):
    while True:
        await asyncio.sleep(0.2)
        if condition(vitals := meter.vitals("w0")):
            return vitals


@pytest.mark.slow
@on_loop
async def test_a_dataflow_that_blocks_between_two_windows_has_hung(monkeypatch):
    is_blocked, is_thawed = threading.Event(), threading.Event()
    monkeypatch.setattr(driving.logger, "info", lambda *_: is_blocked.set() or is_thawed.wait())
    async with measured(1) as (driver, meter), in_an_epoch(driver, {}):
        try:
            vitals = await vitals_once(meter, lambda each: is_blocked.is_set() and each.is_hung)
        finally:
            is_thawed.set()
    assert diagnose(vitals, [], []) == Fault("hung", True)


@on_loop
async def test_a_pause_counts_before_the_meter_itself_has_woken_from_it():
    async with measured(1) as (_, meter):
        await asyncio.sleep(0)
        time.sleep(1)  # noqa: ASYNC251
        assert meter.vitals("w0").denied_cores > 0


@pytest.mark.slow
@on_loop
async def test_one_whose_peer_is_missing_or_silent_only_waits():
    ours, theirs = socket.socketpair()
    async with measured(2) as (driver, meter):
        assert not (await vitals_once(meter, lambda _: meter._read().meeting > 4)).is_hung
        with theirs:
            async with in_an_epoch(driver, {1: ours}):
                await vitals_once(meter, lambda _: driver.traffic.waited_s > 4)
                waited_s = driver.traffic.waited_s
                assert not (
                    await vitals_once(meter, lambda _: driver.traffic.waited_s > waited_s)
                ).is_hung


@pytest.mark.parametrize("is_elsewhere", [False, True])
@on_loop
async def test_a_thread_that_is_idle_compiles_or_waits_to_does_not_stand_still(is_elsewhere):
    thread, is_done = DataflowThread(), threading.Event()
    test = HangTest(thread)

    def compile_at_length():
        block = bytes(1 << 20)
        while not is_done.is_set():
            hashlib.sha256(block)

    async def is_seen_to_move():
        """A busy machine may keep a niced thread from running for a whole look."""
        for _ in range(100):
            if not await test.stands_still(0.3):
                return True
        return False

    assert await is_seen_to_move()
    if is_elsewhere:
        threading.Thread(target=compile_at_length).start()
    thread.submit(is_done.wait if is_elsewhere else compile_at_length)
    try:
        assert await is_seen_to_move()
    finally:
        is_done.set()


@on_loop
async def test_busy_read_threads_do_not_excuse_a_thread_that_stands_still(monkeypatch):
    """Clients that wait for a loading worker are each sent a status several times a second."""
    thread, is_done, is_reading = DataflowThread(), threading.Event(), threading.Event()

    def compute_rows(*_):
        is_reading.set()
        block = bytes(1 << 20)
        while not is_done.is_set():
            hashlib.sha256(block)
        return 0

    monkeypatch.setattr("tests.client.fakes.rows_at", compute_rows)
    async with fake_cluster(1) as cluster:
        test = HangTest(thread, read_thread_ids=cluster[0, 0].server.threads.native_ids)
        thread.submit(is_done.wait)
        reading = cluster.readers[0].read(np.arange(1), 0, time.monotonic() + 600)
        try:
            await until(is_reading.is_set)
            async with asyncio.timeout(60):
                while not await test.stands_still(0.3):
                    pass
        finally:
            is_done.set()
            reading.cancel()


def test_a_thread_that_waits_for_a_child_stands_still_only_if_the_child_does():
    def is_ever(stands_still):
        return any(asyncio.run(test.stands_still(0.3)) == stands_still for _ in range(100))

    code, thread, is_done = "input()\nwhile True: pass", DataflowThread(), threading.Event()
    with subprocess.Popen([sys.executable, "-c", code], stdin=subprocess.PIPE, bufsize=0) as child:
        test = HangTest(thread, lambda: process_cpu_s(child.pid))
        thread.submit(is_done.wait)
        try:
            assert is_ever(stands_still=True)
            child.stdin.write(b"\n")
            assert is_ever(stands_still=False)
        finally:
            is_done.set()
            child.kill()


def test_a_dataflow_that_only_waits_has_not_hung_while_its_graph_grows():
    idle = UsageTotals(3.0, *[0.0] * 6)
    assert is_hung(idle)
    assert not is_hung(idle._replace(restored=0.001))
