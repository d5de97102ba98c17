"""Readers, and the consumer of the feed. They keep a digest of each row, and some rows whole."""

import asyncio
import time

import numpy as np

import graphtide
from checks.promises.clients.context import Context
from checks.promises.record import Change, Held, Read, rows_of

MOVED_BY = 0.01
KEPT_ROWS = 200  # of one answer
SAMPLING_S = 0.1


class Reader:
    def __init__(self, context: Context, client: object, name: str, size: int) -> None:
        self._context, self.client, self._name, self._size = context, client, name, size
        self._kept_at = 0.0

    async def run(self, reads_per_s: float, most: int, during: str = "") -> None:
        await self._context.repeat(self.read, reads_per_s, most, "stop", during)

    async def read(self) -> None:
        context, timeout_s = self._context, 5.0
        model = context.told("candidate") if self._name == "candidate" else None
        if model == "":  # it has just been withdrawn
            return
        at_least = context.last_position if context.random.random() < 0.1 else 0
        vertices, began = context.workload.to_read(context.random, self._size), time.monotonic()
        call = self._name, model, at_least, began
        try:
            result = await self.client.read(
                context.workload.ids.take(vertices),
                at_least=at_least or None,
                timeout=timeout_s,
                model=model,
            )
        except (graphtide.Error, ConnectionError) as error:
            text = f"{type(error).__name__}: {error}"
            context.note(Read(*call, time.monotonic(), timeout_s, error=text))
            await asyncio.sleep(0.05)
            return
        ended = time.monotonic()
        some = slice(KEPT_ROWS)  # which is all, but for the crowd's
        parts = vertices[some], result.positions[some], result.embeddings[some], result.model
        rows = rows_of(*parts, self._kept(ended, ended - began))
        context.note(Read(*call, ended, timeout_s, rows, result.stale[some].copy()))

    def _kept(self, now: float, took_s: float) -> int:
        """All readers keep rows at the same moments, since the judge's work is for each position.

        They also keep some reads that were held up, as those that meet a fault are.
        """
        if took_s > 1 and now - self._kept_at > 1 and self._name != "crowd":
            self._kept_at = now
        elif now % self._context.configuration.sampling_period_s > SAMPLING_S:
            return 0
        return KEPT_ROWS


async def roam(context: Context) -> None:
    """One client after another, each with the token of the last. They count as one."""
    reader, seen = Reader(context, None, "roamer", 100), None
    while not context.told("stop"):
        try:
            async with context.connect("read", seen, timeout=5) as reader.client:
                until = time.monotonic() + 1
                while time.monotonic() < until:
                    await reader.read()
                    await asyncio.sleep(0.05)
                seen = reader.client.seen()
        except graphtide.Unavailable:
            await asyncio.sleep(0.1)


async def follow(context: Context) -> None:
    workload, kept_at = context.workload, 0.0
    rows = np.zeros((workload.count, context.configuration.widths[-1]), np.float32)
    is_held = np.zeros(workload.count, bool)
    async with context.connect("admin") as client:
        async for change in client.changes(moved_by=MOVED_BY):
            now, kept = time.monotonic(), 0
            vertices, removed = workload.numbers(change.ids), workload.numbers(change.removed)
            if len(vertices) and now - kept_at > 0.5:
                kept_at, kept = now, KEPT_ROWS
            sent = rows_of(vertices, change.positions, change.embeddings, change.model, kept)
            context.note(Change(now, sent, removed, change.through))
            rows[vertices], is_held[vertices], is_held[removed] = change.embeddings, True, False
            if (last := context.told("last-position")) and change.through >= int(last):
                held = np.flatnonzero(is_held)
                context.note(Held("feed", change.model, change.through, held, rows[held]))
                return
