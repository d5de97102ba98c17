"""The one client that all callers of a process share, and how each keeps its own promises.

A caller's token of what it has seen binds only its own read. Were the shared client to adopt it,
one made-up token would hold up everybody for ever.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import TypeVar

from graphtide.client.asynchronous import AsyncClient, Backlog, connect_async
from graphtide.client.read.bundle import ReadResult
from graphtide.client.read.min_positions import MinPositions
from graphtide.client.read.slices import Slices
from graphtide.gateway.channel import Hold, nearby
from graphtide.gateway.outside_clock import OutsideClock
from graphtide.gateway.positions import SharedPositions
from graphtide.gateway.read_room import Budgets, Rooms
from graphtide.gateway.sharing import Shared
from graphtide.log.wall_clocks import ask_clocks
from graphtide.protocol.access import Access
from graphtide.protocol.errors import InvalidInput, Unavailable
from graphtide.protocol.formats import NotUpgraded
from graphtide.protocol.histogram import Histogram
from graphtide.protocol.id_columns import Ids
from graphtide.protocol.schema import Schema
from graphtide.protocol.type_names import vertex_type_number
from graphtide.protocol.updates import Updates, check_ids
from graphtide.system.events import happens_within
from graphtide.system.linux import boot_id
from graphtide.tables.json_updates import json_ids

RANGES = 64  # of the scrambled ids, in a token: it stays short, whatever the number of workers
READY_WITHIN_S = 1.0

_PROBED_IDS = list(map(str, range(64)))  # which are integers or text

T = TypeVar("T")

logger = logging.getLogger(__name__)


def _ranges_in_a_token(slices: Slices) -> int:
    """One that straddled two slices would hold the home of one to the other's position."""
    if slices.in_partition == 1:
        return RANGES
    return slices.ranges if slices.ranges <= 2 * RANGES else slices.ranges // slices.ranges_in_slice


class Backend:
    """Keep `run` running, on the loop that serves the requests."""

    def __init__(
        self, access: Access, front: Hold | None = None, positions: SharedPositions | None = None
    ) -> None:
        """Without the last two, it shares nothing with other processes."""
        self.rooms = Rooms(front or nearby(Budgets().offers))
        self.durations = {"read": Histogram(), "write": Histogram()}  # of requests
        self._positions = positions or SharedPositions(1)
        self._access = access
        self._client: AsyncClient
        self._outside_clock: OutsideClock
        self._connected = asyncio.Event()
        self._readiness = Shared(self._try_a_read, READY_WITHIN_S)

    @property
    def log_urls(self) -> list[str]:
        return self._access.urls

    @property
    def schema(self) -> Schema | None:
        """None until the cluster has been reached."""
        return self._client.schema if self._connected.is_set() else None

    @property
    def backlog(self) -> Backlog:
        sent = self._client.backlog if self._connected.is_set() else Backlog()
        return replace(sent, reads=sent.reads + self.rooms.paused_reads)

    async def run(self) -> None:
        """Connect, whenever the cluster is there, and stay connected until cancelled.

        Raises `AnotherCluster`, which the gateway's other connection may never hear of.
        """
        while not self._connected.is_set():
            try:
                self._client = await connect_async(self._access.urls, token=self._access.token)
                self._client.stop_lingering()
                ask = partial(ask_clocks, self._client.log)
                self._outside_clock = OutsideClock(boot_id(), self._client.has_worker_under, ask)
                self._connected.set()
            except (Unavailable, NotUpgraded) as error:
                logger.info("still connecting: %s", error)
        async with self._client:
            comparing = asyncio.create_task(self._outside_clock.run())
            try:
                await asyncio.gather(comparing, self._client.end_with_cluster())
            finally:
                comparing.cancel()

    def end_writes_within(self, grace_s: float) -> None:
        if self._connected.is_set():
            self._client.end_writes_within(grace_s)

    async def client(self, timeout_s: float) -> AsyncClient:
        """Raises `Unavailable` if the cluster has never been reached."""
        if not self._connected.is_set() and not await happens_within(self._connected, timeout_s):
            raise Unavailable("this gateway has not reached the cluster yet, and did nothing")
        return self._client

    async def fresh(self, asking: Awaitable[T], timeout_s: float) -> T:
        """Await the client's `edges` or `features`, which cannot be marked."""
        deadline_s = time.monotonic() + timeout_s
        result, is_sure = await self._outside_clock.vouch_for(self._in_order(asking), deadline_s)
        if not is_sure:
            raise Unavailable("this gateway's machine was just frozen, or is cut off from the log")
        return result

    async def _in_order(self, reading: Awaitable[T], model: str | None = None) -> T:
        """Await a read of the client's, which then goes behind no earlier one of any process."""
        self._share(SharedPositions.adopt, model)
        result = await reading
        self._share(SharedPositions.publish, model)
        return result

    def _share(
        self, how: Callable[[SharedPositions, MinPositions], None], model: str | None
    ) -> None:
        follower = self._client.follower
        with suppress(InvalidInput):  # the read says so, if the name is unknown
            if (reader := follower.reader_of(model)) is follower.reader:
                how(self._positions, reader.min_positions)
            if model is not None:
                how(self._positions.of(model), reader.min_positions)

    async def read(
        self,
        ids: Ids,
        at_least: int,
        seen: str | None,
        timeout_s: float,
        type: str | None = None,
        assuming: Updates | None = None,
        tables: str | None = None,
        model: str | None = None,
    ) -> tuple[ReadResult, str]:
        """Rows no older than `at_least` or `seen`, and the token that covers them too."""
        deadline_s = time.monotonic() + timeout_s
        client = await self.client(timeout_s)
        if model is not None:
            await client.follower.hear_of(model, deadline_s)
        count = _ranges_in_a_token(client.follower.reader_of(model).replica_set.slices)
        min_positions, cluster = MinPositions(count), client.partitioner.fingerprint
        if seen is not None:
            min_positions.adopt(seen, cluster)
        checked = check_ids(ids, client.schema, vertex_type_number(type, client.schema))
        ranges = client.partitioner.owners(checked, count)
        wanted = min_positions.of(ranges)
        while True:
            left_s = max(0.0, deadline_s - time.monotonic())
            reading = self._in_order(
                client.read(
                    ids,
                    type=type,
                    at_least=at_least,
                    timeout=left_s,
                    assuming=assuming,
                    tables=tables,
                    model=model,
                ),
                model,
            )
            result, is_sure = await self._outside_clock.vouch_for(reading, deadline_s)
            if not is_sure:
                result.stale[:] = True
            if seen is None or not (is_behind := result.positions < wanted).any():
                min_positions.lift_each(ranges, result.positions)
                return result, min_positions.encode(cluster)
            at_least = int(wanted[is_behind].max())

    async def can_read(self) -> bool:
        """Whether a read is answered, even if with stale rows."""
        return await self._readiness.get()

    async def _try_a_read(self) -> bool:
        try:
            client = await self.client(READY_WITHIN_S)
            any_type = next(iter(client.embedding_widths), None)
            ids = json_ids("id", _PROBED_IDS)
            await self.read(ids, 0, None, READY_WITHIN_S, any_type)
        except Unavailable as error:
            logger.info("not ready: %s", error)
            return False
        return True
