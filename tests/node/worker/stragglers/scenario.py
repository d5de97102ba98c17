"""What `test_cluster` runs in a sandbox: one fault after another, under load.

Its arguments are a folder, the workers and the replicas, and the names of the faults.
"""

import os
import random
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path

from graphtide.cluster.local.options import ClusterOptions
from graphtide.cluster.status import ClusterStatus
from graphtide.metadata.membership import Assignment
from graphtide.node.worker.stragglers.diagnosis import REPLACED_AFTER_S
from graphtide_lab.checkers.black_box.case import Case
from graphtide_lab.checkers.black_box.judge import judge
from graphtide_lab.checkers.black_box.record import Fault
from graphtide_lab.faults.background import in_background
from graphtide_lab.faults.network import Way
from graphtide_lab.faults.of_links import LARGEST_PACKET_BYTES, LOSS
from graphtide_lab.faults.of_processes import run_in_slices
from graphtide_lab.faults.scenarios import Load, Scenario
from graphtide_lab.runners.chaos.recording import Clients, prepare
from graphtide_lab.runners.chaos.stage import Stage
from tests.sandboxed_rig import POLL_S, Rig

LOAD = Load(residents=2, batches_per_s=20, reads_per_s=30, ballast_updates=50)
LIMIT_S = 60
COUNTED_TIMEOUT_S = 1.0  # a read that was given this long may not fail; half of all reads are
ASSIGNMENT = Assignment(0, 1)  # not partition 0, which `status` used to blame for everything
OVERLOAD, SHARING, STARVE = "overload", "sharing", "starve"


@contextmanager
def cut(rig: Rig, victim: str, both_ways: bool = True) -> Iterator[None]:
    others = [node for node in rig.config.shape.assignments() if node != victim]
    rig.network.cut(others, [victim])
    if both_ways:
        rig.network.cut([victim], others)
    yield
    rig.network.heal()


def starved(rig: Rig, victim: str) -> AbstractContextManager[None]:
    def starve(over: threading.Event) -> None:
        while not over.is_set():
            run_in_slices([each.pid for each in rig.processes(victim)])

    return in_background(starve)


def lossy(rig: Rig, victim: str) -> AbstractContextManager[None]:
    rng = random.Random(0)
    return rig.network.degraded(victim, 0.0, lambda: rng.random() < LOSS)


def narrow(rig: Rig, victim: str) -> AbstractContextManager[None]:
    """The victim's own connections show nothing: it only fails to get its peers' large packets."""
    others = rig.config.shape.assignments().keys() - {victim}
    return rig.network.harmed(
        victim, others, 0.0, lambda p: len(p) > LARGEST_PACKET_BYTES, Way.RECEIVED
    )


def deaf(rig: Rig, victim: str) -> AbstractContextManager[None]:
    """It loses much of its peers' data, and none of their acknowledgements."""
    others, rng = rig.config.shape.assignments().keys() - {victim}, random.Random(0)

    def is_lost(packet: bytes) -> bool:
        return len(packet) > 1000 and rng.random() < 0.4

    return rig.network.harmed(victim, others, 0.0, is_lost, Way.RECEIVED)


def far_from_log(rig: Rig, victim: str) -> AbstractContextManager[None]:
    return rig.network.harmed(victim, rig.config.shape.log_names(), 0.4, lambda _: False)


STRAGGLERS = {  # with what `status` may call each
    "cut": (cut, {"cut off"}),
    "one-way": (lambda rig, victim: cut(rig, victim, both_ways=False), {"cut off"}),
    "delay": (lambda rig, victim: rig.network.degraded(victim, 0.3, lambda: False), {"delayed"}),
    "loss": (lossy, {"lossy", "delayed", "cut off"}),
    "narrow": (narrow, {"cut off", "lossy"}),
    "deaf": (deaf, {"lossy", "cut off", "delayed"}),
    "far": (far_from_log, {"delayed"}),
}


def holders(status: ClusterStatus) -> dict[Assignment, str]:
    workers = (node.worker for node in status.nodes if node.worker)
    return {worker.assignment: worker.node for worker in workers if worker.assignment}


def await_status(rig: Rig, condition: Callable[[ClusterStatus], object]) -> ClusterStatus:
    """The status that met the condition. Another may lack a worker that was slow to answer."""
    deadline_s = time.monotonic() + LIMIT_S
    while not condition(status := rig.status()):
        assert time.monotonic() < deadline_s, (status.amiss, status.warnings)
        time.sleep(POLL_S)
    return status


def settled(rig: Rig) -> dict[Assignment, str]:
    return holders(await_status(rig, lambda status: status.amiss is None))


def straggle(rig: Rig, name: str) -> Fault:
    """It is named, and nothing else is. Its replica is fresh again while the fault goes on."""
    (harm, causes), before = STRAGGLERS[name], settled(rig)
    [spare] = rig.config.shape.assignments().keys() - before.values()
    rig.kill([spare])  # or it might take over between two looks at the status
    victim, began, named = before[ASSIGNMENT], time.monotonic(), {}

    def is_replaced(status: ClusterStatus) -> bool:
        for node in status.nodes:
            if node.worker and node.worker.fault and node.worker.fault.peer is None:
                named.setdefault((node.name, node.worker.fault.cause), time.monotonic() - began)
                assert any(node.problem in warning for warning in status.warnings)
        workers = [node.worker for node in status.nodes if node.worker and node.name != victim]
        return sum(bool(each.assignment) and not each.stale for each in workers) == len(before)

    with harm(rig, victim):
        await_status(rig, lambda status: is_replaced(status) or named)
        rig.start([spare])
        await_status(rig, is_replaced)
    undone = time.monotonic()
    print(f"{name}: named after {named}, fresh after {undone - began:.1f} s", flush=True)
    assert {node for node, _ in named} == {victim}
    assert {cause for _, cause in named} <= causes
    after = settled(rig)
    assert {assignment for assignment in before if after[assignment] != before[assignment]} == {
        ASSIGNMENT
    }
    return Fault(name, began, began, undone, time.monotonic())


def starve(rig: Rig) -> Fault:
    """It is named, and keeps its place beside a spare that is well."""
    before, began = settled(rig), time.monotonic()
    with starved(rig, victim := before[ASSIGNMENT]):
        await_status(rig, lambda status: f"{victim}, which is starved" in str(status.warnings))
        time.sleep(2 * REPLACED_AFTER_S)
    undone = time.monotonic()
    assert settled(rig) == before
    return Fault(STARVE, began, began, undone, time.monotonic())


def overload(rig: Rig) -> None:
    """All are starved at once, beside a spare that is well."""
    before = settled(rig)
    with ExitStack() as stack:
        for node in before.values():
            stack.enter_context(starved(rig, node))
        await_status(
            rig,
            lambda status: any(
                n.worker.stale for n in status.nodes if n.name in before.values() and n.worker
            ),
        )
        time.sleep(3 * REPLACED_AFTER_S)
    assert settled(rig) == before


def share_a_machine(rig: Rig) -> Fault:
    """The only spare is on a machine of replica 0, and replica 1 loses one. That comes back."""
    before = settled(rig)
    lost, began = before[Assignment(1, 0)], time.monotonic()
    rig.kill([lost])
    await_status(rig, lambda status: status.shared_machines)
    rig.start([lost])
    undone = time.monotonic()
    await_status(rig, lambda status: not status.shared_machines)
    print(f"moved out {time.monotonic() - undone:.1f} s after the return", flush=True)
    assert settled(rig) == before
    return Fault(SHARING, began, began, undone, time.monotonic())


def main(folder: Path, workers: int, replicas: int, names: list[str]) -> None:
    options = ClusterOptions(workers=workers, replicas=replicas, spares=1, cores=1)
    lodgers = {"spare-0": "worker-0"} if SHARING in names else {}
    rig = Rig(folder / "cluster", options, True, lodgers)
    os.environ["GRAPHTIDE_TOKEN"], urls = rig.access.token, rig.access.urls
    prepare(folder, Scenario(LOAD.clients, workload="witnessed", warm_up_s=0, load=LOAD, urls=urls))
    stage = Stage(folder, "faults")
    with rig.running(), Clients(stage, rig.client_prefixes).recording():
        for name in names:
            if name == OVERLOAD:
                overload(rig)
            elif name == STARVE:
                stage.recorder.add(starve(rig))
            else:
                stage.recorder.add(share_a_machine(rig) if name == SHARING else straggle(rig, name))
    check(Case(folder), replicas)


def check(case: Case, replicas: int) -> None:
    """Clients also make reads that are meant to time out, such as of a write 0.3 s old."""
    verdict, record = judge(case), case.record
    print(*verdict.costs, verdict.evidence, sep="\n")
    assert verdict.broken == [], verdict.violations
    failed = [each for each in record.failed_reads if each.timeout_s >= COUNTED_TIMEOUT_S]
    marked = [read for read in record.reads if read.stale.any()]
    for fault in record.faults if replicas > 1 else []:
        assert case.write_gap_s(fault.began, fault.whole) <= 2
        assert not [each for each in marked if fault.began < each.began < fault.whole]
        assert not [each for each in failed if fault.began < each.ended < fault.whole]


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4:])
