"""Which short lists keep aggregators, and that no answer depends on it."""

from dataclasses import replace

import numpy as np
import pytest

from graphtide import Op
from graphtide.dataflow.operators import hub_aggregates, hub_outputs
from graphtide.dataflow.operators.cache import Cache, CacheTuning
from graphtide.dataflow.worker import Tuning
from graphtide.graph.cached import CachedVertices
from graphtide_lab.runners.simulator.replica import Replica
from graphtide_lab.runners.simulator.trial import CACHES, Trial, Violation
from tests.dataflow.test_simulated import DELTAS_ONLY, shrink_pieces
from tests.dataflow.test_state import MODEL, audit, read, total, write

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


@pytest.mark.parametrize("workers", [1, 3])
def test_caches_shrink_when_memory_is_short_and_grow_again(workers, monkeypatch):
    def allow(size_bytes):
        for worker in market.replica.workers:
            worker.budget = worker.budget._replace(cache_bytes=size_bytes)
        market.run(30, LISTINGS)
        return sum(layer.cache.claimed_bytes for layer in worker.layers)

    for module in (hub_aggregates, hub_outputs):  # arrays as small as these keep their pages
        monkeypatch.setattr(module, "give_back", lambda part: part.fill(0))
    market = Market(workers)
    assert allow(1 << 30) > 60_000
    assert allow(30_000) <= 30_000
    assert 16 <= len(market.cached()) < 30 * workers
    allow(1 << 30)
    assert market.cached() == market.cached(0) == set(LISTINGS.tolist())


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


@pytest.mark.parametrize("workers", [1, 3])
def test_trials_in_small_pieces_are_exact(monkeypatch, workers):
    shrink_pieces(monkeypatch)
    monkeypatch.setattr("graphtide.graph.partition.ARCS_IN_A_SLICE", 7)
    for seed in range(3):
        tuning = EVICTING.tuning._replace(giant_length=16 if seed else None)
        Trial(seed, replace(EVICTING, workers=workers, tuning=tuning, crashes=seed)).run()


@pytest.mark.parametrize("workers", [1, 3])
def test_trials_whose_caches_keep_shrinking_are_exact(monkeypatch, workers):
    def keep_within_any(cache, _, no_reads):
        before = len(cache.members)
        keep_within(cache, random.choice([1, 3, 1000]) * cache.slot_bytes, no_reads)
        evicted.append(before - len(cache.members))

    keep_within, random, evicted = Cache.keep_within, np.random.default_rng(0), []
    monkeypatch.setattr(Cache, "keep_within", keep_within_any)
    monkeypatch.setattr(Cache, "_least_slots", 1)
    for seed in range(3):
        Trial(seed, replace(EVICTING, workers=workers, crashes=seed)).run()
    assert sum(evicted) > 50


def never_remove_a_link(link, cached, arcs):
    link(cached, arcs.select(arcs.copies > 0))


def give_a_new_hub_no_links(follow_switch, cached, switched):
    links, cached.links = cached.links, cached._graph.hubs.empty_links()
    follow_switch(cached, switched)
    cached.links = links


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
