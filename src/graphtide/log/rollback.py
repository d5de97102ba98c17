"""What happens if the log is found to have lost what it once held, as two lost disks can make it.

Positions would be given out again. So a sequencer or worker that has proof of it stops, and raises
an alarm until its process or its cluster ends. No sequencer makes a cut while it hears one.
"""

import asyncio
import itertools
import logging
from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import NoReturn

from graphtide.log.connection import Log
from graphtide.protocol.errors import AnotherCluster

ALARM_LIFE_S = 2.0

_SUBJECT = "log.rollback"
_INTERVAL_S = 0.1
_ALARMS_PER_COMPLAINT = 100

logger = logging.getLogger(__name__)


class RolledBack(Exception):
    """The log has lost records that this process has seen. The message is the proof."""


async def raise_alarm(log: Log, node: str, proof: BaseException) -> NoReturn:
    """The alarm is worded as something that `status` waits for.

    Raises `AnotherCluster` once a backup has been restored.
    """
    while isinstance(proof, BaseExceptionGroup):
        proof = proof.exceptions[0]
    awaited = (
        f"an operator, since the log has lost what {node} has seen ({proof}), and writes are "
        "stopped. Restore a backup; or stop all nodes and start them again, to go on without it"
    )
    alarms = itertools.count()
    while not log.is_replaced.is_set():
        if next(alarms) % _ALARMS_PER_COMPLAINT == 0:
            logger.error("waiting for %s", awaited)
        log.publish(_SUBJECT, awaited.encode())
        await asyncio.sleep(_INTERVAL_S)
    raise AnotherCluster


def hearing_alarms(log: Log, on_alarm: Callable[[str], None]) -> AbstractContextManager[None]:
    """Call `on_alarm` with each, for as long as the block runs."""
    return log.subscription(_SUBJECT, lambda message: on_alarm(message.body.decode()))
