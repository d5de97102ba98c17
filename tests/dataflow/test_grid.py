"""Who talks to whom, and what rows look like on the way."""

import math

import numpy as np
import pytest

from graphtide.dataflow.exchange.grid import LARGEST_GROUP, Grid
from graphtide.dataflow.exchange.packing import deal, largest_bytes, pack, parse, unpack
from graphtide.dataflow.ports import Garbled


@pytest.mark.parametrize("workers", [17, 32, 33, 37, 64, 65, 250, 993, 1000, 1100])
def test_every_worker_reaches_every_other_through_few_peers(workers):
    grids = [Grid(index, workers) for index in range(workers)]
    for grid in grids:
        assert len(grid.members) <= LARGEST_GROUP
        assert len(grid.peers) <= 2 * math.sqrt(workers) + 4
        assert all(grid.index in grids[peer].carrier_peers for peer in grid.carrier_peers)
        reached = [member for carrier in grid.carriers for member in grids[carrier].members]
        assert reached == list(range(workers))


def packed(width, has_audiences):
    random = np.random.default_rng(width)
    rows = random.standard_normal((300, width), np.float32)
    rows[random.random(rows.shape) < random.random((300, 1))] = 0
    ids, numbers = random.integers(2**63, size=300), random.permutation(300)[:201]
    audiences = random.integers(-(2**31), 2**31, 201, np.int32) | 1
    whole = pack(ids, rows, numbers, audiences[np.newaxis])
    (chunk, *_), _ = deal(whole, None if has_audiences else LARGEST_GROUP)
    assert len(chunk) <= largest_bytes(len(numbers), width)
    return chunk, ids[numbers], rows[numbers], audiences[: 201 * has_audiences]


@pytest.mark.parametrize("has_audiences", [False, True])
@pytest.mark.parametrize("width", [16, 48])
def test_rows_come_back_as_they_were_and_zeros_take_no_room(width, has_audiences):
    chunk, ids, rows, audiences = packed(width, has_audiences)
    found = parse(chunk, width, has_audiences=has_audiences)
    assert found.ids.tolist() == ids.tolist()
    assert unpack(found).tobytes() == rows.tobytes()
    assert found.audiences.tolist() == [audiences.tolist()]
    overhead = len(ids) * (12 + width // 8) + largest_bytes(0, width)
    assert len(chunk) <= 4 * np.count_nonzero(rows) + overhead


def test_a_chunk_of_any_other_length_is_refused():
    chunk = packed(16, has_audiences=False)[0]
    for length in {*range(len(chunk) + 40)} - {len(chunk)}:
        with pytest.raises(Garbled):
            parse(np.resize(chunk, length), 16, has_audiences=False)
