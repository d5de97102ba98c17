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
from graphtide.graph import blocks, index
from graphtide.graph.lists import Arcs
from graphtide.graph.partition import Partition
from graphtide.graph.vertex_cut import SplitList
from graphtide.kernels.compiling import uncompiled
from graphtide.log.registry import Entry
from graphtide.node.worker.vertex_cuts import keep_listing
from graphtide_lab.runners.simulator.trial import Setup, Trial

IDS = np.random.default_rng(0).integers(2**62, size=500)
FLOOD = 1500


def first_cells_in_index(table, ids):
    return uncompiled(index.cell_of_hash)(table, uncompiled(index.hash_of)(table, ids))


def probes_in_index(graph, ids):
    """Add the ids. Returns how many cells it takes to find one, on average."""
    graph.add_vertices(ids)
    table = graph.index.table
    cells = np.flatnonzero(table[:-1, 0])
    first = first_cells_in_index(table, ~table[cells, 0])
    return 1 + ((cells - first) % (len(table) - 1)).mean()


def probes_in_list(graph, numbers):
    """Give a hub these neighbours. Returns how many cells it takes to find one, on average."""
    graph.add_vertices(np.zeros(1, np.int64))
    graph.lists.change(Arcs(0 * numbers + 1, numbers << blocks.TAG_BITS, 0 * numbers + 1))
    lists, head = graph.lists.blocks, int(graph.lists.heads[1])
    table = lists.pool[head >> blocks.START_SHIFT :][: 1 << uncompiled(blocks.order_of)(head)]
    cells = np.flatnonzero(table)
    first = first_cells(lists, head, table[cells] >> blocks.COPY_BITS)
    return 1 + ((cells - first) % len(table)).mean()


@numba.njit
def first_cells(lists, head, keys):
    return np.array([blocks.first_cell(lists, head, key) for key in keys])


def test_ids_that_collide_in_one_index_do_not_in_the_next():
    known, candidates = Partition(1), np.arange(1 << 20)
    first = first_cells_in_index(known.index.table.repeat(1000, axis=0), candidates)
    ids = candidates[np.argsort(first)[:FLOOD]]
    assert probes_in_index(known, ids) > FLOOD / 4
    assert probes_in_index(Partition(1), ids) < 3


def test_neighbours_that_collide_in_one_workers_lists_do_not_in_the_next():
    known, candidates = Partition(1), np.arange(1, 1 << 22)
    head = 11 << blocks.ORDER_SHIFT  # of the table that they will fill
    first = first_cells(known.lists.blocks, head, candidates << blocks.TAG_BITS)
    numbers = candidates[first == 0][:FLOOD]
    assert probes_in_list(known, numbers) > FLOOD / 4
    assert probes_in_list(Partition(1), numbers) < 6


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
