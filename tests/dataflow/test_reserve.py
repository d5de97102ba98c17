"""Work that grows with the graph is either sliced, or takes no more than is reserved for it."""

import tracemalloc

import numpy as np
import pytest

from graphtide.dataflow.audit import StripeAudit
from graphtide.dataflow.exchange.rounds import HELD_BYTES
from graphtide.dataflow.exchange.routing import route
from graphtide.dataflow.ports import Audit
from graphtide.dataflow.recovery import introduce_to_newcomers
from graphtide.dataflow.reserve import reserve_for
from graphtide.dataflow.worker import Tuning, Worker, hub_order_for
from graphtide.graph import features, footprint
from graphtide.graph.adjacency import lists
from graphtide.graph.adjacency.arcs import NO_ARCS
from graphtide.graph.changes import Changes
from graphtide.graph.partition import Partition
from graphtide.model.files import load_model, save_program, stand_in
from graphtide.model.program import Relation
from graphtide.node.worker.capacity import Capacity
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Op, Updates, check
from graphtide.system.memory import Memory
from graphtide_lab.runners.simulator.replica import Replica
from tests.programs import Sketch

RANDOM = np.random.default_rng(0)
MODEL = load_model(stand_in())
ARCS = 400_000


def batch(op, src, dst=None, rows=None, kind=None):
    return check(Updates(np.full(len(src), op), src, dst, kind, rows), Schema(16))


def giant(graph):
    followers = np.arange(1, ARCS + 1)
    graph.apply(*route(batch(Op.ADD_EDGE, followers, followers * 0), graph.workers)[0])


def linked_hubs(graph):
    ends = RANDOM.integers(1000, size=(2, ARCS))
    graph.apply(*route(batch(Op.ADD_EDGE, *ends), graph.workers)[0])


def remove_vertex_0(graph):
    graph.apply(*route(batch(Op.REMOVE_VERTEX, [0]), graph.workers)[0])


SLICED = {
    "rebuilding links": (1, linked_hubs, lambda graph: graph.hubs.rebuild()),
    "promoting all": (1, linked_hubs, lambda graph: graph.hubs.update(NO_ARCS)),
    "removing a giant": (1, giant, remove_vertex_0),
    "splitting a giant": (2, giant, lambda graph: graph.split(np.array([0]), Changes())),
    "introducing": (2, linked_hubs, lambda graph: introduce_to_newcomers(graph, Changes(), [1])),
}


@pytest.mark.slow
@pytest.mark.parametrize("name", SLICED)
def test_work_on_all_arcs_takes_little_more_than_their_entries(name, monkeypatch):
    monkeypatch.setattr(lists, "ARCS_IN_A_SLICE", 4096)
    workers, fill, work = SLICED[name]
    for _ in range(2):  # the first time compiles
        fill(graph := Partition(16, workers))
        arcs = graph.lists.copies
        tracemalloc.start()
        work(graph)
        peak_bytes = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
    assert peak_bytes / arcs < 10


def test_removed_vertices_features_are_cleared_in_slices(monkeypatch):
    monkeypatch.setattr(features, "_NUMBERS_AT_ONCE", 1 << 14)
    graph, ids = Partition(1024), np.arange(5000)
    graph.add_vertices(ids)
    removals = route(check(Updates(ids * 0 + Op.REMOVE_VERTEX, ids), Schema(1024)), 1)[0]
    graph.apply(*removals)  # compiles
    graph.features.array[1:] = 1
    tracemalloc.start()
    graph.apply(*removals)
    live = graph.owned(graph.are_live)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert len(live) == 0
    assert peak_bytes < graph.features.array.nbytes / 10


class Lone:
    """One worker that has applied and published whatever it was given."""

    def __init__(self, model=MODEL, is_whole=False):
        self._replica = Replica(model, 1, 0, Tuning(hub_order_for(model, is_whole=is_whole)))

    @property
    def worker(self):
        return self._replica.workers[0]

    def restart(self):
        self._replica.replace(0, self.worker.image())
        self._replica.run_until_quiet()

    def write(self, *columns, **more):
        self._replica.log.batches.append(batch(*columns, **more))
        self._replica.run_until_quiet()

    @property
    def pool_bytes(self):
        return self.worker.graph.lists.size_bytes


def ring(vertices, hops):
    """Each vertex gets two arcs for each of the hops."""
    src = np.tile(np.arange(vertices), len(hops))
    return src, (src + np.repeat(hops, vertices)) % vertices


def test_the_undo_log_is_reserved_for_every_row_until_it_has_been_used():
    lone, followers = Lone(), np.arange(1, 5001)
    lone.write(Op.ADD_EDGE, followers, followers * 0)
    lone.restart()  # which leaves the undo log unused
    hidden = lone.worker.layers[1].rows
    before = reserve_for(lone.worker).state_bytes
    lone.write(Op.SET_FEATURES, [0], rows=np.ones((1, 16), np.float32))
    assert before - reserve_for(lone.worker).state_bytes >= 0.98 * hidden.array.nbytes


@pytest.mark.parametrize(
    ("count", "hops", "least"), [(10_000, 16, 0.5), (500, 200, 0)], ids=["short lists", "hubs"]
)
def test_removals_grow_the_pool_by_no_more_than_is_reserved(count, hops, least):
    lone, edges = Lone(), ring(count, np.arange(1, hops + 1))
    lone.write(Op.ADD_EDGE, *edges)
    lone.restart()  # which leaves no free block
    rows_bytes = sum(layer.rows.undo_bytes(count) for layer in lone.worker.layers)
    before, reserved = lone.pool_bytes, reserve_for(lone.worker).state_bytes - rows_bytes
    lone.write(Op.REMOVE_EDGE, *edges)
    assert least * reserved <= lone.pool_bytes - before <= reserved


def test_the_blocks_that_a_window_s_copies_leave_free_are_not_reserved_for_again():
    lone, (src, dst) = Lone(), ring(40_000, np.arange(1, 17))
    lone.write(Op.ADD_EDGE, src, dst)
    lone.restart()

    def counted_bytes():
        stored = footprint.Footprint(lone.worker.graph, footprint.HubPrices(0, 0))
        return lone.pool_bytes + stored.copy_on_write_bytes()

    pool_bytes, before = lone.pool_bytes, counted_bytes()
    some = slice(0, 40_000, 4)  # so that half of the lists in each page are copied
    ops = np.repeat([Op.REMOVE_EDGE, Op.ADD_EDGE], 10_000)
    lone.write(ops, np.tile(src[some], 2), np.tile(dst[some], 2), kind=np.repeat([0, 1], 10_000))
    assert counted_bytes() - before < (lone.pool_bytes - pool_bytes) / 2
    before = counted_bytes()
    lone.write(Op.REMOVE_EDGE, src[40_000:80_000], dst[40_000:80_000])
    assert lone.pool_bytes <= before


@pytest.mark.parametrize(("hops", "least"), [(64, 0.5), (128, 0.5), (192, 0)])
def test_lists_are_known_to_move_and_widen_with_their_next_edge(hops, least):
    lone = Lone()
    lone.write(Op.ADD_EDGE, *ring(500, np.arange(1, hops + 1)))
    before, (ends, sizes) = lone.pool_bytes, reserve_for(lone.worker).doublings
    lone.write(Op.ADD_EDGE, np.arange(250), np.arange(250, 500), kind=9)
    by_end = np.sort(
        (sizes[ends > 0] / ends[ends > 0]).repeat(ends[ends > 0].clip(max=500).astype(int))
    )
    assert least * before < lone.pool_bytes - before <= by_end[-500:].sum()


def with_many_relations():
    sketch = Sketch()
    x = sketch.linear(sketch.features(16), 128)
    by_kind = [sketch.aggregate(Relation((kind,), "both"), x, "sum") for kind in range(200)]
    return load_model(save_program(sketch.plain(sketch.linear(sketch.concatenate(*by_kind), 4))))


@pytest.mark.parametrize("is_whole", [False, True], ids=["hubs", "cached"])
def test_an_audit_takes_little_more_than_is_reserved_for_the_totals(is_whole):
    lone = Lone(with_many_relations(), is_whole)
    lone.write(Op.ADD_EDGE, *ring(200, np.arange(1, 66)))
    worker = lone.worker
    tracemalloc.start()
    StripeAudit(Audit(1, 0, 1), worker.graph, worker.layers, lambda ids: worker.read(ids)[1])
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert 0.5 < peak_bytes / reserve_for(worker).working_bytes < 1.4


def test_the_price_of_an_end_covers_the_hubs_that_it_makes():
    model = with_many_relations()
    lone, capacity = Lone(model), Capacity("w", model, workers=1, cores=1)
    lone.write(Op.ADD_EDGE, [0], [1])
    capacity.note(1, Memory(0, 1 << 30, ""), reserve_for(lone.worker), 0, {})
    edges = ring(100, np.arange(1, 2 + 2 ** (lone.worker.graph.lists.short_order - 1)))
    lone.write(Op.ADD_EDGE, *edges)
    totals = [column for layer in lone.worker.layers for column in layer.hubs.totals]
    of_an_edge = sum(column.nbytes for column in totals) / len(edges[0])
    assert len(lone.worker.graph.hubs.owned) == 100
    assert 0 < 2 * of_an_edge * capacity.room.additions < 1 << 30  # an audit copies them


def test_among_many_workers_every_changed_row_was_reserved_for():
    replica, ids = Replica(MODEL, 17, 0), np.arange(20_000)
    owned = ids[UNKEYED.owners(ids, 17) == 0][0]
    replica.log.batches.append(batch(Op.ADD_EDGE, ids, ids * 0 + owned))
    replica.run_until_quiet()
    replica.replace(0, replica.workers[0].image())  # which leaves the undo log unused
    replica.run_until_quiet()
    worker, before = replica.workers[0], reserve_for(replica.workers[0]).state_bytes
    assert len(worker.graph.index) > 15 * worker.graph.owned_count
    replica.log.batches.append(batch(Op.SET_FEATURES, [owned], rows=np.ones((1, 16), np.float32)))
    replica.run_until_quiet()
    assert before - reserve_for(worker).state_bytes >= 0.98 * worker.layers[1].rows.array.nbytes


@pytest.mark.parametrize(("workers", "stages"), [(1, 0), (2, 2), (16, 2), (17, 3)])
def test_buffers_are_reserved_only_for_the_stages_that_an_exchange_has(workers, stages):
    assert reserve_for(Worker(MODEL, 0, workers, None)).working_bytes // HELD_BYTES == stages


def test_removing_vertices_changes_the_features_of_no_mirror():
    replica, ids = Replica(MODEL, 2, 0), np.arange(2000)
    features = batch(Op.SET_FEATURES, ids, rows=np.ones((len(ids), 16), np.float32))
    replica.log.batches += [features, batch(Op.ADD_EDGE, *ring(len(ids), [1, 2]))]
    replica.run_until_quiet()
    received = [worker.counters.rows_received for worker in replica.workers]
    replica.log.batches.append(batch(Op.REMOVE_VERTEX, ids))
    replica.run_until_quiet()
    assert [worker.counters.rows_received for worker in replica.workers] == received


def test_few_links_are_priced_once_and_not_with_every_list(monkeypatch):
    lone = Lone()
    lone.write(Op.ADD_EDGE, *ring(500, np.arange(1, 65)))
    stored, (blocks, block_bytes, _) = (
        footprint.Footprint(lone.worker.graph, footprint.HubPrices(0, 0)),
        lone.worker.graph.lists.usage(),
    )

    def priced(share_of_links: float) -> float:
        monkeypatch.setattr(footprint, "_FEW_LINKS", share_of_links)
        return stored.doublings(1000, keeps_old=False).size_bytes.sum()

    links_bytes = 1000 + lone.worker.graph.hubs.links.size_bytes
    assert priced(0) - priced(1e6) == blocks @ block_bytes - links_bytes
