"""Three whole copies under a stream: they share the reads, and hide each other's faults."""

import asyncio
import signal
import time
from collections.abc import Iterator

import numpy as np
import pytest

from graphtide import ReadResult
from graphtide.client.read.min_positions import MinPositions
from graphtide.client.target import resolve
from graphtide.gateway.backend import Backend
from tests.e2e.rig import IDS, Rig, open_rig, send

COPIES = ["worker-0", "worker-1", "worker-2"]


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with open_rig(tmp_path_factory.mktemp("copies"), workers=1, replicas=len(COPIES)) as rig:
        yield rig


def read_for(rig: Rig, seconds: float) -> list[ReadResult]:
    results, until_s = [], time.monotonic() + seconds
    while time.monotonic() < until_s:
        results.append(rig.client.read(IDS, timeout=1.9))  # before silence would end a link
        time.sleep(0.01)
    return results


def test_a_gateways_token_holds_no_slice_to_the_position_of_another(rig: Rig) -> None:
    async def read_one_slice() -> None:
        backend = Backend(resolve(rig.folder, None))
        running = asyncio.create_task(backend.run())
        client = await backend.client(60)
        is_read = client.slices.of(IDS, client.partitioner) == 1
        result, token = await backend.read(IDS[is_read], position, None, 60)
        running.cancel()
        (seen := MinPositions(client.slices.ranges)).adopt(token)
        least = seen.of(client.partitioner.owners(IDS, client.slices.ranges))
        np.testing.assert_array_equal(least[is_read], result.positions)
        assert not least[~is_read].any()

    position = rig.write()
    asyncio.run(read_one_slice())


def test_every_copy_is_read_and_two_can_be_lost_at_once(rig: Rig) -> None:
    with rig.streaming():
        results = read_for(rig, 1)
        assert all(rig.worker(name).reads.ids for name in COPIES)
        killed = rig.node("worker-1").pids
        with rig.paused("worker-0"):
            send(killed, signal.SIGKILL)
            results += read_for(rig, 2.5)
        results += read_for(rig, 0.5)  # it wakes with stale rows
    assert not np.any([result.stale for result in results])
    rig.check(results)


def test_a_copy_that_stalls_again_and_again_is_hidden(rig: Rig) -> None:
    pids, results = rig.node("worker-2").pids, []

    def stall() -> None:
        send(pids, signal.SIGSTOP)
        try:
            results.extend(read_for(rig, 1.5))
        finally:
            send(pids, signal.SIGCONT)
        results.extend(read_for(rig, 1))

    with rig.streaming():
        for _ in range(4):
            stall()
    assert not np.any([result.stale for result in results])
    rig.check(results)
