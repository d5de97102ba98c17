"""The status and the metrics, made once for all of a gateway's processes."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

import msgspec

from graphtide.gateway.channel import Hold, Offers, answering, ask
from graphtide.gateway.metrics import (
    Activity,
    ReplicaTotals,
    cluster_metrics,
    connection_metrics,
    request_metrics,
    worker_metrics,
)
from graphtide.gateway.monitor import ANSWER_TIMEOUT_S, Monitor
from graphtide.gateway.overview import overview
from graphtide.gateway.shared_answers import Shared
from graphtide.node.listener import CONNECTIONS
from graphtide.protocol.histogram import Histogram


class Watching:
    def __init__(self, monitor: Monitor, processes: Sequence[Hold] = ()) -> None:
        self._monitor = monitor
        self._totals = ReplicaTotals()
        self._activities: dict[Hold, Activity] = {}  # the last that each process told
        self._inquiries = [Shared(partial(self._inquire, each), 0) for each in processes]
        self.offers: Offers = {
            "hear_all": answering(self._hear_all),
            "reaches_log": answering(lambda: monitor.reaches_log()),
            "status": answering(self._status),
            "metrics": answering(self._metrics),
            "worker_metrics": answering(self._worker_metrics),
        }

    async def _inquire(self, process: Hold) -> None:
        self._activities[process] = msgspec.convert(await ask(process, "activity"), Activity)

    async def _hear_all(self) -> None:
        await asyncio.gather(*(each.get() for each in self._inquiries))

    async def _status(self) -> bytes:
        return msgspec.json.encode(overview(*await self._monitor.samples()))

    async def _metrics(self) -> bytes:
        with suppress(TimeoutError):  # one that hangs counts as it last did, so no counter falls
            await asyncio.wait_for(self._hear_all(), ANSWER_TIMEOUT_S)
        sample, _earlier = await self._monitor.samples()
        self._totals.add(sample)
        total = Activity(durations=defaultdict(Histogram))
        for each in self._activities.values():
            total.backlog.reads += each.backlog.reads
            total.backlog.write_bytes += each.backlog.write_bytes
            for operation, durations in each.durations.items():
                total.durations[operation].add(durations)
        return (
            cluster_metrics(sample, self._totals)
            + connection_metrics(sample, CONNECTIONS["http"], total.backlog)
            + request_metrics(total.durations)
        )

    async def _worker_metrics(self) -> bytes:
        sample, _earlier = await self._monitor.samples()
        return await asyncio.to_thread(worker_metrics, sample)  # long enough to hold up reads
