"""Fetching a feed's pages from the replicas that serve, through faults, resizes and rollouts.

A worker makes pages in bursts, between windows. So during a sweep each reply is followed at once by
another request, and the consumer works through the pages while the next window runs. A named vertex
queues behind those pages, so there are only as many as the consumer takes in a short while.

A partition stays with one replica for as long as that gives fresh pages. A cursor is good only at
the worker that gave it, so each replica's is kept, and a sweep goes on when the feed comes back.
"""

import asyncio
import itertools
import logging
import random
import secrets
import time
from collections import deque
from collections.abc import Callable
from typing import Any, Self

from graphtide.client.feed.sent_rows import (
    HEARTBEAT_S,
    FeedChange,
    FeedQuery,
    FeedSource,
    Pages,
    SentRows,
)
from graphtide.client.read.queries import raise_if_refused
from graphtide.client.read.reader import ReplicaSetReader
from graphtide.log.connection import Log
from graphtide.log.sequencer_client import newest_position
from graphtide.protocol.errors import Error, Unavailable
from graphtide.protocol.pages import MAX_PAGE_BYTES, FeedPage, PageCursor, PageRequest
from graphtide.protocol.queries import QueryOutcome, QueryReply, QueryRequest, Topic
from graphtide.protocol.reads import STALE
from graphtide.protocol.schema import Schema
from graphtide.protocol.type_names import embedding_width

PAUSE_S = 0.1  # after a whole sweep, and before asking again
ROUND_BYTES, LEAST_PAGE_BYTES = 2 * MAX_PAGE_BYTES, 1 << 18  # the first is of all partitions
PAGES_IN_FLIGHT = 4  # of one partition, which its worker may have to hold
AHEAD_S, MOST_AHEAD_BYTES = 0.5, 16 * MAX_PAGE_BYTES  # of pages that the consumer has yet to take
REMIND_EVERY_S = 5.0  # the other replicas, so that they note the named vertices too
COMPLAIN_AFTER_S = 10.0

logger = logging.getLogger(__name__)


class _Partition:
    def __init__(self, number: int, replicas: tuple[int, ...], at_least: int) -> None:
        self.number, self.at_least = number, at_least
        self.cursors = dict.fromkeys(replicas, PageCursor())
        self.turn = random.randrange(len(replicas))  # so that feeds spread over the replicas
        self.serials = itertools.count(secrets.randbits(62))
        self.asking: deque[asyncio.Task[QueryReply]] = deque()  # each follows the one before
        self.pause_s, self.is_sweeping = 0.0, False
        self.trouble = "it has not answered yet"
        self.waited_s = 0.0  # since its last page, while the consumer wanted one

    @property
    def replica(self) -> int:
        return list(self.cursors)[self.turn % len(self.cursors)]

    @property
    def reply(self) -> QueryReply | None:
        """The next, if it has come."""
        return self.asking[0].result() if self.asking[0].done() else None

    def has_room(self, most_pages: float) -> bool:
        """For another request. None follows a reply that has ended the sweep, or has no page."""
        if not self.is_sweeping:
            return not self.asking
        come = [each for each in self.asking if each.done()]
        if len(self.asking) >= min(most_pages, len(come) + PAGES_IN_FLIGHT):
            return False
        return not come or bool((page := _page_in(come[-1].result())) and page.has_more)

    def note_wait(self, waited_s: float, timeout_s: float) -> None:
        """It raises before any page is taken, so the feed may go on afterwards."""
        if (reply := self.reply) and reply.outcome != QueryOutcome.LATER:
            raise_if_refused(reply)
            return
        before_s, self.waited_s = self.waited_s, self.waited_s + waited_s
        message = f"the feed is waiting for partition {self.number} ({self.trouble})"
        if self.waited_s > timeout_s:
            self.waited_s = 0.0
            raise Unavailable(message)
        if before_s <= COMPLAIN_AFTER_S < self.waited_s:
            logger.warning(message)

    def take(self) -> FeedPage | None:
        if not (reply := self.reply):
            return None
        self.asking.popleft()
        page = _page_in(reply)
        if page and reply.mark & STALE:  # its position was not the newest, so it has no known age
            page = page._replace(through_s=0.0)
        if page:
            self.cursors[self.replica], self.at_least = page.cursor, page.position
            self.waited_s = 0.0
        else:
            self.trouble = reply.body.decode(errors="replace")
        moves_on = not page or (bool(reply.mark & STALE) and len(self.cursors) > 1)
        while moves_on and self.asking:
            self.asking.pop().cancel()
        self.turn += moves_on
        self.pause_s = 0.0 if page and page.has_more else PAUSE_S
        self.is_sweeping = not (moves_on or self.pause_s)
        return page


def _page_in(reply: QueryReply) -> FeedPage | None:
    return FeedPage.decode(reply.body) if reply.outcome == QueryOutcome.DONE else None


class PageFetcher:
    """Belongs to a client's loop. `connection` raises once that client can read no more.

    It needs no closing: each of its tasks ends by itself.
    """

    def __init__(
        self,
        query: FeedQuery,
        schema: Schema,
        proof: bytes,
        connection: Callable[[], tuple[Log, ReplicaSetReader]],
    ) -> None:
        self.sent = SentRows(query, schema)
        self._query, self._schema, self._proof, self._connection = query, schema, proof, connection
        self._reader: ReplicaSetReader | None = None
        self._partitions: list[_Partition] = []
        self._tasks: set[asyncio.Task[QueryReply]] = set()  # the loop does not keep tasks alive
        self._reminded_s = 0.0
        self._given_s: float | None = None  # when the last call returned, if it gave pages
        self._turn_s = AHEAD_S  # that the consumer has lately taken over what one call gave

    async def fetch(self) -> Pages:
        """The pages that come within a heartbeat. Each must be given to `sent`."""
        (log, reader), began_s = self._connection(), time.monotonic()
        if self._given_s:
            self._turn_s, self._given_s = (self._turn_s + began_s - self._given_s) / 2, None
        if reader is not self._reader:
            reached = [each.at_least for each in self._partitions]
            at_least = max(reached or [await self._newest_position(log)])
            replicas, numbers = reader.replica_set.replicas, range(reader.replica_set.workers)
            self._partitions = [_Partition(each, replicas, at_least) for each in numbers]
            self._reader = reader
        self._ask_all(reader)
        awaited = [each for each in self._partitions if not each.pause_s] or self._partitions
        await asyncio.wait([each.asking[0] for each in awaited], timeout=HEARTBEAT_S)
        serving, waited_s = self._connection()[1], time.monotonic() - began_s
        source = self._source(serving)
        if serving is not reader:  # so no page follows a later model's read
            return source, {}
        for each in self._partitions:
            each.note_wait(waited_s, self._query.timeout_s)
        pages = {each.number: page for each in self._partitions if (page := each.take())}
        ranges = reader.replica_set.slices.ranges_in_partition
        for number, page in pages.items():
            reader.min_positions.lift(number * ranges, page.position, ranges)
        self._ask_all(reader)
        self._given_s = time.monotonic() if pages else None
        return source, pages

    async def _newest_position(self, log: Log) -> int:
        """Nothing that any earlier consumer was sent is later."""
        try:
            async with asyncio.timeout(self._query.timeout_s):
                return await newest_position(log)
        except TimeoutError:
            raise Unavailable("the feed cannot begin, since the log does not answer") from None

    def _source(self, reader: ReplicaSetReader) -> FeedSource:
        serving, width = reader.replica_set, reader.replica_set.width
        if self._schema.is_typed:
            width = embedding_width(self._query.type, serving.type_widths, self._schema)
        about = serving.model, serving.conventions, width
        return FeedSource(*about, serving.workers, serving.partitioner)

    def _ask_all(self, reader: ReplicaSetReader) -> None:
        if is_due := time.monotonic() > self._reminded_s + REMIND_EVERY_S:
            self._reminded_s = time.monotonic()
        for each in self._partitions:
            self._ask_ahead(reader, each)
            for replica in each.cursors.keys() - {each.replica} if is_due else ():
                self._ask(reader, each, replica, PageRequest(PageCursor(), self._query.type, 0))

    def _ask_ahead(self, reader: ReplicaSetReader, partition: _Partition) -> None:
        def go_on(task: asyncio.Task[QueryReply]) -> None:
            if reader is self._reader and partition.is_sweeping and not task.cancelled():
                self._ask_ahead(reader, partition)

        count = len(self._partitions)
        size = min(max(ROUND_BYTES // count, LEAST_PAGE_BYTES), MAX_PAGE_BYTES)
        fitting = max(PAGES_IN_FLIGHT, MOST_AHEAD_BYTES // (count * size))
        most_pages = fitting if fitting * self._turn_s <= AHEAD_S else AHEAD_S / self._turn_s
        while partition.has_room(most_pages):
            about = self._query.type, size, time.monotonic(), self.sent.age_s
            place = next(partition.serials), bool(partition.asking)
            request = PageRequest(partition.cursors[partition.replica], *about, *place)
            partition.asking.append(
                task := self._ask(reader, partition, partition.replica, request)
            )
            task.add_done_callback(go_on)

    def _ask(
        self, reader: ReplicaSetReader, partition: _Partition, replica: int, request: PageRequest
    ) -> asyncio.Task[QueryReply]:
        async def after(pause_s: float) -> QueryReply:
            await asyncio.sleep(pause_s)
            return await reader.questions.asker.ask_worker(question, replica)

        at_least, body = partition.at_least * bool(request.most_bytes), request.encode()
        question = QueryRequest(Topic.PAGE, partition.number, at_least, body + self._proof)
        self._tasks.add(task := asyncio.create_task(after(partition.pause_s)))
        task.add_done_callback(self._tasks.discard)
        return task


class AsyncChanges:
    """What `AsyncClient.changes` returns, for `async for`. A wait for the next may be cancelled."""

    def __init__(self, fetcher: PageFetcher) -> None:
        self._fetcher: PageFetcher | None = fetcher
        self._step: asyncio.Task[FeedChange | Error | None] | None = None

    def __await__(self) -> Any:
        """It may be awaited first, as the results of the other methods are."""
        return asyncio.sleep(0, self).__await__()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> FeedChange:
        while self._fetcher:
            self._step = self._step or asyncio.create_task(_take_step(self._fetcher))
            outcome, self._step = await asyncio.shield(self._step), None
            if isinstance(outcome, Error):
                raise outcome
            if outcome:
                return outcome
        raise StopAsyncIteration

    async def aclose(self) -> None:
        """Free its memory. Dropping it does that too."""
        self._fetcher = self._step = None


async def _take_step(fetcher: PageFetcher) -> FeedChange | Error | None:
    """It returns its error, since nobody may be waiting for it any more."""
    try:
        return await asyncio.to_thread(fetcher.sent.take, *await fetcher.fetch())
    except Error as error:
        return error
