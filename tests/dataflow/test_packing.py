"""Rows on the wire: that they lose no bit, what they take, and that a wrong base is found out."""

from dataclasses import replace

import numpy as np
import pytest

from graphtide import Op
from graphtide.dataflow.exchange.grid import LARGEST_GROUP
from graphtide.dataflow.exchange.packing import Packed, deal, largest_bytes, pack, parse, unpack
from graphtide.dataflow.ports import Garbled
from graphtide.graph.buckets import hash_of
from graphtide.graph.index import Index
from graphtide.graph.partition import Partition
from graphtide.graph.rows import VertexRows
from graphtide.kernels.compiling import uncompiled
from graphtide.protocol.partition import UNKEYED
from graphtide_lab.runners.simulator.trial import Setup, Trial, Violation
from tests.dataflow.test_simulated import DELTAS_ONLY
from tests.dataflow.test_state import marketplace, read, total, write

STEP = 2.0**-19
KEY = [3, 0x5851F42D4C957F2D]
WEAK_KEY = [1 << 59, 0x5851F42D4C957F2D]  # it leaves 32 hashes for all ids


class Pair:
    """Rows that worker 0 owns and worker 1 mirrors, with the same published values."""

    def __init__(self, published, step, key=KEY):
        ids = np.random.default_rng(0).integers(2**63, size=3 * len(published) + 50)
        ids = ids[UNKEYED.owners(ids, 2) == 0][: len(published)]
        self.step, self.width = step, published.strides[0] // 4
        self.graphs, self.numbers = [], np.arange(1, len(ids) + 1)
        self.owned, self.mirrors = (
            self._hold(0, ids, published, key),
            self._hold(1, ids, published, key),
        )

    def _hold(self, index, ids, published, key):
        self.graphs.append(graph := Partition(1, 2, index))
        graph.index.rekey(key)
        graph.add_vertices(ids)
        graph.lists.heads[self.numbers] = 1
        rows = VertexRows(0 * published[0], graph.pool)
        rows.extend_to(len(graph.ids))
        rows.array[self.numbers] = published
        rows.publish()
        return rows

    def chunk(self, rows, are_whole=False, members=LARGEST_GROUP):
        self.owned.write(self.numbers, rows)
        wanted, audiences = np.full(len(rows), are_whole), np.full((1, len(rows)), -1, np.int32)
        packed = pack(
            self.graphs[0], self.owned.versions, self.step, self.numbers, wanted, audiences
        )
        chunk = deal(packed, members)[0][-1]
        assert len(chunk) <= largest_bytes(len(rows), self.width)
        return chunk

    def deliver(self, chunk):
        """Returns how many rows failed their check."""
        packed = parse(chunk, self.width, has_audiences=False)
        return unpack(self.graphs[1], self.mirrors.versions, self.step, packed, 0, writes=True)[0]


def on_grid(rows, step=STEP):
    return (np.rint(rows / step) * step).astype(np.float32) + np.float32(0)


def assorted(random, width, dtype, step):
    """Rows of every density and size, with numbers on both sides of the limit of small ones."""
    sizes = 2.0 ** random.integers(-22, 8, (2000, 1))
    rows = random.standard_normal((2000, width)) * sizes
    edges = [8, 8 - STEP, 16, 1e38, float(np.finfo(np.float32).max), STEP]
    rows[:200] = random.choice([*edges, *np.negative(edges)], (200, width))
    rows[random.random(rows.shape) < 1.2 * random.random((2000, 1)) - 0.1] = 0
    return random.permutation(on_grid(rows) if step else rows.astype(dtype))


@pytest.mark.parametrize("key", [KEY, WEAK_KEY], ids=["short ids", "full ids"])
@pytest.mark.parametrize("are_whole", [False, True])
@pytest.mark.parametrize(
    ("width", "dtype", "step"),
    [(16, np.float32, STEP), (48, np.float32, STEP), (32, np.float32, 0.0), (16, np.float64, 0.0)],
)
def test_rows_arrive_with_every_bit_by_way_of_a_carrier(width, dtype, step, are_whole, key):
    random = np.random.default_rng(width)
    old, new = (assorted(random, width, dtype, step) for _ in range(2))
    nudged = old[:1000] + (old[:1000] != 0) * on_grid(new[:1000].clip(-1, 1) / 1000)
    new[:1000] = nudged.astype(dtype)
    pair = Pair(old, step, key)
    carried = parse(pair.chunk(new, are_whole, None), pair.width, has_audiences=True)
    assert (carried.audiences == -1).all()
    twice = Packed.join([carried._replace(audiences=0 * carried.audiences), carried])
    assert pair.deliver(deal(twice, 3)[0][2]) == 0
    assert pair.mirrors.array[pair.numbers].tobytes() == new.tobytes()


def test_a_small_change_takes_few_bytes():
    old = on_grid(np.tile([0, 0.5], (1000, 8)))
    steps = np.random.default_rng(0).choice([-128, 127], old.shape) * (old != 0)
    chunk = Pair(old, STEP).chunk(on_grid(old + steps * STEP))
    assert len(chunk) == largest_bytes(0, 16) + 1000 * (4 + 3 + 8)


def test_usual_features_take_28_bits_each():
    rows = np.random.default_rng(0).uniform(2, 15, (100, 16)) * np.tile([1, -1, 0.001, -0.001], 4)
    chunk = Pair(np.float32(0 * rows), 0.0).chunk(np.float32(rows), are_whole=True)
    assert len(chunk) == largest_bytes(0, 16) + 100 * (4 + 3 + 56)


@pytest.mark.parametrize("are_whole", [False, True])
def test_features_at_the_ends_of_the_usual_range_keep_their_bits(are_whole):
    ends = np.float32([0, 2**-12, 16, np.finfo(np.float32).max]).view(np.uint32)[:, np.newaxis]
    near = (ends + np.arange(-1, 2)).clip(0, ends.max()).astype(np.uint32).ravel()
    floats = np.append(near, near | 1 << 31).view(np.float32)
    old, new = np.random.default_rng(0).choice(floats, (2, 500, 16))
    pair = Pair(old, 0.0)
    assert pair.deliver(pair.chunk(new, are_whole)) == 0
    assert pair.mirrors.array[pair.numbers].tobytes() == new.tobytes()


@pytest.mark.parametrize("width", [16, 64])
@pytest.mark.parametrize("damage", ["a step", "a sign", "two signs", "a swap", "zeros", "applied"])
def test_a_row_with_a_wrong_base_fails_its_check_and_is_not_written(damage, width):
    random = np.random.default_rng(1)
    old = on_grid(random.uniform(0.1, 1, (5000, width)))
    new = on_grid(old + random.uniform(0.001, 0.01, old.shape))
    pair, wrong = Pair(old, STEP), old.copy()
    lanes = np.arange(5000), random.integers(width - 1, size=5000)
    others = lanes[0], lanes[1] + 1
    wrong[lanes], wrong[others] = {
        "a step": (old[lanes] + STEP, old[others]),
        "a sign": (-old[lanes], old[others]),
        "two signs": (-old[lanes], -old[others]),
        "a swap": (old[others] + STEP, old[lanes] - STEP),
        "zeros": (0, 0),
        "applied": (new[lanes], new[others]),
    }[damage]
    pair.mirrors.array[pair.numbers] = wrong
    passed = 5000 - pair.deliver(pair.chunk(new))
    assert passed <= 2  # one in 65,536 may
    assert np.count_nonzero(pair.mirrors.changed) == passed


def test_a_mirror_with_no_arc_is_left_alone_whatever_its_base():
    old = on_grid(np.random.default_rng(2).random((100, 16)))
    pair = Pair(old, STEP)
    pair.graphs[1].lists.heads[1:51] = 0
    pair.mirrors.array[1:26] = 7
    assert pair.deliver(pair.chunk(old + 1)) == 0
    assert pair.mirrors.have_changed(pair.numbers).tolist() == [False] * 50 + [True] * 50


def test_a_chunk_of_any_other_length_is_refused():
    rows = assorted(np.random.default_rng(3), 16, np.float32, STEP)[:100]
    chunk = Pair(0 * rows, STEP).chunk(rows)
    for length in {*range(len(chunk) + 40)} - {len(chunk)}:
        with pytest.raises(Garbled):
            parse(np.resize(chunk, length), 16, has_audiences=False)


@pytest.mark.parametrize("layer", [0, 1])
def test_a_damaged_mirror_is_found_by_the_next_change_and_all_is_rebuilt(layer):
    replica, twin, ids = marketplace(), marketplace(), np.arange(2000)
    owners = UNKEYED.owners(ids, 2)
    worker = replica.workers[1 - owners[0]]
    damaged = worker.graph.index.find(ids[owners == owners[0]][:30])  # the first is about to change
    worker.layers[layer].rows.array[damaged, 3] += 1
    position = worker.published
    rebuilds, features = total(replica, "rebuilds"), np.ones((1, 16))
    with pytest.raises(Garbled):
        write(replica, Op.SET_FEATURES, 0, 0, features)
    assert worker.published == position
    replica.new_epoch()
    replica.run_until_quiet()
    write(twin, Op.SET_FEATURES, 0, 0, features)
    assert read(replica, ids).tobytes() == read(twin, ids).tobytes()
    assert (total(replica, "failed_checks"), total(replica, "rebuilds")) == (1, rebuilds + 2)


@pytest.fixture
def weak_keys(monkeypatch):
    rekey = Index.rekey
    monkeypatch.setattr(Index, "rekey", lambda index, _: rekey(index, WEAK_KEY))


@pytest.mark.slow
@pytest.mark.usefixtures("weak_keys")
@pytest.mark.parametrize("seed", range(300, 312))
def test_trials_in_which_many_ids_share_their_hash(seed):
    Trial(seed, replace(Setup.draw(seed), vertices=40, has_flood=seed % 2 == 0)).run()


@pytest.mark.usefixtures("weak_keys")
def test_a_short_id_for_a_vertex_that_shares_it_is_caught(monkeypatch):
    add_missing = Index.add_missing

    def note_nothing(index, ids, **options):
        numbers = add_missing(index, ids, **options)
        if index._has_hashes:
            index.hashes[1 : len(index.ids)] = uncompiled(hash_of)(index.table, index.ids[1:])
        return numbers

    monkeypatch.setattr(Index, "add_missing", note_nothing)
    with pytest.raises(Violation):
        Trial(0, DELTAS_ONLY).run()
