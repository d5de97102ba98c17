"""Taking a request apart: who sent it, its query, and its body. What is wrong with it is raised."""

import asyncio
import base64
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from typing import TypeVar

import msgspec
from starlette.exceptions import HTTPException
from starlette.requests import ClientDisconnect, Request

from graphtide.gateway.messages import ARROW, JSON, MAX_BODY_BYTES
from graphtide.protocol.errors import InvalidInput, Unavailable
from graphtide.protocol.tokens import Role, role_granted

SMALL_BODY_BYTES = 64 << 10
LARGE_BODIES = 8  # in memory at once; others wait in their sockets
UPLOAD_S = 60.0

T = TypeVar("T")


def authorize(request: Request, own_token: str, needed: Role) -> None:
    """A token is a bearer's, or the password that a browser asked for.

    A browser repeats its password whichever site makes it send a request, so that only ever reads.
    """
    scheme, _, shown = request.headers.get("authorization", "").partition(" ")
    if scheme.lower() == "basic":
        granted = None if role_granted(_password(shown), own_token) is None else Role.READ
    else:
        granted = role_granted(shown, own_token) if scheme.lower() == "bearer" else None
    if granted is None:
        challenge = {"WWW-Authenticate": 'Basic realm="Graphtide"'}  # makes a browser ask
        hint = "send one from the cluster's tokens/ as a bearer token, or as a browser's password"
        raise HTTPException(401, f"the token is missing or wrong: {hint}", challenge)
    caller = getattr(request.state, "caller", None)
    if caller and not caller.admit():
        reason = "this gateway has too many connections, and did nothing"
        raise HTTPException(503, reason, {"Connection": "close"})
    if granted < needed:
        raise HTTPException(403, f"this needs the {needed.label} token, as a bearer token")


def query(request: Request, kind: type[T]) -> T:
    parameters = dict(request.query_params)
    if len(parameters) != len(request.query_params.multi_items()):
        raise InvalidInput("a parameter of the query is repeated")
    try:
        return msgspec.convert(parameters, kind, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInput(f"in the query: {error}") from error


def is_arrow(request: Request) -> bool:
    """Whether the body is Arrow, rather than JSON."""
    media_type = request.headers.get("content-type", "").partition(";")[0].strip().lower()
    if media_type not in (JSON, ARROW):
        raise HTTPException(415, f"the Content-Type must be {JSON} or {ARROW}")
    return media_type == ARROW


def json(body: bytes, kind: type[T]) -> T:
    try:
        return msgspec.json.decode(body, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInput(f"in the body: {error}") from error


class Bodies:
    """Bounds the size of each body, and how many large ones are being worked on."""

    def __init__(self) -> None:
        self._room = asyncio.Semaphore(LARGE_BODIES)

    @asynccontextmanager
    async def receive(self, request: Request, timeout_s: float) -> AsyncIterator[bytes]:
        """Raises `Unavailable` if there is no room in time."""
        is_chunked = "transfer-encoding" in request.headers
        announced_bytes = int(request.headers.get("content-length", 0))
        _check_size(announced_bytes)
        async with AsyncExitStack() as held:
            if is_chunked or announced_bytes > SMALL_BODY_BYTES:
                try:
                    async with asyncio.timeout(timeout_s):
                        await held.enter_async_context(self._room)
                except TimeoutError as error:
                    raise Unavailable("this gateway is busy, and did nothing") from error
            yield await _read(request)


async def _read(request: Request) -> bytes:
    body = bytearray()
    try:
        async with asyncio.timeout(UPLOAD_S):
            async for chunk in request.stream():
                body += chunk
                _check_size(len(body))
    except (TimeoutError, ClientDisconnect) as error:
        raise InvalidInput("the body did not arrive") from error
    return bytes(body)


def _check_size(size_bytes: int) -> None:
    if size_bytes > MAX_BODY_BYTES:
        raise HTTPException(413, f"a body may have {MAX_BODY_BYTES:,} bytes: split it")


def _password(credentials: str) -> str:
    try:
        return base64.b64decode(credentials).decode().partition(":")[2]
    except ValueError:
        return ""
