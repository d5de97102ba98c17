"""Listing and forgetting named writers, for an admin."""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

from graphtide.log.asking import ask_until_answered
from graphtide.log.connection import Log
from graphtide.log.messages import Enquiry, Forget, Verdict
from graphtide.log.sequencing.checkpoints import read_ledger
from graphtide.log.sequencing.tombstones import MAX_TOMBSTONES
from graphtide.protocol.errors import Overloaded

_FORGOTTEN_AT_ONCE = 2000


class NamedWriter(NamedTuple):
    name: str
    highest_sequence: int
    idle_s: float  # by the log's clock, which stands still while the cluster is down


async def list_writers(log: Log) -> list[NamedWriter]:
    """In order of name. It reads the log, so that a long list does not hold up the sequencer."""
    ledger = await read_ledger(log, (await ask_until_answered(log, Enquiry())).clock_ms)
    return sorted(
        NamedWriter(name, writer.highest_sequence, (ledger.clock_ms - writer.active_ms) / 1000)
        for name, writer in ledger.named_writers()
    )


async def forget_writers(log: Log, names: Sequence[str], *, erase: bool = False) -> None:
    """Make room for new names. Raises `Overloaded` if there is no room for their tombstones."""
    for first in range(0, len(names), _FORGOTTEN_AT_ONCE):
        requests = (Forget(name, erase) for name in names[first : first + _FORGOTTEN_AT_ONCE])
        answers = await asyncio.gather(*(ask_until_answered(log, each) for each in requests))
        if any(answer.outcomes[0].verdict is Verdict.NO_ROOM for answer in answers):
            raise Overloaded(
                f"{MAX_TOMBSTONES:,} names have been forgotten, and more can only be erased"
            )
