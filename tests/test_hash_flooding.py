"""Outsiders choose the ids and a hub's neighbours, but cannot make them collide in a hash table.

Our own tables are keyed. NumPy's is not, so ids stay out of it. From NumPy 2.3, a plain `np.unique`
uses it, and so do `np.union1d` and `np.isin`.
"""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numba
import numpy as np
import pytest
from numpy.lib import _arraysetops_impl as set_operations

from graphtide.dataflow.worker import Tuning
from graphtide.graph import buckets
from graphtide.graph.adjacency import cells
from graphtide.graph.adjacency.arcs import Arcs
from graphtide.graph.adjacency.entries import TAG_BITS, Arc
from graphtide.graph.partition import Partition
from graphtide.graph.vertex_cut import SplitList
from graphtide.kernels.compiling import uncompiled
from graphtide.log.registry import Entry
from graphtide.node.worker.vertex_cuts import keep_listing
from graphtide_lab.runners.simulator.trial import Setup, Trial
from tests.graph.layout import leaf_lengths

IDS = np.random.default_rng(0).integers(2**62, size=500)
FLOOD = 1500


def hashes_in_index(graph, ids):
    return uncompiled(buckets.hash_of)(graph.index.table, ids) % 2**32


def probes_in_index(graph, ids):
    """Add the ids. Returns how many cells are passed to find one, on average, and one more."""
    graph.add_vertices(ids)
    passed = graph.index.table.buckets[buckets.HEADER + 1 :, 1] >> 32
    return 1 + buckets.CELLS * passed.sum() / len(ids)


def probes_in_list(graph, numbers):
    """Give a hub these neighbours. Returns how many cells are searched to find one, on average."""
    graph.add_vertices(np.zeros(1, np.int64))
    graph.lists.change(Arcs(0 * numbers + 1, numbers << TAG_BITS, 0 * numbers + 1))
    lengths = leaf_lengths(graph.lists.adjacency, graph.lists.heads[1])
    return lengths @ lengths / lengths.sum()


@numba.njit
def hashes_in_list(lists, keys):
    return np.array([cells.hash_of(lists, Arc(key, 0)) for key in keys])


def test_ids_that_collide_in_one_index_do_not_in_the_next():
    known, candidates = Partition(1), np.arange(1 << 20)
    ids = candidates[np.argsort(hashes_in_index(known, candidates))[:FLOOD]]
    assert probes_in_index(known, ids) > FLOOD / 4
    assert probes_in_index(Partition(1), ids) < 3


def test_neighbours_that_collide_in_one_workers_lists_do_not_in_the_next():
    known, candidates = Partition(1), np.arange(1, 1 << 22)
    hashes = hashes_in_list(known.lists.adjacency, candidates << TAG_BITS)
    numbers = candidates[hashes % 1024 == 0][:FLOOD]
    assert probes_in_list(known, numbers) == FLOOD
    assert probes_in_list(Partition(1), numbers) < 100  # an average leaf has up to 64


@pytest.mark.parametrize("shift", [0, 10, 20, 32, 51])
def test_ids_in_arithmetic_progression_do_not_collide(shift):
    assert probes_in_index(Partition(1), np.arange(FLOOD) << shift) < 3


def refuse_to_hash_ids(monkeypatch):
    if not hasattr(set_operations, "_unique_hash"):
        pytest.skip("this NumPy has no such table")

    def unique_hash(values, **_):
        assert values.max(initial=0) < 2**56, "these look like vertex ids"
        return NotImplemented  # so NumPy sorts

    monkeypatch.setattr(set_operations, "_unique_hash", unique_hash)


def test_in_the_dataflow(monkeypatch):
    trial = Trial(0, Setup(2, 3, 2, 40, 8, Tuning(hub_order=2), crashes=1, has_flood=True))
    refuse_to_hash_ids(monkeypatch)  # only now, since the oracle may
    trial.run()


def test_in_the_split_list(monkeypatch):
    refuse_to_hash_ids(monkeypatch)
    registry = AsyncMock(get=AsyncMock(return_value=Entry(IDS[:400].tobytes(), 1)))
    vertex_cuts = SimpleNamespace(wanted=IDS[300:], known=SplitList(IDS[:400]))

    async def list_once():
        learned = asyncio.get_running_loop().create_future()
        vertex_cuts.learn = learned.set_result
        async with asyncio.TaskGroup() as tasks:
            listing = tasks.create_task(keep_listing(registry, vertex_cuts))
            assert (await learned == IDS).all()
            listing.cancel()

    asyncio.run(list_once())
