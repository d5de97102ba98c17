"""A planned stop of a whole copy, which first hands its reads over.

A client is never given an earlier position than it has seen. So if this copy is ahead when it goes,
its clients wait for the others. It therefore takes no more of the log, and goes on answering until
the others have published all that it took. Its clients then move as from any lost copy, at once.

It asks the others as a client would. That needs no log, which may be stopping too.
"""

import asyncio
import contextlib
import logging
import signal
from collections.abc import Mapping

from graphtide.client.read.channel import CHECK_INTERVAL_S, CONNECTING, Greeting
from graphtide.client.read.pacing import ReadPacer
from graphtide.client.read.replicas import Link, Replicas
from graphtide.client.read.slices import Slices
from graphtide.protocol.access import Address
from graphtide.protocol.partition import Partitioner
from graphtide.protocol.reads import PROMISE_S, UNPUBLISHED

logger = logging.getLogger(__name__)


async def await_stop_request() -> None:
    """From this call on, SIGTERM no longer ends the process. `obey_stop_request` does."""
    is_asked = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, is_asked.set)
    await is_asked.wait()


def obey_stop_request() -> None:
    """End the process, as the signal would have."""
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.raise_signal(signal.SIGTERM)


async def await_other_copies(
    position: int, addresses: Mapping[int, Address], token: str, partitioner: Partitioner
) -> None:
    """Until each of these copies, by replica, has published `position`, or answers no reads.

    At most `PROMISE_S`: after that this copy's rows are stale, and so are those of any behind it.
    """
    if not addresses:
        return
    greetings = {each: Greeting.to(token, each, 0, partitioner) for each in addresses}
    others = Replicas(greetings, Slices(1, len(addresses)), ReadPacer(lambda: None))
    others.set_addresses(dict(addresses))
    logger.info("stopping once the other copies have reached position %d", position)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(PROMISE_S):
            while behind := [link for link in others.links.values() if _lacks(link, position)]:
                for link in behind:
                    link.hurry()
                await asyncio.sleep(CHECK_INTERVAL_S)
    others.set_addresses({})


def _lacks(link: Link, position: int) -> bool:
    return link.trouble == CONNECTING or UNPUBLISHED < link.position < position
