"""A resize or rollout whose command has died does not stop the cluster."""

import pytest

from graphtide.log.messages import Verdict
from graphtide.log.sequencer.tables import TableGuard
from graphtide.metadata.topology import Design, TopologyConflict
from graphtide.node.sequencer.process import served_tables
from graphtide.node.sequencer.replacements import ReplacementWatch, without_laggards
from graphtide.protocol.table_names import tables_name
from graphtide.snapshots.holds import Hold, replica_reader
from tests.log.sequencer.test_tables import BEFORE, BESIDE, JOINING, NEW, OLD, RETIRING, SCHEMA

RESIZING = BEFORE.with_successors(Design(1, 2, "old", 1)).owned_by("command")
NEW_WEIGHTS = BEFORE.with_successors(Design(1, 1, "new", 1)).owned_by("command")
NEW_TABLES = JOINING.owned_by("command")
COMMAND = Hold(reader="command")
WORKERS = [Hold(7, reader=replica_reader(1), part=part, parts=2) for part in range(2)]


@pytest.mark.parametrize(
    ("topology", "answers", "is_given_up"),
    [
        (RESIZING, [], True),
        (RESIZING, WORKERS[:1], True),
        (RESIZING, [Hold(reader="an earlier command")], True),
        (NEW_TABLES, WORKERS, True),
        (RETIRING, WORKERS, False),
        (BESIDE, [], False),
        (RESIZING, WORKERS, False),
        (RESIZING, [COMMAND], False),
        (NEW_TABLES, [COMMAND], False),
        (NEW_WEIGHTS, [], False),
        (BEFORE, [], False),
        (NEW_TABLES.abandoned(), [], False),
    ],
)
def test_only_what_is_in_the_way_and_has_no_command_is_given_up(topology, answers, is_given_up):
    watch = ReplacementWatch(100)
    verdicts = [watch.is_overdue(topology, answers, now_s) for now_s in (500, 599, 601)]
    assert verdicts == [False, False, is_given_up]


def test_a_command_has_time_to_reconnect_however_often_the_log_is_trimmed():
    watch = ReplacementWatch(1)
    heard = [(0, []), (29, [COMMAND]), (58, []), (60, [])]
    verdicts = [watch.is_overdue(RESIZING, answers, now_s) for now_s, answers in heard]
    assert verdicts == [False, False, False, True]


def test_replicas_that_were_given_up_can_never_serve():
    topology = RESIZING.abandoned()
    with pytest.raises(TopologyConflict):
        topology.handed_over(RESIZING.in_state("joining"))
    assert topology.assignments() == BEFORE.assignments()
    assert topology.without("retiring") == RESIZING.without("joining")


def test_rows_of_the_serving_tables_are_taken_again():
    guard, topology, serving, other = TableGuard(), NEW_TABLES, OLD, NEW
    guard.served = served_tables(topology, SCHEMA, tables_name(SCHEMA))
    assert guard.judge(serving, fence=1).verdict == Verdict.SWITCHING
    guard.served = served_tables(topology.abandoned(), SCHEMA, tables_name(SCHEMA))
    assert guard.judge(serving, fence=1) is None
    assert guard.judge(other, fence=1).verdict == Verdict.OTHER_TABLES


@pytest.mark.parametrize(
    ("saved", "lapsed"),
    [({0: 900, 1: 499}, ("b",)), ({0: 900, 1: 500}, ()), ({0: 100, 1: 0}, ()), ({0: 900}, ())],
)
def test_a_candidate_is_given_up_only_if_that_frees_much_of_the_log(saved, lapsed):
    topology = without_laggards(BESIDE, saved, start=100)
    assert (topology.lapsed, bool(topology.candidates)) == (lapsed, not lapsed)
    assert topology.serving == BESIDE.serving


def test_so_is_one_that_is_joining_but_not_one_that_shares_the_snapshots():
    joining = BEFORE.with_successors(Design(1, 2, "new", 1, name="b"))
    assert without_laggards(joining, {0: 900, 1: 0}, start=100).is_abandoned
    sharing = BEFORE.with_successors(Design(1, 1, "new", 1, name="b"))
    sharing = sharing.handed_over(sharing.newest)
    assert without_laggards(sharing, {0: 900}, start=100) == sharing
