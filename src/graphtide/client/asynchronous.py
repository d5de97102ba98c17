"""The asyncio client. It checks what callers give it, and joins the log's writer to the reader.

Only connecting and writing need the log. Reads go to the workers or relays last heard of, so they
carry on while the log is unreachable.
"""

from __future__ import annotations  # keeps the signatures in `help` short

import asyncio
import functools
import time
from collections.abc import Callable, Coroutine, Generator
from contextlib import AsyncExitStack
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, NoReturn, ParamSpec, Self, TypeVar

from graphtide.client.discovery import locate_log
from graphtide.client.feed.paging import AsyncChanges, PageFetcher
from graphtide.client.feed.sent_rows import FeedQuery
from graphtide.client.methods import DEFAULT_TIMEOUT_S, Methods, Query, output_width, seconds
from graphtide.client.read.bundle import ReadResult
from graphtide.client.read.directory import ReadDirectory
from graphtide.client.read.follower import ReplicaSetFollower
from graphtide.client.read.inspection import EdgesResult, FeaturesResult
from graphtide.client.read.lookup import LookupCounters, ReplicaSet
from graphtide.client.read.queries import Questions
from graphtide.client.read.reader import CLOSED, ReplicaSetReader
from graphtide.client.read.slices import Slices
from graphtide.client.target import Target, resolve
from graphtide.log import connection
from graphtide.log.connection import Log
from graphtide.log.registry import Registry
from graphtide.log.writer import LogWriter, turn_away
from graphtide.metadata.description import Description, bind, read_description
from graphtide.protocol.access import Access
from graphtide.protocol.errors import (
    AnotherCluster,
    Error,
    InvalidInput,
    OutcomeUnknown,
    Unauthorized,
    Unavailable,
)
from graphtide.protocol.queries import admin_proof
from graphtide.protocol.schema import Schema
from graphtide.protocol.table_names import KnownTables, checked_name, require_serving
from graphtide.protocol.times import refuse_far_ahead
from graphtide.protocol.tokens import Role, role_claimed
from graphtide.protocol.updates import Batch, are_plain_ids, encode, require_little_padding
from graphtide.system.forks import abandon, this_process

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")
Call = Coroutine[Any, Any, Result]


@dataclass
class Backlog:
    """A client's calls that have yet to end."""

    write_bytes: int = 0
    reads: int = 0


def _raising_when_awaited(
    method: Callable[Arguments, Call[Result]],
) -> Callable[Arguments, Call[Result]]:
    """For a method that takes its input as it is called, and returns a coroutine for the rest.

    The body of an `async def` would run only once its task had started, and by then the caller may
    have reused its arrays. Errors still come from awaiting, as they would from an `async def`.
    """

    async def fail(error: Error) -> NoReturn:
        raise error

    @functools.wraps(method)
    def call(*args: Arguments.args, **kwargs: Arguments.kwargs) -> Call[Result]:
        try:
            return method(*args, **kwargs)
        except Error as error:
            return fail(error)

    return call


class _Session:
    """A client's connections and automatic writer identity, which belong to one process."""

    def __init__(self, log: Log, follower: ReplicaSetFollower) -> None:
        self.process = this_process()
        self.loop = asyncio.get_running_loop()
        self.follower = follower
        self.write_bytes = 0  # in flight
        self.is_replaced = log.is_replaced
        self.log = log
        self.writer = LogWriter(log)
        self._writes = 0
        self._not_writing = asyncio.Event()
        self._not_writing.set()

    async def write(
        self,
        record: bytes,
        writer: str | None,
        sequence: int | None,
        timeout_s: float,
        began_s: float | None,
        tables: KnownTables,
    ) -> int:
        began_s = self.loop.time() if began_s is None else began_s
        self._count_write(1, len(record))
        try:
            return await self.writer.write(record, writer, sequence, timeout_s, began_s, tables)
        except OutcomeUnknown as error:
            error.reason = self.log.error_since(began_s)
            raise
        finally:
            self._count_write(-1, len(record))

    async def advance_clock(self, time_ms: int, timeout_s: float) -> int:
        self._count_write(1, 0)
        try:
            return await self.writer.advance_clock(time_ms, timeout_s)
        finally:
            self._count_write(-1, 0)

    def _count_write(self, sign: int, size_bytes: int) -> None:
        """As it begins, and ends. `close` waits for that."""
        self._writes += sign
        self.write_bytes += sign * size_bytes
        if self._writes:
            self._not_writing.clear()
        else:
            self._not_writing.set()

    async def close(self) -> None:
        self.follower.close()
        try:
            await self._not_writing.wait()
        finally:
            await self.log.close()


class AsyncClient(
    Methods[Call[int], Call[ReadResult], Call[EdgesResult], Call[FeaturesResult], AsyncChanges]
):
    """Made by `connect_async`. Many calls may be in flight, all on the loop that connected it.

    Every method copies its arrays before it returns, so they may be reused at once.
    In a forked child, the first call connects afresh, on the loop that the child has made.
    """

    def __init__(
        self, access: Access, description: Description, session: _Session, tables: str | None = None
    ) -> None:
        self._described = self._schema = description.schema
        self._schema_is_of: ReplicaSet | None = None
        self.partitioner = description.partitioner
        self.cluster_identity = description.identity
        self._has_plain_ids = not (description.schema.is_typed or description.schema.text_types)
        self._has_manual_clock = description.clock == "manual"
        self._access = access
        self._role = role_claimed(access.token)
        self._session = session
        self._closed = False
        self._first_tables, self._tables = description.first_tables, tables

    @property
    def schema(self) -> Schema:  # type: ignore[override]
        """What the cluster accepts, with the `keep` and the tables of the model that serves."""
        if (serving := self._session.follower.reader.replica_set) is not self._schema_is_of:
            schema = self._described.with_conventions(serving.conventions)
            self._schema = schema._replace(keep=serving.keep or schema.keep)
            self._schema_is_of = serving
        return self._schema

    @property
    def embedding_width(self) -> int:
        """The width of the serving model's embeddings: the greatest of any vertex type."""
        return self._session.follower.reader.replica_set.width

    @property
    def _type_widths(self) -> tuple[int, ...]:
        return self._session.follower.reader.replica_set.type_widths

    @property
    def slices(self) -> Slices:
        """How ids are spread over the replicas that are serving."""
        return self._session.follower.reader.replica_set.slices

    @property
    def read_counters(self) -> LookupCounters:
        """What reading has cost since connecting."""
        return self._session.follower.counters

    @property
    def backlog(self) -> Backlog:
        """The bytes of writes, and the number of reads, that are in flight now."""
        return Backlog(self._session.write_bytes, self._session.follower.reads)

    if not TYPE_CHECKING:  # which would lose the methods' types
        advance_clock = _raising_when_awaited(Methods.advance_clock)
        _check_and_read = _raising_when_awaited(Methods.read)
        edges = _raising_when_awaited(Methods.edges)
        features = _raising_when_awaited(Methods.features)

        @_raising_when_awaited
        @functools.wraps(Methods.write)
        def write(self, updates, **options):
            """In a flood, copying writes only to refuse them would starve those that are saved."""
            session = self._session
            is_unnamed = options.get("writer") is None and options.get("sequence") is None
            is_own = asyncio._get_running_loop() is session.loop and not self._closed
            if is_unnamed and is_own and (reason := session.writer.why_swamped):
                return turn_away(reason, seconds(options.get("timeout")))
            return Methods.write(self, updates, **options)

        @functools.wraps(Methods.read)
        def read(self, ids, *, timeout=None, **others):
            """The usual read needs few of the checks, which would cost more than all the rest."""
            session = self._session
            is_usual = (
                self._has_plain_ids
                and not others
                and are_plain_ids(ids)
                and (timeout is None or (type(timeout) in (float, int) and 0 <= timeout < 1e6))
                and asyncio._get_running_loop() is session.loop
                and session.process == this_process()
                and not self._closed
            )
            if not is_usual:
                return self._check_and_read(ids, timeout=timeout, **others)
            return session.follower.read(
                ids.copy(), 0, DEFAULT_TIMEOUT_S if timeout is None else timeout
            )

    def seen(self) -> str:
        """What this client has read so far, as a token for another client to `adopt`."""
        return self._session.follower.seen(self.partitioner.fingerprint)

    def adopt(self, seen: str) -> None:
        """From now on, never read anything older than the client that gave `seen` had read."""
        self._session.follower.adopt(seen, self.partitioner.fingerprint)

    async def close(self) -> None:
        """Fail the reads in flight, let the writes in flight end, and disconnect.

        In a forked child, this leaves the parent's client as it is.
        """
        self._closed = True
        if self._session.process == this_process():
            await self._session.close()
        else:
            abandon(self._session)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def end_with_cluster(self) -> NoReturn:
        """For gateways: raise `AnotherCluster` once another has taken the place of its own."""
        await self._session.is_replaced.wait()
        raise AnotherCluster

    @property
    def follower(self) -> ReplicaSetFollower:
        """For gateways: it has each model's reader, which is another after a handover."""
        return self._session.follower

    @property
    def log(self) -> Log:
        """For gateways: its connection to the log."""
        return self._session.log

    def has_worker_under(self, kernel: str) -> bool:
        """For gateways: whether a worker runs on the machine that has this boot id."""
        return kernel in self._session.follower.worker_kernels

    def stop_lingering(self) -> None:
        """For gateways: let no read wait for others, unless a server asks for a pause.

        Their requests take long enough to parse that many come in one turn of a busy loop anyway.
        """
        self._session.follower.stop_lingering()

    def end_writes_within(self, grace_s: float) -> None:
        """For gateways that stop: unlike a cancelled write, one that times out can be repeated."""
        self._session.writer.end_calls_by(self._session.loop.time() + grace_s)

    def forward(
        self,
        batch: Batch,
        writer: str | None,
        sequence: int | None,
        timeout_s: float,
        began_s: float | None,
        tables: str | None,
    ) -> Call[int]:
        """For gateways: `write` for a caller who began at `began_s`, by the event loop's clock."""
        self._require_writing()
        require_little_padding(batch, self.schema)
        known = KnownTables(self.schema, self._first_tables, tables or self._tables)
        return self._save(encode(batch), writer, sequence, timeout_s, began_s, known)

    def _write(
        self,
        batch: Batch,
        writer: str | None,
        sequence: int | None,
        timeout_s: float,
        tables: str | None,
    ) -> Call[int]:
        return self.forward(batch, writer, sequence, timeout_s, None, tables)

    def _advance_clock(self, time_ms: int, timeout_s: float) -> Call[int]:
        async def advance() -> int:
            return await self._own_session().advance_clock(time_ms, timeout_s)

        self._require_writing()
        return advance() if self._has_manual_clock else super()._advance_clock(time_ms, timeout_s)

    def _require_writing(self) -> None:
        if self._role < Role.WRITE:
            raise Unauthorized("a read token cannot write")

    async def _save(
        self,
        record: bytes,
        writer: str | None,
        sequence: int | None,
        timeout_s: float,
        began_s: float | None,
        tables: KnownTables,
    ) -> int:
        return await self._own_session().write(record, writer, sequence, timeout_s, began_s, tables)

    async def _read(self, query: Query) -> ReadResult:
        session = self._own_session()
        width_of: Callable[[ReplicaSet], int | None] | None
        width_of = functools.partial(self._width, query) if self.schema.is_typed else None
        assuming = None if query.assuming is None else encode(query.assuming)
        if assuming:
            width_of = functools.partial(self._width_assuming, query, assuming)
        result = await session.follower.read(
            query.ids, query.at_least, query.timeout_s, width_of, assuming, query.model
        )
        if query.assuming and len(query.ids) and not self._has_manual_clock:
            refuse_far_ahead(query.assuming.time, int(result.clocks.view("int64")[0]))
        return result

    async def _edges(self, query: Query, limit: int) -> EdgesResult:
        asked = query.ids, limit, self.schema, query.at_least
        return await self._ask(query, lambda questions, deadline: questions.edges(*asked, deadline))

    async def _features(self, query: Query, width: int) -> FeaturesResult:
        asked = query.ids, width, query.at_least
        return await self._ask(
            query, lambda questions, deadline: questions.features(*asked, deadline)
        )

    def _changes(self, query: FeedQuery) -> AsyncChanges:
        return AsyncChanges(self._page_fetcher(query))

    def _page_fetcher(self, query: FeedQuery) -> PageFetcher:
        def connection() -> tuple[Log, ReplicaSetReader]:
            if (session := self._own_session()).is_replaced.is_set():
                raise AnotherCluster
            return session.log, session.follower.reader

        return PageFetcher(query, self.schema, admin_proof(self._access.token), connection)

    async def _ask(self, query: Query, ask: Callable[[Questions, float], Call[Result]]) -> Result:
        follower, deadline = self._own_session().follower, time.monotonic() + query.timeout_s
        if query.model is not None:
            await follower.hear_of(query.model, deadline)
        return await follower.call(lambda reader: ask(reader.questions, deadline), query.model)

    def _width(self, query: Query, replica_set: ReplicaSet) -> int:
        return output_width(query, replica_set.type_widths, self.schema)

    def _width_assuming(self, query: Query, record: bytes, replica_set: ReplicaSet) -> int | None:
        """Assumed rows pass no sequencer, so they are held to the replicas that will be asked."""
        schema = self._described.with_conventions(replica_set.conventions)
        known = KnownTables(schema, self._first_tables, query.tables or self._tables)
        require_serving(schema, known, record)
        return self._width(query, replica_set) if schema.is_typed else None

    def _own_session(self) -> _Session:
        """The session of this process. Making one waits for nothing, so calls cannot race to."""
        if self._closed:
            raise Unavailable(CLOSED)
        session = self._session
        running = asyncio._get_running_loop()  # None in a child that a coroutine has forked
        if session.process == this_process():
            if running is not session.loop:
                raise InvalidInput("this client belongs to another event loop")
        elif running in (None, session.loop):
            raise InvalidInput(
                "this event loop was inherited through a fork, and is shared with the parent: "
                "use the client on a new one, such as asyncio.run makes"
            )
        else:
            abandon(session)
            log = Log(self._access.urls, self._access.token)
            bind(log, self.cluster_identity)
            directory = ReadDirectory(Registry(log), self.partitioner)
            self._session = _Session(log, session.follower.forked(directory))
        return self._session


class Connecting:
    """What `connect_async` returns: use it in `async with`, or await it and `close` the client."""

    def __init__(
        self, access: Access, seen: str | None, timeout_s: float, tables: str | None = None
    ) -> None:
        self._tables = tables
        self._access = access
        self._seen = seen
        self._timeout_s = timeout_s

    def __await__(self) -> Generator[Any, None, AsyncClient]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> AsyncClient:
        try:
            async with asyncio.timeout(self._timeout_s):
                self._client = await self._connect()
        except TimeoutError as error:
            urls = ", ".join(self._access.urls)
            raise Unavailable(f"no cluster answered at {urls}; is it up?") from error
        return self._client

    async def __aexit__(self, *_: object) -> None:
        await self._client.close()

    async def _connect(self) -> AsyncClient:
        self._access = await locate_log(self._access)
        async with AsyncExitStack() as on_failure:
            log = await connection.connect(self._access.urls, self._access.token)
            on_failure.push_async_callback(log.close)
            description = await read_description(Registry(log))
            directory = ReadDirectory(Registry(log), description.partitioner)
            follower = await ReplicaSetFollower.start(directory, self._access.token)
            client = AsyncClient(self._access, description, _Session(log, follower), self._tables)
            on_failure.push_async_callback(client.close)
            if self._seen is not None:
                client.adopt(self._seen)
            on_failure.pop_all()
        return client


def connect_async(
    target: Target,
    *,
    token: str | None = None,
    seen: str | None = None,
    timeout: float | None = None,
    tables: str | None = None,
) -> Connecting:
    """Like `connect`, for asyncio. Use it in `async with`, or await it."""
    return Connecting(resolve(target, token), seen, seconds(timeout), checked_name(tables))
