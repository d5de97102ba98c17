"""Clusters that are not simply started by `up`: on S3, as a fleet of `node`s, and on Ray.

Each has faults of its own. All are for a sandbox, in which their addresses lead nowhere else.
"""

import contextlib
import json
import os
import random
import secrets
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psutil
from obstore.store import S3Store

from graphtide_lab.faults import disks
from graphtide_lab.faults.cluster import Cluster, Node, Status, fault, send_signal, workers
from graphtide_lab.faults.of_processes import kill_all_workers
from graphtide_lab.runners.chaos.stage import Failed

_COMMAND = [sys.executable, "-m", "graphtide"]
_KEYS = {"AWS_ACCESS_KEY_ID": "checker", "AWS_SECRET_ACCESS_KEY": "only-for-this-check"}
_SERVICES = ("master", "volume", "filer", "s3", "admin")


class OnS3(Cluster):
    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        (data := self.folder / "s3").mkdir(parents=True)
        first = random.randrange(20_000, 30_000)  # its sockets in /tmp are named after its ports
        names = [f"{name}.port{end}" for name in _SERVICES for end in ("", ".grpc")]
        ports = {name: first + number for number, name in enumerate(names)}
        words = [
            *(
                Path(sys.executable).with_name("weed").as_posix(),
                "mini",
                "-dir=.",
                "-bucket=graphs",
            ),
            *("-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-admin.ui=false"),
            *("-webdav=false", "-s3.port.iceberg=0", "-s3.port.lance=0"),
            *("-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"),
            *(f"-{name}={port}" for name, port in ports.items()),
        ]
        os.environ.update(_KEYS)
        self._endpoint = f"http://127.0.0.1:{ports['s3.port']}"
        with (data / "log").open("wb") as log:
            self._server = subprocess.Popen(words, cwd=data, stdout=log, stderr=log)
        try:
            time.sleep(10)
            with super().running():
                yield
        finally:
            self._server.kill()
            for name in _SERVICES:
                socket = f"/tmp/seaweedfs-{name}-grpc-{ports[f'{name}.port.grpc']}.sock"
                Path(socket).unlink(missing_ok=True)

    @fault
    def empty_bucket(self) -> None:
        """Once `status` is healthy again, all workers must be able to start from the bucket."""
        options: dict[str, Any] = {
            "endpoint": self._endpoint,
            "client_options": {"allow_http": True},
        }
        bucket = S3Store.from_url("s3://graphs/check", **options)
        bucket.delete([each["path"] for each in bucket.list().collect()])
        time.sleep(3)
        self.wait_until_healthy()
        kill_all_workers(self)

    def first_up(self, *options: object) -> None:
        bucket = ["--s3", "s3://graphs/check", "--s3-option", f"endpoint={self._endpoint}"]
        super().first_up(*options, *bucket)

    def snapshot_keepers(self) -> list[int]:
        return [self._server.pid]


class Fleet(Cluster):
    """Three log nodes, a gateway, and four machines of two workers. A shell restarts each node.

    The clients find it through a folder that has only `client.json` and the tokens.
    """

    def status(self) -> Status:
        status = super().status()
        known = {node["name"]: node for node in status["nodes"]}
        blank: Node = {"roles": [], "leads": [], "worker": None}
        status["nodes"] = [
            known.get(name, blank)
            | {"name": name, "pids": self._below(name), "dir": str(self._disk(name))}
            for name in self._nodes
        ]
        shells = [shell.pid for shell in self._shells.values() if shell.poll() is None]
        status["nodes"].append(blank | {"name": "watchdog", "roles": ["watchdog"], "pids": shells})
        if not status["amiss"] and not status["warnings"]:
            self.note("placed", json.dumps([_held(status), status["shared_machines"]]))
        return status | {"gateway_url": "http://10.78.0.9:7480"}

    def lose_machine(self, node: Node) -> None:
        with self._switched_off({node["host"]}):
            self.watch(14)

    @fault
    def restart_in_turn(self) -> None:
        """As in an upgrade. The next goes as soon as `status` says healthy."""
        for node in self.status()["nodes"]:
            if {"log", "worker"} & set(node["roles"]):
                self.note("victim", node["name"])
                send_signal(self._below(node["name"])[:1], signal.SIGTERM)
                time.sleep(2)
                self.wait_until_healthy()

    @fault
    def init_again(self) -> None:
        self.command("init", *self._init)

    def resize_and_lose(self, *options: str) -> None:
        """Then the old machines lose their power and their disks, all at once."""
        while len(workers(status := self.wait_until_healthy())) < 8:
            time.sleep(1)
        old = {worker["host"] for worker in workers(status) if worker["assignment"]}
        self.command("resize", "--timeout", 200, *options)
        new = {worker["host"] for worker in workers(self.status()) if worker["assignment"]}
        self.note("seen", f"from {sorted(old)} to {sorted(new)}")
        with self._switched_off(old - new):
            kill_all_workers(self)
            time.sleep(2)
            self.wait_until_healthy()

    def first_up(self, *options: object) -> None:
        disks.call("ip", "address", "add", "10.78.0.1/24", "dev", "lo")
        self._write_access()
        self._plan_nodes(["--cores", 1, *options[:2]])
        self._shells, self._init = dict[str, subprocess.Popen[bytes]](), options[2:]
        with subprocess.Popen(self._line("init", *self._init), stdout=subprocess.DEVNULL) as init:
            time.sleep(2)  # so that it comes before any node
            self._start_nodes()
        if init.returncode:
            raise Failed(f"init exited with {init.returncode}")

    def _plan_nodes(self, common: list[object]) -> None:
        self._nodes: dict[str, tuple[str, list[object]]] = {
            f"log-{n}": (f"10.78.0.{n + 1}", ["--role", "log"]) for n in range(3)
        }
        self._nodes["gateway"] = "10.78.0.9", ["--role", "gateway"]
        for number in range(8):
            name = f"worker-{number}"
            self._nodes[name] = f"10.78.0.{10 + number // 2}", ["--name", name, *common]

    def _write_access(self) -> None:
        (tokens := self.dir / "tokens").mkdir(parents=True)
        admin = subprocess.check_output([*_COMMAND, "token"], text=True).strip()
        urls = [f"nats://10.78.0.{number}:7400" for number in (1, 2, 3)]
        os.environ.update(
            GRAPHTIDE_LOG=",".join(urls), GRAPHTIDE_TOKEN=admin, GRAPHTIDE_PLAINTEXT="1"
        )
        (tokens.parent / "client.json").write_text(json.dumps({"urls": urls, "token": admin}))
        (tokens / "admin").write_text(admin)
        for role in ("read", "write"):
            (tokens / role).write_bytes(
                subprocess.check_output(self._line("token", "--role", role))
            )

    def _start_nodes(self) -> None:
        for name in random.sample(list(self._nodes), len(self._nodes)):
            if name in self._shells and self._shells[name].poll() is None:
                continue
            host, options = self._nodes[name]
            place = ["--host", host, "--machine", host, "--dir", self._disk(name)]
            loop = f"while :; do {shlex.join(self._line('node', *place, *options))}; sleep 1; done"
            (output := self.dir / "cluster.run" / name).mkdir(0o700, True, True)
            with (output / "output.log").open("ab") as log:
                self._shells[name] = subprocess.Popen(["sh", "-c", loop], stdout=log, stderr=log)

    def _stop_nodes(self, names: list[str]) -> None:
        send_signal([self._shells[name].pid for name in names], signal.SIGSTOP)
        send_signal([pid for name in names for pid in self._below(name)], signal.SIGKILL)
        for name in names:
            self._shells[name].kill()
            self._shells[name].wait()

    @contextlib.contextmanager
    def _switched_off(self, hosts: set[str]) -> Iterator[None]:
        """They come back with empty disks."""
        names = [name for name, (host, _) in self._nodes.items() if host in hosts]
        self._stop_nodes(names)
        for name in names:
            self.note("victim", name)
            shutil.rmtree(self._disk(name))
        yield
        self._start_nodes()

    def target(self) -> list[str]:
        return []  # it is in the environment

    def run(self, verb: str, *options: object) -> subprocess.CompletedProcess[str]:
        if verb == "down":
            self._stop_nodes([name for name, shell in self._shells.items() if shell.poll() is None])
        elif verb == "up":
            self._start_nodes()
        else:
            return super().run(verb, *options)
        return subprocess.CompletedProcess([], 0, "", "")

    def _below(self, name: str) -> list[int]:
        """The supervisor comes first."""
        if self._shells[name].poll() is not None:
            return []
        return [each.pid for each in psutil.Process(self._shells[name].pid).children(True)]

    def _disk(self, name: str) -> Path:
        return self.dir / "nodes" / name

    def _line(self, *words: object) -> list[str]:
        return [*_COMMAND, *map(str, words)]


class OnRay(Cluster):
    """The suite's own Ray: a head, and six machines of one CPU, of which one is free."""

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        from tests.cluster.ray.test_cluster import HEAD, MACHINES, Ray

        self._head = HEAD
        os.environ.update(RAY_AUTH_MODE="token", RAY_AUTH_TOKEN=secrets.token_hex(16))
        with tempfile.TemporaryDirectory(prefix="r") as root:  # short, for its Unix sockets
            self._ray = Ray(Path(root))
            try:
                self._ray.start(HEAD, *MACHINES)
                with super().running():
                    yield
            finally:
                self._ray.kill_all()
                time.sleep(2)

    def lose_machine(self, node: Node) -> None:
        known = {worker["node"] for worker in workers(self.status())}
        self._ray.kill(node["host"])
        began = time.monotonic()
        while time.monotonic() < began + 60:
            if {worker["node"] for worker in workers(self.status())} - known:
                break
        self.note("replaced", f"{time.monotonic() - began:.1f}")
        self.note("placed", json.dumps([_held(self.wait_until_healthy()), []]))
        self._ray.start(node["host"])

    @fault
    def lose_log_machine(self, node: Node) -> None:
        self._ray.kill(node["host"])
        self.watch(8)
        self._ray.start(node["host"])

    @fault
    def lose_head(self) -> None:
        self._ray.kill(self._head)
        self.watch(20)
        self._ray.start(self._head)

    @fault
    def lose_placer(self) -> None:
        self.kill(next(node for node in self.status()["nodes"] if node["name"] == "placer"))
        self.watch(10)
        self.command("up")

    def first_up(self, *options: object) -> None:
        super().first_up(*options, "--ray", self._ray.address)


def _held(status: Status) -> dict[str, list[int]]:
    """The replicas in which each machine serves."""
    held = defaultdict(list)
    for worker in filter(lambda worker: worker["serving"], workers(status)):
        held[worker["host"]].append(worker["assignment"]["replica"])
    return held


PLACES: dict[str, type[Cluster]] = {"local": Cluster, "s3": OnS3, "fleet": Fleet, "ray": OnRay}


@fault
def lose_machine(cluster: Fleet | OnRay, node: Node) -> None:
    """In a fleet or on Ray: with all of its workers and their disks."""
    cluster.lose_machine(node)
