"""Metrics, probes, logs, `status --watch`, and the status page in a real browser."""

import json
import re
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest
import uvicorn
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from graphtide import Updates
from graphtide.cluster.local import commands as local
from graphtide.gateway.app import make_app
from graphtide.gateway.backend import Backend
from graphtide.gateway.channel import nearby
from graphtide.gateway.monitor import Sample
from graphtide.gateway.watching import Watching
from graphtide.node.worker.phases import SLOW_S
from graphtide.protocol.access import Access
from graphtide.protocol.tokens import Role
from tests.cluster.waiting import eventually
from tests.e2e.rig import IDS, Rig, open_rig
from tests.gateway.browser import Page, open_page
from tests.gateway.curl import Curl
from tests.gateway.samples import healthy_sample
from tests.gateway.test_overview import series

HUB, FOLLOWERS = 2**63 - 2, 5000


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with open_rig(tmp_path_factory.mktemp("watching")) as rig:
        rig.write(Updates([0] * FOLLOWERS, np.arange(1, FOLLOWERS + 1), [HUB] * FOLLOWERS))
        yield rig


@pytest.fixture
def curl(rig: Rig) -> Curl:
    return Curl(rig.folder)


@pytest.fixture
def page() -> Iterator[Page]:
    with open_page() as page:
        yield page


def scrape(curl: Curl, path: str = "/metrics") -> dict[tuple[str, ...], float]:
    return series(curl.get(path).body)


def test_metrics_count_what_was_done(rig: Rig, curl: Curl) -> None:
    rig.read(at_least=rig.position)
    eventually(lambda: scrape(curl).get(("workers", "serving", "0", "fresh")) == 2)
    rig.write(rig.batch(40))
    eventually(lambda: scrape(curl).get(("updates_total", "0")) == 40)
    eventually(lambda: scrape(curl).get(("position",), 0) >= rig.position)
    eventually(lambda: scrape(curl)["lag_seconds",] < 2)
    each_worker = ("worker_resident_bytes", "worker-1", "1", "0")
    assert eventually(lambda: scrape(curl, "/metrics/workers").get(each_worker)) > 10 << 20


def test_every_phase_is_timed_and_a_stall_is_traced_to_its_worker(rig: Rig, curl: Curl) -> None:
    rig.read(at_least=rig.write(rig.batch(40)))
    phases = {"join", "route", "apply", "layer 1", "layer 2", "publish", "audit", "rest"}
    eventually(
        lambda: phases <= {key[1] for key in scrape(curl) if key[0] == "phase_seconds_total"}
    )

    def waiting_s() -> float:
        phases = rig.worker("worker-0").phases
        return phases.current_s if phases.current != "rest" else 0

    def newest_slow() -> dict:
        return next(iter(json.loads(curl.get("/v1/status").body)["slow_windows"]), {})

    with rig.paused("worker-1"):
        paused_s = time.time()
        eventually(lambda: waiting_s() > SLOW_S)
    eventually(lambda: newest_slow().get("window", {}).get("ended_s", 0) > paused_s)
    eventually(lambda: newest_slow()["node"] == "worker-1")
    assert max(each.wall_s - each.own_s for each in rig.worker("worker-0").phases.slow) > SLOW_S / 2


def test_the_alerts_in_the_docs_use_metrics_that_exist(curl: Curl) -> None:
    text = (Path(__file__).parents[2] / "docs" / "operations.md").read_text()
    named = set(re.findall(r"\bgraphtide_(?!lab\b)(\w+)", text))
    assert len(named) > 10
    eventually(lambda: named <= {key[0] for key in scrape(curl) | scrape(curl, "/metrics/workers")})


def test_watch_shows_rates(rig: Rig) -> None:
    command = [sys.executable, "-m", "graphtide", "status", "--dir", rig.folder, "--watch"]
    with rig.streaming(), subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as watch:
        assert any(re.search(r"[1-9][\d,]* updates/s", line) for line in watch.stdout)
        watch.terminate()


def test_the_page_shows_a_running_cluster_and_looks_up_a_hub(
    rig: Rig, curl: Curl, page: Page
) -> None:
    page.open(curl.url, curl.tokens[Role.READ])
    with rig.streaming():
        page.shows("#health", "healthy")
        page.shows("#updates strong", "[1-9]")
        page.shows("#workers tr", r"0/1\s+worker-1\s+2\s+fresh\s+[\d.]+%")
        page.shows("#phases tr", r"distribute(\s+[\d,]+){4}")
        page.shows("#hubs tr", rf"{HUB}\s+5,000")
        page.shows("#log", "orders the writes")
    edges = rig.edges_at(rig.position)

    def shows_the_edges() -> bool:
        """Copies of an edge may count once, and the page rounds to tens."""
        shown = 1000 * float(page.texts("#edges strong")[0].removesuffix("K"))
        return len(edges) - 6 <= shown <= edges.total() + 6

    eventually(shows_the_edges)

    def look_up_the_hub() -> bool:
        page.browser.execute_script("document.querySelector('#hubs button')?.click()")
        return f"Vertex {HUB} at position" in page.texts("#vertex")[0]

    eventually(look_up_the_hub)
    shown = list(map(float, page.texts("#embedding span")))
    assert shown == pytest.approx(rig.read(np.array([HUB])).embeddings[0], abs=1e-4)
    page.open(curl.url, curl.tokens[Role.READ])
    page.shows("#health", "healthy")
    page.browser.find_element(By.ID, "id").send_keys("<b>\n")
    page.shows("#vertex", "Not read: an id is a whole number")


def test_every_kind_of_trouble_is_shown(rig: Rig, curl: Curl, page: Page) -> None:
    page.open(curl.url, curl.tokens[Role.READ])
    eventually(lambda: curl.get("/readyz", role=None) == (200, b"up\n"))
    rig.kill("worker-1", "log-2")
    page.shows("#problems", "1 of 2 workers silent")
    page.shows("#log tr", r"log-2\s+behind")
    page.shows("#lag", "unknown")
    eventually(lambda: curl.get("/readyz", role=None) == (200, b"up\n"))  # it still takes writes
    eventually(lambda: scrape(curl)["log_copies", "order"] == 2)
    assert scrape(curl)["lag_seconds",] == float("inf")
    rig.kill("log-1")
    eventually(lambda: curl.get("/readyz", role=None) == (503, b"down\n"))
    assert curl.get("/healthz", role=None).status == 200
    rig.kill("gateway")
    page.shows("#health", "unreachable")
    local.up(rig.folder)
    page.shows("#health", "healthy")
    eventually(lambda: curl.get("/readyz", role=None).status == 200)
    rig.read(IDS)


def test_all_that_the_nodes_printed_is_json(rig: Rig) -> None:
    outputs = [path.read_text() for path in rig.folder.glob("cluster.run/*/output.log")]
    events = [json.loads(line) for output in outputs for line in output.split("\n")[:-1]]
    origins = {(event["node"], event["program"]) for event in events}
    assert {("log-0", "logserver"), ("worker-1", "worker"), ("gateway", "gateway")} <= origins


class LargeCluster:
    """In place of a `Monitor`: 1,000 workers, of which one is silent and one is very busy."""

    async def samples(self) -> tuple[Sample, Sample]:
        now_s = time.monotonic()
        now, before = healthy_sample(1000, 1, now_s), healthy_sample(1000, 1, now_s - 1)
        now.workers[700].cpu_s = before.workers[700].cpu_s + 0.99
        now.workers[300].resident_bytes *= 2
        del now.workers[500]
        return now, before


@contextmanager
def serving_a_large_cluster(token: str) -> Iterator[str]:
    app = make_app(Backend(Access([], token)), nearby(Watching(LargeCluster()).offers), token)
    server = uvicorn.Server(uvicorn.Config(app, log_config=None, lifespan="off"))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        thread = threading.Thread(target=server.run, args=([listener],))
        thread.start()
        try:
            yield f"http://127.0.0.1:{listener.getsockname()[1]}"
        finally:
            server.should_exit = True
            thread.join()


def test_a_thousand_workers_fit_on_the_page_with_the_worst_on_top(page: Page) -> None:
    with serving_a_large_cluster("read-1") as url:
        page.open(url, "read-1")
        page.shows("#workers-note", "999 of 1,000 fresh.* 1 of 1 relays answer")
        page.shows("#summary", "your model, embeddings of width")
        drawn = "return document.querySelector('#updates .curve').getBBox().width"
        assert page.browser.execute_script(drawn) > 100  # though the page has only just been opened
        assert not re.search(r"(?i)\b(window|hub|sequencer|stolen|peer)", page.texts("body")[0])
        assert len(page.texts(".map i")) == 1000
        assert page.texts("#workers td:first-child")[:2] == ["0/500", "0/700"]
        Select(page.browser.find_element(By.ID, "measure")).select_by_visible_text("memory")
        assert page.texts("#workers td:first-child")[:2] == ["0/500", "0/300"]
        assert page.browser.execute_script("return document.body.scrollHeight") < 1700
