"""The loop that measures real threads' CPU time, and applies the budget."""

import asyncio
import threading
import time
from contextlib import contextmanager
from functools import partial
from types import SimpleNamespace

import pytest

from graphtide.dataflow.counters import Counters
from graphtide.metadata.worker_totals import ReadCounters, Traffic
from graphtide.node.worker import threads
from graphtide.node.worker.budget import Allowance
from graphtide.node.worker.cpu_meter import CpuMeter
from graphtide.node.worker.phases import PhaseTimer
from graphtide.node.worker.priority import DataflowThread

PATIENCE_S = 60


@pytest.fixture
def worker():
    dataflow, reading, counters = DataflowThread(), threads.Started(1, "reads"), Counters()
    graph = SimpleNamespace(pool=dataflow.pool, workers=1)
    driver = SimpleNamespace(
        worker=SimpleNamespace(graph=graph, counters=counters),
        timer=PhaseTimer(dataflow.native_ids, Traffic(), counters),
        allowance=Allowance(),
    )
    own = SimpleNamespace(dataflow=dataflow, reading=reading, driver=driver, lag_s=0.0, shares=[])
    own.reads = SimpleNamespace(
        native_ids=reading.native_ids, counters=ReadCounters(), set_core_share=own.shares.append
    )
    view = SimpleNamespace(lag_s=lambda: own.lag_s)
    own.meter = CpuMeter(driver, dataflow.native_ids, own.reads, view)
    return own


def measure_until(worker, condition):
    async def run():
        measuring, looks = asyncio.create_task(worker.meter.run()), len(worker.shares)
        async with asyncio.timeout(PATIENCE_S):
            while len(worker.shares) == looks or not condition():  # noqa: ASYNC110
                await asyncio.sleep(0.01)
        measuring.cancel()

    asyncio.run(run())


@contextmanager
def keeping_busy(thread):
    def work():
        while not is_done.is_set():
            threads.spin(0.01)

    is_done = threading.Event()
    working = thread.submit(work)
    try:
        yield
    finally:
        is_done.set()
        working.result()


def burn(seconds):
    ends_s = time.thread_time() + seconds
    while time.thread_time() < ends_s:
        threads.spin(0.001)


def test_reads_are_held_to_a_third_while_a_late_window_wants_the_core(worker):
    worker.lag_s = 1.6
    with keeping_busy(worker.dataflow):
        measure_until(worker, lambda: worker.shares[-1] == pytest.approx(1 / 3))
    measure_until(worker, lambda: worker.shares[-1] > 0.99)


def test_each_thread_s_time_goes_to_its_own_account(worker):
    worker.reading.submit(partial(burn, 0.2)).result()
    for phase, seconds in [("layer 1", 0.1), ("dump", 0.4), ("rest", 0)]:
        worker.driver.timer.begin(phase)
        worker.dataflow.submit(partial(burn, seconds)).result()
    measure_until(worker, lambda: True)
    use = worker.meter.budget.use
    assert (use.reads / use.windows, use.chores / use.windows) == pytest.approx((2, 4), rel=0.2)


def test_the_driver_hears_of_a_queue_of_reads_for_as_long_as_it_lasts(worker):
    def is_told_while_reads_queue():
        worker.reads.counters.busy_ids += 1
        return worker.driver.allowance.reads_queue

    measure_until(worker, is_told_while_reads_queue)
    measure_until(worker, lambda: not worker.driver.allowance.reads_queue)
