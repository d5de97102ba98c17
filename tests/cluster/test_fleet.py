"""Nodes that each start themselves, as under systemd, with a loopback address for each machine."""

import json
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import psutil
import pytest

import graphtide
from graphtide.cluster.layout import NodeFolder
from tests.cluster.test_commands import Expected, refusal, start, succeed, write_graph
from tests.cluster.waiting import eventually, processes_naming
from tests.log.rig import free_ports

LOG_HOSTS = ["127.0.77.1", "127.0.77.2", "127.0.77.3"]


class Fleet:
    """Machines that share one configuration file, which names no worker."""

    def __init__(self, root: Path, more_settings: str = "", *token_options: str) -> None:
        self.root = root
        [self.port] = free_ports(1)
        self.urls = [f"nats://{host}:{self.port}" for host in LOG_HOSTS]
        self.token = succeed(start("token", *token_options)).strip()
        self.config = root / "graphtide.toml"
        log = ",".join(self.urls)
        self.config.write_text(f'log = "{log}"\ntoken = "{self.token}"\n{more_settings}')
        self.machines: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, host: str, *words: str) -> None:
        node = ["node", "--config", self.config, "--host", host, "--dir", self.root / host, *words]
        self.machines[host] = subprocess.Popen([sys.executable, "-m", "graphtide", *node])

    def command(self, *words: object) -> str:
        return succeed(start(*words, "--config", self.config))

    def status(self) -> dict:
        return json.loads(self.command("status", "--json"))

    def hosts_of(self, role: str) -> set[str]:
        nodes = self.status()["nodes"]
        return {each["name"] for each in nodes if role in each["roles"] and each["worker"]}

    def connect(self) -> graphtide.Client:
        return graphtide.connect(self.urls, token=self.token)

    def stop(self) -> list[int]:
        for machine in self.machines.values():
            machine.terminate()
        return [machine.wait() for machine in self.machines.values()]


@pytest.fixture
def fleet(tmp_path: Path) -> Iterator[Fleet]:
    fleet = Fleet(tmp_path, "workers = 2\n")
    yield fleet
    assert set(fleet.stop()) <= {0}
    assert not processes_naming(tmp_path)


def test_workers_find_assignments_and_one_that_stands_by_replaces_a_lost_one(fleet: Fleet) -> None:
    for host in LOG_HOSTS:
        fleet.start(host, "--role", "log")
    for index in range(3):
        fleet.start(f"127.0.78.{index + 1}")
    fleet.command("init", "--graph", write_graph(fleet.root / "graph"))
    expected = Expected()
    with fleet.connect() as client:
        expected.write(client)
        fleet.command("init")
        [spare] = eventually(lambda: fleet.hosts_of("spare"))

        lost = fleet.machines.pop(min(eventually(lambda: fleet.hosts_of("worker"))))
        assert not any("numpy" in each.path for each in psutil.Process(lost.pid).memory_maps())
        lost.kill()
        lost.wait()
        expected.write(client)
        expected.check(client)
    eventually(lambda: spare in fleet.hosts_of("worker"))


def test_two_copies_of_the_log_may_not_share_a_machine(fleet: Fleet) -> None:
    node = "node", "--config", fleet.config, "--role", "log", "--dir", fleet.root / "a"
    assert "different hosts" in refusal(*node, "--log", "a:1,a:5,b", "--host", "a")
    assert "must be one of" in refusal(*node, "--host", "elsewhere")


def test_a_fleet_that_is_restarted_with_a_new_token_loses_nothing(fleet: Fleet) -> None:
    def start_all() -> None:
        for host in LOG_HOSTS:
            fleet.start(host, "--role", "log")
        fleet.start("127.0.78.1")
        fleet.command("init", "--workers=1", "--graph", graph)

    expected, graph = Expected(), write_graph(fleet.root / "graph")
    start_all()
    with fleet.connect() as client:
        expected.write(client)
    fleet.stop()
    old, fleet.token = fleet.token, succeed(start("token", "--tls")).strip()
    fleet.config.write_text(fleet.config.read_text().replace(old, fleet.token))
    start_all()
    with fleet.connect() as client:
        expected.check(client)


def test_a_node_that_is_refused_leaves_the_settings_of_the_running_one(fleet: Fleet) -> None:
    def settings() -> dict[str, bytes]:
        return {path.name: path.read_bytes() for path in run.path.glob("*.json")}

    host = LOG_HOSTS[0]
    run = NodeFolder(fleet.root / host).run
    fleet.start(host, "--role", "log")
    eventually(run.children_lock.exists)
    before = settings()
    place = "--host", host, "--dir", fleet.root / host
    assert "already running" in refusal("node", "--config", fleet.config, "--cores", 1, *place)
    assert settings() == before and "store.json" in before
