"""A real worker behind a read server, checked bit for bit."""

import asyncio
import ctypes
import os
import socket
import struct
import subprocess
import sys
from contextlib import asynccontextmanager
from functools import cache
from select import POLLIN
from subprocess import PIPE

import numpy as np
import pytest

from graphtide import Op, Updates
from graphtide.dataflow.operators.cache import CacheTuning
from graphtide.dataflow.worker import Tuning
from graphtide.model.files import load_model, stand_in
from graphtide.node.reads import threads
from graphtide.node.reads.server import ReadServer
from graphtide.node.reads.source import ViewSource, compile_source
from graphtide.node.worker import freshness
from graphtide.node.worker.threads import cpu_s
from graphtide.node.worker.view import ServedView
from graphtide.protocol import reads
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.reads import MAX_IDS, REQUEST, STALE, UNPUBLISHED, Answer
from graphtide.protocol.updates import check
from graphtide.system.tls import client_context
from graphtide_lab.runners.simulator.replica import Replica
from graphtide_lab.runners.simulator.trial import churn
from tests.client.fakes import TOKEN, RawClient, on_loop, until
from tests.dataflow.test_threads import on_one_core
from tests.node.reads.test_serving import token as token

IDS = np.arange(2000)
OWNED, FOREIGN = (IDS[UNKEYED.owners(IDS, 2) == owner] for owner in range(2))
NEGATIVE = -IDS[1:][UNKEYED.owners(-IDS[1:], 2) == 0]


@cache
def history():
    """A model whose rows are padded, batches, and the embeddings after each of them."""
    model = load_model(stand_in(10))
    threads.compile_threads()
    compile_source(model)
    return model, *on_one_core(model, churn(np.random.default_rng(1), IDS, 10, 40), IDS)


class Rig:
    def __init__(self, cores, token):
        model, self.batches, self.expected = history()
        self.replica, self.view = Replica(model, 2, 0, cores=cores), ServedView()
        self.view.worker = self.replica.workers[0]
        self.server = ReadServer(lambda: self.view.published, token, (0, 0), 2, UNKEYED, 10, cores)
        ViewSource(self.view.worker.reader, self.view.fresh_until_s, self.server.threads)
        self.token, self.clients = token, []

    def advance(self):
        self.replica.log.batches.append(self.batches[len(self.replica.log.batches)])
        self.replica.run_until_quiet()
        self.server.notify_published()

    async def connect(self, receive_bytes=1 << 20):
        raw, context = socket.socket(), client_context(self.token)
        raw.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_bytes)
        raw.connect(("127.0.0.1", self.port))
        streams = asyncio.open_connection(sock=raw, ssl=context, server_hostname=context and "")
        self.clients.append(client := RawClient(await streams))
        client.writer.write(reads.encode_greeting(self.token, 0, 0))
        assert (await client.answer())[0] == Answer.STATUS
        return client

    async def read_some(self, client):
        client.writer.write(reads.encode_read(OWNED[:3]))
        await self.expect_rows(client, OWNED[:3])

    async def expect_rows(self, client, ids):
        kind, position, rows = await client.answer()
        assert (kind, rows) == (Answer.ROWS, self.expected[position][ids].tobytes())
        return position


@asynccontextmanager
async def serving(cores=1, token=TOKEN, read_index=1):
    rig = Rig(cores, token)
    rig.port = await rig.server.start("127.0.0.1")
    rig.advance()
    rig.view.record_read_index(freshness.boot_time_s(), read_index)
    try:
        yield rig
    finally:
        rig.server.close()
        for client in rig.clients:
            client.writer.transport.abort()


@pytest.mark.slow
@pytest.mark.parametrize("cores", [1, 3])
@on_loop
async def test_reads_are_exact_and_in_order_while_windows_run(cores, token):
    async def keep_reading(client, random):
        positions = [0]
        while positions[-1] < len(rig.batches):
            wanted = [random.choice(OWNED, random.integers(1, 900)) for _ in range(3)]
            client.writer.write(b"".join(map(reads.encode_read, wanted)))
            positions += [await rig.expect_rows(client, ids) for ids in wanted]
        assert positions == sorted(positions)

    async with serving(cores, token) as rig, asyncio.TaskGroup() as tasks:
        for seed, client in enumerate([await rig.connect() for _ in range(4)]):
            tasks.create_task(keep_reading(client, np.random.default_rng(seed)))
        for _ in rig.batches[1:]:
            await asyncio.to_thread(rig.advance)
        assert rig.server.counters.reads > len(rig.batches)


@on_loop
async def test_other_threads_help_with_a_dear_read():
    model, random = load_model(stand_in(128)), np.random.default_rng(0)
    compile_source(model)
    replica, view = Replica(model, 1, 0, Tuning(memo_bytes=0, cache=CacheTuning(0))), ServedView()
    view.worker = worker = replica.workers[0]
    server = ReadServer(lambda: view.published, TOKEN, (0, 0), 1, UNKEYED, 128, 3)
    ViewSource(worker.reader, view.fresh_until_s, server.threads)
    replica.log.batches = [
        check(Updates(Op.SET_FEATURES, IDS, features=random.random((len(IDS), 128))), model.schema),
        check(Updates(Op.ADD_EDGE, *random.choice(IDS, (2, 200 * len(IDS)))), model.schema),
    ]
    replica.run_until_quiet()
    view.record_read_index(freshness.boot_time_s(), 2)
    client = RawClient(await asyncio.open_connection("127.0.0.1", await server.start("127.0.0.1")))
    try:
        client.writer.write(reads.encode_greeting(TOKEN, 0, 0))
        await client.answer()
        for _ in range(50):  # helpers need free cores, which a crowded machine seldom has
            began_s = np.array([*map(cpu_s, server.threads.native_ids)])
            client.writer.write(reads.encode_read(ids := random.choice(IDS, MAX_IDS - 1)))
            assert (await client.answer())[2] == worker.read(ids)[1].tobytes()
            spent_s = np.array([*map(cpu_s, server.threads.native_ids)]) - began_s
            if spent_s.max() < 0.7 * spent_s.sum():
                return
        pytest.fail("one thread did nearly all of each read")
    finally:
        server.close()
        client.writer.transport.abort()


@on_loop
async def test_no_two_threads_share_a_cpu_and_none_is_left_out():
    def owned():
        return sorted(
            cpu for it in rig.server.threads.native_ids for cpu in os.sched_getaffinity(it)
        )

    cpus = sorted(os.sched_getaffinity(0))
    async with serving(min(3, len(cpus))) as rig:
        await until(lambda: owned() == cpus)
        assert sorted(os.sched_getaffinity(0)) == cpus


@on_loop
async def test_a_window_is_not_published_under_a_read_in_progress():
    async with serving() as rig:
        gate = rig.view.worker.reader.gate
        gate[1] += 1  # as `enter` does
        window = asyncio.create_task(asyncio.to_thread(rig.advance))
        await until(lambda: gate[0] == 0)
        await asyncio.sleep(0.1)
        published = rig.view.worker.published
        gate[1] -= 1
        await window
        assert (published, rig.view.worker.published) == (1, 2)


@on_loop
async def test_rows_are_marked_when_their_read_index_is_old_and_until_a_newer_one_is_reached(
    monkeypatch,
):
    async def is_marked():
        await rig.read_some(client)
        return client.flags & STALE

    monkeypatch.setattr(freshness, "FRESH_FOR_S", 0.0)
    async with serving() as rig:
        client = await rig.connect()
        assert await is_marked()
        monkeypatch.setattr(freshness, "FRESH_FOR_S", 1000.0)
        rig.view.record_read_index(freshness.boot_time_s(), 2)
        assert await is_marked()
        rig.advance()
        await asyncio.sleep(0.01)  # for the loop to hear of it
        assert not await is_marked()


@pytest.mark.parametrize(
    ("sent", "reason"),
    [
        (reads.encode_read(np.append(OWNED[:5], FOREIGN[0])), b"another partition"),
        (reads.encode_read(NEGATIVE[:1]), b"negative"),
        (reads.encode_read(np.resize(OWNED, MAX_IDS + 1)), b"limit"),
        (b"\xff" * 100, b"limit"),
    ],
    ids=["foreign id", "negative id", "size", "garbage"],
)
@on_loop
async def test_a_bad_request_is_refused_after_the_good_one_before_it(sent, reason, token):
    async with serving(token=token) as rig:
        client = await rig.connect()
        client.writer.write(reads.encode_read(OWNED) + sent)
        await rig.expect_rows(client, OWNED)
        kind, _, text = await client.answer()
        assert kind == Answer.REFUSED and reason in text
        await rig.connect()


@on_loop
async def test_half_a_request_waits_for_its_rest_and_a_watch_may_come_between_reads(token):
    async with serving(token=token) as rig:
        client, read = await rig.connect(), reads.encode_read(OWNED)
        for cut in (3, REQUEST.size, len(read) - 1):
            client.writer.write(read + read[:cut])
            await rig.expect_rows(client, OWNED)
            client.writer.write(read[cut:])
            await rig.expect_rows(client, OWNED)
            await rig.read_some(client)
        client.writer.write(read + reads.encode_watch(1) + read)
        answers = sorted([await client.answer() for _ in range(3)])
        rows = Answer.ROWS, 1, rig.expected[1][OWNED].tobytes()
        assert answers == [rows, rows, (Answer.STATUS, 1, b"")]
        await rig.read_some(client)


@on_loop
async def test_a_client_that_does_not_read_holds_up_nobody_and_loses_no_byte(token):
    async with serving(token=token) as rig:
        slow, other = await rig.connect(receive_bytes=4096), await rig.connect()
        served = next(iter(rig.server._clients.values())).caller.socket
        served.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 15)  # less than one answer
        wanted = [np.resize(np.roll(OWNED, shift), MAX_IDS) for shift in range(20)]
        slow.writer.write(b"".join(map(reads.encode_read, wanted)))
        await until(lambda: rig.server.threads._connections["outbox_bytes"].any())
        await rig.read_some(other)
        assert rig.server.counters.ids < len(wanted) * MAX_IDS
        for ids in wanted:
            await rig.expect_rows(slow, ids)


@on_loop
async def test_a_client_that_hangs_up_is_forgotten(token):
    async with serving(token=token) as rig:
        (await rig.connect()).writer.close()
        await until(lambda: not rig.server._clients)
        await rig.connect()  # which gets the same descriptor


@on_loop
async def test_clients_that_reset_their_connections_in_the_middle_harm_no_other(token):
    async with serving(3, token) as rig:
        other = await rig.connect()
        for count in range(40):
            rude = (await rig.connect(receive_bytes=4096)).writer
            rude.write(reads.encode_read(OWNED) * count)
            await asyncio.sleep(0)
            at_once = struct.pack("ii", 1, 0)
            rude.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, at_once)
            rude.transport.abort()
            await rig.read_some(other)
        await until(lambda: len(rig.server._clients) == 1)


@on_loop
async def test_a_thread_that_fails_reaches_the_handler_that_crashes_the_process(monkeypatch):
    """An orderly exit would wait for the dataflow's thread, and that for its peers."""
    failures = []
    asyncio.get_running_loop().set_exception_handler(lambda _, it: failures.append(it))
    monkeypatch.setattr(threads, "_serve", lambda *_: 1 / 0)
    server = ReadServer(lambda: None, TOKEN, (0, 0), 1, UNKEYED, 1)
    await until(lambda: failures)
    server.close()
    assert isinstance(failures[0]["exception"], ZeroDivisionError)


@on_loop
async def test_nothing_is_shown_until_the_worker_has_all_that_was_acknowledged_before_it_began():
    async with serving(read_index=2) as rig:
        client = await rig.connect()
        client.writer.write(reads.encode_read(OWNED[:3]))
        assert await client.answer() == (Answer.ROWS, UNPUBLISHED, b"")
        client.writer.write(reads.encode_watch(0))
        rig.advance()
        while await client.answer() != (Answer.STATUS, 2, b""):
            client.writer.write(reads.encode_watch(0))
        await rig.read_some(client)


CLIENT = """
import socket, sys
from graphtide.protocol import reads
from graphtide.system import tls
token, port, request = sys.argv[1], int(sys.argv[2]), bytes.fromhex(sys.argv[3])
link = tls.as_client(socket.create_connection(("127.0.0.1", port)), token)
link.sendall(reads.encode_greeting(token, 0, 0))
answers = link.makefile("rb")
answers.read(reads.ANSWER.size)
print(flush=True)
input()
link.sendall(request)
print(answers.read(reads.ANSWER.size)[0], flush=True)
"""


@on_loop
async def test_a_read_of_a_new_position_is_answered_while_the_interpreter_is_locked(token):
    async with serving(token=token) as rig:
        arguments = token, str(rig.port), reads.encode_read(OWNED[:3]).hex()
        command = [sys.executable, "-c", CLIENT, *arguments]
        with subprocess.Popen(command, stdin=PIPE, stdout=PIPE) as client:  # noqa: ASYNC220
            await asyncio.to_thread(client.stdout.readline)
            rig.advance()
            holding = ctypes.PyDLL(None)  # its functions keep the lock
            holding.write(client.stdin.fileno(), b"\n", 1)
            assert holding.poll((ctypes.c_int * 2)(client.stdout.fileno(), POLLIN), 1, 20_000) == 1
            assert int(client.stdout.readline()) == Answer.ROWS
