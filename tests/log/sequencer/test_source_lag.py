"""Sequencers on machines whose clocks disagree, and what each says of the followed sources."""

import msgspec
import pytest

from graphtide.log.messages import (
    AddSources,
    AdmissionQuery,
    Forget,
    Inherit,
    MoveBookmark,
    RecentPositionsQuery,
    ReplyTo,
    Request,
    SequencerAnswer,
    SourceReport,
    Stamp,
)
from graphtide.log.sequencer.admission import Admission
from graphtide.log.sequencer.leader import Leader
from graphtide.log.sequencer.restored_writers import pieces_of
from graphtide.log.sequencer.source_lag import SourceClock
from graphtide.log.sequencer.state import SequencerState, decode_state, encode_state
from graphtide.log.sequencer.timekeeping import Reading

TOPIC = "kafka/orders"
UNKNOWN_S = 1e9


class Nodes:
    def __init__(self) -> None:
        self.now_s, self.state = 0.0, SequencerState(trim_offsets=[0])
        self.boots = {"a": 0.0, "b": -5e5, "c": -77.0}
        self.wall_errors_s = {"a": 0.0, "b": 3600.0, "c": -86400.0}
        self.lead("a")

    def read(self, node: str) -> Reading:
        wall_s, up_s = 1.8e9 + self.now_s + self.wall_errors_s[node], self.now_s - self.boots[node]
        return Reading(node, "", int(1000 * wall_s), int(1000 * up_s), str(self.boots[node]))

    def lead(self, node: str) -> None:
        """From a checkpoint, as after a restart."""
        self.state, clock = (
            decode_state(encode_state(self.state)),
            SourceClock(lambda: self.read(node)),
        )
        clock.note(map(self.read, self.boots))
        self._leader = Leader(
            node, self.state, Admission(2**40), 60, self.now_s, source_clock=clock
        )
        self._leader.has_all_bookmarks = True

    def ask(self, request: Request) -> SequencerAnswer:
        self._leader.receive(ReplyTo("", b""), request, self.now_s)
        cut, [(_, answer)] = self._leader.propose(self.now_s)
        self._leader.confirm(cut, self.now_s)
        return answer

    def begin(self, source: str = TOPIC) -> Stamp:
        self.ask(AddSources({source: False}, []))
        return self.ask(SourceReport(source)).stamp

    def assert_lag(self, true_s: float) -> None:
        assert true_s <= self.ask(RecentPositionsQuery()).source_lag_s <= 1.011 * true_s + 0.01


@pytest.fixture
def nodes() -> Nodes:
    return Nodes()


def test_it_is_0_without_a_source_and_grows_until_a_stamp_comes_back(nodes: Nodes) -> None:
    nodes.ask(SourceReport("postgres/never_admitted"))
    nodes.now_s = 100
    assert nodes.ask(RecentPositionsQuery()).source_lag_s == 0
    nodes.begin()
    nodes.now_s = 140
    stamp = nodes.ask(SourceReport(TOPIC)).stamp
    nodes.assert_lag(40)
    nodes.now_s = 143
    nodes.ask(SourceReport(TOPIC, stamp, 1, [0]))
    nodes.assert_lag(3)
    assert not nodes.ask(AdmissionQuery()).source_lags[TOPIC].is_stopped
    nodes.now_s = 150
    assert nodes.ask(AdmissionQuery()).source_lags[TOPIC].is_stopped


def test_the_slowest_partition_counts_and_so_does_one_that_nobody_reads(nodes: Nodes) -> None:
    nodes.begin()
    for nodes.now_s, partitions, reached, lag_s in [
        (10, 2, [0], 10),
        (11, 2, [1], 1),
        (12, 2, [0, 1], 0),
        (20, 3, [0, 1], 8),
        (21, 3, [2], 1),
    ]:
        nodes.ask(SourceReport(TOPIC, nodes.ask(SourceReport(TOPIC)).stamp, partitions, reached))
        nodes.assert_lag(lag_s)


def test_outages_count_whichever_node_leads_and_whatever_its_clock_says(nodes: Nodes) -> None:
    nodes.begin()
    for node in "bca":
        nodes.now_s += 1000
        nodes.lead(node)
        nodes.assert_lag(nodes.now_s)
    nodes.wall_errors_s["a"] = -2900
    nodes.assert_lag(3000)
    nodes.now_s, nodes.boots["c"] = 9000, 8990
    nodes.lead("c")
    nodes.assert_lag(9000)


@pytest.mark.parametrize("origin", ["checkpoint", "backup"])
def test_a_source_from_before_has_an_unknown_lag_until_it_catches_up(
    nodes: Nodes, origin: str
) -> None:
    nodes.ask(MoveBookmark(f"{TOPIC}/0", b"", b"far back"))
    old = msgspec.structs.replace(nodes.state)
    old.followed, old.lists_followed = {}, False
    nodes.state = old if origin == "checkpoint" else SequencerState(trim_offsets=[0])
    nodes.lead("b")
    for piece in pieces_of(old) if origin == "backup" else ():
        nodes.ask(Inherit(0, piece))
    assert nodes.ask(AdmissionQuery()).source_lags[TOPIC].is_stopped
    stamp = nodes.begin()
    assert nodes.ask(RecentPositionsQuery()).source_lag_s > UNKNOWN_S
    nodes.ask(SourceReport(TOPIC, stamp, 1, [0]))
    nodes.assert_lag(0)


@pytest.mark.parametrize(
    "forgotten",
    [
        [Forget(f"source/{TOPIC}", False, keeps_place=True)],
        [Forget(f"source/{TOPIC}", False)],
        [Forget(f"{TOPIC}/0", False), Forget(f"{TOPIC}/1", False)],
    ],
)
def test_it_counts_until_it_is_forgotten(nodes: Nodes, forgotten: list[Forget]) -> None:
    nodes.begin()
    for number in 0, 1:
        nodes.ask(MoveBookmark(f"{TOPIC}/{number}", b"", b"somewhere"))
    nodes.now_s = 50
    for request in forgotten:
        nodes.assert_lag(50)
        nodes.ask(request)
    nodes.lead("b")
    assert nodes.ask(RecentPositionsQuery()).source_lag_s == 0
    if forgotten[0].keeps_place:
        assert nodes.state.bookmark_of(f"source/{TOPIC}")
        nodes.begin()
        assert nodes.ask(RecentPositionsQuery()).source_lag_s >= 50
