"""Each writer repeats a batch of unknown outcome until it is saved, and gives up a refused one."""

import asyncio
import itertools
import time
from collections import deque

import graphtide
from checks.promises.clients.context import Context
from checks.promises.record import Write
from checks.promises.workload import WRITERS, Batch

LIVE_BATCHES = 20  # after which a writer removes the edges that it added


class Writer:
    def __init__(self, context: Context, client: object, name: str) -> None:
        self._context, self._client, self._name = context, client, name
        self._sequences = itertools.count(1)
        self._live: deque[Batch] = deque()

    async def run(self, batches_per_s: float, most: int, during: str = "") -> None:
        await self._context.repeat(self._write, batches_per_s, most, "stop-writing", during)

    async def _write(self) -> None:
        context = self._context
        undoes = self._live.popleft() if len(self._live) > LIVE_BATCHES else None
        batch = Batch(self._name, next(self._sequences), context.second(), undoes)
        updates = context.workload.updates(batch)
        pair = {} if self._name == "unnamed" else {"writer": self._name, "sequence": batch.sequence}
        outcome = await self._attempt(batch, updates, pair)
        if outcome == "Overloaded" and self._name != "http":  # which must keep its sequence
            self._live.extendleft([undoes] if undoes else [])
            return
        while outcome not in ("saved", "InvalidInput"):
            await asyncio.sleep(0.1)
            outcome = await self._attempt(batch, updates, pair)
        if WRITERS[self._name]:
            self._live.append(batch._replace(undoes=None))
        if pair and context.random.random() < 0.03:  # as a producer that has lost its answer would
            await asyncio.sleep(0 if self._name == "http" else context.random.uniform(0, 3))
            await self._attempt(batch, updates, pair)

    async def _attempt(self, batch: Batch, updates: graphtide.Updates, pair: dict) -> str:
        context = self._context
        timeout_s = float(context.random.choice([0.01, 0.5, 10], p=[0.03, 0.07, 0.9]))
        began, outcome, position, message = time.monotonic(), "saved", -1, ""
        try:
            position = await self._client.write(updates, timeout=timeout_s, **pair)
            context.last_position = position
        except (graphtide.Error, ConnectionError) as error:
            outcome, message = type(error).__name__, str(error)
            if isinstance(error, graphtide.OutcomeUnknown):
                pair.update(writer=error.writer, sequence=error.sequence)
        context.note(Write(batch, began, time.monotonic(), timeout_s, outcome, position, message))
        return outcome
