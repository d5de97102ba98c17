"""Fetching a feed's pages from the replicas that serve, through faults, resizes and rollouts.

Each partition has one request open at a time, which leaves before its last page is compared. It
stays with one replica for as long as that gives fresh pages. A cursor is good only at the worker
that gave it, so each replica's is kept, and a sweep goes on when the feed comes back to it.
"""

import asyncio
import logging
import random
import time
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
REMIND_EVERY_S = 5.0  # the other replicas, so that they note the named vertices too
COMPLAIN_AFTER_S = 10.0

logger = logging.getLogger(__name__)


class _Partition:
    def __init__(self, replicas: tuple[int, ...]) -> None:
        self.cursors = dict.fromkeys(replicas, PageCursor())
        self.turn = random.randrange(len(replicas))  # so that feeds spread over the replicas
        self.asking: asyncio.Task[QueryReply] | None = None
        self.pause_s, self.trouble = 0.0, "it has not answered yet"
        self.waited_s = 0.0  # since its last page, while the consumer wanted one

    @property
    def replica(self) -> int:
        return list(self.cursors)[self.turn % len(self.cursors)]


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
        self._at_least: int | None = None
        self._reminders: set[asyncio.Task[QueryReply]] = set()
        self._reminded_s = 0.0

    async def fetch(self) -> Pages:
        """The pages that come within a heartbeat. Each must be given to `sent`."""
        log, reader = self._connection()
        began_s = time.monotonic()
        if self._at_least is None:
            self._at_least = await self._newest_position(log)
        if reader is not self._reader:
            replicas = reader.replica_set.replicas
            self._partitions = [_Partition(replicas) for _ in range(reader.replica_set.workers)]
            self._reader = reader
        self._ask_all(reader)
        awaited = [each for each in self._partitions if not each.pause_s] or self._partitions
        await asyncio.wait([each.asking for each in awaited if each.asking], timeout=HEARTBEAT_S)
        if self._connection()[1] is not reader:  # so no page follows a later model's read
            return self._source(reader), {}
        source, waited_s = self._source(reader), time.monotonic() - began_s
        for number, partition in enumerate(self._partitions):
            self._note_wait(number, partition, waited_s)
        pages = {at: page for at, each in enumerate(self._partitions) if (page := self._take(each))}
        for number, page in pages.items():
            self._at_least, ranges = max(self._at_least, page.position), reader.replica_set.slices
            count = ranges.ranges_in_partition
            reader.min_positions.lift(number * count, page.position, count)
        self._ask_all(reader)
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
        size = min(max(ROUND_BYTES // len(self._partitions), LEAST_PAGE_BYTES), MAX_PAGE_BYTES)
        for number, each in enumerate(self._partitions):
            if not each.asking:
                each.asking = asyncio.create_task(self._ask(reader, number, each, size))
            for replica in each.cursors.keys() - {each.replica} if is_due else ():
                reminder = self._send(reader, replica, number, PageCursor(), 0)
                self._reminders.add(task := asyncio.create_task(reminder))
                task.add_done_callback(self._reminders.discard)

    async def _ask(
        self, reader: ReplicaSetReader, number: int, partition: _Partition, size: int
    ) -> QueryReply:
        await asyncio.sleep(partition.pause_s)
        replica = partition.replica
        return await self._send(reader, replica, number, partition.cursors[replica], size)

    async def _send(
        self, reader: ReplicaSetReader, replica: int, number: int, cursor: PageCursor, size: int
    ) -> QueryReply:
        request = PageRequest(cursor, self._query.type, size, time.monotonic(), self.sent.age_s)
        at_least = max(self._at_least or 0, int(reader.min_positions.column.max())) * bool(size)
        question = QueryRequest(Topic.PAGE, number, at_least, request.encode() + self._proof)
        return await reader.questions.asker.ask_worker(question, replica)

    def _take(self, partition: _Partition) -> FeedPage | None:
        if not (partition.asking and partition.asking.done()):
            return None
        reply, partition.asking = partition.asking.result(), None
        page = FeedPage.decode(reply.body) if reply.outcome == QueryOutcome.DONE else None
        if page:
            partition.cursors[partition.replica], partition.waited_s = page.cursor, 0.0
        else:
            partition.trouble = reply.body.decode(errors="replace")
        partition.turn += not page or bool(reply.mark & STALE)
        partition.pause_s = 0.0 if page and page.has_more else PAUSE_S
        return page

    def _note_wait(self, number: int, partition: _Partition, waited_s: float) -> None:
        """It raises before any page is taken, so the feed may go on afterwards."""
        asking, before_s = partition.asking, partition.waited_s
        if asking and asking.done() and (reply := asking.result()).outcome != QueryOutcome.LATER:
            raise_if_refused(reply)
            return
        partition.waited_s += waited_s
        message = f"the feed is waiting for partition {number} ({partition.trouble})"
        if partition.waited_s > self._query.timeout_s:
            partition.waited_s = 0.0
            raise Unavailable(message)
        if before_s <= COMPLAIN_AFTER_S < partition.waited_s:
            logger.warning(message)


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
