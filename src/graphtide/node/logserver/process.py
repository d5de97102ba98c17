"""The process that runs a log node's server, for `graphtide.log.server`."""

import asyncio
import signal
import socket
import threading
from pathlib import Path

import uvloop
from msgspec.structs import replace

from graphtide.log.config import INNER_HOST, InnerPorts, ServerConfig
from graphtide.log.server import serving
from graphtide.node.linux import bound_to_this_process, place_of
from graphtide.node.listener import Listener, raise_descriptor_limit
from graphtide.node.logs import log_as_json
from graphtide.node.logserver.forwarder import Forwarder
from graphtide.node.startup import crash_on_failed_callbacks, read_config

_STOP_S = 2.0  # to stop in order; a supervisor waits longer


def main() -> None:
    """Run the server that the file named on the command line describes."""
    config = read_config(ServerConfig)
    log_as_json(config.node, "logserver")
    run(config)


def run(config: ServerConfig) -> None:
    """Never returns. Call it on the main thread."""
    Path(config.folder).mkdir(parents=True, exist_ok=True)
    raise_descriptor_limit()  # the scrubber keeps the blocks open
    with _held_port() as for_clients, _held_port() as for_routes:
        inner = InnerPorts(for_clients.getsockname()[1], for_routes.getsockname()[1])
        listeners = {
            inner.clients: Listener.at("log", config.host, config.port),
            inner.routes: Listener.at("log", config.host, config.route_port),
        }
        # On a loop of its own, since the other is held up while the server prints.
        threading.Thread(target=uvloop.run, args=(_forward(listeners),), daemon=True).start()
        config = replace(config, inner=inner)
        asyncio.run(_serve_until_signalled(config))


def _held_port() -> socket.socket:
    """The server can listen at its port, which the kernel gives nobody else between restarts."""
    held = socket.socket()
    held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    held.bind((INNER_HOST, 0))
    return held


async def _forward(listeners: dict[int, Listener]) -> None:
    crash_on_failed_callbacks()
    for inner_port, listener in listeners.items():
        listener.start(Forwarder((INNER_HOST, inner_port)).attend)
    await asyncio.Event().wait()


async def _serve_until_signalled(config: ServerConfig) -> None:
    loop, signals = asyncio.get_running_loop(), asyncio.Queue[signal.Signals]()
    for number in signal.SIGTERM, signal.SIGINT:
        loop.add_signal_handler(number, signals.put_nowait, number)
    async with serving(config, place_of(Path(config.folder)), bound_to_this_process()):
        number = await signals.get()
        loop.call_later(_STOP_S, _die_of, number)
    _die_of(number)


def _die_of(number: signal.Signals) -> None:
    """An orderly exit would wait for other threads, and those perhaps for a disk that hangs."""
    signal.signal(number, signal.SIG_DFL)
    signal.raise_signal(number)
