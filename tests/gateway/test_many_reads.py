"""A gateway's reads in this process, where its loop's turns and its memory can be counted."""

import asyncio
import json
import tracemalloc
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager

import msgspec
import numpy as np
import pyarrow as pa
import pytest
from starlette.requests import Request

from graphtide.client.target import resolve
from graphtide.gateway import arrow_streams, read_room
from graphtide.gateway.backend import Backend
from graphtide.gateway.data import DataEndpoints
from graphtide.gateway.messages import ARROW, JSON, MAX_JSON_IDS
from graphtide.gateway.positions import SharedPositions
from graphtide.log.wall_clocks import ask_clocks
from graphtide.protocol.errors import Unavailable
from tests.client.fakes import until
from tests.e2e.rig import IDS, PATIENCE_S, Rig, open_rig

MANY_IDS = np.resize(IDS, MAX_JSON_IDS)


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with open_rig(tmp_path_factory.mktemp("reads")) as rig:
        yield rig


@asynccontextmanager
async def open_backend(
    rig: Rig, positions: SharedPositions | None = None
) -> AsyncIterator[Backend]:
    backend = Backend(resolve(rig.folder, None), positions=positions)
    running = asyncio.create_task(backend.run())
    try:
        await backend.read(IDS, 0, None, PATIENCE_S)
        yield backend
    finally:
        running.cancel()
        await asyncio.wait([running])


async def read(endpoints: DataEndpoints, ids: np.ndarray, at_least: int = 0) -> bytes:
    body = json.dumps({"ids": ids.tolist()}).encode()
    return await post(endpoints, JSON, body, f"timeout={PATIENCE_S}&at_least={at_least}")


async def post(endpoints: DataEndpoints, kind: str, body: bytes, query: str) -> bytes:
    arrivals: asyncio.Queue[dict] = asyncio.Queue()
    arrivals.put_nowait({"type": "http.request", "body": body})
    headers = [(b"content-type", kind.encode())]
    scope = {"type": "http", "query_string": query.encode(), "headers": headers}
    return (await endpoints.read(Request(scope, arrivals.get))).body


async def until_waiting(backend: Backend, reads: int) -> None:
    async with asyncio.timeout(PATIENCE_S):
        while backend.backlog.reads < reads:  # noqa: ASYNC110 - nothing announces it
            await asyncio.sleep(0.05)


def test_rows_that_come_at_once_are_written_as_json_in_turns(rig: Rig) -> None:
    """Several such reads travel together, so their rows come in one turn."""

    async def burst() -> tuple[list[bytes], list[int]]:
        async with open_backend(rig) as backend:
            endpoints, ended = DataEndpoints(backend), [0]
            reads = [asyncio.create_task(read(endpoints, MANY_IDS[:1000])) for _ in range(8)]
            while ended[-1] < len(reads):
                await asyncio.sleep(0)
                ended.append(sum(each.done() for each in reads))
            return [*await asyncio.gather(*reads), await read(endpoints, MANY_IDS)], ended

    answers, ended = asyncio.run(burst())
    assert np.diff(ended).max() == 1
    rows = rig.read(MANY_IDS).embeddings
    assert np.array_equal(json.loads(answers[0])["embeddings"], rows[:1000])
    assert np.array_equal(json.loads(answers[-1])["embeddings"], rows)


def test_beyond_the_room_reads_wait_without_their_rows(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(read_room, "ROOM_BYTES", 4 * 8 * MAX_JSON_IDS)
    monkeypatch.setattr(read_room, "PROMPT_S", 0.05)
    count, ids, sent, real = 40, np.arange(MAX_JSON_IDS), set(), Backend.read

    def note(backend: Backend, asked: np.ndarray, at_least: int, *rest):
        sent.add(at_least)
        return real(backend, asked, at_least, *rest)

    async def measure() -> int:
        async with open_backend(rig) as backend:
            endpoints = DataEndpoints(backend)
            tracemalloc.start()
            try:
                monkeypatch.setattr(Backend, "read", note)
                reads = [asyncio.create_task(read(endpoints, ids, 2**62 + n)) for n in range(count)]
                await until(lambda: len(sent) == count)
                await until_waiting(backend, count)
                size_bytes = tracemalloc.get_traced_memory()[0]
                assert not any(each.done() for each in reads)
            finally:
                tracemalloc.stop()
            for each in reads:
                each.cancel()
            await asyncio.wait(reads)
            return size_bytes

    assert asyncio.run(measure()) < count * rig.read(ids).embeddings.nbytes / 2


def test_only_so_many_ids_wait_for_their_rows_and_small_reads_pass_them(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The Arrow reads are the largest that once took no room."""
    monkeypatch.setattr(read_room, "PROMPT_S", PATIENCE_S)  # so none moves to the other room
    room, largest, stalled = 256, np.zeros(16_384, np.int64), []
    arrow = bytes(arrow_streams.encode(pa.table({"id": largest})))
    middling = json.dumps({"ids": [1] * 2000}).encode()

    async def stall_if_largest(backend: Backend, ids: np.ndarray, *rest, real=Backend.read):
        if len(ids) == len(largest):
            stalled.append(ids)
            await asyncio.Future()
        return await real(backend, ids, *rest)

    async def crowd() -> None:
        async with open_backend(rig) as backend:
            monkeypatch.setattr(Backend, "read", stall_if_largest)
            endpoints = DataEndpoints(backend)
            posts = (post(endpoints, ARROW, arrow, f"timeout={PATIENCE_S}") for _ in range(room))
            reads = [asyncio.create_task(each) for each in posts]
            await until(lambda: len(stalled) == room)
            with pytest.raises(Unavailable, match="is busy"):
                await post(endpoints, JSON, middling, "timeout=0.1")
            await read(endpoints, MANY_IDS[:1000])
            reads[0].cancel()
            await read(endpoints, MANY_IDS[:2000])

    asyncio.run(crowd())


@pytest.mark.parametrize("count", [2_000, 20_000])
def test_reads_that_wait_beyond_half_the_room_hold_up_no_other(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, count: int
) -> None:
    """A medium read is answered once it can be, and a large one is refused."""
    ids, has_recovered, real = np.arange(count), asyncio.Event(), Backend.read
    body = bytes(arrow_streams.encode(pa.table({"id": ids})))
    monkeypatch.setattr(read_room, "ROOM_BYTES", 2 * ids.nbytes)

    async def lag_at_1(backend: Backend, asked: np.ndarray, at_least: int, *rest):
        if at_least == 1:
            await has_recovered.wait()
        return await real(backend, asked, 0 if at_least == 1 else at_least, *rest)

    async def crowd() -> list:
        async with open_backend(rig) as backend:
            monkeypatch.setattr(Backend, "read", lag_at_1)
            endpoints = DataEndpoints(backend)
            never, late, prompt = (
                asyncio.create_task(post(endpoints, ARROW, body, f"timeout=60&at_least={each}"))
                for each in (2**62, 1, 0)
            )
            await prompt  # by when `late` has had to give way
            has_recovered.set()
            answers = await asyncio.gather(prompt, late, return_exceptions=True)
            assert never.cancel()
            await asyncio.wait([never])
            return answers

    prompt, late = asyncio.run(crowd())
    assert late == prompt if count == 2_000 else isinstance(late, Unavailable)


def test_the_largest_reads_hold_up_no_other_as_they_wait(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    ids = np.arange(20_000)
    body = bytes(arrow_streams.encode(pa.table({"id": ids})))
    monkeypatch.setattr(read_room, "ROOM_BYTES", ids.nbytes)

    async def pass_one_that_waits() -> None:
        async with open_backend(rig) as backend:
            endpoints, never = DataEndpoints(backend), f"timeout={PATIENCE_S}&at_least={2**62}"
            waiting = asyncio.create_task(post(endpoints, ARROW, body, never))
            try:
                await until_waiting(backend, 1)
                await post(endpoints, ARROW, body, "timeout=2")
            finally:
                waiting.cancel()
                await asyncio.wait([waiting])

    asyncio.run(pass_one_that_waits())


def test_rows_are_marked_and_features_refused_once_other_machines_have_run_on(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    frozen_ms = [0]

    def from_elsewhere(reading):
        now_ms = reading.monotonic_ms + frozen_ms[0]
        return msgspec.structs.replace(reading, machine="elsewhere", monotonic_ms=now_ms)

    def ask(log, take, *times):
        return ask_clocks(log, lambda reading: take(from_elsewhere(reading)), *times)

    async def scenario() -> None:
        async with open_backend(rig) as backend:
            await until(lambda: len(backend._outside_clock._clocks) == 3)
            async with asyncio.timeout(PATIENCE_S):
                while (await backend.read(IDS, 0, None, PATIENCE_S))[0].stale.any():
                    pass
            frozen_ms[0] += 60_000
            assert (await backend.read(IDS, 0, None, PATIENCE_S))[0].stale.all()
            frozen_ms[0] += 60_000
            client = await backend.client(PATIENCE_S)
            with pytest.raises(Unavailable, match="was just frozen"):
                await backend.fresh(client.features([1], timeout=PATIENCE_S), PATIENCE_S)

    monkeypatch.setattr("graphtide.gateway.backend.ask_clocks", ask)
    asyncio.run(scenario())
