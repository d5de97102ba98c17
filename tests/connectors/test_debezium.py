"""What a partition makes of single records, and where it stops. The envelopes are hand-made."""

import json
import sqlite3
from contextlib import closing
from dataclasses import replace

import msgspec
import pyarrow as pa
import pytest

from graphtide.connectors.exactly_once import Overtaken
from graphtide.connectors.kafka.debezium import DebeziumDecoder
from graphtide.connectors.kafka.memo import digest_of
from graphtide.connectors.mapping import EdgeMapping, MappingEntry, VertexMapping
from graphtide.connectors.rows import BatchBuilder
from graphtide.connectors.streams import SourceError
from graphtide.gateway import arrow_streams
from graphtide.protocol.updates import decode
from tests.connectors.envelopes import FOLLOWS, SCHEMA, USERS, Make, dsts, put, stop_of
from tests.connectors.fakes import KEPT_S, Crash
from tests.protocol.schemas import MOVIE, TYPED


def test_a_delete_or_a_tombstone_needs_only_its_key(make: Make) -> None:
    scene = make(FOLLOWS, USERS)
    for pk in range(4):
        put(scene, pk, 5)
    put(scene, 1, None, before={"pk": 0, "a": 0, "b": 0, "x": 0})
    scene.topic.publish({"pk": 2}, None)
    scene.follow()
    assert (dsts(scene), scene.cluster.features) == ([5, 5], {0: [5], 3: [5]})


def test_a_key_and_a_value_may_come_with_their_schemas(make: Make) -> None:
    scene = make(replace(FOLLOWS, key=["b", "a"]))
    for dst, op in (2, "c"), (3, "c"), (2, "d"):
        row = {"a": 1, "b": dst}
        value = {"schema": {}, "payload": {"op": op, "after": row if op == "c" else None}}
        scene.topic.publish({"schema": {"name": "Key"}, "payload": row}, value)
    scene.follow()
    assert dsts(scene) == [3]


@pytest.mark.parametrize(
    ("key", "value", "complaint"),
    [
        (None, {"op": "c", "after": {}}, "JSON object of just pk, and is missing"),
        (b"Struct{pk=1}", None, "and is Struct{pk=1}"),
        ({"pk": None}, None, "of just pk"),
        ({"pk": 1, "shard": 2}, None, "of just pk"),
        ({"pk": 1}, {"a": 1, "b": 2, "__deleted": "true"}, "not in Debezium's envelope"),
        ({"pk": 1}, {"op": "u"}, "no `after`"),
        ({"pk": 1}, b"\xff", "JSON is malformed"),
        ({"pk": 1}, {"op": "r", "after": {}}, "no `source`"),
        ({"pk": 1}, {"op": "c", "after": {"pk": 2, "a": 1, "b": 2, "x": 1}}, "differ in pk"),
        ({"pk": 1}, {"op": "c", "after": {"a": 1, "x": 1}}, "no column 'b'"),
    ],
)
def test_a_bad_record_is_explained(make: Make, key: object, value: object, complaint: str) -> None:
    (scene := make(FOLLOWS, USERS)).topic.publish(key, value)
    assert complaint in stop_of(scene)
    assert not dsts(scene)


@pytest.mark.parametrize("spoilt", [{"b": -2}, {"a": True}, {"deleted_at": "2026-01-02"}])
def test_a_row_that_is_spoilt_leaves_the_graph_and_one_that_is_mended_enters_it(
    make: Make, spoilt: dict
) -> None:
    put(scene := make(FOLLOWS), 1, 2)
    put(scene, 1, 2, "u", after={"a": 1, "b": 2} | spoilt)
    assert "offset 1" in stop_of(scene)
    assert dsts(scene) == [2]
    reasons = scene.keep_dead_letters()
    scene.follow()
    assert not dsts(scene)
    scene.lose_disk()
    scene.copy.id = 0
    put(scene, 1, 3, "u")
    scene.follow()
    assert (dsts(scene), len(reasons)) == ([3], 1)


def test_a_typed_edge_is_removed_with_the_attributes_that_it_was_added_with() -> None:
    entry = replace(FOLLOWS, kind_column="k", attributes=["stars"])
    decoder, out = DebeziumDecoder([entry], 1), BatchBuilder(TYPED)
    row, edges = {"a": 7, "b": 8, "k": ["user", "rates", "movie"], "stars": 0.1}, None
    for each in row, row | {"note": "unmapped"}, row | {"stars": 5}, None:
        edges, problems = decoder.replace_edges(edges, each, out)
        assert not problems
    batch = decode(out.take(out.length()), TYPED)
    assert (edges, batch.op.tolist(), set(batch.dst)) == (None, [0, 1, 0, 1], {MOVIE | 8})
    assert batch.attributes.tolist() == [pytest.approx(0.1)] * 2 + [5, 5]


def test_a_column_that_only_looks_like_a_mark_of_deletion_can_be_ignored(make: Make) -> None:
    row = {"x": 4, "is_active": False}
    put(scene := make(USERS), 1, 4, after=row)
    assert "is_active" in stop_of(scene)
    scene.entries = [replace(USERS, ignore=["is_active"])]
    scene.follow()
    assert scene.cluster.features == {1: [4]}


def test_more_columns_may_be_ignored_later_but_none_fewer(make: Make) -> None:
    (scene := make(replace(USERS, ignore=["op"]))).follow()
    for pk, ignore in enumerate([["is_active"], ["status", "is_active"]]):
        scene.entries = [replace(USERS, ignore=ignore)]
        put(scene, pk, 4, after={"x": 4, "is_active": False})
        scene.follow()
    assert scene.cluster.features == {0: [4], 1: [4]}
    for ignore in None, ["status"]:
        scene.entries = [replace(USERS, ignore=ignore)]
        assert "the `ignore` of t is not the one" in stop_of(scene)


@pytest.mark.parametrize("entry", [FOLLOWS, USERS])
@pytest.mark.parametrize(
    ("op", "source", "lsn"),
    [("r", {"lsn": 5}, 9), ("c", {}, 5), ("r", {"snapshot": "incremental"}, 5)],
    ids=["another", "after a change", "after an incremental one"],
)
def test_a_second_snapshot_stops_it_until_that_very_one_is_accepted(
    make: Make, entry: MappingEntry, op: str, source: dict, lsn: int
) -> None:
    reasons = (scene := make(entry)).keep_dead_letters()
    put(scene, 1, 2, "r", source={"lsn": 5, "snapshot": "first", "ts_ms": 1})
    put(scene, 2, 3, "r", source={"lsn": 5, "snapshot": "true", "ts_ms": 2})
    put(scene, 3, 4, op, source=source)
    put(scene, 1, 2, "r", source={"lsn": lsn})
    assert "second snapshot" in stop_of(scene) and '"t/0/3/snapshot"' in stop_of(scene)
    scene.follow("t/0/3/snapshot")
    put(scene, 1, 2, "r", source={"lsn": 11})
    assert '"t/0/3/snapshot t/0/4/snapshot"' in stop_of(scene, "t/0/3/snapshot")
    assert not reasons and (dsts(scene) == [2, 3, 4] or len(scene.cluster.features) == 3)


def test_a_truncation_stops_it_even_with_a_dead_letter_file(make: Make) -> None:
    (scene := make(FOLLOWS)).keep_dead_letters()
    scene.topic.publish(None, {"op": "t"})
    put(scene, 1, 2)
    assert "truncated" in stop_of(scene)
    scene.follow("t/0/0/truncation")
    assert dsts(scene) == [2]


def test_an_update_of_a_key_needs_the_mapping_to_say_that_it_is_not_deferrable(make: Make) -> None:
    put(scene := make(USERS), 1, 2)
    scene.topic.publish({"pk": 1}, {"op": "d"}, "__debezium.newkey")
    scene.topic.publish({"pk": 2}, {"op": "c", "after": {"x": 2}}, "__debezium.oldkey")
    assert "key_is_deferrable = false" in stop_of(scene)
    scene.entries = [replace(USERS, key_is_deferrable=False)]
    scene.follow()
    assert scene.cluster.features == {2: [2]}


@pytest.mark.parametrize("entry", [FOLLOWS, USERS])
def test_a_key_that_may_have_changed_its_partition_stops_it(
    make: Make, entry: MappingEntry
) -> None:
    scene = make(entry, partitions=2)
    for pk in range(8):
        put(scene, pk, 2)
    scene.follow()
    scene.topic.records.append([])
    assert "had 2 partitions and now has 3" in stop_of(scene)
    with pytest.raises(SourceError, match="had 2 partitions"):
        scene.open(2)
    scene.topic.records.pop()
    scene.topic.publish({"schema": {"type": "int64"}, "payload": {"pk": 1}}, None)
    assert "another schema or type" in stop_of(scene)

    scene = make(entry, partitions=2)
    for number in range(2):
        scene.topic.publish({"pk": 1}, {"op": "c", "after": {"a": 1, "b": 2, "x": 2}}, to=number)
    assert "default partitioner" in stop_of(scene)


@pytest.mark.parametrize(
    "entry",
    [
        FOLLOWS,
        USERS,
        EdgeMapping(src="a", dst="b"),
        VertexMapping(id="pk", features=["x"]),
        MappingEntry(),
    ],
)
def test_a_topic_that_was_trimmed_before_the_first_start_stops_it(
    make: Make, entry: MappingEntry
) -> None:
    put(scene := make(entry), 1, 2)
    scene.topic.trim(0, 1)
    assert 'accept_loss = "t/0/0"' in stop_of(scene)
    scene.follow("t/0/0")
    put(scene, 1, 2)
    scene.topic.trim(0, 2)
    assert 'accept_loss = "t/0/0 t/0/1"' in stop_of(scene, "t/0/0")


def test_compaction_is_harmless_to_edges_until_a_tombstone_has_expired(make: Make) -> None:
    scene = make(FOLLOWS)
    for turn in range(3):
        for pk, dst in (1, 2), (1, 3 + turn), (2, 9):
            put(scene, pk, dst)
        scene.topic.compact(0)
        scene.topic.now_s += KEPT_S * (turn != 1)
        scene.follow()
    scene.topic.publish({"pk": 1}, None)
    for _ in range(2):
        scene.topic.now_s += KEPT_S
        scene.topic.compact(0)
    assert "compaction has removed records" in stop_of(scene)
    assert dsts(scene) == [5, 9]


STOPS = pytest.mark.xfail(
    strict=True, reason="journal/bugs/kafka_purged_tombstone_leaves_its_edge.md"
)


@pytest.mark.parametrize("unwatched_s", [0, pytest.param(60, marks=STOPS)])
def test_a_vertexs_row_may_be_replaced_while_the_connector_is_away(
    make: Make, unwatched_s: int
) -> None:
    scene = make(USERS)
    for turn in range(2):
        for feature in 2, 3 + turn:
            put(scene, 1, feature)
        scene.topic.compact(0)
        scene.topic.now_s += unwatched_s
        scene.follow()
    assert scene.cluster.features == {1: [4]}


@pytest.mark.parametrize(
    ("key", "header"),
    [({"pk": 1}, None), (b"Struct{pk=1}", None), (7, None), (None, "__debezium.context.name")],
)
def test_a_flattened_table_of_edges_stops_it_unless_its_records_are_all_inserts(
    make: Make, key: object, header: str | None
) -> None:
    reasons = (scene := make(plain := EdgeMapping(src="a", dst="b"))).keep_dead_letters()
    for dst, *sent in (2, None, "trace-id"), (3, key, header), (4, key, header):
        scene.topic.publish(sent[0], {"pk": 1, "a": 1, "b": dst}, sent[1])
    assert "offset 1: it has a key or headers" in stop_of(scene)
    assert (dsts(scene), reasons) == ([2], [])
    scene.entries = [replace(plain, inserts_only=True)]
    scene.follow()
    assert dsts(scene) == [2, 3, 4]


def test_a_compacted_plain_topic_stops_it_unless_it_has_vertices_by_their_ids(make: Make) -> None:
    for entry in (
        EdgeMapping(src="a", dst="b", inserts_only=True),
        VertexMapping(id="a", features=["b"]),
    ):
        scene = make(entry)
        for key, dst in (1, 2), (1, 3), (2, 4), (2, 5):
            scene.topic.publish(key, {"a": key, "b": dst})
        scene.topic.compact(0)
        assert "compaction has removed records" in stop_of(scene)
        if "keyed_by_id = true" in stop_of(scene):
            scene.entries = [replace(entry, keyed_by_id=True)]
        scene.follow("t/0/0" * isinstance(entry, EdgeMapping))
        assert dsts(scene) == [3, 5] or scene.cluster.features == {1: [3], 2: [5]}


@pytest.mark.parametrize(
    ("entry", "change"),
    [
        (FOLLOWS, {"kind": 1}),
        (FOLLOWS, {"src": "b", "dst": "a"}),
        (FOLLOWS, {"key": ["a"]}),
        (USERS, {"features": ["b"]}),
    ],
)
def test_a_mapping_may_change_only_before_its_first_record(
    make: Make, entry: MappingEntry, change: dict
) -> None:
    (scene := make(replace(entry, **change))).follow()
    scene.entries = [entry]
    put(scene, 1, 2)
    scene.follow()
    scene.entries = [replace(entry, **change)]
    assert "the mapping of t is not the one" in stop_of(scene)


def test_the_digest_of_a_mapping_stays_what_bookmarks_hold() -> None:
    assert digest_of([FOLLOWS, USERS], SCHEMA).hex() == "0b9e8bf1776a7053"
    assert digest_of([USERS, replace(FOLLOWS, kind=0)], SCHEMA).hex() == "0b9e8bf1776a7053"


@pytest.mark.parametrize("crashes_at", range(3), ids=["saved", "bookmarked", "applied"])
def test_a_crash_needs_no_record_again_that_was_applied(make: Make, crashes_at: int) -> None:
    put(scene := make(FOLLOWS), 1, 2)
    scene.follow()
    put(scene, 1, 3)
    moments = iter(range(3))

    def may_crash() -> None:
        if next(moments, None) == crashes_at:
            raise Crash

    scene.cluster.may_crash = may_crash
    with pytest.raises(Crash):
        scene.follow()
    scene.topic.trim(0, 1 + (crashes_at == 2))
    put(scene, 1, 4)
    scene.follow()
    assert dsts(scene) == [4]


def test_a_file_that_was_altered_is_rebuilt_or_left_as_it_is(make: Make) -> None:
    put(scene := make(FOLLOWS), 1, 2)
    put(scene, 2, 3)
    scene.follow()
    [path], scene.copy.id, scene.has_snapshot = scene.files(), 0, False

    def alter(key: bytes) -> list:
        with closing(sqlite3.connect(path, isolation_level=None)) as file:
            rows = file.execute("SELECT * FROM edges").fetchall()
            file.execute("REPLACE INTO edges VALUES (?, ?)", [key, json.dumps([[1, 3]]).encode()])
            return rows

    alter(b"7")
    put(scene, 7, None)
    scene.follow()
    assert dsts(scene) == [2, 3]
    alter(b"8")
    scene.topic.trim(0, 1)
    assert "no longer has the records to rebuild it" in stop_of(scene)
    assert len(alter(b"8")) == 4
    path.write_bytes(b"not a database" * 100)
    assert "is damaged" in stop_of(scene)


def test_a_process_whose_file_another_has_opened_sends_nothing(make: Make) -> None:
    put(scene := make(FOLLOWS), 1, 2)
    with closing(scene.open(0)) as zombie, closing(scene.open(0)):
        zombie.read()
        with pytest.raises(Overtaken, match="has opened"):
            zombie.flush()
    assert not dsts(scene)


def test_an_arrow_record_with_no_known_column_is_a_bad_record(make: Make) -> None:
    letters = (scene := make(MappingEntry(format="arrow"))).keep_dead_letters()
    for src, dst in ("source", "target"), ("src", "dst"):
        scene.topic.publish(None, arrow_streams.encode(pa.table({src: [1], dst: [2]})))
    scene.follow()
    assert ([offset for offset, _ in letters], dsts(scene)) == (["offset 0"], [2])


def test_a_plain_topics_memo_is_as_format_10_reads_it(make: Make) -> None:
    """So that it goes on in an earlier release that has restored a backup."""
    (scene := make(MappingEntry())).topic.publish(None, {"src": 1, "dst": 2})
    scene.follow()
    assert [len(memo) for memo in msgspec.msgpack.decode(scene.cluster.bookmarks["t/0"])[5:7]] == [
        8,
        8,
    ]
