"""A real three-node log for tests, and the faults that can be done to it."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
from collections.abc import AsyncIterator
from pathlib import Path
from signal import SIGKILL, SIGTERM

import msgspec

from graphtide.cluster.local.ports import reserve_ports
from graphtide.cluster.settings import ROUTE_OFFSET, SERVER_OFFSET
from graphtide.log.config import ServerConfig
from graphtide.log.connection import Log, connect
from graphtide.log.stream_replicas import create_streams
from graphtide.node.proxy.config import ProxyConfig
from graphtide.node.sequencer.config import SequencerConfig
from graphtide.protocol.access import host_and_port

TOKEN = "a token for tests"
NODES = ("log-0", "log-1", "log-2")


def free_ports(count: int) -> list[int]:
    """Reserved until the next file of tests, so that a stopped server finds its port free again."""
    with reserve_ports(Path(f"/proc/{os.getpid()}"), count) as ports:
        return ports


class LogCluster:
    """Three nodes, each with a log server, a proxy and, if asked for, a sequencer."""

    def __init__(
        self,
        folder: Path,
        *,
        sequencers: bool = True,
        token: str = TOKEN,
        host: str = "127.0.0.1",
        **sequencer_options,
    ) -> None:
        ports = free_ports(len(NODES))
        self.folder, self.token = folder, token
        self.urls = tuple(f"nats://{host_and_port(host, port)}" for port in ports)
        self.processes: dict[tuple[str, str], subprocess.Popen] = {}
        self._configs: dict[str, dict[str, msgspec.Struct]] = {}
        route_ports = [port + ROUTE_OFFSET for port in ports]
        for node, port, route_port in zip(NODES, ports, route_ports, strict=True):
            self._configs[node] = {
                "logserver": ServerConfig(
                    node=node,
                    token=token,
                    folder=str(folder / node),
                    host=host,
                    port=port + SERVER_OFFSET,
                    route_port=route_port,
                    peers=tuple((host, each) for each in route_ports if each != route_port),
                ),
                "proxy": ProxyConfig(
                    node=node, token=token, host=host, port=port, server_port=port + SERVER_OFFSET
                ),
            }
            if sequencers:
                self._configs[node]["sequencer"] = SequencerConfig(
                    node=node, log_urls=self.urls, token=token, **sequencer_options
                )

    def __enter__(self) -> "LogCluster":
        self.folder.mkdir(parents=True, exist_ok=True)
        self.start(*NODES)
        try:
            asyncio.run(self._create_streams())
        except BaseException:
            self.kill(*NODES)
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*NODES)

    @contextlib.asynccontextmanager
    async def connected(self) -> AsyncIterator[Log]:
        log = await connect(self.urls, self.token)
        try:
            yield log
        finally:
            await log.close()

    def start(self, *nodes: str) -> None:
        """Start those of the nodes' processes that are not running."""
        for node in nodes:
            for program, config in self._configs[node].items():
                running = self.processes.get((node, program))
                if running and running.poll() is None:
                    continue
                path = self.folder / f"{node}-{program}.json"
                path.write_bytes(msgspec.json.encode(config))
                with path.with_suffix(".log").open("ab") as output:
                    self.processes[node, program] = subprocess.Popen(
                        [sys.executable, "-m", f"graphtide.node.{program}", path],
                        stderr=output,
                        start_new_session=True,
                    )

    def signal(self, number: signal.Signals, *nodes: str) -> None:
        for (node, _), process in self.processes.items():
            if node in nodes and process.poll() is None:
                os.killpg(process.pid, number)

    def stop(self, *nodes: str) -> None:
        """As `down` or systemd would."""
        self.kill(*nodes, number=SIGTERM)

    def kill(self, *nodes: str, number: int = SIGKILL) -> None:
        self.signal(number, *nodes)
        for (node, _), process in self.processes.items():
            if node in nodes:
                process.wait()

    async def _create_streams(self) -> None:
        async with asyncio.timeout(90), self.connected() as log:
            await create_streams(log)
