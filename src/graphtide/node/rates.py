"""What a worker did in each second, between two of its statuses."""

import msgspec

from graphtide.metadata.worker_status import WorkerStatus


class Rates(msgspec.Struct, frozen=True):
    """Each is per second. `cpu` is in cores."""

    cpu: float
    updates: float  # that it took from the log; a replica's add up to all
    records: float  # that it applied
    windows: float
    ids: float  # read
    stale_ids: float
    sent_bytes: float  # to its peers
    core_wait: float  # seconds, summed over its dataflow's threads
    peer_wait: float


def rates_by_node(
    earlier: list[WorkerStatus], later: list[WorkerStatus], elapsed_s: float
) -> dict[str, Rates]:
    """Only of the workers that were the same process both times."""
    before = {each.incarnation: _totals(each) for each in earlier}
    rates = {}
    for each in later:
        if each.incarnation in before:
            pairs = zip(before[each.incarnation], _totals(each), strict=True)
            rates[each.node] = Rates(*((new - old) / elapsed_s for old, new in pairs))
    return rates


def _totals(status: WorkerStatus) -> tuple[float, ...]:
    counters, reads = status.counters, status.reads
    work = counters.updates, counters.records, counters.windows
    waits = status.phases.core_wait_s, status.phases.peer_wait_s
    return status.cpu_s, *work, reads.ids, reads.stale_ids, status.traffic.sent_bytes, *waits
