"""Hedged requests: asking again before the first attempt has timed out, and taking any answer."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

ATTEMPTS = 4  # with one copy of three silent, all of them miss once in 81 times

T = TypeVar("T")


async def hedged(ask: Callable[[], Coroutine[Any, Any, T]], timeout_s: float) -> T:
    """What the first attempt to end returns, or raises. They are spread over `timeout_s`."""
    attempts: list[asyncio.Task[T]] = []
    try:
        while True:
            attempts.append(asyncio.create_task(ask()))
            pause_s = timeout_s / ATTEMPTS if len(attempts) < ATTEMPTS else None
            done, _ = await asyncio.wait(
                attempts, timeout=pause_s, return_when=asyncio.FIRST_COMPLETED
            )
            if done:
                return min(done, key=lambda each: each.exception() is not None).result()
    finally:
        for attempt in attempts:
            attempt.cancel()
