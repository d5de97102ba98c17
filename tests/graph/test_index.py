"""The index of ids, against Python's own containers."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from graphtide.graph.buckets import follow_hashes, hash_of, look_up
from graphtide.graph.index import SHARED, Index
from graphtide.kernels.compiling import uncompiled
from graphtide.kernels.threads import Pool
from graphtide.system.memory import resident_bytes


def test_the_index_numbers_badly_split_ids_densely_and_reuses_numbers():
    index = Index()
    ids = np.concatenate([np.arange(5000) << 40, [2**63 - 1, 1]])
    numbers = index.add(np.concatenate([ids, ids]))[: len(ids)]
    assert sorted(numbers) == list(range(1, len(ids) + 1))
    assert np.array_equal(index.ids[numbers], ids)
    index.release(numbers[:100])
    assert np.array_equal(index.find(ids), np.where(np.arange(len(ids)) < 100, 0, numbers))
    assert sorted(index.add(np.arange(2, 102))) == sorted(numbers[:100])


@pytest.mark.slow
@pytest.mark.parametrize("multiplier", [3, 1 << 59], ids=["sound key", "32 hashes"])
def test_the_index_grows_in_slices_while_ids_come_and_go(monkeypatch, multiplier):
    monkeypatch.setattr("graphtide.graph.index._LEAST_CELLS_COPIED", 1)
    monkeypatch.setattr("graphtide.graph.index._MOST_WITH_LOOSE_LOAD", 0)
    random, index, expected = np.random.default_rng(0), Index(), {}
    everyone, steps_while_growing = random.integers(2**63, size=3000), 0
    index.rekey([multiplier, 0x5851F42D4C957F2D])
    for _ in range(1500):
        ids = random.choice(everyone, random.choice([1, 3, 3, 8]))
        expected |= zip(ids.tolist(), index.add(ids).tolist(), strict=True)
        gone = [each for each in set(random.choice(everyone, 2).tolist()) if each in expected]
        index.release(np.array([expected.pop(each) for each in gone], np.int64))
        assert index.find(everyone).tolist() == [
            expected.get(each, 0) for each in everyone.tolist()
        ]
        steps_while_growing += index.is_growing
    assert steps_while_growing > 100


def test_a_reader_finds_every_id_while_threads_grow_the_table():
    index, ids = Index(Pool(3)), np.arange(1_500_000) * 7919
    known = ids[:300_000:100].copy()
    expected = index.add_missing(ids[:300_000], are_distinct=True)[::100]
    table, found = index.table, np.empty_like(known)

    def grow():
        for some in np.split(ids[300_000:], 120):
            index.add_missing(some, are_distinct=True)

    with ThreadPoolExecutor() as threads:
        growing = threads.submit(grow)
        while not growing.done():
            look_up(table, known, found)
            assert np.array_equal(found, expected)
    assert np.array_equal(index.find(ids), np.arange(len(ids)) + 1)


def test_an_id_takes_under_twenty_bytes_even_while_the_table_grows():
    Index().add_missing(np.arange(100), are_distinct=True)  # loads the kernels
    index, before = Index(), resident_bytes()
    for first in range(0, 5_000_000, 50_000):
        index.add_missing(np.arange(first, first + 50_000), are_distinct=True)
        assert resident_bytes() - before < 17 * len(index) + (24 << 20)


def test_numbers_never_pass_their_limit(monkeypatch):
    monkeypatch.setattr("graphtide.graph.index.MAX_VERTICES", 100)
    index = Index()
    assert index.add(np.arange(99)).max() == 99
    with pytest.raises(MemoryError, match="use more workers"):
        index.add(np.arange(100))


def find_hashes(index, hashes):
    numbers, missed = np.empty(len(hashes), np.int64), np.empty(len(hashes) + 1, np.int64)
    follow_hashes(index.table, index.hashes[np.newaxis], hashes, numbers, missed)
    return numbers


@pytest.mark.parametrize("count", [0, 3, 17, 40, 5000])
@pytest.mark.parametrize("disorder", [0, 0.05, 0.5, 1])
@pytest.mark.parametrize("density", [0.02, 0.1, 0.6])
def test_both_searches_agree_however_the_ids_are_ordered(count, disorder, density):
    random, index = np.random.default_rng(count), Index(has_hashes=True)
    index.add(random.integers(2**63, size=count))
    ids = index.ids[1:][random.random(count) < density]
    index.rekey([3, 0x5851F42D4C957F2D])  # with which no two of these share a hash
    strays = np.flatnonzero(random.random(len(ids)) < disorder)
    ids[strays] = random.permutation(ids[strays])
    ids[strays[::2]] = random.integers(2**63, size=len(strays[::2]))
    hashes = uncompiled(hash_of)(index.table, ids).astype(np.int32)
    assert np.array_equal(find_hashes(index, hashes), index.find(ids))


def test_a_released_id_is_not_found_by_either_search():
    index, ids = Index(has_hashes=True), np.arange(100)
    numbers = index.add(ids + 1)
    hashes = index.hashes[numbers]
    index.release(numbers)
    assert not index.find(ids + 1).any()
    assert not find_hashes(index, hashes[hashes != SHARED]).any()


def test_ids_that_share_a_hash_are_noted_whenever_they_come():
    index, ids = Index(has_hashes=True), np.random.default_rng(0).integers(2**63, size=300)
    index.rekey([1 << 55, 0x5851F42D4C957F2D])  # only an id's lowest nine bits count
    for some in np.split(ids, 10):
        index.add(some)
    is_shared = np.bincount(ids % 512)[ids % 512] > 1
    assert 0 < is_shared.sum() < len(ids)
    assert np.array_equal(index.hashes[index.find(ids)] == SHARED, is_shared | (ids % 512 == 0))
