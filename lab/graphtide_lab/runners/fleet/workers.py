"""What the workers say of themselves: their audits, snapshots, memory and phases during a run."""

import asyncio
from collections.abc import Callable, Iterator
from statistics import fmean

import msgspec

from graphtide.log.connection import connected
from graphtide.log.registry import Registry
from graphtide.metadata.topology import read_topology
from graphtide.metadata.worker_status import MEMORY, WorkerStatus, gather_status
from graphtide.metadata.worker_totals import PhaseTime
from graphtide.protocol.access import Access
from graphtide_lab.runners.bench import figures

_ANSWER_TIMEOUT_S = 1.0


class WorkerRun(msgspec.Struct):
    """One worker's part in a run, warm-up included."""

    node: str
    host: str
    windows: int
    audits: int  # counted among the most recent, which are all that a worker keeps
    snapshots: int
    sent_bytes: int  # to its peers
    resident_bytes: int  # at the end
    memory_fullness: float
    mean_window: dict[str, PhaseTime]  # without its rest
    dataflow_cores: float = 0.0
    upkeep_cores: float = 0.0  # the rest of its process: reads, the log's feed, and all watching

    @property
    def own_s(self) -> float:
        """How long its mean window took, less what it waited for peers."""
        return sum(each.wall_s - each.peer_wait_s for each in self.mean_window.values())


def ask_every_assignment(cluster: Access, timeout_s: float) -> list[WorkerStatus] | None:
    """None unless the holder of every serving assignment is heard from in time."""

    async def ask() -> list[WorkerStatus]:
        heard = dict[str, WorkerStatus]()
        async with asyncio.timeout(timeout_s), connected(cluster) as log:
            serving = (await read_topology(Registry(log))).serving
            assignments = {(each.number, part) for each in serving for part in range(each.workers)}
            while assignments - {each.assignment.key for each in heard.values() if each.assignment}:
                answers = await gather_status(log, None, _ANSWER_TIMEOUT_S)
                heard |= {each.incarnation: each for each in answers}
        return list(heard.values())

    try:
        return asyncio.run(ask())
    except TimeoutError:
        return None


def _cores(old: WorkerStatus, new: WorkerStatus, cpu_s: Callable[[WorkerStatus], float]) -> float:
    def age_s(status: WorkerStatus) -> float:
        return sum(each.wall_s for each in status.phases.totals.values()) + status.phases.current_s

    return round((cpu_s(new) - cpu_s(old)) / max(age_s(new) - age_s(old), 1e-3), 3)


def runs_between(before: list[WorkerStatus], after: list[WorkerStatus]) -> list[WorkerRun]:
    """Of the workers that held an assignment both times."""
    earlier = {each.incarnation: each for each in before if each.assignment}
    return [
        WorkerRun(
            node=new.node,
            host=new.host,
            windows=new.counters.windows - old.counters.windows,
            audits=len(set(new.audits) - set(old.audits)),
            snapshots=new.snapshots_saved - old.snapshots_saved,
            sent_bytes=new.traffic.sent_bytes - old.traffic.sent_bytes,
            resident_bytes=new.resident_bytes,
            memory_fullness=new.fullness.get(MEMORY, 0.0),
            mean_window=figures.dataflow([(old, new)]).mean_window,
            dataflow_cores=_cores(old, new, lambda each: sum(each.thread_cpu_s)),
            upkeep_cores=_cores(old, new, lambda each: each.cpu_s - sum(each.thread_cpu_s)),
        )
        for new in after
        if (old := earlier.get(new.incarnation)) and new.assignment
    ]


def worker_figures(workers: list[WorkerRun]) -> Iterator[tuple[str, str]]:
    """Rows of the report: the mean worker beside the slowest."""
    slowest = max(workers, key=lambda each: each.own_s)

    def both(figure: Callable[[WorkerRun], float], form: str) -> str:
        return f"{fmean(map(figure, workers)):{form}}, and {figure(slowest):{form}}"

    yield (
        "workers",
        f"the mean of {len(workers)}, and the slowest: {slowest.node} on {slowest.host}",
    )
    yield "  windows", both(lambda each: each.windows, ",.0f")
    yield "  cores in the dataflow", both(lambda each: each.dataflow_cores, ".3f")
    most = max(each.upkeep_cores for each in workers)
    yield "  cores outside it", f"{both(lambda each: each.upkeep_cores, '.3f')}; {most:.3f} at most"
    yield "  MB sent to peers", both(lambda each: each.sent_bytes / 1e6, ",.0f")
    yield "  MiB resident", both(lambda each: each.resident_bytes / figures.MIB, ",.0f")
    yield "  of the memory limit", both(lambda each: each.memory_fullness, ".0%")
    yield "  fewest audits", str(min(each.audits for each in workers))
    yield "  fewest snapshots", str(min(each.snapshots for each in workers))
