import asyncio
import os
import socket
import ssl
import threading
import time
from contextlib import asynccontextmanager

import numpy as np
import pytest

from graphtide.node import listener
from graphtide.node.worker.threads import cpu_s
from graphtide.protocol import reads
from graphtide.protocol.partition import UNKEYED, Partitioner
from graphtide.protocol.reads import BUSY, BUSY_AFTER_S, MAX_IDS, REQUEST, Answer
from graphtide.system.certificates import new_admin_token
from graphtide.system.tls import client_context
from tests.client.fakes import TOKEN, FakeWorker, RawClient, ids_of, on_loop, until
from tests.keys import PARTITIONER

OWNED = ids_of(0, 2, MAX_IDS)
TLS_TOKEN = new_admin_token(is_encrypted=True)


@pytest.fixture(params=[TOKEN, TLS_TOKEN], ids=["plain", "tls"])
def token(request):
    return request.param


@asynccontextmanager
async def serving(token):
    worker = await FakeWorker(0, 2, token).start()
    clients = []

    async def connect(greet=True):
        client = RawClient(
            await asyncio.open_connection("127.0.0.1", worker.port, ssl=client_context(token))
        )
        clients.append(client)
        if greet:
            client.writer.write(reads.encode_greeting(token, 0, 0, PARTITIONER))
            assert (await client.answer())[0] == Answer.STATUS
        return client

    try:
        yield worker, connect
    finally:
        worker.kill()
        for client in clients:
            client.writer.transport.abort()


def owned_negative_id():
    ids = -np.arange(1, 50)
    return ids[PARTITIONER.owners(ids, 2) == 0][:1]


@pytest.mark.parametrize(
    ("greet", "sent", "reason"),
    [
        (False, b"GET / HTTP/1.1\r\n" * 10, b"protocol"),
        (
            False,
            reads.encode_greeting("guess", 0, 0, PARTITIONER) + reads.encode_read(OWNED[:1]),
            b"token",
        ),
        (False, (0, 0, Partitioner.seeded(987)), b"another cluster"),
        (False, (0, 0, UNKEYED), b"another cluster"),
        (False, (0, 1, PARTITIONER), b"partition 0 of replica 0"),
        (False, (1, 0, PARTITIONER), b"partition 0 of replica 0"),
        (True, REQUEST.pack(MAX_IDS + 1, False, 0, 0), b"limit"),
        (True, b"\xff" * 100, b"limit"),
        (True, reads.encode_read(ids_of(1, 2, 1)), b"another partition"),
        (True, reads.encode_read(owned_negative_id()), b"negative"),
    ],
    ids=[
        *("http", "token", "cluster", "unkeyed", "partition", "replica"),
        *("size", "garbage", "foreign id", "negative id"),
    ],
)
@on_loop
async def test_a_bad_request_is_refused_and_harms_no_other_client(greet, sent, reason, token):
    async with serving(token) as (worker, connect):
        good, bad = await connect(), await connect(greet)
        bad.writer.write(reads.encode_greeting(token, *sent) if isinstance(sent, tuple) else sent)
        good.writer.write(reads.encode_read(OWNED[5:9]))
        kind, _, text = await bad.answer()
        assert kind == Answer.REFUSED
        assert reason in text
        assert await bad.reader.read() == b""
        await good.expect_rows(OWNED[5:9])
        assert [ids.tolist() for ids in worker.calls] == [OWNED[5:9].tolist()]


@on_loop
async def test_requests_may_arrive_a_byte_at_a_time(token):
    async with serving(token) as (_, connect):
        client = await connect(greet=False)
        for byte in reads.encode_greeting(token, 0, 0, PARTITIONER) + reads.encode_read(OWNED[:2]):
            client.writer.write(bytes([byte]))
            await asyncio.sleep(0.001)
        assert (await client.answer())[0] == Answer.STATUS
        await client.expect_rows(OWNED[:2])


@on_loop
async def test_a_read_past_its_deadline_is_answered_in_its_place_and_costs_nothing(token):
    async with serving(token) as (worker, connect):
        client = await connect()
        deadlines_s = client.clock_s + 600, client.clock_s, client.clock_s + 600
        for place, deadline_s in enumerate(deadlines_s):
            client.writer.write(reads.encode_read(OWNED[[place]], deadline_s=deadline_s))
        await client.expect_rows(OWNED[[0]])
        assert await client.answer() == (Answer.EXPIRED, 0, b"")
        await client.expect_rows(OWNED[[2]])
        assert OWNED[1] not in np.concatenate(worker.calls)
        assert worker.server.counters.expired_ids == 1


@pytest.mark.parametrize(("clients", "size", "reads_each"), [(1, MAX_IDS, 8), (4, 1, 1)])
@on_loop
async def test_answers_say_when_reads_keep_queueing(clients, size, reads_each, token):
    """Behind the same client's, or behind those of others who each have only one in flight."""

    async def flags_of(client, count):
        client.writer.write(reads.encode_read(OWNED[:size]) * count)
        return [await client.expect_rows(OWNED[:size]) or client.flags for _ in range(count)]

    async def read_until_busy(client):
        while not is_busy.is_set():
            if BUSY in await flags_of(client, reads_each):
                is_busy.set()

    async with serving(token) as (worker, connect), asyncio.timeout(20):
        connected, is_busy = [await connect() for _ in range(clients)], asyncio.Event()
        worker.seconds_per_id = 0.03 / size
        await asyncio.gather(*map(read_until_busy, connected))
        worker.seconds_per_id = 0
        while await flags_of(connected[0], 1) != [0]:
            size = 1
            await asyncio.sleep(0.01)


@on_loop
async def test_one_stall_is_no_overload():
    async with serving(TOKEN) as (worker, connect):
        stalling, other = await connect(), await connect()
        worker.seconds_per_id = 3 * BUSY_AFTER_S
        stalling.writer.write(reads.encode_read(OWNED[:1]))
        await until(lambda: worker.calls)
        other.writer.write(reads.encode_read(OWNED[:1]))
        await other.expect_rows(OWNED[:1])
        assert other.flags == 0


@pytest.mark.parametrize("ids", [OWNED, OWNED[:1]], ids=["many ids", "few ids"])
@on_loop
async def test_the_threads_keep_to_their_share_of_a_core_whatever_an_id_costs(ids):
    async with serving(TOKEN) as (worker, connect):
        client, thread = await connect(), worker.server.threads._threads[0].native_id
        worker.server.threads.set_core_share(0.05)
        began_s, before_s = time.monotonic(), cpu_s(thread)
        while cpu_s(thread) - before_s < 0.03:
            client.writer.write(reads.encode_read(ids))
            await client.expect_rows(ids)
        assert time.monotonic() - began_s > 0.03 / 0.05 / 2


@on_loop
async def test_reads_are_answered_however_small_their_share():
    async with serving(TOKEN) as (worker, connect):
        client = await connect()
        worker.server.threads.set_core_share(1e-7)  # alone, that would be minutes for each read
        for _ in range(3):
            client.writer.write(reads.encode_read(OWNED))
            await asyncio.wait_for(client.expect_rows(OWNED), 10)


@on_loop
async def test_a_client_that_does_not_read_is_not_served_until_it_does(token):
    async with serving(token) as (worker, connect):
        slow, other = await connect(), await connect()
        slow.writer.get_extra_info("socket").setsockopt(
            socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17
        )
        slow.writer.write(reads.encode_read(OWNED) * 2000)  # 64 MiB, for 128 MiB of answers
        for _ in range(2000):
            other.writer.write(reads.encode_read(OWNED[:1]))
            await other.expect_rows(OWNED[:1])
        assert worker.server.counters.ids < 500 * MAX_IDS
        assert token == TLS_TOKEN or slow.writer.transport.get_write_buffer_size() > 0
        for _ in range(2000):
            await slow.expect_rows(OWNED)


@on_loop
async def test_a_watch_ends_when_another_thread_publishes(monkeypatch, token):
    monkeypatch.setattr("graphtide.node.reads.server.BEAT_S", 600)
    async with serving(token) as (worker, connect):
        client = await connect()
        client.writer.write(reads.encode_watch(7) + reads.encode_read(OWNED[:1]))
        await client.expect_rows(OWNED[:1])
        threading.Thread(target=worker.publish, args=[8]).start()
        assert await client.answer() == (Answer.STATUS, 8, b"")


@on_loop
async def test_a_watch_ends_at_the_next_heartbeat_if_nothing_is_published(token):
    async with serving(token) as (_, connect):
        client = await connect()
        client.writer.write(reads.encode_watch(7))
        assert await client.answer() == (Answer.STATUS, 0, b"")


@on_loop
async def test_silent_strangers_cannot_keep_a_client_out(monkeypatch):
    monkeypatch.setattr(listener, "MAX_STRANGERS", 256)
    async with serving(TOKEN) as (_, connect):
        strangers = [await connect(greet=False) for _ in range(listener.MAX_STRANGERS + 1)]
        client = await connect()
        client.writer.write(reads.encode_read(OWNED[:1]))
        await client.expect_rows(OWNED[:1])
        await until(strangers[0].reader.at_eof)


@on_loop
async def test_tls_has_the_settings_of_the_other_ports_and_a_broken_record_harms_no_other():
    async with serving(TLS_TOKEN) as (worker, connect):
        good, bad = await connect(), await connect()
        assert good.writer.get_extra_info("ssl_object").version() == "TLSv1.3"
        os.write(bad.writer.get_extra_info("socket").fileno(), b"\x17\x03\x03\x00\x20" + bytes(32))
        await until(lambda: len(worker.server._clients) == 1)
        good.writer.write(reads.encode_read(OWNED))
        await good.expect_rows(OWNED)
        older = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        older.check_hostname, older.verify_mode = False, ssl.CERT_NONE
        older.maximum_version = ssl.TLSVersion.TLSv1_2
        with pytest.raises(OSError):
            await asyncio.open_connection("127.0.0.1", worker.port, ssl=older)
