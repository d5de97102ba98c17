"""Real read servers over made-up rows, and real relays, each behind a freezable proxy."""

import asyncio
import ctypes
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager, suppress
from functools import wraps
from itertools import product

import numpy as np
import uvloop

from graphtide.client.read.lookup import LookupCounters, ReplicaSet
from graphtide.client.read.reader import ReplicaSetReader
from graphtide.client.read.recent_positions import RecentPositions
from graphtide.node.reads.server import ReadServer
from graphtide.node.reads.threads import compile_threads
from graphtide.node.relay.server import RelayServer
from graphtide.protocol.reads import ANSWER, REFUSAL, UNPUBLISHED, Answer
from tests.keys import PARTITIONER

TOKEN = "the-token"
WIDTH = 4
SOURCE = ctypes.CFUNCTYPE(ctypes.c_int, *[ctypes.c_int64] * 3)


def on_loop(test: Callable[..., Coroutine]) -> Callable:
    @wraps(test)
    def run(*args, **kwargs):
        async def strictly():
            errors = []
            asyncio.get_running_loop().set_exception_handler(lambda _, error: errors.append(error))
            await test(*args, **kwargs)
            assert not errors, errors

        uvloop.run(strictly())

    return run


def rows_at(ids, positions):
    """Rows that tell which id and which position they were made for."""
    columns = [ids & 0xFFFFFF, ids >> 24 & 0xFFFFFF, ids >> 48, positions + 0 * ids]
    return np.stack(columns, axis=1).astype(np.float32)


def ids_of(partition, workers, count):
    ids = np.arange(4 * workers * count + 100)
    return ids[PARTITIONER.owners(ids, workers) == partition][:count]


async def until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(20):
        while not condition():  # noqa: ASYNC110 (there is no event to wait for)
            await asyncio.sleep(0.005)


class RawClient:
    def __init__(self, streams):
        self.reader, self.writer = streams

    async def answer(self):
        async with asyncio.timeout(20):
            header = await self.reader.readexactly(REFUSAL.size)
            kind, self.flags, _, size, position = REFUSAL.unpack(header)
            if kind != Answer.REFUSED:
                header += await self.reader.readexactly(ANSWER.size - REFUSAL.size)
                self.clock_s = ANSWER.unpack(header)[6]
            body = await self.reader.readexactly(size)
            return kind, position, body.rstrip() if kind == Answer.REFUSED else body

    async def relayed(self):
        """The next answer that is not a relay's sign of life."""
        while (answer := await self.answer())[0] == Answer.STATUS:
            pass
        return answer

    async def expect_rows(self, ids):
        assert await self.answer() == (Answer.ROWS, 0, rows_at(ids, 0).tobytes())


class Proxied:
    """A server at `port`, and at `address` the same behind a proxy that `flowing` controls."""

    def __init__(self, server):
        self.server = server
        self.flowing = asyncio.Event()
        self.flowing.set()

    async def start(self):
        self.port = await self.server.start("127.0.0.1")
        self._proxy = await asyncio.start_server(self._carry, "127.0.0.1", 0)
        self.address = self._proxy.sockets[0].getsockname()
        return self

    def kill(self):
        self.server.close()
        self._proxy.close()
        self.flowing.set()

    async def _carry(self, from_client, to_client):
        with suppress(ConnectionError, asyncio.CancelledError):
            from_server, to_server = await asyncio.open_connection("127.0.0.1", self.port)
            await asyncio.gather(
                self._pump(from_client, to_server), self._pump(from_server, to_client)
            )
        to_client.close()

    async def _pump(self, source, sink):
        try:
            while data := await source.read(10_007):  # an odd size, to cut frames anywhere
                await self.flowing.wait()
                if sink.is_closing():
                    return
                sink.write(data)
        finally:
            sink.close()


class FakeWorker(Proxied):
    """Its source is Python, which the server's one thread calls back."""

    def __init__(self, partition=0, workers=1, token=TOKEN, replica=0):
        compile_threads()
        self.published = 0
        self.stale = False
        self.calls = []
        self.seconds_per_id = 0.0
        assignment = replica, partition
        server = ReadServer(
            lambda: self.published,
            token,
            assignment,
            workers,
            PARTITIONER,
            WIDTH,
        )
        super().__init__(server)
        function = SOURCE(self._answer)
        function.address = ctypes.cast(function, ctypes.c_void_p).value
        server.threads.set_source(function, 0, [0])

    def _answer(self, _argument, _context, count):
        call, position = self.server.threads.calls[0], self.published
        call.position[0] = UNPUBLISHED if position is None else position
        call.fresh_until_s[0] = -np.inf if self.stale or position is None else np.inf
        if count and position is not None:
            self.calls.append(ids := call.ids[:count].copy())
            call.rows[:count, :WIDTH] = rows_at(ids, position)
            time.sleep(count * self.seconds_per_id)
        return 0

    def publish(self, position):
        self.published = position
        self.server.notify_published()


class FakeCluster(dict):
    """Workers by (replica, partition), any relays, and readers of them."""

    def __init__(self, replica_set, token):
        self.replica_set = replica_set
        self.relays = []
        self.readers = []
        self.counters = LookupCounters()  # of all the readers
        self.recent_positions = [0] * 20  # what the log says, while it answers
        self.log_is_up = asyncio.Event()
        self.log_is_up.set()
        self.log_lost_s = 0.0  # for which its clock has stood still
        self._token = token

    @property
    def addresses(self):
        return {assignment: worker.address for assignment, worker in self.items()}

    async def start_worker(self, assignment):
        replica, partition = assignment
        self[assignment] = await FakeWorker(
            partition, self.replica_set.workers, replica=replica
        ).start()

    async def start_relay(self):
        relay = Proxied(RelayServer(TOKEN))
        relay.server.set_workers([self.replica_set], self.addresses)
        return await relay.start()

    async def ask_log(self, _is_awaited):
        await self.log_is_up.wait()
        return self.recent_positions, int(1000 * (time.monotonic() - self.log_lost_s)), 0.0

    async def add_reader(self):
        recent = RecentPositions(self.ask_log)
        self.readers.append(ReplicaSetReader(self._token, self.replica_set, self.counters, recent))
        self.announce()
        await self.readers[-1].meet_workers()
        return self.readers[-1]

    def announce(self):
        for relay in self.relays:
            relay.server.set_workers([self.replica_set], self.addresses)
        for reader in self.readers:
            reader.set_servers(self.addresses, [relay.address for relay in self.relays])

    def heard_positions(self, replica, partition):
        """What those readers and relays that have links to that worker know of it."""
        routes = [reader._route.direct for reader in self.readers]
        routes += [relay.server._desks[0].route for relay in self.relays]
        linked = [route._partitions.get(partition) for route in routes]
        return {each.links[replica].position for each in linked if each}

    async def read(self, ids, at_least=0, timeout=20.0, reader=None):
        result = await (reader or self.readers[0]).read(ids, at_least, time.monotonic() + timeout)
        np.testing.assert_array_equal(result.embeddings, rows_at(ids, result.positions))
        return result


@asynccontextmanager
async def fake_cluster(workers, replicas=1, token=TOKEN, relays=0) -> AsyncIterator[FakeCluster]:
    cluster = FakeCluster(
        ReplicaSet(tuple(range(replicas)), workers, "a model", WIDTH, PARTITIONER), token
    )
    for assignment in product(range(replicas), range(workers)):
        await cluster.start_worker(assignment)
    cluster.relays = [await cluster.start_relay() for _ in range(relays)]
    await cluster.add_reader()
    try:
        yield cluster
    finally:
        for reader in cluster.readers:
            reader.close()
        for server in [*cluster.relays, *cluster.values()]:
            server.kill()
