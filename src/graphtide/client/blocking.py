"""The blocking client: the asyncio client, on a loop in a thread of its own.

Any number of threads may share one. Their reads are bundled together, as those of tasks are.
A call checks and copies its input on the caller's thread, so an interrupted one keeps nothing of
the caller's. Threads do not survive a fork, so each process that uses the client starts its own.
"""

from __future__ import annotations  # keeps the signatures in `help` short

import asyncio
import atexit
import sys
import threading
from collections.abc import Callable
from typing import Any, Self, TypeVar

from graphtide.client.asynchronous import AsyncClient, Backlog, Call, Connecting, connect_async
from graphtide.client.feed.sent_rows import Changing, FeedQuery, changes_from
from graphtide.client.methods import Methods, Query
from graphtide.client.read.bundle import ReadResult
from graphtide.client.read.inspection import EdgesResult, FeaturesResult
from graphtide.client.read.reader import CLOSED
from graphtide.client.shielding import ThreadOutcome
from graphtide.client.target import Target
from graphtide.protocol.errors import Unavailable
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Batch
from graphtide.system.forks import Process, this_process

if sys.platform == "win32":  # for which there is no uvloop
    from asyncio import SelectorEventLoop as new_event_loop
else:
    from uvloop import new_event_loop

Result = TypeVar("Result")

_EXIT_PATIENCE_S = 2.0
_running: dict[_LoopThread, Process] = {}


class Client(Methods[int, ReadResult, EdgesResult, FeaturesResult, Changing]):
    """A connection to a cluster, made by `connect`. Any number of threads may share one.

        with graphtide.connect("shop") as client:
            position = client.add_edges([buyer], [listing])
            embeddings = client.read([buyer], at_least=position).embeddings

    A write returns its position in the log, as an int, once it is saved. A read returns a
    `ReadResult`. `AsyncClient` has the same methods, for asyncio.
    """

    def __init__(self, connecting: Connecting) -> None:
        self._threads: dict[Process, _LoopThread] = {}
        try:
            self._client: AsyncClient = self._thread.run(connecting.__aenter__())
        except BaseException:
            self._thread.stop()
            raise
        self.cluster_identity = self._client.cluster_identity

    @property
    def schema(self) -> Schema:  # type: ignore[override]
        """What the cluster accepts, with the `keep` and the tables of the model that serves."""
        return self._client.schema

    @property
    def embedding_width(self) -> int:
        """The width of the serving model's embeddings: the greatest of any vertex type."""
        return self._client.embedding_width

    @property
    def backlog(self) -> Backlog:
        """The bytes of writes, and the number of reads, that are in flight now."""
        return self._client.backlog

    def seen(self) -> str:
        """What this client has read so far, as a token for another client to `adopt`."""
        return self._client.seen()

    def adopt(self, seen: str) -> None:
        """From now on, never read anything older than the client that gave `seen` had read."""

        async def adopt_on_loop() -> None:
            self._client.adopt(seen)

        self._thread.run(adopt_on_loop())

    def close(self) -> None:
        """Fail the reads in flight, let the writes in flight end, and disconnect."""
        self._thread.stop(self._client.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _write(
        self,
        batch: Batch,
        writer: str | None,
        sequence: int | None,
        timeout_s: float,
        tables: str | None,
    ) -> int:
        return self._thread.run(self._client._write(batch, writer, sequence, timeout_s, tables))

    def _advance_clock(self, time_ms: int, timeout_s: float) -> int:
        return self._thread.run(self._client._advance_clock(time_ms, timeout_s))

    def _read(self, query: Query) -> ReadResult:
        return self._thread.run(self._client._read(query))

    def _edges(self, query: Query, limit: int) -> EdgesResult:
        return self._thread.run(self._client._edges(query, limit))

    def _features(self, query: Query, width: int) -> FeaturesResult:
        return self._thread.run(self._client._features(query, width))

    def _changes(self, query: FeedQuery) -> Changing:
        fetcher = self._client._page_fetcher(query)
        return changes_from(fetcher.sent, lambda: self._thread.run(fetcher.fetch()))

    @property
    def _type_widths(self) -> tuple[int, ...]:
        return self._client._type_widths

    @property
    def _thread(self) -> _LoopThread:
        process = this_process()
        if process not in self._threads:
            thread = _LoopThread()
            if self._threads.setdefault(process, thread) is not thread:  # another caller was first
                thread.stop()
        return self._threads[process]


def connect(
    target: Target,
    *,
    token: str | None = None,
    seen: str | None = None,
    timeout: float | None = None,
    tables: str | None = None,
) -> Client:
    """Connect to a cluster, given its folder, or its `token` and the URLs of its gateways or log.

    `seen` is another client's `seen()`. Raises `Unauthorized` if the token is wrong, and
    `Unavailable` if no cluster answers within `timeout` seconds.

    `tables` names the embedding tables whose rows it writes, as `export` prints it. By default they
    are the cluster's first, whose rows are refused once a rollout has replaced them.
    """
    return Client(connect_async(target, token=token, seen=seen, timeout=timeout, tables=tables))


class _LoopThread:
    """Runs calls from other threads. Every call that it accepts ends, even if it is stopped."""

    def __init__(self) -> None:
        self._loop = new_event_loop()
        self._stopping = asyncio.Event()
        self._stopped_by: int | None = None  # a thread. From then on, no call is accepted
        self._calls: set[asyncio.Task[Any]] = set()  # the loop does not keep its tasks alive
        self._lock = threading.RLock()  # a signal's handler may call while its thread holds it
        self._thread = threading.Thread(target=self._run_loop, name="graphtide", daemon=True)
        self._thread.start()
        _running[self] = this_process()

    def run(self, call: Call[Result]) -> Result:
        outcome = None
        with self._lock:
            try:
                outcome = self._submit(call) if self._stopped_by is None else None
            except RuntimeError:  # a handler may have stopped the loop since the check
                if not self._loop.is_closed():
                    raise
        if outcome is None:
            call.close()
            raise Unavailable(CLOSED)
        return outcome.wait()

    def stop(
        self, last_call: Callable[[], Call[None]] | None = None, timeout_s: float | None = None
    ) -> None:
        own = threading.get_ident()
        with self._lock:
            first, self._stopped_by = self._stopped_by, self._stopped_by or own
        if first is not None:
            if first != own:  # a signal's handler cannot wait for the call that it has interrupted
                self._thread.join(timeout_s)
            return
        try:
            if last_call is not None:
                self._submit(last_call()).wait()
        finally:
            self._loop.call_soon_threadsafe(self._stopping.set)
            self._thread.join(timeout_s)
            del _running[self]

    def _submit(self, call: Call[Result]) -> ThreadOutcome[Result]:
        outcome: ThreadOutcome[Result] = ThreadOutcome()
        self._loop.call_soon_threadsafe(self._begin, call, outcome)
        return outcome

    def _begin(self, call: Call[Result], outcome: ThreadOutcome[Result]) -> None:
        def result() -> Result:
            if task.cancelled():  # by the loop's end
                raise Unavailable(CLOSED)
            return task.result()

        task = self._loop.create_task(call)
        self._calls.add(task)
        task.add_done_callback(lambda _: outcome.settle(result))
        task.add_done_callback(self._calls.discard)

    def _run_loop(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._stopping.wait())


@atexit.register
def _stop_at_exit() -> None:
    """A loop that woke after the interpreter had gone would crash the process."""
    for thread, process in list(_running.items()):
        if process == this_process():
            thread.stop(timeout_s=_EXIT_PATIENCE_S)
