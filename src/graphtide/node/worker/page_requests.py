"""Requests for pages of the feed, on their way from the event loop to the dataflow's thread.

Making pages is a chore, and happens only while a request waits. So a consumer that is slow or stuck
costs nothing but the few replies that it has not read, which the connections' bound covers.
"""

import asyncio
import math
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from graphtide.dataflow.worker import Worker
from graphtide.protocol.pages import PageCursor, PageRequest
from graphtide.protocol.queries import QueryOutcome, QueryReply

KEPT_FOR_S = 1.0  # after which a request is put off, so that its consumer may ask another replica
AGING_S = 5.0  # a named vertex is listed for once or twice as long
LISTENING_S = 15.0  # after the last request
PAGE_S = 0.03  # however little time is left: a shorter one would be mostly its fixed cost
FIRST_CELLS_PER_S = 20e6  # until a page has been timed

_CURSORS_KEPT = 64
_SWEEPING_S = 0.25  # after a page that left more to ask for
_FOLLOWING_S = 0.03  # within which a consumer that keeps up asks for the next


class _Waiting(NamedTuple):
    reply: Callable[[QueryReply], object]  # any thread may call it
    request: PageRequest
    caller: int


class PageRequests:
    """`take` and `through_age_s` are for the event loop, and the rest for the dataflow's thread."""

    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self._waiting: deque[_Waiting] = deque()
        self._changed = threading.Condition()
        self._callers: dict[int, tuple[float, float]] = {}  # when each last asked, and its age then
        self._cursors: dict[int, PageCursor] = {}  # of the last pages, by the serial that follows
        self._cells_per_s = FIRST_CELLS_PER_S
        self._asked_s = self._aged_s = self._unfinished_s = -math.inf

    @property
    def is_sweeping(self) -> bool:
        """Whether a request is about to come."""
        return time.monotonic() < self._unfinished_s + _SWEEPING_S

    def through_age_s(self) -> float:
        """The greatest among the consumers that have lately asked."""
        self._forget_silent_callers()
        now_s = time.monotonic()
        return max((now_s - at_s + age_s for at_s, age_s in self._callers.values()), default=0.0)

    def take(self, request: PageRequest, caller: int, reply: Callable[[QueryReply], None]) -> None:
        self._asked_s, loop = time.monotonic(), asyncio.get_running_loop()
        self._worker.pager.is_listened_to = True
        if not request.most_bytes:
            reply(QueryReply(QueryOutcome.DONE))
            return
        if caller not in self._callers:
            self._forget_silent_callers()
        self._callers[caller] = self._asked_s, request.through_age_s
        waiting = _Waiting(lambda answer: loop.call_soon_threadsafe(reply, answer), request, caller)
        with self._changed:
            self._waiting.append(waiting)
            self._changed.notify()
        loop.call_later(KEPT_FOR_S, self._put_off, waiting)

    def age(self) -> None:
        """To be called after every window."""
        if (now_s := time.monotonic()) > self._aged_s + AGING_S:
            self._aged_s = now_s
            self._worker.pager.is_listened_to = now_s < self._asked_s + LISTENING_S
            self._worker.pager.age()

    def wait(self, timeout_s: float) -> bool:
        """For a request. Says whether there is one."""
        with self._changed:
            return bool(self._changed.wait_for(lambda: self._waiting, timeout_s))

    def answer_until(self, deadline_s: float, named_until_s: float = 0.0) -> None:
        """Those that wait, and at least one however late it is.

        Up to `named_until_s` it also waits for consumers that have named vertices still to fetch.
        A window may name more than fit in the pages that they may ask for at once.
        """
        until_s, behind = deadline_s, set[int]()
        while waiting := self._next():
            waiting.reply(self._answer(waiting.request))
            cursor = self._cursors.get(waiting.request.serial + 1)
            is_behind = cursor and self._worker.pager.has_named_after(cursor)
            (behind.add if is_behind else behind.discard)(waiting.caller)
            until_s = max(deadline_s, named_until_s) if behind else deadline_s
            if time.monotonic() >= until_s:
                return
            if behind:
                self.wait(min(_FOLLOWING_S, named_until_s - time.monotonic()))

    def _next(self) -> _Waiting | None:
        with self._changed:
            return self._waiting.popleft() if self._waiting else None

    def _answer(self, request: PageRequest) -> QueryReply:
        began_s, cursor = time.monotonic(), self._cursors.pop(request.serial, None)
        if request.follows:
            if not cursor:
                return QueryReply.failure(QueryOutcome.LATER, "it has put an earlier request off")
            request = request._replace(cursor=cursor)
        if not (made := self._worker.page(request, most_cells := int(PAGE_S * self._cells_per_s))):
            return QueryReply.failure(QueryOutcome.LATER, "it is recovering, or ahead of the log")
        page, cells = made
        body, ended_s = page.encode(), time.monotonic()
        if 4 * cells > most_cells:  # or else the time says little about cells
            self._cells_per_s = (self._cells_per_s + cells / (ended_s - began_s)) / 2
        self._cursors[request.serial + 1] = page.cursor
        if len(self._cursors) > _CURSORS_KEPT:
            del self._cursors[next(iter(self._cursors))]
        if page.has_more:
            self._unfinished_s = ended_s
        return QueryReply(QueryOutcome.DONE, position=page.position, body=body)

    def _put_off(self, waiting: _Waiting) -> None:
        with self._changed:
            if waiting in self._waiting:
                self._waiting.remove(waiting)
                waiting.reply(QueryReply.failure(QueryOutcome.LATER, "it has no time for chores"))

    def _forget_silent_callers(self) -> None:
        since_s = time.monotonic() - LISTENING_S
        self._callers = {key: each for key, each in self._callers.items() if each[0] > since_s}
