"""Writing a batch exactly once: store it in any shard, then have the sequencer commit it.

Writes that overlap share a record batch and a commit, but each has its own identity, outcome and
retries. Every step may be repeated, since the sequencer applies an identity at most once.
`Overloaded` is raised only if nothing was sent under a new identity, or once the sequencer has
recorded that no call begun so far, in any process, may apply it.

The sequencer may tell a stored batch to wait for its turn, and to ask again. That is no refusal:
see `graphtide.log.sequencer.pacing` and `graphtide.log.sequencer.giants`.
"""

import asyncio
import contextlib
import math
import operator
import secrets
from collections.abc import Callable

from graphtide.log.connection import Log
from graphtide.log.flow_control import Cadence, CongestionWindow
from graphtide.log.messages import (
    MAX_SEQUENCE,
    MAX_WRITER_LENGTH,
    Advance,
    Claim,
    Identity,
    Location,
    Mark,
    Verdict,
)
from graphtide.log.open_writes import OpenWrites, Turns
from graphtide.log.record_batches import MAX_WAIT_S, Uploader, Wait
from graphtide.log.sequencer.admission import BEHIND
from graphtide.log.sequencer.giants import GIANT_ARCS
from graphtide.log.sequencer.state import MAX_NAMES, SESSION_MS, session_name
from graphtide.log.sequencer_gate import PendingWrite, SequencerGate
from graphtide.protocol.errors import (
    Error,
    InvalidInput,
    OutcomeUnknown,
    Overloaded,
    Unavailable,
)
from graphtide.protocol.times import too_far_ahead
from graphtide.protocol.updates import times_in

MAX_PENDING_BYTES = 256 << 20

TOO_MANY_NAMES = (
    f"the cluster remembers {MAX_NAMES:,} writers, and takes no new name. Use one name for many "
    "writes, or make room with `graphtide writers forget`"
)

_ALREADY_REFUSED = "another attempt of this write was refused; none was applied: try later"
_GIANTS_AHEAD = (
    f"batches that reach over {GIANT_ARCS:,} arcs are accepted one at a time, as the workers "
    "finish them, and this one's turn did not come within its timeout"
)
_HELD = (Verdict.WAIT, Verdict.PACED)
_WITHDRAWAL_S = 0.4  # kept back from a write's timeout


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


class LogWriter:
    """Many writes may be in flight. Those that overlap in time may be ordered either way."""

    def __init__(self, log: Log, keeps_bookmarks: bool = False) -> None:
        """One that `keeps_bookmarks` may write under the names that have one, and no other may."""
        self._keeps_bookmarks = keeps_bookmarks
        window = CongestionWindow()
        self._gate = SequencerGate(log, window)
        self._uploader = Uploader(log, window)
        self._cadence = Cadence()
        self._pending_bytes = 0
        self._turns = Turns()
        self._session = _Session(session_name)
        # For when the log's time is not known. Its names are ordinary ones, which do not expire.
        self._timeless = _Session(lambda _: f"retry-{secrets.token_hex(8)}")

    @property
    def last_room(self) -> int:
        """For additions, as in the sequencer's last answer."""
        return self._gate.room

    async def write(
        self,
        record: bytes,
        writer: str | None,
        sequence: int | None,
        timeout_s: float,
        began_s: float | None = None,
    ) -> int:
        """Save an encoded batch, and return its position.

        `began_s`, by the event loop's clock, is for a call that was made elsewhere, and earlier.
        Raises `InvalidInput`, `Overloaded` or `OutcomeUnknown`.
        """
        named = identity_of(writer, sequence)
        now = asyncio.get_running_loop().time
        deadline_s, began_s = now() + timeout_s, now() if began_s is None else began_s
        write = PendingWrite(
            record,
            is_streamed=self._cadence.begin(now(), self._gate.hold_s > 0),
            is_automatic=named is None,
            identity=named,
            last_call_s=deadline_s - _WITHDRAWAL_S,
            began_s=began_s,
            began_ms=self._gate.clock.earliest_ms(began_s),
        )
        self._pending_bytes += len(record)
        try:
            async with asyncio.timeout_at(deadline_s):
                return await self._save_in_turn(write)
        except TimeoutError:
            raise self._give_up(write) from None
        finally:
            if write.is_automatic and write.identity:
                self._session.settle(write.identity)
            self._gate.give_back_share(write)
            self._pending_bytes -= len(record)
            self._cadence.end(now())

    async def withdraw(self, identity: Identity) -> Verdict:
        """Unless it has been applied, no call begun so far will apply it. Waits without limit."""
        return (await self._gate.withdraw(identity)).verdict

    async def mark_audit(self, stripe: int, stripes: int, timeout_s: float = 30.0) -> int:
        """Put an audit mark in the log, and return its position. Raises `Unavailable`."""
        return await self._position_for(Mark(stripe, stripes), timeout_s)

    async def advance_clock(self, time_ms: int, timeout_s: float) -> int:
        """Move a manual clock on, and return a position that has the time. Raises `Unavailable`."""
        return await self._position_for(Advance(time_ms), timeout_s)

    async def _position_for(self, request: Mark | Advance, timeout_s: float) -> int:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                return (await self._gate.insist(request)).outcomes[0].position
        raise Unavailable("the sequencer does not answer")

    async def _save_in_turn(self, write: PendingWrite) -> int:
        if self._pending_bytes > MAX_PENDING_BYTES:
            return await self._refuse(write)
        if write.identity is None:
            return await self._save(write)
        async with self._turns.take(write.identity.writer):
            return await self._save(write)

    async def _save(self, write: PendingWrite) -> int:
        stored: tuple[Location, int] | None = None
        now = asyncio.get_running_loop().time
        wait = Wait(is_held=lambda: self._gate.calls_back(write))
        while await self._gate.lets_through(write, wait):
            hold_s = self._gate.hold_s if write.is_streamed else 0.0
            try:
                stored = stored or await self._uploader.store(
                    write.record, hold_s, wait, write.is_giant
                )
            except Overloaded as refusal:
                write.reason = str(refusal)
                break
            if stored is None and wait.left_s <= 0:
                break
            if stored is None or not self._gate.knows_the_time:  # held back, or storing took long
                continue
            location, slot = stored
            claim = self._claim(write, slot)
            asked_s = now()
            outcome = await self._gate.commit(location, claim, write.is_streamed)
            wait.left_s -= now() - asked_s if outcome and outcome.verdict in _HELD else 0
            write.has_place = outcome is not None and outcome.pause_ms > 0
            if outcome is None:
                write.may_be_applied = True
            elif outcome.verdict is Verdict.PACED:
                write.reason = BEHIND
            elif outcome.verdict is Verdict.GIANT:
                await self._pause_as_giant(write, wait, outcome.pause_ms / 1000)
            elif outcome.verdict is Verdict.MISSING:
                stored = None
            elif outcome.verdict is Verdict.DONE:
                if write.is_automatic:  # a repeat may have found an old position
                    self._session.note_applied(claim.identity, write.began_ms)
                return outcome.position
            elif outcome.verdict is Verdict.FORGOTTEN:
                self._recover_from_forgetting(write, claim.identity)
            elif outcome.verdict is Verdict.TAKEN:
                raise InvalidInput(
                    f"the writer's name {claim.identity.writer!r} belongs to `graphtide ingest`, "
                    "whose batches would be taken for repeats of these: use another name"
                )
            elif outcome.verdict is Verdict.NO_ROOM:
                return await self._refuse(write, Overloaded(TOO_MANY_NAMES))
            elif outcome.verdict is Verdict.AHEAD:
                return await self._refuse(write, too_far_ahead(times_in(write.record)))
            elif outcome.verdict is Verdict.WITHDRAWN:
                if write.has_met_a_refusal:
                    return await self._refuse(write, Overloaded(_ALREADY_REFUSED))
                write.has_met_a_refusal = True  # this answer's clock dates the next claim better
        return await self._refuse(write)

    async def _pause_as_giant(self, write: PendingWrite, wait: Wait, pause_s: float) -> None:
        """Only its caller's timeout limits how long it waits for its turn."""
        self._gate.give_back_share(write)
        write.is_giant, write.reason = True, _GIANTS_AHEAD
        write.refuse_at_s, wait.left_s = math.inf, MAX_WAIT_S
        await asyncio.sleep(min(pause_s, write.last_call_s - asyncio.get_running_loop().time()))

    def _claim(self, write: PendingWrite, slot: int) -> Claim:
        write.began_ms = max(write.began_ms, self._gate.clock.earliest_ms(write.began_s))
        write.identity = write.identity or self._new_identity()
        began_ms = None if write.is_automatic else write.began_ms
        return Claim(slot, write.identity, began_ms, self._keeps_bookmarks)

    async def _refuse(self, write: PendingWrite, error: Error | None = None) -> int:
        """Refuse the write, unless it turns out to have been applied."""
        self._gate.give_back_share(write)
        if write.identity:
            outcome = await self._gate.withdraw(write.identity)
            if outcome.verdict is Verdict.DONE:
                return outcome.position
            if outcome.verdict is Verdict.FORGOTTEN:
                self._recover_from_forgetting(write, write.identity)
        raise error or Overloaded(f"{write.reason}; the write was not applied: try later")

    def _new_identity(self) -> Identity:
        if not self._gate.knows_the_time:
            return self._timeless.next_identity(0, 0)
        clock, now_s = self._gate.clock, asyncio.get_running_loop().time()
        return self._session.next_identity(clock.heard_ms, clock.latest_ms(now_s))

    def _give_up(self, write: PendingWrite) -> OutcomeUnknown:
        """Hand the write's identity over to the caller. It is never settled, so it is kept."""
        identity, write.identity = write.identity or self._new_identity(), None
        return OutcomeUnknown(identity.writer, identity.sequence)

    def _recover_from_forgetting(self, write: PendingWrite, identity: Identity) -> None:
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
