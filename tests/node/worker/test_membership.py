"""Tenures against a real registry."""

import asyncio
import contextlib
from collections.abc import Iterator
from pathlib import Path

import pytest

from graphtide.log.connection import Log
from graphtide.log.registry import Member, Registry, read_membership
from graphtide.node.worker.config import Seat, WorkerConfig
from graphtide.node.worker.membership import StartOver, Tenure
from graphtide.node.worker.vacancies import answering_roll_calls, find_seat
from tests.log.helpers import SCHEMA, found_cluster
from tests.log.rig import LogCluster

WORKERS = 4


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LogCluster]:
    with LogCluster(tmp_path_factory.mktemp("log"), sequencers=False) as cluster:
        yield cluster


def tenure_of(registry: Registry, seat: Seat, node: str, workers: int) -> Tenure:
    return Tenure(registry, seat, Member(node, "x", (node, 1), (node, 2)), workers)


def test_workers_that_all_end_a_generation_agree_on_the_next(cluster: LogCluster) -> None:
    async def run() -> None:
        async with cluster.connected() as log:
            registry = Registry(log)
            seen = await read_membership(registry)
            tenures = [tenure_of(registry, Seat(0, p), f"w{p}", WORKERS) for p in range(WORKERS)]
            await asyncio.gather(*(tenure.begin(seen) for tenure in tenures))
            following = [asyncio.create_task(tenure.follow()) for tenure in tenures]
            first = [await tenure.current() for tenure in tenures]
            assert first[0].addresses == [(f"w{p}", 1) for p in range(WORKERS)]

            await asyncio.gather(*map(Tenure.end, tenures, first))
            settled = await read_membership(registry)
            assert settled.generation(0) > first[0].number
            await asyncio.gather(*map(Tenure.end, tenures, first))  # late news of the same fault
            assert await read_membership(registry) == settled
            for tenure in tenures:
                while (current := await tenure.current()).number != settled.generation(0):
                    await current.over.wait()
            for task in following:
                task.cancel()

    asyncio.run(run())


def test_a_displaced_worker_cannot_win_its_seat_back_by_ending_a_generation(
    cluster: LogCluster,
) -> None:
    async def run() -> None:
        async with cluster.connected() as log:
            registry, seat = Registry(log), Seat(1, 0)
            old, spare, rival = (tenure_of(registry, seat, node, 1) for node in "abc")
            await old.begin(await read_membership(registry))
            following = asyncio.create_task(old.follow())
            generation = await old.current()
            following.cancel()  # as if it were cut off

            seen = await read_membership(registry)
            await spare.begin(seen)
            for attempt in (rival.begin(seen), old.end(generation), old.follow()):
                with pytest.raises(StartOver):
                    await attempt
            assert (await read_membership(registry)).members[seat.key].node == "b"

            await registry.delete(["members.1."], (await registry.keys())[1])
            with pytest.raises(StartOver, match="retired"):
                await old.end(generation)

    asyncio.run(run())


def test_nodes_without_seats_fill_them_all_and_the_one_left_over_replaces_a_silent_one(
    tmp_path: Path,
) -> None:
    seats = 40

    async def seek(log: Log, node: str) -> Seat:
        config = WorkerConfig(node=node, log_urls=[], token="", seat=None)
        seat, seen = await find_seat(Registry(log), config)
        await tenure_of(Registry(log), seat, node, seats).begin(seen)
        return seat

    async def run(cluster: LogCluster) -> None:
        async with asyncio.timeout(120), cluster.connected() as log:
            await found_cluster(log, SCHEMA, workers=seats)
            nodes = [f"n{number}" for number in range(seats)]
            with contextlib.ExitStack() as alive:
                for node in nodes[1:]:
                    alive.enter_context(answering_roll_calls(log, node))
                taken = await asyncio.gather(*(seek(log, node) for node in nodes))
                assert sorted(taken) == [Seat(0, partition) for partition in range(seats)]
                assert await seek(log, nodes[5]) == taken[5]
                assert await seek(log, "late") == taken[0]

    with LogCluster(tmp_path, sequencers=False) as cluster:
        asyncio.run(run(cluster))


def test_spares_share_out_the_abandoned_seats_and_replace_one_that_dies_on_the_way(
    tmp_path: Path,
) -> None:
    seats = [Seat(0, partition) for partition in range(WORKERS)]

    async def seek(log: Log, node: str) -> Seat:
        config = WorkerConfig(node=node, log_urls=[], token="", seat=None, is_spare=True)
        seat, _ = await find_seat(Registry(log), config)
        return seat

    async def run(cluster: LogCluster) -> None:
        async with asyncio.timeout(120), cluster.connected() as log:
            await found_cluster(log, SCHEMA, workers=WORKERS)
            registry = Registry(log)
            seen = await read_membership(registry)
            for seat in seats:
                await tenure_of(registry, seat, "lost", WORKERS).begin(seen)
            found = await asyncio.gather(*(seek(log, f"spare{n}") for n in range(WORKERS)))
            assert sorted(found) == seats
            assert await seek(log, "late") in seats  # none of those spares went on to sit down

    with LogCluster(tmp_path, sequencers=False) as cluster:
        asyncio.run(run(cluster))
