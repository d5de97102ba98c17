"""Which short lists keep aggregators, and that no answer depends on it."""

from dataclasses import replace

import numpy as np
import pytest

from graphtide import Op, Updates
from graphtide.dataflow.operators.cache import CacheTuning
from graphtide.dataflow.worker import Tuning
from graphtide.graph.adjacency.entries import NUMBER_SHIFT
from graphtide.graph.cached import CachedVertices
from graphtide.model.files import load_model, save_program
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.updates import check
from graphtide_lab.checkers.program_oracle import ProgramOracle
from graphtide_lab.runners.simulator.replica import Replica
from graphtide_lab.runners.simulator.trial import CACHES, Trial, Violation
from tests.dataflow.test_simulated import DELTAS_ONLY, shrink_pieces
from tests.dataflow.test_state import MODEL, audit, read, total, write
from tests.programs import FAMILIES, WIDTH

BUYERS = np.arange(1000, 21_000)
LISTINGS = np.arange(200)  # with 100 buyers each


class Market:
    """Each batch also goes to a replica that caches nothing."""

    def __init__(self, workers=1, share=1.0):
        self.replica = Replica(MODEL, workers, 0, Tuning(cache=CacheTuning(share)))
        self._plain = Replica(MODEL, 1, 0, Tuning(cache=CacheTuning(0)))
        self._random = np.random.default_rng(0)
        self.write(Op.SET_FEATURES, BUYERS, 0, self._random.standard_normal((len(BUYERS), 16)))
        self.write(Op.ADD_EDGE, BUYERS, BUYERS % len(LISTINGS))

    def write(self, *columns):
        for replica in (self.replica, self._plain):
            write(replica, *columns)

    def run(self, windows, reading=LISTINGS[:0]):
        """Each gives a tenth of the buyers new features."""
        for _ in range(windows):
            assert read(self.replica, reading).tobytes() == read(self._plain, reading).tobytes()
            changed = self._random.choice(BUYERS, len(BUYERS) // 10)
            self.write(
                Op.SET_FEATURES, changed, 0, self._random.standard_normal((len(changed), 16))
            )

    def cached(self, layer=-1):
        found = set()
        for worker in self.replica.workers:
            members = worker.layers[layer].cache.members
            found.update(worker.graph.ids[members.vertices[members.slots()]].tolist())
        return found


@pytest.mark.parametrize("workers", [1, 3])
def test_the_last_layer_follows_what_is_read(workers):
    market = Market(workers)
    market.run(1, LISTINGS[:25])
    assert market.cached() == set(range(25))
    market.run(12, LISTINGS[20:50])
    assert market.cached() == set(range(20, 50))
    market.run(1, LISTINGS)


def test_a_hidden_layer_stops_folding_the_lists_that_keep_changing():
    market = Market()
    market.run(30)
    assert market.cached(0) == set(LISTINGS.tolist())
    before = total(market.replica, "arcs_scanned")
    market.write(Op.SET_FEATURES, BUYERS[:200], 0, np.zeros((200, 16)))
    assert total(market.replica, "arcs_scanned") - before == 200  # the buyers' own lists
    market.run(1, LISTINGS)


def test_a_new_worker_begins_with_the_longest_lists():
    market = Market(share=0.001)
    market.write(Op.ADD_EDGE, BUYERS[:3000], BUYERS[:3000] % 10)
    market.replica.replace(0, market.replica.workers[0].image())
    market.replica.run_until_quiet()
    assert market.cached(0) >= market.cached() == set(range(10))
    market.run(3, LISTINGS[:5])
    assert market.cached() == set(range(5))


def test_longer_lists_displace_shorter_ones_from_a_full_cache():
    market = Market(share=0.001)
    market.write(Op.ADD_EDGE, BUYERS[:1200], 190 + BUYERS[:1200] % 8)
    market.run(2, LISTINGS[:100])
    assert len(market.cached()) == 16
    market.run(9, LISTINGS)
    assert len(market.cached()) == 16
    assert market.cached() > set(range(190, 198))


@pytest.mark.parametrize("cached", [0, 8, 14])
def test_appraising_only_the_longest_nominees_finds_the_same_best(monkeypatch, cached):
    monkeypatch.setattr("graphtide.dataflow.operators.cache._MOST_DISPLACING", 2)
    market = Market(share=0.001)
    market.write(Op.ADD_EDGE, BUYERS[:465], LISTINGS[:30].repeat(30 - LISTINGS[:30]))
    market.run(3, LISTINGS[:cached])  # these are the longest, and then cannot be admitted
    assert market.cached() == set(range(cached))
    graph, layer = market.replica.workers[0].graph, market.replica.workers[0].layers[-1]
    ranked = layer.cache._ranked(layer.inputs, graph.numbers_of(LISTINGS), room=0)
    assert graph.ids[ranked[:2] & (1 << NUMBER_SHIFT) - 1].tolist() == [cached, cached + 1]
    assert len(ranked) == (9 if cached == 0 else len(LISTINGS) - cached)


def test_a_vertex_whose_neighbours_all_keep_changing_is_not_admitted():
    market = Market()
    read(market.replica, LISTINGS[:2])
    market.write(Op.SET_FEATURES, BUYERS[::200], 0, np.ones((100, 16)))
    assert market.cached() == {1}


def test_a_long_list_is_admitted_though_its_neighbours_are_hubs():
    market = Market()
    market.write(Op.ADD_EDGE, BUYERS[:3000], 500)
    market.write(Op.ADD_EDGE, np.full(1500, 501), 500)
    market.run(8)
    assert 501 in market.cached(0)
    market.write(Op.SET_FEATURES, 500, 0, np.ones((1, 16)))
    market.run(1, np.array([500, 501]))


def test_a_large_window_may_bring_many_new_vertices(monkeypatch):
    monkeypatch.setattr("graphtide.graph.partition.ARCS_IN_A_SLICE", 100)
    market = Market()
    market.run(1, LISTINGS)
    market.write(Op.ADD_EDGE, BUYERS + 10**6, BUYERS % len(LISTINGS))
    market.run(1, LISTINGS)


def test_an_evicted_vertexs_neighbours_are_searched_only_once_more():
    market = Market()
    market.run(1, LISTINGS)
    market.run(12, LISTINGS[:1])
    worker = market.replica.workers[0]
    sources, numbers = (
        worker.layers[-1].cache.members.sources,
        worker.graph.numbers_of(BUYERS[:200]),
    )
    assert sources.has(numbers).sum() > 50
    market.write(Op.SET_FEATURES, BUYERS[:200], 0, np.ones((200, 16)))
    assert np.flatnonzero(sources.has(numbers)).tolist() == [0]


def test_audits_and_dumps_are_no_evidence_of_use():
    market = Market()
    audit(market.replica)
    market.replica.workers[0].embeddings()
    market.run(1)
    assert market.cached() == set()


def test_a_removed_vertex_is_evicted_before_it_can_lose_its_number():
    market = Market()
    market.run(1, LISTINGS)
    market.write(Op.REMOVE_VERTEX, LISTINGS[1:])
    assert market.cached() == {0}


def test_a_read_during_a_window_does_not_get_the_row_of_a_slots_last_vertex():
    market = Market()
    market.run(1, LISTINGS[:10])
    market.write(Op.REMOVE_VERTEX, LISTINGS[:10])
    worker, seen = market.replica.workers[0], {}
    before = read(market.replica, LISTINGS[10:20])
    worker.on_phase = lambda phase: seen.setdefault(phase, worker.read(LISTINGS[10:20])[1])
    market.run(1)
    assert market.cached() == set(range(10, 20))
    assert seen["publish"].tobytes() == before.tobytes()


def test_nor_does_it_if_the_caches_columns_move_in_that_window():
    """A cache that begins with one vertex moves its columns and its index in different windows."""
    market, cached, unused = Market(), LISTINGS[:0], LISTINGS
    worker, seen = market.replica.workers[0], {}
    for step, size in enumerate([1, 3, 7, 15, 31, 62]):
        gone, cached = np.split(cached, [len(cached) // 2 * (step % 2 == 0)])
        market.write(Op.REMOVE_VERTEX, gone)
        new, unused = np.split(unused, [size - len(cached)])
        before, cached = read(market.replica, new), np.append(cached, new)
        worker.on_phase = lambda phase, new=new: seen.update({phase: worker.read(new)[1]})
        market.write(Op.SET_FEATURES, 10**9, 0, np.full((1, 16), step))
        assert market.cached() == set(cached.tolist())
        assert seen["publish"].tobytes() == before.tobytes()


@pytest.mark.parametrize("family", ["gat", "gatv2", "transformer"])
def test_attention_follows_the_new_query_of_a_cached_vertex_whose_row_is_streamed(
    monkeypatch, family
):
    shrink_pieces(monkeypatch)
    program, random = FAMILIES[family](), np.random.default_rng(0)
    model, oracle = load_model(save_program(program)), ProgramOracle(program)
    tuning = Tuning(dense_fraction=1e9, cache=CacheTuning(delta_cost=0))  # so none is evicted
    replica, buyers = Replica(model, 2, 0, tuning), BUYERS[:1200]
    listings = LISTINGS[:30]  # too short for the hidden layer to cache

    def features(ids):
        return Updates(Op.SET_FEATURES, ids, features=random.normal(0, 2, (len(ids), WIDTH)))

    everyone, edges = np.append(buyers, listings), Updates(Op.ADD_EDGE, buyers, buyers % 30)
    for updates in (features(everyone), edges, features([10**9]), features(buyers[:30])):
        replica.log.batches.append(batch := check(updates, model.schema))
        replica.run_until_quiet()
        oracle.apply(batch)
        for worker in replica.workers:
            owned = listings[UNKEYED.owners(listings, 2) == worker.index]
            assert not oracle.reference(owned).wrong(worker.read(owned)[1]).any()
    counts = [[len(layer.cache.members) for layer in each.layers] for each in replica.workers]
    hidden, last = np.sum(counts, axis=0)
    assert hidden == 0 and last > 20


@pytest.mark.parametrize("layer", [0, 1])
def test_an_audit_finds_and_repairs_a_wrong_cached_sum(layer):
    market = Market()
    market.run(2, LISTINGS)
    cache = market.replica.workers[0].layers[layer].cache
    cache.aggregates.totals.sums[cache.members.slots()[0], 3] += 1 << 40
    assert audit(market.replica)[0].wrong_aggregators > 0
    market.run(1)
    market.run(1, LISTINGS)
    assert not audit(market.replica)[0].has_findings


EVICTING = replace(DELTAS_ONLY, batches=30, tuning=Tuning(3, 1e9, cache=CACHES[2]))


@pytest.mark.slow
@pytest.mark.parametrize("workers", [1, 3])
def test_trials_in_small_pieces_are_exact(monkeypatch, workers):
    shrink_pieces(monkeypatch)
    monkeypatch.setattr("graphtide.graph.partition.ARCS_IN_A_SLICE", 7)
    for seed in range(3):
        tuning = EVICTING.tuning._replace(giant_length=16 if seed else None)
        Trial(seed, replace(EVICTING, workers=workers, tuning=tuning, crashes=seed)).run()


def never_remove_a_link(link, cached, arcs):
    link(cached, arcs.select(arcs.copies > 0))


def give_a_new_hub_no_links(follow_switch, cached, switched):
    links, cached.links = cached.links, cached._graph.hubs.empty_links()
    follow_switch(cached, switched)
    cached.links = links


@pytest.mark.slow
@pytest.mark.parametrize(
    ("owner", "method", "bug"),
    [
        (CachedVertices, "_link", never_remove_a_link),
        (CachedVertices, "_follow_switch", give_a_new_hub_no_links),
    ],
)
def test_a_planted_bug_is_caught(monkeypatch, owner, method, bug):
    right = getattr(owner, method)
    monkeypatch.setattr(owner, method, lambda *given: bug(right, *given))
    with pytest.raises(Violation):
        for seed in range(10):
            Trial(seed, EVICTING).run()
