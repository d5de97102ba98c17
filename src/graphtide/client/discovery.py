"""Asking a gateway where the log is, for a client that was given an `http://` address.

That one request is all that the gateway sees. The client then talks to the nodes like any other,
so it keeps the same promises, and carries on without the gateway.
"""

import asyncio
import http.client
import itertools
import logging
import ssl
from contextlib import closing
from functools import partial
from urllib.parse import urlsplit

import msgspec

from graphtide.protocol.access import LOG_PATH, Access, LogLocation
from graphtide.protocol.errors import InvalidInput, Unauthorized
from graphtide.system import tls
from graphtide.system.connecting import on_a_thread

_ANSWER_S = 2.0  # for each step of a request
_WHOLE_ANSWER_S = 4 * _ANSWER_S  # after which one that trickles makes way for the next
_RETRY_PAUSE_S = 0.1
_MOST_BYTES = 1 << 16

logger = logging.getLogger(__name__)


async def locate_log(given: Access) -> Access:
    """`given`, with the log's URLs in place of gateways'. Tries each in turn, until cancelled."""
    gateways = [url for url in given.urls if url.startswith(("http://", "https://"))]
    if not gateways:
        return given
    if len(gateways) < len(given.urls):
        raise InvalidInput("give the URLs of gateways or those of the log, not both")
    urls = itertools.cycle(gateways)
    while True:
        url = next(urls)
        try:
            async with asyncio.timeout(_WHOLE_ANSWER_S):
                return Access(await on_a_thread(partial(_ask, url, given.token)), given.token)
        except ssl.SSLCertVerificationError as error:
            raise Unauthorized(f"{url} is not trusted: {error.verify_message}") from error
        except (OSError, http.client.HTTPException) as error:
            logger.debug("%s does not answer: %r", url, error)
        await asyncio.sleep(_RETRY_PAUSE_S)


def _ask(url: str, token: str) -> list[str]:
    """A gateway shows a certificate of the cluster's own authority, or else one for its name."""
    own = tls.client_context(token)
    if url.startswith("http://"):
        if own:
            raise InvalidInput("this cluster encrypts, and its token is only sent over https://")
        return _request(url, token, None)
    if own:
        try:
            return _request(url, token, own)
        except ssl.SSLCertVerificationError as error:
            logger.debug("%s has a certificate from elsewhere: %r", url, error)
    return _request(url, token, ssl.create_default_context())


def _request(url: str, token: str, context: ssl.SSLContext | None) -> list[str]:
    """It follows no redirect and uses no proxy, so the token goes only where it was meant to."""
    if not (token.isascii() and token.isprintable()):
        raise Unauthorized("the token is damaged")
    with closing(_connection(url, context)) as connection:
        path = urlsplit(url).path.rstrip("/") + LOG_PATH
        connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        body = response.read(_MOST_BYTES)
    if response.status == 401:
        raise Unauthorized(f"{url} refused the token")
    if response.status >= 500:
        raise ConnectionError(f"status {response.status}")
    try:
        return msgspec.json.decode(body, type=LogLocation).log_urls
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInput(f"{url} is not a Graphtide gateway of this release") from error


def _connection(url: str, context: ssl.SSLContext | None) -> http.client.HTTPConnection:
    try:
        address = urlsplit(url).netloc
        if context is None:
            return http.client.HTTPConnection(address, timeout=_ANSWER_S)
        return http.client.HTTPSConnection(address, timeout=_ANSWER_S, context=context)
    except (ValueError, http.client.InvalidURL) as error:
        raise InvalidInput(f"{url} is not a valid address: {error}") from error
