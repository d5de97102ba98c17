"""Telling a cluster's servers from those of another, which has its address and its token.

That is what a process meets when it outlives its cluster, as across a restore from a backup.
If old log nodes outlive it too, one list of addresses leads to both. The later cluster then counts.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Callable, Iterable
from typing import NamedTuple

import msgspec

from graphtide.log.nats.link import Link, Message

_FIRST_PAUSE_S = 0.05
_PATIENCE_S = 5.0


class Origin(msgspec.Struct, frozen=True):
    """Which cluster a log belongs to."""

    identity: str = ""
    founded_s: float = 0.0  # the time of day; earlier releases did not record it

    def succeeds(self, other: "Origin") -> bool:
        return self.identity != other.identity and self.founded_s > other.founded_s


class Binding(NamedTuple):
    """A cluster's origin, and where any log keeps the record that names its own."""

    origin: Origin
    asked_at: str  # a subject
    question: bytes
    announced_at: str  # the subject on which the record is heard whenever it is written
    origin_in: Callable[[bytes], Origin]  # given the record

    def admits(self, origin: Origin) -> bool:
        return origin.identity == self.origin.identity

    async def origin_behind(self, link: Link) -> Origin:
        """Raises `OSError` if it does not say."""
        record: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()

        def on_answer(answer: Message) -> None:
            if not answer.status and not record.done():
                record.set_result(answer.body)

        inbox, pause_s = f"_INBOX.{secrets.token_hex(12)}", _FIRST_PAUSE_S
        subscription = link.subscribe(inbox, on_answer)
        async with asyncio.timeout(_PATIENCE_S):
            while not record.done():
                if link.closed.is_set():
                    raise ConnectionError("the link was lost")
                link.publish(self.asked_at, self.question, inbox)
                await asyncio.wait([record], timeout=pause_s)
                pause_s *= 1.2
        link.unsubscribe(subscription)
        return self.origin_in(record.result())

    async def origins_behind(self, links: Iterable[Link], timeout_s: float) -> dict[Link, Origin]:
        """Of those that say in time."""
        found: dict[Link, Origin] = {}

        async def ask(link: Link) -> None:
            with contextlib.suppress(OSError):  # which timeouts are, too
                async with asyncio.timeout(timeout_s):
                    found[link] = await self.origin_behind(link)

        await asyncio.gather(*map(ask, links))
        return found

    async def end_unless_admitted(self, link: Link) -> None:
        """For a link that was open first: one address of several may lead to another cluster."""
        with contextlib.suppress(OSError):
            if self.admits(await self.origin_behind(link)):
                return
        link.abort()

    def guard(self, link: Link) -> None:
        """End the link if another cluster is founded on servers that have kept running."""

        def on_record(announcement: Message) -> None:
            if not self.admits(self.origin_in(announcement.body)):
                link.abort()

        link.subscribe(self.announced_at, on_record)
