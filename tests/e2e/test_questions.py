"""`assuming`, `edges`, `features` and `clocks` on real clusters, from clients and over HTTP."""

import asyncio
import json
from collections import Counter
from collections.abc import Iterator
from datetime import timedelta

import numpy as np
import pyarrow as pa
import pytest

import graphtide
from graphtide import Op, Updates
from graphtide.client.read import queries
from graphtide.client.target import resolve
from graphtide.cluster.local import commands as local
from graphtide.gateway import arrow_streams
from graphtide.gateway.app import make_app
from graphtide.gateway.backend import Backend
from graphtide.gateway.channel import nearby
from graphtide.gateway.messages import ARROW
from graphtide.model.files import stand_in
from graphtide.protocol.queries import QueryRequest
from graphtide.protocol.tokens import Role, narrow
from tests.cluster.waiting import eventually
from tests.e2e.rig import IDS, PATIENCE_S, Rig, open_rig
from tests.e2e.test_unsplit import change_list, split_in_all
from tests.gateway.curl import Curl

NOW, DAY = np.datetime64("2026-01-31", "ms"), np.timedelta64(1, "D")


@pytest.fixture(scope="module")
def copies(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    """Two whole copies and a relay, with TLS and a manual clock. Vertex 0 is a hub."""
    root = tmp_path_factory.mktemp("questions")
    (root / "model").write_bytes(stand_in(keep=graphtide.Keep(within=timedelta(days=30))))
    shape = {"workers": 1, "cores": 1, "replicas": 2, "relays": 1}
    options = local.ClusterOptions(
        model=root / "model", clock="manual", tls=True, watchdog=False, **shape
    )
    with local.running(root / "cluster", options), graphtide.connect(root / "cluster") as client:
        rig, ids = Rig(root / "cluster", client, []), np.arange(1, 3001)
        client.advance_clock(NOW)
        client.set_features(ids, np.random.default_rng(0).normal(size=(len(ids), 16)))
        rig.write(Updates(Op.ADD_EDGE, ids, 0 * ids, time=NOW - ids))
        rig.read(ids, rig.position)
        yield rig


def read_token(rig: Rig) -> str:
    return narrow(resolve(rig.folder, None).token, Role.READ)


def test_a_read_token_gets_the_bits_of_a_write_and_nothing_is_saved(copies: Rig) -> None:
    ids, random = np.arange(3100), np.random.default_rng(1)
    src, dst = random.integers(1, len(ids), size=1000), random.integers(3, size=1000) * 3050
    features, times = random.normal(size=(1000, 16)), NOW - random.integers(1, 40, 1000) * DAY
    updates = Updates(random.choice([0, 2], 1000), src, dst, 1, features, time=times)
    before = copies.read(ids, copies.position)

    async def assume() -> graphtide.ReadResult:
        async with graphtide.connect_async(copies.folder, token=read_token(copies)) as client:
            return await client.read(ids, assuming=updates, at_least=copies.position)

    assumed = asyncio.run(assume())
    assert (assumed.clocks == NOW).all() and (before.clocks == NOW).all()
    assert (assumed.positions >= copies.position).all()
    assert np.array_equal(copies.read(ids).embeddings, before.embeddings)
    assert np.array_equal(assumed.embeddings, copies.read(ids, copies.write(updates)).embeddings)


@pytest.mark.parametrize("victims", [["worker-0"], ["worker-1"], ["relay-0", "worker-0"]])
def test_a_question_goes_round_nodes_that_are_paused(copies: Rig, victims: list[str]) -> None:
    edge = Updates(Op.ADD_EDGE, [9000], [0])
    expected = copies.client.read([0, 9000], assuming=edge, at_least=copies.position)
    with copies.paused(*victims):
        found = copies.client.read([0, 9000], assuming=edge, timeout=PATIENCE_S)
    assert np.array_equal(found.embeddings, expected.embeddings)


def test_a_question_waits_for_its_position_and_says_why_it_gave_up(copies: Rig) -> None:
    with pytest.raises(graphtide.Unavailable, match=f"{2**40} is needed"):
        copies.client.features([1], at_least=2**40, timeout=1.5)


def test_stored_edges_and_features_are_for_the_admin_alone(copies: Rig, monkeypatch) -> None:
    newest = copies.client.edges(0, limit=3, at_least=copies.position)
    assert (newest.src.tolist(), newest.dst.tolist()) == ([1, 2, 3], [0, 0, 0])
    assert (newest.time == NOW - np.arange(1, 4)).all() and newest.count >= 3000
    position = copies.write(Updates(Op.SET_FEATURES, [8000], features=np.full((1, 16), 0.5)))
    found = copies.client.features([8000, 8001], at_least=position)
    assert found.features.tolist() == [[0.5] * 16, [0] * 16] and found.positions.min() >= position
    with graphtide.connect(copies.folder, token=read_token(copies)) as reader:
        for _ in range(2):  # first the client refuses, and then a worker does
            for look in (lambda: reader.edges(0), lambda: reader.features([1])):
                with pytest.raises(graphtide.Unauthorized, match="admin token"):
                    look()
            monkeypatch.setattr(queries, "admin_proof", lambda _: bytes(32))


def test_all_of_it_works_over_http(copies: Rig) -> None:
    curl, query = Curl(copies.folder), f"at_least={copies.position}"
    edge, text = {"src": "7000", "dst": "7001", "kind": 2}, "2026-01-31T00:00:00.000Z"
    rows = curl.post(
        f"/v1/read?{query}", {"ids": ["7000"], "assuming": [edge]}, role=Role.READ
    ).json
    asked = pa.table({"id": [7000]}, metadata={"graphtide.assuming": json.dumps([edge])})
    answer = curl.post(f"/v1/read?{query}", arrow_streams.encode(asked), kind=ARROW)
    table = pa.ipc.open_stream(answer.body).read_all()
    query = f"at_least={copies.write(Updates(Op.ADD_EDGE, [7000], [7001], 2))}"
    written = curl.get(f"/v1/vertices/7000?{query}").json
    assert rows["embeddings"] == table["embedding"].to_pylist() == [written["embedding"]]
    assert rows["clocks"] == [written["clock"]] == [text] and table["clock"].to_numpy() == NOW
    listed = curl.get(f"/v1/vertices/7001/edges?{query}", role=Role.ADMIN).json
    assert (listed["count"], listed["edges"]) == (1, [edge | {"time": text}])
    features = curl.post("/v1/features", {"ids": ["1"]}, role=Role.ADMIN).json["features"]
    assert features == copies.client.features([1]).features.tolist()
    assert curl.get("/v1/vertices/7001/edges", role=Role.WRITE).status == 403
    assert curl.post("/v1/features", {"ids": ["1"]}, role=Role.WRITE).status == 403


def test_a_gateways_questions_say_which_address_they_are_for(copies: Rig, monkeypatch) -> None:
    access, origins, encode = resolve(copies.folder, None), [], QueryRequest.encode
    monkeypatch.setattr(
        QueryRequest, "encode", lambda *a: origins.append(a[0].origin) or encode(*a)
    )

    async def run() -> list[int]:
        app = make_app(backend := Backend(access), nearby({}), access.token)
        running, last = asyncio.create_task(backend.run()), []
        for port, host in enumerate(["10.0.0.1", "10.0.0.2", "10.0.0.1"]):
            scope = {"type": "http", "method": "GET", "path": "/v1/vertices/1/edges"}
            scope |= {"query_string": b"timeout=30", "client": (host, port)}
            scope["headers"] = [(b"authorization", f"Bearer {access.token}".encode())]
            await app(scope, asyncio.Queue().get, asyncio.Queue().put)
            last.append(origins[-1])
        running.cancel()
        return last

    first, second, third = asyncio.run(run())
    assert first == third != second


def test_sharded_replicas_list_the_edges_of_split_vertices_at_one_position(tmp_path) -> None:
    with open_rig(tmp_path, replicas=2) as rig:
        rig.spared = IDS[:3]  # one that was removed would leave the list again
        with rig.streaming():
            change_list(rig, lambda listed: listed.with_vertices(IDS[:3]))
            eventually(lambda: split_in_all(rig) == 2 * 3)
            rig.spared = IDS[:0]
            asked = IDS[:5].tolist() * 8
            found = [(each, rig.client.edges(each, limit=10**6)) for each in asked]
        for vertex, edges in found:
            listed = Counter(zip(*(each.tolist() for each in edges[:3]), strict=True))
            stored = rig.edges_at(edges.position)
            assert listed == {edge: n for edge, n in stored.items() if vertex in edge[:2]}
            assert edges.count == listed.total() and np.isnat(edges.time).all()
        features = np.random.default_rng(0).normal(size=(len(IDS), 16)).astype(np.float32)
        position = rig.write(Updates(Op.SET_FEATURES, IDS, features=features))
        assert np.array_equal(rig.client.features(IDS, at_least=position).features, features)
        with pytest.raises(graphtide.InvalidInput, match="whole copies"):
            rig.client.read([1], assuming=Updates(Op.ADD_EDGE, [1], [2]))
