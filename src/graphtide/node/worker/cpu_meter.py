"""Measures a worker's CPU time for its `CpuBudget`, and holds the read threads to their share."""

import asyncio
import time

from graphtide.node.reads.threads import ReadThreads
from graphtide.node.worker.budget import CpuBudget, CpuTotals
from graphtide.node.worker.driver import Driver
from graphtide.node.worker.threads import RunQueues, cpu_s
from graphtide.node.worker.view import ServedView

LOOK_EVERY_S = 0.1
CHORES = "audit", "feed", "snapshot", "dump", "statistics"  # among the phases


class CpuMeter:
    """To be used on the event loop only. `dataflow_ids` are the native ids of those threads."""

    def __init__(
        self, driver: Driver, dataflow_ids: list[int], reads: ReadThreads, view: ServedView
    ) -> None:
        self._driver, self._dataflow_ids = driver, dataflow_ids
        self._reads, self._view = reads, view
        self._run_queues = RunQueues()
        graph = driver.worker.graph
        self.budget = CpuBudget(graph.pool.cores, self._totals(), has_peers=graph.workers > 1)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            self.budget.update(self._totals(), self._view.lag_s())
            self._reads.set_core_share(self.budget.read_share)
            self._driver.allowance = self.budget.allowance

    def _totals(self) -> CpuTotals:
        phases = self._driver.timer.record().totals
        return CpuTotals(
            clock_s=time.monotonic(),
            process_s=time.process_time(),
            reads_s=sum(map(cpu_s, self._reads.native_ids)),
            dataflow_s=sum(map(cpu_s, self._dataflow_ids)),
            chores_s=sum(phases[name].cpu_s for name in CHORES if name in phases),
            denied_s=sum(map(self._run_queues.waited_s, self._dataflow_ids)),
            windows=self._driver.worker.counters.windows,
            queued_ids=self._reads.counters.busy_ids,
        )
