"""The gateway: `python -m graphtide.gateway.server CONFIG.json`.

It listens at once, whether or not the cluster is there. It holds nothing that anyone relies on,
so it may be killed at any moment. It has a process for each core, and if one ends, all do.
"""

import asyncio
import os
import signal
import socket
from contextlib import ExitStack
from functools import partial
from typing import NamedTuple

import msgspec
import pyarrow as pa
import uvloop

from graphtide.gateway.channel import FrontChannel, Offers, nearby
from graphtide.gateway.config import Certificate, GatewayConfig
from graphtide.gateway.front import Fork, Front
from graphtide.gateway.monitor import Monitor
from graphtide.gateway.positions import SharedPositions
from graphtide.gateway.process import Process
from graphtide.log.connection import Log
from graphtide.metadata.description import end_with_cluster
from graphtide.node.listener import Listener, raise_descriptor_limit
from graphtide.node.logs import exit_at_once, log_as_json
from graphtide.node.startup import read_config
from graphtide.node.tuning import exempt_from_collection, keep_some_freed_memory
from graphtide.system import tls
from graphtide.system.certificates import host_identity
from graphtide.system.linux import die_with

_STOP_SIGNALS = signal.SIGTERM, signal.SIGINT


class _Ends(NamedTuple):
    """One side's sockets, between the first process and a fork."""

    calls: socket.socket
    handover: socket.socket


async def _run_first(config: GatewayConfig, positions: SharedPositions, ends: list[_Ends]) -> None:
    log, stopping = Log(config.log_urls, config.token), asyncio.Event()
    for number in _STOP_SIGNALS:
        asyncio.get_running_loop().add_signal_handler(number, stopping.set)
    channels = {await FrontChannel.over(each.calls): each.handover for each in ends}
    of_front: Offers = {}
    process = Process(config, nearby(of_front), positions)
    forks = (Fork(channel.hold, handover) for channel, handover in channels.items())
    front = Front(Monitor(log), forks, nearby(process.offers))
    of_front |= front.offers
    listener = Listener.at("http", config.host, config.port)
    async with asyncio.TaskGroup() as tasks:
        for chore in process.run(), end_with_cluster(log), *(c.serve(of_front) for c in channels):
            tasks.create_task(chore)
        listener.start(partial(front.attend, process.serve))
        await stopping.wait()
        listener.close()
        await asyncio.gather(process.stop(), front.stop_forks())
        exit_at_once(0)


async def _run_fork(config: GatewayConfig, positions: SharedPositions, ends: _Ends) -> None:
    for number in _STOP_SIGNALS:  # which a terminal sends to all. The first passes them on
        signal.signal(number, signal.SIG_IGN)
    channel = await FrontChannel.over(ends.calls)
    process = Process(config, channel.hold, positions, ends.handover)
    await asyncio.gather(process.run(), channel.serve(process.offers))


def _fork(cores: int) -> tuple[int, list[_Ends]]:
    """Returns in each process: its number, and its ends. Forks share all that was imported."""
    first, ends = os.getpid(), list[_Ends]()
    for number in range(1, cores):
        pairs = socket.socketpair(), socket.socketpair(type=socket.SOCK_SEQPACKET)
        near, far = map(_Ends, *pairs)
        near.handover.setblocking(False)
        ends.append(near)
        if not os.fork():
            die_with(first)
            _close(*ends)
            return number, [far]
        _close(far)
    return 0, ends


def _close(*ends: _Ends) -> None:
    for each in ends:
        each.calls.close()
        each.handover.close()


def main() -> None:
    config = read_config(GatewayConfig)
    with ExitStack() as files:
        if config.certificate is None and tls.is_encrypted(config.token):
            identity = tls.in_memory(host_identity(config.token, config.host))
            path = f"/dev/fd/{files.enter_context(identity)}"
            config = msgspec.structs.replace(config, certificate=Certificate(path, path))
        raise_descriptor_limit()
        if config.cores > 1:  # PyArrow's first array imports any pandas, which forks can then share
            pa.array([0])
        keep_some_freed_memory()
        exempt_from_collection()
        positions = SharedPositions(config.cores)
        positions.own, ends = _fork(config.cores)
        log_as_json(config.node, "gateway")  # only now, since a fork would lose its thread
        if positions.own:
            uvloop.run(_run_fork(config, positions, *ends))
        else:
            uvloop.run(_run_first(config, positions, ends))


if __name__ == "__main__":
    main()
