"""Where the log is running, which tells it from a copy of its disks.

A *place* is one folder on one attached disk, under one boot of one kernel, so a copy never runs in
a place of the original's. A reboot gives a node another place too: the same place proves something,
and another proves nothing. So a node that cannot identify its disk has a new place at each start.
"""

from contextlib import AbstractContextManager

from graphtide.log.connection import Log
from graphtide.log.nats.client.streams import COPIES
from graphtide.log.rpc import answering, scatter_gather

_SUBJECT = "log.place"
_REPEAT_AFTER_S = 0.35


def answering_place(log: Log, place: str) -> AbstractContextManager[None]:
    """Answer for a node, for as long as the block runs."""
    return answering(log, _SUBJECT, place.encode)


async def ask_places(
    log: Log, timeout_s: float, sought: frozenset[str] = frozenset()
) -> frozenset[str]:
    """Those of the nodes that answer in time, or until one of the `sought` has."""
    places = set[str]()

    def take(answer: bytes) -> bool:
        places.add(answer.decode())
        return len(places) == COPIES or bool(places & sought)

    await scatter_gather(log, [_SUBJECT], take, timeout_s, _REPEAT_AFTER_S)
    return frozenset(places)
