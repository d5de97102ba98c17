"""Nodes' failures in the middle of a run, one at a time, to time how long the cluster takes."""

import math
import shutil
import signal
import threading
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import msgspec

from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local import commands as local
from graphtide.cluster.local import processes
from graphtide.cluster.local.processes import send_signal
from graphtide.cluster.status import NodeStatus
from graphtide.protocol.errors import ClusterError
from graphtide_lab.faults import disks
from graphtide_lab.faults.background import in_background
from graphtide_lab.faults.network import Network
from graphtide_lab.runners.bench.board import Clock
from graphtide_lab.workloads.choices import Blow, Handicap, Victim

PATIENCE_S = 120.0
POLL_S = 1.0
DELAY_S = 0.3
STOPS_AND_RUNS_S = {Handicap.STALL: (3.0, 3.0), Handicap.SLOW: (0.09, 0.01)}


@dataclass(frozen=True)
class PlannedOutage:
    victim: Victim
    blow: Blow | Handicap
    at_second: float  # on the run's clock
    down_seconds: float
    worker: int = 0  # which one, if a worker is the victim
    only_paused: frozenset[str] = frozenset()  # nodes that get a pause in place of the blow
    workers: int = 1  # how many at once, from `worker` on


class Outage(msgspec.Struct):
    """What was done, with times on the run's clock."""

    victim: Victim
    blow: str  # or handicap
    node: str  # or several
    led: list[str]  # a log node is seldom just the one thing that it was chosen for
    began: float
    ended: float  # the replacement was started, or the node was woken
    healthy: float = math.inf  # when the cluster's status next said so
    audit_failures: int = 0  # that its worker had counted, and that a restart forgets

    @property
    def was_restarted(self) -> bool:
        return self.blow in (Blow.KILL, Blow.WIPE, Blow.REWIND)


@contextmanager
def sabotage(
    faults: Sequence[PlannedOutage],
    folder: Path,
    clock: Clock,
    report: Callable[[str], None],
    network: Network | None = None,
) -> Iterator[Future[list[Outage]]]:
    """Inflict the faults from a thread. When the block is left, no node is down or will be."""
    saboteur = _Saboteur(ClusterFolder.at(folder), clock, report, network)
    with ThreadPoolExecutor(1) as thread:
        try:
            yield thread.submit(saboteur.inflict_all, faults)
        finally:
            saboteur.called_off.set()


class _Saboteur:
    """Begins no fault until the cluster is healthy after the last, and stops if it never is."""

    def __init__(
        self,
        folder: ClusterFolder,
        clock: Clock,
        report: Callable[[str], None],
        network: Network | None,
    ) -> None:
        self.called_off = threading.Event()
        self._folder = folder
        self._clock = clock
        self._report = report
        self._network = network

    def inflict_all(self, faults: Sequence[PlannedOutage]) -> list[Outage]:
        outages = []
        for fault in faults:
            if self.called_off.wait(fault.at_second - self._clock.now()):
                break
            outages.append(self._inflict(fault, self._await_victims(fault)))
            if not self._becomes_healthy():
                break
            outages[-1].healthy = self._clock.now()
        return outages

    def _becomes_healthy(self) -> bool:
        awaited = Counter[str]()
        for _ in self._polls():
            if (amiss := local.status(self._folder.path).amiss) is None:
                return True
            awaited[amiss] += 1
        for amiss, times in awaited.most_common():
            self._report(f"no more faults: status was waiting for {amiss}, {times} times")
        return False

    def _await_victims(self, fault: PlannedOutage) -> list[NodeStatus]:
        for _ in self._polls():
            if nodes := _choose(fault, local.status(self._folder.path).nodes):
                return nodes
        raise ClusterError(f"no node says that it is the {fault.victim}")

    def _polls(self) -> Iterator[None]:
        deadline = self._clock.now() + PATIENCE_S
        yield
        while self._clock.now() < deadline and not self.called_off.wait(POLL_S):
            yield

    def _inflict(self, fault: PlannedOutage, nodes: list[NodeStatus]) -> Outage:
        blow = Blow.PAUSE if nodes[0].name in fault.only_paused else fault.blow
        names, began = " and ".join(node.name for node in nodes), self._clock.now()
        self._report(f"{blow} {names}, as the {fault.victim}, for {fault.down_seconds:g} s")
        with ExitStack() as stack:
            for node in nodes:
                stack.enter_context(
                    self._struck(node.name, blow)
                    if isinstance(blow, Blow)
                    else self._handicapped(node.name, blow)
                )
            self.called_off.wait(fault.down_seconds)
            ended = self._clock.now()
        failures = sum(node.worker.audit_failures for node in nodes if node.worker)
        return Outage(
            fault.victim, blow, names, nodes[0].leads, began, ended, audit_failures=failures
        )

    @contextmanager
    def _struck(self, node: str, blow: Blow) -> Iterator[None]:
        run, disk = self._folder.run(node), self._folder.data(node)
        old_disk, targets = self._folder.path / f"old-disk-of-{node}", processes.node_processes(run)
        send_signal(targets, signal.SIGKILL if blow in (Blow.KILL, Blow.WIPE) else signal.SIGSTOP)
        if blow is Blow.REWIND:
            disks.copy(disk, old_disk)
            send_signal(targets, signal.SIGCONT)
        yield
        if blow in (Blow.WIPE, Blow.REWIND):
            send_signal(processes.node_processes(run), signal.SIGKILL)
            processes.stop([run])
            shutil.rmtree(disk)
        if blow is Blow.REWIND:
            old_disk.rename(disk)
        if blow is Blow.PAUSE:
            send_signal(targets, signal.SIGCONT)
        else:
            local.start_node(self._folder.path, node)

    def _handicapped(self, node: str, handicap: Handicap) -> AbstractContextManager[object]:
        if not handicap.needs_network:
            return in_background(partial(self._stop_and_go, node, *STOPS_AND_RUNS_S[handicap]))
        assert self._network is not None
        if handicap is Handicap.CUT:
            return self._network.unplugged(node)
        is_cut = handicap is Handicap.CUT_FROM_LOG
        return self._network.degraded(node, 0.0 if is_cut else DELAY_S, lambda: is_cut)

    def _stop_and_go(self, node: str, stop_s: float, run_s: float, over: threading.Event) -> None:
        targets = processes.node_processes(self._folder.run(node))
        while not over.is_set():
            send_signal(targets, signal.SIGSTOP)
            over.wait(stop_s)
            send_signal(targets, signal.SIGCONT)
            over.wait(run_s)


def _choose(fault: PlannedOutage, nodes: list[NodeStatus]) -> list[NodeStatus]:
    """Of several shard leaders, one that does not also lead the order stream, if there is one."""
    if fault.victim is Victim.WORKER:
        return [node for node in nodes if "worker" in node.roles][fault.worker :][: fault.workers]
    lead = fault.victim.removesuffix("-leader")
    leaders = [node for node in nodes if any(each.startswith(lead) for each in node.leads)]
    return sorted(leaders, key=lambda node: ("order" in node.leads, "sequencer" in node.leads))[:1]
