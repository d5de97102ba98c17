"""A spare's test of itself, before it takes another worker's assignment.

The spare may be slow, or share the last straggler's trouble. Then it leaves a living worker in its
place, since a takeover would only cost time, and gives other spares the first go at a dead one's.
"""

import asyncio
import time
from statistics import median
from typing import NoReturn

from graphtide.log.connection import Log
from graphtide.metadata.membership import Assignment, Member, Membership
from graphtide.metadata.stores import FEW_WORKERS
from graphtide.metadata.worker_faults import Fault
from graphtide.node.worker import threads
from graphtide.node.worker.assignments.machine_speed import SLOW_RATIO, slowness
from graphtide.node.worker.config import WorkerConfig
from graphtide.node.worker.stragglers import bucket, links
from graphtide.node.worker.stragglers.diagnosis import are_most
from graphtide.node.worker.stragglers.messages import REQUEST_LIFE_S, gather_vitals
from graphtide.node.worker.stragglers.usage import SPAN_S
from graphtide.node.worker.stragglers.watch import LOOK_EVERY_S, OUTSIDER_PROBES, some_of
from graphtide.system.linux import boot_id

LEAST_CPU_SHARE, SPIN_S = 0.1, 0.5  # the second is several periods of a cgroup's quota
LINGERS_S = links.LOSS_SPAN_S + SPAN_S + REQUEST_LIFE_S  # a request, after its cause has gone


class LogTrouble:
    """A spare's watch on its own links to the log. Keep `watch` running."""

    def __init__(self) -> None:
        self._seen_s = time.monotonic()  # a request may come of trouble from before its time

    @property
    def is_recent(self) -> bool:
        return time.monotonic() - self._seen_s <= LINGERS_S

    async def watch(self, log: Log) -> NoReturn:
        log_links = links.LogLinkWatch()
        while True:
            if log_links.trouble(log.sockets, now_s := time.monotonic()):
                self._seen_s = now_s
            await asyncio.sleep(LOOK_EVERY_S)


async def would_do_well(
    log: Log,
    config: WorkerConfig,
    assignment: Assignment,
    membership: Membership,
    fault: Fault | None,
    log_trouble: LogTrouble,
) -> bool:
    """Whether this spare should take `assignment`, and would be free of `fault` in it.

    If the holder is silent, leave it out of `membership`, and all others that are.
    """
    holder = membership.members.get(assignment.key)
    may_be_local = fault and fault.cause == "hung"  # one disk may trouble only one process
    if holder and holder.host == config.host and not may_be_local:
        return False
    is_large = sum(key[0] == assignment.replica for key in membership.members) > FEW_WORKERS
    if is_large and any(each.replaced_node == config.node for each in membership.members.values()):
        return False  # a second takeover would cost more than any test of it is worth
    if await asyncio.to_thread(_is_slow, config.host, membership):
        return False
    if await _could_not_load(log, holder, fault):
        return False
    peers = some_of(assignment.replica, membership.members, but=(holder or config).host)
    is_network = fault and fault.cause in ("delayed", "lossy")
    if is_network and not (holder and peers) and log_trouble.is_recent:
        return False  # the holder had no witness, and it may be the log's own network that is bad
    if await _is_farther_from_log(log, peers or ([holder] if holder and not is_network else [])):
        return False
    addresses = (each.exchange_address for each in peers)
    troubles = await links.probe(addresses, OUTSIDER_PROBES, config.token)
    return not are_most(troubles.values())


def _is_slow(host: str, membership: Membership) -> bool:
    kernel = boot_id()
    others = [m.slowness for m in membership.members.values() if m.slowness and m.kernel != kernel]
    is_slower = bool(others) and slowness(host) > SLOW_RATIO * median(others)
    return is_slower or threads.spin(SPIN_S) < LEAST_CPU_SHARE


async def _could_not_load(log: Log, holder: Member | None, fault: Fault | None) -> bool:
    if fault and fault.cause == "cannot load" and holder:
        return await bucket.is_cut_off_from_bucket(log)
    return await (bucket.download_fails if holder else bucket.download_fails_at_once)(log)


async def _is_farther_from_log(log: Log, others: list[Member]) -> bool:
    if not are_most([links.LinkCounts.of(each).is_slow for each in log.sockets]):
        return False
    heard = await gather_vitals(log, (each.node for each in others))
    return not are_most([each.log_trouble for each in heard.values()])
