import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from graphtide import InvalidInput
from graphtide.client.floors import Floors
from graphtide.protocol.partition import UNKEYED


@given(st.lists(st.integers(0, 2**62), min_size=1, max_size=20), st.integers(1, 20))
def test_each_partition_gets_the_highest_floor_of_the_vertices_it_takes_over(seen, workers):
    before = Floors(len(seen))
    for partition, position in enumerate(seen):
        before.lift(partition, position)
    after = Floors(workers)
    after.adopt(before.encode())

    ids = np.arange(20_000)
    needed = np.zeros(workers, np.int64)
    np.maximum.at(
        needed, UNKEYED.owners(ids, workers), np.array(seen)[UNKEYED.owners(ids, len(seen))]
    )
    assert [after[partition] for partition in range(workers)] == needed.tolist()


def test_floors_never_fall():
    floors = Floors(2)
    floors.lift(0, 9)
    floors.lift(0, 3)
    floors.adopt(Floors(3).encode())
    assert (floors[0], floors[1]) == (9, 0)


def test_a_thousand_floors_fit_in_an_http_header():
    floors = Floors(1000)
    windows = 10**9 + 25_000 * np.random.default_rng(0).integers(0, 8, 1000)
    floors.lift_each(np.arange(1000), windows)
    assert len(floors.encode()) < 1500
    adopter = Floors(1000)
    adopter.adopt(floors.encode())
    np.testing.assert_array_equal(adopter.of(np.arange(1000)), windows)


@pytest.mark.parametrize(
    "seen",
    ["", "é", "abc", "R1RzMQ==", "AAAA" * 4, Floors(2).encode()[:-4], Floors(200_000).encode(), 7],
    ids=range(8),
)
def test_what_no_client_gave_is_refused(seen):
    with pytest.raises(InvalidInput):
        Floors(2).adopt(seen)
