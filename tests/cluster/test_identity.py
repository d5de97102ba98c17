"""A fleet that is initialised more than once: after a failure, by mistake, and to restore it."""

import asyncio
import functools
import shutil
import time
from pathlib import Path

import numpy as np
import pytest

import graphtide
from graphtide.log.connection import connected
from graphtide.log.writer import LogWriter
from graphtide.protocol.access import Access
from graphtide.protocol.errors import AnotherCluster
from tests.cluster.test_commands import FEATURES, IDS, Expected, refusal, write_graph
from tests.cluster.test_fleet import LOG_HOSTS, Fleet
from tests.cluster.waiting import eventually
from tests.log.helpers import record
from tests.log.rig import free_ports

WORKER = "127.0.79.1"


@functools.cache
def worker_options() -> list[str]:
    """Its port stays the same, so that a client which has outlived it finds its successor."""
    return ["--cores", "1", "--port", str(*free_ports(1))]


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    """Its first `init` has failed, with the worker up, and the second has raised the limit."""
    fleet = Fleet(tmp_path_factory.mktemp("fleet"), "snapshot-interval = 1\n")
    try:
        for host in LOG_HOSTS:
            fleet.start(host, "--role", "log")
        fleet.start(WORKER, *worker_options())
        large = write_graph(fleet.root / "large", FEATURES * 1e4)
        assert "--feature-limit" in refusal("init", "--config", fleet.config, "--graph", large)
        eventually(lambda: fleet.hosts_of("spare"))
        fleet.command("init", "--feature-limit", 1e5, "--graph", write_graph(fleet.root / "graph"))
        yield fleet
    finally:
        fleet.stop()


def test_workers_take_what_the_init_that_succeeded_allows(fleet: Fleet) -> None:
    with fleet.connect() as client:
        position = client.set_features([1], np.full((1, 16), 2e4, np.float32))
        written, unknown = client.read([1, 2], at_least=position, timeout=60).embeddings
    assert (written != unknown).any()


@pytest.mark.parametrize(
    "option", ["workers=2", "replicas=2", "feature-limit=9", "s3=s3://a/b", "loaders=2", "graph={}"]
)
def test_init_is_not_repeated_with_other_options(fleet: Fleet, tmp_path: Path, option: str) -> None:
    word = f"--{option}".format(write_graph(tmp_path, -FEATURES))
    said = refusal("init", "--config", fleet.config, word)
    assert f"a different --{option.partition('=')[0]};" in said


def test_init_is_repeated_with_a_copy_of_its_graph(fleet: Fleet, tmp_path: Path) -> None:
    fleet.command("init", "--workers=1", "--feature-limit=1e5", "--graph", write_graph(tmp_path))


def test_a_batch_that_was_skipped_is_named_until_it_is_dismissed(fleet: Fleet) -> None:
    async def write_another_width() -> int:
        async with connected(Access(fleet.urls, fleet.token)) as log:
            return await LogWriter(log).write(record(7), None, None, 60)

    position = asyncio.run(write_another_width())
    eventually(lambda: (fleet.status()["sequencer"] or {}).get("trimmed_position", 0) >= position)
    fleet.machines[WORKER].terminate()
    fleet.machines[WORKER].wait()
    fleet.start(WORKER, *worker_options())
    fleet.command("init")  # which waits until the cluster serves
    status = fleet.status()
    assert status["amiss"] and f"skipped, at position {position}." in status["warnings"][0]
    assert "degraded" in fleet.command("status")
    fleet.command("status", "--dismiss", position)
    eventually(lambda: not fleet.status()["amiss"])


def test_nothing_that_outlives_the_log_acts_on_the_restored_cluster(fleet: Fleet) -> None:
    def read_again() -> None:
        for _ in range(1200):
            outlived.read(IDS, timeout=60)
            time.sleep(0.05)

    with fleet.connect() as outlived:
        for _ in range(20):
            position = outlived.remove_vertices(IDS)
        outlived.read(IDS, at_least=position, timeout=60)
        seen = outlived.seen()
        for host in LOG_HOSTS:
            fleet.machines[host].terminate()
        for host in LOG_HOSTS:
            fleet.machines[host].wait()
            shutil.rmtree(fleet.root / host)
        for host in LOG_HOSTS:
            fleet.start(host, "--role", "log")
        fleet.command("init", "--graph", fleet.root / "graph")

        with pytest.raises(AnotherCluster):
            outlived.remove_vertices(IDS, timeout=60)
        with pytest.raises(AnotherCluster):
            read_again()
    with fleet.connect() as client:
        assert client.cluster_identity != outlived.cluster_identity
        with pytest.raises(graphtide.InvalidInput, match="another cluster"):
            client.adopt(seen)
        expected = Expected()
        expected.check(client)
        expected.write(client)
        expected.check(client)
