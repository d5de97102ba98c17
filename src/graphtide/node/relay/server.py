"""A relay's server: it merges the reads of many clients, and fetches them by the direct route.

A read is only ever answered with rows that were asked of a worker after it arrived, so the worker's
mark holds for it. Nothing is cached. A read is held while a worker is busy with it, up to
`LONGEST_HOLD_S`, and otherwise for `HOLD_S`: what has not come by then is left out, and the client
asks again if it cares. Rows are passed on as they come, so a slow partition delays no others.
No more reads are taken while `MAX_OPEN_IDS` are unanswered.

A relay refuses nothing. It says that it is busy while it is, or while its own reads queue at a busy
worker for which no other stands in, and clients do. It also tells them which partitions have a
worker that it cannot reach, since only for those can they do better without it.
"""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np

from graphtide.client.read.asking import Asker
from graphtide.client.read.direct import Addresses, DirectRoute
from graphtide.client.read.lookup import MISSING, LookupCounters, ReplicaSet, RowLookup
from graphtide.client.read.pacing import ReadPacer
from graphtide.node.reads.connections import ReadConnection, Server
from graphtide.node.reads.pausing import RELAY_COSTS
from graphtide.node.reads.query_connections import Handler
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.queries import QueryReply, QueryRequest
from graphtide.protocol.reads import (
    ANY_PARTITION,
    BUSY,
    BUSY_AFTER_S,
    ID_BYTES,
    STALE,
    UNSURE,
    Answer,
    relayed_row,
    token_digest,
)

HOLD_S = 0.2
LONGEST_HOLD_S = 3.0
STRAGGLERS_S = 0.015  # late rows gather for this long, since they go to every client
FULL_IDS = 1 << 15
MAX_OPEN_IDS = 1 << 21
TICK_S = 0.025
LATE_TICK_S = 0.005
FULL_CORE, SPARE_CORE = 0.8, 0.5
STARVED_TICK_S = 0.075  # so late, time after time, that reads miss any usual limit
# Reads wait here for the workers' pause anyway, so clients may as well gather for a part of it:
# each departure costs them nearly a millisecond.
PART_OF_WORKERS_PAUSE = 0.3
MOST_PASSED_ON_MS = 8
WORKER_BUSY_FOR_S = 0.25  # after reads were last seen to queue for one


class _Read(NamedTuple):
    connection: ReadConnection
    ids: bytearray  # from here on, as `PendingRead`
    ticket: int
    eager: bool
    deadline: float
    checksum: int


_Send = Callable[[_Read, Answer, bytes], None]
_HomeOf = Callable[[ReplicaSet], int | None]  # as for `DirectRoute.set_home`


class RelayServer(Server):
    """Serves every replica set that it is told of, so clients may change over when they like."""

    def __init__(self, token: str) -> None:
        super().__init__(token, RELAY_COSTS, "relay")
        self.counters = LookupCounters()
        self._token = token
        self._desks: dict[int, _Desk] = {}  # by the replica set's first replica
        self._desk_of: dict[ReadConnection, _Desk] = {}
        self.open_ids = 0
        self._open_reads: Counter[ReadConnection] = Counter()
        self._kept_waiting: dict[ReadConnection, None] = {}  # for want of room; the longest first
        self._behind_s = 0.0  # about how long this loop has lately been running late
        self._next_tick = self._loop.call_soon(self._tick, time.monotonic(), time.thread_time())

    @property
    def is_busy(self) -> bool:
        """Whether reads queue for this process's own core."""
        return self._behind_s > BUSY_AFTER_S

    def count_unreached(self) -> int:
        """Serving partitions of which this relay has tried every worker in vain."""
        return len(self._serving.route.unreached()) if self._serving else 0

    @property
    def _serving(self) -> "_Desk | None":
        return next(iter(self._desks.values()), None)

    def set_workers(
        self,
        replica_sets: Iterable[ReplicaSet],
        addresses: Addresses,
        home_of: _HomeOf = lambda _: None,
    ) -> None:
        """Relay for these replica sets, and hang up on the clients of any other.

        The first is that which serves. No other's workers can slow all clients down.
        """
        old, self._desks = self._desks, {}
        for replica_set in replica_sets:
            self._digest = token_digest(self._token, replica_set.partitioner)
            first = replica_set.replicas[0]
            own = replica_set._replace(is_sliced=replica_set.workers == 1)
            desk = old.pop(first, None) or _Desk(self._token, own, self.counters, self._send)
            desk.route.set_home(home_of(own))
            desk.route.set_workers(addresses)
            desk.asker.set_servers(addresses)
            self._desks[first] = desk
        for dropped in old.values():
            dropped.route.set_workers({})
            dropped.asker.set_servers({})
            for connection in [each for each, at in self._desk_of.items() if at is dropped]:
                self._hang_up(connection)

    def close(self) -> None:
        super().close()
        self._next_tick.cancel()
        self.set_workers([], {})

    def _objection(self, replica: int, partition: int) -> str | None:
        if partition != ANY_PARTITION:
            return "this is a relay"
        return None if replica in self._desks else f"this relay knows of no replica {replica}"

    def _welcome(self, connection: ReadConnection, replica: int) -> None:
        self._desk_of[connection] = self._desks[replica]
        self._send_status(connection)

    def _handler(self, replica: int) -> Handler:
        return self._desks[replica].pass_on

    def _forget(self, connection: ReadConnection) -> None:
        super()._forget(connection)
        self._desk_of.pop(connection, None)
        self._kept_waiting.pop(connection, None)

    def _beat(self) -> None:
        """Show that this relay is alive to those who may be waiting for a slow worker."""
        super()._beat()
        workers_ms = self._serving.pacer.pause_ms if self._serving else 0
        passed_on_ms = min(round(PART_OF_WORKERS_PAUSE * workers_ms), MOST_PASSED_ON_MS)
        self.pause_ms = max(self.pause_ms, passed_on_ms)
        self._open_reads = +self._open_reads
        changed = [desk for desk in self._desks.values() if desk.note_unreached()]
        for connection, desk in self._desk_of.items():
            is_waiting = connection in self._open_reads or connection in self._kept_waiting
            if is_waiting or desk in changed:
                self._send_status(connection)

    def _send_status(self, connection: ReadConnection) -> None:
        flags, body = self._flags(connection), self._desk_of[connection].unreached
        self._answer(connection, Answer.STATUS, 0, flags, body, connection.greeting_checksum)

    def _tick(self, due_s: float, had_run_s: float) -> None:
        """Reads that queue in its sockets show in nothing but the lateness of its loop.

        But a loop that keeps up is late too, whenever it has to wait for a core. So a little
        lateness counts only if the loop was running nearly all the time. And one that is on time,
        with time to spare, has caught up, however late it was before.
        """
        now_s, has_run_s = time.monotonic(), time.thread_time()
        elapsed_s = now_s - due_s + TICK_S
        was_running = has_run_s - had_run_s > FULL_CORE * elapsed_s
        is_late = now_s - due_s > (LATE_TICK_S if was_running else STARVED_TICK_S)
        change_s = min(elapsed_s, BUSY_AFTER_S / 2)  # one stall is no overload
        self._behind_s += change_s if is_late else -change_s
        if now_s - due_s <= LATE_TICK_S and has_run_s - had_run_s < SPARE_CORE * elapsed_s:
            self._behind_s = 0.0
        self._behind_s = min(max(self._behind_s, 0.0), 2 * BUSY_AFTER_S)
        for desk in self._desks.values():
            desk.note_queues(now_s)
        self._next_tick = self._loop.call_later(TICK_S, self._tick, now_s + TICK_S, has_run_s)

    def _flags(self, connection: ReadConnection) -> int:
        desk = self._desk_of.get(connection)
        has_busy_worker = desk and time.monotonic() - desk.queued_s < WORKER_BUSY_FOR_S
        return BUSY if has_busy_worker or self.is_busy else 0

    def _serve(self, connection: ReadConnection) -> None:
        while self.open_ids < MAX_OPEN_IDS:
            if (request := self._next_request(connection)) is None:
                return
            # A worker would hang up on the relay for a negative id, and so on all its clients.
            if not request.ids or not request.ids[ID_BYTES - 1 :: ID_BYTES].isascii():
                self._refuse(connection, "a read has no ids, or a negative one")
                return
            self._open_reads[connection] += 1
            self.open_ids += len(request.ids) // ID_BYTES
            read = _Read(connection, *request)
            if read.deadline >= time.monotonic():
                self._desk_of[connection].take(read)
            else:
                self._send(read, Answer.LAST_ROWS, b"")
        self._kept_waiting[connection] = None

    def _send(self, read: _Read, kind: Answer, body: bytes) -> None:
        flags = self._flags(read.connection)
        self._answer(read.connection, kind, read.ticket, flags, body, read.checksum)
        if kind == Answer.LAST_ROWS:
            self._open_reads[read.connection] -= 1
            self.open_ids -= len(read.ids) // ID_BYTES
            if self._kept_waiting:
                self._loop.call_soon(self._serve_those_waiting)

    def _serve_those_waiting(self) -> None:
        while self._kept_waiting and self.open_ids < MAX_OPEN_IDS:
            connection = next(iter(self._kept_waiting))
            del self._kept_waiting[connection]
            self._serve(connection)


class _Desk:
    """Gathers the reads for one replica set."""

    def __init__(
        self, token: str, replica_set: ReplicaSet, counters: LookupCounters, send: _Send
    ) -> None:
        self.pacer = ReadPacer(self._depart)
        self.route = DirectRoute(token, replica_set, self.pacer, counters)
        self.asker = Asker(token, replica_set)
        self.unreached = b""  # the body of a status
        self.queued_s = -math.inf  # when its reads were last seen to queue for a worker
        self._asking: set[asyncio.Task[None]] = set()  # the loop does not keep its tasks alive
        self._replica_set = replica_set
        self._counters = counters
        self._send = send
        self._gathered: list[_Read] = []
        self._gathered_ids = 0
        self._last_was_shared = False

    def note_unreached(self) -> bool:
        """Returns whether that has changed."""
        before = self.unreached
        self.unreached = np.array(self.route.partly_unreached(), np.uint32).tobytes()
        return self.unreached != before

    def note_queues(self, now_s: float) -> None:
        """By the rule of a client: one that its host starves is busy however little it is asked."""
        if now_s - self.pacer.busy_s < WORKER_BUSY_FOR_S and self.route.waits_s(now_s).any():
            self.queued_s = now_s

    def pass_on(self, question: QueryRequest, reply: Callable[[QueryReply], None]) -> None:
        """Questions are not merged. One is held for long enough to hear a worker's reason."""
        own = question._replace(origin=hash((question.caller, question.origin)))

        async def ask() -> None:
            reply(await self.asker.ask(own, time.monotonic() + LONGEST_HOLD_S))

        self._asking.add(task := asyncio.create_task(ask()))
        task.add_done_callback(self._asking.remove)

    def take(self, read: _Read) -> None:
        self._gathered.append(read)
        self._gathered_ids += len(read.ids) // ID_BYTES
        if self._gathered_ids >= FULL_IDS:
            self._depart()
        else:
            self.pacer.expect(overlapping=self._last_was_shared)

    def _depart(self) -> None:
        gathered, self._gathered, self._gathered_ids = self._gathered, [], 0
        self._last_was_shared = len(gathered) > 1
        for eager in (False, True):
            if reads := [read for read in gathered if read.eager == eager]:
                lookup = _Convoy(reads, self._replica_set, self.route, self._send).lookup
                lookup.eager = eager
                self._counters.add(len(reads), lookup)
                self.route.begin(lookup)


class _Convoy:
    """Reads that left together, until each has had its last answer."""

    def __init__(
        self, reads: list[_Read], replica_set: ReplicaSet, route: DirectRoute, send: _Send
    ) -> None:
        wanted = np.frombuffer(b"".join([read.ids for read in reads]), np.int64)
        deadline = max(read.deadline for read in reads)
        self.lookup = RowLookup(wanted, 0, deadline, replica_set, self._progress)
        self._reads = reads
        self._route = route
        self._send = send
        self._row = relayed_row(replica_set.width)
        self._owed = [len(read.ids) // ID_BYTES for read in reads]
        self._stops = np.cumsum(self._owed)  # of each read, in `wanted`
        self._places = np.arange(len(wanted)) - np.repeat(self._stops - self._owed, self._owed)
        self._unsent = np.arange(len(wanted))
        self._loop = asyncio.get_running_loop()
        self._deadline = self._loop.time() + LONGEST_HOLD_S
        self._expiry = self._loop.call_later(HOLD_S, self._expire)
        self._next_flush: asyncio.Handle | None = None

    def _progress(self) -> None:
        is_first = len(self._unsent) == len(self._places)
        if is_first or self.lookup.positions.min() != MISSING:
            self._flush()
        elif self._next_flush is None:
            self._next_flush = self._loop.call_later(STRAGGLERS_S, self._flush)

    def _flush(self) -> None:
        if self._next_flush is not None:
            self._next_flush.cancel()
            self._next_flush = None
        self._pass_on_rows()
        if not len(self._unsent):
            self._end()

    def _pass_on_rows(self) -> None:
        lookup = self.lookup
        has_come = lookup.positions[lookup.rows[self._unsent]] != MISSING
        new, self._unsent = self._unsent[has_come], self._unsent[~has_come]
        rows = lookup.rows[new]
        table = np.empty(len(new), self._row)
        table["position"], table["clock"] = lookup.positions[rows], lookup.clocks[rows]
        table["place"] = self._places[new]
        table["stale"] = self._marks(rows)
        table["embedding"] = lookup.embeddings.take(rows, axis=0)
        packed, size, start = table.tobytes(), self._row.itemsize, 0
        for index, stop in enumerate(new.searchsorted(self._stops).tolist()):
            if start < stop:
                self._owed[index] -= stop - start
                kind = Answer.SOME_ROWS if self._owed[index] else Answer.LAST_ROWS
                self._send(self._reads[index], kind, packed[start * size : stop * size])
            start = stop

    def _marks(self, rows: Int64s) -> Int64s:
        marks, owners = self.lookup.marks[rows].astype(np.int64), self.lookup.owners[rows]
        for partition in set(owners[marks == STALE].tolist()):
            if self._route.is_unsure(partition):
                marks[(owners == partition) & (marks == STALE)] |= UNSURE
        return marks

    def _expire(self) -> None:
        if self._route.is_in_flight(self.lookup) and self._loop.time() < self._deadline:
            self._expiry = self._loop.call_later(HOLD_S, self._expire)
        else:
            self._pass_on_rows()
            self._end()

    def _end(self) -> None:
        self._expiry.cancel()
        if self._next_flush is not None:
            self._next_flush.cancel()
        self._route.end(self.lookup)
        self.lookup.close()
        for read, owed in zip(self._reads, self._owed, strict=True):
            if owed:
                self._send(read, Answer.LAST_ROWS, b"")
