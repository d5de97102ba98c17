"""The watch of a worker that has yet to load its partition.

In a large cluster its peers keep the snapshots. One that is cut off from them would hold its
assignment, and fail for ever. So would one that is cut off from S3, or whose threads have hung,
perhaps while it was a spare.
"""

import math
import time
from collections.abc import Callable, Sequence
from typing import NoReturn

from graphtide.log.connection import Log
from graphtide.metadata.worker_faults import Fault
from graphtide.node.worker.assignments.ownership import Ownership
from graphtide.node.worker.priority import DataflowThread
from graphtide.node.worker.restore import Loading
from graphtide.node.worker.stragglers import links, messages
from graphtide.node.worker.stragglers.bucket import is_cut_off_from_bucket
from graphtide.node.worker.stragglers.diagnosis import FaultTracker, are_most
from graphtide.node.worker.stragglers.usage import HangTest
from graphtide.node.worker.stragglers.watch import LOOK_EVERY_S, PEER_PROBES, some_of


async def watch_loading(
    log: Log,
    ownership: Ownership,
    loading: Loading,
    thread: DataflowThread,
    verdict: FaultTracker,
    token: str,
    child_cpu_s: Callable[[], float] = float,
    read_thread_ids: Sequence[int] = (),
) -> NoReturn:
    """A download that is only slow is left alone, since its successor would begin again."""
    test = HangTest(thread, child_cpu_s, read_thread_ids)
    if ownership.member.replaced_for == "cannot load":  # if it fails too, no machine is to blame
        verdict.note_takeover("cannot load", time.monotonic())
    # Where packets are dropped in silence, the first download takes half a minute to fail.
    is_doubtful = await is_cut_off_from_bucket(log)
    while True:
        fault = None
        if await test.stands_still(LOOK_EVERY_S):
            fault = Fault("hung", True)
        elif loading.failures > 0 or (is_doubtful and not loading.is_fetched):
            fault = await _download_fault(log, ownership, loading, token)
            is_doubtful = fault is not None
        verdict.note(fault, math.inf, time.monotonic())
        if fault and verdict.wants_replacing:
            messages.request_replacement(log, ownership.member.incarnation, fault)


async def _download_fault(
    log: Log, ownership: Ownership, loading: Loading, token: str
) -> Fault | None:
    if await _is_cut_off(log, ownership, token):
        return Fault("cut off", True)
    if await is_cut_off_from_bucket(log):
        return Fault("cannot load", True)
    return Fault("cannot load", False) if loading.keeps_failing else None


async def _is_cut_off(log: Log, ownership: Ownership, token: str) -> bool:
    """From most of the peers that the log shows to be alive."""
    peers = some_of(ownership.assignment.replica, ownership.members, but=ownership.member.host)
    alive = await messages.gather_vitals(log, (each.node for each in peers))
    addresses = (each.exchange_address for each in peers if each.node in alive)
    found = await links.probe(addresses, PEER_PROBES, token)
    return are_most([each == "cut off" for each in found.values()])
