"""A record's time is applied or is a dead letter, whenever it is read, and never both."""

from contextlib import closing
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from graphtide.connectors import rows
from graphtide.connectors.kafka.memo import PartitionMemo
from graphtide.connectors.kafka.samples import RecordSample
from graphtide.connectors.mapping import EdgeMapping
from graphtide.connectors.postgres.catalogue import ShapeChecksums
from graphtide.connectors.postgres.memo import MOST_HELD, SlotMemo
from graphtide.connectors.postgres.sums import LANES
from graphtide.connectors.streams import OffsetBookmark, TimeLimit
from graphtide.log.messages import MAX_BOOKMARK_BYTES
from graphtide.protocol.schema import MAX_TIME
from tests.connectors.envelopes import Make, dsts, put
from tests.connectors.fakes import Scene
from tests.protocol.test_times import TIMED

PLAIN = EdgeMapping(src="a", dst="b", time="at", time_unit="ms")
DEBEZIUM = replace(PLAIN, format="debezium", key=["pk"])
YEAR_2200 = int(np.datetime64("2200", "ms").astype(int))


def publish(scene: Scene, *times: int) -> None:
    """Each edge leads to the vertex whose id is its time."""
    for time in times:
        scene.topic.publish(None, {"a": 1, "b": time, "at": time})


def bookmark_limit(scene: Scene, limit: TimeLimit) -> None:
    """As 0.9.0 did before it wrote a dead letter."""
    [(writer, encoded)] = scene.cluster.bookmarks.items()
    bookmark = msgspec.msgpack.decode(encoded, type=OffsetBookmark)
    bookmark = msgspec.structs.replace(bookmark, time_limit=limit)
    scene.cluster.bookmarks[writer] = msgspec.msgpack.encode(bookmark)


def test_a_restored_cluster_gives_each_record_the_same_verdict(make: Make) -> None:
    letters = (scene := make(PLAIN, schema=TIMED)).keep_dead_letters()
    publish(scene, YEAR_2200 - 1, YEAR_2200, 5)
    for _ in "first", "restored":
        scene.cluster.__init__(TIMED)
        scene.follow()
        assert dsts(scene) == [5, YEAR_2200 - 1]
    reason = "the time 2200-01-01T00:00:00.000Z is not before the year 2200: check its unit"
    assert letters == [("offset 1", reason)] * 2


@pytest.mark.parametrize("first_reads", range(5))
def test_a_record_that_an_earlier_release_set_aside_stays_a_dead_letter(
    make: Make, first_reads: int
) -> None:
    letters = (scene := make(PLAIN, schema=TIMED)).keep_dead_letters()
    scene.follow()
    publish(scene, 5, 15, 10, 16, 17)
    bookmark_limit(scene, TimeLimit(number=3, time=10))
    with closing(scene.open(0)) as killed:
        killed.read(first_reads)
        killed.flush()
    scene.follow()
    assert (dsts(scene), list(dict(letters))) == ([5, 10, 17], ["offset 1", "offset 3"])


def test_no_entry_of_a_plain_record_is_applied_if_one_is_too_far_ahead(make: Make) -> None:
    scene = make(PLAIN, schema=TIMED)
    scene.entries = [PLAIN, replace(PLAIN, dst="c", time="due")]
    letters = scene.keep_dead_letters()
    for due, expected in (YEAR_2200, []), (15, [2, 3]):  # it is corrected, and sent again
        scene.topic.publish(None, {"a": 1, "b": 2, "at": 5, "c": 3, "due": due})
        scene.follow()
        assert (dsts(scene), len(letters)) == (expected, 1)


@pytest.mark.parametrize("loses_disk", [False, True])
def test_a_row_that_an_earlier_release_set_aside_is_added_by_its_next_record(
    make: Make, loses_disk: bool
) -> None:
    letters = (scene := make(DEBEZIUM, schema=TIMED)).keep_dead_letters()
    scene.follow()
    bookmark_limit(scene, TimeLimit(number=0, time=10))
    for op, expected in ("c", []), ("u", [2]):
        if loses_disk:
            scene.lose_disk()
        put(scene, 1, 2, op, after={"a": 1, "b": 2, "at": 15})
        scene.follow()
        assert (dsts(scene), len(letters)) == (expected, 1)


def test_a_whole_topic_rebuilds_the_state_though_a_row_was_too_far_ahead(make: Make) -> None:
    (scene := make(DEBEZIUM, schema=TIMED)).keep_dead_letters()
    scene.copy.id = 0
    for pk, time in enumerate([YEAR_2200 - 1, YEAR_2200, 5]):
        scene.lose_disk()
        put(scene, pk, 2, after={"a": 1, "b": pk, "at": time})
        scene.follow()
    assert dsts(scene) == [0, 2]


def test_an_edge_after_2200_that_an_earlier_release_added_goes_with_its_row(make: Make) -> None:
    (scene := make(DEBEZIUM, schema=TIMED)).copy.id = 0
    put(scene, 1, 2, after={"a": 1, "b": 2, "at": MAX_TIME})
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(rows, "LATEST_TIME", MAX_TIME)  # as with a manual clock
        scene.follow()
    assert dsts(scene) == [2]
    scene.lose_disk()
    put(scene, 1, None)
    scene.follow()
    assert dsts(scene) == []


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
