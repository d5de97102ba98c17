"""A worker's answers to questions.

Most reads with `assuming` take a tenth of a millisecond, and are answered on the event loop,
whether or not a window is running. Any other question goes to a thread, which answers it between
two windows. That thread rests in proportion to how long it has held the windows up. Pages of the
feed are a chore of the dataflow's own thread (`page_requests`).

Callers take turns at that thread. So do each caller's topics and sizes of question, since a gateway
or a relay is one caller for many. Within those, so do the origins that it asks for.
"""

import asyncio
import hmac
import threading
import time
from collections import deque
from collections.abc import Callable, Hashable
from functools import partial
from typing import NamedTuple

from graphtide.dataflow.overlays.assuming import Assumer
from graphtide.dataflow.overlays.publication import Base
from graphtide.dataflow.serving.inspection import stored_edges, stored_features, with_whole_features
from graphtide.dataflow.worker import Worker
from graphtide.graph.partition import Partition
from graphtide.model.weights import Model
from graphtide.node.reads.query_connections import QuestionDesk
from graphtide.node.startup import crash
from graphtide.node.worker.fair_queue import FairQueue
from graphtide.node.worker.freshness import FRESH_FOR_S
from graphtide.node.worker.page_requests import PageRequests
from graphtide.node.worker.view import ServedView
from graphtide.protocol import queries
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.errors import Error, InvalidInput, Unauthorized
from graphtide.protocol.pages import PageRequest
from graphtide.protocol.queries import (
    HOLD_S,
    PROOF_BYTES,
    QueryOutcome,
    QueryReply,
    QueryRequest,
    Topic,
)
from graphtide.protocol.reads import STALE
from graphtide.protocol.text_ids import keys_in
from graphtide.protocol.updates import Batch, decode
from graphtide.protocol.x_alone import has_kept

SHARE_OF_TIME = 0.25  # for which the thread may hold up windows
LONGEST_VISIT_S = 0.02  # after which it takes no further question until it has let a window by

_BURST_S = 0.2
_NOT_SHOWN = "it is still loading, or disagrees with another replica"
_NO_TIME = "it has had no time between two windows"

_Compute = Callable[[Base], bytes | None]


class _Job(NamedTuple):
    question: QueryRequest
    reply: Callable[[QueryReply], None]
    until_s: float  # when it is given up, unless it has been begun


class Answerer:
    """Make it on the event loop, and give it questions there."""

    def __init__(
        self,
        worker: Worker,
        model: Model,
        view: ServedView,
        token: str,
        desk: QuestionDesk,
        pages: PageRequests | None = None,
    ) -> None:
        self._pages = pages or PageRequests(worker)
        self._publication, self._graph, self._view = worker.publication, worker.graph, view
        self._proof = queries.admin_proof(token)
        self._loop, self._desk = asyncio.get_running_loop(), desk
        self._of_loop, self._of_thread = (Assumer(model, worker.graph.names) for _ in range(2))
        self._early: list[_Job] = []  # for a position that is not published yet
        self._resumed: deque[_Job] = deque()  # those that wait for a turn at the desk
        self._review: asyncio.TimerHandle | None = None
        self._slow: FairQueue[tuple[_Job, int, _Compute]] = FairQueue()
        threading.Thread(target=self._run, name="questions", daemon=True).start()

    def handle(self, question: QueryRequest, reply: Callable[[QueryReply], None]) -> None:
        """See `graphtide.node.reads.query_connections`."""
        self._begin(_Job(question, reply, time.monotonic() + HOLD_S))

    def review(self) -> None:
        """Look again at the questions that wait for a position."""
        if self._review:
            self._review.cancel()
        self._resumed += self._early
        self._early, self._review = [], None
        if self._resumed:
            self._desk.queue(self)

    def take_question(self) -> bool:
        """Thousands may have waited for one position, so they too take turns."""
        self._begin(self._resumed.popleft())
        return bool(self._resumed)

    def _begin(self, job: _Job) -> None:
        position, needed = self._view.published, job.question.at_least
        if position is None or self._view.is_withheld:
            job.reply(_later(_NOT_SHOWN))
        elif position >= needed:
            self._answer(job, STALE * (self._view.lag_s() > FRESH_FOR_S))
        elif time.monotonic() > job.until_s:
            job.reply(_later(f"it is at position {position}, and {needed} is needed"))
        else:
            self._early.append(job)
            self._review = self._review or self._loop.call_later(HOLD_S / 2, self.review)

    def _answer(self, job: _Job, mark: int) -> None:
        try:
            if job.question.topic == Topic.PAGE:
                self._pass_on_page_request(job, mark)
                return
            quickly, patiently = self._parse(job.question)
        except Error as error:
            job.reply(_refusal(error))
            return
        if mark and job.question.topic != Topic.ASSUMING:  # whose results alone can be marked
            job.reply(_later("it is stale"))
            return
        with self._publication.visit() as base:
            reply = _attempt(quickly, base, mark) if base and quickly else None
        if reply:
            job.reply(reply)
            return
        place = job.question.lane, job.question.origin
        self._slow.put(*place, (job, mark, patiently))
        self._loop.call_later(job.until_s - time.monotonic(), self._put_off, *place, job.until_s)

    def _pass_on_page_request(self, job: _Job, mark: int) -> None:
        def reply(answer: QueryReply) -> None:
            job.reply(_later(_NOT_SHOWN) if self._view.is_withheld else answer._replace(mark=mark))

        request = PageRequest.decode(self._without_proof(job.question.body))
        self._pages.take(request, job.question.caller, reply)

    def _without_proof(self, body: bytes) -> bytes:
        if not hmac.compare_digest(body[-PROOF_BYTES:], self._proof):
            raise Unauthorized("this needs the admin token")
        return body[:-PROOF_BYTES]

    def _put_off(self, lane: Hashable, origin: int, until_s: float) -> None:
        """On time, so that the caller has asked again by the end of the thread's rest."""
        while overdue := self._slow.withdraw(lane, origin, lambda each: each[0].until_s <= until_s):
            job, mark, _ = overdue
            job.reply(_later(_NO_TIME, mark))

    def _parse(self, question: QueryRequest) -> tuple[_Compute | None, _Compute]:
        graph = self._graph
        ids, rest = queries.decode_body(question.body, graph.schema)
        if question.topic == Topic.ASSUMING:
            if graph.workers > 1:
                raise InvalidInput(queries.SHARDED)
            queries.require_assumable(batch := decode(rest, graph.schema))
            self._publication.keep_totals()
            read = partial(self._of_thread.read, spare_bytes=self._view.spare_bytes)
            quickly = partial(_assume, self._of_loop.read_quickly, graph, ids, batch)
            patiently = partial(_assume, read, graph, ids, batch)
            return None if has_kept(batch.features) else quickly, patiently
        rest = self._without_proof(rest)
        if question.topic == Topic.FEATURES:
            if (graph.partitioner.owners(ids, graph.workers) != graph.worker).any():
                raise InvalidInput("an id belongs to another partition")
            vertex_type = int(graph.widths.types_of(keys_in(ids))[0])
            return None, lambda base: stored_features(base, graph, vertex_type, ids).tobytes()
        limit = int.from_bytes(rest, "little")
        return None, lambda base: stored_edges(base, graph, ids, limit).encode()

    def _run(self) -> None:
        paid_s = 0.0  # when the windows will have been made up for the time that it has taken
        try:
            while True:
                held_s = self._visit(*self._slow.get())
                paid_s = max(paid_s, time.monotonic() - held_s) + held_s / SHARE_OF_TIME
                time.sleep(max(0.0, paid_s - _BURST_S - time.monotonic()))
        except Exception as error:  # noqa: BLE001 - or questions would wait for ever
            crash("the thread of questions has failed", error)

    def _visit(self, job: _Job, mark: int, compute: _Compute) -> float:
        """Answer this question and some that follow it. Returns how long windows were held up."""
        with self._publication.visit(max(0.0, job.until_s - time.monotonic())) as base:
            began_s = time.monotonic()
            while True:
                is_due = base and time.monotonic() <= job.until_s
                reply = _attempt(compute, base, mark) if base and is_due else None
                reply = reply or _later(_NO_TIME, mark)
                self._loop.call_soon_threadsafe(job.reply, reply)
                held_s = time.monotonic() - began_s
                if not base or held_s > LONGEST_VISIT_S or not (more := self._slow.get_if_any()):
                    return held_s
                job, mark, compute = more


def _assume(
    read: Callable[..., Float32s | None], graph: Partition, ids: Int64s, batch: Batch, base: Base
) -> bytes | None:
    rows = read(base, ids, with_whole_features(base, graph, batch))
    return None if rows is None else rows.tobytes()


def _attempt(compute: _Compute, base: Base, mark: int) -> QueryReply | None:
    try:
        body = compute(base)
    except Error as error:
        return _refusal(error)
    return (
        None
        if body is None
        else QueryReply(QueryOutcome.DONE, mark, base.position, base.clock, body)
    )


def _refusal(error: Error) -> QueryReply:
    if isinstance(error, InvalidInput):
        return QueryReply.failure(QueryOutcome.INVALID, error)
    is_unauthorized = isinstance(error, Unauthorized)
    return QueryReply.failure(
        QueryOutcome.UNAUTHORIZED if is_unauthorized else QueryOutcome.TOO_COSTLY, error
    )


def _later(reason: str, mark: int = STALE) -> QueryReply:
    """With no mark, it is worth asking again even for a client that has another's stale reply."""
    return QueryReply.failure(QueryOutcome.LATER, reason)._replace(mark=mark)
