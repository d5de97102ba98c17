"""Publishers on real stores, with a graph inside this process."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import numpy as np
import pytest

from graphtide import FeedChange, InvalidInput, Unavailable
from graphtide.connectors.publish.publisher import Publisher, Publishers, sink_at
from graphtide.connectors.publish.sinks import SinkError, SinkMarker, SinkRows
from tests.cluster.waiting import eventually
from tests.feed.stores import Kafka, Postgres, Valkey, holds, open_store
from tests.feed.test_served import WIDTH, rows_of, serve, serve_shop
from tests.text_ids import ODD, colliding


@pytest.fixture(scope="module", params=["valkey", "postgres", "kafka"])
def store(request, tmp_path_factory):
    with open_store(request.param, tmp_path_factory.mktemp(request.param)) as store:
        yield store


@contextmanager
def publishing(client, url, cluster="first", **options):
    """It closes the client, which ends the publisher."""

    def run():
        with suppress(Unavailable):
            publisher.run()

    client.cluster_identity = cluster
    publisher = Publisher(client, None, 0.0, url, **options)
    (thread := threading.Thread(target=run)).start()
    try:
        with client:
            yield publisher
    finally:
        thread.join()


def test_text_ids_and_another_cluster(store):
    names = [*colliding(3), *ODD]
    stored = [each for each in names if not (isinstance(store, Postgres) and "\0" in each)]
    with publishing(client := serve(len(names), ids=names), url := store.url("named")):
        eventually(lambda: holds(store, "named", rows_of(client, stored)))
        client.remove_vertices(names[::2])
        eventually(lambda: holds(store, "named", rows_of(client, set(stored) - set(names[::2]))))
    with serve(3, ids=["x", "y", "z"]) as client, pytest.raises(SinkError, match="--take-over"):
        client.cluster_identity = "second"
        Publisher(client, None, 0.0, url).run()
    with publishing(client := serve(3, ids=["x", "y", "z"]), url, "second", takes_over=True):
        eventually(lambda: holds(store, "named", rows_of(client, "xyz")))


def test_a_quiet_publisher_notices_that_its_rows_are_lost(store):
    with publishing(client := serve(900), store.url("lost")) as publisher:
        publisher._sink.most_bytes = 5000
        eventually(lambda: holds(store, "lost", rows_of(client, range(900))))
        if isinstance(store, Valkey):
            store.client.flushall()
        elif isinstance(store, Kafka):
            store.broker.admin.delete_topics(["lost"])["lost"].result()
        else:
            store.server.run("DROP TABLE lost")
        eventually(lambda: holds(store, "lost", rows_of(client, range(900))))


def test_a_new_width_keeps_what_the_user_has_added(store):
    def write(width, ids, removed=()):
        nonlocal marker
        rows = np.ones((len(ids), width), np.float32)
        change = FeedChange(
            np.array(ids), rows, np.array(ids), f"m{width}", np.array(removed), 0, 0
        )
        old, marker = marker, SinkMarker("c", "vertex", 1, "p", marker.writes + 1)
        assert sink.write(old, marker, change)

    sink = sink_at(store.url("wider"), SinkRows("vertex", False, WIDTH))
    with sink.connected():
        marker = SinkMarker("c", "vertex", 1, "p")
        assert sink.claim(sink.marker(), marker) == []
        write(WIDTH, [1, 2, 3])
        if isinstance(store, Valkey):
            store.client.hset("wider:3", "title", "mine")
            store.client.hset("wider:4", "title", "mine too")
        elif isinstance(store, Postgres):
            store.server.run("CREATE INDEX near ON wider USING hnsw (embedding vector_l2_ops)")
            store.server.run("ALTER TABLE wider ADD title text; UPDATE wider SET title = 'mine'")
        write(9, [1])
        write(9, [2, 4], [3])
    assert holds(store, "wider", dict.fromkeys([1, 2, 4], np.ones(9)))
    if isinstance(store, Valkey):
        assert store.client.hgetall("wider:3") == {b"title": b"mine"}
        assert store.client.hget("wider:4", "title") == b"mine too"
    elif isinstance(store, Postgres):
        assert store.server.run("SELECT title, 'near'::regclass FROM wider WHERE id = 2") == [
            ("mine", "near")
        ]


@pytest.mark.parametrize(
    "url",
    [
        "http://u:secret@127.0.0.1",
        "secret",
        "redis://:se/secret@127.0.0.1",
        "redis://:se?secret@127.0.0.1",
        "redis://:secret#x@127.0.0.1",
        "redis://127.0.0.1?passwort=secret",
        "redis://:secret@127.0.0.1/items",
        "postgresql://u:se/secret@127.0.0.1/db",
        "postgresql://u:se@secret@127.0.0.1/db",
        "postgresql://127.0.0.1/db?passwort=secret",
        "kafka://u:secret@127.0.0.1/topic",
    ],
)
def test_a_url_that_cannot_be_read_is_not_shown(url):
    with pytest.raises(InvalidInput) as caught:
        sink_at(url, SinkRows("vertex", False, WIDTH))
    assert "secret" not in str(caught.value) and not caught.value.__cause__


def test_without_a_type_each_goes_to_its_own_place(store):
    def has(type, ids):
        name = f"graphtide:{type}" if isinstance(store, Valkey) else f"graphtide_{type}"
        return holds(store, name, rows_of(client, ids, type=type))

    with ThreadPoolExecutor() as pool, serve_shop() as client:
        client.cluster_identity = "first"
        with pytest.raises(InvalidInput, match="give --type as one of 'item', 'user'"):
            Publishers(client, None, 0.0, store.url("both"))
        bare = re.sub(r".\w+=both:?|both", "", store.url("both"))
        running = pool.submit(Publishers(client, None, 0.0, bare).run)
        eventually(lambda: has("user", "abc") and has("item", range(5)))
    assert isinstance(running.exception(), Unavailable)
