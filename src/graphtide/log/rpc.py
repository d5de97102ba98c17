"""Questions that processes put to each other over the log's connection. Any of it may be lost."""

import asyncio
import math
import secrets
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractContextManager
from typing import TypeVar

from graphtide.log.connection import Log, Message, NoAnswer
from graphtide.system.events import happens_within

_INBOX_PREFIX = "_INBOX."

T = TypeVar("T")


def new_inbox() -> str:
    """A subject for answers, which nobody else has."""
    return f"{_INBOX_PREFIX}{secrets.token_hex(12)}"


def is_inbox(subject: str) -> bool:
    """Whether it is only for answers, so that one sent there cannot be taken for a request."""
    return subject.startswith(_INBOX_PREFIX)


def answering(log: Log, subject: str, answer: Callable[[], bytes]) -> AbstractContextManager[None]:
    """Reply to whoever asks on `subject`, for as long as the block runs."""

    def reply(question: Message) -> None:
        if question.reply:
            log.publish(question.reply, answer())

    return log.subscription(subject, reply)


async def if_answered(question: Awaitable[T], timeout_s: float = 1.0) -> T | None:
    """The answer, or None if there is none in time."""
    try:
        async with asyncio.timeout(timeout_s):
            return await question
    except (NoAnswer, TimeoutError):
        return None


async def scatter_gather(
    log: Log,
    subjects: Sequence[str],
    take: Callable[[bytes], bool],
    timeout_s: float,
    repeat_after_s: float = math.inf,
) -> None:
    """Ask all who listen, and `take` their answers until it says enough, or the time is up.

    A listener that is moving to another server misses the question. So it may be repeated, at
    intervals that double, if `take` can stand several answers from one listener.
    """
    is_enough = asyncio.Event()

    def on_answer(message: Message) -> None:
        if message.body and take(message.body):  # a server's "nobody is listening" has no body
            is_enough.set()

    inbox = new_inbox()
    with log.subscription(inbox, on_answer):
        while timeout_s > 0 and not is_enough.is_set():
            for subject in subjects:
                log.publish(subject, b"", inbox)
            await happens_within(is_enough, min(repeat_after_s, timeout_s))
            timeout_s, repeat_after_s = timeout_s - repeat_after_s, 2 * repeat_after_s
