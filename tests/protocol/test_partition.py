"""Without the key, nobody can choose ids that share a partition."""

import pickle

import msgspec
import numpy as np
import pytest

from graphtide.graph.partition import Partition
from graphtide.graph.snapshot.pieces import names_piece
from graphtide.graph.snapshot.restoring import restore
from graphtide.graph.snapshot.snapshot import Snapshot
from graphtide.graph.snapshot.writing import take_image
from graphtide.protocol.partition import HALF, UNKEYED, Partitioner

KEYS = [Partitioner.seeded(seed) for seed in range(200)]
COUNT, WORKERS = 4096, 16
STEPS = np.arange(COUNT)


def unscramble(partitioner, bits):
    first, second, third = (np.uint64(pow(int(m), -1, 2**64)) for m in partitioner.multipliers)
    for inverse in (third, second):
        bits = bits * inverse
        bits ^= bits >> HALF
    return (bits * first).view(np.int64)


def skew(partitioner, ids):
    """The largest partition, as a multiple of the mean."""
    return np.bincount(partitioner.owners(ids, WORKERS)).max() * WORKERS / len(ids)


def test_a_cluster_without_a_key_keeps_the_partitioning_of_the_first_release():
    ids = np.array([0, 1, 7, 2**32, 2**63 - 1])
    assert UNKEYED.scramble(ids).tolist() == [
        0x0,
        0x93649591BB8D8C9C,
        0x6360FAD86054BCFC,
        0xA75DFC19B1ACB8F5,
        0x9B3B364002E221,
    ]
    assert UNKEYED.fingerprint == ""  # as its snapshots have it


def test_what_a_key_means_never_changes():
    partitioner = Partitioner(bytes(range(32)))
    assert partitioner.scramble(np.array([1, 2**63 - 1])).tolist() == [
        0xEDCCDFDC0378E8F5,
        0xB701DED4365CBBCD,
    ]
    assert partitioner.fingerprint == "6db3d6a280478c38"


def test_scrambling_can_be_undone_so_no_two_ids_collide():
    ids = np.random.default_rng(0).integers(-(2**63), 2**63, COUNT)
    for partitioner in [UNKEYED, *KEYS]:
        assert (unscramble(partitioner, partitioner.scramble(ids)) == ids).all()


@pytest.mark.parametrize("known", [UNKEYED, Partitioner.seeded(-1)])
def test_ids_aimed_at_one_partition_spread_out_under_any_other_key(known):
    ids = unscramble(known, STEPS.view(np.uint64))
    assert skew(known, ids) == WORKERS
    assert max(skew(partitioner, ids) for partitioner in KEYS) < 1.4


@pytest.mark.parametrize("stride", [1, 2**20, 2**32, 2**32 + 1, 2**51, 2**51 + 2**19])
def test_ids_in_arithmetic_progression_spread_out_under_every_key(stride):
    assert max(skew(partitioner, STEPS * stride) for partitioner in KEYS) < 1.4


def test_no_difference_in_the_top_bits_keeps_two_ids_together():
    """These pass through a multiplication almost unchanged. Chance alone gives 1 in 16."""
    top = STEPS[1:] << 51
    differences = np.concatenate([top, top | top >> 32])
    ids = np.random.default_rng(0).integers(2**63, size=len(differences))
    together = sum(
        key.owners(ids, WORKERS) == key.owners(ids ^ differences, WORKERS) for key in KEYS
    )
    assert together.max() < 3 * len(KEYS) / WORKERS


def test_a_worker_numbers_its_mirrors_in_the_order_of_their_owners():
    """Rows arrive in that order, and are then found without hashing."""
    graph = Partition(1, WORKERS, partitioner=KEYS[0])
    summary = take_image(graph, 0).summary._replace(numbers=COUNT)
    restore(graph, Snapshot.of([names_piece(np.arange(COUNT), STEPS), summary.piece()]))
    assert len(graph.index) == COUNT
    assert (np.diff(KEYS[0].owners(graph.ids[1:], WORKERS)) >= 0).all()


def test_new_keys_differ_and_travel_but_are_not_printed():
    partitioner = Partitioner.random()
    partitioner.scramble(STEPS)
    assert partitioner != Partitioner.random()
    assert msgspec.json.decode(msgspec.json.encode(partitioner), type=Partitioner) == partitioner
    assert pickle.loads(pickle.dumps(partitioner)) == partitioner
    assert repr(partitioner) == f"<Partitioner {partitioner.fingerprint}>"
