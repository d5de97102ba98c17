"""NATS servers that someone else runs: whether they sync, and what guests can do there."""

import asyncio
import contextlib
import subprocess
import sys
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import msgspec
import pytest

from graphtide.cluster.settings import ROUTE_OFFSET
from graphtide.log import connection
from graphtide.log.connection import Log, address_of, connect, connected
from graphtide.log.nats.accounts import accounts_file
from graphtide.log.nats.link import Message
from graphtide.log.nats.setup import create_streams, server_binary
from graphtide.log.registry import Registry
from graphtide.log.sequencer_client import sequencer_status
from graphtide.log.writer import LogWriter
from graphtide.metadata.description import Description, describe, join_cluster
from graphtide.metadata.storage import Stores
from graphtide.node.proxy.config import ProxyConfig
from graphtide.node.sequencer.config import SequencerConfig
from graphtide.protocol.access import Access
from graphtide.protocol.errors import Overloaded
from graphtide.protocol.tokens import Role, narrow
from tests.cluster.waiting import eventually
from tests.log.helpers import SCHEMA, all_copies_current, found_cluster, read_labels, record
from tests.log.nats.test_other_logs import found
from tests.log.rig import TOKEN, LogCluster, free_ports
from tests.node.proxy import intruders
from tests.node.proxy.intruders import overhear

SERVER = """
server_name: theirs-{number}
listen: "127.0.0.1:{port}"
max_payload: 8MB
jetstream {{ store_dir: "{number}", sync_interval: "{sync}" }}
cluster {{ name: theirs, listen: "127.0.0.1:{route_port}", routes: [{routes}] }}
accounts {{
{accounts}
}}
"""


class Foreign:
    """Three servers, a sequencer, and proxies on any free port."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._ports = free_ports(3)
        self.urls = tuple(f"nats://127.0.0.1:{port}" for port in self._ports)
        self.processes: dict[str, subprocess.Popen] = {}

    def start_server(self, number: int, sync: str = "always", accounts: str = "") -> None:
        port = self._ports[number]
        settings = SERVER.format(
            number=number,
            port=port,
            sync=sync,
            route_port=port + ROUTE_OFFSET,
            routes=", ".join(f'"nats://127.0.0.1:{each + ROUTE_OFFSET}"' for each in self._ports),
            accounts=accounts or accounts_file(TOKEN),
        )
        self._start(f"theirs-{number}", [server_binary(), "-c"], settings.encode())

    def start_proxy(self, node: str) -> None:
        config = ProxyConfig(node=node, token=TOKEN, log_urls=self.urls)
        self._start_program(node, "proxy", config)

    def stop(self, name: str) -> None:
        if process := self.processes.pop(name, None):
            process.kill()
            process.wait()

    @contextlib.asynccontextmanager
    async def founded(self) -> AsyncIterator[tuple[Log, LogWriter]]:
        """The admin, and a writer with the write token."""
        config = SequencerConfig(node="s", log_urls=self.urls, token=TOKEN, has_disk_reports=False)
        async with asyncio.timeout(180), connected(Access(list(self.urls), TOKEN)) as admin:
            await create_streams(admin)
            await found_cluster(admin, SCHEMA)
            await all_copies_current(admin)
            self._start_program("sequencer", "sequencer", config)
            self.start_proxy("a")
            guest = await connect(self.urls, narrow(TOKEN, Role.WRITE))
            try:
                yield admin, LogWriter(guest)
            finally:
                await guest.close()

    def _start_program(self, name: str, program: str, config: msgspec.Struct) -> None:
        command = [sys.executable, "-m", f"graphtide.node.{program}"]
        self._start(name, command, msgspec.json.encode(config))

    def _start(self, name: str, command: list, settings: bytes) -> None:
        self.stop(name)
        (path := self._folder / f"{name}.conf").write_bytes(settings)
        with path.with_suffix(".log").open("ab") as output:
            self.processes[name] = subprocess.Popen(
                [*command, path], cwd=path.parent, stderr=output
            )


@pytest.fixture
def foreign(tmp_path: Path) -> Iterator[Foreign]:
    yield (foreign := Foreign(tmp_path))
    for name in list(foreign.processes):
        foreign.stop(name)


async def refusal(writer: LogWriter) -> str:
    try:
        await writer.write(record(1), None, None, 60)
    except Overloaded as error:
        return str(error)
    return ""


def test_nothing_is_acknowledged_until_every_server_syncs(foreign: Foreign) -> None:
    async def write() -> None:
        async with foreign.founded() as (admin, writer):
            lacking = "`sync_interval: always` on the NATS server theirs-1"
            assert lacking in await refusal(writer)
            assert (await sequencer_status(admin)).lacking == lacking
            foreign.start_server(1)
            while await refusal(writer):
                pass

    for number, sync in enumerate(["always", "2m", "always"]):
        foreign.start_server(number, sync)
    asyncio.run(write())


def test_nor_while_they_cannot_be_asked(foreign: Foreign) -> None:
    async def write() -> None:
        async with foreign.founded() as (_, writer):
            assert "--nats-accounts" in await refusal(writer)

    for number in range(3):
        foreign.start_server(number, accounts=accounts_file(TOKEN).partition("#")[0])
    asyncio.run(write())


def test_guests_reach_only_the_proxies_and_follow_them(foreign: Foreign) -> None:
    async def attack() -> None:
        async with foreign.founded() as (admin, writer):
            heard, labels = list[Message](), {await writer.write(record(1), None, None, 60): 1}
            with admin.subscription(">", heard.append):
                await overhear(admin, heard)
                for role in (Role.READ, Role.WRITE):
                    for each in intruders.attacks(TOKEN, role):
                        await asyncio.to_thread(intruders.send, address_of(foreign.urls[0]), each)
                await overhear(admin, heard)
            assert [each for each in heard if intruders.MARK in repr(each)][:1] == []
            assert all(each.poll() is None for each in foreign.processes.values())
            for label, node in enumerate(["a", "b"], 2):  # on another port, and then another node
                foreign.stop("a")
                foreign.start_proxy(node)
                labels[await writer.write(record(label), None, None, 60)] = label
            assert await read_labels(admin, 0, max(labels)) == labels

    for number in range(3):
        foreign.start_server(number)
    asyncio.run(attack())


def test_a_guest_waits_for_a_referral_from_each_address_before_it_chooses(
    foreign: Foreign, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """One of its addresses is of a restored log, whose proxy is the last to make itself known."""

    async def join() -> None:
        async with asyncio.timeout(180), connected(Access(list(foreign.urls), TOKEN)) as admin:
            await create_streams(admin)
            later = Description(schema=SCHEMA, storage=Stores(), identity="new", founded_s=1.0)
            await describe(Registry(admin), later)
            await found(old, "old")
            urls = [foreign.urls[0], *old.urls[1:]]
            async with connected(Access(urls, narrow(TOKEN, Role.WRITE))) as guest:
                foreign.start_proxy("a")
                await join_cluster(Registry(guest))
                assert guest.identity == "new"

    monkeypatch.setattr(connection, "_SLOWEST_ADDRESS_S", 60.0)  # none hangs, but any may be slow
    for number in range(3):
        foreign.start_server(number)
    with LogCluster(tmp_path / "old", sequencers=False) as old:
        asyncio.run(join())


@pytest.mark.xfail(reason="journal/bugs/readers_name_fills_a_foreign_server.md", strict=True)
def test_a_reader_cannot_make_a_server_print_far_more_than_it_sent(
    foreign: Foreign, tmp_path: Path
) -> None:
    foreign.start_server(0)
    output = tmp_path / "theirs-0.log"
    eventually(lambda: "Listening for client connections" in output.read_text())
    attack = intruders.login(TOKEN, Role.READ, name="%999999[1]s" * 8) + intruders.message("x", b"")
    intruders.send(address_of(foreign.urls[0]), attack)
    assert output.stat().st_size < 4_000_000
