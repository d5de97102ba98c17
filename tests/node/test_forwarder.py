"""What stands between a log server and its callers, in front of a server that echoes."""

import asyncio
import contextlib
import random

import uvloop

from graphtide.node import listener as listeners
from graphtide.node.listener import Listener
from graphtide.node.logserver.forwarder import PROVEN_AFTER_S, Forwarder


async def echo(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            writer.write(data)
            await writer.drain()
            if data == b"bye":
                return


def run(scenario, now=lambda: 0.0):
    async def main():
        with contextlib.ExitStack() as stack:
            server = await asyncio.start_server(echo, "127.0.0.1")
            listener = Listener.at("log", "127.0.0.1", 0)
            listener.start(Forwarder(server.sockets[0].getsockname(), now).attend)
            stack.callback(server.close)
            stack.callback(listener.close)

            async def call(words, host="127.0.0.1"):
                ends = await asyncio.open_connection(*listener.address, local_addr=(host, 0))
                stack.callback(ends[1].close)
                ends[1].write(words)
                return ends

            async with asyncio.timeout(60):
                await scenario(call, server)

    uvloop.run(main())


def test_more_than_the_buffers_hold_arrives_whole_and_in_order():
    async def scenario(call, _):
        sent = random.Random(0).randbytes(32 << 20)
        reader, _ = await call(sent)
        assert await reader.readexactly(len(sent)) == sent

    run(scenario)


def test_a_caller_hears_the_servers_last_words_and_is_hung_up_on_while_it_is_down():
    async def scenario(call, server):
        assert await (await call(b"bye"))[0].read() == b"bye"
        server.close()
        assert await (await call(b"x"))[0].read() == b""

    run(scenario)


def test_a_flood_that_speaks_drops_only_its_own_hosts_new_connections(monkeypatch):
    monkeypatch.setattr(listeners, "MAX_STRANGERS", 4)
    clock = [0.0]

    async def scenario(call, _):
        async def joined(host):
            reader, writer = await call(b"x", host)
            assert await reader.read(1) == b"x"
            return reader, writer

        proven = await joined("127.0.0.1")
        clock[0] = PROVEN_AFTER_S
        elsewhere = await joined("127.0.0.2")
        flood = [await joined("127.0.0.1") for _ in range(20)]
        for reader, _ in flood[:-3]:
            assert await reader.read() == b""
        for reader, writer in proven, elsewhere, *flood[-3:]:
            writer.write(b"y")
            assert await reader.read(1) == b"y"

    run(scenario, lambda: clock[0])
