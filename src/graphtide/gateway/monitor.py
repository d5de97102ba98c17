"""Asking the cluster how it is, for the metrics and the status page.

Nothing is asked unless somebody is looking. However many are, each worker gets one question in an
interval, which grows with their number so that the answers never exceed `ANSWERS_PER_S`.
"""

import asyncio
import time
from dataclasses import dataclass, field

from graphtide.gateway.sharing import Shared
from graphtide.log.connection import Log
from graphtide.log.health import HealthReport, gather_reports
from graphtide.log.registry import Registry
from graphtide.log.rpc import if_answered
from graphtide.log.sequencer_client import SequencerStatus, sequencer_status
from graphtide.log.stream_replicas import StreamHealth, stream_health
from graphtide.metadata.description import wait_for_description
from graphtide.metadata.skipped import read_skipped
from graphtide.metadata.topology import Topology, read_topology
from graphtide.metadata.worker_status import WorkerStatus, gather_status
from graphtide.node.relay.status import RelayStatus, gather_relay_status
from graphtide.node.store.status import StoreStatus, gather_store_status
from graphtide.protocol.schema import Schema
from graphtide.snapshots.copies import SnapshotStatus, survey_snapshots

ANSWER_TIMEOUT_S = 1.0
ANSWERS_PER_S = 250
RATES_OVER_AT_MOST_S = 120.0


@dataclass(frozen=True)
class Sample:
    """What was answered in time. The topology is the last that ever was."""

    taken_s: float
    topology: Topology
    sequencer: SequencerStatus | None
    streams: dict[str, StreamHealth | None]
    workers: list[WorkerStatus]  # and spares
    relays: list[RelayStatus]  # all that are listed, even those that did not answer
    stores: list[StoreStatus] = field(default_factory=list)
    health: HealthReport = field(default_factory=HealthReport)
    schema: Schema | None = None
    skipped: tuple[int, ...] = ()
    snapshots: list[SnapshotStatus | None] = field(default_factory=list)  # by partition


class Monitor:
    def __init__(self, log: Log) -> None:
        self._log = log
        self._last: Sample | None = None
        self._shared = Shared(self._take_sample, ANSWER_TIMEOUT_S)
        self._sequencer = Shared(lambda: if_answered(sequencer_status(log)), ANSWER_TIMEOUT_S)

    async def reaches_log(self) -> bool:
        """Whether the sequencer has just answered."""
        return await self._sequencer.get() is not None

    async def samples(self) -> tuple[Sample, Sample | None]:
        """A recent sample, and the one before it unless that is old."""
        return await self._shared.get()

    async def _schema(self) -> Schema | None:
        if self._last and self._last.schema:  # which never changes
            return self._last.schema
        description = await if_answered(wait_for_description(Registry(self._log)))
        return description.schema if description else None

    async def _snapshots(self) -> list[SnapshotStatus | None]:
        async def survey() -> list[SnapshotStatus | None]:
            layout = (await read_topology(Registry(self._log))).serving[0].layout
            return await survey_snapshots(self._log, layout, ANSWER_TIMEOUT_S)

        return await if_answered(survey(), 2 * ANSWER_TIMEOUT_S) or [None]

    async def _take_sample(self) -> tuple[Sample, Sample | None]:
        log, last, taken_s = self._log, self._last, time.monotonic()
        answers = asyncio.gather(
            if_answered(read_topology(Registry(log))),
            if_answered(sequencer_status(log)),
            stream_health(log),
            gather_status(log, None, ANSWER_TIMEOUT_S),  # nobody knows how many spares to expect
            if_answered(gather_relay_status(log, ANSWER_TIMEOUT_S / 2)),
            gather_store_status(log, ANSWER_TIMEOUT_S),
        )
        (
            (topology, sequencer, streams, workers, relays, stores),
            health,
            schema,
            skipped,
            snapshots,
        ) = await asyncio.gather(
            answers,
            gather_reports(log),
            self._schema(),
            if_answered(read_skipped(Registry(log))),
            self._snapshots(),
        )
        topology = topology or (last.topology if last else Topology())
        self._last = Sample(
            taken_s,
            topology,
            sequencer,
            streams,
            workers,
            relays or [],
            stores,
            health,
            schema,
            skipped or (),
            snapshots,
        )
        self._shared.interval_s = max(ANSWER_TIMEOUT_S, len(workers) / ANSWERS_PER_S)
        return self._last, last if last and taken_s - last.taken_s < RATES_OVER_AT_MOST_S else None
