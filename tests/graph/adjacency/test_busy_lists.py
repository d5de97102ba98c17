"""Lists whose changes are spread over threads end as if one thread had made them."""

import numpy as np
import pytest

from graphtide.graph.adjacency.arcs import EITHER_SIDE, Arcs
from graphtide.graph.adjacency.busy_lists import divide
from graphtide.graph.adjacency.cells import MAX_LENGTH
from graphtide.graph.adjacency.entries import TAG_BITS
from graphtide.kernels.threads import Pool
from tests.graph.adjacency.test_lists import change, count, empty_lists, publish
from tests.graph.layout import leaf_lengths

EVERY = np.arange(1, 200)


def sale(random, neighbours, of_additions, either_side):
    size = 20_000
    numbers = np.where(random.random(size) < 0.7, *random.integers(1, [[4], [200]], (2, size)))
    keys = random.integers(1, neighbours, size) << TAG_BITS | random.integers(2, size=size)
    copies = np.where(random.random(size) < of_additions, 1, -2)
    return Arcs(numbers, keys | either_side * (copies < 0), copies)


@pytest.mark.parametrize(("neighbours", "either_side"), [(5, 0), (1500, 0), (1500, EITHER_SIDE)])
def test_they_grow_and_shrink_as_on_one_thread(neighbours, either_side):
    random, both = np.random.default_rng(0), [empty_lists(200, 6, cores) for cores in (1, 3)]
    for of_additions in (1, 1, 0.9, 0.6, 0, 0, 0, 0, 0.7, 1):
        arcs = sale(random, neighbours, of_additions, either_side)
        again = Arcs._make(each.copy() for each in arcs)
        alone, spread = both
        alone.change(arcs)
        spread.change(again)
        assert np.array_equal(arcs.copies, again.copies)
        assert np.array_equal(*(each.touched.numbers(Pool()) for each in both))
        for number in EVERY[:5, np.newaxis]:
            assert count(alone.gather(number).entries) == count(spread.gather(number).entries)
            leaves = leaf_lengths(spread.adjacency, spread.heads[number[0]])
            assert leaves.sum() == spread.lengths(number)[0]
        publish(alone)
        publish(spread)


def test_each_thread_gets_its_share_of_one_busy_list():
    lists, followers = empty_lists(1, cores=4), np.arange(1, 20_000)
    change(lists, 1, followers, 1)
    arcs = Arcs(0 * followers + 1, followers << TAG_BITS, 0 * followers - 1)
    queues, _ = divide(Pool(4), lists.adjacency, arcs, MAX_LENGTH)
    assert np.diff(queues.starts).sum(axis=0).max() < 0.3 * len(followers)


def test_blocks_that_other_threads_free_are_used_again():
    lists, followers, sizes = empty_lists(2, cores=4), np.arange(1, 200_000), []
    for _ in range(6):
        change(lists, 1, followers[:1000], 1)
        change(lists, 1, followers[1000:], 1)
        assert leaf_lengths(lists.adjacency, lists.heads[1]).max() < 256
        for some in np.array_split(followers, 100):  # too few to be spread
            change(lists, 1, some, -1)
        sizes.append(lists.size_bytes)
    assert lists.heads[1] == 0
    assert sizes[-1] < 1.1 * sizes[1]
