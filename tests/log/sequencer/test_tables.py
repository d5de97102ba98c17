"""Rows of embedding tables get a position only while a model that is read has them."""

import numpy as np
import pytest

from graphtide.log.messages import Claim, Commit, FenceTables, Identity, Location, Verdict
from graphtide.log.sequencer.admission import Admission
from graphtide.log.sequencer.leader import Leader
from graphtide.log.sequencer.state import SequencerState, decode_state, encode_state
from graphtide.log.sequencer.tables import TableGuard
from graphtide.metadata.topology import Design, Topology
from graphtide.node.sequencer.process import served_tables
from graphtide.protocol.conventions import name_rows
from graphtide.protocol.schema import Schema, VertexType
from graphtide.protocol.table_names import NO_TABLES, KnownTables, tables_name, without_rows
from graphtide.protocol.updates import Op, Updates, check, decode, encode
from graphtide.protocol.x_alone import KEPT

DONE, OTHER, SWITCHING = Verdict.DONE, Verdict.OTHER_TABLES, Verdict.SWITCHING
FIRST, SECOND = ((("tables of 'item'", name_rows([np.ones(size)])),) for size in (1, 2))
SCHEMA = Schema(
    3,
    vertex_types=(VertexType("user", 2, 1), VertexType("item", 3, 1)),
    conventions=(("features of 'item'", "1 of x, then 2 of a table"), *FIRST),
)
OLD, NEW = tables_name(SCHEMA), tables_name(SCHEMA.with_conventions(SECOND))

BEFORE = Topology().with_load_begun().with_first_replicas(Design(1, 1, "old", 1), 0)
JOINING = BEFORE.with_successors(Design(1, 1, "new", 1, tables=1, digests=SECOND))
RETIRING = JOINING.handed_over(JOINING.in_state("joining"))
AFTER, WITHDRAWN = RETIRING.without("retiring"), JOINING.without("joining")
BESIDE = BEFORE.with_successors(Design.of(JOINING.newest)._replace(name="b"))
BESIDE = BESIDE.handed_over(BESIDE.newest)


class Sequencers:
    """Each cut is made by a new one, from a checkpoint, with its own view of the topology."""

    def __init__(self) -> None:
        self.state = SequencerState([0])

    def cut(self, topology, claims, fence=0):
        self.state, guard = decode_state(encode_state(self.state)), TableGuard()
        guard.served = topology and served_tables(topology, SCHEMA, tables_name(SCHEMA))
        leader = Leader("s", self.state, Admission(1 << 40), 5.0, 0.0, tables=guard)
        location = Location(0, self.state.index + 1, 1, 100)
        leader.note_stored(location, 0.0, [1] * len(claims))
        leader.receive("fence", FenceTables(fence), 0.0)
        leader.receive("commit", Commit(location, claims, self.state.clock_ms), 0.0)
        self.last, [_, (_, answer)] = leader.propose(0.0)
        leader.confirm(self.last, 0.0)
        return [each.verdict for each in answer.outcomes]


def claims(*names: str, writer: str = "a") -> list[Claim]:
    return [Claim(slot, Identity(writer, slot), tables=name) for slot, name in enumerate(names)]


@pytest.mark.parametrize(
    ("topology", "fence", "old", "new"),
    [
        (None, 0, SWITCHING, SWITCHING),
        (BEFORE, 0, DONE, OTHER),
        (JOINING, 0, DONE, OTHER),
        (None, 1, SWITCHING, SWITCHING),
        (BEFORE, 1, SWITCHING, SWITCHING),
        (JOINING, 1, SWITCHING, SWITCHING),
        (RETIRING, 1, OTHER, DONE),
        (AFTER, 1, OTHER, DONE),
        (AFTER.with_successors(Design.of(AFTER.serving)._replace(cores=2)), 1, OTHER, DONE),
        (AFTER.with_successors(Design.of(AFTER.serving)._replace(workers=2)), 1, OTHER, DONE),
        (WITHDRAWN, 1, DONE, OTHER),
        (BESIDE, 1, DONE, DONE),
        (BESIDE.promoting("b"), 1, OTHER, DONE),
        (BESIDE.retiring("b"), 1, DONE, OTHER),
    ],
)
def test_a_fence_holds_from_its_own_cut_on_however_the_topology_lags(topology, fence, old, new):
    log = Sequencers()
    assert log.cut(topology, claims("", OLD, NEW), fence) == [DONE, old, new]
    assert log.cut(topology, claims("", OLD, NEW, writer="b")) == [DONE, old, new]
    applied = [name for name, verdict in ((OLD, old), (NEW, new)) if verdict is DONE]
    assert log.last.tables == {name: [at] for at, name in enumerate(applied, log.last.start + 2)}


def test_a_repeat_of_an_applied_batch_is_not_refused_after_the_switch():
    log = Sequencers()
    assert log.cut(BEFORE, claims(OLD)) == [DONE]
    assert log.cut(AFTER, claims(OLD, OLD), fence=1) == [DONE, OTHER]
    assert log.state.position == 1


def test_a_writer_that_knows_of_no_tables_is_stopped_only_by_a_rollout_of_some():
    assert Sequencers().cut(None, claims(NO_TABLES)) == [DONE]
    assert Sequencers().cut(AFTER, claims(NO_TABLES), fence=1) == [OTHER]


@pytest.mark.parametrize(
    ("item", "named"), [([5, 0, 0], ""), ([5, -0.0, 0], ""), ([0, 1, 0], OLD), ([0, 0, 1], OLD)]
)
def test_a_batch_names_the_tables_only_if_it_has_a_row_of_one(item, named):
    ops, types = [2, 3, 2, 2], ["user", "item", "item", "user"]
    updates = Updates(ops, [1, 2, 3, 4], features=[[1, 1], [], item, [1, 1]], type=types)
    assert (
        KnownTables(SCHEMA, tables_name(SCHEMA)).named_by(encode(check(updates, SCHEMA))) == named
    )


@pytest.mark.parametrize(("item", "named"), [([0, 0], NEW), ([0, 1], NEW), (KEPT, "")])
def test_a_writer_that_is_given_a_name_gives_it_to_zeros_too(item, named):
    updates = Updates([2, 2], [1, 2], features=[[1, 1], [5, 0, 0]], type=["user", "item"])
    (batch := check(updates, SCHEMA)).features[3:] = item
    assert KnownTables(SCHEMA, OLD, NEW).named_by(encode(batch)) == named


def test_a_model_with_other_tables_takes_all_of_a_batch_but_its_rows():
    def batch(row):
        ops, types = [2, 3, 2, 2], ["user", "item", "item", "user"]
        updates = Updates(ops, [1, 2, 3, 4], features=[[1, 2], [], [3, 4, 5], [6, 7]], type=types)
        (checked := check(updates, SCHEMA)).features[3:5] = row
        return encode(checked)

    assert without_rows(batch([4, 5]), SCHEMA) == batch(KEPT)
    assert len(decode(batch(KEPT), SCHEMA).op) == 4
    assert without_rows(b"no batch", SCHEMA) == b"no batch"


def test_any_features_may_be_rows_if_their_writer_knows_of_no_tables():
    def named(updates):
        return KnownTables(Schema(1), NO_TABLES).named_by(encode(check(updates, Schema(1))))

    assert named(Updates(Op.SET_FEATURES, [1], features=[[1]])) == NO_TABLES
    assert named(Updates(Op.ADD_EDGE, [2], [2])) == ""
