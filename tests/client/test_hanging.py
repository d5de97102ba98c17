"""No interrupt, stall or slow server leaves a client waiting for ever."""

import asyncio
import itertools
import socket
import threading
from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pytest

import graphtide
from graphtide.client.blocking import _LoopThread
from graphtide.client.read import channel
from tests.client.fakes import fake_cluster, on_loop, until
from tests.interrupts import is_interrupted


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_the_blocking_clients_loop_survives_an_interrupt_at_any_moment():
    thread, answers = _LoopThread(), []
    for moment in itertools.count():
        if not is_interrupted(lambda: thread.run(asyncio.sleep(0.01)), moment):
            break
        later = threading.Thread(
            target=lambda: answers.append(thread.run(asyncio.sleep(0.02, True))), daemon=True
        )
        later.start()
        later.join(20)
        assert answers.pop()
    assert moment > 3
    thread.stop()


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_a_signals_handler_may_call_and_close_the_blocking_client_at_any_moment():
    def was_handled(moment):
        thread, handled, answers = _LoopThread(), [], []

        def handle():
            handled.append(thread.run(asyncio.sleep(0, True)))
            thread.stop()

        def call():
            with suppress(graphtide.Unavailable):
                assert thread.run(asyncio.sleep(0, True))

        caller = threading.Thread(
            target=lambda: answers.append(is_interrupted(call, moment, handle)), daemon=True
        )
        caller.start()
        caller.join(20)
        assert answers == [False]
        thread.stop()
        return handled

    assert len(list(itertools.takewhile(was_handled, itertools.count()))) > 3


@on_loop
async def test_a_client_that_stalls_just_as_it_has_connected_tries_again(monkeypatch):
    """Its time then runs out as the connection is made, and uvloop never says that it was lost."""
    made, timeout = channel.ServerChannel.connection_made, asyncio.timeout
    timeouts, connections = [], []

    def noted(seconds):
        timeouts.append(timeout(seconds))
        return timeouts[-1]

    def stall_once(link, transport):
        made(link, transport)
        connections.append(transport)
        if len(connections) == 1:
            timeouts[-1]._on_timeout()

    async with fake_cluster(1) as cluster:
        await cluster.read(np.arange(3))
        monkeypatch.setattr(
            channel, "asyncio", SimpleNamespace(**vars(asyncio) | {"timeout": noted})
        )
        monkeypatch.setattr(channel.ServerChannel, "connection_made", stall_once)
        cluster[0, 0].kill()
        await cluster.start_worker((0, 0))
        cluster.announce()
        await until(lambda: len(connections) > 1)
        await cluster.read(np.arange(3))


def test_connect_does_not_wait_for_a_gateway_that_trickles():
    has_returned, trickled = threading.Event(), []

    def trickle():
        with suppress(OSError), listening.accept()[0] as caller:
            while len(trickled) < 100 and not has_returned.wait(0.2):
                trickled.append(caller.send(b"H"))

    with socket.create_server(("127.0.0.1", 0)) as listening:
        threading.Thread(target=trickle, daemon=True).start()
        url = f"http://127.0.0.1:{listening.getsockname()[1]}"
        with pytest.raises(graphtide.Unavailable):
            graphtide.connect(url, token="read-0", timeout=0.5)
        assert len(trickled) < 100
        has_returned.set()


def test_a_second_thread_that_closes_waits_for_the_first():
    thread, has_begun, ended = _LoopThread(), threading.Event(), []

    async def end_writes():
        has_begun.set()
        ended.append(await asyncio.sleep(0.5, True))

    threading.Thread(target=thread.stop, args=[end_writes]).start()
    has_begun.wait()
    thread.stop(end_writes)
    assert ended == [True]
