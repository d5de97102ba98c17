"""Ownerships against a real registry."""

import asyncio
import contextlib
from collections.abc import Iterator
from pathlib import Path

import pytest

from graphtide.log.connection import Log
from graphtide.log.registry import Registry
from graphtide.metadata.membership import Assignment, Member, read_membership
from graphtide.node.worker.assignments.ownership import Ownership, StartOver
from graphtide.node.worker.assignments.search import answering_heartbeats, find_assignment
from graphtide.node.worker.config import WorkerConfig
from tests.log.helpers import SCHEMA, found_cluster
from tests.log.rig import LogCluster

WORKERS = 4


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LogCluster]:
    with LogCluster(tmp_path_factory.mktemp("log"), sequencers=False) as cluster:
        yield cluster


def ownership_of(registry: Registry, assignment: Assignment, node: str, workers: int) -> Ownership:
    return Ownership(registry, assignment, Member(node, "x", (node, 1), (node, 2)), workers)


def test_workers_that_all_end_an_epoch_agree_on_the_next(cluster: LogCluster) -> None:
    async def run() -> None:
        async with cluster.connected() as log:
            registry = Registry(log)
            seen = await read_membership(registry)
            ownerships = [
                ownership_of(registry, Assignment(0, p), f"w{p}", WORKERS) for p in range(WORKERS)
            ]
            await asyncio.gather(*(ownership.begin(seen) for ownership in ownerships))
            following = [asyncio.create_task(ownership.follow()) for ownership in ownerships]
            first = [await ownership.current() for ownership in ownerships]
            assert first[0].addresses == [(f"w{p}", 1) for p in range(WORKERS)]

            await asyncio.gather(*map(Ownership.end, ownerships, first))
            settled = await read_membership(registry)
            assert settled.epoch(0) > first[0].number
            # late news of the same fault
            await asyncio.gather(*map(Ownership.end, ownerships, first))
            assert await read_membership(registry) == settled
            for ownership in ownerships:
                while (current := await ownership.current()).number != settled.epoch(0):
                    await current.over.wait()
            for task in following:
                task.cancel()

    asyncio.run(run())


def test_a_displaced_worker_cannot_win_its_assignment_back_by_ending_an_epoch(
    cluster: LogCluster,
) -> None:
    async def run() -> None:
        async with cluster.connected() as log:
            registry, assignment = Registry(log), Assignment(1, 0)
            old, spare, rival = (ownership_of(registry, assignment, node, 1) for node in "abc")
            await old.begin(await read_membership(registry))
            following = asyncio.create_task(old.follow())
            epoch = await old.current()
            following.cancel()  # as if it were cut off

            seen = await read_membership(registry)
            await spare.begin(seen)
            for attempt in (rival.begin(seen), old.end(epoch), old.follow()):
                with pytest.raises(StartOver):
                    await attempt
            assert (await read_membership(registry)).members[assignment.key].node == "b"

            await registry.delete(["members.1."], (await registry.keys())[1])
            with pytest.raises(StartOver, match="retired"):
                await old.end(epoch)

    asyncio.run(run())


def test_nodes_without_assignments_fill_them_all_and_the_one_left_over_replaces_a_silent_one(
    tmp_path: Path,
) -> None:
    assignments = 40

    async def seek(log: Log, node: str) -> Assignment:
        config = WorkerConfig(node=node, log_urls=[], token="", assignment=None)
        assignment, seen = await find_assignment(Registry(log), config)
        await ownership_of(Registry(log), assignment, node, assignments).begin(seen)
        return assignment

    async def run(cluster: LogCluster) -> None:
        async with asyncio.timeout(120), cluster.connected() as log:
            await found_cluster(log, SCHEMA, workers=assignments)
            nodes = [f"n{number}" for number in range(assignments)]
            with contextlib.ExitStack() as alive:
                for node in nodes[1:]:
                    alive.enter_context(answering_heartbeats(log, node))
                taken = await asyncio.gather(*(seek(log, node) for node in nodes))
                assert sorted(taken) == [
                    Assignment(0, partition) for partition in range(assignments)
                ]
                assert await seek(log, nodes[5]) == taken[5]
                assert await seek(log, "late") == taken[0]

    with LogCluster(tmp_path, sequencers=False) as cluster:
        asyncio.run(run(cluster))


def test_spares_share_out_the_abandoned_assignments_and_replace_one_that_dies_on_the_way(
    tmp_path: Path,
) -> None:
    assignments = [Assignment(0, partition) for partition in range(WORKERS)]

    async def seek(log: Log, node: str) -> Assignment:
        config = WorkerConfig(node=node, log_urls=[], token="", assignment=None, is_spare=True)
        assignment, _ = await find_assignment(Registry(log), config)
        return assignment

    async def run(cluster: LogCluster) -> None:
        async with asyncio.timeout(120), cluster.connected() as log:
            await found_cluster(log, SCHEMA, workers=WORKERS)
            registry = Registry(log)
            seen = await read_membership(registry)
            for assignment in assignments:
                await ownership_of(registry, assignment, "lost", WORKERS).begin(seen)
            found = await asyncio.gather(*(seek(log, f"spare{n}") for n in range(WORKERS)))
            assert sorted(found) == assignments
            assert await seek(log, "late") in assignments  # none of those spares went on to take it

    with LogCluster(tmp_path, sequencers=False) as cluster:
        asyncio.run(run(cluster))
