"""`source_lag` and `status` of a real cluster, while its sources idle, stop and are forgotten."""

import json
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest

import graphtide
from graphtide.cluster.local import commands as local
from tests.cluster.waiting import eventually
from tests.connectors.brokers import open_broker
from tests.connectors.databases import open_server
from tests.connectors.following import Connectors, open_connectors, restart_cluster
from tests.connectors.postgres.shop import open_shop, views
from tests.connectors.test_kafka import mapping, produce
from tests.e2e.rig import Rig, open_rig

SMALL_S = 2


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with open_rig(tmp_path_factory.mktemp("lag"), workers=1, relays=1) as rig:
        yield rig


@pytest.fixture
def connectors(rig: Rig, tmp_path: Path) -> Iterator[Connectors]:
    with open_connectors(rig, tmp_path) as connectors:
        yield connectors


def command(rig: Rig, *words: str) -> str:
    run = [sys.executable, "-m", "graphtide", *words, "--dir", str(rig.folder)]
    return subprocess.run(run, capture_output=True, text=True, check=False).stdout


def await_small_lag(rig: Rig) -> None:
    """Twice, so far apart that the source has been idle for longer than that."""
    eventually(lambda: 0 < rig.read().source_lag < SMALL_S)
    time.sleep(SMALL_S)
    eventually(lambda: 0 < rig.read().source_lag < SMALL_S)


def assert_counts_from(rig: Rig, since_s: float) -> None:
    """For a client that has been reading, a new one, and the gateway."""
    least_s, url = time.monotonic() - since_s, local.status(rig.folder).gateway_url
    token = (rig.folder / "tokens/read").read_text().strip()
    ask = urllib.request.Request(
        f"{url}/v1/vertices/1", headers={"Authorization": f"Bearer {token}"}
    )
    with graphtide.connect(rig.folder) as client, urllib.request.urlopen(ask) as answer:
        lags_s = rig.read().source_lag, client.read([1]).source_lag, json.load(answer)["source_lag"]
    assert least_s <= min(lags_s) and max(lags_s) < least_s + 60


def forget(rig: Rig, source: str) -> None:
    assert command(rig, "sources", "forget", source) == f"Forgot {source}.\n"
    eventually(lambda: rig.read().source_lag == 0)
    rig.await_healthy()


def test_a_slot_counts_from_its_first_copy_until_it_is_forgotten(
    rig: Rig, connectors: Connectors
) -> None:
    assert rig.read().source_lag == 0
    with open_server() as server, open_shop(rig, server, connectors) as shop:
        shop.run(views(1, 900))
        connector = shop.start("--rate", 20)
        eventually(connector.updates)
        began_s = time.monotonic()
        time.sleep(SMALL_S)
        assert_counts_from(rig, began_s)
        shop.kill(connector)
        connector = shop.follow()
        await_small_lag(rig)
        server.crash()
        crashed_s = time.monotonic()
        time.sleep(SMALL_S)
        assert_counts_from(rig, crashed_s)
        server.start()
        await_small_lag(rig)
        shop.kill(connector)
        killed_s, source = time.monotonic(), f"postgres/{shop.slot}"
        eventually(lambda: local.status(rig.folder).amiss == f"the source {source}")
        assert f"degraded; waiting for the source {source}" in command(rig, "status")
        leader = local.status(rig.folder).sequencer.node
        rig.kill(leader)
        eventually(lambda: (found := local.status(rig.folder).sequencer) and found.node != leader)
        assert_counts_from(rig, killed_s)
        local.down(rig.folder)
        time.sleep(SMALL_S)
        restart_cluster(rig)
        assert_counts_from(rig, killed_s)
        forget(rig, source)
        shop.run(views(2))
        shop.assert_in_step(connector := shop.start())
        await_small_lag(rig)
        shop.kill(connector)
        forget(rig, source)


def test_a_topic_lags_as_its_slowest_member_does(
    rig: Rig, connectors: Connectors, tmp_path: Path
) -> None:
    with open_broker(tmp_path) as broker:
        topic = broker.new_topic(2)
        produce(broker, topic, {"src": 1, "dst": 2})
        members = [connectors.start(mapping(broker.address, topic)) for _ in range(2)]
        eventually(lambda: all(len(x.metric("graphtide_ingest_lag_records")) == 1 for x in members))
        await_small_lag(rig)
        members[0].process.send_signal(signal.SIGSTOP)
        paused_s = time.monotonic()
        time.sleep(SMALL_S)
        assert_counts_from(rig, paused_s)
        members[0].process.send_signal(signal.SIGCONT)
        await_small_lag(rig)
        for member in members:
            member.kill()
        forget(rig, f"kafka/{topic}")
