"""Writing a batch exactly once: store it in any shard, then have the sequencer commit it.

Writes that overlap share a record batch and a commit, but each has its own identity, outcome and
retries. Every step may be repeated, since the sequencer applies an identity at most once.
`Overloaded` is raised only if nothing was sent under a new identity, or once the sequencer has
recorded that no call begun so far, in any process, may apply it.

The sequencer may tell a stored batch to wait for its turn, and to ask again. That is no refusal:
see `graphtide.log.sequencer.pacing` and `graphtide.log.sequencer.giants`. Or it may announce a
giant batch, which is then sure to be applied: see `graphtide.log.sequencer.early_rounds`.
"""

import asyncio
import contextlib
import functools
import logging
import math
import operator
import secrets
from collections.abc import Callable
from dataclasses import dataclass
from typing import NoReturn

from graphtide.log.clock import LogClock
from graphtide.log.connection import AdaptiveTimeout, Log, NoAnswer
from graphtide.log.flow_control import LEAST_HOLD_S, Cadence, CongestionWindow, stretched_hold_s
from graphtide.log.messages import (
    ANY_ROOM,
    MAX_BATCHES_PER_RECORD,
    MAX_INLINE_BYTES,
    MAX_SEQUENCE,
    MAX_WRITER_LENGTH,
    AdmissionQuery,
    Advance,
    Claim,
    Commit,
    Identity,
    InlineCommit,
    Location,
    Mark,
    Outcome,
    Request,
    SequencerAnswer,
    Verdict,
    Withdraw,
)
from graphtide.log.nats.client.streams import PATIENCE_S
from graphtide.log.open_writes import OpenWrites, Turns
from graphtide.log.record_batches import MAX_WAIT_S, Uploader, Wait
from graphtide.log.sequencer.admission import BEHIND
from graphtide.log.sequencer.giants import GIANT_ARCS
from graphtide.log.sequencer.state import MAX_NAMES, SESSION_MS, session_name
from graphtide.log.sequencer_client import ask
from graphtide.log.shared_requests import RequestGroup
from graphtide.protocol.errors import (
    Error,
    InvalidInput,
    OutcomeUnknown,
    Overloaded,
    Unconfirmed,
)
from graphtide.protocol.properties import cached_property
from graphtide.protocol.table_names import KnownTables, other_tables
from graphtide.protocol.times import too_far_ahead
from graphtide.protocol.updates import count_additions, most_additions, times_in
from graphtide.system.budget import ByteBudget

MAX_HELD_S = 2.0  # how long a write is slowed before it is refused
BRIEFLY_HELD_S = 0.25  # instead, in a flood: see `HoldLimit`
MAX_PENDING_BYTES = 256 << 20

TOO_MANY_NAMES = (
    f"the cluster remembers {MAX_NAMES:,} writers, and takes no new name. Use one name for many "
    "writes, or make room with `graphtide writers forget`"
)

_LOG_BEHIND = "the cluster is behind"
_ALREADY_REFUSED = "another attempt of this write was refused; none was applied: try later"
_GIANTS_AHEAD = (
    f"batches that reach over {GIANT_ARCS:,} arcs are accepted one at a time, as the workers "
    "finish them, and this one's turn did not come within its timeout"
)
_SWITCHING = (
    "it has rows of embedding tables, which wait while a rollout switches those. If that command "
    "was killed, run it again, or `graphtide resize`"
)
_HELD = (Verdict.WAIT, Verdict.PACED, Verdict.SWITCHING)
_NOT_YET = (*_HELD, Verdict.GIANT)
_ENQUIRY_INTERVAL_S = 0.05
_INLINE_TRIES = 3  # unanswered. A slow log must not be sent a record for each batch instead
_ANNOUNCED_INTERVAL_S = 0.1
_FRAMING_BYTES = 6  # the most that a record batch adds to its only batch
_TURN_S = 1.0  # a paced write with less of its wait left would be stored only to be withdrawn
_MOST_KEPT_S = 1.25
_WITHDRAWAL_S = 0.4  # kept back from a write's timeout

logger = logging.getLogger(__name__)


@dataclass(eq=False, slots=True)
class _Waiter:
    write: "_Write"
    wait: Wait
    judged_s: float


class HoldLimit:
    """How long a write may wait in its client for workers that are behind.

    A burst is worth waiting out. But once a write has waited in vain, more are coming than can be
    applied. A long queue then saves none of them, and only delays each answer and the recovery.
    """

    def __init__(self) -> None:
        self._refused_s = -math.inf

    def note_refusal(self, now_s: float) -> None:
        self._refused_s = now_s

    def held_s(self, now_s: float) -> float:
        return BRIEFLY_HELD_S if now_s - self._refused_s < MAX_HELD_S else MAX_HELD_S


class _Gate:
    """The way to the sequencer. While it is silent or says to wait, one task asks for all.

    A write that the workers have no room for waits here too, so it is not stored in vain.
    """

    def __init__(self, log: Log, window: CongestionWindow) -> None:
        self.uploader = Uploader(log, window)
        self.clock = LogClock()
        self.hold_s = 0.0
        self.batch_bytes = ANY_ROOM
        self._share = ByteBudget(ANY_ROOM)  # of the batches that are stored, or on their way
        self._window = window
        self._room = ANY_ROOM
        self._spare_bytes = 0
        self._reason = self._reason_to_wait = ""
        self._log = log
        self._commits: dict[
            Location, RequestGroup[Claim, SequencerAnswer | None]
        ] = {}  # not yet sent
        self._withdrawals: RequestGroup[Identity, SequencerAnswer] | None = None  # likewise
        self._is_open = False
        self._told_to_wait = False
        self._waiters: dict[_Waiter, asyncio.Future[bool]] = {}  # whether each may pass
        self._enquirer: asyncio.Task[None] | None = None
        self._patience = AdaptiveTimeout(PATIENCE_S)
        self.hold_limit = HoldLimit()

    @property
    def room(self) -> int:
        return self._room

    @property
    def unpaced_writers(self) -> int:
        return self._log.writers if self._share.limit_bytes == ANY_ROOM else 0

    @property
    def knows_the_time(self) -> bool:
        """Whether the log's clock was heard lately enough to name a session after it."""
        latest_ms = self.clock.latest_ms(asyncio.get_running_loop().time())
        return latest_ms - self.clock.heard_ms < SESSION_MS / 4

    @property
    def why_swamped(self) -> str:
        """Empty, unless a write has lately waited in vain and a new one would queue behind many."""
        if self.hold_limit.held_s(asyncio.get_running_loop().time()) == MAX_HELD_S:
            return ""
        if self._share.is_oversubscribed:
            return BEHIND
        return _LOG_BEHIND if self.uploader.is_oversubscribed else ""

    @property
    def _has_an_answer(self) -> bool:
        return self._told_to_wait or self._is_open

    async def ask(self, request: Request) -> SequencerAnswer | None:
        """One attempt, with None for no answer."""
        loop = asyncio.get_running_loop()
        asked_s = loop.time()
        timeout_s = self._patience.timeout_s(asked_s)
        if isinstance(
            request, AdmissionQuery
        ):  # all writes wait for it, and a slow sequencer may be gone
            timeout_s = self._patience.brief_timeout_s(asked_s)
        try:
            answer = await ask(self._log, request, timeout_s)
        except NoAnswer as error:
            logger.debug("the sequencer is silent: %s", error)
            self._patience.note_silence(asked_s)
            self._window.note_sequencer(loop.time() - asked_s)
            self._told_to_wait = False
            self._is_open = False
            return None
        self._patience.note_answer(loop.time() - asked_s, loop.time())
        self.hold_s = stretched_hold_s(answer.hold_s, loop.time() - asked_s)
        self._window.note_sequencer(loop.time() - asked_s, answer.writers)
        self.clock.note(answer.clock_ms, asked_s, loop.time())
        if answer.share_bytes != self._share.limit_bytes:
            self._share.resize(answer.share_bytes)
        self._log.writers = answer.writers
        self._room, self._reason = answer.room, answer.reason or self._reason
        self._spare_bytes, self.batch_bytes = answer.spare_bytes, answer.batch_bytes
        if any(outcome.verdict is Verdict.WAIT for outcome in answer.outcomes):
            self._told_to_wait, self._reason_to_wait = True, self._reason
            self._is_open = False
        elif isinstance(request, AdmissionQuery):
            self._told_to_wait = False
            self._is_open = True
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

    async def commit_inline(self, batch: bytes, claim: Claim) -> Outcome | None:
        """As `commit`, of a batch that the sequencer is to store."""
        answer = await self.ask(InlineCommit(batch, claim, self.clock.heard_ms))
        return answer.outcomes[0] if answer else None

    async def withdraw(self, identity: Identity, is_announced: bool = False) -> Outcome:
        """Until it is answered. An announced batch cannot be, so this waits for its position."""
        while (outcome := await self._withdraw_once(identity)).verdict is Verdict.ANNOUNCED:
            is_announced = True
            await asyncio.sleep(_ANNOUNCED_INTERVAL_S)
        was_erased = is_announced and outcome.verdict is Verdict.WITHDRAWN  # by an admin, since
        return Outcome(Verdict.FORGOTTEN) if was_erased else outcome

    async def _withdraw_once(self, identity: Identity) -> Outcome:
        """Writes are refused by the thousand, when the log is slowest."""
        group = self._withdrawals
        if group is None or not group.is_open or len(group.items) == MAX_BATCHES_PER_RECORD:
            group = self._withdrawals = RequestGroup(
                lambda own: self.insist(Withdraw(own.close())), min(self.hold_s, LEAST_HOLD_S)
            )
        answer, place = await group.join(identity)
        return answer.outcomes[place]

    async def insist(self, request: Withdraw | Mark | Advance) -> SequencerAnswer:
        while True:
            if answer := await self.ask(request):
                return answer

    async def _ask_and_pause(self, commit: Commit) -> SequencerAnswer | None:
        """Paced claims wait together, since their record batch can be committed only once."""
        answer = await self.ask(commit)
        for outcome in answer.outcomes if answer else ():
            if outcome.verdict is Verdict.PACED:
                return await asyncio.sleep(outcome.pause_ms / 1000, answer)
        return answer

    async def lets_through(self, write: "_Write", wait: Wait) -> bool:
        """Wait until it may be stored and committed. False if it was held back too long."""
        if write.has_place:
            now_s = asyncio.get_running_loop().time()
            return self._spare_s(write, wait) > 0 and now_s < write.last_call_s
        self.give_back_share(write)
        if self.is_too_late(write, wait):
            if self._is_scarce:
                write.reason = self._reason_to_wait if self._told_to_wait else BEHIND
            return False
        if self._is_open and self.knows_the_time and not self._lacks_room(write):
            write.has_share = self._share.try_acquire(len(write.record))
        if write.has_share:
            return True
        if not (await self._opens(write, wait) and await self._gets_share(write, wait)):
            return False
        wait.left_s = min(wait.left_s, max(self._left_s(write), MAX_HELD_S))  # slow answers count
        return True

    def is_too_late(self, write: "_Write", wait: Wait) -> bool:
        """Whether it could not be refused in time, if it went on and were then held back."""
        if self._is_scarce:
            return self._spare_s(write, wait) <= 0
        return not write.is_stored and wait.left_s <= self._kept_s

    @property
    def _is_scarce(self) -> bool:
        return self._told_to_wait or self._share.limit_bytes != ANY_ROOM

    def _left_s(self, write: "_Write") -> float:
        """Of its wait, by the clock: from its call, or from the end of the last outage."""
        since_s = max(write.waits_since_s, self._patience.outage_end_s, self.uploader.outage_end_s)
        return since_s + MAX_WAIT_S - asyncio.get_running_loop().time()

    def _spare_s(self, write: "_Write", wait: Wait) -> float:
        """Beyond the steps that are still to come: storing it, a commit and a withdrawal."""
        left_s = min(wait.left_s, self._left_s(write)) - self._kept_s
        return left_s if write.is_stored else left_s - _TURN_S - self._kept_s / 2

    @property
    def _kept_s(self) -> float:
        """For a commit and a withdrawal. With more, a very slow log would save nothing."""
        return min(2 * self._patience.latency_s, _MOST_KEPT_S)

    def _hold_back(self, write: "_Write", now_s: float, reason: str) -> None:
        held_s = self.hold_limit.held_s(now_s) if reason == BEHIND else MAX_HELD_S
        write.reason = reason
        write.refuse_at_s = min(write.refuse_at_s, write.last_call_s, now_s + held_s)

    def give_back_share(self, write: "_Write") -> None:
        if write.has_share:
            write.has_share = False
            self._share.release(len(write.record))

    async def _gets_share(self, write: "_Write", wait: Wait) -> bool:
        """While writes are paced, those that the workers will not soon take wait here, unstored."""
        write.has_share = self._share.try_acquire(len(write.record))
        if not write.has_share:
            now = asyncio.get_running_loop().time
            self._hold_back(write, since_s := now(), BEHIND)
            too_late_s = since_s + self._spare_s(write, wait)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout_at(min(write.refuse_at_s, too_late_s)):
                    await self._share.acquire(len(write.record))
                    write.has_share = True
            wait.left_s -= now() - since_s
        return write.has_share

    async def _opens(self, write: "_Write", wait: Wait) -> bool:
        loop = asyncio.get_running_loop()
        if not self.knows_the_time:
            self._is_open = False
        while self._stops(write):
            waiter = _Waiter(write, wait, loop.time())
            self._waiters[waiter] = may_pass = loop.create_future()
            if self._enquirer is None or self._enquirer.done() or self._enquirer.cancelling():
                self._enquirer = loop.create_task(self._enquire())
            try:
                if not await may_pass:
                    return False
            finally:
                del self._waiters[waiter]
                if not (self._waiters or self._has_an_answer):
                    self._enquirer.cancel()
        return True

    def calls_back(self, write: "_Write", wait: Wait) -> bool:
        """Whether a write that was let through had better not be stored after all."""
        is_overdrawn = self._share.used_bytes > max(self._share.limit_bytes, len(write.record))
        return is_overdrawn or self._holds_back(write) or self.is_too_late(write, wait)

    def note_held(self, write: "_Write") -> None:
        """It was told to wait. If that was not for its size, being small is of no use to it."""
        write.may_be_spared &= not self._spares(write)

    def _spares(self, write: "_Write") -> bool:
        """Whether writes must wait, but this one is small enough not to."""
        is_small = self._told_to_wait and write.stored_bytes <= self._spare_bytes
        return is_small and write.may_be_spared and write.additions <= self._room

    def _stops(self, write: "_Write") -> bool:
        return not (self._is_open or self._spares(write)) or self._lacks_room(write)

    def _holds_back(self, write: "_Write") -> bool:
        """Whether the sequencer's last answer says that it would not be accepted."""
        return (self._told_to_wait and not self._spares(write)) or self._lacks_room(write)

    def _lacks_room(self, write: "_Write") -> bool:
        may_lack = self._is_open and most_additions(len(write.record)) > self._room
        return may_lack and write.additions > self._room

    def _why_held(self, write: "_Write") -> str:
        if not 0 < self._room < write.additions:
            return self._reason_to_wait if self._told_to_wait else self._reason
        return (
            f"{self._reason}, so there is room to add {self._room:,} edges or rows of features, "
            f"and this write adds {write.additions:,}"
        )

    async def _enquire(self) -> None:
        """For as long as writes wait. An old answer is renewed even if they all give up."""
        try:
            while not all(each.done() for each in self._waiters.values()):
                if self._has_an_answer:
                    await asyncio.sleep(_ENQUIRY_INTERVAL_S)
                await self.ask(AdmissionQuery())
                self._judge_waiters()
        except Exception as error:  # noqa: BLE001 - each caller raises it
            for each in self._waiters.values():
                if not each.done():
                    each.set_exception(error)

    def _judge_waiters(self) -> None:
        """Wake only those that may pass or must be refused. Thousands may be waiting."""
        now_s = asyncio.get_running_loop().time()
        for waiter, may_pass in self._waiters.items():
            write, wait = waiter.write, waiter.wait
            if may_pass.done():
                continue
            if not self._stops(write):
                may_pass.set_result(True)
            elif self._holds_back(write):
                wait.left_s -= now_s - waiter.judged_s
                self._hold_back(write, now_s, self._why_held(write))
                if now_s >= write.refuse_at_s or self._spare_s(write, wait) <= 0:
                    may_pass.set_result(False)
            waiter.judged_s = now_s


class _Session:
    """Gives out automatic identities that can be repeated for `SESSION_MS` after their call.

    It takes a new name before the old one could expire too soon, or outrun an unsettled write.
    """

    def __init__(self, new_name: Callable[[int], str]) -> None:
        self._new_name = new_name
        self._name = ""
        self._used_ms = 0  # the sequencer counts it as active since then, or later
        self._writes = OpenWrites()

    def next_identity(self, clock_ms: int, latest_ms: float) -> Identity:
        """The log's time is between the two."""
        is_old = latest_ms - self._used_ms > SESSION_MS / 2
        if not self._name or is_old or self._writes.may_outrun(self._writes.next):
            self._name, self._used_ms = self._new_name(clock_ms), clock_ms
            self._writes = OpenWrites()
        return Identity(self._name, self._writes.open())

    def settle(self, identity: Identity) -> None:
        """Nobody will need to repeat it."""
        if identity.writer == self._name:
            self._writes.settle(identity.sequence)

    def note_applied(self, identity: Identity, since_ms: int) -> None:
        if identity.writer == self._name:
            self._used_ms = max(self._used_ms, since_ms)

    def note_forgotten(self, identity: Identity) -> None:
        """A session can expire early, when there are very many."""
        if identity.writer == self._name:
            self._name = ""


@dataclass
class _Write:
    record: bytes
    tables: str  # as in `Claim`
    is_streamed: bool
    is_automatic: bool
    identity: Identity | None  # an automatic one is chosen just before the first commit
    last_call_s: float  # later, there may be no time to withdraw it
    began_s: float
    began_ms: int  # the log's clock was at least this then
    stored_bytes: int  # of its record batch, or of one that has nothing else
    may_be_spared: bool = True  # from waiting with others, if it is small
    unrefused_ms: int = 0  # its identity was not withdrawn between its beginning and this time
    refuse_at_s: float = math.inf  # if it is still being held back
    waits_since_s: float = math.inf  # for the workers, or for its turn to be stored
    is_stored: bool = False
    has_share: bool = False  # of what its client may store
    has_place: bool = False  # in one of the sequencer's queues
    is_giant: bool = False  # so it is stored by itself, and others do not wait with it
    may_be_applied: bool = False  # by this call
    has_met_a_refusal: bool = False  # of another call, which may have ended before this one began
    reason: str = _LOG_BEHIND  # if it is refused

    @cached_property
    def additions(self) -> int:
        return count_additions(self.record)


class LogWriter:
    """Many writes may be in flight. Those that overlap in time may be ordered either way."""

    def __init__(self, log: Log, keeps_bookmarks: bool = False) -> None:
        """One that `keeps_bookmarks` may write under the names that have one, and no other may."""
        self._keeps_bookmarks = keeps_bookmarks
        self._gate = _Gate(log, CongestionWindow())
        self._uploader = self._gate.uploader
        self._cadence = Cadence()
        self._pending_bytes = 0
        self._turns = Turns()
        self._deadlines: dict[asyncio.Timeout, float] = {}  # of the calls in flight
        self._ends_s = math.inf
        self._session = _Session(session_name)
        # For when the log's time is not known. Its names are ordinary ones, which do not expire.
        self._timeless = _Session(lambda _: f"retry-{secrets.token_hex(8)}")

    @property
    def last_room(self) -> int:
        """For additions, as in the sequencer's last answer."""
        return self._gate.room

    @property
    def last_batch_bytes(self) -> int:
        """Likewise, the most that a batch should have."""
        return self._gate.batch_bytes

    @property
    def why_swamped(self) -> str:
        """If there is a reason, an unnamed write is not worth encoding: see `turn_away`."""
        return self._gate.why_swamped

    async def write(
        self,
        record: bytes,
        writer: str | None,
        sequence: int | None,
        timeout_s: float,
        began_s: float | None = None,
        tables: KnownTables | None = None,
    ) -> int:
        """Save an encoded batch, and return its position.

        `began_s`, by the event loop's clock, is for a call that was made elsewhere, and earlier.
        Raises `InvalidInput`, `Overloaded` or `OutcomeUnknown`.
        """
        named = identity_of(writer, sequence)
        now_s = (now := asyncio.get_running_loop().time)()
        deadline_s, began_s = now_s + timeout_s, now_s if began_s is None else began_s
        write = _Write(
            record,
            tables=tables.named_by(record) if tables else "",
            is_streamed=self._cadence.begin(now_s, self._gate.hold_s > 0),
            is_automatic=named is None,
            identity=named,
            last_call_s=deadline_s - _WITHDRAWAL_S,
            began_s=began_s,
            began_ms=self._gate.clock.earliest_ms(began_s),
            stored_bytes=len(record) + _FRAMING_BYTES,
        )
        self._pending_bytes += len(record)
        timeout = self._timeout_at(deadline_s)
        try:
            async with timeout:
                if self._pending_bytes > MAX_PENDING_BYTES:
                    return await self._refuse(write)
                if named is None or self._keeps_bookmarks:  # whose caller sees to their order
                    return await self._save(write)
                async with self._turns.take(named.writer):
                    return await self._save(write)
        except TimeoutError:
            raise self._give_up(write) from None
        finally:
            del self._deadlines[timeout]
            if write.is_automatic and write.identity:
                self._session.settle(write.identity)
            self._gate.give_back_share(write)
            self._pending_bytes -= len(record)
            self._cadence.end(now())

    async def withdraw(self, identity: Identity) -> Verdict:
        """Unless it has been applied, no call begun so far will apply it. Waits without limit."""
        return (await self._gate.withdraw(identity)).verdict

    async def mark_audit(self, stripe: int, stripes: int, timeout_s: float = 30.0) -> int:
        """Put an audit mark in the log, and return its position. Raises `Unconfirmed`."""
        return await self._position_for(Mark(stripe, stripes), timeout_s)

    async def advance_clock(self, time_ms: int, timeout_s: float) -> int:
        """Move a manual clock on, and return a position that has the time. Raises `Unconfirmed`."""
        return await self._position_for(Advance(time_ms), timeout_s)

    def end_calls_by(self, ends_s: float) -> None:
        """Have every call time out by then, on the event loop's clock: later ones too."""
        self._ends_s = ends_s
        for timeout, deadline_s in self._deadlines.items():
            if not timeout.expired():
                timeout.reschedule(min(deadline_s, ends_s))

    def _timeout_at(self, deadline_s: float) -> asyncio.Timeout:
        """It is to be entered at once, and deleted from `_deadlines` afterwards."""
        timeout = asyncio.Timeout(min(deadline_s, self._ends_s))
        self._deadlines[timeout] = deadline_s
        return timeout

    async def _position_for(self, request: Mark | Advance, timeout_s: float) -> int:
        timeout = self._timeout_at(asyncio.get_running_loop().time() + timeout_s)
        try:
            async with timeout:
                return (await self._gate.insist(request)).outcomes[0].position
        except TimeoutError:
            raise Unconfirmed("the sequencer does not answer") from None
        finally:
            del self._deadlines[timeout]

    async def _save(self, write: _Write) -> int:
        stored: tuple[Location, int] | None = None
        now = asyncio.get_running_loop().time
        wait: Wait = Wait(is_held=lambda: self._gate.calls_back(write, wait))
        write.waits_since_s, inline_tries = now(), _INLINE_TRIES
        while await self._gate.lets_through(write, wait):
            hold_s = self._gate.hold_s if write.is_streamed else 0.0
            is_inline = not stored and inline_tries > 0 and self._goes_inline(write)
            try:
                if not (stored or is_inline):
                    stored = await self._uploader.store(write.record, hold_s, wait, write.is_giant)
            except Overloaded as refusal:
                write.reason = str(refusal)
                break
            write.is_stored = stored is not None
            if stored is None and wait.left_s <= 0:
                break
            if not ((stored or is_inline) and self._gate.knows_the_time):
                continue  # held back, or storing took long
            claim = self._claim(write, stored[1] if stored else 0)
            asked_s, heard_ms = now(), self._gate.clock.heard_ms
            if stored:
                write.stored_bytes = stored[0].size_bytes
                outcome = await self._gate.commit(stored[0], claim, write.is_streamed)
            else:
                outcome = await self._gate.commit_inline(write.record, claim)
                inline_tries = 0 if outcome else inline_tries - 1
            wait.left_s -= now() - asked_s if outcome and outcome.verdict in _HELD else 0
            if outcome and outcome.verdict in _NOT_YET:
                write.unrefused_ms = heard_ms  # or the answer would have been `WITHDRAWN`
            if outcome and outcome.verdict is Verdict.ANNOUNCED:
                self._gate.give_back_share(write)
                write.may_be_applied = True
                outcome = await self._gate.withdraw(claim.identity, is_announced=True)
            write.has_place = outcome is not None and outcome.pause_ms > 0
            if outcome is None:
                write.may_be_applied = True
            elif outcome.verdict is Verdict.DONE:
                if write.is_automatic:  # a repeat may have found an old position
                    self._session.note_applied(claim.identity, write.began_ms)
                return outcome.position
            elif outcome.verdict is Verdict.WAIT:
                self._gate.note_held(write)
            elif outcome.verdict is Verdict.PACED:
                write.reason = BEHIND
            elif outcome.verdict is Verdict.GIANT:
                await self._pause_as_giant(write, wait, outcome.pause_ms / 1000)
            elif outcome.verdict is Verdict.SWITCHING:
                await self._pause_for_tables(write, outcome.pause_ms / 1000)
            elif outcome.verdict is Verdict.MISSING:
                stored = None
            elif outcome.verdict is Verdict.FORGOTTEN:
                self._recover_from_forgetting(write, claim.identity)
            elif outcome.verdict is Verdict.TAKEN:
                raise InvalidInput(
                    f"the writer's name {claim.identity.writer!r} belongs to `graphtide ingest`, "
                    "whose batches would be taken for repeats of these: use another name"
                )
            elif error := _refusal(outcome, write.record):
                return await self._refuse(write, error)
            elif outcome.verdict is Verdict.WITHDRAWN:
                if write.has_met_a_refusal:
                    return await self._refuse(write, Overloaded(_ALREADY_REFUSED))
                write.has_met_a_refusal = True  # this answer's clock dates the next claim better
        if write.reason in (BEHIND, _LOG_BEHIND):
            self._gate.hold_limit.note_refusal(now())
        return await self._refuse(write)

    def _goes_inline(self, write: _Write) -> bool:
        """A source's batches are paced more strictly, and a pack is paced as a whole."""
        is_small = len(write.record) <= MAX_INLINE_BYTES and not self._keeps_bookmarks
        return is_small and self._cadence.is_sparse(self._gate.unpaced_writers)

    async def _pause_as_giant(self, write: _Write, wait: Wait, pause_s: float) -> None:
        """Only its caller's timeout limits how long it waits for its turn."""
        self._gate.give_back_share(write)
        write.is_giant, write.reason = True, _GIANTS_AHEAD
        write.refuse_at_s, wait.left_s = math.inf, MAX_WAIT_S
        await _pause(write, pause_s)

    async def _pause_for_tables(self, write: _Write, pause_s: float) -> None:
        self._gate.give_back_share(write)
        write.reason = _SWITCHING
        await _pause(write, pause_s)

    def _claim(self, write: _Write, slot: int) -> Claim:
        write.began_ms = max(write.began_ms, self._gate.clock.earliest_ms(write.began_s))
        write.identity = write.identity or self._new_identity()
        began_ms = None if write.is_automatic else max(write.began_ms, write.unrefused_ms)
        return Claim(slot, write.identity, began_ms, self._keeps_bookmarks, write.tables)

    async def _refuse(self, write: _Write, error: Error | None = None) -> int:
        """Refuse the write, unless it turns out to have been applied."""
        self._gate.give_back_share(write)
        if write.identity:
            outcome = await self._gate.withdraw(write.identity)
            if outcome.verdict is Verdict.DONE:
                return outcome.position
            if outcome.verdict is Verdict.FORGOTTEN:
                self._recover_from_forgetting(write, write.identity)
        raise error or _overloaded(write.reason)

    def _new_identity(self) -> Identity:
        if not self._gate.knows_the_time:
            return self._timeless.next_identity(0, 0)
        clock, now_s = self._gate.clock, asyncio.get_running_loop().time()
        return self._session.next_identity(clock.heard_ms, clock.latest_ms(now_s))

    def _give_up(self, write: _Write) -> OutcomeUnknown:
        """Hand the write's identity over to the caller. It is never settled, so it is kept."""
        identity, write.identity = write.identity or self._new_identity(), None
        return OutcomeUnknown(identity.writer, identity.sequence)

    def _recover_from_forgetting(self, write: _Write, identity: Identity) -> None:
        """Go on under a new identity if that is certainly safe, and otherwise raise."""
        self._session.note_forgotten(identity)
        if write.may_be_applied:
            raise self._give_up(write)
        if not write.is_automatic:
            raise InvalidInput(
                f"sequence {identity.sequence} of writer {identity.writer!r} is too old to tell "
                "whether it was applied before; it has not been applied now"
            )
        write.identity = None


async def _pause(write: _Write, pause_s: float) -> None:
    """For something other than the workers' pace, so its wait for that begins again."""
    now = asyncio.get_running_loop().time
    await asyncio.sleep(min(pause_s, write.last_call_s - now()))
    write.waits_since_s = now()


async def turn_away(reason: str, timeout_s: float) -> NoReturn:
    """It takes as long as other refusals in a flood, since callers may repeat it at once."""
    await asyncio.sleep(min(BRIEFLY_HELD_S, timeout_s))
    raise _overloaded(reason)


def _overloaded(reason: str) -> Overloaded:
    return Overloaded(f"{reason}; the write was not applied: try later")


def _refusal(outcome: Outcome, record: bytes) -> Error | None:
    """The error for a verdict that no waiting would change."""
    if outcome.verdict is Verdict.NO_ROOM:
        return Overloaded(TOO_MANY_NAMES)
    if outcome.verdict is Verdict.AHEAD:
        return too_far_ahead(times_in(record))
    return other_tables(outcome.tables) if outcome.verdict is Verdict.OTHER_TABLES else None


def identity_of(writer: str | None, sequence: int | None) -> Identity | None:
    """A caller's writer and sequence, checked, if it gave them."""
    if writer is None and sequence is None:
        return None
    if writer is None or sequence is None:
        raise InvalidInput("give both a writer and a sequence, or neither")
    if not (isinstance(writer, str) and writer.isprintable() and writer):
        raise InvalidInput(f"a writer is a printable string, not {writer!r}")
    if len(writer) > MAX_WRITER_LENGTH:
        raise InvalidInput(f"a writer has at most {MAX_WRITER_LENGTH} characters")
    try:
        number = operator.index(sequence)
    except TypeError as error:
        raise InvalidInput(f"a sequence is an integer, not {sequence!r}") from error
    if not 0 <= number <= MAX_SEQUENCE:
        raise InvalidInput(f"a sequence is from 0 to {MAX_SEQUENCE}, not {number}")
    return Identity(str(writer), number)
