"""Workers that share machines, finding seats in two replicas through a real registry."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from unittest.mock import AsyncMock

import msgspec
import pytest

from graphtide.log.connection import Log
from graphtide.log.registry import Member, Registry, set_member
from graphtide.node.worker import planning, seating, vacancies
from graphtide.node.worker.config import Seat, WorkerConfig
from graphtide.node.worker.vacancies import answering_roll_calls, find_seat
from tests.log.helpers import SCHEMA, found_cluster
from tests.log.rig import LogCluster

NEVER = 10**6  # roll calls


def config_of(node: str) -> WorkerConfig:
    """A node's name begins with the letter of its machine."""
    return WorkerConfig(node=node, log_urls=[], token="", seat=None, host=node[0])


async def sit(log: Log, node: str, seat: Seat, revision: int = 0) -> None:
    member = Member(node, "x", (node[0], 1), (node[0], 2))
    assert await set_member(Registry(log), *seat.key, member, revision)


async def seek(log: Log, node: str) -> Seat:
    seat, seen = await find_seat(Registry(log), config_of(node))
    await sit(log, node, seat, seen.revisions.get(seat.key, 0))
    return seat


@contextlib.contextmanager
def alive(log: Log, nodes: list[str]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for node in nodes:
            stack.enter_context(answering_roll_calls(log, node))
        yield


def with_two_replicas(folder: Path, workers: int, test: Callable[[Log], Awaitable[None]]) -> None:
    async def run(cluster: LogCluster) -> None:
        async with asyncio.timeout(120), cluster.connected() as log:
            await found_cluster(log, SCHEMA, workers=workers, replicas=2)
            await test(log)

    with LogCluster(folder, sequencers=False) as cluster:
        asyncio.run(run(cluster))


def test_machines_that_start_at_once_each_join_one_replica_and_fill_both(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    nodes = [f"{machine}{number}" for machine in "abcdefgh" for number in range(4)]
    all_applied = asyncio.Barrier(len(nodes))
    # However slow this machine is, the workers start together and none is taken for dead.
    monkeypatch.setattr(planning, "_let_others_apply", all_applied.wait)
    monkeypatch.setattr(seating, "MISSED_ROLL_CALLS", NEVER)

    async def test(log: Log) -> None:
        seats = await asyncio.gather(*(seek(log, node) for node in nodes))
        assert len({(node[0], seat.replica) for node, seat in zip(nodes, seats, strict=True)}) == 8
        assert await seek(log, nodes[5]) == seats[5]

    with_two_replicas(tmp_path, len(nodes) // 2, test)


def test_one_machine_fills_both_replicas_if_there_is_no_other(tmp_path: Path) -> None:
    nodes = ["a0", "a1", "a2", "a3"]

    async def test(log: Log) -> None:
        with alive(log, nodes):
            assert len(set(await asyncio.gather(*(seek(log, node) for node in nodes)))) == 4

    with_two_replicas(tmp_path, 2, test)


def test_a_spare_keeps_to_the_replica_in_which_its_neighbour_is_about_to_take_over(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(seating.RollCalls, "neglected_seats", lambda _: [])
    monkeypatch.setattr(seating, "MISSED_ROLL_CALLS", 2)

    async def test(log: Log) -> None:
        await sit(log, "x0", Seat(0, 0))
        await sit(log, "y0", Seat(1, 0))
        first = await find_seat(Registry(log), config_of("a0"))  # and it is slow to sit down
        second = await find_seat(Registry(log), config_of("a1"))
        assert first[0] == second[0] == Seat(0, 0)

    with_two_replicas(tmp_path, 1, test)


def test_a_machine_does_not_join_a_second_replica_that_would_still_lack_workers(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    times_offered = asyncio.Semaphore(0)
    neglected_seats = seating.RollCalls.neglected_seats

    def counted(roll_calls: seating.RollCalls) -> list[Seat]:
        if seats := neglected_seats(roll_calls):
            times_offered.release()
        return seats

    monkeypatch.setattr(seating.RollCalls, "neglected_seats", counted)
    monkeypatch.setattr(seating, "MISSED_ROLL_CALLS", 2)

    async def test(log: Log) -> None:
        for partition in range(2):
            await sit(log, f"a{partition}", Seat(0, partition))
            await sit(log, f"b{partition}", Seat(1, partition))
        config = msgspec.structs.replace(config_of("a2"), replica=1)
        seeking = asyncio.create_task(find_seat(Registry(log), config))
        for _ in range(2):
            await times_offered.acquire()
        assert not seeking.done()
        seeking.cancel()

    with_two_replicas(tmp_path, 2, test)


def test_too_few_spares_for_two_replicas_make_one_of_them_whole(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(vacancies, "_call_roll", AsyncMock(return_value={"a0", "b0"}))

    async def test(log: Log) -> None:
        for partition in range(2):
            await sit(log, f"x{partition}", Seat(0, partition))
            await sit(log, f"y{partition}", Seat(1, partition))
        first, second = await seek(log, "a0"), await seek(log, "b0")
        assert {first, second} == {Seat(first.replica, 0), Seat(first.replica, 1)}

    with_two_replicas(tmp_path, 2, test)
