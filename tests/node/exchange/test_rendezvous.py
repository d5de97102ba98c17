"""Whoever lacks the token cannot come between two workers, nor keep them apart."""

import asyncio
import contextlib
import os
import socket
from datetime import UTC, datetime

import pytest

from graphtide.node.exchange.rendezvous import Rendezvous, _local_name
from graphtide.node.worker.stragglers.links import probe
from graphtide.system import certificates, tls
from graphtide.system.certificates import new_admin_token
from tests.client.fakes import on_loop, until

HOST, ELSEWHERE = "127.0.0.1", "localhost"  # under the second name, a worker has no Unix socket
TOKEN = new_admin_token(is_encrypted=True)
OTHER_USER = 4242

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="acts as another user")


@contextlib.asynccontextmanager
async def meeting(token, port=0):
    """Worker 0 waits for worker 1. Yields its port, and a call with which worker 1 dials."""
    first, second = Rendezvous(HOST, port, token), Rendezvous(HOST, 0, token)
    tasks = [asyncio.create_task(each.listen()) for each in (first, second)]
    waiting = asyncio.create_task(first.meet(1, 0, {1: (HOST, second.port)}))

    def dial(address):
        tasks.append(asyncio.create_task(second.meet(1, 1, {0: address})))
        return tasks[-1]

    try:
        async with asyncio.timeout(60):
            yield first.port, waiting, dial
    finally:
        for task in (*tasks, waiting):
            task.cancel()


@contextlib.contextmanager
def acting_as(user):
    own = os.geteuid()
    os.seteuid(user)
    try:
        yield
    finally:
        os.seteuid(own)


def listening_as(user, address):
    listening = socket.socket(socket.AF_UNIX)
    listening.bind(_local_name(address))
    with acting_as(user):
        listening.listen()
    return listening


def calling_as(user, port):
    caller = socket.socket(socket.AF_UNIX)
    with acting_as(user):
        caller.connect(_local_name((HOST, port)))
    return caller


class Tap:
    """Passes each connection on to a new one of its own."""

    def __init__(self, connect):
        self._connect, self.ended, self.said = connect, 0, bytearray()

    async def __call__(self, reader, writer):
        far_reader, far_writer = await self._connect()
        there = self._copy(reader, far_writer, self.said)
        await asyncio.gather(there, self._copy(far_reader, writer, bytearray()))
        self.ended += 1

    async def _copy(self, reader, writer, record):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1024):
                record += data
                writer.write(data)


@pytest.mark.slow
@pytest.mark.parametrize("far_side", ["tls", "unix"])
@on_loop
async def test_greetings_that_are_passed_on_to_another_connection_are_refused(far_side):
    async with meeting(TOKEN) as (port, waiting, dial):
        connect = {
            "tls": lambda: asyncio.open_connection(HOST, port, ssl=tls.client_context(TOKEN)),
            "unix": lambda: asyncio.open_unix_connection(sock=calling_as(os.geteuid(), port)),
        }
        tap, name = Tap(connect[far_side]), listening_as(os.geteuid(), (ELSEWHERE, port))
        with contextlib.closing(await asyncio.start_unix_server(tap, sock=name)):
            dialling = dial((ELSEWHERE, port))
            await until(lambda: tap.ended >= 2 or dialling.done())
            assert tap.said
            assert not dialling.done() and not waiting.done()


@on_loop
async def test_a_greeting_cannot_be_replayed():
    async with meeting("token") as (port, waiting, dial):
        tap = Tap(lambda: asyncio.open_connection(HOST, port))
        with contextlib.closing(await asyncio.start_server(tap, HOST)) as server:
            await asyncio.gather(waiting, dial(server.sockets[0].getsockname()))
    async with meeting("token") as (port, waiting, _):
        reader, writer = await asyncio.open_connection(HOST, port)
        writer.write(bytes(tap.said))
        await asyncio.wait(
            [waiting, asyncio.create_task(reader.read())], return_when="FIRST_COMPLETED"
        )
        assert not waiting.done()


@needs_root
@on_loop
async def test_another_user_who_takes_a_workers_local_name_hears_nothing_and_stops_nothing():
    with socket.create_server((HOST, 0)) as free:
        address = free.getsockname()
    with listening_as(OTHER_USER, address) as squatter:
        async with meeting(TOKEN, address[1]) as (_, waiting, dial):
            ours, _ = await asyncio.gather(dial(address), waiting)
        assert ours[0].family == socket.AF_INET
        assert squatter.accept()[0].recv(1) == b""


@needs_root
@on_loop
async def test_another_user_is_not_answered_on_the_local_socket():
    async with meeting(TOKEN) as (port, _, _):
        reader, writer = await asyncio.open_unix_connection(sock=calling_as(OTHER_USER, port))
        writer.write(bytes(32))
        with contextlib.suppress(ConnectionError):
            assert await reader.read(1) == b""


@on_loop
async def test_workers_meet_whatever_their_clocks_show(monkeypatch):
    monkeypatch.setattr(certificates, "_VALID_FROM", datetime(9000, 1, 1, tzinfo=UTC))
    async with meeting(new_admin_token(is_encrypted=True)) as (port, waiting, dial):
        await asyncio.gather(dial((ELSEWHERE, port)), waiting)


class NarrowTap(Tap):
    """One way, nothing gets past the first message that is larger than a usual packet."""

    def __init__(self, connect, is_narrow_there):
        super().__init__(connect)
        self._is_narrow_there = is_narrow_there

    async def _copy(self, reader, writer, record):
        is_narrow, is_stuck = (record is self.said) == self._is_narrow_there, False
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                is_stuck |= is_narrow and len(data) > 4000
                writer.write(b"" if is_stuck else data)


@pytest.mark.slow
@pytest.mark.parametrize(("token", "is_narrow_there"), [("token", True), (TOKEN, False)])
@on_loop
async def test_a_link_that_loses_large_packets_keeps_workers_apart_and_counts_as_cut(
    token, is_narrow_there
):
    async def until_found(trouble, address):
        while await probe([address], 2, token) != {HOST: trouble}:  # a busy machine may blur one
            pass

    async with meeting(token) as (port, waiting, dial):
        tap = NarrowTap(lambda: asyncio.open_connection(HOST, port), is_narrow_there)
        with contextlib.closing(await asyncio.start_server(tap, HOST)) as server:
            dialling = dial(narrow := server.sockets[0].getsockname())
            await until(lambda: tap.ended or dialling.done())
            assert not dialling.done() and not waiting.done()
            await until_found("cut off", narrow)
            await until_found(None, (HOST, port))


@on_loop
async def test_a_worker_that_is_too_busy_to_answer_does_not_count_as_cut_off():
    with socket.create_server((HOST, 0)) as paused:
        assert await probe([paused.getsockname()], 2, TOKEN) != {HOST: "cut off"}


@on_loop
async def test_a_peer_that_calls_early_is_kept_and_does_not_call_again(monkeypatch):
    async def counted(*arguments):
        calls.append(arguments)
        return await call(*arguments)

    calls, call = [], Rendezvous._call
    monkeypatch.setattr(Rendezvous, "_call", counted)
    first, second = Rendezvous(HOST, 0, TOKEN), Rendezvous(HOST, 0, TOKEN)
    listening = asyncio.create_task(first.listen())
    early = asyncio.create_task(second.meet(1, 1, {0: (ELSEWHERE, first.port)}))
    await asyncio.sleep(0.4)
    met = await first.meet(1, 0, {1: (HOST, second.port)}) | await early
    listening.cancel()
    for connection in met.values():
        connection.close()
    assert met.keys() == {0, 1} and len(calls) <= 2  # one more if the machine stalled
