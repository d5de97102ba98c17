"""Keys and values that are not what they seem, and the state that tells which keys have rows."""

import sqlite3
from contextlib import closing
from dataclasses import replace

import msgspec
import pytest
import xxhash

from graphtide.connectors.exactly_once import Overtaken
from graphtide.connectors.kafka import keyed_state
from graphtide.connectors.mapping import MappingEntry
from graphtide.connectors.streams import SourceError
from graphtide.protocol.schema import Schema
from tests.connectors.envelopes import FOLLOWS, USERS, Make, dsts, put, stop_of
from tests.connectors.fakes import Crash, Scene
from tests.protocol.test_times import NOON, TIMED

MYSQL, POSTGRES = {"connector": "mysql"}, {"connector": "postgresql"}
BACKFILL = MYSQL | {"snapshot": "incremental"}


@pytest.mark.parametrize("dst", [3, None], ids=["update", "delete"])
def test_a_change_of_a_key_that_had_no_row_needs_an_explanation(make: Make, dst: int) -> None:
    (scene := make(FOLLOWS)).keep_dead_letters()
    put(scene, 1, 2)
    put(scene, 1000, dst, "u")
    assert "the key 1000, which has had no row" in stop_of(scene)
    assert dsts(scene) == [2]
    scene.follow("t/0/1/key")
    put(scene, 2000, dst, "u")
    assert "the key 2000" in stop_of(scene, "t/0/1/key")
    scene.has_snapshot = False
    scene.follow()
    assert dsts(scene) == ([2, 3, 3] if dst else [2])


def test_a_repeat_and_a_row_without_edges_need_no_explanation(make: Make) -> None:
    put(scene := make(FOLLOWS), 1, 2, after={"a": None, "b": 2})
    for dst in 3, None, None, 4:
        scene.follow()
        put(scene, 1, dst, "u")
    scene.follow()
    assert dsts(scene) == [4]


@pytest.mark.parametrize("entry", [FOLLOWS, USERS])
def test_a_delete_whose_key_may_be_made_up_takes_no_row(make: Make, entry: MappingEntry) -> None:
    (scene := make(entry)).keep_dead_letters()
    for login in "", "ann":  # the first is as under the default identity
        put(scene, 0, 2)
        put(scene, 0, None, before={"pk": 0, "login": login, "b": 0}, source=POSTGRES)
    assert "offset 3: it is a delete whose key has a 0" in stop_of(scene)
    assert dsts(scene) == [2] or scene.cluster.features == {0: [2]}
    scene.entries = [replace(entry, replica_identity_has_key=True)]
    scene.follow()
    assert not dsts(scene) and not scene.cluster.features


@pytest.mark.parametrize(("short", "padded"), [(".12", ".120"), ("", ".000000")])
def test_both_of_mysqls_spellings_of_a_time_are_one_key(
    make: Make, short: str, padded: str
) -> None:
    scene, key = make(FOLLOWS), "2026-01-31T12:00:0{}{}Z".format
    for row in 1, 2:
        put(scene, key(row, short), row, "r", source=MYSQL)
    put(scene, key(1, padded), None, source=MYSQL)
    put(scene, key(2, padded), 5, "u", source=MYSQL)
    put(scene, key(3, padded), 3, source=MYSQL)
    put(scene, key(3, short), 3, "r", source=BACKFILL)
    scene.follow()
    assert dsts(scene) == [3, 5]
    scene.lose_disk()
    scene.copy.id = 0
    put(scene, key(3, padded), None, source=MYSQL)
    scene.follow()
    assert dsts(scene) == [5]


def test_a_backfill_that_may_spell_a_key_into_another_partition_stops_it(make: Make) -> None:
    put(scene := make(FOLLOWS, partitions=2), "2026-01-31T12:00:00.12Z", 2, "r", source=BACKFILL)
    assert "its key has a TIMESTAMP" in stop_of(scene)


def test_a_key_may_get_more_bits_in_one_partition_but_no_other_unit(make: Make) -> None:
    scene = make(FOLLOWS)
    for pk, (kind, name) in enumerate([("int32", None), ("int64", None), ("int64", "MicroTime")]):
        schema = {"fields": [{"field": "pk", "type": kind, "name": name}]}
        value = {"op": "c", "after": {"a": 1, "b": pk}}
        scene.topic.publish({"schema": schema, "payload": {"pk": pk}}, value)
    assert "offset 2: its key has another schema or type" in stop_of(scene)


@pytest.mark.parametrize("key", [{"pk": 1, "shard": 2}, None])
def test_a_key_of_other_columns_stops_it_even_with_dead_letters(make: Make, key: dict) -> None:
    letters = (scene := make(FOLLOWS)).keep_dead_letters()
    scene.topic.publish(key, {"op": "d"})
    assert "another key than the mapping" in stop_of(scene) and not letters
    scene.follow("t/0/0/key")
    assert len(letters) == 1


def test_the_placeholder_for_an_array_is_no_features(make: Make) -> None:
    scene, counts = make(USERS, schema=Schema(width=28)), list(range(28))
    letters = scene.keep_dead_letters()
    put(scene, 1, 1, after={"x": counts})
    put(scene, 1, 1, "u", after={"x": list(b"__debezium_unavailable_value")})
    scene.follow()
    assert scene.cluster.features == {1: counts}
    assert "x holds Debezium's placeholder" in letters[0][1]


def as_format_10_left_it(scene: Scene) -> None:
    """It kept only the keys that have edges, and no copy."""
    bookmark = msgspec.msgpack.decode(scene.cluster.bookmarks["t/0"])
    memos = [[*memo[:4], [0, 1000], *memo[5:8]] for memo in bookmark[5:7]]
    scene.cluster.bookmarks["t/0"] = msgspec.msgpack.encode(bookmark[:5] + memos)
    scene.copy.changes.clear()
    with closing(sqlite3.connect(*scene.files(), isolation_level=None)) as file:
        file.execute("DELETE FROM edges WHERE edges = x''")


@pytest.mark.parametrize("is_trimmed", [False, True])
def test_an_earlier_releases_state_gets_its_keys_and_a_copy(make: Make, is_trimmed: bool) -> None:
    put(scene := make(FOLLOWS), 1, 2, after={"a": None, "b": 2})
    put(scene, 2, 2)
    scene.follow()
    as_format_10_left_it(scene)
    scene.topic.trim(0, 2 * is_trimmed)
    scene.follow()
    scene.lose_disk()
    put(scene, 1, 3, "u")
    put(scene, 2, 4, "u")
    scene.follow()
    assert dsts(scene) == [3, 4]
    put(scene, 9, None)
    assert is_trimmed or "has had no row" in stop_of(scene)


@pytest.mark.parametrize("crashes", [False, True])
def test_a_lost_disk_costs_nothing_though_the_topic_is_trimmed(make: Make, crashes: bool) -> None:
    def crash() -> None:
        scene.cluster.may_crash = lambda: None
        raise Crash

    put(scene := make(FOLLOWS), 1, 2)
    scene.follow()
    scene.topic.trim(0, 1)
    put(scene, 1, 3, "u")
    if crashes:  # once the batch is in the copy
        scene.cluster.may_crash = crash
        with pytest.raises(Crash):
            scene.follow()
    scene.lose_disk()
    scene.follow()
    assert dsts(scene) == [3]


def test_a_zombie_on_another_machine_leaves_the_copy_alone(make: Make) -> None:
    put(scene := make(FOLLOWS), 1, 2)
    with closing(scene.open(0, disk="other")) as zombie:
        zombie.read()
        put(scene, 1, 3, "u")
        scene.follow()
        with pytest.raises(Overtaken):
            zombie.flush()
    assert list(scene.copy.read(0, 2)) == [(b"1", b"[[1,3]]")]


@pytest.mark.parametrize(
    "past", ["", "lost disk", "upgrade", "upgrade, lost disk", "upgrade, crash"]
)
def test_a_row_with_only_a_vertex_is_missed_once_its_tombstone_is_gone(
    make: Make, past: str
) -> None:
    put(scene := make(FOLLOWS, USERS), 1, 2, after={"a": None, "b": 2, "x": 2})
    put(scene, 2, 3)
    scene.follow()
    if "upgrade" in past:
        scene.cluster.bookmarks["t/0"] = with_the_sum_of_edges_alone(scene)
        as_format_10_left_it(scene)
    if "crash" in past:  # after the file was upgraded, and before the bookmark was
        bookmarks = dict(scene.cluster.bookmarks)
        scene.follow()
        scene.cluster.bookmarks.update(bookmarks)
        put(scene, 2, 3, "u")
        scene.topic.compact(0)
    if "lost disk" in past:
        scene.lose_disk()
    scene.follow()
    scene.topic.publish({"pk": 1}, None)
    scene.topic.purge(0)
    assert "compaction has removed" in stop_of(scene)


def with_the_sum_of_edges_alone(scene: Scene) -> bytes:
    with closing(sqlite3.connect(*scene.files(), isolation_level=None)) as file:
        file.execute("DELETE FROM edges WHERE edges = ?", [b"[]"])
        [row] = file.execute("SELECT * FROM edges WHERE edges <> x''")
    bookmark = msgspec.msgpack.decode(scene.cluster.bookmarks["t/0"])
    bookmark[5][7] = xxhash.xxh3_128_digest(b"\0".join(row))
    return msgspec.msgpack.encode(bookmark)


def test_a_row_with_only_a_vertex_may_gain_an_edge_or_go_while_it_is_compacted(make: Make) -> None:
    scene = make(FOLLOWS, USERS)
    for pk in 1, 2:
        put(scene, pk, 2, after={"a": None, "b": 2, "x": 2})
    scene.follow()
    for pk, dst in (1, 3), (1, 4), (2, None):
        put(scene, pk, dst, "u")
    scene.topic.compact(0)
    scene.follow()
    assert (dsts(scene), scene.cluster.features) == ([4], {1: [4]})


def test_a_made_up_key_stops_it_though_only_its_tombstone_is_left(make: Make) -> None:
    put(scene := make(FOLLOWS), 1, 2, source=POSTGRES)
    put(scene, 0, None, before={"pk": 0, "login": "first"}, source=POSTGRES)
    scene.topic.publish({"pk": 0}, None)
    scene.topic.compact(0)
    assert "whose key has a 0" in stop_of(scene)
    assert "whose key has a 0" in stop_of(scene)  # at a restart too
    scene.entries = [replace(FOLLOWS, replica_identity_has_key=True)]
    scene.follow()


@pytest.mark.parametrize("entry", [FOLLOWS, USERS])
@pytest.mark.parametrize("source", [MYSQL, POSTGRES])
def test_a_lone_tombstones_database_is_told_by_any_partition(
    make: Make, entry: MappingEntry, source: dict
) -> None:
    scene = make(entry, partitions=2)
    put(scene, 0, None, source=source)
    scene.topic.publish({"pk": 0}, None)
    number = 0 if scene.topic.records[0] else 1
    for pk in range(1, 9):
        put(scene, pk, 2, source=source)
    scene.topic.records[number][:] = scene.topic.records[number][1:2]
    if source is POSTGRES:
        assert "whose key has a 0" in stop_of(scene)
    else:
        scene.follow()
        assert len(dsts(scene) or scene.cluster.features) == len(scene.topic.records[1 - number])


@pytest.mark.parametrize("loses_disk", [False, True])
def test_the_oldest_deleted_keys_are_forgotten_and_their_repeats_still_pass(
    make: Make, monkeypatch: pytest.MonkeyPatch, loses_disk: bool
) -> None:
    monkeypatch.setattr(keyed_state, "MOST_DELETED", 2)
    put(scene := make(FOLLOWS), 9, 2, after={"a": None, "b": 2})
    for pk in range(5, 0, -1):
        scene.topic.now_s += 10
        put(scene, pk, 2)
        put(scene, pk, None)
        scene.follow()
    put(scene, 8, 2)
    scene.follow()
    with closing(sqlite3.connect(*scene.files())) as file:
        assert [int(key) for (key,) in file.execute("SELECT key FROM edges")] == [1, 2, 8, 9]
    if loses_disk:
        scene.lose_disk()
    put(scene, 3, None, source={"ts_ms": 30_000})
    for pk in 9, 7:
        put(scene, pk, 3, "u", source={"ts_ms": 60_000})
    assert "the key 7, which has had no row" in stop_of(scene)
    assert dsts(scene) == [2, 3]


@pytest.mark.parametrize("op", ["r", "u"], ids=["backfill", "no_data"])
def test_a_key_of_another_unit_without_a_schema_is_no_second_row(make: Make, op: str) -> None:
    letters = (scene := make(FOLLOWS)).keep_dead_letters()
    scene.has_snapshot, scene.needs_schemas = op == "r", True
    put(scene, 1_769_860_800_123, 2)
    put(scene, 1_769_860_800_123_000, 2, op, source=BACKFILL)
    assert "offset 0: its key or its time has no schema" in stop_of(scene)
    assert not dsts(scene) and not letters


def test_a_time_of_another_unit_without_a_schema_is_not_taken_for_1970(make: Make) -> None:
    scene = make(replace(FOLLOWS, time="at", time_unit="us"), schema=TIMED)
    scene.needs_schemas = True
    key = {"schema": {"fields": [{"field": "pk"}]}, "payload": {"pk": 1}}
    for schema, dst, time in ({"fields": []}, 2, NOON * 1000), (None, 3, NOON):
        change = {"op": "c", "after": {"a": 1, "b": dst, "at": time}}
        scene.topic.publish(key, None)  # a tombstone has no value, and needs no schema of one
        scene.topic.publish(key, {"schema": schema, "payload": change})
    scene.has_snapshot = False
    assert "offset 3: its key or its time has no schema" in stop_of(scene)


@pytest.mark.parametrize("entry", [replace(FOLLOWS, src="pk"), USERS])
def test_a_key_of_ids_needs_no_schema(make: Make, entry: MappingEntry) -> None:
    (scene := make(entry)).needs_schemas = True
    put(scene, 1, 2)
    scene.follow()
    assert dsts(scene) == [2] or scene.cluster.features == {1: [2]}


@pytest.mark.xfail(
    strict=True,
    raises=SourceError,
    reason="journal/bugs/debezium_lone_tombstone_of_a_real_key_0_stops_it.md",
)
def test_a_real_key_of_0_may_be_deleted_and_compacted(make: Make) -> None:
    scene = make(FOLLOWS)
    for pk in 1, 0:
        put(scene, pk, 2, source=POSTGRES)
    put(scene, 0, None, before={"pk": 0}, source=POSTGRES)
    scene.topic.publish({"pk": 0}, None)
    scene.topic.compact(0)
    scene.follow()
    assert dsts(scene) == [2]
