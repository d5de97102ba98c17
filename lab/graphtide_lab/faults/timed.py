"""Nodes' failures in the middle of a run, one at a time, to time how long the cluster takes."""

import math
import shutil
import signal
import threading
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import msgspec

from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local import commands as local
from graphtide.cluster.local import processes
from graphtide.cluster.local.processes import send_signal
from graphtide.cluster.status import NodeStatus
from graphtide.protocol.errors import ClusterError
from graphtide_lab.faults import disks
from graphtide_lab.runners.bench.board import Clock
from graphtide_lab.workloads.choices import Blow, Victim

PATIENCE_S = 120.0
POLL_S = 1.0


@dataclass(frozen=True)
class Fault:
    victim: Victim
    blow: Blow
    at_second: float  # on the run's clock
    down_seconds: float
    worker: int = 0  # which one, if a worker is the victim
    only_paused: frozenset[str] = frozenset()  # nodes that get a pause in place of the blow


class Outage(msgspec.Struct):
    """What was done, with times on the run's clock."""

    victim: Victim
    blow: Blow
    node: str
    led: list[str]  # a log node is seldom just the one thing that it was chosen for
    began: float
    ended: float  # the replacement was started, or the node was woken
    healthy: float = math.inf  # when the cluster's status next said so
    audit_failures: int = 0  # that its worker had counted, and that a restart forgets


@contextmanager
def sabotage(
    faults: Sequence[Fault], folder: Path, clock: Clock, report: Callable[[str], None]
) -> Iterator[Future[list[Outage]]]:
    """Inflict the faults from a thread. When the block is left, no node is down or will be."""
    saboteur = _Saboteur(ClusterFolder.at(folder), clock, report)
    with ThreadPoolExecutor(1) as thread:
        try:
            yield thread.submit(saboteur.inflict_all, faults)
        finally:
            saboteur.called_off.set()


class _Saboteur:
    """Begins no fault until the cluster is healthy after the last, and stops if it never is."""

    def __init__(self, folder: ClusterFolder, clock: Clock, report: Callable[[str], None]) -> None:
        self.called_off = threading.Event()
        self._folder = folder
        self._clock = clock
        self._report = report

    def inflict_all(self, faults: Sequence[Fault]) -> list[Outage]:
        outages = []
        for fault in faults:
            if self.called_off.wait(fault.at_second - self._clock.now()):
                break
            outages.append(self._inflict(fault, self._await_victim(fault)))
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

    def _await_victim(self, fault: Fault) -> NodeStatus:
        for _ in self._polls():
            if node := _choose(fault, local.status(self._folder.path).nodes):
                return node
        raise ClusterError(f"no node says that it is the {fault.victim}")

    def _polls(self) -> Iterator[None]:
        deadline = self._clock.now() + PATIENCE_S
        yield
        while self._clock.now() < deadline and not self.called_off.wait(POLL_S):
            yield

    def _inflict(self, fault: Fault, node: NodeStatus) -> Outage:
        blow = Blow.PAUSE if node.name in fault.only_paused else fault.blow
        self._report(f"{blow} {node.name}, as the {fault.victim}, for {fault.down_seconds:g} s")
        run, disk = self._folder.run(node.name), self._folder.data(node.name)
        old_disk = self._folder.path / "old-disk"
        targets, began = processes.node_processes(run), self._clock.now()
        send_signal(targets, signal.SIGKILL if blow in (Blow.KILL, Blow.WIPE) else signal.SIGSTOP)
        if blow is Blow.REWIND:
            disks.copy(disk, old_disk)
            send_signal(targets, signal.SIGCONT)
        self.called_off.wait(fault.down_seconds)
        if blow in (Blow.WIPE, Blow.REWIND):
            send_signal(processes.node_processes(run), signal.SIGKILL)
            processes.stop([run])
            shutil.rmtree(disk)
        if blow is Blow.REWIND:
            old_disk.rename(disk)
        ended = self._clock.now()
        if blow is Blow.PAUSE:
            send_signal(targets, signal.SIGCONT)
        else:
            local.start_node(self._folder.path, node.name)
        failures = node.worker.audit_failures if node.worker else 0
        return Outage(
            fault.victim, blow, node.name, node.leads, began, ended, audit_failures=failures
        )


def _choose(fault: Fault, nodes: list[NodeStatus]) -> NodeStatus | None:
    """Of several shard leaders, one that does not also lead the order stream, if there is one."""
    if fault.victim is Victim.WORKER:
        return [node for node in nodes if "worker" in node.roles][fault.worker]
    lead = fault.victim.removesuffix("-leader")
    leaders = [node for node in nodes if any(each.startswith(lead) for each in node.leads)]
    return min(
        leaders, key=lambda node: ("order" in node.leads, "sequencer" in node.leads), default=None
    )
