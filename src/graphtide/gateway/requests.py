"""Taking a request apart: who sent it, its query, and its body. What is wrong with it is raised."""

import asyncio
import base64
import hmac
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AbstractAsyncContextManager, AsyncExitStack, asynccontextmanager, nullcontext
from dataclasses import dataclass
from typing import NamedTuple, TypeVar
from urllib.parse import parse_qsl

import msgspec
from starlette.exceptions import HTTPException
from starlette.requests import Request

from graphtide.gateway.arrivals import DOUBT_S
from graphtide.gateway.messages import ARROW, JSON, MAX_BODY_BYTES
from graphtide.protocol.errors import InvalidInput, Unavailable
from graphtide.protocol.tokens import Role, role_granted

SMALL_BODY_BYTES = 64 << 10
LARGE_BODIES = 8  # in memory at once, of reads and again of writes; others wait in their sockets
UPLOAD_S = 60.0
WATCH_AFTER_S = 0.02  # most reads have ended by then, and watching would cost as much as they do
BUSY = "this gateway is busy, and did nothing"

_NO_BODY = "the body did not arrive"
_INTEGERS = "sequence", "at_least"  # in a query

T = TypeVar("T")


class Deadline(NamedTuple):
    """One for all that a request waits for. Times are the event loop's."""

    arrived_s: float  # the request did not arrive before
    at_s: float

    @classmethod
    def of(cls, request: Request, timeout_s: float) -> "Deadline":
        now_s = asyncio.get_running_loop().time()
        arrived_s = request.scope.get("state", {}).get("arrived_s", now_s)
        return cls(arrived_s, min(now_s, arrived_s + DOUBT_S) + timeout_s)

    @property
    def left_s(self) -> float:
        return max(0.0, self.at_s - asyncio.get_running_loop().time())

    @asynccontextmanager
    async def for_room(self) -> AsyncIterator[None]:
        """Raises `Unavailable` if the block is still waiting for room by then."""
        try:
            async with asyncio.timeout_at(self.at_s):
                yield
        except TimeoutError as error:
            raise Unavailable(BUSY) from error


@dataclass
class KnownCaller:
    """What is known of a connection, so that its later requests need not find it out again."""

    ask: Callable[[], Awaitable[bool]] | None = None  # for a place, until it has one
    credentials: bytes = b""  # the last that it showed
    role: Role | None = None  # that those gave it


async def authorize(request: Request, own_token: str, needed: Role) -> None:
    admission = request.scope.get("state", {}).get("admission") or KnownCaller()
    credentials = request.headers.get("authorization", "")
    if not hmac.compare_digest(credentials.encode(), admission.credentials):
        admission.credentials, admission.role = credentials.encode(), _role(credentials, own_token)
    if admission.role is None:
        challenge = {"WWW-Authenticate": 'Basic realm="Graphtide"'}  # makes a browser ask
        hint = "send one from the cluster's tokens/ as a bearer token, or as a browser's password"
        raise HTTPException(401, f"the token is missing or wrong: {hint}", challenge)
    if admission.ask and not await admission.ask():
        reason = "this gateway has too many connections, and did nothing"
        raise HTTPException(503, reason, {"Connection": "close"})
    admission.ask = None
    if admission.role < needed:
        raise HTTPException(403, f"this needs the {needed.label} token, as a bearer token")


def _role(credentials: str, own_token: str) -> Role | None:
    """A token is a bearer's, or the password that a browser asked for.

    A browser repeats its password whichever site makes it send a request, so that only ever reads.
    """
    scheme, _, shown = credentials.partition(" ")
    if scheme.lower() == "basic":
        return None if role_granted(_password(shown), own_token) is None else Role.READ
    return role_granted(shown, own_token) if scheme.lower() == "bearer" else None


def query(request: Request, kind: type[T]) -> T:
    """Nothing is rounded or replaced, or two different writes could be taken for one."""
    if not (given := request.scope["query_string"]):
        return kind()
    try:
        text = given.decode()
        pairs = parse_qsl(text, keep_blank_values=True, errors="strict")
    except UnicodeDecodeError as error:
        raise InvalidInput("the query must be percent-encoded UTF-8") from error
    ignored = [value for name, value in pairs if name == "ignore"]
    pairs = [pair for pair in pairs if pair[0] != "ignore"]
    parameters: dict[str, object] = dict(pairs)
    if len(parameters) != len(pairs):
        raise InvalidInput("a parameter of the query is repeated")
    if ignored:
        parameters["ignore"] = ignored
    for name, value in pairs:
        if name in _INTEGERS and not (value.isascii() and value.isdigit()):
            raise InvalidInput(f"in the query: {name} must have only the digits 0 to 9")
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


def json(body: bytes, kind: type[T], max_values: int) -> T:
    """Two bytes can become an object of 32, so the values are counted before they are made."""
    if body.count(b",") >= max_values:
        raise InvalidInput(f"the body has over {max_values:,} values, which is too many: split it")
    try:
        return msgspec.json.decode(body, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInput(f"in the body: {error}") from error


async def while_connected(
    request: Request, call: Awaitable[T], watch_after_s: float = WATCH_AFTER_S
) -> T:
    """Cancel the call if the caller hangs up. Whatever is left of the request's body is dropped."""
    loop, watching = asyncio.get_running_loop(), []

    async def watch() -> None:
        while (await request.receive())["type"] != "http.disconnect":
            pass
        patience.reschedule(0)

    timer = loop.call_later(watch_after_s, lambda: watching.append(loop.create_task(watch())))
    try:
        async with asyncio.timeout(None) as patience:
            return await call
    except TimeoutError:
        if patience.expired():  # and nobody is left to be told
            raise HTTPException(499, "the caller has hung up") from None
        raise
    finally:
        timer.cancel()
        for each in watching:
            each.cancel()


class Bodies:
    """Bounds the size of each body, and how many large ones are being worked on."""

    def __init__(self, room: Callable[[], AbstractAsyncContextManager[object]]) -> None:
        self._room = room

    @asynccontextmanager
    async def receive(self, request: Request, deadline: Deadline) -> AsyncIterator[bytes]:
        """Raises `Unavailable` if there is no room in time."""
        announced_bytes = int(request.headers.get("content-length", 0))
        _check_size(announced_bytes)
        body, has_more = b"", True
        if announced_bytes <= SMALL_BODY_BYTES:  # a chunked one announces nothing
            body, has_more = await _read_beyond(request, body, SMALL_BODY_BYTES)
        if max(announced_bytes, len(body)) <= SMALL_BODY_BYTES:
            yield body
            return
        async with AsyncExitStack() as held:
            async with deadline.for_room():
                await held.enter_async_context(self._room())
            if has_more:
                body, _ = await _read_beyond(request, body, MAX_BODY_BYTES)
            yield body


async def _read_beyond(request: Request, start: bytes, size_bytes: int) -> tuple[bytes, bool]:
    """Add to the start of a body, until it ends or has more than so many bytes. Is there more?"""
    body, has_more = bytearray(start), True
    try:
        async with nullcontext() if "has_arrived" in request.scope else asyncio.timeout(UPLOAD_S):
            while has_more and len(body) <= size_bytes:
                if (message := await request.receive())["type"] == "http.disconnect":
                    raise InvalidInput(_NO_BODY)
                body += message["body"]
                has_more = message.get("more_body", False)
    except TimeoutError as error:
        raise InvalidInput(_NO_BODY) from error
    _check_size(len(body))
    return bytes(body), has_more


def _check_size(size_bytes: int) -> None:
    if size_bytes > MAX_BODY_BYTES:
        raise HTTPException(413, f"a body may have {MAX_BODY_BYTES:,} bytes: split it")


def _password(credentials: str) -> str:
    try:
        return base64.b64decode(credentials).decode().partition(":")[2]
    except ValueError:
        return ""
