"""Telling a cluster's servers from those of another, which has its address and its token.

That is what a process meets when it outlives its cluster, if the next was given the same token.
If old log nodes outlive it too, one list of addresses leads to both, and then neither is used.
"""

import asyncio
import secrets
from collections.abc import Callable
from typing import NamedTuple

from graphtide.log.nats.client.link import Link, Message

_FIRST_PAUSE_S = 0.05
_PATIENCE_S = 5.0


class Binding(NamedTuple):
    """A cluster's identity, and where any log keeps the record that names its own."""

    identity: str
    asked_at: str  # a subject
    question: bytes
    announced_at: str  # the subject on which the record is heard whenever it is written
    identity_in: Callable[[bytes], str]  # given the record

    async def identity_behind(self, link: Link) -> str:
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
        return self.identity_in(record.result())

    def guard(self, link: Link) -> None:
        """End the link if another cluster is founded on servers that have kept running."""

        def on_record(announcement: Message) -> None:
            if self.identity_in(announcement.body) != self.identity:
                link.abort()

        link.subscribe(self.announced_at, on_record)
