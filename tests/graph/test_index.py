"""The index of ids, against Python's own containers."""

import numpy as np
import pytest

from graphtide.graph.index import SHARED, Index, follow_hashes, hash_of
from graphtide.kernels.compiling import uncompiled


def test_the_index_numbers_badly_split_ids_densely_and_reuses_numbers():
    index = Index()
    ids = np.concatenate([np.arange(5000) << 40, [2**63 - 1, 1]])
    numbers = index.add(np.concatenate([ids, ids]))[: len(ids)]
    assert sorted(numbers) == list(range(1, len(ids) + 1))
    assert np.array_equal(index.ids[numbers], ids)
    index.release(numbers[:100])
    assert np.array_equal(index.find(ids), np.where(np.arange(len(ids)) < 100, 0, numbers))
    assert sorted(index.add(np.arange(2, 102))) == sorted(numbers[:100])


def test_the_index_grows_in_slices_while_ids_come_and_go(monkeypatch):
    monkeypatch.setattr("graphtide.graph.index._LEAST_CELLS_COPIED", 1)
    random, index, expected = np.random.default_rng(0), Index(), {}
    everyone, steps_while_growing = random.integers(2**63, size=3000), 0
    for _ in range(1500):
        ids = random.choice(everyone, random.choice([1, 3, 3, 8]))
        expected |= zip(ids.tolist(), index.add(ids).tolist(), strict=True)
        gone = [each for each in set(random.choice(everyone, 2).tolist()) if each in expected]
        index.release(np.array([expected.pop(each) for each in gone], np.int64))
        assert index.find(everyone).tolist() == [
            expected.get(each, 0) for each in everyone.tolist()
        ]
        steps_while_growing += index._larger is not None
    assert steps_while_growing > 100


def find_hashes(index, hashes):
    numbers, missed = np.empty(len(hashes), np.int64), np.empty(len(hashes) + 1, np.int64)
    follow_hashes(index.table, index.hashes[np.newaxis], hashes, numbers, missed)
    return numbers


@pytest.mark.parametrize("count", [0, 3, 17, 40, 5000])
@pytest.mark.parametrize("disorder", [0, 0.05, 0.5, 1])
@pytest.mark.parametrize("density", [0.02, 0.1, 0.6])
def test_both_searches_agree_however_the_ids_are_ordered(count, disorder, density):
    random, index = np.random.default_rng(count), Index()
    index.add(random.integers(2**63, size=count))
    ids = index.ids[1:][random.random(count) < density]
    index.rekey([3, 0x5851F42D4C957F2D])  # with which no two of these share a hash
    strays = np.flatnonzero(random.random(len(ids)) < disorder)
    ids[strays] = random.permutation(ids[strays])
    ids[strays[::2]] = random.integers(2**63, size=len(strays[::2]))
    hashes = uncompiled(hash_of)(index.table, ids).astype(np.int32)
    assert np.array_equal(find_hashes(index, hashes), index.find(ids))


def test_a_released_id_is_not_found_by_either_search():
    index, ids = Index(), np.arange(100)
    numbers = index.add(ids + 1)
    hashes = index.hashes[numbers]
    index.release(numbers)
    assert not index.find(ids + 1).any()
    assert not find_hashes(index, hashes[hashes != SHARED]).any()


def test_ids_that_share_a_hash_are_noted_whenever_they_come():
    index, ids = Index(), np.random.default_rng(0).integers(2**63, size=300)
    index.rekey([1 << 55, 0x5851F42D4C957F2D])  # only an id's lowest nine bits count
    for some in np.split(ids, 10):
        index.add(some)
    is_shared = np.bincount(ids % 512)[ids % 512] > 1
    assert 0 < is_shared.sum() < len(ids)
    assert np.array_equal(index.hashes[index.find(ids)] == SHARED, is_shared | (ids % 512 == 0))
