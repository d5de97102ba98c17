"""Waiting for an asyncio event, with a time limit."""

import asyncio
import contextlib


async def happens_within(event: asyncio.Event, timeout_s: float) -> bool:
    """Wait until `event` is set or the time is up, and say whether it is set."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()
    return event.is_set()
