"""Both public clients, against a real log and real read servers over made-up rows."""

import asyncio
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager

import msgspec
import numpy as np
import pyarrow as pa
import pytest

import graphtide
from graphtide import InvalidInput, OutcomeUnknown, Unauthorized, Unavailable, Updates
from graphtide.client.asynchronous import Backlog
from graphtide.log import registry
from graphtide.log.writer import LogWriter
from graphtide.metadata import membership
from graphtide.protocol.access import ACCESS_FILE, Access
from graphtide.protocol.schema import Schema
from graphtide.protocol.tokens import Role, narrow
from graphtide.protocol.updates import Op, check
from tests.client import forks
from tests.client.fakes import WIDTH, FakeWorker, on_loop, rows_at
from tests.log.helpers import found_cluster
from tests.log.rig import NODES, LogCluster, free_ports

SCHEMA = Schema(2)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    async def describe():
        async with cluster.connected() as log:
            await found_cluster(log, SCHEMA, output_width=WIDTH)

    with LogCluster(tmp_path_factory.mktemp("log")) as cluster:
        asyncio.run(describe())
        access = Access(list(cluster.urls), cluster.token)
        (cluster.folder / ACCESS_FILE).write_bytes(msgspec.json.encode(access))
        yield cluster


@asynccontextmanager
async def joined_worker(cluster, host=None):
    worker = await FakeWorker(token=cluster.token).start()
    address = (host, worker.port) if host else worker.address
    member = membership.Member("a node", str(worker.port), address, address)
    async with cluster.connected() as log:
        keys = registry.Registry(log)
        revision = (await membership.read_membership(keys)).epoch(0)
        assert await membership.set_member(keys, 0, 0, member, revision)
    try:
        yield worker
    finally:
        worker.kill()


def test_host_names_are_reached_when_python_runs_no_more_jobs_on_threads(cluster):
    """As once the main thread has returned, while another's client connects again."""

    async def scenario():
        urls = [url.replace("127.0.0.1", "localhost") for url in cluster.urls]
        async with joined_worker(cluster, "localhost"):
            executor = ThreadPoolExecutor()
            executor.shutdown()
            asyncio.get_running_loop().set_default_executor(executor)
            async with graphtide.connect_async(urls, token=cluster.token) as client:
                assert len((await client.read([1])).positions) == 1

    asyncio.run(scenario())


def test_importing_the_package_imports_nothing_heavy():
    code = "import sys, graphtide; print({'numba', 'pyarrow', 'torch'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "set()"


def test_shorthands_make_the_batches_they_name():
    edges = check(Updates(Op.REMOVE_EDGE, [1, 2], [3, 4], np.uint8(2)), SCHEMA)
    assert [column.tolist() for column in edges[:4]] == [[1, 1], [1, 2], [3, 4], [2, 2]]
    features = check(Updates(Op.SET_FEATURES, [5], features=[[0.5, 1]]), SCHEMA)
    assert (features.op, features.src, features.features.tolist()) == ([2], [5], [[0.5, 1]])


def test_each_kind_of_write_gets_a_higher_position(cluster):
    with graphtide.connect(cluster.folder) as client:
        positions = [
            client.add_edges([1, 2], [3, 4], 1),
            client.remove_edges([1], [3], [1]),
            client.set_features([1], [[0.5, 1.0]]),
            client.remove_vertices([1]),
            client.add_edges([], [], 0),
            client.set_features([], []),
            client.write(Updates([0], [1], [2], [0], np.zeros((1, 2))), timeout=10**400),
        ]
    assert positions == sorted(set(positions))


def test_a_write_repeated_by_another_client_gets_its_first_position(cluster):
    def write(target, **credentials):
        with graphtide.connect(target, **credentials) as client:
            return client.add_edges([1], [2], 0, writer="orders", sequence=41)

    first = write(str(cluster.folder))
    assert write(cluster.urls, token=cluster.token) == first
    assert write(",".join(cluster.urls), token=cluster.token) == first


@pytest.mark.parametrize(
    "call",
    [
        lambda client: client.add_edges([1, -2], [3, 4], 0),
        lambda client: client.add_edges([1], [3], 256),
        lambda client: client.add_edges(1, 3, 0),
        lambda client: client.set_features([1], [[np.nan, 0]]),
        lambda client: client.remove_vertices([1], writer="no sequence"),
        lambda client: client.read([-1]),
        lambda client: client.read([0.5]),
        lambda client: client.read([1], at_least=-1),
        lambda client: client.read([1], timeout=float("nan")),
        lambda client: client.adopt("nonsense"),
    ],
)
def test_bad_input_is_refused(cluster, call):
    with graphtide.connect(cluster.folder) as client, pytest.raises(InvalidInput):
        call(client)


def test_connecting_fails_with_the_error_that_says_why(cluster, tmp_path):
    with pytest.raises(Unauthorized):
        graphtide.connect(cluster.folder, token="a guess")
    with pytest.raises(Unauthorized):
        graphtide.connect(cluster.urls[0])
    with pytest.raises(InvalidInput):
        graphtide.connect(tmp_path)
    with pytest.raises(Unavailable):
        graphtide.connect(f"nats://127.0.0.1:{free_ports(1)[0]}", token="any", timeout=0.2)


def test_a_closed_client_refuses_calls(cluster):
    client = graphtide.connect(cluster.folder)
    client.close()
    client.close()
    with pytest.raises(Unavailable, match="closed"):
        client.remove_vertices([1])


@on_loop
async def test_threads_may_share_a_blocking_client(cluster):
    def use(client, number):
        ids = np.arange(number, 3 * number)
        np.testing.assert_array_equal(client.read(ids).embeddings, rows_at(ids, 0))
        return client.remove_vertices([number])

    def share():
        with graphtide.connect(cluster.folder) as client, ThreadPoolExecutor(16) as threads:
            return set(threads.map(lambda number: use(client, number), range(200)))

    async with joined_worker(cluster):
        assert len(await asyncio.to_thread(share)) == 200


@on_loop
async def test_what_was_seen_binds_a_replacement_worker_and_another_client(cluster):
    async with graphtide.connect_async(cluster.folder) as first:
        async with joined_worker(cluster) as worker:
            worker.publish(9)
            assert (await first.read([1], at_least=9)).positions == [9]
        async with (
            joined_worker(cluster) as worker,
            graphtide.connect_async(cluster.folder, seen=first.seen()) as second,
            graphtide.connect_async(cluster.folder) as stranger,
        ):
            assert (await stranger.read([1])).positions == [0]
            for client in (first, second):
                with pytest.raises(Unavailable):
                    await client.read([1], timeout=0.2)
            worker.publish(10)
            for client in (first, second):
                assert (await client.read([1])).positions == [10]


@on_loop
async def test_a_caller_may_reuse_its_ids_at_once(cluster):
    async with joined_worker(cluster), graphtide.connect_async(cluster.folder) as client:
        for turns in range(3):  # before the read has begun, while it gathers, and between pieces
            ids = np.full(20_000 if turns == 2 else 1, 5)
            reads = asyncio.gather(client.read(ids), client.read([7]))
            for _ in range(turns):
                await asyncio.sleep(0)
            ids[:] = -1
            own, bystanders = await reads
            np.testing.assert_array_equal(own.embeddings, rows_at(np.full(len(ids), 5), 0))
            np.testing.assert_array_equal(bystanders.embeddings, rows_at(np.array([7]), 0))


@pytest.mark.parametrize(
    "write",
    [
        lambda client, ids, rows: client.add_edges(ids, ids, ids),
        lambda client, ids, rows: client.remove_edges(ids, ids),
        lambda client, ids, rows: client.set_features(ids, rows),
        lambda client, ids, rows: client.remove_vertices(ids),
        lambda client, ids, rows: client.write(Updates(ids, ids, ids, ids, rows)),
        lambda client, ids, rows: client.write(pa.table({"src": ids, "dst": ids})),
    ],
)
@on_loop
async def test_a_caller_may_reuse_what_it_writes_at_once(cluster, write, monkeypatch):
    async def send_back(self, record, *_):
        return record

    monkeypatch.setattr(LogWriter, "write", send_back)
    ids, rows = np.array([2]), np.ones((1, 2), np.float32)
    async with graphtide.connect_async(cluster.folder) as client:
        expected = await write(client, ids, rows)
        writing = asyncio.create_task(write(client, ids, rows))
        ids[:], rows[:] = 1, 0
        assert await writing == expected


@on_loop
async def test_bad_input_fails_only_its_own_call_when_it_is_awaited(cluster):
    async with graphtide.connect_async(cluster.folder) as client:
        calls = client.read([-1]), client.add_edges(1, 2), client.add_edges([1], [2])
        outcomes = await asyncio.gather(*calls, return_exceptions=True)
        assert [isinstance(each, InvalidInput) for each in outcomes] == [True, True, False]


@on_loop
async def test_a_plain_array_is_refused_for_all_that_a_list_is(cluster):
    ids = np.array([5, 7])
    async with graphtide.connect_async(cluster.folder) as client:
        for bad, timeout in (ids - 6, 1), (ids[None], 1), (ids / 2, 1), (ids, -1), (ids, np.nan):
            with pytest.raises(InvalidInput):
                await client.read(bad, timeout=timeout)
        with pytest.raises(InvalidInput, match="another event loop"):
            await asyncio.to_thread(lambda: asyncio.run(client.read(ids)))
    with pytest.raises(Unavailable, match="closed"):
        await client.read(ids)


@on_loop
async def test_writes_in_flight_are_bounded_and_the_backlog_is_counted(cluster, monkeypatch):
    monkeypatch.setattr("graphtide.log.writer.MAX_PENDING_BYTES", 100)
    async with graphtide.connect_async(cluster.folder) as client:
        calls = [client.remove_vertices([1]) for _ in range(3)]  # of 34 bytes
        calls.append(client.read([1], at_least=2**60, timeout=0.2))
        ending = asyncio.gather(*calls, return_exceptions=True)
        await asyncio.sleep(0)
        assert client.backlog == Backlog(write_bytes=68, reads=1)
        assert list(map(type, await ending)) == [int, int, graphtide.Overloaded, Unavailable]
        assert client.backlog == Backlog()


@on_loop
async def test_a_swamped_client_refuses_unnamed_writes_without_copying_them(cluster, monkeypatch):
    async with graphtide.connect_async(cluster.folder) as client:
        position = await client.remove_vertices([1], writer="swamped", sequence=1)
        monkeypatch.setattr(LogWriter, "why_swamped", "a flood")
        assert await client.remove_vertices([1], writer="swamped", sequence=1) == position
        monkeypatch.setattr("graphtide.client.methods.check", None)
        with pytest.raises(graphtide.Overloaded, match="a flood; the write was not applied"):
            await client.remove_vertices([1])


def test_a_write_that_a_server_keeps_refusing_says_why(cluster, monkeypatch):
    monkeypatch.setattr("graphtide.log.sequencer_client.subject_for", lambda _: "forbidden")
    with (
        graphtide.connect(cluster.folder, token=narrow(cluster.token, Role.WRITE)) as client,
        pytest.raises(OutcomeUnknown, match=r"Permissions Violation.*forbidden"),
    ):
        client.remove_vertices([1], timeout=2)


@pytest.mark.parametrize("scenario", forks.SCENARIOS)
@on_loop
async def test_forking(cluster, scenario):
    """In a process of its own, so that children can exit as real ones do, finalisers and all."""
    quiet = "-Wignore:This process (pid=:DeprecationWarning"  # 3.12's, of any fork beside a thread
    async with joined_worker(cluster) as worker:
        worker.publish(9)
        command = [sys.executable, quiet, forks.__file__, scenario, cluster.folder]
        run = await asyncio.to_thread(subprocess.run, command, capture_output=True, timeout=60)
    assert (run.stderr.decode(), run.returncode) == ("", 0)


@on_loop
async def test_a_client_refuses_another_loop_at_once(cluster):
    async with graphtide.connect_async(cluster.folder) as client:
        with pytest.raises(InvalidInput, match="another event loop"):
            await asyncio.to_thread(asyncio.run, client.remove_vertices([1], timeout=1))


@on_loop
async def test_reads_carry_on_while_the_log_is_unreachable(cluster):
    async with joined_worker(cluster), graphtide.connect_async(cluster.folder) as client:
        await client.read([1])
        cluster.signal(signal.SIGSTOP, *NODES)
        try:
            with pytest.raises(OutcomeUnknown) as unknown:
                await client.remove_vertices([1], timeout=1)
            assert (await client.read([1])).positions == [0]
        finally:
            cluster.signal(signal.SIGCONT, *NODES)
        await client.remove_vertices(
            [1], writer=unknown.value.writer, sequence=unknown.value.sequence
        )
