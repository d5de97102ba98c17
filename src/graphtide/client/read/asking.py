"""Getting a question answered: by a relay, or by any of a partition's workers.

It goes to one server at a time. The next is asked too if that one is late, stale or cannot answer.
A stale reply is held back while another server may yet give a fresh one.
"""

import asyncio
import itertools
import math
import random
import time
from collections import Counter
from collections.abc import Callable, Hashable, Iterator, Sequence
from functools import partial

from graphtide.client.read.channel import CHECK_INTERVAL_S, Greeting, ServerChannel
from graphtide.client.read.direct import Addresses
from graphtide.client.read.link import RECONNECT_DELAY_S
from graphtide.client.read.lookup import ReplicaSet
from graphtide.client.read.pacing import ReadPacer
from graphtide.client.read.recent_positions import SHARE_OF_TIMEOUT
from graphtide.protocol.access import Address, host_and_port
from graphtide.protocol.queries import ASKS, QueryOutcome, QueryReply, QueryRequest
from graphtide.protocol.reads import ANY_PARTITION, PROMISE_S, STALE, Answer

LATE_AFTER_S = 0.05
UNFIT_FOR_S = 1.0
MAX_OPEN = 256  # questions on one link
RELAYS_TRIED = 2

_NO_WORKER = "it has no worker"
_CHECKS_AT_ONCE = 10
_OPEN_PER_FREE_PLACE = 6  # in one lane, where those of the asking origin count twice


class QuestionLink(ServerChannel):
    """Every question sent on it gets a reply, if only `LATER` once the connection is lost."""

    def __init__(self, address: Address, greeting: Greeting) -> None:
        super().__init__(address, greeting, ReadPacer(self._depart), RECONNECT_DELAY_S)
        self._unfit_until_s = 0.0
        self._tickets = itertools.count()
        # By ticket: when each left, and its checksum.
        self._open: dict[int, tuple[float, int, Callable[[QueryReply], None]]] = {}
        self._lanes: Counter[Hashable] = Counter()  # of those, and of each lane's origins
        self._gathered: list[bytes] = []  # they wait for the pacer, or for the first connection
        self._last_was_shared = False
        self._is_checking = False

    def can_be_asked(self, question: QueryRequest) -> bool:
        """No lane takes all the places, and no origin all of a lane's, so others get turns."""
        free, lane = MAX_OPEN - len(self._open), question.lane
        taken = self._lanes[lane] + self._lanes[lane, question.origin]
        return self.is_up and taken < _OPEN_PER_FREE_PLACE * free

    @property
    def is_late(self) -> bool:
        asked_s = next((each[0] for each in self._open.values()), time.monotonic())
        return time.monotonic() - max(asked_s, self.heard_s) > LATE_AFTER_S

    @property
    def is_unfit(self) -> bool:
        """Whether it has lately been stale, or could not answer."""
        return time.monotonic() < self._unfit_until_s

    def ask(self, question: QueryRequest, hear: Callable[[QueryReply], None]) -> None:
        def close(reply: QueryReply) -> None:
            for key in keys:
                self._lanes[key] -= 1
                if not self._lanes[key]:
                    del self._lanes[key]
            hear(reply)

        ticket, keys = next(self._tickets), (lane := question.lane, (lane, question.origin))
        self._lanes.update(keys)
        self._gathered.append(request := question.encode(ticket))
        self._open[ticket] = time.monotonic(), self._checksum(request), close
        self._pacer.expect(overlapping=len(self._open) > 1 or self._last_was_shared)
        if not self._is_checking:
            self._check()

    def _depart(self) -> None:
        """Waking a worker's event loop costs it more than a question does."""
        if self._gathered and not self.trouble:
            self._last_was_shared = len(self._gathered) > 1
            self._send(b"".join(self._gathered))
            self._gathered.clear()

    def _check(self) -> None:
        self._is_checking = bool(self._open)
        if self._open:
            self._loop.call_later(_CHECKS_AT_ONCE * CHECK_INTERVAL_S, self._check)
            self._count_silence(_CHECKS_AT_ONCE)

    def _take_status(self, position: int, stale: bool, body: memoryview) -> None:
        self._judge_clock(self._connected_s)
        self._depart()

    def _seed(self, kind: int, number: int) -> int | None:
        return self._open[number][1] if kind == Answer.REPLY and number in self._open else None

    def _take_rows(self, kind: int, number: int, stale: bool, body: memoryview) -> None:
        (asked_s, _, hear), reply = self._open.pop(number), QueryReply.decode(body)
        arrived_s = self._clock_s - (self.heard_s - asked_s)  # at the earliest. It was marked then
        if mark := self._judge_clock(asked_s) or self._frozen_clock.mark_at(arrived_s):
            reply = reply._replace(mark=reply.mark | mark)
        if reply.outcome == QueryOutcome.LATER or reply.mark & STALE:
            self._unfit_until_s = time.monotonic() + UNFIT_FOR_S
        hear(reply)

    def _forget_connection(self) -> None:
        lost, self._open = self._open, {}
        self._gathered.clear()
        for *_, hear in lost.values():
            hear(QueryReply.failure(QueryOutcome.LATER, self.trouble))


class Asker:
    """A server is linked to when it is first needed."""

    def __init__(self, token: str, replica_set: ReplicaSet) -> None:
        self._token, self._replica_set = token, replica_set
        self._orders = [
            [replica_set.replicas[at] for at in each] for each in replica_set.slices.orders()
        ]
        self._workers: Addresses = {}
        self._relays: Sequence[Address] = []
        self._links: dict[tuple[int, int, Address], QuestionLink] = {}
        self._inquiries: set[_Inquiry] = set()
        self._closed_with: Callable[[], Exception] | None = None

    def set_servers(self, workers: Addresses, relays: Sequence[Address] = ()) -> None:
        """Ask these from now on."""
        kept = [each for each in self._relays if each in relays]
        others = [each for each in random.sample(relays, len(relays)) if each not in kept]
        self._workers, self._relays = workers, (kept + others)[:RELAYS_TRIED]
        for key in list(self._links):
            if key[2] != workers.get(key[:2]) and key[2] not in self._relays:
                self._links.pop(key).close()

    async def ask(self, question: QueryRequest, deadline: float) -> QueryReply:
        """`LATER` if there is no answer by the deadline, which is by `time.monotonic`."""
        if self._closed_with:
            raise self._closed_with()
        inquiry = _Inquiry(question, deadline, partial(self._links_for, question))
        self._inquiries.add(inquiry)
        try:
            inquiry.advance()
            return await inquiry.reply
        finally:
            self._inquiries.remove(inquiry)
            inquiry.end()

    async def ask_worker(self, question: QueryRequest, replica: int) -> QueryReply:
        """One attempt at one worker. It ends with the reply, or with the connection."""
        address = self._workers.get((replica, question.partition))
        link = self._link(replica, question.partition, address) if address else None
        if not (link and link.can_be_asked(question)):
            return QueryReply.failure(QueryOutcome.LATER, link.trouble if link else _NO_WORKER)
        replies = asyncio.Queue[QueryReply]()
        link.ask(question, replies.put_nowait)
        return await replies.get()

    def close(self, error: Callable[[], Exception]) -> None:
        """Fail the questions in flight and all later ones with such an error."""
        self._closed_with = error
        for inquiry in self._inquiries:
            if not inquiry.reply.done():
                inquiry.reply.set_exception(error())

    def _links_for(self, question: QueryRequest) -> Iterator[QuestionLink]:
        """The most promising first. Workers are not linked to while relays answer."""
        first = self._replica_set.replicas[0]
        relays = [self._link(first, ANY_PARTITION, address) for address in self._relays]
        yield from (link for link in relays if not link.is_late)
        workers = [
            self._link(replica, question.partition, address)
            for replica in self._orders[question.range % len(self._orders)]
            if (address := self._workers.get((replica, question.partition)))
        ]
        if len(workers) > 1:
            workers.sort(key=lambda link: (link.is_late, link.is_unfit))
        yield from workers + relays

    def _link(self, replica: int, partition: int, address: Address) -> QuestionLink:
        if (key := (replica, partition, address)) not in self._links:
            partitioner = self._replica_set.partitioner
            greeting = Greeting.to(self._token, ASKS | replica, partition, partitioner)
            self._links[key] = QuestionLink(address, greeting)
        return self._links[key]


class _Inquiry:
    """One question. It goes round the servers, with a pause after each round."""

    def __init__(
        self, question: QueryRequest, deadline: float, links: Callable[[], Iterator[QuestionLink]]
    ) -> None:
        self._question, self._deadline, self._links = question, deadline, links
        self._loop = asyncio.get_running_loop()
        self.reply: asyncio.Future[QueryReply] = self._loop.create_future()
        self._asked: set[QuestionLink] = set()  # in this round
        self._awaited: set[QuestionLink] = set()
        self._put_off: dict[QuestionLink, QueryReply] = {}  # those whose last reply was `LATER`
        self._stale: QueryReply | None = None
        self._stale_due_s = math.inf  # when that is given, though a fresh one may still come
        self._timer: asyncio.TimerHandle | None = None

    def advance(self) -> None:
        """Ask the next server, if there is one."""
        if self._timer is None:
            wait_s = min(LATE_AFTER_S, self._left_s())
            self._timer = self._loop.call_later(wait_s, self._tick)
        for link in self._links():
            if link not in self._asked and link.can_be_asked(self._question):
                self._asked.add(link)
                self._awaited.add(link)
                link.ask(self._question, partial(self._hear, link))
                return
        if self._stale and not self._may_get_fresh():
            self.reply.set_result(self._stale)

    def end(self) -> None:
        if self._timer:
            self._timer.cancel()

    def _left_s(self) -> float:
        return min(self._deadline, self._stale_due_s) - time.monotonic()

    def _may_get_fresh(self) -> bool:
        """Whether a server has yet to reply, or is fresh and only had no time."""
        busy = (link for link, reply in self._put_off.items() if not reply.mark & STALE)
        return bool(self._awaited) or any(link.is_up for link in busy)

    def _hear(self, link: QuestionLink, reply: QueryReply) -> None:
        self._awaited.remove(link)
        self._put_off.pop(link, None)
        if self.reply.done():
            return
        if reply.outcome == QueryOutcome.LATER:
            self._put_off[link] = reply
        elif not reply.mark & STALE:
            self.reply.set_result(reply)
            return
        elif self._stale is None or reply.position > self._stale.position:
            patience_s = min(PROMISE_S, SHARE_OF_TIMEOUT * self._left_s())
            self._stale, self._stale_due_s = reply, time.monotonic() + patience_s
        self.advance()

    def _tick(self) -> None:
        self._timer = None
        if self.reply.done():
            return
        if self._left_s() <= 0:
            self.reply.set_result(
                self._stale or QueryReply.failure(QueryOutcome.LATER, self._explain())
            )
            return
        if all(x in self._asked for x in self._links() if x.can_be_asked(self._question)):
            self._asked = self._awaited.copy()
        self.advance()

    def _explain(self) -> str:
        def state(link: QuestionLink) -> str:
            reply = self._put_off.get(link)
            reason = reply.body.decode(errors="replace") if reply else "it has not answered yet"
            return f"{host_and_port(*link.address)}: {link.trouble or reason}"

        return "; ".join(map(state, dict.fromkeys(self._links()))) or _NO_WORKER
