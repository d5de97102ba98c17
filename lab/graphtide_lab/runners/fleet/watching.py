"""Asking every worker how it is doing, again and again, while a run goes on.

That dates each worker's troubles and saves, and gives a model of the fleet its times to fit.
"""

import asyncio
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import groupby, pairwise

import msgspec

from graphtide.log.connection import Log, connected
from graphtide.log.rpc import scatter_gather
from graphtide.metadata.worker_status import WorkerStatus, gather_status
from graphtide.metadata.worker_totals import REST, TRACED_S, TRACES_SUBJECT
from graphtide.protocol.access import Access
from graphtide_lab.faults.background import in_background
from graphtide_lab.runners.fleet.window_table import WindowRecord

_STATUSES_PER_SECOND = 250  # as a gateway asks for them
_LEAST_INTERVAL_S = 1.0
_MOST_NAMED = 16
_FRESH, _SILENT, _SPARE = "fresh", "silent", "spare"


class Glance(msgspec.Struct, array_like=True):
    """One answer of one worker. Counts and times are totals since its process started."""

    state: str
    lag_ms: int | None
    windows: int
    own_ms: int  # in windows and their chores, less the next
    peer_wait_ms: int
    stolen_ms: int
    ids_read: int
    saving_ms: int  # of `own_ms`
    snapshots: int
    sent_bytes: int
    rows_received: int


class Round(msgspec.Struct, array_like=True):
    asked: float  # Unix time
    glances: dict[str, Glance]  # by node


@contextmanager
def watching(
    cluster: Access, workers: int, is_asker: bool
) -> Iterator[tuple[list[Round], WindowRecord]]:
    """Both grow until the block ends, on the one machine that asks for all."""
    rounds: list[Round] = []
    windows = WindowRecord()

    async def keep_tracing(log: Log) -> None:
        while True:
            await scatter_gather(log, [TRACES_SUBJECT], windows.take, TRACED_S / 2)

    async def keep_asking(has_ended: threading.Event) -> None:
        count = workers
        async with connected(cluster) as log:
            tracing = asyncio.create_task(keep_tracing(log))
            while not has_ended.is_set():
                interval_s = max(_LEAST_INTERVAL_S, count / _STATUSES_PER_SECOND)
                asked, answers = time.time(), await gather_status(log, None, interval_s)
                rounds.append(Round(asked, {each.node: _glance(each) for each in answers}))
                count = max(count, len(answers))  # with the other replicas
                await asyncio.sleep(asked + interval_s - time.time())
            tracing.cancel()
            await scatter_gather(log, [TRACES_SUBJECT], windows.take, _LEAST_INTERVAL_S)

    if not is_asker:
        yield rounds, windows
        return
    with in_background(lambda has_ended: asyncio.run(keep_asking(has_ended))):
        yield rounds, windows


def worker_histories(rounds: list[Round], began: float) -> Iterator[tuple[str, str]]:
    """Rows of the report: when each worker was not fresh, and in a small cluster when it saved."""
    nodes = sorted({node for each in rounds for node in each.glances})
    troubles = {node: _troubles(rounds, node, began) for node in nodes}
    for node in sorted(nodes, key=lambda node: -len(troubles[node]))[:_MOST_NAMED]:
        saves = _saves(rounds, node, began) if len(nodes) <= _MOST_NAMED else []
        if events := troubles[node] + saves:
            yield f"  {node}, by second", ", ".join(events[:_MOST_NAMED])


def _troubles(rounds: list[Round], node: str, began: float) -> list[str]:
    def state_in(each: Round) -> str:
        return each.glances[node].state if node in each.glances else _SILENT

    starts = [(state, next(spell).asked - began) for state, spell in groupby(rounds, state_in)]
    spells = pairwise([*starts, (_FRESH, rounds[-1].asked - began)])
    return [
        f"{state} {start:.0f}-{end:.0f}" for (state, start), (_, end) in spells if state != _FRESH
    ]


def _saves(rounds: list[Round], node: str, began: float) -> list[str]:
    heard = [(each.asked - began, each.glances[node]) for each in rounds if node in each.glances]
    saves, start = [], None
    for (earlier, before), (second, after) in pairwise(heard):
        if start is None and after.saving_ms > before.saving_ms:
            start = earlier
        if start is not None and after.snapshots > before.snapshots:
            saves.append(f"saved {start:.0f}-{second:.0f}")
        if after.snapshots != before.snapshots or after.windows < before.windows:
            start = None
    return saves


def _glance(status: WorkerStatus) -> Glance:
    phases = status.phases
    at_work = [times for name, times in phases.totals.items() if name != REST]
    saving = phases.totals.get("snapshot")
    return Glance(
        state=_state(status),
        lag_ms=None if status.lag_s is None else round(1e3 * status.lag_s),
        windows=status.counters.windows,
        own_ms=round(1e3 * sum(each.wall_s - each.peer_wait_s for each in at_work)),
        peer_wait_ms=round(1e3 * phases.peer_wait_s),
        stolen_ms=round(1e3 * phases.stolen_s),
        ids_read=status.reads.ids,
        saving_ms=round(1e3 * saving.wall_s) if saving else 0,
        snapshots=status.snapshots_saved,
        sent_bytes=status.traffic.sent_bytes,
        rows_received=status.counters.rows_received,
    )


def _state(status: WorkerStatus) -> str:
    if status.gives_fresh_rows:
        return _FRESH
    if status.assignment is None:
        return _SPARE
    if status.position is None:
        return "restoring"
    return "stale" if status.serving else "replaying"
