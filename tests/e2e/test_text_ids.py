"""Ids that are text, through every door of a real cluster. Some have one key."""

import asyncio
import csv
import json
import uuid
from datetime import timedelta
from urllib.parse import quote

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
import torch
from torch_geometric import nn
from torch_geometric.data import Data, HeteroData
from typer.testing import CliRunner

import graphtide
from graphtide import InvalidInput, Op, Updates
from graphtide.cli.main import app
from graphtide.cluster.config import load_config
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local import commands as local
from graphtide.gateway import arrow_streams
from graphtide.gateway.messages import ARROW
from graphtide.model.files import stand_in
from tests.cluster.waiting import eventually
from tests.e2e.rig import PATIENCE_S, Rig
from tests.e2e.test_expiry import run
from tests.text_ids import ODD, colliding

pytestmark = pytest.mark.slow

TWINS = colliding(12)
LOADED = [*TWINS[:6], *ODD]
IDS = [*LOADED, *TWINS[6:], str(uuid.UUID(int=7))]  # of which the last two twins are never written
WRITTEN = [each for each in IDS if each not in TWINS[-2:]]
KEEP, WIDTH = graphtide.Keep(within=timedelta(days=1), latest=2), 4
SMALL = {"cores": 1, "watchdog": False, "compact": True}


def refusal(*words):
    result = CliRunner().invoke(app, list(map(str, words)))
    assert result.exit_code != 0
    return " ".join(f"{result.output} {result.exception}".split())


def at(seconds, count=None):
    return np.array(seconds if count is None else [seconds] * count, "datetime64[s]")


def churn(random, time_s, ops=(0, 0, 0, 0, 1, 2, 3, 4)):
    """All at one time, so that ties decide what counts. Half of the ends have one key."""
    op, pool = random.choice(ops, 40), np.array(WRITTEN + 2 * TWINS[:-2], object)
    src, dst = (random.choice(pool, len(op)).tolist() for _ in range(2))
    features = random.normal(size=(len(op), WIDTH)).astype(np.float32)
    return Updates(op, src, dst, features=features, time=at(time_s, len(op)))


def rows_of(client, position=None, **more):
    return client.read(IDS, at_least=position, timeout=PATIENCE_S, **more).embeddings


def test_every_replica_a_dump_a_backup_and_a_replay_agree_with_serve(tmp_path):
    torch.manual_seed(0)
    model, random = nn.GraphSAGE(WIDTH, 8, 2, aggr=["mean", "max"]), np.random.default_rng(0)
    edges = torch.randint(len(LOADED), (2, 150))
    edges[:, ::2] %= 6
    data = Data(torch.randn(len(LOADED), WIDTH), edges, edge_time=torch.full((150,), 100))
    folder, file, graph, backup = (tmp_path / x for x in ("cluster", "model", "graph", "backup"))
    graphtide.export(model, file, data, keep=KEEP, text_ids=True)
    graphtide.save_graph(data, graph, model=model, ids=LOADED, keep=KEEP)
    assert "one worker each" in refusal("up", "--dir", folder, "--model", file, "--workers", 2)
    options = local.ClusterOptions(
        replicas=2, model=file, graph=graph, clock="manual", snapshot_interval_s=1, **SMALL
    )
    with (
        graphtide.serve(model, data, ids=LOADED, keep=KEEP, clock="manual") as served,
        local.running(folder, options),
        graphtide.connect(folder) as client,
    ):
        rig, history, expected = Rig(folder, client, []), [], [rows_of(served)]
        assert np.array_equal(rows_of(client), expected[0])

        def write():
            history.append(updates := churn(random, 101 + len(history)))
            served.write(updates)
            expected.append(rows_of(served))
            position = client.write(updates)
            assert np.array_equal(rows_of(client, position), expected[-1])
            return position

        write()
        rig.kill(local.status(folder).nodes[-2].name)
        write()
        run("up", "--dir", folder, "--cores", 1)
        position = write()
        assert rig.audit().findings == []
        assert "one worker each" in refusal("resize", "--dir", folder, "--workers", 2)

        assumed = churn(random, 200, ops=(0, 0, 2))
        assumed.src[:4] = 2 * TWINS[-2:]
        assert np.array_equal(rows_of(client, assuming=assumed), rows_of(served, assuming=assumed))
        assert np.array_equal(client.features(IDS).features, served.features(IDS).features)
        for vertex in TWINS:
            ours, theirs = (each.edges(vertex) for each in (client, served))
            assert sorted(zip(*ours[:2], strict=True)) == sorted(zip(*theirs[:2], strict=True))
            assert all(vertex in pair for pair in zip(*ours[:2], strict=True))

        async def read_many():
            async with graphtide.connect_async(folder, seen=client.seen()) as other:
                reads = (other.read(ids) for ids in ([uuid.UUID(int=7)], 200 * IDS, TWINS[:1]))
                return await asyncio.gather(*reads)

        one, many, first = asyncio.run(read_many())
        assert np.array_equal(many.embeddings, np.tile(expected[-1], (200, 1)))
        assert np.array_equal([*one.embeddings, *first.embeddings], expected[-1][[-1, 0]])
        assert many.positions.min() >= position

        run("dump", "--dir", folder, tmp_path / "dump.parquet")
        dumped = pq.read_table(tmp_path / "dump.parquet").to_pydict()
        assert len({*dumped["id"]}) == len(dumped["id"]) > len(IDS) // 2
        assert np.array_equal(dumped["embedding"], expected[-1][[*map(IDS.index, dumped["id"])]])
        write()
        run("backup", "--dir", folder, backup)
        served.write(assumed)
        assert np.array_equal(rows_of(client, assuming=assumed), rows_of(served))

    restoring = {"model": backup / "model.safetensors", "graph": backup, "clock": "manual"}
    with (
        local.running(tmp_path / "restored", local.ClusterOptions(**restoring, **SMALL)),
        graphtide.connect(tmp_path / "restored") as client,
    ):
        assert np.array_equal(rows_of(client), expected[-1])

    def as_table(updates):
        columns = {name: getattr(updates, name) for name in ("op", "src", "dst", "time")}
        return pa.table(columns | {"features": list(updates.features), "at": updates.time})

    pq.write_table(pa.concat_tables(map(as_table, history)), events := tmp_path / "events.parquet")
    times = at(np.arange(101, 101 + len(expected)).repeat(len(IDS)))
    pq.write_table(pa.table({"id": len(expected) * IDS, "time": times}), tmp_path / "q.parquet")
    given = (
        "--model",
        file,
        "--graph",
        graph,
        "--events",
        events,
        "--queries",
        tmp_path / "q.parquet",
    )
    run("replay", *given, "--finished", "--cores", 1, tmp_path / "out.parquet")
    replayed = pq.read_table(tmp_path / "out.parquet").to_pydict()
    assert replayed["id"] == len(expected) * IDS
    assert np.array_equal(replayed["embedding"], np.vstack(expected))


def test_files_frames_and_http_keep_text_as_it_is(tmp_path):
    folder, printable = tmp_path / "cluster", [each for each in ODD if "\0" not in each]
    (tmp_path / "other").write_bytes(stand_in(seed=1))
    with (
        local.running(folder, local.ClusterOptions(text_ids=True, **SMALL)),
        graphtide.connect(folder) as client,
    ):

        def sources(vertex, position=None):
            return sorted(client.edges(vertex, at_least=position, timeout=PATIENCE_S).src)

        def ingest(path, *more):
            run("ingest", "--dir", folder, path, "--finished", *more)
            assert sources(path.name, client.clear_edges(["no"], ["one"])) == sorted(printable)

        with (path := tmp_path / "edges.csv").open("w", newline="") as file:
            csv.writer(file).writerows([("src", "dst"), *((x, path.name) for x in printable)])
        ingest(path)
        with (path := tmp_path / "bare.csv").open("w", newline="") as file:
            csv.writer(file).writerows((each, path.name) for each in printable)
        assert "could be a header or ids" in refusal("ingest", "--dir", folder, path)
        ingest(path, "--no-header", "--set")
        path.write_text("src, dst\nann, bob\n")
        assert "spaces around names" in refusal("ingest", "--dir", folder, path, "--finished")
        path = tmp_path / "edges.jsonl"
        path.write_text("".join(json.dumps({"src": x, "dst": path.name}) + "\n" for x in printable))
        ingest(path)
        frame = pd.DataFrame({"src": ODD, "dst": "frame"})
        assert sources("frame", client.write(frame)) == sorted(ODD)
        with pytest.raises(InvalidInput, match="row 0: src must be text"):
            client.write(pd.DataFrame({"src": [1], "dst": "frame"}))

        config = load_config(ClusterFolder.at(folder).config_file)
        http, url = requests.Session(), f"http://127.0.0.1:{config.gateway.port}"
        http.headers["Authorization"], http.trust_env = f"Bearer {config.token}", False
        eventually(lambda: http.get(f"{url}/readyz").ok)
        hub = "a/b%2F/edges é"
        updates = [{"src": each, "dst": hub} for each in 120 * ODD]
        position = http.post(f"{url}/v1/write", json={"updates": updates}).json()["position"]
        expected = client.read([hub, *ODD], at_least=int(position)).embeddings
        read, path = f"{url}/v1/read?at_least={position}", f"{url}/v1/vertices/{quote(hub, '')}"
        answer = http.post(read, json={"ids": [hub, *ODD]}).json()
        assert np.array_equal(np.float32(answer["embeddings"]), expected)
        body = arrow_streams.encode(pa.record_batch({"id": [hub, *ODD]}))
        answer = http.post(read, data=bytes(body), headers={"Content-Type": ARROW})
        assert pa.ipc.open_stream(answer.content).read_all()["id"].to_pylist() == [hub, *ODD]
        assert http.get(path).json()["id"] == hub
        listed = http.get(f"{path}/edges?limit=5000").json()["edges"]
        assert {each["src"] for each in listed} == {*ODD}
        assert "not the integer 7" in http.post(read, json={"ids": [7]}).json()["message"]

        client.add_edges([f"fan {number}" for number in range(3000)], 3000 * [hub])
        eventually(lambda: hub in str(http.get(f"{url}/v1/status").json()["largest_hubs"]))
        run("rollout", "--dir", folder, "--model", tmp_path / "other")
        assert sources("frame") == sorted(ODD)
        run("backup", "--dir", folder, backup := tmp_path / "backup")
        expected = client.read(ODD).embeddings
    restoring = local.ClusterOptions(model=backup / "model.safetensors", graph=backup, **SMALL)
    with (
        local.running(folder := tmp_path / "restored", restoring),
        graphtide.connect(folder) as client,
    ):
        assert np.array_equal(client.read(ODD).embeddings, expected)


class Shop(torch.nn.Module):
    """Users have rows of a table, and ids that are text. Items have features, and integers."""

    def __init__(self):
        super().__init__()
        self.users, self.conv = torch.nn.Embedding(8, WIDTH), nn.SAGEConv((WIDTH, WIDTH), WIDTH)

    def forward(self, data):
        x = self.users(data["user"].node_id), data["item"].x
        return {"item": self.conv(x, data["user", "buys", "item"].edge_index)}


def test_a_rollout_gives_each_vertex_its_own_new_row(tmp_path):
    torch.manual_seed(0)
    data, folder = HeteroData(), tmp_path / "cluster"
    data["user"].node_id, data["item"].x = torch.arange(8), torch.randn(8, WIDTH)
    data["user", "buys", "item"].edge_index = torch.arange(8).repeat(2, 1)
    models, items = [Shop(), Shop()], 1000 + np.arange(8)
    users = [TWINS[:8], TWINS[7::-1]]
    for name, model, own in zip("ab", models, users, strict=True):
        file, ids = tmp_path / f"{name}.model", {"user": own, "item": items}
        graphtide.export(model, file, data, text_ids=["user"], identity="node_id")
        graphtide.save_graph(data, tmp_path / name, ids=ids)
    graphtide.export(models[0], tmp_path / "integers.model", data, identity="node_id")
    assert "are text here" in refusal(
        "up", "--dir", folder, "--model", tmp_path / "integers.model", "--graph", tmp_path / "a"
    )
    options = local.ClusterOptions(model=tmp_path / "a.model", graph=tmp_path / "a", **SMALL)
    with local.running(folder, options), graphtide.connect(folder) as client:
        found = client.read(items, type="item").embeddings
        np.testing.assert_allclose(found, models[0](data)["item"].detach(), atol=1e-5)
        reason = refusal("rollout", "--dir", folder, "--model", tmp_path / "integers.model")
        assert "are integers, but the graph's are text" in reason
        client.add_edges([TWINS[9]], [5])
        client.write(Updates(Op.REMOVE_VERTEX, [TWINS[9]], type="user"))
        run("rollout", "--dir", folder, "--model", tmp_path / "b.model", "--graph", tmp_path / "b")
        data["user", "buys", "item"].edge_index[0] = torch.arange(7, -1, -1)
        found = client.read(items, type="item").embeddings
        np.testing.assert_allclose(found, models[1](data)["item"].detach(), atol=1e-5)
        edges = client.edges(TWINS[3], "user")
        assert (edges.src.tolist(), edges.dst.tolist()) == ([TWINS[3]], [1003])
        run("dump", "--dir", folder, tmp_path / "dump.parquet")
        assert {*items} <= {*pq.read_table(tmp_path / "dump.parquet")["id"].to_pylist()}


def test_the_ids_of_an_example_are_checked(tmp_path):
    data = Data(torch.randn(3, WIDTH), torch.tensor([[0, 1], [1, 2]]))
    for ids, more, reason in [
        (["a", "b"], {}, "has 2 ids, but the example has 3"),
        (["a", "b", "a"], {}, "row 2: an earlier row has the id 'a'"),
        ([5, 6, 5], {}, "row 2: an earlier row has the id 5"),
        ([1, 2, 3], {"text_ids": True}, "not the integer 1"),
        (None, {"text_ids": True}, "ids must be given"),
        ({"user": ["a", "b", "c"]}, {}, "has no types"),
    ]:
        with pytest.raises(InvalidInput, match=reason):
            graphtide.save_graph(data, tmp_path, ids=ids, **more)
    graphtide.save_graph(data, tmp_path, ids=[2**63 - 1, 0, 9])
    saved = pq.read_table(tmp_path / "edges", columns=["src", "dst"]).to_pydict()
    assert saved == {"src": [2**63 - 1, 0], "dst": [0, 9]}
