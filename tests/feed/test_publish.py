"""`graphtide publish` to real stores, through kills of the publisher, the worker and the store."""

import re
import signal
import urllib.request

import numpy as np
import pytest

from graphtide import Op, Updates
from graphtide.client.target import resolve
from tests.connectors.following import restart_cluster
from tests.e2e.rig import IDS, open_rig
from tests.feed.consumer import dumped
from tests.feed.stores import PASSWORD, Kafka, Publishing, Valkey, holds, open_store


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with open_rig(tmp_path_factory.mktemp("publish"), workers=1, compact=True) as rig:
        yield rig


@pytest.fixture(scope="module", params=["valkey", "postgres", "kafka"])
def store(request, tmp_path_factory):
    with open_store(request.param, tmp_path_factory.mktemp(request.param)) as store:
        yield store


def remove_some(rig):
    """Which are live, and stay away."""
    ids = np.random.default_rng(rig.position).choice(list(dumped(rig.folder)), 5)
    rig.write(Updates(np.full(len(ids), Op.REMOVE_VERTEX), ids))


def catch_up(publishing, rig, store, name, moved_by=0.0):
    expected = dumped(rig.folder)
    if isinstance(store, Kafka):
        publishing.until(lambda: holds(store, name, expected, moved_by))
    else:
        publishing.until(lambda: store.rows(name) and store.through(name) >= rig.position)
        assert holds(store, name, expected, moved_by)


def test_a_store_ends_with_the_live_vertices_whoever_is_killed(rig, store):
    url = store.url("items")
    with Publishing(rig.folder, url, "--moved-by", 0) as publishing, rig.streaming():
        before = publishing.until(lambda: store.rows("items"))
        publishing.until(lambda: max(at for _, at, _ in store.rows("items").values()) > 20)
    remove_some(rig)
    with Publishing(rig.folder, url, "--moved-by", 0) as publishing:
        catch_up(publishing, rig, store, "items")
        rig.kill("worker-0")
        restart_cluster(rig)
        if not isinstance(store, Kafka):
            if isinstance(store, Valkey):
                store.client.save()  # which it goes back to
            remove_some(rig)
            catch_up(publishing, rig, store, "items")
            store.crash()
            rig.write()
            publishing.until(lambda: "trying again" in publishing.output())
            store.start()
        remove_some(rig)
        catch_up(publishing, rig, store, "items")
    after = store.rows("items")
    assert all(after[id][1] >= before[id][1] for id in after.keys() & before.keys())
    rows, positions, models = map(np.array, zip(*after.values(), strict=True))
    result = rig.read(IDS[:1])._replace(embeddings=rows, positions=positions)
    rig.check([result], np.array(list(map(int, after))))
    assert set(models) == {result.model}


def test_a_later_publisher_takes_over_and_has_metrics(rig, store):
    with Publishing(rig.folder, store.url("twice")) as first:
        catch_up(first, rig, store, "twice")
        first.process.send_signal(signal.SIGSTOP)
        rig.write()
        with Publishing(rig.folder, store.url("twice"), "--metrics", "127.0.0.1:0") as second:
            catch_up(second, rig, store, "twice")
            first.process.send_signal(signal.SIGCONT)
            assert "another publisher has taken over" in first.last_words()
            rig.write()
            catch_up(second, rig, store, "twice", 0.01)
            headers = {"Authorization": f"Bearer {resolve(rig.folder, None).token}"}
            url = re.search(r"http://\S+", second.output())[0]
            with urllib.request.urlopen(urllib.request.Request(url, headers=headers)) as page:
                age = re.search(rb"\ngraphtide_publish_through_age_seconds (.*)", page.read())
            assert 0 < float(age[1]) < 60


def test_what_is_the_users_is_left_alone(rig, store):
    store.occupy("taken", next(iter(dumped(rig.folder))))
    with Publishing(rig.folder, store.url("taken")) as publishing:
        assert re.search("something else|did not write", publishing.last_words())


def test_a_wrong_password_ends_it_and_is_not_shown(rig, store):
    wrong = "x/y@z" if isinstance(store, Kafka) else "xyzzy"
    url = store.url("refused").replace(PASSWORD, wrong).replace("kafka://", f"kafka://u:{wrong}@")
    with Publishing(rig.folder, url) as publishing:
        assert re.search("password|login", publishing.last_words())
        assert wrong not in publishing.output()
