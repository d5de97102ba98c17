"""How far ahead of its consumer a feed asks for pages."""

import asyncio
from unittest.mock import Mock

import numpy as np

from graphtide.client.feed import paging
from graphtide.client.feed.sent_rows import FeedQuery
from graphtide.protocol.pages import MAX_PAGE_BYTES, NEVER, FeedPage, PageCursor
from graphtide.protocol.queries import QueryOutcome, QueryReply
from graphtide.protocol.schema import Schema
from graphtide.protocol.text_ids import NO_WORDS, NamedIds
from tests.client.fakes import on_loop


class Sweep:
    """A fetcher, and a worker whose pages have their numbers as positions."""

    def __init__(self, monkeypatch, ahead_s):
        monkeypatch.setattr(paging, "AHEAD_S", ahead_s)
        monkeypatch.setattr(paging, "newest_position", lambda _: asyncio.sleep(0, 0))
        self.made = self.open = self.most_open = self.taken = 0
        self.last, self.in_a_window = 10**9, asyncio.Lock()
        reader = Mock()
        reader.replica_set = Mock(
            replicas=(0,), workers=1, slices=Mock(ranges_in_partition=1), width=1
        )
        reader.questions.asker.ask_worker = self.answer
        query = FeedQuery(0, 0.0, NamedIds(NO_WORDS), 60.0)
        self.fetcher = paging.PageFetcher(query, Schema(1), b"", lambda: (None, reader))

    async def answer(self, question, replica):
        self.made, self.open = (number := self.made + 1), self.open + 1
        self.most_open = max(self.most_open, self.open)
        async with self.in_a_window:
            await asyncio.sleep(0)
        self.open -= 1
        about = PageCursor(), number, NEVER, 0.0, number < self.last
        page = FeedPage(*about, NamedIds(NO_WORDS), np.zeros((0, 1), np.float32))
        return QueryReply(QueryOutcome.DONE, body=page.encode())

    async def ahead_after(self, turns, turn_s=0.0):
        for _ in range(turns):
            if pages := (await self.fetcher.fetch())[1]:
                self.taken += 1
                assert pages[0].position == self.taken
            await asyncio.sleep(turn_s)
        for _ in range(200):
            await asyncio.sleep(0)
        return self.made - self.taken


@on_loop
async def test_a_quick_consumer_gets_many_pages_between_two_windows(monkeypatch):
    sweep = Sweep(monkeypatch, ahead_s=600)
    assert await sweep.ahead_after(10) * MAX_PAGE_BYTES == 64 << 20
    async with sweep.in_a_window:
        await sweep.ahead_after((64 << 20) // MAX_PAGE_BYTES)
    assert await sweep.ahead_after(0) * MAX_PAGE_BYTES == 64 << 20  # though it has not called since
    assert 1 < sweep.most_open <= 4


@on_loop
async def test_a_named_vertex_waits_behind_one_page_of_a_slow_consumer(monkeypatch):
    assert await Sweep(monkeypatch, ahead_s=0.01).ahead_after(6, turn_s=0.02) == 1


@on_loop
async def test_it_does_not_ask_far_beyond_the_end_of_a_sweep(monkeypatch):
    sweep = Sweep(monkeypatch, ahead_s=600)
    sweep.last = 30
    await sweep.ahead_after(29)
    assert sweep.made <= sweep.last + paging.PAGES_IN_FLIGHT
