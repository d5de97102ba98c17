"""Following PostgreSQL, Kafka and Debezium into a graph whose ids are text."""

import json
import uuid
from collections import Counter

import pyarrow as pa
import pytest

import graphtide
from graphtide.cluster.local import commands as local
from graphtide.connectors.mapping import EdgeMapping, VertexMapping
from graphtide.connectors.rows import BatchBuilder
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.text_ids import own_ids
from graphtide.protocol.updates import decode, ends_of
from tests.cluster.waiting import eventually
from tests.connectors.brokers import open_broker
from tests.connectors.databases import open_server
from tests.connectors.following import dead_letters, open_connectors
from tests.connectors.postgres.shop import EDGES, REMOVING, VERTICES, open_shop
from tests.connectors.test_kafka import mapping, produce
from tests.connectors.test_mapping import add
from tests.e2e.rig import PATIENCE_S, Rig
from tests.text_ids import ODD, colliding

SCHEMA = Schema(1, text_types=(0,))
ROWS = [EdgeMapping(src="a", dst="b"), VertexMapping(id="a", features=["x"])]


def taken(out, length):
    batch = decode(out.take(length), SCHEMA)
    return own_ids(ends_of(batch), SCHEMA).tolist(), batch.features.ravel().tolist()


def test_rows_keep_their_text_wherever_a_batch_ends_and_a_bad_one_adds_nothing():
    out, one = BatchBuilder(SCHEMA), uuid.uuid4()
    add(ROWS, {"a": "007", "b": "é" * 100, "x": 1}, out)
    first = out.length()
    for bad, reason in (7, "not the integer 7"), ("", "0 bytes"), ("x" * 256, "256 bytes"):
        with pytest.raises(InvalidInput, match=reason):
            add(ROWS[:1], {"a": "ann", "b": bad}, out)
    assert out.length() == first
    add(ROWS, (None, {"a": one, "b": b"NULL", "x": 2}), out)
    assert taken(out, first) == (["007", "é" * 100, "007", 0], [1])
    assert taken(out, out.length()) == ([str(one), "NULL", str(one), 0], [2])


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    folder = tmp_path_factory.mktemp("text") / "cluster"
    options = local.ClusterOptions(text_ids=True, cores=1, compact=True, watchdog=False)
    with local.running(folder, options), graphtide.connect(folder) as client:
        yield Rig(folder, client, [])


def stored(rig, ids):
    position = rig.client.clear_edges(["no"], ["one"])
    found = {each: rig.client.edges(each, at_least=position, timeout=PATIENCE_S) for each in ids}
    edges = Counter((a, b) for x in ids for a, b in zip(*found[x][:2], strict=True) if a == x)
    features = rig.client.features(ids).features[:, 0].tolist()
    return edges, {each: x for each, x in zip(ids, features, strict=True) if x}


@pytest.fixture(scope="module")
def server():
    with open_server() as server:
        yield server


@pytest.mark.parametrize(("type", "removes"), [("uuid", True), ("uuid", False), ("text", False)])
def test_postgresql(rig, server, tmp_path, type, removes):
    ids = [str(uuid.uuid4()) for _ in range(8)]
    if type == "text":
        ids = ['a"b', "c\\d", "{e, f}", "NULL", *colliding(3), "it's é"]
    quoted = ", ".join("'{}'".format(each.replace("'", "''")) for each in ids)
    end = type + " REFERENCES users ON DELETE CASCADE" * removes
    with open_connectors(rig, tmp_path) as connectors, open_shop(rig, server, connectors) as shop:

        def assert_in_step():
            assert shop.catches_up(connector), connector.output()
            edges = Counter(shop.run("SELECT a::text, b::text FROM views"))
            assert stored(rig, ids) == (edges, dict(shop.run("SELECT id::text, x[1] FROM users")))

        if removes:
            assert "must be of type uuid, text or varchar" in shop.refusal()
        shop.run(f"""DROP TABLE views, users;
            CREATE FUNCTION t(n int) RETURNS {type} RETURN (ARRAY[{quoted}])[n]::{type};
            CREATE TABLE users (id {type} {"PRIMARY KEY" * removes}, x real[]);
            CREATE TABLE views (a {end}, b {end});
            ALTER TABLE views REPLICA IDENTITY FULL; ALTER TABLE users REPLICA IDENTITY FULL;
            INSERT INTO users SELECT t(g), x(g) FROM generate_series(1, 8) g;
            INSERT INTO views SELECT t(g), t(g % 8 + 1) FROM generate_series(1, 8) g""")
        connector = shop.follow(entries=EDGES + (REMOVING if removes else VERTICES))
        assert_in_step()
        if removes:
            rig.client.add_edges(ids[:1], ["outsider"])  # which only the removal takes
        else:  # a vertex that loses one of its two rows stays, as only a search of the table tells
            shop.run("INSERT INTO users SELECT t(g), x(20) FROM generate_series(1, 8) g")
            shop.run("DELETE FROM users WHERE x[1] = 20")
        shop.run("DELETE FROM users WHERE id = t(1); INSERT INTO views VALUES (t(6), t(5))")
        assert_in_step()
        rig.client.remove_vertices(ids)


def test_kafka(rig, tmp_path):
    entries = """[[edges]]
        topic = "rows"
        src = "a"
        dst = "b"
        format = "debezium"
        key = ["a", "b"]"""

    def change(op, a):
        row = {"a": a, "b": "rows"}
        value = {"op": op, "after": row if op == "c" else None}
        produce(broker, "rows", value, key=json.dumps(row))

    with open_broker(tmp_path) as broker, open_connectors(rig, tmp_path) as connectors:
        for topic in "updates", "rows":
            broker.new_topic(name=topic)
        table = pa.table({"src": ODD, "dst": ["updates"] * len(ODD)})
        produce(broker, "updates", {"src": 7, "dst": "updates"}, *table.to_pylist())
        for each in ODD:
            change("c", each)
        change("d", "a")
        letters = tmp_path / "letters"
        text = mapping(broker.address, "updates", entries=entries)
        connector = connectors.start(text, "--dead-letter", letters)
        expected = Counter((a, b) for a in ODD for b in ("updates", "rows"))
        del expected["a", "rows"]
        eventually(lambda: connector.check_running() or stored(rig, ODD)[0] == expected)
        assert "not the integer 7" in str(dead_letters(letters))
