"""Lists, against Python's own containers, and the memory that they take."""

import os
from collections import Counter

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from graphtide.graph.adjacency import pages
from graphtide.graph.adjacency.arcs import Arcs
from graphtide.graph.adjacency.cells import CLASS_SHIFT
from graphtide.graph.adjacency.entries import COPY_BITS, MAX_COPIES, TAG_BITS
from graphtide.graph.adjacency.lists import Lists
from graphtide.kernels.compiling import uncompiled
from graphtide.kernels.threads import Pool
from graphtide.system.memory import resident_bytes
from tests.graph.layout import blocks_of, entries_of, is_wide, leaf_lengths

LAST_NARROW = (1 << 29) - 1
KEYS = st.builds(
    lambda number, tag: number << TAG_BITS | tag,
    st.sampled_from([1, 2, 3, 4, 5, 6, LAST_NARROW, LAST_NARROW + 1, 2**31 - 1]),
    st.sampled_from([0, 0, 1, 7, 8, 1023]),
)
COPIES = st.sampled_from([1, 1, 1, 2, 5, -1, -1, -3, -MAX_COPIES, MAX_COPIES])
CHANGES = st.lists(st.tuples(st.integers(1, 3), KEYS, COPIES), max_size=80)


def empty_lists(count, short_order=8, cores=1):
    """They are numbered from 1, as vertices are."""
    lists = Lists(short_order, Pool(cores), hash_key=1)
    lists.extend_to(count + 1)
    return lists


def publish(lists):
    touched, published = lists.touched.numbers(Pool()), lists.publish()
    lists.settle(touched)
    return published


def change(lists, numbers, neighbours, copies):
    columns = np.broadcast_arrays(numbers, np.asarray(neighbours) << TAG_BITS, copies)
    lists.change(Arcs(*(each.astype(np.int64) for each in columns)))


def count(entries):
    counted = Counter()
    for entry in entries.tolist():
        counted[entry >> COPY_BITS] += entry & MAX_COPIES
    return counted


def short_lists(view):
    return [count(entries_of(view, head)) for head in view.heads.tolist() if head >= 0]


def bytes_in_use(lists):
    usage = lists.usage()
    return usage.blocks @ usage.block_bytes


@pytest.mark.slow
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
    lists.change(lists.arcs(np.arange(4)).negated())
    publish(lists)
    assert (lists.copies, bytes_in_use(lists), lists.heads.any()) == (0, 0, False)


def test_each_size_has_the_smallest_class_that_holds_it():
    words = pages.class_words(pages.page_order_for(1000))
    assert len(words) <= pages.CLASSES
    for size in [*range(1, 5000), *words[1:].tolist(), *(words[1:-1] + 1).tolist()]:
        assert uncompiled(pages.class_for)(size) == words.searchsorted(size)


def test_a_list_is_hashed_while_long_and_gives_its_space_back():
    lists, keys = empty_lists(1), np.arange(1, 100_001)
    only, sizes, directories = np.ones(1, np.int64), [], set()
    for cycle in range(5):
        change(lists, 1, keys + cycle, 1)
        assert lists.are_hashed(only)
        assert 40 < leaf_lengths(lists.adjacency, lists.heads[1]).mean() <= 64
        change(lists, 1, keys[50:] + cycle, -1)
        assert not lists.are_hashed(only)
        change(lists, 1, keys[:50] + cycle, -1)
        assert lists.heads[1] == 0
        sizes.append(lists.size_bytes)
        directories.add(lists.fullness)
    assert sizes[-1] <= 1.05 * sizes[0]
    assert (bytes_in_use(lists), len(directories)) == (0, 1)


@pytest.mark.slow
@pytest.mark.parametrize("length", [24, 200, 2000])
def test_lists_that_grow_together_and_then_churn_take_under_six_bytes_an_arc(length):
    """With a free list for each size, the blocks that they had outgrown would be left over."""
    numbers, random = np.arange(1, 1 + 2_000_000 // length), np.random.default_rng(0)
    lists = empty_lists(len(numbers), cores=2)
    for step in range(3 * length):
        change(lists, numbers, 1 + step, 1)
        if step >= length:
            change(lists, random.permutation(numbers), 1 + step - length, -1)
    assert lists.copies == len(numbers) * length
    assert lists.size_bytes < 6 * lists.copies


@pytest.mark.parametrize("width", [64, 1024])
def test_a_few_lists_with_wide_attributes_take_little_memory_on_many_cores(width):
    """Each core begins a page for each size of block, and such pages have 1 or 16 MiB."""
    numbers = np.arange(1, 2049).repeat(1 + np.arange(2048) % 16)
    arcs = Arcs(numbers, numbers << TAG_BITS, 0 * numbers + 1, np.ones((len(numbers), width), "f"))
    for cores in (1, 32):  # the first loads the kernels
        lists = Lists(8, Pool(cores), 1, width)
        lists.extend_to(2049)
        before = resident_bytes()
        lists.change(arcs)
    assert resident_bytes() - before < 1.5 * arcs.attributes.nbytes + (16 << 20)


def test_blocks_are_never_copied_however_much_of_the_machine_they_fill():
    lists = empty_lists(1)
    change(lists, 1, np.arange(1_000_000), 1)
    address_space = lists.adjacency.words.base
    assert address_space.nbytes > 1.25 * os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


@pytest.mark.parametrize(
    ("key", "copies", "widens"),
    [
        (LAST_NARROW << TAG_BITS | 7, 4, False),
        (LAST_NARROW + 1 << TAG_BITS, 1, True),
        (1 << TAG_BITS | 8, 1, True),
        (1 << TAG_BITS, 5, True),
    ],
    ids=["fits", "number", "kind", "copies"],
)
def test_an_arc_that_no_narrow_cell_holds_widens_only_its_own_block(key, copies, widens):
    lists = empty_lists(2)
    change(lists, 1, np.arange(2, 10_000), 1)
    change(lists, 2, np.arange(2, 20), 1)
    before = [count(lists.gather(np.array([number]))[1]) for number in (1, 2)]
    lists.change(Arcs(np.array([1, 2]), np.full(2, key), np.full(2, copies)))
    for number, listed in enumerate(before, 1):
        assert sum(map(is_wide, blocks_of(lists.adjacency, lists.heads[number]))) == widens
        assert count(lists.gather(np.array([number]))[1]) == listed + Counter({key: copies})


def test_millions_of_copies_of_one_arc_take_a_few_hundred_cells():
    lists, copies = empty_lists(1), MAX_COPIES + 1000
    change(lists, 1, np.full(copies, 7), 1)
    assert lists.lengths(np.array([1])) < 300
    assert count(lists.gather(np.array([1]))[1]) == {7 << TAG_BITS: copies}


@pytest.mark.parametrize("is_read", [True, False])
def test_a_short_list_does_not_keep_the_block_of_its_longest_moment(is_read):
    lists = empty_lists(11)
    for number in range(2, 12):  # so that each size has a page
        change(lists, number, np.arange(4 * (number - 1)), 1)
    others = bytes_in_use(lists)
    change(lists, 1, np.arange(40), 1)
    assert bytes_in_use(lists) - others == 160
    for key in range(15, 40):
        if is_read:
            publish(lists)
        change(lists, 1, [key], -1)
    publish(lists)
    assert bytes_in_use(lists) - others == 64
    assert count(lists.gather(np.array([1]))[1]) == Counter(range(0, 15 << TAG_BITS, 1 << TAG_BITS))


def test_a_list_that_is_not_read_does_not_move_back_and_forth_at_a_boundary():
    lists, heads = empty_lists(2), set()
    change(lists, 2, np.arange(32), 1)
    change(lists, 1, np.arange(33), 1)
    for copies in (-1, 1, -1, 1):
        change(lists, 1, np.arange(4), copies)
        heads.add(int(lists.heads[1]) >> CLASS_SHIFT)
    assert len(heads) == 1


def test_a_list_that_its_head_could_not_count_is_refused(monkeypatch):
    monkeypatch.setattr(
        "graphtide.graph.adjacency.lists.MAX_LENGTH", 1023
    )  # the real one takes gigabytes
    lists, keys = empty_lists(2), np.arange(1020)
    for number in (1, 2):
        change(lists, number, keys, 1)
    with pytest.raises(MemoryError, match="too many"):
        change(lists, 1, [5000], 4)
    change(lists, 1, keys, -1)
    assert lists.heads[1] == 0


def test_a_leaf_that_no_page_could_hold_is_refused():
    lists = empty_lists(1)
    with pytest.raises(MemoryError, match="too many"):
        change(lists, 1, np.full(3000, 7), MAX_COPIES)
    assert 2**32 < lists.copies == lists.lengths(np.array([1])) * MAX_COPIES


@pytest.mark.parametrize("short_order", [10, 11])
def test_leaves_that_were_crowded_with_copies_take_more_once_they_are_joined(short_order):
    lists, copies, crowd = empty_lists(1, short_order), (1 << short_order) - 8, range(1, 40_000)
    change(lists, 1, crowd, 1)
    leaves = blocks_of(lists.adjacency, lists.heads[1])
    pair = np.array([entries_of(lists.adjacency, leaves[at])[0] >> 32 for at in (0, 512)])
    others = np.concatenate([entries_of(lists.adjacency, leaves[at]) >> 32 for at in (0, 512)])
    change(lists, 1, others, -1)
    change(lists, 1, pair.repeat(copies), 1)
    change(lists, 1, np.setdiff1d(crowd, others), -1)
    change(lists, 1, pair.repeat(20), 1)
    entries = lists.gather(np.array([1])).entries
    assert count(entries) == dict.fromkeys(pair << TAG_BITS, copies + 20)
    assert len(entries) == leaf_lengths(lists.adjacency, lists.heads[1]).sum()
