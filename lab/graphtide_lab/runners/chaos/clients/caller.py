"""One connection of the public client, blocking or not, with every call recorded."""

import asyncio
import functools
import inspect
import itertools
import random
import time
import traceback
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from typing import Any, NamedTuple

import numpy as np

import graphtide
from graphtide_lab.checkers.black_box.record import Answer, FailedRead, Key, Read, Sent
from graphtide_lab.runners.chaos.stage import Stage
from graphtide_lab.workloads.checked import typed
from graphtide_lab.workloads.checked.batches import Batch, padded

WRITE_TIMEOUTS_S = (0.002, 0.02, 0.5, 5, 5, 5)  # some are far too short
DEFAULT_TIMEOUT_S = 30  # the client's own
PATIENT_TIMEOUT_S = 3.0
_ERRORS = (graphtide.OutcomeUnknown, graphtide.Overloaded, graphtide.InvalidInput)

Part = Callable[[Stage], None]
Play = Callable[["Caller"], Coroutine[Any, Any, None]]


class Request(NamedTuple):
    """All that is needed to send a batch. Without a writer, the client makes its own."""

    key: Key
    batch: Batch
    writer: str | None = None
    sequence: int | None = None


class Caller:
    """Its methods are awaited either way. With the blocking client, they block."""

    def __init__(self, stage: Stage, connect: Callable[..., Any], client: Any = None) -> None:
        self.stage, self.workload, self.recorder = stage, stage.workload, stage.recorder
        self.client, self._connect = client, connect
        self.model: str | None = None  # that its reads name
        self.newest_position = 0  # of its own writes
        self.saved: set[Key] = set()

    async def connect(self, seen: str | None = None, timeout_s: float = 300) -> None:
        """With a new client, in place of any that it had."""
        stage, old = self.stage, self.client
        new = self._connect(stage.address, token=stage.token, seen=seen, timeout=timeout_s)
        self.client = await _result(new)
        if old:
            await _result(old.close())

    async def close(self) -> None:
        await _result(self.client.close())

    async def turns(self, pause_s: float) -> AsyncIterator[int]:
        """Until the run stops, with pauses of so long on average."""
        for turn in itertools.count():
            if self.stage.says("stop"):
                return
            yield turn
            await asyncio.sleep(random.uniform(0, 2 * pause_s))

    def request(self, number: int, batch: Batch, *, named: bool) -> Request:
        """Record a new batch."""
        self.recorder.add(Sent(key := (self.stage.name, number), batch, time.monotonic()))
        return Request(key, batch, *key) if named else Request(key, batch)

    async def write(self, number: int, batch: Batch, *, named: bool) -> int:
        return await self.settle(self.request(number, batch, named=named))

    async def settle(
        self, request: Request, timeouts_s: Sequence[float | None] = WRITE_TIMEOUTS_S
    ) -> int:
        """Repeat a write until its outcome is known. Returns its position, or 0 for a refusal."""
        while True:
            position, repeat = await self.attempt(request, random.choice(timeouts_s))
            if repeat is None:
                return position
            request = repeat

    async def attempt(
        self, request: Request, timeout_s: float | None
    ) -> tuple[int, Request | None]:
        """One call. Returns its position or 0, and if that is unknown, the request to repeat."""
        key, batch, writer, sequence = request
        outcome, position, reason, repeat = "saved", 0, "", None
        updates, began = self.workload.updates(batch), time.monotonic()
        try:
            call = self.client.write(updates, writer=writer, sequence=sequence, timeout=timeout_s)
            position = await _result(call)
            self.newest_position = max(self.newest_position, position)
            self.saved.add(key)
        except _ERRORS as error:
            outcome = next(kind for kind in _ERRORS if isinstance(error, kind)).__name__
            if isinstance(error, graphtide.OutcomeUnknown):
                repeat = Request(key, batch, error.writer, error.sequence)
            else:
                reason = str(error)
        call = self.stage.name, began, time.monotonic(), timeout_s or DEFAULT_TIMEOUT_S
        self.recorder.add(Answer(*call, key, outcome, position, reason))
        return position, repeat

    async def send_ballast(self, updates: graphtide.Updates, timeout_s: float) -> None:
        try:
            await _result(self.client.write(updates, timeout=timeout_s))
        except (graphtide.Overloaded, graphtide.OutcomeUnknown):
            return

    async def read(
        self,
        vertices: np.ndarray,
        at_least: int | None = None,
        timeout_s: float = 1,
        among: np.ndarray | None = None,
        assuming: Batch | None = None,
    ) -> Read | None:
        if read := await self.fetch(vertices, at_least, timeout_s, among, assuming):
            self.recorder.add(read)
        return read

    async def read_until_fresh(self, vertices: np.ndarray, timeout_s: float) -> None:
        while True:
            read = await self.read(vertices, self.newest_position, timeout_s)
            if read and not read.stale.any():
                return
            await asyncio.sleep(0.1)

    async def fetch(
        self,
        vertices: np.ndarray,
        at_least: int | None,
        timeout_s: float,
        among: np.ndarray | None = None,
        assuming: Batch | None = None,
    ) -> Read | None:
        """A read, of which only a failure is recorded. `among` is ballast to hide the ids in.

        There is one call for each type, all in flight at once.
        """
        types, began = self.workload.types(vertices), time.monotonic()
        asked = [(name, self.workload.ids(vertices[mask])) for name, mask in types]
        options: dict[str, Any] = {"at_least": at_least, "timeout": timeout_s}
        if self.model:
            options["model"] = self.model
        if assuming:
            options["assuming"] = self.workload.updates(assuming)
        calls = [self._ask(name, ids, among, options) for name, ids in asked]
        results = await asyncio.gather(*calls)
        call = self.stage.name, began, time.monotonic(), timeout_s
        for error in (each for each in results if isinstance(each, graphtide.Unavailable)):
            self.recorder.add(FailedRead(*call, str(error), int(vertices[0])))
            return None
        order = np.argsort(np.concatenate([np.flatnonzero(mask) for _, mask in types]))
        *columns, models = zip(*results, strict=True)
        rows, positions, stale, times = (np.concatenate(column)[order] for column in columns)
        clocks = times.astype(np.int64) if self.workload.has_times else None
        served = vertices, rows, positions, stale
        return Read(*call, at_least or 0, *served, models[0], clocks, assuming)

    async def _ask(
        self,
        type_name: str | None,
        ids: np.ndarray,
        among: np.ndarray | None,
        options: dict[str, Any],
    ) -> Any:
        places: Any = slice(None)
        if among is not None:
            places, checked = np.random.default_rng().choice(len(among), len(ids), False), ids
            ids = np.random.default_rng().permutation(among)
            ids[places] = checked
        try:
            call = self.client.read(ids, type=type_name, **options)
            ids[:] = 0  # a call must have copied its arrays before it is awaited
            result = await _result(call)
        except graphtide.Unavailable as error:
            return error
        rows = padded(result.embeddings, typed.WIDEST_EMBEDDING) if type_name else result.embeddings
        columns = rows, result.positions, result.stale, result.clocks
        return *(column[places] for column in columns), result.model


def guarded(part: Part, stage: Stage) -> None:
    """An error that the contract does not allow for goes into the record, and fails the check."""
    try:
        part(stage)
    except Exception:  # noqa: BLE001
        stage.note("problem", f"{stage.name}: {traceback.format_exc()}")


async def play_with(connect: Callable[..., Any], play: Play, stage: Stage) -> None:
    caller = Caller(stage, connect)
    await caller.connect()
    await play(caller)
    await caller.close()


def blocking(play: Play) -> Part:
    return functools.wraps(play)(
        lambda stage: asyncio.run(play_with(graphtide.connect, play, stage))
    )


def concurrent(play: Play) -> Part:
    connect = graphtide.connect_async
    return functools.wraps(play)(lambda stage: asyncio.run(play_with(connect, play, stage)))


async def _result(call: Any) -> Any:
    return await call if inspect.isawaitable(call) else call
