"""Items reach their owners, once each and in order."""

import numpy as np
import pytest

from graphtide.kernels.compiling import kernel, uncompiled
from graphtide.kernels.queues import receive, scatter
from graphtide.kernels.threads import Pool, shard_of


@kernel
def receive_all(queues, owner, found):
    run = count = 0
    while run < len(queues.starts):
        own, run = receive(queues, 0, owner, run)
        for i in own:
            found[count], count = i, count + 1
    return count


@pytest.mark.parametrize(("count", "cores"), [(0, 2), (50, 3), (5000, 1), (100_000, 3)])
def test_each_owner_gets_its_vertices_in_order(count, cores):
    vertices = (np.random.default_rng(0).random(count) ** 8 * 10_000).astype(np.int64)
    queues, found = scatter(Pool(cores), vertices, 100), np.empty(count, np.int64)
    assert queues.owners == (cores if count > 100 else 1)
    owners = np.where(vertices, uncompiled(shard_of)(vertices, queues.owners), -1)
    for owner in range(queues.owners):
        received = found[: receive_all(queues, owner, found)]
        assert np.array_equal(received, np.flatnonzero(owners == owner))
