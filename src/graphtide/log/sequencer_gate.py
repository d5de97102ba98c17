"""A writer's requests to the sequencer, and its waiting while that is silent or has no room."""

import asyncio
import contextlib
import functools
import logging
import math
from dataclasses import dataclass

from graphtide.log.clock import LogClock
from graphtide.log.connection import Log, NoAnswer, Patience
from graphtide.log.flow_control import LEAST_HOLD_S, CongestionWindow, stretched_hold_s
from graphtide.log.messages import (
    ANY_ROOM,
    MAX_BATCHES_PER_RECORD,
    Advance,
    Answer,
    Claim,
    Commit,
    Enquiry,
    Identity,
    Location,
    Mark,
    Outcome,
    Request,
    Verdict,
    Withdraw,
)
from graphtide.log.nats.streams import PATIENCE_S
from graphtide.log.record_batches import Wait
from graphtide.log.sequencer.admission import BEHIND
from graphtide.log.sequencer.state import SESSION_MS
from graphtide.log.sequencer_client import ask
from graphtide.log.shared_requests import RequestGroup
from graphtide.protocol.budget import ByteBudget
from graphtide.protocol.events import happens_within
from graphtide.protocol.updates import count_additions

MAX_HELD_S = 2.0  # how long a write is slowed before it is refused
_ENQUIRY_INTERVAL_S = 0.05

logger = logging.getLogger(__name__)


@dataclass
class PendingWrite:
    record: bytes
    is_streamed: bool
    is_automatic: bool
    identity: Identity | None  # an automatic one is chosen just before the first commit
    last_call_s: float  # later, there may be no time to withdraw it
    began_s: float
    began_ms: int  # the log's clock was at least this then
    refuse_at_s: float = math.inf  # if it is still being held back
    has_share: bool = False  # of what its client may store
    has_place: bool = False  # in one of the sequencer's queues
    is_giant: bool = False  # so it is stored by itself, and others do not wait with it
    may_be_applied: bool = False  # by this call
    has_met_a_refusal: bool = False  # of another call, which may have ended before this one began
    reason: str = "the cluster is behind"  # if it is refused

    @functools.cached_property
    def additions(self) -> int:
        return count_additions(self.record)

    def hold_back(self, now_s: float, reason: str) -> None:
        self.reason = reason
        self.refuse_at_s = min(self.refuse_at_s, self.last_call_s, now_s + MAX_HELD_S)


class SequencerGate:
    """The way to the sequencer. While it is silent or says to wait, one caller asks for all.

    A write that the workers have no room for waits here too, so it is not stored in vain.
    """

    def __init__(self, log: Log, window: CongestionWindow) -> None:
        self.clock = LogClock()
        self.hold_s = 0.0
        self._share = ByteBudget(ANY_ROOM)  # of the batches that are stored, or on their way
        self._window = window
        self._room = ANY_ROOM
        self._reason = self._reason_to_wait = ""
        self._log = log
        self._commits: dict[Location, RequestGroup[Claim, Answer | None]] = {}  # not yet sent
        self._withdrawals: RequestGroup[Identity, Answer] | None = None  # likewise
        self._open = asyncio.Event()
        self._told_to_wait = False
        self._is_enquiring = False
        self._silences = 0
        self._patience = Patience(PATIENCE_S)

    @property
    def room(self) -> int:
        return self._room

    @property
    def knows_the_time(self) -> bool:
        """Whether the log's clock was heard lately enough to name a session after it."""
        latest_ms = self.clock.latest_ms(asyncio.get_running_loop().time())
        return latest_ms - self.clock.heard_ms < SESSION_MS / 4

    async def ask(self, request: Request) -> Answer | None:
        """One attempt, with None for no answer."""
        loop = asyncio.get_running_loop()
        asked_s = loop.time()
        timeout_s = self._patience.timeout_s(asked_s)
        if isinstance(request, Enquiry):  # all writes wait for it, and a slow sequencer may be gone
            timeout_s = self._patience.brief_timeout_s(asked_s)
        try:
            answer = await ask(self._log, request, timeout_s)
        except NoAnswer as error:
            logger.debug("the sequencer is silent: %s", error)
            self._patience.note_silence(asked_s)
            self._silences += 1
            self._window.note_sequencer(loop.time() - asked_s)
            self._told_to_wait = False
            self._open.clear()
            return None
        self._patience.note_answer(loop.time() - asked_s)
        self.hold_s = stretched_hold_s(answer.hold_s, loop.time() - asked_s)
        self._window.note_sequencer(loop.time() - asked_s, answer.writers)
        self.clock.note(answer.clock_ms, asked_s, loop.time())
        if answer.share_bytes != self._share.limit_bytes:
            self._share.resize(answer.share_bytes)
        self._room, self._reason = answer.room, answer.reason or self._reason
        if any(outcome.verdict is Verdict.WAIT for outcome in answer.outcomes):
            self._told_to_wait, self._reason_to_wait = True, self._reason
            self._open.clear()
        elif isinstance(request, Enquiry):
            self._told_to_wait = False
            self._open.set()
        return answer

    async def commit(self, location: Location, claim: Claim, is_streamed: bool) -> Outcome | None:
        """One attempt, together with the record batch's other claims of this moment. As `ask`."""
        group = self._commits.get(location)
        if group is None or not group.is_open:
            commit = functools.partial(
                Commit, location, seen_ms=self.clock.heard_ms, is_streamed=is_streamed
            )
            group = self._commits[location] = RequestGroup(
                lambda own: self._ask_and_pause(commit(own.close())), 0
            )
            asyncio.get_running_loop().call_soon(self._commits.pop, location, None)
        answer, place = await group.join(claim)
        return answer.outcomes[place] if answer else None

    async def withdraw(self, identity: Identity) -> Outcome:
        """Until it is answered. Writes are refused by the thousand, when the log is slowest."""
        group = self._withdrawals
        if group is None or not group.is_open or len(group.items) == MAX_BATCHES_PER_RECORD:
            group = self._withdrawals = RequestGroup(
                lambda own: self.insist(Withdraw(own.close())), min(self.hold_s, LEAST_HOLD_S)
            )
        answer, place = await group.join(identity)
        return answer.outcomes[place]

    async def insist(self, request: Withdraw | Mark | Advance) -> Answer:
        while True:
            if answer := await self.ask(request):
                return answer

    async def _ask_and_pause(self, commit: Commit) -> Answer | None:
        """Paced claims wait together, since their record batch can be committed only once."""
        answer = await self.ask(commit)
        for outcome in answer.outcomes if answer else ():
            if outcome.verdict is Verdict.PACED:
                return await asyncio.sleep(outcome.pause_ms / 1000, answer)
        return answer

    async def lets_through(self, write: PendingWrite, wait: Wait) -> bool:
        """Wait until it may be stored and committed. False if it was held back too long."""
        if write.has_place:
            return wait.left_s > 0 and asyncio.get_running_loop().time() < write.last_call_s
        self.give_back_share(write)
        return await self._opens(write, wait) and await self._gets_share(write, wait)

    def give_back_share(self, write: PendingWrite) -> None:
        if write.has_share:
            write.has_share = False
            self._share.release(len(write.record))

    async def _gets_share(self, write: PendingWrite, wait: Wait) -> bool:
        """While writes are paced, those that the workers will not soon take wait here, unstored."""
        write.has_share = self._share.try_acquire(len(write.record))
        if not write.has_share:
            now = asyncio.get_running_loop().time
            write.hold_back(since_s := now(), BEHIND)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout_at(min(write.refuse_at_s, since_s + wait.left_s)):
                    await self._share.acquire(len(write.record))
                    write.has_share = True
            wait.left_s -= now() - since_s
        return write.has_share

    async def _opens(self, write: PendingWrite, wait: Wait) -> bool:
        loop = asyncio.get_running_loop()
        if not self.knows_the_time:
            self._open.clear()
        silences, end_s = self._silences, loop.time() + wait.left_s
        while not self._open.is_set() or self._lacks_room(write):
            since_s = loop.time()
            if not self._is_enquiring:
                await self._enquire()
            elif self._open.is_set():
                await asyncio.sleep(_ENQUIRY_INTERVAL_S)
            else:
                await happens_within(self._open, 2 * _ENQUIRY_INTERVAL_S)
            if self._holds_back(write):
                wait.left_s -= loop.time() - since_s
                write.hold_back(loop.time(), self._why_held(write))
                if loop.time() >= write.refuse_at_s or wait.left_s <= 0:
                    return False
        if self._silences == silences:  # an outage must refuse nothing, but a slow answer may
            wait.left_s = max(end_s - loop.time(), min(wait.left_s, MAX_HELD_S))
        return True

    def calls_back(self, write: PendingWrite) -> bool:
        """Whether a write that was let through had better not be stored after all."""
        is_overdrawn = self._share.used_bytes > max(self._share.limit_bytes, len(write.record))
        return is_overdrawn or self._holds_back(write)

    def _holds_back(self, write: PendingWrite) -> bool:
        """Whether the sequencer's last answer says that it would not be accepted."""
        return self._told_to_wait or self._lacks_room(write)

    def _lacks_room(self, write: PendingWrite) -> bool:
        return self._open.is_set() and write.additions > self._room

    def _why_held(self, write: PendingWrite) -> str:
        if not 0 < self._room < write.additions:
            return self._reason_to_wait if self._told_to_wait else self._reason
        return (
            f"{self._reason}, so there is room to add {self._room:,} edges or rows of features, "
            f"and this write adds {write.additions:,}"
        )

    async def _enquire(self) -> None:
        self._is_enquiring = True
        if self._told_to_wait or self._open.is_set():
            # Writes are refused on the last answer, so the next must come even if ours gives up.
            await asyncio.shield(self._enquire_after(_ENQUIRY_INTERVAL_S))
        else:
            await self._enquire_after(0)

    async def _enquire_after(self, pause_s: float) -> None:
        try:
            if pause_s:
                await asyncio.sleep(pause_s)
            await self.ask(Enquiry())
        finally:
            self._is_enquiring = False
