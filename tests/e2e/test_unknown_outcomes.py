"""A call that may yet take effect says so, however it ends. The log is paused meanwhile."""

import json
import pickle
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection

import numpy as np
import pytest

import graphtide
from graphtide.gateway.messages import JSON
from graphtide.protocol.tokens import Role
from tests.cluster.waiting import eventually
from tests.e2e.rig import PATIENCE_S, send
from tests.e2e.test_times import timed_rig
from tests.gateway.curl import Curl
from tests.gateway.test_overview import series


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    yield from timed_rig(tmp_path_factory.mktemp("manual"), "manual")


@pytest.fixture
def curl(rig):
    eventually(lambda: Curl(rig.folder).get("/readyz").status == 200)
    return Curl(rig.folder)


def without_log(rig):
    return rig.paused("log-0", "log-1", "log-2")


def test_an_advance_that_times_out_gets_504(rig, curl):
    with without_log(rig):
        answer = curl.post("/v1/clock?timeout=0.3", {"time": "1980-01-01"})
    assert (answer.status, answer.json["error"]) == (504, "OutcomeUnknown")
    assert "writer" not in answer.json


def test_closing_lets_an_advance_end_with_an_unknown_outcome(rig):
    client = graphtide.connect(rig.folder, timeout=PATIENCE_S)
    with without_log(rig), ThreadPoolExecutor() as pool:
        advancing = pool.submit(client.advance_clock, np.datetime64("1981-01-01"), timeout=3)
        eventually(lambda: client._client._session.writer._gate._patience._silent_since_s)
        client.close()
        error = pickle.loads(pickle.dumps(advancing.exception()))
    assert isinstance(error, graphtide.OutcomeUnknown) and isinstance(error, graphtide.Unavailable)
    assert str(error).endswith("does not answer, and the request may or may not take effect")


def test_a_gateway_that_stops_tells_a_waiting_write_how_to_repeat_it(rig, curl):
    body, pids = {"updates": [{"src": 1, "dst": 2}]}, rig.node("gateway").pids
    with ThreadPoolExecutor() as pool:
        reading = pool.submit(curl.get, f"/v1/vertices/1?at_least={2**62}&timeout=300")
        eventually(lambda: series(curl.get("/metrics").body).get(("gateway_reads",)))
        line = HTTPConnection(curl.url.removeprefix("http://"), timeout=PATIENCE_S)
        headers = {"Authorization": f"Bearer {curl.tokens[Role.WRITE]}", "Content-Type": JSON}
        with without_log(rig), closing(line):
            line.request("POST", "/v1/write?timeout=300", json.dumps(body), headers)
            assert curl.get("/healthz").status == 200  # so the write has had its turn
            send(pids[1:], signal.SIGTERM)
            answer = line.getresponse()
            assert (answer.status, reading.result().status) == (504, 503)
            failure = json.load(answer)
    repeat = f"/v1/write?writer={failure['writer']}&sequence={failure['sequence']}&timeout=300"
    position = int(rig.client.add_edges([], [], timeout=PATIENCE_S))
    eventually(lambda: curl.get("/readyz").status == 200)
    position = max(position, int(curl.post(repeat, body).json["position"]))
    assert rig.client.edges(1, at_least=position, timeout=PATIENCE_S).count == 1
