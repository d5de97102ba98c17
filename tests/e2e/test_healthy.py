"""The promises on a cluster in which nothing fails, though clients misbehave."""

import asyncio
import contextlib
import socket
import subprocess
import sys
from collections.abc import Iterator

import numpy as np
import pytest

import graphtide
from graphtide import Updates
from graphtide.cluster.config import ClusterConfig, load_config
from graphtide.cluster.layout import ClusterFolder
from graphtide.log.connection import connect
from graphtide.log.writer import LogWriter
from tests.cluster.waiting import eventually, listening
from tests.e2e.rig import IDS, PATIENCE_S, WIDTH, Rig, open_rig

pytestmark = pytest.mark.quick_cluster

WRITE_ONE_EDGE = """
import sys, graphtide
with graphtide.connect(sys.argv[1]) as client:
    print(client.add_edges([0], [2**63 - 1], 1, writer="orders", sequence=41))
"""


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with open_rig(tmp_path_factory.mktemp("healthy"), workers=3) as rig:
        yield rig


def config_of(rig: Rig) -> ClusterConfig:
    return load_config(ClusterFolder.at(rig.folder).config_file)


def python(*arguments: object) -> str:
    command = [sys.executable, *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def test_reads_are_exact_at_their_positions_while_all_four_ops_stream(rig: Rig) -> None:
    results = [rig.read()]
    with rig.streaming():
        while len(results) < 40:
            results.append(rig.read(at_least=results[-1].positions.max() + 1))
    rig.check(results)
    rig.check_all_is_there()


def test_repeated_and_unknown_ids_are_answered_in_order(rig: Rig) -> None:
    ids = np.array([IDS[5], 12345, IDS[5], IDS[0], 12345])
    rig.check([rig.read(ids, at_least=rig.write())], ids)


def test_a_quiet_cluster_stays_fresh(rig: Rig) -> None:
    rig.read(at_least=rig.write())
    with pytest.raises(graphtide.Unavailable):  # which lets more than the promised 2 s go by
        rig.client.read(IDS, at_least=rig.position + 1000, timeout=2.5)
    eventually(lambda: not rig.read().stale.any())


def test_a_batch_repeated_from_a_new_process_is_applied_once(rig: Rig) -> None:
    position = int(python("-c", WRITE_ONE_EDGE, rig.folder))
    rig.note(position, Updates([0], [0], [2**63 - 1], [1]))
    rig.write()
    assert int(python("-c", WRITE_ONE_EDGE, rig.folder)) == position
    rig.write()
    rig.check_all_is_there()


def test_the_asyncio_client_has_many_calls_in_flight(rig: Rig) -> None:
    batches = [rig.batch() for _ in range(30)]

    async def write_and_read() -> tuple[list[int], list[graphtide.ReadResult]]:
        async with graphtide.connect_async(rig.folder, timeout=PATIENCE_S) as client:
            positions = await asyncio.gather(*(client.write(batch) for batch in batches))
            return positions, await asyncio.gather(
                *(client.read(IDS, at_least=p) for p in positions)
            )

    positions, results = asyncio.run(write_and_read())
    for index in np.argsort(positions):
        rig.note(positions[index], batches[index])
    for position, result in zip(positions, results, strict=True):
        assert (result.positions >= position).all()
        rig.check([result])


@pytest.mark.parametrize(
    "updates",
    [
        Updates([0, 2], IDS[:2], IDS[2:4], [0, 0], np.full((2, WIDTH), np.nan)),
        Updates([0, 2], IDS[:2], IDS[2:4], [0, 0], np.full((2, WIDTH), 1e5)),
        Updates([0, 2], IDS[:2], IDS[2:4], [0, 0], np.ones((2, WIDTH + 1))),
        Updates([0, 0], [IDS[0], -1], IDS[2:4], [0, 0]),
        Updates([0, 5], IDS[:2], IDS[2:4], [0, 0]),
        Updates([0, 0], IDS[:2], IDS[2:3], [0, 0]),
        Updates(*np.zeros((4, 2_000_000), np.int64)),
    ],
    ids=["nan", "too large", "wrong width", "negative id", "unknown op", "ragged", "oversized"],
)
def test_a_bad_batch_is_refused_whole(rig: Rig, updates: Updates) -> None:
    with pytest.raises(graphtide.InvalidInput):
        rig.client.write(updates)
    rig.write()
    rig.check_all_is_there()


def test_a_wrong_token_is_refused(rig: Rig) -> None:
    with pytest.raises(graphtide.Unauthorized):
        graphtide.connect(config_of(rig).urls, token="wrong")


def test_malformed_records_in_the_log_wedge_no_worker(rig: Rig) -> None:
    async def write_junk() -> None:
        config = config_of(rig)
        log = await connect(config.urls, config.token)
        for size in (1, 24, 5000):  # one for each worker
            await LogWriter(log).write(np.random.default_rng(0).bytes(size), None, None, PATIENCE_S)
        await log.close()

    asyncio.run(write_junk())
    rig.write()
    rig.check_all_is_there()


def test_garbage_on_every_port_disturbs_no_process(rig: Rig) -> None:
    config = config_of(rig)
    ports = [port for _, port in listening(rig.folder)]
    assert len(ports) > 3 * len(config.log_nodes) + 2 * len(config.worker_nodes)
    garbage = [b"", b"\xff" * 64, b"GET / HTTP/1.1\r\n\r\n", np.random.default_rng(0).bytes(20_000)]

    def processes_and_epoch() -> object:
        pids = [sorted(rig.node(node.name).pids) for node in config.nodes]
        return pids, rig.worker("worker-0").epoch

    before = processes_and_epoch()
    with contextlib.ExitStack() as strangers:
        for port in ports:
            for junk in garbage:
                stranger = strangers.enter_context(socket.create_connection(("127.0.0.1", port)))
                with contextlib.suppress(ConnectionError):  # it may hang up on us at any time
                    stranger.sendall(junk)
        rig.write()
        rig.check_all_is_there()
    rig.write()
    rig.check_all_is_there()
    assert processes_and_epoch() == before


def test_verify_finds_nothing_wrong(rig: Rig) -> None:
    with rig.streaming():
        assert "All 3 workers are right" in python("-m", "graphtide", "verify", "--dir", rig.folder)


def test_a_client_that_is_left_open_has_no_thread_running_when_the_interpreter_ends(rig: Rig):
    program = f"""
import atexit, threading
atexit.register(lambda: print([thread.name for thread in threading.enumerate()]))
import graphtide
client = graphtide.connect({str(rig.folder)!r})
atexit.register(lambda: print(len(client.read([1]).stale)))
"""
    assert python("-c", program).splitlines() == ["1", "['MainThread']"]
