"""Clients that ask for much, and read none of it."""

import asyncio
import socket
from contextlib import ExitStack, suppress

import pytest

from graphtide.node import listener
from graphtide.node.listener import Listener
from graphtide.node.stalled_clients import LEAST_TAKEN_BYTES, StalledClients
from graphtide.system.certificates import new_admin_token
from graphtide.system.tls import as_client, server_context
from tests.client.fakes import on_loop, until

HOST = "127.0.0.1"
ANSWER = bytes(16 << 20)  # more than a socket takes


class Talker(asyncio.Protocol):
    def __init__(self, caller, lost):
        self.caller, self.lost = caller, lost

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, _):
        self.caller.admit()
        self.transport.write(ANSWER)

    def connection_lost(self, _):
        self.caller.release()
        self.lost.append(self)


@pytest.mark.parametrize(("port", "is_encrypted"), [("http", True), ("relay", False)])
@on_loop
async def test_only_so_many_clients_may_leave_their_answers_unread(monkeypatch, port, is_encrypted):
    def ask():
        client = as_client(socket.create_connection(server.address, 60), token)
        sockets.enter_context(client).sendall(b"?")

    monkeypatch.setitem(listener.MAX_STALLED, port, 2)
    token, lost, server = new_admin_token(is_encrypted=is_encrypted), [], Listener.at(port, HOST, 0)
    server.start(lambda caller: caller.attach(Talker(caller, lost), server_context(token)))
    with ExitStack() as sockets:
        sockets.callback(server.close)
        for _ in range(5):
            await asyncio.to_thread(ask)
        await until(lambda: len(lost) == 3)
    await until(lambda: len(lost) == 5)


def test_a_client_that_is_idle_or_still_reading_is_not_stalled():
    def fill(connection):
        with suppress(BlockingIOError):
            while True:
                connection.send(ANSWER, socket.MSG_DONTWAIT)

    with socket.create_server((HOST, 0)) as server, ExitStack() as sockets:
        clients, ends = [], []
        for _ in range(4):
            clients.append(client := sockets.enter_context(socket.socket()))
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, LEAST_TAKEN_BYTES // 16)
            client.connect(server.getsockname())
            ends.append(sockets.enter_context(server.accept()[0]))
        stalls, (_idle, reading, older, newer) = StalledClients(1), ends
        for end in reading, older, newer:
            fill(end)
        assert stalls.surplus(ends) == []
        clients[1].recv(2 * LEAST_TAKEN_BYTES, socket.MSG_WAITALL)
        fill(reading)
        assert stalls.surplus(ends) == [older]
