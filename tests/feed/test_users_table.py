"""`publish` into a PostgreSQL table that its user has made."""

from uuid import UUID

import pytest

from graphtide.connectors.publish.publisher import Publisher, sink_at
from graphtide.connectors.publish.sinks import SinkError, SinkMarker, SinkRows
from tests.cluster.waiting import eventually
from tests.feed.stores import holds, open_store
from tests.feed.test_served import rows_of, serve
from tests.feed.test_sinks import publishing

NUMBERS, UUIDS = [1, 2, 3], [str(UUID(int=each)) for each in (10, 11, 12)]


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with open_store("postgres", tmp_path_factory.mktemp("postgres")) as store:
        store.server.run("CREATE EXTENSION vector")
        yield store


@pytest.fixture
def store(server):
    yield server
    server.server.run("DROP TABLE mine")


@pytest.mark.parametrize(
    ("columns", "ids"),
    [
        ("id int GENERATED ALWAYS AS IDENTITY UNIQUE, embedding vector(8) NOT NULL", NUMBERS),
        ("id text UNIQUE, model text, embedding vector, at date NOT NULL DEFAULT now()", NUMBERS),
        ("id uuid PRIMARY KEY, embedding vector(8), position bigint, model text", UUIDS),
    ],
)
def test_an_empty_one_is_filled_and_kept_in_step(store, columns, ids):
    store.server.run(f"CREATE TABLE mine ({columns})")
    with publishing(client := serve(3, ids=ids), store.url("mine")):
        eventually(lambda: store.server.run("SELECT FROM mine"))
        client.remove_vertices(ids[:1])
        eventually(lambda: holds(store, "mine", rows_of(client, ids[1:])))
    with publishing(client := serve(2, ids=ids[:2]), store.url("mine")):
        eventually(lambda: holds(store, "mine", rows_of(client, ids[:2])))


@pytest.mark.parametrize(
    ("columns", "words"),
    [
        ("id text PRIMARY KEY, embedding vector(3)", r"vector\(8\), but has .* vector\(3\)"),
        ("sku text PRIMARY KEY, embedding vector(8)", "needs the columns id text"),
        ("id text, embedding vector(8)", "must be its primary key"),
        ("id uuid PRIMARY KEY, embedding vector(8)", "would alter '0.*A'"),
    ],
)
def test_one_that_cannot_hold_the_rows_is_refused(store, columns, words):
    store.server.run(f"CREATE TABLE mine ({columns})")
    with serve(2, ids=[UUIDS[0], UUIDS[0].upper()]) as client:
        client.cluster_identity = "first"
        with pytest.raises(SinkError, match=words):
            Publisher(client, None, 0.0, store.url("mine")).run()
    assert not store.server.run("SELECT FROM mine")


def test_one_with_rows_is_left_alone(store):
    store.server.run("CREATE TABLE mine (id bigint PRIMARY KEY, embedding vector(8))")
    store.server.run("INSERT INTO mine VALUES (99)")
    sink = sink_at(store.url("mine"), SinkRows("vertex", False, 8))
    with sink.connected(), pytest.raises(SinkError, match="has rows that `publish` did not write"):
        sink.claim(None, SinkMarker("first", "vertex", 1))
    assert store.server.run("SELECT * FROM mine") == [(99, None)]
