"""A candidate with tables of its own, from its rollout to its promotion, by every way in."""

import asyncio
import json
import signal
from collections.abc import Iterator
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import numpy as np
import pyarrow.parquet as pq
import pytest

import graphtide
from graphtide import InvalidInput, Unavailable, Updates
from graphtide.cluster.local import commands as local
from graphtide.cluster.replacement import Wish
from graphtide.cluster.table_rollout import NewTables
from tests.cluster.candidates.trial import Trial, open_trial
from tests.cluster.test_commands import IDS, refusal
from tests.cluster.waiting import eventually
from tests.e2e.rig import send
from tests.feed.consumer import Consumer

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def trial(tmp_path_factory) -> Iterator[Trial]:
    with open_trial(tmp_path_factory.mktemp("two"), "--workers=1", "--relays=1") as trial:
        old, new, _ = trial.trainings
        with trial.busy(None, rows_of=(old,)):
            assert " as b on " in trial.run("rollout", *new.options, "--as=b")
        assert trial.read("b").model == new.name
        yield trial


def over_http(trial: Trial, path: str, body: object = None) -> bytes:
    token = (trial.folder / "tokens/admin").read_text().strip()
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    url, data = local.status(trial.folder).gateway_url + path, body and json.dumps(body).encode()
    with urlopen(Request(url, data, headers), timeout=60) as answer:
        return answer.read()


def test_each_model_takes_every_edge_and_x_and_only_its_own_rows(trial):
    old, new, other = trial.trainings
    with trial.busy(None, "b", rows_of=(old, new)):
        eventually(lambda: trial.read(old.name).positions.min() > 0 and trial.states())
    for training in (None, old, new):
        trial.write(training)
    assert trial.models_of(None, "b", new.name) == [old.name, new.name, new.name]
    with pytest.raises(InvalidInput, match="other embedding tables"):
        trial.write(other)
    with pytest.raises(InvalidInput, match=r"no model named 'c'. The names are .*'b'"):
        trial.client.read(IDS, model="c")


def test_a_row_of_zeros_that_names_its_tables_leaves_the_other_models_row(trial):
    old, new, _ = trial.trainings
    for training in (old, new):
        trial.write(training, scale=0)
        assert trial.models_of(None, "b") == [old.name, new.name]


def test_assuming_and_features_are_of_the_model_that_is_named(trial):
    edge, client = Updates([0], IDS[:1], IDS[5:6]), trial.client
    [(_, oracle)] = trial.oracles(trial.trainings[1].name, [trial.position])
    features = client.features(IDS, model="b", at_least=trial.position).features
    assert np.array_equal(features, [oracle.features[each] for each in IDS])
    oracle.apply(edge)
    result = client.read(IDS, model="b", assuming=edge, at_least=trial.position)
    assert not oracle.reference(IDS).wrong(result.embeddings).any()


def test_over_http(trial):
    expected, query = trial.read("b", trial.position), f"?model=b&at_least={trial.position}"
    rows = json.loads(over_http(trial, f"/v1/read{query}", {"ids": IDS.tolist()}))
    assert np.array_equal(np.float32(rows["embeddings"]), expected.embeddings)
    assert json.loads(over_http(trial, f"/v1/vertices/0{query}"))["model"] == expected.model
    body = {"ids": [0], "seen": trial.client.seen()}
    assert json.loads(over_http(trial, "/v1/read", body))["model"] == trial.trainings[0].name
    with pytest.raises(HTTPError, match="400") as refused:
        over_http(trial, "/v1/read?model=c", {"ids": [0]})
    assert b"The names are" in refused.value.read()
    refused.value.close()


def test_dump_verify_and_backup(trial):
    old = trial.trainings[0]
    trial.run("dump", "--model=b", trial.root / "b.parquet")
    dumped = pq.read_table(trial.root / "b.parquet").sort_by("id")["embedding"].to_pylist()
    assert np.array_equal(np.float32(dumped), trial.read("b", trial.position).embeddings)
    assert "2 workers" in trial.run("verify")
    trial.run("backup", trial.root / "backup")
    saved = pq.read_table(trial.root / "backup/vertices").sort_by("id")["features"].to_pylist()
    [(_, oracle)] = trial.oracles(old.name, [trial.position])
    assert np.array_equal(saved, [oracle.features[each] for each in IDS])


def test_a_paused_or_dead_candidate_is_seen_and_harms_nothing_and_catches_up(trial):
    old, new, _ = trial.trainings
    with trial.busy(None, rows_of=(old, new)):
        with trial.paused("b"):
            assert trial.states()["b"].state == "down"
            assert "candidate 'b' is down" in trial.run("status")
            assert b"'b' is down" in over_http(trial, "/v1/status")
            series = f'model_fresh{{default="0",model="{new.name}",name="b"}} 0.0'
            assert series in over_http(trial, "/metrics").decode()
            with pytest.raises(Unavailable):
                trial.client.read(IDS, model="b", at_least=trial.position, timeout=1)
            assert not trial.client.read(IDS, at_least=trial.position).stale.any()
        send(trial.pids("b"), signal.SIGKILL)
        eventually(lambda: trial.states()["b"].state == "fresh", 120)
    assert trial.models_of(None, "b") == [old.name, new.name]


def test_both_outlast_a_resize_and_a_restart(trial):
    old, new, _ = trial.trainings
    with trial.busy(None, "b", rows_of=(old, new)):
        trial.run("resize", "--workers=2")
    trial.run("down")
    trial.run("up")
    assert [each.state for each in trial.states().values()] == ["fresh", "fresh"]
    assert trial.models_of(None, "b") == [old.name, new.name]


def test_a_promotion_fails_no_read_by_either_name(trial):
    old, new, _ = trial.trainings
    assert "The candidates are: 'b'" in refusal("promote", "--dir", trial.folder, "c")
    consumer = Consumer(trial.client.changes(moved_by=0))
    consumer.reach(trial.position, old.name)
    with trial.busy(None, "b", rows_of=(new,)):
        for _ in range(2):
            assert new.name in trial.run("promote", "b")
    assert trial.models_of(None, "b") == [new.name, new.name]
    consumer.reach(trial.position, new.name)
    consumer.check(dict(zip(IDS.tolist(), trial.read().embeddings, strict=True)))
    assert sum(each.roles == ["worker"] for each in local.status(trial.folder).nodes) == 1
    with pytest.raises(InvalidInput, match="other embedding tables"):
        trial.write(old)
    with pytest.raises(InvalidInput, match="The names are"):
        trial.client.read(IDS, model=old.name)
    assert "has been promoted" in refusal("retire", "--dir", trial.folder, "b")


def test_a_rollout_is_refused_while_rows_of_the_promoted_tables_are_written(trial):
    _, new, third = trial.trainings
    with trial.busy(None, rows_of=(new,)):
        assert "set during the rollout" in refusal("rollout", "--dir", trial.folder, *third.options)
    assert trial.models_of(None) == [new.name]


def test_a_promoted_name_is_not_promoted_again_while_another_model_joins_by_it(trial, monkeypatch):
    async def promote_too_early(*_):
        assert "still joining" in await asyncio.to_thread(refusal, "promote", "--dir", folder, "b")
        raise InterruptedError

    folder, third = trial.folder, trial.trainings[2]
    monkeypatch.setattr(NewTables, "save", promote_too_early)
    with pytest.raises(InterruptedError):
        local.replace(folder, Wish(model=third.model.read_bytes(), graph=third.graph, name="b"))


def test_the_name_can_be_used_again_and_retired(trial):
    _, new, third = trial.trainings
    with trial.busy(None, "b", rows_of=(new,)):
        trial.run("rollout", *third.options, "--as=b")
    trial.write(third)
    trial.run("rollout", *third.options, "--as=b")  # which keeps that row
    assert trial.models_of(None, "b") == [new.name, third.name]
    with trial.busy(None, rows_of=(new,)):
        trial.run("retire", "b")
    with graphtide.connect(trial.folder, seen=trial.client.seen()) as later:
        for client in (trial.client, later):
            with pytest.raises(InvalidInput, match="no model named 'b'"):
                client.read(IDS, model="b")
    assert "no candidate named 'b'" in refusal("retire", "--dir", trial.folder, "b")
    assert trial.models_of(None) == [new.name]
    assert local.status(trial.folder).warnings == []
