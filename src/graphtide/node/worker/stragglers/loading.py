"""The watch of a worker that has yet to load its partition.

In a large cluster its peers keep the snapshots. One that is cut off from them would hold its
assignment, and fail for ever. So would one whose threads have hung, perhaps while it was a spare.
"""

import math
import time
from typing import NoReturn

from graphtide.log.nats.connection import Log
from graphtide.node.worker.assignments.ownership import Ownership
from graphtide.node.worker.priority import DataflowThread
from graphtide.node.worker.restore import Loading
from graphtide.node.worker.stragglers import links, messages
from graphtide.node.worker.stragglers.diagnosis import Fault, Verdict, are_most
from graphtide.node.worker.stragglers.usage import HangTest
from graphtide.node.worker.stragglers.watch import LOOK_EVERY_S, PEER_PROBES, some_of


async def watch_loading(
    log: Log,
    ownership: Ownership,
    loading: Loading,
    thread: DataflowThread,
    verdict: Verdict,
    token: str,
) -> NoReturn:
    """A download that is only slow is left alone, since its successor would begin again."""
    test = HangTest(thread)
    while True:
        fault = None
        if await test.stands_still(LOOK_EVERY_S):
            fault = Fault("hung", True)
        elif loading.failures > 0 and await _is_cut_off(log, ownership, token):
            fault = Fault("cut off", True)
        verdict.note(fault, math.inf, time.monotonic())
        if fault and verdict.wants_replacing:
            messages.request_replacement(log, ownership.member.incarnation, fault)


async def _is_cut_off(log: Log, ownership: Ownership, token: str) -> bool:
    """From most of the peers that the log shows to be alive."""
    peers = some_of(ownership.assignment.replica, ownership.members, but=ownership.member.host)
    alive = await messages.gather_vitals(log, (each.node for each in peers))
    addresses = (each.exchange_address for each in peers if each.node in alive)
    found = await links.probe(addresses, PEER_PROBES, token)
    return are_most([each == "cut off" for each in found.values()])
