"""A fleet that keeps its snapshots in an S3 bucket that someone else runs."""

import asyncio
from collections.abc import Iterator
from pathlib import Path

import pytest

import graphtide
from graphtide.log.connection import connected
from graphtide.log.places import ask_places
from graphtide.metadata.storage import Bucket
from graphtide.protocol.access import Access
from tests.cluster.test_commands import Expected, write_graph
from tests.cluster.test_fleet import LOG_HOSTS, Fleet
from tests.cluster.waiting import eventually
from tests.snapshots.stores.servers import export_keys, objects_of, s3_server


@pytest.fixture
def bucket(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Bucket]:
    with s3_server(tmp_path) as bucket:
        export_keys(bucket, monkeypatch)
        yield bucket


@pytest.fixture
def fleet(tmp_path: Path, bucket: Bucket) -> Iterator[Fleet]:
    endpoint = bucket.options["endpoint"]
    settings = f'workers = 1\ns3 = "{bucket.url}"\ns3-option = ["endpoint={endpoint}"]\n'
    fleet = Fleet(tmp_path, settings, "--tls")
    yield fleet
    fleet.stop()


async def places_of(fleet: Fleet) -> frozenset[str]:
    async with connected(Access(tuple(fleet.urls), fleet.token)) as log:
        return await ask_places(log, 3.0)


def test_it_serves_and_outlives_a_log_node_and_a_worker(fleet: Fleet, bucket: Bucket) -> None:
    for host in LOG_HOSTS:
        fleet.start(host, "--role", "log")
    fleet.start("127.0.78.2")
    fleet.command("init", "--graph", write_graph(fleet.root / "graph"))
    assert len(objects_of(bucket).list().collect()) > 1

    expected, writer = Expected(), fleet.command("token", "--role", "write").strip()
    with graphtide.connect(fleet.urls, token=writer) as client:
        expected.write(client)
        eventually(lambda: fleet.status()["amiss"] is None)
        assert len(asyncio.run(places_of(fleet))) == len(LOG_HOSTS)
        fleet.machines[LOG_HOSTS[0]].kill()
        fleet.machines["127.0.78.2"].kill()
        fleet.start("127.0.78.3")
        expected.write(client)
        expected.check(client)
