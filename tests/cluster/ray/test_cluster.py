"""A real Ray cluster: a head and six raylets, each with a loopback address for its machine."""

import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import psutil
import pytest

import graphtide
from graphtide.cluster.layout import PLACER, ClusterFolder
from graphtide.cluster.local import commands as local
from graphtide.cluster.local import processes
from graphtide.cluster.settings import GATEWAY
from graphtide.cluster.status import NodeStatus
from tests.cluster.test_commands import Expected, refusal, start, succeed, write_graph
from tests.cluster.waiting import eventually, processes_naming
from tests.log.rig import free_ports

HEAD, *MACHINES = [f"127.0.79.{index}" for index in range(1, 8)]
PATIENCE_S = 180
A_YEAR_S = 31536000
MACHINE_VARIABLE = "TEST_MACHINE"


class Ray:
    """Started with the settings of `docs/deployment.md`, but for how long it waits for a head."""

    def __init__(self, root: Path, head_patience_s: int = A_YEAR_S) -> None:
        self._root, self._head_patience_s = root, head_patience_s
        [self._port] = free_ports(1)
        self.address = f"{HEAD}:{self._port}"
        self._machines: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, *hosts: str) -> None:
        for host in hosts:
            self._start(host)

    def kill(self, host: str) -> float:
        """Returns when the machine fell silent, which is some time before it has been killed."""
        stopped_s = self.signal(host, signal.SIGSTOP)
        self.signal(host, signal.SIGKILL)
        self._machines.pop(host).wait()
        return stopped_s

    def has_ended(self, host: str) -> bool:
        """Whether Ray has given up on this machine."""
        return self._machines[host].poll() is not None

    def forget(self) -> None:
        """As a dead head does by default."""
        shutil.rmtree(self._root / "gcs")

    def signal(self, host: str, number: signal.Signals) -> float:
        """Returns when it began to send, by `time.monotonic`."""
        processes, began_s = self._processes(host), time.monotonic()
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)
        return began_s

    def dead(self) -> list[str]:
        return [host for host in MACHINES if host not in self._machines]

    def kill_all(self) -> None:
        for host in list(self._machines):
            self.kill(host)

    def _processes(self, host: str) -> list[psutil.Process]:
        """All of a machine's. Nodes are no children of Ray, but inherit its environment."""
        found = {
            each
            for each in psutil.process_iter(["environ"])
            if (each.info["environ"] or {}).get(MACHINE_VARIABLE) == str(self._root / host)
        }
        if self._machines[host].returncode is None:
            found.add(psutil.Process(self._machines[host].pid))
        for parent in list(found):
            with suppress(psutil.NoSuchProcess):
                if parent.parent() not in found:
                    found.update(parent.children(recursive=True))
        return list(found)

    def _start(self, host: str) -> None:
        environment = os.environ | {
            "RAY_gcs_rpc_server_reconnect_timeout_s": str(self._head_patience_s),
            "RAY_health_check_failure_threshold": "1000000000",
            "RAY_gcs_storage": "rocksdb",
            "RAY_gcs_storage_path": str(self._root / "gcs"),
            "RAY_worker_niceness": "0",
            "RAY_memory_monitor_refresh_ms": "0",
            "RAY_USAGE_STATS_ENABLED": "0",
            "RAY_agent_register_timeout_ms": str(1000 * PATIENCE_S),  # for a busy machine
            "RAY_raylet_start_wait_time_s": str(PATIENCE_S),
            "PYTHONUNBUFFERED": "1",
            MACHINE_VARIABLE: str(self._root / host),
        }
        if host == HEAD:  # without this file it asks each cloud's metadata service where it is
            environment["HOME"] = str(self._root)
            (self._root / "ray_bootstrap_config.yaml").write_text("{}")
            (self._root / "ray_current_cluster").unlink(missing_ok=True)  # of a killed head
        head = ["--head", f"--port={self._port}", "--include-dashboard=false", "--num-cpus=0"]
        head.append(f"--temp-dir={self._root}")
        command = [
            *(Path(sys.executable).with_name("ray"), "start", "--block", "--node-ip-address", host),
            *(head if host == HEAD else ["--address", self.address, "--num-cpus=1"]),
            *("--object-store-memory=80000000", "--min-worker-port=0", "--max-worker-port=0"),
            "--dashboard-agent-listen-port=0",
        ]
        output = self._root / f"{host}.log"
        with output.open("wb") as file:
            self._machines[host] = subprocess.Popen(
                command, env=environment, stdout=file, stderr=file
            )
        ended = self._machines[host].poll
        eventually(lambda: ended() or "Ray runtime started" in output.read_text(), PATIENCE_S)
        assert ended() is None, output.read_text()


@contextmanager
def running_ray(*hosts: str, head_patience_s: int = A_YEAR_S) -> Iterator[Ray]:
    root = Path(tempfile.mkdtemp(prefix="ray"))  # short, since it holds Unix sockets
    ray = Ray(root, head_patience_s)
    try:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("RAY_AUTH_MODE", "token")
            patch.setenv("RAY_AUTH_TOKEN", secrets.token_hex(16))
            patch.delenv("GRAPHTIDE_CORES")  # each machine has one CPU
            ray.start(HEAD, *hosts)
            yield ray
    finally:
        ray.kill_all()
        eventually(lambda: not processes_naming(root))
        shutil.rmtree(root)


@pytest.fixture(scope="module")
def ray() -> Iterator[Ray]:
    with running_ray(*MACHINES) as ray:
        yield ray


@pytest.fixture(scope="module")
def folder(ray: Ray, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    root = tmp_path_factory.mktemp("on-ray")
    folder, graph = root / "cluster", write_graph(root / "graph")
    up = "up", "--dir", folder, "--ray", ray.address, "--loaders", 1, "--replicas", 2
    assert "no room for 3" in refusal(*up, "--workers", 3)
    assert "no machine far" in refusal(*up, "--workers", 1, "--relays", 1, "--host", "relay-0=far")
    try:
        starting, settings = start(*up, "--workers", 1, "--relays", 1), folder / "loaders.toml"
        eventually(settings.exists, PATIENCE_S)
        succeed(start("load", "--config", settings, "--part", 0, "--graph", graph))
        succeed(starting)
        assert not settings.exists()
        yield folder
    finally:
        on_this_machine = map(ClusterFolder.at(folder).run, (PLACER, GATEWAY))
        processes.stop(list(on_this_machine))  # the rest goes with Ray


@pytest.fixture(scope="module")
def expected() -> Expected:
    return Expected()


def nodes(folder: Path, role: str) -> list[NodeStatus]:
    return eventually(lambda: [each for each in local.status(folder).nodes if role in each.roles])


def await_healthy(folder: Path) -> None:
    eventually(lambda: local.status(folder).amiss is None, PATIENCE_S)


def pids(folder: Path) -> dict[str, list[int]]:
    return {node.name: node.pids[:1] for node in local.status(folder).nodes if node.name != PLACER}


FORGETFUL = """
import sys
from types import SimpleNamespace
import ray
from ray.experimental.internal_kv import _internal_kv_del
from graphtide.cluster.ray import actors
from graphtide.cluster.settings import NodeRole, NodeSettings

class Idle:
    def __init__(self, *_): pass
    def stop(self): return "it ran"

actors.NodeActor = Idle
with actors.joined(sys.argv[1], SimpleNamespace(path=""), "forgetful") as cluster:
    classes = b"ActorClass:" + ray.get_runtime_context().get_job_id().encode()
    machine = cluster.machines()[0]
    for name in "first", "second":
        cluster.start(NodeSettings(role=NodeRole.RELAY, name=name, access=None), machine)
        print(ray.get(actors._actor(name, machine.ray_id).stop.remote(), timeout=120))
        cluster.kill(name, machine.ray_id)
        print(_internal_kv_del(classes, del_by_prefix=True, namespace=b"fun"))
"""


def test_a_node_starts_though_ray_has_dropped_the_placers_classes(ray: Ray) -> None:
    """As it does with those of a job that it takes for dead, once its last actor has gone."""
    command = [sys.executable, "-c", FORGETFUL, ray.address]
    said = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    assert [each for each in said.splitlines() if each in ("it ran", "1")] == ["it ran", "1"] * 2


def test_copies_and_replicas_are_on_different_machines(folder: Path, expected: Expected) -> None:
    status = json.loads(succeed(start("status", "--dir", folder, "--json")))
    hosts = [node["host"] for node in status["nodes"] if node["name"] not in (PLACER, GATEWAY)]
    assert len(hosts) == len(set(hosts) & set(MACHINES)) == 6
    expected.check_and_write(folder)


def test_losing_the_head_disturbs_no_node(ray: Ray, folder: Path, expected: Expected) -> None:
    before = pids(folder)
    with graphtide.connect(folder) as client:
        ray.signal(HEAD, signal.SIGSTOP)
        expected.write(client)
        expected.check(client)
        ray.kill(HEAD)
        expected.write(client)
        expected.check(client)
    assert pids(folder) == before
    ray.start(HEAD)
    assert pids(folder) == before


def test_lost_machines_are_replaced(ray: Ray, folder: Path, expected: Expected) -> None:
    await_healthy(folder)
    worker, log = nodes(folder, "worker")[0], nodes(folder, "log")[0]
    ray.kill(worker.host)
    ray.kill(log.host)
    eventually(lambda: not processes_naming(folder / "cluster.run" / log.name))
    shutil.rmtree(log.dir)
    expected.check_and_write(folder)
    ray.start(log.host)
    await_healthy(folder)
    eventually(lambda: len({node.host for node in nodes(folder, "worker")} - {worker.host}) == 2)
    expected.check_and_write(folder)


def test_a_relay_moves_when_its_machine_is_lost(ray: Ray, folder: Path, expected: Expected) -> None:
    await_healthy(folder)
    lost = eventually(lambda: nodes(folder, "relay")[0].host)
    ray.kill(lost)
    eventually(lambda: nodes(folder, "relay")[0].host not in ("", lost), PATIENCE_S)
    expected.check_and_write(folder)
    ray.start(lost)
    await_healthy(folder)


def test_new_tokens_lose_nothing(folder: Path, expected: Expected) -> None:
    old = (folder / "tokens" / "read").read_text().strip()
    succeed(start("rotate-tokens", "--dir", folder))
    with pytest.raises(graphtide.Unauthorized):
        graphtide.connect(folder, token=old)
    expected.check_and_write(folder)


def test_down_and_up_lose_nothing(folder: Path, expected: Expected) -> None:
    succeed(start("down", "--dir", folder))
    eventually(lambda: not processes_naming(folder))
    succeed(start("up", "--dir", folder))
    expected.check_and_write(folder)


def test_up_loads_a_graph_from_a_folder(ray: Ray, folder: Path, tmp_path: Path) -> None:
    """Late, since it needs the machines of the cluster that the other tests share."""
    succeed(start("down", "--dir", folder))
    eventually(lambda: not processes_naming(folder))
    other, graph = folder.with_name("other"), write_graph(tmp_path / "graph")
    try:
        succeed(start("up", "--dir", other, "--ray", ray.address, "--graph", graph, "--workers", 2))
        assert {node.host for node in nodes(other, "worker")} <= set(MACHINES)
        Expected().check_and_write(other)
    finally:
        processes.stop([ClusterFolder.at(other).run(name) for name in (PLACER, GATEWAY)])


@contextmanager
def full_cores() -> Iterator[None]:
    """One busy process on each core that this test may use. They end if this process is killed."""
    spin = f"import os\nwhile os.getppid() == {os.getpid()}: sum(range(100_000))"
    with ExitStack() as stack:
        for core in os.sched_getaffinity(0):
            busy = stack.enter_context(subprocess.Popen([sys.executable, "-c", spin]))
            stack.callback(busy.kill)
            os.sched_setaffinity(busy.pid, {core})
        yield


@pytest.mark.alone
def test_a_lost_worker_is_replaced_within_20_s(ray: Ray, folder: Path) -> None:
    """Last, so that no other test depends on the machines that it kills and starts."""
    if (other := folder.with_name("other")).exists():
        succeed(start("down", "--dir", other))
        eventually(lambda: not processes_naming(other))
    ray.start(*ray.dead())
    succeed(start("up", "--dir", folder))
    await_healthy(folder)
    lost = nodes(folder, "worker")[0].host
    with full_cores():
        began_s = ray.kill(lost)
        eventually(lambda: len({node.host for node in nodes(folder, "worker")} - {lost, ""}) == 2)
        took_s = time.monotonic() - began_s
    ray.start(lost)
    await_healthy(folder)
    if took_s > 20:
        raise TimeoutError(f"it took {took_s:.1f} s")
