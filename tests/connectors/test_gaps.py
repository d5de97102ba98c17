"""What was once true of a topic's offsets, or of its settings, does not stay so."""

from contextlib import closing

import pytest

from graphtide.connectors.exactly_once import Overtaken
from graphtide.connectors.kafka.tombstones import LAPSE_S, TombstoneWatch
from graphtide.connectors.mapping import MappingEntry
from graphtide.connectors.streams import SourceError
from tests.connectors.envelopes import FOLLOWS, USERS, Make, dsts, put, stop_of
from tests.connectors.fakes import KEPT_S


def test_a_record_that_was_there_at_an_earlier_look_is_missed_once_it_is_gone(make: Make) -> None:
    scene = make(MappingEntry())
    scene.topic.end_transaction(0)
    for dst, key in enumerate("axx"):
        scene.topic.publish(key, {"src": 1, "dst": dst})
    with closing(scene.open(0)) as member:
        member.read(1)
        scene.topic.compact(0)
        with pytest.raises(SourceError, match="offset 2: compaction has removed"):
            member.read()


@pytest.mark.parametrize("entry", [FOLLOWS, USERS])
@pytest.mark.parametrize("is_paused", [False, True])
def test_a_tombstone_that_was_purged_unwatched_stops_it(
    make: Make, entry: MappingEntry, is_paused: bool
) -> None:
    put(scene := make(entry), 1, 2)
    scene.topic.publish({"pk": 1}, None)
    with closing(scene.open(0)) as member:
        member.read(1)
        member.flush()
        scene.topic.purge(0)
        if is_paused:
            with pytest.raises(Overtaken):
                member.read()
    assert "compaction has removed" in stop_of(scene)


def test_a_tombstone_that_was_there_at_the_start_is_missed_once_it_expires(make: Make) -> None:
    put(scene := make(FOLLOWS), 1, 2)
    scene.follow()
    for dst in 3, 4:
        put(scene, 2, dst)
    scene.topic.publish({"pk": 1}, None)
    scene.topic.compact(0)
    scene.topic.now_s += KEPT_S
    with closing(scene.open(0)) as member:
        member.read(1)
        scene.topic.compact(0)
        with pytest.raises(SourceError, match="offset 3: compaction has removed"):
            member.read()


@pytest.mark.parametrize("entry", [FOLLOWS, USERS])
def test_a_first_read_may_be_resumed_at_any_time_if_its_rows_are_still_there(
    make: Make, entry: MappingEntry
) -> None:
    scene = make(entry)
    for pk, dst, op in (1, 2, "c"), (2, 3, "c"), (2, 4, "u"):
        put(scene, pk, dst, op)
    scene.topic.compact(0)
    with closing(scene.open(0)) as member:
        member.read(1)
        member.flush()
    scene.topic.now_s += 2 * KEPT_S
    scene.follow()
    assert dsts(scene) == [2, 4] or scene.cluster.features == {1: [2], 2: [4]}


def test_a_row_may_be_replaced_during_a_first_read_that_is_watched(make: Make) -> None:
    scene = make(FOLLOWS)
    for dst in 2, 3, 4:
        put(scene, 1, dst)
    with closing(scene.open(0)) as member:
        member.read(1)
        scene.topic.compact(0)
        member.read()
        member.flush()
    assert dsts(scene) == [4]


@pytest.mark.parametrize(
    ("looks", "is_kept"),
    [
        ({0: 9, 1: 9, 2: None}, True),
        ({0: 9, 1: 0, 2: 9}, False),
        ({0: 9, LAPSE_S: 9}, False),
        ({0: 9, 4: 9, 8: 9}, False),
    ],
    ids=["steady", "put back", "unwatched", "expired"],
)
def test_the_setting_counts_only_while_it_is_watched(looks: dict, is_kept: bool) -> None:
    times: list[float] = []
    watch = TombstoneWatch(lambda: looks[times[-1]], lambda: times[-1])
    for time in looks:
        times.append(time)
        watch.look()
    assert watch.keeps_all_since(0) == is_kept


def test_accepting_what_a_record_shows_does_not_excuse_its_loss(make: Make) -> None:
    (scene := make(FOLLOWS)).topic.publish(None, {"op": "t"})
    put(scene, 1, 2)
    words = stop_of(scene)
    scene.topic.trim(0, 2)
    assert "retention has deleted it" in stop_of(scene, accept_loss=words)


def test_compaction_is_harmless_though_retention_has_taken_a_row_that_was_read(make: Make) -> None:
    put(scene := make(FOLLOWS), 1, 2)
    scene.follow()
    scene.topic.trim(0, 1)
    for dst in 3, 4:
        put(scene, 2, dst)
    scene.topic.compact(0)
    scene.follow()
    assert dsts(scene) == [2, 4]


def test_a_delete_may_be_repeated_after_its_rows_records_have_gone_unread(make: Make) -> None:
    put(scene := make(FOLLOWS), 1, 2)
    scene.topic.publish({"pk": 1}, None)
    put(scene, 2, 3)
    scene.topic.purge(0)
    scene.follow()
    put(scene, 1, None)
    scene.follow()
    assert dsts(scene) == [3]
    put(scene, 1000, None, source={"ts_ms": 1000 * (scene.topic.now_s + 2)})
    assert "the key 1000, which has had no row" in stop_of(scene)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_unwatched_compaction_stops_it_once_retention_has_taken_a_row_that_was_read(
    make: Make, is_deleted: bool
) -> None:
    """Both histories leave the same topic, and only one of them leaves that row in the table."""
    put(scene := make(FOLLOWS), 1, 2)
    scene.follow()
    scene.topic.trim(0, 1)
    scene.topic.publish({"pk": 1}, None) if is_deleted else put(scene, 2, 3)
    put(scene, 2, 4)
    scene.topic.purge(0)
    assert [each.at for each in scene.topic.records[0]] == [2]
    assert "compaction has removed" in stop_of(scene)


@pytest.mark.parametrize("entry", [FOLLOWS, USERS])
@pytest.mark.parametrize(("away_s", "look_s"), [(600, 1), (600, 2), (KEPT_S, 1)])
def test_a_process_that_is_held_up_goes_on_if_it_has_watched_since_it_caught_up(
    make: Make, entry: MappingEntry, away_s: int, look_s: int
) -> None:
    topic = (scene := make(entry)).topic
    watch = topic.tombstones("t")
    topic.tombstones = lambda _: watch

    def wait(seconds: int) -> None:
        for _ in range(seconds // look_s):
            topic.now_s += look_s
            watch.look()

    for dst in 1, 2:
        wait(2 * KEPT_S)
        put(scene, 1, dst)
        scene.follow()
    topic.trim(0, 2)
    for dst in 3, 4:
        put(scene, 2, dst)
    topic.compact(0)
    wait(away_s)
    if away_s < KEPT_S and look_s == 1:
        scene.follow()
        assert dsts(scene) == [2, 4] or scene.cluster.features == {1: [2], 2: [4]}
    else:
        assert "compaction has removed" in stop_of(scene)
