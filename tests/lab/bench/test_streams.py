from collections import Counter, defaultdict
from dataclasses import replace

import numpy as np
import pyarrow.parquet as pq
import pytest

from graphtide import InvalidInput, Op
from graphtide_lab.workloads import giants, marketplace, requests
from graphtide_lab.workloads.changes import concatenate
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.loading import GeneratedGraph
from graphtide_lab.workloads.marketplace import Marketplace
from graphtide_lab.workloads.numbering import LISTING_STRIDE
from graphtide_lab.workloads.purges import PURGED_CELEBRITY, PURGED_SELLER
from graphtide_lab.workloads.scenario import SALE_TICKS, Scenario
from graphtide_lab.workloads.writers import open_stream
from tests.keys import PARTITIONER

MARKET = Marketplace(shares=2, seed=5, scale=0.02)


def scenario_of(workload, seconds=6, rate=5_000):
    return Scenario(
        workload, MARKET, 4, rate, 80_000, seconds, warm_up_seconds=0, partitioner=PARTITIONER
    )


def large(scenario):
    return replace(scenario, is_large=True)


def batches(scenario):
    """All writers' batches, tick by tick."""
    streams = [open_stream(scenario, writer) for writer in range(scenario.writers)]
    return [stream.batch(tick) for tick in range(scenario.ticks) for stream in streams]


def rows(changes):
    return zip(*(column.tolist() for column in changes[:4]), strict=True)


def base_edges():
    edges = Counter()
    for share in range(MARKET.shares):
        edges.update(zip(*(column.tolist() for column in MARKET.edges(share)), strict=True))
    return edges


def test_the_files_hold_a_marketplace(tmp_path):
    MARKET.write_parquet(tmp_path)
    ids = pq.read_table(tmp_path / "vertices")["id"].to_numpy()
    edges = pq.read_table(tmp_path / "edges").to_pydict()
    assert len(set(ids)) == 12_000
    assert np.bincount(ids >> 60).tolist() == pytest.approx([1_500] * 8, rel=0.15)
    assert len(edges["src"]) == 240_000
    assert set(edges["src"]) | set(edges["dst"]) == set(ids)
    assert len(set(edges["dst"])) == 2_000

    followers = defaultdict(list)
    for src, dst in zip(edges["src"], edges["dst"], strict=True):
        followers[dst].append(src)
    for celebrity in MARKET.ids(marketplace.celebrities()).tolist():
        assert len(set(followers.pop(celebrity))) == 1_000
    degrees = sorted(map(len, followers.values()), reverse=True)
    assert degrees[0] / degrees[99] == pytest.approx(100**0.77, rel=0.01)


def test_giants_are_dealt_among_all_shares():
    market = Marketplace(shares=100, seed=1, scale=0.001)
    shares = [market.edges(share) for share in range(market.shares)]
    assert all(0.8 < len(edges.kinds) / 6_000 < 1.2 for edges in shares)
    buyers, listings, _ = map(np.concatenate, zip(*shares, strict=True))
    everyone = np.arange(market.listings, dtype=np.int32) * 6
    assert (np.bincount(listings)[everyone] == market.degrees(everyone)).all()
    assert len(buyers) == market.edge_count
    assert len(set(buyers[listings == 0].tolist())) == 2_500


def test_shares_chunks_and_the_loaders_parts_are_the_same_graph(monkeypatch):
    monkeypatch.setattr("graphtide_lab.workloads.loading.EDGES_AT_ONCE", 50_000)
    by_share, by_chunk, loaded, featured = base_edges(), Counter(), Counter(), {}
    for chunk in range(MARKET.chunks):
        edges = MARKET.chunk_edges(chunk)
        assert np.isin(edges.buyers, MARKET.chunk_buyers(chunk, MARKET.vertices)).all()
        by_chunk.update(zip(*(column.tolist() for column in edges), strict=True))
    assert by_chunk == by_share
    numbers = {id: n for n, id in enumerate(MARKET.ids(np.arange(MARKET.vertices)).tolist())}
    source = GeneratedGraph(MARKET).source
    for vertices in (batch for chunk in source.vertices for batch in chunk()):
        featured.update(
            zip(map(numbers.get, vertices.src.tolist()), vertices.features, strict=True)
        )
    for edges in (batch for chunk in source.edges for batch in chunk()):
        ends = (map(numbers.get, column.tolist()) for column in (edges.src, edges.dst))
        loaded.update(zip(*ends, edges.kind.tolist(), strict=True))
    assert loaded == by_share
    assert (np.stack([featured[n] for n in range(6_000)]) == MARKET.features(0)).all()
    degrees = np.bincount([buyer for buyer, _, _ in by_share.elements()])
    assert degrees[degrees > 0].var() == pytest.approx(24, rel=0.1)  # as if drawn one by one


def test_features_are_standard_normal_and_differ():
    features = np.vstack([MARKET.features(0), MARKET.features(1)])
    assert np.abs(features.mean(axis=0)).max() < 0.08
    assert np.abs(np.cov(features.T) - np.eye(16)).max() < 0.08
    assert len(np.unique(features, axis=0)) == MARKET.vertices


def test_the_base_stream_has_its_mix_and_its_rate():
    scenario = scenario_of(Workload.STEADY)
    changes = concatenate(batches(scenario))
    assert len(changes.op) == pytest.approx(6 * 5_000, rel=0.002)
    assert np.bincount(changes.op) / len(changes.op) == pytest.approx([0.44, 0.44, 0.12], abs=0.01)
    arrived = set(changes.src[changes.src >= MARKET.vertices].tolist())
    assert arrived == set(range(MARKET.vertices, MARKET.vertices + 6 * 2 * 15))
    top = marketplace.listing_of_rank(1)
    popularity = MARKET.degrees(np.array(top)) / MARKET.edge_count
    assert np.mean(changes.dst[changes.op == Op.ADD_EDGE] == top) == pytest.approx(popularity, 0.2)


@pytest.mark.slow
@pytest.mark.parametrize(
    "scenario",
    [
        *(scenario_of(workload, seconds=20) for workload in Workload),
        large(scenario_of(Workload.PURGE, seconds=20)),
        scenario_of(Workload.STEADY, seconds=2, rate=400_000),  # more than there are edges
    ],
    ids=[*Workload, "sweep", "laps"],
)
def test_every_removal_is_of_an_edge_that_exists(scenario):
    edges = base_edges()
    for op, *edge in rows(concatenate(batches(scenario))):
        if op == Op.ADD_EDGE:
            edges[tuple(edge)] += 1
        elif op == Op.REMOVE_EDGE:
            assert edges[tuple(edge)] > 0
            edges[tuple(edge)] -= 1
        elif op == Op.REMOVE_VERTEX:
            edges = Counter({key: count for key, count in edges.items() if edge[0] not in key[:2]})
    assert edges.total() == pytest.approx(240_000, rel=0.02)
    if scenario.workload is Workload.PURGE:
        assert not {dst for _, dst, _ in +edges} & {PURGED_SELLER, PURGED_CELEBRITY}


def test_each_celebrity_changes_every_second():
    changes = concatenate(batches(scenario_of(Workload.CELEBRITY)))
    for celebrity in marketplace.celebrities():
        counts = np.bincount(changes.op[changes.dst == celebrity])
        assert min(counts[Op.ADD_EDGE], counts[Op.REMOVE_EDGE]) > 200
        assert 6 <= counts[Op.SET_FEATURES] <= 8  # it may also be drawn like any other vertex


def test_celebrities_take_turns_at_the_seconds_given():
    scenario = replace(scenario_of(Workload.STEADY, 2), celebrity_changes_at=(0.5, 1, 1))
    stream, celebrities = open_stream(scenario, 0), marketplace.celebrities().tolist()
    changed = [
        (tick, vertex)
        for tick in range(scenario.ticks)
        for op, vertex, _, _ in rows(stream.batch(tick))
        if op == Op.SET_FEATURES and vertex in celebrities
    ]
    assert sorted(changed) == list(zip((25, 50, 50), celebrities, strict=False))


def test_a_sale_hits_three_vertices_of_one_partition_and_moves_on():
    made, per_sale = batches(scenario_of(Workload.FLASH_SALE, seconds=45)), SALE_TICKS * 2
    degrees = []
    for start in range(0, len(made), per_sale):
        dst = concatenate(made[start : start + per_sale]).dst
        hot, counts = zip(*Counter(dst.tolist()).most_common(3), strict=True)
        assert 0.40 <= sum(counts) / len(dst) < 0.45
        assert len(set(PARTITIONER.owners(MARKET.ids(np.array(hot)), 4))) == 1
        degrees.append(max(MARKET.degrees(np.array(hot)) * (np.array(hot) < MARKET.vertices)))
    popular, cold, brand_new = degrees
    assert popular > 4 * cold > brand_new == 0


@pytest.mark.slow
@pytest.mark.parametrize("is_large", [False, True])
def test_a_purge_removes_the_holders_of_maxima(is_large):
    scenario = replace(scenario_of(Workload.PURGE), is_large=is_large)
    features = np.zeros((scenario.numbers, 16), np.float32)
    features[: MARKET.vertices] = np.vstack([MARKET.features(0), MARKET.features(1)])
    neighbours = defaultdict(list)
    for src, dst, _ in base_edges().elements():
        neighbours[dst].append(src)
    held = []
    for changes in batches(scenario):
        for op, src, dst, _ in rows(changes):
            if op == Op.REMOVE_EDGE and dst != PURGED_SELLER:
                held.append((features[src] == features[neighbours[dst]].max(axis=0)).any())
        for op, src, dst, _ in rows(changes):
            if op <= Op.REMOVE_EDGE:
                (neighbours[dst].remove if op else neighbours[dst].append)(src)
        features[changes.src[changes.op == Op.SET_FEATURES]] = changes.features
    assert len(held) > 12_000
    assert np.mean(held) > 0.97


def test_reads_have_their_mix_by_ids_and_their_popularity_drifts():
    party = MARKET.vertices * 10  # no other kind of request names it
    scenario = scenario_of(Workload.STEADY, seconds=20)
    blocks = list(requests.shopper_requests(scenario, 0, 2, lambda: np.array([party], np.int32)))
    ids_by_kind, hottest = Counter(), [Counter(), Counter()]
    for request in (request for block in blocks for request in block):
        numbers = request.numbers
        is_ranking = len(numbers) > 20 and numbers[0] % 6 and not (numbers[1:] % 6).any()
        kind = "ranking" if is_ranking else "fraud" if numbers[0] == party else "uniform"
        ids_by_kind[kind] += len(numbers) / (20 * 40_000)
        if is_ranking:
            hottest[request.due > 10].update(numbers.tolist())
    assert ids_by_kind == pytest.approx({"ranking": 0.85, "fraud": 0.05, "uniform": 0.1}, rel=0.06)
    assert hottest[0].most_common(1)[0][0] != hottest[1].most_common(1)[0][0]


def test_the_large_rig_reads_alike_but_within_an_eighth_of_the_ids():
    def read(scenario):
        blocks = requests.shopper_requests(scenario, 0, 1, lambda: np.arange(5_000, dtype="i4"))
        return np.concatenate([request.numbers for block in blocks for request in block])

    scenario = scenario_of(Workload.STEADY, 5)
    everywhere, within = read(scenario), read(large(scenario))
    assert set(PARTITIONER.owners(MARKET.ids(within), 8).tolist()) == {0}
    assert len(within) == pytest.approx(5 * 80_000, rel=0.05)
    by_degree = [np.histogram(each, [0, 1_200, 12_000])[0] for each in (within, everywhere)]
    assert by_degree[0] == pytest.approx(by_degree[1], rel=0.2)


def test_at_full_size_100_writers_send_300_updates_and_giants_have_their_own():
    market, at_once = Marketplace(1000, 1), (90,) * 5
    scenario = Scenario(Workload.STEADY, market, 1, 1.5e6, 0, 1000, 0, is_large=True)
    scenario = replace(scenario, celebrity_changes_at=at_once)
    assert (scenario.writers, len(open_stream(scenario, 99).batch(0).op)) == (100, 300)
    apart = giants.writers(scenario)
    assert [each.vertex for each in apart.values() if 4_500 in each.ticks] == [0, 6, 12, 18, 24]
    assert len(giants.kept_apart(scenario)) == 64
    assert 15 < sum(len(each.ticks) for each in apart.values()) - 5 < 70  # 38 are expected
    changes = open_stream(scenario, 100).batch(4_500)
    assert (changes.op.tolist(), changes.src.tolist()) == ([Op.SET_FEATURES], [0])


def test_no_ordinary_writer_of_the_large_rig_sets_a_celebritys_features():
    changes = concatenate(batches(large(scenario_of(Workload.CELEBRITY, rate=50_000))))
    featured = changes.src[changes.op == Op.SET_FEATURES]
    assert len(featured) > 2 * MARKET.vertices
    assert not np.isin(featured, marketplace.celebrities()).any()


def test_a_sweep_that_would_run_out_of_edges_is_refused():
    with pytest.raises(InvalidInput, match="edges for a purge of 65 s"):
        open_stream(large(scenario_of(Workload.PURGE, seconds=100)), 0)


def test_popular_edits_go_to_listings_by_their_degree():
    def edits_of_the_top(share):
        changes = concatenate(batches(replace(scenario_of(Workload.STEADY), popular_edits=share)))
        edited = changes.src[changes.op == Op.SET_FEATURES]
        return np.isin(edited, top).mean()

    top = np.arange(100, dtype=np.int32) * LISTING_STRIDE
    of_all_edges = MARKET.degrees(top).sum() / MARKET.edge_count
    assert edits_of_the_top(0) < 0.02
    assert edits_of_the_top(0.5) == pytest.approx(of_all_edges / 2, abs=0.03)
