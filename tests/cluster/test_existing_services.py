"""A cluster on NATS servers and an S3 bucket that someone else runs."""

import asyncio
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

import graphtide
from graphtide.log.connection import connected
from graphtide.log.nats.setup import server_binary
from graphtide.log.places import ask_places
from graphtide.metadata.storage import Bucket
from graphtide.protocol import tls
from graphtide.protocol.access import Access
from graphtide.protocol.certificates import host_identity, new_admin_token
from tests.cluster.test_commands import Expected, write_graph
from tests.cluster.test_fleet import LOG_HOSTS, Fleet
from tests.cluster.waiting import eventually
from tests.log.rig import free_ports
from tests.snapshots.stores.servers import export_keys, objects_of, s3_server

SERVER = """
server_name: theirs-{host}
listen: "{host}:{port}"
max_payload: 8MB
jetstream {{ store_dir: "{host}", sync_interval: always }}
tls {{ cert_file: "{host}.pem", key_file: "{host}.pem", handshake_first: true }}
cluster {{ name: theirs, listen: "{host}:{route_port}", routes: [{routes}] }}
accounts {{
  OTHERS: {{ users: [{{ user: someone, password: else }}] }}
  include "graphtide.conf"
}}
"""


@pytest.fixture
def bucket(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Bucket]:
    with s3_server(tmp_path) as bucket:
        export_keys(bucket, monkeypatch)
        yield bucket


@pytest.fixture
def fleet(tmp_path: Path, bucket: Bucket) -> Iterator[Fleet]:
    endpoint = bucket.options["endpoint"]
    settings = f'workers = 1\ns3 = "{bucket.url}"\ns3-option = ["endpoint={endpoint}"]\n'
    fleet = Fleet(tmp_path, settings, scheme="tls")
    yield fleet
    fleet.stop()


@pytest.fixture
def servers(fleet: Fleet, monkeypatch: pytest.MonkeyPatch) -> Iterator[list[subprocess.Popen]]:
    folder, authority = fleet.root / "nats", new_admin_token(is_encrypted=True)
    folder.mkdir()
    (folder / "graphtide.conf").write_text(fleet.command("token", "--nats-accounts"))
    (folder / "authority.pem").write_bytes(tls.certificate(authority))
    monkeypatch.setenv("SSL_CERT_FILE", str(folder / "authority.pem"))
    [route_port] = free_ports(1)
    routes = ", ".join(f'"nats://{host}:{route_port}"' for host in LOG_HOSTS)
    servers = []
    for host in LOG_HOSTS:
        (folder / f"{host}.pem").write_bytes(host_identity(authority, host))
        settings = SERVER.format(host=host, port=fleet.port, route_port=route_port, routes=routes)
        (folder / f"{host}.conf").write_text(settings)
        servers.append(subprocess.Popen([server_binary(), "-c", f"{host}.conf"], cwd=folder))
    yield servers
    for server in servers:
        server.kill()
        server.wait()


async def places_of(fleet: Fleet) -> frozenset[str]:
    async with connected(Access(tuple(fleet.urls), fleet.token)) as log:
        return await ask_places(log, 3.0)


def test_it_serves_and_outlives_a_server_and_a_worker(
    fleet: Fleet, servers: list[subprocess.Popen], bucket: Bucket
) -> None:
    fleet.start("127.0.78.1", "--role", "sequencer")
    fleet.start("127.0.78.2")
    fleet.command("init", "--graph", write_graph(fleet.root / "graph"))
    assert len(objects_of(bucket).list().collect()) > 1

    expected, writer = Expected(), fleet.command("token", "--role", "write").strip()
    with graphtide.connect(fleet.urls, token=writer) as client:
        expected.write(client)
        eventually(lambda: fleet.status()["amiss"] is None)
        assert len(asyncio.run(places_of(fleet))) == 1  # the sequencer's
        servers[0].kill()
        fleet.machines["127.0.78.2"].kill()
        fleet.start("127.0.78.3")
        expected.write(client)
        expected.check(client)
