"""Workers that share machines, finding assignments in two replicas through a real registry."""

import asyncio
import contextlib
import socket
from collections.abc import Awaitable, Callable, Iterable, Iterator
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock

import msgspec
import pytest

from graphtide.cluster import programs
from graphtide.cluster.layout import RunFolder
from graphtide.cluster.local.options import ClusterOptions
from graphtide.log.connection import Log, Message
from graphtide.log.registry import Registry
from graphtide.metadata.membership import Assignment, Member, Membership, set_member
from graphtide.metadata.topology import Design, change_topology
from graphtide.metadata.worker_faults import Fault
from graphtide.node.worker.assignments import machine_plan, rules, search
from graphtide.node.worker.assignments.search import answering_heartbeats, find_assignment
from graphtide.node.worker.config import WorkerConfig
from graphtide.node.worker.stragglers import fitness, links
from graphtide.node.worker.stragglers.messages import ReplacementRequests
from tests.log.helpers import SCHEMA, found_cluster
from tests.log.rig import LogCluster

NEVER = 10**6  # heartbeats


def config_of(node: str) -> WorkerConfig:
    """A node's name begins with the letter of its machine."""
    return WorkerConfig(node=node, log_urls=[], token="", assignment=None, host=node[0])


async def assign(log: Log, node: str, assignment: Assignment, revision: int = 0) -> None:
    member = Member(node, "x", (node[0], 1), (node[0], 2))
    assert await set_member(Registry(log), *assignment.key, member, revision)


async def seek(log: Log, node: str) -> Assignment:
    assignment, seen = await find_assignment(Registry(log), config_of(node))
    await assign(log, node, assignment, seen.revisions.get(assignment.key, 0))
    return assignment


@contextlib.contextmanager
def alive(log: Log, nodes: list[str]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for node in nodes:
            stack.enter_context(answering_heartbeats(log, node))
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
    monkeypatch.setattr(machine_plan, "_let_others_apply", all_applied.wait)
    monkeypatch.setattr(rules, "MISSED_HEARTBEATS", NEVER)

    async def test(log: Log) -> None:
        assignments = await asyncio.gather(*(seek(log, node) for node in nodes))
        assert (
            len(
                {
                    (node[0], assignment.replica)
                    for node, assignment in zip(nodes, assignments, strict=True)
                }
            )
            == 8
        )
        assert await seek(log, nodes[5]) == assignments[5]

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
    monkeypatch.setattr(search, "would_do_well", AsyncMock(return_value=True))
    monkeypatch.setattr(rules.Heartbeats, "neglected_assignments", lambda _: [])
    monkeypatch.setattr(rules, "MISSED_HEARTBEATS", 2)

    async def test(log: Log) -> None:
        await assign(log, "x0", Assignment(0, 0))
        await assign(log, "y0", Assignment(1, 0))
        first = await find_assignment(Registry(log), config_of("a0"))  # and it is slow to take it
        second = await find_assignment(Registry(log), config_of("a1"))
        assert first[0] == second[0] == Assignment(0, 0)

    with_two_replicas(tmp_path, 1, test)


def test_a_machine_does_not_join_a_second_replica_that_would_still_lack_workers(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    times_offered = asyncio.Semaphore(0)
    neglected_assignments = rules.Heartbeats.neglected_assignments

    def counted(heartbeats: rules.Heartbeats) -> list[Assignment]:
        if assignments := neglected_assignments(heartbeats):
            times_offered.release()
        return assignments

    monkeypatch.setattr(rules.Heartbeats, "neglected_assignments", counted)
    monkeypatch.setattr(rules, "MISSED_HEARTBEATS", 2)

    async def test(log: Log) -> None:
        for partition in range(2):
            await assign(log, f"a{partition}", Assignment(0, partition))
            await assign(log, f"b{partition}", Assignment(1, partition))
        config = msgspec.structs.replace(config_of("a2"), replica=1)
        seeking = asyncio.create_task(find_assignment(Registry(log), config))
        for _ in range(2):
            await times_offered.acquire()
        assert not seeking.done()
        seeking.cancel()

    with_two_replicas(tmp_path, 2, test)


def test_too_few_spares_for_two_replicas_make_one_of_them_whole(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(search, "would_do_well", AsyncMock(return_value=True))
    monkeypatch.setattr(search.HeartbeatPoller, "poll", AsyncMock(return_value={"a0", "b0"}))

    async def test(log: Log) -> None:
        for partition in range(2):
            await assign(log, f"x{partition}", Assignment(0, partition))
            await assign(log, f"y{partition}", Assignment(1, partition))
        first, second = await seek(log, "a0"), await seek(log, "b0")
        assert {first, second} == {Assignment(first.replica, 0), Assignment(first.replica, 1)}

    with_two_replicas(tmp_path, 2, test)


@pytest.mark.parametrize(("living", "taken"), [(["b0", "c0"], 0), (["b0"], 1), (["c0"], 0)])
def test_a_spare_replaces_a_straggler_only_if_no_other_holder_is_silent(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, living: list[str], taken: int
) -> None:
    """The straggler is b0. Its own silence, as behind a bad link, protects nobody."""
    monkeypatch.setattr(search, "would_do_well", AsyncMock(return_value=True))
    monkeypatch.setattr(rules, "MISSED_HEARTBEATS", 4 if taken else NEVER)
    monkeypatch.setattr(search.HeartbeatPoller, "poll", AsyncMock(return_value={*living}))

    class Asking(ReplacementRequests):
        def fault_of(self, member: Member | None) -> Fault | None:
            return Fault("hung", True) if member and member.node == "b0" else None

    async def test(log: Log) -> None:
        await assign(log, "b0", Assignment(0, 0))
        await assign(log, "c0", Assignment(0, 1))
        config = msgspec.structs.replace(config_of("a0"), replica=0)
        assignment, _ = await find_assignment(Registry(log), config, Asking())
        assert assignment == Assignment(0, taken)

    with_two_replicas(tmp_path, 2, test)


@pytest.mark.parametrize(("trouble", "is_new"), [("lossy", False), (None, False), (None, True)])
def test_a_spare_that_had_bad_links_to_the_log_too_leaves_a_lone_worker_in_its_place(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, trouble: str | None, is_new: bool
) -> None:
    """Its own trouble is over by the time that it hears the request, or was before it started."""
    looks, findings, watch = iter([trouble]), asyncio.Queue[bool](), fitness.LogTrouble()
    if not is_new:
        watch._seen_s -= 2 * NEVER

    async def noted(*given: Any) -> bool:
        findings.put_nowait(await fitness.would_do_well(*given))
        return False

    monkeypatch.setattr(search, "would_do_well", noted)
    monkeypatch.setattr(search.HeartbeatPoller, "poll", AsyncMock(return_value={"b0"}))
    monkeypatch.setattr(fitness.threads, "spin", lambda _: 1.0)
    monkeypatch.setattr(fitness, "LINGERS_S", NEVER)
    monkeypatch.setattr(search, "LogTrouble", lambda: watch)
    monkeypatch.setattr(links, "SLOW_ROUND_TRIP_S", NEVER)
    monkeypatch.setattr(links.LogLinkWatch, "trouble", lambda *_: next(looks, None))
    monkeypatch.setattr(ReplacementRequests, "fault_of", lambda *_: Fault("lossy", True))

    async def test(log: Log) -> None:
        await assign(log, "b0", Assignment(0, 0))
        config = msgspec.structs.replace(config_of("a0"), replica=0)
        seeking = asyncio.create_task(find_assignment(Registry(log), config))
        assert await findings.get() == (trouble is None and not is_new)
        seeking.cancel()

    with_two_replicas(tmp_path, 1, test)


@pytest.mark.parametrize("still_asks", [True, False])
def test_a_spare_whose_test_took_long_replaces_only_a_straggler_that_still_asks(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, still_asks: bool
) -> None:
    faults, calls = [Fault("hung", True)], asyncio.Semaphore(0)

    async def slowly(*_: object) -> bool:
        await asyncio.sleep(0.01)
        faults.append(faults[0] if still_asks else None)
        return True

    async def poll(_: object, nodes: list[str]) -> set[str]:
        calls.release()
        return set(nodes)

    monkeypatch.setattr(search, "would_do_well", slowly)
    monkeypatch.setattr(search, "REQUEST_LIFE_S", 0)
    monkeypatch.setattr(search.HeartbeatPoller, "poll", poll)
    monkeypatch.setattr(ReplacementRequests, "fault_of", lambda *_: faults[-1])

    async def test(log: Log) -> None:
        await assign(log, "b0", Assignment(0, 0))
        config = msgspec.structs.replace(config_of("a0"), replica=0)
        seeking = asyncio.create_task(find_assignment(Registry(log), config))
        await calls.acquire()
        standing_by = asyncio.create_task(calls.acquire())
        await asyncio.wait([seeking, standing_by], return_when=asyncio.FIRST_COMPLETED)
        assert len(faults) == 2
        assert seeking.cancel() != still_asks

    with_two_replicas(tmp_path, 1, test)


def test_a_spare_that_would_do_badly_leaves_a_dead_workers_place_to_others_at_first(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def is_sound(_: Log, config: WorkerConfig, *__: object) -> bool:
        return config.node != "a0"

    async def poll(*_: object) -> set[str]:
        nonlocal calls
        if (calls := calls + 1) == rules.MISSED_HEARTBEATS + 2:
            has_had_its_chance.set()
        return {"c0"}

    calls, has_had_its_chance = 0, asyncio.Event()
    monkeypatch.setattr(search, "would_do_well", is_sound)
    monkeypatch.setattr(search.HeartbeatPoller, "poll", poll)

    async def test(log: Log) -> None:
        await assign(log, "b0", Assignment(0, 0))
        await assign(log, "c0", Assignment(1, 0))
        seeking = asyncio.create_task(find_assignment(Registry(log), config_of("a0")))
        waiting = asyncio.create_task(has_had_its_chance.wait())
        await asyncio.wait([seeking, waiting], return_when=asyncio.FIRST_COMPLETED)
        assert not seeking.done()
        assert (await seeking)[0] == Assignment(0, 0)  # a bad worker is better than none

    with_two_replicas(tmp_path, 1, test)


@pytest.mark.parametrize(
    ("living", "slowness", "is_fit"), [("", 1.4, True), ("c0", 1.0, False), ("", 1.6, False)]
)
def test_a_spare_is_held_back_by_living_peers_and_by_being_slow_but_not_by_dead_peers(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, living: str, slowness: float, is_fit: bool
) -> None:
    """It reaches no peer and gets half a core. The other replica's machine has a slowness of 1."""
    findings = asyncio.Queue[bool]()

    async def noted(*given: Any) -> bool:
        findings.put_nowait(await fitness.would_do_well(*given))
        return False

    async def probe(addresses: Iterable[tuple[str, int]], *_: object) -> dict[str, str]:
        return {host: "cut off" for host, _ in addresses}

    monkeypatch.setattr(search, "would_do_well", noted)
    monkeypatch.setattr(search.HeartbeatPoller, "poll", AsyncMock(return_value={living}))
    monkeypatch.setattr(rules, "MISSED_HEARTBEATS", NEVER)
    monkeypatch.setattr(fitness.threads, "spin", lambda _: 0.5)
    monkeypatch.setattr(fitness, "slowness", lambda _: slowness)
    monkeypatch.setattr(links, "SLOW_ROUND_TRIP_S", NEVER)
    monkeypatch.setattr(links, "probe", probe)

    async def test(log: Log) -> None:
        await set_member(Registry(log), 1, 0, Member("d0", "x", ("d", 1), ("d", 2), slowness=1), 0)
        await assign(log, "b0", Assignment(0, 0))
        await assign(log, "c0", Assignment(0, 1))
        config = msgspec.structs.replace(config_of("a0"), replica=0)
        seeking = asyncio.create_task(find_assignment(Registry(log), config))
        assert await findings.get() == is_fit
        seeking.cancel()

    with_two_replicas(tmp_path, 2, test)


@pytest.mark.parametrize("is_open", [True, False])
def test_a_late_spare_takes_a_new_assignment_from_a_machine_that_serves_until_the_handover(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_open: bool
) -> None:
    calls = asyncio.Semaphore(0)

    async def poll(_: object, nodes: list[str]) -> set[str]:
        calls.release()
        return set(nodes)

    monkeypatch.setattr(search, "would_do_well", AsyncMock(return_value=True))
    monkeypatch.setattr(search.HeartbeatPoller, "poll", poll)

    async def test(log: Log) -> None:
        registry, design = Registry(log), Design(1, 1, "another", 4)
        topology = await change_topology(registry, lambda old: old.with_successors(design))
        for replica, node in enumerate(["b0", "c0", "b1"]):
            await assign(log, node, Assignment(replica, 0))
        if not is_open:
            await machine_plan.close_plan(registry, topology)
        seeking = asyncio.create_task(seek(log, "a0"))
        if is_open:
            assert await seeking == Assignment(2, 0)
        else:
            async with asyncio.timeout(60):
                for _ in range(3):
                    await calls.acquire()
            assert seeking.cancel()

    with_two_replicas(tmp_path, 1, test)


def test_a_worker_whose_answers_the_log_delays_is_not_taken_for_silent(tmp_path: Path) -> None:
    async def test(log: Log) -> None:
        def answer_late(call: Message) -> None:
            later = asyncio.get_running_loop().call_later
            later(1.2 * rules.HEARTBEAT_S, log.publish, call.reply, b"a0")

        poller = search.HeartbeatPoller(log)
        with poller.listening(), log.subscription("workers.roll.*", answer_late):
            assert {"a0"} in [await poller.poll(["a0"]) for _ in range(3)]

    with_two_replicas(tmp_path, 1, test)


@pytest.mark.parametrize(("name", "replicas"), [("worker-0", {0, 1}), ("spare-0", {0, 1, 2})])
def test_an_idle_node_takes_over_only_in_the_replicas_that_it_is_deleted_with(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str, replicas: set[int]
) -> None:
    async def note_called(_: object, nodes: list[str]) -> None:
        called.update(nodes)
        raise EOFError

    cluster, run = (
        ClusterOptions(replicas=2, spares=1).lay_out(range(1, 9)),
        RunFolder(tmp_path / "run"),
    )
    programs.prepare(cluster.settings_of(cluster.node(name)), run, tmp_path / "data")
    config = msgspec.json.decode((run.path / "worker.json").read_bytes(), type=WorkerConfig)
    called: set[str] = set()
    monkeypatch.setattr(search.HeartbeatPoller, "poll", note_called)

    async def test(log: Log) -> None:
        await change_topology(
            Registry(log), lambda old: old.with_successors(Design(1, 1, "new", 4))
        )
        for replica in range(3):
            await assign(log, f"x{replica}", Assignment(replica, 0))
        with pytest.RaisesGroup(EOFError):
            await find_assignment(Registry(log), config)

    with_two_replicas(tmp_path / "log", 1, test)
    assert called == {
        f"x{replica}" for replica in replicas
    }  # it replaces none that it did not call


def test_of_two_silent_holders_only_one_whose_port_is_open_is_given_extra_calls(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(search, "would_do_well", AsyncMock(return_value=True))
    monkeypatch.setattr(rules, "MISSED_HEARTBEATS", 2)
    monkeypatch.setattr(rules.Heartbeats, "_enough", NEVER)

    async def test(log: Log) -> None:
        with socket.create_server(("127.0.0.1", 0)) as stalled, socket.socket() as closed:
            closed.bind(("127.0.0.1", 0))
            for replica, port in enumerate([stalled, closed]):
                member = Member(f"x{replica}", "x", port.getsockname(), port.getsockname())
                assert await set_member(Registry(log), replica, 0, member, 0)
            assert await seek(log, "a0") == Assignment(1, 0)

    with_two_replicas(tmp_path, 1, test)


@pytest.mark.parametrize(("workers", "is_fit"), [(3, True), (20, False)])
def test_a_former_straggler_is_the_last_choice_for_a_large_replica(
    monkeypatch: pytest.MonkeyPatch, workers: int, is_fit: bool
) -> None:
    monkeypatch.setattr(fitness, "_is_slow", lambda *_: False)
    for name in "_could_not_load", "_is_farther_from_log":
        monkeypatch.setattr(fitness, name, AsyncMock(return_value=False))
    monkeypatch.setattr(links, "probe", AsyncMock(return_value={}))
    successor = Member("b0", "x", ("b", 1), ("b", 2), 0, 1, "hung", "a0")
    living = Membership({(0, partition): successor for partition in range(1, workers)}, {})
    given = config_of("a0"), Assignment(0, 0), living, None, fitness.LogTrouble()
    assert asyncio.run(fitness.would_do_well(AsyncMock(), *given)) == is_fit
