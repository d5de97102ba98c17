"""Workers' watches on a real log. Each host is another address of the loopback network."""

import asyncio
import socket
import threading
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from graphtide.metadata.membership import Assignment, Member
from graphtide.metadata.worker_faults import Fault
from graphtide.node.worker.priority import DataflowThread
from graphtide.node.worker.restore import Loading
from graphtide.node.worker.stragglers import diagnosis, links, loading, messages, watch
from graphtide.node.worker.stragglers.diagnosis import FaultTracker, Vitals
from graphtide.node.worker.stragglers.messages import ReplacementRequests, answering_with_vitals
from graphtide.node.worker.stragglers.watch import StragglerWatch
from tests.log.rig import LogCluster
from tests.node.worker.stragglers.test_diagnosis import STARVED

pytestmark = pytest.mark.usefixtures("apart_from_earlier_threads")

CLOSED_PORT = 1
MEMBERS = {
    (0, index): Member(f"w{index}", f"i{index}", (host, CLOSED_PORT), (host, CLOSED_PORT))
    for index, host in enumerate(["127.0.0.2", "127.0.0.3", "127.0.0.4"])
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LogCluster(tmp_path_factory.mktemp("log"), sequencers=False) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def hurried(monkeypatch):
    monkeypatch.setattr(diagnosis, "NAMED_AFTER_S", 0.2)
    monkeypatch.setattr(diagnosis, "REPLACED_AFTER_S", 0.5)
    for module in watch, loading:
        monkeypatch.setattr(module, "LOOK_EVERY_S", 0.1)


@pytest.fixture(autouse=True)
def new_incarnations(monkeypatch, request):
    """An earlier test's last request may still be on its way."""
    for key, member in MEMBERS.items():
        incarnation = f"{member.incarnation} of {request.node.name}"
        monkeypatch.setitem(MEMBERS, key, replace(member, incarnation=incarnation))


def ownership_of(index):
    assignment = Assignment(0, index)
    return SimpleNamespace(assignment=assignment, member=MEMBERS[assignment.key], members=MEMBERS)


def request_of(cluster, index, start):
    """Why that worker asks to be replaced, once the watches that `start` makes are running."""

    async def run():
        requests = ReplacementRequests()
        async with cluster.connected() as log, asyncio.TaskGroup() as tasks:
            with requests.listening(log):
                running = list(map(tasks.create_task, start(log)))
                async with asyncio.timeout(60):
                    while not (fault := requests.fault_of(MEMBERS[0, index])):  # noqa: ASYNC110
                        await asyncio.sleep(0.05)
                for task in running:
                    task.cancel()
        return fault

    return asyncio.run(run())


class Connection:
    """One whose sender has to repeat so many of every ten segments."""

    family = socket.AF_INET

    def __init__(self, resent):
        self._resent, self._looks = resent, 0

    def getsockopt(self, *_):
        self._looks += 1
        counts = links.LinkCounts(0, 0, 500, self._resent * self._looks, 10 * self._looks)
        return links._TCP_INFO.pack(*counts)


def watch_of(log, index, *, resent_to_first=0, **measured):
    connections = {peer: Connection(resent_to_first * (peer == 0)) for peer in {0, 1, 2} - {index}}
    epochs = SimpleNamespace(joined=1, peers=list(connections), connections=connections)
    vitals = Vitals(node=f"w{index}", lag_s=5.0, **measured)
    meter = SimpleNamespace(run=asyncio.Event().wait, vitals=lambda _: vitals)
    met = SimpleNamespace(missing=[])
    return StragglerWatch(log, ownership_of(index), epochs, met, meter, 3, "token").run()


def test_a_worker_is_told_of_losses_that_only_its_peers_can_count(cluster):
    def start(log):
        return [watch_of(log, index, resent_to_first=2) for index in range(3)]

    assert request_of(cluster, 0, start) == Fault("lossy", True)


def test_a_worker_whose_only_bad_links_are_to_the_log_asks_to_be_replaced(cluster):
    class Lossy:
        def __init__(self, log):
            self._log, self.sockets = log, [Connection(2) for _ in cluster.urls]

        def __getattr__(self, name):
            return getattr(self._log, name)

    def start(log):
        return [watch_of(Lossy(log), 0, idle_lag_s=5.0), watch_of(log, 1), watch_of(log, 2)]

    assert request_of(cluster, 0, start) == Fault("lossy", True)


@pytest.mark.parametrize("hears_witnesses", [True, False])
def test_a_starved_worker_is_named_and_never_asks_to_be_replaced(
    cluster, monkeypatch, hears_witnesses
):
    if not hears_witnesses:
        monkeypatch.setattr(messages, "ANSWER_TIMEOUT_S", -60.0)
    verdicts, requests, note = [], [], FaultTracker.note

    def noted(verdict, fault, *rest):
        note(verdict, fault, *rest)
        verdicts.extend(filter(None, [verdict.fault]))

    async def run():
        async with asyncio.timeout(60), cluster.connected() as log, asyncio.TaskGroup() as tasks:
            watches = watch_of(log, 0, **STARVED), watch_of(log, 1), watch_of(log, 2)
            running = list(map(tasks.create_task, watches))
            while len(verdicts) < 15:  # noqa: ASYNC110 - three times what any other fault is given
                await asyncio.sleep(0.05)
            for task in running:
                task.cancel()

    monkeypatch.setattr(FaultTracker, "note", noted)
    monkeypatch.setattr(messages, "request_replacement", lambda *each: requests.append(each))
    asyncio.run(run())
    assert (set(verdicts), requests) == ({Fault("starved", False)}, [])


def test_a_lone_worker_does_not_wait_for_witnesses_from_a_replica_that_has_retired(cluster):
    ownership = ownership_of(0)
    ownership.members = {(0, 0): MEMBERS[0, 0], (1, 0): MEMBERS[0, 1]}
    epochs, met = SimpleNamespace(joined=1, peers=[], connections={}), SimpleNamespace(missing=[])
    vitals = Vitals(node="w0", lag_s=5.0, is_hung=True)
    meter = SimpleNamespace(run=asyncio.Event().wait, vitals=lambda _: vitals)

    def start(log):
        return [StragglerWatch(log, ownership, epochs, met, meter, 1, "", {1}.__contains__).run()]

    assert request_of(cluster, 0, start).cause == "hung"


def test_a_worker_that_cannot_load_and_reaches_no_living_peer_asks_to_be_replaced(cluster):
    async def watch_beside_a_living_peer(log):
        own, failing, verdict = ownership_of(0), Loading(failures=1), FaultTracker(3, 0.0)
        assert not await loading._is_cut_off(log, own, "token")  # they are down
        with answering_with_vitals(log, "w1", lambda: Vitals(node="w1")):
            await loading.watch_loading(log, own, failing, DataflowThread(), verdict, "token")

    fault = request_of(cluster, 0, lambda log: [watch_beside_a_living_peer(log)])
    assert fault == Fault("cut off", True)


def test_a_worker_whose_thread_hangs_before_it_has_loaded_asks_to_be_replaced(cluster):
    thread, is_thawed = DataflowThread(), threading.Event()
    thread.submit(is_thawed.wait)

    def start(log):
        return [
            loading.watch_loading(log, ownership_of(0), Loading(), thread, FaultTracker(3, 0), "")
        ]

    try:
        assert request_of(cluster, 0, start) == Fault("hung", True)
    finally:
        is_thawed.set()


def test_a_worker_that_reaches_its_peers_and_never_its_snapshot_is_named(cluster, monkeypatch):
    monkeypatch.setattr(links, "probe", AsyncMock(return_value={"127.0.0.3": None}))
    own, failing, verdict = ownership_of(0), Loading(failures=100), FaultTracker(3, 0.0)

    async def watch_beside_a_living_peer():
        async with cluster.connected() as log:
            with answering_with_vitals(log, "w1", lambda: Vitals(node="w1")):
                watching = loading.watch_loading(log, own, failing, DataflowThread(), verdict, "")
                running = asyncio.create_task(watching)
                async with asyncio.timeout(60):
                    while not verdict.fault:  # noqa: ASYNC110
                        await asyncio.sleep(0.05)
                running.cancel()

    asyncio.run(watch_beside_a_living_peer())
    assert verdict.fault == Fault("cannot load", False)
