"""What relays say about themselves when asked over the log's connection."""

import asyncio
from contextlib import aclosing

import msgspec

from graphtide.client.read.lookup import LookupCounters
from graphtide.log.connection import Log, NoAnswer
from graphtide.log.registry import Registry
from graphtide.metadata.relays import status_subject, watch_relays
from graphtide.metadata.worker_totals import Connections


class RelayStatus(msgspec.Struct, kw_only=True):
    """A relay that is listed but did not answer has only the first two fields."""

    name: str
    host: str
    pause_ms: int = 0  # that it asks of its clients
    counters: LookupCounters | None = None  # since it started
    connections: Connections | None = None
    open_ids: int = 0  # taken from clients, and not yet answered
    is_busy: bool = False  # reads queue for its own core
    unreached: int = 0  # partitions of which it cannot reach any worker

    @property
    def node(self) -> str:
        return self.name.rpartition("/")[0]


def relay_name(node: str, number: int) -> str:
    return f"{node}/{number}"


async def gather_relay_status(log: Log, timeout_s: float) -> list[RelayStatus]:
    """Ask every relay that is listed. `timeout_s` is for their answers, not for the list."""

    async def ask(name: str, host: str) -> RelayStatus:
        try:
            answer = await log.request(status_subject(name), b"", timeout_s)
        except NoAnswer:
            return RelayStatus(name=name, host=host)
        return msgspec.msgpack.decode(answer.body, type=RelayStatus)

    async with aclosing(watch_relays(Registry(log))) as lists:
        listed = await anext(lists)
    return await asyncio.gather(*(ask(name, host) for name, (host, _) in listed.items()))
