"""A fraud service: it reads both ends of each new edge, assuming that edge, and writes nothing."""

import asyncio
from typing import NamedTuple

import numpy as np

from graphtide import AsyncClient, Op, Unavailable, Updates
from graphtide_lab.runners.bench.board import Clock
from graphtide_lab.runners.bench.histogram import Histogram
from graphtide_lab.runners.bench.reader import READ_TIMEOUT_S
from graphtide_lab.runners.bench.reasons import Reasons
from graphtide_lab.runners.bench.records import Assumed, Rows, Scoring
from graphtide_lab.workloads.changes import edge_changes
from graphtide_lab.workloads.marketplace import Edges
from graphtide_lab.workloads.scenario import Scenario

_SALT = 1 << 20  # of no writer's edges


class Scores(NamedTuple):
    figures: Scoring
    samples: list[Assumed]


class Scorer:
    """Its edges are drawn as the graph's own were, so one in fifty is to a celebrity."""

    def __init__(self, client: AsyncClient, scenario: Scenario) -> None:
        self._client, self._warm_up_s, market = client, scenario.warm_up_seconds, scenario.market
        count = int(scenario.assumed_per_second * scenario.total_seconds)
        self._edges = edges = market.numbered_edges(market.edge_count + np.arange(count), _SALT)
        self._ids = np.stack([market.ids(edges.buyers), market.ids(edges.listings)], axis=1)
        self._due = np.arange(count) / scenario.assumed_per_second
        self._began, self._ended = np.zeros((2, count))
        self._failed, self._stale = np.zeros((2, count), np.bool_)
        self._sampled = max(2, count // scenario.samples)  # one call in so many
        self._is_checked = not market.has_times  # those oracles cannot take an edge back
        self._samples, self._failures = list[Assumed](), Reasons()

    async def run(self, clock: Clock) -> Scores:
        async with asyncio.TaskGroup() as tasks:
            for call, due in enumerate(self._due.tolist()):
                if due > clock.now():
                    await clock.reach(due)
                tasks.create_task(self._score(call, clock))
        self._failures.report("reads with assuming failed")
        counts = self._due >= self._warm_up_s
        delays = (Histogram.of((each - self._due)[counts]) for each in (self._ended, self._began))
        latency, sent_late = (each.percentiles() for each in delays)
        failed, stale = int(self._failed[counts].sum()), int(self._stale[counts].sum())
        return Scores(Scoring(int(counts.sum()), latency, sent_late, failed, stale), self._samples)

    async def _score(self, call: int, clock: Clock) -> None:
        ids, self._began[call] = self._ids[call], clock.now()
        edge = Updates(Op.ADD_EDGE, ids[:1], ids[1:], self._edges.kinds[call])
        try:
            result = await self._client.read(ids, assuming=edge, timeout=READ_TIMEOUT_S)
        except Unavailable as error:
            self._failures.note(error)
            self._ended[call], self._failed[call] = clock.now(), True
            return
        self._ended[call], self._stale[call] = clock.now(), result.stale[0]
        if self._is_checked and call % self._sampled == self._sampled // 2:
            own = Edges._make(column[call : call + 1] for column in self._edges)
            rows = Rows(np.append(own.buyers, own.listings), result.positions, result.embeddings)
            self._samples.append(Assumed(rows, edge_changes(Op.ADD_EDGE, own)))
