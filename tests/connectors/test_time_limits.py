"""A record that is too far ahead is a dead letter or is applied, and never both."""

from contextlib import closing
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pytest

from graphtide.connectors.dead_letters import DeadLetters
from graphtide.connectors.exactly_once import Overtaken
from graphtide.connectors.kafka.memo import PartitionMemo
from graphtide.connectors.kafka.samples import RecordSample
from graphtide.connectors.mapping import Edges
from graphtide.connectors.postgres.catalogue import ShapeChecksums
from graphtide.connectors.postgres.memo import MOST_HELD, SlotMemo
from graphtide.connectors.postgres.sums import LANES
from graphtide.connectors.streams import OffsetBookmark, SourceError, TimeLimit
from graphtide.log.messages import MAX_BOOKMARK_BYTES
from graphtide.protocol.times import too_far_ahead
from tests.connectors.envelopes import Make, dsts, put, stop_of
from tests.connectors.fakes import TOPIC, Scene
from tests.protocol.test_times import TIMED

PLAIN = Edges(src="a", dst="b", time="at", time_unit="ms")


def scene_with(make: Make, *times: int) -> tuple[Scene, list]:
    """An edge leads to the vertex whose id is its time. The cluster takes times up to 10."""
    (scene := make(PLAIN, schema=TIMED)).cluster.latest_time = 10
    for time in times:
        scene.topic.publish(None, {"a": 1, "b": time, "at": time})
    return scene, scene.keep_dead_letters()


@pytest.mark.parametrize("first_reads", [2, 3, 4, 5])
def test_a_dead_letter_stays_one_when_the_clock_catches_up(make: Make, first_reads: int) -> None:
    scene, letters = scene_with(make, *(times := [5, 15, 16, 25, 26]))
    with closing(scene.open(0)) as killed:
        killed.read(2)
        scene.cluster.latest_time = 20
        killed.read(first_reads - 2)
    scene.cluster.latest_time = 30
    scene.follow()
    refused = {times[int(offset.split()[1])] for offset, _ in letters}
    assert refused == {15, 25, 26} & {*times[:first_reads]}
    assert dsts(scene) == sorted({*times} - refused)


IS_FORGOTTEN = pytest.mark.xfail(
    strict=True, reason="journal/bugs/restore_applies_a_dead_letter_after_all.md"
)


@pytest.mark.parametrize("later_file", ["first", pytest.param("another", marks=IS_FORGOTTEN)])
def test_a_dead_letter_stays_one_in_a_cluster_from_before_it(
    make: Make, tmp_path: Path, later_file: str
) -> None:
    (tmp_path / "first").write_text('{"reason": "half a line is over a day ahead of the clock')
    for name, latest_time in ("first", 10), (later_file, 20):
        scene, _ = scene_with(make, 5, 15)
        scene.cluster.latest_time = latest_time
        with closing(DeadLetters(tmp_path / name)) as scene.destination.dead_letters:
            scene.follow()
            scene.cluster.latest_time = 20
            scene.topic.publish(None, {"a": 1, "b": 15, "at": 15})  # it is sent again
            scene.follow()
        assert dsts(scene) == [5, 15]


def test_a_dead_letter_does_not_keep_the_edge_of_its_old_row(make: Make, tmp_path: Path) -> None:
    """After a restore, with a file that has lost the letter of the row's insert."""
    scene = make(replace(PLAIN, format="debezium", key=["pk"]), schema=TIMED)
    scene.cluster.latest_time = 20
    with closing(DeadLetters(tmp_path / "dead.jsonl")) as scene.destination.dead_letters:
        reason = too_far_ahead(np.array([15])).reason
        scene.destination.dead_letters.add(f"{TOPIC}[0]", "offset 1", reason, b"")
        for op, dst in ("c", 1), ("u", 2):
            put(scene, 1, 2, op, after={"a": 1, "b": dst, "at": 15})
        scene.follow()
    assert dsts(scene) == []


def test_no_entry_of_a_plain_record_is_applied_if_one_is_too_far_ahead(make: Make) -> None:
    scene = make(PLAIN, schema=TIMED)
    scene.entries = [PLAIN, replace(PLAIN, dst="c", time="due")]
    letters = scene.keep_dead_letters()
    for latest_time, expected in (10, []), (20, [2, 3]):  # it is sent again
        scene.cluster.latest_time = latest_time
        scene.topic.publish(None, {"a": 1, "b": 2, "at": 5, "c": 3, "due": 15})
        scene.follow()
        assert (dsts(scene), len(letters)) == (expected, 1)


@pytest.mark.parametrize(("at", "due"), [(15, 16), (16, 15), ("no time", 15)])
def test_no_time_of_a_debezium_letter_is_applied_in_a_cluster_from_before_it(
    make: Make, tmp_path: Path, at: object, due: int
) -> None:
    for latest_time in 10, 20:
        scene = make(entry := replace(PLAIN, format="debezium", key=["pk"]), schema=TIMED)
        scene.entries = [entry, replace(entry, dst="c", time="due")]
        scene.cluster.latest_time = latest_time
        put(scene, 1, 2, after={"a": 1, "b": 2, "at": at, "c": 3, "due": due})
        with closing(DeadLetters(tmp_path / "dead.jsonl")) as scene.destination.dead_letters:
            scene.follow()
        assert dsts(scene) == []


def test_a_dead_letter_with_two_times_stays_one_in_a_cluster_from_before_it(
    make: Make, tmp_path: Path
) -> None:
    for latest_time in 10, 20:
        scene, _ = scene_with(make)
        scene.entries = [PLAIN, replace(PLAIN, dst="c", time="due")]
        scene.cluster.latest_time = latest_time
        scene.topic.publish(None, {"a": 1, "b": 2, "at": 15, "c": 3, "due": 16})
        with closing(DeadLetters(tmp_path / "dead.jsonl")) as scene.destination.dead_letters:
            scene.follow()
        assert dsts(scene) == []


def test_a_zombie_writes_no_letter_for_a_record_that_was_applied(make: Make) -> None:
    scene, letters = scene_with(make, 15)
    with closing(scene.open(0)) as zombie:
        scene.cluster.latest_time = 20
        scene.follow()
        scene.cluster.latest_time = 10  # an answer from before its pause
        with pytest.raises(Overtaken):
            zombie.read()
    assert (dsts(scene), letters) == ([15], [])


@pytest.mark.parametrize("loses_disk", [False, True])
def test_a_row_that_was_too_far_ahead_is_added_by_its_next_record(
    make: Make, loses_disk: bool
) -> None:
    scene = make(replace(PLAIN, format="debezium", key=["pk"]), schema=TIMED)
    letters = scene.keep_dead_letters()
    for latest_time, op in (10, "c"), (20, "u"):
        scene.cluster.latest_time = latest_time
        if loses_disk:
            scene.lose_disk()
        put(scene, 1, 2, op, after={"a": 1, "b": 2, "at": 15})
        scene.follow()
    assert (dsts(scene), len(letters)) == ([2], 1)


def test_the_largest_bookmarks_have_room_for_a_limit() -> None:
    long, short = 2**62, 2**31
    shape, sample = ShapeChecksums(long, long, long), RecordSample(short, short)
    slot = SlotMemo(long, long, shape, (short,) * LANES, long, long, short, held=MOST_HELD)
    with_state = PartitionMemo(
        bytes(8), short, sample, long, None, long, short, bytes(16), short, long, short
    )._replace(lacks_keys_before_s=short, caught_up_s=short, ignored=0xFFFF)
    without_state = with_state._replace(rows_read=long, total=b"")
    for memo, count in (slot, short), (with_state, 0), (without_state, 0):
        offset = long, count
        bookmark = OffsetBookmark(1, long, long, offset, offset, memo, memo, TimeLimit(long, long))
        assert len(msgspec.msgpack.encode(bookmark)) <= MAX_BOOKMARK_BYTES


def test_a_whole_topic_rebuilds_the_state_though_a_row_was_too_far_ahead(make: Make) -> None:
    scene = make(replace(PLAIN, format="debezium", key=["pk"]), schema=TIMED)
    scene.keep_dead_letters()
    scene.copy.id = 0
    for pk, latest_time in (1, 10), (2, 20):
        scene.cluster.latest_time = latest_time
        scene.lose_disk()
        put(scene, pk, 2, after={"a": 1, "b": pk, "at": 15})
        scene.follow()
    assert dsts(scene) == [2]


STOPS = pytest.mark.xfail(
    strict=True, raises=SourceError, reason="journal/bugs/debezium_stops_though_nothing_is_lost.md"
)


@pytest.mark.parametrize("lag_ms", [0, pytest.param(100, marks=STOPS)])
def test_it_does_so_among_later_rows_that_were_not(make: Make, lag_ms: int) -> None:
    scene = make(replace(PLAIN, format="debezium", key=["pk"]), schema=TIMED)
    scene.keep_dead_letters()
    scene.copy.id = 0
    for pk, lead_ms in enumerate([5, 15, 5, 25, 5 + lag_ms]):
        scene.topic.now_s, scene.cluster.latest_time = pk, 1000 * pk + 10 + lag_ms * (pk == 4)
        put(scene, pk, 2, after={"a": 1, "b": pk, "at": 1000 * pk + lead_ms})
        scene.follow()
    scene.lose_disk()
    put(scene, 1, 2, "u", after={"a": 1, "b": 1, "at": 1015})
    put(scene, 2, None)
    scene.follow()
    assert dsts(scene) == [0, 1, 4]


def test_an_unused_time_stops_a_topic_and_does_not_make_dead_letters_of_it(make: Make) -> None:
    scene = make(entry := Edges(src="a", dst="b"), schema=TIMED)
    letters = scene.keep_dead_letters()
    for row in {"a": 1, "b": 2}, {"sent": "2026-01-31"}, {"a": 1, "b": 3, "sent": "2026-01-31"}:
        scene.topic.publish(None, row)
    assert "offset 2: sent holds a date or time" in stop_of(scene)
    scene.entries = [replace(entry, ignore=["sent"])]
    scene.follow()
    assert (dsts(scene), letters) == ([2, 3], [("offset 1", "there is no column 'a'")])


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/kafka_plain_topic_misses_a_date_in_another_language.md",
)
def test_an_unused_time_in_another_language_stops_a_topic(make: Make) -> None:
    scene = make(Edges(src="a", dst="b"), schema=TIMED)
    scene.topic.publish(None, {"a": 1, "b": 3, "dia": "31 de enero de 2026"})
    assert "dia holds a date or time" in stop_of(scene)
