"""What the workers' own audits have found, which a check of their answers can miss."""

import asyncio
import time

from graphtide import Unavailable
from graphtide.lab.fleet.team import PATIENCE_S
from graphtide.log.connection import connected
from graphtide.log.lineup import read_lineup
from graphtide.log.registry import Registry
from graphtide.node.worker.status import WorkerStatus, gather_status
from graphtide.protocol.access import Access

_ANSWER_TIMEOUT_S = 1.0


def audit_failures(cluster: Access) -> int:
    """Since each worker started. Raises `Unavailable` unless every serving seat is heard from."""
    return asyncio.run(_ask_every_seat(cluster))


async def _ask_every_seat(cluster: Access) -> int:
    deadline_s, heard = time.monotonic() + PATIENCE_S, dict[str, WorkerStatus]()
    async with connected(cluster) as log:
        serving = (await read_lineup(Registry(log))).serving
        seats = {(each.number, partition) for each in serving for partition in range(each.workers)}
        while silent := seats - {each.seat.key for each in heard.values() if each.seat}:
            if time.monotonic() > deadline_s:
                raise Unavailable(f"{len(silent)} workers do not say what their audits found")
            answers = await gather_status(log, None, _ANSWER_TIMEOUT_S)
            heard |= {each.incarnation: each for each in answers}
    return sum(each.audit_failures for each in heard.values())
