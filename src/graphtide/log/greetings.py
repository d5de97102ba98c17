"""Finding log nodes that have a cluster's token and are not its own.

Whoever answers at an address may be a stranger, so this only reads the line with which a proxy
greets its callers, and never logs in.
"""

import asyncio
import logging
from collections.abc import Sequence

import msgspec

from graphtide.log.connection import address_of
from graphtide.log.nats.proxy.wire import Greeter, parse_info
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.tokens import token_fingerprint
from graphtide.system.tls import client_context

_PATIENCE_S = 5.0

logger = logging.getLogger(__name__)


async def others_with_token(token: str, own_urls: Sequence[str], urls: Sequence[str]) -> list[str]:
    """Those of `urls` at which such a node answers. An own node may have several addresses."""
    found = await _greeters_with(token, [url for url in urls if url not in own_urls])
    own = await _greeters_with(token, own_urls) if found else {}
    return [url for url, greeter in found.items() if greeter not in own.values()]


async def _greeters_with(token: str, urls: Sequence[str]) -> dict[str, Greeter]:
    greeters = await asyncio.gather(*(_greeter_at(url, token) for url in urls))
    return {
        url: greeter
        for url, greeter in zip(urls, greeters, strict=True)
        if greeter and greeter.token_fingerprint == token_fingerprint(token)
    }


async def _greeter_at(url: str, token: str) -> Greeter | None:
    try:
        host, port = address_of(url)
        async with asyncio.timeout(_PATIENCE_S):
            reader, writer = await asyncio.open_connection(host, port, ssl=client_context(token))
            try:
                return parse_info(await reader.readline())
            finally:
                writer.transport.abort()
    except (OSError, ValueError, InvalidInput, msgspec.DecodeError) as error:
        logger.debug("no log node with this token answers at %s: %r", url, error)
        return None
