"""Far more writes in flight than the cluster can take."""

import asyncio
import os
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import graphtide
from tests.e2e.rig import open_rig

ROWS = np.arange(20_000)
SECONDS = 15
MOST_HELD_S = 5 + 2  # in the client's queue, and then for lag


async def offer(folder: Path, clients: int, tasks: int) -> tuple[int, float]:
    """How many writes were saved in the last two thirds, and the longest wait for a refusal."""
    saved_s, held_s, end_s = [], [0.0], time.monotonic() + SECONDS

    async def keep_writing(client: graphtide.AsyncClient) -> None:
        while (began_s := time.monotonic()) < end_s:
            try:
                await client.remove_edges(ROWS, ROWS)
                saved_s.append(time.monotonic())
            except graphtide.Overloaded:
                held_s.append(time.monotonic() - began_s)
                await asyncio.sleep(0.5)

    async def one_client() -> None:
        async with graphtide.connect_async(folder) as client:
            await asyncio.gather(*(keep_writing(client) for _ in range(tasks)))

    await asyncio.gather(*(one_client() for _ in range(clients)))
    return sum(0 < end_s - each < SECONDS * 2 / 3 for each in saved_s), max(held_s)


@pytest.fixture
def two_cores() -> Iterator[None]:
    """For the clients and the cluster together. With six, the test passed."""
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cpus)[:2])
    yield
    os.sched_setaffinity(0, cpus)


@pytest.mark.slow
@pytest.mark.xfail(
    raises=pytest.fail.Exception, reason="journal/bugs/many_writes_in_flight_slow_the_log.md"
)
@pytest.mark.alone
@pytest.mark.usefixtures("two_cores")
def test_nearly_as_much_is_saved_and_the_rest_is_soon_refused(tmp_path: Path) -> None:
    with open_rig(tmp_path) as rig:
        usual, _ = asyncio.run(offer(rig.folder, 4, 4))
        flooded, held_s = asyncio.run(offer(rig.folder, 40, 30))
    assert held_s < MOST_HELD_S
    if not flooded > 0.7 * usual:  # the only failure that is expected
        pytest.fail(f"it saved {flooded} writes, and usually {usual}")
