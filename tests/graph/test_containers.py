"""Lists and the index, against Python's own containers, and the memory that they take."""

from collections import Counter

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from graphtide.graph.blocks import COPY_BITS, MAX_COPIES, MAX_LENGTH, ORDER_SHIFT, START_SHIFT
from graphtide.graph.index import SHARED, Index, follow_hashes, hash_of
from graphtide.graph.lists import Arcs, Lists
from graphtide.kernels.compiling import uncompiled
from graphtide.kernels.threads import Pool

COPIES = st.sampled_from([1, 1, 1, 2, -1, -1, -MAX_COPIES, MAX_COPIES])
CHANGES = st.lists(st.tuples(st.integers(1, 3), st.integers(0, 24), COPIES), max_size=80)


def empty_lists(count, short_order=8):
    """They are numbered from 1, as vertices are."""
    lists = Lists(short_order, Pool(), hash_key=0)
    lists.extend_to(count + 1)
    return lists


def publish(lists):
    touched, published = lists.touched.numbers(Pool()), lists.publish()
    lists.settle(touched)
    return published


def count(entries):
    counted = Counter()
    for entry in entries.tolist():
        counted[entry >> COPY_BITS] += entry & MAX_COPIES
    return counted


def short_lists(blocks):
    is_short = (blocks.heads >> 27 & 31) <= blocks.short_order
    heads = blocks.heads[is_short].tolist()
    return [count(blocks.pool[head >> START_SHIFT :][: head & MAX_LENGTH]) for head in heads]


@settings(deadline=None, max_examples=300)
@given(st.lists(CHANGES, max_size=8), st.integers(2, 4))
def test_lists_are_multisets_and_leave_frozen_ones_alone(windows, short_order):
    lists, expected = empty_lists(3, short_order), [Counter() for _ in range(4)]
    for changes in windows:
        frozen = publish(lists)
        as_published = short_lists(frozen)
        numbers, keys, copies = np.array(changes, np.int64).reshape(-1, 3).T.copy()
        lists.change(Arcs(numbers, keys, copies))
        for (number, key, wanted), done in zip(changes, copies, strict=True):
            assert done == max(wanted, -expected[number][key])
            expected[number][key] += done
        assert [count(lists.gather(np.array([n]))[1]) for n in range(4)] == [+c for c in expected]
        assert short_lists(frozen) == as_published


def test_a_list_is_hashed_while_long_and_gives_its_space_back():
    lists, keys = empty_lists(1), np.arange(100_000)
    only, sizes = np.ones(1, np.int64), []
    for cycle in range(5):
        change_one(lists, keys + cycle, 1)
        assert lists.are_hashed(only)
        change_one(lists, keys[50:] + cycle, -1)
        assert not lists.are_hashed(only)
        change_one(lists, keys[:50] + cycle, -1)
        assert lists.heads[1] == 0
        sizes.append(len(lists.blocks.pool))
    assert sizes[-1] == sizes[1]


def cells_in_use(lists):
    return int((1 << (lists.heads[lists.heads != 0] >> ORDER_SHIFT & 31)).sum())


def change_one(lists, keys, copies):
    lists.change(Arcs(np.ones_like(keys), keys, np.full_like(keys, copies)))


@pytest.mark.parametrize(("is_read", "length"), [(True, 31), (False, 23)])
def test_a_short_list_does_not_keep_the_block_of_its_longest_moment(is_read, length):
    lists = empty_lists(1)
    change_one(lists, np.arange(40), 1)
    assert cells_in_use(lists) == 64
    for key in range(length, 40):
        if is_read:
            publish(lists)
        change_one(lists, np.array([key]), -1)
    assert cells_in_use(lists) == 32
    assert count(lists.gather(np.array([1]))[1]) == Counter(range(length))


def test_a_list_that_is_not_read_does_not_move_back_and_forth_at_a_boundary():
    lists, heads = empty_lists(1), set()
    change_one(lists, np.arange(33), 1)
    for copies in (-1, 1, -1, 1):
        change_one(lists, np.arange(8), copies)
        heads.add(int(lists.heads[1]) >> ORDER_SHIFT)
    assert len(heads) == 1
    assert cells_in_use(lists) == 64


def test_a_list_that_its_head_could_not_count_is_refused(monkeypatch):
    monkeypatch.setattr("graphtide.graph.lists.MAX_LENGTH", 1023)  # the real one takes gigabytes
    lists, keys = empty_lists(2), np.arange(1023)
    for number in (1, 2):
        lists.change(Arcs(0 * keys + number, keys, np.ones_like(keys)))
    with pytest.raises(MemoryError, match="too many"):
        change_one(lists, np.array([5000]), 1)
    change_one(lists, keys, -1)
    assert lists.heads[1] == 0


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
