"""deploy/alerts.yml in a real Prometheus, which scrapes as docs/operations.md says."""

import json
import re
import subprocess
import threading
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import msgspec
import pytest
import yaml

from graphtide.client.asynchronous import Backlog
from graphtide.cluster.config import load_config
from graphtide.gateway.metrics import ReplicaTotals, cluster_metrics, connection_metrics
from graphtide.gateway.monitor import Sample
from graphtide.log.health import DiskSpace, HealthReport
from graphtide.log.messages import SequencerUsage, SourceLag
from graphtide.metadata.worker_faults import Fault
from graphtide.metadata.worker_status import WorkerStatus
from graphtide.metadata.worker_totals import Connections
from graphtide.node.relay.status import RelayStatus
from tests.cluster.waiting import eventually
from tests.conda_programs import conda_program
from tests.e2e.rig import open_rig
from tests.gateway.samples import healthy_sample
from tests.log.rig import free_ports

ROOT = Path(__file__).parents[2]
MANUAL = (ROOT / "docs/operations.md").read_text()
SHIPPED = (ROOT / "deploy/alerts.yml").read_text()
RULES = yaml.safe_load(SHIPPED)["groups"][0]["rules"]
change = msgspec.structs.replace

Ask = Callable[..., dict]


@contextmanager
def prometheus(folder: Path, rules: str, targets: list[str], has_tls: bool) -> Iterator[Ask]:
    """The manual's /etc/prometheus is this folder. Gives a function that calls its API."""
    plain, for_tls = re.findall("```yaml\n(.*?)```", MANUAL, re.DOTALL)[:2]
    text = (plain + for_tls * has_tls).replace("/etc/prometheus", str(folder))
    config = yaml.safe_load(text.replace('["gateway:7480"]', json.dumps(targets)))
    config["global"] = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    (folder / "alerts.yml").write_text(rules)
    (folder / "prometheus.yml").write_text(yaml.safe_dump(config))
    address = f"127.0.0.1:{free_ports(1)[0]}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def ask(path: str, **query: str) -> dict:
        with opener.open(f"http://{address}/api/v1/{path}?{urllib.parse.urlencode(query)}") as got:
            return json.load(got)["data"]

    def has_scraped() -> bool:
        assert server.poll() is None
        with suppress(OSError):
            return len(ask("query", query="up == 1")["result"]) == len(targets)
        return False

    command = [conda_program("prometheus"), f"--web.listen-address={address}"]
    with subprocess.Popen(command, cwd=folder) as server:
        try:
            eventually(has_scraped)
            yield ask
        finally:
            server.kill()


def test_the_manual_lists_the_rules_that_are_shipped() -> None:
    table = MANUAL.partition("\n## Alerts\n")[2].partition("\n## ")[0]
    rows = re.findall(r"^\| `([^`]+)` \| ?(\w*) \| (\*\*Page)?", table, re.MULTILINE)
    shipped = [(r["expr"], r.get("for", ""), r["labels"]["severity"] == "page") for r in RULES]
    assert [(expression, wait, bool(pages)) for expression, wait, pages in rows] == shipped


@pytest.mark.parametrize("has_tls", [False, True], ids=["plain", "TLS"])
def test_a_cluster_gives_every_series_that_a_rule_reads(tmp_path: Path, has_tls: bool) -> None:
    expressions = " ".join(rule["expr"] for rule in RULES)
    selectors = set(re.findall(r"(?:graphtide_\w+|\bup\b)(?:\{.*?\})?", expressions))
    with open_rig(tmp_path, workers=1, tls=has_tls) as rig:
        (tmp_path / "graphtide-read-token").symlink_to(rig.folder / "tokens/read")
        (tmp_path / "graphtide-authority.pem").symlink_to(rig.folder / "tokens/authority.pem")
        target = load_config(rig.folder / "cluster.json").gateway_url.partition("://")[2]
        with prometheus(tmp_path, SHIPPED, [target], has_tls) as ask:

            def lacking() -> list[str]:
                return [each for each in selectors if not ask("query", query=each)["result"]]

            with suppress(AssertionError):
                eventually(lambda: not lacking())
            assert lacking() == []
            eventually(lambda: {r["health"] for r in ask("rules")["groups"][0]["rules"]} == {"ok"})


def healthy() -> Sample:
    sample = healthy_sample(workers=1, replicas=2, taken_s=1)
    sample.workers.append(WorkerStatus(node="spare", pid=1, incarnation="spare"))
    return sample


def troubled() -> Sample:
    sample = healthy_sample(workers=1, replicas=2, taken_s=2)
    for worker in sample.workers:
        worker.host, worker.stale, worker.lag_s = "shared", True, 9.0
        worker.fault, worker.save_failure = Fault("starved", True), "the disk is full"
        worker.fullness = {"memory": 0.9}
        worker.connections = {"reads": Connections(refused_clients=1)}
        counters = worker.counters
        counters.checksum_mismatches = counters.missed_removals = counters.too_old_edges = 1
        worker.reads.busy_ids = 1
    sample.workers.append(WorkerStatus(node="spare", pid=1, incarnation="spare", host="other"))
    sequencer = change(sample.sequencer, node="log-2", position=2**61, room=5)
    sequencer = change(sequencer, usage=SequencerUsage(names=90_000), crash_looping=("worker-0-0",))
    sequencer = change(sequencer, source_lags={"postgres/shop": SourceLag(31.0, True)})
    return replace(
        sample,
        topology=change(sample.topology, lapsed=("candidate",)),
        sequencer=change(sequencer, clock_errors_ms={"log-0": 5000}),
        streams={name: change(each, current_copies=2) for name, each in sample.streams.items()},
        relays=[change(sample.relays[0], pause_ms=50), RelayStatus(name="lost", host="lost")],
        health=HealthReport(disks={"log-0": DiskSpace(free_bytes=1, needed_bytes=2)}),
    )


def refusing_writes() -> Sample:
    sample = healthy_sample(workers=1, replicas=2, taken_s=3)
    sequencer = change(sample.sequencer, node="log-0", accepts_writes=False, clock_leap_ms=10**9)
    return replace(sample, sequencer=sequencer)


class Gateways(BaseHTTPRequestHandler):
    """The gateway's own rendering, of a sample that the test chooses."""

    def do_GET(self) -> None:
        sample, totals = self.server.sample, self.server.totals
        if sample is None:
            self.send_error(503)
            return
        totals.add(sample)
        self.send_response(200)
        self.end_headers()
        self.wfile.write(cluster_metrics(sample, totals))
        self.wfile.write(connection_metrics(sample, Connections(), Backlog()))


@pytest.fixture
def gateways() -> Iterator[list[HTTPServer]]:
    servers = [HTTPServer(("127.0.0.1", 0), Gateways) for _ in range(3)]
    for server in servers:
        server.sample, server.totals = healthy(), ReplicaTotals()
        threading.Thread(target=server.serve_forever).start()
    yield servers
    for server in servers:
        server.shutdown()
        server.server_close()


def test_each_alert_is_quiet_in_health_and_fires_in_its_trouble(
    gateways: list[HTTPServer], tmp_path: Path
) -> None:
    """The rules lose their `for`, which would take half an hour."""
    (tmp_path / "graphtide-read-token").write_text("unchecked")
    targets = [f"127.0.0.1:{server.server_port}" for server in gateways]
    at_once = re.sub(r" +for: .*\n", "", SHIPPED)
    late = {"SequencerMoving", "ClockHeld", "WritesRefused", "NoSpares"}
    names = {rule["alert"].removeprefix("Graphtide") for rule in RULES}
    stages = [
        (troubled(), names - late - {"SequencerDown", "GatewayDown"}),
        (refusing_writes(), late),
        (replace(healthy(), sequencer=None), {"SequencerDown"}),
        (None, {"GatewayDown"}),
    ]
    with prometheus(tmp_path, at_once, targets, has_tls=False) as ask:

        def firing() -> set[str]:
            alerts = (each for each in ask("alerts")["alerts"] if each["state"] == "firing")
            return {each["labels"]["alertname"].removeprefix("Graphtide") for each in alerts}

        eventually(lambda: ask("query", query="min(count_over_time(up[1m])) > 3")["result"])
        assert firing() == set()
        for sample, expected in stages:
            for server in gateways:
                server.sample = sample
            with suppress(AssertionError):
                eventually(lambda expected=expected: expected <= firing(), timeout_s=30)
            assert expected - firing() == set()
