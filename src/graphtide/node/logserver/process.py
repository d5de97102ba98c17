"""The process that runs a log node's server, for `graphtide.log.server`."""

import asyncio
import functools
import signal
import threading
from pathlib import Path
from typing import TYPE_CHECKING

import uvloop

from graphtide.log.config import ServerConfig
from graphtide.log.server import ForwardedPort, forwarded_ports, serving
from graphtide.node.listener import Caller, Listener, descriptor_limit, raise_descriptor_limit
from graphtide.node.logs import log_as_json
from graphtide.node.startup import crash_on_failed_callbacks, read_config
from graphtide.system.linux import bound_to_this_process, place_of

if TYPE_CHECKING:
    from graphtide.node.logserver.forwarder import Forwarder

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
    max_admins = descriptor_limit() // 4  # each takes two
    ports = {
        Listener.at("log", config.host, port.server[1]): port
        for port in forwarded_ports(config, max_admins)
    }
    # On a loop of their own, since the other is held up while the server prints.
    threading.Thread(target=uvloop.run, args=[_forward(ports)], daemon=True).start()
    asyncio.run(_serve_until_signalled(config))


async def _forward(ports: dict[Listener, ForwardedPort]) -> None:
    @functools.cache
    def forwarder_at(port: ForwardedPort) -> "Forwarder":
        """Numba takes a second and 100 MB, and on one machine nobody calls at these ports."""
        from graphtide.node.logserver.forwarder import Forwarder

        return Forwarder(port)

    async def attend(port: ForwardedPort, caller: Caller) -> None:
        await forwarder_at(port).attend(caller)

    crash_on_failed_callbacks()
    for listener, port in ports.items():
        listener.start(functools.partial(attend, port))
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
