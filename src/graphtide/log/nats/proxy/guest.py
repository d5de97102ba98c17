"""One connection of a reader or a writer, and the link to a server that is used on its behalf.

Nothing is passed through. Subjects are looked up, bodies are decoded, and headers are dropped
unread. An answer's address reaches the server only as hex digits, under an inbox that no other
guest can name. Each guest has its own link, so what a server does to a slow one harms no other.
"""

import asyncio
import functools
import secrets
import time
from dataclasses import dataclass, field

import msgspec

from graphtide.log.connection import ADVICE_SUBJECT
from graphtide.log.messages import (
    READERS_SUBJECT,
    WRITERS_SUBJECT,
    InlineCommit,
    Request,
    decode_request,
)
from graphtide.log.nats.client.link import Link, Message
from graphtide.log.nats.client.streams import RECORD_BATCH_KEY, REGISTRY, SHARDS
from graphtide.log.nats.proxy import registry_reads, wire
from graphtide.log.nats.proxy.appends import Appends
from graphtide.log.nats.proxy.connection import ProxyConnection
from graphtide.log.nats.proxy.parties import Lane, Party
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.tokens import Role
from graphtide.system.events import happens_within

MAX_SUBSCRIPTIONS = 32

_APPENDS = frozenset(f"{shard.name}.{RECORD_BATCH_KEY}" for shard in SHARDS)
_ALLOWED = {
    Role.READ: frozenset({REGISTRY.direct, READERS_SUBJECT}),
    Role.WRITE: frozenset({REGISTRY.direct, READERS_SUBJECT, WRITERS_SUBJECT, *_APPENDS}),
}
_MAX_QUESTION_BYTES = 256 << 10  # a commit of the most claims, with the longest names
_MAX_WAITING_BYTES = 16 << 20  # of one guest's questions
_QUESTION_OVERHEAD_BYTES = 4 << 10
_MAX_PINGS = 64  # unanswered
_LEAST_REST_S = 0.05  # so that a burst of small answers holds nothing up
_INBOX_PREFIX = "_INBOX."
_BAD_REQUEST = b"NATS/1.0 408 Bad Request\r\n\r\n"


@dataclass
class _Question:
    subject: str
    body: bytes
    reply: str
    has_one_answer: bool = True
    is_answered: asyncio.Event = field(default_factory=asyncio.Event)

    @property
    def cost_bytes(self) -> int:
        return len(self.body) + _QUESTION_OVERHEAD_BYTES


class Guest:
    """Made once the caller has shown its token, and the server has accepted the link."""

    def __init__(
        self, role: Role, connection: ProxyConnection, server: Link, appends: Appends
    ) -> None:
        self._role = role
        self._connection = connection
        self._server = server
        self._appends = appends
        self._party: Party
        self._inbox = f"{_INBOX_PREFIX}{secrets.token_hex(8)}."
        self._inboxes: dict[str, str] = {}  # the guest's patterns, by its ids for them
        self._for_advice: set[str] = set()  # its ids for subscriptions to that
        self._forwarded: dict[str, int] = {}  # its other subscriptions, with their ids on the link
        self._questions: dict[str, _Question] = {}  # in flight, by their reply address
        self._for_registry = asyncio.Queue[_Question]()
        self._for_sequencer = asyncio.Queue[_Question]()
        self._tasks = asyncio.TaskGroup()
        self._pings = 0
        self._waiting_bytes = 0

    @property
    def held_bytes(self) -> int:
        """What the proxy is keeping for it."""
        return self._connection.held_bytes + self._waiting_bytes + self._server.unsent_bytes

    def drop(self) -> None:
        """Have `serve` end."""
        self._server.abort()

    async def serve(self, party: Party) -> None:
        """Until either end hangs up. Raises a group of `Violation`, `EOFError` or `OSError`."""
        self._party = party
        self._server.subscribe(f"{self._inbox}*", self._on_answer)
        # Never ended: the server might count it out twice, and the nodes there would hear no more.
        self._server.subscribe(ADVICE_SUBJECT, self._on_advice)
        async with self._tasks:
            self._tasks.create_task(self._keep_obeying())
            self._tasks.create_task(self._keep_asking(self._for_registry, party.to_registry))
            self._tasks.create_task(self._keep_asking(self._for_sequencer, party.to_sequencer))
            await self._server.closed.wait()
            raise ConnectionError("the link to the server has ended")

    async def _keep_obeying(self) -> None:
        while True:
            line = await self._connection.read_line()
            if line == wire.PING:
                self._ping()
            elif line != wire.PONG:
                await self._obey(wire.parse_command(line))
            await asyncio.sleep(0)  # each guest gets one command in a turn, however many it sends

    async def _obey(self, command: wire.Publish | wire.Subscribe | wire.Unsubscribe) -> None:
        if isinstance(command, wire.Publish):
            body = await self._connection.read_body(command)
            await self._publish(command.subject, body, command.reply)
            return
        self._inboxes.pop(command.id, None)
        self._for_advice.discard(command.id)
        if command.id in self._forwarded:
            self._server.unsubscribe(self._forwarded.pop(command.id))
        if isinstance(command, wire.Subscribe):
            self._subscribe(*command)

    def _ping(self) -> None:
        """The server answers, so that a guest leaves a proxy whose server is paused."""

        def pong() -> None:
            self._pings -= 1
            self._connection.send(wire.PONG)

        self._pings += 1
        if self._pings > _MAX_PINGS:
            raise wire.Violation("Too Many Pings")
        self._server.ping(pong)

    def _subscribe(self, pattern: str, subscription: str) -> None:
        if len(self._inboxes) + len(self._for_advice) + len(self._forwarded) >= MAX_SUBSCRIPTIONS:
            raise wire.Violation("Maximum Subscriptions Exceeded")
        if pattern.startswith(_INBOX_PREFIX):
            self._inboxes[subscription] = pattern
        elif pattern == ADVICE_SUBJECT:
            self._for_advice.add(subscription)
        elif registry_reads.is_announcements(pattern, self._role):
            deliver = functools.partial(self._deliver, subscription)
            self._forwarded[subscription] = self._server.subscribe(pattern, deliver)
        else:
            self._forbid(f'Subscription to "{pattern}"')

    async def _publish(self, subject: str, body: bytes, reply: str) -> None:
        if subject not in _ALLOWED[self._role]:
            self._forbid(f'Publish to "{subject}"')
        elif subject in _APPENDS:
            await self._append(subject, body, reply)
        elif len(body) > _MAX_QUESTION_BYTES:
            raise wire.Violation("Maximum Payload Violation")
        elif subject == REGISTRY.direct:
            self._read_registry(body, reply)
        elif (request := decode_request(subject, body)) and await self._may_pass(request):
            self._queue(self._for_sequencer, _Question(subject, body, reply))

    async def _may_pass(self, request: Request) -> bool:
        """Unanswered, a writer stores its batch by itself, and then hears why it is refused."""
        if not isinstance(request, InlineCommit):
            return True
        return not await self._appends.refusal(msgspec.msgpack.encode([request.batch]))

    def _forbid(self, what: str) -> None:
        self._connection.send(wire.error(f"Permissions Violation for {what}"))

    async def _append(self, subject: str, record: bytes, reply: str) -> None:
        if refusal := await self._appends.refusal(record):
            self._answer(Message(reply, "", b"", msgspec.json.encode({"refused": refusal})))
        else:
            self._forward(subject, record, reply)

    def _read_registry(self, body: bytes, reply: str) -> None:
        try:
            query = registry_reads.rewrite(body, self._role)
        except InvalidInput:
            self._answer(Message(reply, "", _BAD_REQUEST, b""))
        else:
            question = _Question(REGISTRY.direct, query, reply, has_one_answer=False)
            self._queue(self._for_registry, question)

    def _queue(self, queue: asyncio.Queue[_Question], question: _Question) -> None:
        """If too many wait it is dropped, and its sender will repeat it."""
        if self._waiting_bytes < _MAX_WAITING_BYTES:
            self._waiting_bytes += question.cost_bytes
            queue.put_nowait(question)

    async def _keep_asking(self, queue: asyncio.Queue[_Question], lane: Lane) -> None:
        """A guest waits for one place at a time, so those of a party take turns."""
        while True:
            question = await queue.get()
            if queue is self._for_registry:
                await self._rest()
            await lane.own.acquire()
            asking = self._tasks.create_task(self._ask(question, lane))
            asking.add_done_callback(lambda _: lane.own.release())

    async def _rest(self) -> None:
        while (rest_s := self._party.rested_s - time.monotonic()) > _LEAST_REST_S:  # noqa: ASYNC110
            await asyncio.sleep(rest_s)

    async def _ask(self, question: _Question, lane: Lane) -> None:
        async with lane.shared:
            self._questions[question.reply] = question
            self._forward(question.subject, question.body, question.reply)
            if not await happens_within(question.is_answered, lane.lost_after_s):
                self._server.ping(question.is_answered.set)  # behind all that is queued for us
                await question.is_answered.wait()
        self._questions.pop(question.reply, None)
        self._waiting_bytes -= question.cost_bytes

    def _forward(self, subject: str, body: bytes, reply: str) -> None:
        self._server.publish(subject, body, f"{self._inbox}x{reply.encode().hex()}")

    def _on_advice(self, message: Message) -> None:
        for subscription in self._for_advice:
            self._deliver(subscription, message)

    def _on_answer(self, message: Message) -> None:
        reply = bytes.fromhex(message.subject.removeprefix(f"{self._inbox}x")).decode()
        self._party.note_answer(len(message.body), time.monotonic())
        question = self._questions.get(reply)
        if question and (question.has_one_answer or message.status):
            question.is_answered.set()
        self._answer(message._replace(subject=reply))

    def _answer(self, message: Message) -> None:
        for subscription, pattern in self._inboxes.items():
            if wire.matches(pattern, message.subject):
                self._deliver(subscription, message)
                return

    def _deliver(self, subscription: str, message: Message) -> None:
        self._connection.send(*wire.delivery(subscription, message))
