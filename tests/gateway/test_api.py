"""Writes, reads, errors and promises over HTTP, on a real cluster."""

import asyncio
import json
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import psutil
import pyarrow as pa
import pytest

import graphtide
from graphtide import ReadResult, Updates
from graphtide.client.read.min_positions import MinPositions
from graphtide.client.target import resolve
from graphtide.cluster.local import commands as local
from graphtide.gateway import arrow_streams
from graphtide.gateway.messages import ARROW, JSON, MAX_BODY_BYTES, MAX_JSON_IDS
from graphtide.gateway.requests import LARGE_BODIES, SMALL_BODY_BYTES
from graphtide.log.connection import connected
from graphtide.log.messages import Identity, Verdict
from graphtide.log.writer import LogWriter
from graphtide.protocol.tokens import Role
from tests.cluster.waiting import eventually
from tests.connectors.forms import as_lines, as_table
from tests.e2e.rig import IDS, PATIENCE_S, Rig, open_rig
from tests.gateway.curl import Curl
from tests.gateway.test_overview import series
from tests.keys import PARTITIONER

PATIENTLY = f"timeout={PATIENCE_S}"
EDGE = {"updates": [{"src": "1", "dst": "2"}]}
FUZZING = """
parameters = { "query.timeout" = 0.2 }  # or most made-up values of at_least would wait for minutes
[checks]
not_a_server_error.expected-statuses = ["2xx", "4xx", "503", "504"]  # which that timeout causes
negative_data_rejection.expected-statuses = ["400", "401", "404", "415"]
# No schema can say that a writer needs a sequence, or how large a number in a string may be.
positive_data_acceptance.expected-statuses = ["200", "400", "429", "503", "504"]
"""


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with open_rig(tmp_path_factory.mktemp("api")) as rig:
        yield rig


@pytest.fixture
def curl(rig: Rig) -> Curl:
    return Curl(rig.folder)


def as_json(updates: Updates) -> dict:
    return {"updates": [json.loads(line) for line in as_lines(updates)]}


def read(curl: Curl, query: str = PATIENTLY, ids: np.ndarray = IDS, **more: str) -> dict:
    return curl.post(f"/v1/read?{query}", {"ids": list(map(str, ids)), **more}, role=Role.READ).json


def as_result(rows: dict) -> ReadResult:
    positions = np.array(list(map(int, rows["positions"])))
    return ReadResult(np.array(rows["embeddings"]), positions, rows["stale"], rows["model"])


def test_json_reads_are_exact_while_json_writes_go_on(rig: Rig, curl: Curl) -> None:
    results, seen = [], {}
    for updates in [rig.batch() for _ in range(10)]:
        position = curl.post(f"/v1/write?{PATIENTLY}", as_json(updates)).json["position"]
        rig.note(int(position), updates)
        rows = read(curl, **seen)
        results.append(as_result(rows))
        seen = {"seen": rows["seen"]}
    results.append(as_result(read(curl, f"at_least={position}&{PATIENTLY}")))
    assert results[-1].positions.min() >= rig.position
    rig.check(results)
    vertex = curl.get(f"/v1/vertices/{IDS[1]}").json
    assert vertex["id"] == str(2**63 - 1) and vertex["model"] == rig.read().model
    assert vertex["embedding"] == rig.read(IDS[1:2], rig.position).embeddings[0].tolist()


def test_arrow_goes_in_and_comes_out(rig: Rig, curl: Curl) -> None:
    updates = rig.batch(5000)
    written = curl.post(
        f"/v1/write?{PATIENTLY}", arrow_streams.encode(as_table(updates)), kind=ARROW
    )
    rig.note(int(written.json["position"]), updates)
    ids, mine = np.tile(IDS, 100), rig.read(at_least=rig.position)
    asked = pa.table({"id": ids}, metadata={"graphtide.seen": rig.client.seen()})
    answer = curl.post(f"/v1/read?{PATIENTLY}", arrow_streams.encode(asked), kind=ARROW)
    table = pa.ipc.open_stream(answer.body).read_all()
    assert table["id"].to_pylist() == ids.tolist()
    assert table["embedding"].to_pylist() == np.tile(mine.embeddings, (100, 1)).tolist()
    assert min(table["position"].to_pylist()) >= rig.position
    rig.check([mine])
    graphtide.connect(rig.folder, seen=table.schema.metadata[b"graphtide.seen"].decode()).close()


def test_a_token_holds_back_only_its_own_reads_of_its_own_vertices(rig: Rig, curl: Curl) -> None:
    ahead = MinPositions(2)
    ahead.lift(0, 2**62)
    assert read(curl, "timeout=0.3", seen=ahead.encode())["error"] == "Unavailable"
    others = read(curl, ids=IDS[PARTITIONER.owners(IDS, 2) == 1], seen=ahead.encode())
    assert read(curl, "timeout=0.3", seen=others["seen"])["error"] == "Unavailable"  # it is kept
    assert "embeddings" in read(curl)
    assert read(curl, seen="nonsense")["error"] == "InvalidInput"


def test_a_write_of_unknown_outcome_is_applied_once_by_another_gateway(
    rig: Rig, curl: Curl
) -> None:
    updates = rig.batch()
    with rig.paused("log-0", "log-1"):
        unknown = curl.post("/v1/write?timeout=1", as_json(updates))
        assert "embeddings" in read(curl)  # reads need no log
    assert (unknown.status, unknown.json["error"]) == (504, "OutcomeUnknown")
    rig.kill("gateway")
    eventually(lambda: not rig.node("gateway").pids)
    local.up(rig.folder)
    repeat = "/v1/write?writer={writer}&sequence={sequence}&".format(**unknown.json) + PATIENTLY
    (position,) = {curl.post(repeat, as_json(updates)).json["position"] for _ in range(2)}
    rig.note(int(position), updates)
    rig.check_all_is_there()


def test_every_path_but_the_probes_needs_a_token_that_is_strong_enough(curl: Curl) -> None:
    described = curl.get("/openapi.json").json["paths"]
    paths = [*described, "/", "/page.js", "/openapi.json"]
    for path in {path.replace("{id}", "1") for path in paths} - {"/healthz", "/readyz"}:
        method = ["-X", "POST"] if "post" in described.get(path, ()) else []
        for shown in [], ["--oauth2-bearer", "admin-0"], ["-u", ":read-0"], ["-u", "é:é"]:
            assert curl.get(path, *method, *shown, role=None).status == 401
    assert curl.get("/healthz", role=None) == (200, b"up\n")
    assert curl.post("/v1/write", EDGE, role=Role.READ).status == 403
    password = ["-u", f"anyone:{curl.tokens[Role.ADMIN]}"]
    assert curl.get("/", *password, role=None).status == 200
    assert curl.post("/v1/write", EDGE, *password, role=None).status == 403


@pytest.mark.parametrize(
    ("path", "body", "complaint"),
    [
        ("/v1/write", {"updates": [{"src": 1, "dst": 2}, {"src": 1}]}, "row 1: an edge needs"),
        ("/v1/write", {"updates": [{"src": str(2**63), "dst": 2}]}, "row 0: src is"),
        ("/v1/write", {"updates": [{"src": 9e18, "dst": 2}]}, "got `float`"),
        ("/v1/write?writer=a", EDGE, "both a writer and a sequence"),
        ("/v1/write?writter=a&sequence=1", EDGE, "unknown field"),
        ("/v1/write?writer=caf%E9&sequence=1", EDGE, "UTF-8"),
        ("/v1/write?writer=a&sequence=9007199254740993.0", EDGE, "only the digits"),
        ("/v1/read?at_least=1e0", {"ids": [1]}, "only the digits"),
        ("/v1/read", {"ids": [1] * (MAX_JSON_IDS + 1)}, "length <= 10000"),
        ("/v1/read?timeout=nan", {"ids": [1]}, "timeout"),
    ],
)
def test_bad_input_is_named(rig: Rig, curl: Curl, path: str, body: dict, complaint: str) -> None:
    answer = curl.post(path, body)
    assert (answer.status, answer.json["error"]) == (400, "InvalidInput")
    assert complaint in answer.json["message"]


def test_bodies_and_headers_are_bounded(curl: Curl) -> None:
    fits = b'{"ids": []}'.ljust(MAX_BODY_BYTES)
    for options in [], ["-H", "Transfer-Encoding: chunked"]:
        assert curl.post("/v1/read", fits, *options).status == 200
        assert curl.post("/v1/read", fits + b" ", *options).status == 413
    assert curl.post("/v1/read", b"ids=1", kind="text/plain").status == 415
    address = urlsplit(curl.url)
    with socket.create_connection((address.hostname, address.port)) as stranger:
        stranger.sendall(b"GET / HTTP/1.1\r\nEndless: ")
        with pytest.raises(ConnectionError):
            stranger.sendall(b"x" * (64 << 20))


def test_values_are_counted_before_they_are_decoded_and_a_body_is_not_echoed(curl: Curl) -> None:
    zeros = b"[" + b"0," * (MAX_BODY_BYTES // 2 - 100) + b"0]"
    features = b'{"updates": [{"op": 2, "src": 1, "features": %b}]}' % zeros
    assert "too many" in curl.post("/v1/write", features).json["message"]
    assert "too many" in curl.post("/v1/read", b'{"ids": %b}' % zeros).json["message"]
    assert len(curl.post("/v1/read", {"x" * 1_000_000: 1}).body) < 10_000


@contextmanager
def short_of_descriptors(rig: Rig, limit: int) -> Iterator[None]:
    gateway = psutil.Process(rig.node("gateway").pids[-1])
    limits = gateway.rlimit(psutil.RLIMIT_NOFILE)
    gateway.rlimit(psutil.RLIMIT_NOFILE, (limit, limits[1]))
    try:
        yield
    finally:
        gateway.rlimit(psutil.RLIMIT_NOFILE, limits)


def test_idle_strangers_keep_nobody_out_and_are_counted(rig: Rig, curl: Curl) -> None:
    address = urlsplit(curl.url)
    with short_of_descriptors(rig, 128), ExitStack() as strangers:
        for number in range(200):
            stranger = socket.create_connection((address.hostname, address.port), 60)
            strangers.enter_context(stranger).sendall(b"GET / HTTP/1.1\r\n" * (number % 2))
        assert curl.get("/healthz", "--max-time", "30", role=None).status == 200
        assert "embeddings" in read(curl)
        assert stranger.recv(1) == b""  # the newest, which only the deadline can drop
    found = series(curl.get("/metrics").body)
    assert found["dropped_strangers", "http"] >= 200
    assert found["clients", "http"] >= 1 and found["clients", "reads"] >= 1


def test_callers_with_a_token_are_bounded_too(rig: Rig, curl: Curl) -> None:
    def call() -> int:
        caller = HTTPConnection(urlsplit(curl.url).netloc, timeout=60)
        callers.callback(caller.close)
        caller.request("GET", "/page.css", headers={"Authorization": f"Bearer {token}"})
        (answer := caller.getresponse()).read()
        return answer.status

    token = curl.tokens[Role.READ]
    with short_of_descriptors(rig, 128), ExitStack() as callers:
        assert [call() for _ in range(70)] == [200] * 64 + [503] * 6
        assert curl.get("/healthz", role=None).status == 200
    eventually(lambda: curl.get("/page.css").status == 200)


def test_a_stores_connections_are_in_the_metrics(rig: Rig, curl: Curl) -> None:
    processes = map(psutil.Process, rig.node("log-0").pids)
    [store] = [each for each in processes if "graphtide.node.store" in each.cmdline()]
    [address] = [each.laddr for each in store.net_connections("tcp") if each.status == "LISTEN"]
    with socket.create_connection(tuple(address)):
        eventually(lambda: series(curl.get("/metrics").body)["dropped_strangers", "store"] == 1)


def test_files_that_can_grow_are_in_the_metrics(curl: Curl) -> None:
    names = ("store_disk_free_bytes", "output_bytes", "kernel_versions")
    eventually(lambda: all(series(curl.get("/metrics").body).get((name,)) for name in names))


def test_large_bodies_take_turns_and_small_ones_pass_them(curl: Curl) -> None:
    large, address = b'{"ids": [1]}'.ljust(SMALL_BODY_BYTES + 1), urlsplit(curl.url)
    head = (
        f"POST /v1/read HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {curl.tokens[Role.READ]}\r\n"
        f"Content-Type: application/json\r\nContent-Length: {len(large)}\r\n\r\n"
    )
    with ExitStack() as slow_callers:
        for _ in range(LARGE_BODIES):
            caller = socket.create_connection((address.hostname, address.port))
            slow_callers.enter_context(caller).sendall(head.encode())
        eventually(lambda: b"is busy" in curl.post("/v1/read?timeout=0.1", large).body)
        assert "embeddings" in read(curl)
    assert curl.post(f"/v1/read?{PATIENTLY}", large).status == 200


def send(curl: Curl, path: str, body: object, over: HTTPConnection | None = None) -> HTTPConnection:
    """Make a request, and leave its answer unread."""
    caller = over or HTTPConnection(urlsplit(curl.url).netloc, timeout=PATIENCE_S)
    headers = {"Authorization": f"Bearer {curl.tokens[Role.WRITE]}", "Content-Type": JSON}
    caller.request("POST", path, json.dumps(body) if isinstance(body, dict) else body, headers)
    return caller


@pytest.mark.parametrize("is_chunked", [False, True])
def test_reads_that_wait_hold_up_no_other_request(curl: Curl, is_chunked: bool) -> None:
    def post(path: str, message: dict) -> HTTPConnection:
        body = json.dumps(message).encode()
        caller = send(curl, path, iter([body]) if is_chunked else body.ljust(SMALL_BODY_BYTES + 1))
        return callers.enter_context(closing(caller))

    def waiting() -> float:
        return series(curl.get("/metrics").body)["gateway_reads",]

    with ExitStack() as callers:
        for _ in range(LARGE_BODIES):
            post(f"/v1/read?at_least={2**62}&timeout=300", {"ids": [1]})
        eventually(lambda: waiting() == LARGE_BODIES)
        assert post("/v1/read", {"ids": [1]}).getresponse().status == 200
        assert post("/v1/write", {"updates": []}).getresponse().status == 200
    eventually(lambda: waiting() == 0)  # since their callers have hung up


def test_reads_that_would_fill_the_room_as_they_wait_hold_up_no_other(curl: Curl) -> None:
    path, room = f"/v1/read?at_least={2**62}&timeout=300", 256
    headers = {"Authorization": f"Bearer {curl.tokens[Role.READ]}", "Content-Type": ARROW}
    ids = arrow_streams.encode(pa.table({"id": np.zeros(16_384, np.int64)}))
    with ExitStack() as callers:
        for _ in range(room):
            caller = HTTPConnection(urlsplit(curl.url).netloc, timeout=PATIENCE_S)
            callers.enter_context(closing(caller)).request("POST", path, ids, headers)
        eventually(lambda: series(curl.get("/metrics").body)["gateway_reads",] == room)
        assert curl.post(f"/v1/read?{PATIENTLY}", {"ids": [1] * 2000}).status == 200
        assert curl.post(f"/v1/read?{PATIENTLY}", {"ids": [1] * 1000}).status == 200
    assert curl.post(f"/v1/read?{PATIENTLY}", {"ids": [1] * 2000}).status == 200


def test_a_look_at_one_vertex_ends_when_its_caller_hangs_up(curl: Curl) -> None:
    def waiting() -> float:
        return series(curl.get("/metrics").body)["gateway_reads",]

    with closing(HTTPConnection(urlsplit(curl.url).netloc)) as caller:
        headers = {"Authorization": f"Bearer {curl.tokens[Role.READ]}"}
        caller.request("GET", f"/v1/vertices/1?at_least={2**62}&timeout=300", headers=headers)
        eventually(lambda: waiting() == 1)
    eventually(lambda: waiting() == 0)


def withdraw(rig: Rig, writer: str) -> Verdict:
    """What a gateway does before it answers 429. `WITHDRAWN` if sequence 1 has not been applied."""

    async def ask() -> Verdict:
        async with connected(resolve(rig.folder, None)) as log:
            return await LogWriter(log).withdraw(Identity(writer, 1))

    return asyncio.run(ask())


@pytest.mark.parametrize("is_kept_alive", [False, True])
def test_a_paused_gateway_does_not_apply_a_write_that_was_refused_meanwhile(
    rig: Rig, curl: Curl, is_kept_alive: bool
) -> None:
    """The caller seems to be still there, as it does behind a proxy, and has time left."""
    writer = f"paused-{is_kept_alive}"
    path, nothing = f"/v1/write?writer={writer}&sequence=1&{PATIENTLY}", {"updates": []}
    with closing(HTTPConnection(urlsplit(curl.url).netloc, timeout=PATIENCE_S)) as caller:
        if is_kept_alive:
            send(curl, "/v1/write", nothing, caller).getresponse().read()
        with rig.paused("gateway"):
            send(curl, path, nothing, caller)
            assert withdraw(rig, writer) is Verdict.WITHDRAWN
            time.sleep(0.5)  # so that the gateway cannot take the refusal for a later one
        answer = caller.getresponse()
        assert (answer.status, json.load(answer)["error"]) == (429, "Overloaded")
        assert send(curl, path, nothing, caller).getresponse().status == 200  # a new attempt


@pytest.mark.parametrize("has_hung_up", [False, True])
def test_a_write_is_dropped_if_its_caller_is_gone_or_out_of_time(
    rig: Rig, curl: Curl, has_hung_up: bool
) -> None:
    writer, timeout_s = f"gone-{has_hung_up}", PATIENCE_S if has_hung_up else 1
    with ExitStack() as callers:
        with rig.paused("gateway"):
            path = f"/v1/write?writer={writer}&sequence=1&timeout={timeout_s}"
            caller = callers.enter_context(closing(send(curl, path, {"updates": []})))
            caller.close() if has_hung_up else time.sleep(1.5)
        assert has_hung_up or caller.getresponse().status == 504
    for _ in range(3):  # which leaves the first one time to be applied
        assert curl.post(f"/v1/write?{PATIENTLY}", {"updates": []}).status == 200
    assert withdraw(rig, writer) is Verdict.WITHDRAWN


def test_a_fuzzer_finds_no_breach_of_the_document(rig: Rig, curl: Curl, tmp_path: Path) -> None:
    """Last, since the oracle is not told what it writes."""
    (tmp_path / "schemathesis.toml").write_text(FUZZING)
    pids = rig.node("gateway").pids
    command = [Path(sys.executable).with_name("schemathesis"), "run", f"{curl.url}/openapi.json"]
    command += ["--header", f"Authorization: Bearer {curl.tokens[Role.ADMIN]}", "--checks", "all"]
    command += ["--seed", "1", "--max-examples", "100", "--phases", "coverage,fuzzing"]
    command += ["--generation-database", "none", "--suppress-health-check", "all"]
    command += ["--request-timeout", str(PATIENCE_S)]
    run = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert run.returncode == 0, run.stdout
    assert rig.node("gateway").pids == pids
