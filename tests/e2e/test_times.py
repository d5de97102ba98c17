"""Times reach a real cluster's log by every way in, and its real clock expires them."""

import asyncio
from datetime import timedelta

import numpy as np
import pyarrow as pa
import pytest
from typer.testing import CliRunner

import graphtide
from graphtide.cli.main import app
from graphtide.cluster.local import commands as local
from graphtide.gateway import arrow_streams
from graphtide.gateway.messages import ARROW
from graphtide.model.files import stand_in
from graphtide.protocol.tokens import Role
from tests.cluster.waiting import eventually
from tests.connectors import test_kafka
from tests.connectors.brokers import open_broker
from tests.connectors.databases import open_server
from tests.connectors.following import dead_letters, open_connectors
from tests.connectors.test_postgres import await_end, mapping, new_pairs
from tests.e2e.rig import PATIENCE_S, Rig
from tests.gateway.curl import Curl

HOUR, DAY = np.timedelta64(1, "h"), np.timedelta64(1, "D")


def timed_rig(root, clock):
    (model := root / "model").write_bytes(stand_in(keep=graphtide.Keep(timedelta(days=1))))
    options = local.ClusterOptions(model=model, clock=clock, cores=1, watchdog=False, compact=True)
    with local.running(root / "cluster", options), graphtide.connect(root / "cluster") as client:
        yield Rig(root / "cluster", client, [])


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    yield from timed_rig(tmp_path_factory.mktemp("real"), None)


@pytest.fixture
def manual(tmp_path):
    yield from timed_rig(tmp_path, "manual")


def now():
    return np.datetime64("now").astype("datetime64[ms]")


def times_at(rig, vertex):
    position = rig.client.add_edges([], [], timeout=PATIENCE_S)
    return list(rig.client.edges(vertex, at_least=position, timeout=PATIENCE_S).time)


def test_a_manual_clock_is_advanced_by_each_client_and_kept_by_a_restart(manual):
    async def advance(time):
        async with graphtide.connect_async(manual.folder) as client:
            return await client.advance_clock(time, timeout=PATIENCE_S)

    start, curl = np.datetime64(0, "ms"), Curl(manual.folder)
    manual.client.add_edges([1, 1], [2, 3], time=[None, start + 9 * DAY], timeout=PATIENCE_S)
    assert times_at(manual, 1) == [start + 9 * DAY, start]
    first = asyncio.run(advance(start + HOUR))
    assert curl.post("/v1/clock", {"time": "1980-01-01"}, role=Role.READ).status == 403
    assert "unit is unknown" in curl.post("/v1/clock", {"time": 5}).json["message"]
    assert int(curl.post("/v1/clock", {"time": "1970-01-02"}).json["position"]) > first
    local.down(manual.folder)
    local.up(manual.folder, local.ClusterOptions(watchdog=False))
    position = manual.client.advance_clock(start, timeout=PATIENCE_S)
    assert manual.read(np.array([1]), position).clocks == [start + DAY]
    assert times_at(manual, 1) == [start + 9 * DAY]


def test_edges_expire_while_nobody_writes_and_are_counted(rig):
    soon = now() - DAY + np.timedelta64(4, "s")
    position = rig.client.add_edges([1, 1], [2, 3], time=[soon, soon - HOUR], timeout=PATIENCE_S)
    eventually(lambda: rig.read(np.array([1]), position).clocks[0] >= soon + DAY)
    status = local.status(rig.folder)
    assert (status.expired_edges, status.too_old_edges) in ((1, 1), (0, 2))  # if writing was slow
    assert b"graphtide_wrong_clocks 0" in Curl(rig.folder).get("/metrics").body
    with pytest.raises(graphtide.InvalidInput, match="only a manual clock"):
        rig.client.advance_clock(now())


def test_http_takes_times_and_clears_edges(rig):
    curl, time = Curl(rig.folder), now() - HOUR
    table = pa.table({"src": [10, 10], "dst": [11, 12], "time": np.array([time, time])})
    assert curl.post("/v1/write", arrow_streams.encode(table), kind=ARROW).status == 200
    updates = [
        {"src": 10, "dst": 11, "time": f"{time}+01:00"},
        {"op": "clear_edges", "src": 10, "dst": 12},
    ]
    assert curl.post("/v1/write", {"updates": updates}).status == 200
    early = curl.post("/v1/write", {"updates": [updates[0] | {"time": str(time + 2 * DAY)}]})
    assert (early.status, "over a day ahead" in early.json["message"]) == (400, True)
    assert times_at(rig, 10) == [time, time - HOUR]


def test_a_file_with_a_time_too_far_ahead_can_be_corrected(rig, tmp_path):
    def ingest(last):
        path.write_text(f"src,dst,at\n20,21,{time}\n20,22,{last}\n")
        words = "ingest", "--dir", rig.folder, "--column", "time=at", "--batch-rows", 1, path
        return CliRunner().invoke(app, list(map(str, words)))

    path, time = tmp_path / "edges.csv", now()
    assert "row 1: the time" in str(ingest(time + 2 * DAY).exception)
    assert ingest(time - HOUR).exit_code == 0
    assert times_at(rig, 20) == [time, time - HOUR]


def test_a_topic_applies_any_time_before_2200(rig, tmp_path):
    times = [np.datetime64("2200", "ms") - ms for ms in (1, 0)] + [now() + 50 * HOUR]
    with open_broker(tmp_path) as broker, open_connectors(rig, tmp_path) as connectors:
        topic, bad = broker.new_topic(), tmp_path / "bad"
        test_kafka.produce(broker, topic, *({"src": 40, "dst": 41, "time": str(t)} for t in times))
        connector = connectors.start(
            test_kafka.mapping(broker.address, topic), "--dead-letter", bad
        )
        eventually(lambda: connector.updates() == 2)
    assert times_at(rig, 40) == times[::2]
    assert len(dead_letters(bad)) == 1
    with pytest.raises(graphtide.InvalidInput, match="over a day ahead"):
        rig.client.add_edges([40], [41], time=times[2], timeout=PATIENCE_S)
    backup, restored = tmp_path / "backup", tmp_path / "restored"
    assert CliRunner().invoke(app, ["backup", "--dir", str(rig.folder), str(backup)]).exit_code == 0
    model = backup / "model.safetensors"
    options = local.ClusterOptions(graph=backup, model=model, cores=1, watchdog=False, compact=True)
    with local.running(restored, options), graphtide.connect(restored) as client:
        assert times_at(Rig(restored, client, []), 40) == times[::2]


def test_deleting_a_tables_row_removes_its_own_copy(rig, tmp_path):
    times = [now() + hours * HOUR + np.timedelta64(120, "ms") for hours in (50, -2, -30)]
    times.append(np.datetime64("2200", "ms"))
    rows = ", ".join(f"(30, 31, '{time}456Z')" for time in times)
    entries = 'edges = [{table = "paid", src = "a", dst = "b", time = "at"}]'
    with open_server() as server, open_connectors(rig, tmp_path) as connectors:
        server.run("ALTER ROLE ALL SET DateStyle = German; ALTER ROLE ALL SET TimeZone = 'EST5EDT'")
        new_pairs(server, "paid", rows, ", at timestamptz")
        bad = tmp_path / "bad"
        connector = connectors.start(mapping(server, "paid", entries), "--dead-letter", bad)
        await_end(server, "paid", connector)
        assert times_at(rig, 30) == times[:2]
        server.run(f"DELETE FROM paid WHERE at <> '{times[1]}456Z'")
        await_end(server, "paid", connector)
    assert times_at(rig, 30) == [times[1]]
    assert ["year 2200" in str(each) for each in dead_letters(bad)] == [True]
