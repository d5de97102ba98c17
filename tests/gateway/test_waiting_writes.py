"""Writes that wait, as giants do for their turn, hold up no other."""

import asyncio
import json
from types import SimpleNamespace

import pytest
from starlette.requests import Request

from graphtide.gateway import read_room
from graphtide.gateway.data import DataEndpoints
from graphtide.gateway.requests import LARGE_BODIES
from graphtide.protocol.errors import Unavailable
from graphtide.protocol.schema import Schema

BODY = json.dumps({"updates": [{"src": id, "dst": id} for id in range(3000)]}).encode()


async def position_beside(waiting: int) -> str:
    forwarded: asyncio.Queue[str] = asyncio.Queue()

    async def forward(_batch, writer, *_):
        forwarded.put_nowait(writer)
        return await asyncio.Future() if writer == "giant" else 7

    async def client(_timeout_s):
        return SimpleNamespace(schema=Schema(16), forward=forward)

    def write(writer, timeout_s):
        arrivals = asyncio.Queue()
        arrivals.put_nowait({"type": "http.request", "body": BODY})
        query = f"writer={writer}&sequence=1&timeout={timeout_s}".encode()
        headers = [(b"content-type", b"application/json")]
        scope = {"type": "http", "query_string": query, "headers": headers}
        return asyncio.create_task(endpoints.write(Request(scope, arrivals.get)))

    offers = read_room.Budgets().offers
    rooms = read_room.Rooms(lambda name, *arguments: offers[name](*arguments))
    endpoints = DataEndpoints(SimpleNamespace(rooms=rooms, client=client))
    for _ in (giants := [write("giant", 300) for _ in range(waiting)]):
        await asyncio.wait_for(forwarded.get(), 10)
    answer = await write("plain", 1)
    assert not any(each.done() for each in giants)
    return json.loads(answer.body)["position"]


def test_more_may_wait_than_can_be_received_at_once():
    assert asyncio.run(position_beside(5 * LARGE_BODIES)) == "7"


def test_their_bytes_are_bounded(monkeypatch):
    monkeypatch.setattr(read_room, "MAX_BODY_BYTES", 2 * len(BODY))
    with pytest.raises(Unavailable):
        asyncio.run(position_beside(2 * LARGE_BODIES))
