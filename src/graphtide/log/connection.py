"""A connection to the log that outlives any of its servers.

`Log` keeps a link open to every server and uses one at a time. When a request goes unanswered it
moves to whichever other server answers a ping first, so leaving a paused or cut-off server costs
one timeout and no handshake. A server with a bad network does answer pings, so while there is one,
the log nodes advise everyone which servers to use.

A log node's URL is that of its proxy, which is all that readers and writers ever talk to. An admin
goes on to the server behind it.

Once it is bound to a cluster, it uses no new link until that has proved to lead to the same one.
A link that leads to another cluster ends it, even while others still lead to its own.

Delivery is at most once: callers retry, and subscribers must be able to miss messages.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import math
import random
import secrets
import socket
import ssl
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from dataclasses import dataclass, field
from urllib.parse import urlsplit

from graphtide.log.binding import Binding
from graphtide.log.inner_hosts import dialled_host
from graphtide.log.lateness import Lateness
from graphtide.log.nats.client.link import HANDSHAKE_S, LONGEST_HANDSHAKE_S, Endpoint, Handler, Link
from graphtide.log.nats.client.link import Message as Message
from graphtide.protocol.access import Access, Address, host_and_port
from graphtide.protocol.errors import (
    AnotherCluster,
    ClusterError,
    Error,
    InvalidInput,
    Unauthorized,
)
from graphtide.protocol.tokens import Role, password, role_claimed
from graphtide.system.events import happens_within
from graphtide.system.tls import client_context

USERS = {Role.READ: "graphtide-read", Role.WRITE: "graphtide-write", Role.ADMIN: "graphtide"}
SYSTEM_USER = "system"
ADVICE_SUBJECT = "log.advice"  # the names of the servers to use, while that is not all of them
ADVICE_LIFE_S = 0.5  # short: if the fit nodes die, an unfit one must soon be used again
RETRY_PAUSE_S = 0.03
MOST_PATIENCE_S = 3.0
OUTAGE_S = 1.5  # for which all requests were sent in vain. A log that is only slow answers some
NO_FOREIGN_SERVERS = (
    "Graphtide no longer runs on NATS servers of your own, where one lost disk could lose "
    "acknowledged writes. Stop the writers, and run `graphtide backup` with the old release. Then "
    "start three nodes with `--role log` and a new token, and give the backup to `graphtide init`"
)

_TOKEN_REFUSED = "the log refused the token"
_DEFAULT_PORT = 7400
_RECONNECT_PAUSE_S = 0.25
_PING_INTERVAL_S = 2.0
_PONG_TIMEOUT_S = 5.0
_LEAST_STAY_S = 0.2
_SLOWEST_ADDRESS_S = 0.25  # after the first: one that hangs must not hold up every newcomer
_MOST_DISTANCE_S = 1.0
_WARNING_INTERVAL_S = 10.0
_NO_RESPONDERS = 503

logger = logging.getLogger(__name__)


class NoAnswer(Exception):
    """A request got no usable answer. It may or may not have been acted on."""


class AdaptiveTimeout:
    """How long to wait for an answer, for requests that are worth repeating soon but not in vain.

    It follows the answers' latency, and grows during a silence. Without either, a log that is
    merely slow would have every request given up on, and drown in repeats.
    """

    def __init__(self, least_s: float) -> None:
        self._least_s = least_s
        self.latency_s = 0.0
        self.outage_end_s = -math.inf  # of the last one, and infinite while that goes on
        self._silent_since_s: float | None = None

    def timeout_s(self, now_s: float) -> float:
        """For a request sent now."""
        return min(max(self.brief_timeout_s(now_s), 3 * self.latency_s), MOST_PATIENCE_S)

    def brief_timeout_s(self, now_s: float) -> float:
        """For one that is cheap to repeat, however slow the last answers were."""
        silent_s = now_s - (self._silent_since_s or now_s)
        return min(max(self._least_s, silent_s / 4), MOST_PATIENCE_S)

    def note_answer(self, latency_s: float, now_s: float) -> None:
        """A slow answer counts at once, and is forgotten over the next few."""
        self.latency_s = max(latency_s, 0.8 * self.latency_s)
        self._silent_since_s, self.outage_end_s = None, min(self.outage_end_s, now_s)

    def note_silence(self, asked_s: float) -> None:
        """A request sent at `asked_s` went unanswered."""
        self._silent_since_s = self._silent_since_s or asked_s
        if asked_s - self._silent_since_s >= OUTAGE_S:
            self.outage_end_s = math.inf


@dataclass(eq=False)
class _Subscription:
    subject: str
    handler: Handler
    is_apart: bool
    id_on_link: int = 0

    def begin_on(self, link: Link) -> None:
        self.id_on_link = link.subscribe(self.subject, self.handler, self.is_apart)


@dataclass
class _Request:
    link: Link
    subject: str
    is_last: Callable[[Message], bool]
    done: asyncio.Future[None]
    due_s: float  # when it times out, unless that is stretched
    answers: list[Message] = field(default_factory=list)
    failure: str = ""

    def finish(self, failure: str = "") -> None:
        if not self.done.done():
            self.failure = failure
            self.done.set_result(None)


class Log:
    """Made by `connect`. To be used from one event loop."""

    def __init__(self, urls: Sequence[str], token: str, user: str | None = None) -> None:
        servers = [endpoint_of(url, token) for url in urls]
        if not servers:
            raise InvalidInput("the log needs at least one URL")
        self._loop = asyncio.get_running_loop()
        self.urls = tuple(urls)
        self.role = role_claimed(token)
        self.unanswered = 0  # requests that were sent in vain
        self.is_replaced = asyncio.Event()  # by another cluster; requests raise `AnotherCluster`
        self._checks: list[asyncio.Task[None]] = []  # of the links that were open before `bind`
        self._binding: Binding | None = None
        self._login = (user or USERS[self.role], password(token))
        self._behind: dict[Endpoint, Endpoint] = {}  # by proxy, its server
        self._inboxes: dict[Link, str] = {}  # of the open links
        self._current: Link | None = None
        self.writers = 0  # that share the log, if the sequencer has told this client
        self._moved_at = self._advised_until_s = self._stay_until_s = 0.0
        self._fit: list[bytes] = []  # the names of servers, by the last advice
        self._lateness = Lateness()
        self._error = ""  # the last that any server gave
        self._error_at_s = self._warned_at_s = -math.inf
        self._subscriptions: set[_Subscription] = set()
        self._requests: dict[str, _Request] = {}
        self._request_ids = itertools.count()
        self._first_contact: asyncio.Future[Error | None] = (
            self._loop.create_future()
        )  # the refusal
        self._untried = set(servers)
        self._all_tried = asyncio.Event()  # or waited for long enough
        random.shuffle(servers)  # the first to answer is used, and clients should spread out
        self._reconnectors = [asyncio.create_task(self._keep_linked(each)) for each in servers]

    async def opened(self) -> None:
        """Wait until a server has accepted us. Raises `Unauthorized` if one refuses first."""
        if refusal := await asyncio.shield(self._first_contact):
            raise refusal

    async def close(self) -> None:
        """End every link. Requests in flight raise `NoAnswer`."""
        while running := [each for each in self._reconnectors if not each.done()]:
            for reconnector in running:
                reconnector.cancel()
            await asyncio.wait(running)

    @property
    def identity(self) -> str:
        """Of the cluster that it is bound to, if any."""
        return self._binding.identity if self._binding else ""

    @property
    def is_bound(self) -> bool:
        return self._binding is not None

    def bind(self, binding: Binding) -> None:
        """Stay with the cluster that a link has led to. Raises `AnotherCluster`."""
        if self._binding is None:
            self._binding = binding
            self._checks = [asyncio.create_task(self._check(link)) for link in self._inboxes]
            self._reconnectors += self._checks
        elif binding.identity != self._binding.identity:
            raise AnotherCluster

    async def require_one_cluster(self) -> None:
        """Call it after `bind`. Raises `AnotherCluster` if an address that answers leads to one."""
        await self._all_tried.wait()
        if self._checks:
            await asyncio.wait(self._checks, timeout=_SLOWEST_ADDRESS_S + self._distance_s)
        if self.is_replaced.is_set():
            raise AnotherCluster

    async def _check(self, link: Link) -> None:
        with contextlib.suppress(OSError):
            if await self._leads_to_own_cluster(link):
                return
        link.abort()

    @property
    def sockets(self) -> list[socket.socket]:
        """Of the open links, for reading their options. That of the link in use is first."""
        links = sorted(self._inboxes, key=lambda link: link is not self._current)
        return [each for link in links if (each := link.socket)]

    @property
    def socket(self) -> socket.socket | None:
        """Of the link in use."""
        return self._current.socket if self._current else None

    @property
    def round_trip_s(self) -> float:
        """To the server in use, as of a moment ago."""
        return self._current.round_trip_s if self._current else 0.0

    def publish(self, subject: str, body: bytes, reply: str = "") -> None:
        """Send a message that may be lost."""
        if self._current:
            self._current.publish(subject, body, reply)

    def ping(self, on_pong: Callable[[], None]) -> None:
        """Call `on_pong` if and when the server in use answers a ping."""
        if self._current:
            self._current.ping(on_pong)

    @contextlib.contextmanager
    def subscription(self, subject: str, handler: Handler, is_hint: bool = False) -> Iterator[None]:
        """Call `handler` for messages on `subject`, for as long as the block runs.

        A node's subscriptions are kept apart: see `Link.subscribe`. Messages between servers then
        name each one. So that is not done if the message `is_hint` only, to thousands who poll.
        """
        is_apart = self._login[0] == USERS[Role.ADMIN] and not is_hint
        subscription = _Subscription(subject, handler, is_apart)
        self._subscriptions.add(subscription)
        if self._current:
            subscription.begin_on(self._current)
        try:
            yield
        finally:
            self._subscriptions.remove(subscription)
            if self._current:
                self._current.unsubscribe(subscription.id_on_link)

    async def request(
        self, subject: str, body: bytes, timeout_s: float, headers: dict[str, str] | None = None
    ) -> Message:
        """Send a message once, and return the first answer. Raises `NoAnswer`."""
        return (await self.request_many(subject, body, timeout_s, lambda _: True, headers))[0]

    async def request_many(
        self,
        subject: str,
        body: bytes,
        timeout_s: float,
        is_last: Callable[[Message], bool],
        headers: dict[str, str] | None = None,
    ) -> list[Message]:
        """Send a message once, and return the answers up to the last. Raises `NoAnswer`.

        A failure takes at least `RETRY_PAUSE_S`, so callers may retry in a plain loop. The
        timeout is stretched while answers on this subject have been coming late.
        """
        if self._binding and self._current:
            await self._all_tried.wait()  # another address may lead to another cluster
        if self.is_replaced.is_set():
            raise AnotherCluster
        failure = "no server is reachable"
        if link := self._current:
            inbox = f"{self._inboxes[link]}.{next(self._request_ids)}"
            sent_s, usual_s = self._loop.time(), timeout_s + self._distance_s
            request = self._requests[inbox] = _Request(
                link, subject, is_last, self._loop.create_future(), sent_s + usual_s
            )
            lateness = self._lateness  # advice may replace it meanwhile
            stretched_s = max(usual_s, lateness.timeout_s(subject, sent_s))
            timer = self._loop.call_later(stretched_s, request.finish, "timed out")
            try:
                link.publish(subject, body, inbox, headers)
                await request.done
            finally:
                timer.cancel()
                del self._requests[inbox]
            now_s = self._loop.time()
            if not request.failure:
                lateness.note_answer(subject, now_s - sent_s, usual_s, now_s)
                return request.answers
            lateness.note_timeout(inbox, subject, sent_s, now_s)
            failure = request.failure
            self.unanswered += 1
            if link is self._current:
                self.doubt()
        await asyncio.sleep(RETRY_PAUSE_S)
        raise NoAnswer(f"{subject}: {failure}")

    @property
    def _distance_s(self) -> float:
        """Behind a slow network every request would time out, and move us to another server."""
        return min([_MOST_DISTANCE_S, *(link.round_trip_s for link in self._inboxes)])

    @property
    def is_advised(self) -> bool:
        """Whether the log nodes are saying that one of them is down, or unfit to be used."""
        return self._loop.time() < self._advised_until_s

    def is_unfit(self, node: str) -> bool:
        """Whether they are saying so of this node."""
        return self.is_advised and node.encode() not in self._fit

    def doubt(self) -> None:
        """Leave the server in use for the first other one that proves to be alive.

        Subscriptions miss messages until the other servers know of a move, so the slower they are
        to answer, the longer is the stay.
        """
        link, now_s = self._current, self._loop.time()
        if link is None or self.is_advised or now_s < self._stay_until_s:
            return
        if now_s - self._moved_at > _LEAST_STAY_S + self._lateness.longest_timeout_s(now_s):
            self._moved_at = now_s
            for other in self._inboxes.keys() - {link}:
                other.ping(functools.partial(self._move, link, other))

    def stay(self) -> None:
        """The server in use has just shown that it is one of a majority. Do not `doubt` it yet."""
        self._stay_until_s = self._loop.time() + _LEAST_STAY_S

    def _take_advice(self, link: Link, advice: Message) -> None:
        """Move to a fit server, and stay for as long as the advice keeps coming through it."""
        fit, current = advice.body.split(), self._current
        if link.server_name not in fit:
            return
        if current and current.server_name not in fit:
            self._move(current, link)
        if link is self._current:
            if not self.is_advised or fit != self._fit:
                self._forget_lateness()
            self._fit, self._advised_until_s = fit, self._loop.time() + ADVICE_LIFE_S

    def _forget_lateness(self) -> None:
        """The server that caused it is being replaced, so waiting for it would only cost time."""
        self._lateness = Lateness()
        for request in self._requests.values():
            if request.due_s < self._loop.time():
                request.finish("timed out")

    def error_since(self, since_s: float) -> str:
        """The last thing that a server refused since that time of the loop's, or else nothing."""
        return f"a log server refused: {self._error}" if self._error_at_s >= since_s else ""

    def _on_error(self, link: Link, reason: str) -> None:
        """Callers retry whatever fails, so without a warning a refusal would look like silence."""
        now_s = self._loop.time()
        self._error, self._error_at_s = reason, now_s
        has_logged_in = self._first_contact.done() and not self._first_contact.result()
        is_raised = link.unauthorized and not has_logged_in  # by `opened`
        if not is_raised and now_s - self._warned_at_s > _WARNING_INTERVAL_S:
            self._warned_at_s = now_s
            logger.warning("%s", self.error_since(now_s))
        for request in self._requests.values():
            if request.link is link and f'Publish to "{request.subject}"' in reason:
                request.finish(reason)

    def _on_answer(self, message: Message) -> None:
        request = self._requests.get(message.subject)
        if request is None or request.done.done():
            self._lateness.note_stray(message.subject, self._loop.time())
            return
        if message.status == _NO_RESPONDERS:
            request.finish("nobody is listening")
            return
        request.answers.append(message)
        if request.is_last(message):
            request.finish()

    def _move(self, old: Link | None, new: Link | None) -> None:
        if self._current is not old:
            return
        self._current = new
        for subscription in self._subscriptions:
            if old:
                old.unsubscribe(subscription.id_on_link)
            if new:
                subscription.begin_on(new)

    async def _keep_linked(self, endpoint: Endpoint) -> None:
        """Callers who all gave up equally soon would keep a server busy with those who had left."""
        address = host_and_port(endpoint.host, endpoint.port)
        patience_s = HANDSHAKE_S
        while True:
            try:
                link = await self._open_past_proxy(endpoint, patience_s)
                patience_s = HANDSHAKE_S
                await self._use(link, endpoint)
            except Unauthorized:
                self._note_first_contact(Unauthorized(_TOKEN_REFUSED))
            except ClusterError as error:
                self._note_first_contact(error)
            except ssl.SSLCertVerificationError as error:
                logger.warning("%s is not of this cluster: %s", address, error)
                self._note_first_contact(Unauthorized(_TOKEN_REFUSED))
            except OSError as error:
                logger.debug("no link to %s: %r", address, error)
                if isinstance(error, TimeoutError):
                    patience_s = min(4 * patience_s, LONGEST_HANDSHAKE_S)
            self._note_tried(endpoint)
            await asyncio.sleep(_RECONNECT_PAUSE_S)

    def _note_tried(self, endpoint: Endpoint) -> None:
        self._untried.discard(endpoint)
        if not self._untried:
            self._all_tried.set()

    async def _open_past_proxy(self, endpoint: Endpoint, patience_s: float) -> Link:
        """An admin stays with a proxy only if a firewall or a tunnel keeps it from the server."""
        if server := self._behind.get(endpoint):
            with contextlib.suppress(OSError):
                return await self._open(server, patience_s)
        link = await self._open(endpoint, patience_s)
        if self.role < Role.ADMIN or not link.server_port or link.proxy_port != endpoint.port:
            return link
        server = Endpoint(dialled_host(endpoint.host), link.server_port, endpoint.context)
        self._behind[endpoint] = server
        with contextlib.ExitStack() as on_leaving:
            on_leaving.callback(link.abort)
            try:
                return await self._open(server, patience_s)
            except OSError as error:
                logger.debug("staying with the proxy at %s: %r", endpoint.host, error)
            on_leaving.pop_all()
        return link

    async def _open(self, endpoint: Endpoint, patience_s: float) -> Link:
        link = Link(*self._login, self._on_error)
        await link.open(endpoint, patience_s)
        if link.is_foreign:
            link.abort()
            raise ClusterError(NO_FOREIGN_SERVERS)
        return link

    def _note_first_contact(self, refusal: Error | None) -> None:
        if not self._first_contact.done():
            self._first_contact.set_result(refusal)

    async def _leads_to_own_cluster(self, link: Link) -> bool:
        if self._binding is None:
            return True
        self._binding.guard(link)
        if await self._binding.identity_behind(link) == self._binding.identity:
            return True
        self.is_replaced.set()
        return False

    async def _use(self, link: Link, endpoint: Endpoint) -> None:
        """Offer a new link to requests until it ends, or stops answering pings."""
        try:
            self._note_first_contact(None)
            if await self._leads_to_own_cluster(link):
                self._inboxes[link] = f"_INBOX.{secrets.token_hex(8)}"
                link.subscribe(f"{self._inboxes[link]}.*", self._on_answer)
                link.subscribe(ADVICE_SUBJECT, functools.partial(self._take_advice, link))
                self._move(None, link)
                self._note_tried(endpoint)
                self._loop.call_later(_SLOWEST_ADDRESS_S, self._all_tried.set)
                await _until_dead(link)
        finally:
            link.abort()
            self._inboxes.pop(link, None)
            self._move(link, next(iter(self._inboxes), None))
            for request in self._requests.values():
                if request.link is link:
                    request.finish(link.error or "the link was lost")


async def connect(urls: Sequence[str], token: str, user: str | None = None) -> Log:
    """Wait, for ever if need be, until one server is reached. Raises `Unauthorized`."""
    log = Log(urls, token, user)
    try:
        await log.opened()
    except BaseException:
        await log.close()
        raise
    return log


@contextlib.asynccontextmanager
async def connected(access: Access) -> AsyncIterator[Log]:
    """`connect`, for as long as the block runs."""
    log = await connect(access.urls, access.token)
    try:
        yield log
    finally:
        await log.close()


async def _until_dead(link: Link) -> None:
    loop = asyncio.get_running_loop()
    while not await happens_within(link.closed, _PING_INTERVAL_S):
        link.ping(loop.call_later(_PONG_TIMEOUT_S, link.abort).cancel)


def endpoint_of(url: str, token: str) -> Endpoint:
    return Endpoint(*address_of(url), client_context(token))


def address_of(url: str) -> Address:
    """The host and port of a server's URL. Raises `InvalidInput`."""
    try:
        parts = urlsplit(url if "://" in url else f"nats://{url}")
        port = parts.port or _DEFAULT_PORT
    except ValueError as error:
        raise InvalidInput(f"{url!r} is not a URL: {error}") from error
    if parts.scheme == "tls":
        raise InvalidInput(f"{url!r} names a NATS server of your own. {NO_FOREIGN_SERVERS}")
    if parts.scheme != "nats" or not parts.hostname:
        raise InvalidInput(f"{url!r} is not of the form nats://host:port")
    return parts.hostname, port
